//! The case that only the abort list prevents: a leader confirms a direct insert during a takeover, after the successor
//! has searched the inbox for it and has sequenced its abort or its writer's retirement.

use std::time::Duration;

use slotdb_format::model::Route;
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::Random;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target};
use slotdb_sim::workload::{create_order, create_schema};

use crate::direct_inserts::start_request;
use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;

/// The leader pauses before its own client's insert, and resumes while the successor's fences are in flight. Its slot is
/// lost. `create_fault` gets the index of a client of the successor.
fn run_insert_beside_fences(seed: u64, create_fault: fn(usize) -> Fault) -> CheckResult<RunReport> {
    let (mut simulation, mut random) = (Simulation::new(Scenario::new_healthy(seed, 2)), Random::new(seed));
    simulation.run_scripts(0..2, |_| create_schema())?;
    simulation.run_for(2 * SECOND)?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let successor_index = 1 - leader_index;
    // The leader confirms nothing until one of its PUTs has opened the direct path.
    simulation.run_scripts([leader_index], |_| vec![create_order(0, 0, Route::Direct)])?;
    simulation.run_for(SECOND / 5)?;
    let delay_puts = |kind, delay| NodeFault::DelayRequests { kind, delay, percentage: 100 };
    let (pause, fence_delay) = (random.draw_duration(200..=500), random.draw_duration(400..=900));
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    for (node_index, fault) in [
        (leader_index, partition),
        (leader_index, delay_puts("PUT log", 3 * SECOND)),
        (leader_index, NodeFault::Pause(pause)),
        (successor_index, delay_puts("PUT fence", fence_delay)),
        (successor_index, delay_puts("PUT claim", fence_delay)),
    ] {
        simulation.inject_fault(Fault::Node(Target::Node(node_index), fault));
    }
    start_request(&mut simulation, leader_index, create_order(1, 0, Route::Direct));
    simulation.run_for(random.draw_duration(10..=150))?;
    simulation.inject_fault(create_fault(successor_index));
    simulation.run_for(Duration::from_secs(3))?;
    simulation.run_to_end()
}

fn run_resolve(seed: u64) -> CheckResult<RunReport> {
    run_insert_beside_fences(seed, Fault::ResolveOpenInserts)
}

fn run_retirement(seed: u64) -> CheckResult<RunReport> {
    run_insert_beside_fences(seed, Fault::RetireWriters)
}

#[test]
fn an_insert_that_is_confirmed_beside_a_takeover_is_neither_aborted_nor_retired() {
    for (seed, run_seed) in (0..200).zip([run_resolve, run_retirement].into_iter().cycle()) {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn acknowledging_an_id_of_the_abort_list_is_caught() {
    assert_caught(PlantedBug::AcknowledgeListedId, run_resolve, Property::Durability);
}

#[test]
fn acknowledging_a_writer_that_the_abort_list_retires_is_caught() {
    assert_caught(PlantedBug::AcknowledgeRetiredWriter, run_retirement, Property::Durability);
}
