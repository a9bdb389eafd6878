//! `drain` and `transfer-leader` on real nodes.

use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::process::Server;
use crate::store::*;

fn get_role(node: &Server) -> String {
    let output = node.run_client(&["status", "--json", "--no-discovery"]).parse_lines().remove(0);
    let nodes = output["nodes"].as_array().unwrap().iter();
    let status =
        nodes.map(|node| node.get("status").unwrap_or(node)).find(|status| status["address"] == *node.addresses);
    status.unwrap_or_else(|| panic!("{output}"))["role"].as_str().unwrap().to_lowercase()
}

#[test]
fn leadership_moves_to_the_named_node_and_leaves_a_drained_one() {
    let store = Store::start();
    let start_node = || Server::start(&mut store.create_command(LIVE, &["bench", "node", "--listen", "127.0.0.1:0"]));
    let first = start_node();
    run_client(&first, &["create-table", "rows"]);
    first.run_client(&["drain", &first.addresses]).expect_error("no follower of this release could replace it");
    let [second, third] = [(); 2].map(|()| start_node());
    for node in [&third, &second, &second] {
        first.run_client(&["transfer-leader", &node.addresses]).expect_exit_code(0);
        assert_eq!(get_role(node), "leader");
        put_row(&first, &["rows", "1", "1"]);
    }
    first.run_client(&["drain", &second.addresses]).expect_exit_code(0);
    assert_eq!(get_role(&second), "follower");
    put_row(&second, &["rows", "2", "2"]);
    first.run_client(&["transfer-leader", &second.addresses]).expect_error("the node is drained");
    first.run_client(&["drain", "--undo", &second.addresses]).expect_exit_code(0);
    first.run_client(&["transfer-leader", &second.addresses]).expect_exit_code(0);

    // The last node stays drained although no other can lead, so the command must not report that nothing has changed.
    [&first, &third]
        .into_iter()
        .for_each(|node| drop(first.run_client(&["drain", &node.addresses]).expect_exit_code(0)));
    let output = first.run_client(&["drain", &second.addresses, "--timeout-ms", "3000"]);
    output.expect_exit_code(4).expect_error("the node may go on draining");
}

#[test]
fn transfer_to_a_node_that_is_still_replaying_waits_for_its_cluster_version() {
    let store = Store::start();
    let start_node = || Server::start(&mut store.create_command(LIVE, &["bench", "node", "--listen", "127.0.0.1:0"]));
    run_client(&start_node(), &["create-table", "rows"]);
    let fault = Fault::new(FaultKind::Refuse).with_operation(Operation::Get);
    store.emulator.add_fault(fault.with_key_substring("/log/00000000000000000001")).unwrap();
    let node = start_node();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(1));
            store.emulator.clear_faults();
        });
        node.run_client(&["transfer-leader", &node.addresses]).expect_exit_code(0);
    });
}
