//! The objects of a backup, by name. An increment uses them in place of reading what earlier runs have read back.

use std::collections::HashSet;
use std::sync::Arc;

use futures::TryStreamExt;
use slotdb_checkpoint::{
    ARCHIVE_DIRECTORY, ArchiveReader, CHECKPOINT_DIRECTORY, CheckpointBucket, CheckpointRecord, RetainedTables, Span,
    StorageError, TableName,
};
use slotdb_format::ids::Position;
use slotdb_lsm::table::TABLE_DIRECTORY;
use slotdb_store::ObjectClient;

use super::copy::create_damage_error;

/// What a checkpoint of a backup and its history refer to.
pub(super) struct Inventory {
    pub tables: HashSet<TableName>,
    archive_objects: Vec<Span>,
    /// Of the earlier checkpoints.
    checkpoint_paths: Vec<String>,
}

impl Inventory {
    pub async fn read(
        backup: &ObjectClient,
        record: &CheckpointRecord,
        retained_tables: &mut RetainedTables,
    ) -> Result<Self, StorageError> {
        let (reader, history) = (ArchiveReader::new(Arc::new(backup.clone())), &record.history);
        Ok(Self {
            tables: retained_tables.list_tables(backup, record).await?.into_keys().collect(),
            archive_objects: reader.list_objects(&history.archive, record.get_oldest_head().position).await?,
            checkpoint_paths: history.checkpoints.iter().map(|checkpoint| checkpoint.to_path()).collect(),
        })
    }

    /// The first position of the batches in objects that `previous` lacks. A merge rewrites old batches.
    pub fn find_new_log_start(&self, previous: &Self) -> Option<Position> {
        let old_names: HashSet<_> = previous.archive_objects.iter().map(|span| span.name).collect();
        let new_objects =
            self.archive_objects.iter().filter(|span| !span.is_group() && !old_names.contains(&span.name));
        new_objects.map(|span| span.start.position).min()
    }

    /// Fails if `backup` lacks an object. Returns the paths of its other tables, archive objects and checkpoints.
    pub async fn compare_listing(&self, backup: &ObjectClient) -> Result<HashSet<String>, StorageError> {
        let mut paths = HashSet::new();
        for directory in [TABLE_DIRECTORY, ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY] {
            paths.extend(list_paths(backup, directory).await?);
        }
        let archive_paths = self.archive_objects.iter().map(|span| span.name.to_string());
        let table_paths = self.tables.iter().map(ToString::to_string);
        match archive_paths.chain(table_paths).chain(self.checkpoint_paths.clone()).find(|path| !paths.remove(path)) {
            Some(path) => Err(create_damage_error(&StorageError::Missing { path })),
            None => Ok(paths),
        }
    }
}

/// Those of `unused_paths` that no later run and no other copy of `source` can need. A table has the same name in every
/// copy, so it stays for as long as `source` has it. `unused_paths` must have been listed before this call.
pub(super) async fn select_garbage(
    source: &ObjectClient,
    mut unused_paths: HashSet<String>,
) -> Result<HashSet<String>, StorageError> {
    for path in list_paths(source, TABLE_DIRECTORY).await? {
        unused_paths.remove(&path);
    }
    Ok(unused_paths)
}

/// Excludes the objects of a database under a nested prefix.
async fn list_paths(client: &ObjectClient, directory: &str) -> Result<Vec<String>, StorageError> {
    let paths: Vec<_> = client.list_objects(directory, None).map_ok(|object| object.path).try_collect().await?;
    Ok(paths.into_iter().filter(|path| path.rsplit_once('/').is_some_and(|(parent, _)| parent == directory)).collect())
}
