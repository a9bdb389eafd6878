//! A stored log whose rows are in segments. `fixtures/write_format_5_segments.py` describes its contents.

use serde_json::json;

use crate::store::*;

fn upload_fixture() -> Store {
    let (store, directory) = (Store::start(), get_fixture_directory(5).with_file_name("format-5-segments/live"));
    store.upload_directory(&directory, &directory);
    assert_eq!((store.list_paths("segments").len(), store.list_paths("checkpoints").len()), (2, 0));
    store
}

fn assert_fixture_rows(store: &Store, url: &str) {
    let (node, expected) =
        (store.start_node(url, "100"), [json!({"code": "a", "note": "x".repeat(20_000)}), json!({"code": "b"})]);
    assert_eq!(scan_values(&node, &["orders", "--index", "code"]), json!(expected));
    assert_eq!(node.run_client(&["put", "orders", "3", r#"{"code":"b"}"#]).exit_code, Some(3));
}

#[test]
fn stored_references_are_verified_and_read() {
    let store = upload_fixture();
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
    assert_fixture_rows(&store, LIVE);
}

#[test]
fn copy_of_stored_references_needs_no_segment() {
    let (store, url) = (upload_fixture(), format!("{LIVE}-restored"));
    store.run_command(LIVE, &["restore", "--to", &url]).expect_exit_code(0);
    store.list_paths("segments").iter().for_each(|path| store.delete_object(path));
    assert_fixture_rows(&store, &url);
}
