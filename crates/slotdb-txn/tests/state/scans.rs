//! Scans of tables that span many leaves, layers and blocks, at current and past positions.

use std::collections::BTreeMap;

use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use slotdb_format::model::*;

use crate::harness::*;

const KEY_COUNT: u32 = 700;

/// Odd keys share a prefix that is longer than those that blocks and leaves compare first.
fn create_key(number: u32) -> Key {
    if number.is_multiple_of(2) { number.into() } else { ("a prefix of more than twenty-three bytes", number).into() }
}

/// A value size, or `None` for a deletion. A few large values make a leaf too large to cache.
fn generate_write() -> impl Strategy<Value = (u32, Option<usize>)> {
    (0..KEY_COUNT, prop_oneof![30 => Just(Some(8)), 2 => Just(Some(30_000)), 12 => Just(None)])
}

/// Scattered writes, or the deletion of consecutive keys, which fills whole leaves with removals.
fn generate_writes() -> impl Strategy<Value = Vec<(u32, Option<usize>)>> {
    let delete_keys = |(first, key_count)| (first..first + key_count).map(|number| (number, None)).collect();
    prop_oneof![2 => vec(generate_write(), 1..400), 1 => (0..KEY_COUNT, 1..KEY_COUNT).prop_map(delete_keys)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn every_snapshot_scans_as_a_sorted_map_does(
        steps in vec((generate_writes(), 0..8), 2..10),
        scans in vec((0..KEY_COUNT, 0..KEY_COUNT, any::<bool>(), prop_oneof![Just(7), Just(64), Just(1000)]), 4),
    ) {
        let (mut database, mut rows, mut snapshots) = (TestDatabase::new(), BTreeMap::new(), Vec::new());
        for (step_index, (writes, action)) in steps.into_iter().enumerate() {
            let mutations = BTreeMap::from_iter(writes).into_iter().map(|(number, size)| {
                let (key, value) = (create_key(number), size.map(|size| Value::from(vec![step_index as u8; size])));
                rows.insert(key.clone(), value.clone());
                mutate_seat(key, value.map_or(MutationKind::Delete, |value| MutationKind::Put { value, ttl_ms: None }))
            });
            database.commit(write_rows(mutations));
            match action {
                0 => database.seal_layers(true),
                1 => database.flush_to_checkpoint(),
                _ => {}
            }
            snapshots.push((database.state.get_snapshot(), rows.clone()));
            // Scanning after each step caches blocks that the next step must invalidate.
            for (snapshot, rows) in snapshots.iter().rev().take(3) {
                for &(start, end, is_reverse, limit) in &scans {
                    let (start, end) = (create_key(start), create_key(end));
                    let range = KeyRange::between(Ord::min(&start, &end), Ord::max(&start, &end));
                    let in_range = rows.iter().filter(|(key, _)| range.contains(key));
                    let mut expected: Vec<_> = in_range.filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect();
                    if is_reverse {
                        expected.reverse();
                    }
                    let query = Query::Scan { table: "seats".into(), index: None, range, is_reverse, limit, selection: None };
                    let found = scan_all_pages(snapshot, query.clone(), &[]).unwrap();
                    prop_assert!(found.into_iter().map(|row| (row.key, row.value)).eq(expected), "{query:?}");
                }
            }
        }
    }
}

#[test]
fn head_of_a_backlog_takes_one_page_while_each_removal_hides_an_older_row() {
    let mut database = TestDatabase::new();
    for first_key in (0..151_000).step_by(1000) {
        database.commit(write_rows((first_key..first_key + 1000).map(|key| put_seat(key, "1"))));
    }
    database.seal_layers(true);
    for first_key in (0..150_000).step_by(1000) {
        database.commit(write_rows((first_key..first_key + 1000).map(|key| mutate_seat(key, MutationKind::Delete))));
    }
    let query = Query::Scan {
        table: "seats".into(),
        index: None,
        range: KeyRange::all(),
        is_reverse: false,
        limit: 1,
        selection: None,
    };
    let Ok(QueryResult::Page { rows, .. }) = database.execute_query(&query) else { panic!("expected a page") };
    assert_eq!(rows.into_iter().map(|row| row.key).collect::<Vec<_>>(), [150_000.into()]);
}

#[test]
fn index_scan_of_uncached_rows_keeps_their_order_in_large_groups() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "n", false));
    for first_key in [0, 500, 1000] {
        let keys = first_key..first_key + 500;
        database.commit(write_rows(keys.map(|key| put_seat(key, &format!(r#"{{"n":{}}}"#, -key)))));
    }
    database.flush_to_checkpoint();
    let query = Query::Scan {
        table: "seats".into(),
        index: Some("n".into()),
        range: KeyRange::all(),
        is_reverse: false,
        limit: 10_000,
        selection: None,
    };
    let rows = scan_all_pages(&database.state.get_snapshot(), query, &[]).unwrap();
    let expected = (0..1500).rev().map(|key| (Key::from(key), create_json(&format!(r#"{{"n":{}}}"#, -key))));
    assert!(rows.into_iter().map(|row| (row.key, row.value)).eq(expected));
}

#[test]
fn either_end_of_a_queue_takes_one_page_while_its_removals_are_in_memory() {
    let mut database = TestDatabase::new();
    let delete_seat = |key| mutate_seat(key, MutationKind::Delete);
    // The removals of these rows hide them in the checkpoint, and that of the head is after the older snapshot.
    database.commit(write_rows((-110_000..110_000).step_by(777).map(|key| put_seat(key, "1"))));
    database.flush_to_checkpoint();
    for first_key in (-110_000..110_000).step_by(1000) {
        database.commit(write_rows((first_key..first_key + 1000).map(|key| put_seat(key, "1"))));
        database
            .commit(write_rows((first_key..first_key + 1000).filter(|key| ![0, 500].contains(key)).map(delete_seat)));
        if first_key % 50_000 == 0 {
            database.seal_layers(true);
        }
    }
    let older_snapshot = database.state.get_snapshot();
    database.commit(write_rows([delete_seat(0)]));
    let snapshot = database.state.get_snapshot();
    for (snapshot, is_reverse, expected) in
        [(&snapshot, false, 500), (&snapshot, true, 500), (&older_snapshot, false, 0)]
    {
        let query = Query::Scan {
            table: "seats".into(),
            index: None,
            range: KeyRange::all(),
            is_reverse,
            limit: 1,
            selection: None,
        };
        let result = block_on(snapshot.execute_query(&query, &[])).unwrap().result;
        let QueryResult::Page { rows, .. } = result else { panic!("expected a page") };
        assert_eq!(rows.into_iter().map(|row| row.key).collect::<Vec<_>>(), [expected.into()]);
    }
}
