//! Repeated scans, which the page cache answers.

use std::collections::BTreeMap;

use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use slotdb_format::model::*;
use slotdb_txn::Snapshot;

use crate::harness::*;

const KEY_COUNT: u32 = 120;

/// A key's number, and its value's size with a time to live, or `None` for a deletion.
type Write = (u32, Option<(usize, Option<u64>)>);
/// Its writes, and what follows them.
type Step = (Vec<Write>, u8);
/// The numbers of both bounds, whether it is reversed, and its limit.
type ScanShape = (u32, u32, bool, u32);

fn generate_case() -> impl Strategy<Value = (Vec<Step>, Vec<ScanShape>)> {
    let value = (0..40usize, proptest::option::weighted(0.3, 1..60u64));
    let steps = vec((vec((0..KEY_COUNT, proptest::option::weighted(0.7, value)), 1..8), 0..12u8), 60);
    (steps, vec((0..KEY_COUNT, 0..KEY_COUNT, any::<bool>(), prop_oneof![Just(1), Just(8), Just(20), Just(500)]), 4))
}

fn create_query((start, end, is_reverse, limit): ScanShape) -> Query {
    let range = KeyRange::between(start.min(end), start.max(end));
    Query::Scan { table: "seats".into(), index: None, range, is_reverse, limit, selection: None }
}

/// Compares the first page, and all pages, with gets of every key.
fn check_scan(snapshot: &Snapshot, shape: ScanShape) {
    let (start, end, is_reverse, limit) = shape;
    let keys = Vec::from_iter((start.min(end)..start.max(end)).map(|number| ("seats".into(), number.into())));
    let result = block_on(snapshot.execute_query(&Query::Get { keys }, &[])).unwrap().result;
    let QueryResult::Rows(rows) = result else { panic!("unexpected result {result:?}") };
    let mut expected = Vec::from_iter(rows.into_iter().flatten());
    if is_reverse {
        expected.reverse();
    }
    let page = block_on(snapshot.execute_scan(&create_query(shape), &[], &mut |_| true)).unwrap();
    let first_rows = &expected[..expected.len().min(limit as usize)];
    let first_expiry = first_rows.iter().filter_map(|row| row.expires_at).min();
    assert_eq!(page.visible_until.0, first_expiry.map_or(u64::MAX, |time| time.0));
    assert_eq!(page.into_rows().0, first_rows);
    assert_eq!(scan_all_pages(snapshot, create_query(shape), &[]).unwrap(), expected);
}

fn run_case((steps, shapes): (Vec<Step>, Vec<ScanShape>), min_separated_bytes: Option<usize>) {
    let mut database = TestDatabase::new();
    database.min_separated_bytes = min_separated_bytes;
    for (step_index, (writes, action)) in steps.into_iter().enumerate() {
        let previous_snapshot = database.state.get_snapshot();
        let create_put = |(size, ttl_ms)| MutationKind::Put { value: vec![step_index as u8; size].into(), ttl_ms };
        let create_mutation =
            |(number, value): Write| mutate_seat(number, value.map_or(MutationKind::Delete, create_put));
        database.time.0 += 3;
        database.commit(write_rows(BTreeMap::from_iter(writes).into_iter().map(create_mutation)));
        match action {
            0 => database.flush_to_checkpoint(),
            1 | 2 => database.seal_layers(true),
            3 => database.finish_background_work(),
            _ => {}
        }
        // A page falls behind by several steps, and is also asked for at an earlier position.
        for shape in shapes.iter().filter(|_| step_index % 5 < 2) {
            check_scan(&database.state.get_snapshot(), *shape);
            check_scan(&previous_snapshot, *shape);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn repeated_scans_equal_the_gets_of_their_keys(case in generate_case(), has_segments: bool) {
        run_case(case, has_segments.then_some(36));
    }
}

#[cfg(debug_assertions)]
#[test]
fn repeated_scans_detect_a_skipped_layer() {
    use proptest::strategy::ValueTree;
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};

    set_planted_bug(Some(PlantedBug::CachedPageSkipsSealedLayer));
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let mut cases = (0..10).map(|_| generate_case().new_tree(&mut runner).unwrap().current());
    assert!(cases.any(|case| std::panic::catch_unwind(|| run_case(case, None)).is_err()));
}
