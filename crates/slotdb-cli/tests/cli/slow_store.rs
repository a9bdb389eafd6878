//! A store that is slow for every node is not lost, and a leader for which it alone is slow is replaced.

use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::process::{Output, Server, create_command};
use crate::store::*;

fn check_read_with_slow_gets(node_count: usize, key_prefixes: &[&str], timeout_ms: &str) {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "1"]));
    drop(node);
    let arguments = ["bench", "node", "--layer-age-ms", "3600000", "--listen", "127.0.0.1:0"];
    let nodes: Vec<_> = (0..node_count).map(|_| Server::start(&mut store.create_command(LIVE, &arguments))).collect();
    for node in &nodes {
        run_client(node, &["create-table", "events"]);
    }
    for key_prefix in key_prefixes {
        let fault = Fault::new(FaultKind::Delay { delay_ms: 4000 }).with_operation(Operation::Get);
        store.emulator.add_fault(fault.with_key_substring(*key_prefix)).unwrap();
    }
    let addresses: Vec<&str> = nodes.iter().map(|node| node.addresses.as_str()).collect();
    let mut command = create_command(&["get", "seats", "1", "--timeout-ms", timeout_ms]);
    Output::collect(command.env("SLOTDB_NODES", addresses.join(",")), b"").expect_exit_code(0);
}

#[test]
fn one_node_reads_an_uncached_row_while_gets_take_4_s() {
    check_read_with_slow_gets(1, &["live/tables/"], "20000");
}

#[test]
fn three_nodes_read_an_uncached_row_while_gets_take_4_s() {
    check_read_with_slow_gets(3, &["live/tables/"], "40000");
}

#[test]
fn one_node_reads_an_uncached_row_while_gets_of_the_floor_take_4_s_too() {
    check_read_with_slow_gets(1, &["live/tables/", "live/floor"], "40000");
}

#[test]
fn leader_whose_gets_of_tables_are_slow_is_replaced_for_a_write() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "1"]));
    drop(node);
    let [_leader, follower] = ["leader", "follower"].map(|access_key_id| {
        let mut command =
            store.create_command(LIVE, &["bench", "node", "--layer-age-ms", "3600000", "--listen", "127.0.0.1:0"]);
        let node = Server::start(command.env("AWS_ACCESS_KEY_ID", access_key_id));
        run_client(&node, &["create-table", "events"]);
        node
    });
    let fault = Fault::new(FaultKind::Delay { delay_ms: 25_000 }).with_client("leader").with_operation(Operation::Get);
    store.emulator.add_fault(fault.with_key_substring("live/tables/")).unwrap();
    run_client(&follower, &["put", "seats", "1", "2", "--timeout-ms", "20000"]);
}

#[test]
fn resolves_leave_a_node_that_cannot_write_the_abort_list() {
    let store = Store::start();
    let nodes = ["first", "second"].map(|access_key_id| {
        let mut command = store.create_command(LIVE, &["bench", "node", "--listen", "127.0.0.1:0"]);
        let node = Server::start(command.env("AWS_ACCESS_KEY_ID", access_key_id));
        run_client(&node, &["create-table", "orders", "--direct"]);
        node
    });
    let verdict = &run_client(&nodes[0], &["put", "orders", "1", "1"])[0];
    let (writer_id, _) = verdict["intent_id"].as_str().unwrap().split_once('-').unwrap();
    let fault = Fault::new(FaultKind::InternalError).with_client("first").with_operation(Operation::Put);
    store.emulator.add_fault(fault.with_key_substring("/aborts")).unwrap();
    // Each command starts at a random node.
    let commands = (10..22).map(|sequence| {
        let id = format!("{writer_id}-{sequence}");
        let mut command = create_command(&["resolve", "--intent-id", &id, "--timeout-ms", "30000"]);
        command.env("SLOTDB_NODES", format!("{},{}", nodes[0].addresses, nodes[1].addresses)).spawn().unwrap()
    });
    for command in Vec::from_iter(commands) {
        let output = Output::from(command.wait_with_output().unwrap());
        assert!(output.stdout.contains("aborted"), "{output:?}");
    }
}
