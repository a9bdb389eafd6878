//! The engine returns exactly each checkpoint's state, through compactions and changes of writer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_checkpoint::{CheckpointRecord, Engine};
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{KeyRange, Value};
use slotdb_format::time::Timestamp;
use slotdb_lsm::{BaseReader, ScanRequest, scan_records};
use slotdb_store::engine::{SlateEngine, TableCache};
use slotdb_store::{ObjectClient, StorageConfig};

type Rows = BTreeMap<StateKey, Record>;

const KEY_COUNT: u32 = 3000;

fn create_cache(store: &Arc<InMemory>, config: &StorageConfig) -> Arc<TableCache> {
    TableCache::new(ObjectClient::new(store.clone()), config)
}

fn create_engine(store: &Arc<InMemory>) -> SlateEngine {
    crate::database::create_engine(&ObjectClient::new(store.clone()))
}

fn create_key(keyspace: u64, index: u32) -> StateKey {
    // The keys of keyspace 2 share a long prefix.
    let width = if keyspace == 2 { 20 } else { 5 };
    let key = if index == 0 { Bytes::new() } else { format!("{index:0width$}").into() };
    StateKey { keyspace: KeyspaceId(keyspace), key }
}

fn draw_key(random: &mut StdRng) -> StateKey {
    create_key(random.random_range(0..3), random.random_range(0..KEY_COUNT))
}

fn draw_record(random: &mut StdRng, version: u64) -> Record {
    let length = if random.random_ratio(1, 500) { 200_000 } else { random.random_range(0..200) };
    let bytes: Bytes = (0..length).map(|_| random.random::<u8>()).collect();
    let value = match random.random_range(0..10) {
        0 => StoredValue::Tombstone,
        1..5 => StoredValue::Live { value: Value::Json(bytes), expires_at: Some(Timestamp(random.random())) },
        _ => StoredValue::Live { value: Value::Bytes(bytes), expires_at: None },
    };
    Record { version: Position(version), value }
}

/// Writes random puts and removals as the checkpoint after `parent`, and applies them to `rows`.
async fn write_random_changes(
    engine: &mut SlateEngine,
    parent: &CheckpointRecord,
    rows: &mut Rows,
    random: &mut StdRng,
    change_count: usize,
) -> CheckpointRecord {
    let mut changes = BTreeMap::new();
    for _ in 0..change_count {
        changes.insert(draw_key(random), random.random_bool(0.7).then(|| draw_record(random, parent.number.0)));
    }
    for (key, record) in &changes {
        match record {
            Some(record) => rows.insert(key.clone(), record.clone()),
            None => rows.remove(key),
        };
    }
    let state = engine.write_changes(parent, changes.into_iter().collect()).await.unwrap();
    for table in state.tables.iter().filter(|table| !parent.engine.tables.contains(table)) {
        assert!(table.generation >= parent.engine.settled_below, "{table} could have been collected");
    }
    CheckpointRecord { number: parent.number.next(), engine: state, ..CheckpointRecord::default() }
}

async fn assert_reads_match(reader: &dyn BaseReader, rows: &Rows, random: &mut StdRng) {
    for _ in 0..300 {
        let key = draw_key(random);
        let expected = rows.get(&key).cloned();
        assert!(reader.get_cached(&key).is_none_or(|record| record == expected), "{key:?}");
        assert_eq!(reader.get(&key).await.unwrap(), expected, "{key:?}");
    }
    for _ in 0..30 {
        let (start, end) = (draw_key(random), draw_key(random));
        let range = if random.random_bool(0.2) { KeyRange::all() } else { KeyRange { start: start.key, end: end.key } };
        let limit = [1, 7, 200, 10_000][random.random_range(0..4)];
        let request = ScanRequest { keyspace: start.keyspace, range, is_reverse: random.random(), limit };
        let is_selected = |key: &StateKey| {
            key.keyspace == request.keyspace && (&request.range.start..&request.range.end).contains(&&key.key)
        };
        let selected = rows.iter().filter(|(key, _)| is_selected(key));
        let mut expected: Vec<_> = selected.map(|(key, record)| (key.key.clone(), record.clone())).collect();
        if request.is_reverse {
            expected.reverse();
        }
        let page = scan_records(reader, &request).await.unwrap();
        assert!(page.records.len() <= limit && expected.starts_with(&page.records), "{request:?}");
        assert!(if page.is_complete { page.records.len() == expected.len() } else { !page.records.is_empty() });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_checkpoint_keeps_its_state_through_compactions_and_writer_changes() {
    let (store, mut random) = (Arc::new(InMemory::new()), StdRng::seed_from_u64(1));
    let cache = create_cache(&store, &StorageConfig::default());
    let mut engine = create_engine(&store);
    let (mut record, mut rows, mut snapshots) = (CheckpointRecord::default(), Rows::new(), Vec::new());
    for step in 1..=70 {
        if step % 25 == 0 {
            // The previous writer carries on from the same parent, as a stale process would.
            write_random_changes(&mut engine, &record, &mut rows.clone(), &mut random, 500).await;
            engine = create_engine(&store);
        }
        let change_count = [0, 1, 400, 1500][random.random_range(0..4)];
        record = write_random_changes(&mut engine, &record, &mut rows, &mut random, change_count).await;
        let reader = cache.open_reader(&record).unwrap();
        assert_reads_match(&*reader, &rows, &mut random).await;
        snapshots.extend((step % 10 == 0).then(|| (record.clone(), rows.clone())));
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    assert!(cache.open_reader(&record).unwrap().get_run_count() < 40, "no compaction has finished");

    let small_cache = create_cache(&store, &StorageConfig { cache_bytes: 1 << 20, ..StorageConfig::default() });
    for (record, rows) in snapshots {
        let reader = small_cache.open_reader(&record).unwrap();
        assert_reads_match(&*reader, &rows, &mut random).await;
        for table in &record.engine.tables {
            assert!(reader.verify_table(table.id).await.unwrap() > 0);
        }
    }
}

#[tokio::test]
async fn a_warm_checkpoint_answers_absent_keys_and_recent_reads_without_the_bucket() {
    let (store, mut random) = (Arc::new(InMemory::new()), StdRng::seed_from_u64(2));
    let (cache, mut engine, mut rows) =
        (create_cache(&store, &StorageConfig::default()), create_engine(&store), Rows::new());
    let first = write_random_changes(&mut engine, &CheckpointRecord::default(), &mut rows, &mut random, 3000).await;
    let request = ScanRequest {
        keyspace: KeyspaceId(1),
        range: KeyRange { start: create_key(1, 100).key, end: create_key(1, 300).key },
        is_reverse: false,
        limit: 200,
    };
    let first_reader = cache.open_reader(&first).unwrap();
    scan_records(&*first_reader, &request).await.unwrap();

    let second = write_random_changes(&mut engine, &first, &mut rows, &mut random, 3000).await;
    let reader = cache.open_reader(&second).unwrap();
    reader.warm_caches().await.unwrap();
    for table in &second.engine.tables {
        store.delete(&table.to_string().into()).await.unwrap();
    }
    let page = scan_records(&*reader, &request).await.unwrap();
    assert_eq!(page.records.len(), rows.range(create_key(1, 100)..create_key(1, 300)).count());
    let absent_keys = (KEY_COUNT..KEY_COUNT + 10_000).map(|index| create_key(1, index));
    assert!(absent_keys.filter(|key| reader.get_cached(key) != Some(None)).count() < 5);
}

#[tokio::test]
async fn a_missing_or_damaged_table_gives_an_error_that_names_it() {
    let (store, mut random) = (Arc::new(InMemory::new()), StdRng::seed_from_u64(3));
    let mut rows = Rows::new();
    let record =
        write_random_changes(&mut create_engine(&store), &CheckpointRecord::default(), &mut rows, &mut random, 300)
            .await;
    let (table, first_key) = (record.engine.tables[0], rows.keys().next().unwrap());
    let path = table.to_string().into();
    let bytes = store.get(&path).await.unwrap().bytes().await.unwrap();
    let open_reader = || create_cache(&store, &StorageConfig::default()).open_reader(&record).unwrap();

    let offsets = [0, 100].into_iter().chain((bytes.len() - 1200..bytes.len()).step_by(7));
    for offset in offsets {
        let mut damaged = bytes.to_vec();
        damaged[offset] ^= 0x10;
        store.put(&path, damaged.into()).await.unwrap();
        match open_reader().get(first_key).await {
            Ok(record) => assert!(offset > 100 && record.as_ref() == rows.get(first_key), "offset {offset}"),
            Err(error) => assert!(error.0.contains(path.as_ref()), "{error}"),
        }
    }
    let reader = open_reader();
    store.delete(&path).await.unwrap();
    assert!(reader.get(first_key).await.unwrap_err().0.contains(&format!("{table} is missing")));
    store.put(&path, bytes.into()).await.unwrap();
    assert_eq!(reader.get(first_key).await.unwrap().as_ref(), rows.get(first_key));
}

#[tokio::test]
async fn the_disk_cache_survives_a_restart_and_may_be_damaged_or_too_small() {
    let (store, mut random) = (Arc::new(InMemory::new()), StdRng::seed_from_u64(4));
    let (directory, mut rows) = (tempfile::tempdir().unwrap(), Rows::new());
    let record =
        write_random_changes(&mut create_engine(&store), &CheckpointRecord::default(), &mut rows, &mut random, 5000)
            .await;
    let open_reader = |store: &Arc<InMemory>, disk_cache_bytes| {
        let cache_directory = Some(directory.path().to_owned());
        let config = StorageConfig { cache_directory, disk_cache_bytes, ..StorageConfig::default() };
        create_cache(store, &config).open_reader(&record).unwrap()
    };
    let (table_id, empty_store) = (record.engine.tables[0].id, Arc::new(InMemory::new()));
    let read_from_disk_alone = async {
        // Writes to the cache are asynchronous and may be skipped.
        while open_reader(&empty_store, 8 << 20).verify_table(table_id).await.is_err() {
            open_reader(&store, 8 << 20).verify_table(table_id).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(60), read_from_disk_alone).await.unwrap();

    let path = directory.path().join("table-chunks");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes.iter_mut().step_by(200_000).for_each(|byte| *byte ^= 1);
    std::fs::write(&path, bytes).unwrap();
    assert_reads_match(&*open_reader(&store, 8 << 20), &rows, &mut random).await;
    assert_reads_match(&*open_reader(&store, 1), &rows, &mut random).await;
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    assert_reads_match(&*open_reader(&store, 8 << 20), &rows, &mut random).await;
}
