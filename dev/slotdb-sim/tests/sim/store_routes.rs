//! Any subset of store requests fails or stalls. If one linked node is unaffected, every request meets its deadline.
//! If all are affected alike, the leader stays, and the routes add few requests.

use std::time::Duration;

use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{Random, RequestFailure, SubsetEffect, SubsetFault};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::Workload;

use crate::failover::SECOND;
use crate::seed_runner::check_seeds;

/// Longer than a degraded node needs to give up its clients and its duty.
const FAULT_DURATION: Duration = Duration::from_secs(15);
/// A quarter of a client's default timeout. Without a fault, the slowest request of these runs takes about a second.
const DEADLINE: Duration = Duration::from_millis(2500);

/// Each node has small caches and a client with the random workload, which needs every kind of request.
fn start_busy_cluster(seed: u64, node_count: usize) -> Simulation {
    let mut scenario = Scenario::new_healthy(seed, node_count);
    for node in &mut scenario.nodes {
        (node.engine.cache_bytes, node.tuning.layer_age, node.tuning.backlog_bytes) = (4096, SECOND, 20_000);
    }
    let create_client = |index| ClientSettings { max_interval_ms: 200, ..ClientSettings::new_pinned(index) };
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(SECOND).unwrap();
    (0..node_count).for_each(|index| simulation.add_client(create_client(index), Workload::new_random()));
    simulation.run_for(3 * SECOND).unwrap();
    simulation
}

/// All nodes but one may have a fault, each its own.
fn measure_slowest_request(seed: u64) -> Duration {
    let random = &mut Random::new(!seed);
    let node_count = random.choose(&[2, 3, 3, 4]);
    let mut simulation = start_busy_cluster(seed, node_count);
    let mut node_indexes = Vec::from_iter(0..node_count);
    random.shuffle(&mut node_indexes);
    let faulty_count = random.choose(&[1, 1, node_count - 1]);
    let faults =
        Vec::from_iter(node_indexes[..faulty_count].iter().map(|index| SubsetFault::draw(vec![*index], random)));
    simulation.set_subset_faults(faults.clone());
    simulation.take_slowest_request();
    let checkpoint_count = simulation.get_statistics().checkpoint_count;
    simulation.run_for(FAULT_DURATION).unwrap();
    let (duration, request) = simulation.take_slowest_request();
    if duration >= DEADLINE {
        println!("seed {seed}: {duration:?} for {request:.110} with {} and {faults:?}", simulation.format_roles());
    }
    assert!(simulation.get_statistics().checkpoint_count >= checkpoint_count + 3, "seed {seed}: {faults:?}");
    simulation.run_to_end().unwrap_or_else(|violation| panic!("seed {seed}: {violation} after {faults:?}"));
    duration
}

#[test]
fn every_request_meets_its_deadline_while_one_linked_node_is_unaffected() {
    check_seeds(0..60, measure_slowest_request, |duration| *duration < DEADLINE);
}

/// Returns the number of new epochs, and by how many the attempts exceed the requests plus the budget.
fn run_shared_fault(seed: u64) -> (u64, i64) {
    let random = &mut Random::new(!seed);
    let node_count = random.choose(&[2, 3, 4]);
    let mut simulation = start_busy_cluster(seed, node_count);
    // From then on a degraded leader would hand over.
    simulation.run_for(FAULT_DURATION).unwrap();
    let fault = SubsetFault::draw((0..node_count).collect(), random);
    simulation.set_subset_faults(vec![fault.clone()]);
    let (epoch_count, before) = (simulation.get_statistics().epoch_count, simulation.get_route_counts());
    simulation.run_for(2 * FAULT_DURATION).unwrap();
    let after = simulation.get_route_counts();
    simulation.set_subset_faults(Vec::new());
    simulation.run_for(3 * SECOND).unwrap();
    let request_count = after.request_count - before.request_count;
    // A repeat that is answered first replaces a request that its caller would have sent.
    let wasted_count = (after.repeat_count - before.repeat_count) - (after.won_repeat_count - before.won_repeat_count);
    // Each of at most 8 affected classes of a node starts with 32 repeats, and gains one a second.
    let budget = request_count / 10 + node_count as u64 * 8 * (32 + 2 * FAULT_DURATION.as_secs()) / 2;
    let result = (simulation.get_statistics().epoch_count - epoch_count, wasted_count as i64 - budget as i64);
    if result.0 > 0 || result.1 > 0 {
        println!("seed {seed}: {wasted_count} repeats beside {request_count} requests with {fault:?}");
    }
    result
}

fn is_harmless(&(epoch_count, excess_count): &(u64, i64)) -> bool {
    epoch_count == 0 && excess_count <= 0
}

#[test]
fn fault_of_every_node_deposes_nobody_and_adds_a_tenth_to_the_requests_at_most() {
    check_seeds(0..40, run_shared_fault, is_harmless);
}

fn assert_caught(bug: PlantedBug, is_shown: impl Fn(u64) -> bool + std::panic::RefUnwindSafe) {
    set_planted_bug(Some(bug));
    let seed = (0..60).find(|seed| std::panic::catch_unwind(|| is_shown(*seed)).unwrap_or(true));
    set_planted_bug(None);
    assert!(seed.is_some(), "no seed shows {bug:?}");
}

#[test]
fn repeats_on_the_same_route_are_caught() {
    assert_caught(PlantedBug::RepeatOnSameRoute, |seed| measure_slowest_request(seed) >= DEADLINE);
}

#[test]
fn repeats_without_a_budget_are_caught() {
    assert_caught(PlantedBug::RepeatWithoutBudget, |seed| run_shared_fault(seed).1 > 0);
}

#[test]
fn degradation_without_a_comparison_is_caught() {
    assert_caught(PlantedBug::DegradeWithoutComparison, |seed| run_shared_fault(seed).0 > 0);
}

pub fn create_lasting_fault(node_index: usize, method: &'static str, effect: SubsetEffect) -> SubsetFault {
    SubsetFault {
        node_indexes: vec![node_index],
        methods: vec![method],
        path_prefixes: vec![""],
        name_divisor: 1,
        size_range: 0..usize::MAX,
        probability: 1.0,
        effect,
    }
}

/// The followers' rank and duty also depend on their own faults, so one follower has one.
#[test]
fn degraded_leader_hands_over_once_and_not_to_a_degraded_follower() {
    let run_seed = |seed| {
        let mut simulation = start_busy_cluster(seed, 3);
        let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        let faulty_index = (leader_index + 1 + seed as usize % 2) % 3;
        let effects = [SubsetEffect::Failure(RequestFailure::Error), SubsetEffect::Stall];
        let follower_fault = create_lasting_fault(faulty_index, "GET", effects[seed as usize / 2 % 2]);
        simulation.set_subset_faults(vec![follower_fault.clone()]);
        simulation.run_for(FAULT_DURATION).unwrap();
        let leader_fault = create_lasting_fault(leader_index, "PUT", effects[seed as usize / 4 % 2]);
        simulation.set_subset_faults(vec![follower_fault, leader_fault]);
        simulation.run_for(4 * FAULT_DURATION).unwrap();
        let is_healthy_leading = simulation.list_nodes(NodeRole::Leader) == [3 - leader_index - faulty_index];
        (is_healthy_leading, simulation.get_statistics().epoch_count)
    };
    check_seeds(0..8, run_seed, |result| *result == (true, 2));
}

/// Its successor may have the fault, and has only the other survivor to send requests through.
#[test]
fn takeover_ends_within_two_seconds_whichever_requests_of_one_survivor_fail() {
    let measure_takeover = |seed: u64| {
        let random = &mut Random::new(!seed);
        let mut simulation = start_busy_cluster(seed, 3);
        let fault = SubsetFault::draw(vec![random.choose(&simulation.list_nodes(NodeRole::Follower))], random);
        simulation.set_subset_faults(vec![fault.clone()]);
        simulation.run_for(random.draw_duration(0..=1000)).unwrap();
        let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        let kill = NodeFault::Kill { downtime: 600 * SECOND, closes_sockets: random.draw_bool(0.5) };
        simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        let duration = simulation.measure_write((leader_index + 1) % 3).unwrap();
        if duration >= 2 * SECOND {
            println!("seed {seed}: {duration:?} with {fault:?}");
        }
        duration
    };
    check_seeds(0..60, measure_takeover, |duration| *duration < 2 * SECOND);
}

#[test]
fn healthy_cluster_sends_almost_nothing_through_peers() {
    let measure_share = |seed| {
        let mut simulation = start_busy_cluster(seed, 3);
        simulation.run_for(FAULT_DURATION).unwrap();
        let counts = simulation.get_route_counts();
        counts.peer_attempt_count * 1000 / counts.request_count
    };
    check_seeds(0..4, measure_share, |per_mille| *per_mille <= 10);
}

/// An epoch with a quorum of two, which releases up to 0.3.0 wrote, needs the answers of the late bucket too.
#[test]
fn takeover_ends_although_one_zonal_bucket_answers_two_seconds_late() {
    for (write_quorum, max_duration) in [(3, SECOND), (2, 10 * SECOND)] {
        let measure_takeover = |seed: u64| {
            let scenario = Scenario::new_healthy(seed, 3).with_zonal_policy(crate::zonal::create_policy(write_quorum));
            let (mut simulation, leader_index) = crate::failover::start_cluster(scenario);
            simulation.set_subset_faults(vec![SubsetFault {
                node_indexes: vec![0, 1, 2],
                methods: vec!["GET", "PUT", "LIST", "DELETE"],
                path_prefixes: vec!["zones/2/"],
                ..create_lasting_fault(0, "PUT", SubsetEffect::Delay(2 * SECOND))
            }]);
            simulation.run_for(Duration::from_millis(seed * 5)).unwrap();
            let kill = NodeFault::Kill { downtime: 600 * SECOND, closes_sockets: true };
            simulation.inject_fault(Fault::Node(Target::Node(leader_index), kill));
            simulation.measure_write((leader_index + 1) % 3).unwrap()
        };
        check_seeds(0..12, measure_takeover, |duration| *duration < max_duration);
    }
}
