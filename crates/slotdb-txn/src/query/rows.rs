//! Reads rows by key. Their sizes are known, and reserved, before any large value is read.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use slotdb_format::block::{Record, RecordHeader, ReferencedRecord};
use slotdb_format::log::{LoggedValue, StateKey};
use slotdb_format::model::{Row, Value};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_lsm::LoadError;
use slotdb_lsm::segments::ValueRequest;
use slotdb_lsm::table::ReadPriority;

use crate::Snapshot;
use crate::base_reads::MAX_CONCURRENT_READS;

/// The headers that one read has in flight.
pub(super) const MAX_CONCURRENT_LOOKUPS: usize = 2 * MAX_CONCURRENT_READS;
/// What a read of one header holds while it is in flight: about one block.
const HEADER_READ_BYTES: usize = 16 << 10;
/// A smaller value may share its buffer with other rows.
const MAX_SHARED_VALUE_BYTES: usize = 4 << 10;

pub(super) type UnfoldedRecords = BTreeMap<StateKey, Record>;

/// Called with the bytes that a read is about to hold in total. If it returns `false`, the read ends as `Overloaded`.
pub(super) type ReserveBytes<'a> = &'a mut (dyn FnMut(usize) -> bool + Send);

pub(super) struct RowReader<'a> {
    pub snapshot: &'a Snapshot,
    pub unfolded: &'a UnfoldedRecords,
    pub priority: ReadPriority,
    pub reserve_bytes: ReserveBytes<'a>,
}

/// The result of looking a key up.
pub(super) enum FoundRow {
    Absent,
    Present(Row),
    /// A live row of this size, whose value is not in memory.
    Unread(usize),
    /// The same, for a row of a layer whose value is in a segment.
    Referenced(usize, Box<ReferencedRecord>),
}

impl FoundRow {
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Absent => 0,
            Self::Present(row) => row.key.as_bytes().len() + row.value.as_bytes().len(),
            Self::Unread(byte_count) | Self::Referenced(byte_count, _) => *byte_count,
        }
    }
}

impl RowReader<'_> {
    /// One result for each of `keys`, which are read concurrently. The read already holds `held_bytes`.
    pub async fn find_rows(&mut self, keys: &[StateKey], held_bytes: usize) -> Result<Vec<FoundRow>, RequestError> {
        let reader = &*self.snapshot.stack.checkpoint.reader;
        let (mut rows, mut missing_indexes) = (Vec::with_capacity(keys.len()), Vec::new());
        for key in keys {
            let record = self.snapshot.get_cached_record(key);
            missing_indexes.extend(record.is_none().then_some(rows.len()));
            rows.push(record.map_or(FoundRow::Absent, |record| self.convert_logged_record(key, record)));
        }
        missing_indexes.sort_unstable_by_key(|index| &keys[*index]);
        let missing_keys = Vec::from_iter(missing_indexes.iter().map(|index| &keys[*index]));
        let lookup_bytes = missing_keys.len().min(MAX_CONCURRENT_LOOKUPS) * HEADER_READ_BYTES;
        let mut start = 0;
        while start < missing_keys.len() {
            let found_rows = rows.iter().filter(|row| matches!(row, FoundRow::Present(_)));
            self.reserve(held_bytes + found_rows.map(FoundRow::get_byte_count).sum::<usize>() + lookup_bytes)?;
            // Many keys are read a group of blocks at a time, and each row is taken while its block is still cached.
            let is_prefetched = missing_keys.len() > MAX_CONCURRENT_READS;
            let key_count = match is_prefetched {
                true => reader.prefetch_blocks(&missing_keys[start..], MAX_CONCURRENT_LOOKUPS).await?,
                false => missing_keys.len(),
            };
            for indexes in missing_indexes[start..start + key_count].chunks(MAX_CONCURRENT_LOOKUPS) {
                let headers =
                    Vec::from_iter(indexes.iter().map(|index| reader.get_header(&keys[*index], self.priority)));
                for (header, &index) in try_join_all(headers).await?.into_iter().zip(indexes) {
                    rows[index] = match self.convert_header(&keys[index], header) {
                        FoundRow::Unread(..=MAX_SHARED_VALUE_BYTES)
                            if is_prefetched
                                && let Some(record) = reader.get_cached(&keys[index])
                                && let FoundRow::Present(row) = self.convert_record(&keys[index], record) =>
                        {
                            FoundRow::Present(detach_row(row))
                        }
                        row => row,
                    };
                }
            }
            start += key_count;
        }
        Ok(rows)
    }

    /// Completes `rows`, which [`Self::find_rows`] gave for the first of `keys`.
    pub async fn read_values(
        &mut self,
        keys: &[StateKey],
        mut rows: Vec<FoundRow>,
        held_bytes: usize,
    ) -> Result<impl Iterator<Item = Option<Row>> + use<>, RequestError> {
        self.reserve(held_bytes + rows.iter().map(FoundRow::get_byte_count).sum::<usize>())?;
        let is_incomplete = |row: &FoundRow| matches!(row, FoundRow::Unread(_) | FoundRow::Referenced(..));
        if rows.iter().any(is_incomplete) {
            let (reader, this) = (&*self.snapshot.stack.checkpoint.reader, (self.priority, self.snapshot.time));
            let incomplete = rows.iter_mut().zip(keys).filter(|(row, _)| is_incomplete(row));
            let (unread, referenced): (Vec<_>, _) = incomplete.partition(|(row, _)| matches!(row, FoundRow::Unread(_)));
            let reads = unread.into_iter().map(|(row, key)| async move {
                let (priority, time) = this;
                let record = reader.get_with_priority(key, priority).await?;
                *row = record
                    .and_then(|record| record.into_row(key.key.clone(), time))
                    .map_or(FoundRow::Absent, FoundRow::Present);
                Ok::<_, LoadError>(())
            });
            Box::pin(try_join(
                try_join_all(reads.collect::<Vec<_>>()),
                read_referenced_rows(self.snapshot, referenced, self.priority),
            ))
            .await?;
        }
        Ok(rows.into_iter().map(|row| if let FoundRow::Present(row) = row { Some(row) } else { None }))
    }

    fn reserve(&mut self, total_bytes: usize) -> Result<(), Refusal> {
        (self.reserve_bytes)(total_bytes).then_some(()).ok_or(Refusal::Overloaded)
    }

    fn convert_logged_record(&self, key: &StateKey, record: Option<Record<LoggedValue>>) -> FoundRow {
        match record.map(Record::into_inline).transpose() {
            Ok(record) => self.convert_record(key, record),
            Err(record) if record.get_header().is_live(self.snapshot.time) => {
                FoundRow::Referenced(key.key.len() + record.reference.get_byte_count(), record.into())
            }
            Err(_) => FoundRow::Absent,
        }
    }

    fn convert_record(&self, key: &StateKey, record: Option<Record>) -> FoundRow {
        let record = record.or_else(|| self.unfolded.get(key).cloned());
        record
            .and_then(|record| record.into_row(key.key.clone(), self.snapshot.time))
            .map_or(FoundRow::Absent, FoundRow::Present)
    }

    fn convert_header(&self, key: &StateKey, header: Option<RecordHeader>) -> FoundRow {
        match header {
            None => self.convert_record(key, None),
            Some(header) if header.is_live(self.snapshot.time) => {
                FoundRow::Unread(key.key.len() + header.value_bytes.unwrap_or(0))
            }
            Some(_) => FoundRow::Absent,
        }
    }
}

/// Each of `rows` is [`FoundRow::Referenced`], and becomes present.
async fn read_referenced_rows(
    snapshot: &Snapshot,
    rows: Vec<(&mut FoundRow, &StateKey)>,
    priority: ReadPriority,
) -> Result<(), LoadError> {
    let get_record = |row: &FoundRow| match row {
        FoundRow::Referenced(_, record) => **record,
        _ => unreachable!("the row's value is not in a segment"),
    };
    let requests = Vec::from_iter(rows.iter().map(|(row, key)| ValueRequest::for_row(key, &get_record(row))));
    let values = match snapshot.stack.values.read_values(&requests, priority).await {
        Err(_) if is_planted(PlantedBug::TreatMissAsAbsent) && snapshot.has_missing_segment() => Vec::new(),
        result => result?,
    };
    for ((row, key), value) in rows.into_iter().zip(values) {
        let found = get_record(row).with_value(value).into_row(key.key.clone(), snapshot.time);
        *row = found.map_or(FoundRow::Absent, FoundRow::Present);
    }
    Ok(())
}

/// `row` with a value that does not retain its block.
pub(super) fn detach_row(mut row: Row) -> Row {
    let (Value::Json(bytes) | Value::Bytes(bytes)) = &mut row.value;
    if bytes.len() <= MAX_SHARED_VALUE_BYTES {
        *bytes = Bytes::copy_from_slice(bytes);
    }
    row
}
