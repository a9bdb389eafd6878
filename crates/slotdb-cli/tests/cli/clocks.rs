//! Nodes and commands while the store's clock is wrong.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use slotdb_checkpoint::CheckpointBucket;
use slotdb_format::stored::lease::decode_renewed_at;

use crate::process::Server;
use crate::store::*;

const HOUR_MS: i64 = 3_600_000;

#[test]
fn database_is_not_created_while_the_clocks_disagree() {
    let store = Store::start();
    // A node that passes the check fails to bind this address instead of running.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    for (offset_ms, expected_message) in [(-HOUR_MS, "ahead of the store's"), (HOUR_MS, "behind the store's")] {
        store.emulator.set_clock_offset_ms(offset_ms).unwrap();
        store.run_command(LIVE, &["bench", "node", "--listen", &address]).expect_error(expected_message);
    }
    store.emulator.set_clock_offset_ms(0).unwrap();
    run_client(&store.start_node(LIVE, "100"), &["create-table", "seats"]);
}

#[test]
fn time_argument_is_refused_while_log_time_lags() {
    let store = Store::start();
    let mut node = store.start_node_with_lagging_log_time(HOUR_MS);
    run_client(&node, &["create-table", "prices"]);
    let position = put_row(&node, &["prices", "1", "9800"]).to_string();
    let entries = store.run_command(LIVE, &["log", "--json"]).expect_exit_code(0).parse_lines();
    // As a real time, this is an hour before the write.
    let time = chrono::DateTime::from_timestamp_millis(entries.last().unwrap()["time_ms"].as_i64().unwrap());
    let time = time.unwrap().to_rfc3339();
    let output = node.run_client(&["scan", "prices", "--at-time", &time, "--timeout-ms", "5000"]);
    assert!(output.stderr.contains("could select a later write"), "{}{}", output.stdout, output.stderr);
    assert_eq!(scan_values(&node, &["prices", "--at-position", &position]), json!([9800]));
    node.stop(Signal::TERM);
    let arguments = ["restore", "--to", "s3://test/restored", "--time", &time];
    store.run_command(LIVE, &arguments).expect_error("could select a later write");
}

#[test]
fn time_argument_is_refused_after_a_restart_with_right_clocks_while_log_time_still_lags() {
    let store = Store::start();
    let mut node = store.start_node_with_lagging_log_time(10_000);
    run_client(&node, &["create-table", "prices"]);
    put_row(&node, &["prices", "1", "9800"]);
    store.emulator.set_clock_offset_ms(0).unwrap();
    node.stop(Signal::TERM);
    let node = store.start_node(LIVE, "100");
    let time = chrono::DateTime::<chrono::Utc>::from(std::time::SystemTime::now()).to_rfc3339();
    // The log time of this write is before `time`.
    put_row(&node, &["prices", "1", "0"]);
    let output = node.run_client(&["restore-table", "prices", "--as", "copy", "--at-time", &time]);
    assert!(output.stderr.contains("could select a later write"), "{}{}", output.stdout, output.stderr);
}

#[test]
fn time_argument_is_refused_while_log_time_is_ahead() {
    let store = Store::start();
    let mut node = store.start_node_with_lagging_log_time(-6000);
    run_client(&node, &["create-table", "prices"]);
    store.emulator.set_clock_offset_ms(0).unwrap();
    // As log times, the first write is before this time, and the second is after it.
    std::thread::sleep(Duration::from_secs(7));
    put_row(&node, &["prices", "1", "9800"]);
    let time = chrono::DateTime::<chrono::Utc>::from(std::time::SystemTime::now() + Duration::from_millis(2500));
    let time = time.to_rfc3339();
    let output = node.run_client(&["scan", "prices", "--at-time", &time, "--timeout-ms", "3000"]);
    assert!(output.stderr.contains("omit an earlier one"), "{}{}", output.stdout, output.stderr);
    node.stop(Signal::TERM);
    let arguments = ["restore", "--to", "s3://test/restored", "--time", &time];
    store.run_command(LIVE, &arguments).expect_error("omit an earlier one");
}

#[test]
#[cfg(target_os = "linux")]
fn processes_of_one_machine_share_a_monotonic_clock() {
    let store = Store::start();
    let started_at = std::time::Instant::now();
    let run_node = |url| {
        let node: Server = store.start_node(url, "100");
        run_client(&node, &["create-table", "seats"]);
        let lease = store.runtime.block_on(store.open_client(url).get_object("lease")).unwrap().unwrap();
        decode_renewed_at(&lease.bytes).unwrap()
    };
    let first_instant = run_node(LIVE);
    std::thread::sleep(Duration::from_secs(1));
    let elapsed = run_node("s3://test/other") - first_instant;
    assert!((Duration::from_secs(1)..=started_at.elapsed()).contains(&elapsed), "{elapsed:?}");
}
