//! While one node can write to the bucket, that node leads or carries the leader's requests.

use std::time::Duration;

use slotdb_format::wire::{NodeControl, NodeRole};
use slotdb_sim::environment::{Random, RequestFailure, SubsetEffect, SubsetFault};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{Workload, create_schema};

use crate::failover::{SECOND, start_cluster};
use crate::partial_access::{create_deletion, start_loaded_cluster};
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

/// Reads of tables fail on all nodes but one follower, which then gets `list_link_faults(healthy index, leader index)`.
/// Returns whether that follower leads 15 s after the start of a write that needs a stored row, and the number of
/// epochs then and 10 s later.
fn run_table_fault(seed: u64, list_link_faults: impl Fn(usize, usize) -> Vec<Fault>) -> (bool, [u64; 2]) {
    let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
    let healthy_index = (leader_index + 1 + seed as usize % 2) % 3;
    for index in (0..3).filter(|index| *index != healthy_index) {
        simulation.inject_fault(Fault::Node(Target::Node(index), NodeFault::FailRequests("GET tables")));
    }
    list_link_faults(healthy_index, leader_index).into_iter().for_each(|fault| simulation.inject_fault(fault));
    simulation.add_client(ClientSettings::new_pinned(healthy_index), Workload::new_scripted(vec![create_deletion()]));
    simulation.run_for(15 * SECOND).unwrap();
    let is_leading = simulation.list_nodes(NodeRole::Leader) == [healthy_index];
    let epoch_count = simulation.get_statistics().epoch_count;
    simulation.run_for(10 * SECOND).unwrap();
    (is_leading, [epoch_count, simulation.get_statistics().epoch_count])
}

/// A drained node first hands the leadership to each follower that has not yet failed at it.
#[test]
fn only_follower_that_can_read_the_tables_leads_if_no_request_reaches_it_even_if_it_is_drained() {
    for control in [NodeControl::Undrain, NodeControl::Drain] {
        let list_link_faults = |healthy_index, _| {
            vec![
                Fault::Node(Target::Node(healthy_index), NodeFault::Control(control)),
                Fault::Node(Target::AllNodes, NodeFault::SilenceRequestsTo(healthy_index)),
            ]
        };
        let is_expected = |&(is_leading, [epoch_count, later_count]): &(bool, [u64; 2])| {
            is_leading && later_count == epoch_count && (epoch_count == 2 || control == NodeControl::Drain)
        };
        check_seeds(0..4, |seed| run_table_fault(seed, list_link_faults), is_expected);
    }
}

#[test]
fn follower_that_no_request_reaches_deposes_nobody_while_all_listings_fail() {
    let count_epochs = |seed: u64| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let silent_index = (leader_index + 1 + seed as usize % 2) % 3;
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("LIST")));
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SilenceRequestsTo(silent_index)));
        simulation.run_for(20 * SECOND).unwrap();
        simulation.get_statistics().epoch_count
    };
    check_seeds(0..4, count_epochs, |epoch_count| *epoch_count == 1);
}

/// Blocks both directions between `index` and each of `other_indexes`.
pub fn list_blocked_paths(index: usize, other_indexes: impl Iterator<Item = usize>) -> Vec<Fault> {
    let block_path = |source, destination| Fault::Node(Target::Node(source), NodeFault::BlockPathTo(destination));
    let other_indexes = other_indexes.filter(|other_index| *other_index != index);
    other_indexes.flat_map(|other_index| [block_path(index, other_index), block_path(other_index, index)]).collect()
}

/// The leader's log advances, so only its lease shows that its reads fail.
#[test]
fn only_node_that_can_read_the_tables_leads_without_a_link_to_the_leader() {
    let list_link_faults = |healthy_index, leader_index| list_blocked_paths(healthy_index, [leader_index].into_iter());
    check_seeds(0..4, |seed| run_table_fault(seed, list_link_faults), |result| *result == (true, [2, 2]));
}

/// The other follower replaces a leader without followers once, and is then blocked itself.
#[test]
fn only_node_that_can_read_the_tables_commits_the_write_without_any_link() {
    let run_seed = |seed: u64| {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        let healthy_index = (leader_index + 1 + seed as usize % 2) % 3;
        for index in (0..3).filter(|index| *index != healthy_index) {
            simulation.inject_fault(Fault::Node(Target::Node(index), NodeFault::FailRequests("GET tables")));
        }
        list_blocked_paths(healthy_index, 0..3).into_iter().for_each(|fault| simulation.inject_fault(fault));
        simulation.run_scripts([healthy_index], |_| vec![create_deletion()]).is_ok()
    };
    check_seeds(0..4, run_seed, |is_committed| *is_committed);
}

/// The node that is cut off has no client, so it has sent no read of a table.
#[test]
fn table_fault_of_every_node_beside_a_partition_causes_no_takeover() {
    let count_epochs = |seed: u64| {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("GET tables")));
        let cut_off_index = (leader_index + 1 + seed as usize % 2) % 3;
        list_blocked_paths(cut_off_index, 0..3).into_iter().for_each(|fault| simulation.inject_fault(fault));
        for _ in 0..6 {
            simulation.add_client(ClientSettings::new_pinned(leader_index), Workload::new_single(create_deletion()));
            simulation.run_for(10 * SECOND).unwrap();
        }
        simulation.get_statistics().epoch_count
    };
    check_seeds(0..4, count_epochs, |epoch_count| *epoch_count == 1);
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
