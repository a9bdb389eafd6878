//! What clients sent and received. Each client writes one file; the checker reads them all.
//!
//! A request's `started_at` is read before it is sent and its `completed_at` after the answer
//! arrives, so the recorded interval always contains the real one.

mod clock;
mod file;
mod write;

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::model::{Key, KeyRange};
use slotdb_format::time::Timestamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use clock::{Clock, UnixMicros};
pub use file::{FrameFileReader, FrameFileWriter};
pub use write::{ACCOUNT_COUNT, BALANCE_FIELD, OPENING_BALANCE, Table, TableNames, Write, parse_integer_field};

const FILE_EXTENSION: &str = "history";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// The first event of a file.
    Start(ClientInfo),
    Write(WriteRecord),
    Read(ReadRecord),
    Fault(FaultRecord),
    /// The node that the client was connected to just before the fault.
    NodeAddress(String),
    /// The last event of a complete file.
    End,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientInfo {
    pub table_prefix: String,
    /// `None` for a client whose requests are checked but not measured.
    pub schedule: Option<Schedule>,
    /// The client only polls for the latest position.
    pub is_observer: bool,
    /// Set from [`Event::NodeAddress`] when the file is loaded.
    #[serde(skip)]
    pub node_address: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub load_start: UnixMicros,
    /// The end of the warm-up.
    pub measure_start: UnixMicros,
    pub end: UnixMicros,
}

impl Schedule {
    /// When a single fault is injected.
    pub fn get_midpoint(&self) -> UnixMicros {
        self.measure_start + (self.end - self.measure_start) / 2
    }

    pub fn is_measured(&self, time: UnixMicros) -> bool {
        (self.measure_start..self.end).contains(&time)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    pub scheduled_at: UnixMicros,
    pub started_at: UnixMicros,
    pub completed_at: UnixMicros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRecord {
    /// An index into [`History::clients`], set when the file is loaded.
    #[serde(skip)]
    pub client_index: usize,
    pub timing: Timing,
    pub write: Write,
    /// `None` if the client refused the write before it had an id.
    pub intent_id: Option<IntentId>,
    pub result: WriteResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteResult {
    /// Acknowledged by the direct path.
    Stored,
    Committed(Position),
    Rejected(Position),
    /// Certainly not applied.
    Refused,
    Unknown,
}

impl WriteResult {
    pub fn is_acknowledged(self) -> bool {
        !matches!(self, Self::Refused | Self::Unknown)
    }

    pub fn get_position(self) -> Option<Position> {
        match self {
            Self::Committed(position) | Self::Rejected(position) => Some(position),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRecord {
    /// An index into [`History::clients`], set when the file is loaded.
    #[serde(skip)]
    pub client_index: usize,
    pub timing: Timing,
    /// The read belongs to `--read-rate`; other reads exist only to be checked.
    pub is_load: bool,
    pub result: ReadResult,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadResult {
    Page(Page),
    /// A client read an order after that order was acknowledged to it.
    OwnOrder {
        order_id: u128,
        is_intact: bool,
    },
    Failed,
}

/// One page of a scan, reduced to a digest of its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub table: Table,
    /// The range whose rows the page claims to hold completely.
    pub range: KeyRange,
    pub is_strong: bool,
    pub position: Position,
    pub digest: RowsDigest,
    /// Set for a scan of all accounts.
    pub balance_total: Option<i64>,
}

/// A summary of rows that depends on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsDigest {
    pub row_count: u64,
    hash: u64,
}

impl RowsDigest {
    /// Takes the results of [`hash_row`] in ascending key order.
    pub fn new(row_hashes: impl Iterator<Item = u64>) -> Self {
        row_hashes.fold(Self::default(), |digest, row_hash| Self {
            row_count: digest.row_count + 1,
            hash: digest.hash.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(row_hash),
        })
    }
}

pub fn hash_row(key: &Key, value: &[u8], version: Position, expires_at: Option<Timestamp>) -> u64 {
    let metadata = version.0.rotate_left(42) ^ expires_at.map_or(0, |time| time.0);
    xxh3_64_with_seed(key.as_bytes(), xxh3_64(value) ^ metadata)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultRecord {
    pub name: String,
    pub started_at: UnixMicros,
    pub ended_at: UnixMicros,
    /// The node that the fault was aimed at.
    pub node_address: Option<String>,
    pub storage: StorageCondition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageCondition {
    Healthy,
    /// Some requests fail or stall, so a live fold task may be late.
    Degraded,
    /// No request that arrives in this interval is applied.
    Unreachable(UnixMicros, UnixMicros),
}

/// Creates the file of one client in `directory`. `name` must be unique within the run.
pub fn create_history_file(directory: &Path, name: &str, info: ClientInfo) -> anyhow::Result<FrameFileWriter<Event>> {
    let mut file = FrameFileWriter::create(&directory.join(format!("{name}.{FILE_EXTENSION}")))?;
    file.append(&Event::Start(info))?;
    Ok(file)
}

/// The records of all clients of one run.
#[derive(Clone, Debug, Default)]
pub struct History {
    pub clients: Vec<ClientInfo>,
    pub writes: Vec<WriteRecord>,
    pub reads: Vec<ReadRecord>,
    pub faults: Vec<FaultRecord>,
}

impl History {
    /// Loads every history file in `directories`.
    pub fn load(directories: &[PathBuf]) -> anyhow::Result<Self> {
        let mut history = Self::default();
        directories.iter().try_for_each(|directory| history.load_directory(directory))?;
        ensure!(!history.clients.is_empty(), "{directories:?} contain no .{FILE_EXTENSION} file");
        let prefix = history.get_table_prefix();
        if let Some(other) = history.clients.iter().find(|client| client.table_prefix != prefix) {
            bail!("the histories mix the table prefixes {prefix:?} and {:?}", other.table_prefix);
        }
        Ok(history)
    }

    pub fn load_directory(&mut self, directory: &Path) -> anyhow::Result<()> {
        for entry in std::fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == FILE_EXTENSION) {
                self.load_file(&path).with_context(|| format!("cannot load {}", path.display()))?;
            }
        }
        Ok(())
    }

    pub fn get_table_prefix(&self) -> &str {
        self.clients.first().map_or("", |client| &client.table_prefix)
    }

    /// The interval in which every scheduled client was under measurement.
    pub fn get_schedule(&self) -> Schedule {
        let schedules = self.clients.iter().filter_map(|client| client.schedule);
        let intersect = |left: Schedule, right: Schedule| Schedule {
            load_start: left.load_start.min(right.load_start),
            measure_start: left.measure_start.max(right.measure_start),
            end: left.end.min(right.end),
        };
        schedules.reduce(intersect).unwrap_or_default()
    }

    /// When each verdict of a checked write reached its client, in ascending order.
    pub fn collect_verdict_times(&self) -> Vec<UnixMicros> {
        let decided = self.writes.iter().filter(|record| !record.write.is_insert() && record.result.is_acknowledged());
        let mut times: Vec<UnixMicros> = decided.map(|record| record.timing.completed_at).collect();
        times.sort_unstable();
        times
    }

    fn load_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let mut file = FrameFileReader::open(path)?;
        let Some(Event::Start(info)) = file.read_next()? else { bail!("it does not begin with a start event") };
        let client_index = self.clients.len();
        self.clients.push(info);
        loop {
            match file.read_next()? {
                Some(Event::Write(record)) => self.writes.push(WriteRecord { client_index, ..record }),
                Some(Event::Read(record)) => self.reads.push(ReadRecord { client_index, ..record }),
                Some(Event::Fault(record)) => self.faults.push(record),
                Some(Event::NodeAddress(address)) => self.clients[client_index].node_address = Some(address),
                Some(Event::End) => return Ok(()),
                Some(Event::Start(_)) => bail!("it has two start events"),
                None => bail!("it has no end event; its worker did not finish"),
            }
        }
    }
}
