//! Known issues under storage faults. Each test asserts the right behaviour, and is expected to fail.

use slotdb_format::ids::NodeId;
use slotdb_format::store::{InboxName, ObjectName};

use crate::store::*;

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
