//! The rows that rejections show, and what a client leaves behind.

use futures::future::join_all;
use slotdb::Value;

use crate::cluster::Cluster;

/// Together the rows exceed the output limit of a connection.
#[tokio::test(flavor = "multi_thread")]
async fn every_concurrent_rejection_shows_a_large_row() {
    let cluster = Cluster::start(2).await;
    let database = &cluster.database;
    let value = Value::from(vec![7; 1 << 20]);
    assert!(database.transaction().put("rows", 1, value.clone()).commit().await.unwrap().is_committed());
    let reject_create = async |index: usize| {
        let transaction = database.transaction().idempotency_key(index.to_string());
        let verdict = transaction.create("rows", 1, vec![1]).commit().await.unwrap();
        assert!(verdict.get_failed_check().unwrap().row.as_ref().is_some_and(|row| row.value == value));
    };
    join_all((0..400).map(reject_create)).await;
    for node in &cluster.nodes {
        assert!(node.get_status().await.unwrap().memory_state_bytes < 2 << 20);
    }
    let resolve_row = async || database.resolve_key("0").await.unwrap().get_failed_check().unwrap().row.clone();
    assert!(resolve_row().await.is_some_and(|row| row.value == value));
    assert!(database.transaction().delete("rows", 1).commit().await.unwrap().is_committed());
    assert_eq!(resolve_row().await, None);
}
