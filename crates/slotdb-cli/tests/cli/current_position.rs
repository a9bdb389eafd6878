//! The current position of a command is at or after every position that any client has read.

use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::process::{Output, Server};
use crate::store::{ISOLATION, LIVE, Store, run_client, wait_until};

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
#[ignore = "depends on timing"]
#[should_panic(expected = "the watch starts at")]
fn known_issue_watch_starts_before_a_slot_that_only_a_follower_has_read() {
    let (position, watch_position, output) = run_commands_on_lagging_leader();
    assert!(watch_position >= position, "the watch starts at {watch_position}, before {position}; {output:?}");
}

#[test]
fn watch_starts_during_a_write_stall() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "t"]);
    let fault = Fault::new(FaultKind::SlowDown).with_operation(Operation::Put).with_key_substring("/log/");
    store.emulator.add_fault(fault).unwrap();
    node.run_client(&["put", "t", "1", "0", "--timeout-ms", "2000"]).expect_error("is unknown");
    node.run_client(&["watch", "t", "--limit", "0"]).expect_exit_code(0);
}
