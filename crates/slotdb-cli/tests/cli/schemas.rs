//! Schemas, included fields and subscriptions.

use std::time::{Duration, Instant};

use serde_json::json;
use slotdb::{Database, Error, KeyRange, Position, Scan, TransactionBuilder};

use crate::store::*;
use crate::token_rights::{SecureNode, is_denied};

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

#[test]
fn the_lag_grows_while_the_database_is_idle() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders"]);
    run_client(&node, &["open-subscription", "warehouse", "orders"]);
    put_row(&node, &["orders", "1", "{}"]);
    std::thread::sleep(Duration::from_secs(4));
    let lag_ms = run_client(&node, &["subscriptions"])[0]["lag_ms"].as_u64().unwrap();
    assert!(lag_ms >= 3000, "the lag is {lag_ms} ms");
}

#[test]
fn a_purge_that_one_subscription_prevents_moves_no_other() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    for (name, table) in [("warehouse", "orders"), ("mailer", "customers")] {
        run_client(&node, &["create-table", table]);
        run_client(&node, &["open-subscription", name, table]);
    }
    put_row(&node, &["customers", "1", "{}"]);
    let expected = run_client(&node, &["scan", "slotdb_subscriptions"]);
    let output = node.run_client(&["purge", "--yes", "--timeout-ms", "3000"]).expect_exit_code(1);
    output.expect_error("\"mailer\" has acknowledged only");
    assert_eq!(run_client(&node, &["scan", "slotdb_subscriptions"]), expected);
}

#[tokio::test]
async fn a_call_that_the_token_cannot_finish_changes_no_subscription() {
    let node = SecureNode::start(&["warehouse --allow own=read --allow slotdb_subscriptions=insert,update"]).await;
    let (admin, consumer) = (node.connect("admin").await, node.connect("warehouse").await);
    let start = admin.open_subscription("first", ["own"], None).await.unwrap();
    let end = admin.transaction().put("other", 1, json!({})).commit().await.unwrap().position;
    let expected = admin.list_subscriptions().await.unwrap();
    for database in [&consumer, &node.connect("read-write").await] {
        assert!(is_denied(&database.start_purge(Some(end)).await));
        assert_eq!(admin.list_subscriptions().await.unwrap(), expected);
    }

    admin.start_purge(None).await.unwrap();
    let expected = admin.list_subscriptions().await.unwrap();
    for _ in 0..2 {
        let result = consumer.open_subscription("second", ["own"], Some(start)).await;
        assert!(
            matches!(&result, Err(Error::InvalidInput(error)) if error.0.contains("precedes the purge")),
            "{result:?}"
        );
        assert_eq!(admin.list_subscriptions().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_foreign_or_malformed_subscription_fails_only_its_own_line_of_the_listing() {
    let node = SecureNode::start(&["warehouse --allow own=read --allow slotdb_subscriptions=write"]).await;
    let admin = node.connect("admin").await;
    for (name, table) in [("accounting", "other"), ("warehouse", "own")] {
        admin.open_subscription(name, [table], None).await.unwrap();
    }
    let rows = admin.transaction().put("own", 1, json!({})).put("slotdb_subscriptions", 7, json!({}));
    assert!(rows.commit().await.unwrap().is_committed());
    let statuses = node.connect("warehouse").await.list_subscriptions().await.unwrap();
    let states = statuses.iter().map(|status| (&status.name[..], status.lag_ms > Some(0), status.error.is_some()));
    assert_eq!(Vec::from_iter(states), [("accounting", false, true), ("warehouse", true, false), ("(7)", false, true)]);
}

#[test]
fn import_writes_nothing_of_a_file_that_does_not_fit_a_schema_or_an_index() {
    let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
    let (node, path) = (store.start_node(LIVE, "100"), directory.path().join("refunds.jsonl"));
    run_client(&node, &["create-table", "refunds"]);
    run_client(&node, &["set-schema", "refunds", "cents:integer"]);
    run_client(&node, &["create-index", "refunds", "by_code", "code", "--unique"]);
    let import_rows = |last_row: serde_json::Value, flags: &[&str]| {
        let rows = (1..=3000).map(|id| json!({"id": id, "cents": 1, "code": id})).chain([last_row]);
        std::fs::write(&path, String::from_iter(rows.map(|row| format!("{row}\n")))).unwrap();
        let mut command = node.create_client_command(&["import", "refunds", path.to_str().unwrap(), "--key", "id"]);
        crate::process::Output::collect(command.args(flags).env("SLOTDB_STATE_DIRECTORY", directory.path()), b"")
    };
    for (last_row, expected) in [
        (json!({"id": 0, "cents": "n/a"}), "line 3001: row (0) does not fit the schema"),
        (json!({"id": 0, "cents": 1, "code": [1]}), "line 3001: row (0) cannot be added to index"),
        (json!({"id": 0, "cents": 1, "code": 7}), "lines 7 and 3001 have the same values in unique index"),
    ] {
        import_rows(last_row.clone(), &["--dry-run"]).expect_error(expected);
        import_rows(last_row, &[]).expect_error(expected);
        assert_eq!(scan_values(&node, &["refunds"]), json!([]));
    }
    import_rows(json!({"id": 0, "cents": 1}), &[]).expect_exit_code(0);
}
