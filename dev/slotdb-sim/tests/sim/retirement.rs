//! Retiring writers loses no acknowledged write and applies none twice.

use std::time::Duration;

use slotdb_format::model::Route;
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::{ClientSettings, CommandKind, Interruption, Trigger};
use slotdb_sim::simulation::{Fault, RunReport, Scenario, Simulation, run_scenario};
use slotdb_sim::workload::{Workload, create_order, create_schema};

use crate::direct_inserts::run_fault_after_unreserved_insert;
use crate::planted_bugs::assert_caught;

/// The random faults of `seed`, while the writer ids in use are retired every 300 ms.
fn create_retirement_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::from_seed(seed);
    let client_count = scenario.clients.len();
    let create_fault =
        |index: usize| (Duration::from_millis(300 * index as u64), Fault::RetireWriters(index % client_count));
    scenario.faults.extend((1..100).map(create_fault));
    scenario
}

fn run_retirements_under_faults(seed: u64) -> CheckResult<RunReport> {
    run_scenario(create_retirement_scenario(seed))
}

/// A follower takes a direct insert, and a client of the leader retires its writer. With an odd
/// seed the follower's PUT is delayed until after the retirement.
fn run_retirement_of_direct_insert(seed: u64) -> CheckResult<RunReport> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| create_schema())?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let duration = Duration::from_millis(seed % 2 * 250);
    let trigger = Trigger { kind: CommandKind::PutInbox, interruption: Interruption::PauseBefore, duration };
    simulation.inject_fault(Fault::Arm(trigger));
    let script = Workload::new_scripted(vec![create_order(1, 0, Route::Direct)]);
    simulation.add_client(ClientSettings::new_pinned((leader_index + 1) % 3), script);
    simulation.run_for(Duration::from_millis(seed % 150))?;
    simulation.inject_fault(Fault::RetireWriters(leader_index));
    simulation.run_for(Duration::from_secs(2))?;
    simulation.run_to_end()
}

fn run_retirement_of_unreserved_insert(seed: u64) -> CheckResult<RunReport> {
    run_fault_after_unreserved_insert(seed, Fault::RetireWriters)
}

#[test]
fn clients_continue_under_new_ids_while_nodes_fail() {
    let count_reissued = |seed| {
        let mut simulation = Simulation::new(create_retirement_scenario(seed));
        simulation.run_to_end().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        simulation.get_oracle().reissued_count
    };
    let reissued_count: u64 = (0..40).chain([376, 457, 896, 926, 1244, 1698]).map(count_reissued).sum();
    assert!(reissued_count > 100);
}

#[test]
fn retiring_never_loses_an_acknowledged_direct_insert() {
    (0..150).for_each(|seed| {
        _ = run_retirement_of_direct_insert(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"))
    });
    (0..20).for_each(|seed| _ = run_retirement_of_unreserved_insert(seed).expect("the run has no violation"));
}

#[test]
fn accepting_a_retired_writer_is_caught() {
    assert_caught(PlantedBug::AcceptRetiredWriter, run_retirements_under_faults, Property::ExactlyOnce);
}

#[test]
fn reissuing_a_write_that_may_be_applied_is_caught() {
    assert_caught(PlantedBug::ReissueAmbiguousWrite, run_retirements_under_faults, Property::ExactlyOnce);
}

#[test]
fn retiring_without_searching_the_inbox_is_caught() {
    assert_caught(PlantedBug::RetireWithoutInboxSearch, run_retirement_of_unreserved_insert, Property::Durability);
}
