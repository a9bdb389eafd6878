//! The rows that rejections show, and what a client leaves behind.

use futures::future::join_all;
use slotdb::{Error, Value};

use crate::cluster::{Cluster, TIMEOUT};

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

#[tokio::test(flavor = "multi_thread")]
async fn a_closing_client_settles_its_verdicts() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect().await;
    let commits = (0..100).map(|key| client.transaction().put("rows", key, vec![1]).commit());
    let intent_id = join_all(commits).await.pop().unwrap().unwrap().intent_id;
    assert!(cluster.database.resolve_intent(intent_id).await.unwrap().is_committed());
    client.close().await;
    let wait_until_settled = async {
        loop {
            match cluster.database.resolve_intent(intent_id).await {
                Ok(verdict) => assert!(verdict.is_committed()),
                Err(error) => return error,
            }
        }
    };
    let error = tokio::time::timeout(TIMEOUT, wait_until_settled).await.unwrap();
    assert!(matches!(&error, Error::InvalidInput(error) if error.0.contains("no longer retained")), "{error}");
}
