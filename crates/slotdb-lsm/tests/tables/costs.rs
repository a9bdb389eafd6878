//! How many requests and bytes each kind of read takes from the store.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::FutureExt;
use futures::executor::block_on;
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_format::ids::Position;
use slotdb_lsm::table::{Manifest, ReadPriority, TableCache};
use slotdb_lsm::{BaseReader, HeaderReader, ScanRequest, Scanner, scan_records};

use crate::fixture::{LoggingStore, create_key, create_request, draw_rows, scan_all};

fn create_store() -> (Arc<LoggingStore>, StdRng) {
    (Arc::default(), StdRng::seed_from_u64(1))
}

#[test]
fn an_uncached_row_takes_one_small_read_and_an_absent_key_none() {
    let (store, mut random) = create_store();
    let runs =
        [300, 3000, 30_000].map(|row_count| store.write_run(&draw_rows(&mut random, row_count, 300..1500), 4 << 20));
    let reader = store.open_reader(&runs, 2 << 20);
    block_on(reader.warm_caches(&[])).unwrap();
    store.take_read_totals();
    for _ in 0..2000 {
        let key = create_key(1, 2 * random.random_range(1..=30_000));
        let is_cached = reader.get_cached(&key).is_some();
        assert!(block_on(reader.get(&key)).unwrap().is_some());
        let (read_count, byte_count) = store.take_read_totals();
        assert!(
            read_count == usize::from(!is_cached) && byte_count < 18 << 10,
            "{read_count} reads of {byte_count} bytes"
        );
    }
    let absent_keys: Vec<_> = (0..30_000).map(|index| create_key(1, 2 * index + 1)).collect();
    let probes: Vec<_> = absent_keys.iter().map(|key| (key.keyspace, &key.key[..])).collect();
    assert!(reader.probe_keys(&probes).into_iter().filter(|may_exist| *may_exist).count() < 6);
    assert!(absent_keys.iter().filter(|key| reader.get_cached(key) != Some(None)).count() < 6);
}

#[test]
fn concurrent_misses_share_their_reads() {
    let (store, mut random) = create_store();
    let reader = store.open_reader(&[store.write_run(&draw_rows(&mut random, 10, 10_000..10_001), u64::MAX)], 16 << 20);
    let key = create_key(1, 4);
    block_on(try_join_all((0..50).map(|_| reader.get(&key)))).unwrap();
    // The metadata, the block and the value.
    assert_eq!(store.take_read_totals().0, 3);

    let reader = store.open_reader(&[store.write_run(&draw_rows(&mut random, 1000, 300..301), u64::MAX)], 16 << 20);
    let request = create_request(500..900, 200);
    block_on(try_join_all((0..50).map(|_| scan_records(&*reader, &request)))).unwrap();
    assert_eq!(store.take_read_totals().0, 2);
}

#[test]
fn bulk_reads_share_a_request_for_which_no_interactive_read_waits() {
    let (store, mut random) = create_store();
    let reader = store.open_reader(&[store.write_run(&draw_rows(&mut random, 10, 100..101), u64::MAX)], 16 << 20);
    block_on(reader.load_metadata()).unwrap();
    store.take_read_totals();
    let key = create_key(1, 4);
    let closed_gate = store.bulk_gate.try_lock().unwrap();
    let mut bulk_reads: Vec<_> = (0..50).map(|_| reader.get_with_priority(&key, ReadPriority::Bulk)).collect();
    assert!(bulk_reads.iter_mut().all(|read| read.now_or_never().is_none()));
    let mut read = reader.get(&key);
    assert!((0..2).any(|_| (&mut read).now_or_never().is_some()));
    drop(closed_gate);
    block_on(try_join_all(bulk_reads)).unwrap();
    assert_eq!(store.take_read_totals().0, 2);
}

#[test]
fn headers_are_read_without_large_values() {
    let (store, mut random) = create_store();
    let runs = [store.write_run(&draw_rows(&mut random, 1000, 20_000..20_001), u64::MAX)];
    let reader = store.open_reader(&runs, 16 << 20);
    let header = block_on(reader.get_header(&create_key(1, 10), ReadPriority::Interactive)).unwrap().unwrap();
    assert_eq!((header.version, header.value_bytes), (Position(5), Some(20_000)));
    assert_eq!(reader.get_cached(&create_key(1, 10)), None);

    let (mut entry_count, request) = (0, create_request(0..10_000, 10_000));
    let count_entry = |_: &_, _| {
        entry_count += 1;
        ControlFlow::Continue(())
    };
    block_on(Scanner::new(&[], Position(0), &HeaderReader(&*reader), &request).visit_entries(count_entry)).unwrap();
    let (_, byte_count) = store.take_read_totals();
    assert!(entry_count == 1000 && byte_count < 50_000, "{entry_count} entries in {byte_count} bytes");

    assert_eq!(block_on(scan_records(&*reader, &create_request(0..10_000, 2))).unwrap().records.len(), 2);
    assert!(matches!(store.take_read_totals(), (1, 40_000..41_000)));
}

#[test]
fn a_long_scan_reads_each_byte_about_once_in_large_requests_and_keeps_hot_rows_cached() {
    for (row_count, value_bytes, is_reverse) in
        [(40_000, 1000, false), (40_000, 1000, true), (2000, 20_000, false), (2000, 20_000, true)]
    {
        let (store, mut random) = create_store();
        let runs = [store.write_run(&draw_rows(&mut random, row_count, value_bytes..value_bytes + 1), 24 << 20)];
        let (reader, hot_request) = (store.open_reader(&runs, 8 << 20), create_request(1000..1100, 100));
        (0..3).for_each(|_| assert_eq!(scan_all(&*reader, hot_request.clone()).len(), 50));
        store.take_read_totals();

        let request = ScanRequest { is_reverse, ..create_request(0..100_000, 1000) };
        assert_eq!(scan_all(&*reader, request).len(), row_count as usize);
        let (read_count, byte_count) = store.take_read_totals();
        assert!(read_count < 70 && byte_count < 50_000_000, "{read_count} reads of {byte_count} bytes");
        scan_all(&*reader, hot_request);
        assert_eq!(store.take_read_totals(), (0, 0), "values of {value_bytes} bytes");
    }
}

#[test]
fn hot_rows_stay_cached_when_they_move_to_new_tables_and_others_are_not_loaded() {
    for (row_count, value_bytes) in [(40_000, 500), (2000, 10_000)] {
        let (store, mut random) = create_store();
        let rows = draw_rows(&mut random, row_count, value_bytes..value_bytes + 1);
        let cache = TableCache::new(store.clone(), 16 << 20);
        let open_new_reader = || cache.open_reader(&Manifest { runs: vec![store.write_run(&rows, 3 << 20)] });
        let (hot_request, hot_key) = (create_request(1000..1100, 100), create_key(1, 3000));
        let read_hot_rows = |reader: &dyn BaseReader| {
            assert_eq!(scan_all(reader, hot_request.clone()).len(), 50);
            (0..3).for_each(|_| assert!(block_on(reader.get(&hot_key)).unwrap().is_some()));
        };
        let mut reader = open_new_reader();
        read_hot_rows(&*reader);
        for _ in 0..3 {
            for _ in 0..30 {
                block_on(reader.get(&create_key(1, 2 * random.random_range(1..=row_count)))).unwrap();
            }
            let new_reader = open_new_reader();
            store.take_read_totals();
            block_on(new_reader.warm_caches(&[])).unwrap();
            assert!(store.take_read_totals().1 < 1 << 20);
            reader = new_reader;
            read_hot_rows(&*reader);
            assert_eq!(store.take_read_totals(), (0, 0), "values of {value_bytes} bytes");
        }
    }
}
