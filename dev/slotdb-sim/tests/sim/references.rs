//! References in the sequencer and in reads: each planted bug is caught, and a read outlives the segment of its row.

use std::time::Duration;

use slotdb_cluster::SegmentPolicy;
use slotdb_format::ids::Position;
use slotdb_format::model::{Consistency, KeyRange, Query, Route};
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{ORDERS, create_order, create_read, create_scan, create_schema, create_watch};

use crate::planted_bugs::assert_caught;

fn run_random_faults(seed: u64) -> CheckResult<RunReport> {
    run_scenario(Scenario::new_regional(seed).add_segments())
}

/// A follower opens each checkpoint 2 s late, and reads a row whose segment has been collected meanwhile.
fn run_late_checkpoint(seed: u64) -> CheckResult<RunReport> {
    let mut scenario = Scenario::new_healthy(seed, 3);
    for node in &mut scenario.nodes {
        node.tuning.segment_policy = Some(SegmentPolicy { lifetime_ms: 500, ..SegmentPolicy::EVERY_VALUE });
        node.tuning.layer_age = Duration::from_millis(200);
    }
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..3, |_| create_schema())?;
    simulation.run_for(Duration::from_secs(2))?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let reader_index = (leader_index + 1 + seed as usize % 2) % 3;
    let delay = NodeFault::DelayRequests { kind: "GET checkpoints", delay: Duration::from_secs(2), percentage: 100 };
    for fault in [NodeFault::ResetConnections, NodeFault::RefuseRequests, NodeFault::FailForwarding, delay] {
        simulation.inject_fault(Fault::Node(Target::Node(reader_index), fault));
    }
    simulation.run_scripts([leader_index], |_| vec![create_order(0, 0, Route::Log)])?;
    let position = simulation.get_oracle().get_position();
    simulation
        .run_scripts([leader_index], |_| (1..12).map(|order_id| create_order(order_id, 0, Route::Log)).collect())?;
    let get = Query::Get { keys: vec![(ORDERS.into(), 0.into())] };
    let reads = [
        create_read(get.clone(), Consistency::Local),
        create_read(get, Consistency::AtPosition(position)),
        create_read(create_scan(ORDERS, None, KeyRange::all()), Consistency::Strong),
        create_read(create_watch(ORDERS, KeyRange::all(), Position(position.0 - 1)), Consistency::Local),
    ];
    let read_count = simulation.get_statistics().read_count;
    simulation.run_scripts([reader_index], |_| vec![reads[seed as usize / 2 % reads.len()].clone()])?;
    assert_eq!(simulation.get_statistics().read_count, read_count + 1, "seed {seed}");
    simulation.run_to_end()
}

#[test]
fn read_that_misses_a_segment_is_answered_from_a_newer_checkpoint() -> CheckResult {
    (0..32).try_for_each(|seed| run_late_checkpoint(seed).map(drop))
}

#[test]
fn reference_to_an_expired_segment_is_caught() {
    assert_caught(PlantedBug::IgnoreSegmentExpiry, run_random_faults, Property::Durability);
}

#[test]
fn copied_reference_is_caught() {
    assert_caught(PlantedBug::CopyReference, run_random_faults, Property::Durability);
}

#[test]
fn conflict_without_its_value_is_caught() {
    assert_caught(PlantedBug::ReferenceInConflict, run_random_faults, Property::SnapshotRead);
}

#[test]
fn comparison_of_references_is_caught() {
    assert_caught(PlantedBug::CompareReferences, run_random_faults, Property::VerdictAgreement);
}

#[test]
fn stale_index_keys_are_caught() {
    assert_caught(PlantedBug::TrustStaleIndexKeys, run_random_faults, Property::SnapshotRead);
}

#[test]
fn missing_segment_that_is_taken_for_an_absent_row_is_caught() {
    assert_caught(PlantedBug::TreatMissAsAbsent, run_late_checkpoint, Property::SnapshotRead);
}
