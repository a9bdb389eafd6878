//! The fixture whose checkpoints have version 4, because a purge has hashed keys in their tables.

use rustix::process::Signal;
use serde_json::json;
use slotdb_checkpoint::CheckpointBucket;
use slotdb_format::codec::{HASHED_KEYS_VERSION, MAX_FORMAT_VERSION, get_format_version};

use crate::store::*;

const KEYED_PUT: [&str; 5] = ["orders", "paid", "1", "--idempotency-key", "payment"];

#[test]
fn hashed_keys_keep_their_effect_in_the_fixture_and_in_its_copy() {
    let (store, directory) = (Store::start(), get_fixture_directory(HASHED_KEYS_VERSION));
    store.upload_directory(&directory, &directory);
    let (backup, restored) = ("s3://test/backup", "s3://test/restored");
    store.run_command(LIVE, &["backup", "--to", backup]).expect_exit_code(0);
    store.run_command(backup, &["restore", "--to", restored]).expect_exit_code(0);
    for url in [LIVE, restored] {
        store.run_command(url, &["verify"]).expect_exit_code(0);
        let node = store.start_node(url, "100");
        if url == LIVE {
            store.write_inbox_object(1, "deleted", json!(1));
            store.wait_for_fold();
        }
        put_row(&node, &KEYED_PUT);
        assert_eq!(scan_values(&node, &["orders"]), json!([2]));
    }
}

/// `write_format_4_release.py` has the history of the fixture. Its second purge is at position 17.
#[test]
fn database_of_release_0_4_0_opens_whole_and_rises_to_the_latest_version() {
    let store = Store::start();
    let directory = get_fixture_directory(HASHED_KEYS_VERSION).with_file_name("format-4-release/live");
    store.upload_directory(&directory, &directory);
    let list_versions = |directory| {
        Vec::from_iter(store.list_paths(directory).iter().filter_map(|path| {
            let object = store.runtime.block_on(store.client.get_object(path)).unwrap()?;
            get_format_version(&object.bytes).ok()
        }))
    };
    assert_eq!(list_versions("checkpoints").last(), Some(&HASHED_KEYS_VERSION));
    let mut node = store.start_node(LIVE, "100");
    wait_until("a checkpoint has the latest version", || list_versions("checkpoints").contains(&MAX_FORMAT_VERSION));
    node.run_client(&["purge", "--before-position", "17"]).expect_error("start a purge at a later position");
    run_client(&node, &["purge"]);
    node.stop(Signal::KILL);

    let node = store.start_node(LIVE, "600000");
    store.write_inbox_object(1, "deleted", json!(1));
    store.wait_for_fold();
    put_row(&node, &KEYED_PUT);
    assert_eq!(scan_values(&node, &["orders"]), json!([2]));
    assert_eq!(scan_values(&node, &["seats", "--index", "by_cart"]), json!([{"cart": 7}, {"cart": 8}, {"cart": 9}]));
    assert!(run_client(&node, &["get", "seats", "1"])[0]["expires_at_ms"].is_u64());
    assert_eq!(list_versions("log").last(), Some(&MAX_FORMAT_VERSION));
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
}

#[test]
#[ignore = "writes the fixture, which must never change once it is released"]
fn write_hashed_keys_fixture() {
    let (store, directory) = (Store::start(), get_fixture_directory(HASHED_KEYS_VERSION));
    std::fs::create_dir(&directory).unwrap();
    let mut node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    run_client(&node, &["put", "orders", "deleted", "1"]);
    run_client(&node, &["delete", "orders", "deleted"]);
    put_row(&node, &KEYED_PUT);
    put_row(&node, &["orders", "paid", "2"]);
    run_client(&node, &["purge"]);
    node.stop(Signal::KILL);
    store.download_directory(&directory);
}
