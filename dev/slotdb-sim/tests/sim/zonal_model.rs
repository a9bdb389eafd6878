//! The zonal rules hold within the bounds, together with the regional takeover, and removing any rule breaks them.

use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_sim::model_check::zonal::{
    CallerBug, ZonalBounds, ZonalProcessBounds, ZonalReport, check_zonal_model, sample_zonal_model,
};
use slotdb_sim::oracle::Property;

const WALK_COUNT: u64 = 2000;
/// Every planted bug is found well within this many walks.
const MAX_BUG_WALK_COUNT: u64 = 1_000_000;

fn create_leader(write_quorum: u8, window: u32, data_slot_count: u8) -> ZonalProcessBounds {
    ZonalProcessBounds { write_quorum: Some(write_quorum), window, data_slot_count, ..ZonalProcessBounds::default() }
}

/// A process that may learn of the log once, from the leader's stream, and may take over once.
fn create_standby(write_quorum: u8, window: u32, data_slot_count: u8) -> ZonalProcessBounds {
    ZonalProcessBounds { follow_count: 1, takeover_count: 1, ..create_leader(write_quorum, window, data_slot_count) }
}

/// The same without zonal buckets in its settings.
fn create_regional_standby() -> ZonalProcessBounds {
    ZonalProcessBounds { write_quorum: None, ..create_standby(3, 1, 0) }
}

fn create_reader() -> ZonalProcessBounds {
    ZonalProcessBounds { follow_count: 1, read_round_count: 1, ..ZonalProcessBounds::default() }
}

fn create_bounds(processes: &[ZonalProcessBounds], lossy_bucket_count: u64) -> ZonalBounds {
    ZonalBounds {
        processes: processes.to_vec(),
        lossy_bucket_count,
        is_regional_ordered: true,
        ..ZonalBounds::default()
    }
}

/// Three processes that may do everything. A write quorum of 0 stands for a node without the setting.
fn create_walk_bounds(write_quorums: [u8; 3], window: u32, lossy_bucket_count: u64) -> ZonalBounds {
    let create_process = |(index, write_quorum): (usize, u8)| ZonalProcessBounds {
        write_quorum: (write_quorum > 0).then_some(write_quorum),
        window,
        repeats_batches: index != 1,
        copies_batches: true,
        takeover_count: if index == 0 { 1 } else { 2 },
        extra_fence_count: [0, 0, 3][index],
        data_slot_count: 6,
        read_round_count: 2,
        strong_read_count: 3,
        follow_count: 3,
        restart_count: 1,
        retry_count: 6,
        timeout_count: 1,
        caller_bug: None,
    };
    let processes = write_quorums.into_iter().enumerate().map(create_process).collect();
    ZonalBounds { processes, lossy_bucket_count, floor_raise_count: 3, failure_count: 2, ..ZonalBounds::default() }
}

fn assert_explored(report: &ZonalReport, expected_sequences: &[&str]) {
    println!("{} states, epochs {:?}", report.state_count, report.epoch_sequences);
    for sequence in expected_sequences {
        assert!(report.epoch_sequences.contains(*sequence), "the bounds exclude the epochs {sequence}");
    }
}

fn assert_safe(bounds: &ZonalBounds, expected_sequences: &[&str]) -> ZonalReport {
    let report = check_zonal_model(bounds).unwrap_or_else(|counterexample| panic!("{counterexample}"));
    assert_explored(&report, expected_sequences);
    report
}

#[test]
fn takeover_from_a_zombie_leader_is_safe_with_a_bucket_that_loses_objects() {
    for write_quorum in [3, 2] {
        assert_safe(&create_bounds(&[create_leader(write_quorum, 1, 1), create_regional_standby()], 1), &["zr"]);
    }
}

#[test]
fn strong_read_of_a_zombie_leader_is_never_stale() {
    let leader = ZonalProcessBounds { strong_read_count: 1, ..create_leader(3, 1, 1) };
    assert!(assert_safe(&create_bounds(&[leader, create_standby(3, 1, 0)], 1), &["zz", "zr"]).has_completed_read);
}

#[test]
fn scan_of_a_quorum_of_two_is_safe_with_timeouts_and_a_bucket_that_loses_objects() {
    let standby = ZonalProcessBounds { timeout_count: 1, ..create_regional_standby() };
    assert_safe(&create_bounds(&[create_leader(2, 1, 1), standby], 1), &["zr"]);
}

#[test]
fn fallback_is_safe_beside_a_candidate() {
    let leader = ZonalProcessBounds { timeout_count: 1, ..create_leader(3, 1, 1) };
    assert_safe(&create_bounds(&[leader, create_regional_standby()], 0), &["zr", "zrr"]);
}

#[test]
fn stale_candidate_is_safe_after_garbage_collection() {
    let leader = ZonalProcessBounds { copies_batches: true, ..create_leader(3, 1, 1) };
    let standby = create_regional_standby();
    assert_safe(&ZonalBounds { floor_raise_count: 1, ..create_bounds(&[leader, standby], 0) }, &["zr"]);
}

#[test]
fn reader_without_a_leader_sees_every_acknowledged_batch() {
    let leader = ZonalProcessBounds { copies_batches: true, ..create_leader(3, 1, 1) };
    assert!(assert_safe(&create_bounds(&[leader, create_reader()], 1), &["z"]).has_completed_read);
}

#[test]
#[ignore = "part of the long mode"]
fn takeover_is_safe_with_two_batches_and_a_bucket_that_loses_objects() {
    for write_quorum in [3, 2] {
        let processes = [create_leader(write_quorum, 1, 2), create_standby(write_quorum, 1, 0)];
        assert_safe(&create_bounds(&processes, 1), &["zz"]);
    }
}

/// These bounds have too many states for an exhaustive search.
#[test]
fn two_candidates_that_reach_different_buckets_are_safe() {
    let standby = ZonalProcessBounds { extra_fence_count: 3, ..create_standby(3, 1, 1) };
    let bounds = create_bounds(&[create_leader(3, 2, 2), create_standby(3, 1, 1), standby], 1);
    let report =
        sample_zonal_model(&bounds, 0..10 * WALK_COUNT).unwrap_or_else(|counterexample| panic!("{counterexample}"));
    assert_explored(&report, &["zz", "zr", "zzz", "zzr"]);
}

fn assert_walks_safe(seeds: std::ops::Range<u64>) {
    let cases = [([3, 3, 3], 2, 1), ([3, 0, 3], 3, 1), ([2, 2, 2], 2, 1), ([2, 3, 2], 1, 1), ([3, 2, 0], 2, 1)];
    std::thread::scope(|scope| {
        for (write_quorums, window, lossy_bucket_count) in cases {
            let (bounds, seeds) = (create_walk_bounds(write_quorums, window, lossy_bucket_count), seeds.clone());
            scope.spawn(move || {
                let report =
                    sample_zonal_model(&bounds, seeds).unwrap_or_else(|counterexample| panic!("{counterexample}"));
                assert_explored(&report, &["zz", "zrz", "zzr"]);
            });
        }
    });
}

#[test]
fn random_walks_of_three_processes_are_safe() {
    assert_walks_safe(0..WALK_COUNT);
}

#[test]
#[ignore = "part of the long mode"]
fn many_random_walks_of_three_processes_are_safe() {
    assert_walks_safe(WALK_COUNT..100 * WALK_COUNT);
}

fn assert_caught(description: &str, bounds: &ZonalBounds, expected_properties: &[Property]) {
    let Err(counterexample) = sample_zonal_model(bounds, 0..MAX_BUG_WALK_COUNT) else {
        panic!("{description} is not caught")
    };
    assert!(expected_properties.contains(&counterexample.violation.property), "{description}: {counterexample}");
}

const LOST_WRITE: &[Property] = &[Property::Durability, Property::LogOrder];
const STALE_READ: &[Property] = &[Property::Linearizability];

fn assert_bugs_caught(bugs: &[PlantedBug], bounds: &ZonalBounds, expected_properties: &[Property]) {
    for &bug in bugs {
        set_planted_bug(Some(bug));
        assert_caught(&format!("{bug:?}"), bounds, expected_properties);
    }
}

#[test]
fn bugs_in_the_quorum_and_the_scan_are_caught() {
    use PlantedBug::*;
    // A scan of all three buckets finds a slot that only one has, unless that one loses it.
    for (write_quorum, lossy_bucket_count) in [(3, 0), (2, 1)] {
        let processes = [create_leader(write_quorum, 2, 4), create_standby(write_quorum, 2, 0)];
        let bugs = [
            ZonalAcknowledgeOnOne,
            ZonalOneFenceTooFew,
            ZonalSkipHoles,
            ZonalEndAtFirstAbsentSlot,
            ZonalCandidateOmitsScan,
        ];
        let leader = ZonalProcessBounds { repeats_batches: true, ..processes[0] };
        let standby = ZonalProcessBounds { timeout_count: 1, ..processes[1] };
        assert_bugs_caught(&bugs, &create_bounds(&[leader, standby], lossy_bucket_count), LOST_WRITE);
    }
}

#[test]
fn bugs_that_need_a_lost_object_are_caught() {
    use PlantedBug::*;
    let bounds = create_bounds(&[create_leader(3, 1, 2), create_standby(3, 1, 0)], 1);
    let bugs = [ZonalAcknowledgeOnTwo, ZonalFenceOneBucket, ZonalAbsenceOverridesData, ZonalReadSecondBucket];
    assert_bugs_caught(&bugs, &bounds, LOST_WRITE);
    let bounds = create_bounds(&[create_leader(2, 1, 2), create_standby(3, 1, 0)], 1);
    assert_bugs_caught(&[ZonalScanUsesOwnQuorum], &bounds, LOST_WRITE);
}

#[test]
fn two_buckets_that_lose_objects_violate_the_assumption() {
    assert_caught(
        "two lossy buckets",
        &create_bounds(&[create_leader(3, 1, 2), create_standby(3, 1, 0)], 2),
        LOST_WRITE,
    );
}

#[test]
fn bugs_in_the_claim_are_caught() {
    use PlantedBug::*;
    let late_standby = ZonalProcessBounds { extra_fence_count: 3, ..create_standby(3, 1, 1) };
    let bounds = create_bounds(&[create_leader(3, 1, 0), create_standby(3, 1, 1), late_standby], 0);
    assert_bugs_caught(&[ZonalAcknowledgeBeforeClaim], &bounds, LOST_WRITE);
    assert_bugs_caught(&[NoPredecessorCheck], &ZonalBounds { is_regional_ordered: false, ..bounds }, LOST_WRITE);
}

#[test]
fn bugs_around_garbage_collection_are_caught() {
    use PlantedBug::*;
    let leader = ZonalProcessBounds { copies_batches: true, ..create_leader(3, 1, 3) };
    let reader = ZonalProcessBounds { restart_count: 1, read_round_count: 2, ..create_reader() };
    let bounds = ZonalBounds { floor_raise_count: 2, ..create_bounds(&[leader, create_standby(3, 1, 0), reader], 0) };
    let bugs = [ZonalDeleteFences, ZonalDeleteBeforeRegionalCopy, NoHeadCheck, ZonalClaimPastRun];
    assert_bugs_caught(&bugs, &bounds, &[LOST_WRITE, STALE_READ, &[Property::NoCrash]].concat());
}

#[test]
fn bugs_in_the_fallback_are_caught() {
    let leader = ZonalProcessBounds { timeout_count: 1, ..create_leader(3, 2, 2) };
    let keeps_writing = ZonalProcessBounds { caller_bug: Some(CallerBug::FallbackKeepsWriting), ..leader };
    assert_caught("a fallback that keeps writing", &create_bounds(&[keeps_writing], 0), LOST_WRITE);
    assert_bugs_caught(&[PlantedBug::ZonalFallbackOmitsBatches], &create_bounds(&[leader], 0), LOST_WRITE);
}

#[test]
fn bugs_in_the_proof_of_a_strong_read_are_caught() {
    use PlantedBug::*;
    let leader = ZonalProcessBounds { strong_read_count: 1, retry_count: 2, ..create_leader(3, 1, 1) };
    let processes = [leader, create_standby(3, 1, 0)];
    assert_bugs_caught(&[ZonalProbeOneBucket, ZonalProofFromPutTime], &create_bounds(&processes, 0), STALE_READ);
    assert_bugs_caught(&[ZonalProbeTwoBuckets], &create_bounds(&processes, 1), STALE_READ);
}

#[test]
fn bugs_in_the_reader_are_caught() {
    use PlantedBug::*;
    let reader = ZonalProcessBounds { caller_bug: Some(CallerBug::ReaderAppliesScan), ..create_reader() };
    let bounds = create_bounds(&[create_leader(3, 1, 1), create_standby(3, 1, 0), reader], 0);
    assert_caught("a reader that applies its scan", &bounds, LOST_WRITE);
    let leader = ZonalProcessBounds { copies_batches: true, ..create_leader(3, 1, 3) };
    let bounds = create_bounds(&[leader, create_reader()], 1);
    assert_bugs_caught(&[ZonalReaderSkipsScan, ZonalReaderUsesOneBucket], &bounds, STALE_READ);
    let processes = [
        ZonalProcessBounds { data_slot_count: 0, ..leader },
        ZonalProcessBounds { follow_count: 0, ..create_reader() },
    ];
    let bounds = ZonalBounds { initial_batch_count: 2, floor_raise_count: 1, ..create_bounds(&processes, 0) };
    assert_bugs_caught(&[ZonalReaderSkipsFloorCheck], &bounds, STALE_READ);
}
