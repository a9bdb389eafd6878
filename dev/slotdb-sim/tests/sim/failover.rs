//! What a failover costs, in simulated time and in store requests, in small and large clusters.

use std::time::Duration;

use slotdb_format::model::{Consistency, KeyRange, Route};
use slotdb_format::stored::lease::IDLE_RENEWAL_INTERVAL;
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{Host, StoreFaults};
use slotdb_sim::process::{ClientSettings, CommandKind, Interruption, Trigger};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::stalls::find_longest_stall;
use slotdb_sim::workload::{SEATS, Workload, create_order, create_read, create_scan, create_schema};

use crate::seed_runner::check_seeds;

pub const SECOND: Duration = Duration::from_secs(1);
const PARTITION: NodeFault =
    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };

/// Each node has a client that inserts orders one after another. Returns the leader's index too.
pub fn start_cluster(scenario: Scenario) -> (Simulation, usize) {
    let node_count = scenario.nodes.len();
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    for node_index in 0..node_count {
        let orders = (0..500).map(|number| create_order(10_000 * (node_index as i64 + 1) + number, 0, Route::Auto));
        simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_scripted(orders.collect()));
    }
    simulation.run_for(3 * SECOND).unwrap();
    assert_eq!(simulation.list_nodes(NodeRole::Follower).len(), node_count - 1);
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    (simulation, leader_index)
}

/// Runs until `node_count` nodes follow a leader other than `old_leader_index`, and returns how long that took.
pub fn wait_for_successor(simulation: &mut Simulation, old_leader_index: usize, node_count: usize) -> Duration {
    let start = simulation.get_time();
    while simulation.list_nodes(NodeRole::Leader).iter().all(|index| *index == old_leader_index)
        || simulation.list_nodes(NodeRole::Follower).len() < node_count
    {
        assert!(simulation.get_time() - start < 10 * SECOND, "no successor");
        simulation.run_for(Duration::from_millis(5)).unwrap();
    }
    simulation.get_time() - start
}

#[test]
fn failover_of_sixty_nodes_takes_no_longer_and_reads_no_more_than_that_of_six() {
    let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
    for (fault, expected_duration) in [(kill, SECOND * 3 / 10), (NodeFault::Pause(60 * SECOND), SECOND / 2)] {
        let [few_reads, many_reads] = [6, 60].map(|node_count| {
            let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, node_count));
            let before = simulation.get_statistics();
            simulation.inject_fault(Fault::Node(Target::Leaders, fault));
            let duration = wait_for_successor(&mut simulation, leader_index, node_count - 2);
            assert!(duration <= expected_duration, "{fault:?} with {node_count} nodes took {duration:?}");
            simulation.run_for(2 * SECOND).unwrap();
            let after = simulation.get_statistics();
            assert_eq!((after.epoch_count, after.refused_count), (2, 0), "{fault:?} with {node_count} nodes");
            assert!(after.committed_count - before.committed_count > 20 * node_count as u64);
            after.slot_read_count - before.slot_read_count
        });
        assert!(many_reads <= few_reads + 200, "{fault:?}: {many_reads} slot GETs, against {few_reads}");
    }
}

#[test]
fn slow_takeover_leaves_the_log_to_the_directly_served_followers() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 60));
    let before = simulation.get_statistics();
    simulation.set_put_latency(400);
    simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
    wait_for_successor(&mut simulation, leader_index, 58);
    simulation.run_for(SECOND).unwrap();
    let read_count = simulation.get_statistics().slot_read_count - before.slot_read_count;
    assert!(read_count < 59 * 65, "{read_count} slot GETs are more than one round for each node");
}

#[test]
fn followers_of_a_paused_relay_move_to_another() {
    for paused_index in 0..12 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(2, 12));
        if paused_index != leader_index {
            let before = simulation.get_statistics();
            simulation.inject_fault(Fault::Node(Target::Node(paused_index), NodeFault::Pause(60 * SECOND)));
            simulation.run_for(2 * SECOND).unwrap();
            let after = simulation.get_statistics();
            assert_eq!(after.epoch_count, 1, "node {paused_index}");
            // The leader's probes are slot reads too.
            assert!(after.slot_read_count - before.slot_read_count < 64, "node {paused_index}: a node read the log");
            assert!(after.committed_count - before.committed_count > 11 * 25, "node {paused_index}");
        }
    }
}

/// The leader notices the failure within the relay's ping interval plus the tolerance, which is 94 ms, and at its
/// next tick. A commit takes up to 80 ms.
#[test]
fn failed_relay_delays_the_writes_of_other_nodes_only_until_its_ping_is_overdue() {
    let measure_slowest_write = |seed| {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 12));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
        let paused_index = simulation.list_nodes(NodeRole::Follower)[seed as usize % 11];
        simulation.inject_fault(Fault::Node(Target::Node(paused_index), NodeFault::Pause(60 * SECOND)));
        let start = simulation.get_time();
        let node_indexes = (0..12).filter(|index| *index != paused_index);
        simulation.run_scripts(node_indexes, |index| vec![create_order(index as i64, 0, Route::Log)]).unwrap();
        simulation.get_time() - start
    };
    check_seeds(0..44, measure_slowest_write, |duration| duration.as_millis() <= 200);
}

#[test]
fn submissions_that_a_relay_drops_are_sent_again_at_once() {
    for (seed, heal_delay_ms) in (0..4).flat_map(|seed| [(seed, 0), (seed, 20)]) {
        for reset_index in 0..12 {
            let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 12));
            if reset_index != leader_index {
                simulation.inject_fault(Fault::Node(Target::Node(reset_index), NodeFault::BlockPathTo(leader_index)));
                simulation.run_for(Duration::from_millis(60)).unwrap();
                // One batch can answer every client at once.
                while simulation.get_oracle().list_open_inserts().is_empty() {
                    simulation.run_for(Duration::from_millis(1)).unwrap();
                }
                simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::ResetConnections));
                let mut open_inserts = simulation.get_oracle().list_open_inserts();
                simulation.run_for(Duration::from_millis(heal_delay_ms)).unwrap();
                simulation.inject_fault(Fault::HealNetwork);
                open_inserts.extend(simulation.get_oracle().list_open_inserts());
                simulation.run_for(SECOND / 2).unwrap();
                let remaining = simulation.get_oracle().list_open_inserts();
                assert!(
                    !open_inserts.is_empty() && open_inserts.iter().all(|id| !remaining.contains(id)),
                    "seed {seed}, heal_delay_ms {heal_delay_ms}, node {reset_index}"
                );
            }
        }
    }
}

/// The second standby cannot reach the first, so both take over, each with some of the followers.
#[test]
fn rival_successors_do_not_depose_each_other_in_turn() {
    for seed in 0..30 {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 12));
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
        for (node_index, other_index) in (0..12).flat_map(|index| (0..12).map(move |other| (index, other))) {
            if (node_index + other_index) % 2 == 1 {
                simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::BlockPathTo(other_index)));
            }
        }
        let trigger =
            Trigger { kind: CommandKind::PutFence, interruption: Interruption::PauseBefore, duration: SECOND * 7 / 10 };
        simulation.inject_fault(Fault::Arm(trigger));
        simulation.run_for(3 * SECOND).unwrap();
        simulation.inject_fault(Fault::HealNetwork);
        simulation.run_for(3 * SECOND).unwrap();
        let epoch_count = simulation.get_statistics().epoch_count;
        assert!(epoch_count <= 3, "seed {seed} had {epoch_count} epochs");
        assert_eq!(simulation.list_nodes(NodeRole::Follower).len(), 10, "seed {seed}");
    }
}

/// A partitioned node wins the lease. The standby reads its claim while it still hears the old leader, which has lost
/// the store. Returns the successor's index too.
fn start_partitioned_successor(seed: u64) -> (Simulation, usize) {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(3 * SECOND).unwrap();
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let [successor_index, standby_index] = [1, 2].map(|offset| (leader_index + offset) % 3);
    let orders = (0..500).map(|number| create_order(number, 0, Route::Log));
    simulation.add_client(ClientSettings::new_pinned(leader_index), Workload::new_scripted(orders.collect()));
    simulation.inject_fault(Fault::Node(Target::Node(successor_index), PARTITION));
    simulation.run_for(3 * SECOND).unwrap();
    for fault in [NodeFault::FailRequests("GET"), NodeFault::FailForwarding] {
        simulation.inject_fault(Fault::Node(Target::Node(leader_index), fault));
    }
    for node_index in [leader_index, standby_index] {
        simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::FailRequests("PUT")));
    }
    wait_for_successor(&mut simulation, leader_index, 0);
    simulation.run_for(SECOND / 2).unwrap();
    assert_eq!(simulation.list_nodes(NodeRole::Leader).len(), 2, "seed {seed}");
    simulation.inject_fault(Fault::ReconnectStore);
    // The successor would fold an inbox object into a data slot, which also ends the standby's rank.
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT inbox")));
    (simulation, successor_index)
}

#[test]
fn standby_that_read_the_claim_before_its_leader_was_deposed_keeps_the_successor() {
    let epoch_counts: [u64; 10] = std::array::from_fn(|seed| {
        let (mut simulation, _) = start_partitioned_successor(seed as u64);
        simulation.run_for(2 * SECOND).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader).len(), 1, "seed {seed}");
        simulation.get_statistics().epoch_count
    });
    assert_eq!(epoch_counts, [2; 10]);
}

#[test]
fn successor_that_is_killed_after_the_standby_read_its_claim_is_replaced() {
    for seed in 0..10 {
        let (mut simulation, successor_index) = start_partitioned_successor(seed);
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: false };
        simulation.inject_fault(Fault::Node(Target::Node(successor_index), kill));
        let start = simulation.get_time();
        simulation.run_scripts([(successor_index + 1) % 3], |_| vec![create_order(1000, 0, Route::Log)]).unwrap();
        let duration = simulation.get_time() - start;
        assert!(duration < 3 * SECOND, "seed {seed} took {duration:?}");
        assert_eq!(simulation.get_statistics().epoch_count, 3, "seed {seed}");
    }
}

/// The followers cannot reach each other until the turns of both standbys have passed.
#[test]
fn late_pre_vote_starts_only_one_takeover() {
    for seed in 0..10 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
        // A message of the leader that the partition held back would later count as a sign of life.
        simulation.run_for(Duration::from_millis(3)).unwrap();
        simulation.inject_fault(Fault::Node(Target::Followers, PARTITION));
        // Neither may win the lease before the pre-vote.
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::DisconnectStore));
        simulation.run_for(SECOND * 7 / 10).unwrap();
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.inject_fault(Fault::HealNetwork);
        simulation.run_for(Duration::from_millis(20)).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Candidate).len(), 1, "seed {seed}");
        wait_for_successor(&mut simulation, leader_index, 1);
    }
}

#[test]
fn follower_that_reaches_no_relay_writes_to_an_idle_leader() {
    for seed in 0..10 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 8));
        simulation.run_scripts(0..8, |_| create_schema()).unwrap();
        let follower_indexes = simulation.list_nodes(NodeRole::Follower);
        for &follower_index in &follower_indexes {
            simulation.inject_fault(Fault::Node(Target::Followers, NodeFault::BlockPathTo(follower_index)));
        }
        for follower_index in follower_indexes {
            let start = simulation.get_time();
            simulation.run_scripts([follower_index], |index| vec![create_order(index as i64, 0, Route::Log)]).unwrap();
            let duration = simulation.get_time() - start;
            assert!(duration < 2 * SECOND, "node {follower_index} took {duration:?} in seed {seed}");
        }
    }
}

/// The longest time for which a client of each node waits in the 2 s after `fault` has struck the leader.
fn measure_store_fault(seed: u64, fault: NodeFault) -> Duration {
    let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
    simulation.inject_fault(Fault::Node(Target::Leaders, fault));
    simulation.take_slowest_request();
    simulation.run_for(2 * SECOND).unwrap();
    simulation.take_slowest_request().0
}

#[test]
fn leader_that_loses_only_the_store_commits_within_half_a_second() {
    check_seeds(
        0..20,
        |seed| measure_store_fault(seed, NodeFault::DisconnectStore),
        |duration| *duration <= SECOND / 2,
    );
}

#[test]
fn leader_whose_put_replies_are_lost_commits_within_a_second() {
    check_seeds(0..40, |seed| measure_store_fault(seed, NodeFault::LosePutReplies), |duration| *duration <= SECOND);
}

/// Its only PUTs are those of the lease.
#[test]
fn idle_leader_whose_puts_are_lost_commits_the_next_write_within_a_second() {
    let measure_write = |seed| {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.run_for(10 * SECOND).unwrap();
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::LosePuts));
        simulation.run_for(IDLE_RENEWAL_INTERVAL * (seed as u32 % 4)).unwrap();
        simulation.measure_write(0).unwrap()
    };
    check_seeds(0..10, measure_write, |duration| *duration < SECOND);
}

/// A leader of release 0.4.0 cannot send requests through a follower either.
#[test]
fn leader_without_the_store_that_cannot_connect_to_its_followers_is_replaced_within_two_seconds() {
    let measure_failover = |seed| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let store_faults = [NodeFault::DisconnectStore, NodeFault::LosePuts];
        for fault in [NodeFault::RefuseRequests, store_faults[seed as usize % 2]] {
            simulation.inject_fault(Fault::Node(Target::Leaders, fault));
        }
        wait_for_successor(&mut simulation, leader_index, 1)
    };
    check_seeds(0..20, measure_failover, |duration| *duration <= 2 * SECOND);
}

#[test]
fn leaders_that_can_neither_list_nor_connect_to_their_followers_are_replaced_but_not_in_turn() {
    for (target, expected_counts) in [(Target::Leaders, 2..=2), (Target::AllNodes, 1..=4)] {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(0, 3));
        for fault in [NodeFault::RefuseRequests, NodeFault::FailRequests("LIST")] {
            simulation.inject_fault(Fault::Node(target, fault));
        }
        for duration in [4 * SECOND, 26 * SECOND] {
            simulation.run_for(duration).unwrap();
            let epoch_count = simulation.get_statistics().epoch_count;
            assert!(expected_counts.contains(&epoch_count), "{target:?}: {epoch_count} epochs");
        }
    }
}

#[test]
fn node_whose_put_replies_are_lost_does_not_keep_a_new_cluster_from_committing() {
    let measure_start = |seed| {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 2));
        simulation.inject_fault(Fault::Node(Target::Node(0), NodeFault::LosePutReplies));
        simulation.run_scripts(1..2, |_| vec![create_schema().remove(0)]).unwrap();
        Duration::from_micros(simulation.get_time().0)
    };
    check_seeds(0..40, measure_start, |duration| *duration < 10 * SECOND);
}

#[test]
fn leader_resumes_at_once_after_an_outage_of_all_nodes() {
    for seed in 0..20 {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::DisconnectStore));
        simulation.run_for(10 * SECOND).unwrap();
        let position = simulation.get_oracle().get_position();
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.run_for(SECOND / 4).unwrap();
        assert!(simulation.get_oracle().get_position() > position, "seed {seed}");
        simulation.run_for(3 * SECOND).unwrap();
        assert_eq!(simulation.get_statistics().epoch_count, 1, "seed {seed}");
    }
}

#[test]
fn leader_that_lost_its_followers_earlier_keeps_leading_through_an_outage() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 3));
    let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
    for fault in [Fault::Node(Target::Followers, kill), Fault::Node(Target::Leaders, NodeFault::DisconnectStore)] {
        simulation.inject_fault(fault);
        simulation.run_for(3 * SECOND).unwrap();
    }
    assert_eq!(simulation.list_nodes(NodeRole::Leader), [leader_index]);
}

#[test]
fn standby_keeps_its_rank_through_an_outage_in_which_the_leader_fails() {
    for seed in 0..10 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::DisconnectStore));
        simulation.run_for(5 * SECOND).unwrap();
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
        simulation.inject_fault(Fault::ReconnectStore);
        let duration = wait_for_successor(&mut simulation, leader_index, 1);
        assert!(duration <= SECOND * 3 / 2, "seed {seed} took {duration:?}");
    }
}

#[test]
fn node_without_a_rank_replaces_a_paused_leader_before_the_lease_timeout() {
    for seed in 0..10 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 2));
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(60 * SECOND)));
        let restart = NodeFault::Kill { downtime: Duration::ZERO, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::Node(1 - leader_index), restart));
        let duration = wait_for_successor(&mut simulation, leader_index, 0);
        assert!(duration <= 2 * SECOND, "seed {seed} took {duration:?}");
    }
}

/// The replies to its last PUTs wait in its sockets. A renewal would restart the other nodes' wait for the lease.
#[test]
fn replaced_leader_does_not_renew_the_lease_when_it_resumes() {
    for seed in 0..10 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(3 * SECOND)));
        wait_for_successor(&mut simulation, leader_index, 1);
        for node_index in (0..3).filter(|index| *index != leader_index) {
            simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::Pause(60 * SECOND)));
        }
        let [before, after] = [(); 2].map(|()| {
            simulation.run_for(SECOND * 7 / 4).unwrap();
            simulation.get_bucket_mut().get_bytes("lease").unwrap().clone()
        });
        assert!(before == after, "seed {seed}");
    }
}

#[test]
fn nodes_that_all_restart_do_not_wait_for_their_predecessors_lease() {
    for (seed, node_count) in (0..10).zip([1, 3].into_iter().cycle()) {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, node_count));
        let restart = NodeFault::Kill { downtime: Duration::ZERO, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::AllNodes, restart));
        simulation.run_for(SECOND * 6 / 5).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader).len(), 1, "seed {seed}");
        simulation.run_for(3 * SECOND).unwrap();
        assert_eq!(simulation.get_statistics().epoch_count, 2, "seed {seed}");
    }
}

#[test]
fn candidate_without_a_store_is_left_after_a_second_despite_earlier_failovers() {
    for seed in 0..10 {
        let (mut simulation, mut leader_index) = start_cluster(Scenario::new_healthy(seed, 7));
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
        for follower_count in [5, 4, 3] {
            simulation.inject_fault(Fault::Node(Target::Leaders, kill));
            wait_for_successor(&mut simulation, leader_index, follower_count);
            simulation.run_for(SECOND).unwrap();
            leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        }
        simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        simulation.run_for(Duration::from_millis(20)).unwrap();
        let candidate_index = simulation.list_nodes(NodeRole::Candidate)[0];
        simulation.inject_fault(Fault::Node(Target::Node(candidate_index), NodeFault::DisconnectStore));
        let duration = wait_for_successor(&mut simulation, leader_index, 2);
        assert!(duration <= 2 * SECOND, "seed {seed} took {duration:?}");
    }
}

#[test]
fn overlapping_faults_stall_a_healthy_node_for_under_three_and_a_half_seconds() {
    let limit = SECOND * 7 / 2;
    let measure_stall = |seed| {
        let stall = find_longest_stall(seed).unwrap();
        if stall.duration >= limit {
            println!("{stall:#?}");
        }
        stall.duration
    };
    check_seeds(10..34, measure_stall, |duration| *duration < limit);
}

#[test]
fn episodes_of_a_slow_and_failing_store_depose_nobody() {
    for seed in 0..20 {
        let store_faults = StoreFaults { error_probability: 0.1, ..StoreFaults::default() };
        let (mut simulation, _) = start_cluster(Scenario { store_faults, ..Scenario::new_healthy(seed, 3) });
        for put_latency_ms in [320, 80].repeat(15) {
            simulation.set_put_latency(put_latency_ms);
            simulation.run_for(SECOND).unwrap();
        }
        assert_eq!(simulation.get_statistics().epoch_count, 1, "seed {seed}");
    }
}

#[test]
fn puts_that_fail_for_every_node_depose_nobody() {
    for (seed, fault) in (0..20).zip([NodeFault::LosePuts, NodeFault::LosePutReplies].into_iter().cycle()) {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 5));
        simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
        simulation.run_for(15 * SECOND).unwrap();
        simulation.inject_fault(Fault::ReconnectStore);
        simulation.run_for(3 * SECOND).unwrap();
        assert_eq!(simulation.get_statistics().epoch_count, 1, "seed {seed}");
    }
}

#[test]
fn slow_store_deposes_nobody_and_fails_no_local_read() {
    for seed in 0..10 {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.set_put_latency(1000);
        simulation.run_for(2 * SECOND).unwrap();
        let read = create_read(create_scan(SEATS, None, KeyRange::all()), Consistency::Local);
        simulation.run_scripts(0..3, |_| vec![read.clone(); 5]).unwrap();
        let statistics = simulation.get_statistics();
        assert_eq!((statistics.epoch_count, statistics.refused_count), (1, 0), "seed {seed}");
    }
}

#[test]
fn leader_that_fails_in_any_way_is_replaced_within_a_quarter_of_a_second() {
    let receive_nothing =
        NodeFault::Partition { blocks_incoming: true, blocks_outgoing: false, includes_clients: false };
    for (fault, expected_ms) in
        [(NodeFault::Shutdown, 130), (NodeFault::Pause(60 * SECOND), 180), (receive_nothing, 180), (PARTITION, 250)]
    {
        for seed in 0..10 {
            let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
            simulation.inject_fault(Fault::Node(Target::Leaders, fault));
            let duration = wait_for_successor(&mut simulation, leader_index, 1);
            assert!(duration.as_millis() <= expected_ms, "{fault:?} with seed {seed} took {duration:?}");
        }
    }
}

/// The leader's own client writes while a batch that was requested before the fault is still empty.
#[test]
fn leader_that_receives_nothing_starts_no_slot_that_voids_the_claim() {
    let fault = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: false, includes_clients: false };
    for seed in 0..100 {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.inject_fault(Fault::Node(Target::Leaders, fault));
        wait_for_successor(&mut simulation, leader_index, 1);
        assert_eq!(simulation.get_statistics().void_claim_count, 0, "seed {seed}");
    }
}

#[test]
fn leader_whose_followers_all_pause_continues_alone() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 3));
    simulation.inject_fault(Fault::Node(Target::Followers, NodeFault::Pause(60 * SECOND)));
    simulation.run_for(SECOND / 10).unwrap();
    let start = simulation.get_time();
    simulation.run_scripts([leader_index], |_| vec![create_order(1, 0, Route::Log)]).unwrap();
    assert!(simulation.get_time() - start < SECOND / 3);
    assert_eq!(simulation.get_statistics().epoch_count, 1);
}

#[test]
fn consecutive_writes_through_the_inbox_do_not_each_wait_for_the_usual_search_interval() {
    let mut simulation = Simulation::new(Scenario::new_healthy(1, 3));
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.run_for(3 * SECOND).unwrap();
    let node_index = simulation.list_nodes(NodeRole::Follower)[0];
    simulation.inject_fault(Fault::Node(Target::Node(node_index), PARTITION));
    simulation.run_for(3 * SECOND).unwrap();
    let start = simulation.get_time();
    simulation.run_scripts([node_index], |_| (0..20).map(|id| create_order(id, 0, Route::Log)).collect()).unwrap();
    let mean_duration = (simulation.get_time() - start) / 20;
    assert!(mean_duration < SECOND * 2 / 5, "mean_duration is {mean_duration:?}");
}

#[test]
fn clients_leave_a_node_that_has_lost_only_its_peers() {
    for (seed, is_leader_cut_off) in (0..10).zip([true, false].into_iter().cycle()) {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        let settings = ClientSettings { node_indexes: vec![0, 1, 2], ..ClientSettings::new_pinned(0) };
        (0..12).for_each(|_| simulation.add_client(settings.clone(), Workload::new_random()));
        simulation.run_for(SECOND).unwrap();
        let node_index = if is_leader_cut_off { leader_index } else { (leader_index + 1) % 3 };
        let count_clients = |simulation: &Simulation| {
            (4..16).filter(|index| simulation.get_client_node(*index) == Some(Host::Node(node_index))).count()
        };
        assert!(count_clients(&simulation) > 0, "seed {seed}");
        simulation.inject_fault(Fault::Node(Target::Node(node_index), PARTITION));
        simulation.run_for(SECOND * 3 / 2).unwrap();
        assert_eq!(count_clients(&simulation), 0, "seed {seed}");
    }
}

/// The replay outlasts every timeout, so all nodes could take over as soon as it ends.
#[test]
fn restart_of_all_nodes_with_a_long_replay_has_one_candidate() {
    let count_candidates = |seed| {
        let mut scenario = Scenario::new_healthy(seed, 3);
        scenario.nodes.iter_mut().for_each(|node| node.tuning.layer_age = 600 * SECOND);
        let (mut simulation, _) = start_cluster(scenario);
        for node_index in 0..12 {
            let orders = (0..500).map(|number| create_order(1_000_000 * (node_index + 1) + number, 0, Route::Log));
            let settings = ClientSettings::new_pinned(node_index as usize % 3);
            simulation.add_client(settings, Workload::new_scripted(orders.collect()));
        }
        simulation.run_for(25 * SECOND).unwrap();
        let kill = NodeFault::Kill { downtime: SECOND / 10, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::AllNodes, kill));
        let mut candidate_indexes = std::collections::BTreeSet::new();
        for _ in 0..600 {
            simulation.run_for(Duration::from_millis(5)).unwrap();
            candidate_indexes.extend(simulation.list_nodes(NodeRole::Candidate));
        }
        candidate_indexes.len()
    };
    check_seeds(0..6, count_candidates, |count| *count == 1);
}
