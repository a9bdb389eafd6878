//! Copies of segments that a node still has after a checkpoint has recorded their values as lost, as a writer does that
//! was paused or cut off. See `docs/design/segments.md`.
//!
//! Invariant: a node takes them from its cache before that checkpoint lets it evict them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::collections::HashSet;
use slotdb_format::log::StoredValue;
use slotdb_format::lost_value::find_lost_reference;
use slotdb_format::model::{Key, KeyRange, RecoverableRow, Value};
use slotdb_format::segment::{SegmentError, SegmentName, decode_values};
use slotdb_lsm::table::{TableCache, TableName};
use slotdb_lsm::{ScanRequest, get_successor, scan_records};

use crate::ports::StorageError;
use crate::record::CheckpointRecord;
use crate::segment_fetcher::select_range;

pub struct LateCopies {
    /// Ranges of each segment, with their offsets.
    pub(crate) segments: BTreeMap<SegmentName, Vec<(u64, Bytes)>>,
    /// The tables of a checkpoint before the loss. They have none of its markers.
    pub(crate) older_tables: HashSet<TableName>,
}

impl LateCopies {
    /// The rows of `record` whose values are among these copies. It reads only the tables written since the loss.
    pub async fn find_rows(
        &self,
        record: &CheckpointRecord,
        cache: &Arc<TableCache>,
    ) -> Result<Vec<RecoverableRow>, StorageError> {
        let mut manifest = record.decode_manifest()?;
        manifest.runs.iter_mut().for_each(|run| run.retain(|(name, _)| !self.older_tables.contains(name)));
        manifest.runs.retain(|run| !run.is_empty());
        let (reader, mut rows) = (cache.open_reader(&manifest), Vec::new());
        for table in record.catalog.list_tables() {
            let keyspace = record.catalog.find_keyspace(&table.name, None).expect("the catalog has listed the table");
            let mut request = ScanRequest { keyspace, range: KeyRange::all(), is_reverse: false, limit: usize::MAX };
            loop {
                let page = scan_records(&*reader, &request).await?;
                rows.extend(page.records.iter().filter_map(|(key, record)| {
                    let StoredValue::Live { value, .. } = &record.value else { return None };
                    let (value, key) = (self.find_value(value)?, Key::from_encoded(Bytes::copy_from_slice(key)));
                    Some(RecoverableRow { table: table.name.clone(), key, version: record.version, value })
                }));
                match page.records.last().filter(|_| !page.is_complete) {
                    Some((key, _)) => request.range.start = get_successor(key),
                    None => break,
                }
            }
        }
        Ok(rows)
    }

    /// The marker has the checksum of its block, so a damaged copy gives `None`.
    fn find_value(&self, marker: &Value) -> Option<Value> {
        let reference = find_lost_reference(marker)?;
        let range = reference.location.block.get_range();
        let mut copies = self.segments.get(&reference.segment)?.iter().filter(|(start, _)| *start <= range.start);
        copies.find_map(|(start, bytes)| {
            let block = select_range(bytes, *start, range.clone()).ok_or(SegmentError::Missing(reference.segment));
            decode_values(&[reference], |_| block.clone()).ok()?.pop()
        })
    }
}
