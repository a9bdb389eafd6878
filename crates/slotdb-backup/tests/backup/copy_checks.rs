//! What a copy checks before it publishes or seals, and how a damaged or unfinished copy is recognized.

use std::sync::Arc;

use futures::FutureExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_backup::{
    LogPoint, PrefixKind, back_up_database, classify_prefix, cut_over_database, extend_backup, restore_database,
    verify_database,
};
use slotdb_checkpoint::{CheckpointBucket, Collector, INCOMPLETE_COPY, Newest, Retention, publish_record, read_newest};
use slotdb_emulator::{Emulator, EmulatorConfig};
use slotdb_format::ids::Position;
use slotdb_format::log::Floor;
use slotdb_format::model::{Operation, Query};
use slotdb_format::time::Timestamp;
use slotdb_history::retry_if_collected;
use slotdb_store::{ObjectClient, StorageError, recover_state};
use slotdb_test_database::{RETENTION, TestDatabase, create_checkpointer, list_paths, recover_rows};

use crate::interrupting_store::InterruptingStore;
use crate::interruptions::{parse_inbox_number, write_insert};
use crate::proxy::{Failure, Proxy, open_bucket};

fn create_destination() -> (Arc<dyn ObjectStore>, ObjectClient) {
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    (store.clone(), ObjectClient::new(store))
}

/// Returns a database, and the paths of a table, a slot and an inbox object that a copy needs.
async fn create_source() -> (TestDatabase, [String; 3]) {
    let mut database = TestDatabase::create().await;
    database.run_rounds(1).await;
    // The checkpoint names no epoch, so only a later claim shows the format.
    database.write_fence().await;
    database.write_batches(2).await;
    let table_path = read_newest(&database.client).await.unwrap().record.engine.tables[0].to_string();
    let slot_path = list_paths(&database.store, "log").await.pop().unwrap();
    let inbox_path = write_insert(&database.store, 1).await;
    (database, [table_path, slot_path, inbox_path])
}

/// As [`create_source`], but no replay from an earlier checkpoint can replace the table.
async fn create_source_without_archive() -> (TestDatabase, [String; 3]) {
    let (database, paths) = create_source().await;
    database.client.delete_objects(list_paths(&database.store, "archive").await).await.unwrap();
    (database, paths)
}

/// Returns the position before which the history is gone.
async fn purge_history(database: &mut TestDatabase) -> Position {
    let position = database.cursor.head.position;
    database.commit_operation(Operation::Purge { position: Some(position) }).await;
    // The leader deletes an inbox object after its fold, and a purge waits for that.
    for path in list_paths(&database.store, "inbox").await {
        database.store.delete(&path.into()).await.unwrap();
    }
    while read_newest(&database.client).await.unwrap().record.history.purge.finished_position < position {
        database.run_rounds(1).await;
    }
    position
}

#[tokio::test]
async fn a_copy_of_a_damaged_source_is_not_published_or_extended() {
    let (database, paths) = create_source_without_archive().await;
    for path in paths {
        let ((backup_store, backup), (restored_store, restored)) = (create_destination(), create_destination());
        database.flip_bit(&path, 20).await;
        let error = back_up_database(&database.client, &backup, None, &drop).await.unwrap_err();
        assert!(error.to_string().contains(&path), "{error}");
        restore_database(&database.client, &restored, None, &drop).await.unwrap_err();
        database.flip_bit(&path, 20).await;
        assert_eq!(extend_backup(&database.client, &backup, None, &drop).await, Err(StorageError::IncompleteCopy));
        assert_eq!(classify_prefix(&restored).await, Err(StorageError::IncompleteCopy));
        for store in [backup_store, restored_store] {
            assert_eq!(recover_state(store).await.err(), Some(StorageError::IncompleteCopy));
        }
    }
}

#[tokio::test]
async fn a_cut_over_does_not_seal_a_source_that_it_cannot_restore() {
    let (database, paths) = create_source_without_archive().await;
    let seal_source = async || -> Result<(), StorageError> { panic!("the source is sealed") };
    for path in &paths {
        database.flip_bit(path, 20).await;
        let error = cut_over_database(&database.client, &create_destination().1, seal_source, &drop).await.unwrap_err();
        assert!(error.to_string().contains(path), "{error}");
        database.flip_bit(path, 20).await;
    }
    cut_over_database(&database.client, &database.client, seal_source, &drop).await.unwrap_err();
    database.store.delete(&paths[0].as_str().into()).await.unwrap();
    let error = cut_over_database(&database.client, &create_destination().1, seal_source, &drop).await.unwrap_err();
    assert_eq!(error, StorageError::Missing { path: paths[0].clone() });
}

#[tokio::test]
async fn a_cut_over_ignores_probe_objects_and_foreign_objects() {
    let ((database, [.., inbox_path]), (store, destination)) = (create_source().await, create_destination());
    store.put(&format!("probe/{:032x}", 7).into(), "kept".into()).await.unwrap();
    for path in ["inbox/README.txt", "inbox/copy/floor", "aborts/README.txt", "aborts/copy/floor"] {
        database.store.put(&path.into(), "foreign".into()).await.unwrap();
    }
    let seal = slotdb_format::log::DatabaseSeal { successor: None };
    let seal_source = async || slotdb_backup::seal_database(&database.client, &seal).await.map(drop);
    cut_over_database(&database.client, &destination, seal_source, &drop).await.unwrap();
    assert_eq!(Some(&recover_rows(&store).await.1), database.history.last());
    let [copied_path] = list_paths(&store, "inbox").await.try_into().unwrap();
    assert_eq!(parse_inbox_number(&copied_path), parse_inbox_number(&inbox_path));
    database.assert_recoverable().await;
}

/// A DELETE could land in a later copy of the same tables, and its refusal would fail a cut-over after the seal.
#[tokio::test]
async fn a_cut_over_leaves_unused_tables_to_the_collection_of_the_new_database() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let proxy = Proxy::start(&emulator, |_, request| {
        matches!(&*request.method, "DELETE" | "POST").then_some(Failure::Status(403))
    })
    .await;
    let destination = ObjectClient::from_bucket(&proxy.open_bucket("next"));
    let (mut database, [table_path, ..]) = create_source().await;
    let source = database.client.clone();
    let purge_source = async || {
        purge_history(&mut database).await;
        Ok::<_, StorageError>(())
    };
    let copy_id = cut_over_database(&source, &destination, purge_source, &drop).await.unwrap().database_id;
    assert!(!list_paths(&database.store, "tables").await.contains(&table_path));
    let (prefix, table_id) = table_path.split_once('-').unwrap();
    let table_path = format!("{prefix}-{:032x}", u128::from_str_radix(table_id, 16).unwrap() ^ copy_id.0);

    let store = open_bucket(&emulator.get_endpoint(), "next").get_object_store();
    assert!(list_paths(&store, "tables").await.contains(&table_path));
    let client = ObjectClient::new(store.clone());
    let Newest { record, floor_condition } = read_newest(&client).await.unwrap();
    assert!(record.history.purge.finished_position < record.catalog.get_purge_position(), "{:?}", record.history.purge);
    let publication = publish_record(&client, record, floor_condition).await.unwrap().unwrap();
    Collector::default().collect_garbage(&client, &publication).await.unwrap();
    assert!(!list_paths(&store, "tables").await.contains(&table_path));
    assert_eq!(Some(&recover_rows(&store).await.1), database.history.last());
}

/// Its unused tables may hold the purged values.
#[tokio::test]
async fn a_backup_during_which_the_source_was_purged_is_not_extended() {
    let ((mut database, [table_path, ..]), (store, backup)) = (create_source().await, create_destination());
    // The first write is the marker.
    let held_store = InterruptingStore::new(store.clone(), 0);
    let (source, destination) = (database.client.clone(), ObjectClient::new(Arc::new(held_store.clone())));
    let purge_source = async {
        held_store.wait_for_held_write().await;
        purge_history(&mut database).await;
        held_store.release_writes().await;
    };
    futures::join!(back_up_database(&source, &destination, None, &drop), purge_source).0.unwrap();
    assert!(!list_paths(&database.store, "tables").await.contains(&table_path));
    let error = extend_backup(&source, &backup, None, &drop).await.unwrap_err();
    assert!(error.to_string().contains("may hold values that the purge"), "{error}");
}

#[tokio::test]
async fn an_increment_fails_unless_the_backup_can_be_restored() {
    let ((mut database, _), (store, backup)) = (create_source().await, create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let previous = recover_rows(&store).await;
    database.write_batches(1).await;
    for directory in ["tables", "archive"] {
        let path = list_paths(&store, directory).await.remove(0);
        store.rename(&path.as_str().into(), &"moved".into()).await.unwrap();
        let error = extend_backup(&database.client, &backup, None, &drop).await.unwrap_err();
        assert!(error.to_string().contains(&path), "{error}");
        store.rename(&"moved".into(), &path.into()).await.unwrap();
    }
    let inbox_path = write_insert(&database.store, 2).await;
    database.flip_bit(&inbox_path, 20).await;
    let error = extend_backup(&database.client, &backup, None, &drop).await.unwrap_err();
    assert!(error.to_string().contains(&inbox_path), "{error}");
    assert_eq!(verify_database(&backup).await.unwrap().problems, []);
    assert_eq!(recover_rows(&store).await, previous);
}

/// An earlier release leaves such a copy if its read-back fails.
#[tokio::test]
async fn a_copy_with_a_floor_and_no_id_is_unfinished() {
    let (database, _) = create_source().await;
    let ((backup_store, backup), (restored_store, restored)) = (create_destination(), create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    restore_database(&database.client, &restored, None, &drop).await.unwrap();
    assert_eq!(classify_prefix(&restored).await, Ok(PrefixKind::Database));
    for store in [backup_store, restored_store] {
        store.delete(&"database".into()).await.unwrap();
    }
    assert_eq!(extend_backup(&database.client, &backup, None, &drop).await, Err(StorageError::IncompleteCopy));
    assert_eq!(classify_prefix(&restored).await, Err(StorageError::IncompleteCopy));
}

/// Such a copy has slots, and a node that has refused it has created an id.
#[tokio::test]
async fn an_unfinished_backup_of_format_2_is_not_a_new_database() {
    let database = TestDatabase::create().await;
    let mut marker = Floor { checkpoint_number: INCOMPLETE_COPY, ..Floor::default() }.encode().to_vec();
    marker[4] = 2;
    marker.truncate(marker.len() - 8);
    marker.extend(xxhash_rust::xxh3::xxh3_64(&marker).to_le_bytes());
    database.store.put(&"floor".into(), marker.into()).await.unwrap();
    database.store.put(&"database".into(), "id".into()).await.unwrap();
    assert_eq!(classify_prefix(&database.client).await, Err(StorageError::IncompleteCopy));
}

#[tokio::test]
async fn a_backup_that_has_lost_its_marker_is_recognized_by_its_archive() {
    let ((database, _), (store, backup)) = (create_source().await, create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    store.delete(&"backup".into()).await.unwrap();
    assert_eq!(classify_prefix(&backup).await, Ok(PrefixKind::Backup));
}

#[tokio::test]
async fn a_lost_floor_is_not_an_empty_database() {
    let (mut database, _) = create_source().await;
    let ((backup_store, backup), (restored_store, restored)) = (create_destination(), create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    restore_database(&database.client, &restored, None, &drop).await.unwrap();
    database.run_rounds(1).await;
    let expected = StorageError::Missing { path: "floor".to_owned() };
    for store in [backup_store, restored_store, database.store] {
        let client = ObjectClient::new(store.clone());
        store.delete(&"floor".into()).await.unwrap();
        assert_eq!(classify_prefix(&client).await.as_ref(), Err(&expected));
        assert_eq!(verify_database(&client).await.as_ref(), Err(&expected));
        assert_eq!(restore_database(&client, &create_destination().1, None, &drop).await.as_ref(), Err(&expected));
    }
}

#[tokio::test]
async fn a_copy_fails_if_its_source_is_deleted_meanwhile() {
    let ((database, _), (store, destination)) = (create_source().await, create_destination());
    database.store.put(&"database".into(), "id".into()).await.unwrap();
    let paths = list_paths(&database.store, "").await;
    let delete_object = |path: &String| database.store.delete(&path.as_str().into()).now_or_never().unwrap().unwrap();
    let delete_source = |_| paths.iter().for_each(delete_object);
    let error = restore_database(&database.client, &destination, None, &delete_source).await.unwrap_err();
    assert!(error.to_string().contains("the source was deleted"), "{error}");
    assert_eq!(recover_state(store).await.err(), Some(StorageError::IncompleteCopy));
}

#[tokio::test]
async fn a_database_that_crashed_before_its_first_floor_opens() {
    let mut database = TestDatabase::create().await;
    database.write_batches(3).await;
    database.publish_through(&database.client.clone()).await.unwrap();
    database.store.delete(&"floor".into()).await.unwrap();
    database.assert_recoverable().await;
}

#[tokio::test]
async fn a_history_start_past_the_end_of_the_log_is_refused_before_any_write() {
    let ((database, _), (store, destination)) = (create_source().await, create_destination());
    let back_up =
        |position| back_up_database(&database.client, &destination, Some(LogPoint::Position(position)), &drop);
    let error = back_up(database.cursor.head.position.next()).await.unwrap_err();
    assert!(error.to_string().contains("is past the end of the log"), "{error}");
    assert!(list_paths(&store, "").await.is_empty());
    back_up(database.cursor.head.position).await.unwrap();
}

#[tokio::test]
async fn a_backup_is_not_extended_from_itself() {
    let ((database, _), (_, backup)) = (create_source().await, create_destination());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let error = extend_backup(&backup, &backup, None, &drop).await.unwrap_err();
    assert!(error.to_string().contains("are the same backup"), "{error}");
}

#[tokio::test]
async fn a_time_before_the_first_entry_is_refused_before_any_write() {
    let (database, (store, destination)) = (TestDatabase::create().await, create_destination());
    let point = Some(LogPoint::Time(Timestamp(database.cursor.head.time.0 - 1)));
    let error = restore_database(&database.client, &destination, point, &drop).await.unwrap_err();
    assert!(error.to_string().contains("before the first entry"), "{error}");
    assert_eq!(list_paths(&store, "").await, [""; 0]);
}

#[tokio::test]
async fn an_object_that_a_later_checkpoint_needs_is_missing_and_not_collected() {
    let database = TestDatabase::create().await;
    let (client, database) = (database.client.clone(), tokio::sync::Mutex::new(database));
    let missing = StorageError::Missing { path: "archive/lost".to_owned() };
    let attempt = async |_| {
        database.lock().await.run_rounds(1).await;
        Err::<(), _>(missing.clone())
    };
    assert_eq!(retry_if_collected(&client, attempt).await, Err(missing.clone()));
}

#[tokio::test]
async fn verification_names_the_damaged_objects_of_a_checkpoint_without_its_floor() {
    let (mut database, _) = create_source().await;
    let floor = database.client.get_object("floor").await.unwrap().unwrap();
    let published_paths = list_paths(&database.store, "").await;
    database.publish_through(&database.client.clone()).await.unwrap();
    database.store.put(&"floor".into(), floor.bytes.into()).await.unwrap();
    for directory in ["checkpoints", "tables", "archive"] {
        assert_eq!(verify_database(&database.client).await.unwrap().problems, []);
        let mut paths = list_paths(&database.store, directory).await.into_iter();
        let path = paths.find(|path| !published_paths.contains(path)).unwrap();
        database.flip_bit(&path, 20).await;
        let problems = verify_database(&database.client).await.unwrap().problems;
        assert!(problems.len() == 1 && problems[0].to_string().contains(&path), "{path}: {problems:?}");
        database.flip_bit(&path, 20).await;
    }
}

#[tokio::test]
async fn verification_names_a_damaged_zonal_bucket_url() {
    let (database, url) = (TestDatabase::create().await, "s3://zone/1");
    let path = format!("zonal-buckets/{:016x}", slotdb_format::log::ZonalBucketId::from_name(url).0);
    database.store.put(&path.as_str().into(), url.into()).await.unwrap();
    database.assert_recoverable().await;
    database.flip_bit(&path, 6).await;
    let problems = verify_database(&database.client).await.unwrap().problems;
    assert!(problems.len() == 1 && problems[0].to_string().contains(&path), "{problems:?}");
}

#[tokio::test]
async fn a_restore_from_the_base_of_a_purge_has_finished_that_purge() {
    let mut database = TestDatabase::create().await;
    let retention = Retention { default_ms: 1_000_000, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    database.run_rounds(2).await;
    let position = purge_history(&mut database).await;
    let ((_, restored), (_, backup)) = (create_destination(), create_destination());
    restore_database(&database.client, &restored, Some(LogPoint::Position(position)), &drop).await.unwrap();
    back_up_database(&restored, &backup, None, &drop).await.unwrap();
    extend_backup(&restored, &backup, None, &drop).await.unwrap();
}

#[tokio::test]
async fn a_restore_from_before_the_entry_of_a_purge_accepts_its_probe() {
    let mut database = TestDatabase::create().await;
    let retention = Retention { default_ms: 1_000_000, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    database.run_rounds(2).await;
    let position = database.cursor.head.position;
    database.commit_operation(Operation::Purge { position: Some(position) }).await;
    while read_newest(&database.client).await.unwrap().record.history.purge.finished_position < position {
        database.run_rounds(1).await;
        database.checkpointer.wait_for_base().await;
    }
    let (store, restored) = create_destination();
    restore_database(&database.client, &restored, Some(LogPoint::Position(position)), &drop).await.unwrap();
    let state = recover_state(store).await.unwrap();
    assert_eq!(state.get_catalog().get_purge_position(), position);
    state.get_snapshot().execute_query(&Query::PurgeCheck { position }, &[]).await.unwrap();
}
