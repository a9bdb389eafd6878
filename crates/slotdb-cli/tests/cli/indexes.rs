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
