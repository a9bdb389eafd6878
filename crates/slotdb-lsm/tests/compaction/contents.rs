//! Every manifest holds exactly its checkpoint's rows.

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_format::ids::{CheckpointNumber, KeyspaceId};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_lsm::compaction::TreeConfig;

use crate::tree::{TestTree, create_config, create_key, draw_value};

/// Keys share prefixes of lengths around the multiples of a key prefix's size, and may be prefixes of each other.
fn draw_key(random: &mut StdRng) -> StateKey {
    let shared_length = [0, 13, 14, 15, 29, 44][random.random_range(0..6)];
    let suffix: Vec<u8> = (0..random.random_range(0..5)).map(|_| random.random_range(0..4)).collect();
    let key = Bytes::from([vec![0; shared_length], suffix].concat());
    StateKey { keyspace: KeyspaceId(random.random_range(0..3)), key }
}

#[test]
fn rows_survive_slow_compactions_failed_publications_and_changes_of_writer() {
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table_bytes = [1000, 4000, 30_000][random.random_range(0..3)];
        let mut tree = TestTree::new(TreeConfig {
            table_bytes,
            block_bytes: random.random_range(50..800),
            merge_width: random.random_range(2..6),
            max_run_count: 12,
            step_bytes: table_bytes * random.random_range(2..40),
            min_garbage_age_ms: random.random_range(0..200_000),
            ..TreeConfig::default()
        });
        for checkpoint_index in 0..60 {
            tree.compaction_round_count = [0, 1, 3, usize::MAX][random.random_range(0..4)];
            let (start, end) = (draw_key(random), draw_key(random));
            match random.random_range(0..16) {
                0 => tree.replace_writer(),
                1 => drop(tree.write_tree(&[(start, None)])),
                2 if start < end => tree.delete_range(start, end),
                _ => {}
            }
            let (write_count, is_appending) = ([0, 3, 60, 400][random.random_range(0..4)], random.random_bool(0.3));
            let writes = (0..write_count).map(|index| {
                let key = if is_appending { create_key(3, checkpoint_index * 1000 + index) } else { draw_key(random) };
                let length = if random.random_ratio(1, 100) { 3000 } else { random.random_range(0..60) };
                let value = match random.random_range(0..10) {
                    0..3 if !is_appending => None,
                    3 => Some(StoredValue::Tombstone),
                    _ => draw_value(random, length),
                };
                (key, value)
            });
            tree.publish_writes(writes);
            tree.assert_contents();
        }
        tree.compaction_round_count = usize::MAX;
        tree.stay_idle(3_600_000);
        tree.assert_contents();
        assert_eq!(tree.errors, []);
        assert_eq!(tree.published.compaction_due_at, None, "seed {seed}: the tree comes to rest");
        assert_eq!((tree.get_run_count(), tree.count_entries()), (1, tree.rows.len()), "seed {seed}");
    }
}

#[test]
fn a_failed_compaction_is_reported_and_repeated() {
    let (mut tree, random) = (TestTree::new(create_config()), &mut StdRng::seed_from_u64(1));
    tree.compaction_round_count = 0;
    (0..4).for_each(|_| tree.publish_writes([(create_key(1, 0), draw_value(random, 10))]));
    let (name, bytes) = tree.store.objects.lock().pop_first().unwrap();
    tree.compaction_round_count = usize::MAX;
    tree.publish_writes([]);
    tree.store.objects.lock().insert(name, bytes);
    tree.publish_writes([]);
    assert_eq!(tree.errors, [slotdb_lsm::table::TableError::Missing(name)]);
    tree.publish_writes([]);
    assert_eq!(tree.get_run_count(), 1);
    tree.assert_contents();
}

#[test]
fn a_step_that_changes_nothing_releases_its_runs_while_its_generation_is_unsettled() {
    // The span of dense garbage starts in a table without any, and a step covers only that table.
    let config = TreeConfig { table_bytes: 4000, step_bytes: 1, ..create_config() };
    let (mut tree, random) = (TestTree::new(config), &mut StdRng::seed_from_u64(1));
    tree.pinned_generation = Some(CheckpointNumber(1));
    for numbers in [0..2000, 1000..1500] {
        tree.publish_writes(numbers.map(|number| (create_key(1, number), draw_value(random, 100))));
    }
    tree.stay_idle(3_600_000);
    tree.assert_contents();
    assert_eq!((tree.get_run_count(), tree.count_entries()), (1, 2000));
}
