//! `verify` reads every object that a node, a restore or a promotion needs.
use serde_json::json;

use crate::process::{Output, Server};
use crate::store::*;

const PRIMARY: &str = "s3://west/db";
const WITNESS: &str = "s3://north/db";

/// The node is that of a database whose mirror is at [`LIVE`].
fn start_primary(store: &Store) -> Server {
    let node = store.start_node(PRIMARY, "600000");
    run_client(&node, &["create-table", "seats"]);
    store
        .run_command(PRIMARY, &["mirror", "add", LIVE, "--witness", WITNESS, "--nodes", &node.addresses])
        .expect_exit_code(0);
    node
}

#[track_caller]
fn expect_problem(store: &Store, text: &str) {
    let Output { stdout, stderr, .. } = store.run_command(LIVE, &["verify"]).expect_exit_code(1);
    assert!(stdout.contains(text) || stderr.contains(text), "expected {text:?} in {stdout}{stderr}");
}

/// A new row of that table fails this test until `verify` reads its object.
#[test]
fn verify_names_each_object_in_the_table_of_the_format() {
    // Their objects are damaged by `verify_names_each_kind_of_object_unless_a_node_works_without_it`, or by the tests of segments
    // and of zonal buckets.
    const DIRECTORIES: [&str; 8] =
        ["log", "inbox", "segments", "checkpoints", "archive", "tables", "aborts", "zonal-buckets"];
    // No process needs their contents, or none does at the present cluster version.
    const UNREAD_PATHS: [&str; 6] = ["backup", "repair-request", "loss-notice", "probe", "clock-reading", "time-lags"];
    let format = include_str!("../../../../docs/design/format.md");
    let rows = format.split_once("## Objects").unwrap().1.split_once("\n## ").unwrap().0.lines();
    let names = rows.filter_map(|row| row.strip_prefix("| `")?.split(['`', '/']).next());
    let paths = Vec::from_iter(names.filter(|name| !DIRECTORIES.contains(name) && !UNREAD_PATHS.contains(name)));
    assert!(paths.contains(&"witness"), "{paths:?}");

    let store = Store::start();
    drop(start_primary(&store));
    let existing_paths = store.list_paths("");
    for path in paths {
        store.run_command(LIVE, &["verify"]).expect_exit_code(0);
        let original = existing_paths.iter().any(|existing| existing == path).then(|| store.read_object(path));
        store.write_object(path, vec![0xff; 40]);
        expect_problem(&store, &format!("object {path}"));
        match original {
            Some(bytes) => store.write_object(path, bytes),
            None => store.delete_object(path),
        }
    }
}

/// Without a running node, the mirror has no lease that shows how far its log reached.
#[test]
fn lost_end_of_a_mirrors_log_fails_verify_and_promote() {
    let store = Store::start();
    let node = start_primary(&store);
    run_client(&node, &["mirror", "set", "--mode", "sync"]);
    let earlier_paths = store.list_paths("log");
    let read_record =
        || store.list_paths("").contains(&"resume-slot".to_owned()).then(|| store.read_object("resume-slot"));
    // The first change may have been on its way before the listing.
    for _ in 0..2 {
        let record = read_record();
        wait_until("the mirror records a later end of its log", || {
            put_row(&node, &["seats", "1", "1"]);
            read_record() != record
        });
    }
    drop(node);
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);

    let witness = store.read_object("witness");
    store
        .list_paths("log")
        .iter()
        .filter(|path| !earlier_paths.contains(path))
        .for_each(|path| store.delete_object(path));
    expect_problem(&store, "log/");
    store.run_command(LIVE, &["promote"]).expect_exit_code(4).expect_error("log/");
    assert_eq!(store.read_object("witness"), witness, "the promotion has ended the primary");

    // The next leader copies the lost writes again.
    let node = store.start_node(PRIMARY, "600000");
    put_row(&node, &["seats", "2", "2"]);
    wait_until("the record is replaced", || store.run_command(LIVE, &["verify"]).exit_code == Some(0));
    store.run_command(LIVE, &["promote"]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node(LIVE, "600000"), &["seats"]), json!([1, 2]));
}

#[test]
fn verify_fails_for_a_mirror_that_its_witnesses_keep_from_a_promotion() {
    use slotdb_checkpoint::CheckpointBucket;
    use slotdb_format::store::PutCondition;

    let store = Store::start();
    let node = start_primary(&store);
    let (witness, third_bucket) = (store.read_object("witness"), store.open_client(WITNESS));
    store.delete_object("witness");
    expect_problem(&store, "witness");
    store.write_object("witness", witness.clone());

    store.runtime.block_on(third_bucket.delete_objects(vec!["witness".to_owned()])).unwrap();
    expect_problem(&store, WITNESS);
    store.runtime.block_on(third_bucket.put_object("witness", witness.into(), PutCondition::CreateOnly)).unwrap();
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);

    run_client(&node, &["mirror", "remove", "--endpoint", &store.emulator.get_endpoint()]);
    expect_problem(&store, "has been removed");
}
