//! Steps of one clock, and suspensions, while a leader runs.

use slotdb_sim::process::ClientSettings;
use slotdb_sim::workload::Workload;

use super::*;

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
                        false => simulation.run_for(62 * SECOND).unwrap(),
                    }
                    simulation.run_scripts(0..node_count, |_| vec![read_hold(Consistency::Strong)]).unwrap();
                }
            }
            simulation.run_to_end().unwrap();
        }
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

/// A fast machine gives the same readings.
#[test]
fn single_node_expires_rows_late_after_a_backward_step_of_the_store_clock_during_a_pause() {
    let mut simulation = Simulation::new(Scenario::new_healthy(1, 1));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(10 * SECOND).unwrap();
    simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -2900 });
    simulation.run_for(180 * SECOND).unwrap();
    assert_late_and_refused(&mut simulation, 2900);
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

fn suspend_all_machines(simulation: &mut Simulation, duration: Duration, stops_monotonic_clock: bool) {
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Suspend { duration, stops_monotonic_clock }));
}

/// The write is sent just before the machines resume, and their GETs fail, so only a commit shows the store's clock.
#[test]
pub fn ttl_starts_at_the_true_time_after_a_suspension() {
    for (seed, node_count) in (0..10).zip([1, 3].into_iter().cycle()) {
        for (stops_monotonic_clock, failing_kinds) in [(false, &[][..]), (true, &[]), (true, &["GET", "PUT lease"])] {
            let mut simulation = Simulation::new(Scenario::new_healthy(seed, node_count));
            simulation.run_scripts(0..1, |_| create_schema()).unwrap();
            simulation.run_for(3 * SECOND).unwrap();
            fail_requests(&mut simulation, failing_kinds);
            suspend_all_machines(&mut simulation, 35 * SECOND, stops_monotonic_clock);
            simulation.run_for(35 * SECOND - SECOND / 100).unwrap();
            let lag_ms = measure_lag_ms(&mut simulation);
            assert!(lag_ms <= 100, "seed {seed}, {stops_monotonic_clock}, {failing_kinds:?}: lag_ms is {lag_ms}");
            simulation.inject_fault(Fault::ReconnectStore);
            let time = get_true_timestamp(simulation.get_time()).add_offset_ms(-1000);
            assert!(is_time_accepted(&mut simulation, time), "seed {seed}");
        }
    }
}

#[test]
fn constant_skew_adds_no_entries_to_an_idle_log() {
    for (node_count, offset_ms) in
        [1, 3].into_iter().flat_map(|count| [0, 300, -300, 550, -900, 1900, -1900].map(|ms| (count, ms)))
    {
        let mut simulation = Simulation::new(Scenario::new_healthy(0, node_count));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms });
        simulation.run_for(100 * SECOND).unwrap();
        let position = simulation.get_oracle().get_position();
        simulation.run_for(100 * SECOND).unwrap();
        let entry_count = simulation.get_oracle().get_position().0 - position.0;
        assert!(entry_count <= 1, "{node_count} nodes, offset_ms is {offset_ms}: entry_count is {entry_count}");
    }
}

#[test]
pub fn wall_clock_that_steps_back_does_not_stop_expiry() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 1));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SetWallClockOffset { offset_ms: -30_000 }));
    simulation.run_for(10 * SECOND).unwrap();
    let lag_ms = measure_lag_ms(&mut simulation);
    assert!(lag_ms.abs() <= 100, "lag_ms is {lag_ms}");
}

/// The follower's clock is the median.
#[test]
fn constant_skews_of_two_machines_add_no_entries_to_an_idle_log() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 2));
    simulation.run_scripts(0..2, |_| create_schema()).unwrap();
    for (target, offset_ms) in [(Target::Leaders, -1800), (Target::Followers, -760)] {
        simulation.inject_fault(Fault::Node(target, NodeFault::SetWallClockOffset { offset_ms }));
    }
    simulation.run_for(100 * SECOND).unwrap();
    let position = simulation.get_oracle().get_position();
    simulation.run_for(100 * SECOND).unwrap();
    let entry_count = simulation.get_oracle().get_position().0 - position.0;
    assert!(entry_count <= 1, "entry_count is {entry_count}");
}

/// A client's read arrives as the follower resumes, before any message that could show the pause. The client starts at
/// that moment, or `is_connected` from before the pause.
fn read_after_hidden_pause(pause: Duration, is_connected: bool, reports_clock: bool) {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    simulation.run_for(3 * SECOND).unwrap();
    let [leader_index, follower_index] =
        [NodeRole::Leader, NodeRole::Follower].map(|role| simulation.list_nodes(role)[0]);
    let add_reader = |simulation: &mut Simulation| {
        let settings = ClientSettings { reports_clock, ..ClientSettings::new_pinned(follower_index) };
        simulation.add_client(settings, Workload::new_scripted(vec![read_hold(Consistency::Local); 2000]));
    };
    if is_connected {
        add_reader(&mut simulation);
        simulation.run_for(SECOND / 2).unwrap();
    }
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    for fault in [partition, NodeFault::Suspend { duration: pause, stops_monotonic_clock: true }] {
        simulation.inject_fault(Fault::Node(Target::Node(follower_index), fault));
    }
    let resumed_at = simulation.get_time() + pause;
    simulation.measure_write(leader_index).unwrap();
    simulation.run_for(resumed_at - simulation.get_time()).unwrap();
    if !is_connected {
        add_reader(&mut simulation);
    }
    let read_count = simulation.get_statistics().read_count;
    simulation.run_for(3 * SECOND).unwrap();
    assert!(simulation.get_statistics().read_count > read_count + 1, "the follower serves no read after the pause");
}

#[test]
fn hidden_pause_serves_no_local_read_beyond_its_staleness_bound() {
    for (pause, is_connected) in [(5 * SECOND, false), (5 * SECOND, true), (SECOND * 2 / 3, true)] {
        read_after_hidden_pause(pause, is_connected, true);
    }
}

#[test]
#[should_panic(expected = "Freshness")]
fn known_issue_hidden_pause_serves_a_local_read_to_a_caller_without_a_clock() {
    read_after_hidden_pause(SECOND * 2 / 3, true, false);
}

/// Cuts the leader and one follower off from the store and the others, and hides a pause of the leader, while a client
/// reads on that follower. `follower_pause` is how much later a hidden pause of the follower starts, and its duration.
fn read_beside_paused_leader(seed: u64, pause: Duration, follower_pause: Option<(Duration, Duration)>) {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 4));
    simulation.run_scripts(0..4, |_| create_schema()).unwrap();
    simulation.run_for(3 * SECOND).unwrap();
    let (leader_index, followers) =
        (simulation.list_nodes(NodeRole::Leader)[0], simulation.list_nodes(NodeRole::Follower));
    let script = vec![read_hold(Consistency::Local); 2000];
    simulation.add_client(ClientSettings::new_pinned(followers[0]), Workload::new_scripted(script));
    simulation.run_for(SECOND / 2).unwrap();
    for index in [leader_index, followers[0]] {
        simulation.inject_fault(Fault::Node(Target::Node(index), NodeFault::DisconnectStore));
        for (source, destination) in followers[1..].iter().flat_map(|other| [(index, *other), (*other, index)]) {
            simulation.inject_fault(Fault::Node(Target::Node(source), NodeFault::BlockPathTo(destination)));
        }
    }
    let create_pause = |index, duration| {
        Fault::Node(Target::Node(index), NodeFault::Suspend { duration, stops_monotonic_clock: true })
    };
    simulation.inject_fault(create_pause(leader_index, pause));
    if let Some((delay, duration)) = follower_pause {
        simulation.run_for(delay).unwrap();
        simulation.inject_fault(create_pause(followers[0], duration));
    }
    assert!(simulation.measure_write(followers[1]).unwrap() < pause - SECOND / 2);
    simulation.run_for(pause + 2 * SECOND).unwrap();
}

/// Only the follower's pings show the pause.
#[test]
fn follower_takes_no_old_proof_from_a_leader_whose_pause_was_hidden() {
    for pause in [2 * SECOND, 6 * SECOND] {
        read_beside_paused_leader(0, pause, None);
    }
}

/// Only the client's clock shows the pause.
#[test]
fn follower_that_was_paused_with_its_leader_takes_no_old_proof() {
    for seed in 0..8 {
        for (delay_ms, duration_ms) in [(0, 1960), (0, 2000), (5, 1985)] {
            let follower_pause = (Duration::from_millis(delay_ms), Duration::from_millis(duration_ms));
            read_beside_paused_leader(seed, 2 * SECOND, Some(follower_pause));
        }
    }
}

/// A write is in flight for good, and the barrier of a new connection names it.
#[test]
fn new_connection_reads_while_puts_fail() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    let position = simulation.get_oracle().get_position();
    fail_requests(&mut simulation, &["PUT"]);
    simulation.add_client(ClientSettings::new_pinned(0), Workload::new_single(create_hold(60_000)));
    simulation.run_for(SECOND / 10).unwrap();
    for consistency in [Consistency::Stale, Consistency::AtPosition(position)] {
        let (started_at, read_count) = (simulation.get_time(), simulation.get_statistics().read_count);
        simulation.run_scripts(0..3, |_| vec![read_hold(consistency)]).unwrap();
        assert_eq!(simulation.get_statistics().read_count, read_count + 3, "{consistency:?}");
        assert!(simulation.get_time() - started_at < SECOND / 2, "{consistency:?}");
    }
}
