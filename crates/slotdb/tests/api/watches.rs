//! Watches of several tables, with expiries and previous rows.

use std::time::Duration;

use serde_json::json;
use slotdb::{Database, KeyRange, Position, TableChangeKind, TableChangeSet, Value, WatchOptions};

use crate::cluster::{Cluster, TIMEOUT, get_integer_key};

fn create_options() -> WatchOptions {
    WatchOptions::new().table("rows", KeyRange::all()).table("orders", KeyRange::all()).include_previous(true)
}

async fn read_change_sets(database: &Database, after: Position, count: usize) -> Vec<TableChangeSet> {
    let (mut watch, mut change_sets) = (database.watch_tables(create_options(), after), Vec::new());
    while change_sets.len() < count {
        change_sets.push(tokio::time::timeout(TIMEOUT, watch.next_change_set()).await.unwrap().unwrap());
        assert!(watch.get_resume_position() >= change_sets.last().unwrap().position);
    }
    change_sets
}

/// Waits for a checkpoint that covers `position`, after which the earlier rows are only in the bucket.
async fn wait_for_checkpoint(database: &Database, position: Position) {
    let wait = async {
        while database.get_status().await.unwrap().checkpoint_position < position {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait).await.unwrap();
}

#[tokio::test]
async fn a_resumed_watch_gives_what_a_live_one_gave() {
    let cluster = Cluster::start_with_options(1, |options| options.tuning.layer_age = Duration::from_millis(200)).await;
    let database = &cluster.database;
    let start = database.transaction().put("rows", 1, json!("first")).commit().await.unwrap().position;
    let write = async {
        let hold = database.transaction().put_with_ttl("rows", 1, json!("held"), Duration::from_millis(300));
        assert!(hold.put("orders", 1, json!("placed")).commit().await.unwrap().is_committed());
    };
    let (mut live, ()) = tokio::join!(read_change_sets(database, start, 2), write);
    let last_position = database.transaction().delete("orders", 1).commit().await.unwrap().position;
    live.extend(read_change_sets(database, live[1].position, 1).await);

    let changes = live.iter().flat_map(|change_set| &change_set.changes);
    let changes: Vec<_> = changes
        .map(|change| (&*change.table, change.kind.clone(), change.previous.clone().map(|row| row.value)))
        .collect();
    let expires_at = Some(live[0].time + Duration::from_millis(300));
    let expected = [
        ("rows", TableChangeKind::Put { value: json!("held").into(), expires_at }, Some(json!("first").into())),
        ("orders", TableChangeKind::Put { value: json!("placed").into(), expires_at: None }, None),
        ("rows", TableChangeKind::Expire, Some(json!("held").into())),
        ("orders", TableChangeKind::Delete, Some(json!("placed").into())),
    ];
    assert_eq!(changes, expected);

    wait_for_checkpoint(database, last_position).await;
    assert_eq!(read_change_sets(database, start, 3).await, live);
    assert_eq!(read_change_sets(database, live[0].position, 2).await, live[1..]);
}

#[tokio::test]
async fn a_transaction_whose_previous_rows_exceed_a_frame_arrives_whole() {
    const ROW_COUNT: i64 = 36;
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    let create_value = |key: i64| Value::from(vec![key as u8; slotdb::limits::MAX_VALUE_BYTES]);
    for key in 0..ROW_COUNT {
        assert!(database.transaction().put("rows", key, create_value(key)).commit().await.unwrap().is_committed());
    }
    let start = database.get_last_position();
    assert!(
        (0..ROW_COUNT)
            .fold(database.transaction(), |builder, key| builder.delete("rows", key))
            .commit()
            .await
            .unwrap()
            .is_committed()
    );
    assert!(database.transaction().put("rows", 0, json!(0)).commit().await.unwrap().is_committed());

    let [deletion, put] = read_change_sets(database, start, 2).await.try_into().ok().unwrap();
    assert_eq!(
        Vec::from_iter(deletion.changes.iter().map(|change| get_integer_key(&change.key))),
        Vec::from_iter(0..ROW_COUNT)
    );
    assert!(
        deletion.changes.into_iter().zip(0..).all(|(change, key)| change.previous.unwrap().value == create_value(key))
    );
    assert!(put.changes.len() == 1 && put.changes[0].previous.is_none());
}
