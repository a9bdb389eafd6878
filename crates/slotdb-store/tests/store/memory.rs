//! Caches yield to a node's other memory, and jobs wait for it.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotdb_format::ids::{NodeId, Position};
use slotdb_format::segment::SegmentName;
use slotdb_format::time::Timestamp;
use slotdb_lsm::ReservationKind;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::{CheckpointService, StorageConfig};
use slotdb_test_database::{RETENTION, TestDatabase, create_checkpointer};

async fn wait_until(is_done: impl Fn() -> bool) {
    let poll_condition = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_condition).await.expect("the condition holds within 60 s");
}

#[tokio::test]
async fn caches_shrink_while_the_state_is_large() {
    let database = TestDatabase::create().await;
    let config = StorageConfig { cache_bytes: 16 << 20, ..StorageConfig::default() };
    let (service, _) = CheckpointService::open(database.client.clone(), config, drop).await.unwrap();
    let (tables, segments) = (service.get_table_cache(), service.get_segment_fetcher());
    for number in 0..8 {
        segments.insert_segment(SegmentName::new(Timestamp(1), NodeId(1), number), vec![0; 1 << 20].into());
    }
    let get_sizes = || (tables.get_capacities().part_bytes >> 20, segments.get_cached_bytes() >> 20);
    assert_eq!(get_sizes(), (14, 8));
    service.record_state_bytes(3 << 30);
    wait_until(|| get_sizes() == (1, 1)).await;
    service.record_state_bytes(0);
    wait_until(|| get_sizes() == (14, 1)).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_process_above_its_limit_releases_freed_memory() {
    static RELEASE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let database = TestDatabase::create().await;
    let release_freed_memory = Some((|| _ = RELEASE_COUNT.fetch_add(1, Relaxed)) as fn());
    for (machine_memory_bytes, is_released) in [(4 << 30, false), (1 << 20, true)] {
        let config = StorageConfig { machine_memory_bytes, release_freed_memory, ..StorageConfig::default() };
        CheckpointService::open(database.client.clone(), config, drop).await.unwrap();
        assert_eq!(RELEASE_COUNT.load(Relaxed) > 0, is_released);
    }
}

#[tokio::test]
async fn without_free_memory_a_checkpoint_waits_only_for_its_own_kinds_of_reservation() {
    let mut database = TestDatabase::create().await;
    let config = TreeConfig { table_bytes: 300, block_bytes: 100, merge_width: 3, ..TreeConfig::default() };
    database.checkpointer = create_checkpointer(&database.client, config, RETENTION);
    let memory = database.checkpointer.engine.get_run_writer().get_job_memory().clone();
    memory.set_limit(0);
    for (kind, count) in [(ReservationKind::Flush, 1), (ReservationKind::Output, 4)] {
        let reserve = |_| memory.clone().reserve_bytes(kind, Position(0), 1);
        let reservations = futures::future::join_all((0..count).map(reserve)).await;
        let release = async {
            wait_until(|| memory.has_waiters()).await;
            drop(reservations);
        };
        database.write_batches(4).await;
        tokio::join!(database.publish_and_collect(), release);
    }
    let merge_reservation = memory.clone().reserve_bytes(ReservationKind::Merge, Position(0), 1).await;
    for _ in 0..8 {
        database.write_batches(4).await;
        let client = database.client.clone();
        let publication = database.publish_through(&client).await.unwrap().unwrap();
        database.checkpointer.start_background_work(&client, &publication.record).await.unwrap();
    }
    wait_until(|| memory.has_waiters()).await;
    drop(merge_reservation);
    database.checkpointer.engine.wait_for_compactions().await;
    database.assert_recoverable().await;
    assert_eq!(memory.get_reserved_bytes(), 0);
}
