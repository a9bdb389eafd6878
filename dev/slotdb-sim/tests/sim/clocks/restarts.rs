//! How log time resumes after all nodes were down.

use super::*;

#[test]
fn vote_of_a_fast_follower_does_not_shorten_the_downtime() {
    for second_count in [20, 27, 35, 70] {
        let (mut simulation, rate) = WrongRate::start(2, NodeRole::Follower, 8);
        fail_requests(&mut simulation, &["GET"]);
        rate.run_seconds(&mut simulation, second_count);
        simulation.inject_fault(Fault::Node(rate.target, NodeFault::SetWallClockOffset { offset_ms: 0 }));
        reboot_all_machines(&mut simulation, 10 * SECOND);
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.run_for(5 * SECOND).unwrap();
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(lag_ms <= 100, "second_count is {second_count}: lag_ms is {lag_ms}");
    }
}

fn restart_leader_first(simulation: &mut Simulation, node_count: usize, downtime: Duration) {
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    for index in 0..node_count {
        let downtime = downtime + if index == leader_index { SECOND / 10 } else { SECOND };
        simulation.inject_fault(Fault::Node(Target::Node(index), NodeFault::Kill { downtime, closes_sockets: true }));
    }
}

/// Restarts all nodes 30 times, the machine with the wrong rate first, and checks log time in each term.
fn check_short_terms(node_count: usize, error_percent: i64, term_seconds: u32, downtime_seconds: u32) {
    let (mut simulation, rate) = WrongRate::start(node_count, NodeRole::Leader, error_percent);
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    for term_index in 0..30 {
        for index in 0..node_count {
            let downtime = downtime_seconds * SECOND + if index == leader_index { SECOND / 10 } else { SECOND };
            simulation
                .inject_fault(Fault::Node(Target::Node(index), NodeFault::Kill { downtime, closes_sockets: true }));
        }
        rate.run_seconds(&mut simulation, downtime_seconds + term_seconds);
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(
            lag_ms.abs() <= 2000,
            "{node_count} nodes, {error_percent}%, term {term_index} of {term_seconds} s: lag_ms is {lag_ms}"
        );
    }
}

#[test]
fn fast_leader_gives_up_the_drift_of_each_short_term() {
    let (mut simulation, rate) = WrongRate::start(3, NodeRole::Leader, 8);
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    for _ in 0..30 {
        for index in 0..3 {
            let downtime = if index == leader_index { SECOND / 10 } else { SECOND };
            simulation
                .inject_fault(Fault::Node(Target::Node(index), NodeFault::Kill { downtime, closes_sockets: true }));
        }
        rate.run_seconds(&mut simulation, 5);
    }
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms >= -2000, "log time leads by {} ms", -lag_ms);
}

#[test]
fn drift_does_not_add_up_over_restarts_of_a_cluster() {
    for (node_count, error_percent, term_seconds, downtime_seconds) in
        [(3, 8, 2, 0), (3, -8, 3, 0), (2, 8, 7, 0), (2, -8, 2, 0), (3, 8, 5, 10)]
    {
        check_short_terms(node_count, error_percent, term_seconds, downtime_seconds);
    }
}

/// Each term ends before its first sample of the store's clock.
#[test]
fn drift_does_not_add_up_over_restarts_of_a_fast_single_node() {
    for term_seconds in [3, 2, 1] {
        check_short_terms(1, 8, term_seconds, 0);
    }
}

/// The first restart takes the lead for a step of the store's clock, and keeps it.
#[test]
fn drift_does_not_add_up_over_restarts_after_a_lead_that_counts_as_a_step() {
    for (term_seconds, downtime_seconds) in [(3, 0), (2, 5)] {
        let (mut simulation, rate) = WrongRate::start(1, NodeRole::Leader, 8);
        fail_requests(&mut simulation, &["GET"]);
        rate.run_seconds(&mut simulation, 100);
        let first_lag_ms = measure_lag_ms(&mut simulation);
        for term_index in 0..25 {
            let downtime = downtime_seconds * SECOND + SECOND / 10;
            simulation.inject_fault(Fault::Node(rate.target, NodeFault::Kill { downtime, closes_sockets: true }));
            simulation.inject_fault(Fault::ReconnectStore);
            rate.run_seconds(&mut simulation, downtime_seconds + term_seconds);
            let gain_ms = first_lag_ms - measure_lag_ms(&mut simulation);
            assert!(gain_ms.abs() <= 2000, "term {term_index} of {term_seconds} s: gain_ms is {gain_ms}");
        }
    }
}

#[test]
fn restarts_of_a_single_node_do_not_take_a_step_of_the_store_clock_for_drift() {
    let mut simulation = Simulation::new(Scenario::new_healthy(1, 1));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(5 * SECOND).unwrap();
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -3500 });
    for _ in 0..5 {
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Shutdown));
        simulation.run_for(6 * SECOND).unwrap();
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(lag_ms <= 2000, "lag_ms is {lag_ms}");
    }
}

/// The node counts the downtime before it has a follower. A store with a fast clock gives the same readings.
#[test]
fn slow_machine_that_starts_first_expires_rows_late() {
    let (mut simulation, rate) = WrongRate::start(3, NodeRole::Leader, -8);
    restart_leader_first(&mut simulation, 3, 60 * SECOND);
    rate.run_seconds(&mut simulation, 68);
    assert_late_and_refused(&mut simulation, 60_000 * 8 / 100 + 200);
}

#[test]
fn restarts_that_stop_the_leader_last_do_not_adopt_the_drift_of_a_slow_store_clock() {
    for seed in 0..5 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        for second in 1..=200 {
            simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -80 * second });
            for (phase, role, downtime) in [(13, NodeRole::Follower, 6 * SECOND), (18, NodeRole::Leader, SECOND)] {
                if second % 19 == phase {
                    let leaders = simulation.list_nodes(NodeRole::Leader);
                    for index in (0..3).filter(|index| leaders.contains(index) == (role == NodeRole::Leader)) {
                        let kill = NodeFault::Kill { downtime, closes_sockets: true };
                        simulation.inject_fault(Fault::Node(Target::Node(index), kill));
                    }
                }
            }
            simulation.run_for(SECOND).unwrap();
        }
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(lag_ms <= 2000, "seed {seed}: lag_ms is {lag_ms}");
    }
}

#[test]
fn restart_on_the_same_machine_counts_the_downtime_after_a_backward_step_of_the_store_clock() {
    for seed in 0..5 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 1));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(30 * SECOND).unwrap();
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -19_000 });
        kill_all_nodes(&mut simulation, 20 * SECOND);
        simulation.run_for(6 * SECOND).unwrap();
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(lag_ms.abs() <= 100, "seed {seed}: lag_ms is {lag_ms}");
    }
}

/// A monotonic clock that runs 12% fast explains such a step, so the node counts the shorter downtime.
#[test]
fn restart_expires_rows_late_after_a_backward_step_below_an_eighth_of_the_downtime() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 1));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(30 * SECOND).unwrap();
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -10_000 });
    kill_all_nodes(&mut simulation, 100 * SECOND);
    simulation.run_for(6 * SECOND).unwrap();
    assert_late_and_refused(&mut simulation, 10_000);
}

/// Each node decides alone, and cannot tell this from a forward step of its own wall clock.
#[test]
fn reboot_of_all_machines_expires_rows_late_after_a_backward_step_of_the_store_clock() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(30 * SECOND).unwrap();
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -15_000 });
    reboot_all_machines(&mut simulation, 20 * SECOND);
    simulation.run_for(6 * SECOND).unwrap();
    assert_late_and_refused(&mut simulation, 15_000 + 1200);
}

#[test]
fn no_read_returns_a_row_that_expired_during_a_restart_or_an_outage() {
    for (seed, consistency) in (0..10).flat_map(|seed| [(seed, Consistency::Strong), (seed, Consistency::Local)]) {
        let mut scenario = Scenario::new_healthy(seed, 3);
        scenario.nodes.iter_mut().for_each(|node| (node.engine.cache_bytes, node.engine.is_warming) = (0, false));
        let mut simulation = Simulation::new(scenario);
        simulation.run_scripts(0..1, |_| [create_schema(), vec![create_hold(2000)]].concat()).unwrap();
        if seed % 2 == 0 {
            kill_all_nodes(&mut simulation, 8 * SECOND);
        } else {
            simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::LosePuts));
            simulation.run_for(8 * SECOND).unwrap();
            simulation.inject_fault(Fault::ReconnectStore);
        }
        simulation.run_scripts(0..3, |_| vec![read_hold(consistency)]).unwrap();
        assert_eq!(simulation.get_statistics().read_count, 3);
    }
}

#[test]
fn node_that_takes_over_before_it_has_read_the_lease_serves_reads() {
    for seed in 0..40 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 2));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(SECOND).unwrap();
        let follower_index = simulation.list_nodes(NodeRole::Follower)[0];
        let kill = NodeFault::Kill { downtime: SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Node(follower_index), kill));
        while !simulation.list_nodes(NodeRole::Follower).contains(&follower_index) {
            simulation.run_for(Duration::from_micros(100)).unwrap();
        }
        simulation.run_for(Duration::from_micros(50 * seed)).unwrap();
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Shutdown));
        simulation.run_scripts(0..2, |_| vec![read_hold(Consistency::Strong)]).unwrap();
        simulation.run_to_end().unwrap();
    }
}

#[test]
fn restarts_after_a_backward_step_of_the_store_clock_miss_that_step_once() {
    const STEP_MS: i64 = 6000;
    const MAX_SAMPLE_UNCERTAINTY_MS: i64 = 4000;
    for seed in 0..20 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 1));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -STEP_MS });
        for _ in 0..3 {
            reboot_all_machines(&mut simulation, 20 * SECOND);
            simulation.run_for(3 * SECOND).unwrap();
            let lag_ms = measure_lag_ms(&mut simulation);
            assert!((0..=STEP_MS + MAX_SAMPLE_UNCERTAINTY_MS).contains(&lag_ms), "seed {seed}: lag_ms is {lag_ms}");
        }
        simulation.run_to_end().unwrap();
    }
}
