//! The tables of all retained checkpoints. Each checkpoint is read once.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use slotdb_lsm::table::TableName;

use crate::ports::{CheckpointBucket, StorageError};
use crate::read::read_retained;
use crate::record::CheckpointRecord;
use crate::retained::RetainedCheckpoint;

const MAX_CONCURRENT_READS: usize = 8;

/// Each table with its size, by the path of its checkpoint.
#[derive(Debug, Default)]
pub struct RetainedTables(BTreeMap<String, Vec<(TableName, u64)>>);

impl RetainedTables {
    /// The size of each table of the checkpoints that the published `record` retains, itself included.
    /// Fails with [`StorageError::Missing`] if a later checkpoint has given up one that was not read before.
    pub async fn list_tables(
        &mut self,
        bucket: &impl CheckpointBucket,
        record: &CheckpointRecord,
    ) -> Result<BTreeMap<TableName, u64>, StorageError> {
        let paths: Vec<String> = record.iter_retained().map(|checkpoint| checkpoint.to_path()).collect();
        self.0.retain(|path, _| paths.contains(path));
        self.0.insert(record.to_retained().to_path(), get_table_sizes(record)?);
        let unread: Vec<_> =
            record.iter_retained().filter(|checkpoint| !self.0.contains_key(&checkpoint.to_path())).collect();
        let read_tables = async |checkpoint: RetainedCheckpoint| {
            get_table_sizes(&read_retained(bucket, &checkpoint).await?).map(|tables| (checkpoint.to_path(), tables))
        };
        let mut results = stream::iter(unread).map(read_tables).buffered(MAX_CONCURRENT_READS);
        while let Some((path, tables)) = results.try_next().await? {
            self.0.insert(path, tables);
        }
        Ok(self.0.values().flatten().copied().collect())
    }
}

fn get_table_sizes(record: &CheckpointRecord) -> Result<Vec<(TableName, u64)>, StorageError> {
    Ok(record.decode_manifest()?.runs.iter().flatten().map(|(name, info)| (*name, info.byte_count)).collect())
}
