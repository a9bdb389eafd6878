//! Known issues under storage faults. Each test asserts the right behaviour, and is expected to fail.

use slotdb_emulator::{Fault, FaultKind, Operation};
use slotdb_format::ids::NodeId;
use slotdb_format::store::{InboxName, ObjectName};

use crate::store::*;

#[test]
#[should_panic(expected = "an ordinary table takes no write")]
fn known_issue_takeover_without_listings_stops_ordinary_tables() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    run_client(&node, &["create-table", "seats"]);
    drop(node);
    let fault = Fault::new(FaultKind::SlowDown).with_operation(Operation::List).with_key_substring("inbox");
    store.emulator.add_fault(fault).unwrap();
    let output = store.start_node(LIVE, "100").run_client(&["put", "seats", "1", "1", "--timeout-ms", "8000"]);
    assert_eq!(output.exit_code, Some(0), "an ordinary table takes no write");
}

#[test]
#[should_panic(expected = "the id is not resolved")]
fn known_issue_damaged_inbox_object_stops_resolves() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    store.write_object(&ObjectName::Inbox(InboxName { node_id: NodeId(1), number: 1 }).to_string(), vec![0; 64]);
    let output = node.run_client(&["resolve", "--intent-id", &format!("{:032x}-0", 7), "--timeout-ms", "5000"]);
    assert_eq!(output.exit_code, Some(3), "the id is not resolved");
}
