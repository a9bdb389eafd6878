//! Allocation, the results of mutations, and the lookup of an idempotency key.

use serde_json::{Value, json};

use crate::cluster::{Cluster, expect_status};

#[tokio::test]
async fn results_reach_the_caller_a_retry_and_a_lookup() {
    let cluster = Cluster::start().await;
    expect_status(cluster.create_request(0, "PUT /v1/tables/holds"), 200).await;
    let commit =
        |mutations: Value| cluster.create_request(1, "POST /v1/transactions").json(&json!({ "mutations": mutations }));
    let seats = [1, 3, 4].map(|seat| json!({ "op": "put", "table": "t", "key": ["A", seat], "value": {} }));
    expect_status(commit(json!(seats)), 200).await;
    let allocation = json!({ "op": "allocate", "table": "holds", "pool": "t", "prefix": "A", "count": 2, "adjacent": true, "value": 7 });
    let mutations = json!([allocation, { "op": "increment", "table": "t", "key": "sold", "path": "n", "delta": 2 }]);
    let lookup = || cluster.create_request(0, "GET /v1/verdict?idempotency_key=pay%2F1");
    assert_eq!(expect_status(lookup(), 200).await, json!({ "outcome": "unused" }));
    let keyed = || commit(mutations.clone()).header("Idempotency-Key", "pay/1");
    for request in [keyed(), keyed(), lookup()] {
        assert_eq!(expect_status(request, 200).await["results"], json!([[["A", 3], ["A", 4]], 2]));
    }
    let expected = json!({ "table": "t", "key": [], "reason": "exhausted", "row": null });
    assert_eq!(expect_status(commit(mutations), 409).await["failed_check"], expected);
    for (field, value, cause) in
        [("key", json!(1), "key does not apply"), ("ranges", json!([{}]), "one of prefix and ranges")]
    {
        let mut invalid = allocation.clone();
        invalid[field] = value;
        let error = expect_status(commit(json!([invalid])), 400).await;
        assert!(error["message"].as_str().unwrap().contains(cause), "{error}");
    }
}
