//! Bounds on runs, rewritten bytes, space and the age of garbage.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_lsm::compaction::TreeConfig;

use crate::tree::{TestTree, create_config, create_key, draw_value};

const MINUTE_MS: u64 = 60_000;
pub const DAY_MS: u64 = 24 * 60 * MINUTE_MS;

/// As in a large database, no garbage reaches the age limit within a day.
fn create_tree() -> (TestTree, StdRng) {
    (TestTree::new(TreeConfig { min_garbage_age_ms: DAY_MS, ..create_config() }), StdRng::seed_from_u64(7))
}

/// Rows 0 to `row_count` of keyspace 1, in a single run.
pub fn load_rows(tree: &mut TestTree, random: &mut StdRng, row_count: u32, get_length: fn(u32) -> usize) {
    tree.publish_writes((0..row_count).map(|number| (create_key(1, number), draw_value(random, get_length(number)))));
}

fn get_write_amplification(tree: &TestTree) -> f64 {
    (tree.deleted_bytes + tree.get_stored_bytes()) as f64 / tree.get_stored_bytes() as f64
}

#[test]
fn random_inserts_are_rewritten_once_in_each_tier() {
    let (mut tree, mut random) = create_tree();
    for _ in 0..200 {
        tree.publish_writes((0..300).map(|_| (create_key(1, random.random()), draw_value(&mut random, 200))));
        assert!(tree.get_run_count() <= 3 * 8, "{} runs", tree.get_run_count());
    }
    tree.assert_contents();
    assert!(get_write_amplification(&tree) < 3.3, "{}", get_write_amplification(&tree));
}

#[test]
fn appended_rows_are_moved_without_being_rewritten() {
    let (mut tree, mut random) = create_tree();
    for first in (0..80).map(|index| index * 2000) {
        // Each run also has a row at the start of the key space, as a writer record is.
        let keys = (first..first + 2000).map(|number| create_key(2, number)).chain([create_key(1, 0)]);
        tree.publish_writes(keys.map(|key| (key, draw_value(&mut random, 200))));
    }
    tree.assert_contents();
    assert!(tree.get_run_count() < 16 && get_write_amplification(&tree) < 1.3, "{}", get_write_amplification(&tree));
}

#[test]
fn a_checkpoint_waits_for_compaction_only_at_the_run_limit() {
    let (mut tree, mut random) = create_tree();
    tree.compaction_round_count = 0;
    let run_counts = (0..150).map(|number| {
        tree.publish_writes([(create_key(1, number), draw_value(&mut random, 10))]);
        tree.get_run_count()
    });
    assert_eq!(run_counts.max(), Some(create_config().max_run_count));
}

#[test]
fn a_large_merge_advances_although_the_writer_changes_after_each_step() {
    let (mut tree, mut random) = create_tree();
    for _ in 0..8 {
        tree.publish_writes((0..5000).map(|_| (create_key(1, random.random()), draw_value(&mut random, 200))));
    }
    let mut step_count = 0;
    while tree.get_run_count() > 1 {
        tree.replace_writer();
        (0..2).for_each(|_| tree.publish_writes([]));
        step_count += 1;
        assert!(step_count < 12, "8 MB in steps of 2 MiB");
    }
    assert!(step_count >= 4);
    tree.assert_contents();
}

#[test]
fn space_follows_the_live_rows_when_writes_stop() {
    type Case = (&'static str, fn(u32) -> usize, fn(u32) -> bool, Option<usize>);
    let cases: [Case; 5] = [
        ("all but one deleted", |_| 1000, |number| number != 77, None),
        ("two in five deleted", |_| 1000, |number| number % 5 < 2, None),
        (
            "the few large rows deleted",
            |number| if number % 100 == 0 { 40_000 } else { 300 },
            |number| number % 100 == 0,
            None,
        ),
        ("overwritten", |_| 1000, |_| true, Some(1000)),
        ("overwritten by small rows", |_| 1000, |number| number % 2 == 0, Some(100)),
    ];
    for (name, get_length, is_changed, new_length) in cases {
        let (mut tree, mut random) = create_tree();
        load_rows(&mut tree, &mut random, 10_000, get_length);
        let keys = (0..10_000).filter(|number| is_changed(*number)).map(|number| create_key(1, number));
        tree.publish_writes(keys.map(|key| (key, new_length.and_then(|length| draw_value(&mut random, length)))));
        tree.stay_idle(5 * MINUTE_MS);
        tree.assert_contents();
        let (stored_bytes, live_bytes) = (tree.get_stored_bytes(), tree.get_live_bytes());
        assert!(stored_bytes < live_bytes * 3 / 2, "{name}: {stored_bytes} bytes for {live_bytes}");
    }
}

#[test]
fn a_queue_loses_its_removals_without_a_rewrite_of_other_tables() {
    let (mut tree, mut random) = create_tree();
    load_rows(&mut tree, &mut random, 10_000, |_| 1000);
    let archive_names: Vec<_> = tree.iter_tables().map(|(name, _)| *name).collect();
    for first in (1..60).map(|index| index * 1000) {
        let removals = (first - 1000..first).map(|number| (create_key(2, number), None));
        let jobs = (first..first + 1000).map(|number| create_key(2, number)).chain([create_key(0, 0)]);
        tree.publish_writes(removals.chain(jobs.map(|key| (key, draw_value(&mut random, 20)))));
        let removal_count: u64 = tree.iter_tables().map(|(_, info)| info.removal_count).sum();
        assert!(removal_count <= 4000, "{removal_count} removals");
    }
    tree.assert_contents();
    let kept_count = tree.iter_tables().filter(|(name, _)| archive_names.contains(name)).count();
    assert!(kept_count + 2 >= archive_names.len(), "{kept_count} of {} tables", archive_names.len());
}

#[test]
fn a_row_that_is_inserted_and_deleted_between_two_checkpoints_leaves_no_removal() {
    let (mut tree, mut random) = create_tree();
    tree.compaction_round_count = 0;
    // The later keyspace puts every key of the queue within the range of the stored table.
    let stored_keys = (0..100).map(|number| create_key(1, number)).chain([create_key(2, 0)]);
    tree.publish_writes(stored_keys.map(|key| (key, draw_value(&mut random, 20))));
    let inserts = (100..10_100).map(|number| (create_key(1, number), draw_value(&mut random, 20)));
    tree.publish_writes(inserts.chain((0..10_000).map(|number| (create_key(1, number), None))));
    tree.assert_contents();
    let removal_count: u64 = tree.iter_tables().map(|(_, info)| info.removal_count).sum();
    assert!((100..105).contains(&removal_count), "{removal_count} removals for 100 stored rows and false positives");
}

#[test]
fn a_range_tombstone_frees_the_rows_that_it_covers() {
    let (mut tree, mut random) = create_tree();
    load_rows(&mut tree, &mut random, 10_000, |_| 1000);
    tree.delete_range(create_key(1, 1000), create_key(1, 9000));
    tree.publish_writes([]);
    tree.stay_idle(5 * MINUTE_MS);
    tree.assert_contents();
    assert!(tree.count_entries() < 2100, "{} entries", tree.count_entries());
}

#[test]
fn a_single_deleted_or_overwritten_row_is_gone_at_the_age_limit() {
    let (mut tree, mut random) = create_tree();
    load_rows(&mut tree, &mut random, 10_000, |_| 1000);
    tree.delete_range(create_key(1, 5000), create_key(1, 5001));
    tree.publish_writes([(create_key(1, 10), None), (create_key(1, 9990), draw_value(&mut random, 10))]);
    tree.stay_idle(DAY_MS - MINUTE_MS);
    assert_eq!(tree.count_entries(), 10_002);
    tree.stay_idle(10 * MINUTE_MS);
    tree.assert_contents();
    assert_eq!((tree.count_entries(), tree.published.compaction_due_at), (9998, None));
    assert!(get_write_amplification(&tree) < 1.1, "only the tables with those rows are rewritten");
}

/// The highest run count in 100 checkpoints, if a compaction takes two of them and each writer publishes `checkpoint_count`.
fn measure_max_run_count(checkpoint_count: u32) -> usize {
    let (mut tree, mut random) = create_tree();
    tree.compaction_round_count = 1;
    let run_counts = (0..100).map(|index| {
        if index % checkpoint_count == 0 {
            tree.replace_writer();
        }
        tree.publish_writes((0..100).map(|_| (create_key(1, random.random()), draw_value(&mut random, 200))));
        tree.get_run_count()
    });
    run_counts.max().unwrap()
}

/// A new writer starts each step again, so none is published until a checkpoint waits for it at `max_run_count`.
#[test]
#[should_panic(expected = "runs with a new writer for every second checkpoint")]
fn known_issue_runs_stay_below_the_limit_if_the_writer_changes_during_each_step() {
    let max_run_count = create_config().max_run_count;
    let run_count = measure_max_run_count(u32::MAX);
    assert!(run_count < max_run_count / 2, "{run_count} runs with one writer");
    let run_count = measure_max_run_count(2);
    assert!(run_count < max_run_count, "{run_count} runs with a new writer for every second checkpoint");
}
