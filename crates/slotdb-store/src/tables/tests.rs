use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_checkpoint::{CheckpointRecord, get_checkpoint_path};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::CheckpointNumber;
use slotdb_format::log::StateKey;
use slotdb_lsm::BaseReader;
use slotdb_lsm::table::{
    CursorBlock, Manifest, MemoryTableStore, ReadPriority, TableCache, TableCursor, TableError, TableName, TableStore,
    verify_table,
};
use tokio::time::Instant;

use super::disk_cache::DiskCache;
use crate::ObjectClient;

const NAME: TableName = TableName { generation: CheckpointNumber(1), id: 7 };
const GET_LATENCY: Duration = Duration::from_millis(30);

/// Writes table `NAME` with `byte_count` random bytes, and returns them.
async fn write_table(client: &ObjectClient, byte_count: usize) -> Bytes {
    let mut bytes = vec![0; byte_count];
    StdRng::seed_from_u64(1).fill(&mut bytes[..]);
    let bytes = Bytes::from(bytes);
    client.put(NAME, vec![bytes.slice(..10), bytes.slice(10..)]).await.unwrap();
    bytes
}

fn create_client() -> ObjectClient {
    ObjectClient::new(Arc::new(InMemory::new()))
}

async fn read_range(store: &impl TableStore, range: Range<u64>) -> Result<Bytes, TableError> {
    store.get_range(NAME, range, ReadPriority::Interactive).await
}

#[tokio::test]
async fn a_read_of_any_length_returns_its_bytes_or_names_the_problem() {
    let client = create_client();
    assert_eq!(read_range(&client, 0..1).await, Err(TableError::Missing(NAME)));
    // This is longer than any budget, as a block of format 1 with a large writer record can be.
    let bytes = write_table(&client, 140 << 20).await;
    let end = bytes.len() as u64;
    assert!(read_range(&client, 3..end).await.unwrap() == bytes[3..]);
    assert_eq!(read_range(&client, end - 1..end + 1).await, Err(TableError::Damaged(NAME, DecodeError::Truncated)));
}

#[tokio::test(start_paused = true)]
async fn a_download_is_started_again_only_if_it_stalls() {
    for (byte_count, expected_ms) in [(30, 900), (3000, 1000)] {
        let config = ThrottleConfig { wait_get_per_byte: GET_LATENCY, ..ThrottleConfig::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let client = ObjectClient::new(store.clone());
        let bytes = write_table(&client, byte_count).await;
        let started_at = Instant::now();
        // A second attempt ends at once.
        let (result, ()) = tokio::join!(read_range(&client, 0..byte_count as u64), async {
            tokio::time::sleep(GET_LATENCY).await;
            store.config_mut(|config| *config = ThrottleConfig::default());
        });
        assert_eq!((result.unwrap(), started_at.elapsed().as_millis()), (bytes, expected_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_read_does_not_wait_for_large_or_bulk_reads() {
    let config = ThrottleConfig { wait_get_per_call: GET_LATENCY, ..ThrottleConfig::default() };
    let client = ObjectClient::new(Arc::new(ThrottledStore::new(InMemory::new(), config)));
    write_table(&client, 1 << 20).await;
    let other_reads = [
        (ReadPriority::Interactive, 1 << 20, 320),
        (ReadPriority::Bulk, 100, 2560),
        (ReadPriority::Warming, 1 << 20, 640),
        (ReadPriority::Background, 1 << 20, 1280),
    ];
    for (priority, byte_count, read_count) in other_reads {
        let started_at = Instant::now();
        let reads: Vec<_> = (0..read_count).map(|_| client.get_range(NAME, 0..byte_count, priority)).collect();
        read_range(&client, 0..16 << 10).await.unwrap();
        assert_eq!(started_at.elapsed(), GET_LATENCY, "{priority:?}");
        for read in reads {
            read.await.unwrap();
        }
        assert_eq!(started_at.elapsed(), 10 * GET_LATENCY, "a tenth of the {priority:?} reads is in flight at a time");
    }
}

#[tokio::test(start_paused = true)]
async fn the_load_of_a_small_write_does_not_wait_for_small_reads() {
    let config = ThrottleConfig { wait_get_per_call: GET_LATENCY, ..ThrottleConfig::default() };
    let client = ObjectClient::new(Arc::new(ThrottledStore::new(InMemory::new(), config)));
    write_table(&client, 1 << 20).await;
    let started_at = Instant::now();
    let _reads: Vec<_> = (0..5120).map(|_| client.get_range(NAME, 0..100, ReadPriority::Interactive)).collect();
    client.get_range(NAME, 0..16 << 10, ReadPriority::SmallWrite).await.unwrap();
    assert_eq!(started_at.elapsed(), GET_LATENCY);
}

#[tokio::test]
async fn the_disk_cache_survives_a_restart_and_may_be_damaged_or_too_small() {
    let (client, directory) = (create_client(), tempfile::tempdir().unwrap());
    let bytes = write_table(&client, 1_000_000).await;
    let open_cache = |client: &ObjectClient, capacity_bytes| {
        DiskCache::open(client.clone(), directory.path(), capacity_bytes).unwrap()
    };
    let assert_reads_match = async |cache: &DiskCache| {
        let mut random = StdRng::seed_from_u64(2);
        for _ in 0..300 {
            let start = random.random_range(0..bytes.len());
            let end = bytes.len().min(start + random.random_range(1..50_000));
            assert!(read_range(cache, start as u64..end as u64).await.unwrap() == bytes[start..end]);
        }
    };
    read_range(&open_cache(&client, 2 << 20), 0..1_000_000).await.unwrap();
    let cache_without_bucket = open_cache(&create_client(), 2 << 20);
    // Writes to the cache are asynchronous.
    let wait_for_write = async { while read_range(&cache_without_bucket, 0..1_000_000).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_write).await.unwrap();
    assert_reads_match(&cache_without_bucket).await;
    cache_without_bucket.discard_range(NAME, 5000..5001);
    assert_eq!(read_range(&cache_without_bucket, 5000..5001).await, Err(TableError::Missing(NAME)));

    flip_bits(&directory.path().join("table-chunks"));
    assert_reads_match(&open_cache(&client, 2 << 20)).await;
    assert_reads_match(&open_cache(&client, 1)).await;
}

#[tokio::test]
async fn a_kept_copy_is_displaced_by_other_reads_only_after_its_release() {
    let (client, directory) = (create_client(), tempfile::tempdir().unwrap());
    let bytes = write_table(&client, 1 << 20).await;
    let cache = DiskCache::open(client, directory.path(), 1 << 20).unwrap();
    let list_names = || (1000..).map(|id| TableName { id, ..NAME });
    let kept_name = list_names().find(|name| cache.has_room_for_copy(*name, 0..600_000)).unwrap();
    cache.keep_copy(kept_name, vec![bytes.slice(..7), Bytes::new(), bytes.slice(7..600_000)]);
    let wait_for_write = async { while cache.read_copy(kept_name, 0..600_000).await.is_none() {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_write).await.unwrap();
    assert!(!list_names().take(1000).any(|name| name != kept_name && cache.has_room_for_copy(name, 0..600_000)));
    for start in (0..1_000_000).step_by(50_000) {
        assert!(read_range(&cache, start..start + 48_000).await.unwrap() == bytes[start as usize..][..48_000]);
    }
    for range in [0..600_000, 5..9, 599_000..600_000] {
        let expected = bytes.slice(range.start as usize..range.end as usize);
        assert!(cache.read_copy(kept_name, range).await == Some(expected));
    }
    assert_eq!(cache.read_copy(kept_name, 599_000..600_001).await, None);
    cache.release_copy(kept_name);
    assert!(list_names().take(1000).any(|name| name != kept_name && cache.has_room_for_copy(name, 0..600_000)));
}

#[tokio::test]
async fn the_disk_cache_is_erased_although_its_directory_was_deleted() {
    let (client, directory) = (create_client(), tempfile::tempdir().unwrap());
    write_table(&client, 1000).await;
    read_range(&DiskCache::open(client, directory.path(), 1 << 20).unwrap(), 0..1000).await.unwrap();
    let cache_without_bucket = DiskCache::open(create_client(), directory.path(), 1 << 20).unwrap();
    let wait_for_write = async { while read_range(&cache_without_bucket, 0..1000).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_write).await.unwrap();
    directory.close().unwrap();
    cache_without_bucket.erase_copies(1).unwrap();
    assert_eq!(read_range(&cache_without_bucket, 0..1000).await, Err(TableError::Missing(NAME)));
}

/// A restore of a backup that was taken during a purge repeats the generation of that purge.
#[tokio::test]
async fn the_disk_cache_is_erased_for_a_generation_that_an_earlier_database_had() {
    let (client, directory) = (create_client(), tempfile::tempdir().unwrap());
    let open_cache = |client| DiskCache::open(client, directory.path(), 1 << 20).unwrap();
    open_cache(create_client()).erase_copies(2).unwrap();
    let cache_directory = Some(directory.path().into());
    let config = crate::StorageConfig { cache_directory, disk_cache_bytes: 1 << 20, ..Default::default() };
    crate::CheckpointService::open(create_client(), config, drop).await.unwrap();
    write_table(&client, 1000).await;
    read_range(&open_cache(client), 0..1000).await.unwrap();

    let cache_without_bucket = open_cache(create_client());
    let wait_for_write = async { while read_range(&cache_without_bucket, 0..1000).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_write).await.unwrap();
    cache_without_bucket.erase_copies(2).unwrap();
    assert_eq!(read_range(&cache_without_bucket, 0..1000).await, Err(TableError::Missing(NAME)));
}

fn flip_bits(path: &Path) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes.iter_mut().step_by(10_001).for_each(|byte| *byte ^= 1);
    std::fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_table_of_format_1_is_readable_and_damage_never_changes_its_records() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../slotdb-cli/tests/fixtures/format-1-index");
    let read_object = |path: String| std::fs::read(directory.join(path)).unwrap();
    let number = CheckpointNumber(1);
    let record = CheckpointRecord::decode(number, &read_object(get_checkpoint_path(number))).unwrap();
    let manifest = Manifest::decode(&record.engine.metadata).unwrap();
    let (name, info) = manifest.runs[0][0].clone();
    let (store, bytes) = (Arc::new(MemoryTableStore::default()), read_object(name.to_string()));
    let read_entries = async |bytes: Vec<u8>| {
        store.put(name, vec![bytes.into()]).await?;
        verify_table(store.clone(), name, info.clone()).await?;
        let (mut cursor, mut entries) = (TableCursor::new(store.clone(), &manifest.runs[0], None, None), Vec::new());
        while let Some(CursorBlock { rows, indexes, .. }) = cursor.read_block().await? {
            let get_key = |index| StateKey { keyspace: rows.get_keyspace(index), key: rows.share_key(index) };
            entries.extend(indexes.map(|index| (get_key(index), rows.get_record(index))));
        }
        Ok::<_, TableError>(entries)
    };
    let entries = read_entries(bytes.clone()).await.unwrap();
    assert_eq!((&entries[0].0, &entries[entries.len() - 1].0), (&info.first_key, &info.last_key));
    let reader = TableCache::new(store.clone(), 1 << 20).open_reader(&manifest);
    for (key, record) in &entries {
        assert_eq!(reader.get(key).await.unwrap(), *record);
    }

    // The statistics near the end of the object are never read.
    let tail_start = bytes.len() - 700;
    for offset in (0..tail_start).step_by(101).chain(tail_start..bytes.len()) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << (offset % 8);
        match read_entries(damaged).await {
            Ok(found) => assert!(offset >= tail_start && found == entries, "offset {offset}"),
            Err(error) => assert!(matches!(error, TableError::Damaged(damaged_name, _) if damaged_name == name)),
        }
    }
}

#[tokio::test]
async fn the_disk_cache_starts_no_request_past_the_end_of_a_table() {
    for byte_count in [(4 << 20) - 100, 4 << 20, (4 << 20) + 1, (8 << 20) - 1] {
        let (client, directory) = (create_client(), tempfile::tempdir().unwrap());
        let bytes = write_table(&client, byte_count).await;
        let cache = DiskCache::open(client, directory.path(), 16 << 20).unwrap();
        for start in [0, 1, 5000, byte_count - 1] {
            let result = read_range(&cache, start as u64..byte_count as u64).await;
            assert_eq!(result.map(|read| read == bytes[start..]), Ok(true), "bytes {start} to {byte_count}");
        }
    }
}

#[tokio::test]
async fn an_erasure_deletes_a_cache_file_that_could_not_be_opened() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table-chunks");
    std::fs::write(&path, "a purged value").unwrap();
    // No file can have this size.
    let config = crate::StorageConfig {
        cache_directory: Some(directory.path().into()),
        disk_cache_bytes: u64::MAX,
        ..Default::default()
    };
    let cache = super::create_table_cache(create_client(), &config);
    for generation in [1, 2] {
        cache.get_store().erase_copies(generation).unwrap();
        assert!(!path.exists());
    }
}
