//! What a new leader does about the direct inserts that its predecessor may have confirmed.

use std::time::Duration;

use slotdb_client::Request;
use slotdb_format::ids::IntentId;
use slotdb_format::model::{MutationKind, Route};
use slotdb_format::time::Instant;
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{RequestFailure, RequestFault, get_true_timestamp};
use slotdb_sim::oracle::CheckResult;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{SEATS, create_mutation, create_order, create_schema, create_transaction, create_value};

use crate::direct_inserts::{kill_node, run_until, start_cluster, start_request};
use crate::failover::SECOND;
use crate::progress::list_blocked_paths;
use crate::seed_runner::check_seeds;

fn create_hold(seat: i64) -> Request {
    let kind = MutationKind::Create { value: create_value([("cart", 1.0)]), ttl_ms: None };
    create_transaction(Vec::new(), vec![create_mutation(SEATS, (0, seat), kind)])
}

fn fail_listings(simulation: &mut Simulation) {
    let kind = Some("LIST inbox".to_owned());
    simulation.set_request_fault(Some(RequestFault { kind, failure: RequestFailure::Error, probability: 1.0 }));
}

/// A follower acknowledges an insert that reaches no slot and no other node, and every node dies for `downtime`.
/// Returns the insert and the time at which it started.
fn store_insert_and_kill_nodes(
    simulation: &mut Simulation,
    follower_index: usize,
    downtime: Duration,
) -> CheckResult<(IntentId, Instant)> {
    let (started_at, insert_count) = (simulation.get_time(), simulation.get_statistics().direct_insert_count);
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT log")));
    start_request(simulation, follower_index, create_order(1, 0, Route::Direct));
    run_until(simulation, |simulation| simulation.get_statistics().direct_insert_count > insert_count)?;
    assert!(simulation.get_statistics().direct_insert_count > insert_count, "the insert was not acknowledged");
    (0..3).for_each(|node_index| kill_node(simulation, node_index, downtime));
    simulation.inject_fault(Fault::ReconnectStore);
    Ok((simulation.get_oracle().list_open_inserts()[0], started_at))
}

#[test]
fn successor_logs_an_insert_at_a_time_between_its_start_and_its_acknowledgement() {
    for seed in 0..10 {
        let (mut simulation, leader_index, follower_index) = start_cluster(seed).unwrap();
        let (intent_id, started_at) = store_insert_and_kill_nodes(&mut simulation, follower_index, 2 * SECOND).unwrap();
        start_request(&mut simulation, leader_index, create_hold(1));
        simulation.run_for(10 * SECOND).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let (time, stored_at) = simulation.get_oracle().get_times(intent_id);
        let expected = get_true_timestamp(started_at)..=get_true_timestamp(stored_at.unwrap());
        assert!(expected.contains(&time.unwrap()), "seed {seed}: {time:?} is not in {expected:?}");
        simulation.run_to_end().unwrap();
    }
}

#[test]
fn failover_without_listings_commits_ordinary_writes_once_the_stored_inserts_are_logged() {
    for (seed, insert_count) in (0..5).flat_map(|seed| [(seed, 0), (seed, 3)]) {
        let (mut simulation, leader_index, follower_index) = start_cluster(seed).unwrap();
        let orders: Vec<_> = (0..insert_count).map(|key| create_order(key, 0, Route::Direct)).collect();
        simulation.run_scripts([follower_index], |_| orders.clone()).unwrap();
        assert_eq!(simulation.get_statistics().direct_insert_count > 0, insert_count > 0, "seed {seed}");
        fail_listings(&mut simulation);
        simulation.run_for(2 * SECOND).unwrap();
        kill_node(&mut simulation, leader_index, 60 * SECOND);
        let committed_count = simulation.get_statistics().committed_count;
        start_request(&mut simulation, follower_index, create_hold(1));
        simulation.run_for(3 * SECOND).unwrap();
        assert_eq!(simulation.get_statistics().committed_count, committed_count + 1, "seed {seed}");
    }
}

/// The leader has logged every insert, but dies before it closes `direct-path`. Only a listing can show that.
#[test]
#[should_panic(expected = "the ordinary write is not committed")]
fn known_issue_failover_without_listings_stalls_ordinary_writes_while_the_direct_path_is_open() {
    let (mut simulation, leader_index, follower_index) = start_cluster(0).unwrap();
    let orders: Vec<_> = (0..3).map(|key| create_order(key, 0, Route::Direct)).collect();
    simulation.run_scripts([follower_index], |_| orders.clone()).unwrap();
    simulation.run_for(SECOND / 4).unwrap();
    assert!(simulation.get_statistics().direct_insert_count > 0);
    assert!(simulation.get_oracle().list_open_inserts().is_empty());
    fail_listings(&mut simulation);
    kill_node(&mut simulation, leader_index, 60 * SECOND);
    let committed_count = simulation.get_statistics().committed_count;
    start_request(&mut simulation, follower_index, create_hold(1));
    simulation.run_for(8 * SECOND).unwrap();
    assert!(simulation.get_statistics().committed_count > committed_count, "the ordinary write is not committed");
}

#[test]
fn failover_while_the_direct_path_is_open_commits_ordinary_writes_if_any_node_can_list() {
    for (seed, offset) in (0..5).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let (mut simulation, leader_index, follower_index) = start_cluster(seed).unwrap();
        let orders: Vec<_> = (0..3).map(|key| create_order(key, 0, Route::Direct)).collect();
        simulation.run_scripts([follower_index], |_| orders.clone()).unwrap();
        simulation.run_for(SECOND / 4).unwrap();
        assert!(simulation.get_statistics().direct_insert_count > 0, "seed {seed}");
        simulation
            .inject_fault(Fault::Node(Target::Node((leader_index + offset) % 3), NodeFault::FailRequests("LIST")));
        kill_node(&mut simulation, leader_index, 60 * SECOND);
        assert!(simulation.measure_write(follower_index).unwrap() < SECOND, "seed {seed}");
    }
}

/// The leader receives nothing, so its successor, which cannot list, has no link to it.
#[test]
fn deposed_leader_leads_again_if_only_it_can_list_while_the_direct_path_is_open() {
    for seed in 0..5 {
        let (mut simulation, leader_index, follower_index) = start_cluster(seed).unwrap();
        let orders: Vec<_> = (0..3).map(|key| create_order(key, 0, Route::Direct)).collect();
        simulation.run_scripts([follower_index], |_| orders.clone()).unwrap();
        assert!(simulation.get_statistics().direct_insert_count > 0, "seed {seed}");
        for index in (0..3).filter(|index| *index != leader_index) {
            for fault in [NodeFault::FailRequests("LIST"), NodeFault::BlockPathTo(leader_index)] {
                simulation.inject_fault(Fault::Node(Target::Node(index), fault));
            }
        }
        simulation.run_for(SECOND).unwrap();
        let result = simulation.measure_write(follower_index);
        assert!(result.as_ref().is_ok_and(|duration| *duration < 10 * SECOND), "seed {seed}: {result:?}");
    }
}

/// The first successor dies too, before it has searched the inbox.
#[test]
fn failover_without_listings_holds_ordinary_writes_while_a_stored_insert_is_not_logged() {
    for seed in 0..5 {
        let (mut simulation, leader_index, follower_index) = start_cluster(seed).unwrap();
        simulation.run_scripts([follower_index], |_| vec![create_order(0, 0, Route::Direct)]).unwrap();
        simulation.run_for(Duration::from_millis(seed * 500)).unwrap();
        let (intent_id, _) = store_insert_and_kill_nodes(&mut simulation, follower_index, SECOND).unwrap();
        fail_listings(&mut simulation);
        let committed_count = simulation.get_statistics().committed_count;
        for seat in 0..2 {
            start_request(&mut simulation, leader_index, create_hold(seat));
            simulation.run_for(8 * SECOND).unwrap();
            let kill = NodeFault::Kill { downtime: SECOND, closes_sockets: true };
            simulation.inject_fault(Fault::Node(Target::Leaders, kill));
        }
        assert_eq!(simulation.get_statistics().committed_count, committed_count, "seed {seed}");
        simulation.set_request_fault(None);
        simulation.run_to_end().unwrap();
        assert!(simulation.get_oracle().is_committed(intent_id), "seed {seed}");
    }
}

#[test]
fn insert_is_acknowledged_only_if_the_slot_interval_lets_others_see_it_within_a_second() {
    for (slot_interval_ms, expected) in [(300, true), (2000, false)] {
        let mut scenario = Scenario::new_healthy(0, 3);
        for node in &mut scenario.nodes {
            node.tuning.slot_policy.slot_interval = Duration::from_millis(slot_interval_ms);
        }
        let mut simulation = Simulation::new(scenario);
        // Each write takes a slot, and all of them together take longer than one script may.
        for requests in create_schema().chunks(4) {
            simulation.run_scripts([0], |_| requests.to_vec()).unwrap();
        }
        simulation.run_for(5 * SECOND).unwrap();
        for key in 0..5 {
            // The insert arrives just after a slot has started.
            simulation.run_scripts([0], |_| vec![create_hold(key), create_order(key, 0, Route::Direct)]).unwrap();
            for _ in 0..25 {
                simulation.run_for(SECOND / 10).unwrap();
                simulation.get_oracle().check_folded(Instant(0), SECOND).unwrap();
            }
        }
        assert_eq!(simulation.get_statistics().direct_insert_count > 0, expected, "{slot_interval_ms} ms");
    }
}

/// The only node that can list has no link, so it leads without followers. Its direct inserts keep `direct-path` open.
#[test]
fn nodes_that_cannot_list_do_not_replace_the_only_node_that_can() {
    const NODE_COUNT: usize = 6;
    let count_later_epochs = |seed: u64| {
        let (mut simulation, leader_index) = crate::failover::start_cluster(Scenario::new_healthy(seed, NODE_COUNT));
        let healthy_index = (leader_index + 1) % NODE_COUNT;
        list_blocked_paths(healthy_index, 0..NODE_COUNT).into_iter().for_each(|fault| simulation.inject_fault(fault));
        for index in (0..NODE_COUNT).filter(|index| *index != healthy_index) {
            simulation.inject_fault(Fault::Node(Target::Node(index), NodeFault::FailRequests("LIST")));
        }
        let mut epoch_counts = Vec::new();
        for step_index in 0..60 {
            let node_index = if step_index < 2 { leader_index } else { healthy_index };
            start_request(&mut simulation, node_index, create_order(step_index, 0, Route::Direct));
            simulation.run_for(SECOND / 2).unwrap();
            if step_index == 1 {
                kill_node(&mut simulation, leader_index, SECOND);
            }
            epoch_counts.push(simulation.get_statistics().epoch_count);
        }
        (simulation.list_nodes(NodeRole::Leader) == [healthy_index], epoch_counts[59] - epoch_counts[20])
    };
    check_seeds(0..3, count_later_epochs, |result| *result == (true, 0));
}
