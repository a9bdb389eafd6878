//! A node without the store sends its clients away, gives up its duty and rank, and bounds its memory.

use std::time::Duration;

use slotdb_client::Request;
use slotdb_format::model::{MutationKind, Operation, Route};
use slotdb_format::store::{LOG_DIRECTORY, ZONAL_DIRECTORY};
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{Host, ZONAL_BUCKET_IDS, join_zone_path};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{ORDERS, Workload, create_mutation, create_order, create_transaction};

use crate::failover::{SECOND, start_cluster};
use crate::seed_runner::check_seeds;
use crate::zonal::create_policy;

const PARTITION: NodeFault =
    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };

fn start_checkpointing_cluster(seed: u64, max_memory_state_bytes: usize) -> (Simulation, usize) {
    let mut scenario = Scenario::new_healthy(seed, 3);
    for node in &mut scenario.nodes {
        (node.tuning.layer_age, node.tuning.max_memory_state_bytes) = (SECOND / 2, max_memory_state_bytes);
    }
    start_cluster(scenario)
}

/// Adds `client_count` clients of `node_indexes`, which write for longer than any test runs.
fn add_writers(simulation: &mut Simulation, node_indexes: &[usize], client_count: i64) {
    for client_number in 1..=client_count {
        let orders = (0..2000).map(|number| create_order(100_000 * client_number + number, 0, Route::Log));
        let settings = ClientSettings { node_indexes: node_indexes.to_vec(), ..ClientSettings::new_pinned(0) };
        simulation.add_client(settings, Workload::new_scripted(orders.collect()));
    }
}

#[test]
fn clients_leave_a_node_without_the_store_in_every_role() {
    for (offset, is_partitioned) in [(0, true), (1, true), (1, false)] {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 2));
        let faulty_index = (leader_index + offset) % 2;
        simulation.inject_fault(Fault::Node(Target::Node(faulty_index), NodeFault::DisconnectStore));
        let peer_fault = if is_partitioned { PARTITION } else { NodeFault::RefuseRequests };
        simulation.inject_fault(Fault::Node(Target::Node(faulty_index), peer_fault));
        simulation.run_for(8 * SECOND).unwrap();
        add_writers(&mut simulation, &[0, 1], 8);
        simulation.run_for(SECOND / 4).unwrap();
        // The clients before these are those of `start_cluster`.
        let hosts: Vec<_> = (3..11).map(|client_index| simulation.get_client_node(client_index)).collect();
        assert_eq!(hosts, [Some(Host::Node(1 - faulty_index)); 8], "offset {offset}, partitioned: {is_partitioned}");
    }
}

#[test]
fn clients_are_served_by_a_node_that_reaches_the_store_through_a_peer_and_then_leave_it() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 2));
    simulation.inject_fault(Fault::Node(Target::Followers, NodeFault::DisconnectStore));
    add_writers(&mut simulation, &[0, 1], 8);
    simulation.take_slowest_request();
    simulation.run_for(30 * SECOND).unwrap();
    assert!(simulation.take_slowest_request().0 < SECOND / 2);
    let hosts: Vec<_> = (3..11).map(|client_index| simulation.get_client_node(client_index)).collect();
    assert_eq!(hosts, [Some(Host::Node(leader_index)); 8]);
}

/// Both addresses advise `Leave`, and only one can serve a new writer.
#[test]
fn clients_leave_a_node_without_the_store_for_one_without_peers() {
    let (mut simulation, leader_index) = start_checkpointing_cluster(1, usize::MAX);
    let [faulty_index, partitioned_index] = [1, 2].map(|offset| (leader_index + offset) % 3);
    for fault in [NodeFault::DisconnectStore, NodeFault::RefuseRequests] {
        simulation.inject_fault(Fault::Node(Target::Node(faulty_index), fault));
    }
    simulation.inject_fault(Fault::Node(Target::Node(partitioned_index), PARTITION));
    simulation.run_for(8 * SECOND).unwrap();
    add_writers(&mut simulation, &[faulty_index, partitioned_index], 8);
    simulation.run_for(4 * SECOND).unwrap();
    // The clients before these are those of `start_cluster`.
    let hosts: Vec<_> = (4..12).map(|client_index| simulation.get_client_node(client_index)).collect();
    assert_eq!(hosts, [Some(Host::Node(partitioned_index)); 8]);
}

#[test]
fn follower_without_the_store_bounds_its_memory_and_catches_up_afterwards() {
    const LIMIT_BYTES: u64 = 1 << 20;
    for (offset, fault) in [(1, NodeFault::DisconnectStore), (2, NodeFault::FailRequests("GET"))] {
        let (mut simulation, leader_index) = start_checkpointing_cluster(1, LIMIT_BYTES as usize);
        let faulty_index = (leader_index + offset) % 3;
        add_writers(&mut simulation, &[leader_index], 16);
        for fault in [fault, NodeFault::RefuseRequests] {
            simulation.inject_fault(Fault::Node(Target::Node(faulty_index), fault));
        }
        simulation.run_for(30 * SECOND).unwrap();
        let [faulty, leader] = [faulty_index, leader_index].map(|index| simulation.get_node_status(index).unwrap());
        assert!((LIMIT_BYTES..LIMIT_BYTES * 5 / 4).contains(&faulty.memory_state_bytes), "{fault:?}: {faulty:?}");
        assert!(leader.checkpoint_position > faulty.position, "{fault:?}: {leader:?}");
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.run_for(5 * SECOND).unwrap();
        assert!(simulation.get_node_status(faulty_index).unwrap().position > leader.position, "{fault:?}");
    }
}

#[test]
fn follower_without_the_store_gives_up_its_rank() {
    for offset in [1, 2] {
        let (mut simulation, leader_index) = start_checkpointing_cluster(1, usize::MAX);
        let faulty_index = (leader_index + offset) % 3;
        for fault in [NodeFault::DisconnectStore, NodeFault::RefuseRequests] {
            simulation.inject_fault(Fault::Node(Target::Node(faulty_index), fault));
        }
        simulation.run_for(8 * SECOND).unwrap();
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        simulation.run_for(SECOND / 10).unwrap();
        let successors = [NodeRole::Candidate, NodeRole::Leader].map(|role| simulation.list_nodes(role)).concat();
        assert_eq!(successors, [3 - leader_index - faulty_index], "offset {offset}");
    }
}

#[test]
fn checkpoints_continue_beside_followers_that_cannot_write_or_delete() {
    for kind in ["PUT", "LIST"] {
        let (mut simulation, leader_index) = start_checkpointing_cluster(1, usize::MAX);
        add_writers(&mut simulation, &[leader_index], 1);
        for offset in [1, 2] {
            let target = Target::Node((leader_index + offset) % 3);
            simulation.inject_fault(Fault::Node(target, NodeFault::FailRequests(kind)));
        }
        simulation.run_for(50 * SECOND).unwrap();
        // Only the leader can store a checkpoint now.
        for offset in [1, 2] {
            let target = Target::Node((leader_index + offset) % 3);
            simulation.inject_fault(Fault::Node(target, NodeFault::FailRequests("PUT")));
        }
        let position = simulation.get_node_status(leader_index).unwrap().position;
        simulation.run_for(5 * SECOND).unwrap();
        assert!(simulation.get_node_status(leader_index).unwrap().checkpoint_position > position, "{kind}");
    }
}

/// Three nodes with a short retention. Their clients have written enough rows for a large table, and have finished.
fn start_collecting_cluster(is_zonal: bool) -> (Simulation, usize) {
    let mut scenario = Scenario::new_healthy(1, 3);
    for node in &mut scenario.nodes {
        (node.tuning.layer_age, node.retention.default_ms, node.retention.recent_ms) = (SECOND, 0, 2000);
    }
    let (mut simulation, leader_index) =
        start_cluster(if is_zonal { scenario.with_zonal_policy(create_policy(2)) } else { scenario });
    simulation.run_for(60 * SECOND).unwrap();
    (simulation, leader_index)
}

fn inject_follower_fault(simulation: &mut Simulation, fault: NodeFault) {
    for node_index in simulation.list_nodes(NodeRole::Follower) {
        simulation.inject_fault(Fault::Node(Target::Node(node_index), fault));
    }
}

fn delete_order(simulation: &mut Simulation) {
    let deletion = create_transaction(Vec::new(), vec![create_mutation(ORDERS, 10_000, MutationKind::Delete)]);
    simulation.run_scripts(0..1, |_| vec![deletion.clone()]).unwrap();
}

fn start_purge(simulation: &mut Simulation) {
    let purge = Request::Write { operation: Operation::Purge { position: None }, route: Route::Log };
    simulation.run_scripts(0..1, |_| vec![purge.clone()]).unwrap();
}

/// Writes for `duration_s`, and asserts that the slot of the first write in `directory` has been collected by then.
fn assert_slot_collected(simulation: &mut Simulation, directory: &str, duration_s: u32) {
    delete_order(simulation);
    let path = simulation.get_bucket_mut().list_objects(directory, None).into_iter().map(|object| object.path).max();
    for _ in 0..duration_s / 2 {
        simulation.run_for(2 * SECOND).unwrap();
        delete_order(simulation);
    }
    assert!(simulation.get_bucket_mut().get_object(path.as_ref().unwrap()).is_none(), "{path:?} still exists");
}

#[test]
fn slots_are_collected_beside_followers_that_cannot_reach_a_zonal_bucket() {
    let (mut simulation, _) = start_collecting_cluster(true);
    inject_follower_fault(&mut simulation, NodeFault::DisconnectBucket(Some(ZONAL_BUCKET_IDS[0])));
    assert_slot_collected(&mut simulation, &join_zone_path(ZONAL_BUCKET_IDS[0], ZONAL_DIRECTORY), 120);
}

/// Without a deletion, only the base of the purge fails.
#[test]
fn purge_finishes_beside_followers_whose_large_uploads_fail() {
    for has_deletion in [false, true] {
        let (mut simulation, _) = start_collecting_cluster(false);
        inject_follower_fault(&mut simulation, NodeFault::FailRequests("PUT large tables"));
        if has_deletion {
            delete_order(&mut simulation);
        }
        start_purge(&mut simulation);
        simulation.run_for(150 * SECOND).unwrap();
        assert_eq!(simulation.get_statistics().finished_purge_count, 1, "has_deletion: {has_deletion}");
    }
}

#[test]
fn task_that_fails_on_every_node_affects_no_leader_client_or_regional_collection() {
    let zone_fault = NodeFault::DisconnectBucket(Some(ZONAL_BUCKET_IDS[3]));
    for (is_zonal, fault) in [(true, zone_fault), (false, NodeFault::FailRequests("PUT large tables"))] {
        let (mut simulation, leader_index) = start_collecting_cluster(is_zonal);
        add_writers(&mut simulation, &[0, 1, 2], 1);
        simulation.run_for(5 * SECOND).unwrap();
        let get_state =
            |simulation: &Simulation| (simulation.get_client_node(4), simulation.get_statistics().epoch_count);
        let expected_state = get_state(&simulation);
        simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
        start_purge(&mut simulation);
        for _ in 0..8 {
            assert_slot_collected(&mut simulation, LOG_DIRECTORY, 16);
            assert_eq!(get_state(&simulation), expected_state, "{fault:?}");
        }
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.run_for(40 * SECOND).unwrap();
        let result = (simulation.list_nodes(NodeRole::Leader), simulation.get_statistics().finished_purge_count);
        assert_eq!(result, (vec![leader_index], 1), "{fault:?}");
    }
}

/// The compaction takes longer than the timeout of an attempt through a peer.
#[test]
fn slow_compaction_finishes_while_a_zonal_bucket_fails_for_every_node() {
    let (mut simulation, _) = start_collecting_cluster(true);
    let delay = NodeFault::DelayRequests { kind: "PUT large tables", delay: 60 * SECOND, percentage: 100 };
    for fault in [NodeFault::DisconnectBucket(Some(ZONAL_BUCKET_IDS[0])), delay] {
        simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
    }
    start_purge(&mut simulation);
    simulation.run_for(900 * SECOND).unwrap();
    assert_eq!(simulation.get_statistics().finished_purge_count, 1);
}

#[test]
fn duty_leaves_a_follower_without_peers_whose_writes_fail() {
    for offset in [1, 2] {
        let (mut simulation, leader_index) = start_checkpointing_cluster(1, usize::MAX);
        for fault in [NodeFault::RefuseRequests, NodeFault::FailRequests("PUT")] {
            simulation.inject_fault(Fault::Node(Target::Node((leader_index + offset) % 3), fault));
        }
        simulation.run_for(SECOND).unwrap();
        let position = simulation.get_oracle().get_position();
        simulation.run_for(8 * SECOND).unwrap();
        assert!(simulation.get_oracle().get_checkpoint_position() >= position, "offset {offset}");
    }
}

/// A follower with a gap needs the regional log, although the leader commits without it.
#[test]
fn zonal_leader_without_peers_is_replaced_if_its_regional_slots_fail() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 3).with_zonal_policy(create_policy(2)));
    for fault in [NodeFault::RefuseRequests, NodeFault::FailRequests("PUT log")] {
        simulation.inject_fault(Fault::Node(Target::Node(leader_index), fault));
    }
    simulation.run_for(5 * SECOND).unwrap();
    assert!(matches!(simulation.list_nodes(NodeRole::Leader)[..], [index] if index != leader_index));
}

/// The old leader cannot read the fences, and its successor can tell nobody.
#[test]
fn follower_leaves_a_leader_that_its_log_shows_to_be_replaced() {
    let run_seed = |seed| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let [isolated_index, follower_index] = [1, 2].map(|offset| (leader_index + offset) % 3);
        simulation.inject_fault(Fault::Node(Target::Node(isolated_index), PARTITION));
        for fault in [NodeFault::FailForwarding, NodeFault::DisconnectStore] {
            simulation.inject_fault(Fault::Node(Target::Node(leader_index), fault));
        }
        simulation.run_for(10 * SECOND).unwrap();
        simulation.measure_write(follower_index).unwrap_or(Duration::MAX)
    };
    check_seeds(0..8, run_seed, |duration| *duration < 2 * SECOND);
}

/// No node has a peer for its requests, as beside release 0.4.0.
#[test]
fn leader_that_was_replaced_for_its_listings_replaces_a_successor_without_the_store() {
    let run_seed = |seed| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 2));
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::RefuseRequests));
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::FailRequests("LIST")));
        simulation.run_for(6 * SECOND).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader), [1 - leader_index]);
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::DisconnectStore));
        simulation.measure_write(leader_index).unwrap_or(Duration::MAX)
    };
    check_seeds(0..8, run_seed, |duration| *duration < 4 * SECOND);
}

#[test]
fn leader_that_was_replaced_in_an_outage_replaces_a_successor_without_listings() {
    for seed in 0..4 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 2));
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::RefuseRequests));
        // The first outage blocks the leader, and its follower does not take over meanwhile.
        let faults = [
            (Target::AllNodes, NodeFault::DisconnectStore, leader_index),
            (Target::Node(leader_index), NodeFault::DisconnectStore, 1 - leader_index),
            (Target::Node(1 - leader_index), NodeFault::FailRequests("LIST"), leader_index),
        ];
        for (target, fault, expected_index) in faults {
            simulation.inject_fault(Fault::ReconnectStore);
            simulation.inject_fault(Fault::Node(target, fault));
            simulation.run_for(7 * SECOND).unwrap();
            assert!(simulation.list_nodes(NodeRole::Leader).contains(&expected_index), "seed {seed}: {fault:?}");
        }
    }
}
