//! Allocation and the results of mutations under concurrency and failover, and closures with an idempotency key.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use serde_json::json;
use slotdb::{Allocation, Error, Key, MutationResult, Outcome, ReadWriteTransaction, TableOptions};
use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::model::{Intent, Mutation, MutationKind, Operation, Route, Submission, Transaction};
use slotdb_format::wire::{ClientRequest, ClientResponse, Hello};
use slotdb_net::Connection;

use crate::cluster::{Cluster, TIMEOUT, parse_json};

#[tokio::test]
async fn concurrent_buyers_each_get_seats_and_a_number_across_a_failover() -> Result<(), Error> {
    let mut cluster = Cluster::start(3).await;
    let database = cluster.database.clone();
    database.create_table("venue", TableOptions::default()).await?;
    let seats = (0..20).flat_map(|row| (0..21).map(move |seat| (row, seat)));
    assert!(
        seats
            .fold(database.transaction(), |builder, key| builder.put("venue", key, json!({})))
            .commit()
            .await?
            .is_committed()
    );
    let buy_seats = |cart: u64| {
        let allocation = Allocation::new("venue", 2, json!({ "cart": cart })).adjacent().ttl(TIMEOUT * 10);
        let builder = database.transaction().allocate("rows", allocation).increment("orders", "queue", "length", 1);
        async move {
            tokio::time::sleep(Duration::from_millis(cart / 4)).await;
            builder.commit().await
        }
    };
    let (verdicts, _) = tokio::join!(try_join_all((0..200).map(buy_seats)), cluster.replace_leader());
    let mut numbers = BTreeSet::new();
    for (cart, verdict) in verdicts?.into_iter().enumerate() {
        let index = verdict.get_counter().unwrap() - 1;
        let expected = [0, 1].map(|offset| Key::from((index / 10, index % 10 * 2 + offset)));
        assert_eq!(verdict.get_allocated_keys().unwrap(), expected);
        assert_eq!(parse_json(&database.get("rows", &expected[1]).await?.row.unwrap()), json!({ "cart": cart }));
        numbers.insert(index);
    }
    assert_eq!(numbers.len(), 200);
    assert!(buy_seats(0).await?.get_failed_check().unwrap().is_exhausted());
    Ok(())
}

#[tokio::test]
async fn a_new_node_gives_the_results_to_a_resolve_a_retry_and_a_lookup() -> Result<(), Error> {
    let mut cluster = Cluster::start(1).await;
    let increment =
        |database: &slotdb::Database| database.transaction().idempotency_key("key").increment("rows", 1, "count", 7);
    let first = increment(&cluster.database).commit().await?;
    cluster.replace_leader().await;
    let database = cluster.connect().await;
    let expected = (first.position, vec![MutationResult::Counter(7)]);
    for verdict in [database.resolve_intent(first.intent_id).await?, increment(&database).commit().await?] {
        assert_eq!((verdict.position, verdict.results), expected);
    }
    assert_eq!(database.lookup_key("key").await?.unwrap().results, expected.1);
    Ok(())
}

#[tokio::test]
async fn a_client_of_version_3_that_does_not_ask_for_results_gets_the_plain_verdict() {
    let cluster = Cluster::start(1).await;
    let mut connection = Connection::connect(&cluster.get_addresses()[0], None).await.unwrap();
    let hello = Hello { protocol_version: 3, is_peer: false, database_id: None, token: None };
    connection.send_hello(&hello).await.unwrap();
    let kind = MutationKind::Increment { path: "count".to_owned(), delta: 1, floor: None, ceiling: None };
    let mutations = vec![Mutation { table: "rows".into(), key: 1.into(), kind }];
    let operation = Operation::Transaction(Transaction { mutations, ..Transaction::default() });
    let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
    let submission = Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
    let mut submit = async |route| {
        connection
            .writer
            .send_message(&ClientRequest::Submit { submission: submission.clone().into(), route })
            .await
            .unwrap();
        connection.reader.read_message::<ClientResponse>().await.unwrap()
    };
    let ClientResponse::Decided { verdict, .. } = submit(Route::Log).await else { panic!("expected a plain verdict") };
    assert_eq!(verdict.outcome, Outcome::Committed);
    let results = vec![MutationResult::Counter(1)];
    let expected = ClientResponse::DecidedWithResults { intent_id: id, position: verdict.position, results };
    assert_eq!(submit(Route::Auto).await, expected);
}

#[tokio::test]
async fn one_of_many_concurrent_closures_with_a_key_takes_effect() -> Result<(), Error> {
    let cluster = Cluster::start(2).await;
    let run_closure = |caller: i64| {
        cluster.database.run_transaction_once("webhook", move |transaction: ReadWriteTransaction| async move {
            // No attempt sees the effect of the one that commits.
            assert_eq!(transaction.get("rows", "payer").await?, None);
            transaction.put("rows", "payer", json!(caller))?;
            transaction.increment("rows", "total", "cents", 100)?;
            Ok::<i64, Error>(caller)
        })
    };
    let runs = try_join_all((0..20).map(run_closure)).await?;
    let payer = parse_json(&cluster.database.get("rows", "payer").await?.row.unwrap());
    assert_eq!(json!(Vec::from_iter(runs.iter().filter_map(|run| run.value))), json!([payer]));
    assert!(
        runs.iter().all(|run| run.verdict == runs[0].verdict && run.verdict.results == [MutationResult::Counter(100)])
    );
    Ok(())
}

#[tokio::test]
async fn an_increment_that_a_closure_does_not_read_has_no_conflict() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let [blind, reading, bounded] = [(); 3].map(|()| cluster.database.begin_transaction());
    blind.get("rows", "other").await?;
    blind.increment("rows", 2, "count", 5)?;
    blind.increment("rows", 1, "count", 1)?;
    blind.delete("rows", 2)?;
    reading.increment("rows", 1, "count", 1)?;
    assert_eq!(parse_json(&reading.get("rows", 1).await?.unwrap()), json!({"count": 1}));
    assert!(cluster.database.transaction().increment("rows", 1, "count", 10).commit().await?.is_committed());
    assert!(blind.commit().await?.is_some());
    assert_eq!(blind.get_verdict().unwrap().results, [5, 11].map(MutationResult::Counter));
    assert_eq!(reading.commit().await?, None);
    bounded.increment_within("rows", 1, "count", -12, Some(0), None)?;
    assert!(bounded.commit().await.unwrap_err().to_string().contains("below its floor"));
    Ok(())
}
