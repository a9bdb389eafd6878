//! Builds an index of the rows that predate it.
//!
//! Every write after the index's creation maintains it. So a job may read any later snapshot, and a
//! step skips the rows that have been written since. Adding an entry twice is harmless.

use bytes::Bytes;
use slotdb_format::block::RowBlock;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{LoadError, ScanRequest, break_if, get_successor};

use super::pipeline::{JobBudget, Pipeline};
use crate::catalog::Table;
use crate::catalog::index::{Index, IndexStatus};
use crate::sequencer::indexed_row::IndexedRow;
use crate::{Catalog, LoadRequest, Snapshot};

/// Log time between two records of a build's progress. Each changes the catalog, which delays strong reads.
const PROGRESS_INTERVAL_MS: u64 = 1000;
/// What a job's read budget is charged for each row, besides its size.
const ROW_OVERHEAD_BYTES: usize = 128;

pub(super) struct IndexBuild {
    pub table_keyspace: KeyspaceId,
    pub index: Index,
    /// Where the next job starts. `None` once a job has reached the end of the table.
    unscanned_key: Option<Bytes>,
    /// The rows of the appended chunks, and those before them.
    row_count: u64,
    progress_due_at: Timestamp,
    pub pipeline: Pipeline<BuildChunk>,
}

pub(super) struct BuildChunk {
    pub rows: Vec<IndexedRow>,
    /// Includes the rows that the index omits.
    pub row_count: u64,
    /// `None` in the last chunk of the table.
    pub next_key: Option<Bytes>,
    /// The last row that was not deleted at the job's snapshot.
    pub last_row_key: Option<StateKey>,
}

impl IndexBuild {
    /// The first index of `catalog` that is not built, from its recorded progress on.
    pub fn find_next(catalog: &Catalog) -> Option<Self> {
        let mut indexes =
            catalog.iter_unfinished_tables().flat_map(|table| table.indexes.iter().map(move |index| (table, index)));
        indexes.find_map(|(table, index)| {
            Some(Self {
                unscanned_key: Some(index.get_next_build_key()?),
                table_keyspace: table.keyspace,
                index: index.clone(),
                row_count: index.get_scanned_row_count(),
                progress_due_at: Timestamp(0),
                pipeline: Pipeline::default(),
            })
        })
    }

    /// The table and the number of the index in it, if `catalog` has the index and it is not built.
    pub fn find_index<'a>(&self, catalog: &'a Catalog) -> Option<(&'a Table, usize)> {
        let table = catalog.find_table_by_keyspace(self.table_keyspace)?;
        let is_unbuilt = |index: &Index| index.keyspace == self.index.keyspace && index.get_next_build_key().is_some();
        Some((table, table.indexes.iter().position(is_unbuilt)?))
    }

    pub fn receive_chunks(&mut self) {
        if let Some((_, last_chunk)) = self.pipeline.receive_chunks() {
            self.unscanned_key = last_chunk.next_key.clone();
        }
    }

    /// Starts the next job on `snapshot`, the committed state, if that has the index.
    pub fn start_job(&mut self, snapshot: &Snapshot, time: Timestamp) -> Option<LoadRequest> {
        let start = self.unscanned_key.as_ref().filter(|_| self.pipeline.has_capacity(time))?;
        self.find_index(&snapshot.catalog)?;
        let start = StateKey { keyspace: self.table_keyspace, key: start.clone() };
        Some(self.pipeline.start_job(
            snapshot.position,
            time,
            prepare_chunks(snapshot.clone(), self.index.clone(), start),
        ))
    }

    /// The status to record, if any, in the entry at `time` that indexes `row_count` more rows, up to `next_key`.
    pub fn advance_status(&mut self, next_key: Option<Bytes>, row_count: u64, time: Timestamp) -> Option<IndexStatus> {
        self.row_count += row_count;
        if next_key.is_some() && time < self.progress_due_at {
            return None;
        }
        self.progress_due_at = Timestamp(time.0 + PROGRESS_INTERVAL_MS);
        Some(self.index.create_build_status(next_key, self.row_count))
    }
}

/// Parses the rows from `start` on.
async fn prepare_chunks(snapshot: Snapshot, index: Index, start: StateKey) -> Result<Vec<BuildChunk>, LoadError> {
    let StateKey { keyspace, key: start } = start;
    let request =
        ScanRequest { keyspace, range: KeyRange { start, ..KeyRange::all() }, is_reverse: false, limit: usize::MAX };
    let (mut scanner, mut budget, mut chunks) =
        (snapshot.create_scanner(&request), JobBudget::new(&snapshot), Vec::new());
    loop {
        let (mut rows, mut row_count, mut last_row_key) = (Vec::new(), 0, None);
        let visit = |block: &RowBlock, row_index| {
            budget.add_read_bytes(ROW_OVERHEAD_BYTES);
            if let Some(record) = block.get_record(row_index) {
                let value = &record.value;
                row_count += 1;
                budget.add_read_bytes(value.get_value_bytes() * index.paths.len());
                // A shared key would keep the block, with its values, in memory.
                let key = StateKey { keyspace, key: Bytes::copy_from_slice(block.get_key(row_index)) };
                if matches!(value, StoredValue::Live { .. }) {
                    last_row_key = Some(key.clone());
                }
                if let Some(row) = IndexedRow::new(&index, key, &record) {
                    budget.add_effects(
                        1,
                        row.entry_value.as_bytes().len() + row.entry_key.as_ref().map_or(0, |key| key.key.len()),
                    );
                    rows.push(row);
                }
            }
            break_if(budget.is_chunk_full())
        };
        let next_key = scanner.visit_entries(visit).await?.map(|last_key| get_successor(&last_key));
        if index.is_unique {
            load_stored_entries(&snapshot, &mut rows).await?;
        }
        budget.finish_chunk();
        let is_last = next_key.is_none() || budget.is_job_full();
        chunks.push(BuildChunk { rows, row_count, next_key, last_row_key });
        if is_last {
            return Ok(chunks);
        }
    }
}

async fn load_stored_entries(snapshot: &Snapshot, rows: &mut [IndexedRow]) -> Result<(), LoadError> {
    let keys: Vec<StateKey> = rows.iter().filter_map(|row| row.entry_key.clone().ok()).collect();
    let records = snapshot.get_records(&keys).await?;
    for (row, record) in rows.iter_mut().filter(|row| row.entry_key.is_ok()).zip(records) {
        row.stored_entry = record.map(|record| record.value);
    }
    Ok(())
}
