//! The data commands against `slotdb dev`.

use std::io::{BufRead, BufReader};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::process::{Output, Server};

/// Starts a database with the table `seats`.
fn start_database() -> (Server, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start_dev(directory.path());
    server.run_client(&["create-table", "seats"]).expect_exit_code(0);
    (server, directory)
}

#[track_caller]
fn run_json(server: &Server, arguments: &[&str], exit_code: i32) -> Vec<Value> {
    server.run_client(&[arguments, &["--json"]].concat()).expect_exit_code(exit_code).parse_lines()
}

fn run_transaction(server: &Server, transaction: &Value) -> Output {
    Output::collect(&mut server.create_client_command(&["transaction", "--json"]), transaction.to_string().as_bytes())
}

#[test]
fn a_transaction_that_is_an_array_is_refused() {
    let (server, _directory) = start_database();
    let mutation = json!({ "op": "put", "table": "t", "key": 1, "value": 1 });
    run_transaction(&server, &json!([[], [], [mutation], null])).expect_error("expected a JSON object");
}

#[test]
fn keys_and_values_round_trip() {
    let (server, _directory) = start_database();
    for (argument, key) in [
        ("plain text", json!(["plain text"])),
        ("-7", json!([-7])),
        ("007", json!(["007"])),
        (r#""7""#, json!(["7"])),
        (r#"[9223372036854775807,"é",true,{"base64":"AP8="}]"#, json!([i64::MAX, "é", true, {"base64": "AP8="}])),
    ] {
        let position = &run_json(&server, &["put", "seats", argument, "null"], 0)[0]["position"];
        let rows = run_json(&server, &["get", "seats", argument], 0);
        assert_eq!(rows, [json!({"key": key, "value": null, "version": position})]);
    }

    run_json(&server, &["put", "seats", "text", "{\"b\":1.10,\n\"a\":123456789012345678901234567890}"], 0);
    let line = server.run_client(&["get", "seats", "text", "--json"]).stdout;
    assert!(line.contains(r#""value":{"b":1.10, "a":123456789012345678901234567890}"#), "{line}");

    let mut put_bytes = server.create_client_command(&["put", "seats", "raw", "-", "--bytes"]);
    Output::collect(&mut put_bytes, b"\x1b[2J\xff").expect_exit_code(0);
    assert_eq!(run_json(&server, &["get", "seats", "raw"], 0)[0]["value_base64"], "G1sySv8=");
    assert!(server.run_client(&["get", "seats", "raw"]).stdout.starts_with("[\"raw\"]\tb\"\\x1b[2J\\xff\"\t"));
}

#[test]
fn guarded_writes_report_their_verdicts() {
    let (server, _directory) = start_database();
    let hold = ["put", "seats", "1", r#"{"cart":1}"#, "--if-absent", "--ttl-ms", "600000", "--idempotency-key", "k"];
    let version = run_json(&server, &hold, 0)[0]["position"].clone();
    assert_eq!(run_json(&server, &hold, 0)[0]["position"], version);
    assert_eq!(run_json(&server, &["resolve", "--idempotency-key", "k"], 0)[0]["position"], version);

    let rejected = run_json(&server, &["put", "seats", "1", "{}", "--if-absent"], 3).remove(0);
    assert_eq!(rejected["failed_check"]["reason"], "row_exists");
    assert_eq!(rejected["failed_check"]["row"]["value"], json!({"cart": 1}));
    assert!(rejected["failed_check"]["row"]["expires_at_ms"].is_u64());

    run_json(&server, &["delete", "seats", "1", "--if-version", "999"], 3);
    run_json(&server, &["delete", "seats", "1", "--if-version", &version.to_string()], 0);
    assert!(run_json(&server, &["get", "seats", "1"], 3).is_empty());
    assert_eq!(run_json(&server, &["get", "seats", "1", "--at-position", &version.to_string()], 0).len(), 1);
}

#[test]
fn transactions_are_atomic_and_appear_in_a_watch() {
    let (server, _directory) = start_database();
    let transaction = json!({
        "checks": [{"table": "seats", "key": "closed", "condition": "absent"}],
        "mutations": [
            {"op": "put", "table": "seats", "key": "cart", "value": {"a": 1, "b": 2}},
            {"op": "update", "table": "seats", "key": "cart", "set": {"c": null}, "remove": ["a"]},
            {"op": "increment", "table": "seats", "key": "sold", "path": "count", "delta": 2, "ceiling": 3},
        ],
    });
    let position = run_transaction(&server, &transaction).expect_exit_code(0).parse_lines()[0]["position"].clone();
    let rejected = run_transaction(&server, &transaction).expect_exit_code(3).parse_lines().remove(0);
    assert_eq!(rejected["failed_check"]["reason"], "above_ceiling");
    let check = json!({"table": "seats", "key": "sold", "condition": "less", "path": "count", "value": 3});
    let deletion = json!({"op": "delete", "table": "seats", "key": "cart"});
    run_transaction(&server, &json!({"checks": [check], "mutations": [deletion]})).expect_exit_code(0);

    let change_sets = run_json(&server, &["watch", "seats", "--prefix", "cart", "--after", "0", "--limit", "2"], 0);
    assert_eq!(change_sets[0]["position"], position);
    assert_eq!(change_sets[0]["changes"], json!([{"op": "put", "key": ["cart"], "value": {"b": 2, "c": null}}]));
    assert_eq!(change_sets[1]["changes"], json!([{"op": "delete", "key": ["cart"]}]));
}

#[test]
fn a_watch_names_its_tables_and_prints_expiries_and_previous_rows() {
    let (server, _directory) = start_database();
    run_json(&server, &["create-table", "orders"], 0);
    run_json(&server, &["put", "orders", "7", "1"], 0);
    run_json(&server, &["put", "seats", "8", "2"], 0);
    run_json(&server, &["put", "seats", "7", "3", "--ttl-ms", "1"], 0);
    for tables in [&["orders", "seats", "--prefix", "7"][..], &["--tables", r#"["orders",{"table":"seats","end":8}]"#]]
    {
        let arguments = [&["watch", "--after", "0", "--limit", "3", "--previous"], tables].concat();
        let output = server.run_client(&arguments).expect_exit_code(0);
        let lines = Vec::from_iter(output.stdout.lines().map(|line| line.split_once('\t').unwrap().1));
        assert_eq!(lines, ["orders\tput\t[7]\t1", "seats\tput\t[7]\t3", "seats\tdelete\t[7]\texpired\tprevious 3"]);
    }
}

#[test]
fn a_cursor_continues_a_scan_in_its_snapshot() {
    let (server, _directory) = start_database();
    for key in ["1", "2", "3"] {
        run_json(&server, &["put", "seats", key, "0"], 0);
    }
    let first_page = run_json(&server, &["scan", "seats", "--page", "--limit", "2"], 0);
    run_json(&server, &["delete", "seats", "3"], 0);
    let cursor = first_page[2]["cursor"].as_str().unwrap();
    let last_page = run_json(&server, &["scan", "seats", "--cursor", cursor], 0);
    assert_eq!(last_page[0]["key"], json!([3]));
    assert_eq!(last_page[1..], [json!({"position": first_page[2]["position"], "cursor": null})]);
    server.run_client(&["scan", "seats", "--cursor", cursor, "--prefix", "1"]).expect_error("outside the range");
}

#[test]
fn scans_follow_ranges_and_indexes() {
    let (server, _directory) = start_database();
    let mutations = [(1, 2), (1, 10), (1, 11), (2, 1)]
        .map(|(row, seat)| json!({"op": "create", "table": "seats", "key": [row, seat], "value": {"price": -seat}}));
    run_transaction(&server, &json!({ "mutations": mutations })).expect_exit_code(0);
    run_json(&server, &["create-index", "seats", "by_price", "price", "--unique"], 0);
    let scan_keys = |arguments: &[&str]| -> Value {
        run_json(&server, &[&["scan", "seats"], arguments].concat(), 0).iter().map(|row| row["key"].clone()).collect()
    };
    assert_eq!(scan_keys(&["--prefix", "1"]), json!([[1, 2], [1, 10], [1, 11]]));
    assert_eq!(scan_keys(&["--start", "[1,10]", "--end", "[2,1]"]), json!([[1, 10], [1, 11]]));
    assert_eq!(scan_keys(&["--prefix", "1", "--start", "2"]), json!([]));
    assert_eq!(scan_keys(&["--reverse", "--limit", "2"]), json!([[2, 1], [1, 11]]));
    assert_eq!(scan_keys(&["--index", "by_price", "--end", "-2"]), json!([[1, 11], [1, 10]]));
    assert_eq!(server.run_client(&["tables"]).stdout, "seats\n  unique index by_price on price\n");
}

#[test]
fn bad_input_is_named_and_writes_nothing() {
    let (server, _directory) = start_database();
    server.run_client(&["put", "seats", "[1.5]", "1"]).expect_error("a key part must be");
    server.run_client(&["put", "seats", "a", "not json"]).expect_error("JSON");
    server.run_client(&["put", "absent", "a", "1"]).expect_error("absent");
    let mut put_large = server.create_client_command(&["put", "seats", "a", "-", "--bytes"]);
    Output::collect(&mut put_large, &vec![0; 2 << 20]).expect_error("exceeds the limit");
    let put = json!({"op": "put", "table": "seats", "key": "a", "value": 1});
    let exists_with_version = json!({"table": "seats", "key": "a", "condition": "exists", "version": 1});
    for (transaction, message) in [
        (json!({"check": [], "mutations": [put]}), "unknown field `check`"),
        (json!({"checks": [exists_with_version], "mutations": [put]}), "checks[0]: the field version does not apply"),
        (json!({"mutations": [put, {"op": "put", "table": "seats", "key": "b"}]}), "mutations[1]: exactly one of"),
    ] {
        run_transaction(&server, &transaction).expect_error(message);
    }
    assert!(run_json(&server, &["scan", "seats"], 0).is_empty());
}

#[test]
fn status_reports_every_node_and_fails_without_them() {
    let (mut server, _directory) = start_database();
    // An election may still be in progress.
    let mut outputs = (0..100).map(|_| server.run_client(&["status", "--sample-ms", "100", "--json"]));
    let report = outputs.find(|output| output.exit_code == Some(0)).unwrap().parse_lines().remove(0);
    assert!(server.addresses.contains(report["leader_address"].as_str().unwrap()));
    let nodes = report["nodes"].as_array().unwrap();
    assert!(nodes.len() == 3 && nodes.iter().any(|node| node["status"]["applied_intent_count"] == 1), "{report}");

    server.stop(rustix::process::Signal::KILL);
    let output = server.run_client(&["status", "--timeout-ms", "200"]).expect_exit_code(1);
    assert!(output.stdout.contains("leader: none"), "{output:?}");
}

#[test]
fn a_stopped_watch_reports_a_position_past_the_writes_outside_its_range() {
    let (server, _directory) = start_database();
    let put = |key| run_json(&server, &["put", "seats", key, "0"], 0)[0]["position"].clone();
    let (_, unwatched_position) = (put("watched"), put("other"));
    for (signal, exit_code) in [(Signal::INT, 130), (Signal::TERM, 143)] {
        let arguments = ["watch", "seats", "--prefix", "watched", "--after", "0", "--json"];
        let mut child = server.create_client_command(&arguments).spawn().unwrap();
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        kill_process(Pid::from_child(&child), signal).unwrap();
        let output = child.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(exit_code));
        let message = String::from_utf8(output.stderr).unwrap();
        let position: u64 = message.split_once("stopped at --after ").unwrap().1.trim().parse().unwrap();
        assert!(position >= unwatched_position.as_u64().unwrap(), "{message}");
    }
}

#[test]
fn a_dropped_table_ends_its_watch_and_stays_in_earlier_snapshots() {
    let (server, _directory) = start_database();
    run_json(&server, &["create-index", "seats", "by_cart", "cart", "--unique"], 0);
    run_json(&server, &["put", "seats", "1", r#"{"cart":1}"#], 0);
    run_json(&server, &["drop-index", "seats", "by_cart"], 0);
    server.run_client(&["scan", "seats", "--index", "by_cart"]).expect_error("does not exist");
    let position = run_json(&server, &["put", "seats", "2", r#"{"cart":1}"#], 0)[0]["position"].to_string();

    let watch = server.create_client_command(&["watch", "seats", "--after", &position]).spawn().unwrap();
    run_json(&server, &["drop-table", "seats"], 0);
    let stderr = String::from_utf8(watch.wait_with_output().unwrap().stderr).unwrap();
    assert!(stderr.contains("does not exist"), "{stderr}");
    server.run_client(&["drop-table", "seats"]).expect_error("does not exist");
    run_json(&server, &["create-table", "seats"], 0);
    assert_eq!(run_json(&server, &["scan", "seats"], 0).len(), 0);
    assert_eq!(run_json(&server, &["scan", "seats", "--at-position", &position], 0).len(), 2);
    server.run_client(&["watch", "seats", "--after", &position]).expect_error("was dropped after position");
}

#[test]
fn a_transaction_and_the_lookup_of_its_key_print_its_results() {
    let (server, _directory) = start_database();
    server.run_client(&["create-table", "holds"]).expect_exit_code(0);
    assert_eq!(run_json(&server, &["lookup-key", "k"], 3), [json!({"outcome": "unused"})]);
    let increment = |key: i64| json!({"op": "increment", "table": "seats", "key": key, "path": "n", "delta": key});
    let allocation = json!({"op": "allocate", "table": "holds", "pool": "seats", "prefix": [], "count": 2, "value": 1});
    let transaction = json!({"mutations": [increment(8), increment(7), allocation], "idempotency_key": "k"});
    let verdict = run_transaction(&server, &transaction).expect_exit_code(0).parse_lines().remove(0);
    assert_eq!(verdict["results"], json!([8, 7, [[7], [8]]]));
    let expected = format!("committed at position {}\n8\n7\n[7]\t[8]\n", verdict["position"]);
    assert_eq!(server.run_client(&["lookup-key", "k"]).expect_exit_code(0).stdout, expected);
}

#[test]
fn a_range_is_deleted_at_once_or_in_batches() {
    let (server, _directory) = start_database();
    let puts = (0..10).map(|key| json!({"op": "put", "table": "seats", "key": key, "value": {}}));
    run_transaction(&server, &json!({"mutations": Vec::from_iter(puts)})).expect_exit_code(0);
    assert!(server.run_client(&["delete-range", "seats"]).expect_exit_code(2).stderr.contains("--prefix"));
    assert_eq!(run_json(&server, &["delete-range", "seats", "--end", "2"], 0)[0]["deleted"], 2);
    let arguments = ["delete-range", "seats", "--start", "1", "--end", "9", "--batch-size", "3"];
    assert_eq!(run_json(&server, &arguments, 0)[0]["deleted"], 7);
    assert_eq!(Vec::from_iter(run_json(&server, &["scan", "seats"], 0).iter().map(|row| &row["key"])), [&json!([9])]);
}

#[test]
fn scan_is_filtered_projected_counted_and_split() {
    let (server, _directory) = start_database();
    for number in 0..4 {
        run_json(
            &server,
            &["put", "seats", &number.to_string(), &json!({"n": number, "state": "paid"}).to_string()],
            0,
        );
    }
    let filters =
        ["seats", "--where", "n", ">", "-1", "--where", "n", "!=", "0", "--where", "state", "==", r#""paid""#];
    for (output, expected) in [(&["--field", "n"][..], json!({"n": 1})), (&["--keys-only"], json!({}))] {
        let rows = run_json(&server, &[&["scan"], &filters[..], output].concat(), 0);
        assert_eq!((rows.len(), &rows[0]["value"]), (3, &expected));
    }
    assert_eq!(run_json(&server, &[&["count", "--end", "3"], &filters[..]].concat(), 0)[0]["row_count"], 2);
    let count_above =
        |operand| run_json(&server, &["count", "seats", "--where", "n", ">", operand], 0)[0]["row_count"].clone();
    assert_eq!(count_above("-1e-7"), count_above("-0.5"));
    assert_eq!(run_json(&server, &["split-ranges", "seats", "--parts", "2"], 0), [json!([2])]);
    server.run_client(&["count", "seats", "--where", "state", "==", "paid"]).expect_error(r#"field "state""#);
    server.run_client(&["count", "seats", "--where", "n", "=", "1"]).expect_error("operator must be one of");
}

#[test]
fn watch_that_reaches_its_limit_prints_where_to_resume() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start_dev(directory.path());
    run_json(&server, &["create-table", "seats"], 0);
    let positions = ["1", "2"].map(|key| run_json(&server, &["put", "seats", key, "0"], 0)[0]["position"].as_u64());
    let read_resume_position = |flags: &[&str]| {
        let output = server.run_client(&[&["watch", "seats", "--limit", "1"], flags].concat()).expect_exit_code(0);
        output.stderr.split_once("stopped at --after ").and_then(|(_, position)| position.trim().parse().ok())
    };
    assert!((positions[0]..positions[1]).contains(&read_resume_position(&["--after", "0"])));
    assert!(read_resume_position(&["--snapshot", "--prefix", "8"]) >= positions[1]);
}
