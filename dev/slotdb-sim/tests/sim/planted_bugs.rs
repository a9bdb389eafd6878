//! The simulation catches each planted bug, as a violation of the property that the bug breaks.

use std::time::Duration;

use slotdb_format::model::{Consistency, KeyRange, MutationKind, Query, Route};
use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::StoreFaults;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::{ClientSettings, CommandKind, Interruption, Trigger};
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{
    SEATS, Workload, create_mutation, create_order, create_read, create_schema, create_transaction, create_value,
};

use crate::direct_inserts::run_fault_after_unreserved_insert;

/// The search stops at the first seed that shows the bug, which is usually below 100.
const MAX_SEED_COUNT: u64 = 3000;

pub fn assert_caught(bug: PlantedBug, run_seed: fn(u64) -> CheckResult<RunReport>, expected: Property) {
    set_planted_bug(Some(bug));
    // A seed in which an assertion of the product fails first does not show what the oracle detects.
    let find_property = |seed| Some(std::panic::catch_unwind(|| run_seed(seed)).ok()?.err()?.property);
    let seed = (0..MAX_SEED_COUNT).find(|seed| find_property(*seed) == Some(expected));
    set_planted_bug(None);
    let seed = seed.unwrap_or_else(|| panic!("no seed shows {bug:?} as a violation of {expected:?}"));
    println!("seed {seed} shows {bug:?}");
    run_seed(seed).expect("the seed passes without the bug");
}

fn run_random_faults(seed: u64) -> CheckResult<RunReport> {
    run_scenario(Scenario::from_seed(seed))
}

fn run_stale_takeover(seed: u64) -> CheckResult<RunReport> {
    run_scenario(Scenario::new_stale_takeover(seed))
}

/// A candidate pauses before its first fence. The leader, which was only slow, writes a few slots
/// and collects the first of them, so the candidate's fences replace deleted slots.
fn run_fencing_of_deleted_slots(seed: u64) -> CheckResult<RunReport> {
    let mut scenario = Scenario::new_healthy(seed, 2);
    for node in &mut scenario.nodes {
        node.tuning.slot_policy.window = 2;
        node.tuning.layer_age = Duration::from_millis(100);
        node.retention.default_ms = 0;
    }
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..2, |_| create_schema())?;
    simulation.run_for(Duration::from_secs(3))?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let trigger = Trigger {
        kind: CommandKind::PutFence,
        interruption: Interruption::PauseBefore,
        duration: Duration::from_secs(10),
    };
    simulation.inject_fault(Fault::Arm(trigger));
    simulation.inject_fault(Fault::Node(Target::Followers, NodeFault::BlockPathTo(leader_index)));
    // A candidate without a rank sends its claim after its fences.
    let restart = NodeFault::Kill { downtime: Duration::ZERO, closes_sockets: true };
    simulation.inject_fault(Fault::Node(Target::Followers, restart));
    simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(Duration::from_secs(3))));
    for order_id in 0..2 {
        simulation.run_scripts(leader_index..leader_index + 1, |_| vec![create_order(order_id, 0, Route::Log)])?;
        simulation.run_for(Duration::from_secs(2))?;
    }
    simulation.run_for(Duration::from_secs(5))?;
    simulation.run_to_end()
}

/// A follower without peers reads slots from the bucket whose PUTs the leader has not seen answered.
fn run_reads_ahead_of_the_leader(seed: u64) -> CheckResult<RunReport> {
    let store_faults = StoreFaults { lost_response_probability: 0.1, slow_probability: 0.05, ..StoreFaults::default() };
    let mut simulation =
        Simulation::new(Scenario { store_faults, put_latency_ms: 30, ..Scenario::new_healthy(seed, 3) });
    simulation.run_scripts(0..3, |_| create_schema())?;
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    simulation.inject_fault(Fault::Node(Target::Followers, partition));
    (0..9).for_each(|index| simulation.add_client(ClientSettings::new_pinned(index % 3), Workload::new_random()));
    simulation.run_for(Duration::from_secs(5))?;
    simulation.run_to_end()
}

/// As [`run_reads_ahead_of_the_leader`], with strong scans whose first page has the only seat that never expires.
fn run_paged_scans_of_expiring_rows(seed: u64) -> CheckResult<RunReport> {
    let store_faults = StoreFaults { lost_response_probability: 0.3, slow_probability: 0.05, ..StoreFaults::default() };
    let mut simulation =
        Simulation::new(Scenario { store_faults, put_latency_ms: 30, ..Scenario::new_healthy(seed, 3) });
    simulation.run_scripts(0..3, |_| create_schema())?;
    let holds = (0..20_i64).map(|seat| {
        let ttl_ms = (seat > 0).then_some(250 * seat as u64);
        create_mutation(SEATS, (0, seat), MutationKind::Put { value: create_value([("cart", 1.0)]), ttl_ms })
    });
    let hold = create_transaction(Vec::new(), holds.collect());
    simulation.run_scripts(0..1, |_| vec![hold.clone()])?;
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    simulation.inject_fault(Fault::Node(Target::Followers, partition));
    let scan = Query::Scan {
        table: SEATS.into(),
        index: None,
        range: KeyRange::all(),
        is_reverse: false,
        limit: 1,
        selection: None,
    };
    let write = create_transaction(Vec::new(), Vec::new());
    for index in 0..18 {
        let request = if index < 6 { write.clone() } else { create_read(scan.clone(), Consistency::Strong) };
        simulation.add_client(ClientSettings::new_pinned(index % 3), Workload::new_scripted(vec![request; 60]));
    }
    simulation.run_for(Duration::from_secs(5))?;
    simulation.run_to_end()
}

/// Workers prepare every submission, and commits are fast enough to overtake a stalled worker.
fn run_contention_on_a_fast_store(seed: u64) -> CheckResult<RunReport> {
    let mut scenario = Scenario { put_latency_ms: 8, ..Scenario::new_healthy(seed, 1) };
    scenario.nodes[0].tuning.scheduler_limits.min_prepared_bytes = 0;
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..1, |_| create_schema())?;
    (0..8).for_each(|_| simulation.add_client(ClientSettings::new_pinned(0), Workload::new_random()));
    simulation.run_for(Duration::from_secs(3))?;
    simulation.run_to_end()
}

/// A follower takes a direct insert, and a client of the leader resolves its id. With an odd
/// seed the follower's PUT is delayed until after the abort.
fn run_resolve_of_direct_insert(seed: u64) -> CheckResult<RunReport> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| create_schema())?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let duration = Duration::from_millis(seed % 2 * 250);
    let trigger = Trigger { kind: CommandKind::PutInbox, interruption: Interruption::PauseBefore, duration };
    simulation.inject_fault(Fault::Arm(trigger));
    let script = Workload::new_scripted(vec![create_order(1, 0, Route::Direct)]);
    simulation.add_client(ClientSettings::new_pinned((leader_index + 1) % 3), script);
    simulation.run_for(Duration::from_millis(seed % 150))?;
    simulation.inject_fault(Fault::ResolveOpenInserts(leader_index));
    simulation.run_for(Duration::from_secs(2))?;
    simulation.run_to_end()
}

fn run_resolve_of_unreserved_insert(seed: u64) -> CheckResult<RunReport> {
    run_fault_after_unreserved_insert(seed, Fault::ResolveOpenInserts)
}

/// Each insert counts as acknowledged once it is in the inbox, so later writes of its client may be logged first.
fn run_unreserved_inserts_beside_other_writes(seed: u64) -> CheckResult<RunReport> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| create_schema())?;
    (0..3).for_each(|index| simulation.add_client(ClientSettings::new_pinned(index), Workload::new_random()));
    for _ in 0..1000 {
        simulation.run_for(Duration::from_millis(2))?;
        for intent_id in simulation.get_oracle().list_open_inserts() {
            simulation.get_oracle_mut().acknowledge_unreserved(intent_id);
        }
    }
    simulation.run_to_end()
}

#[test]
fn resolving_never_aborts_an_acknowledged_direct_insert() {
    let reports = (0..150).map(|seed| run_resolve_of_direct_insert(seed).expect("the run has no violation"));
    let aborted_counts: Vec<u64> = reports.map(|report| report.statistics.aborted_count).collect();
    assert!(aborted_counts.contains(&0) && aborted_counts.contains(&1), "each side wins with some seed");
    (0..20).for_each(|seed| _ = run_resolve_of_unreserved_insert(seed).expect("the run has no violation"));
}

#[test]
fn aborting_without_searching_the_inbox_is_caught() {
    assert_caught(PlantedBug::AbortWithoutInboxSearch, run_resolve_of_unreserved_insert, Property::Durability);
}

#[test]
fn acknowledging_before_the_put_is_caught() {
    assert_caught(PlantedBug::AcknowledgeBeforePut, run_random_faults, Property::Durability);
}

#[test]
fn one_fence_too_few_is_caught() {
    assert_caught(PlantedBug::OneFenceTooFew, run_stale_takeover, Property::Durability);
}

#[test]
fn unfilled_hole_is_caught() {
    assert_caught(PlantedBug::UnfilledHole, run_stale_takeover, Property::Durability);
}

#[test]
fn deduplication_by_watermark_is_caught() {
    assert_caught(PlantedBug::DeduplicateByWatermark, run_unreserved_inserts_beside_other_writes, Property::Durability);
}

#[test]
fn forgotten_rejection_is_caught() {
    assert_caught(PlantedBug::ForgetRejection, run_random_faults, Property::ExactlyOnce);
}

#[test]
fn deleting_an_inbox_object_before_its_fold_commits_is_caught() {
    assert_caught(PlantedBug::DeleteInboxBeforeCommit, run_random_faults, Property::Durability);
}

#[test]
fn strong_read_that_trusts_the_lease_is_caught() {
    assert_caught(PlantedBug::StrongReadTrustsLease, run_random_faults, Property::Linearizability);
}

#[test]
fn strong_scan_that_ignores_the_expiries_of_its_later_pages_is_caught() {
    let bug = PlantedBug::StrongScanIgnoresLaterExpiries;
    assert_caught(bug, run_paged_scans_of_expiring_rows, Property::Linearizability);
}

#[test]
fn strong_page_that_ignores_writes_in_flight_is_caught() {
    assert_caught(PlantedBug::StrongPageIgnoresWrites, run_reads_ahead_of_the_leader, Property::Linearizability);
}

#[test]
fn trusting_a_stale_probe_is_caught() {
    assert_caught(PlantedBug::TrustStaleProbe, run_contention_on_a_fast_store, Property::VerdictAgreement);
}

#[test]
fn validating_only_the_first_read_of_a_workers_entry_is_caught() {
    assert_caught(PlantedBug::ValidateFirstReadOnly, run_contention_on_a_fast_store, Property::VerdictAgreement);
}

#[test]
fn ignoring_the_log_time_of_a_workers_entry_is_caught() {
    assert_caught(PlantedBug::IgnorePreparedTime, run_contention_on_a_fast_store, Property::VerdictAgreement);
}

#[test]
fn deleting_void_slots_is_caught() {
    assert_caught(PlantedBug::DeleteVoidSlots, run_stale_takeover, Property::Durability);
}

#[test]
fn not_reading_a_failed_fence_is_caught() {
    assert_caught(PlantedBug::FailedFenceNotRead, run_stale_takeover, Property::Durability);
}

#[test]
fn applying_an_undecided_epoch_is_caught() {
    assert_caught(PlantedBug::ReaderAppliesUndecidedEpoch, run_stale_takeover, Property::Durability);
}

#[test]
fn a_resume_slot_that_passes_fences_is_caught() {
    assert_caught(PlantedBug::ResumeSlotPassesFences, run_stale_takeover, Property::NoCrash);
}

#[test]
fn deleting_fences_is_caught() {
    assert_caught(PlantedBug::DeleteFences, run_stale_takeover, Property::Durability);
}

#[test]
fn skipping_the_floor_check_on_a_claim_read_is_caught() {
    assert_caught(PlantedBug::SkipFloorCheckOnClaimRead, run_stale_takeover, Property::Freshness);
}

/// The candidate takes the deleted slot for damage. The model check finds the case in which it forks the log.
#[test]
fn skipping_the_floor_check_after_fencing_deleted_slots_is_caught() {
    assert_caught(PlantedBug::SkipFloorCheckAfterClaim, run_fencing_of_deleted_slots, Property::NoCrash);
}

#[test]
fn skipping_the_floor_check_after_the_claim_is_caught() {
    assert_caught(PlantedBug::SkipFloorCheckAfterClaim, run_stale_takeover, Property::Durability);
}

#[test]
fn dropping_a_removal_above_an_older_run_is_caught() {
    assert_caught(PlantedBug::DropRemovalAboveOlderRun, run_random_faults, Property::SnapshotRead);
}

#[test]
fn dropping_the_entries_outside_a_compacted_span_is_caught() {
    assert_caught(PlantedBug::DropEntriesOutsideSpan, run_random_faults, Property::SnapshotRead);
}

/// The publication refuses a table of a settled generation.
#[test]
fn collecting_the_output_of_a_running_compaction_is_caught() {
    assert_caught(PlantedBug::CollectCompactionOutput, run_random_faults, Property::NoCrash);
}

#[test]
fn a_pool_index_that_misses_writes_is_caught() {
    assert_caught(PlantedBug::PoolSkipsEarlierWrites, run_random_faults, Property::VerdictAgreement);
}
