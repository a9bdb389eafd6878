//! The current position of a command is at or after every position that any client has read.

use std::io::{BufRead, BufReader};

use rustix::process::{Pid, Signal, kill_process};
use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::process::{Output, Server};
use crate::store::{ISOLATION, LIVE, Store, put_row, run_client, wait_until};

fn get_watch_position(node: &Server) -> u64 {
    let output = node.run_client(&["watch", "t", "--limit", "0"]).expect_exit_code(0);
    output.stderr.split_whitespace().last().unwrap().parse().unwrap()
}

/// Returns a position that only a follower has read, the start of a watch on the leader, and a `restore-table` there.
fn run_commands_on_lagging_leader() -> (u64, u64, Output) {
    let store = Store::start();
    let mut command = store.create_command(LIVE, &["bench", "node"]);
    let leader = Server::start(command.args(ISOLATION).env("AWS_ACCESS_KEY_ID", "leader"));
    run_client(&leader, &["create-table", "t"]);
    let follower = store.start_node(LIVE, "100");
    let start_position = get_watch_position(&follower);
    for kind in [FaultKind::LostReply, FaultKind::Delay { delay_ms: 500 }] {
        store.emulator.add_fault(Fault::new(kind).with_client("leader").with_key_substring("/log/")).unwrap();
    }
    let mut put = leader.create_client_command(&["put", "t", "1", "0"]).spawn().unwrap();
    wait_until("the follower has read the slot", || get_watch_position(&follower) > start_position);
    let position = start_position + 1;
    let arguments = ["restore-table", "absent", "--as", "copy", "--at-position", &position.to_string()];
    let restore = leader.create_client_command(&arguments).spawn().unwrap();
    store.emulator.clear_faults();
    let (watch_position, output) = (get_watch_position(&leader), Output::from(restore.wait_with_output().unwrap()));
    put.kill().and_then(|()| put.wait()).unwrap();
    (position, watch_position, output)
}

#[test]
fn current_position_covers_a_slot_that_only_a_follower_has_read() {
    let (_, _, output) = run_commands_on_lagging_leader();
    output.expect_error("cannot read the table at that point");
}

#[test]
fn watch_starts_after_a_slot_that_only_a_follower_has_read() {
    let (position, watch_position, output) = run_commands_on_lagging_leader();
    assert!(watch_position >= position, "the watch starts at {watch_position}, before {position}; {output:?}");
}

#[test]
fn watch_starts_during_a_write_stall() {
    let store = Store::start();
    let node = start_stalled_node(&store);
    put_during_stall(&node, "1", "2000");
    node.run_client(&["watch", "t", "--limit", "0"]).expect_exit_code(0);
}

/// A node with the table `t`, whose log PUTs fail.
fn start_stalled_node(store: &Store) -> Server {
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "t"]);
    let fault = Fault::new(FaultKind::SlowDown).with_operation(Operation::Put).with_key_substring("/log/");
    store.emulator.add_fault(fault).unwrap();
    node
}

fn put_during_stall(node: &Server, key: &str, timeout_ms: &str) {
    node.run_client(&["put", "t", key, "0", "--timeout-ms", timeout_ms]).expect_error("is unknown");
}

/// Starts a watch of one change. The result ends the stall, puts the keys 8 and 9, and returns that change's key.
fn start_watch(node: &Server, timeout_ms: &str) -> impl FnOnce(&Store, &Server) -> serde_json::Value + use<> {
    let arguments = ["watch", "t", "--limit", "1", "--json", "--timeout-ms", timeout_ms];
    let mut watch = node.create_client_command(&arguments).spawn().unwrap();
    let mut messages = BufReader::new(watch.stderr.take().unwrap()).lines();
    assert!(messages.next().unwrap().unwrap().starts_with("watching table t"));
    move |store, node| {
        store.emulator.clear_faults();
        for key in ["8", "9"] {
            run_client(node, &["put", "t", key, "0"]);
        }
        let output = Output::from(watch.wait_with_output().unwrap());
        assert_eq!(output.exit_code, Some(0), "{:?}", Vec::from_iter(messages));
        output.parse_lines()[0]["changes"][0]["key"][0].clone()
    }
}

#[test]
fn watch_outlasts_a_write_stall_and_prints_the_first_change_after_its_start() {
    for has_earlier_write in [true, false] {
        let store = Store::start();
        let node = start_stalled_node(&store);
        if has_earlier_write {
            put_during_stall(&node, "1", "1000");
        }
        let finish_watch = start_watch(&node, "1000");
        put_during_stall(&node, "2", "4000");
        assert_eq!(finish_watch(&store, &node), 2);
    }
}

#[test]
fn watch_outlasts_a_write_stall_that_stops_strong_reads() {
    let store = Store::start();
    let node = start_stalled_node(&store);
    let finish_watch = start_watch(&node, "300");
    wait_until("the leader's window of slots is full", || {
        put_during_stall(&node, "2", "100");
        node.run_client(&["tables", "--timeout-ms", "2000"]).exit_code != Some(0)
    });
    put_during_stall(&node, "2", "3000");
    assert_eq!(finish_watch(&store, &node), 2);
}

#[test]
fn watch_prints_a_change_at_the_position_of_a_discarded_batch() {
    let store = Store::start();
    let mut node = start_stalled_node(&store);
    put_during_stall(&node, "1", "1000");
    let finish_watch = start_watch(&node, "60000");
    assert_eq!(finish_watch(&store, &replace_node(&store, &mut node)), 8);
}

/// Kills `node`, ends the stall and starts a successor at the same address.
fn replace_node(store: &Store, node: &mut Server) -> Server {
    node.stop(Signal::KILL);
    store.emulator.clear_faults();
    Server::start(&mut store.create_command(LIVE, &["bench", "node", "--listen", &node.addresses, "--no-http"]))
}

#[test]
fn watch_omits_a_change_that_a_follower_had_read_if_only_a_later_batch_is_discarded() {
    let store = Store::start();
    let mut command = store.create_command(LIVE, &["bench", "node"]);
    let mut leader = Server::start(command.args(ISOLATION).env("AWS_ACCESS_KEY_ID", "leader"));
    run_client(&leader, &["create-table", "t"]);
    let mut follower = store.start_node(LIVE, "100");
    let committed_position = get_watch_position(&leader);
    let add_fault = |kind| {
        let fault = Fault::new(kind).with_client("leader").with_operation(Operation::Put);
        store.emulator.add_fault(fault.with_key_substring("/log/")).unwrap()
    };
    let fault_id = add_fault(FaultKind::ErrorAfterApply);
    let mut put = leader.create_client_command(&["put", "t", "1", "0"]).spawn().unwrap();
    wait_until("the follower has read the row", || follower.run_client(&["get", "t", "1"]).exit_code == Some(0));
    follower.stop(Signal::KILL);
    add_fault(FaultKind::SlowDown);
    store.emulator.remove_fault(fault_id).unwrap();
    put.kill().and_then(|()| put.wait()).unwrap();
    put_during_stall(&leader, "2", "1000");
    assert_eq!(get_watch_position(&leader), committed_position + 2, "both batches are in flight");
    let finish_watch = start_watch(&leader, "60000");
    assert_eq!(finish_watch(&store, &replace_node(&store, &mut leader)), 8);
}

#[test]
fn watch_finds_its_start_after_its_node_has_restarted_from_a_later_checkpoint() {
    for is_write_committed in [true, false] {
        let store = Store::start();
        let mut node = store.start_node(LIVE, "100");
        run_client(&node, &["create-table", "t"]);
        let kind = if is_write_committed { FaultKind::ErrorAfterApply } else { FaultKind::SlowDown };
        let fault = Fault::new(kind).with_operation(Operation::Put).with_key_substring("/log/");
        store.emulator.add_fault(fault).unwrap();
        put_during_stall(&node, "1", "1000");
        let arguments = ["watch", "t", "--limit", "1", "--json", "--timeout-ms", "60000"];
        let mut watch = node.create_client_command(&arguments).spawn().unwrap();
        let mut messages = BufReader::new(watch.stderr.take().unwrap()).lines();
        assert!(messages.next().unwrap().unwrap().starts_with("watching table t"));
        kill_process(Pid::from_child(&watch), Signal::STOP).unwrap();
        node.stop(Signal::KILL);
        store.emulator.clear_faults();
        let mut successor = store.start_node(LIVE, "100");
        put_row(&successor, &["t", "8", "0"]);
        store.wait_for_checkpoint(&put_row(&successor, &["t", "9", "0"]));
        assert_eq!(successor.run_client(&["get", "t", "1"]).exit_code == Some(0), is_write_committed);
        successor.stop(Signal::TERM);
        let _node = Server::start(
            &mut store.create_command(LIVE, &["bench", "node", "--listen", &node.addresses, "--no-http"]),
        );
        kill_process(Pid::from_child(&watch), Signal::CONT).unwrap();
        let output = Output::from(watch.wait_with_output().unwrap());
        let messages = Vec::from_iter(messages.map(Result::unwrap));
        assert_eq!(output.exit_code, Some(0), "{messages:?}");
        assert_eq!(output.parse_lines()[0]["changes"][0]["key"][0], 8, "{messages:?}");
    }
}
