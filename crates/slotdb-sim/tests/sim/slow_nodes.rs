//! Nodes that are slow rather than dead must settle on one leader, and still replace one that fails.

use std::time::Duration;

use slotdb_core::wire::NodeRole;
use slotdb_sim::environment::Random;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};

use crate::failover::{SECOND, start_cluster, wait_for_successor};

const STEP: Duration = Duration::from_millis(10);
const SEED_COUNT: u64 = 5;

/// Each node runs for 10 to 50 ms at a time, between pauses of up to `max_pause_ms`.
fn starve_nodes(simulation: &mut Simulation, node_count: usize, max_pause_ms: u64, random: &mut Random) {
    let end = simulation.get_time() + 20 * SECOND;
    let mut pause_times = vec![simulation.get_time(); node_count];
    while simulation.get_time() < end {
        for (node_index, pause_at) in pause_times.iter_mut().enumerate() {
            if *pause_at <= simulation.get_time() {
                let pause = random.draw_duration(0..=max_pause_ms);
                simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::Pause(pause)));
                *pause_at = simulation.get_time() + pause + random.draw_duration(10..=50);
            }
        }
        simulation.run_for(STEP).unwrap();
    }
}

/// Asserts that `slow_down` costs at most one takeover a run on average, and that writes go on.
fn check_stability(node_count: usize, slow_down: impl Fn(&mut Simulation, &mut Random)) {
    let runs = (0..SEED_COUNT).map(|seed| {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, node_count));
        let committed_count = simulation.get_statistics().committed_count;
        slow_down(&mut simulation, &mut Random::new(seed));
        let statistics = simulation.get_statistics();
        (statistics.epoch_count - 1, statistics.committed_count - committed_count)
    });
    let (takeover_counts, commit_counts): (Vec<u64>, Vec<u64>) = runs.unzip();
    let summary = format!("{node_count} nodes had {takeover_counts:?} takeovers and {commit_counts:?} commits");
    println!("{summary}");
    assert!(takeover_counts.iter().sum::<u64>() <= SEED_COUNT, "{summary}");
    assert!(commit_counts.iter().all(|commit_count| *commit_count >= 5 * node_count as u64), "{summary}");
}

#[test]
fn starved_nodes_settle_on_one_leader() {
    for (node_count, max_pause_ms) in [(3, 300), (20, 300), (20, 800)] {
        check_stability(node_count, |simulation, random| starve_nodes(simulation, node_count, max_pause_ms, random));
    }
}

/// The load follows the leader, so a takeover only moves the queue.
#[test]
fn leader_with_a_saturated_link_is_kept() {
    for node_count in [3, 20] {
        check_stability(node_count, |simulation, random| {
            let mut delay_ms: i64 = 0;
            for _ in 0..200 {
                delay_ms = (delay_ms + random.draw_signed(-90..=110)).clamp(0, 1200);
                simulation.inject_fault(Fault::ReconnectStore);
                let delay = NodeFault::DelayStore(Duration::from_millis(delay_ms as u64));
                simulation.inject_fault(Fault::Node(Target::Leaders, delay));
                simulation.run_for(SECOND / 10).unwrap();
            }
        });
    }
}

#[test]
fn slow_cluster_replaces_a_lost_leader_and_recovers_its_speed() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 4));
        starve_nodes(&mut simulation, 4, 300, &mut Random::new(seed));
        for (follower_count, max_duration) in [(2, 3 * SECOND / 2), (1, SECOND / 2)] {
            simulation.run_for(SECOND / 2).unwrap();
            let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
            let kill = NodeFault::Kill { downtime: 600 * SECOND, closes_sockets: false };
            simulation.inject_fault(Fault::Node(Target::Leaders, kill));
            let duration = wait_for_successor(&mut simulation, leader_index, follower_count);
            assert!(duration <= max_duration, "seed {seed} took {duration:?}");
            simulation.run_for(15 * SECOND).unwrap();
        }
    }
}
