//! The progress check beside a client that has more requests than it may send at once.

use slotdb_client::ClientLimits;
use slotdb_sim::oracle::Property;
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::create_schema;

use crate::failover::SECOND;

/// A client with 4 requests in flight restarts, and must resolve the hundreds of writes that it had queued.
fn restart_client_with_backlog() -> Simulation {
    let limits = ClientLimits { max_in_flight_requests: 4, ..ClientLimits::default() };
    let client = ClientSettings { limits, timeout: 60 * SECOND, max_interval_ms: 5, ..ClientSettings::new_pinned(0) };
    let mut simulation = Simulation::new(Scenario { clients: vec![client], ..Scenario::new_healthy(0, 1) });
    simulation.run_for(5 * SECOND).unwrap();
    simulation.inject_fault(Fault::RestartClient(0));
    simulation
}

#[test]
fn backlog_that_shrinks_may_outlast_the_progress_timeout() {
    let mut simulation = restart_client_with_backlog();
    let started_at = simulation.get_time();
    simulation.run_to_end().unwrap();
    assert!(simulation.get_time() - started_at > 25 * SECOND);
}

#[test]
fn backlog_that_does_not_shrink_extends_no_timeout() {
    let mut simulation = restart_client_with_backlog();
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Pause(3600 * SECOND)));
    let violation = simulation.run_scripts(0..1, |_| create_schema()).unwrap_err();
    assert_eq!(violation.property, Property::Progress);
    assert!(violation.message.starts_with("after 15s "), "{violation}");
}

#[test]
fn low_pending_limit_of_a_node_does_not_delay_the_resolves_of_a_backlog() {
    let client = ClientSettings { timeout: 60 * SECOND, max_interval_ms: 5, ..ClientSettings::new_pinned(0) };
    let mut scenario = Scenario { clients: vec![client], ..Scenario::new_healthy(0, 1) };
    scenario.nodes[0].tuning.max_pending_intents = 6;
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(2 * SECOND).unwrap();
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Pause(3 * SECOND)));
    simulation.run_for(2 * SECOND).unwrap();
    simulation.inject_fault(Fault::RestartClient(0));
    simulation.run_to_end().unwrap();
}
