//! An acknowledged direct insert loses its key only in a race, and an undecodable inbox object is never
//! taken for an empty one. The oracle checks every event, so most tests only arrange their situation.

use std::time::Duration;

use bytes::Bytes;
use slotdb_client::Request;
use slotdb_format::model::{Mutation, MutationKind, Operation, Route, Transaction, Value};
use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_format::store::{INBOX_DIRECTORY, PutCondition};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::Command;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{ORDERS, Workload, create_order, create_schema, create_write};

use crate::failover::SECOND;

const PARTITION: NodeFault =
    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };

/// Returns the indexes of the leader and of a follower that has just lost its peers.
fn start_cluster(seed: u64) -> CheckResult<(Simulation, usize, usize)> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| create_schema())?;
    simulation.run_for(SECOND + Duration::from_millis(seed * 10))?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let follower_index = (leader_index + 1) % 3;
    simulation.inject_fault(Fault::Node(Target::Node(follower_index), PARTITION));
    Ok((simulation, leader_index, follower_index))
}

/// Leaves an acknowledged insert of order 1 in the inbox. Every node is down for the next 5 s. Returns the index
/// of one that restarts then.
fn store_insert_and_kill_nodes(seed: u64) -> CheckResult<(Simulation, usize)> {
    let (mut simulation, leader_index, follower_index) = start_cluster(seed)?;
    let kill = NodeFault::Kill { downtime: 5 * SECOND, closes_sockets: false };
    for node_index in [leader_index, 3 - leader_index - follower_index] {
        simulation.inject_fault(Fault::Node(Target::Node(node_index), kill));
    }
    start_request(&mut simulation, follower_index, create_order(1, 0, Route::Direct));
    run_until(&mut simulation, |simulation| simulation.get_statistics().direct_insert_count > 0)?;
    // Its client has only this node, which stays down longer, so it does not send the insert again in time.
    let kill = NodeFault::Kill { downtime: 30 * SECOND, closes_sockets: false };
    simulation.inject_fault(Fault::Node(Target::Node(follower_index), kill));
    assert_eq!(simulation.get_statistics().direct_insert_count, 1, "seed {seed}");
    Ok((simulation, leader_index))
}

fn start_request(simulation: &mut Simulation, node_index: usize, request: Request) {
    simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_scripted(vec![request]));
}

fn run_insert_on_a_stale_node(seed: u64) -> CheckResult {
    let (mut simulation, leader_index, follower_index) = start_cluster(seed)?;
    simulation.run_scripts([leader_index], |_| vec![create_order(1, 0, Route::Log)])?;
    simulation.run_scripts([follower_index], |_| vec![create_order(1, 1, Route::Direct)])?;
    simulation.run_to_end().map(drop)
}

fn run_write_after_a_restart(seed: u64) -> CheckResult {
    let (mut simulation, node_index) = store_insert_and_kill_nodes(seed)?;
    simulation.run_for(Duration::from_millis(4900))?;
    let kind = MutationKind::Create { value: Value::Json(Bytes::from_static(br#"{"cart":1}"#)), ttl_ms: None };
    let create =
        Transaction { mutations: vec![Mutation { table: ORDERS.into(), key: 1.into(), kind }], ..Default::default() };
    let request = match seed % 4 {
        0 => create_write(Operation::Transaction(create)),
        1 => create_order(1, 1, Route::Log),
        2 => create_order(1, 1, Route::Auto),
        _ => create_order(1, 1, Route::Direct),
    };
    start_request(&mut simulation, node_index, request);
    simulation.run_for(5 * SECOND)?;
    simulation.run_to_end().map(drop)
}

/// Two inserts of one key are in the inbox when a leader first commits. The second started over 2 s after the first was
/// acknowledged, and has the earlier modification time. Returns whether both were still unfolded at the restart.
fn run_insert_after_a_store_clock_step(seed: u64) -> CheckResult<bool> {
    let (mut simulation, leader_index, first_index) = start_cluster(seed)?;
    let second_index = 3 - leader_index - first_index;
    let kill = |downtime| NodeFault::Kill { downtime, closes_sockets: false };
    simulation.inject_fault(Fault::Node(Target::Node(leader_index), kill(8 * SECOND)));
    simulation.inject_fault(Fault::Node(Target::Node(second_index), kill(3 * SECOND)));
    let restarted_at = simulation.get_time() + 3 * SECOND;
    start_request(&mut simulation, first_index, create_order(1, 0, Route::Direct));
    run_until(&mut simulation, |simulation| simulation.get_statistics().direct_insert_count > 0)?;
    simulation.inject_fault(Fault::Node(Target::Node(first_index), kill(30 * SECOND)));
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: -86_400_000 });
    simulation.run_for(restarted_at - simulation.get_time() + Duration::from_millis(seed * 15))?;
    let count_objects =
        |simulation: &mut Simulation| simulation.get_bucket_mut().list_objects(INBOX_DIRECTORY, None).len();
    let object_count = count_objects(&mut simulation);
    start_request(&mut simulation, second_index, create_order(1, 1, Route::Direct));
    run_until(&mut simulation, |simulation| count_objects(simulation) > object_count)?;
    simulation.inject_fault(Fault::Node(Target::Node(second_index), kill(30 * SECOND)));
    simulation.run_for(SECOND)?;
    let are_both_unfolded =
        count_objects(&mut simulation) > object_count && simulation.get_oracle().list_open_inserts().len() == 2;
    simulation.run_for(10 * SECOND)?;
    simulation.run_to_end().map(|_| are_both_unfolded)
}

/// Runs until `is_done` holds, for at most a second.
fn run_until(simulation: &mut Simulation, is_done: impl Fn(&mut Simulation) -> bool) -> CheckResult {
    for _ in 0..1000 {
        if !is_done(simulation) {
            simulation.run_for(Duration::from_millis(1))?;
        }
    }
    Ok(())
}

/// `run_seed` passes, and shows a lost insert with `bug`.
fn assert_needs_defense(run_seed: fn(u64) -> CheckResult, bug: PlantedBug) {
    (0..120).for_each(|seed| run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    set_planted_bug(Some(bug));
    let violation = (0..120).find_map(|seed| run_seed(seed).err());
    set_planted_bug(None);
    assert_eq!(violation.map(|violation| violation.property), Some(Property::DirectInsertRace));
}

#[test]
fn insert_of_a_reported_key_is_not_acknowledged_by_a_stale_node() {
    assert_needs_defense(run_insert_on_a_stale_node, PlantedBug::AcknowledgeWithoutKeyCheck);
}

#[test]
fn write_after_a_restart_does_not_displace_an_acknowledged_insert() {
    assert_needs_defense(run_write_after_a_restart, PlantedBug::DecideBeforeInboxSearch);
}

/// Two followers insert different rows under the same keys while the leader fails.
#[test]
fn default_route_gives_only_verdicts_during_a_failover() {
    const KEY_COUNT: i64 = 30;
    let kill = NodeFault::Kill { downtime: 60 * SECOND, closes_sockets: true };
    for (seed, fault) in
        (0..3).flat_map(|seed| [kill, NodeFault::Pause(60 * SECOND), PARTITION].map(|fault| (seed, fault)))
    {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
        simulation.run_scripts(0..3, |_| create_schema()).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
        let (follower_indexes, before) = (simulation.list_nodes(NodeRole::Follower), simulation.get_statistics());
        simulation.inject_fault(Fault::Node(Target::Leaders, fault));
        for key in 0..KEY_COUNT {
            for &node_index in &follower_indexes {
                start_request(&mut simulation, node_index, create_order(key, node_index as i32, Route::default()));
            }
            simulation.run_for(Duration::from_millis(20)).unwrap();
        }
        simulation.run_for(3 * SECOND).unwrap();
        let after = simulation.get_statistics();
        let counts = (after.committed_count - before.committed_count, after.rejected_count - before.rejected_count);
        assert_eq!(counts, (KEY_COUNT as u64, KEY_COUNT as u64), "seed {seed}, {fault:?}");
        assert_eq!(after.direct_insert_count, 0, "seed {seed}, {fault:?}");
    }
}

#[test]
fn store_clock_step_does_not_reorder_unfolded_inserts() {
    let run_seed =
        |seed| run_insert_after_a_store_clock_step(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    assert_ne!((0..40).filter(|seed| run_seed(*seed)).count(), 0, "no seed left both inserts in the inbox");
}

#[test]
fn undecodable_inbox_object_releases_no_abort_and_is_folded_once_it_is_readable() {
    // A byte of the format version, and one of the body.
    for byte_index in [5, 20] {
        let (mut simulation, node_index) = store_insert_and_kill_nodes(0).unwrap();
        simulation.run_for(SECOND).unwrap();
        let bucket = simulation.get_bucket_mut();
        let objects: Vec<(String, Bytes)> = (bucket.list_objects(INBOX_DIRECTORY, None).into_iter())
            .map(|object| (object.path.clone(), bucket.get_bytes(&object.path).unwrap().clone()))
            .collect();
        let write_objects = |simulation: &mut Simulation, flipped_bits: u8| {
            for (path, bytes) in &objects {
                let mut bytes = bytes.to_vec();
                bytes[byte_index] ^= flipped_bits;
                let command =
                    Command::Put { path: path.clone(), bytes: bytes.into(), condition: PutCondition::Overwrite };
                simulation.get_bucket_mut().apply_command(command, Timestamp(0));
            }
        };
        write_objects(&mut simulation, 1);
        simulation.run_for(8 * SECOND).unwrap();
        simulation.run_scripts([node_index], |_| vec![create_order(2, 0, Route::Auto)]).unwrap();
        simulation.inject_fault(Fault::ResolveOpenInserts(node_index));
        simulation.run_for(3 * SECOND).unwrap();
        assert_eq!(simulation.get_oracle().list_open_inserts().len(), 1);
        write_objects(&mut simulation, 0);
        simulation.run_for(SECOND).unwrap();
        simulation.get_oracle().check_folded(Instant(0), Duration::ZERO).unwrap();
        assert_eq!(simulation.run_to_end().unwrap().statistics.aborted_count, 0);
    }
}
