//! A database of format 6 whose checkpoint and archive have the marker of a lost value.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::process::{Output, Server};
use crate::store::*;

const LOSS_TEXT: &str = r#"row (1) of table "orders" was lost with object segments/"#;

/// Each directory of the fixture `name` is a prefix of the bucket `test`.
fn start_store_with_fixture(name: &str) -> Store {
    let (mut store, directory) = (Store::start(), get_fixture_directory(6).with_file_name(name));
    store.client = store.open_client("s3://test");
    store.upload_directory(&directory, &directory);
    store.client = store.open_client(LIVE);
    store
}

#[test]
fn stored_recovery_keeps_the_version_of_its_row_and_reaches_no_watch() {
    let (store, value) = (start_store_with_fixture("format-6-recovered-value"), json!("x".repeat(256)));
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
    let log = store.run_command(LIVE, &["log"]).expect_exit_code(0).stdout;
    let node = store.start_node(LIVE, "100");
    let row = run_client(&node, &["get", "orders", "1"]).remove(0);
    assert_eq!(row["value"], value);
    let version = row["version"].as_u64().unwrap();
    assert!(log.contains("value lost") && log.contains(&format!("recovered from position {version}")), "{log}");
    let change_sets = run_client(&node, &["watch", "orders", "--after", &(version - 1).to_string(), "--limit", "2"]);
    assert_eq!(change_sets[0]["position"], version);
    assert_eq!(change_sets[0]["changes"], json!([{"op": "put", "key": [1], "value": value}]));
    assert_eq!(change_sets[1]["changes"], json!([{"op": "put", "key": [2], "value": 20}]));
}

/// The mirror was promoted and recorded the loss while its old primary was out of reach. Both now reach each other.
#[test]
#[should_panic(expected = "was lost with object")]
fn known_issue_promoted_mirror_recovers_a_lost_value_from_its_old_primary() {
    let store = start_store_with_fixture("format-6-lost-mirror-value");
    let [_old_primary, promoted] = [LIVE, "s3://test/mirror"].map(|url| store.start_node(url, "100"));
    std::thread::sleep(slotdb_mirror::REPAIR_POLL_INTERVAL * 3 / 2);
    assert_eq!(scan_values(&promoted, &["orders"]), json!(["x".repeat(256)]));
}

/// A recovery is an entry of the log, which the seal has ended.
#[test]
#[should_panic(expected = "was lost with object")]
fn known_issue_late_copy_of_a_lost_segment_reaches_a_restore_of_a_sealed_database() {
    let value = json!("x".repeat(256));
    let (store, [writer, _successor], position) =
        pause_writer_of_lost_segment(false, |writer| put_row(writer, &["orders", "1", &value.to_string()]));
    store.wait_for_checkpoint(&position);
    store.run_command(LIVE, &["seal", "--no-successor"]).expect_exit_code(0);
    writer.send_signal(Signal::CONT);
    std::thread::sleep(slotdb_mirror::REPAIR_POLL_INTERVAL);
    store.run_command(LIVE, &["restore", "--to", "s3://test/restored"]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node("s3://test/restored", "100"), &["orders"]), json!([value]));
}

#[test]
fn stored_marker_fails_only_its_row_in_the_database_and_in_a_copy() {
    let store = start_store_with_fixture("format-6-lost-value");
    let copy_url = format!("{LIVE}-restored");
    store.run_command(LIVE, &["restore", "--to", &copy_url]).expect_exit_code(0);
    assert!(store.run_command(LIVE, &["log"]).expect_exit_code(0).stdout.contains("value lost"));
    for url in [LIVE, &copy_url] {
        let report = store.run_command(url, &["verify"]).expect_exit_code(1);
        assert!(format!("{}{}", report.stdout, report.stderr).contains(LOSS_TEXT), "{report:?}");
        let node = store.start_node(url, "100");
        node.run_client(&["get", "orders", "1"]).expect_error(LOSS_TEXT);
        assert_eq!(node.run_client(&["put", "orders", "3", r#"{"code":"a"}"#]).exit_code, Some(3));
        run_client(&node, &["delete", "orders", "1"]);
        put_row(&node, &["orders", "3", r#"{"code":"a"}"#]);
        assert_eq!(scan_values(&node, &["orders", "--index", "code"]), json!([{"code": "a"}, {"code": "b"}]));
    }
}

#[test]
fn writer_that_is_paused_past_the_loss_timeout_saves_its_lost_segment() {
    let (store, [writer, successor], position) =
        pause_writer_of_lost_segment(true, |writer| put_row(writer, &["orders", "1", "10"]));
    writer.send_signal(Signal::CONT);
    store.wait_for_checkpoint(&position);
    assert_eq!(scan_values(&successor, &["orders"]), json!([10]));
}

/// A node that has never known the writer's address cannot tell that it is paused, so it records the loss.
#[test]
fn paused_writer_that_the_checkpointer_has_never_known_saves_its_lost_segment() {
    // 256 bytes is the smallest value that a node with default settings puts in a segment.
    let create_value = |code: usize| json!({"code": code, "text": "x".repeat(256 - r#"{"code":0,"text":""}"#.len())});
    let (store, [writer, successor], position) = pause_writer_of_lost_segment(false, |writer| {
        run_client(writer, &["create-index", "orders", "code", "code", "--unique"]);
        let put_value = |key: usize| {
            put_row(writer, &["orders", &key.to_string(), &create_value(key).to_string(), "--ttl-ms", "3600000"])
        };
        [1, 2, 3, 4].map(put_value)[3].clone()
    });
    store.wait_for_checkpoint(&position);
    successor.run_client(&["get", "orders", "1"]).expect_error(LOSS_TEXT);
    put_row(&successor, &["orders", "2", &create_value(9).to_string()]);
    run_client(&successor, &["delete", "orders", "3"]);
    // Its checkpoints give up the history of the lost rows.
    run_client(&successor, &["purge", "--yes"]);
    writer.send_signal(Signal::CONT);

    wait_until("the writer has recovered the rows", || successor.run_client(&["scan", "orders"]).exit_code == Some(0));
    drop(writer);
    assert_eq!(scan_values(&successor, &["orders"]), json!([1, 9, 4].map(create_value)));
    assert_eq!(scan_values(&successor, &["orders", "--index", "code"]), json!([1, 4, 9].map(create_value)));
    assert!(run_client(&successor, &["get", "orders", "1"])[0]["expires_at_ms"].is_u64());
}

/// The first position is replayed from the archive, and the second is that of a checkpoint with the marker.
#[test]
fn late_copy_of_a_lost_segment_repairs_the_history() {
    let value = json!("x".repeat(256));
    let (store, [writer, successor], position) =
        pause_writer_of_lost_segment(false, |writer| put_row(writer, &["orders", "1", &value.to_string()]));
    let later_position = put_row(&successor, &["orders", "2", "20"]);
    store.wait_for_checkpoint(&later_position);
    let [before, first, second] =
        [&json!(position.as_u64().unwrap() - 1), &position, &later_position].map(Value::to_string);
    let reads: [&[&str]; 5] = [
        &["watch", "orders", "--after", &before, "--limit", "1"],
        &["get", "orders", "1", "--at-position", &first],
        &["scan", "orders", "--at-position", &first],
        &["get", "orders", "1", "--at-position", &second],
        &["scan", "orders", "--at-position", &second],
    ];
    // They leave the marker in the node's caches.
    reads.iter().for_each(|arguments| successor.run_client(arguments).expect_error(LOSS_TEXT));
    writer.send_signal(Signal::CONT);
    wait_until("the writer has recovered the row", || successor.run_client(&["scan", "orders"]).exit_code == Some(0));
    drop(writer);
    store.wait_for_checkpoint(&put_row(&successor, &["orders", "3", "30"]));
    for arguments in reads {
        wait_until("the node has loaded that checkpoint", || successor.run_client(arguments).exit_code == Some(0));
        let line = run_client(&successor, arguments).remove(0);
        let (row, version) =
            if arguments[0] == "watch" { (&line["changes"][0], &line["position"]) } else { (&line, &line["version"]) };
        assert_eq!((&row["value"], version), (&value, &position), "{arguments:?}");
    }
    let restore = store.run_command(LIVE, &["restore", "--to", "s3://test/earlier", "--position", &first]);
    restore.expect_exit_code(4).expect_error("values were lost at that position");
    store.run_command(LIVE, &["restore", "--to", "s3://test/latest"]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node("s3://test/latest", "100"), &["orders"]), json!([value, 20, 30]));
}

/// Only the current rows are recovered, and the archive keeps the marker.
#[test]
#[should_panic(expected = "was lost with object")]
fn known_issue_late_copy_of_a_lost_segment_repairs_the_history_of_an_overwritten_row() {
    let value = json!("x".repeat(256)).to_string();
    let (store, [writer, successor], position) = pause_writer_of_lost_segment(false, |writer| {
        ["1", "2"].map(|key| put_row(writer, &["orders", key, &value]))[0].clone()
    });
    put_row(&successor, &["orders", "1", "10"]);
    writer.send_signal(Signal::CONT);
    wait_until("the writer has recovered row 2", || successor.run_client(&["scan", "orders"]).exit_code == Some(0));
    drop(writer);
    store.wait_for_checkpoint(&put_row(&successor, &["orders", "3", "30"]));
    run_client(&successor, &["get", "orders", "1", "--at-position", &position.to_string()]);
}

#[test]
fn recovery_of_a_lost_value_keeps_its_version_and_does_not_repeat_its_put_in_a_watch() {
    let value = json!("x".repeat(256));
    let (store, [writer, successor], position) =
        pause_writer_of_lost_segment(false, |writer| put_row(writer, &["orders", "1", &value.to_string()]));
    store.wait_for_checkpoint(&position);
    let after = position.to_string();
    let read_first_change_set =
        || run_client(&successor, &["watch", "orders", "--after", &after, "--limit", "1"]).remove(0);
    let change_sets = std::thread::scope(|scope| {
        let pushed = scope.spawn(read_first_change_set);
        writer.send_signal(Signal::CONT);
        wait_until("the row is recovered", || successor.run_client(&["scan", "orders"]).exit_code == Some(0));
        drop(writer);
        // This put ends the watches if the recovery delivers nothing.
        store.wait_for_checkpoint(&put_row(&successor, &["orders", "2", "20"]));
        [pushed.join().unwrap(), read_first_change_set()]
    });
    for change_set in change_sets {
        assert_eq!(change_set["changes"], json!([{"op": "put", "key": [2], "value": 20}]));
    }
    assert_eq!(run_client(&successor, &["get", "orders", "1"])[0]["version"], position);
    let log = store.run_command(LIVE, &["log"]).expect_exit_code(0).stdout;
    assert!(log.contains(&format!("recovered from position {position}")), "{log}");
}

#[test]
fn copy_that_gives_up_a_segment_is_incomplete_unless_it_needs_none_of_its_values() {
    let store = Store::start();
    let arguments = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "600000", "--segments", "only"];
    let node = Server::start(&mut store.create_command(LIVE, &arguments));
    run_client(&node, &["create-table", "orders"]);
    store.run_command(LIVE, &["backup", "--to", "s3://test/extended"]).expect_exit_code(0);
    let position = put_row(&node, &["orders", "1", "10"]).to_string();
    run_client(&node, &["delete", "orders", "1"]);
    drop(node);
    let paths = store.list_paths("segments");
    let cases: [(&[&str], _); 3] = [
        (&["restore", "--to", "s3://test/earlier", "--position", &position], 4),
        (&["backup", "--to", "s3://test/backup"], 4),
        (&["restore", "--to", "s3://test/latest"], 0),
    ];
    let segments = Vec::from_iter(paths.iter().map(|path| store.read_object(path)));
    paths.iter().for_each(|path| store.delete_object(path));
    let extend_backup = |url| store.run_command(LIVE, &["backup", "--to", url, "--incremental"]);
    let mut increment = store.create_command(LIVE, &["backup", "--to", "s3://test/extended", "--incremental"]);
    std::thread::scope(|scope| {
        scope
            .spawn(|| Output::collect(&mut increment, b"").expect_exit_code(1).expect_error("the backup is unchanged"));
        for (arguments, exit_code) in cases {
            let mut command = store.create_command(LIVE, &[arguments, &["--json"]].concat());
            scope.spawn(move || {
                let summary = Output::collect(&mut command, b"").expect_exit_code(exit_code).parse_lines().remove(0);
                assert_eq!(summary["lost_segment"].is_string(), exit_code == 4, "{summary}");
            });
        }
    });

    // The writer returns.
    paths.iter().zip(segments).for_each(|(path, bytes)| store.write_object(path, bytes));
    extend_backup("s3://test/extended").expect_exit_code(0);
    extend_backup("s3://test/backup").expect_error("start a new backup");
    store.run_command("s3://test/backup", &["backup", "--to", "s3://test/second"]).expect_exit_code(4);
    for (name, exit_code) in [("extended", 0), ("backup", 4), ("second", 4)] {
        let (source, url) = (format!("s3://test/{name}"), format!("s3://test/from-{name}"));
        store.run_command(&source, &["restore", "--to", &url, "--position", &position]).expect_exit_code(exit_code);
    }
    assert_eq!(scan_values(&store.start_node("s3://test/from-extended", "100"), &["orders"]), json!([10]));
}

/// Returns the writer, which is still paused after the loss timeout, its successor, and the result of `write_rows`.
fn pause_writer_of_lost_segment(
    is_successor_running: bool,
    write_rows: impl FnOnce(&Server) -> Value,
) -> (Store, [Server; 2], Value) {
    let store = Store::start();
    let start_node = |layer_age_ms: &str| {
        let arguments =
            ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", layer_age_ms, "--segments", "only"];
        Server::start(&mut store.create_command(LIVE, &arguments))
    };
    // Its layer is due once it resumes, since it may then get checkpoint duty.
    let writer = start_node("60000");
    run_client(&writer, &["create-table", "orders"]);
    // Its layer is due only after the segment is lost.
    let successor = is_successor_running.then(|| start_node("10000"));
    if let Some(successor) = &successor {
        let has_follower = |node: &Server| {
            let lines = node.run_client(&["status", "--json"]).parse_lines();
            let nodes = lines.first().and_then(|line| line["nodes"].as_array()).into_iter().flatten();
            nodes.map(|node| &node["status"]["follower_count"]).any(|count| *count == 1)
        };
        wait_until("the nodes are linked", || has_follower(&writer) || has_follower(successor));
        std::thread::sleep(std::time::Duration::from_secs(3));
    }
    let position = write_rows(&writer);
    writer.send_signal(Signal::STOP);
    let paths = store.list_paths("segments");
    assert!(!paths.is_empty(), "write_rows has stored no segment");
    paths.iter().for_each(|path| store.delete_object(path));
    let successor = successor.unwrap_or_else(|| start_node("100"));
    std::thread::sleep(slotdb_checkpoint::SEGMENT_LOSS_TIMEOUT * 3 / 2);
    assert_eq!(store.list_paths("segments"), Vec::<String>::new(), "a segment was stored during the writer's pause");
    (store, [writer, successor], position)
}
