//! Pushed watches and views. The oracle checks each page, each progress message and each read of a view.

use slotdb_format::planted_bugs::PlantedBug;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{Workload, create_schema};

use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;

fn run_random_faults(seed: u64) -> CheckResult<RunReport> {
    run_scenario(Scenario::from_seed(seed))
}

/// Clients of each of three nodes keep views while `fault` lasts for 1.2 s.
fn run_views(seed: u64, fault: Fault, repair: Fault) -> CheckResult<RunReport> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| create_schema())?;
    (0..15).for_each(|index| simulation.add_client(ClientSettings::new_pinned(index % 3), Workload::new_random()));
    simulation.run_for(SECOND)?;
    simulation.inject_fault(fault);
    simulation.run_for(SECOND * 6 / 5)?;
    simulation.inject_fault(repair);
    simulation.run_for(SECOND / 2)?;
    simulation.run_to_end()
}

fn run_delayed_responses(seed: u64) -> CheckResult<RunReport> {
    let partition = NodeFault::Partition { blocks_incoming: false, blocks_outgoing: true, includes_clients: true };
    run_views(seed, Fault::Node(Target::Followers, partition), Fault::HealNetwork)
}

fn run_stalled_log(seed: u64) -> CheckResult<RunReport> {
    run_views(seed, Fault::Node(Target::AllNodes, NodeFault::LosePuts), Fault::ReconnectStore)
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
    assert_caught(PlantedBug::ViewLeaseStartsAtResponse, run_delayed_responses, Property::Freshness);
}

#[test]
fn view_with_overdue_rows_is_caught() {
    assert_caught(PlantedBug::ViewIgnoresOverdueRows, run_stalled_log, Property::Expiry);
}

#[test]
fn view_without_own_writes_is_caught() {
    assert_caught(PlantedBug::ViewIgnoresLastPosition, run_random_faults, Property::ReadYourWrites);
}
