//! Segments: which writes take them, their writer's failures at each step, and their deletion.

use std::time::Duration;

use slotdb_client::Request;
use slotdb_cluster::SegmentPolicy;
use slotdb_format::model::{Consistency, KeyRange, Operation, Route};
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_format::segment::SEGMENT_DIRECTORY;
use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::{CheckResult, Property, Statistics};
use slotdb_sim::process::{ClientSettings, CommandKind, Interruption, Trigger};
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{
    ORDERS, Workload, create_order, create_padded_seat, create_read, create_scan, create_schema,
};

use crate::planted_bugs::assert_caught;

/// Three nodes with the tables, of which the result has the leader's index.
fn start_cluster(seed: u64, policy: SegmentPolicy) -> CheckResult<(Simulation, usize)> {
    start_scenario(Scenario::new_healthy(seed, 3), policy)
}

fn start_scenario(mut scenario: Scenario, policy: SegmentPolicy) -> CheckResult<(Simulation, usize)> {
    for node in &mut scenario.nodes {
        (node.tuning.segment_policy, node.tuning.layer_age) = (Some(policy), Duration::from_millis(500));
    }
    let mut simulation = Simulation::new(scenario);
    // Its rows would be counted as references.
    let has_no_row =
        |request: &Request| !matches!(request, Request::Write { operation: Operation::Transaction(_), .. });
    simulation.run_scripts(0..3, |_| create_schema().into_iter().filter(has_no_row).collect())?;
    simulation.run_for(Duration::from_secs(2))?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    Ok((simulation, leader_index))
}

fn count_segments(simulation: &mut Simulation) -> usize {
    simulation.get_bucket_mut().list_objects(SEGMENT_DIRECTORY, None).len()
}

/// The client knows every node, and first sends to `node_index`.
fn start_order(simulation: &mut Simulation, node_index: usize) {
    let node_indexes = (0..3).map(|offset| (node_index + offset) % 3).collect();
    let settings = ClientSettings { node_indexes, ..ClientSettings::new_pinned(node_index) };
    simulation.add_client(settings, Workload::new_scripted(vec![create_order(1, 0, Route::Log)]));
}

#[test]
fn light_load_writes_no_segment_but_a_value_above_the_burst_does() -> CheckResult {
    let (mut simulation, _) = start_cluster(0, SegmentPolicy::default())?;
    simulation.run_scripts(0..3, |_| vec![create_padded_seat(4000); 20])?;
    assert_eq!(simulation.get_statistics().segment_count, 0);
    simulation.run_scripts(0..3, |_| vec![create_padded_seat(900_000)])?;
    assert_eq!(simulation.get_statistics().reference_count, 3);
    simulation.run_to_end().map(drop)
}

#[test]
fn write_survives_an_interruption_of_its_node_at_the_put() -> CheckResult {
    for interruption in [Interruption::PauseBefore, Interruption::PauseAfter, Interruption::Kill] {
        for (offset, duration_ms) in [(0, 300), (1, 300), (0, 12_000), (1, 12_000)] {
            let (mut simulation, leader_index) = start_cluster(offset as u64, SegmentPolicy::EVERY_VALUE)?;
            let duration = Duration::from_millis(duration_ms);
            simulation.inject_fault(Fault::Arm(Trigger { kind: CommandKind::PutSegment, interruption, duration }));
            start_order(&mut simulation, (leader_index + offset) % 3);
            simulation.run_for(duration + Duration::from_secs(3))?;
            assert_eq!(simulation.get_statistics().reference_count, 1, "{interruption:?} for {duration:?}");
            simulation.run_to_end()?;
        }
    }
    Ok(())
}

/// The delays cover the PUT, the forward, the slot and the verdict.
#[test]
fn write_survives_a_failure_of_its_node_or_the_leader_at_any_time() -> CheckResult {
    let duration = Duration::from_secs(2);
    for fault in [NodeFault::Kill { downtime: duration, closes_sockets: true }, NodeFault::Pause(duration)] {
        for (delay_ms, offset) in (0..240).step_by(15).flat_map(|delay_ms| [(delay_ms, 0), (delay_ms, 1)]) {
            let policy = SegmentPolicy { lifetime_ms: 1000, ..SegmentPolicy::EVERY_VALUE };
            let (mut simulation, leader_index) = start_cluster(delay_ms, policy)?;
            start_order(&mut simulation, (leader_index + 1) % 3);
            simulation.run_for(Duration::from_millis(delay_ms))?;
            simulation.inject_fault(Fault::Node(Target::Node((leader_index + offset) % 3), fault));
            simulation.run_for(3 * duration)?;
            assert_eq!(simulation.get_statistics().reference_count, 1, "{fault:?} after {delay_ms} ms");
            simulation.run_to_end()?;
        }
    }
    Ok(())
}

#[test]
fn expired_segment_is_written_again() -> CheckResult {
    let (mut simulation, leader_index) =
        start_cluster(0, SegmentPolicy { lifetime_ms: 500, ..SegmentPolicy::EVERY_VALUE })?;
    let (interruption, duration) = (Interruption::PauseAfter, Duration::from_secs(1));
    simulation.inject_fault(Fault::Arm(Trigger { kind: CommandKind::PutSegment, interruption, duration }));
    simulation.run_scripts([(leader_index + 1) % 3], |_| vec![create_order(1, 0, Route::Log)])?;
    let statistics = simulation.get_statistics();
    assert!(statistics.segment_count >= 2 && statistics.reference_count == 1, "{statistics:?}");
    simulation.run_to_end().map(drop)
}

#[test]
fn write_that_outlasts_each_of_its_segments_commits_inline() -> CheckResult {
    let (mut simulation, leader_index) =
        start_cluster(0, SegmentPolicy { lifetime_ms: 100, ..SegmentPolicy::EVERY_VALUE })?;
    let delay = NodeFault::DelayRequests { kind: "PUT segments", delay: Duration::from_millis(100), percentage: 100 };
    simulation.inject_fault(Fault::Node(Target::AllNodes, delay));
    assert!(simulation.measure_write((leader_index + 1) % 3)? < Duration::from_secs(2));
    assert_eq!(simulation.get_statistics().reference_count, 0);
    simulation.run_to_end().map(drop)
}

#[test]
fn node_that_cannot_write_segments_sends_its_values_inline() -> CheckResult {
    let (mut simulation, _) = start_cluster(0, SegmentPolicy::EVERY_VALUE)?;
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT segments")));
    let committed_count = simulation.get_statistics().committed_count;
    simulation.run_scripts(0..3, |node_index| vec![create_order(node_index as i64, 0, Route::Log)])?;
    let statistics = simulation.get_statistics();
    assert_eq!((statistics.committed_count - committed_count, statistics.segment_count), (3, 0));
    simulation.run_to_end().map(drop)
}

#[test]
fn fresh_value_is_read_from_its_writer() -> CheckResult {
    let (mut simulation, _) = start_cluster(0, SegmentPolicy::EVERY_VALUE)?;
    for kind in ["GET segments", "PUT tables"] {
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests(kind)));
    }
    simulation.run_scripts(0..3, |node_index| vec![create_order(node_index as i64, 0, Route::Log)])?;
    let read_count = simulation.get_statistics().read_count;
    let scan = create_read(create_scan(ORDERS, None, KeyRange::all()), Consistency::Strong);
    simulation.run_scripts(0..3, |_| vec![scan.clone()])?;
    let statistics = simulation.get_statistics();
    assert_eq!((statistics.reference_count, statistics.read_count - read_count), (3, 3));
    simulation.run_to_end().map(drop)
}

#[test]
fn writes_wait_while_too_many_values_lack_a_checkpoint_and_inline_ones_pass_them() -> CheckResult {
    let mut scenario = Scenario::new_healthy(0, 3);
    scenario.nodes.iter_mut().for_each(|node| node.tuning.max_memory_state_bytes = 5_000_000);
    let (mut simulation, _) =
        start_scenario(scenario, SegmentPolicy { inline_bytes_per_second: 0, ..Default::default() })?;
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT tables")));
    simulation.add_client(ClientSettings::new_pinned(0), Workload::new_scripted(vec![create_padded_seat(900_000); 10]));
    simulation.run_for(Duration::from_secs(3))?;
    let Statistics { reference_count, committed_count, .. } = simulation.get_statistics();
    assert_eq!(reference_count, 6, "the sixth passes the limit of 5 MB");
    simulation.run_scripts(0..1, |_| vec![create_order(1, 0, Route::Log)])?;
    assert_eq!(simulation.get_statistics().committed_count, committed_count + 1);
    simulation.inject_fault(Fault::ReconnectStore);
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(simulation.get_statistics().reference_count, 10);
    simulation.run_to_end().map(drop)
}

#[test]
fn idle_cluster_deletes_every_segment() -> CheckResult {
    let (mut simulation, leader_index) = start_cluster(0, SegmentPolicy::EVERY_VALUE)?;
    simulation.run_scripts(0..3, |node_index| vec![create_order(node_index as i64 + 10, 0, Route::Log)])?;
    // Nothing references this one.
    let (interruption, duration) = (Interruption::Kill, Duration::from_secs(1));
    simulation.inject_fault(Fault::Arm(Trigger { kind: CommandKind::PutSegment, interruption, duration }));
    start_order(&mut simulation, (leader_index + 1) % 3);
    simulation.run_for(Duration::from_secs(2))?;
    assert!(count_segments(&mut simulation) >= 5);
    simulation.run_for(Duration::from_secs(400))?;
    assert_eq!(count_segments(&mut simulation), 0);
    simulation.run_to_end().map(drop)
}

fn run_random_faults(seed: u64) -> CheckResult<RunReport> {
    run_scenario(Scenario::new_regional(seed).add_segments())
}

/// Checkpoints are so frequent that every other step of the purge ends before the segments expire.
fn run_purge(seed: u64) -> CheckResult<RunReport> {
    let (mut simulation, _) = start_cluster(seed, SegmentPolicy::EVERY_VALUE)?;
    let purge = Request::Write { operation: Operation::Purge { position: None }, route: Route::Log };
    simulation.run_scripts(0..1, |_| vec![create_order(0, 0, Route::Log), purge.clone()])?;
    for order_id in 1..150 {
        simulation.run_scripts(0..1, |_| vec![create_order(order_id, 0, Route::Log)])?;
    }
    assert_eq!(simulation.get_statistics().finished_purge_count, 1);
    simulation.run_to_end()
}

#[test]
fn reference_before_its_put_is_caught() {
    assert_caught(PlantedBug::ForwardBeforeSegmentPut, run_random_faults, Property::Durability);
}

#[test]
fn segment_that_is_collected_before_its_expiry_is_caught() {
    assert_caught(PlantedBug::CollectUnexpiredSegments, run_random_faults, Property::Durability);
}

#[test]
fn segment_that_is_collected_above_the_floor_is_caught() {
    assert_caught(PlantedBug::CollectSegmentsAboveFloor, run_random_faults, Property::Durability);
}

#[test]
fn purge_that_leaves_a_segment_is_caught() {
    assert_caught(PlantedBug::FinishPurgeBeforeSegments, run_purge, Property::Erasure);
}
