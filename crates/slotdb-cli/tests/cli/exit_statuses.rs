//! The exit status and the advice of a command describe its write, whatever happens afterwards.

use std::fs::File;
use std::process::Stdio;

use crate::process::Output;
use crate::transfer::Fixture;

fn open_failing_outputs() -> [Stdio; 2] {
    let (_, closed_pipe) = std::io::pipe().unwrap();
    [File::create("/dev/full").unwrap().into(), closed_pipe.into()]
}

#[test]
fn failed_output_keeps_the_status_of_a_write() {
    let fixture = Fixture::start(&["t"]);
    for (key, (first_output, second_output)) in
        open_failing_outputs().into_iter().zip(open_failing_outputs()).enumerate()
    {
        for (output, expected_status) in [(first_output, 0), (second_output, 3)] {
            let mut command = fixture.create_command(&format!("put t {key} 1 --if-absent"));
            Output::collect(command.stdout(output), b"").expect_exit_code(expected_status);
        }
    }
    let [output, error_output] = open_failing_outputs();
    Output::collect(fixture.create_command("drop-table t").stdout(output).stderr(error_output), b"")
        .expect_exit_code(0);
}

#[test]
fn failed_output_of_a_watch_names_where_to_resume() {
    let fixture = Fixture::start(&["t"]);
    let position = fixture.run_command("put t 1 1 --json").parse_lines()[0]["position"].as_u64().unwrap();
    for output in open_failing_outputs() {
        let output = Output::collect(fixture.create_command("watch t --after 0").stdout(output), b"");
        output.expect_exit_code(1).expect_error(&format!("stopped at --after {}\n", position - 1));
    }
}
