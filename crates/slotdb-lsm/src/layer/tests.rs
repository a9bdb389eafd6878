use std::collections::BTreeMap;

use bytes::Bytes;
use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use slotdb_format::log::{Effect, Entry, StoredValue};
use slotdb_format::model::{KeyRange, Value};
use slotdb_format::time::Timestamp;

use super::*;
use crate::ScanRequest;

const TABLE: KeyspaceId = KeyspaceId(20);

fn create_key(keyspace: KeyspaceId, number: u32) -> StateKey {
    StateKey { keyspace, key: Bytes::copy_from_slice(&number.to_be_bytes()) }
}

fn create_range(start: u32, end: u32) -> KeyRange {
    KeyRange { start: create_key(TABLE, start).key, end: create_key(TABLE, end).key }
}

fn create_record(position: u64) -> Record {
    let value = StoredValue::Live { value: Value::Bytes(position.to_string().into()), expires_at: None };
    Record { version: Position(position), value }
}

/// Each item of `entries` has the keys that one entry writes.
fn create_batch(first_position: u64, entries: impl Iterator<Item = Vec<StateKey>>) -> Batch {
    let create_entry = |(keys, position): (Vec<StateKey>, u64)| {
        let effects = keys.into_iter().map(|key| Effect { key, value: Some(create_record(position).value) });
        Entry { origin: None, effects: effects.collect() }
    };
    let entries: Vec<_> = entries.zip(first_position..).map(create_entry).collect();
    Batch { first_position: Position(first_position), time: Timestamp(0), entries: entries.into() }
}

fn get_record(layer: &Layer, key: &StateKey, position: u64) -> Option<Record> {
    layer
        .get(key, KeyHash::new(key.keyspace, &key.key), Position(position))
        .flatten()
        .map(|record| record.into_inline().unwrap())
}

/// Position `n` writes key `2 * n`.
fn create_large_layer(row_count: u32) -> Layer {
    let layer = Layer::new(Position(0), 0);
    layer.append_batch(&create_batch(1, (1..=row_count).map(|number| vec![create_key(TABLE, 2 * number)])));
    layer
}

proptest! {
    #[test]
    fn every_read_matches_a_list_of_the_writes(
        batches in vec((vec(vec((20..22u64, 0..300u32), 0..4), 1..150), 0..300u32, 0..60u32, 0..100u64), 1..6),
    ) {
        let (layer, mut writes, mut last_position) = (Arc::new(Layer::new(Position(0), 0)), Vec::new(), 0);
        for (entries, start, length, percent) in batches {
            let to_keys = |keys: &Vec<(u64, u32)>| keys.iter().map(|&(id, key)| create_key(KeyspaceId(id), key)).collect();
            let entries: Vec<Vec<StateKey>> = entries.iter().map(to_keys).collect();
            layer.append_batch(&create_batch(last_position + 1, entries.iter().cloned()));
            for keys in entries {
                last_position += 1;
                writes.extend(keys.into_iter().map(|key| (key, last_position)));
            }
            let (range, position) = (create_range(start, start + length), last_position * percent / 99);
            let is_in_range = |key: &StateKey| key.keyspace == TABLE && range.contains_encoded(&key.key);
            let changed_keys: Vec<_> = writes.iter().filter(|(key, version)| *version > position && is_in_range(key)).collect();
            match layer.find_change(TABLE, &range, Position(position), &mut 0).unwrap() {
                Some(key) => prop_assert!(changed_keys.iter().any(|(changed, _)| changed.key == key)),
                None => prop_assert!(changed_keys.is_empty()),
            }
            let visible: BTreeMap<_, _> = writes.iter().filter(|(_, version)| *version <= position).cloned().collect();
            for (key, _) in &writes {
                prop_assert_eq!(get_record(&layer, key, position), visible.get(key).copied().map(create_record));
            }
            let in_range = visible.iter().filter(|(key, _)| is_in_range(key));
            let expected: Vec<_> = in_range.map(|(key, version)| (key.key.clone(), Some(create_record(*version)))).collect();
            let mut request = ScanRequest { keyspace: TABLE, range: range.clone(), is_reverse: false, limit: 1000 };
            let logged = Vec::from_iter(expected.iter().cloned().map(|(key, record)| (key, record.map(Record::into_logged))));
            prop_assert_eq!(layer.scan(&request, Position(position)).unwrap().records, logged);
            let mut records = Vec::new();
            while let Some(slice) = layer.read_block(&request, Position(position), Some(&[])).unwrap() {
                records.extend(slice.indexes.map(|index| (slice.block.share_key(index), slice.block.get_record(index))));
                request.range.start = crate::get_successor(&records.last().unwrap().0);
            }
            prop_assert_eq!(records, expected);
            let mut newest: BTreeMap<_, _> = writes.iter().cloned().collect();
            prop_assert_eq!(layer.get_key_count(), newest.len());
            newest.retain(|_, version| *version > position);
            let batches = layer.list_batches(Position(position));
            let rows = batches.iter().flat_map(|batch| (0..batch.get_row_count()).map(move |index| (batch, index)));
            let newest_rows = rows.filter(|(batch, index)| !batch.is_overwritten(*index));
            let effects = newest_rows.map(|(batch, index)| batch.get_effect(index));
            let mut versions: Vec<_> = effects.map(|(version, effect)| (effect.to_state_key(), version.0)).collect();
            versions.sort();
            prop_assert_eq!(versions, Vec::from_iter(newest));
        }
    }
}

/// The keys and versions in `range` at `position`, in scan order.
fn scan_versions(layer: &Layer, range: KeyRange, is_reverse: bool, position: u64) -> Vec<(Bytes, u64)> {
    let (mut request, mut versions) = (ScanRequest { keyspace: TABLE, range, is_reverse, limit: 1000 }, Vec::new());
    loop {
        let Ok(slice) = layer.read_block(&request, Position(position), Some(&[])) else { continue };
        let Some(slice) = slice else { return versions };
        let get_version = |index| (slice.block.share_key(index), slice.block.get_record(index).unwrap().version.0);
        let rows = Vec::from_iter(slice.indexes.clone().map(get_version));
        versions.extend(if is_reverse { Vec::from_iter(rows.into_iter().rev()) } else { rows });
        let last_key = &versions.last().unwrap().0;
        match (slice.is_last, is_reverse) {
            (true, _) => return versions,
            (false, true) => request.range.end = last_key.clone(),
            (false, false) => request.range.start = crate::get_successor(last_key),
        }
    }
}

proptest! {
    /// The keys differ within, at and after the end of a prefix.
    #[test]
    fn scans_of_an_unsorted_layer_match_a_list_of_the_writes(
        shared_length in 0..9usize,
        steps in vec((vec(vec(0..3u8, 0..4), 1..30), [vec(0..3u8, 0..4), vec(0..3u8, 0..4)], 0..100u64, any::<bool>()), 1..8),
    ) {
        let (layer, mut keys) = (Layer::new(Position(0), 0), Vec::<Bytes>::new());
        let to_key = |suffix: &Vec<u8>| Bytes::from([&vec![7; shared_length][..], suffix].concat());
        for (suffixes, bounds, percent, is_reverse) in steps {
            let entries = suffixes.iter().map(|suffix| vec![StateKey { keyspace: TABLE, key: to_key(suffix) }]);
            layer.append_batch(&create_batch(keys.len() as u64 + 1, entries));
            keys.extend(suffixes.iter().map(to_key));
            let range = KeyRange { start: to_key(&bounds[0]), end: to_key(&bounds[1]) };
            let (position, mut newest) = (keys.len() as u64 * percent / 99, BTreeMap::new());
            newest.extend(keys.iter().cloned().zip(1..=position).filter(|(key, _)| range.contains_encoded(key)));
            let expected = if is_reverse { Vec::from_iter(newest.into_iter().rev()) } else { Vec::from_iter(newest) };
            prop_assert_eq!(scan_versions(&layer, range, is_reverse, position), expected);
        }
    }
}

#[test]
fn a_large_keyspace_is_sorted_only_for_many_scans_or_a_wide_one() {
    for (scan_count, width, is_sorted) in [(50, 1, false), (100, 1, true), (1, 100, true)] {
        let layer = create_large_layer(20_000);
        for number in 1..=scan_count {
            let versions = scan_versions(&layer, create_range(2 * number, 2 * (number + width)), false, 20_000);
            assert_eq!((versions.len(), versions[0].1), (width as usize, number.into()));
        }
        let request = ScanRequest { keyspace: TABLE, range: create_range(0, 1), is_reverse: false, limit: 1 };
        assert_eq!(layer.scan(&request, Position(20_000)).is_ok(), is_sorted, "{scan_count} scans of {width} keys");
    }
}

#[test]
fn keys_with_equal_fingerprints_stay_distinct() {
    let mut memory = EmptyIndex::default();
    memory.extend_to(MIN_INDEX_KEYS, 0);
    let (index, mut seen_keys) = (HashIndex::new(memory, 0), BTreeMap::new());
    let find_collision = |key: StateKey| {
        let other = seen_keys.insert(index.get_fingerprint(KeyHash::new(TABLE, &key.key)), key.clone())?;
        Some([other, key])
    };
    let [first, second] = (0..).map(|number| create_key(TABLE, number)).find_map(find_collision).unwrap();
    let layer = Layer::new(Position(0), 0);
    layer.append_batch(&create_batch(1, [vec![first.clone()]].into_iter()));
    let mut is_present = [false];
    layer.mark_present(&[KeyHash::new(TABLE, &second.key)], &mut is_present);
    assert_eq!((is_present, get_record(&layer, &second, 1)), ([true], None));

    layer.append_batch(&create_batch(2, [&second, &second, &first].into_iter().map(|key| vec![key.clone()])));
    let get_versions =
        |key| [1, 2, 3, 4].map(|position| get_record(&layer, key, position).map_or(0, |record| record.version.0));
    assert_eq!([get_versions(&first), get_versions(&second)], [[1, 1, 1, 4], [0, 2, 3, 3]]);
    assert_eq!(layer.get_key_count(), 2);
}

#[test]
fn a_layer_with_several_indexes_finds_each_key_and_few_others() {
    let row_count = 100_000;
    let layer = create_large_layer(row_count);
    assert_eq!(layer.get_key_count(), row_count as usize);
    let hashes: Vec<_> = (1..=2 * row_count).map(|number| KeyHash::new(TABLE, &number.to_be_bytes())).collect();
    let mut is_present = vec![false; hashes.len()];
    layer.mark_present(&hashes, &mut is_present);
    assert!(is_present.iter().skip(1).step_by(2).all(|is_present| *is_present));
    assert!(is_present.iter().step_by(2).filter(|is_present| **is_present).count() <= 3);
    for number in 1..=row_count {
        assert_eq!(get_record(&layer, &create_key(TABLE, 2 * number), u64::MAX), Some(create_record(number.into())));
    }
}

#[test]
fn a_range_check_of_a_large_unsorted_layer_does_bounded_work() {
    let (layer, mut step_count) = (create_large_layer(200_000), 0);
    let (unwritten, written) = (create_range(399_001, 399_002), create_range(399_001, 399_003));
    assert_eq!(layer.find_change(TABLE, &unwritten, Position(199_000), &mut step_count), Ok(None));
    assert_eq!(layer.find_change(TABLE, &unwritten, Position(0), &mut step_count), Err(Unsorted));
    assert!(step_count < 20_000, "{step_count} steps");
    let request = ScanRequest { keyspace: TABLE, range: written.clone(), is_reverse: false, limit: 1 };
    assert!(layer.scan(&request, Position(200_000)).is_err());

    block_on(layer.sort_keyspace(TABLE));
    step_count = 0;
    assert_eq!(layer.find_change(TABLE, &unwritten, Position(0), &mut step_count), Ok(None));
    let changed_key = layer.find_change(TABLE, &written, Position(0), &mut step_count);
    assert_eq!(changed_key, Ok(Some(create_key(TABLE, 399_002).key)));
    assert!(step_count <= 4, "{step_count} steps");
}

#[test]
fn a_scan_at_an_old_position_crosses_many_leaves_of_later_rows() {
    let (layer, middle) = (Layer::new(Position(0), 0), 10_000);
    let later_keys = (0..2 * middle).map(|number| vec![create_key(TABLE, number)]);
    layer.append_batch(&create_batch(1, [vec![create_key(TABLE, middle)]].into_iter().chain(later_keys)));
    block_on(layer.sort_keyspace(TABLE));
    for is_reverse in [false, true] {
        let read_records = |range| {
            let request = ScanRequest { keyspace: TABLE, range, is_reverse, limit: 10 };
            let slice = layer.read_block(&request, Position(1), None).unwrap()?;
            Some(Vec::from_iter(slice.indexes.map(|index| slice.block.get_record(index))))
        };
        assert_eq!(read_records(create_range(1, 2 * middle)), Some(vec![Some(create_record(1))]));
        for end in (900..1200).chain([middle]) {
            assert_eq!(read_records(create_range(1, end)), None);
        }
    }
}

#[test]
fn a_reader_on_another_thread_sees_every_applied_position() {
    const KEY_COUNT: u64 = 5000;
    const LAST_POSITION: u64 = 100_000;
    let (layer, applied_position) = (Layer::new(Position(0), 0), AtomicU64::new(0));
    let get_key = |position: u64| create_key(TABLE, (position % KEY_COUNT) as u32);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for first in (1..=LAST_POSITION).step_by(100) {
                layer.append_batch(&create_batch(first, (first..first + 100).map(|position| vec![get_key(position)])));
                applied_position.store(first + 99, Release);
            }
        });
        let mut position = 0;
        while position < LAST_POSITION {
            position = applied_position.load(Acquire);
            // The oldest versions are those that the appending thread is overwriting.
            for version in (position.saturating_sub(KEY_COUNT) + 1..=position).take(300) {
                assert_eq!(get_record(&layer, &get_key(version), position), Some(create_record(version)));
            }
        }
    });
}

#[test]
fn a_small_value_retains_its_batch_only_on_request() {
    let layer = Layer::new(Position(0), 0);
    let batch = create_batch(1, (0..100).map(|number| vec![create_key(TABLE, number)]));
    layer.append_batch(&batch);
    let record = get_record(&layer, &create_key(TABLE, 7), 100);
    let key = create_key(TABLE, 7);
    let shared = layer.get_shared(&key, KeyHash::new(TABLE, &key.key), Position(100)).flatten();
    let buffer = batch.entries.get_buffer().clone();
    drop((layer, batch));
    assert!(shared == record.clone().map(Record::into_logged) && !buffer.is_unique());
    drop(shared);
    assert!(record.is_some() && buffer.is_unique());
}

#[test]
fn no_batch_initializes_a_large_index_and_a_steady_layer_has_one() {
    let count_slots = |layer: &Layer| {
        let key_counts = layer.key_counts.lock();
        key_counts.capacity + key_counts.next_index.get_capacity()
    };
    let (mut layer, mut position) = (Layer::new(Position(0), 0), Position(0));
    for max_index_count in [10, 2, 1] {
        for first_number in (0..300_000u32).step_by(1000) {
            let create_key =
                |number: u32| StateKey { keyspace: KeyspaceId(16), key: number.to_be_bytes().to_vec().into() };
            let effects =
                (first_number..first_number + 1000).map(|number| Effect { key: create_key(number), value: None });
            let (entries, previous_count) =
                ([Entry { origin: None, effects: effects.collect() }].into(), count_slots(&layer));
            position = position.next();
            layer.append_batch(&Batch { first_position: position, time: Timestamp(0), entries });
            let added_count = count_slots(&layer) - previous_count;
            assert!(
                added_count < 2 * MAX_IMMEDIATE_INDEX_KEYS,
                "one batch initialized the slots of {added_count} keys"
            );
        }
        assert!(layer.indexes.count() <= max_index_count, "the layer has {} indexes", layer.indexes.count());
        layer = layer.create_successor(position);
    }
}
