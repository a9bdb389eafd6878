//! Reads and commands on a log whose tail has references. No checkpoint is written unless a test says so.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use slotdb::{ChangeKind, Consistency, Database, FailureReason, KeyRange, Outcome, Position, Scan, Value};
use slotdb_backup::{LogPoint, back_up_database, extend_backup, restore_database, seal_database, verify_database};
use slotdb_checkpoint::{CheckpointBucket, StorageError};
use slotdb_cluster::SegmentPolicy;
use slotdb_emulator::Emulator;
use slotdb_format::log::DatabaseSeal;
use slotdb_format::segment::SEGMENT_DIRECTORY;
use slotdb_format::store::PutCondition;
use slotdb_node::{Bucket, BucketOptions, NodeHandle, NodeOptions, start_node};
use slotdb_store::ObjectClient;

use crate::{TABLE, connect_client, start_emulator, wait_for_leader, wait_until};

pub const ROW_COUNT: i64 = 40;
pub const NO_CHECKPOINT_AGE: Duration = Duration::from_secs(3600);

fn open_bucket(emulator: &Emulator, prefix: &str) -> Bucket {
    let options = BucketOptions::new(format!("s3://test/{prefix}")).with_endpoint(emulator.get_endpoint());
    Bucket::open(&options.with_credentials("test", "test")).unwrap()
}

pub fn open_client(emulator: &Emulator, prefix: &str) -> ObjectClient {
    ObjectClient::from_bucket(&open_bucket(emulator, prefix))
}

/// It keeps one batch in memory beside its layers.
pub async fn start_segment_node(emulator: &Emulator, prefix: &str, layer_age: Duration) -> NodeHandle {
    start_node(create_segment_options(emulator, prefix, layer_age)).await.unwrap()
}

pub fn create_segment_options(emulator: &Emulator, prefix: &str, layer_age: Duration) -> NodeOptions {
    let mut options = NodeOptions::new(open_bucket(emulator, prefix));
    let tuning = &mut options.tuning;
    (tuning.segment_policy, tuning.layer_age, tuning.backlog_bytes) =
        (Some(SegmentPolicy::WITHOUT_FALLBACK), layer_age, 0);
    options
}

pub fn create_value(key: i64, round: usize) -> Value {
    format!("row {key} of round {round};").repeat(100).into_bytes().into()
}

/// Puts every row, and returns the position of the last one.
pub async fn write_round(database: &Database, round: usize) -> Position {
    let commits = (0..ROW_COUNT).map(|key| database.transaction().put(TABLE, key, create_value(key, round)).commit());
    try_join_all(commits).await.unwrap().iter().map(|verdict| verdict.position).max().unwrap()
}

pub async fn assert_round(database: &Database, round: usize) {
    let rows = database.scan(Scan::new(TABLE, KeyRange::all())).await.unwrap().rows;
    let expected = Vec::from_iter((0..ROW_COUNT).map(|key| create_value(key, round)));
    assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.value)), expected);
}

pub async fn list_segments(client: &ObjectClient) -> Vec<String> {
    client.list_objects(SEGMENT_DIRECTORY, None).map_ok(|object| object.path).try_collect().await.unwrap()
}

/// A database with two rounds, and the position after the first.
pub async fn start_database(emulator: &Emulator, layer_age: Duration) -> (NodeHandle, Database, Position) {
    start_database_with_options(emulator, create_segment_options(emulator, "db", layer_age)).await
}

pub async fn start_database_with_options(
    emulator: &Emulator,
    options: NodeOptions,
) -> (NodeHandle, Database, Position) {
    let node = start_node(options).await.unwrap();
    let database = connect_client(std::slice::from_ref(&node)).await;
    let position = write_round(&database, 0).await;
    write_round(&database, 1).await;
    assert!(list_segments(&open_client(emulator, "db")).await.len() >= 2);
    (node, database, position)
}

/// Restores `source` to `point` and requires the rows of `round`, with no segment.
async fn assert_restored_round(emulator: &Emulator, source: &str, point: Option<LogPoint>, round: usize) {
    let prefix = format!("restored-{round}");
    let destination = open_client(emulator, &prefix);
    restore_database(&open_client(emulator, source), &destination, point, &|_| ()).await.unwrap();
    assert_eq!(list_segments(&destination).await, [""; 0]);
    let node = start_segment_node(emulator, &prefix, NO_CHECKPOINT_AGE).await;
    assert_round(&connect_client(&[node]).await, round).await;
}

#[tokio::test]
async fn writer_reads_its_values_from_memory() {
    let emulator = start_emulator();
    let (_node, database, _) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    let value_bytes: usize = (0..ROW_COUNT).map(|key| create_value(key, 0).as_bytes().len()).sum();
    wait_until("the statistics count both rounds", async || {
        let segments = database.get_statistics(Vec::new()).await.unwrap().segments;
        segments.unflushed_bytes == 2 * value_bytes as u64 && segments.cached_bytes > 0
    })
    .await;
    let client = open_client(&emulator, "db");
    client.delete_objects(list_segments(&client).await).await.unwrap();
    assert_round(&database, 1).await;
}

#[tokio::test]
async fn successor_reads_the_values_of_a_stopped_writer() {
    let emulator = start_emulator();
    let (node, _, position) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    node.shutdown().await.unwrap();
    let nodes = [start_segment_node(&emulator, "db", NO_CHECKPOINT_AGE).await];
    let database = connect_client(&nodes).await;
    assert_round(&database, 1).await;
    assert_round(&database.with_consistency(Consistency::AtPosition(position)), 0).await;
}

#[tokio::test]
async fn history_of_the_tail_and_of_the_archive_has_the_values() {
    for layer_age in [NO_CHECKPOINT_AGE, Duration::from_millis(100)] {
        let emulator = start_emulator();
        let (node, database, position) = start_database(&emulator, layer_age).await;
        let nodes = [node, start_segment_node(&emulator, "db", layer_age).await];
        wait_for_leader(&nodes).await;
        let (end, reader) = (database.get_last_position(), connect_client(&nodes[1..]).await);
        wait_until("a checkpoint has the rows", async || {
            layer_age == NO_CHECKPOINT_AGE || nodes[1].get_status().await.unwrap().checkpoint_position >= end
        })
        .await;
        assert_round(&reader.with_consistency(Consistency::AtPosition(position)), 0).await;
        let mut watch = reader.watch(TABLE, KeyRange::prefix(7), Position(0));
        for round in 0..2 {
            let change = watch.next_change_set().await.unwrap().changes.remove(0);
            assert!(matches!(change.kind, ChangeKind::Put { value, .. } if value == create_value(7, round)));
        }
    }
}

#[tokio::test]
async fn backup_and_its_increment_need_no_segment() {
    let emulator = start_emulator();
    let (_node, database, position) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    let (source, backup) = (open_client(&emulator, "db"), open_client(&emulator, "backup"));
    back_up_database(&source, &backup, None, &|_| ()).await.unwrap();
    write_round(&database, 2).await;
    extend_backup(&source, &backup, None, &|_| ()).await.unwrap();
    source.delete_objects(list_segments(&source).await).await.unwrap();
    assert_eq!(list_segments(&backup).await, [""; 0]);
    assert_eq!(verify_database(&backup).await.unwrap().problems, []);
    assert_restored_round(&emulator, "backup", Some(LogPoint::Position(position)), 0).await;
    assert_restored_round(&emulator, "backup", None, 2).await;
}

#[tokio::test]
async fn sealed_database_is_restored_from_its_segments() {
    let emulator = start_emulator();
    let (_node, _, position) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    seal_database(&open_client(&emulator, "db"), &DatabaseSeal { successor: None }).await.unwrap();
    assert_restored_round(&emulator, "db", Some(LogPoint::Position(position)), 0).await;
    assert_restored_round(&emulator, "db", None, 1).await;
}

#[tokio::test]
async fn verification_names_a_damaged_or_lost_segment_and_a_restore_before_it_is_whole() {
    let emulator = start_emulator();
    let (_node, database, _) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    let (client, position) = (open_client(&emulator, "db"), database.get_last_position());
    assert!(database.transaction().put(TABLE, 0, create_value(0, 2)).commit().await.unwrap().is_committed());
    assert_eq!(verify_database(&client).await.unwrap().problems, []);

    // A repeated PUT leaves a segment that nothing references.
    let mut paths = list_segments(&client).await;
    let last_bytes = client.get_object(paths.last().unwrap()).await.unwrap().unwrap().bytes;
    let mut damaged_bytes = last_bytes.to_vec();
    *damaged_bytes.last_mut().unwrap() ^= 1;
    for path in std::mem::take(&mut paths) {
        if client.get_object(&path).await.unwrap().unwrap().bytes == last_bytes {
            client.put_object(&path, damaged_bytes.clone().into(), PutCondition::Overwrite).await.unwrap();
            paths.push(path);
        }
    }
    let problems = verify_database(&client).await.unwrap().problems;
    assert!(matches!(&problems[..], [StorageError::Damaged { path, .. }] if paths.contains(path)), "{problems:?}");
    client.delete_objects(paths.clone()).await.unwrap();
    let problems = verify_database(&client).await.unwrap().problems;
    assert!(matches!(&problems[..], [StorageError::Missing { path }] if paths.contains(path)), "{problems:?}");

    assert_restored_round(&emulator, "db", Some(LogPoint::Position(position)), 1).await;
}

#[tokio::test]
async fn purge_finishes_after_the_segments_are_deleted() {
    let emulator = start_emulator();
    let (_node, database, _) = start_database(&emulator, Duration::from_millis(100)).await;
    let position = database.start_purge(None).await.unwrap();
    let deadline = tokio::time::Instant::now() + 3 * crate::TIMEOUT;
    while database.get_retention().await.unwrap().erased_position < position {
        assert!(tokio::time::Instant::now() < deadline, "the purge has not finished");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(list_segments(&open_client(&emulator, "db")).await, [""; 0]);
    assert_round(&database, 1).await;
}

#[tokio::test]
async fn lost_segment_is_named_by_a_read_and_leaves_a_rejection_without_its_row() {
    let emulator = start_emulator();
    let (node, ..) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    node.shutdown().await.unwrap();
    let client = open_client(&emulator, "db");
    client.delete_objects(list_segments(&client).await).await.unwrap();
    let nodes = [start_segment_node(&emulator, "db", NO_CHECKPOINT_AGE).await];
    let database = connect_client(&nodes).await.with_timeout(Duration::from_secs(10));

    let transaction = database.transaction().idempotency_key("k").check_absent(TABLE, 7).put(TABLE, 7, vec![1]);
    let verdict = transaction.commit().await.unwrap();
    assert_eq!(database.lookup_key("k").await.unwrap().unwrap().outcome, verdict.outcome);
    let Outcome::Rejected(check) = verdict.outcome else { panic!("unexpected verdict {verdict:?}") };
    assert_eq!((check.reason, check.row), (FailureReason::RowExists, None));

    let error = database.get(TABLE, 7).await.unwrap_err().to_string();
    assert!(error.contains("object segments/"), "{error}");
}

#[tokio::test]
async fn write_that_needs_a_segment_is_refused_while_checkpoints_stall() {
    let emulator = start_emulator();
    let mut options = NodeOptions::new(open_bucket(&emulator, "db"));
    let policy = SegmentPolicy { inline_bytes_per_second: 0, ..Default::default() };
    (options.tuning.segment_policy, options.tuning.max_memory_state_bytes) = (Some(policy), 5_000_000);
    options.tuning.layer_age = Duration::from_millis(200);
    let node = start_node(options).await.unwrap();
    let database = connect_client(std::slice::from_ref(&node)).await;
    let fault = slotdb_emulator::Fault::new(slotdb_emulator::FaultKind::Refuse).with_key_substring("/tables/");
    emulator.add_fault(fault).unwrap();
    let put_row = async |database: &Database, key: i64, byte_count: usize| {
        let value = Value::from(Vec::from_iter((0..byte_count).map(|_| rand::random::<u8>())));
        let verdict = database.transaction().put(TABLE, key, value).commit().await;
        verdict.map(|verdict| assert_eq!(verdict.outcome, Outcome::Committed))
    };
    for key in 0..6 {
        put_row(&database, key, 900_000).await.unwrap();
    }
    let brief = database.with_timeout(Duration::from_secs(1));
    wait_until("a write is refused", async || {
        matches!(put_row(&brief, 6, 900_000).await, Err(slotdb::Error::Refused(_)))
            && node.get_flow_status().state_memory_refusal_count > 0
    })
    .await;
    put_row(&database, 7, 10).await.unwrap();
    emulator.clear_faults();
    wait_until("writes continue", async || put_row(&brief, 8, 900_000).await.is_ok()).await;
}
