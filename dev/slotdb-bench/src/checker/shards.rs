//! Partitions the transactions into files that can be replayed independently.
//!
//! A transaction on seats touches one event, so seats are partitioned by event. Counters and accounts are in shard 0.

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use slotdb_format::ids::Position;
use slotdb_format::log::StoredOutcome;
use slotdb_format::model::{Key, KeyPartRef, KeyRange};
use slotdb_format::time::Timestamp;
use tempfile::TempDir;

use super::model::RowChange;
use crate::history::{FrameFileReader, FrameFileWriter, Table, Write};
use crate::workload::Hold;

/// The average size of a shard, which is replayed in memory.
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
    files: Vec<Mutex<FrameFileWriter<Vec<ShardRecord>>>>,
}

impl Shards {
    pub fn create(parent_directory: &Path, transaction_count: u64) -> anyhow::Result<Self> {
        let mut shards = Self { directory: tempfile::tempdir_in(parent_directory)?, files: Vec::new() };
        for shard_index in 0..(transaction_count / TRANSACTIONS_PER_SHARD).max(MIN_SHARD_COUNT) as usize {
            shards.files.push(Mutex::new(FrameFileWriter::create(&shards.get_path(shard_index))?));
        }
        Ok(shards)
    }

    pub fn get_count(&self) -> usize {
        self.files.len()
    }

    pub fn locate_write(&self, write: &Write) -> usize {
        match write {
            Write::Hold { hold, .. } | Write::Renew { hold, .. } | Write::Release(hold) => {
                self.locate_event(hold.seats.event_id)
            }
            Write::BestAvailable(request) => self.locate_event(request.event_id),
            _ => 0,
        }
    }

    pub fn locate_row(&self, table: Table, key: &Key) -> usize {
        decode_event_id(key).filter(|_| table == Table::Seats).map_or(0, |event_id| self.locate_event(event_id))
    }

    /// The shards that can hold a row of `range`, without duplicates.
    pub fn locate_range(&self, table: Table, range: &KeyRange) -> Vec<usize> {
        let [first, last] = [&range.start, &range.end].map(|bound| decode_event_id(&Key::from_encoded(bound.clone())));
        match (table, first.zip(last)) {
            (Table::Orders, _) => Vec::new(),
            (Table::Counters | Table::Accounts, _) => vec![0],
            (Table::Seats, Some((first, last))) => {
                (first..=last).take(self.get_count()).map(|event_id| self.locate_event(event_id)).collect()
            }
            (Table::Seats, None) => (0..self.get_count()).collect(),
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

    fn locate_event(&self, event_id: u32) -> usize {
        event_id as usize % self.get_count()
    }

    fn get_path(&self, shard_index: usize) -> PathBuf {
        self.directory.path().join(shard_index.to_string())
    }
}

fn decode_event_id(key: &Key) -> Option<u32> {
    match key.decode_parts().next()? {
        Ok(KeyPartRef::Integer(event_id)) => event_id.try_into().ok(),
        _ => None,
    }
}
