//! A direct table does not stop other work when the inbox cannot be read, unless that work must follow an insert.

use serde_json::json;
use slotdb_emulator::{Fault, FaultId, FaultKind, Operation};
use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::store::{InboxName, ObjectName};
use slotdb_format::stored::direct_path::DirectPathRecord;

use crate::store::*;

fn fail_inbox_listings(store: &Store) -> FaultId {
    let fault = Fault::new(FaultKind::SlowDown).with_operation(Operation::List).with_key_substring("inbox");
    store.emulator.add_fault(fault).unwrap()
}

/// `fixtures/write_format_3_direct.py` describes the contents of `path`.
fn upload_fixture(path: &str) -> Store {
    let (store, directory) = (Store::start(), get_fixture_directory(3).with_file_name(path));
    store.upload_directory(&directory, &directory);
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
    store
}

fn assert_commit_without_listings(store: &Store) {
    fail_inbox_listings(store);
    let output = store.start_node(LIVE, "100").run_client(&["put", "seats", "1", "1", "--timeout-ms", "8000"]);
    assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
}

fn assert_writes_follow_stored_insert(store: &Store, url: &str) {
    let (fault_id, node) = (fail_inbox_listings(store), store.start_node(url, "100"));
    wait_until("the node leads", || node.run_client(&["status"]).exit_code == Some(0));
    let output = node.run_client(&["put", "seats", "1", "1", "--timeout-ms", "1500"]);
    assert_ne!(output.exit_code, Some(0), "a write was committed before the stored insert");
    store.emulator.remove_fault(fault_id).unwrap();
    let position = put_row(&node, &["seats", "2", "2", "--timeout-ms", "60000"]).to_string();
    assert_eq!(scan_values(&node, &["orders", "--at-position", &position]), json!(["stored"]));
}

#[test]
fn takeover_without_listings_commits_writes_of_ordinary_tables() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    run_client(&node, &["create-table", "seats"]);
    wait_until("the leader has closed the path", || store.list_paths("").contains(&"direct-path".to_owned()));
    drop(node);
    assert_commit_without_listings(&store);
}

#[test]
fn stored_closed_record_spares_a_takeover_the_listing() {
    assert_commit_without_listings(&upload_fixture("format-3-closed/live"));
}

#[test]
fn successor_of_a_leader_without_the_record_logs_its_stored_insert_first() {
    assert_writes_follow_stored_insert(&upload_fixture("format-3-reserved/live"), LIVE);
}

/// In a rolling upgrade, a leader that writes no record can follow one that has closed it.
#[test]
fn record_of_another_leader_than_the_predecessor_releases_no_write() {
    let store = upload_fixture("format-3-reserved/live");
    let record = DirectPathRecord { is_open: false, claim_slot: SlotNumber(1000), write_number: 1 };
    store.write_object("direct-path", record.encode().into());
    assert_writes_follow_stored_insert(&store, LIVE);
}

#[test]
fn restore_of_a_backup_without_the_record_logs_its_stored_insert_first() {
    let (store, url) = (upload_fixture("format-3-reserved/backup"), format!("{LIVE}-restored"));
    store.run_command(LIVE, &["restore", "--to", &url]).expect_exit_code(0);
    assert_writes_follow_stored_insert(&store, &url);
}

#[test]
fn damaged_inbox_object_stops_only_the_resolve_of_a_possible_direct_insert() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    let path = ObjectName::Inbox(InboxName { node_id: NodeId(1), number: 1 }).to_string();
    store.write_object(&path, vec![0; 64]);
    // The id has the idempotency key "k".
    let output = node.run_client(&["resolve", "--intent-id", &format!("{:032x}-0:6b", 7), "--json"]);
    assert_eq!(output.expect_exit_code(3).parse_lines()[0]["outcome"], "aborted");
    node.run_client(&["resolve", "--intent-id", &format!("{:032x}-0", 8), "--timeout-ms", "5000"]).expect_error(&path);
}

/// The same damaged bytes hide an acknowledged insert of the id, or one of another id, so neither answer is safe.
#[test]
fn a_resolve_that_a_damaged_inbox_object_stops_names_the_remedies_and_succeeds_after_either() {
    for is_put_back in [false, true] {
        let store = Store::start();
        let node = store.start_node(LIVE, "100");
        run_client(&node, &["create-table", "orders", "--direct"]);
        let path = ObjectName::Inbox(InboxName { node_id: NodeId(1), number: 1 }).to_string();
        store.write_object(&path, vec![0; 64]);
        let resolve_id = || {
            node.run_client(&["resolve", "--intent-id", &format!("{:032x}-1", 1), "--json", "--timeout-ms", "10000"])
        };
        resolve_id().expect_error("put back an intact version of that object, or delete it to give up its inserts");
        match is_put_back {
            true => store.write_inbox_object(1, "order", json!(1)),
            false => store.delete_object(&path),
        }
        let (exit_code, outcome) = if is_put_back { (0, "committed") } else { (3, "aborted") };
        assert_eq!(resolve_id().expect_exit_code(exit_code).parse_lines()[0]["outcome"], outcome);
    }
}

/// Returns the results of a read as of a time 3 s before the first node of this release starts, and of a restore to it.
fn use_time_of_downtime(store: &Store) -> [crate::process::Output; 2] {
    let time = chrono::DateTime::<chrono::Utc>::from(std::time::SystemTime::now()).to_rfc3339();
    // Log time is within 2 s of this clock.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let node = store.start_node(LIVE, "100");
    store.wait_for_fold();
    put_row(&node, &["seats", "1", "1"]);
    let read = node.run_client(&["scan", "orders", "--at-time", &time]);
    [read, store.run_command(LIVE, &["restore", "--to", "s3://test/copy", "--time", &time])]
}

#[test]
fn read_and_restore_refuse_a_time_at_which_an_insert_of_an_earlier_release_was_unlogged() {
    let store = upload_fixture("format-3-closed/live");
    // A node of 0.3.0 acknowledges such an object.
    store.write_inbox_object(1, "first", json!(1));
    for output in use_time_of_downtime(&store) {
        output.expect_exit_code(1).expect_error("an insert that release 0.3.0");
    }
}

#[test]
fn read_and_restore_accept_a_time_before_a_takeover_that_folded_nothing() {
    let store = upload_fixture("format-3-closed/live");
    for output in use_time_of_downtime(&store) {
        output.expect_exit_code(0);
    }
    assert_eq!(scan_values(&store.start_node("s3://test/copy", "100"), &["orders"]), json!(["stored"]));
}
