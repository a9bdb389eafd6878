//! A leader whose requests slow down gradually is replaced if they stay fast for a follower, and only then.

use std::time::Duration;

use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};

use crate::failover::{SECOND, start_cluster};
use crate::seed_runner::check_seeds;

/// Delays every request of the first leader, or of all nodes, by each of `delays_ms` for a second.
fn count_epochs(seed: u64, is_shared: bool, delays_ms: impl Iterator<Item = u64>) -> u64 {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
    let target = if is_shared { Target::AllNodes } else { Target::Node(leader_index) };
    run_with_delays(&mut simulation, target, delays_ms)
}

/// Returns the number of epochs.
fn run_with_delays(simulation: &mut Simulation, target: Target, delays_ms: impl Iterator<Item = u64>) -> u64 {
    for delay_ms in delays_ms {
        simulation.inject_fault(Fault::Node(target, NodeFault::DelayStore(Duration::from_millis(delay_ms))));
        simulation.run_for(SECOND).unwrap();
    }
    simulation.get_statistics().epoch_count
}

/// Rises by a tenth each second, and stays at 2 s for the last 6 s.
fn iter_rising_delays_ms() -> impl Iterator<Item = u64> {
    (0..41).map(|second| (80.0 * (1.1f64.powi(second) - 1.0)).min(2000.0) as u64)
}

#[test]
fn leader_whose_requests_slow_down_gradually_is_replaced() {
    check_seeds(0..5, |seed| count_epochs(seed, false, iter_rising_delays_ms()), |epoch_count| *epoch_count == 2);
}

#[test]
fn store_that_slows_down_and_recovers_for_every_node_deposes_nobody() {
    let run_seed =
        |seed| count_epochs(seed, true, iter_rising_delays_ms().chain(vec![2000; seed as usize % 10]).chain([0; 10]));
    check_seeds(0..10, run_seed, |epoch_count| *epoch_count == 1);
}

#[test]
fn slow_leader_is_replaced_among_sporadic_delays() {
    let run_seed = |seed| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        for kind in ["PUT log", "GET tables"] {
            let sporadic_delays = NodeFault::DelayRequests { kind, delay: 2 * SECOND, percentage: 5 };
            simulation.inject_fault(Fault::Node(Target::AllNodes, sporadic_delays));
        }
        run_with_delays(&mut simulation, Target::Node(leader_index), iter_rising_delays_ms())
    };
    check_seeds(0..5, run_seed, |epoch_count| *epoch_count > 1);
}

#[test]
fn slow_leader_is_replaced_among_frequent_short_delays() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(0, 3));
    let delays = NodeFault::DelayRequests { kind: "GET tables", delay: SECOND * 3 / 5, percentage: 20 };
    simulation.inject_fault(Fault::Node(Target::AllNodes, delays));
    let delays_ms = iter_rising_delays_ms().chain([2000; 6]);
    assert_eq!(run_with_delays(&mut simulation, Target::Node(leader_index), delays_ms), 2);
}
