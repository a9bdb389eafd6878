//! Clients that were given one node, and learn the others.

use slotdb_sim::environment::Host;
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::Workload;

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
