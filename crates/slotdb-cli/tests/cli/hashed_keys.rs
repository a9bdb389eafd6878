//! The fixture whose checkpoints have version 4, because a purge has hashed keys in their tables.

use rustix::process::Signal;
use serde_json::json;
use slotdb_format::codec::HASHED_KEYS_VERSION;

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
