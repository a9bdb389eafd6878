//! Incremental backups.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_backup::{LogPoint, back_up_database, extend_backup, restore_database, verify_database};
use slotdb_checkpoint::{CheckpointRecord, Retention, get_checkpoint_path, read_newest};
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, StorageProfile};
use slotdb_format::codec::{ObjectKind, encode_object};
use slotdb_format::ids::{CheckpointNumber, IntentId, NodeId, Position, Sequence};
use slotdb_format::model::{Insert, Intent, Operation, Submission};
use slotdb_format::store::{InboxName, ObjectName};
use slotdb_store::{Bucket, ObjectClient};
use slotdb_test_database::*;

use crate::interruptions::{parse_inbox_number, write_insert};
use crate::proxy::{Failure, Proxy, Request, open_bucket};
use crate::retries::create_client;
use crate::statuses::fail_first_put;

fn create_destination() -> (Arc<dyn ObjectStore>, ObjectClient) {
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    (store.clone(), ObjectClient::new(store))
}

async fn create_source() -> TestDatabase {
    let mut database = TestDatabase::create().await;
    let retention = Retention { default_ms: 30_000, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    database.run_rounds(3).await;
    database
}

#[tokio::test]
async fn increments_keep_every_position_restorable_after_the_source_has_given_it_up() {
    let (mut database, (store, backup)) = (create_source().await, create_destination());
    let first_position = back_up_database(&database.client, &backup, None, &drop).await.unwrap().first_position;
    for index in 0..20 {
        database.run_rounds(index % 3).await;
        database.write_batches(index % 2).await;
        let inbox_path = write_insert(&database.store, index as u64).await;
        let inbox_bytes = database.store.head(&inbox_path.as_str().into()).await.unwrap().size;
        let summary = extend_backup(&database.client, &backup, None, &drop).await.unwrap();
        assert_eq!((summary.first_position, summary.last_position), (first_position, database.cursor.head.position));
        assert!(index % 6 != 0 || summary.copied_bytes == inbox_bytes, "{summary:?} without a write");
        let [copied_path] = list_paths(&store, "inbox").await.try_into().unwrap();
        assert_eq!(parse_inbox_number(&copied_path), parse_inbox_number(&inbox_path));
        database.store.delete(&inbox_path.into()).await.unwrap();
    }
    assert!(read_newest(&database.client).await.unwrap().record.get_oldest_head().position > first_position);
    let checkpoint_count = read_newest(&backup).await.unwrap().record.iter_retained().count();
    assert!((2..14).contains(&checkpoint_count), "{checkpoint_count} checkpoints");
    assert_eq!(list_paths(&store, "checkpoints").await.len(), checkpoint_count);
    assert_eq!(verify_database(&backup).await.unwrap().problems, []);

    for position in (first_position.0..=database.cursor.head.position.0).rev().step_by(7).map(Position) {
        let (store, destination) = create_destination();
        let summary = restore_database(&backup, &destination, Some(LogPoint::Position(position)), &drop).await.unwrap();
        let expected = (position, database.history[position.0 as usize].clone());
        assert_eq!(recover_restored_rows(&store, summary).await, expected);
    }
}

#[tokio::test]
async fn an_increment_that_would_leave_a_gap_or_keep_purged_values_is_refused() {
    let (mut database, (store, backup)) = (create_source().await, create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let paths = list_paths(&store, "").await;
    let assert_refused = async |source: &ObjectClient, destination: &ObjectClient, message: &str| {
        let error = extend_backup(source, destination, None, &drop).await.unwrap_err();
        assert!(error.to_string().contains(message), "{error}");
        assert_eq!(list_paths(&store, "").await, paths);
    };
    assert_refused(&backup, &database.client, "not a backup").await;
    let mut other = TestDatabase::create().await;
    for _ in 0..2 {
        other.write_fence().await;
        other.write_batches(5).await;
        assert_refused(&other.client, &backup, "differs").await;
    }
    database.run_rounds(12).await;
    assert_refused(&database.client, &backup, "history starts at").await;
    database.commit_operation(Operation::Purge { position: Some(Position(3)) }).await;
    database.publish_and_collect().await;
    assert_refused(&database.client, &backup, "purge at position 3").await;
}

#[tokio::test]
async fn an_increment_that_fails_at_any_write_leaves_a_backup_that_the_next_one_extends() {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
    for (index, path_part) in ["/archive/", "/tables/", "/lease", "/checkpoints/", "/floor"].into_iter().enumerate() {
        let (mut database, prefix) = (TestDatabase::create().await, format!("backup-{index}"));
        let store = open_bucket(&emulator.get_endpoint(), &prefix).get_object_store();
        let backup = ObjectClient::new(store.clone());
        back_up_database(&database.client, &backup, None, &drop).await.unwrap();
        let previous = recover_rows(&store).await;
        database.write_batches(30).await;
        database.publish_and_collect().await;

        let proxy = Proxy::start(&emulator, fail_first_put(path_part, Failure::Status(403))).await;
        extend_backup(&database.client, &create_client(&proxy.open_bucket(&prefix)), None, &drop)
            .await
            .expect_err(path_part);
        // The lease is written after the publication.
        let expected = if path_part == "/lease" { recover_rows(&database.store).await } else { previous };
        assert_eq!(recover_rows(&store).await, expected);
        database.write_batches(1).await;
        extend_backup(&database.client, &backup, None, &drop).await.unwrap();
        assert_eq!(recover_rows(&store).await, recover_rows(&database.store).await);
        assert_eq!(verify_database(&backup).await.unwrap().problems, []);
    }
}

/// Overwrites an object of the database at `prefix` before it returns, for the callback of a [`Proxy`].
fn put_blocking(endpoint: &str, prefix: &str, path: &str, bytes: bytes::Bytes) {
    let put = async { open_bucket(endpoint, prefix).get_object_store().put(&path.into(), bytes.into()).await };
    let run_put = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(put);
    std::thread::scope(|scope| scope.spawn(run_put).join().unwrap().unwrap());
}

#[tokio::test]
async fn an_increment_does_not_publish_the_late_checkpoint_of_an_older_run() {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
    let (mut database, endpoint) = (create_source().await, emulator.get_endpoint());
    let store = open_bucket(&endpoint, "backup").get_object_store();
    let backup = ObjectClient::new(store.clone());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let stale_record = read_newest(&backup).await.unwrap().record;
    database.write_batches(3).await;
    extend_backup(&database.client, &backup, None, &drop).await.unwrap();
    let expected = recover_rows(&store).await;

    // The older run has listed the same checkpoints, so it takes the same number.
    let put_stale_record = move |_, request: &Request| {
        let (_, name) = request.path.split_once("/checkpoints/").filter(|_| request.method == "PUT")?;
        let record = CheckpointRecord { number: CheckpointNumber(name.parse().unwrap()), ..stale_record.clone() };
        put_blocking(&endpoint, "backup", &get_checkpoint_path(record.number), record.encode());
        None
    };
    let proxy = Proxy::start(&emulator, put_stale_record).await;
    extend_backup(&database.client, &create_client(&proxy.open_bucket("backup")), None, &drop).await.unwrap_err();
    assert_eq!(recover_rows(&store).await, expected);
    extend_backup(&database.client, &backup, None, &drop).await.unwrap();
    assert_eq!(verify_database(&backup).await.unwrap().problems, []);
}

#[tokio::test]
async fn an_increment_reads_a_merged_object_back_before_it_deletes_the_parts() {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
    let (mut database, endpoint) = (TestDatabase::create().await, emulator.get_endpoint());
    let store = open_bucket(&endpoint, "backup").get_object_store();
    let backup = ObjectClient::new(store.clone());
    // The first block of the merged object ends before the entries of the last run.
    database.write_batches(2000).await;
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    database.publish_and_collect().await;
    for _ in 0..14 {
        database.write_batches(1).await;
        extend_backup(&database.client, &backup, None, &drop).await.unwrap();
    }
    let old_paths = list_paths(&store, "archive").await;

    let mut merged_path = None;
    let fail_first_block = move |_, request: &Request| {
        let is_merged = request.method == "PUT" && request.path.contains("/archive/00000000000000000000-");
        merged_path = merged_path.take().or(is_merged.then(|| request.path.clone()));
        let is_first_block = request.range.as_ref().is_some_and(|range| range.starts_with("bytes=0-"));
        (is_first_block && merged_path.as_ref() == Some(&request.path)).then_some(Failure::Status(404))
    };
    let proxy = Proxy::start(&emulator, fail_first_block).await;
    database.write_batches(1).await;
    extend_backup(&database.client, &create_client(&proxy.open_bucket("backup")), None, &drop).await.unwrap_err();
    let paths = list_paths(&store, "archive").await;
    assert!(old_paths.iter().all(|path| paths.contains(path)));
}

/// A restore takes an object that disappears after its listing for one that the backup's log has.
#[tokio::test]
async fn an_increment_keeps_the_old_name_of_an_insert_until_the_source_has_folded_it() {
    let (database, (store, backup)) = (create_source().await, create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let inbox_path = write_insert(&database.store, 1).await;
    write_insert(&store, 1).await;
    extend_backup(&database.client, &backup, None, &drop).await.unwrap();
    assert!(list_paths(&store, "inbox").await.contains(&inbox_path));
    database.store.delete(&inbox_path.into()).await.unwrap();
    extend_backup(&database.client, &backup, None, &drop).await.unwrap();
    assert_eq!(list_paths(&store, "inbox").await, [] as [String; 0]);
}

#[tokio::test]
async fn an_increment_that_loses_to_another_reports_no_damage() {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
    let (mut database, retention) = (create_source().await, Some(Duration::from_hours(24)));
    let backup = ObjectClient::from_bucket(&open_bucket(&emulator.get_endpoint(), "backup"));
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    database.write_batches(1).await;
    let options =
        open_bucket(&emulator.get_endpoint(), "backup").get_options().clone().with_credentials("loser", "secret");
    let (source, slow_backup) = (database.client.clone(), ObjectClient::from_bucket(&Bucket::open(&options).unwrap()));
    let fault = Fault::new(FaultKind::Hold).with_operation(slotdb_emulator::Operation::List).with_client("loser");
    let fault_id = emulator.add_fault(fault.with_key_substring("/archive")).unwrap();
    let run_winner = async {
        while emulator.get_fault_status(fault_id).unwrap().blocked_count == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        database.write_batches(1).await;
        extend_backup(&database.client, &backup, retention, &drop).await.unwrap();
        emulator.remove_fault(fault_id).unwrap();
    };
    let (result, ()) = tokio::join!(extend_backup(&source, &slow_backup, retention, &drop), run_winner);
    let message = result.unwrap_err().to_string();
    assert!(message.contains("another run has extended the backup"), "{message}");
    assert_eq!(verify_database(&backup).await.unwrap().problems, []);
}

#[tokio::test]
async fn a_published_increment_succeeds_if_its_deletions_fail() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let proxy = Proxy::start(&emulator, |_, request| {
        matches!(&*request.method, "DELETE" | "POST").then_some(Failure::Status(403))
    })
    .await;
    let (mut database, bucket) = (create_source().await, proxy.open_bucket("backup"));
    let backup = ObjectClient::from_bucket(&bucket);
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    for batch_count in [0, 1] {
        database.write_batches(batch_count).await;
        extend_backup(&database.client, &backup, None, &drop).await.unwrap();
    }
    assert_eq!(verify_database(&backup).await.unwrap().problems, []);
    assert_eq!(recover_rows(&bucket.get_object_store()).await, recover_rows(&database.store).await);
}

#[tokio::test]
async fn an_increment_reads_no_old_table_and_no_old_log() {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
    let (mut database, store) =
        (create_source().await, open_bucket(&emulator.get_endpoint(), "backup").get_object_store());
    database.write_batches(3).await;
    back_up_database(&database.client, &ObjectClient::new(store.clone()), None, &drop).await.unwrap();
    let old_paths = [list_paths(&store, "tables").await, list_paths(&store, "archive").await];
    assert!(old_paths.iter().all(|paths| !paths.is_empty()));
    let refuse_old_objects = move |_, request: &Request| {
        old_paths.iter().flatten().any(|path| request.path.ends_with(path)).then_some(Failure::Status(403))
    };
    let proxy = Proxy::start(&emulator, refuse_old_objects).await;
    database.write_batches(1).await;
    let summary =
        extend_backup(&database.client, &create_client(&proxy.open_bucket("backup")), None, &drop).await.unwrap();
    assert_eq!(summary.last_position, database.cursor.head.position);
    assert_eq!(verify_database(&ObjectClient::new(store)).await.unwrap().problems, []);
}

#[tokio::test]
async fn a_retention_keeps_its_positions_and_bounds_the_objects() {
    const RUN_COUNT: usize = 90;
    for retention_ms in [0, 20_000, 100_000] {
        let (mut database, (store, backup)) = (create_source().await, create_destination());
        back_up_database(&database.client, &backup, None, &drop).await.unwrap();
        let (mut heads, mut object_counts) = (vec![database.cursor.head], Vec::new());
        for index in 0..RUN_COUNT {
            database.run_rounds(1 + index % 2).await;
            database.write_batches(index % 3).await;
            let (retention, end) = (Some(Duration::from_millis(retention_ms)), database.cursor.head);
            let summary = extend_backup(&database.client, &backup, retention, &drop).await.unwrap();
            heads.push(end);
            let required = heads.iter().find(|head| head.time.0 + retention_ms >= end.time.0).unwrap();
            assert!(summary.first_position <= required.position, "{summary:?} lacks {required:?}");
            assert_eq!(verify_database(&backup).await.unwrap().problems, []);
            for position in [summary.first_position, required.position] {
                let (store, destination) = create_destination();
                let point = Some(LogPoint::Position(position));
                let summary = restore_database(&backup, &destination, point, &drop).await.unwrap();
                let expected = (position, database.history[position.0 as usize].clone());
                assert_eq!(recover_restored_rows(&store, summary).await, expected);
            }
            object_counts.push(list_paths(&store, "").await.len());
        }
        let record = read_newest(&backup).await.unwrap().record;
        let history_ms = database.cursor.head.time.0 - record.get_oldest_head().time.0;
        assert!(history_ms <= 2 * retention_ms + 20_000, "{history_ms} ms remain of {retention_ms} ms");
        assert_eq!(list_paths(&store, "checkpoints").await.len(), record.iter_retained().count());
        let [early_max, late_max] =
            [..RUN_COUNT / 3, ..RUN_COUNT].map(|runs| object_counts[runs].iter().max().unwrap());
        assert!(late_max * 2 <= early_max * 3, "{retention_ms} ms: {object_counts:?}");
    }
}

#[tokio::test]
async fn an_increment_from_another_backup_deletes_only_inserts_that_the_log_has() {
    let (mut database, (store, backup)) = (create_source().await, create_destination());
    let (other_store, other_backup) = create_destination();
    back_up_database(&database.client, &other_backup, None, &drop).await.unwrap();
    let id = IntentId { writer_id: WRITER_ID, sequence: Sequence(database.cursor.head.position.0 + 1) };
    let operation = Operation::Insert(Insert::new(TABLE, 1, vec![1]));
    let submission = Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
    let inbox_path = ObjectName::Inbox(InboxName { node_id: NodeId(1), number: 1 }).to_string();
    let bytes = encode_object(ObjectKind::Inbox, &vec![submission]);
    database.store.put(&inbox_path.as_str().into(), bytes.into()).await.unwrap();
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();

    let paths = list_paths(&store, "").await;
    let error = extend_backup(&other_backup, &backup, None, &drop).await.unwrap_err();
    assert!(error.to_string().contains("the source is an older copy"), "{error}");
    assert_eq!(list_paths(&store, "").await, paths);

    extend_backup(&database.client, &other_backup, None, &drop).await.unwrap();
    extend_backup(&other_backup, &backup, None, &drop).await.unwrap();
    assert_eq!(list_paths(&store, "inbox").await.len(), 1);

    // The next entry has the insert's id.
    database.write_batches(1).await;
    database.store.delete(&inbox_path.into()).await.unwrap();
    extend_backup(&database.client, &other_backup, None, &drop).await.unwrap();
    extend_backup(&other_backup, &backup, None, &drop).await.unwrap();
    for store in [other_store, store] {
        assert_eq!(list_paths(&store, "inbox").await, [""; 0]);
    }
}

#[tokio::test]
async fn a_retention_leaves_no_merged_object_with_entries_of_earlier_runs() {
    let (mut database, (store, backup)) = (create_source().await, create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let mut run_ends = vec![Position(0)];
    for _ in 0..80 {
        database.run_rounds(1).await;
        database.write_batches(1).await;
        let summary = extend_backup(&database.client, &backup, Some(Duration::from_secs(100)), &drop).await.unwrap();
        run_ends.push(summary.last_position);
        let run_start = run_ends.iter().rfind(|end| **end <= summary.first_position).unwrap();
        for path in list_paths(&store, "archive").await {
            let position = Position(path["archive/".len()..].split('-').next().unwrap().parse().unwrap());
            assert!(position >= *run_start, "{path} precedes the run that has position {}", summary.first_position);
        }
    }
    assert!(read_newest(&backup).await.unwrap().record.get_oldest_head().position > run_ends[17]);
    assert_eq!(verify_database(&backup).await.unwrap().problems, []);
}
