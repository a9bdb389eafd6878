//! Reads through the owners of chunks while those are killed, paused and cut off.

use std::time::Duration;

use slotdb_format::model::{Consistency, Query, Route};
use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_format::wire::NodeRole;
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{ORDERS, Workload, create_order, create_read, create_schema};

use crate::failover::SECOND;

const ORDER_COUNT: i64 = 100;
const FAULTS: [NodeFault; 6] = [
    NodeFault::Kill { downtime: Duration::from_secs(3), closes_sockets: true },
    NodeFault::Kill { downtime: Duration::from_secs(3), closes_sockets: false },
    NodeFault::Pause(Duration::from_secs(3)),
    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: false, includes_clients: false },
    NodeFault::Partition { blocks_incoming: false, blocks_outgoing: true, includes_clients: false },
    NodeFault::DelayRequests { kind: "GET tables", delay: Duration::from_secs(60), percentage: 100 },
];

/// The leader reads orders that no cache keeps, while `fault` hits each of three followers in turn, since the writer
/// of a table is its owner. Returns the slowest read.
fn measure_slowest_read(seed: u64, fault: NodeFault) -> Duration {
    (0..3).map(|follower_index| measure_follower_fault(seed, follower_index, fault)).max().unwrap()
}

fn measure_follower_fault(seed: u64, follower_index: usize, fault: NodeFault) -> Duration {
    let mut scenario = Scenario::new_healthy(seed, 4);
    for node in &mut scenario.nodes {
        (node.tuning.layer_age, node.engine.cache_bytes, node.engine.tree.block_bytes) = (SECOND, 0, 32);
    }
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_scripts(0..1, |_| (0..ORDER_COUNT).map(|id| create_order(id, 0, Route::Log)).collect()).unwrap();
    simulation.run_for(20 * SECOND).unwrap();
    let create_get = |id: i64| {
        create_read(Query::Get { keys: vec![(ORDERS.into(), (id * 37 % ORDER_COUNT).into())] }, Consistency::Local)
    };
    let (leader_index, owner_index) =
        (simulation.list_nodes(NodeRole::Leader)[0], simulation.list_nodes(NodeRole::Follower)[follower_index]);
    for _ in 0..4 {
        simulation.add_client(
            ClientSettings::new_pinned(leader_index),
            Workload::new_scripted((0..400).map(create_get).collect()),
        );
    }
    let read_count = simulation.get_statistics().owner_read_count;
    simulation.run_for(SECOND).unwrap();
    assert!(simulation.get_statistics().owner_read_count > read_count + 20, "the reads do not reach the owners");
    simulation.take_slowest_request();
    simulation.inject_fault(Fault::Node(Target::Node(owner_index), fault));
    simulation.run_for(2 * SECOND).unwrap();
    simulation.inject_fault(Fault::HealNetwork);
    simulation.run_for(2 * SECOND).unwrap();
    let (duration, _) = simulation.take_slowest_request();
    simulation.run_to_end().unwrap();
    duration
}

#[test]
fn a_failed_owner_delays_a_read_by_one_hedge_delay() {
    for (seed, fault) in (0..).zip(FAULTS) {
        let duration = measure_slowest_read(seed, fault);
        assert!(duration < SECOND / 8, "{duration:?} with {fault:?}");
    }
}

#[test]
fn a_read_that_waits_for_a_silent_owner_is_caught() {
    set_planted_bug(Some(PlantedBug::WaitForSilentOwner));
    assert!(measure_slowest_read(2, FAULTS[2]) > SECOND / 8);
}
