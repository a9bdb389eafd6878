//! A process uses a prefix only as the database that it holds now: not with a wrong endpoint, and not after a later mirror or
//! restore has taken that prefix.
use std::process::Command;
use std::time::Duration;

use futures::TryStreamExt;
use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb::{ConnectOptions, Database, Error, Position};
use slotdb_checkpoint::CheckpointBucket;
use slotdb_emulator::{Fault, FaultKind};
use slotdb_format::store::PutCondition;

use crate::process::{Output, Server};
use crate::store::*;

const MIRROR: &str = "s3://west/db";
const WITNESS: &str = "s3://north/db";
const NODE_ARGUMENTS: [&str; 6] = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "600000"];

fn start_primary(store: &Store, arguments: &[&str]) -> Server {
    let node = Server::start(store.create_command(LIVE, &NODE_ARGUMENTS).args(arguments));
    run_client(&node, &["create-table", "seats"]);
    node
}

fn create_add_command(store: &Store, node: &Server, arguments: &[&str]) -> Command {
    let mut command = store.create_command(LIVE, &["mirror", "add", MIRROR, "--json", "--nodes", &node.addresses]);
    command.args(arguments);
    command
}

fn add_mirror(store: &Store, node: &Server, arguments: &[&str]) -> Output {
    Output::collect(&mut create_add_command(store, node, arguments), b"")
}

fn get_mirror_id(output: Output) -> Value {
    output.expect_exit_code(0).parse_lines()[0]["database_id"].clone()
}

fn remove_mirror(store: &Store, node: &Server) {
    run_client(node, &["mirror", "remove", "--endpoint", &store.emulator.get_endpoint()]);
}

fn list_paths(store: &Store, url: &str, directory: &str) -> Vec<String> {
    let client = store.open_client(url);
    store.runtime.block_on(client.list_objects(directory, None).map_ok(|object| object.path).try_collect()).unwrap()
}

fn delete_objects(store: &Store, url: &str, is_deleted: impl Fn(&String) -> bool) {
    let paths = list_paths(store, url, "").into_iter().filter(is_deleted).collect();
    store.runtime.block_on(store.open_client(url).delete_objects(paths)).unwrap();
}

fn put_and_wait_until_mirrored(store: &Store, node: &Server, key: u64, timeout_s: u64) -> slotdb::Result<()> {
    let position = Position(put_row(node, &["seats", &key.to_string(), &key.to_string()]).as_u64().unwrap());
    store.runtime.block_on(async {
        let options = ConnectOptions { timeout: Duration::from_secs(60), discover_nodes: false, ..Default::default() };
        let database = Database::connect_with_options([&node.addresses], options).await?;
        database.with_timeout(Duration::from_secs(timeout_s)).wait_until_mirrored(position).await
    })
}

/// Returns a function that writes the last slot of `url` again, as a paused leader does after the prefix was deleted.
fn delay_last_slot<'a>(store: &'a Store, url: &str) -> impl FnOnce() + use<'a> {
    let (client, path) = (store.open_client(url), list_paths(store, url, "log").into_iter().max().unwrap());
    let bytes = store.runtime.block_on(client.get_object(&path)).unwrap().unwrap().bytes;
    move || store.runtime.block_on(client.put_object(&path, bytes, PutCondition::CreateOnly)).unwrap()
}

/// A leader with a mirror on `west`, and a follower for which the mirror's URL names a bucket of `east`.
fn start_nodes_with_different_endpoints(east: &Store, west: &Store, arguments: &[&str]) -> [Server; 2] {
    let endpoint_arguments = ["--mirror-endpoint", &west.emulator.get_endpoint()];
    let leader = start_primary(east, &endpoint_arguments);
    add_mirror(east, &leader, &endpoint_arguments).expect_exit_code(0);
    let follower = Server::start(east.create_command(LIVE, &NODE_ARGUMENTS).args(arguments));
    wait_until("the follower has found no witness", || {
        let status = run_client(&follower, &["mirror", "status"]).remove(0);
        status["error"].as_str().is_some_and(|error| error.contains("no object witness"))
    });
    [leader, follower]
}

#[test]
fn follower_with_a_wrong_endpoint_forwards_no_request_to_the_mirror() {
    let (east, west) = (Store::start(), Store::start());
    let [leader, _follower] = start_nodes_with_different_endpoints(&east, &west, &[]);
    put_and_wait_until_mirrored(&east, &leader, 1, 60).unwrap();
    west.emulator.add_fault(Fault::new(FaultKind::Refuse)).unwrap();
    let result = put_and_wait_until_mirrored(&east, &leader, 2, 5);
    assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");
    assert_eq!(list_paths(&east, MIRROR, ""), [""; 0]);

    west.emulator.clear_faults();
    put_and_wait_until_mirrored(&east, &leader, 3, 60).unwrap();
    west.run_command(MIRROR, &["verify"]).expect_exit_code(0);
}

#[test]
fn follower_with_a_wrong_endpoint_stores_no_segment_of_the_mirror() {
    let (east, west) = (Store::start(), Store::start());
    let [leader, follower] = start_nodes_with_different_endpoints(&east, &west, &["--segments", "all"]);
    run_client(&leader, &["mirror", "set", "--mode", "sync"]);
    // Such a node refuses writes once it has heard nothing of the mirror for 2 s, so the write needs a new one.
    drop(follower);
    wait_until("a follower has written a segment", || {
        let follower = Server::start(east.create_command(LIVE, &NODE_ARGUMENTS).args(["--segments", "all"]));
        follower.run_client(&["put", "seats", "1", "1", "--timeout-ms", "1500"]);
        !east.list_paths("segments").is_empty()
    });
    put_row(&leader, &["seats", "1", "1"]);
    assert_eq!(list_paths(&east, MIRROR, ""), [""; 0]);
    west.run_command(MIRROR, &["promote"]).expect_exit_code(0);
    west.run_command(MIRROR, &["verify"]).expect_exit_code(0);
    assert_eq!(scan_values(&west.start_node(MIRROR, "100"), &["seats"]), json!([1]));
}

/// The emulator has no host names for buckets, so each endpoint names its bucket in its path.
#[test]
fn add_refuses_a_mirror_or_a_witness_that_resolves_to_another_of_the_buckets() {
    let store = Store::start();
    let [east, west, north] = ["test", "west", "north"].map(|name| format!("{}/{name}", store.emulator.get_endpoint()));
    let create_command = |arguments: &[&str]| {
        let mut command = crate::process::create_command(arguments);
        command.args(["--bucket", LIVE, "--endpoint", &east]).env("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true");
        command
    };
    let endpoint_arguments = ["--mirror-endpoint", &west, "--witness-endpoint", &north];
    let node = Server::start(create_command(&NODE_ARGUMENTS).args(endpoint_arguments));
    let add_mirror = |arguments: &[&str]| {
        let mut command = create_command(&["mirror", "add", MIRROR, "--witness", "s3://north/witness"]);
        Output::collect(command.args(["--nodes", &node.addresses]).args(arguments), b"")
    };
    add_mirror(&[]).expect_error("the mirror s3://west/db resolves to the bucket of the database");
    add_mirror(&["--mirror-endpoint", &west]).expect_error("s3://north/witness resolves to the bucket of the database");
    add_mirror(&["--mirror-endpoint", &west, "--witness-endpoint", &west]).expect_error("the bucket of the mirror");
    for url in ["s3://test/db", "s3://test/witness", "s3://west/witness", MIRROR] {
        assert_eq!(list_paths(&store, url, ""), [""; 0], "{url}");
    }
    add_mirror(&endpoint_arguments).expect_exit_code(0);
}

#[test]
fn second_add_takes_up_nothing_of_a_removed_mirror() {
    let (store, arguments) = (Store::start(), ["--witness", WITNESS]);
    let node = start_primary(&store, &[]);
    let first_id = get_mirror_id(add_mirror(&store, &node, &arguments));
    assert_eq!(get_mirror_id(add_mirror(&store, &node, &arguments)), first_id);
    // The lost witness may have recorded a removal or a revocation.
    delete_objects(&store, WITNESS, |_| true);
    add_mirror(&store, &node, &arguments).expect_error("the prefix of the witness has no witness of it");
    store.emulator.add_fault(Fault::new(FaultKind::Refuse).with_key_substring("db/witness")).unwrap();
    run_client(&node, &["mirror", "remove", "--force", "--endpoint", &store.emulator.get_endpoint()]);
    store.emulator.clear_faults();

    add_mirror(&store, &node, &arguments).expect_error("not empty");
    // A recursive deletion reaches the witness last.
    delete_objects(&store, MIRROR, |path| path != "witness");
    add_mirror(&store, &node, &arguments).expect_error("not empty");
    delete_objects(&store, MIRROR, |_| true);
    assert_ne!(get_mirror_id(add_mirror(&store, &node, &arguments)), first_id);
}

#[test]
fn add_continues_after_an_interruption_between_its_witnesses() {
    let (store, third) = (Store::start(), Store::start());
    let arguments = ["--witness", WITNESS, "--witness-endpoint", &third.emulator.get_endpoint()];
    let node = start_primary(&store, &arguments[2..]);
    third.emulator.add_fault(Fault::new(FaultKind::Hang).with_key_substring("db/witness")).unwrap();
    let mut process = create_add_command(&store, &node, &arguments).spawn().unwrap();
    wait_until("the mirror has its witness", || list_paths(&store, MIRROR, "").contains(&"witness".to_owned()));
    process.kill().and_then(|()| process.wait()).unwrap();
    third.emulator.clear_faults();
    add_mirror(&store, &node, &arguments).expect_exit_code(0);
    put_and_wait_until_mirrored(&store, &node, 1, 60).unwrap();
}

#[test]
fn late_slot_of_a_deleted_mirror_stays_out_of_the_next_one() {
    let store = Store::start();
    let node = start_primary(&store, &[]);
    add_mirror(&store, &node, &[]).expect_exit_code(0);
    (0..10).for_each(|key| put_and_wait_until_mirrored(&store, &node, key, 60).unwrap());
    let write_late_slot = delay_last_slot(&store, MIRROR);
    remove_mirror(&store, &node);
    delete_objects(&store, MIRROR, |_| true);
    add_mirror(&store, &node, &[]).expect_exit_code(0);

    write_late_slot();
    (10..25).for_each(|key| put_and_wait_until_mirrored(&store, &node, key, 60).unwrap());
    store.run_command(MIRROR, &["verify"]).expect_exit_code(0);
    store.run_command(MIRROR, &["promote", "--accept-loss"]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node(MIRROR, "100"), &["seats"]), Value::from_iter(0..25));
}

#[test]
fn late_slot_of_a_deleted_database_stays_out_of_a_restore_into_its_prefix() {
    const BACKUP: &str = "s3://test/backup";
    let store = Store::start();
    let node = start_primary(&store, &[]);
    store.run_command(LIVE, &["backup", "--to", BACKUP]).expect_exit_code(0);
    put_rows(&node, 40);
    drop(node);
    let write_late_slot = delay_last_slot(&store, LIVE);
    delete_objects(&store, LIVE, |_| true);
    store.run_command(BACKUP, &["restore", "--to", LIVE]).expect_exit_code(0);

    let node = Server::start(&mut store.create_command(LIVE, &NODE_ARGUMENTS));
    put_rows(&node, 1);
    write_late_slot();
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
    put_rows(&node, 60);
    assert_eq!(scan_values(&node, &["seats"]), Value::from_iter(0..60));
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
}

fn put_rows(node: &Server, count: u64) {
    (0..count).for_each(|key| drop(put_row(node, &["seats", &key.to_string(), &key.to_string()])));
}

#[test]
fn paused_node_of_a_deleted_database_writes_nothing_to_the_next_one() {
    let store = Store::start();
    let old_node = std::cell::RefCell::new(start_primary(&store, &[]));
    put_rows(&old_node.borrow(), 40);
    // No PUT is in flight just after a renewal.
    let lease = store.read_object("lease");
    wait_until("the node has renewed its lease", || store.read_object("lease") != lease);
    old_node.borrow().send_signal(Signal::STOP);
    delete_objects(&store, LIVE, |_| true);
    put_rows(&start_primary(&store, &[]), 1);
    std::thread::sleep(Duration::from_secs(3));
    let (old_paths, lease) = (list_paths(&store, LIVE, ""), store.read_object("lease"));

    old_node.borrow().send_signal(Signal::CONT);
    assert_ne!(old_node.borrow().run_client(&["put", "seats", "99", "0", "--timeout-ms", "3000"]).exit_code, Some(0));
    wait_until("the node has stopped", || old_node.borrow_mut().read_log().contains("the prefix was replaced"));
    assert_eq!((list_paths(&store, LIVE, ""), store.read_object("lease")), (old_paths, lease));
}

#[test]
fn sealed_node_stores_no_segment_in_its_deleted_prefix() {
    let store = Store::start();
    let node = start_primary(&store, &["--segments", "only"]);
    put_rows(&node, 1);
    store.run_command(LIVE, &["seal", "--no-successor"]).expect_exit_code(0);
    let paths = list_paths(&store, LIVE, "segments");
    delete_objects(&store, LIVE, |path| paths.contains(path));
    wait_until("the node has stored its segment again", || {
        list_paths(&store, LIVE, "segments").iter().any(|path| store.read_object(path).starts_with(b"SLDB"))
    });
    delete_objects(&store, LIVE, |_| true);
    // A node lists its segments three times within the timeout.
    std::thread::sleep(slotdb_checkpoint::SEGMENT_LOSS_TIMEOUT / 2);
    assert_eq!(list_paths(&store, LIVE, "segments"), Vec::<String>::new());
}

#[test]
fn throttled_node_of_a_deleted_database_writes_nothing_to_the_next_one() {
    std::thread::scope(|scope| {
        let create_fault = |kind| Fault::new(kind).with_client("old");
        let put_faults = [FaultKind::SlowDown, FaultKind::Conflict, FaultKind::Hang]
            .map(|kind| create_fault(kind).with_operation(slotdb_emulator::Operation::Put));
        for fault in put_faults.into_iter().chain([FaultKind::SlowDown, FaultKind::Hang].map(create_fault)) {
            scope.spawn(move || check_throttled_node(fault));
        }
    });
}

/// `fault` applies to the old node while its prefix is deleted and reused.
fn check_throttled_node(fault: Fault) {
    let store = Store::start();
    let mut old_node = Server::start(store.create_command(LIVE, &NODE_ARGUMENTS).env("AWS_ACCESS_KEY_ID", "old"));
    run_client(&old_node, &["create-table", "old"]);
    store.emulator.add_fault(fault).unwrap();
    assert_ne!(old_node.run_client(&["put", "old", "1", "0", "--timeout-ms", "9000"]).exit_code, Some(0));
    delete_objects(&store, LIVE, |_| true);
    put_rows(&start_primary(&store, &[]), 1);
    store.emulator.clear_faults();

    let old_node = std::cell::RefCell::new(&mut old_node);
    wait_until("the node has stopped", || old_node.borrow_mut().read_log().contains("the prefix was replaced"));
    let node = Server::start(&mut store.create_command(LIVE, &NODE_ARGUMENTS));
    assert_eq!(scan_values(&node, &["seats"]), Value::from_iter([0]));
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
}

/// The log of a database that `serve` creates starts at slot 0, and a PUT that has started before a pause passes no check.
#[test]
#[should_panic(expected = "the late slot has stopped the database")]
fn known_issue_late_slot_of_a_deleted_database_stays_out_of_a_new_one_in_its_prefix() {
    let store = Store::start();
    put_rows(&start_primary(&store, &[]), 40);
    let write_late_slot = delay_last_slot(&store, LIVE);
    delete_objects(&store, LIVE, |_| true);
    let node = start_primary(&store, &[]);
    write_late_slot();
    for key in 0..60 {
        let output = node.run_client(&["put", "seats", &key.to_string(), "0"]);
        assert_eq!(output.exit_code, Some(0), "the late slot has stopped the database: {output:?}");
    }
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
}

#[test]
fn late_deletion_by_a_node_of_a_deleted_database_names_no_table_of_a_restore() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "1"]));
    drop(node);
    store.run_command(LIVE, &["backup", "--to", "s3://test/backup"]).expect_exit_code(0);
    let old_paths = list_paths(&store, LIVE, "tables");
    delete_objects(&store, LIVE, |_| true);
    store.run_command("s3://test/backup", &["restore", "--to", LIVE]).expect_exit_code(0);
    delete_objects(&store, LIVE, |path| old_paths.contains(path));
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
}

#[test]
fn node_of_a_deleted_mirror_stops_when_its_prefix_holds_the_next_one() {
    let store = Store::start();
    let node = start_primary(&store, &[]);
    add_mirror(&store, &node, &[]).expect_exit_code(0);
    let old_node = std::cell::RefCell::new(Server::start(&mut store.create_command(MIRROR, &NODE_ARGUMENTS)));
    put_and_wait_until_mirrored(&store, &node, 0, 60).unwrap();
    wait_until("the node has seat 0", || scan_values(&old_node.borrow(), &["seats", "--stale"]) == json!([0]));
    old_node.borrow().send_signal(Signal::STOP);
    remove_mirror(&store, &node);
    delete_objects(&store, MIRROR, |_| true);
    add_mirror(&store, &node, &[]).expect_exit_code(0);

    old_node.borrow().send_signal(Signal::CONT);
    wait_until("the node has stopped", || old_node.borrow_mut().read_log().contains("the prefix was replaced"));
    put_and_wait_until_mirrored(&store, &node, 1, 60).unwrap();
    store.run_command(MIRROR, &["verify"]).expect_exit_code(0);
}

#[test]
fn late_deletion_by_a_node_of_a_deleted_mirror_names_no_table_of_the_next_one() {
    let store = Store::start();
    let mut node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "1"]));
    node.stop(Signal::KILL);
    // This one writes no checkpoint, so both seeds copy the same tables.
    let node = Server::start(&mut store.create_command(LIVE, &NODE_ARGUMENTS));
    add_mirror(&store, &node, &[]).expect_exit_code(0);
    let old_paths = list_paths(&store, MIRROR, "tables");
    remove_mirror(&store, &node);
    delete_objects(&store, MIRROR, |_| true);
    add_mirror(&store, &node, &[]).expect_exit_code(0);
    delete_objects(&store, MIRROR, |path| old_paths.contains(path));
    store.run_command(MIRROR, &["verify"]).expect_exit_code(0);
}
