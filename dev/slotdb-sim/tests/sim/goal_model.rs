//! A command's scan includes every batch that was acknowledged before it started, beside a stale leader and a takeover.

use slotdb_sim::model_check::zonal::{ZonalBounds, ZonalProcessBounds, sample_zonal_goal_model};
use slotdb_sim::model_check::{Assumption, Bounds, Counterexample, GoalReport, ProcessBounds, check_goal_model};

const WALK_COUNT: u64 = 2000;

/// A leader, and a standby that takes over with `assumption` and then writes too.
fn create_bounds(window: u32, assumption: Assumption) -> Bounds {
    let leader = ProcessBounds { window, data_slot_count: 2, takeover_count: 1, ..ProcessBounds::default() };
    let processes = vec![leader, ProcessBounds { window: 1, follow_count: 1, assumption, ..leader }];
    Bounds { processes, starts_with_leader: true, slot_count: 7, floor_raise_count: 1, ..Bounds::default() }
}

/// A zonal leader, and standbys with and without zonal buckets. One bucket may lose any object.
fn create_zonal_bounds(write_quorum: u8) -> ZonalBounds {
    let leader = ZonalProcessBounds {
        write_quorum: Some(write_quorum),
        window: 2,
        copies_batches: true,
        data_slot_count: 6,
        retry_count: 4,
        timeout_count: 1,
        ..ZonalProcessBounds::default()
    };
    let standby = ZonalProcessBounds { follow_count: 1, takeover_count: 1, ..leader };
    let processes = vec![leader, standby, ZonalProcessBounds { write_quorum: None, ..standby }];
    ZonalBounds { processes, lossy_bucket_count: 1, floor_raise_count: 2, failure_count: 1, ..ZonalBounds::default() }
}

fn assert_safe(result: Result<GoalReport, Counterexample>) {
    let report = result.unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{report:?}");
    assert!(report.goal_count > 0, "the bounds exclude a goal");
}

#[test]
fn scan_beside_a_takeover_includes_every_acknowledged_batch() {
    assert_safe(check_goal_model(&create_bounds(2, Assumption::None)));
}

#[test]
fn scan_beside_a_void_claim_includes_every_acknowledged_batch() {
    assert_safe(check_goal_model(&Bounds {
        slot_count: 6,
        floor_raise_count: 0,
        ..create_bounds(1, Assumption::NoBatchInFlight)
    }));
}

#[test]
fn scan_of_a_zonal_database_includes_every_acknowledged_batch() {
    for write_quorum in [3, 2] {
        assert_safe(sample_zonal_goal_model(&create_zonal_bounds(write_quorum), 0..WALK_COUNT));
    }
}

#[cfg(debug_assertions)]
mod planted_bugs {
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
    use slotdb_sim::oracle::Property;

    use super::*;

    const MAX_BUG_WALK_COUNT: u64 = 100_000;

    fn assert_caught(bug: PlantedBug, run_check: impl FnOnce() -> Result<GoalReport, Counterexample>) {
        set_planted_bug(Some(bug));
        let Counterexample { violation, .. } = run_check().expect_err("the search finds a violation");
        set_planted_bug(None);
        assert_eq!(violation.property, Property::Linearizability, "{violation}");
        assert!(violation.message.contains("a scan stops at"), "{violation}");
    }

    #[test]
    fn goal_from_a_slot_that_may_precede_the_scan_is_caught() {
        let mut bounds = create_bounds(1, Assumption::None);
        bounds.processes =
            vec![ProcessBounds { window: 3, data_slot_count: 3, repeats_batches: true, ..bounds.processes[0] }];
        assert_caught(PlantedBug::GoalIgnoresCompleteBelow, || check_goal_model(&bounds));
    }

    #[test]
    fn goal_after_a_collected_slot_is_caught() {
        assert_caught(PlantedBug::GoalSkipsFloorCheck, || check_goal_model(&create_bounds(1, Assumption::None)));
    }

    #[test]
    fn both_bugs_are_caught_in_a_zonal_log() {
        let mut bounds = create_zonal_bounds(3);
        bounds.processes = vec![ZonalProcessBounds { window: 3, repeats_batches: true, ..bounds.processes[0] }];
        for bug in [PlantedBug::GoalIgnoresCompleteBelow, PlantedBug::GoalSkipsFloorCheck] {
            assert_caught(bug, || sample_zonal_goal_model(&bounds, 0..MAX_BUG_WALK_COUNT));
        }
    }
}
