//! Restores of a database whose newest checkpoint or floor is damaged.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_backup::{LogPoint, back_up_database, cut_over_database, extend_backup, restore_database};
use slotdb_backup::{find_log_goal, seal_database};
use slotdb_checkpoint::{Collector, RetainedHistory, Retention, UnarchivedLog, get_checkpoint_path, read_newest};
use slotdb_format::ids::Position;
use slotdb_format::log::DatabaseSeal;
use slotdb_format::model::Operation;
use slotdb_history::read_slot_step;
use slotdb_store::{ObjectClient, StorageError};
use slotdb_test_database::{RETENTION, Rows, TestDatabase, create_checkpointer, list_paths, recover_restored_rows};

async fn create_database(round_count: usize) -> TestDatabase {
    let mut database = TestDatabase::create().await;
    let retention = Retention { default_ms: 1_000_000, recent_ms: 1_000_000, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    database.run_rounds(round_count).await;
    database
}

/// Returns the checkpoint's path. A second call repairs it.
async fn damage_newest_checkpoint(store: &Arc<dyn ObjectStore>) -> String {
    let path = list_paths(store, "checkpoints").await.into_iter().rfind(|path| !path.contains('-')).unwrap();
    let mut bytes = store.get(&path.as_str().into()).await.unwrap().bytes().await.unwrap().to_vec();
    bytes[20] ^= 1;
    store.put(&path.as_str().into(), bytes.into()).await.unwrap();
    path
}

pub async fn restore_rows(source: &ObjectClient, position: Option<Position>) -> Result<(Position, Rows), StorageError> {
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    let point = position.map(LogPoint::Position);
    let summary = restore_database(source, &ObjectClient::new(store.clone()), point, &drop).await?;
    Ok(recover_restored_rows(&store, summary).await)
}

#[tokio::test]
async fn every_position_is_restored_without_the_newest_checkpoint() {
    for round_count in [1, 3] {
        let mut database = create_database(round_count).await;
        database.write_batches(1).await;
        damage_newest_checkpoint(&database.store).await;
        let last_position = database.cursor.head.position;
        for position in (1..=last_position.0).map(Position).map(Some).chain([None]) {
            let expected_position = position.unwrap_or(last_position);
            let expected = (expected_position, database.history[expected_position.0 as usize].clone());
            assert_eq!(restore_rows(&database.client, position).await, Ok(expected));
        }
    }
}

#[tokio::test]
async fn a_missing_checkpoint_is_replaced_like_a_damaged_one() {
    let (mut database, store) = (create_database(2).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let backup = ObjectClient::new(store.clone());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let end = run_increments(&mut database, &backup).await;
    database.write_batches(1).await;
    for store in [&database.store, &store] {
        store.delete(&damage_newest_checkpoint(store).await.into()).await.unwrap();
    }
    for position in [Some(Position(1)), Some(end), None] {
        assert_restored(&database, &database.client, position).await;
    }
    assert_restored(&database, &backup, Some(end)).await;
}

#[tokio::test]
async fn a_backup_that_has_expired_history_is_restored_up_to_its_last_intact_run() {
    let (mut database, store) = (create_database(1).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let backup = ObjectClient::new(store.clone());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let mut ends = Vec::new();
    // Each run adds a checkpoint and 103 s. The second gives up the history before the first.
    for retention in [None, Some(Duration::from_secs(100)), None] {
        database.write_batches(100).await;
        database.run_rounds(1).await;
        extend_backup(&database.client, &backup, retention, &drop).await.unwrap();
        ends.push(database.cursor.head.position);
    }
    let record = read_newest(&backup).await.unwrap().record;
    assert_eq!(Vec::from_iter(record.iter_retained().map(|checkpoint| checkpoint.cursor.head.position)), ends);
    damage_newest_checkpoint(&store).await;
    for position in [ends[0], ends[0].next(), ends[1]] {
        assert_restored(&database, &backup, Some(position)).await;
    }
}

#[tokio::test]
async fn a_damaged_checkpoint_revives_no_purged_history() {
    let mut database = create_database(2).await;
    let purge_position = database.cursor.head.position;
    database.commit_operation(Operation::Purge { position: Some(purge_position) }).await;
    let mut finished_count = 0;
    while finished_count < 2 {
        database.write_batches(3).await;
        // The objects that this checkpoint gives up still exist.
        let record = database.publish_through(&database.client.clone()).await.unwrap().unwrap().record;
        let path = damage_newest_checkpoint(&database.store).await;
        if record.get_oldest_head().position >= purge_position {
            let error = restore_rows(&database.client, Some(Position(5))).await.unwrap_err();
            assert!(matches!(error, StorageError::NotRetained { .. }) || error.to_string().contains(&path), "{error}");
        }
        finished_count += usize::from(record.history.purge.finished_position == purge_position);
        if finished_count == 2 {
            restore_rows(&database.client, Some(purge_position)).await.unwrap();
        }
        damage_newest_checkpoint(&database.store).await;
        // Each checkpoint up to the purge's collection is damaged once.
        database.checkpointer.start_background_work(&database.client, &record).await.unwrap();
        database.checkpointer.engine.wait_for_compactions().await;
        database.checkpointer.wait_for_base().await;
        if record.history.purge.is_collecting() {
            database.run_rounds(2).await;
        }
    }
}

#[tokio::test]
async fn a_checkpoint_of_another_log_does_not_replace_a_damaged_one() {
    let (database, mut other) = (create_database(2).await, create_database(0).await);
    other.outage_ms = 1;
    other.run_rounds(1).await;
    let stray = read_newest(&other.client).await.unwrap().record;
    database.store.put(&get_checkpoint_path(stray.number).into(), stray.encode().into()).await.unwrap();
    let path = damage_newest_checkpoint(&database.store).await;
    let error = restore_rows(&database.client, Some(stray.cursor.head.position)).await.unwrap_err();
    assert!(error.to_string().contains(&path), "{error}");
}

#[tokio::test]
async fn an_unpublished_checkpoint_of_a_backup_does_not_replace_a_damaged_one() {
    let (mut database, store) = (create_database(1).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let backup = ObjectClient::new(store.clone());
    database.write_batches(1).await;
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let mut stray = read_newest(&backup).await.unwrap().record;
    stray.number.0 -= 1;
    store.put(&get_checkpoint_path(stray.number).into(), stray.encode().into()).await.unwrap();
    let path = damage_newest_checkpoint(&store).await;
    let error = restore_rows(&backup, None).await.unwrap_err();
    assert!(error.to_string().contains(&path), "{error}");
}

/// Restores `position` of `database` from `source`.
async fn assert_restored(database: &TestDatabase, source: &ObjectClient, position: Option<Position>) {
    let expected_position = position.unwrap_or(database.cursor.head.position);
    let expected = (expected_position, database.history[expected_position.0 as usize].clone());
    assert_eq!(restore_rows(source, position).await, Ok(expected), "the log ends at {:?}", database.cursor.head);
}

/// Publishes and collects a checkpoint, and restores the unpurged history that it retains while it is damaged.
async fn run_round_with_damage(database: &mut TestDatabase) -> RetainedHistory {
    database.run_rounds(1).await;
    database.checkpointer.wait_for_base().await;
    let record = read_newest(&database.client).await.unwrap().record;
    damage_newest_checkpoint(&database.store).await;
    let start = record.get_oldest_head().position.max(record.catalog.get_purge_position());
    let positions = start.0.max(1)..record.cursor.head.position.0;
    let merged_positions = record.history.replaced_objects.iter().map(|(_, name)| name.position.next());
    let merged_positions = merged_positions.filter(|position| *position >= start);
    for position in positions.step_by(10).map(Position).chain(merged_positions).map(Some).chain([None]) {
        assert_restored(database, &database.client, position).await;
    }
    damage_newest_checkpoint(&database.store).await;
    record.history
}

#[tokio::test]
async fn the_positions_that_a_damaged_checkpoint_has_merged_or_thinned_are_restored() {
    let mut database = TestDatabase::create().await;
    let retention = Retention { default_ms: 1_000_000, replay_bytes: u64::MAX, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    for _ in 0..2 {
        while run_round_with_damage(&mut database).await.replaced_objects.is_empty() {}
    }
}

#[tokio::test]
async fn the_history_is_restored_at_every_stage_of_a_purge_and_of_its_expiry() {
    // Within a batch, and between two archive objects.
    for purge_position in [Position(14), Position(19)] {
        let mut database = TestDatabase::create().await;
        let retention = Retention { default_ms: 24_000, ..RETENTION };
        database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
        database.run_rounds(3).await;
        database.commit_operation(Operation::Purge { position: Some(purge_position) }).await;
        let mut base_positions = Vec::new();
        for _ in 0..10 {
            let first = run_round_with_damage(&mut database).await.checkpoints[0];
            base_positions.extend(first.base_id.map(|_| first.cursor.head.position));
        }
        base_positions.dedup();
        assert!(base_positions.len() > 1 && base_positions[0] == purge_position, "{base_positions:?}");
    }
}

#[tokio::test]
async fn a_cut_over_seals_and_restores_a_database_with_a_damaged_checkpoint() {
    let (mut database, store) = (create_database(3).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    damage_newest_checkpoint(&database.store).await;
    assert_restored(&database, &database.client.clone().ignore_zonal_buckets(), None).await;
    // The cursors of a `TestDatabase` have no epoch, so only a later claim shows the leader's format.
    database.write_fence().await;
    database.write_batches(1).await;
    let source = database.client.clone();
    let seal_source = async || {
        database.write_batches(1).await;
        let (_, position) = seal_database(&source, &DatabaseSeal { successor: None }).await?;
        assert_eq!(position, database.cursor.head.position);
        Ok::<_, StorageError>(())
    };
    let summary = cut_over_database(&source, &ObjectClient::new(store.clone()), seal_source, &drop).await.unwrap();
    let expected = (database.cursor.head.position, database.history.pop().unwrap());
    assert_eq!(recover_restored_rows(&store, summary).await, expected);
}

/// Nodes keep committing, and a command that reads more slowly ends only at a goal.
#[tokio::test(start_paused = true)]
async fn a_growing_log_has_a_goal_without_its_newest_checkpoint() {
    let mut database = create_database(2).await;
    damage_newest_checkpoint(&database.store).await;
    let (position, goal) = (database.cursor.head.position, tokio::spawn(find_log_goal(database.client.clone())));
    for _ in 0..50 {
        database.write_batches(1).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(goal.is_finished() && goal.await.unwrap() >= position);
}

#[tokio::test]
async fn an_incremental_backup_is_restored_up_to_the_end_of_its_last_intact_checkpoint() {
    let (mut database, store) = (create_database(1).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let backup = ObjectClient::new(store.clone());
    database.write_batches(1).await;
    let first_position = back_up_database(&database.client, &backup, None, &drop).await.unwrap().first_position;
    let path = damage_newest_checkpoint(&store).await;
    assert_refused(&backup, Some(first_position), &path).await;
    damage_newest_checkpoint(&store).await;
    let end = run_increments(&mut database, &backup).await;
    let path = damage_newest_checkpoint(&store).await;
    for position in [first_position, first_position.next(), end] {
        assert_restored(&database, &backup, Some(position)).await;
    }
    for position in [Some(end.next()), None] {
        assert_refused(&backup, position, &path).await;
    }
}

/// Extends `backup` until its archive is merged. Returns its end before the last run that added a checkpoint.
async fn run_increments(database: &mut TestDatabase, backup: &ObjectClient) -> Position {
    let mut end = None;
    for _ in 0..20 {
        let previous_end = database.cursor.head.position;
        database.run_rounds(3).await;
        extend_backup(&database.client, backup, None, &drop).await.unwrap();
        if read_newest(backup).await.unwrap().record.cursor.head.position > previous_end {
            end = Some(previous_end);
        }
    }
    end.expect("a run adds a checkpoint")
}

async fn assert_refused(source: &ObjectClient, position: Option<Position>, damaged_path: &str) {
    let message = restore_rows(source, position).await.unwrap_err().to_string();
    let has_remedy = message.ends_with("put back an intact version of that object, or restore an intact backup");
    assert!(message.starts_with(&format!("object {damaged_path} cannot be read")) && has_remedy, "{message}");
}

async fn damage_floor(store: &Arc<dyn ObjectStore>) {
    store.put(&"floor".into(), "damaged".into()).await.unwrap();
}

#[tokio::test]
async fn a_database_is_restored_without_its_floor_and_without_purged_history() {
    let mut database = create_database(0).await;
    database.write_batches(3).await;
    database.commit_operation(Operation::Purge { position: Some(Position(6)) }).await;
    let mut is_purged = false;
    while !is_purged {
        let publication = database.publish_through(&database.client.clone()).await.unwrap().unwrap();
        let (record, client) = (&publication.record, database.client.clone());
        is_purged = record.history.purge.is_collecting();
        database.write_batches(3).await;
        damage_floor(&database.store).await;
        // Before and after the collection.
        for _ in 0..2 {
            assert_restored(&database, &client, None).await;
            assert_restored(&database, &client, Some(Position(6))).await;
            assert_eq!(restore_rows(&client, Some(Position(5))).await.is_err(), is_purged);
            Collector::default().collect_garbage(&client, &publication).await.unwrap();
        }
        database.store.put(&"floor".into(), record.to_floor().encode().into()).await.unwrap();
        database.checkpointer.start_background_work(&client, record).await.unwrap();
        database.checkpointer.engine.wait_for_compactions().await;
        database.checkpointer.wait_for_base().await;
    }
}

#[tokio::test]
async fn a_damaged_floor_is_replaced_only_if_the_other_objects_show_the_newest_checkpoint() {
    let (mut database, store) = (create_database(2).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let backup = ObjectClient::new(store.clone());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    run_increments(&mut database, &backup).await;
    let mut other = create_database(0).await;
    other.outage_ms = 1;
    other.run_rounds(1).await;
    let mut stray = read_newest(&other.client).await.unwrap().record;
    for (store, source) in [(&database.store, &database.client), (&store, &backup)] {
        stray.number = read_newest(source).await.unwrap().record.number.next();
        damage_floor(store).await;
        assert_restored(&database, source, None).await;
        let path = get_checkpoint_path(stray.number).into();
        store.put(&path, stray.encode().into()).await.unwrap();
        assert_refused(source, None, "floor").await;
        store.delete(&path).await.unwrap();
    }
    store.delete(&damage_newest_checkpoint(&store).await.into()).await.unwrap();
    assert_refused(&backup, None, "floor").await;
}

#[tokio::test]
async fn a_damaged_floor_of_a_backup_is_replaced_by_a_checkpoint_that_has_the_log_of_the_others() {
    let (mut database, store) = (create_database(1).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let backup = ObjectClient::new(store.clone());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    for batch_count in [0, 1, 0, 2] {
        let replaced = read_newest(&backup).await.unwrap().record;
        database.write_batches(batch_count).await;
        extend_backup(&database.client, &backup, None, &drop).await.unwrap();
        // As after a failed deletion.
        store.put(&get_checkpoint_path(replaced.number).into(), replaced.encode().into()).await.unwrap();
    }
    let parent = read_newest(&backup).await.unwrap().record;
    damage_floor(&store).await;
    assert_restored(&database, &backup, None).await;

    // Two runs start from `parent`. The unpublished one has the higher number and the shorter log.
    let mut records = Vec::new();
    for _ in 0..2 {
        store.put(&"floor".into(), parent.to_floor().encode().into()).await.unwrap();
        store.put(&get_checkpoint_path(parent.number).into(), parent.encode().into()).await.unwrap();
        database.write_batches(1).await;
        extend_backup(&database.client, &backup, None, &drop).await.unwrap();
        records.push(read_newest(&backup).await.unwrap().record);
    }
    store.delete(&get_checkpoint_path(records[0].number).into()).await.unwrap();
    records[0].number = records[1].number.next();
    store.put(&get_checkpoint_path(records[0].number).into(), records[0].encode().into()).await.unwrap();
    damage_floor(&store).await;
    assert_refused(&backup, None, "floor").await;
}

/// A paused node of a deleted database can write its tables and its checkpoint into the reused prefix.
#[tokio::test]
async fn a_later_checkpoint_of_another_log_does_not_replace_a_damaged_floor() {
    let (database, mut other) = (create_database(2).await, create_database(0).await);
    other.outage_ms = 1;
    other.run_rounds(3).await;
    let stray = read_newest(&other.client).await.unwrap().record;
    for path in stray.engine.tables.iter().map(ToString::to_string).chain([get_checkpoint_path(stray.number)]) {
        let bytes = other.store.get(&path.as_str().into()).await.unwrap().bytes().await.unwrap();
        database.store.put(&path.into(), bytes.into()).await.unwrap();
    }
    damage_floor(&database.store).await;
    assert_refused(&database.client, None, "floor").await;
}

#[tokio::test]
async fn a_damaged_version_field_is_not_a_newer_format() {
    let database = create_database(2).await;
    let path = get_checkpoint_path(read_newest(&database.client).await.unwrap().record.number);
    // The high byte of the format version.
    database.flip_bit(&path, 5).await;
    assert_restored(&database, &database.client, None).await;
}

/// Positions 1 to 13 are in slots, as after an upgrade from format 2. The newest checkpoint has archived those up to
/// `step_end`, has been collected, and is damaged.
async fn create_upgraded_database(round_count: usize, step_end: Position) -> TestDatabase {
    let mut database = create_database(0).await;
    database.write_batches(4).await;
    let mut record = database.publish_through(&database.client.clone()).await.unwrap().unwrap().record;
    let unarchived = UnarchivedLog { start: Default::default(), end: record.cursor.head.position };
    for path in list_paths(&database.store, "archive").await {
        database.store.delete(&path.into()).await.unwrap();
    }
    (record.history.archive, record.history.log_bytes) = Default::default();
    record.history.unarchived = Some(unarchived);
    database.store.put(&get_checkpoint_path(record.number).into(), record.encode().into()).await.unwrap();
    database.run_rounds(round_count).await;
    let step = read_slot_step(&database.client, UnarchivedLog { end: step_end, ..unarchived }).await.unwrap();
    database.checkpointer.slot_step = Some(step);
    database.run_rounds(1).await;
    damage_newest_checkpoint(&database.store).await;
    database
}

#[tokio::test]
async fn the_slots_of_an_earlier_format_that_a_damaged_checkpoint_has_archived_are_restored() {
    // With some counts, the damaged checkpoint also merges archive objects.
    for (round_count, step_end) in (0..5).flat_map(|round_count| [(round_count, 6), (round_count, 13)]) {
        let database = create_upgraded_database(round_count, Position(step_end)).await;
        for position in [1, 5, 8, 12, 14] {
            assert_restored(&database, &database.client, Some(Position(position))).await;
        }
    }
}

#[tokio::test]
async fn an_unpublished_checkpoint_hides_no_earlier_run_of_a_damaged_backup() {
    let (mut database, store) = (create_database(1).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let backup = ObjectClient::new(store.clone());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let mut unpublished = read_newest(&backup).await.unwrap().record;
    let end = run_increments(&mut database, &backup).await;
    unpublished.number.0 = read_newest(&backup).await.unwrap().record.number.0 - 1;
    damage_newest_checkpoint(&store).await;
    store.put(&get_checkpoint_path(unpublished.number).into(), unpublished.encode().into()).await.unwrap();
    assert_restored(&database, &backup, Some(end)).await;
}
