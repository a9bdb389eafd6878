//! Partitions the transactions into files that can be replayed independently.
//!
//! A transaction on seats touches one event, so each shard has a range of events. Counters and accounts are in shard 0.
//! The orders that are probed are partitioned by customer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use slotdb_format::ids::Position;
use slotdb_format::log::StoredOutcome;
use slotdb_format::model::{Key, KeyPartRef, KeyRange};
use slotdb_format::time::Timestamp;
use tempfile::TempDir;

use super::model::RowChange;
use crate::history::{FrameFileReader, FrameFileWriter, Table, UnixMicros, Write};
use crate::workload::Hold;

/// A shard ends with the event that takes it past this size. It is replayed in memory.
const TRANSACTIONS_PER_SHARD: u64 = 100_000;
const MIN_SHARD_COUNT: u64 = 8;

#[derive(Debug, Serialize, Deserialize)]
pub enum ShardRecord {
    Entry(ShardEntry),
    /// Seats that a client was granted without an expiry.
    Sale(Hold),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ShardEntry {
    pub position: Position,
    pub time: Timestamp,
    pub author: Author,
    pub changes: Vec<RowChange>,
    /// When the client got the verdict, if the entry is a measured hold.
    pub hold_verdict_at: Option<UnixMicros>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Author {
    /// `first_position` is set if `outcome` repeats the first verdict of an idempotency key.
    Client { write: Write, outcome: StoredOutcome, first_position: Option<Position> },
    /// The entry has no record, so it may only reclaim expired rows.
    Unknown,
    /// The entry is not decided again: it is a duplicate, or of a writer that `--allow-other-writers` accepts.
    Unchecked,
}

pub struct Shards {
    directory: TempDir,
    /// By shard index, in ascending order.
    first_event_ids: Vec<u32>,
    files: Vec<Mutex<FrameFileWriter<Vec<ShardRecord>>>>,
}

impl Shards {
    /// `transaction_counts` has the number of transactions on each event.
    pub fn create(parent_directory: &Path, transaction_counts: &HashMap<u32, u64>) -> anyhow::Result<Self> {
        let max_size = (transaction_counts.values().sum::<u64>() / MIN_SHARD_COUNT).min(TRANSACTIONS_PER_SHARD);
        let (mut first_event_ids, mut size) = (vec![0], 0);
        for (&event_id, &count) in BTreeMap::from_iter(transaction_counts) {
            if size > max_size {
                first_event_ids.push(event_id);
                size = 0;
            }
            size += count;
        }
        let mut shards =
            Self { directory: tempfile::tempdir_in(parent_directory)?, first_event_ids, files: Vec::new() };
        for shard_index in 0..shards.first_event_ids.len() {
            shards.files.push(Mutex::new(FrameFileWriter::create(&shards.get_path(shard_index))?));
        }
        Ok(shards)
    }

    pub fn get_count(&self) -> usize {
        self.files.len()
    }

    pub fn locate_write(&self, write: &Write) -> usize {
        match write {
            // An order and its duplicate have the same customer.
            Write::Order(order) => order.get_customer_id() as usize % self.get_count(),
            _ => self.locate_event(get_event_id(write)),
        }
    }

    pub fn locate_row(&self, table: Table, key: &Key) -> usize {
        decode_event_id(key).filter(|_| table == Table::Seats).map_or(0, |event_id| self.locate_event(event_id))
    }

    /// The shards that can hold a row of `range`.
    pub fn locate_range(&self, table: Table, range: &KeyRange) -> Range<usize> {
        let locate_bound = |bound: &Bytes| Some(self.locate_event(decode_event_id(&Key::from_encoded(bound.clone()))?));
        match table {
            Table::Seats => {
                locate_bound(&range.start).unwrap_or(0)
                    ..locate_bound(&range.end).map_or(self.get_count(), |index| index + 1)
            }
            Table::Counters | Table::Accounts => 0..1,
            Table::Orders | Table::CustomerIndex | Table::ReferenceIndex => 0..0,
        }
    }

    pub fn append_records(&self, shard_index: usize, records: Vec<ShardRecord>) -> anyhow::Result<()> {
        self.files[shard_index].lock().expect("no thread panics while it appends").append(&records)
    }

    /// Completes the shard's file and reads it. The records are in no particular order.
    pub fn take_records(&self, shard_index: usize) -> anyhow::Result<Vec<ShardRecord>> {
        self.files[shard_index].lock().expect("no thread panics while it appends").finish()?;
        let (mut file, mut records) = (FrameFileReader::<Vec<_>>::open(&self.get_path(shard_index))?, Vec::new());
        while let Some(group) = file.read_next()? {
            records.extend(group);
        }
        Ok(records)
    }

    pub fn locate_event(&self, event_id: u32) -> usize {
        self.first_event_ids.partition_point(|&first_id| first_id <= event_id) - 1
    }

    fn get_path(&self, shard_index: usize) -> PathBuf {
        self.directory.path().join(shard_index.to_string())
    }
}

/// 0 for a write of no seat.
pub fn get_event_id(write: &Write) -> u32 {
    match write {
        Write::BestAvailable(request) => request.event_id,
        _ => write.get_hold().map_or(0, |hold| hold.seats.event_id),
    }
}

pub fn decode_event_id(key: &Key) -> Option<u32> {
    match key.decode_parts().next()? {
        Ok(KeyPartRef::Integer(event_id)) => event_id.try_into().ok(),
        _ => None,
    }
}
