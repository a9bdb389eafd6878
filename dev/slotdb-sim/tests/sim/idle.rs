//! A cluster without writes sends few requests to the store, and keeps its promises.

use std::time::Duration;

use slotdb_format::model::{Insert, Route};
use slotdb_format::time::Instant;
use slotdb_format::wire::NodeRole;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{ORDERS, create_live_indexes, create_order, create_schema, create_value, list_full_scans};

use crate::direct_inserts::store_unreserved_insert;

const SECOND: Duration = Duration::from_secs(1);

/// The seed also shifts the time against the periodic requests. Returns the index of a follower too.
fn start_idle_cluster(seed: u64) -> (Simulation, usize) {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    simulation.run_for(15 * SECOND + Duration::from_millis(seed * 110)).unwrap();
    let follower_index = simulation.list_nodes(NodeRole::Follower)[0];
    (simulation, follower_index)
}

#[test]
fn idle_leader_probes_the_log_at_most_six_times_a_second() {
    let (mut simulation, _) = start_idle_cluster(0);
    let initial_count = simulation.get_statistics().slot_read_count;
    simulation.run_for(10 * SECOND).unwrap();
    let probe_count = simulation.get_statistics().slot_read_count - initial_count;
    assert!((34..=60).contains(&probe_count), "{probe_count} probes in 10 s");
}

#[test]
fn first_write_to_a_direct_table_takes_one_put() {
    for seed in 0..30 {
        let (mut simulation, follower_index) = start_idle_cluster(seed);
        simulation.set_put_latency(80);
        simulation.poll_interval = Duration::from_millis(1);
        let (started_at, position) = (simulation.get_time(), simulation.get_oracle().get_position());
        simulation.run_scripts([follower_index], |_| vec![create_order(0, 0, Route::Log)]).unwrap();
        assert!(simulation.get_oracle().get_position() > position);
        let latency = simulation.get_time() - started_at;
        // The slowest PUT, and six messages of about 1 ms.
        assert!(latency <= Duration::from_millis(88), "seed {seed}: {latency:?}");
    }
}

#[test]
fn direct_row_of_a_node_that_is_cut_off_and_dies_is_folded_within_a_second() {
    let mut unfolded_count = 0;
    for seed in 0..30 {
        let (mut simulation, follower_index) = start_idle_cluster(seed);
        let insert = Insert::new(ORDERS, 0, create_value([("cart", 0.0)]));
        unfolded_count += u32::from(store_unreserved_insert(&mut simulation, follower_index, insert).unwrap());
        simulation.run_for(Duration::from_millis(900)).unwrap();
        simulation.get_oracle().check_folded(Instant(0), Duration::ZERO).unwrap();
        assert_eq!(simulation.get_statistics().epoch_count, 1, "seed {seed}: a working leader was deposed");
    }
    assert!(unfolded_count >= 15, "only {unfolded_count} rows were acknowledged before their fold");
}

#[test]
fn last_node_replaces_an_idle_leader_once_the_lease_has_missed_a_renewal() {
    for seed in 0..10 {
        let (mut simulation, survivor_index) = start_idle_cluster(seed);
        for node_index in (0..3).filter(|index| *index != survivor_index) {
            let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: false };
            simulation.inject_fault(Fault::Node(Target::Node(node_index), kill));
        }
        simulation.run_for(Duration::from_millis(4500)).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader), [survivor_index], "seed {seed}");
    }
}

#[test]
fn index_build_resumes_when_a_checkpoint_covers_the_leaders_unsealed_layer() {
    for seed in 0..6 {
        let mut scenario = Scenario::new_healthy(seed, 2);
        for node in &mut scenario.nodes {
            // No compaction asks for a later checkpoint.
            node.engine.tree.merge_width = 64;
            // The orders exceed one page of the checkpoint, so their index needs a background build.
            (node.tuning.max_memory_state_bytes, node.engine.load_page_limit) = (10_000, 4);
        }
        // If this node follows, its checkpoints end in the layer that the leader is filling.
        scenario.nodes[seed as usize % 2].tuning.layer_age = SECOND / 10;
        let mut simulation = Simulation::new(scenario);
        simulation.run_for(2 * SECOND).unwrap();
        let orders = (0..10).map(|order_id| create_order(order_id, 0, Route::Log));
        simulation.run_scripts([0], |_| create_schema().into_iter().chain(orders.clone()).collect()).unwrap();
        simulation.run_for(SECOND).unwrap();
        simulation.run_scripts([0], |_| create_live_indexes().into_iter().chain(list_full_scans()).collect()).unwrap();
    }
}
