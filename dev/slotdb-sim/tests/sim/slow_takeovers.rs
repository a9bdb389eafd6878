//! Takeovers on a slow store by a candidate for which a part of the requests hangs or fails.

use std::time::Duration;

use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{RequestFailure, RequestFault};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};

use crate::failover::{SECOND, start_cluster};
use crate::seed_runner::check_seeds;

const SEED_COUNT: u64 = 10;
const STEP: Duration = Duration::from_millis(5);
const KILL: NodeFault = NodeFault::Kill { downtime: Duration::from_secs(600), closes_sockets: true };

/// PUTs take 225 to 600 ms.
fn start_slow_cluster(seed: u64, node_count: usize) -> (Simulation, usize) {
    start_cluster(Scenario { put_latency_ms: 600, ..Scenario::new_healthy(seed, node_count) })
}

fn stall_requests(simulation: &mut Simulation, target: Target, kind: &'static str, percentage: u8) {
    simulation.inject_fault(Fault::Node(target, NodeFault::DelayRequests { kind, delay: 60 * SECOND, percentage }));
}

/// Returns the time until a node has `role`, or 30 s.
fn wait_for_role(simulation: &mut Simulation, role: NodeRole) -> Duration {
    let start = simulation.get_time();
    while simulation.list_nodes(role).is_empty() && simulation.get_time() - start < 30 * SECOND {
        simulation.run_for(STEP).unwrap();
    }
    simulation.get_time() - start
}

/// Kills the leader, and returns the index of the node that starts to take over.
fn start_takeover(simulation: &mut Simulation) -> usize {
    simulation.inject_fault(Fault::Node(Target::Leaders, KILL));
    wait_for_role(simulation, NodeRole::Candidate);
    simulation.list_nodes(NodeRole::Candidate)[0]
}

fn check_durations(limit: Duration, measure_duration: impl Fn(u64) -> Duration + Sync) {
    check_seeds(0..SEED_COUNT, measure_duration, |duration| *duration < limit);
}

fn measure_takeover_with_stalls(seed: u64, kind: &'static str) -> Duration {
    let (mut simulation, _) = start_slow_cluster(seed, 2);
    stall_requests(&mut simulation, Target::AllNodes, kind, 50);
    start_takeover(&mut simulation);
    wait_for_role(&mut simulation, NodeRole::Leader)
}

#[test]
fn only_candidate_takes_over_although_half_of_its_fences_hang() {
    check_durations(4 * SECOND, |seed| measure_takeover_with_stalls(seed, "PUT fence"));
}

#[test]
fn candidate_whose_fences_mostly_hang_takes_over_through_a_peer() {
    check_durations(5 * SECOND, |seed| {
        let candidate_index = start_takeover(&mut start_slow_cluster(seed, 3).0);
        let (mut simulation, _) = start_slow_cluster(seed, 3);
        stall_requests(&mut simulation, Target::Node(candidate_index), "PUT fence", 90);
        assert_eq!(start_takeover(&mut simulation), candidate_index);
        wait_for_role(&mut simulation, NodeRole::Leader)
    });
}

#[test]
fn candidate_is_kept_while_requests_hang_or_fail_for_every_node() {
    for seed in 0..SEED_COUNT {
        for (stall_percentage, probability) in [(30, 0.0), (70, 0.0), (0, 0.3)] {
            let (mut simulation, _) = start_slow_cluster(seed, 3);
            for kind in ["PUT fence", "PUT log"] {
                stall_requests(&mut simulation, Target::AllNodes, kind, stall_percentage);
            }
            simulation.set_request_fault(Some(RequestFault {
                kind: None,
                failure: RequestFailure::Error,
                probability,
            }));
            let candidate_index = start_takeover(&mut simulation);
            wait_for_role(&mut simulation, NodeRole::Leader);
            assert_eq!(simulation.list_nodes(NodeRole::Leader), [candidate_index], "seed {seed}, {stall_percentage}%");
        }
    }
}
