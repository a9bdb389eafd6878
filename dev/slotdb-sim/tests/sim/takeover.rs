//! How long a takeover takes once it has started, in simulated time.

use std::time::Duration;

use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::Statistics;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Target, list_unannounced_kill_faults};

use crate::failover::{SECOND, start_cluster};

const PUT_LATENCY_MS: u64 = 100;
const STEP: Duration = Duration::from_millis(1);

/// Injects `faults`, each after its delay. Returns the time from the first candidacy until it leads, in units of
/// the slowest PUT. The slowest GET takes 0.375 of that.
fn measure_takeover(seed: u64, faults: &[(Duration, Fault)]) -> (f64, Statistics) {
    let (mut simulation, leader_index) =
        start_cluster(Scenario { put_latency_ms: PUT_LATENCY_MS, ..Scenario::new_healthy(seed, 3) });
    let start = simulation.get_time();
    for &(delay, fault) in faults {
        simulation.run_for(start + delay - simulation.get_time()).unwrap();
        simulation.inject_fault(fault);
    }
    let [started_at, active_at] = [NodeRole::Candidate, NodeRole::Leader].map(|role| {
        while simulation.list_nodes(role).iter().all(|index| *index == leader_index) {
            assert!(simulation.get_time() - start < 5 * SECOND, "no node becomes a {role:?} in seed {seed}");
            simulation.run_for(STEP).unwrap();
        }
        simulation.get_time()
    });
    simulation.run_for(SECOND).unwrap();
    ((active_at - started_at).as_millis() as f64 / PUT_LATENCY_MS as f64, simulation.get_statistics())
}

#[test]
fn a_standby_with_the_announcements_needs_one_round_of_puts() {
    let kill = Fault::Node(Target::Leaders, NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true });
    let results: Vec<_> = (0..10).map(|seed| measure_takeover(seed, &[(Duration::ZERO, kill)])).collect();
    for (put_count, statistics) in &results {
        assert!(*put_count < 1.4 && statistics.epoch_count == 2, "{put_count} PUTs, {statistics:?}");
    }
    assert!(results.iter().any(|(_, statistics)| statistics.inherited_batch_count > 0));
}

#[test]
fn a_void_claim_is_replaced_without_another_election() {
    let faults = list_unannounced_kill_faults(Duration::from_millis(60));
    let results: Vec<_> = (0..10).map(|seed| measure_takeover(seed, &faults)).collect();
    for (put_count, statistics) in &results {
        assert!(*put_count < 2.8 && statistics.epoch_count == 2, "{put_count} PUTs, {statistics:?}");
    }
    assert!(results.iter().any(|(_, statistics)| statistics.void_claim_count > 0));
}
