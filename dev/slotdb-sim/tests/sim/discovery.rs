//! Clients that were given some nodes, and learn the others.

use slotdb_format::model::Route;
use slotdb_format::wire::NodeControl;
use slotdb_sim::environment::Host;
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{Workload, create_order};

use crate::failover::{SECOND, start_cluster};

#[test]
fn clients_follow_the_last_running_node() {
    for seed in 0..4 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 4));
        let first_index = leader_index + seed as usize;
        let settings = ClientSettings {
            discovers_nodes: true,
            max_interval_ms: 300,
            ..ClientSettings::new_pinned(first_index % 4)
        };
        (0..6).for_each(|_| simulation.add_client(settings.clone(), Workload::new_random()));
        simulation.run_for(SECOND).unwrap();
        let list_hosts =
            |simulation: &Simulation| Vec::from_iter((5..11).map(|index| simulation.get_client_node(index)));
        assert_eq!(list_hosts(&simulation), [Some(Host::Node(first_index % 4)); 6], "seed {seed}");
        for offset in 0..3 {
            let fault = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: seed < 2 };
            simulation.inject_fault(Fault::Node(Target::Node((first_index + offset) % 4), fault));
            simulation.run_for(8 * SECOND).unwrap();
        }
        assert_eq!(list_hosts(&simulation), [Some(Host::Node((first_index + 3) % 4)); 6], "seed {seed}");
    }
}

/// Six nodes, and 24 clients that were given the first two. Returns the indexes of those clients too.
fn start_clients_of_two_nodes(seed: u64) -> (Simulation, std::ops::Range<usize>) {
    let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 6));
    let settings = ClientSettings { node_indexes: vec![0, 1], discovers_nodes: true, ..ClientSettings::new_pinned(0) };
    for client_number in 1..=24 {
        let orders = (0..400).map(|number| create_order(1_000_000 * client_number + number, 0, Route::Log));
        simulation.add_client(settings.clone(), Workload::new_scripted(orders.collect()));
    }
    simulation.run_for(SECOND).unwrap();
    (simulation, 7..31)
}

#[test]
fn clients_of_advertised_addresses_leave_drained_nodes_and_later_fail_over_among_the_learned_ones() {
    for seed in 0..3 {
        let (mut simulation, client_indexes) = start_clients_of_two_nodes(seed);
        for node_index in [0, 1] {
            simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::Control(NodeControl::Drain)));
            simulation.run_for(SECOND).unwrap();
        }
        let hosts = Vec::from_iter(client_indexes.clone().map(|index| simulation.get_client_node(index)));
        assert!(hosts.iter().all(|host| matches!(host, Some(Host::Node(2..)))), "seed {seed}: {hosts:?}");

        // Their addresses stay silent, as those of machines that no longer exist.
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: false };
        [0, 1].into_iter().for_each(|index| simulation.inject_fault(Fault::Node(Target::Node(index), kill)));
        simulation.run_for(6 * SECOND).unwrap();
        let Some(Host::Node(node_index)) = simulation.get_client_node(client_indexes.start) else { panic!() };
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Node(node_index), kill));
        simulation.run_for(SECOND / 20).unwrap();
        let host = simulation.get_client_node(client_indexes.start);
        assert!(matches!(host, Some(Host::Node(index @ 2..)) if index != node_index), "seed {seed}: {host:?}");
    }
}
