//! `slotdb restore-table`. The recovery test interrupts it and kills its leader.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

use serde_json::{Value, json};

use crate::process::{Output, Server};
use crate::store::*;

fn scan_rows(node: &Server, arguments: &[&str]) -> Vec<Value> {
    let rows = run_client(node, &[&["scan"], arguments].concat());
    rows.iter().map(|row| json!([row["key"], row["value"], row["value_base64"], row["expires_at_ms"]])).collect()
}

#[test]
fn a_dropped_table_returns_with_its_options_indexes_and_exact_expiries() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    run_client(&node, &["create-index", "orders", "by_cart", "cart"]);
    put_row(&node, &["orders", "1", r#"{"cart":"b"}"#]);
    put_row(&node, &["orders", "2", r#"{"cart":"a"}"#, "--ttl-ms", "3600000"]);
    put_row(&node, &["orders", "3", "raw", "--bytes"]);
    let (expected, tables) = (scan_rows(&node, &["orders"]), run_client(&node, &["tables"]));
    assert!(expected[1][3].is_u64());
    let position = put_row(&node, &["orders", "4", "{}", "--ttl-ms", "1"]).to_string();
    store.wait_for_checkpoint(&run_client(&node, &["drop-table", "orders"])[0]["position"]);

    let arguments = ["restore-table", "orders", "--as", "undone", "--at-position", &position];
    let summary = run_client(&node, &arguments).remove(0);
    assert_eq!([&summary["row_count"], &summary["resumed_count"], &summary["index_count"]], [4, 0, 1]);
    assert_eq!(scan_rows(&node, &["undone"]), expected);
    assert_eq!(scan_values(&node, &["undone", "--index", "by_cart"]), json!([{"cart": "a"}, {"cart": "b"}]));
    assert_eq!(
        json!(run_client(&node, &["tables"])).to_string(),
        json!(tables).to_string().replace("orders", "undone")
    );

    // A repeat changes nothing, even where the copy has been written since.
    run_client(&node, &["delete", "undone", "1"]);
    assert_eq!(run_client(&node, &arguments)[0]["resumed_count"], 4);
    assert_eq!(scan_rows(&node, &["undone"]), expected[1..]);
    run_client(&node, &["drop-table", "undone"]);
    assert_eq!(run_client(&node, &arguments)[0]["resumed_count"], 0);
    assert_eq!(scan_rows(&node, &["undone"]), expected);
}

#[test]
fn a_time_selects_the_rows_and_no_existing_table_is_written() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    let position = run_client(&node, &["create-table", "empty"])[0]["position"].to_string();
    run_client(&node, &["create-table", "rows"]);
    let after = put_row(&node, &["rows", "0", "0"]).to_string();
    put_row(&node, &["rows", "1", "1"]);
    let time_ms =
        run_client(&node, &["watch", "rows", "--after", &after, "--limit", "1"])[0]["time_ms"].as_i64().unwrap();
    let time = chrono::DateTime::from_timestamp_millis(time_ms).unwrap().to_rfc3339();
    // This read waits until the log has passed that time.
    run_client(&node, &["scan", "rows", "--at-time", &time]);
    let last_position = put_row(&node, &["rows", "1", "2"]).to_string();
    run_client(&node, &["restore-table", "rows", "--as", "copy", "--at-time", &time]);

    for destination in ["rows", "empty", "copy"] {
        node.run_client(&["restore-table", "rows", "--as", destination, "--at-position", &last_position])
            .expect_error("exists, and is not a copy");
    }
    node.run_client(&["restore-table", "rows", "--as", "early", "--at-position", &position])
        .expect_error("\"rows\" does not exist");
    node.run_client(&["restore-table", "rows", "--as", "now"]).expect_error("--at-position");
    assert_eq!(
        ["copy", "empty", "rows"].map(|table| scan_values(&node, &[table])),
        [json!([0, 1]), json!([]), json!([0, 2])]
    );
    assert_eq!(run_client(&node, &["tables"]).len(), 3);
}

#[test]
fn a_snapshot_that_cannot_be_read_ends_the_command() {
    let store = Store::start();
    let node = store.start_node(LIVE, "3600000");
    run_client(&node, &["create-table", "rows"]);
    let positions = ["1", "2", "3"].map(|key| put_row(&node, &["rows", key, "0"]));
    drop(node);
    let node = store.start_node(LIVE, "100");
    store.wait_for_checkpoint(&positions[2]);
    drop(node);
    for path in store.list_paths("archive") {
        store.write_object(&path, vec![0; store.read_object(&path).len()]);
    }
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["tables"]);
    let arguments = ["restore-table", "rows", "--as", "copy", "--at-position"];
    node.run_client(&[&arguments[..], &["1000000000"]].concat()).expect_exit_code(1).expect_error("past the end");
    let output = node.run_client(&[&arguments[..], &[&positions[0].to_string(), "--timeout-ms", "3000"]].concat());
    output.expect_exit_code(1).expect_error("archive/");
}

#[test]
fn an_index_whose_build_later_failed_does_not_stop_the_copy() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    let puts = (0..1000).map(|key| json!({"op": "put", "table": "rows", "key": key, "value": {"n": key.min(998)}}));
    let transaction = json!({ "mutations": Vec::from_iter(puts) }).to_string();
    let output = Output::collect(&mut node.create_client_command(&["transaction", "--json"]), transaction.as_bytes());
    let build_start = (output.parse_lines()[0]["position"].as_u64().unwrap() + 1).to_string();
    node.run_client(&["create-index", "rows", "by_n", "n", "--unique"]).expect_error("cannot be built");
    let output = node.run_client(&["restore-table", "rows", "--as", "copy", "--at-position", &build_start]);
    assert!(output.expect_exit_code(0).stderr.contains("index \"by_n\" was still being built"));
    assert_eq!(scan_rows(&node, &["copy"]), scan_rows(&node, &["rows"]));
}

#[test]
fn a_link_that_fails_during_each_page_ends_the_command() {
    let output = restore_over_failing_link(true, 100);
    output.expect_exit_code(4).expect_error("the connection failed repeatedly during a transfer");
}

#[test]
fn a_link_that_becomes_silent_during_each_page_ends_the_command() {
    restore_over_failing_link(false, 20).expect_exit_code(4).expect_error("is incomplete");
}

/// Each of the first `failure_count` connections is closed during a page if `is_closed`, and otherwise delivers
/// nothing from the page on.
fn restore_over_failing_link(is_closed: bool, failure_count: usize) -> Output {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    let position = put_row(&node, &["rows", "1", &"x".repeat(100_000), "--bytes"]).to_string();
    let (listener, node_address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.addresses.clone());
    let relay_address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for (connection_index, client) in listener.incoming().enumerate() {
            // The link recovers after several timeouts, so that a command that repeats without limit succeeds.
            let limit_bytes = if connection_index < failure_count { 50_000 } else { u64::MAX };
            let (client, Ok(node)) = (client.unwrap(), TcpStream::connect(&node_address)) else { return };
            for (source, mut destination, limit_bytes) in
                [(client.try_clone().unwrap(), node.try_clone().unwrap(), u64::MAX), (node, client, limit_bytes)]
            {
                std::thread::spawn(move || {
                    _ = match is_closed || limit_bytes == u64::MAX {
                        true => std::io::copy(&mut source.take(limit_bytes), &mut destination),
                        false => copy_until_page(source, &destination),
                    };
                    _ = destination.shutdown(Shutdown::Write);
                });
            }
        }
    });
    let arguments = ["restore-table", "rows", "--as", "copy", "--at-position", &position];
    node.run_client(&[&arguments[..], &["--no-discovery", "--nodes", &relay_address, "--timeout-ms", "3000"]].concat())
}

/// Discards everything from the first read that has a part of the row's value.
fn copy_until_page(mut source: TcpStream, mut destination: &TcpStream) -> std::io::Result<u64> {
    let mut buffer = [0; 16 << 10];
    loop {
        let byte_count = source.read(&mut buffer)?;
        if byte_count == 0 || buffer[..byte_count].windows(16).any(|window| window == [b'x'; 16]) {
            return std::io::copy(&mut source, &mut std::io::sink());
        }
        destination.write_all(&buffer[..byte_count])?;
    }
}
