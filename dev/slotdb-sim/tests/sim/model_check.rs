//! The log rules hold in every interleaving within the bounds, and removing any rule breaks them.

use std::num::NonZeroU64;

use slotdb_sim::model_check::{
    Assumption, Bounds, EarlyFloorRead, OldReleaseBounds, ProcessBounds, check_model, check_modular_model, sample_model,
};
use slotdb_sim::oracle::Property;

const WALK_COUNT: u64 = 20_000;

fn create_leader(window: u32, data_slot_count: u8) -> ProcessBounds {
    ProcessBounds { window, data_slot_count, takeover_count: 1, ..ProcessBounds::default() }
}

/// A process that learns of the log once, from a leader's stream, and may then take over.
fn create_standby(window: u32, data_slot_count: u8) -> ProcessBounds {
    ProcessBounds { follow_count: 1, ..create_leader(window, data_slot_count) }
}

/// A standby that sends its claim beside its fences.
fn create_early_standby(window: u32, data_slot_count: u8) -> ProcessBounds {
    ProcessBounds { assumption: Assumption::NoLaterSlot, ..create_standby(window, data_slot_count) }
}

/// A standby that sends two windows of fences and no data.
fn create_cautious_standby() -> ProcessBounds {
    ProcessBounds { assumption: Assumption::LeaderAlive, ..create_standby(1, 0) }
}

/// A candidate that starts from the newest checkpoint, and sends its claim beside its fences if it may.
fn create_restarted(window: u32, data_slot_count: u8) -> ProcessBounds {
    ProcessBounds { assumption: Assumption::NoLaterSlot, restart_count: 1, ..create_leader(window, data_slot_count) }
}

/// The same candidate with a floor check after each `slot_count` slots. It yields to rivals, as a node does.
fn limit_passes(candidate: ProcessBounds, slot_count: u64) -> ProcessBounds {
    ProcessBounds { pass_slot_count: NonZeroU64::new(slot_count), yields_to_rivals: true, ..candidate }
}

fn create_reader(read_round_count: u8) -> ProcessBounds {
    ProcessBounds { read_round_count, ..ProcessBounds::default() }
}

fn create_bounds(processes: &[ProcessBounds], slot_count: u64) -> Bounds {
    Bounds { processes: processes.to_vec(), slot_count, floor_raise_count: 1, ..Bounds::default() }
}

fn create_led_bounds(processes: &[ProcessBounds], slot_count: u64) -> Bounds {
    Bounds { starts_with_leader: true, ..create_bounds(processes, slot_count) }
}

fn create_upgrade_bounds(old_release: OldReleaseBounds, processes: &[ProcessBounds], slot_count: u64) -> Bounds {
    Bounds { old_release: Some(old_release), ..create_bounds(processes, slot_count) }
}

fn assert_unsafe(bounds: &Bounds, expected: Property) {
    let counterexample = check_model(bounds).expect_err("the search finds a violation");
    assert_eq!(counterexample.violation.property, expected, "{counterexample}");
}

fn assert_safe(bounds: &Bounds, expected_epoch_count: usize) {
    let report = check_model(bounds).unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{report:?}");
    assert_eq!(report.max_epoch_count, expected_epoch_count, "the bounds exclude a takeover");
}

fn assert_modular_search_safe(bounds: &Bounds, expected_epoch_count: usize) {
    let report = check_modular_model(bounds).unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{report:?}");
    assert_eq!(report.max_epoch_count, expected_epoch_count, "the bounds exclude a takeover");
}

#[test]
fn takeover_is_safe_with_window_1() {
    let processes = [ProcessBounds { probe_count: 1, ..create_leader(1, 2) }, create_standby(1, 1)];
    assert_safe(&Bounds { lost_response_count: 1, floor_raise_count: 2, ..create_bounds(&processes, 6) }, 2);
}

#[test]
fn takeover_is_safe_with_window_2() {
    let processes = [ProcessBounds { probe_count: 1, ..create_leader(2, 3) }, create_standby(2, 1)];
    assert_safe(&create_led_bounds(&processes, 7), 2);
}

#[test]
#[ignore = "part of the long mode"]
fn takeover_is_safe_with_window_2_and_a_lost_response() {
    let processes = [ProcessBounds { probe_count: 1, ..create_leader(2, 3) }, create_standby(2, 1)];
    assert_safe(&Bounds { lost_response_count: 1, ..create_bounds(&processes, 8) }, 2);
}

#[test]
fn takeover_is_safe_with_repeats_and_different_windows() {
    let processes = [ProcessBounds { repeats_batches: true, ..create_leader(3, 3) }, create_standby(1, 1)];
    assert_safe(&create_bounds(&processes, 9), 2);
}

#[test]
fn deposed_leader_can_lead_again() {
    let processes = [ProcessBounds { takeover_count: 2, ..create_standby(2, 2) }, create_standby(1, 1)];
    assert_safe(&create_bounds(&processes, 10), 3);
}

#[test]
fn three_candidates_are_safe() {
    assert_safe(&create_bounds(&[create_leader(1, 1), create_standby(1, 0), create_standby(1, 0)], 7), 3);
}

#[test]
fn takeover_in_several_passes_is_safe() {
    for candidate in [create_standby(1, 1), create_early_standby(1, 1)] {
        let processes = [create_leader(2, 2), limit_passes(candidate, 1)];
        assert_safe(&Bounds { floor_raise_count: 2, ..create_led_bounds(&processes, 8) }, 2);
    }
}

#[test]
#[ignore = "part of the long mode"]
fn three_candidates_with_several_passes_are_safe() {
    for slot_count in [1, 2] {
        let [early, restarted] =
            [create_early_standby(1, 1), create_restarted(1, 1)].map(|candidate| limit_passes(candidate, slot_count));
        assert_safe(&create_led_bounds(&[create_leader(1, 1), early, restarted], 7), 3);
    }
}

#[test]
fn reader_sees_the_committed_log_across_holes() {
    for repeats_batches in [false, true] {
        let processes = [ProcessBounds { repeats_batches, ..create_leader(2, 3) }, create_reader(2)];
        assert_safe(&Bounds { floor_raise_count: 0, ..create_led_bounds(&processes, 4) }, 1);
        assert_safe(&create_led_bounds(&[processes[0], create_reader(1)], 4), 1);
    }
}

#[test]
#[ignore = "part of the long mode"]
fn reader_sees_the_committed_log_across_holes_and_a_rising_floor() {
    for repeats_batches in [false, true] {
        let processes = [ProcessBounds { repeats_batches, ..create_leader(2, 3) }, create_reader(2)];
        assert_safe(&create_bounds(&processes, 4), 1);
    }
}

#[test]
fn reader_sees_the_committed_log_across_a_takeover() {
    assert_safe(&create_bounds(&[create_leader(1, 1), create_standby(1, 0), create_reader(1)], 4), 2);
}

#[test]
fn early_claim_is_safe_with_window_1() {
    let processes = [ProcessBounds { probe_count: 1, ..create_leader(1, 2) }, create_early_standby(1, 1)];
    assert_safe(&Bounds { lost_response_count: 1, ..create_led_bounds(&processes, 7) }, 2);
}

#[test]
fn early_claim_is_safe_with_window_2() {
    let processes = [ProcessBounds { repeats_batches: true, ..create_leader(2, 2) }, create_early_standby(2, 1)];
    assert_safe(&create_led_bounds(&processes, 7), 2);
}

#[test]
fn early_claim_that_omits_batches_is_safe() {
    let candidate = ProcessBounds { assumption: Assumption::NoBatchInFlight, ..create_standby(1, 1) };
    assert_safe(&create_led_bounds(&[create_leader(2, 2), candidate], 8), 2);
}

#[test]
fn racing_early_claims_are_safe() {
    assert_safe(&create_led_bounds(&[create_leader(1, 1), create_early_standby(1, 1), create_restarted(1, 0)], 5), 3);
}

#[test]
fn winner_of_a_claim_slot_continues_past_the_losers_data() {
    let bounds = create_led_bounds(&[create_leader(1, 0), create_early_standby(1, 1), create_early_standby(1, 1)], 8);
    assert_safe(&Bounds { floor_raise_count: 0, ..bounds }, 3);
}

#[test]
fn candidate_can_claim_again_after_it_is_deposed() {
    let candidate = ProcessBounds { takeover_count: 2, ..create_early_standby(2, 2) };
    assert_safe(&create_led_bounds(&[create_leader(1, 0), candidate, create_standby(1, 0)], 5), 3);
}

#[test]
#[ignore = "part of the long mode"]
fn two_claims_of_one_node_never_mix() {
    // A third epoch needs an eighth slot, which the random walks have.
    assert_modular_search_safe(&create_repeated_claim_bounds(), 2);
}

#[test]
fn reader_sees_the_committed_log_across_an_early_claim() {
    let bounds = create_led_bounds(&[create_leader(1, 1), create_early_standby(1, 1), create_reader(1)], 4);
    assert_safe(&Bounds { floor_raise_count: 0, ..bounds }, 2);
}

#[test]
#[ignore = "part of the long mode"]
fn reader_sees_the_committed_log_across_an_early_claim_and_a_rising_floor() {
    assert_safe(&create_led_bounds(&[create_leader(1, 1), create_early_standby(1, 1), create_reader(1)], 5), 2);
}

#[test]
#[ignore = "part of the long mode"]
fn racing_early_claims_are_safe_with_window_2() {
    let processes = [create_leader(2, 1), create_early_standby(2, 1), create_restarted(1, 0)];
    assert_safe(&create_led_bounds(&processes, 8), 3);
}

#[test]
#[ignore = "part of the long mode"]
fn candidates_race_safely_with_an_old_one_and_window_2() {
    let old_release = OldReleaseBounds { window: 2, data_slot_count: 1, fence_count: 2, claim_count: 1 };
    let bounds = create_upgrade_bounds(old_release, &[create_restarted(1, 1), create_restarted(1, 0)], 7);
    assert_safe(&Bounds { checkpoint_count: 1, ..bounds }, 3);
}

#[test]
#[ignore = "part of the long mode"]
fn two_old_and_two_new_epochs_are_safe_with_window_2() {
    let old_release = OldReleaseBounds { window: 2, data_slot_count: 1, fence_count: 2, claim_count: 1 };
    let bounds = create_upgrade_bounds(old_release, &[create_restarted(1, 1), create_restarted(1, 0)], 9);
    assert_modular_search_safe(&Bounds { checkpoint_count: 1, ..bounds }, 4);
}

#[test]
fn candidates_race_safely_after_an_old_cursor_among_fences() {
    let old_release = OldReleaseBounds { window: 1, data_slot_count: 1, fence_count: 1, claim_count: 0 };
    let bounds = create_upgrade_bounds(old_release, &[create_restarted(1, 1), create_restarted(1, 0)], 7);
    assert_safe(&Bounds { floor_raise_count: 2, checkpoint_count: 1, ..bounds }, 3);
}

#[test]
fn candidate_races_safely_with_an_old_one() {
    let old_release = OldReleaseBounds { window: 2, data_slot_count: 2, fence_count: 2, claim_count: 1 };
    assert_safe(&create_upgrade_bounds(old_release, &[create_restarted(1, 1)], 8), 3);
}

#[test]
fn reader_follows_the_first_claim_after_an_old_cursor_among_fences() {
    let old_release = OldReleaseBounds { window: 2, data_slot_count: 0, fence_count: 1, claim_count: 0 };
    let reader = ProcessBounds { restart_count: 1, ..create_reader(1) };
    let bounds = create_upgrade_bounds(old_release, &[create_restarted(1, 1), reader], 5);
    assert_safe(&Bounds { floor_raise_count: 0, checkpoint_count: 2, ..bounds }, 2);
}

#[test]
#[ignore = "part of the long mode"]
fn three_candidates_are_safe_with_window_2() {
    let first = ProcessBounds { repeats_batches: true, ..create_leader(2, 2) };
    let bounds = create_led_bounds(&[first, create_standby(2, 1), create_standby(2, 0)], 8);
    assert_safe(&bounds, 3);
}

#[test]
#[ignore = "part of the long mode"]
fn reader_that_takes_over_is_safe_with_window_2() {
    let processes = [create_leader(2, 3), ProcessBounds { read_round_count: 1, ..create_leader(2, 1) }];
    assert_safe(&Bounds { lost_response_count: 1, ..create_bounds(&processes, 8) }, 2);
}

/// Three candidates, a window of 2, two floor raises and a lost response.
fn create_three_candidate_bounds() -> Bounds {
    let first = ProcessBounds { repeats_batches: true, ..create_leader(2, 2) };
    let bounds = create_bounds(&[first, create_standby(2, 1), create_standby(2, 1)], 11);
    Bounds { floor_raise_count: 2, lost_response_count: 1, ..bounds }
}

#[test]
#[ignore = "part of the long mode"]
fn three_candidates_are_safe_with_window_2_and_a_lost_response() {
    assert_modular_search_safe(&Bounds { slot_count: 7, ..create_three_candidate_bounds() }, 3);
}

/// One node may claim twice, with the data slots of both epochs in flight.
fn create_repeated_claim_bounds() -> Bounds {
    let candidate = ProcessBounds { takeover_count: 2, repeats_batches: true, ..create_early_standby(3, 5) };
    let bounds = create_led_bounds(&[create_leader(2, 0), candidate, create_cautious_standby()], 7);
    Bounds { floor_raise_count: 0, ..bounds }
}

/// These bounds have too many states for an exhaustive search in every test run.
fn assert_walks_safe(seeds: std::ops::Range<u64>) {
    let old_release = OldReleaseBounds { window: 2, data_slot_count: 1, fence_count: 2, claim_count: 1 };
    let reading_candidate = ProcessBounds { read_round_count: 1, ..create_restarted(1, 1) };
    let upgrade = create_upgrade_bounds(old_release, &[reading_candidate, create_restarted(1, 0)], 9);
    let takeover = create_bounds(&[ProcessBounds { probe_count: 1, ..create_leader(2, 3) }, create_standby(2, 1)], 8);
    let reading = create_bounds(&[ProcessBounds { repeats_batches: true, ..create_leader(2, 3) }, create_reader(2)], 4);
    let mut passes = create_three_candidate_bounds();
    passes.processes.iter_mut().for_each(|process| *process = limit_passes(*process, 2));
    for (bounds, expected_epoch_count) in [
        (passes, 3),
        (create_three_candidate_bounds(), 3),
        (create_repeated_claim_bounds(), 2),
        (Bounds { slot_count: 8, ..create_repeated_claim_bounds() }, 3),
        (Bounds { checkpoint_count: 1, ..upgrade }, 4),
        (Bounds { lost_response_count: 1, ..takeover }, 2),
        (reading, 1),
    ] {
        let report = sample_model(&bounds, seeds.clone()).unwrap_or_else(|counterexample| panic!("{counterexample}"));
        println!("{report:?}");
        assert_eq!(report.max_epoch_count, expected_epoch_count, "the walks miss some takeover of {bounds:?}");
    }
}

#[test]
fn random_walks_in_larger_bounds_are_safe() {
    assert_walks_safe(0..WALK_COUNT);
}

#[test]
#[ignore = "part of the long mode"]
fn more_random_walks_in_larger_bounds_are_safe() {
    assert_walks_safe(WALK_COUNT..50 * WALK_COUNT);
}

#[test]
fn deleting_fences_is_caught() {
    let bounds = create_bounds(&[create_leader(1, 1), create_standby(1, 0)], 4);
    assert_unsafe(&Bounds { deletes_fences: true, ..bounds }, Property::Durability);
}

#[test]
fn deleting_void_slots_is_caught() {
    let bounds = create_led_bounds(&[create_leader(1, 2), create_early_standby(1, 0)], 4);
    assert_unsafe(&Bounds { deletes_void_slots: true, ..bounds }, Property::Durability);
}

#[test]
fn reading_the_floor_early_is_caught() {
    for kind in [EarlyFloorRead::BesidePuts, EarlyFloorRead::BeforeClaimLands, EarlyFloorRead::BeforeFencesLand] {
        let candidate = ProcessBounds { early_floor_read: Some(kind), ..create_early_standby(1, 1) };
        let bounds = create_led_bounds(&[create_leader(1, 1), candidate, create_standby(1, 0)], 5);
        let counterexample = check_model(&bounds).expect_err("a candidate leads after a stray claim");
        let is_forked = matches!(counterexample.violation.property, Property::Durability | Property::LogOrder);
        assert!(is_forked, "{kind:?}: {counterexample}");
    }
}

#[cfg(debug_assertions)]
mod planted_bugs {
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};

    use super::*;

    /// For bounds in which the modular search, which is breadth-first, takes long to reach the violation.
    fn assert_caught_depth_first(bug: PlantedBug, bounds: &Bounds, expected: Property) {
        set_planted_bug(Some(bug));
        assert_unsafe(bounds, expected);
        set_planted_bug(None);
    }

    fn assert_caught(bug: PlantedBug, bounds: Bounds, expected: Property) {
        assert_caught_depth_first(bug, &bounds, expected);
        set_planted_bug(Some(bug));
        // It visits the states in another order, so its first violation may be of another property.
        check_modular_model(&bounds).expect_err("the modular search finds a violation");
        set_planted_bug(None);
    }

    #[test]
    fn acknowledging_before_the_put_is_caught() {
        let bounds = create_bounds(&[create_leader(1, 1)], 2);
        assert_caught(PlantedBug::AcknowledgeBeforePut, bounds, Property::Durability);
    }

    #[test]
    fn one_fence_too_few_is_caught() {
        let bounds = create_led_bounds(&[create_leader(2, 2), create_early_standby(2, 0)], 5);
        assert_caught(PlantedBug::OneFenceTooFew, bounds, Property::LogOrder);
    }

    #[test]
    fn unfilled_hole_is_caught() {
        let bounds = create_led_bounds(&[create_leader(2, 2), create_standby(2, 0)], 6);
        assert_caught(PlantedBug::UnfilledHole, bounds, Property::LogOrder);
    }

    #[test]
    fn skipping_the_floor_check_on_a_claim_read_is_caught() {
        let bounds = create_bounds(&[create_leader(1, 0), create_leader(1, 0), create_reader(1)], 1);
        assert_caught(PlantedBug::SkipFloorCheckOnClaimRead, bounds, Property::LogOrder);
    }

    #[test]
    fn skipping_the_floor_check_after_fencing_is_caught() {
        let old_release = OldReleaseBounds { window: 1, data_slot_count: 1, ..OldReleaseBounds::default() };
        let bounds =
            create_upgrade_bounds(old_release, &[ProcessBounds { read_round_count: 1, ..create_leader(1, 0) }], 4);
        assert_caught(PlantedBug::SkipFloorCheckAfterFencing, bounds, Property::LogOrder);
    }

    #[test]
    fn skipping_the_floor_check_after_the_claim_is_caught() {
        let bounds = create_bounds(&[create_leader(1, 0), create_leader(1, 0)], 1);
        assert_caught(PlantedBug::SkipFloorCheckAfterClaim, bounds, Property::LogOrder);
    }

    #[test]
    fn no_head_check_is_caught() {
        let candidate = ProcessBounds { assumption: Assumption::NoBatchInFlight, ..create_standby(1, 1) };
        let bounds = create_led_bounds(&[create_leader(1, 1), candidate], 5);
        assert_caught(PlantedBug::NoHeadCheck, bounds, Property::Durability);
    }

    #[test]
    fn no_predecessor_check_is_caught() {
        let bounds =
            create_led_bounds(&[create_leader(2, 2), create_early_standby(1, 0), create_early_standby(1, 0)], 6);
        assert_caught_depth_first(PlantedBug::NoPredecessorCheck, &bounds, Property::Durability);
    }

    #[test]
    fn acknowledging_when_the_claim_lands_is_caught() {
        let bounds = create_led_bounds(&[create_leader(1, 1), create_early_standby(1, 1)], 4);
        assert_caught(PlantedBug::AcknowledgeWhenClaimLands, bounds, Property::Durability);
    }

    #[test]
    fn not_reading_a_failed_fence_is_caught() {
        let bounds = create_led_bounds(&[create_leader(1, 1), create_early_standby(1, 1)], 4);
        assert_caught(PlantedBug::FailedFenceNotRead, bounds, Property::Durability);
    }

    #[test]
    fn applying_an_undecided_epoch_is_caught() {
        let bounds = create_led_bounds(&[create_leader(1, 0), create_early_standby(1, 1), create_reader(1)], 4);
        assert_caught(PlantedBug::ReaderAppliesUndecidedEpoch, bounds, Property::LogOrder);
    }

    #[test]
    fn a_resume_slot_that_passes_fences_is_caught() {
        let bounds = create_led_bounds(&[create_leader(1, 0), create_early_standby(1, 0), create_reader(1)], 3);
        assert_caught(PlantedBug::ResumeSlotPassesFences, bounds, Property::LogOrder);
    }

    #[test]
    fn reusing_an_epoch_id_is_caught() {
        assert_caught_depth_first(PlantedBug::ReuseEpochId, &create_repeated_claim_bounds(), Property::LogOrder);
    }

    #[test]
    fn random_walks_of_three_candidates_find_planted_bugs() {
        for bug in [
            PlantedBug::OneFenceTooFew,
            PlantedBug::UnfilledHole,
            PlantedBug::FailedFenceNotRead,
            PlantedBug::SkipFloorCheckAfterClaim,
        ] {
            set_planted_bug(Some(bug));
            let result = sample_model(&create_three_candidate_bounds(), 0..WALK_COUNT);
            set_planted_bug(None);
            assert!(result.is_err(), "no walk shows {bug:?}");
        }
    }

    #[test]
    fn counting_fences_after_an_old_cursor_is_caught() {
        let old_release = OldReleaseBounds { window: 1, ..OldReleaseBounds::default() };
        let first = ProcessBounds { read_round_count: 1, ..create_leader(1, 0) };
        let reader = ProcessBounds { restart_count: 1, ..create_reader(1) };
        let bounds = create_upgrade_bounds(old_release, &[first, create_early_standby(1, 1), reader], 6);
        let bounds = Bounds { floor_raise_count: 0, checkpoint_count: 1, ..bounds };
        assert_caught_depth_first(PlantedBug::CountFencesAfterOldCursor, &bounds, Property::Linearizability);
    }

    #[test]
    fn an_early_claim_after_an_old_epoch_is_caught() {
        let old_release = OldReleaseBounds { window: 1, data_slot_count: 1, ..OldReleaseBounds::default() };
        let bounds = create_upgrade_bounds(old_release, &[create_restarted(1, 0)], 4);
        assert_caught(PlantedBug::EarlyClaimAfterOldEpoch, bounds, Property::LogOrder);
    }
}
