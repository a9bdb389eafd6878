//! A machine or a store whose clock runs at a wrong rate.

use super::*;

fn check_wrong_clock_rate(node_count: usize, role: NodeRole, error_percent: i64) {
    let (mut simulation, rate) = WrongRate::start(node_count, role, error_percent);
    let mut lags_ms = Vec::new();
    while simulation.get_time() - rate.started_at < 130 * SECOND {
        rate.run_seconds(&mut simulation, 1);
        lags_ms.push(measure_lag_ms(&mut simulation));
    }
    let error_ms = lags_ms.iter().max().unwrap() - lags_ms.iter().min().unwrap();
    assert!(error_ms <= 2000, "log time drifts with {node_count} nodes, {role:?}, {error_percent}%: {lags_ms:?}");
}

#[test]
fn fast_leader_is_outvoted_while_it_cannot_read_the_store_clock() {
    for node_count in [2, 3] {
        for fault in [NodeFault::LosePuts, NodeFault::FailRequests("GET lease"), NodeFault::FailRequests("GET")] {
            let (mut simulation, rate) = WrongRate::start(node_count, NodeRole::Leader, 8);
            simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
            rate.run_seconds(&mut simulation, 90);
            simulation.inject_fault(Fault::ReconnectStore);
            rate.run_seconds(&mut simulation, 5);
            let lag_ms = measure_lag_ms(&mut simulation);
            assert!(lag_ms.abs() <= 2000, "{node_count} nodes, {fault:?}: lag_ms is {lag_ms}");
        }
    }
}

#[test]
fn slow_follower_does_not_move_log_time_forward_after_an_outage() {
    for (node_count, failing_kind) in [(2, "GET lease"), (3, "GET lease"), (2, "GET"), (3, "GET")] {
        let (mut simulation, rate) = WrongRate::start(node_count, NodeRole::Follower, -8);
        fail_requests(&mut simulation, &[failing_kind]);
        rate.run_seconds(&mut simulation, 90);
        let earlier_lag_ms = measure_lag_ms(&mut simulation);
        simulation.inject_fault(Fault::ReconnectStore);
        rate.run_seconds(&mut simulation, 5);
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(earlier_lag_ms - lag_ms <= 2000, "{node_count} nodes: lag_ms went from {earlier_lag_ms} to {lag_ms}");
        assert!(node_count == 2 || lag_ms.abs() <= 100, "lag_ms is {lag_ms}");
    }
}

#[test]
fn machine_with_a_wrong_clock_rate_moves_no_expiry_by_more_than_the_skew() {
    for (node_count, role) in
        [2, 3, 4].into_iter().flat_map(|count| [(count, NodeRole::Leader), (count, NodeRole::Follower)])
    {
        for error_percent in [8, -8, 2] {
            check_wrong_clock_rate(node_count, role, error_percent);
        }
    }
}

#[test]
fn wrong_leader_is_outvoted_while_a_follower_keeps_restarting() {
    for (node_count, error_percent, downtime) in [(2, 8, 1), (2, 8, 4), (2, -8, 1), (3, 8, 1), (3, -8, 1), (3, 8, 4)] {
        let (mut simulation, rate) = WrongRate::start(node_count, NodeRole::Leader, error_percent);
        let follower = Target::Node(simulation.list_nodes(NodeRole::Follower)[0]);
        for _ in 0..30 {
            let kill = NodeFault::Kill { downtime: downtime * SECOND, closes_sockets: true };
            simulation.inject_fault(Fault::Node(follower, kill));
            rate.run_seconds(&mut simulation, downtime + 3);
        }
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(lag_ms.abs() <= 2000, "{node_count} nodes, {error_percent}%, down {downtime} s: lag_ms is {lag_ms}");
    }
}

#[test]
pub fn single_node_with_a_fast_clock_expires_no_row_early() {
    for error_percent in [10, 8, 2] {
        check_wrong_clock_rate(1, NodeRole::Leader, error_percent);
    }
}

#[test]
fn fast_single_node_follows_the_store_clock_again_after_an_outage() {
    let (mut simulation, rate) = WrongRate::start(1, NodeRole::Leader, 8);
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::LosePuts));
    rate.run_seconds(&mut simulation, 60);
    simulation.inject_fault(Fault::ReconnectStore);
    rate.run_seconds(&mut simulation, 60);
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms.abs() <= 2000, "lag_ms is {lag_ms}");
}

#[test]
fn busy_fast_leader_gives_up_what_it_has_gained_during_slow_puts() {
    for (node_count, delay_ms) in [(1, 1300), (1, 2000), (3, 2000)] {
        let (mut simulation, rate) = WrongRate::start(node_count, NodeRole::Leader, 8);
        for (delay_ms, duration) in [(delay_ms, 60 * SECOND), (0, 30 * SECOND)] {
            let delay = NodeFault::DelayStore(Duration::from_millis(delay_ms));
            simulation.inject_fault(Fault::Node(Target::AllNodes, delay));
            let ends_at = simulation.get_time() + duration;
            while simulation.get_time() < ends_at {
                measure_lag_ms(&mut simulation);
                rate.run_seconds(&mut simulation, 1);
            }
        }
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(lag_ms.abs() <= 2000, "{node_count} nodes, delay_ms is {delay_ms}: lag_ms is {lag_ms}");
    }
}

fn check_fast_single_node(failing_kinds: &[&'static str]) {
    let (mut simulation, rate) = WrongRate::start(1, NodeRole::Leader, 8);
    fail_requests(&mut simulation, failing_kinds);
    rate.run_seconds(&mut simulation, 60);
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms >= -2000, "{failing_kinds:?}: log time leads by {} ms", -lag_ms);
}

#[test]
fn fast_single_node_without_the_lease_expires_no_row_early() {
    check_fast_single_node(&["GET lease"]);
    check_fast_single_node(&["PUT lease"]);
}

#[test]
fn fast_single_node_without_any_get_expires_no_row_early() {
    check_fast_single_node(&["GET"]);
}

#[test]
fn fast_follower_without_peer_links_takes_over_at_the_time_of_the_leader() {
    let (mut simulation, rate) = WrongRate::start(3, NodeRole::Follower, 8);
    let fast_index = simulation.list_nodes(NodeRole::Follower)[0];
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    simulation.inject_fault(Fault::Node(rate.target, partition));
    rate.run_seconds(&mut simulation, 90);
    assert_ne!(simulation.list_nodes(NodeRole::Leader), [fast_index]);
    for index in (0..3).filter(|index| *index != fast_index) {
        let kill = NodeFault::Kill { downtime: 600 * SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Node(index), kill));
    }
    simulation.run_scripts([fast_index], |_| vec![create_hold(2000)]).unwrap();
    let lead_ms = simulation.get_oracle().get_log_time().get_offset_ms(get_true_timestamp(simulation.get_time()));
    assert!(lead_ms.abs() <= 2000, "lead_ms is {lead_ms}");
}

#[test]
fn slow_leader_closes_the_drift_of_an_outage_without_a_step() {
    for failing_kind in ["GET lease", "GET"] {
        let (mut simulation, rate) = WrongRate::start(3, NodeRole::Leader, -8);
        fail_requests(&mut simulation, &[failing_kind]);
        rate.run_seconds(&mut simulation, 70);
        let earlier_lag_ms = measure_lag_ms(&mut simulation);
        simulation.inject_fault(Fault::ReconnectStore);
        rate.run_seconds(&mut simulation, 20);
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(earlier_lag_ms - lag_ms <= 2000, "lag_ms went from {earlier_lag_ms} to {lag_ms}");
        rate.run_seconds(&mut simulation, 700);
        let lag_ms = measure_lag_ms(&mut simulation);
        assert!(lag_ms.abs() <= 2000, "lag_ms is {lag_ms}");
    }
}

/// No follower breaks the tie. A store with a fast clock gives the same readings.
#[test]
fn single_node_with_a_slow_clock_expires_rows_late() {
    let (mut simulation, rate) = WrongRate::start(1, NodeRole::Leader, -8);
    rate.run_seconds(&mut simulation, 100);
    assert_late_and_refused(&mut simulation, 100_000 * 8 / 100 + 100);
}

#[test]
fn failovers_of_two_nodes_do_not_adopt_the_drift_of_a_slow_store_clock() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 2));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    for second in 1..=100 {
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -80 * second });
        if second % 15 == 0 {
            let kill = NodeFault::Kill { downtime: 2 * SECOND, closes_sockets: true };
            simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        }
        simulation.run_for(SECOND).unwrap();
    }
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms <= 2000, "log time lags by {lag_ms} ms");
}

/// The machine gains 8 s while no response has a `Date`.
#[test]
pub fn fast_single_node_commits_no_write_before_it_has_read_the_store_clock_again() {
    let (mut simulation, rate) = WrongRate::start(1, NodeRole::Leader, 8);
    fail_requests(&mut simulation, &["GET", "LIST", "PUT lease"]);
    rate.run_seconds(&mut simulation, 100);
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms >= -2000, "log time leads by {} ms", -lag_ms);
}
