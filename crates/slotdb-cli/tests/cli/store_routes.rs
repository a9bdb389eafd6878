//! A node whose requests to the store fail sends them through another.

use serde_json::json;
use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::process::{Output, Server};
use crate::store::*;

/// The nodes start after the checkpoint, so only the archive has the results of the key.
#[test]
fn node_that_cannot_read_the_archive_answers_lookups() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    let increment = json!({"op": "increment", "table": "rows", "key": 1, "path": "n", "delta": 7});
    let transaction = json!({"mutations": [increment], "idempotency_key": "key"}).to_string();
    Output::collect(&mut node.create_client_command(&["transaction"]), transaction.as_bytes()).expect_exit_code(0);
    store.wait_for_checkpoint(&put_row(&node, &["rows", "2", "0"]));
    drop(node);
    let [faulty, healthy] = ["faulty", "healthy"].map(|access_key_id| {
        let mut command = store.create_command(LIVE, &["bench", "node", "--listen", "127.0.0.1:0"]);
        Server::start(command.env("AWS_ACCESS_KEY_ID", access_key_id))
    });
    let fault = Fault::new(FaultKind::InternalError).with_operation(Operation::Get).with_key_substring("/archive/");
    store.emulator.add_fault(fault.with_client("faulty")).unwrap();
    let arguments = ["lookup-key", "key"];
    run_client(&healthy, &arguments);
    let mut command = faulty.create_client_command(&arguments);
    command.env("SLOTDB_NODES", format!("{},{}", faulty.addresses, healthy.addresses));
    // Each client connects to a random address, and has the default timeout.
    command.env_remove("SLOTDB_TIMEOUT_MS");
    let lookups: Vec<_> = (0..24).map(|_| command.spawn().unwrap()).collect();
    let exit_codes: Vec<_> = lookups.into_iter().map(|mut lookup| lookup.wait().unwrap().code()).collect();
    assert_eq!(exit_codes, [Some(0); 24], "a lookup failed beside a healthy node");
}
