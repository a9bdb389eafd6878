//! Schemas, included fields and subscriptions.

use std::time::{Duration, Instant};

use serde_json::json;
use slotdb::{Database, KeyRange, Position, Scan, TransactionBuilder};

use crate::store::*;

#[test]
fn a_schema_and_included_fields_survive_a_restart_and_a_restore_of_their_table() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "refunds"]);
    run_client(&node, &["put", "refunds", "1", r#"{"event": 7, "cents": "9800"}"#]);
    let set_schema = ["set-schema", "refunds", "cents:integer", "fee:decimal(2)?"];
    let error = node.run_client(&set_schema).expect_exit_code(1).stderr;
    assert!(error.contains(r#"row (1) does not fit the schema of its table: field "cents""#), "{error}");
    run_client(&node, &["put", "refunds", "1", r#"{"event": 7, "cents": 9800}"#]);
    run_client(&node, &set_schema);
    run_client(&node, &["create-index", "refunds", "by_event", "event", "--include", "cents"]);
    let position =
        run_client(&node, &["put", "refunds", "2", r#"{"event": 7, "cents": 1}"#])[0]["position"].to_string();
    run_client(&node, &["restore-table", "refunds", "--as", "copy", "--at-position", &position]);
    drop(node);

    let node = store.start_node(LIVE, "100");
    for table in run_client(&node, &["tables"]) {
        assert_eq!(table["declared_fields"], json!({"cents": "integer", "fee": "decimal(2)?"}));
        assert_eq!(table["indexes"][0]["included_paths"], json!(["cents"]));
    }
    let put = ["put", "copy", "3", r#"{"cents": 1, "fee": 0.125}"#];
    assert!(node.run_client(&put).expect_exit_code(1).stderr.contains("must have the type decimal(2)"));
    run_client(&node, &["set-schema", "copy", "--remove"]);
    run_client(&node, &put);
    run_client(&node, &["delete", "refunds", "2"]);
    let rows =
        run_client(&node, &["scan", "refunds", "--index", "by_event", "--field", "cents", "--at-position", &position]);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row["value"])), [&json!({"cents": 9800}), &json!({"cents": 1})]);
}

#[test]
fn a_purge_passes_no_unacknowledged_change_without_force() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    ["orders", "seats"].into_iter().for_each(|table| drop(run_client(&node, &["create-table", table])));
    let open = || run_client(&node, &["open-subscription", "warehouse", "orders"])[0]["position"].as_u64().unwrap();
    let put_row = |table| run_client(&node, &["put", table, "1", "{}"])[0]["position"].to_string();
    let get_status = || run_client(&node, &["subscriptions"]).remove(0);
    let (start, position) = (open(), put_row("orders"));
    assert!(get_status()["lag_ms"].as_u64() > Some(0));
    let error = node.run_client(&["purge", "--yes", "--timeout-ms", "3000"]).expect_exit_code(1).stderr;
    assert!(error.contains(&format!("\"warehouse\" has acknowledged only position {start}")), "{error}");

    run_client(&node, &["acknowledge-subscription", "warehouse", &position]);
    run_client(&node, &["acknowledge-subscription", "warehouse", &start.to_string()]);
    node.run_client(&["acknowledge-subscription", "warehouse", "999999999"]).expect_exit_code(1);
    assert_eq!(open().to_string(), position);
    put_row("seats");
    let purge_position = run_client(&node, &["purge", "--yes"])[0]["position"].clone();
    let expected =
        json!({"name": "warehouse", "tables": ["orders"], "position": purge_position, "lag_ms": 0, "error": null});
    assert_eq!(get_status(), expected);

    put_row("orders");
    run_client(&node, &["purge", "--yes", "--force"]);
    assert!(get_status()["error"].is_string());
    run_client(&node, &["drop-subscription", "warehouse"]);
    node.run_client(&["acknowledge-subscription", "warehouse", &position]).expect_exit_code(1);
}

#[test]
fn a_purge_beside_a_subscription_follows_the_removal_of_the_expired_rows() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    ["orders", "seats"].into_iter().for_each(|table| drop(run_client(&node, &["create-table", table])));
    run_client(&node, &["open-subscription", "warehouse", "orders"]);
    store.runtime.block_on(async {
        let database = Database::connect([&node.addresses]).await.unwrap().with_timeout(Duration::from_secs(120));
        // The rows expire together, faster than the leader reclaims them.
        let expiry = Instant::now() + Duration::from_secs(3);
        for first_key in (0..60_000).step_by(1000) {
            let ttl = expiry.saturating_duration_since(Instant::now()).max(Duration::from_millis(1));
            let put_row =
                |transaction: TransactionBuilder, key: i64| transaction.put_with_ttl("seats", key, json!(1), ttl);
            assert!(
                (first_key..first_key + 1000)
                    .fold(database.transaction(), put_row)
                    .commit()
                    .await
                    .unwrap()
                    .is_committed()
            );
        }
        while !database.scan(Scan::new("seats", KeyRange::all()).limit(1)).await.unwrap().rows.is_empty() {}
        let position = database.start_purge(None).await.unwrap();
        assert!(database.transaction().put("seats", -1, json!(1)).commit().await.unwrap().is_committed());
        let first_changes = database.watch("seats", KeyRange::all(), position).next_change_set().await.unwrap().changes;
        assert_eq!((first_changes.len(), &first_changes[0].key), (1, &(-1).into()));
    });
}

#[test]
fn a_purge_passes_no_subscription_that_is_created_beside_it() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders"]);
    store.runtime.block_on(async {
        let connect = async || Database::connect([&node.addresses]).await.unwrap();
        let (consumer, administrator) = (connect().await, connect().await);
        for round in 0..40 {
            let purge = async {
                tokio::time::sleep(Duration::from_micros(500 * round)).await;
                administrator.start_purge(None).await
            };
            let (start, purge) = tokio::join!(consumer.open_subscription("warehouse", ["orders"], None), purge);
            if let Err(error) = purge {
                assert!(error.to_string().contains("has acknowledged only"), "{error}");
            }
            let position = consumer.open_subscription("warehouse", ["orders"], None).await.unwrap();
            let purge_position = consumer.get_retention().await.unwrap().purge_position;
            assert!(position >= purge_position.max(start.unwrap()), "round {round}: {position} < {purge_position}");
            consumer.drop_subscription("warehouse").await.unwrap();
        }
        let position = administrator.start_purge(None).await.unwrap();
        let error = consumer.open_subscription("late", ["orders"], Some(Position(position.0 - 1))).await.unwrap_err();
        assert!(error.to_string().contains("precedes the purge"), "{error}");
        assert_eq!(consumer.list_subscriptions().await.unwrap(), []);
        assert_eq!(consumer.open_subscription("late", ["orders"], Some(position)).await.unwrap(), position);
    });
}
