//! The log rules hold in every interleaving within the bounds, and removing any rule breaks them.

use slotdb_sim::model_check::{Bounds, ProcessBounds, check_model};

fn create_leader(window: u32, data_slot_count: u8) -> ProcessBounds {
    ProcessBounds { window, data_slot_count, takeover_count: 1, ..ProcessBounds::default() }
}

/// A process that learns of the log once, from a leader's stream, and may then take over.
fn create_standby(window: u32, data_slot_count: u8) -> ProcessBounds {
    ProcessBounds { follow_count: 1, ..create_leader(window, data_slot_count) }
}

fn create_reader(read_round_count: u8) -> ProcessBounds {
    ProcessBounds { read_round_count, ..ProcessBounds::default() }
}

fn create_bounds(processes: &[ProcessBounds], slot_count: u64) -> Bounds {
    Bounds { processes: processes.to_vec(), slot_count, floor_raise_count: 1, ..Bounds::default() }
}

fn assert_safe(bounds: &Bounds, expected_epoch_count: usize) {
    let report = check_model(bounds).unwrap_or_else(|counterexample| panic!("{counterexample}"));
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
fn reader_sees_the_committed_log_across_holes() {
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
#[ignore = "part of the long mode"]
fn three_candidates_are_safe_with_window_2() {
    let first = ProcessBounds { repeats_batches: true, ..create_leader(2, 2) };
    let bounds = create_bounds(&[first, create_standby(2, 1), create_standby(2, 1)], 11);
    assert_safe(&Bounds { floor_raise_count: 2, lost_response_count: 1, ..bounds }, 3);
}

#[test]
#[ignore = "part of the long mode"]
fn reader_that_takes_over_is_safe_with_window_2() {
    let processes = [create_leader(2, 3), ProcessBounds { read_round_count: 1, ..create_leader(2, 1) }];
    assert_safe(&Bounds { lost_response_count: 1, ..create_bounds(&processes, 8) }, 2);
}

#[test]
fn deleting_fences_is_caught() {
    let bounds = Bounds { deletes_fences: true, ..create_bounds(&[create_leader(1, 1), create_standby(1, 0)], 4) };
    let violation = check_model(&bounds).expect_err("a stale leader can write a deleted fence's slot").violation;
    assert_eq!(violation.property, slotdb_sim::oracle::Property::Durability, "{violation}");
}

#[cfg(debug_assertions)]
mod planted_bugs {
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
    use slotdb_sim::oracle::Property;

    use super::*;

    fn assert_caught(bug: PlantedBug, processes: &[ProcessBounds], slot_count: u64, expected: Property) {
        set_planted_bug(Some(bug));
        let result = check_model(&create_bounds(processes, slot_count));
        set_planted_bug(None);
        let counterexample = result.expect_err("the search finds the planted bug");
        assert_eq!(counterexample.violation.property, expected, "{counterexample}");
    }

    #[test]
    fn acknowledging_before_the_put_is_caught() {
        assert_caught(PlantedBug::AcknowledgeBeforePut, &[create_leader(1, 1)], 2, Property::Durability);
    }

    #[test]
    fn one_fence_too_few_is_caught() {
        let processes = [ProcessBounds { repeats_batches: true, ..create_leader(2, 2) }, create_standby(2, 0)];
        assert_caught(PlantedBug::OneFenceTooFew, &processes, 5, Property::Durability);
    }

    #[test]
    fn unfilled_hole_is_caught() {
        assert_caught(PlantedBug::UnfilledHole, &[create_leader(2, 2), create_standby(2, 0)], 6, Property::LogOrder);
    }

    #[test]
    fn skipping_the_floor_check_on_a_claim_read_is_caught() {
        let processes = [create_leader(1, 0), create_leader(1, 0), create_reader(1)];
        assert_caught(PlantedBug::SkipFloorCheckOnClaimRead, &processes, 1, Property::LogOrder);
    }

    #[test]
    fn skipping_the_floor_check_after_fencing_is_caught() {
        let processes = [create_leader(1, 1), create_standby(1, 0)];
        assert_caught(PlantedBug::SkipFloorCheckAfterFencing, &processes, 3, Property::LogOrder);
    }

    #[test]
    fn skipping_the_floor_check_after_the_claim_is_caught() {
        let processes = [create_leader(1, 0), create_leader(1, 0)];
        assert_caught(PlantedBug::SkipFloorCheckAfterClaim, &processes, 1, Property::Durability);
    }
}
