//! An import writes no row twice, whatever happens to its responses or in a copy of its database.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use slotdb::KeyRange;

use crate::process::{Output, Server};
use crate::security::run_with_token;
use crate::store::{self, Store, put_row, run_client, wait_until};
use crate::token_rights::SecureNode;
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
fn copy_from_within_an_uninterrupted_import_continues_it() {
    const IMPORT: &str = "import t rows.jsonl --key id --concurrency 1 --replace --json";
    let store = Store::start();
    let mut fixture = Fixture { server: store.start_node(store::LIVE, "100"), directory: tempfile::tempdir().unwrap() };
    fixture.run_command("create-table t").expect_exit_code(0);
    fixture.write_numbered_rows(3000);
    fixture.run_command(IMPORT).expect_exit_code(0);
    let position = run_client(&fixture.server, &["get", "t", "1500"])[0]["version"].to_string();
    store.run_command(store::LIVE, &["restore", "--to", "s3://test/copy", "--position", &position]).expect_exit_code(0);
    fixture.server = store.start_node("s3://test/copy", "100");
    put_row(&fixture.server, &["t", "7", "\"sold\""]);
    assert_eq!(fixture.run_command(IMPORT).expect_exit_code(0).parse_lines()[0]["resumed_count"], 2000);
    assert_eq!(run_client(&fixture.server, &["get", "t", "7"])[0]["value"], "sold");
}

#[test]
fn import_whose_keys_have_expired_is_not_resumed() {
    const IMPORT: &str = "import t rows.jsonl --key id --concurrency 1";
    let fixture = Fixture::start(&["t"]);
    fixture.write_numbered_rows(1001);
    fixture.run_command("put t 1000 0").expect_exit_code(0);
    fixture.run_command(IMPORT).expect_error("already has a row [1000]");
    expire_keys(&fixture);
    fixture.run_command(&format!("{IMPORT} --replace")).expect_exit_code(1).expect_error("pass --restart");
    assert_eq!(run_client(&fixture.server, &["get", "t", "7"])[0]["value"], 0);
    fixture.run_command(&format!("{IMPORT} --replace --restart")).expect_exit_code(0);
}

/// Overwrites row 7, and waits until the keys of all earlier writes have expired.
fn expire_keys(fixture: &Fixture) {
    fixture.run_command("put t 7 0 --idempotency-key later").expect_exit_code(0);
    fixture.run_command("set-retention --idempotency-key-seconds 1").expect_exit_code(0);
    wait_until("the keys expire", || fixture.run_command("put t 8 0 --idempotency-key later").exit_code == Some(0));
    fixture.run_command("set-retention --idempotency-key-seconds 3600").expect_exit_code(0);
}

/// Leaves the attempts in `directory` as release 0.3.0 writes them.
fn convert_state_to_release(directory: &Path) {
    for entry in std::fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let text = std::fs::read_to_string(&path).unwrap();
        let lines = text.split_whitespace().map(|line| line.split(':').take(2).collect::<Vec<_>>().join(":"));
        std::fs::write(path, lines.collect::<Vec<_>>().join("\n")).unwrap();
    }
}

#[test]
fn expired_keys_stop_an_import_only_in_a_copy_that_may_have_had_them() {
    const IMPORT: &str = "import t rows.jsonl --key id --concurrency 1";
    let replace = format!("{IMPORT} --replace");
    for is_finished_in_source in [false, true] {
        let store = Store::start();
        let start_database = |bucket: &str| {
            let node = store.start_node(bucket, "100");
            run_client(&node, &["create-table", "t"]);
            node
        };
        let copy_source = |destination: &str| {
            store.run_command(store::LIVE, &["restore", "--to", destination]).expect_exit_code(0);
            store.start_node(destination, "100")
        };
        let mut fixture = Fixture { server: start_database(store::LIVE), directory: tempfile::tempdir().unwrap() };
        fixture.write_numbered_rows(1001);
        fixture.run_command("put t 1000 0").expect_exit_code(0);
        let earlier_copy = copy_source("s3://test/earlier");
        fixture.run_command(IMPORT).expect_error("already has a row [1000]");
        let later_copy = copy_source("s3://test/later");
        if is_finished_in_source {
            fixture.run_command(&replace).expect_exit_code(0);
        }
        fixture.server = later_copy;
        expire_keys(&fixture);
        fixture.run_command(&replace).expect_exit_code(1).expect_error("pass --restart");
        assert_eq!(run_client(&fixture.server, &["get", "t", "7"])[0]["value"], 0);
        fixture.run_command(&format!("{replace} --restart")).expect_exit_code(0);
        for server in [earlier_copy, start_database("s3://test/unrelated")] {
            fixture.server = server;
            expire_keys(&fixture);
            fixture.run_command(&replace).expect_exit_code(0);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_import_of_release_0_3_0_is_refused_until_it_is_restarted() {
    const IMPORT: &str = "import own rows.jsonl --key id --concurrency 1 --state-directory release";
    let fixture = Fixture::start(&["own"]);
    let [path, state_directory] = ["rows.jsonl", "release"].map(|name| fixture.directory.path().join(name));
    fixture.write_numbered_rows(1001);
    fixture.run_command("put own 1000 0").expect_exit_code(0);
    fixture.run_command(IMPORT).expect_error("already has a row [1000]");
    convert_state_to_release(&state_directory);
    fixture.run_command(&format!("{IMPORT} --replace")).expect_exit_code(1).expect_error("with release 0.4.0");
    assert_eq!(run_client(&fixture.server, &["get", "own", "1000"])[0]["value"], 0);
    fixture.run_command(&format!("{IMPORT} --replace --restart")).expect_exit_code(0);
    let [path, state_directory] = [&path, &state_directory].map(|path| path.to_str().unwrap());
    let arguments = ["import", "own", path, "--key", "id", "--json", "--state-directory", state_directory];
    let node = SecureNode::start(&["loader --allow own=write"]).await;
    let output = run_with_token(&node.server, node.get_directory(), "loader", &arguments).expect_exit_code(0);
    assert_eq!(output.parse_lines()[0]["imported_count"], 1001);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_that_may_not_resolve_keys_imports_a_file_into_unrelated_databases() {
    let directory = tempfile::tempdir().unwrap();
    let (path, state_directory) = (directory.path().join("rows.jsonl"), directory.path().join("state"));
    std::fs::write(&path, r#"{"id":1}"#).unwrap();
    let [path, state_directory] = [&path, &state_directory].map(|path| path.to_str().unwrap());
    let arguments = ["import", "own", path, "--key", "id", "--replace", "--json", "--state-directory", state_directory];
    for _ in 0..2 {
        let node = SecureNode::start(&["loader --allow own=write"]).await;
        for _ in 0..2 {
            let output = run_with_token(&node.server, node.get_directory(), "loader", &arguments).expect_exit_code(0);
            assert_eq!(output.parse_lines()[0]["imported_count"], 1);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_that_may_not_resolve_keys_is_told_how_to_resume() {
    let node = SecureNode::start(&["loader --allow own=write", "resolver --allow own=write --allow-resolve"]).await;
    let [path, state_directory] = ["rows.jsonl", "state"].map(|name| node.get_directory().join(name));
    std::fs::write(&path, (0..1001).map(|id| format!("{{\"id\":{id}}}\n")).collect::<String>()).unwrap();
    let [path, state_directory] = [&path, &state_directory].map(|path| path.to_str().unwrap());
    let run_import = |token_name: &str, options: &[&str]| {
        let arguments = ["import", "own", path, "--key", "id", "--state-directory", state_directory];
        run_with_token(&node.server, node.get_directory(), token_name, &[&arguments, options].concat())
    };
    let admin = node.connect("admin").await;
    let delete_first_batch = || admin.transaction().delete_range("own", KeyRange::between(0, 1000), None).commit();
    run_import("loader", &[]).expect_exit_code(0);
    assert!(delete_first_batch().await.unwrap().is_committed());
    run_import("loader", &[]).expect_exit_code(4).expect_error("with a token that has --allow-resolve");
    run_import("loader", &["--replace"]).expect_exit_code(1).expect_error("with a token that has --allow-resolve");
    run_import("resolver", &[]).expect_exit_code(4).expect_error("run it again to continue");
    run_import("resolver", &["--replace"]).expect_exit_code(0);
    assert!(delete_first_batch().await.unwrap().is_committed());
    run_import("loader", &[]).expect_exit_code(4);
    run_import("loader", &["--replace", "--restart"]).expect_exit_code(0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_import_is_incomplete_only_if_it_may_have_written_a_row() {
    let tokens = ["inserter --allow own=insert --allow-resolve", "loader --allow own=write"];
    let node = SecureNode::start(&tokens).await;
    let [path, state_directory] = ["rows.jsonl", "state"].map(|name| node.get_directory().join(name));
    std::fs::write(&path, (0..2001).map(|id| format!("{{\"id\":{id}}}\n")).collect::<String>()).unwrap();
    let [path, state_directory] = [&path, &state_directory].map(|path| path.to_str().unwrap());
    let run_import = |token_name: &str, options: &[&str]| {
        let arguments = ["import", "own", path, "--key", "id", "--json", "--state-directory", state_directory];
        run_with_token(&node.server, node.get_directory(), token_name, &[&arguments, options].concat())
    };
    run_import("inserter", &["--replace"]).expect_exit_code(1).expect_error("nothing was imported");
    run_import("loader", &[]).expect_exit_code(0);
    run_import("loader", &[]).expect_exit_code(1).expect_error("already has a row [0]");

    // Whether the second batch is in flight at the rejection of the first depends on timing.
    let admin = node.connect("admin").await;
    let delete_rows =
        |start, end| admin.transaction().delete_range("own", KeyRange::between(start, end), None).commit();
    assert!(delete_rows(1000, 2000).await.unwrap().is_committed());
    let output = run_import("loader", &[]);
    output.expect_exit_code(if admin.get("own", 1000).await.unwrap().row.is_some() { 4 } else { 1 });

    assert!(delete_rows(0, 1000).await.unwrap().is_committed());
    assert!(admin.transaction().put("own", 1000, serde_json::json!(0)).commit().await.unwrap().is_committed());
    run_import("loader", &["--restart"]).expect_exit_code(4);
    run_import("inserter", &["--replace"]).expect_exit_code(4);
    assert_eq!(run_import("admin", &["--replace"]).expect_exit_code(0).parse_lines()[0]["resumed_count"], 1000);
}

#[test]
fn restore_table_that_fails_after_the_creation_of_its_table_is_incomplete() {
    let (fixture, listener) = (Fixture::start(&["t"]), TcpListener::bind("127.0.0.1:0").unwrap());
    let position = put_row(&fixture.server, &["t", "1", "7"]);
    let restore = format!("restore-table t --as copy --at-position {position}");
    let command_line = format!("{restore} --timeout-ms 2000 --no-discovery --nodes {}", listener.local_addr().unwrap());
    let command = fixture.create_command(&command_line).spawn().unwrap();
    // Forwards the requests until the table exists.
    let node_address = fixture.server.addresses.split(',').next().unwrap();
    let (mut client, mut node) = (listener.accept().unwrap().0, TcpStream::connect(node_address).unwrap());
    let (mut client_writer, mut node_reader) = (client.try_clone().unwrap(), node.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut node_reader, &mut client_writer));
    let (mut buffer, mut is_creation_sent) = ([0; 4096], false);
    while let Ok(byte_count @ 1..) = client.read(&mut buffer) {
        // The first request with the name creates the table, and the second reads its creation position.
        let has_name = String::from_utf8_lossy(&buffer[..byte_count]).contains("copy");
        if has_name && std::mem::replace(&mut is_creation_sent, true) {
            break;
        }
        node.write_all(&buffer[..byte_count]).unwrap();
    }
    let output = Output::from(command.wait_with_output().unwrap());
    assert_eq!(run_client(&fixture.server, &["tables"]).len(), 2);
    output.expect_exit_code(4).expect_error("run the command again");
    fixture.run_command(&restore).expect_exit_code(0);
}

#[test]
fn import_that_is_killed_while_it_ends_its_attempts_is_resumed() {
    const IMPORT: &str = "import t rows.jsonl --key id --concurrency 1 --json";
    let (fixture, listener) = (Fixture::start(&["t"]), TcpListener::bind("127.0.0.1:0").unwrap());
    fixture.write_numbered_rows(1001);
    fixture.run_command("put t 1000 0").expect_exit_code(0);
    fixture.run_command(IMPORT).expect_error("already has a row [1000]");
    let command_line = format!("{IMPORT} --replace --no-discovery --nodes {}", listener.local_addr().unwrap());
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
    let command_line = format!("{IMPORT} --no-discovery --nodes {}", listener.local_addr().unwrap());
    let command = fixture.create_command(&command_line).spawn().unwrap();
    let client = forward_connection(&listener, &fixture.server.addresses, Some("\"id\""));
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
