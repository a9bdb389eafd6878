//! Views, and the snapshots, fields and coalescing of watches.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::json;
use slotdb::{
    ConnectOptions, Consistency, Database, Error, KeyRange, Position, Scan, TableChangeKind, TableChangeSet, Value,
    WatchOptions,
};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, TIMEOUT, connect_to, get_integer_key, get_integer_keys};
use crate::proxy::Proxy;

async fn put_row(database: &Database, table: &str, key: i64, value: serde_json::Value) -> Position {
    database.transaction().put(table, key, value).commit().await.unwrap().position
}

fn list_puts(change_set: &TableChangeSet) -> Vec<(&str, i64, Option<Value>)> {
    let get_value =
        |kind: &TableChangeKind| if let TableChangeKind::Put { value, .. } = kind { Some(value.clone()) } else { None };
    change_set
        .changes
        .iter()
        .map(|change| (&*change.table, get_integer_key(&change.key), get_value(&change.kind)))
        .collect()
}

#[tokio::test]
async fn snapshot_has_each_row_of_overlapping_ranges_once_and_later_changes_follow() {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    for first_key in (0..12_000).step_by(1000) {
        let puts = (first_key..first_key + 1000)
            .fold(database.transaction(), |puts, key| puts.put("rows", key, json!({"a": key, "b": 0})));
        assert!(puts.commit().await.unwrap().is_committed());
    }
    let position = put_row(database, "orders", 1, json!({"b": 0})).await;
    let options = WatchOptions::new().table("rows", KeyRange::between(0, 11_000)).table("orders", KeyRange::all());
    let options = options.table("rows", KeyRange::between(5000, 11_500)).fields(["a"]).include_previous(true);
    let mut watch = database.watch_from_snapshot(options);
    assert_eq!(watch.next_change_set_or_progress().await.unwrap(), None, "the first page is not the whole snapshot");
    assert_eq!(watch.get_resume_position(), Position(0));
    put_row(database, "rows", 11_200, json!({"a": "new", "b": 0})).await;

    let snapshot = watch.next_change_set().await.unwrap();
    let create_rows = |keys: std::ops::Range<i64>| keys.map(|key| ("rows", key, Some(json!({"a": key}).into())));
    let expected =
        create_rows(0..11_000).chain([("orders", 1, Some(json!({}).into()))]).chain(create_rows(11_000..11_500));
    assert!(list_puts(&snapshot) == Vec::from_iter(expected));
    assert_eq!((snapshot.position, watch.get_resume_position()), (position, position));
    let change_set = watch.next_change_set().await.unwrap();
    assert_eq!(list_puts(&change_set), [("rows", 11_200, Some(json!({"a": "new"}).into()))]);
    assert_eq!(change_set.changes[0].previous.as_ref().unwrap().value, json!({"a": 11_200}).into());

    let mut empty = database.watch_from_snapshot(WatchOptions::new().table("orders", KeyRange::prefix(7)));
    assert_eq!(empty.next_change_set().await.unwrap().changes, []);
    let mut invalid = database.watch_from_snapshot(WatchOptions::new());
    assert!(matches!(invalid.next_change_set().await, Err(Error::InvalidInput(_))));
}

#[tokio::test]
async fn coalesced_change_sets_end_at_transactions_and_have_the_first_previous_row() {
    let mut cluster = Cluster::start(3).await;
    let (database, interval) = (cluster.connect().await, Duration::from_millis(200));
    let options = WatchOptions::new().table("rows", KeyRange::all()).include_previous(true).coalesce(interval);
    let mut watch = database.watch_from_snapshot(options);
    let started_at = std::time::Instant::now();
    let write = async {
        for number in 0..=200 {
            if number == 100 {
                cluster.replace_leader().await;
            }
            let puts = database.transaction().put("rows", 0, json!(number)).put("rows", 1, json!(number));
            assert!(puts.commit().await.unwrap().is_committed());
        }
    };
    let read = async {
        let (mut rows, mut change_set_count) = (BTreeMap::new(), 0);
        while rows.get(&0) != Some(&json!(200).into()) {
            let change_set = watch.next_change_set().await.unwrap();
            assert!(change_set.changes.len() <= 2 && watch.get_resume_position() >= change_set.position);
            for (change, (_, key, value)) in change_set.changes.iter().zip(list_puts(&change_set)) {
                let previous = rows.insert(key, value.unwrap()).filter(|_| change_set_count > 0);
                assert_eq!(change.previous.clone().map(|row| row.value), previous);
            }
            assert_eq!(rows.get(&0), rows.get(&1));
            change_set_count += 1;
        }
        change_set_count
    };
    let ((), change_set_count) = timeout(TIMEOUT, async { tokio::join!(write, read) }).await.unwrap();
    assert!(interval * (change_set_count - 1) <= started_at.elapsed(), "{change_set_count}");
}

#[tokio::test]
async fn view_equals_a_scan_at_its_position_across_writes_expiries_a_failover_and_a_drop() {
    let mut cluster = Cluster::start(3).await;
    let (database, range) = (cluster.connect().await, KeyRange::between(0, 5));
    let view = database.view("rows", range.clone());
    for number in 0..120 {
        let (key, transaction) = (number % 7, database.transaction());
        let transaction = match number % 4 {
            0 => transaction.delete("rows", key),
            1 => transaction.put_with_ttl("rows", key, json!(number), Duration::from_millis(5)),
            _ => transaction.put("rows", key, json!(number)),
        };
        let position = transaction.commit().await.unwrap().position;
        if number == 60 {
            cluster.replace_leader().await;
        }
        let page = view.read_rows().await.unwrap();
        let past = database.with_consistency(Consistency::AtPosition(page.position));
        assert!(page.position >= position);
        assert_eq!(page, past.scan(Scan::new("rows", range.clone())).await.unwrap());
    }
    for consistency in [Consistency::AtPosition(Position(3)), Consistency::AtTime(slotdb::Timestamp(1))] {
        let result = database.with_consistency(consistency).view("rows", range.clone()).read_rows().await;
        assert!(matches!(result, Err(Error::InvalidInput(_))), "{result:?}");
    }
    database.drop_table("rows").await.unwrap();
    assert!(matches!(view.read_rows().await, Err(Error::InvalidInput(_))));
    database.create_table("rows", Default::default()).await.unwrap();
    put_row(&database, "rows", 3, json!(0)).await;
    assert_eq!(get_integer_keys(&view.read_rows().await.unwrap().rows), [3]);
}

#[tokio::test]
async fn view_is_read_without_its_node_until_its_lease_ends() {
    let lease = Duration::from_secs(5);
    let cluster = Cluster::start_with_options(1, |options| options.tuning.max_staleness = lease).await;
    let proxy = Proxy::start(cluster.get_addresses()[0].parse().unwrap()).await;
    let database = connect_to([proxy.address.clone()]).await.with_timeout(lease / 2);
    let view = database.view("rows", KeyRange::all()).fields(["a"]);
    put_row(&cluster.database, "rows", 1, json!({"a": 1, "b": 2})).await;
    view.read_rows().await.unwrap();
    database.advance_last_position(put_row(&cluster.database, "rows", 2, json!({"a": 2})).await);
    let expected = view.read_rows().await.unwrap();
    assert_eq!(
        Vec::from_iter(expected.rows.iter().map(|row| row.value.clone())),
        [json!({"a": 1}), json!({"a": 2})].map(Value::from)
    );
    proxy.set_silent(true);
    assert_eq!(view.read_rows().await.unwrap().rows, expected.rows);
    sleep(lease).await;
    assert!(matches!(view.read_rows().await, Err(Error::Refused(_))));
}

#[tokio::test]
async fn statistics_count_the_watches_of_an_application_until_they_are_dropped() {
    let cluster = Cluster::start(1).await;
    let create_options = |name: &str| ConnectOptions { application_name: Some(name.to_owned()), ..Default::default() };
    assert!(matches!(
        Database::connect_lazily(cluster.get_addresses(), create_options("a\nb")),
        Err(Error::InvalidInput(_))
    ));
    let database = Database::connect_with_options(cluster.get_addresses(), create_options("maps")).await.unwrap();
    let views = [1, 2, 3].map(|key| database.view("rows", KeyRange::prefix(key)));
    futures::future::try_join_all(views.iter().map(|view| view.read_rows())).await.unwrap();
    let wait_for_counts = async |expected: &[(String, u64)]| {
        while cluster.database.get_statistics(Vec::new()).await.unwrap().watches.application_counts != expected {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait_for_counts(&[("maps".to_owned(), 3)])).await.unwrap();
    drop(views);
    timeout(TIMEOUT, wait_for_counts(&[])).await.unwrap();
}

#[tokio::test]
async fn snapshot_read_outlives_a_dropped_future() {
    let cluster = Cluster::start(1).await;
    let proxy = Proxy::start(cluster.get_addresses()[0].parse().unwrap()).await;
    let database = connect_to([proxy.address.clone()]).await;
    put_row(&database, "rows", 1, json!(1)).await;
    let options = WatchOptions::new().table("rows", KeyRange::all());
    let poll_snapshot = async |database: &Database| {
        let mut watch = database.watch_from_snapshot(options.clone());
        let poll_until_ready = async {
            loop {
                match futures::FutureExt::now_or_never(watch.next_change_set()) {
                    Some(result) => break result,
                    None => sleep(Duration::from_millis(10)).await,
                }
            }
        };
        timeout(TIMEOUT, poll_until_ready).await.expect("the watch returns its snapshot or an error")
    };
    assert_eq!(list_puts(&poll_snapshot(&database).await.unwrap()), [("rows", 1, Some(json!(1).into()))]);
    proxy.set_silent(true);
    let result = poll_snapshot(&database.with_timeout(Duration::from_millis(500))).await;
    assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");
}
