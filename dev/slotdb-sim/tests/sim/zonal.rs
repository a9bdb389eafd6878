//! Whole clusters on zonal buckets. The oracle catches the zonal bugs, and a loss past the failure assumptions.

use std::time::Duration;

use slotdb_format::model::Route;
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_log::ZonalPolicy;
use slotdb_sim::environment::ZONAL_BUCKET_IDS;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, ZoneFault, run_scenario};
use slotdb_sim::workload::{Workload, create_order, create_schema};

use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;

pub fn create_policy(write_quorum: u8) -> ZonalPolicy {
    let [first, second, third, _] = ZONAL_BUCKET_IDS;
    let mut policy = ZonalPolicy::new([first, second, third], 3).unwrap();
    policy.quorum.write_quorum = write_quorum;
    policy
}

fn run_zonal_faults(seed: u64) -> CheckResult<RunReport> {
    run_scenario(Scenario::new_regional(seed).add_zonal_buckets())
}

/// A write is acknowledged and not yet copied. Every node then dies, and `lost_count` buckets are emptied.
fn run_loss_of_buckets(lost_count: usize) -> CheckResult<RunReport> {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3).with_zonal_policy(create_policy(3)));
    simulation.run_scripts(0..3, |_| create_schema())?;
    simulation.run_for(2 * SECOND)?;
    let batch_count = simulation.get_statistics().quorum_three_batch_count;
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::DisconnectBucket(None)));
    simulation.run_scripts(0..1, |_| vec![create_order(1, 0, Route::Log)])?;
    assert!(simulation.get_statistics().quorum_three_batch_count > batch_count);
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Kill { downtime: SECOND, closes_sockets: true }));
    simulation.inject_fault(Fault::ReconnectStore);
    for bucket_id in &ZONAL_BUCKET_IDS[..lost_count] {
        simulation.inject_fault(Fault::Zone(*bucket_id, ZoneFault::RollBack));
    }
    simulation.inject_fault(Fault::Zone(ZONAL_BUCKET_IDS[2], ZoneFault::Disconnect));
    simulation.run_for(10 * SECOND)?;
    simulation.run_to_end()
}

#[test]
fn one_emptied_bucket_loses_nothing_and_two_lose_a_write() {
    assert!(run_loss_of_buckets(1).unwrap().statistics.uncopied_claim_count > 0);
    assert_eq!(run_loss_of_buckets(2).unwrap_err().property, Property::Durability);
}

#[test]
fn epoch_with_a_quorum_of_two_keeps_a_write_that_only_an_unreachable_bucket_has() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3).with_zonal_policy(create_policy(2)));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    simulation.run_for(2 * SECOND).unwrap();
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::DisconnectBucket(None)));
    simulation.inject_fault(Fault::Zone(ZONAL_BUCKET_IDS[2], ZoneFault::Disconnect));
    simulation.run_scripts(0..1, |_| vec![create_order(1, 0, Route::Log)]).unwrap();
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Kill { downtime: SECOND, closes_sockets: true }));
    simulation.run_for(SECOND / 2).unwrap();
    simulation.inject_fault(Fault::ReconnectStore);
    simulation.inject_fault(Fault::Zone(ZONAL_BUCKET_IDS[0], ZoneFault::RollBack));
    simulation.inject_fault(Fault::Zone(ZONAL_BUCKET_IDS[1], ZoneFault::Disconnect));
    simulation.run_for(10 * SECOND).unwrap();
    assert!(simulation.run_to_end().unwrap().statistics.uncopied_claim_count > 0);
}

#[test]
fn values_leave_the_other_buckets_while_one_is_lost() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3).with_zonal_policy(create_policy(3)));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    simulation.add_client(ClientSettings::new_pinned(0), Workload::new_random());
    simulation.run_for(2 * SECOND).unwrap();
    simulation.inject_fault(Fault::Zone(ZONAL_BUCKET_IDS[0], ZoneFault::Destroy));
    simulation.run_for(Duration::from_millis(500)).unwrap();
    simulation.run_to_end().unwrap();
    simulation.check_erasure(simulation.get_oracle().get_position()).unwrap();
    assert!(simulation.get_statistics().deleted_zonal_slot_count > 0);
}

#[test]
fn acknowledging_on_too_few_buckets_is_caught() {
    assert_caught(PlantedBug::ZonalAcknowledgeOnOne, run_zonal_faults, Property::Durability);
    assert_caught(PlantedBug::ZonalAcknowledgeOnTwo, run_zonal_faults, Property::Durability);
}

#[test]
fn incomplete_scan_is_caught() {
    assert_caught(PlantedBug::ZonalCandidateOmitsScan, run_zonal_faults, Property::Durability);
    assert_caught(PlantedBug::ZonalFenceOneBucket, run_zonal_faults, Property::Durability);
}

#[test]
fn reading_only_the_regional_log_is_caught() {
    assert_caught(PlantedBug::ZonalReaderSkipsScan, run_zonal_faults, Property::Linearizability);
}

#[test]
fn deleting_a_needed_zonal_slot_is_caught() {
    assert_caught(PlantedBug::ZonalDeleteBeforeRegionalCopy, run_zonal_faults, Property::Durability);
    assert_caught(PlantedBug::ZonalDeleteFences, run_zonal_faults, Property::Durability);
}
