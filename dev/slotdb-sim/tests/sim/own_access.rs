//! A node without the store sends its clients away, gives up its duty and rank, and bounds its memory.

use slotdb_format::model::Route;
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::Host;
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{Workload, create_order};

use crate::failover::{SECOND, start_cluster};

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
        if is_partitioned {
            simulation.inject_fault(Fault::Node(Target::Node(faulty_index), PARTITION));
        }
        simulation.run_for(8 * SECOND).unwrap();
        add_writers(&mut simulation, &[0, 1], 8);
        simulation.run_for(SECOND / 4).unwrap();
        // The clients before these are those of `start_cluster`.
        let hosts: Vec<_> = (3..11).map(|client_index| simulation.get_client_node(client_index)).collect();
        assert_eq!(hosts, [Some(Host::Node(1 - faulty_index)); 8], "offset {offset}, partitioned: {is_partitioned}");
    }
}

/// Both addresses advise `Leave`, and only one can serve a new writer.
#[test]
fn clients_leave_a_node_without_the_store_for_one_without_peers() {
    let (mut simulation, leader_index) = start_checkpointing_cluster(1, usize::MAX);
    let [faulty_index, partitioned_index] = [1, 2].map(|offset| (leader_index + offset) % 3);
    simulation.inject_fault(Fault::Node(Target::Node(faulty_index), NodeFault::DisconnectStore));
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
        simulation.inject_fault(Fault::Node(Target::Node(faulty_index), fault));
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
        simulation.inject_fault(Fault::Node(Target::Node(faulty_index), NodeFault::DisconnectStore));
        simulation.run_for(8 * SECOND).unwrap();
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        simulation.run_for(SECOND / 10).unwrap();
        let successors = [NodeRole::Candidate, NodeRole::Leader].map(|role| simulation.list_nodes(role)).concat();
        assert_eq!(successors, [3 - leader_index - faulty_index], "offset {offset}");
    }
}

/// Both followers fail, so the duty must pass each of them.
#[test]
fn checkpoint_duty_leaves_followers_that_cannot_write_or_delete() {
    for kind in ["PUT", "LIST"] {
        let (mut simulation, leader_index) = start_checkpointing_cluster(1, usize::MAX);
        add_writers(&mut simulation, &[leader_index], 1);
        for offset in [1, 2] {
            let target = Target::Node((leader_index + offset) % 3);
            simulation.inject_fault(Fault::Node(target, NodeFault::FailRequests(kind)));
        }
        simulation.run_for(50 * SECOND).unwrap();
        // Only the leader's checkpoints can be published now.
        for offset in [1, 2] {
            let target = Target::Node((leader_index + offset) % 3);
            simulation.inject_fault(Fault::Node(target, NodeFault::FailRequests("PUT")));
        }
        let position = simulation.get_node_status(leader_index).unwrap().position;
        simulation.run_for(5 * SECOND).unwrap();
        assert!(simulation.get_node_status(leader_index).unwrap().checkpoint_position > position, "{kind}");
    }
}
