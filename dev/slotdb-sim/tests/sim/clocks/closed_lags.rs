//! A lag stays refused after it has closed. At cluster version 4 that depends on the object `time-lags`.

use slotdb_format::cluster_version::ClusterVersion::{self, V4, V5};
use slotdb_format::legacy::clock::{LegacyClock, TIME_LAGS_PATH, convert_time_lags};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::workload::Workload;

use super::*;

const REQUEST_KINDS: [&str; 2] = ["GET time-lags", "PUT time-lags"];
/// A lag of 6 s closes at 1%.
const CLOSING_TIME: Duration = Duration::from_secs(900);

/// Nodes of the new release, on a database of release 0.4.0 that stays at `version`.
fn start_cluster(node_count: usize, version: ClusterVersion) -> Simulation {
    let mut scenario = Scenario::new_healthy(0, node_count);
    for node in &mut scenario.nodes {
        (node.tuning.max_cluster_version, node.retention.default_ms) = (V4, 3_600_000);
        if version == V4 {
            node.tuning.version_raise_delay = 3600 * SECOND;
        }
    }
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SetRelease(V5)));
    kill_all_nodes(&mut simulation, SECOND);
    simulation.run_for(30 * SECOND).unwrap();
    assert_eq!(simulation.get_cluster_version(0), Some(version));
    simulation
}

/// The store's clock loses 6 s during a downtime, and log time with it. It is still wrong afterwards.
fn start_lag(simulation: &mut Simulation) {
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -6000 });
    reboot_all_machines(simulation, 20 * SECOND);
    simulation.run_for(6 * SECOND).unwrap();
}

fn correct_store_clock(simulation: &mut Simulation) {
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: 0 });
}

/// Returns a real time that would select a write which started 3 s later.
fn write_within_lag(simulation: &mut Simulation) -> Timestamp {
    let lagging_time = get_true_timestamp(simulation.get_time());
    simulation.run_for(3 * SECOND).unwrap();
    simulation.run_scripts(0..1, |_| vec![create_hold(3_600_000)]).unwrap();
    assert!(simulation.get_oracle().get_log_time() < lagging_time);
    lagging_time
}

/// Restarts all nodes once the lag has closed.
fn assert_refused_after_restart(simulation: &mut Simulation, lagging_time: Timestamp) {
    simulation.run_for(CLOSING_TIME).unwrap();
    assert!(!is_time_accepted(simulation, lagging_time), "lagging_time is accepted before the restart");

    let (later_time, version) = (get_true_timestamp(simulation.get_time()), simulation.get_cluster_version(0));
    kill_all_nodes(simulation, SECOND);
    simulation.run_for(6 * SECOND).unwrap();
    assert_eq!(simulation.get_cluster_version(0), version);
    assert!(is_time_accepted(simulation, later_time), "later_time is refused");
    assert!(!is_time_accepted(simulation, lagging_time), "lagging_time selects a write that started 3 s later");
}

/// A single node cannot tell which clock is wrong, and it restarts while they differ.
fn assert_earlier_time_is_accepted_after_restart(version: ClusterVersion) {
    let mut simulation = start_cluster(1, version);
    let right_time = get_true_timestamp(simulation.get_time());
    simulation.run_for(10 * SECOND).unwrap();
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: DAY_MS });
    simulation.run_for(5 * SECOND).unwrap();
    kill_all_nodes(&mut simulation, SECOND);
    simulation.run_for(5 * SECOND).unwrap();
    assert!(is_time_accepted(&mut simulation, right_time), "a time from before the wrong clock is refused");
}

#[test]
fn time_before_a_wrong_clock_is_accepted_after_a_restart() {
    assert_earlier_time_is_accepted_after_restart(V5);
}

#[test]
#[should_panic(expected = "a time from before the wrong clock is refused")]
fn known_issue_time_before_a_wrong_clock_is_accepted_after_a_restart_at_version_4() {
    assert_earlier_time_is_accepted_after_restart(V4);
}

#[test]
fn lag_is_refused_after_a_restart_at_each_cluster_version() {
    for version in [V4, V5] {
        let mut simulation = start_cluster(3, version);
        start_lag(&mut simulation);
        correct_store_clock(&mut simulation);
        let lagging_time = write_within_lag(&mut simulation);
        assert_refused_after_restart(&mut simulation, lagging_time);
    }
}

#[test]
fn node_that_starts_after_a_lag_at_version_4_refuses_it() {
    let mut simulation = start_cluster(3, V4);
    start_lag(&mut simulation);
    correct_store_clock(&mut simulation);
    let lagging_time = write_within_lag(&mut simulation);
    simulation.run_for(CLOSING_TIME).unwrap();
    let (later_time, node_index) =
        (get_true_timestamp(simulation.get_time()), simulation.list_nodes(NodeRole::Follower)[0]);
    let restart = NodeFault::Kill { downtime: SECOND, closes_sockets: true };
    simulation.inject_fault(Fault::Node(Target::Node(node_index), restart));
    simulation.run_for(6 * SECOND).unwrap();
    let read_counts = [lagging_time, later_time].map(|time| {
        let read_count = simulation.get_statistics().read_count;
        let workload = Workload::new_scripted(vec![read_hold(Consistency::AtTime(time))]);
        simulation.add_client(ClientSettings::new_pinned(node_index), workload);
        simulation.run_for(3 * SECOND).unwrap();
        simulation.get_statistics().read_count - read_count
    });
    assert_eq!(read_counts, [0, 1]);
}

/// `restore --time` converts the same two objects. The tests of `slotdb-backup` cover the rest of it.
#[test]
fn bucket_alone_shows_a_lag_at_version_4_from_its_first_write() {
    let mut simulation = start_cluster(3, V4);
    start_lag(&mut simulation);
    correct_store_clock(&mut simulation);
    let lagging_time = write_within_lag(&mut simulation);
    for (duration, is_closed) in [(Duration::ZERO, false), (CLOSING_TIME, true)] {
        simulation.run_for(duration).unwrap();
        let present_time = get_true_timestamp(simulation.get_time());
        let bucket = simulation.get_bucket_mut();
        let lease = bucket.get_object("lease").filter(|_| is_closed).cloned();
        let time_lags = bucket.get_object(TIME_LAGS_PATH).map(convert_time_lags).unwrap_or_default();
        let log = LegacyClock { lease, time_lags, is_last_slot_late: false }.to_clock_log();
        assert_eq!([lagging_time, present_time].map(|time| log.check_read_time(time).is_ok()), [false, is_closed]);
    }
}

#[test]
fn lag_at_version_4_is_stored_through_slow_requests() {
    for kind in REQUEST_KINDS {
        let mut simulation = start_cluster(3, V4);
        start_lag(&mut simulation);
        let delay = NodeFault::DelayRequests { kind, delay: 3 * SECOND / 2, percentage: 100 };
        simulation.inject_fault(Fault::Node(Target::AllNodes, delay));
        correct_store_clock(&mut simulation);
        let lagging_time = write_within_lag(&mut simulation);
        assert_refused_after_restart(&mut simulation, lagging_time);
    }
}

#[test]
fn lagging_leader_is_elected_but_commits_no_write_until_its_lag_is_stored() {
    for kind in REQUEST_KINDS {
        let mut simulation = start_cluster(3, V4);
        fail_requests(&mut simulation, &[kind]);
        start_lag(&mut simulation);
        correct_store_clock(&mut simulation);
        simulation.run_for(3 * SECOND).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader).len(), 1, "{kind}");

        let write_count = simulation.get_statistics().committed_count;
        simulation.add_client(ClientSettings::new_pinned(0), Workload::new_scripted(vec![create_hold(3_600_000)]));
        simulation.run_for(5 * SECOND).unwrap();
        assert_eq!(simulation.get_statistics().committed_count, write_count, "{kind}");
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.run_for(2 * SECOND).unwrap();
        assert!(simulation.get_statistics().committed_count > write_count, "{kind}");
        let lagging_time = write_within_lag(&mut simulation);
        assert_refused_after_restart(&mut simulation, lagging_time);
    }
}

#[test]
fn leader_without_a_lag_needs_no_request_for_time_lags() {
    let mut simulation = start_cluster(3, V4);
    fail_requests(&mut simulation, &REQUEST_KINDS);
    kill_all_nodes(&mut simulation, SECOND);
    simulation.run_for(6 * SECOND).unwrap();
    assert!(measure_lag_ms(&mut simulation).abs() < 500);
}

/// One node cannot tell which clock is wrong, so it commits before the period is decided.
#[test]
fn lag_that_is_decided_after_its_writes_survives_failing_puts_and_a_restart() {
    let mut simulation = start_cluster(1, V4);
    fail_requests(&mut simulation, &["PUT time-lags"]);
    start_lag(&mut simulation);
    let lagging_time = write_within_lag(&mut simulation);
    correct_store_clock(&mut simulation);
    simulation.run_for(CLOSING_TIME).unwrap();
    kill_all_nodes(&mut simulation, SECOND);
    simulation.inject_fault(Fault::ReconnectStore);
    assert_refused_after_restart(&mut simulation, lagging_time);
}

#[test]
fn wrong_store_clock_without_a_lag_stores_no_invalid_time() {
    let mut simulation = start_cluster(1, V4);
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: DAY_MS });
    simulation.run_for(10 * SECOND).unwrap();
    let time = get_true_timestamp(simulation.get_time());
    simulation.run_for(3 * SECOND).unwrap();
    assert!(measure_lag_ms(&mut simulation).abs() < 500);
    correct_store_clock(&mut simulation);
    simulation.run_for(30 * SECOND).unwrap();
    kill_all_nodes(&mut simulation, SECOND);
    simulation.run_for(6 * SECOND).unwrap();
    assert!(is_time_accepted(&mut simulation, time));
}
