//! The writes of a closure that keep a row's expiry, and the scans that see them.

use std::time::Duration;

use serde_json::json;
use slotdb::{Error, IndexDefinition, KeyRange, Row, Scan, Value};

use crate::cluster::{Cluster, get_integer_keys, parse_json};

const TTL: Duration = Duration::from_secs(600);

async fn start_with_holds() -> (Cluster, Row) {
    let cluster = Cluster::start(1).await;
    let add_hold =
        |builder: slotdb::TransactionBuilder, key| builder.create_with_ttl("rows", key, json!({"cart": 7}), TTL);
    assert!((1..=3).fold(cluster.database.transaction(), add_hold).commit().await.unwrap().is_committed());
    let hold = cluster.database.get("rows", 1).await.unwrap().row.unwrap();
    (cluster, hold)
}

#[tokio::test]
async fn update_and_replace_keep_the_expiry_and_put_removes_it() -> Result<(), Error> {
    let (cluster, hold) = start_with_holds().await;
    let transaction = cluster.database.begin_transaction();
    transaction.set_field("rows", 1, "owner.id", 8)?;
    transaction.remove_field("rows", 1, "cart")?;
    transaction.set_field("rows", 2, "cart", 9)?;
    transaction.replace("rows", 2, vec![0, 255])?;
    transaction.set_field("rows", 3, "cart", 9)?;
    transaction.put("rows", 3, json!({"sold": true}))?;
    transaction.set_field("rows", 3, "cart", 10)?;
    let expected: [(Value, _); 3] = [
        (json!({"owner": {"id": 8}}).into(), hold.expires_at),
        (vec![0, 255].into(), hold.expires_at),
        (Value::Json(r#"{"sold":true,"cart":10}"#.into()), None),
    ];
    let get_contents = |rows: Vec<Row>| rows.into_iter().map(|row| (row.value, row.expires_at)).collect::<Vec<_>>();
    let scan = Scan::new("rows", KeyRange::all());
    let own_rows = transaction.get_many([("rows", 1), ("rows", 2), ("rows", 3)]).await?;
    assert_eq!(get_contents(own_rows.into_iter().flatten().collect()), expected);
    assert_eq!(get_contents(transaction.scan(scan.clone()).await?), expected);
    assert!(transaction.commit().await?.is_some());
    assert_eq!(get_contents(cluster.database.scan(scan).await?.rows), expected);
    Ok(())
}

#[tokio::test]
async fn index_scan_sees_an_update_of_a_row_that_was_not_read() -> Result<(), Error> {
    let (cluster, _) = start_with_holds().await;
    cluster.database.create_index("rows", IndexDefinition::new("by_cart", ["cart"])).await?;
    let transaction = cluster.database.begin_transaction();
    transaction.set_field("rows", 2, "cart", 8)?;
    let scan_cart = async |cart| transaction.scan(Scan::new("rows", KeyRange::prefix(cart)).index("by_cart")).await;
    assert_eq!(get_integer_keys(&scan_cart(8).await?), [2]);
    assert_eq!(get_integer_keys(&scan_cart(7).await?), [1, 3]);
    Ok(())
}

#[tokio::test]
async fn reading_an_own_update_conflicts_with_a_concurrent_write() -> Result<(), Error> {
    let (cluster, _) = start_with_holds().await;
    let transaction = cluster.database.begin_transaction();
    transaction.set_field("rows", 1, "paid", true)?;
    assert_eq!(parse_json(&transaction.get("rows", 1).await?.unwrap()), json!({"cart": 7, "paid": true}));
    assert!(cluster.database.transaction().delete("rows", 1).commit().await?.is_committed());
    assert_eq!(transaction.commit().await?, None);
    Ok(())
}

#[tokio::test]
async fn update_or_replacement_of_an_absent_row_is_an_error_and_creates_nothing() -> Result<(), Error> {
    let (cluster, hold) = start_with_holds().await;
    let [updating, replacing] = [(); 2].map(|()| cluster.database.begin_transaction());
    updating.delete("rows", 1)?;
    updating.set_field("rows", 1, "cart", 8)?;
    replacing.replace("rows", 4, json!({}))?;
    for (transaction, key) in [(updating, 1), (replacing, 4)] {
        assert_eq!(transaction.get("rows", key).await?, None);
        let error = transaction.commit().await.unwrap_err();
        assert!(matches!(error, Error::InvalidInput(_)) && error.to_string().contains("is absent"), "{error}");
    }
    assert_eq!(cluster.database.get("rows", 1).await?.row, Some(hold));
    assert_eq!(cluster.database.get("rows", 4).await?.row, None);
    Ok(())
}

#[tokio::test]
async fn snapshot_with_an_overdue_expiry_waits_for_the_log() -> Result<(), Error> {
    let mut cluster = Cluster::start(1).await;
    let ttl = Duration::from_secs(2);
    for consistency in [slotdb::Consistency::Strong, slotdb::Consistency::Local] {
        assert!(cluster.database.transaction().put_with_ttl("rows", 2, json!({}), ttl).commit().await?.is_committed());
        // Until it takes over, the new node has a state whose log time precedes the expiry.
        cluster.restart_after(ttl + Duration::from_secs(1)).await;
        let transaction = cluster.database.with_consistency(consistency).begin_transaction();
        transaction.get("orders", 1).await?;
        assert_eq!(transaction.get("rows", 2).await?, None, "{consistency:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_later_write_does_not_hide_the_update_of_an_absent_row() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let [deleting, putting] = [(); 2].map(|()| cluster.database.begin_transaction());
    deleting.set_field("rows", 1, "state", "sold")?;
    deleting.delete("rows", 1)?;
    putting.replace("rows", 1, json!({}))?;
    putting.put("rows", 1, json!({}))?;
    for transaction in [deleting, putting] {
        assert!(transaction.commit().await.unwrap_err().to_string().contains("is absent"));
    }
    Ok(())
}

#[tokio::test]
async fn id_of_a_rejected_attempt_gives_the_verdict_of_its_key() -> Result<(), Error> {
    use slotdb::model::{Check, Condition, Operation, Transaction};

    let cluster = Cluster::start(1).await;
    let checks = vec![Check::Row { table: "rows".into(), key: 1.into(), condition: Condition::Exists }];
    let attempt =
        Operation::Attempt(Transaction { checks, mutations: Vec::new(), idempotency_key: Some("pay".into()) });
    let intent_id = cluster.connect().await.submit(attempt).await.intent_id.unwrap();
    let position = cluster.database.transaction().idempotency_key("pay").commit().await?.position;
    let verdict =
        cluster.database.resolve_intent(slotdb::WriteId { intent_id, idempotency_key: Some("pay".into()) }).await?;
    assert_eq!((verdict.is_committed(), verdict.position), (true, position));
    Ok(())
}

#[tokio::test]
async fn scan_merges_own_writes_by_the_index_of_its_snapshot() -> slotdb::Result<()> {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    database.create_index("rows", IndexDefinition::new("by_field", ["cart"])).await?;
    let transaction = database.begin_transaction();
    transaction.get("rows", 1).await?;
    transaction.put("rows", 1, json!({"cart": 7, "seat": 8}))?;
    database.drop_index("rows", "by_field").await?;
    database.create_index("rows", IndexDefinition::new("by_field", ["seat"])).await?;
    assert_eq!(transaction.scan(Scan::new("rows", KeyRange::prefix(7)).index("by_field")).await?.len(), 1);
    assert_eq!(transaction.commit().await?, None);
    Ok(())
}
