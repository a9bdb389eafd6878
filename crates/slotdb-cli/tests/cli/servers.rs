//! `slotdb dev` and `slotdb serve`.

use rustix::process::Signal;
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind};

use crate::process::{Output, Server, create_command};

/// A destructor can abort the process while its other threads run. The dynamic linker logs each call of one.
#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn process_ends_without_the_destructors_of_its_libraries() {
    let output = Output::collect(create_command(&["verify", "--bucket", "memory"]).env("LD_DEBUG", "files"), b"");
    let stderr = output.expect_exit_code(1).stderr;
    assert!(stderr.contains("calling init") && !stderr.contains("calling fini"), "{stderr}");
}

#[test]
fn dev_keeps_its_data_across_a_graceful_stop_and_a_kill() {
    let directory = tempfile::tempdir().unwrap();
    let mut server = Server::start_dev(directory.path());
    assert_eq!(server.addresses.split(',').count(), 3);
    server.run_client(&["create-table", "rows"]).expect_exit_code(0);
    server.run_client(&["put", "rows", "a", "1"]).expect_exit_code(0);
    let mut second = create_command(&["dev", "--port", "0"]);
    Output::collect(second.env("SLOTDB_DATA_DIRECTORY", directory.path()), b"").expect_error("is using it");
    assert!(server.stop(Signal::INT).success(), "{}", server.read_log());

    let mut server = Server::start_dev(directory.path());
    server.run_client(&["put", "rows", "b", "2"]).expect_exit_code(0);
    server.stop(Signal::KILL);

    let rows = Server::start_dev(directory.path()).run_client(&["scan", "rows", "--json"]).parse_lines();
    assert_eq!(rows.iter().map(|row| row["value"].as_i64()).collect::<Vec<_>>(), [Some(1), Some(2)]);
}

#[test]
fn serve_reads_its_environment_logs_json_and_stops_on_sigterm() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut server = Server::start(create_command(&["serve"]).envs([
        ("SLOTDB_BUCKET", "s3://test/db"),
        ("SLOTDB_ENDPOINT", &emulator.get_endpoint()),
        ("SLOTDB_LISTEN", "127.0.0.1:0"),
        ("SLOTDB_LOG_FORMAT", "json"),
        ("SLOTDB_NO_HTTP", "0"),
    ]));
    assert!(server.http_urls.starts_with("http://"));
    let mut command = create_command(&["serve", "--bucket", "memory", "--http-listen", "127.0.0.1:0"]);
    Output::collect(command.env("SLOTDB_NO_HTTP", "1"), b"").expect_error("--no-http cannot be used with");
    server.run_client(&["create-table", "rows"]).expect_exit_code(0);
    assert!(server.stop(Signal::TERM).success());
    let log = server.read_log();
    let events: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["role"] == "Leader"), "{log}");
}

#[test]
fn serve_survives_a_hangup_and_logs_each_signal() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut command = create_command(&["serve", "--bucket", "s3://test/db", "--listen", "127.0.0.1:0"]);
    let mut server = Server::start(command.args(["--endpoint", &emulator.get_endpoint()]));
    // The kernel sends the second and third to a stopped process whose process group becomes orphaned.
    for signal in [Signal::STOP, Signal::HUP, Signal::CONT, Signal::USR1, Signal::USR2, Signal::XFSZ] {
        server.send_signal(signal);
    }
    server.run_client(&["create-table", "rows"]).expect_exit_code(0);
    assert!(server.stop(Signal::TERM).success());
    let log = server.read_log();
    for name in ["SIGHUP", "SIGUSR1", "SIGUSR2", "SIGXFSZ", "SIGTERM"] {
        assert!(log.contains(name), "{name} is not in {log}");
    }
}

#[test]
fn serve_refuses_unsafe_or_invalid_settings() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly)).unwrap();
    for (arguments, message) in [
        (["--listen", "127.0.0.1:0"], "does not enforce create-only"),
        (["--listen", "0.0.0.0:0"], "slotdb security init"),
        (["--slot-interval-ms", "nan"], "expected a number of milliseconds"),
        (["--security-directory", "absent"], "absent/node.pem"),
    ] {
        let mut command =
            create_command(&["serve", "--bucket", "s3://test/db", "--endpoint", &emulator.get_endpoint()]);
        Output::collect(command.args(arguments), b"").expect_error(message);
    }
}

#[test]
fn a_write_during_an_outage_is_unknown_and_can_be_resolved() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut command = create_command(&["serve", "--bucket", "s3://test/db", "--listen", "127.0.0.1:0"]);
    let server = Server::start(command.args(["--endpoint", &emulator.get_endpoint()]));
    server.run_client(&["create-table", "rows"]).expect_exit_code(0);
    emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();
    let output = server.run_client(&["put", "rows", "a", "1", "--timeout-ms", "3000"]).expect_exit_code(4);
    emulator.clear_faults();

    let intent_id = output.stderr.split_whitespace().last().unwrap();
    let verdict = server.run_client(&["resolve", "--intent-id", intent_id, "--json"]).parse_lines().remove(0);
    let expected_exit_code = if verdict["outcome"] == "committed" { 0 } else { 3 };
    server.run_client(&["get", "rows", "a"]).expect_exit_code(expected_exit_code);
}

/// At a lower priority, two busy programs on four cores delay reads by seconds.
#[cfg(target_os = "linux")]
#[test]
fn read_threads_have_the_priority_of_client_threads() {
    let directory = tempfile::tempdir().unwrap();
    let node = Server::start_dev(directory.path());
    let (read_levels, client_level) = (node.list_nice_levels("slotdb-read"), node.list_nice_levels("slotdb-client")[0]);
    assert!(!read_levels.is_empty() && read_levels.iter().all(|level| *level == client_level), "{read_levels:?}");
}
