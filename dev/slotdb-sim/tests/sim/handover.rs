//! An operator drains a node, or moves the leadership to one.

use std::time::Duration;

use slotdb_format::wire::{NodeControl, NodeRole};
use slotdb_sim::environment::{Host, Random};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::Workload;

use crate::failover::{SECOND, start_cluster};
use crate::seed_runner::check_seeds;

/// Repeats `control` as the command does.
fn run_control(simulation: &mut Simulation, node_index: usize, control: NodeControl) {
    let start = simulation.get_time();
    while !simulation.control_node(node_index, control).unwrap().is_complete {
        assert!(simulation.get_time() - start < 2 * SECOND, "{control:?}: {}", simulation.format_roles());
        simulation.run_for(Duration::from_millis(20)).unwrap();
    }
}

/// Of 12 nodes, most get their batches through a relay.
#[test]
fn leadership_moves_to_any_follower_in_one_epoch_and_delays_no_write_by_a_third_of_a_second() {
    let run_seed = |seed| {
        let node_count = [2, 3, 12][seed as usize % 3];
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, node_count));
        simulation.take_slowest_request();
        for epoch_count in 2..5 {
            let node_index = Random::new(seed + epoch_count).choose(&simulation.list_nodes(NodeRole::Follower));
            run_control(&mut simulation, node_index, NodeControl::TakeLeadership);
            simulation.run_for(SECOND).unwrap();
            let result = (simulation.list_nodes(NodeRole::Leader), simulation.get_statistics().epoch_count);
            assert_eq!(result, (vec![node_index], epoch_count), "seed {seed}");
        }
        simulation.take_slowest_request().0
    };
    check_seeds(0..12, run_seed, |duration| *duration < SECOND / 3);
}

#[test]
fn two_followers_that_ask_for_the_leadership_at_once_get_it_in_turn() {
    let (mut simulation, _) = start_cluster(Scenario::new_healthy(0, 3));
    let mut node_indexes = simulation.list_nodes(NodeRole::Follower);
    for _ in 0..100 {
        node_indexes.retain(|index| !simulation.control_node(*index, NodeControl::TakeLeadership).unwrap().is_complete);
        simulation.run_for(Duration::from_millis(20)).unwrap();
    }
    assert_eq!((node_indexes, simulation.get_statistics().epoch_count), (Vec::new(), 3));
}

/// With slow PUTs, two takeovers in a row would otherwise be one long stall.
#[test]
fn drained_candidate_commits_before_it_hands_over() {
    let run_seed = |seed| {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.set_put_latency(400);
        simulation.run_for(10 * SECOND).unwrap();
        simulation.inject_fault(Fault::Node(
            Target::Leaders,
            NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true },
        ));
        simulation.run_for(SECOND / 20).unwrap();
        let candidate_index = simulation.list_nodes(NodeRole::Candidate)[0];
        simulation.control_node(candidate_index, NodeControl::Drain).unwrap();
        let mut step_count = 0;
        for _ in 0..300 {
            simulation.run_for(Duration::from_millis(10)).unwrap();
            step_count += u32::from(simulation.list_nodes(NodeRole::Leader) == [candidate_index]);
        }
        assert_eq!(simulation.get_statistics().epoch_count, 3, "seed {seed}");
        Duration::from_millis(10) * step_count
    };
    check_seeds(0..4, run_seed, |tenure| *tenure >= Duration::from_millis(400));
}

#[test]
fn drained_leader_loses_its_clients_and_leads_again_only_if_no_other_node_is_left() {
    for seed in 0..10 {
        let (mut simulation, drained_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let settings = ClientSettings { node_indexes: vec![0, 1, 2], ..ClientSettings::new_pinned(0) };
        (0..9).for_each(|_| simulation.add_client(settings.clone(), Workload::new_random()));
        simulation.run_for(SECOND).unwrap();
        run_control(&mut simulation, drained_index, NodeControl::Drain);
        assert!(
            (4..13).all(|index| simulation.get_client_node(index) != Some(Host::Node(drained_index))),
            "seed {seed}"
        );
        for is_last in [false, true] {
            simulation.run_for(SECOND).unwrap();
            let kill = NodeFault::Kill { downtime: 600 * SECOND, closes_sockets: true };
            simulation.inject_fault(Fault::Node(Target::Leaders, kill));
            simulation.run_for(SECOND / 2).unwrap();
            let leader_indexes = simulation.list_nodes(NodeRole::Leader);
            assert_eq!((leader_indexes.len(), leader_indexes[0] == drained_index), (1, is_last), "seed {seed}");
        }
    }
}

#[test]
fn handovers_among_random_faults_keep_every_promise() {
    let run_seed = |seed| {
        let (mut scenario, random) = (Scenario::from_seed(seed), &mut Random::new(!seed));
        for _ in 0..12 {
            let time = random.draw_duration(0..=scenario.duration.as_millis() as u64);
            let target = Target::Node(random.draw_index(scenario.nodes.len()));
            let controls =
                random.choose(&[[NodeControl::TakeLeadership; 2], [NodeControl::Drain, NodeControl::Undrain]]);
            let times = [time, (time + SECOND / 3).min(scenario.duration - Duration::from_micros(1))];
            scenario.faults.extend(
                times.into_iter().zip(controls.map(|control| Fault::Node(target, NodeFault::Control(control)))),
            );
        }
        run_scenario(scenario).err().map(|violation| violation.to_string())
    };
    check_seeds(0..60, run_seed, Option::is_none);
}
