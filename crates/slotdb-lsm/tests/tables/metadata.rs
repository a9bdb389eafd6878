//! Filters and indexes stay within their limit, and are loaded where reads need them.

use std::sync::Arc;

use futures::FutureExt;
use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_format::ids::KeyspaceId;
use slotdb_lsm::BaseReader;
use slotdb_lsm::table::{CacheConfig, CacheSizes, Manifest, ReadPriority};

use crate::fixture::{LoggingStore, Run, create_key, create_request, draw_rows, scan_all};

const ROW_COUNT: u32 = 400_000;
/// The filters of `ROW_COUNT` rows take about 1 MB.
const SMALL_CONFIG: CacheConfig =
    CacheConfig { resident_metadata_bytes: 100_000, filter_capacity_bytes: 100_000, ..CacheConfig::new(100_000) };

fn create_run() -> (Arc<LoggingStore>, Run, StdRng) {
    let (store, mut random) = (Arc::<LoggingStore>::default(), StdRng::seed_from_u64(1));
    let run = store.write_run(&draw_rows(&mut random, ROW_COUNT, 8..9), 500_000);
    (store, run, random)
}

#[test]
fn memory_stays_within_the_limits_and_is_freed_with_the_tables() {
    let (store, run, mut random) = create_run();
    let (cache, reader) = store.open_configured_reader(&[run], SMALL_CONFIG);
    block_on(reader.warm_caches(&[])).unwrap();
    assert!(reader.is_warm() && store.take_read_totals().1 <= 200_000);
    for _ in 0..2000 {
        let index = random.random_range(1..=2 * ROW_COUNT);
        assert_eq!(block_on(reader.get(&create_key(1, index))).unwrap().is_some(), index % 2 == 0);
        assert!((50_000..=300_000).contains(&cache.get_memory_bytes()), "{} bytes", cache.get_memory_bytes());
    }
    drop(reader);
    assert_eq!(cache.get_memory_bytes(), 0);
}

#[test]
fn past_the_limit_a_filter_is_loaded_only_for_lookups_of_absent_keys() {
    let (store, run, _) = create_run();
    let (_, reader) = store.open_configured_reader(&[run], SMALL_CONFIG);
    block_on(reader.warm_caches(&[KeyspaceId(1)])).unwrap();
    assert_eq!(store.take_read_totals(), (0, 0));
    let absent_key = create_key(1, 1001);
    let may_exist = || reader.probe_keys(&[(absent_key.keyspace, &absent_key.key)])[0];
    scan_all(&*reader, create_request(0..10_000, 100));
    (1..5000).for_each(|index| assert!(block_on(reader.get(&create_key(1, 2 * index))).unwrap().is_some()));
    assert!(may_exist() && !reader.find_in_filters(&[(absent_key.keyspace, &absent_key.key)])[0]);
    (0..3).for_each(|_| assert_eq!(block_on(reader.get(&absent_key)), Ok(None)));
    assert!(!may_exist());
}

#[test]
fn past_the_limit_hot_rows_stay_cached_when_they_move_to_new_tables() {
    let (store, run, mut random) = create_run();
    let (cache, reader) = store.open_configured_reader(&[run], CacheConfig { capacity_bytes: 1 << 20, ..SMALL_CONFIG });
    let hot_request = create_request(700_000..700_100, 100);
    scan_all(&*reader, hot_request.clone());
    let new_run = store.write_run(&draw_rows(&mut random, ROW_COUNT, 8..9), 500_000);
    let new_reader = cache.open_reader(&Manifest { runs: vec![new_run] });
    block_on(new_reader.warm_caches(&[])).unwrap();
    store.take_read_totals();
    assert_eq!((scan_all(&*new_reader, hot_request).len(), store.take_read_totals()), (50, (0, 0)));
}

#[test]
fn a_small_write_loads_its_filter_and_index_while_bulk_reads_wait() {
    let (store, run, _) = create_run();
    let _bulk_gate = block_on(store.bulk_gate.lock());
    for config in [SMALL_CONFIG, CacheConfig::new(1 << 20)] {
        let (_, reader) = store.open_configured_reader(std::slice::from_ref(&run), config);
        let key = create_key(1, 1000);
        let mut read = reader.get_header(&key, ReadPriority::SmallWrite);
        assert!((0..10).find_map(|_| (&mut read).now_or_never()).is_some_and(|result| result.unwrap().is_some()));
    }
}

#[test]
fn blocks_evict_no_filter_and_a_lower_capacity_evicts_both() {
    let (store, run, mut random) = create_run();
    let config = CacheConfig { filter_capacity_bytes: 1 << 20, ..SMALL_CONFIG };
    let (cache, reader) = store.open_configured_reader(&[run], config);
    block_on(reader.warm_caches(&[])).unwrap();
    let mut count_reads = |parity: u32| {
        store.take_read_totals();
        for _ in 0..200 {
            let key = create_key(1, 2 * random.random_range(1..ROW_COUNT) + parity);
            (0..2).for_each(|_| assert_eq!(block_on(reader.get(&key)).unwrap().is_some(), parity == 0));
        }
        store.take_read_totals().0
    };
    assert!(count_reads(0) > 100);
    assert_eq!(count_reads(1), 0, "each filter is still in memory");
    cache.set_capacities(CacheSizes::default());
    assert_eq!([cache.get_used_sizes(), cache.get_capacities()], [CacheSizes::default(); 2]);
    assert!(count_reads(1) > 0);
}

#[test]
#[should_panic(expected = "lookups of absent keys have read the store")]
fn known_issue_new_keys_need_reads_once_the_filters_exceed_the_memory() {
    let (store, run, mut random) = create_run();
    let (_, reader) = store.open_configured_reader(&[run], SMALL_CONFIG);
    block_on(reader.warm_caches(&[])).unwrap();
    store.take_read_totals();
    for _ in 0..200 {
        assert_eq!(block_on(reader.get(&create_key(1, 2 * random.random_range(1..ROW_COUNT) + 1))), Ok(None));
    }
    assert!(store.take_read_totals().0 < 10, "lookups of absent keys have read the store");
}
