//! Directed scenarios for failures of nodes and of the store, and for the promises with a time bound. The
//! oracle checks every event, so each test only asserts that its situation arose.

use std::time::Duration;

use slotdb_format::model::Route;
use slotdb_format::time::Instant;
use slotdb_format::wire::NodeRole;
use slotdb_sim::process::{ClientSettings, CommandKind, Interruption, Trigger};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{Workload, create_order, create_schema};

use crate::direct_inserts::{create_order_insert, run_until, start_request, store_unreserved_insert};

const SEEDS: std::ops::Range<u64> = 0..10;
const SECOND: Duration = Duration::from_secs(1);

/// Three nodes, each with a busy client, after two seconds. Returns the leader's index too.
fn start_busy_cluster(seed: u64) -> (Simulation, usize) {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    (0..3).for_each(|node_index| simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_random()));
    simulation.run_for(2 * SECOND).unwrap();
    let [leader_index] = simulation.list_nodes(NodeRole::Leader)[..] else {
        panic!("seed {seed} has no single leader")
    };
    (simulation, leader_index)
}

#[test]
fn healthy_cluster_elects_one_leader_and_refuses_nothing() {
    for seed in SEEDS {
        let statistics = start_busy_cluster(seed).0.run_to_end().unwrap().statistics;
        // The second epoch follows the final restart from the bucket, if that node has had time to take over.
        assert!(statistics.epoch_count <= 2, "seed {seed}: {statistics:?}");
        assert_eq!((statistics.refused_count, statistics.unknown_outcome_count), (0, 0), "seed {seed}");
    }
}

#[test]
fn leader_paused_with_a_slot_unsent_under_skew_cannot_corrupt_the_log() {
    for seed in SEEDS {
        let (mut simulation, leader_index) = start_busy_cluster(seed);
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::SetWallClockOffset { offset_ms: -2000 }));
        let trigger =
            Trigger { kind: CommandKind::PutData, interruption: Interruption::PauseBefore, duration: 8 * SECOND };
        simulation.inject_fault(Fault::Arm(trigger));
        simulation.run_for(7 * SECOND).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader).len(), 2, "seed {seed}: the paused leader has a successor");
        simulation.run_for(3 * SECOND).unwrap();
        assert!(
            !simulation.list_nodes(NodeRole::Leader).contains(&leader_index),
            "seed {seed}: the stale leader steps down"
        );
        simulation.run_to_end().unwrap();
    }
}

#[test]
fn retries_after_a_leader_dies_with_a_landed_slot_apply_once() {
    for seed in SEEDS {
        let (mut simulation, _) = start_busy_cluster(seed);
        simulation.inject_fault(Fault::Arm(Trigger {
            kind: CommandKind::PutData,
            interruption: Interruption::Kill,
            duration: SECOND,
        }));
        simulation.run_for(3 * SECOND).unwrap();
        let statistics = simulation.get_statistics();
        assert!(statistics.epoch_count >= 2 && statistics.unknown_outcome_count == 0, "seed {seed}: {statistics:?}");
        simulation.run_to_end().unwrap();
    }
}

#[test]
fn storage_outage_acknowledges_nothing_and_service_resumes() {
    for seed in SEEDS {
        let (mut simulation, _) = start_busy_cluster(seed);
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::DisconnectStore));
        simulation.run_for(SECOND).unwrap();
        let get_progress = |simulation: &Simulation| {
            (simulation.get_oracle().get_position(), simulation.get_statistics().direct_insert_count)
        };
        let progress = get_progress(&simulation);
        simulation.run_for(10 * SECOND).unwrap();
        assert_eq!(get_progress(&simulation), progress, "seed {seed}");
        simulation.run_to_end().unwrap();
    }
}

#[test]
fn direct_row_is_folded_within_a_second_after_its_node_dies() {
    for (seed, is_reserved) in (0..50).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
        simulation.run_scripts(0..3, |_| create_schema()).unwrap();
        simulation.run_for(Duration::from_millis(seed * 10)).unwrap();
        let follower_index = (simulation.list_nodes(NodeRole::Leader)[0] + 1) % 3;
        if is_reserved {
            // A row that is folded before its acknowledgement arrives tests nothing.
            let has_unfolded_row =
                |simulation: &mut Simulation| simulation.get_oracle().check_folded(Instant(0), Duration::ZERO).is_err();
            for order_id in 0..10 {
                if !has_unfolded_row(&mut simulation) {
                    start_request(&mut simulation, follower_index, create_order(order_id, 0, Route::Direct));
                    run_until(&mut simulation, has_unfolded_row).unwrap();
                }
            }
            assert!(has_unfolded_row(&mut simulation), "seed {seed}");
        } else {
            // Only the listing finds this row.
            assert!(
                store_unreserved_insert(&mut simulation, follower_index, create_order_insert()).unwrap(),
                "seed {seed}"
            );
        }
        let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: false };
        simulation.inject_fault(Fault::Node(Target::Node(follower_index), kill));
        simulation.run_for(Duration::from_millis(680)).unwrap();
        simulation.get_oracle().check_folded(Instant(0), Duration::ZERO).unwrap();
    }
}

#[test]
fn node_that_reaches_only_the_bucket_still_commits_and_reads() {
    for seed in SEEDS {
        let (mut simulation, leader_index) = start_busy_cluster(seed);
        let follower_index = (leader_index + 1) % 3;
        let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
        simulation.inject_fault(Fault::Node(Target::Node(follower_index), partition));
        simulation.run_for(15 * SECOND).unwrap();
        let statistics = simulation.get_statistics();
        assert_eq!((statistics.refused_count, statistics.unknown_outcome_count), (0, 0), "seed {seed}");
        assert_eq!(statistics.epoch_count, 1, "seed {seed}: a working leader was deposed");
        simulation.run_to_end().unwrap();
    }
}

#[test]
fn leader_writes_checkpoints_when_its_only_follower_cannot() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 2));
    simulation.run_scripts(0..2, |_| create_schema()).unwrap();
    simulation.inject_fault(Fault::Node(Target::Followers, NodeFault::DisconnectStore));
    simulation.run_for(15 * SECOND).unwrap();
    assert_eq!(simulation.get_oracle().get_checkpoint_position(), simulation.get_oracle().get_position());
}
