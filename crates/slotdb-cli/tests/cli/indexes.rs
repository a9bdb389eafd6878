//! The report of a failed index build.

use serde_json::json;

use crate::process::Output;
use crate::store::*;

#[test]
fn a_failed_unique_build_lists_its_duplicates_and_the_table_listing_names_no_row() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "customers"]);
    let create_email = |id: u64| match id {
        7 => json!(["array"]),
        3000.. => json!("shared@example.com"),
        _ => json!(format!("c{:04}@example.com", id + u64::from(id.is_multiple_of(100)))),
    };
    let lines = Vec::from_iter((0..3025).map(|id| json!({ "id": id, "email": create_email(id) }).to_string()));
    let mut import = node.create_client_command(&["import", "customers", "-", "--format", "jsonl", "--key", "id"]);
    Output::collect(&mut import, lines.join("\n").as_bytes()).expect_exit_code(0);

    let build = node.run_client(&["create-index", "customers", "by_email", "email", "--unique"]).expect_exit_code(1);
    assert_eq!(build.stderr.matches("@example.com").count(), 20, "{}", build.stderr);
    for expected in ["values: 31 in 85 rows, 20 listed", r#"("c0101@example.com") in 2 rows: (100), (101)"#, "row (7)"]
    {
        assert!(build.stderr.contains(expected), "{}", build.stderr);
    }
    let listing = run_client(&node, &["tables"]).remove(0);
    assert_eq!(listing["indexes"][0]["build_error"], "some rows have the same indexed values");

    let list_violations = |limit| run_client(&node, &["index-violations", "customers", "by_email", "--limit", limit]);
    let all = list_violations("31").remove(0);
    assert_eq!(all["duplicates"][30]["row_keys"].as_array().unwrap().len(), 25);
    let first = list_violations("1").remove(0);
    let expected = json!([{ "values": ["c0001@example.com"], "row_count": 2, "row_keys": [[0]] }]);
    assert_eq!((&first["duplicates"], &first["duplicate_value_count"]), (&expected, &json!(31)));
    assert_eq!(first["unindexable_row_count"], 1);
}

/// Release 0.3.0 wrote the fixture. Its updates set `cart` to `5\n` in table `moved`, and to `null ` in table `surplus`.
#[test]
fn an_index_that_a_padded_update_damaged_is_found_and_rebuilt() {
    let store = Store::start();
    let directory = get_fixture_directory(3).with_file_name("damaged-index");
    store.upload_directory(&directory, &directory);
    let node = store.start_node(LIVE, "100");
    for table in ["moved", "surplus"] {
        let output = node.run_client(&["index-violations", table, "by_cart"]).expect_exit_code(3);
        assert!(output.stdout.contains("differs from its table"), "{output:?}");
        run_client(&node, &["drop-index", table, "by_cart"]);
        run_client(&node, &["create-index", table, "by_cart", "cart"]);
        assert_eq!(run_client(&node, &["index-violations", table, "by_cart"])[0]["is_damaged"], false);
    }
    assert_eq!(run_client(&node, &["scan", "moved", "--index", "by_cart", "--prefix", "5"]).len(), 1);
}
