//! A direct table does not stop other work when the inbox cannot be read.

use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::store::*;

#[test]
fn takeover_without_listings_commits_writes_of_ordinary_tables() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    run_client(&node, &["create-table", "seats"]);
    drop(node);
    let fault = Fault::new(FaultKind::SlowDown).with_operation(Operation::List).with_key_substring("inbox");
    store.emulator.add_fault(fault).unwrap();
    let output = store.start_node(LIVE, "100").run_client(&["put", "seats", "1", "1", "--timeout-ms", "60000"]);
    assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
}
