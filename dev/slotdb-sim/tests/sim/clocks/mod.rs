//! Wrong clocks, expiry and as-of reads. The oracle compares log time and returned rows with true time.

mod closed_lags;
mod drift;
mod origin;
mod planted_bugs;
mod read_times;
mod restarts;
mod steps;
mod takeovers;

use std::time::Duration;

use slotdb_client::Request;
use slotdb_format::model::{Consistency, MutationKind, Query};
use slotdb_format::store::PutCondition;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{Command, get_true_timestamp};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{SEATS, create_mutation, create_read, create_schema, create_transaction, create_value};

const SECOND: Duration = Duration::from_secs(1);
const DAY_MS: i64 = 86_400_000;

fn create_hold(ttl_ms: u64) -> Request {
    let kind = MutationKind::Put { value: create_value([("cart", 1.0), ("paid", 0.0)]), ttl_ms: Some(ttl_ms) };
    create_transaction(Vec::new(), vec![create_mutation(SEATS, (0, 0), kind)])
}

fn read_hold(consistency: Consistency) -> Request {
    create_read(Query::Get { keys: vec![(SEATS.into(), (0, 0).into())] }, consistency)
}

fn kill_all_nodes(simulation: &mut Simulation, downtime: Duration) {
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Kill { downtime, closes_sockets: true }));
    simulation.run_for(downtime).unwrap();
}

fn reboot_all_machines(simulation: &mut Simulation, downtime: Duration) {
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Kill { downtime, closes_sockets: false }));
    simulation.run_for(downtime).unwrap();
}

/// Writes a row, and returns how far its log time is behind the true time at which the write started.
fn measure_lag_ms(simulation: &mut Simulation) -> i64 {
    let started_at = get_true_timestamp(simulation.get_time());
    simulation.run_scripts(0..1, |_| vec![create_hold(2000)]).unwrap();
    started_at.get_offset_ms(simulation.get_oracle().get_log_time())
}

/// Both clocks of one machine run `error_percent` fast.
struct WrongRate {
    target: Target,
    started_at: Instant,
    error_percent: i64,
}

impl WrongRate {
    fn start(node_count: usize, role: NodeRole, error_percent: i64) -> (Simulation, Self) {
        Self::start_scenario(Scenario::new_healthy(0, node_count), role, error_percent)
    }

    fn start_scenario(scenario: Scenario, role: NodeRole, error_percent: i64) -> (Simulation, Self) {
        let mut simulation = Simulation::new(scenario);
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
        let (target, started_at) = (Target::Node(simulation.list_nodes(role)[0]), simulation.get_time());
        let rate_ppm = 1_000_000_u64.strict_add_signed(error_percent * 10_000);
        simulation.inject_fault(Fault::Node(target, NodeFault::SetClockRate { rate_ppm }));
        (simulation, Self { target, started_at, error_percent })
    }

    fn run_seconds(&self, simulation: &mut Simulation, second_count: u32) {
        for _ in 0..5 * second_count {
            simulation.run_for(SECOND / 5).unwrap();
            let offset_ms = (simulation.get_time() - self.started_at).as_millis() as i64 * self.error_percent / 100;
            simulation.inject_fault(Fault::Node(self.target, NodeFault::SetWallClockOffset { offset_ms }));
        }
    }
}

fn fail_requests(simulation: &mut Simulation, request_kinds: &[&'static str]) {
    for kind in request_kinds {
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests(kind)));
    }
}

/// Requires that log time is late by more than the skew and at most `max_lag_ms`, and that a real time which would
/// select a later write is refused.
fn assert_late_and_refused(simulation: &mut Simulation, max_lag_ms: i64) {
    let time = get_true_timestamp(simulation.get_time());
    let lag_ms = measure_lag_ms(simulation);
    assert!((2001..=max_lag_ms).contains(&lag_ms), "lag_ms is {lag_ms}");
    simulation.run_for(Duration::from_millis(lag_ms as u64) + SECOND).unwrap();
    assert!(!is_time_accepted(simulation, time), "a time selects a write that started {lag_ms} ms later");
}

/// Reads as of `time` once.
fn is_time_accepted(simulation: &mut Simulation, time: Timestamp) -> bool {
    let read_count = simulation.get_statistics().read_count;
    simulation.run_scripts(0..1, |_| vec![read_hold(Consistency::AtTime(time))]).unwrap();
    simulation.get_statistics().read_count > read_count
}
