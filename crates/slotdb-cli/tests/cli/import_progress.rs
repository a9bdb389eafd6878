//! An import writes no row twice, whatever happens to its responses or in a copy of its database.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::process::{Output, Server};
use crate::store::{self, Store, put_row, run_client, wait_until};
use crate::transfer::Fixture;

/// Forwards one connection, but drops its responses once a request has contained `marker`.
/// Waits for that request, and returns the client's socket.
fn forward_connection(listener: &TcpListener, addresses: &str, marker: Option<&'static str>) -> TcpStream {
    let client = listener.accept().unwrap().0;
    let mut node = TcpStream::connect(addresses.split(',').next().unwrap()).unwrap();
    let [mut client_reader, mut client_writer, mut node_reader] =
        [&client, &client, &node].map(|socket| socket.try_clone().unwrap());
    let has_marker = Arc::new(AtomicBool::new(false));
    let (request_flag, response_flag) = (has_marker.clone(), has_marker.clone());
    std::thread::spawn(move || {
        let (mut buffer, mut requests) = ([0; 65536], String::new());
        while let Ok(byte_count @ 1..) = client_reader.read(&mut buffer) {
            requests += &String::from_utf8_lossy(&buffer[..byte_count]);
            request_flag.store(marker.is_some_and(|marker| requests.contains(marker)), Ordering::SeqCst);
            _ = node.write_all(&buffer[..byte_count]);
        }
    });
    std::thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(byte_count @ 1..) = node_reader.read(&mut buffer) {
            if !response_flag.load(Ordering::SeqCst) {
                _ = client_writer.write_all(&buffer[..byte_count]);
            }
        }
    });
    wait_until("a request has the marker", || marker.is_none() || has_marker.load(Ordering::SeqCst));
    client
}

#[test]
fn import_that_ends_in_a_source_is_resumed_in_its_earlier_copies_only() {
    let rows: String = (0..3000).map(|id| format!("{{\"id\":{id}}}\n")).collect();
    for source_options in [&["--replace"][..], &["--replace", "--restart"]] {
        let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
        let run_import = |node: &Server, options: &[&str]| {
            let mut command =
                node.create_client_command(&["import", "t", "-", "--key", "id", "--concurrency", "1", "--json"]);
            Output::collect(command.args(options).env("SLOTDB_STATE_DIRECTORY", directory.path()), rows.as_bytes())
        };
        let count_resumed_rows = |node: &Server, options: &[&str]| {
            run_import(node, options).expect_exit_code(0).parse_lines()[0]["resumed_count"].clone()
        };
        let copy_source = |destination: &str| {
            store.run_command(store::LIVE, &["restore", "--to", destination]).expect_exit_code(0);
            store.start_node(destination, "100")
        };
        let source = store.start_node(store::LIVE, "100");
        run_client(&source, &["create-table", "t"]);
        put_row(&source, &["t", "1000", "0"]);
        put_row(&source, &["t", "2000", "0"]);
        run_import(&source, &[]).expect_error("already has a row [1000]");
        let (resumed_copy, idle_copy) = (copy_source("s3://test/resumed"), copy_source("s3://test/idle"));
        run_client(&resumed_copy, &["delete", "t", "1000"]);
        run_import(&resumed_copy, &[]).expect_error("already has a row [2000]");
        run_import(&source, source_options).expect_exit_code(0);

        for (copy, expected_count) in [(&resumed_copy, 2000), (&idle_copy, 1000)] {
            put_row(copy, &["t", "7", "\"sold\""]);
            assert_eq!(count_resumed_rows(copy, &["--replace"]), expected_count, "{source_options:?}");
            assert_eq!(run_client(copy, &["get", "t", "7"])[0]["value"], "sold");
        }
        for node in [&copy_source("s3://test/later"), &source, &resumed_copy, &idle_copy] {
            assert_eq!(count_resumed_rows(node, &["--replace"]), 0, "{source_options:?}");
        }
    }
}

#[test]
fn import_that_is_killed_while_it_ends_its_attempts_is_resumed() {
    const IMPORT: &str = "import t rows.jsonl --key id --concurrency 1 --json";
    let (fixture, listener) = (Fixture::start(&["t"]), TcpListener::bind("127.0.0.1:0").unwrap());
    fixture.write_numbered_rows(1001);
    fixture.run_command("put t 1000 0").expect_exit_code(0);
    fixture.run_command(IMPORT).expect_error("already has a row [1000]");
    let command_line = format!("{IMPORT} --replace --nodes {}", listener.local_addr().unwrap());
    let mut command = fixture.create_command(&command_line).spawn().unwrap();
    forward_connection(&listener, &fixture.server.addresses, Some(":end"));
    fixture.run_command("put t 7 0").expect_exit_code(0);
    command.kill().and_then(|()| command.wait()).unwrap();
    let output = fixture.run_command(&format!("{IMPORT} --replace")).expect_exit_code(0);
    assert_eq!(output.parse_lines()[0]["resumed_count"], 1001);
}

#[test]
fn batch_whose_outcome_cannot_be_resolved_is_not_sent_in_parts() {
    const IMPORT: &str = "import t rows.jsonl --key id --replace --json";
    let (store, listener) = (Store::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut fixture = Fixture { server: store.start_node(store::LIVE, "100"), directory: tempfile::tempdir().unwrap() };
    fixture.run_command("create-table t").expect_exit_code(0);
    fixture.write_numbered_rows(100);
    let command_line = format!("{IMPORT} --nodes {}", listener.local_addr().unwrap());
    let command = fixture.create_command(&command_line).spawn().unwrap();
    let client = forward_connection(&listener, &fixture.server.addresses, Some("import:"));
    wait_until("the batch has committed", || fixture.run_command("get t 7").exit_code == Some(0));
    fixture.run_command("retire-writers --age-days 0").expect_exit_code(0);
    // A node that starts from this checkpoint has no verdict of the import's writer.
    store.wait_for_checkpoint(&put_row(&fixture.server, &["t", "7", "\"sold\""]));
    drop(fixture.server);
    fixture.server = store.start_node(store::LIVE, "100");
    _ = client.shutdown(Shutdown::Both);
    let addresses = fixture.server.addresses.clone();
    std::thread::spawn(move || {
        loop {
            forward_connection(&listener, &addresses, None);
        }
    });
    let output = Output::from(command.wait_with_output().unwrap());
    assert_eq!(fixture.run_command("get t 7 --json").parse_lines()[0]["value"], "sold");
    output.expect_exit_code(4).expect_error("is retired");
    assert_eq!(fixture.run_command(IMPORT).expect_exit_code(0).parse_lines()[0]["resumed_count"], 100);
}
