//! A node whose requests to the store fail sends them through another.

use serde_json::json;
use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::process::{Output, Server};
use crate::store::*;

#[test]
fn node_that_cannot_read_the_archive_answers_lookups() {
    for faulty_count in [1, 2] {
        check_lookups_beside_archive_fault(faulty_count, &["--listen", "127.0.0.1:0"]);
    }
}

#[test]
fn lookups_move_to_the_only_node_that_can_read_the_archive_although_it_is_cut_off() {
    // With a follower, the leader is not replaced by a node that is cut off.
    check_lookups_beside_archive_fault(2, &ISOLATION);
}

/// The nodes start after the checkpoint, so only the archive has the results of the key.
fn check_lookups_beside_archive_fault(faulty_count: usize, healthy_flags: &[&str]) {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    let increment = json!({"op": "increment", "table": "rows", "key": 1, "path": "n", "delta": 7});
    let transaction = json!({"mutations": [increment], "idempotency_key": "key"}).to_string();
    Output::collect(&mut node.create_client_command(&["transaction"]), transaction.as_bytes()).expect_exit_code(0);
    store.wait_for_checkpoint(&put_row(&node, &["rows", "2", "0"]));
    drop(node);
    let start_node = |access_key_id, flags: &[&str]| {
        let mut command = store.create_command(LIVE, &["bench", "node"]);
        Server::start(command.args(flags).env("AWS_ACCESS_KEY_ID", access_key_id))
    };
    let faulty_nodes = Vec::from_iter((0..faulty_count).map(|_| start_node("faulty", &["--listen", "127.0.0.1:0"])));
    let faulty = &faulty_nodes[0];
    if faulty_count > 1 {
        run_client(faulty, &["scan", "rows"]);
    }
    let healthy = start_node("healthy", healthy_flags);
    let fault = Fault::new(FaultKind::InternalError).with_operation(Operation::Get).with_key_substring("/archive/");
    store.emulator.add_fault(fault.with_client("faulty")).unwrap();
    let arguments = ["lookup-key", "key"];
    run_client(&healthy, &arguments);
    let mut command = faulty.create_client_command(&arguments);
    command.env("SLOTDB_NODES", format!("{},{}", faulty.addresses, healthy.addresses));
    // Each client connects to a random address, and has the default timeout.
    command.env_remove("SLOTDB_TIMEOUT_MS");
    let lookups: Vec<_> = (0..24).map(|_| command.spawn().unwrap()).collect();
    let outputs: Vec<_> = lookups.into_iter().map(|lookup| Output::from(lookup.wait_with_output().unwrap())).collect();
    assert!(
        outputs.iter().all(|output| output.exit_code == Some(0)),
        "a lookup failed beside a healthy node: {outputs:?}"
    );
}
