//! Backup, restore, log inspection and verification, and the fixture of each released format.

use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb_checkpoint::read_newest;
use slotdb_format::codec::{FORMAT_VERSION, MAX_FORMAT_VERSION};

use crate::process::Server;
use crate::store::*;

const CENTURY_MS: &str = "3153600000000";

#[test]
fn a_live_database_is_backed_up_and_restored_to_before_a_bad_write() {
    let store = Store::start();
    let mut node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "\"first\""]));
    let good_position = put_row(&node, &["seats", "2", "\"good\""]).to_string();
    let bad_position = put_row(&node, &["seats", "2", "\"bad\\u001b\""]);

    let entries =
        store.run_command(LIVE, &["log", "--after", &good_position, "--json"]).expect_exit_code(0).parse_lines();
    let entry = entries.iter().find(|entry| entry["position"] == bad_position).unwrap();
    assert_eq!(entry["rows"], json!([{"table": "seats", "key": [2], "value": "bad\u{1b}"}]));
    assert_eq!(entry["verdict"]["outcome"], "committed");
    assert_eq!(store.run_command(LIVE, &["log", "--limit", "1"]).expect_exit_code(0).stdout.lines().count(), 1);

    let (backup, restored, latest) = ("s3://backups/first", "s3://test/restored", "s3://test/latest");
    store.run_command(LIVE, &["backup", "--to", backup, "--from-position", &good_position]).expect_exit_code(0);
    store.run_command(LIVE, &["backup", "--to", backup]).expect_error("not empty");
    store.run_command(backup, &["restore", "--to", restored, "--position", "999"]).expect_error("past the end");
    store.run_command(backup, &["restore", "--to", restored, "--position", &good_position]).expect_exit_code(0);
    store.run_command(backup, &["restore", "--to", latest]).expect_exit_code(0);
    store.run_command("s3://test/absent", &["verify"]).expect_error("no database");

    for (url, second_value) in [(restored, "good"), (latest, "bad\u{1b}")] {
        let mut node = store.start_node(url, "100");
        put_row(&node, &["seats", "3", "\"new\""]);
        node.stop(Signal::KILL);
        assert_eq!(scan_values(&store.start_node(url, "100"), &["seats"]), json!(["first", second_value, "new"]));
        store.run_command(url, &["verify"]).expect_exit_code(0);
    }
    assert_eq!(scan_values(&node, &["seats"]), json!(["first", "bad\u{1b}"]));

    // A running node could replace the table by a compaction.
    node.stop(Signal::TERM);
    let table = store.runtime.block_on(read_newest(&store.client)).unwrap().record.engine.tables[0].to_string();
    let mut bytes = store.read_object(&table);
    bytes[10] ^= 1;
    store.write_object(&table, bytes);
    assert!(store.run_command(LIVE, &["verify"]).expect_exit_code(1).stdout.contains(&table));
    store.run_command(LIVE, &["backup", "--to", "s3://backups/second"]).expect_error(&table);
}

#[test]
fn a_database_restored_from_an_incremental_backup_takes_writes() {
    let (store, backup, restored) = (Store::start(), "s3://backups/week", "s3://test/restored");
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    let summaries = [1, 2, 3].map(|value| {
        let value = value.to_string();
        let positions = Vec::from_iter((0..5).map(|_| put_row(&node, &["seats", &value, &value])));
        store.wait_for_checkpoint(&positions[4]);
        let output = store.run_command(LIVE, &["backup", "--to", backup, "--incremental", "--json"]);
        output.expect_exit_code(0).parse_lines().remove(0)
    });
    for key in ["database_id", "first_position"] {
        assert!(summaries.iter().all(|summary| summary[key] == summaries[0][key]), "{summaries:?}");
    }
    store.run_command(backup, &["restore", "--to", restored]).expect_exit_code(0);
    let (node, position) = (store.start_node(restored, "100"), summaries[2]["last_position"].as_u64().unwrap());
    let written_at = put_row(&node, &["seats", "4", "4"]);
    assert_eq!(scan_values(&node, &["seats"]), json!([1, 2, 3, 4]));
    let client = store.open_client(restored);
    let read_position = || store.runtime.block_on(read_newest(&client)).unwrap().record.cursor.head.position.0;
    wait_until("the restored database has a checkpoint", || read_position() >= written_at.as_u64().unwrap());
    store.run_command(restored, &["backup", "--to", backup, "--incremental"]).expect_error(&position.to_string());
    store.run_command(LIVE, &["backup", "--to", restored, "--incremental"]).expect_error("not empty");
}

#[test]
fn an_incremental_backup_fails_unless_it_has_the_history_from_its_position() {
    let (store, backup) = (Store::start(), "s3://backups/week");
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    let position = put_row(&node, &["seats", "1", "1"]);
    store.wait_for_checkpoint(&position);
    let summary = store.run_command(LIVE, &["backup", "--to", backup, "--json"]).expect_exit_code(0).parse_lines();
    let extend = |position: &str| {
        store.run_command(LIVE, &["backup", "--to", backup, "--incremental", "--from-position", position])
    };
    extend("1").expect_error("no longer retained");
    extend("1000000").expect_error("past the end of the log");
    extend(&summary[0]["first_position"].to_string()).expect_exit_code(0);
}

#[test]
fn a_copy_continues_a_log_time_that_is_behind() {
    let store = Store::start();
    let mut node = store.start_node_with_lagging_log_time(86_400_000);
    run_client(&node, &["create-table", "seats"]);
    let position = put_row(&node, &["seats", "1", "\"held\"", "--ttl-ms", "3600000"]).to_string();
    node.stop(Signal::TERM);
    store.emulator.set_clock_offset_ms(0).unwrap();
    let backup = "s3://test/backup";
    store.run_command(LIVE, &["backup", "--to", backup]).expect_exit_code(0);
    let restores: [(_, _, &[&str]); 2] =
        [(backup, "s3://test/a", &[]), (LIVE, "s3://test/b", &["--position", &position])];
    for (source, url, arguments) in restores {
        store.run_command(source, &[&["restore", "--to", url], arguments].concat()).expect_exit_code(0);
        assert_eq!(scan_values(&store.start_node(url, "100"), &["seats"]), json!(["held"]));
    }
}

#[test]
fn a_restored_database_refuses_the_positions_of_its_source() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "outbox"]);
    let restored_position = put_row(&node, &["outbox", "1", "\"kept\""]);
    let (backup, position_argument) = ("s3://test/backup", restored_position.to_string());
    store.run_command(LIVE, &["backup", "--to", backup]).expect_exit_code(0);
    let lost_position = put_row(&node, &["outbox", "2", "\"lost\""]).to_string();

    let restores: [(_, _, &[&str]); 2] =
        [(LIVE, "s3://test/a", &["--position", &position_argument]), (backup, "s3://test/b", &[])];
    for (source, url, arguments) in restores {
        let output = store.run_command(source, &[&["restore", "--json", "--to", url], arguments].concat());
        let summary = output.expect_exit_code(0).parse_lines().remove(0);
        assert!(summary["source_position"].as_u64() >= restored_position.as_u64(), "{summary}");
        let node = store.start_node(url, "100");
        for key in 3..10 {
            put_row(&node, &["outbox", &key.to_string(), "\"new\""]);
        }
        node.run_client(&["scan", "outbox", "--at-position", &lost_position]).expect_error("from before a restore");
        node.run_client(&["watch", "outbox", "--after", &lost_position]).expect_error("from before a restore");
        let start_position = summary["last_position"].to_string();
        assert_eq!(scan_values(&node, &["outbox", "--at-position", &start_position]), json!(["kept"]));
        let status = node.run_client(&["status", "--sample-ms", "10"]).expect_exit_code(0).stdout;
        assert_eq!(status.lines().nth(1).unwrap().split_whitespace().count(), 7, "{status}");
    }
    // The same applies in the other direction, and to a database that was deleted and created again.
    node.run_client(&["watch", "outbox", "--after", "100000"]).expect_error("past the end of the log");
}

#[test]
fn a_node_refuses_to_start_on_a_backup_and_leaves_it_unchanged() {
    let (store, source) = (Store::start(), "s3://test/source");
    run_client(&store.start_node(source, "100"), &["create-table", "outbox"]);
    store.run_command(source, &["backup", "--to", LIVE]).expect_exit_code(0);
    let read_objects = || store.list_paths("").iter().map(|path| store.read_object(path)).collect::<Vec<_>>();
    let objects = read_objects();
    store.run_command(LIVE, &["backup", "--to", "s3://test/second"]).expect_exit_code(0);
    for url in [LIVE, "s3://test/second"] {
        let output = store.run_command(url, &[&["bench", "node"], &ISOLATION[..]].concat());
        output.expect_error(&format!("slotdb restore --bucket {url}"));
    }
    assert_eq!(read_objects(), objects);
}

#[test]
fn the_format_1_fixture_is_read_and_extended() {
    read_and_extend_fixture(1);
}

#[test]
fn the_format_2_fixture_is_read_and_extended() {
    read_and_extend_fixture(2);
}

fn read_and_extend_fixture(format_version: u16) {
    let (store, directory) = (Store::start(), get_fixture_directory(format_version));
    store.upload_directory(&directory, &directory);
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
    let mut node = store.start_node(LIVE, "100");
    store.wait_for_fold();

    let carts = |carts: &[u32]| carts.iter().map(|cart| json!({"cart": cart})).collect::<Value>();
    assert_eq!(scan_values(&node, &["seats"]), carts(&[9, 8, 6, 5, 4, 3, 2, 1, 0]));
    assert_eq!(scan_values(&node, &["seats", "--index", "by_cart", "--limit", "3"]), carts(&[0, 1, 2]));
    assert!(run_client(&node, &["get", "seats", r#"[7,"é",0]"#])[0]["expires_at_ms"].is_u64());
    assert_eq!(scan_values(&node, &["orders"]), json!(["first", "unfolded"]));
    assert_eq!(run_client(&node, &["conflicts"]).len(), 1);
    assert_eq!(run_client(&node, &["resolve", "--idempotency-key", "hold-0"])[0]["outcome"], "committed");
    node.run_client(&["resolve", "--idempotency-key", "rejected"]).expect_exit_code(3);
    node.run_client(&["put", "seats", "other", r#"{"cart":9}"#]).expect_exit_code(3);

    store.wait_for_checkpoint(&put_row(&node, &["orders", "z", "\"new\""]));
    node.stop(Signal::KILL);
    assert_eq!(scan_values(&store.start_node(LIVE, "100"), &["orders"]), json!(["first", "unfolded", "new"]));
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
}

/// The release wrote rows 0 to 1099 with the price `key / 2`, and then rows 2000 to 2002 with an array, a
/// lone surrogate and `1e999999`, up to position 7. Its index has only the 550 integers.
#[test]
fn an_ordinary_format_1_index_is_rebuilt() {
    let (store, directory) = (Store::start(), get_fixture_directory(1).with_file_name("format-1-index"));
    store.upload_directory(&directory, &directory);
    let node = store.start_node(LIVE, "600000");
    let scan = |arguments: &[&str]| node.run_client(&[&["scan", "offers", "--index", "by_price"], arguments].concat());
    let scan_keys = |arguments: &[&str]| -> Vec<String> {
        let output = scan(&[arguments, &["--json"]].concat()).expect_exit_code(0);
        // `serde_json` cannot decode every value of the fixture.
        output.stdout.lines().map(|line| line.split(['[', ']']).nth(1).unwrap().to_owned()).collect()
    };
    let expected_keys = [2000, 2001].into_iter().chain(0..1100).chain([2002]).map(|key| key.to_string());
    assert_eq!(scan_keys(&[]), expected_keys.collect::<Vec<_>>());
    assert_eq!(scan_keys(&["--start", "48.5", "--end", "5e1"]), ["97", "98", "99"]);
    assert_eq!(scan_keys(&["--start", "-0.5", "--end", "[0.75]"]), ["0", "1"]);
    scan(&["--at-position", "7"]).expect_error("is not yet rebuilt from format 1");

    put_row(&node, &["offers", "49.5", "1"]);
    assert_eq!(run_client(&node, &["scan", "offers", "--prefix", "49.5"])[0]["key"], json!(["49.5"]));
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
}

#[test]
fn a_node_refuses_a_newer_format() {
    for path in ["database", "floor"] {
        let (store, directory) = (Store::start(), get_fixture_directory(1));
        store.upload_directory(&directory, &directory);
        let mut bytes = store.read_object(path);
        bytes[4..6].copy_from_slice(&(MAX_FORMAT_VERSION + 1).to_le_bytes());
        // The checksum covers the version.
        *bytes.last_mut().unwrap() ^= 1;
        store.write_object(path, bytes);
        for arguments in [&["serve", "--listen", "127.0.0.1:0"][..], &["verify"]] {
            store.run_command(LIVE, arguments).expect_error("upgrade slotdb");
        }
    }
}

/// The fixture has compacted and uncompacted tables, two epochs, a log tail and an unfolded row.
#[test]
#[ignore = "writes the fixture of a new format version; that of a released version must never change"]
fn write_fixture() {
    let (store, directory) = (Store::start(), get_fixture_directory(FORMAT_VERSION));
    std::fs::create_dir(&directory).unwrap();
    let mut node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    run_client(&node, &["create-table", "orders", "--direct"]);
    run_client(&node, &["create-index", "seats", "by_cart", "cart", "--unique"]);
    for (number, value) in [(1, "first"), (2, "conflicting")] {
        store.write_inbox_object(number, "a", json!(value));
        store.wait_for_fold();
    }
    let hold_seat = |node: &Server, seat: u32| {
        let (key, value) = (json!([7, "é", seat]).to_string(), json!({"cart": 9 - seat}).to_string());
        put_row(node, &["seats", &key, &value, "--ttl-ms", CENTURY_MS, "--idempotency-key", &format!("hold-{seat}")])
    };
    hold_seat(&node, 0);
    node.run_client(&["put", "seats", "other", r#"{"cart":9}"#, "--idempotency-key", "rejected"]).expect_exit_code(3);
    (1..8).for_each(|seat| store.wait_for_checkpoint(&hold_seat(&node, seat)));
    run_client(&node, &["delete", "seats", r#"[7,"é",2]"#]);
    store.wait_for_checkpoint(&hold_seat(&node, 8));
    node.stop(Signal::KILL);
    let mut node = store.start_node(LIVE, "600000");
    hold_seat(&node, 9);
    node.stop(Signal::KILL);
    store.write_inbox_object(3, "b", json!("unfolded"));
    store.download_directory(&directory);
}
