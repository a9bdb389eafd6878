//! Filters, fields, counts and splits of scans.

use serde_json::json;

use crate::cluster::{Cluster, expect_status};

#[tokio::test]
async fn scan_is_filtered_projected_counted_and_split() {
    let cluster = Cluster::start().await;
    for number in 0..4 {
        let request = cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{number}"));
        expect_status(request.body(json!({"n": number, "other": 0}).to_string()), 200).await;
    }
    let get_path =
        |path: &str, status| expect_status(cluster.create_request(1, &format!("GET /v1/tables/t/{path}")), status);
    let filters = r#"where=[["n",">=",1],["n","!=",2]]"#;
    for (output, expected) in [(r#"fields=["n"]"#, json!({"n": 3})), ("keys_only=true", json!({}))] {
        let page = get_path(&format!("rows?{filters}&{output}"), 200).await;
        assert_eq!(
            [&page["rows"][0]["key"], &page["rows"][1]["value"], &page["rows"][2]],
            [&json!([1]), &expected, &json!(null)]
        );
    }
    assert_eq!(get_path(&format!("count?{filters}"), 200).await["row_count"], 2);
    assert_eq!(get_path("count?start=1", 200).await["row_count"], 3);
    assert_eq!(get_path("split?parts=2", 200).await, json!({"keys": [[2]]}));
    for path in [
        r#"rows?where=["n","==",1]"#,
        r#"rows?where=[["n","=",1]]"#,
        r#"rows?where=[["n.","==",1]]"#,
        "rows?fields=n",
        r#"rows?fields=["n"]&keys_only=true"#,
        "count?limit=1",
        "split",
        "split?parts=257",
    ] {
        get_path(path, 400).await;
    }
}
