//! Nodes that are slow rather than dead must settle on one leader, and still replace one that fails.

use std::time::Duration;

use slotdb_format::model::Route;
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::Random;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::create_order;

use crate::failover::{SECOND, start_cluster, wait_for_successor};
use crate::seed_runner::check_seeds;

const STEP: Duration = Duration::from_millis(10);
const SEED_COUNT: u64 = 5;

/// A node that leads or takes over runs for 10 to 50 ms at a time, between pauses of up to `max_pause_ms`.
fn starve_leaders(simulation: &mut Simulation, node_count: usize, max_pause_ms: u64, random: &mut Random) {
    let end = simulation.get_time() + 10 * SECOND;
    let mut pause_times = vec![simulation.get_time(); node_count];
    while simulation.get_time() < end {
        for node_index in [NodeRole::Leader, NodeRole::Candidate].map(|role| simulation.list_nodes(role)).concat() {
            let pause_at = &mut pause_times[node_index];
            if *pause_at <= simulation.get_time() {
                let pause = random.draw_duration(0..=max_pause_ms);
                simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::Pause(pause)));
                *pause_at = simulation.get_time() + pause + random.draw_duration(10..=50);
            }
        }
        simulation.run_for(STEP).unwrap();
    }
}

/// `run_slowly` takes 10 s. Its sudden start may cost takeovers, which must then cease while writes go on.
fn check_stability(node_count: usize, run_slowly: impl Fn(&mut Simulation, &mut Random) + Sync) {
    let run_seed = |seed| {
        let ((mut simulation, _), random) =
            (start_cluster(Scenario::new_healthy(seed, node_count)), &mut Random::new(seed));
        let [first, second] = [(); 2].map(|()| {
            run_slowly(&mut simulation, random);
            simulation.get_statistics()
        });
        (first.epoch_count, second.epoch_count, second.committed_count - first.committed_count)
    };
    check_seeds(0..SEED_COUNT, run_seed, |&(first_epoch_count, second_epoch_count, committed_count)| {
        first_epoch_count <= 4 && second_epoch_count == first_epoch_count && committed_count >= 3 * node_count as u64
    });
}

#[test]
fn nodes_that_starve_while_they_lead_settle_on_one_leader() {
    for (node_count, max_pause_ms) in [(3, 300), (20, 300), (20, 800)] {
        check_stability(node_count, |simulation, random| starve_leaders(simulation, node_count, max_pause_ms, random));
    }
}

/// The first stall costs a takeover, and its length is known only when the old leader returns.
#[test]
fn leaders_that_stall_every_few_seconds_are_replaced_once() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 6));
        for _ in 0..6 {
            simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(SECOND / 5)));
            simulation.run_for(3 * SECOND).unwrap();
        }
        assert_eq!(simulation.get_statistics().epoch_count, 2, "seed {seed}");
    }
}

/// Each successor reports its predecessor's longest delay.
#[test]
fn takeovers_do_not_renew_an_old_delay() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
        for pause in [SECOND * 3 / 10].into_iter().chain([2 * SECOND; 4]) {
            simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(pause)));
            simulation.run_for(6 * SECOND).unwrap();
        }
        let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
        let duration = wait_for_successor(&mut simulation, leader_index, 1);
        assert!(duration < SECOND / 4, "seed {seed} took {duration:?}");
    }
}

/// The load follows the leader, so a takeover only moves the queue.
#[test]
fn leader_with_a_saturated_link_is_kept() {
    for node_count in [3, 20] {
        check_stability(node_count, |simulation, random| {
            for _ in 0..100 {
                // The queue builds up within 4 s, and its length then varies.
                let max_delay_ms = ((simulation.get_time().0 / 1000).saturating_sub(3000) / 4).min(1000);
                let delay = random.draw_duration(max_delay_ms / 2..=max_delay_ms);
                simulation.inject_fault(Fault::ReconnectStore);
                simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::DelayStore(delay)));
                simulation.run_for(SECOND / 10).unwrap();
            }
        });
    }
}

/// Each new leader at once has the whole queue, so no gradual rise teaches it the latency.
#[test]
fn leaders_whose_links_are_saturated_from_the_start_settle_on_one() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
        let [first_count, second_count] = [(); 2].map(|()| {
            for _ in 0..100 {
                simulation.inject_fault(Fault::ReconnectStore);
                simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::DelayStore(SECOND * 3 / 4)));
                simulation.run_for(SECOND / 10).unwrap();
            }
            simulation.get_statistics().epoch_count
        });
        assert!(
            first_count <= 8 && second_count == first_count,
            "seed {seed}: {first_count}, then {second_count} epochs"
        );
    }
}

#[test]
fn slow_leader_does_not_step_down_when_its_links_break() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        for put_latency_ms in (1..=15).map(|step| step * 200) {
            simulation.set_put_latency(put_latency_ms);
            simulation.run_for(SECOND).unwrap();
            simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::ResetConnections));
            simulation.run_for(SECOND / 10).unwrap();
            assert_eq!(simulation.list_nodes(NodeRole::Leader), [leader_index], "seed {seed} at {put_latency_ms} ms");
        }
    }
}

#[test]
fn stalling_node_replaces_a_candidate_without_a_store_within_six_seconds() {
    let durations = (0..10).map(|seed| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let pause_nodes = |simulation: &mut Simulation, target, pause| {
            simulation.inject_fault(Fault::Node(target, NodeFault::Pause(pause)));
            simulation.run_for(pause + SECOND / 5).unwrap();
        };
        [2, 2, 6, 6, 12, 12]
            .into_iter()
            .for_each(|tenths| pause_nodes(&mut simulation, Target::AllNodes, SECOND * tenths / 10));
        simulation.run_for(SECOND / 5).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader), [leader_index], "seed {seed}");
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        while simulation.list_nodes(NodeRole::Candidate).is_empty() {
            simulation.run_for(STEP).unwrap();
        }
        let candidate_index = simulation.list_nodes(NodeRole::Candidate)[0];
        simulation.inject_fault(Fault::Node(Target::Node(candidate_index), NodeFault::DisconnectStore));
        let start = simulation.get_time();
        while simulation.list_nodes(NodeRole::Leader).is_empty() && simulation.get_time() - start < 30 * SECOND {
            pause_nodes(&mut simulation, Target::Node(3 - leader_index - candidate_index), SECOND / 10);
        }
        simulation.get_time() - start
    });
    let durations: Vec<Duration> = durations.collect();
    assert!(durations.iter().all(|duration| *duration < 6 * SECOND), "{durations:?}");
}

/// The stalling follower discounts its stalls, so it does not notice the failure, and sends no pre-vote.
#[test]
fn stalling_follower_does_not_keep_the_lease_from_a_healthy_one() {
    let measure_failover = |seed| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: false };
        simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        let (start, pause) = (simulation.get_time(), SECOND * 3 / 10);
        while simulation.list_nodes(NodeRole::Leader).is_empty() && simulation.get_time() - start < 30 * SECOND {
            simulation.inject_fault(Fault::Node(Target::Node((leader_index + 1) % 3), NodeFault::Pause(pause)));
            simulation.run_for(pause + STEP).unwrap();
        }
        simulation.get_time() - start
    };
    check_seeds(0..SEED_COUNT, measure_failover, |duration| *duration < 3 * SECOND);
}

#[test]
fn restarted_nodes_that_keep_stalling_elect_a_leader() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
        let restart = NodeFault::Kill { downtime: Duration::ZERO, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::AllNodes, restart));
        for _ in 0..20 {
            simulation.run_for(SECOND * 45 / 100).unwrap();
            simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Pause(SECOND * 15 / 100)));
        }
        assert!(simulation.get_statistics().epoch_count >= 2, "seed {seed} has no leader after 9 s");
    }
}

#[test]
fn node_that_was_slow_reads_the_log_promptly_once_it_is_cut_off() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let node_index = (leader_index + 1) % 3;
        for _ in 0..3 {
            simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::Pause(SECOND / 2)));
            simulation.run_for(SECOND * 6 / 10).unwrap();
        }
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::BlockPathTo(node_index)));
        simulation.run_for(4 * SECOND).unwrap();
        let start = simulation.get_time();
        let create_orders = |_| (0..10).map(|order_id| create_order(order_id, 0, Route::Log)).collect();
        simulation.run_scripts([node_index], create_orders).unwrap();
        let duration = simulation.get_time() - start;
        assert!(duration < 6 * SECOND, "seed {seed} took {duration:?}");
    }
}

#[test]
fn slow_cluster_replaces_a_lost_leader_and_recovers_its_speed() {
    let measure_failovers = |seed| {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 4));
        starve_leaders(&mut simulation, 4, 300, &mut Random::new(seed));
        [2, 1].map(|follower_count| {
            simulation.run_for(SECOND / 2).unwrap();
            let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
            let kill = NodeFault::Kill { downtime: 600 * SECOND, closes_sockets: false };
            simulation.inject_fault(Fault::Node(Target::Leaders, kill));
            let duration = wait_for_successor(&mut simulation, leader_index, follower_count);
            simulation.run_for(15 * SECOND).unwrap();
            duration
        })
    };
    check_seeds(0..SEED_COUNT, measure_failovers, |[first, second]| *first <= 3 * SECOND / 2 && *second <= SECOND / 2);
}

/// Every batch from the bucket is decoded on another thread and applied in a step of its own.
#[test]
fn reads_and_takeovers_wait_for_the_end_of_a_replay() {
    for seed in 0..40 {
        let mut scenario = Scenario::from_seed(seed);
        scenario.nodes.iter_mut().for_each(|node| node.tuning.apply_step_bytes = 0);
        run_scenario(scenario).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
