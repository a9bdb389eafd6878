//! Reads the rows that a watch's changes replaced: those of an earlier position, expired or not.

use slotdb_format::block::Record;
use slotdb_format::ids::Position;
use slotdb_format::limits::MAX_PAGE_BYTES;
use slotdb_format::log::StateKey;
use slotdb_format::model::Row;
use slotdb_format::time::Timestamp;
use slotdb_format::wire::RequestError;
use slotdb_lsm::yield_once;

use super::rows::{ReserveBytes, RowReader, UnfoldedRecords, detach_row};
use crate::Snapshot;
use crate::base_reads::{MAX_CONCURRENT_READS, select_priority};

impl Snapshot {
    /// The rows of all `keys` at `position`. `None` if one is not in memory, or if their values exceed `max_bytes`.
    pub(crate) fn find_cached_rows(
        &self,
        position: Position,
        keys: &[StateKey],
        max_bytes: usize,
    ) -> Option<Vec<Option<Row>>> {
        let snapshot = (position >= self.get_checkpoint_position()).then(|| Self { position, ..self.clone() })?;
        let mut free_bytes = max_bytes;
        let find_row = |key: &StateKey| {
            let record = snapshot.get_cached_record(key)?.map(Record::into_inline).transpose().ok()?;
            let row = record.and_then(|record| record.into_row(key.key.clone(), Timestamp(0)));
            free_bytes = free_bytes.checked_sub(row.as_ref().map_or(0, |row| row.value.as_bytes().len()))?;
            Some(row)
        };
        keys.iter().map(find_row).collect()
    }

    /// The rows of the first of `keys` at `position`, up to the one that takes them past `MAX_PAGE_BYTES`.
    /// The read already holds `held_bytes`.
    pub(crate) async fn read_stored_rows(
        &self,
        position: Position,
        keys: &[StateKey],
        held_bytes: usize,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<Vec<Option<Row>>, RequestError> {
        let readable = self.stack.checkpoint.get_position()..=self.position;
        assert!(readable.contains(&position), "position {position} is outside the snapshot's {readable:?}");
        // No row has expired at time 0.
        let snapshot = &Self { position, time: Timestamp(0), ..self.clone() };
        let (unfolded, priority) = (&UnfoldedRecords::new(), select_priority(keys.len()));
        let mut reader = RowReader { snapshot, unfolded, priority, reserve_bytes };
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        for chunk_keys in keys.chunks(MAX_CONCURRENT_READS) {
            if byte_count > MAX_PAGE_BYTES {
                break;
            } else if !rows.is_empty() {
                yield_once().await;
            }
            let held_bytes = held_bytes + byte_count;
            let mut found_rows = reader.find_rows(chunk_keys, held_bytes).await?;
            found_rows.retain(|row| {
                let is_within_limit = byte_count <= MAX_PAGE_BYTES;
                byte_count += row.get_byte_count();
                is_within_limit
            });
            rows.extend(reader.read_values(chunk_keys, found_rows, held_bytes).await?.map(|row| row.map(detach_row)));
        }
        Ok(rows)
    }
}
