//! Calls of several steps, whose result must describe the whole operation and arrive however they are polled.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde_json::json;
use slotdb::{Error, IndexDefinition, KeyRange, Position, ReadWriteTransaction, RefusalReason, Scan};

use crate::cluster::{Cluster, TIMEOUT, connect_to, get_integer_keys, parse_json};
use crate::proxy::Proxy;

#[tokio::test]
async fn create_index_has_an_unknown_outcome_if_its_wait_fails() {
    let cluster = Cluster::start(1).await;
    let database = cluster.connect().await;
    let start = database.get_last_position();
    let mut creation = Box::pin(database.create_index("rows", IndexDefinition::new("by_cart", ["cart"])));
    assert!(futures::poll!(&mut creation).is_pending());
    while database.get_last_position() == start {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    database.close().await;
    let result = creation.await;
    let Err(Error::OutcomeUnknown { intent_id, .. }) = result else { panic!("{result:?}") };
    assert!(cluster.database.resolve_intent(intent_id).await.unwrap().is_committed());
}

#[tokio::test]
async fn later_writes_keep_the_unknown_outcome_of_create_index_resolvable() {
    let cluster = Cluster::start(1).await;
    let database = cluster.connect().await;
    let start = database.get_last_position();
    let mut creation = Box::pin(database.create_index("rows", IndexDefinition::new("by_cart", ["cart"])));
    assert!(futures::poll!(&mut creation).is_pending());
    while database.get_last_position() == start {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    for key in 0..2 {
        assert!(database.transaction().put("rows", key, json!(key)).commit().await.unwrap().is_committed());
    }
    database.close().await;
    let result = creation.await;
    let Err(Error::OutcomeUnknown { intent_id, .. }) = result else { panic!("{result:?}") };
    assert!(cluster.database.resolve_intent(intent_id).await.unwrap().is_committed());
}

#[tokio::test]
async fn create_index_succeeds_only_if_its_definition_is_ready() {
    let cluster = Cluster::start(1).await;
    let database = cluster.connect().await;
    let unique_index = IndexDefinition::new("by_cart", ["cart"]).unique();
    for (table, replacement) in [
        ("ordinary", Some(IndexDefinition::new("by_cart", ["cart"]))),
        ("other_paths", Some(IndexDefinition::new("by_cart", ["cart.id"]).unique())),
        ("dropped", None),
        ("equal", Some(unique_index.clone())),
    ] {
        let start = database.create_table(table, Default::default()).await.unwrap();
        let mut creation = Box::pin(database.create_index(table, unique_index.clone()));
        assert!(futures::poll!(&mut creation).is_pending());
        while database.get_last_position() == start {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        database.drop_index(table, "by_cart").await.unwrap();
        if let Some(index) = replacement {
            database.create_index(table, index).await.unwrap();
        }
        match (table, creation.await) {
            ("equal", result) => result.unwrap(),
            (_, Err(Error::InvalidInput(error))) => assert!(error.0.contains("dropped or replaced"), "{error}"),
            (_, result) => panic!("{table}: {result:?}"),
        }
    }
}

#[tokio::test]
async fn a_closure_cannot_commit_its_attempt() {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    let commit_payment = async |transaction: ReadWriteTransaction| {
        transaction.increment("rows", 1, "cents", 100)?;
        transaction.commit().await
    };
    assert!(matches!(database.run_transaction(commit_payment).await, Err(Error::InvalidInput(_))));
    assert!(matches!(database.run_transaction_once("payment", commit_payment).await, Err(Error::InvalidInput(_))));
    assert_eq!(database.get("rows", 1).await.unwrap().row, None);
    assert_eq!(database.lookup_key("payment").await.unwrap(), None);
}

#[tokio::test]
async fn a_repeated_commit_gives_the_result_of_the_first() {
    let cluster = Cluster::start(1).await;
    let proxy = Proxy::start(cluster.nodes[0].get_address()).await;
    let database = connect_to([proxy.address.clone()]).await;
    let [dropped, unknown] = [(); 2].map(|()| database.begin_transaction());
    dropped.increment("rows", 1, "cents", 100).unwrap();
    assert_eq!(dropped.commit().now_or_never(), None);
    let position = dropped.commit().await.unwrap();
    let row = database.get("rows", 1).await.unwrap().row.unwrap();
    assert_eq!((Some(row.version), parse_json(&row)), (position, json!({"cents": 100})));
    assert_eq!(dropped.commit().await.unwrap(), position);

    proxy.set_silent(true);
    unknown.put("rows", 2, json!(2)).unwrap();
    let close_after_write = async {
        cluster.database.watch("rows", KeyRange::all(), row.version).next_change_set().await.unwrap();
        database.close().await;
    };
    let (result, ()) = tokio::join!(unknown.commit(), close_after_write);
    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
    assert_eq!(unknown.commit().await, result);
}

#[tokio::test]
async fn a_watch_stream_does_not_end_after_an_error() {
    let cluster = Cluster::start(1).await;
    cluster.database.close().await;
    let results = cluster.database.watch("rows", KeyRange::all(), Position(0)).into_stream().take(3);
    assert_eq!(results.collect::<Vec<_>>().await, vec![Err(RefusalReason::Closed.into()); 3]);
}

#[tokio::test]
async fn a_request_ends_while_thousands_of_others_are_not_polled() {
    let cluster = Cluster::start(1).await;
    let mut reads = Vec::from_iter((0..5000).map(|key| Box::pin(cluster.database.get("rows", key))));
    assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
    tokio::time::timeout(TIMEOUT, cluster.database.get("rows", 0)).await.expect("the read ends").unwrap();
}

#[tokio::test]
async fn a_read_of_an_attempt_ends_while_its_other_reads_are_not_polled() {
    let cluster = Cluster::start(1).await;
    let transaction = cluster.database.begin_transaction();
    let mut reads = FuturesUnordered::from_iter((0..3).map(|key| transaction.get("rows", key)));
    while let Some(result) = reads.next().await {
        assert_eq!(result, Ok(None));
        assert_eq!(tokio::time::timeout(TIMEOUT, transaction.get("rows", 9)).await.expect("the read ends"), Ok(None));
    }
}

#[tokio::test]
async fn concurrent_first_reads_of_an_attempt_use_one_snapshot() {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    let transaction = database.begin_transaction();
    let mut early_read = Box::pin(transaction.get("rows", 1));
    // Each round lets the read advance by one request: the wait for folds, then the read itself.
    for _ in 0..2 {
        assert!(futures::poll!(&mut early_read).is_pending());
        database.get("rows", 1).await.unwrap();
    }
    assert!(database.transaction().put("rows", 1, json!(1)).commit().await.unwrap().is_committed());
    let late_row = tokio::time::timeout(TIMEOUT, transaction.get("rows", 1)).await.expect("the read ends").unwrap();
    assert!(late_row.is_some());
    assert_eq!(early_read.await.unwrap(), late_row);
}

#[tokio::test]
async fn a_scan_reads_only_the_incremented_rows_that_it_can_return() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    database.create_index("rows", IndexDefinition::new("by_cart", ["cart.id"])).await?;
    let rows = (1..=4).fold(database.transaction(), |rows, key| rows.put("rows", key, json!({"cart": {"id": key}})));
    assert!(rows.commit().await?.is_committed());
    let index_scan = Scan::new("rows", KeyRange::prefix(1)).index("by_cart");
    for scan in [index_scan.clone(), Scan::new("rows", KeyRange::all()).limit(1)] {
        let transaction = database.begin_transaction();
        transaction.increment("rows", 9, "cents", 1)?;
        assert_eq!(get_integer_keys(&transaction.scan(scan).await?), [1]);
        assert!(database.transaction().increment("rows", 9, "cents", 1).commit().await?.is_committed());
        assert!(transaction.commit().await?.is_some());
    }
    let transaction = database.begin_transaction();
    transaction.increment("rows", 1, "cents", 5)?;
    transaction.increment("rows", 2, "cart.id", -1)?;
    transaction.set_field("rows", 3, "cart", json!({"id": 1}))?;
    let rows = transaction.scan(index_scan).await?;
    assert_eq!((get_integer_keys(&rows), &parse_json(&rows[0])["cents"]), (vec![1, 2, 3], &json!(5)));
    Ok(())
}

/// A leader of release 0.4.0 would purge the changes that it has not acknowledged.
#[tokio::test]
async fn no_subscription_is_created_at_cluster_version_4() {
    let version = slotdb_format::cluster_version::ClusterVersion::V4;
    let cluster = Cluster::start_with_options(1, |options| options.tuning.max_cluster_version = version).await;
    let error = cluster.database.open_subscription("billing", ["rows"], None).await.unwrap_err();
    assert!(error.to_string().contains("a subscription needs cluster version 5"), "{error}");
    assert!(cluster.database.list_tables().await.unwrap().iter().all(|table| &*table.name != "slotdb_subscriptions"));
}
