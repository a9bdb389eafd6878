//! While one node can write to the bucket, that node leads or carries the leader's requests.

use std::time::Duration;

use slotdb_format::wire::{NodeControl, NodeRole};
use slotdb_sim::environment::{Random, RequestFailure, SubsetEffect, SubsetFault};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::create_schema;

use crate::failover::{SECOND, start_cluster};
use crate::seed_runner::check_seeds;
use crate::store_routes::create_lasting_fault;

/// The longest time for which the log may stall under lasting faults of all nodes but one.
const MAX_STALL: Duration = Duration::from_secs(20);

/// Runs until a client of `node_index` has committed, and returns how long that took.
fn measure_stall(simulation: &mut Simulation, node_index: usize) -> Duration {
    let (started_at, position) = (simulation.get_time(), simulation.get_oracle().get_position());
    // The slots that were in flight at the start of the fault may still land.
    while simulation.get_oracle().get_position().0 < position.0 + 30 && simulation.get_time() - started_at < MAX_STALL {
        simulation.run_for(SECOND / 10).unwrap();
    }
    match simulation.measure_write(node_index) {
        Ok(_) => simulation.get_time() - started_at,
        Err(violation) => {
            println!("{violation}");
            Duration::MAX
        }
    }
}

/// Fails or stalls every PUT of each node but one follower, and returns that one's index.
fn fail_other_puts(simulation: &mut Simulation, node_count: usize, random: &mut Random) -> usize {
    let healthy_index = random.choose(&simulation.list_nodes(NodeRole::Follower));
    let effect = random.choose(&[SubsetEffect::Failure(RequestFailure::Error), SubsetEffect::Stall]);
    let faulty_indexes = (0..node_count).filter(|index| *index != healthy_index);
    simulation.set_subset_faults(faulty_indexes.map(|index| create_lasting_fault(index, "PUT", effect)).collect());
    healthy_index
}

#[test]
fn only_follower_that_can_write_carries_the_requests_whatever_its_rank() {
    let run_seed = |seed: u64| {
        let (random, node_count) = (&mut Random::new(!seed), [7, 12][seed as usize % 2]);
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, node_count));
        let healthy_index = fail_other_puts(&mut simulation, node_count, random);
        measure_stall(&mut simulation, healthy_index)
    };
    check_seeds(0..12, run_seed, |duration| *duration < MAX_STALL);
}

#[test]
fn only_follower_that_can_write_leads_if_no_request_reaches_it() {
    let run_seed = |seed: u64| {
        let (random, node_count) = (&mut Random::new(!seed), [2, 3, 7][seed as usize % 3]);
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, node_count));
        let healthy_index = fail_other_puts(&mut simulation, node_count, random);
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SilenceRequestsTo(healthy_index)));
        measure_stall(&mut simulation, healthy_index)
    };
    check_seeds(0..12, run_seed, |duration| *duration < MAX_STALL);
}

/// Any subset of the nodes but one loses any subset of its requests, and any direction of a link may be silent.
#[test]
fn log_advances_among_lasting_faults_of_links_and_of_all_nodes_but_one() {
    let run_seed = |seed: u64| {
        let random = &mut Random::new(!seed);
        let node_count = random.choose(&[3, 4, 5, 7, 12]);
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, node_count));
        let healthy_index = random.draw_index(node_count);
        let (shared_fault, probability) = (SubsetFault::draw(Vec::new(), random), random.choose(&[0.5, 1.0, 1.0]));
        let mut faults = Vec::new();
        for index in (0..node_count).filter(|index| *index != healthy_index) {
            let own_fault = SubsetFault::draw(vec![index], random);
            let put_fault = create_lasting_fault(index, "PUT", own_fault.effect);
            let choices = [SubsetFault { node_indexes: vec![index], ..shared_fault.clone() }, own_fault, put_fault];
            let choice_index = if seed.is_multiple_of(2) { 2 } else { random.draw_index(choices.len()) };
            faults.extend(random.draw_bool(probability).then(|| choices[choice_index].clone()));
        }
        simulation.set_subset_faults(faults.clone());
        let mut link_faults = Vec::new();
        for _ in 0..random.draw_index(node_count * 2) {
            let [source, destination] = [(); 2].map(|()| random.draw_index(node_count));
            let destination = random.choose(&[destination, healthy_index]);
            let fault = random.choose(&[NodeFault::BlockPathTo, NodeFault::SilenceRequestsTo])(destination);
            link_faults.extend((source != destination).then_some(Fault::Node(Target::Node(source), fault)));
        }
        link_faults.iter().for_each(|fault| simulation.inject_fault(*fault));
        let duration = measure_stall(&mut simulation, healthy_index);
        if duration >= MAX_STALL {
            let roles = simulation.format_roles();
            println!(
                "seed {seed}: {duration:?} for node {healthy_index} of {roles} with {link_faults:?} and {faults:?}"
            );
        }
        duration
    };
    check_seeds(0..40, run_seed, |duration| *duration < MAX_STALL);
}

#[test]
fn idle_cluster_hands_over_to_no_node_without_the_store() {
    let run_seed = |seed: u64| {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(30 * SECOND).unwrap();
        let (leader_index, followers) =
            (simulation.list_nodes(NodeRole::Leader)[0], simulation.list_nodes(NodeRole::Follower));
        let [faulty_index, healthy_index] = [seed, seed + 1].map(|number| followers[number as usize % 2]);
        simulation.inject_fault(Fault::Node(Target::Node(faulty_index), NodeFault::FailRequests("")));
        simulation.run_for(15 * SECOND).unwrap();
        let is_refused = simulation.control_node(faulty_index, NodeControl::TakeLeadership).is_none();
        simulation.control_node(leader_index, NodeControl::Drain).unwrap();
        simulation.run_for(SECOND).unwrap();
        (is_refused, simulation.list_nodes(NodeRole::Leader) == [healthy_index])
    };
    check_seeds(0..4, run_seed, |result| *result == (true, true));
}
