//! Compaction of tables that the release of format 1 wrote.

use std::path::Path;

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use slotdb_checkpoint::{CheckpointRecord, get_checkpoint_path};
use slotdb_format::ids::CheckpointNumber;
use slotdb_format::log::StateKey;
use slotdb_lsm::BaseReader;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_lsm::table::{TableCache, TableFormat};

use crate::tree::{TestTree, draw_value};

/// Each database with its newest checkpoint.
const FIXTURES: [(&str, u64); 3] = [("format-1", 10), ("format-1-index", 1), ("format-1-upgrade/live", 8)];

fn open_fixture((name, number): (&str, u64), config: TreeConfig) -> TestTree {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../slotdb-cli/tests/fixtures").join(name);
    let read_object = |path: String| std::fs::read(directory.join(path)).unwrap();
    let number = CheckpointNumber(number);
    let record = CheckpointRecord::decode(number, &read_object(get_checkpoint_path(number))).unwrap();
    let mut tree = TestTree::new(config);
    tree.store
        .objects
        .lock()
        .extend(record.engine.tables.iter().map(|name| (*name, read_object(name.to_string()).into())));
    (tree.published.manifest, tree.published.settled_below) =
        (record.decode_manifest().unwrap(), record.engine.settled_below);
    (tree.head.number, tree.head.position, tree.head.time) =
        (number, record.cursor.head.position, record.cursor.head.time);
    tree.rows = tree.read_stored_rows();
    tree
}

fn has_format_1_table(tree: &TestTree) -> bool {
    tree.iter_tables().any(|(_, info)| info.format == TableFormat::Format1)
}

/// Unlike `assert_contents`, this reads through the filters and indexes.
fn assert_lookups(tree: &TestTree, keys: &[StateKey]) {
    let reader = TableCache::new(tree.store.clone(), 1 << 20).open_reader(&tree.published.manifest);
    for key in keys {
        let mut record = block_on(reader.get(key)).unwrap();
        record.take_if(|record| tree.head.tombstones.is_deleted((key.keyspace, &key.key), record.version));
        assert_eq!(record.as_ref(), tree.rows.get(key), "{key:?} at checkpoint {}", tree.head.number);
    }
}

#[test]
fn an_idle_tree_rewrites_its_tables_without_waiting_for_the_age_limit() {
    for fixture in FIXTURES {
        let config = TreeConfig::default();
        let mut tree = open_fixture(fixture, config);
        let keys: Vec<StateKey> = tree.rows.keys().cloned().collect();
        assert!(has_format_1_table(&tree) && keys.len() > 5, "{fixture:?}");
        tree.publish_writes([]);
        tree.stay_idle(config.min_garbage_age_ms / 2);
        assert!(!has_format_1_table(&tree), "{fixture:?}");
        assert_eq!((tree.count_entries(), tree.store.objects.lock().len()), (keys.len(), 1), "{fixture:?}");
        tree.assert_contents();
        assert_lookups(&tree, &keys);
    }
}

#[test]
fn rows_survive_writes_range_deletions_and_changes_of_writer_during_the_rewrite() {
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table_bytes = [400, 4000, 100_000][random.random_range(0..3)];
        let config = TreeConfig {
            table_bytes,
            block_bytes: random.random_range(50..8000),
            merge_width: random.random_range(2..6),
            step_bytes: table_bytes * random.random_range(1..8),
            ..TreeConfig::default()
        };
        let mut tree = open_fixture(FIXTURES[seed as usize % FIXTURES.len()], config);
        let keys: Vec<StateKey> = tree.rows.keys().cloned().collect();
        for _ in 0..8 {
            tree.compaction_round_count = [0, 1, usize::MAX][random.random_range(0..3)];
            match random.random_range(0..6) {
                0 => tree.replace_writer(),
                1 => {
                    let start = random.random_range(0..keys.len() - 3);
                    tree.delete_range(keys[start].clone(), keys[start + 3].clone());
                }
                _ => {}
            }
            let writes = (0..random.random_range(0..5)).map(|_| {
                let key = keys.choose(random).unwrap().clone();
                (key, if random.random_bool(0.5) { draw_value(random, 20) } else { None })
            });
            tree.publish_writes(writes);
            tree.assert_contents();
            assert_lookups(&tree, &keys);
        }
        tree.compaction_round_count = usize::MAX;
        tree.stay_idle(3_600_000);
        tree.assert_contents();
        assert_lookups(&tree, &keys);
        assert_eq!(tree.errors, []);
        assert!(!has_format_1_table(&tree), "seed {seed}");
        assert_eq!((tree.get_run_count(), tree.count_entries()), (1, tree.rows.len()), "seed {seed}");
    }
}
