//! The rows that rejections show, and what a client leaves behind.

use futures::future::join_all;
use slotdb::model::{Check, Condition, Operation, Transaction};
use slotdb::{Error, Outcome, Value, Verdict, WriteId};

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

/// Submits `operation` from a client that never confirms its verdict, as after an unknown outcome.
async fn submit_with_key(cluster: &Cluster, operation: Operation, key: &str) -> WriteId {
    let intent_id = cluster.connect().await.submit(operation).await.intent_id.unwrap();
    WriteId { intent_id, idempotency_key: Some(key.into()) }
}

fn create_invalid_transaction(key: &str) -> Transaction {
    let checks = vec![Check::Row { table: "absent".into(), key: 1.into(), condition: Condition::Exists }];
    Transaction { checks, mutations: Vec::new(), idempotency_key: Some(key.into()) }
}

#[tokio::test(flavor = "multi_thread")]
async fn id_of_an_invalid_send_gives_the_verdict_of_its_key() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    let attempt_id = submit_with_key(&cluster, Operation::Attempt(create_invalid_transaction("pay")), "pay").await;
    let position = database.transaction().idempotency_key("pay").put("rows", 1, vec![1]).commit().await?.position;
    let repeat_id = submit_with_key(&cluster, Operation::Transaction(create_invalid_transaction("pay")), "pay").await;
    for write_id in [attempt_id, repeat_id] {
        assert!(matches!(database.resolve_intent(write_id.intent_id).await?.outcome, Outcome::Invalid(_)));
        let verdict = database.resolve_intent(write_id).await?;
        assert_eq!((verdict.outcome, verdict.position), (Outcome::Committed, position));
    }
    let first_id = submit_with_key(&cluster, Operation::Transaction(create_invalid_transaction("new")), "new").await;
    assert_eq!(database.resolve_intent(first_id.clone()).await?, database.resolve_intent(first_id.intent_id).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn id_whose_verdict_is_not_retained_gives_the_verdict_of_its_key() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    let Verdict { intent_id, position, .. } = database.transaction().idempotency_key("pay").commit().await?;
    // This write confirms the first verdict.
    assert!(database.transaction().put("rows", 1, vec![1]).commit().await?.is_committed());
    let resolver = cluster.connect().await;
    let resolve = |key: &str| resolver.resolve_intent(WriteId { intent_id, idempotency_key: Some(key.into()) });
    let verdict = resolve("pay").await?;
    assert_eq!((verdict.outcome, verdict.position), (Outcome::Committed, position));
    // A key without a verdict may have expired after a commit, so it must not be reported as aborted.
    let error = resolve("expired").await.unwrap_err();
    assert!(matches!(&error, Error::InvalidInput(error) if error.0.contains("no longer retained")), "{error}");
    Ok(())
}
