//! Damages each object of a source in turn. Every position that does not need that object is restored, and every other
//! one is restored right or refused with the object's name.

use std::ops::Range;
use std::sync::Arc;

use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_backup::{back_up_database, extend_backup};
use slotdb_checkpoint::{CheckpointBucket, CheckpointRecord, Retention, decode_block, read_newest, read_retained};
use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::Slot;
use slotdb_store::ObjectClient;
use slotdb_test_database::{RETENTION, TestDatabase, create_checkpointer, list_paths};

use crate::damaged_checkpoint::restore_rows;

async fn create_database(round_count: usize, replay_bytes: u64) -> TestDatabase {
    let mut database = TestDatabase::create().await;
    let retention = Retention { default_ms: 1_000_000, replay_bytes, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    database.run_rounds(round_count).await;
    database.write_batches(2).await;
    database
}

/// The positions before the entries of a data object of the archive, or of a slot that `newest` has not archived.
fn find_log_range(path: &str, mut bytes: &[u8], newest: &CheckpointRecord) -> Range<u64> {
    let mut batches = Vec::new();
    while path.starts_with("archive/") && !bytes.is_empty() {
        let section;
        (section, bytes) = bytes.split_at(19 + u32::from_le_bytes(bytes[7..11].try_into().unwrap()) as usize);
        batches.extend(decode_block(section).unwrap_or_default().into_iter().map(|batch| batch.batch));
    }
    if let Some(number) = path.strip_prefix("log/").map(|number| SlotNumber(number.parse().unwrap()))
        && number >= newest.cursor.resume_slot
    {
        let slot = Slot::decode(number, &bytes.to_vec().into()).unwrap();
        batches.extend(slot.get_batches().iter().map(|batch| batch.clone().decode().unwrap().batch));
    }
    batches
        .first()
        .zip(batches.last())
        .map_or(0..0, |(first, last)| first.first_position.0 - 1..last.get_last_position().0)
}

/// `store` holds `database`, or a backup of it.
async fn assert_every_damage_is_avoided(database: &TestDatabase, store: &Arc<dyn ObjectStore>, is_backup: bool) {
    let source = ObjectClient::new(store.clone());
    let newest = read_newest(&source).await.unwrap().record;
    let mut checkpoints = Vec::new();
    for checkpoint in newest.iter_retained() {
        let record = read_retained(&source, &checkpoint).await.unwrap();
        let paths = Vec::from_iter(record.engine.tables.iter().map(ToString::to_string).chain([checkpoint.to_path()]));
        checkpoints.push((checkpoint.cursor.head.position.0, paths, record.history.archive.get_end()));
    }
    let end = if is_backup { newest.history.archive.get_end().unwrap() } else { database.cursor.head }.position.0;
    for path in list_paths(store, "").await {
        let bytes = source.get_object(&path).await.unwrap().unwrap().bytes;
        store.put(&path.as_str().into(), Vec::from_iter(bytes.iter().map(|byte| !byte)).into()).await.unwrap();
        let log_range = find_log_range(&path, &bytes, &newest);
        // Only the newest checkpoint of a backup names the log of the runs after the checkpoint before it.
        let named_end = match is_backup && path == newest.to_retained().to_path() {
            true => checkpoints.iter().rev().nth(1).and_then(|(.., end)| *end).map_or(0, |end| end.position.0),
            false => end,
        };
        for position in (checkpoints[0].0.max(1)..end).step_by(7).chain([end]) {
            let has_route = checkpoints.iter().any(|(start, paths, _)| {
                *start <= position
                    && !paths.contains(&path)
                    && (*start..position).all(|after| !log_range.contains(&after))
            });
            match restore_rows(&source, Some(Position(position))).await {
                Ok(restored) => assert_eq!(restored, (Position(position), database.history[position as usize].clone())),
                Err(error) => {
                    assert!(!has_route || position > named_end, "position {position} does not need {path}: {error}");
                    assert!(error.to_string().contains(&path), "the error does not name {path}: {error}");
                }
            }
        }
        store.put(&path.into(), bytes.into()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_database_is_restored_around_any_damaged_object() {
    // Without thinning each archive object stays, and groups list them. With it they are merged.
    for replay_bytes in [0, u64::MAX] {
        let database = create_database(9, replay_bytes).await;
        assert_every_damage_is_avoided(&database, &database.store, false).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_with_an_interrupted_run_is_restored_around_any_damaged_object() {
    for has_unpublished_checkpoint in [false, true] {
        let (mut database, store) = (create_database(1, 0).await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
        let backup = ObjectClient::new(store.clone());
        back_up_database(&database.client, &backup, None, &drop).await.unwrap();
        while read_newest(&backup).await.unwrap().record.history.checkpoints.is_empty() {
            database.run_rounds(3).await;
            database.write_batches(1).await;
            extend_backup(&database.client, &backup, None, &drop).await.unwrap();
        }
        // The run stops before its floor, or before its checkpoint.
        let published = read_newest(&backup).await.unwrap().record;
        database.write_batches(2).await;
        extend_backup(&database.client, &backup, None, &drop).await.unwrap();
        if !has_unpublished_checkpoint {
            store.delete(&read_newest(&backup).await.unwrap().record.to_retained().to_path().into()).await.unwrap();
        }
        store.put(&published.to_retained().to_path().into(), published.encode().into()).await.unwrap();
        store.put(&"floor".into(), published.to_floor().encode().into()).await.unwrap();
        assert_every_damage_is_avoided(&database, &store, true).await;
    }
}
