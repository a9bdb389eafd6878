//! Garbage that is due by age or for a purge is compacted in a bounded number of steps.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_lsm::compaction::TreeConfig;

use crate::costs::{DAY_MS, load_rows};
use crate::tree::{TestTree, create_config, create_key, draw_value};

/// Deletes a row in each table of a 10 MB tree, which takes five steps to compact. Each later checkpoint
/// rewrites a lower key. Returns how many checkpoints the removals outlast, up to 100.
fn count_checkpoints_with_removals(config: TreeConfig, is_purged: bool) -> usize {
    let (mut tree, mut random) = (TestTree::new(config), StdRng::seed_from_u64(7));
    load_rows(&mut tree, &mut random, 10_000, |_| 1000);
    tree.publish_writes((0..10_000).step_by(50).map(|number| (create_key(1, number), None)));
    tree.head.erased_time = is_purged.then_some(tree.head.time);
    let has_removal = |_: &usize| {
        tree.publish_writes([(create_key(0, 0), draw_value(&mut random, 10))]);
        tree.assert_contents();
        tree.iter_tables().any(|(_, info)| info.removal_count > 0)
    };
    (0..100).take_while(has_removal).count()
}

/// No tier forms, and the table of each checkpoint is due at the next search.
fn create_aging_config() -> TreeConfig {
    TreeConfig {
        merge_width: 1000,
        max_run_count: 4000,
        min_garbage_age_ms: 0,
        max_garbage_age_ms: 0,
        ..create_config()
    }
}

#[test]
fn a_rewritten_low_key_does_not_starve_tables_that_are_due_by_age() {
    let checkpoint_count = count_checkpoints_with_removals(create_aging_config(), false);
    assert!((4..20).contains(&checkpoint_count), "{checkpoint_count} checkpoints");
}

#[test]
fn a_rewritten_low_key_does_not_starve_the_tables_of_a_purge() {
    let checkpoint_count = count_checkpoints_with_removals(create_aging_config(), true);
    assert!((4..20).contains(&checkpoint_count), "{checkpoint_count} checkpoints");
}

#[test]
fn one_step_takes_the_due_tables_below_the_one_that_is_due_longest() {
    let config = TreeConfig { merge_width: 1000, min_garbage_age_ms: DAY_MS, ..create_config() };
    let (mut tree, mut random) = (TestTree::new(config), StdRng::seed_from_u64(7));
    load_rows(&mut tree, &mut random, 1000, |_| 1000);
    (0..10).rev().for_each(|index| tree.publish_writes([(create_key(1, index * 100), None)]));
    tree.head.time.0 += DAY_MS;
    (0..2).for_each(|_| tree.publish_writes([]));
    assert_eq!((tree.get_run_count(), tree.count_entries()), (1, 990));
}

#[test]
fn the_steps_for_due_tables_follow_the_key_order() {
    let config = TreeConfig { merge_width: 1000, min_garbage_age_ms: DAY_MS, ..create_config() };
    let (mut tree, mut random) = (TestTree::new(config), StdRng::seed_from_u64(7));
    load_rows(&mut tree, &mut random, 10_000, |_| 1000);
    (0..20).rev().for_each(|index| tree.publish_writes([(create_key(1, index * 500), None)]));
    tree.head.time.0 += 2 * DAY_MS;
    for _ in 0..12 {
        tree.publish_writes([]);
        let removals = tree.iter_tables().filter(|(_, info)| info.removal_count > 0);
        let removed_keys: Vec<_> = removals.map(|(_, info)| info.first_key.clone()).collect();
        let highest_keys: Vec<_> =
            (20 - removed_keys.len() as u32..20).map(|index| create_key(1, index * 500)).collect();
        assert_eq!(removed_keys, highest_keys);
    }
    assert_eq!((tree.get_run_count(), tree.count_entries()), (1, 9980));
}

#[test]
fn a_merge_of_a_tier_delays_due_garbage_by_one_step_at_most() {
    let config = TreeConfig { min_garbage_age_ms: DAY_MS, step_bytes: 256 << 10, ..create_config() };
    let (mut tree, mut random) = (TestTree::new(config), StdRng::seed_from_u64(7));
    tree.publish_writes([(create_key(0, 0), draw_value(&mut random, 10))]);
    load_rows(&mut tree, &mut random, 10_000, |_| 1000);
    for _ in 0..8 {
        tree.publish_writes((0..1000).map(|_| (create_key(2, random.random()), draw_value(&mut random, 1000))));
    }
    tree.publish_writes([(create_key(0, 0), None)]);
    assert!(tree.iter_tables().any(|(_, info)| info.summary.is_draining), "the tier takes about 30 steps");
    tree.head.time.0 += 2 * DAY_MS;
    (0..4).for_each(|_| tree.publish_writes([]));
    assert!(tree.iter_tables().all(|(_, info)| info.removal_count == 0));
    tree.stay_idle(DAY_MS);
    tree.assert_contents();
    assert_eq!(tree.get_run_count(), 1);
}

#[test]
fn a_step_merges_its_size_although_the_first_tables_of_its_runs_exceed_that() {
    let config = TreeConfig { min_garbage_age_ms: DAY_MS, step_bytes: 256 << 10, ..create_config() };
    let (mut tree, mut random) = (TestTree::new(config), StdRng::seed_from_u64(7));
    for _ in 0..8 {
        tree.publish_writes((0..1000).map(|_| (create_key(1, random.random()), draw_value(&mut random, 250))));
    }
    let max_step_count = tree.get_stored_bytes() / config.step_bytes + 1;
    (0..max_step_count).for_each(|_| tree.publish_writes([]));
    assert_eq!(tree.get_run_count(), 1);
    tree.assert_contents();
}
