//! Gets, scans and listings on a snapshot.
//!
//! A reader's unfolded insert is visible, with version 0, if its table is direct and the snapshot
//! has neither a row nor a tombstone under its key. That is the state its fold will produce.

pub(crate) mod changes;
mod conflicts;
mod key_verdict;
mod page;
pub(crate) mod rejected_row;
pub(crate) mod row_writes;
mod rows;
mod scan;
mod split;
mod stored_rows;
mod watched_values;
pub(crate) mod write_index;

use slotdb_format::block::Record;
use slotdb_format::ids::Position;
use slotdb_format::limits::MAX_GET_BYTES;
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::lost_value::require_intact_value;
use slotdb_format::model::{Insert, InvalidInput, Key, Name, Query, QueryResult, ReadResponse, Row};
use slotdb_format::wire::RequestError;
use slotdb_lsm::yield_once;

pub use self::key_verdict::find_key_results;
use self::rows::{FoundRow, ReserveBytes, RowReader, UnfoldedRecords, detach_row};
use super::Snapshot;
use super::keyspace::get_creation_position;
use crate::base_reads::{MAX_CONCURRENT_READS, select_priority};

impl Snapshot {
    /// Answers every query but a watch. A `LoadError` becomes `Refusal::Unavailable`.
    pub async fn execute_query(&self, query: &Query, unfolded: &[Insert]) -> Result<ReadResponse, RequestError> {
        self.execute_bounded_query(query, unfolded, &mut |_| true).await
    }

    /// Like [`Self::execute_query`]. Calls `reserve_bytes` with the total that it is about to hold, and ends
    /// as `Overloaded` if that returns `false`.
    pub async fn execute_bounded_query(
        &self,
        query: &Query,
        unfolded: &[Insert],
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<ReadResponse, RequestError> {
        let result = match query {
            Query::Get { keys } => QueryResult::Rows(
                self.execute_get(keys, &self.collect_unfolded_records(unfolded), reserve_bytes).await?,
            ),
            Query::Scan { .. } => self.execute_scan(query, unfolded, reserve_bytes).await?.into_result(),
            Query::SplitKeys { table, index, range, part_count } => {
                let table = self.catalog.get_table(table)?;
                let index = index.as_ref().map(|name| table.get_ready_index(name)).transpose()?;
                let keyspace = index.map_or(table.keyspace, |index| index.keyspace);
                QueryResult::SplitKeys(Box::pin(self.find_split_keys(keyspace, range, *part_count as usize)).await?)
            }
            Query::PurgeCheck { position } => {
                self.catalog.check_purge_version(*position).map(|()| QueryResult::PurgeCheck)?
            }
            Query::WrittenHeads | Query::IsCommitted { .. } | Query::Mirror { .. } | Query::WatchProgress => {
                return Err(InvalidInput::new("the end of the log cannot be read from a snapshot").into());
            }
            Query::KeyVerdict { idempotency_key } => self.find_key_verdict(idempotency_key, false).await?,
            Query::Results { .. } => return Err(InvalidInput::new("results cannot be read from a snapshot").into()),
            Query::Retention | Query::KeyErasure { .. } => {
                return Err(InvalidInput::new("the retention cannot be read from a snapshot").into());
            }
            Query::IsDecided { intent_id } => QueryResult::IsDecided(self.is_decided_in_checkpoint(*intent_id).await?),
            Query::Tables => QueryResult::Tables(self.catalog.list_tables()),
            Query::IndexBuilds => QueryResult::IndexBuilds(self.catalog.list_index_builds()),
            Query::TableCreation { table } => {
                QueryResult::TableCreation(get_creation_position(self.catalog.get_table(table)?.keyspace))
            }
            Query::Conflicts { after, limit } => {
                QueryResult::Conflicts(self.list_conflicts(*after, *limit as usize, reserve_bytes).await?)
            }
            Query::Changes { .. } | Query::Watch(_) => {
                return Err(InvalidInput::new("changes cannot be read from a snapshot").into());
            }
        };
        Ok(ReadResponse { position: self.position, time: self.time, result })
    }

    async fn execute_get(
        &self,
        named_keys: &[(Name, Key)],
        unfolded: &UnfoldedRecords,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<Vec<Option<Row>>, RequestError> {
        let keys = named_keys.iter().map(|(table, key)| Ok(self.catalog.get_table(table)?.create_row_key(key)));
        let keys: Vec<StateKey> = keys.collect::<Result<_, InvalidInput>>()?;
        let mut reader = RowReader { snapshot: self, unfolded, priority: select_priority(keys.len()), reserve_bytes };
        let (mut rows, mut result_bytes) = (Vec::<Option<Row>>::with_capacity(keys.len()), 0);
        for chunk_keys in keys.chunks(MAX_CONCURRENT_READS) {
            if !rows.is_empty() {
                yield_once().await;
            }
            let found_rows = reader.find_rows(chunk_keys, result_bytes).await?;
            let chunk_bytes: usize = found_rows.iter().map(FoundRow::get_byte_count).sum();
            if result_bytes + chunk_bytes > MAX_GET_BYTES {
                let message = format!("the rows of one get exceed the limit of {MAX_GET_BYTES} bytes; get fewer keys");
                return Err(InvalidInput(message).into());
            }
            let chunk = reader.read_values(chunk_keys, found_rows, result_bytes).await?;
            result_bytes += chunk_bytes;
            let is_last_chunk = rows.len() + chunk_keys.len() == keys.len();
            rows.extend(chunk.map(|row| if is_last_chunk { row } else { row.map(detach_row) }));
        }
        for ((table, key), row) in named_keys.iter().zip(&rows) {
            row.iter().try_for_each(|row| require_intact_value(table, key.as_bytes(), &row.value))?;
        }
        Ok(rows)
    }

    fn collect_unfolded_records(&self, inserts: &[Insert]) -> UnfoldedRecords {
        let mut records = UnfoldedRecords::new();
        for insert in inserts {
            if let Some(table) = self.catalog.get_insert_table(insert).ok().filter(|table| table.options.direct) {
                let value = StoredValue::Live { value: insert.value.clone(), expires_at: None };
                records.entry(table.create_row_key(&insert.key)).or_insert(Record { version: Position(0), value });
            }
        }
        records
    }
}
