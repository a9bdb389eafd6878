//! Read-your-writes while the log is stalled, so that inserts stay unfolded.

use std::time::Duration;

use serde_json::json;
use slotdb::{Consistency, Database, IndexDefinition, KeyRange, Position, Route, Scan, WatchOptions};
use slotdb_emulator::{Fault, FaultKind, Operation};

use crate::cluster::{Cluster, TIMEOUT, get_integer_keys, parse_json};

/// With the default limits, a stalled log ends local reads after 300 ms and direct acknowledgements after 800 ms, or
/// once repeats have filled the window.
async fn start_cluster() -> Cluster {
    let cluster = Cluster::start_with_options(1, |options| {
        (options.tuning.max_staleness, options.tuning.max_fold_delay) = (TIMEOUT, TIMEOUT);
        options.tuning.slot_policy.max_bytes_per_second = 0;
    })
    .await;
    // This waits for the leader's first search of the inbox, before which it reserves no key.
    assert!(cluster.database.transaction().check_absent("orders", 0).commit().await.unwrap().is_committed());
    cluster
}

/// Holds every PUT of a slot until the faults are cleared.
fn stall_log(cluster: &Cluster) {
    cluster
        .emulator
        .add_fault(Fault::new(FaultKind::Hold).with_operation(Operation::Put).with_key_substring("log/"))
        .unwrap();
}

async fn insert_directly(database: &Database, key: i64, cart: &str) {
    let receipt = database.with_route(Route::Direct).insert("orders", key, json!({"cart": cart})).await.unwrap();
    assert!(receipt.is_direct(), "{receipt:?}");
}

#[tokio::test]
async fn unfolded_rows_are_visible_in_their_writers_view() {
    let cluster = start_cluster().await;
    let view = cluster.database.view("orders", KeyRange::all());
    for _ in 0..2 {
        assert_eq!(view.read_rows().await.unwrap().rows, []);
    }
    stall_log(&cluster);
    insert_directly(&cluster.database, 1, "a").await;
    assert_eq!(get_integer_keys(&view.read_rows().await.unwrap().rows), [1]);
    cluster.emulator.clear_faults();
    let position = cluster.database.wait_until_folded().await.unwrap();
    assert_eq!(view.read_rows().await.unwrap().rows[0].version, position);
}

#[tokio::test]
async fn unfolded_rows_are_visible_to_their_writer_on_every_page() {
    let cluster = start_cluster().await;
    let database = cluster.database.with_consistency(Consistency::Local);
    database.create_index("orders", IndexDefinition::new("by_cart", ["cart"])).await.unwrap();
    stall_log(&cluster);
    for key in 0..6 {
        insert_directly(&database, key, if key % 2 == 0 { "even" } else { "odd" }).await;
    }
    assert_eq!(database.get("orders", 3).await.unwrap().row.unwrap().version, Position(0));
    let odd_rows = database.scan(Scan::new("orders", KeyRange::prefix("odd")).index("by_cart")).await.unwrap().rows;
    assert_eq!(get_integer_keys(&odd_rows), [1, 3, 5]);
    let mut pages = database.scan_pages(Scan::new("orders", KeyRange::all()).page_rows(2));
    let mut rows = pages.next_page().await.unwrap().unwrap().rows;

    cluster.emulator.clear_faults();
    let position = database.wait_until_folded().await.unwrap();
    while let Some(page) = pages.next_page().await.unwrap() {
        rows.extend(page.rows);
    }
    assert_eq!(get_integer_keys(&rows), [0, 1, 2, 3, 4, 5]);
    let other = cluster.connect().await.with_consistency(Consistency::AtPosition(position));
    assert_eq!(other.scan(Scan::new("orders", KeyRange::all())).await.unwrap().rows.len(), 6);
}

#[tokio::test]
async fn unfolded_read_is_a_check_that_fails_only_after_a_change() {
    let cluster = start_cluster().await;
    let database = cluster.database.with_consistency(Consistency::Local);
    stall_log(&cluster);
    insert_directly(&database, 1, "a").await;
    let lookup = database.get("orders", 1).await.unwrap();
    cluster.emulator.clear_faults();
    for is_expected_to_commit in [true, false] {
        let update = database.transaction().check_unchanged(&lookup).set_field("orders", 1, "paid", true);
        assert_eq!(update.commit().await.unwrap().is_committed(), is_expected_to_commit);
    }
}

async fn read_unfolded_row(cluster: &Cluster) -> slotdb::Lookup {
    stall_log(cluster);
    insert_directly(&cluster.database, 1, "a").await;
    let lookup = cluster.database.with_consistency(Consistency::Local).get("orders", 1).await.unwrap();
    cluster.emulator.clear_faults();
    lookup
}

#[tokio::test]
async fn check_of_an_unfolded_read_sees_a_write_of_the_same_value() {
    let cluster = start_cluster().await;
    let lookup = read_unfolded_row(&cluster).await;
    let put = cluster.database.transaction().put("orders", 1, json!({"cart": "a"}));
    assert!(put.clone().commit().await.unwrap().is_committed());
    assert!(!put.check_unchanged(&lookup).commit().await.unwrap().is_committed());
}

#[tokio::test]
async fn keyed_retry_with_an_unfolded_read_gets_the_first_verdict() {
    let cluster = start_cluster().await;
    let transaction = cluster.database.transaction().idempotency_key("payment");
    let payment = transaction.check_unchanged(&read_unfolded_row(&cluster).await).set_field("orders", 1, "paid", true);
    let verdict = payment.clone().commit().await.unwrap();
    assert!(verdict.is_committed());
    let retry = payment.commit().await.unwrap();
    assert_eq!((retry.position, retry.outcome), (verdict.position, verdict.outcome));
}

#[tokio::test]
async fn insert_of_an_acknowledged_key_is_rejected_and_listed() {
    let cluster = start_cluster().await;
    let (first, second) = (&cluster.database, &cluster.connect().await.with_route(Route::Direct));
    stall_log(&cluster);
    insert_directly(first, 1, "first").await;
    let (receipt, lookup, ()) =
        tokio::join!(second.insert("orders", 1, json!("second")), first.get("orders", 1), async {
            // This later insert is acknowledged no sooner than the one of key 1 could be.
            insert_directly(second, 2, "second").await;
            cluster.emulator.clear_faults();
        });
    assert!(!receipt.unwrap().is_accepted());
    let winner = lookup.unwrap().row.unwrap();
    assert_eq!(parse_json(&winner), json!({"cart": "first"}));
    assert_ne!(winner.version, Position(0), "a strong read returns only a committed row");
    let conflicts = first.list_conflicts(Position(0), 10).await.unwrap().conflicts;
    assert!(conflicts.len() == 1 && conflicts[0].insert.value != winner.value, "{conflicts:?}");
    assert!(first.insert("orders", 1, parse_json(&winner)).await.unwrap().is_accepted());
}

#[tokio::test]
async fn list_of_conflicts_continues_past_a_full_page() {
    let cluster = start_cluster().await;
    let database = cluster.connect().await.with_route(Route::Log);
    for index in 0..10 {
        let receipt = database.insert("orders", 1, json!([index, "x".repeat(900_000)])).await.unwrap();
        assert_eq!(receipt.is_accepted(), index == 0);
    }
    for (limit, expected_count) in [(1000, 9), (7, 7)] {
        assert_eq!(database.list_conflicts(Position(0), limit).await.unwrap().conflicts.len(), expected_count);
    }
}

#[tokio::test]
async fn snapshot_of_a_local_watch_waits_for_its_clients_unfolded_rows() {
    let cluster = start_cluster().await;
    let local = cluster.database.with_consistency(Consistency::Local);
    let mut watch = local.watch_from_snapshot(WatchOptions::new().table("orders", KeyRange::all()));
    stall_log(&cluster);
    insert_directly(&cluster.database, 1, "a").await;
    let resume_log = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.emulator.clear_faults();
    };
    let (snapshot, ()) = tokio::join!(watch.next_change_set(), resume_log);
    assert_eq!(Vec::from_iter(snapshot.unwrap().changes.into_iter().map(|change| change.key)), [1.into()]);
}

#[tokio::test]
async fn snapshot_of_a_local_watch_has_no_overdue_row_in_any_range() {
    let cluster = start_cluster().await;
    let ttl = Duration::from_secs(3);
    assert!(
        cluster.database.transaction().put_with_ttl("rows", 1, json!(1), ttl).commit().await.unwrap().is_committed()
    );
    stall_log(&cluster);
    tokio::time::sleep(ttl + Duration::from_secs(1)).await;
    let local = cluster.database.with_consistency(Consistency::Local).with_timeout(Duration::from_secs(2));
    for tables in [&["rows"][..], &["rows", "orders"], &["orders", "rows"]] {
        let options = tables.iter().fold(WatchOptions::new(), |options, table| options.table(table, KeyRange::all()));
        let snapshot = local.watch_from_snapshot(options).next_change_set().await;
        assert!(!snapshot.as_ref().is_ok_and(|snapshot| !snapshot.changes.is_empty()), "{tables:?}: {snapshot:?}");
    }
}
