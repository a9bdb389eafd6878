//! A check fails for each defect in the rules of log time.

use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_sim::oracle::Property;
use slotdb_sim::simulation::run_scenario;

use super::*;
use crate::planted_bugs::assert_caught;

#[test]
fn each_planted_bug_of_log_time_fails_a_test() {
    let cases: [(PlantedBug, fn()); 8] = [
        (PlantedBug::SequenceWithoutClockSample, steps::ttl_starts_at_the_true_time_after_a_suspension),
        (
            PlantedBug::SequenceWithoutClockSample,
            drift::fast_single_node_commits_no_write_before_it_has_read_the_store_clock_again,
        ),
        (
            PlantedBug::ResumeWithoutClockRecord,
            read_times::restart_at_the_first_write_of_a_slow_single_node_without_any_get_selects_no_later_write,
        ),
        (PlantedBug::FollowWallClockStep, steps::wall_clock_that_steps_back_does_not_stop_expiry),
        (PlantedBug::FollowFasterClock, drift::single_node_with_a_fast_clock_expires_no_row_early),
        (
            PlantedBug::StepToRealTime,
            read_times::restart_at_the_first_write_of_a_slow_single_node_without_any_get_selects_no_later_write,
        ),
        (PlantedBug::ForgetInvalidTimes, read_times::time_within_a_closed_lag_is_refused_and_other_times_are_not),
        (PlantedBug::AcceptTimeWhileAhead, read_times::time_is_refused_while_log_time_is_ahead),
    ];
    for (bug, run_test) in cases {
        set_planted_bug(Some(bug));
        let result = std::panic::catch_unwind(run_test);
        set_planted_bug(None);
        assert!(result.is_err(), "no check detects {bug:?}");
    }
}

#[test]
fn monotonic_clock_that_stops_in_a_suspension_is_caught() {
    let run_seed = |seed| run_scenario(Scenario::from_seed(seed));
    assert_caught(PlantedBug::ClockStopsInSuspension, run_seed, Property::Freshness);
}
