//! An acknowledged direct insert keeps its row and precedes later writes, and an undecodable inbox object is never
//! taken for an empty one. The oracle checks every event, so most tests only arrange their situation.

use std::time::Duration;

use bytes::Bytes;
use slotdb_client::Request;
use slotdb_format::ids::NodeId;
use slotdb_format::model::{Insert, MutationKind, Operation, Route, TableOptions};
use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_format::store::{INBOX_DIRECTORY, InboxName, ObjectName, PutCondition};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::Command;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target};
use slotdb_sim::workload::{
    ORDERS, SEATS, Workload, create_mutation, create_order, create_schema, create_transaction, create_value,
    create_write,
};

use crate::failover::SECOND;

const PARTITION: NodeFault =
    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };

/// Returns the indexes of the leader and of a follower.
pub fn start_cluster(seed: u64) -> CheckResult<(Simulation, usize, usize)> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| create_schema())?;
    simulation.run_for(SECOND + Duration::from_millis(seed * 10))?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    Ok((simulation, leader_index, (leader_index + 1) % 3))
}

pub fn start_request(simulation: &mut Simulation, node_index: usize, request: Request) {
    simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_scripted(vec![request]));
}

pub fn kill_node(simulation: &mut Simulation, node_index: usize, downtime: Duration) {
    simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::Kill { downtime, closes_sockets: true }));
}

/// A follower without peers queues `insert` in the inbox and dies. The insert counts as acknowledged, as it would be by
/// a node of an earlier release. Returns `false` if the leader has folded it first.
pub fn store_unreserved_insert(
    simulation: &mut Simulation,
    follower_index: usize,
    insert: Insert,
) -> CheckResult<bool> {
    simulation.inject_fault(Fault::Node(Target::Node(follower_index), PARTITION));
    simulation.run_for(2 * SECOND)?;
    let workload = Workload::new_single(create_write(Operation::Insert(insert)));
    simulation.add_client(ClientSettings::new_pinned(follower_index), workload);
    run_until(simulation, |simulation| !simulation.get_bucket_mut().list_objects(INBOX_DIRECTORY, None).is_empty())?;
    kill_node(simulation, follower_index, 30 * SECOND);
    let intent_ids = simulation.get_oracle().list_open_inserts();
    Ok(intent_ids.into_iter().any(|intent_id| simulation.get_oracle_mut().acknowledge_unreserved(intent_id)))
}

/// `create_fault` gets the index of a client of the leader.
pub fn run_fault_after_unreserved_insert(seed: u64, create_fault: fn(usize) -> Fault) -> CheckResult<RunReport> {
    let (mut simulation, leader_index, follower_index) = start_cluster(seed)?;
    store_unreserved_insert(&mut simulation, follower_index, create_order_insert())?;
    simulation.inject_fault(create_fault(leader_index));
    simulation.run_for(2 * SECOND)?;
    simulation.run_to_end()
}

pub fn create_order_insert() -> Insert {
    Insert::new(ORDERS, 1, create_value([("cart", 0.0)]))
}

/// A write that must follow order 1: of its key, or of an ordinary table.
fn create_later_write(seed: u64) -> Request {
    let kind = MutationKind::Create { value: create_value([("cart", 1.0)]), ttl_ms: None };
    match seed % 4 {
        0 => create_transaction(Vec::new(), vec![create_mutation(ORDERS, 1, kind)]),
        1 => create_transaction(Vec::new(), vec![create_mutation(SEATS, (0, 1), kind)]),
        2 => create_order(1, 1, Route::Log),
        _ => create_order(1, 1, Route::Direct),
    }
}

/// The leader's PUTs are lost, and one follower after the other inserts order 1. At the first acknowledgement every node dies, so
/// only the inbox has the inserts. The leader's node restarts, and its first request is a later write.
fn run_write_after_a_restart(seed: u64) -> CheckResult {
    let (mut simulation, leader_index, follower_index) = start_cluster(seed)?;
    // The leader confirms nothing until one of its PUTs has opened the direct path.
    simulation.run_scripts([follower_index], |_| vec![create_order(0, 0, Route::Direct)])?;
    simulation.run_for(SECOND / 4)?;
    let insert_count = simulation.get_statistics().direct_insert_count;
    simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::LosePuts));
    for node_index in [follower_index, 3 - leader_index - follower_index] {
        start_request(&mut simulation, node_index, create_order(1, 2 + node_index as i32, Route::Direct));
        simulation.run_for(Duration::from_millis(if node_index == follower_index { seed } else { 0 }))?;
    }
    run_until(&mut simulation, |simulation| simulation.get_statistics().direct_insert_count > insert_count)?;
    for node_index in 0..3 {
        kill_node(&mut simulation, node_index, if node_index == leader_index { SECOND } else { 30 * SECOND });
    }
    simulation.inject_fault(Fault::ReconnectStore);
    simulation.run_for(Duration::from_millis(900))?;
    start_request(&mut simulation, leader_index, create_later_write(seed));
    simulation.run_for(5 * SECOND)?;
    simulation.run_to_end().map(drop)
}

/// A follower inserts order 1 while its messages to the leader are held back from a varying step on. Then a client of
/// the leader writes.
fn run_write_beside_a_partitioned_node(seed: u64) -> CheckResult {
    let (mut simulation, leader_index, follower_index) = start_cluster(seed)?;
    start_request(&mut simulation, follower_index, create_order(1, 0, Route::Direct));
    simulation.run_for(Duration::from_millis(seed))?;
    simulation.inject_fault(Fault::Node(Target::Node(follower_index), PARTITION));
    run_until(&mut simulation, |simulation| simulation.get_statistics().direct_insert_count > 0)?;
    simulation.run_scripts([leader_index], |_| vec![create_later_write(seed)])?;
    simulation.run_to_end().map(drop)
}

/// Runs until `is_done` holds, for at most a second.
pub fn run_until(simulation: &mut Simulation, is_done: impl Fn(&mut Simulation) -> bool) -> CheckResult {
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
fn write_on_the_leader_does_not_pass_an_insert_of_a_partitioned_node() {
    assert_needs_defense(run_write_beside_a_partitioned_node, PlantedBug::AcknowledgeWithoutConfirmation);
}

#[test]
fn write_after_a_restart_does_not_displace_an_acknowledged_insert() {
    assert_needs_defense(run_write_after_a_restart, PlantedBug::DecideBeforeInboxSearch);
}

#[test]
fn unacknowledged_insert_in_the_inbox_does_not_displace_an_acknowledged_one() {
    assert_needs_defense(run_write_after_a_restart, PlantedBug::ReserveKeyTwice);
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
fn undecodable_inbox_object_stops_no_resolve_without_a_direct_table() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    let create_table = Operation::CreateTable { name: ORDERS.into(), options: TableOptions { direct: false } };
    simulation.run_scripts(0..3, |_| vec![create_write(create_table.clone())]).unwrap();
    let path = ObjectName::Inbox(InboxName { node_id: NodeId(1), number: 1 }).to_string();
    let command = Command::Put { path, bytes: "damaged".into(), condition: PutCondition::Overwrite };
    simulation.get_bucket_mut().apply_command(command, Timestamp(0));
    let follower_indexes = simulation.list_nodes(NodeRole::Follower);
    simulation.inject_fault(Fault::Node(Target::Node(follower_indexes[1]), NodeFault::Pause(60 * SECOND)));
    start_request(&mut simulation, follower_indexes[1], create_order(1, 0, Route::Log));
    simulation.run_for(SECOND / 10).unwrap();
    simulation.inject_fault(Fault::ResolveOpenInserts(follower_indexes[0]));
    simulation.run_for(3 * SECOND).unwrap();
    assert_eq!(simulation.get_statistics().aborted_count, 1);
}

#[test]
fn undecodable_inbox_object_releases_no_abort_and_is_folded_once_it_is_readable() {
    // A byte of the format version, and one of the body.
    for byte_index in [5, 20] {
        let (mut simulation, node_index, follower_index) = start_cluster(0).unwrap();
        assert!(store_unreserved_insert(&mut simulation, follower_index, create_order_insert()).unwrap());
        kill_node(&mut simulation, node_index, 5 * SECOND);
        kill_node(&mut simulation, 3 - node_index - follower_index, 5 * SECOND);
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
