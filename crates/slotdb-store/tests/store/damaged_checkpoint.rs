//! Restores of a database whose newest checkpoint is damaged.

use std::sync::Arc;

use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_checkpoint::{Retention, get_checkpoint_path, read_newest};
use slotdb_format::ids::Position;
use slotdb_format::model::Operation;
use slotdb_store::maintenance::{LogPoint, back_up_database, restore_database};
use slotdb_store::{ObjectClient, StorageError};

use crate::database::{RETENTION, Rows, TestDatabase, create_checkpointer, list_paths, recover_restored_rows};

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

async fn restore_rows(source: &ObjectClient, position: Option<Position>) -> Result<(Position, Rows), StorageError> {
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

/// Only the damaged checkpoint names the archive object that its merge has written.
#[tokio::test]
#[should_panic(expected = "the restore needs a merged archive object")]
async fn known_issue_a_damaged_checkpoint_hides_the_positions_that_it_has_merged() {
    let mut database = TestDatabase::create().await;
    let retention = Retention { default_ms: 1_000_000, replay_bytes: u64::MAX, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    let position = loop {
        database.run_rounds(1).await;
        if let Some((_, name)) = read_newest(&database.client).await.unwrap().record.history.replaced_objects.first() {
            break name.position.next();
        }
    };
    restore_rows(&database.client, Some(position)).await.unwrap();
    damage_newest_checkpoint(&database.store).await;
    restore_rows(&database.client, None).await.unwrap();
    restore_rows(&database.client, Some(position)).await.expect("the restore needs a merged archive object");
}
