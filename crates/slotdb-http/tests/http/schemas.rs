//! Schemas, included fields and subscriptions.

use serde_json::json;

use crate::cluster::{Cluster, expect_status};

#[tokio::test]
async fn a_table_lists_its_schema_and_a_subscription_its_position() {
    let cluster = Cluster::start().await;
    let send =
        async |request: &str, body, status| expect_status(cluster.create_request(0, request).json(&body), status).await;
    let read = async |request: &str| expect_status(cluster.create_request(1, request), 200).await;
    send("PUT /v1/tables/refunds", json!({}), 200).await;
    send("PUT /v1/tables/refunds/schema", json!({"fields": {"cents": "int"}}), 400).await;
    send("PUT /v1/tables/refunds/schema", json!({"fields": {"cents": "integer"}}), 200).await;
    send("PUT /v1/tables/refunds/indexes/i", json!({"paths": ["event"], "include": ["cents"]}), 200).await;
    send("PUT /v1/subscriptions/feed", json!({"tables": ["refunds"]}), 200).await;
    send("PUT /v1/tables/refunds/rows/1", json!({"cents": "9800"}), 400).await;
    let position = send("PUT /v1/tables/refunds/rows/1", json!({"cents": 9800}), 200).await["position"].clone();
    let table = &read("GET /v1/tables").await["tables"][0];
    assert_eq!(
        (&table["declared_fields"], &table["indexes"][0]["included_paths"]),
        (&json!({"cents": "integer"}), &json!(["cents"]))
    );
    send("PATCH /v1/subscriptions/feed", json!({"position": position}), 200).await;
    assert_eq!(read("GET /v1/subscriptions").await["subscriptions"][0]["position"], position);
    read("DELETE /v1/subscriptions/feed").await;
    assert_eq!(read("GET /v1/subscriptions").await["subscriptions"], json!([]));
}
