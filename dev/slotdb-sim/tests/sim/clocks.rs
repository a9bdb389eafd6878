//! Wrong clocks, expiry and as-of reads. The oracle compares log time and returned rows with true time.

use std::time::Duration;

use slotdb_client::Request;
use slotdb_format::ids::Position;
use slotdb_format::model::{Consistency, MutationKind, Query};
use slotdb_format::store::PutCondition;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{Command, get_true_timestamp};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{SEATS, create_mutation, create_read, create_schema, create_transaction, create_value};

const SECOND: Duration = Duration::from_secs(1);
const DAY_MS: i64 = 86_400_000;

fn create_hold(ttl_ms: u64) -> Request {
    let kind = MutationKind::Put { value: create_value([("cart", 1.0), ("paid", 0.0)]), ttl_ms: Some(ttl_ms) };
    create_transaction(Vec::new(), vec![create_mutation(SEATS, (0, 0), kind)])
}

fn read_hold(consistency: Consistency) -> Request {
    create_read(Query::Get { keys: vec![(SEATS.into(), (0, 0).into())] }, consistency)
}

fn kill_all_nodes(simulation: &mut Simulation, downtime: Duration) {
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Kill { downtime, closes_sockets: true }));
    simulation.run_for(downtime).unwrap();
}

fn reboot_all_machines(simulation: &mut Simulation, downtime: Duration) {
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Kill { downtime, closes_sockets: false }));
    simulation.run_for(downtime).unwrap();
}

#[test]
fn one_wrong_clock_neither_shortens_nor_extends_a_ttl() {
    for (node_count, node_index) in [(1, None), (1, Some(0)), (3, None), (3, Some(0)), (3, Some(1)), (3, Some(2))] {
        let create_fault = |offset_ms| match node_index {
            Some(index) => Fault::Node(Target::Node(index), NodeFault::SetWallClockOffset { offset_ms }),
            None => Fault::SetStoreClockOffset { offset_ms },
        };
        for offsets_ms in [[0, DAY_MS, 0], [0, -DAY_MS, 0], [DAY_MS, 0, -DAY_MS], [-DAY_MS, 0, DAY_MS]] {
            println!("{node_count} nodes, clock of node {node_index:?}, offsets {offsets_ms:?}");
            let mut simulation = Simulation::new(Scenario::new_healthy(0, node_count));
            for offset_ms in offsets_ms {
                simulation.inject_fault(create_fault(offset_ms));
                for is_restarted in [false, true] {
                    simulation.run_scripts(0..1, |_| [create_schema(), vec![create_hold(2000)]].concat()).unwrap();
                    match is_restarted {
                        true => kill_all_nodes(&mut simulation, 10 * SECOND),
                        // The leader reads the store's clock once a minute.
                        false => simulation.run_for(62 * SECOND).unwrap(),
                    }
                    simulation.run_scripts(0..node_count, |_| vec![read_hold(Consistency::Strong)]).unwrap();
                }
            }
            simulation.run_to_end().unwrap();
        }
    }
}

/// Writes a row, and returns how far its log time is behind the true time at which the write started.
fn measure_lag_ms(simulation: &mut Simulation) -> i64 {
    let started_at = get_true_timestamp(simulation.get_time());
    simulation.run_scripts(0..1, |_| vec![create_hold(2000)]).unwrap();
    started_at.get_offset_ms(simulation.get_oracle().get_log_time())
}

/// Both clocks of one machine run `error_percent` fast.
struct WrongRate {
    target: Target,
    started_at: Instant,
    error_percent: i64,
}

impl WrongRate {
    fn start(node_count: usize, role: NodeRole, error_percent: i64) -> (Simulation, Self) {
        Self::start_scenario(Scenario::new_healthy(0, node_count), role, error_percent)
    }

    fn start_scenario(scenario: Scenario, role: NodeRole, error_percent: i64) -> (Simulation, Self) {
        let mut simulation = Simulation::new(scenario);
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
        let (target, started_at) = (Target::Node(simulation.list_nodes(role)[0]), simulation.get_time());
        let rate_ppm = 1_000_000_u64.strict_add_signed(error_percent * 10_000);
        simulation.inject_fault(Fault::Node(target, NodeFault::SetClockRate { rate_ppm }));
        (simulation, Self { target, started_at, error_percent })
    }

    fn run_seconds(&self, simulation: &mut Simulation, second_count: u32) {
        for _ in 0..5 * second_count {
            simulation.run_for(SECOND / 5).unwrap();
            let offset_ms = (simulation.get_time() - self.started_at).as_millis() as i64 * self.error_percent / 100;
            simulation.inject_fault(Fault::Node(self.target, NodeFault::SetWallClockOffset { offset_ms }));
        }
    }
}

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
fn leader_that_loses_its_follower_does_not_follow_an_earlier_step_of_the_store_clock() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 2));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(10 * SECOND).unwrap();
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -6000 });
    simulation.run_for(45 * SECOND).unwrap();
    let kill = NodeFault::Kill { downtime: 10 * SECOND, closes_sockets: true };
    simulation.inject_fault(Fault::Node(Target::Followers, kill));
    simulation.run_for(20 * SECOND).unwrap();
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms.abs() <= 100, "lag_ms is {lag_ms}");
}

#[test]
fn single_node_with_a_fast_clock_expires_no_row_early() {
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

#[test]
fn busy_single_node_does_not_follow_a_step_of_the_store_clock_that_no_drift_explains() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 1));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for((10 + 7 * seed as u32) * SECOND).unwrap();
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -3200 });
        for _ in 0..200 {
            simulation.run_for(SECOND / 20).unwrap();
            let lag_ms = measure_lag_ms(&mut simulation);
            assert!(lag_ms <= 2000, "seed {seed}: lag_ms is {lag_ms}");
        }
    }
}

fn fail_requests(simulation: &mut Simulation, request_kinds: &[&'static str]) {
    for kind in request_kinds {
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests(kind)));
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
fn clock_probes_of_a_killed_leader_are_collected_without_a_further_write() {
    let late_put = NodeFault::DelayRequests { kind: "PUT log", delay: 5 * SECOND, percentage: 100 };
    for fault in [NodeFault::FailRequests("DELETE"), NodeFault::LosePutReplies, late_put] {
        let (mut simulation, rate) = WrongRate::start(1, NodeRole::Leader, 0);
        fail_requests(&mut simulation, &["GET lease"]);
        simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
        rate.run_seconds(&mut simulation, 20);
        kill_all_nodes(&mut simulation, SECOND);
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.run_for(10 * SECOND).unwrap();
        simulation.check_erasure(Position(0)).unwrap_or_else(|violation| panic!("{fault:?}: {violation:?}"));
    }
}

/// The node can read no other clock.
#[test]
#[should_panic(expected = "log time leads")]
fn known_issue_fast_single_node_without_any_get_expires_rows_early() {
    check_fast_single_node(&["GET"]);
}

/// A slow leader commits a write after `failing_kinds` have failed for 70 s, and all nodes restart with right clocks.
/// Checks that no earlier time selects that write, and returns the step of log time in ms.
fn restart_after_slow_leader(failing_kinds: &[&'static str]) -> i64 {
    restart_after_slow_leader_with(Scenario::new_healthy(0, 3), failing_kinds, |_| {})
}

/// `on_downtime` runs once all nodes have stopped.
fn restart_after_slow_leader_with(
    mut scenario: Scenario,
    failing_kinds: &[&'static str],
    on_downtime: fn(&mut Simulation),
) -> i64 {
    scenario.nodes.iter_mut().for_each(|node| node.retention.default_ms = 3_600_000);
    let (mut simulation, rate) = WrongRate::start_scenario(scenario, NodeRole::Leader, -8);
    fail_requests(&mut simulation, failing_kinds);
    rate.run_seconds(&mut simulation, 67);
    let earlier_time = get_true_timestamp(simulation.get_time());
    rate.run_seconds(&mut simulation, 3);
    let earlier_lag_ms = measure_lag_ms(&mut simulation);
    let write_time = simulation.get_oracle().get_log_time();
    simulation.inject_fault(Fault::Node(rate.target, NodeFault::SetWallClockOffset { offset_ms: 0 }));
    kill_all_nodes(&mut simulation, SECOND);
    simulation.inject_fault(Fault::ReconnectStore);
    on_downtime(&mut simulation);
    simulation.run_for(10 * SECOND).unwrap();
    let step_ms = earlier_lag_ms - measure_lag_ms(&mut simulation);
    simulation.inject_fault(Fault::Node(rate.target, NodeFault::SetClockRate { rate_ppm: 1_000_000 }));
    // A lag closes at 1%, and reads as of a time wait until then.
    simulation.run_for(600 * SECOND).unwrap();
    simulation.run_scripts(0..1, |_| vec![read_hold(Consistency::AtTime(earlier_time))]).unwrap();
    let has_later_write = simulation.get_statistics().read_count > 0 && write_time <= earlier_time;
    assert!(!has_later_write, "{failing_kinds:?}: a time selects a write that started 3 s later; step_ms is {step_ms}");
    step_ms
}

fn check_restart_after_slow_leader(failing_kinds: &[&'static str]) {
    let step_ms = restart_after_slow_leader(failing_kinds);
    assert!(step_ms <= 2000, "{failing_kinds:?}: log time steps by {step_ms} ms");
}

#[test]
fn restart_of_an_idle_slow_leader_without_the_lease_keeps_its_corrections() {
    let (mut simulation, rate) = WrongRate::start(3, NodeRole::Leader, -8);
    fail_requests(&mut simulation, &["PUT lease"]);
    rate.run_seconds(&mut simulation, 80);
    for node_index in simulation.list_nodes(NodeRole::Follower) {
        let kill = NodeFault::Kill { downtime: 5 * SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Node(node_index), kill));
    }
    simulation.inject_fault(Fault::Node(rate.target, NodeFault::Kill { downtime: SECOND, closes_sockets: true }));
    simulation.inject_fault(Fault::ReconnectStore);
    rate.run_seconds(&mut simulation, 10);
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms <= 2000, "log time lags by {lag_ms} ms");
}

#[test]
fn restart_after_a_slow_leader_that_cannot_read_the_lease_selects_no_later_write() {
    check_restart_after_slow_leader(&["GET lease"]);
}

#[test]
fn restart_after_a_slow_leader_that_cannot_write_the_lease_selects_no_later_write() {
    check_restart_after_slow_leader(&["PUT lease"]);
    check_restart_after_slow_leader(&["PUT lease", "GET lease"]);
}

#[test]
fn restart_after_a_slow_leader_without_any_get_selects_no_later_write() {
    check_restart_after_slow_leader(&["GET"]);
}

#[test]
fn restart_after_a_slow_leader_without_any_get_or_lease_renewal_selects_no_later_write() {
    check_restart_after_slow_leader(&["GET", "PUT lease"]);
}

#[test]
fn restart_after_a_slow_leader_without_any_stored_reading_selects_no_later_write() {
    restart_after_slow_leader(&["GET", "PUT lease", "PUT clock-reading"]);
}

fn restart_without_storing_lags(simulation: &mut Simulation) {
    fail_requests(simulation, &["PUT time-lags"]);
    simulation.run_for(10 * SECOND).unwrap();
    kill_all_nodes(simulation, SECOND);
    simulation.inject_fault(Fault::ReconnectStore);
}

/// Kills all nodes as soon as one has replaced the lease.
fn restart_after_lease_replacement(simulation: &mut Simulation) {
    let lease = simulation.get_bucket_mut().get_bytes("lease").cloned();
    let is_replaced = (0..10_000).any(|_| {
        simulation.run_for(SECOND / 1000).unwrap();
        simulation.get_bucket_mut().get_bytes("lease") != lease.as_ref()
    });
    assert!(is_replaced && simulation.get_bucket_mut().get_bytes("time-lags").is_some());
    kill_all_nodes(simulation, SECOND);
    simulation.inject_fault(Fault::ReconnectStore);
}

#[test]
fn second_restart_after_the_lease_is_replaced_selects_no_later_write() {
    let failing_kinds = ["GET", "PUT lease", "PUT clock-reading"];
    restart_after_slow_leader_with(Scenario::new_healthy(0, 3), &failing_kinds, restart_after_lease_replacement);
}

/// The first new leader has the period only in memory.
#[test]
#[should_panic(expected = "a time selects a write")]
fn known_issue_second_restart_before_an_unrecorded_period_is_stored_selects_a_later_write() {
    let failing_kinds = ["GET", "PUT lease", "PUT clock-reading"];
    restart_after_slow_leader_with(Scenario::new_healthy(0, 3), &failing_kinds, restart_without_storing_lags);
}

fn restart_after_slow_zonal_leader(on_downtime: fn(&mut Simulation)) {
    let scenario = Scenario::new_healthy(0, 3).with_zonal_policy(crate::zonal::create_policy(3));
    restart_after_slow_leader_with(scenario, &["PUT lease", "PUT clock-reading", "PUT log"], on_downtime);
}

#[test]
fn second_restart_selects_no_later_write_that_only_zonal_buckets_had() {
    restart_after_slow_zonal_leader(restart_after_lease_replacement);
    restart_after_slow_zonal_leader(|simulation| {
        let delay = NodeFault::DelayRequests { kind: "GET zones", delay: SECOND / 2, percentage: 100 };
        simulation.inject_fault(Fault::Node(Target::AllNodes, delay));
        restart_after_lease_replacement(simulation);
    });
}

/// A renewal of release 0.3.0 leaves the same object.
fn store_lease_again(simulation: &mut Simulation) {
    let (time, bucket) = (get_true_timestamp(simulation.get_time()), simulation.get_bucket_mut());
    let bytes = bucket.get_bytes("lease").unwrap().clone();
    bucket.apply_command(Command::Put { path: "lease".into(), bytes, condition: PutCondition::Overwrite }, time);
}

#[test]
fn restart_after_a_slow_leader_whose_last_lease_lands_late_selects_no_later_write() {
    let failing_kinds = ["GET", "PUT lease", "PUT clock-reading"];
    restart_after_slow_leader_with(Scenario::new_healthy(0, 3), &failing_kinds, store_lease_again);
}

/// Only the modification times of regional slots are checked.
#[test]
#[should_panic(expected = "a time selects a write")]
fn known_issue_slow_zonal_leader_with_a_repeated_reading_selects_a_later_write() {
    restart_after_slow_zonal_leader(store_lease_again);
}

/// The lease holds only an extrapolated time of the store.
#[test]
fn restart_after_a_busy_slow_single_node_without_any_get_selects_no_later_write() {
    let mut scenario = Scenario::new_healthy(0, 1);
    scenario.nodes[0].retention.default_ms = 3_600_000;
    let (mut simulation, rate) = WrongRate::start_scenario(scenario, NodeRole::Leader, -8);
    fail_requests(&mut simulation, &["GET"]);
    for _ in 0..70 {
        rate.run_seconds(&mut simulation, 1);
        measure_lag_ms(&mut simulation);
    }
    let earlier_time = get_true_timestamp(simulation.get_time()).add_offset_ms(-3000);
    assert!(measure_lag_ms(&mut simulation) > 3000);
    simulation.inject_fault(Fault::Node(rate.target, NodeFault::SetWallClockOffset { offset_ms: 0 }));
    kill_all_nodes(&mut simulation, SECOND);
    simulation.inject_fault(Fault::ReconnectStore);
    simulation.inject_fault(Fault::Node(rate.target, NodeFault::SetClockRate { rate_ppm: 1_000_000 }));
    simulation.run_for(600 * SECOND).unwrap();
    simulation.run_scripts(0..1, |_| vec![read_hold(Consistency::AtTime(earlier_time))]).unwrap();
    assert_eq!(simulation.get_statistics().read_count, 0, "a time selects a write that started 3 s later");
}

/// No reading follows the only slot that shows the lag.
#[test]
#[should_panic(expected = "a time selects a write")]
fn known_issue_restart_at_the_first_write_of_a_slow_single_node_without_any_get_selects_a_later_write() {
    restart_after_slow_leader_with(Scenario::new_healthy(0, 1), &["GET"], |_| {});
}

/// A leader of release 0.3.0 with right clocks leaves the same lease.
#[test]
#[should_panic(expected = "a time selects a write")]
fn known_issue_slow_single_node_without_any_get_or_clock_reading_selects_a_later_write() {
    restart_after_slow_leader_with(Scenario::new_healthy(0, 1), &["GET", "PUT clock-reading"], |_| {});
}

/// With right clocks, a last slot whose PUT has landed late leaves the same objects.
#[test]
#[should_panic(expected = "log time steps")]
fn known_issue_restart_after_a_slow_leader_without_any_stored_reading_expires_rows_early() {
    check_restart_after_slow_leader(&["GET", "PUT lease", "PUT clock-reading"]);
}

#[test]
fn vote_of_a_fast_follower_in_the_lease_does_not_shorten_the_downtime() {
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

/// A fast machine gives the same readings.
#[test]
#[should_panic(expected = "lag_ms is")]
fn known_issue_single_node_takes_a_backward_step_of_the_store_clock_during_a_pause_for_drift() {
    let mut simulation = Simulation::new(Scenario::new_healthy(1, 1));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(10 * SECOND).unwrap();
    simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -2900 });
    simulation.run_for(180 * SECOND).unwrap();
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms <= 2000, "lag_ms is {lag_ms}");
}

/// The node counts the downtime before it has a follower. A store with a fast clock gives the same readings.
#[test]
#[should_panic(expected = "lag_ms is")]
fn known_issue_slow_machine_that_starts_first_counts_too_little_downtime() {
    check_short_terms(3, -8, 8, 60);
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
#[should_panic(expected = "log time drifts")]
fn known_issue_single_node_with_a_slow_clock_expires_rows_late() {
    check_wrong_clock_rate(1, NodeRole::Leader, -8);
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
#[should_panic(expected = "log time lags")]
fn known_issue_restart_on_the_same_machine_misses_a_backward_step_below_an_eighth_of_the_downtime() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 1));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(30 * SECOND).unwrap();
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -10_000 });
    kill_all_nodes(&mut simulation, 100 * SECOND);
    simulation.run_for(6 * SECOND).unwrap();
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms <= 2000, "log time lags by {lag_ms} ms");
}

/// Each node decides alone, and cannot tell this from a forward step of its own wall clock.
#[test]
#[should_panic(expected = "log time lags")]
fn known_issue_reboot_of_all_machines_misses_a_backward_step_of_the_store_clock() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(30 * SECOND).unwrap();
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -15_000 });
    reboot_all_machines(&mut simulation, 20 * SECOND);
    simulation.run_for(6 * SECOND).unwrap();
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms <= 2000, "log time lags by {lag_ms} ms");
}

#[test]
fn time_within_a_closed_lag_is_refused_and_other_times_are_not() {
    for node_count in [1, 3] {
        let mut scenario = Scenario::new_healthy(0, node_count);
        scenario.nodes.iter_mut().for_each(|node| node.retention.default_ms = 3_600_000);
        let mut simulation = Simulation::new(scenario);
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        let earlier_time = get_true_timestamp(simulation.get_time());
        simulation.run_for(30 * SECOND).unwrap();
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -6000 });
        reboot_all_machines(&mut simulation, 20 * SECOND);
        simulation.run_for(6 * SECOND).unwrap();
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: 0 });
        let lagging_time = get_true_timestamp(simulation.get_time());
        simulation.run_for(3 * SECOND).unwrap();
        simulation.run_scripts(0..1, |_| vec![create_hold(3_600_000)]).unwrap();
        assert!(simulation.get_oracle().get_log_time() < lagging_time);
        // The lag closes at 1%, and its recorded range ends `LAG_MARGIN` after the last sample that showed it.
        simulation.run_for(900 * SECOND).unwrap();
        let later_time = get_true_timestamp(simulation.get_time());
        kill_all_nodes(&mut simulation, SECOND);
        simulation.run_for(6 * SECOND).unwrap();
        let read_counts = [lagging_time, earlier_time, later_time].map(|time| {
            simulation.run_scripts(0..1, |_| vec![read_hold(Consistency::AtTime(time))]).unwrap();
            simulation.get_statistics().read_count
        });
        assert_eq!(read_counts, [0, 1, 2], "{node_count} nodes");
    }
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
fn an_idle_leader_advances_the_log_past_the_time_of_an_as_of_read() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    for (node_index, lead_ms) in (0..3).flat_map(|node_index| [-1000, 0, 2000].map(|lead_ms| (node_index, lead_ms))) {
        simulation.run_for(3 * SECOND).unwrap();
        let time: Timestamp = get_true_timestamp(simulation.get_time()).add_offset_ms(lead_ms);
        let position = simulation.get_oracle().get_position();
        simulation.run_scripts([node_index], |_| vec![read_hold(Consistency::AtTime(time))]).unwrap();
        assert!(simulation.get_oracle().get_log_time() > time);
        assert_eq!(simulation.get_oracle().get_position(), position.next(), "one entry suffices");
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

#[test]
fn partitioned_nodes_keep_one_leader_after_a_backward_step_of_the_store_clock() {
    for seed in 0..10 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 2));
        simulation.set_put_latency([8, 80][seed as usize % 2]);
        simulation.run_scripts(0..2, |_| create_schema()).unwrap();
        simulation.run_for(SECOND).unwrap();
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -DAY_MS });
        let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        simulation.inject_fault(Fault::Node(Target::Followers, NodeFault::BlockPathTo(leader_index)));
        // The follower takes over for this write.
        simulation.run_scripts([1 - leader_index], |_| vec![create_hold(3_600_000)]).unwrap();
        simulation.run_for(20 * SECOND).unwrap();
        let epoch_count = simulation.get_statistics().epoch_count;
        assert!(epoch_count <= 2, "seed {seed}: epoch_count is {epoch_count}");
        simulation.run_to_end().unwrap();
    }
}
