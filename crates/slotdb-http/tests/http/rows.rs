//! Reads, writes and their guarantees across requests and nodes.

use serde_json::{Value, json};
use slotdb_emulator::{Fault, FaultKind};

use crate::cluster::{Cluster, expect_status};

#[tokio::test]
async fn keys_and_values_round_trip_across_nodes() {
    let cluster = Cluster::start().await;
    let (path, value) =
        ("/v1/tables/t/rows/[9223372036854775807,\"é%2F+%25\"]", r#"{"z":1.10,"a":18446744073709551617}"#);
    let verdict = expect_status(cluster.create_request(0, &format!("PUT {path}")).body(value), 200).await;
    let read = format!("GET {path}?consistency=local&min_position={}", verdict["position"]);
    let response = cluster.create_request(1, &read).send().await.unwrap();
    assert_eq!(response.headers()["etag"], format!("\"{}\"", verdict["position"]));
    let expected_start = format!(r#"{{"key":[9223372036854775807,"é/+%"],"value":{value},"#);
    assert!(response.text().await.unwrap().starts_with(&expected_start));

    let put_bytes =
        cluster.create_request(0, "PUT /v1/tables/t/rows/b").header("Content-Type", "application/octet-stream");
    expect_status(put_bytes.body(vec![0, 255, b' ']), 200).await;
    let keys = json!({ "keys": [{ "table": "t", "key": "absent" }, { "table": "t", "key": "b" }] });
    let rows = &expect_status(cluster.create_request(1, "POST /v1/get").json(&keys), 200).await["rows"];
    assert_eq!((&rows[0], &rows[1]["value_base64"]), (&Value::Null, &json!("AP8g")));
    let past_read = format!("GET /v1/tables/t/rows/b?at_position={}", verdict["position"]);
    assert_eq!(expect_status(cluster.create_request(1, &past_read), 404).await["error"], "row_absent");
}

#[tokio::test]
async fn conditional_headers_guard_a_write() {
    let cluster = Cluster::start().await;
    let put = |name: &str, condition: &str| {
        cluster.create_request(0, "PUT /v1/tables/t/rows/1").header(name, condition).body("7")
    };
    expect_status(put("If-Match", "*"), 412).await;
    let etag = format!("\"{}\"", expect_status(put("If-None-Match", "*"), 200).await["position"]);
    assert_eq!(expect_status(put("If-None-Match", "*"), 412).await["failed_check"]["row"]["value"], 7);
    expect_status(put("If-Match", &etag), 200).await;
    let delete = || cluster.create_request(1, "DELETE /v1/tables/t/rows/1");
    expect_status(delete().header("If-Match", &etag), 412).await;
    expect_status(delete(), 200).await;
    expect_status(cluster.create_request(0, "GET /v1/tables/t/rows/1"), 404).await;
}

#[tokio::test]
async fn unknown_outcome_is_applied_once_by_a_retry_on_another_node() {
    let cluster = Cluster::start().await;
    let increment = |node_index, query: &str, delta: i64| {
        let mutation = json!({ "op": "increment", "table": "t", "key": 1, "path": "n", "delta": delta });
        cluster
            .create_request(node_index, &format!("POST /v1/transactions{query}"))
            .json(&json!({ "mutations": [mutation] }))
    };
    let fault_id = cluster.emulator.add_fault(Fault::new(FaultKind::Hold)).unwrap();
    let error = expect_status(increment(1, "?timeout_ms=1000", 5).header("Idempotency-Key", "k"), 504).await;
    cluster.emulator.remove_fault(fault_id).unwrap();
    let verdict = expect_status(increment(0, "", 5).header("Idempotency-Key", "\"k\""), 200).await;
    for query in [json!({ "idempotency_key": "k" }), json!({ "intent_id": error["intent_id"] })] {
        let resolved = expect_status(cluster.create_request(1, "POST /v1/resolve").json(&query), 200).await;
        let is_aborted_copy = query.get("intent_id").is_some() && resolved["outcome"] == "aborted";
        assert!(resolved["position"] == verdict["position"] || is_aborted_copy, "{resolved}");
    }
    expect_status(increment(1, "", 6).header("Idempotency-Key", "k"), 400).await;
    assert_eq!(expect_status(cluster.create_request(1, "GET /v1/tables/t/rows/1"), 200).await["value"]["n"], 5);
}

#[tokio::test]
async fn direct_insert_is_readable_on_every_node_at_once() {
    let cluster = Cluster::start().await;
    for key in 0..3 {
        let insert = cluster.create_request(0, "POST /v1/tables/t/rows?route=direct");
        let verdict = expect_status(insert.json(&json!({ "key": key, "value": key })), 200).await;
        let read = format!(
            "GET /v1/tables/t/rows/{key}?consistency=local&min_position={}",
            verdict["position"].as_u64().unwrap()
        );
        assert_eq!(expect_status(cluster.create_request(1, &read), 200).await["version"], verdict["position"]);
        expect_status(cluster.create_request(0, &format!("GET /v1/tables/t/rows/{key}?consistency=local")), 200).await;
    }
    assert_eq!(collect_pages(&cluster, 0, "limit=1", async || ()).await, [0, 1, 2]);
    let position = &expect_status(cluster.create_request(0, "POST /v1/wait-until-folded"), 200).await["position"];
    let read = format!("GET /v1/tables/t/rows/2?consistency=local&min_position={position}");
    expect_status(cluster.create_request(1, &read), 200).await;
    expect_status(cluster.create_request(1, "POST /v1/tables/t/rows").json(&json!({ "key": 2, "value": 9 })), 409)
        .await;
    assert_eq!(expect_status(cluster.create_request(1, "GET /v1/conflicts"), 200).await["conflicts"][0]["value"], 9);
    expect_status(cluster.create_request(1, "POST /v1/tables/t/rows").json(&json!({ "key": 2, "value": 8 })), 409)
        .await;
    for (limit, has_more) in [(1, Some(true)), (2, None)] {
        let page = expect_status(cluster.create_request(1, &format!("GET /v1/conflicts?limit={limit}")), 200).await;
        assert_eq!(page["has_more"].as_bool(), has_more);
    }
}

#[tokio::test]
async fn rows_of_direct_inserts_share_no_etag() {
    let (cluster, mut etags) = (Cluster::start().await, std::collections::HashSet::new());
    for key in 0..20 {
        let insert = cluster.create_request(0, "POST /v1/tables/t/rows?route=direct");
        insert.json(&json!({ "key": key, "value": key })).send().await.unwrap().error_for_status().unwrap();
        let read = cluster.create_request(0, &format!("GET /v1/tables/t/rows/{key}?consistency=local"));
        let etag = read.send().await.unwrap().error_for_status().unwrap().headers()["etag"].clone();
        assert!(etags.insert(etag.clone()), "row {key} repeats the ETag {etag:?}");
    }
}

#[tokio::test]
async fn pages_share_one_snapshot_and_a_range_check_sees_a_phantom() {
    let cluster = Cluster::start().await;
    let put = async |key: i64| {
        let request = cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{key}"));
        expect_status(request.json(&json!({ "rank": -key })), 200).await;
    };
    for key in [10, 20, 30, 40, 50] {
        put(key).await;
    }
    assert_eq!(collect_pages(&cluster, 0, "limit=2&start=20", async || put(45).await).await, [20, 30, 40, 50]);
    assert_eq!(
        collect_pages(&cluster, 0, "limit=2&end=45&reverse=true", async || put(15).await).await,
        [40, 30, 20, 10]
    );
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/indexes/i").json(&json!({ "paths": ["rank"] })), 200)
        .await;
    assert_eq!(collect_pages(&cluster, 0, "limit=2&index=i&end=-30", async || ()).await, [50, 45, 40]);

    let page = expect_status(cluster.create_request(0, "GET /v1/tables/t/rows?start=10&end=30"), 200).await;
    let commit =
        || cluster.create_request(1, "POST /v1/transactions").json(&json!({ "range_checks": [page["range_check"]] }));
    put(35).await;
    expect_status(commit(), 200).await;
    put(25).await;
    assert_eq!(expect_status(commit(), 409).await["failed_check"]["reason"], "range_changed");
}

#[tokio::test]
async fn index_bounds_and_cursors_hold_any_number() {
    let cluster = Cluster::start().await;
    let prices = ["49", "49.25", "49.5", "49.75", "5e1", "100000000000000000001", "100000000000000000002"];
    for (key, price) in prices.iter().enumerate() {
        let request = cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{key}"));
        expect_status(request.body(format!(r#"{{"price":{price}}}"#)), 200).await;
    }
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/indexes/i").json(&json!({ "paths": ["price"] })), 200)
        .await;
    let cases: [(&str, &[i64]); 5] = [
        ("start=49.25&end=100000000000000000002", &[1, 2, 3, 4, 5]),
        ("end=[49.6]&reverse=true", &[2, 1, 0]),
        ("prefix=49", &[0]),
        ("prefix=50.0", &[4]),
        ("prefix=[100000000000000000002]", &[6]),
    ];
    for (bounds, expected_keys) in cases {
        let query = format!("limit=2&index=i&{bounds}");
        assert_eq!(collect_pages(&cluster, 0, &query, async || ()).await, expected_keys, "{bounds}");
    }
}

#[tokio::test]
async fn invalid_requests_name_the_cause_and_write_nothing() {
    let cluster = Cluster::start().await;
    for (request_line, body, expected_message) in [
        ("PUT /v1/tables/t/rows/1?ttl=5", "1", "unknown parameter \"ttl\""),
        ("PUT /v1/tables/t/rows/1?ttl_ms=5&ttl_ms=6", "1", "more than once"),
        ("PUT /v1/tables/t/rows/1", "{", "JSON"),
        ("PUT /v1/tables/t/rows/[1.5]", "1", "key part"),
        ("PUT /v1/tables/absent/rows/1", "1", "absent"),
        ("GET /v1/tables/t/rows?prefix=%FF", "", "UTF-8"),
        ("GET /v1/tables/t/rows?cursor=x", "", "cursor"),
        ("GET /v1/tables/t/rows?at_position=1&min_position=1", "", "exclude"),
        (
            "POST /v1/transactions",
            r#"{"mutations":[{"op":"put","table":"t","key":1,"value":1,"ttl":5}]}"#,
            "mutations[0]",
        ),
    ] {
        let error = expect_status(cluster.create_request(0, request_line).body(body), 400).await;
        assert!(error["message"].as_str().unwrap().contains(expected_message), "{request_line}: {error}");
    }
    let insert = cluster.create_request(0, "POST /v1/tables/t/rows").json(&json!({ "key": 1, "value": 1 }));
    expect_status(insert.header("If-Match", "*"), 400).await;
    assert_eq!(expect_status(cluster.create_request(0, "GET /v1/tables/t/rows"), 200).await["rows"], json!([]));
}

#[tokio::test]
async fn a_cursor_is_refused_with_another_snapshot() {
    let cluster = Cluster::start().await;
    let put_row = async |key: u32| {
        let request = cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{key}")).body("0");
        let position = expect_status(request, 200).await["position"].as_u64().unwrap();
        // The sleep puts `time_ms` after this write, and the read puts it before the next.
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        let time_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
        expect_status(cluster.create_request(0, &format!("GET /v1/tables/t/rows/{key}?at_time_ms={time_ms}")), 200)
            .await;
        (position, time_ms)
    };
    put_row(0).await;
    let ((position, time_ms), (later_position, later_time_ms)) = (put_row(1).await, put_row(2).await);
    let request = |query: String| cluster.create_request(0, &format!("GET /v1/tables/t/rows?{query}"));
    for (snapshot, later_snapshot) in [
        (format!("at_position={position}"), format!("at_position={later_position}")),
        (format!("at_time_ms={time_ms}"), format!("at_time_ms={later_time_ms}")),
    ] {
        let first_page = expect_status(request(format!("limit=1&{snapshot}")), 200).await;
        let cursor = first_page["cursor"].as_str().unwrap();
        for parameters in [snapshot, format!("consistency=local&min_position={later_position}")] {
            let page = expect_status(request(format!("{parameters}&cursor={cursor}")), 200).await;
            assert_eq!((&page["position"], page["rows"].as_array().unwrap().len()), (&first_page["position"], 1));
        }
        expect_status(request(format!("{later_snapshot}&cursor={cursor}")), 400).await;
    }
}

#[tokio::test]
async fn a_cursor_is_refused_in_the_other_direction() {
    let cluster = Cluster::start().await;
    for key in 0..3 {
        expect_status(cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{key}")).body("0"), 200).await;
    }
    for is_reverse in [false, true] {
        let request = |query: String| cluster.create_request(0, &format!("GET /v1/tables/t/rows?limit=1&{query}"));
        let page = expect_status(request(format!("reverse={is_reverse}")), 200).await;
        let cursor = page["cursor"].as_str().unwrap();
        let page = expect_status(request(format!("reverse={is_reverse}&cursor={cursor}")), 200).await;
        assert_eq!(page["rows"][0]["key"], json!([1]));
        expect_status(request(format!("reverse={}&cursor={cursor}", !is_reverse)), 400).await;
    }
}

/// Returns the keys of all pages. It alternates between the nodes and calls `after_page` after each page.
async fn collect_pages(cluster: &Cluster, mut node_index: usize, query: &str, after_page: impl AsyncFn()) -> Vec<i64> {
    let (mut keys, mut cursor) = (Vec::new(), String::new());
    loop {
        let request = cluster.create_request(node_index, &format!("GET /v1/tables/t/rows?{query}{cursor}"));
        let page = expect_status(request, 200).await;
        keys.extend(page["rows"].as_array().unwrap().iter().map(|row| row["key"][0].as_i64().unwrap()));
        let Some(token) = page["cursor"].as_str() else { return keys };
        (cursor, node_index) = (format!("&cursor={token}"), 1 - node_index);
        after_page().await;
    }
}

#[tokio::test]
async fn a_range_deletion_counts_its_rows_and_refuses_a_null_bound() {
    let cluster = Cluster::start().await;
    let commit =
        |mutation| cluster.create_request(1, "POST /v1/transactions").json(&json!({ "mutations": [mutation] }));
    for key in 1..=4 {
        expect_status(commit(json!({ "op": "put", "table": "t", "key": key, "value": {} })), 200).await;
    }
    expect_status(commit(json!({ "op": "delete_range", "table": "t", "start": 2, "end": null })), 400).await;
    let verdict = expect_status(commit(json!({ "op": "delete_range", "table": "t", "start": 2, "end": 4 })), 200).await;
    assert_eq!(verdict["results"], json!([2]));
}
