//! A time selects the right writes or is refused.

use slotdb_format::cluster_version::ClusterVersion;

use super::*;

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
    let first_version = scenario.nodes[0].tuning.max_cluster_version;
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
    // Without a record, nothing shows whether peers have corrected the slow leader.
    let is_unrecorded = first_version == ClusterVersion::V4;
    assert!(!is_unrecorded || simulation.get_statistics().read_count == 0, "a time without a reading is accepted");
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

fn restart_again(simulation: &mut Simulation) {
    simulation.run_for(10 * SECOND).unwrap();
    kill_all_nodes(simulation, SECOND);
}

/// Kills all nodes as soon as one has replaced the lease.
fn restart_after_lease_replacement(simulation: &mut Simulation) {
    let lease = simulation.get_bucket_mut().get_bytes("lease").cloned();
    let is_replaced = (0..10_000).any(|_| {
        simulation.run_for(SECOND / 1000).unwrap();
        simulation.get_bucket_mut().get_bytes("lease") != lease.as_ref()
    });
    assert!(is_replaced);
    kill_all_nodes(simulation, SECOND);
    simulation.inject_fault(Fault::ReconnectStore);
}

#[test]
fn second_restart_after_the_lease_is_replaced_selects_no_later_write() {
    let failing_kinds = ["GET", "PUT lease"];
    restart_after_slow_leader_with(Scenario::new_healthy(0, 3), &failing_kinds, restart_after_lease_replacement);
}

#[test]
fn second_restart_after_a_takeover_selects_no_later_write() {
    restart_after_slow_leader_with(Scenario::new_healthy(0, 3), &["GET", "PUT lease"], restart_again);
}

fn restart_after_slow_zonal_leader(on_downtime: fn(&mut Simulation)) {
    let scenario = Scenario::new_healthy(0, 3).with_zonal_policy(crate::zonal::create_policy(3));
    restart_after_slow_leader_with(scenario, &["PUT lease", "PUT log"], on_downtime);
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

fn create_scenario_at_version_4(node_count: usize) -> Scenario {
    let mut scenario = Scenario::new_healthy(0, node_count);
    scenario.nodes.iter_mut().for_each(|node| node.tuning.max_cluster_version = ClusterVersion::V4);
    scenario
}

/// Writes commit, and the nodes restart twice more, while `time-lags` cannot be written.
fn restart_without_time_lags(simulation: &mut Simulation) {
    fail_requests(simulation, &["PUT time-lags"]);
    for _ in 0..2 {
        simulation.run_for(8 * SECOND).unwrap();
        measure_lag_ms(simulation);
        restart_again(simulation);
    }
    simulation.inject_fault(Fault::ReconnectStore);
}

/// A follower that has never led takes over, while `time-lags` cannot be written.
fn replace_leader_without_time_lags(simulation: &mut Simulation) {
    fail_requests(simulation, &["PUT time-lags"]);
    simulation.run_for(8 * SECOND).unwrap();
    let kill = NodeFault::Kill { downtime: 11 * SECOND, closes_sockets: true };
    simulation.inject_fault(Fault::Node(Target::Leaders, kill));
    restart_again(simulation);
    simulation.inject_fault(Fault::ReconnectStore);
}

#[test]
fn period_without_a_reading_survives_further_restarts_at_version_4() {
    for on_downtime in [restart_without_time_lags, restart_after_lease_replacement, restart_again] {
        for node_count in [1, 3] {
            restart_after_slow_leader_with(create_scenario_at_version_4(node_count), &["PUT lease"], on_downtime);
        }
    }
}

#[test]
fn period_without_a_reading_survives_a_failover_at_version_4() {
    restart_after_slow_leader_with(create_scenario_at_version_4(3), &["PUT lease"], replace_leader_without_time_lags);
}

#[test]
fn period_that_only_zonal_buckets_had_survives_a_second_restart_at_version_4() {
    let scenario = create_scenario_at_version_4(3).with_zonal_policy(crate::zonal::create_policy(3));
    restart_after_slow_leader_with(scenario, &["PUT lease", "PUT log"], restart_after_lease_replacement);
}

#[test]
fn downtime_with_right_clocks_stays_valid_at_version_4() {
    for is_zonal in [false, true] {
        let mut scenario = create_scenario_at_version_4(3);
        scenario.nodes.iter_mut().for_each(|node| node.retention.default_ms = 3_600_000);
        if is_zonal {
            scenario = scenario.with_zonal_policy(crate::zonal::create_policy(3));
        }
        let mut simulation = Simulation::new(scenario);
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(5 * SECOND).unwrap();
        kill_all_nodes(&mut simulation, 60 * SECOND);
        let time = get_true_timestamp(simulation.get_time()).add_offset_ms(-30_000);
        simulation.run_scripts(0..3, |_| vec![create_hold(2000)]).unwrap();
        restart_again(&mut simulation);
        assert!(is_time_accepted(&mut simulation, time), "is_zonal is {is_zonal}");
    }
}

fn store_lease_again(simulation: &mut Simulation) {
    let (time, bucket) = (get_true_timestamp(simulation.get_time()), simulation.get_bucket_mut());
    let bytes = bucket.get_bytes("lease").unwrap().clone();
    bucket.apply_command(Command::Put { path: "lease".into(), bytes, condition: PutCondition::Overwrite }, time);
}

#[test]
fn restart_after_a_slow_leader_whose_last_lease_lands_late_selects_no_later_write() {
    let failing_kinds = ["GET", "PUT lease"];
    restart_after_slow_leader_with(Scenario::new_healthy(0, 3), &failing_kinds, store_lease_again);
}

#[test]
fn slow_zonal_leader_whose_last_lease_lands_late_selects_no_later_write() {
    restart_after_slow_zonal_leader(store_lease_again);
}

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

#[test]
pub fn restart_at_the_first_write_of_a_slow_single_node_without_any_get_selects_no_later_write() {
    for failing_kinds in [&["GET"][..], &["GET", "PUT lease"]] {
        let step_ms = restart_after_slow_leader_with(Scenario::new_healthy(0, 1), failing_kinds, |_| {});
        assert!(step_ms <= 2000, "{failing_kinds:?}: log time steps by {step_ms} ms");
    }
}

#[test]
pub fn time_within_a_closed_lag_is_refused_and_other_times_are_not() {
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
        // The lag closes at 1%.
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

/// The database is created while all clocks are 30 s ahead, and they are corrected one after the other.
#[test]
pub fn time_is_refused_while_log_time_is_ahead() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 1));
    let set_offsets = |simulation: &mut Simulation, offset_ms, interval| {
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms });
        simulation.run_for(interval).unwrap();
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SetWallClockOffset { offset_ms }));
    };
    set_offsets(&mut simulation, 30_000, Duration::ZERO);
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    set_offsets(&mut simulation, 0, 5 * SECOND);
    simulation.run_for(40 * SECOND).unwrap();
    assert!(measure_lag_ms(&mut simulation) < -25_000);
    let time = get_true_timestamp(simulation.get_time()).add_offset_ms(3000);
    assert!(!is_time_accepted(&mut simulation, time), "a time omits a write that was acknowledged 3 s earlier");
}

/// The leader commits for 40 s without renewing its lease, and its successor has never reached it.
#[test]
fn right_clocks_cause_no_refusal_after_a_detached_node_has_taken_over() {
    let mut scenario = Scenario::new_healthy(0, 2);
    scenario.nodes.iter_mut().for_each(|node| node.retention.default_ms = 3_600_000);
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT lease")));
    let times = Vec::from_iter((0..40).map(|_| {
        simulation.run_scripts([leader_index], |_| vec![create_hold(2000)]).unwrap();
        simulation.run_for(SECOND).unwrap();
        get_true_timestamp(simulation.get_time())
    }));
    assert_eq!(simulation.get_statistics().epoch_count, 1);
    simulation.inject_fault(Fault::ReconnectStore);
    for (index, downtime) in [(leader_index, 20 * SECOND), (1 - leader_index, SECOND)] {
        simulation.inject_fault(Fault::Node(Target::Node(index), NodeFault::Kill { downtime, closes_sockets: false }));
    }
    simulation.run_for(30 * SECOND).unwrap();
    assert!(times.into_iter().all(|time| is_time_accepted(&mut simulation, time)));
}

const CHECKPOINT_KINDS: [&str; 2] = ["PUT checkpoints", "PUT tables"];

/// The followers restart, and reach the leader before they have applied the period without a reading.
fn replace_leader_by_late_follower<const LOG_DELAY_MS: u64>(simulation: &mut Simulation) {
    fail_requests(simulation, &["PUT time-lags"]);
    fail_requests(simulation, &CHECKPOINT_KINDS);
    simulation.run_for(8 * SECOND).unwrap();
    for node_index in simulation.list_nodes(NodeRole::Follower) {
        let delay = Duration::from_millis(LOG_DELAY_MS);
        let delay = NodeFault::DelayRequests { kind: "GET log", delay, percentage: 100 };
        for fault in [delay, NodeFault::Kill { downtime: SECOND, closes_sockets: true }] {
            simulation.inject_fault(Fault::Node(Target::Node(node_index), fault));
        }
    }
    simulation.run_for(12 * SECOND).unwrap();
    let kill = NodeFault::Kill { downtime: 11 * SECOND, closes_sockets: true };
    simulation.inject_fault(Fault::Node(Target::Leaders, kill));
    restart_again(simulation);
    simulation.inject_fault(Fault::ReconnectStore);
}

fn check_late_follower(on_downtime: fn(&mut Simulation)) {
    check_late_follower_with_seed(0, on_downtime);
}

fn check_late_follower_with_seed(seed: u64, on_downtime: fn(&mut Simulation)) {
    let failing_kinds = ["PUT lease", CHECKPOINT_KINDS[0], CHECKPOINT_KINDS[1]];
    let mut scenario = Scenario { seed, ..create_scenario_at_version_4(3) };
    scenario.nodes.iter_mut().for_each(|node| node.tuning.version_raise_delay = 3600 * SECOND);
    restart_after_slow_leader_with(scenario, &failing_kinds, on_downtime);
}

#[test]
fn period_without_a_reading_survives_a_failover_to_a_late_follower_at_version_4() {
    check_late_follower(replace_leader_by_late_follower::<1000>);
}

#[test]
fn period_without_a_reading_survives_a_failover_to_a_restarted_follower_at_version_4() {
    check_late_follower(replace_leader_by_late_follower::<0>);
}

#[test]
fn period_without_a_reading_survives_a_failover_without_checkpoints_at_version_4() {
    check_late_follower(|simulation| {
        // Release 0.4.0 keeps no such period, and its links carry none.
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SetRelease(ClusterVersion::LATEST)));
        fail_requests(simulation, &CHECKPOINT_KINDS);
        replace_leader_without_time_lags(simulation);
    });
}

/// Whether a follower reaches the new leader before it has read the log depends on the seed.
#[test]
fn period_without_a_reading_survives_failovers_at_version_4_on_other_seeds() {
    let run_seed = |seed| {
        let on_downtime = [replace_leader_by_late_follower::<0>, replace_leader_by_late_follower::<1000>];
        check_late_follower_with_seed(seed, on_downtime[seed as usize % 2]);
    };
    crate::seed_runner::check_seeds(1..13, run_seed, |()| true);
}

#[test]
fn period_without_a_reading_survives_a_failover_over_the_links_of_each_release() {
    check_late_follower(|simulation| {
        fail_requests(simulation, &CHECKPOINT_KINDS);
        replace_leader_without_time_lags(simulation);
    });
    check_late_follower(|simulation| {
        // A change of release needs a restart.
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SetRelease(ClusterVersion::LATEST)));
        kill_all_nodes(simulation, SECOND);
        fail_requests(simulation, &CHECKPOINT_KINDS);
        replace_leader_without_time_lags(simulation);
    });
}

#[test]
fn node_without_its_peers_reads_as_of_a_recent_time_in_an_idle_database() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    let index = simulation.list_nodes(NodeRole::Follower)[1];
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    simulation.inject_fault(Fault::Node(Target::Node(index), partition));
    simulation.run_for(10 * SECOND).unwrap();
    let time = get_true_timestamp(simulation.get_time()).add_offset_ms(-1000);
    let read_count = simulation.get_statistics().read_count;
    let workload = slotdb_sim::workload::Workload::new_single(read_hold(Consistency::AtTime(time)));
    simulation.add_client(slotdb_sim::process::ClientSettings::new_pinned(index), workload);
    simulation.run_for(12 * SECOND).unwrap();
    assert!(simulation.get_statistics().read_count > read_count, "the cut-off node refuses a recent time");
}
