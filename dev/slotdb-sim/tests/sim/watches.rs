//! Pushed watches and views. The oracle checks each page, each progress message and each read of a view.

use slotdb_format::planted_bugs::PlantedBug;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::simulation::{RunReport, Scenario, run_scenario};

use crate::planted_bugs::assert_caught;

fn run_random_faults(seed: u64) -> CheckResult<RunReport> {
    run_scenario(Scenario::from_seed(seed))
}

#[test]
fn pushing_past_skipped_batches_is_caught() {
    assert_caught(PlantedBug::PushSkipsGap, run_random_faults, Property::SnapshotRead);
}

#[test]
fn progress_that_overtakes_a_page_is_caught() {
    assert_caught(PlantedBug::ProgressOvertakesPage, run_random_faults, Property::SnapshotRead);
}

#[test]
fn progress_of_another_connection_is_caught() {
    assert_caught(PlantedBug::WatchSurvivesConnection, run_random_faults, Property::SnapshotRead);
}

#[test]
fn lease_that_starts_at_its_response_is_caught() {
    assert_caught(PlantedBug::ViewLeaseStartsAtResponse, run_random_faults, Property::Freshness);
}

#[test]
fn view_with_overdue_rows_is_caught() {
    assert_caught(PlantedBug::ViewIgnoresOverdueRows, run_random_faults, Property::Expiry);
}

#[test]
fn view_without_own_writes_is_caught() {
    assert_caught(PlantedBug::ViewIgnoresLastPosition, run_random_faults, Property::ReadYourWrites);
}
