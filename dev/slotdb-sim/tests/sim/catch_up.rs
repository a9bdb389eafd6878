//! The requests to the store that nodes need to catch up, after a pause and after a restart of one or of all.

use std::time::Duration;

use slotdb_format::model::Route;
use slotdb_format::wire::NodeRole;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::create_order;

use crate::failover::{SECOND, start_cluster};
use crate::seed_runner::check_seeds;

const RESTART: NodeFault = NodeFault::Kill { downtime: SECOND, closes_sockets: true };

/// The log has 15 s of slots and no checkpoint. A node applies one batch in each step, so it is often behind.
fn start_with_long_log(seed: u64, node_count: usize) -> (Simulation, usize) {
    let mut scenario = Scenario::new_healthy(seed, node_count);
    for tuning in scenario.nodes.iter_mut().map(|node| &mut node.tuning) {
        (tuning.layer_age, tuning.apply_step_bytes) = (600 * SECOND, 0);
    }
    let (mut simulation, leader_index) = start_cluster(scenario);
    simulation.run_for(12 * SECOND).unwrap();
    (simulation, leader_index)
}

/// Runs until each of `node_indexes` has answered a new write, and returns the slot GETs and the inbox PUTs meanwhile.
fn count_recovery_requests(simulation: &mut Simulation, node_indexes: impl IntoIterator<Item = usize>) -> (u64, u64) {
    let before = simulation.get_statistics();
    simulation.run_scripts(node_indexes, |index| vec![create_order(index as i64, 0, Route::Log)]).unwrap();
    let after = simulation.get_statistics();
    assert_eq!(after.refused_count, before.refused_count);
    (after.slot_read_count - before.slot_read_count, after.inbox_write_count - before.inbox_write_count)
}

#[test]
fn follower_that_hears_the_leader_catches_up_without_the_bucket() {
    for fault in [RESTART, NodeFault::Pause(SECOND)] {
        let count_requests = |seed| {
            let (mut simulation, leader_index) = start_with_long_log(seed, 3);
            let node_index = (leader_index + 1 + seed as usize % 2) % 3;
            simulation.inject_fault(Fault::Node(Target::Node(node_index), fault));
            simulation.run_for(SECOND - Duration::from_millis(1)).unwrap();
            count_recovery_requests(&mut simulation, [node_index])
        };
        // The leader's probes are slot reads too. One round reads a window of 64.
        check_seeds(0..6, count_requests, |&(read_count, inbox_count)| read_count < 64 && inbox_count == 0);
    }
}

#[test]
fn nodes_that_restart_together_replay_the_log_once() {
    let count_requests = |seed| {
        [1, 12].map(|restarted_count| {
            let (mut simulation, leader_index) = start_with_long_log(seed, 12);
            let node_indexes = (0..12).map(|offset| (leader_index + offset) % 12);
            for (offset, node_index) in node_indexes.clone().enumerate() {
                // A node reads the log itself for as long as the former leader refuses connections.
                let delay = if offset == 0 { Duration::ZERO } else { SECOND / 10 };
                let downtime = if offset < restarted_count { SECOND + delay } else { 600 * SECOND };
                let kill = NodeFault::Kill { downtime, closes_sockets: true };
                simulation.inject_fault(Fault::Node(Target::Node(node_index), kill));
            }
            simulation.run_for(SECOND - Duration::from_millis(1)).unwrap();
            count_recovery_requests(&mut simulation, node_indexes.take(restarted_count))
        })
    };
    check_seeds(0..3, count_requests, |&[(single_count, _), (all_count, inbox_count)]| {
        single_count > 500 && all_count < 2 * single_count && inbox_count == 0
    });
}

/// A starting node knows no address but that of the lease's holder.
#[test]
#[should_panic(expected = "each node has replayed the log")]
fn known_issue_nodes_that_restart_without_the_former_leader_each_replay_the_log() {
    let (mut simulation, leader_index) = start_with_long_log(0, 6);
    for node_index in 0..6 {
        let downtime = if node_index == leader_index { 600 * SECOND } else { SECOND };
        let kill = NodeFault::Kill { downtime, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Node(node_index), kill));
    }
    simulation.run_for(SECOND - Duration::from_millis(1)).unwrap();
    let (read_count, _) = count_recovery_requests(&mut simulation, (0..6).filter(|index| *index != leader_index));
    assert!(read_count < 2000, "each node has replayed the log: {read_count} GETs of about 850 slots");
}

#[test]
fn restarted_nodes_do_not_wait_for_a_former_leader_that_cannot_read_the_log() {
    let measure_recovery = |seed| {
        let (mut simulation, leader_index) = start_with_long_log(seed, 3);
        simulation.inject_fault(Fault::Node(Target::AllNodes, RESTART));
        simulation.inject_fault(Fault::Node(Target::Node(leader_index), NodeFault::FailRequests("GET log")));
        simulation.run_for(6 * SECOND).unwrap();
        simulation.list_nodes(NodeRole::Leader).iter().any(|index| *index != leader_index)
    };
    check_seeds(0..4, measure_recovery, |has_other_leader| *has_other_leader);
}

#[test]
fn follower_whose_stream_fails_reads_only_the_slots_that_it_lacks() {
    let count_reads = |seed| {
        [1, 9].map(|streamed_tenths| {
            let (mut simulation, leader_index) = start_with_long_log(seed, 3);
            let node_index = (leader_index + 1) % 3;
            let end_position = simulation.get_node_status(leader_index).unwrap().position;
            simulation.inject_fault(Fault::Node(Target::Node(node_index), RESTART));
            let get_position =
                |simulation: &Simulation| simulation.get_node_status(node_index).map(|status| status.position.0);
            while get_position(&simulation) < Some(end_position.0 * streamed_tenths / 10) {
                simulation.run_for(Duration::from_millis(1)).unwrap();
            }
            simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::BlockPathTo(node_index)));
            count_recovery_requests(&mut simulation, [node_index]).0
        })
    };
    check_seeds(0..3, count_reads, |&[early_count, late_count]| late_count + 300 < early_count);
}
