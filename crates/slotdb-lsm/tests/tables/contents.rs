//! Every way to read a table agrees with a map, and damage is an error that names the object.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_format::block::{Record, RowBlock};
use slotdb_format::ids::Position;
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{KeyRange, Value};
use slotdb_format::time::Timestamp;
use slotdb_lsm::table::{CacheConfig, ReadPriority, TableBuilder, TableCursor, TableError, verify_table};
use slotdb_lsm::{BaseReader, HeaderReader, ScanRequest, Scanner};

use crate::fixture::{Entries, LoggingStore, create_key, draw_bytes, draw_rows, read_cursor, scan_all};

fn draw_key(random: &mut StdRng) -> StateKey {
    let keyspace = [0, 1, 2, 1 << 32, u64::MAX][random.random_range(0..5)];
    create_key(keyspace, random.random_range(0..1500))
}

fn draw_entries(random: &mut StdRng, entry_count: usize) -> Entries {
    let mut entries = Entries::new();
    for _ in 0..entry_count {
        let key = draw_key(random);
        let length = match random.random_range(0..1000) {
            0 => 3 << 20,
            1..5 => 300_000,
            5..500 if key.keyspace.0 == 1 => random.random_range(4090..4100),
            _ => random.random_range(0..300),
        };
        let bytes = draw_bytes(random, length);
        let value = match random.random_range(0..10) {
            0 => StoredValue::Tombstone,
            1..5 => StoredValue::Live { value: Value::Json(bytes), expires_at: Some(Timestamp(random.random())) },
            _ => StoredValue::Live { value: Value::Bytes(bytes), expires_at: None },
        };
        entries.insert(key, random.random_bool(0.8).then(|| Record { version: Position(random.random()), value }));
    }
    entries
}

fn assert_reads_match(reader: &dyn BaseReader, entries: &Entries, random: &mut StdRng) {
    let keys: Vec<_> = (0..600).map(|_| draw_key(random)).collect();
    for key in &keys {
        let expected = entries.get(key).cloned().flatten();
        let expected_header = expected.as_ref().map(Record::get_header);
        assert!(reader.get_cached_header(key).is_none_or(|header| header == expected_header), "{key:?}");
        assert_eq!(block_on(reader.get_header(key, ReadPriority::Bulk)).unwrap(), expected_header, "{key:?}");
        assert!(reader.get_cached(key).is_none_or(|record| record == expected), "{key:?}");
        assert!(block_on(reader.get(key)).unwrap() == expected, "{key:?}");
    }
    let probes: Vec<_> = keys.iter().map(|key| (key.keyspace, &key.key[..])).collect();
    for (key, may_exist) in keys.iter().zip(reader.probe_keys(&probes)) {
        assert!(may_exist || !entries.contains_key(key), "{key:?}");
    }
    for _ in 0..60 {
        let start = draw_key(random);
        let end = create_key(start.keyspace.0, random.random_range(0..1500));
        let range = if random.random_bool(0.2) { KeyRange::all() } else { KeyRange { start: start.key, end: end.key } };
        let limit = [3, 200, 10_000][random.random_range(0..3)];
        let request = ScanRequest { keyspace: start.keyspace, range, is_reverse: random.random(), limit };
        let is_selected = |key: &StateKey| {
            key.keyspace == request.keyspace && (&request.range.start..&request.range.end).contains(&&key.key)
        };
        let selected = entries.iter().filter(|(key, _)| is_selected(key));
        let mut expected: Vec<_> =
            selected.filter_map(|(key, record)| Some((key.key.clone(), record.clone()?))).collect();
        if request.is_reverse {
            expected.reverse();
        }
        let (mut headers, header_reader) = (Vec::new(), HeaderReader(reader));
        let visit = |block: &RowBlock, index| {
            headers.extend(block.get_header(index).map(|header| (block.share_key(index), header)));
            ControlFlow::Continue(())
        };
        block_on(Scanner::new(&[], Position(0), &header_reader, &request).visit_entries(visit)).unwrap();
        assert!(headers.into_iter().eq(expected.iter().map(|(key, record)| (key.clone(), record.get_header()))));
        assert!(scan_all(reader, request.clone()) == expected, "{request:?}");
    }
}

#[test]
fn reads_return_the_newest_entry_with_any_cache_size() {
    let (store, mut random) = (Arc::new(LoggingStore::default()), StdRng::seed_from_u64(1));
    let (mut runs, mut entries) = (Vec::new(), Entries::new());
    for (entry_count, table_bytes) in [(6000, u64::MAX), (3000, 100_000), (1, 1), (300, 1), (1500, 1 << 20)] {
        let changes = draw_entries(&mut random, entry_count);
        runs.insert(0, store.write_run(&changes, table_bytes));
        entries.extend(changes);
    }
    for (cache_bytes, resident_metadata_bytes) in
        [(0, 1 << 30), (2 << 20, 1 << 30), (1 << 30, 1 << 30), (0, 0), (2 << 20, 10_000)]
    {
        let config = CacheConfig { resident_metadata_bytes, ..CacheConfig::new(cache_bytes) };
        let (_, reader) = store.open_configured_reader(&runs, config);
        assert_reads_match(&*reader, &entries, &mut random);
        block_on(reader.warm_caches(&[])).unwrap();
        assert_reads_match(&*reader, &entries, &mut random);
    }
}

#[test]
fn a_cursor_returns_its_range_and_its_blocks_rebuild_it() {
    let (store, mut random) = (Arc::new(LoggingStore::default()), StdRng::seed_from_u64(2));
    let entries = draw_entries(&mut random, 6000);
    let run = store.write_run(&entries, 5 << 20);
    for _ in 0..30 {
        let [start, end] = [(); 2].map(|()| random.random_bool(0.7).then(|| draw_key(&mut random)));
        let is_selected = |key: &StateKey| {
            start.as_ref().is_none_or(|start| start <= key) && end.as_ref().is_none_or(|end| key < end)
        };
        let expected: Vec<_> = entries.clone().into_iter().filter(|(key, _)| is_selected(key)).collect();
        let open_cursor = || TableCursor::new(store.clone(), &run, start.clone(), end.clone());
        assert!(read_cursor(open_cursor()) == expected, "{start:?} to {end:?}");

        let (mut cursor, mut builder) = (open_cursor(), TableBuilder::new());
        while let Some(block) = block_on(cursor.read_block()).unwrap() {
            builder.append_block(&block);
        }
        if !builder.is_empty() {
            let (name, info) = store.write_table(builder);
            assert_eq!(block_on(verify_table(store.clone(), name, info.clone())), Ok(expected.len() as u64));
            let records = || expected.iter().filter_map(|(_, record)| record.as_ref());
            let expiries = || records().filter_map(|record| record.value.get_expiry());
            assert_eq!(info.removal_count as usize, expected.len() - records().count());
            assert_eq!(info.expiring_count as usize, expiries().count());
            assert_eq!((info.earliest_expiry, info.latest_expiry), (expiries().min(), expiries().max()));
            assert_eq!(Some(info.lowest_version), records().map(|record| record.version).min());
            assert_eq!(Some(info.highest_version), records().map(|record| record.version).max());
            assert_eq!((&info.first_key, &info.last_key), (&expected[0].0, &expected[expected.len() - 1].0));
            assert!(read_cursor(TableCursor::new(store.clone(), &[(name, info)], None, None)) == expected);
        }
    }
}

#[test]
fn damage_to_any_byte_is_an_error_that_names_the_table_and_is_not_cached() {
    let (store, mut random) = (Arc::new(LoggingStore::default()), StdRng::seed_from_u64(3));
    let mut entries = draw_rows(&mut random, 5, 0..100);
    entries.extend(draw_rows(&mut random, 1, 4100..4101));
    let runs = [store.write_run(&entries, u64::MAX)];
    let ((name, info), (key, expected)) = (&runs[0][0], entries.first_key_value().unwrap());
    let bytes = store.tables.objects.lock()[name].clone();
    for offset in 0..bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[offset] ^= 1 << (offset % 8);
        store.tables.objects.lock().insert(*name, damaged.into());
        let result = block_on(verify_table(store.clone(), *name, info.clone()));
        assert!(
            matches!(result, Err(TableError::Damaged(damaged_name, _)) if damaged_name == *name),
            "offset {offset}"
        );
        let reader = store.open_reader(&runs, 1 << 20);
        assert!(block_on(reader.get(key)).unwrap_err().0.contains(&name.to_string()), "offset {offset}");
        store.tables.objects.lock().insert(*name, bytes.clone());
        assert!(block_on(reader.get(key)).unwrap() == *expected);
    }
    store.tables.objects.lock().clear();
    let error = block_on(store.open_reader(&runs, 1 << 20).get(key)).unwrap_err();
    assert!(error.0.contains(&format!("{name} is missing")), "{error}");
}
