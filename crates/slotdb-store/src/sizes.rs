//! The size of each table in a checkpoint, from its manifest alone.
//!
//! A table object may hold several keyspaces. Its bytes are divided among them by its sampled keys, so an estimate is
//! accurate to about an eighth of each object that a table shares.

use slotdb_checkpoint::{CheckpointRecord, StorageError};
use slotdb_format::collections::HashMap;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::wire::StoredSizes;

/// The result names the `max_table_count` largest tables.
pub fn estimate_sizes(record: &CheckpointRecord, max_table_count: usize) -> Result<StoredSizes, StorageError> {
    let (mut total_bytes, mut keyspace_bytes) = (0, HashMap::<KeyspaceId, u64>::default());
    for (_, info) in record.decode_manifest()?.runs.iter().flatten() {
        total_bytes += info.byte_count;
        let samples = &info.summary.samples;
        if samples.is_empty() {
            *keyspace_bytes.entry(info.last_key.keyspace).or_default() += info.byte_count;
        }
        for sample in samples {
            *keyspace_bytes.entry(sample.key.keyspace).or_default() += info.byte_count / samples.len() as u64;
        }
    }
    let tables = record.catalog.list_tables().into_iter().map(|table| {
        let indexes = table.indexes.iter().map(|index| Some(&index.name)).chain([None]);
        let keyspaces = indexes.filter_map(|index| record.catalog.find_keyspace(&table.name, index));
        (table.name.clone(), keyspaces.filter_map(|keyspace| keyspace_bytes.get(&keyspace)).sum::<u64>())
    });
    let mut tables: Vec<_> = tables.collect();
    tables.sort_by_key(|(_, byte_count)| std::cmp::Reverse(*byte_count));
    Ok(StoredSizes { total_bytes, table_bytes: tables.into_iter().take(max_table_count).collect() })
}
