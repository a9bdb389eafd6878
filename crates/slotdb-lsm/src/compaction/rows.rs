//! The writes that a flush turns into a run.

use slotdb_format::block::{Record, RecordRef};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::StateKey;

use super::to_key_ref;
use crate::{KeyRef, LayerBatch};

/// A write of one key. `None` removes it.
pub type Change = (StateKey, Option<Record>);

/// Writes in any key order. Of two writes of one key, the one with the higher index takes effect.
pub trait RowSource: Send + Sync {
    fn get_row_count(&self) -> usize;

    /// About the size of all keys and values.
    fn get_byte_count(&self) -> usize;

    fn get_key(&self, index: usize) -> KeyRef<'_>;

    fn get_record(&self, index: usize) -> RecordRef<'_>;

    /// Loads the row into the cache, without a branch that depends on its bytes.
    fn prefetch_row(&self, _index: usize) {}
}

/// Some rows of one batch of a layer.
struct SelectedRows {
    batch: LayerBatch,
    indexes: Vec<u32>,
    byte_count: usize,
}

/// The rows of `batches` whose keyspace satisfies `is_selected`, without those that their layer overwrites.
/// So `batches` must reach to the end of each layer. It reads no row's bytes.
pub fn select_rows(batches: Vec<LayerBatch>, is_selected: impl Fn(KeyspaceId) -> bool) -> Vec<Box<dyn RowSource>> {
    let select_batch = |batch: LayerBatch| {
        let is_kept = |index: &usize| is_selected(batch.get_keyspace(*index)) && !batch.is_overwritten(*index);
        let indexes: Vec<u32> = (0..batch.get_row_count()).filter(is_kept).map(|index| index as u32).collect();
        let byte_count = indexes.iter().map(|index| batch.get_row_bytes(*index as usize).len()).sum();
        (!indexes.is_empty()).then(|| Box::new(SelectedRows { batch, indexes, byte_count }) as _)
    };
    batches.into_iter().filter_map(select_batch).collect()
}

pub(super) fn get_value(record: RecordRef<'_>) -> &[u8] {
    match record {
        RecordRef::Json { value, .. } | RecordRef::Bytes { value, .. } => value.0,
        RecordRef::Tombstone { .. } | RecordRef::Removed => &[],
    }
}

impl RowSource for Vec<Change> {
    fn get_row_count(&self) -> usize {
        self.len()
    }

    fn get_byte_count(&self) -> usize {
        (0..self.len()).map(|index| self[index].0.key.len() + get_value(self.get_record(index)).len()).sum()
    }

    fn get_key(&self, index: usize) -> KeyRef<'_> {
        to_key_ref(&self[index].0)
    }

    fn get_record(&self, index: usize) -> RecordRef<'_> {
        self[index].1.as_ref().map_or(RecordRef::Removed, |record| RecordRef::new(record.version, Some(&record.value)))
    }
}

impl RowSource for SelectedRows {
    fn get_row_count(&self) -> usize {
        self.indexes.len()
    }

    fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn get_key(&self, index: usize) -> KeyRef<'_> {
        self.batch.get_key(self.indexes[index] as usize)
    }

    fn get_record(&self, index: usize) -> RecordRef<'_> {
        let (version, effect) = self.batch.get_effect(self.indexes[index] as usize);
        effect.to_record_ref(version).expect("a flush gets inlined batches")
    }

    fn prefetch_row(&self, index: usize) {
        self.batch.prefetch_row(self.indexes[index] as usize)
    }
}
