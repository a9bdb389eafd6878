//! Reads the values that a page of changes shows and that its batches hold by reference.

use std::sync::Arc;

use slotdb_format::limits::MAX_PAGE_BYTES;
use slotdb_format::log::Batch;
use slotdb_format::model::Query;
use slotdb_format::segment::SegmentError;

use crate::Snapshot;
use crate::base_reads::select_priority;

impl Snapshot {
    /// Prepares `batches` for [`Self::collect_changes`]: every row that `query` watches gets its value inline. It
    /// removes the batches after the one whose values fill a page.
    pub async fn inline_watched_values(
        &self,
        query: &Query,
        batches: &mut Vec<Arc<Batch>>,
    ) -> Result<(), SegmentError> {
        let after = query.get_watch_position().unwrap_or_default();
        let ranges = Vec::from_iter(
            query.iter_watched_ranges().map(|(table, range)| (self.catalog.find_keyspace(table, None), range)),
        );
        let (mut references, mut effect_indexes, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for batch in batches.iter() {
            if byte_count > MAX_PAGE_BYTES {
                break;
            }
            let is_watched = |(effect_index, _): &(usize, _)| {
                let (location, key) =
                    (batch.entries.get_effect_locations()[*effect_index], batch.entries.get_effect_key(*effect_index));
                batch.first_position + location.entry_index.into() > after
                    && ranges
                        .iter()
                        .any(|(keyspace, range)| *keyspace == Some(location.keyspace) && range.contains_encoded(key))
            };
            let mut indexes = Vec::new();
            for (effect_index, reference) in batch.entries.iter_referencing_effects().filter(is_watched) {
                byte_count += reference.get_byte_count();
                references.push(reference);
                indexes.push(effect_index);
            }
            effect_indexes.push(indexes);
        }
        batches.truncate(effect_indexes.len());
        if references.is_empty() {
            return Ok(());
        }
        let values = self.get_segment_reader().read_values(&references, select_priority(references.len())).await?;
        let mut values = values.into_iter();
        for (batch, indexes) in batches.iter_mut().zip(effect_indexes).filter(|(_, indexes)| !indexes.is_empty()) {
            let entries = batch.entries.replace_references(&Vec::from_iter(indexes.into_iter().zip(&mut values)));
            *batch = Arc::new(Batch { entries, ..**batch });
        }
        Ok(())
    }
}
