//! Commands that cannot be undone, with a terminal as standard input.

use std::process::Command;

use rustix::fs::{Mode, OFlags};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};

use crate::store::{LIVE, Store};

/// Returns the exit code.
fn run_on_terminal(mut command: Command, answer: &str) -> Option<i32> {
    let controller = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    grantpt(&controller).and_then(|()| unlockpt(&controller)).unwrap();
    let path = ptsname(&controller, Vec::new()).unwrap();
    let terminal = rustix::fs::open(path, OFlags::RDWR | OFlags::NOCTTY, Mode::empty()).unwrap();
    rustix::io::write(&controller, answer.as_bytes()).unwrap();
    command.stdin(terminal).output().unwrap().status.code()
}

#[test]
fn seal_drop_and_purge_need_confirmation_on_a_terminal() {
    let store = Store::start();
    let node = store.start_node(LIVE, "1000");
    node.run_client(&["create-table", "t"]).expect_exit_code(0);
    let seal = ["seal", "--no-successor"];
    for answer in ["n\n", "\n"] {
        assert_eq!(run_on_terminal(store.create_command(LIVE, &seal), answer), Some(1));
        let restore = store.create_command(LIVE, &["restore", "--to", "s3://test/restored", "--seal-source"]);
        assert_eq!(run_on_terminal(restore, answer), Some(1));
        assert_eq!(run_on_terminal(node.create_client_command(&["drop-table", "t"]), answer), Some(1));
        assert_eq!(run_on_terminal(node.create_client_command(&["purge"]), answer), Some(1));
        assert_eq!(node.run_client(&["retention", "--json"]).parse_lines()[0]["purge_position"], 0);
        node.run_client(&["put", "t", "1", "1"]).expect_exit_code(0);
    }
    assert_eq!(run_on_terminal(store.create_command(LIVE, &seal), "y\n"), Some(0));
    node.run_client(&["put", "t", "1", "1"]).expect_error("sealed");
    assert_eq!(run_on_terminal(store.create_command(LIVE, &["seal", "--no-successor", "--yes"]), "n\n"), Some(0));
}
