//! What clients sent and received. Each client writes one file; the checker reads them all.
//!
//! A request's `started_at` is read before it is sent and its `completed_at` after the answer
//! arrives, so the recorded interval always contains the real one.

mod best_available;
mod clock;
mod file;
mod frontier;
mod load;
mod watch;
mod write;

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use best_available::{BestAvailable, STADIUM_ROW_COUNT};
pub use clock::{Clock, UnixMicros};
pub use file::{FrameFileReader, FrameFileWriter};
pub use frontier::{Frontier, FrontierBuilder};
pub use load::{History, WriteReader};
pub use watch::{Delivery, WatchRecord};
pub use write::{ACCOUNT_COUNT, BALANCE_FIELD, OPENING_BALANCE, Table, TableNames, Write, parse_integer_field};

const FILE_EXTENSION: &str = "history";

/// `benchmarks/rolling-upgrade` checks histories of the previous release, so append variants here and in every
/// recorded type, and add no encoded fields.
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
    Watch(WatchRecord),
    OrderIndexCount(u8),
    MeasurementEnd(UnixMicros),
}

impl Event {
    /// When the client was told a position, and that position.
    pub fn get_report(&self) -> Option<(UnixMicros, Position)> {
        match self {
            Self::Write(record) => Some((record.timing.completed_at, record.result.get_position()?)),
            Self::Read(ReadRecord { timing, result: ReadResult::Page(page), .. }) => {
                Some((timing.completed_at, page.position))
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientInfo {
    pub table_prefix: String,
    /// The value of `--order-indexes`. It is recorded as [`Event::OrderIndexCount`].
    #[serde(skip)]
    pub order_index_count: u8,
    /// `None` for a client whose requests are checked but not measured.
    #[serde(with = "recorded_schedule")]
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
    /// The start of the cool-down.
    pub measure_end: UnixMicros,
    pub end: UnixMicros,
}

/// Encodes a schedule without `measure_end`, which is recorded as [`Event::MeasurementEnd`].
mod recorded_schedule {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Schedule, UnixMicros};

    pub fn serialize<S: Serializer>(schedule: &Option<Schedule>, serializer: S) -> Result<S::Ok, S::Error> {
        schedule.map(|schedule| (schedule.load_start, schedule.measure_start, schedule.end)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Schedule>, D::Error> {
        let times = Option::<(UnixMicros, UnixMicros, UnixMicros)>::deserialize(deserializer)?;
        Ok(times.map(|(load_start, measure_start, end)| Schedule { load_start, measure_start, measure_end: end, end }))
    }
}

impl Schedule {
    /// When a single fault is injected.
    pub fn get_midpoint(&self) -> UnixMicros {
        self.measure_start + (self.measure_end - self.measure_start) / 2
    }

    pub fn is_measured(&self, time: UnixMicros) -> bool {
        (self.measure_start..self.measure_end).contains(&time)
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
    /// The highest position that this client had been told when the request started.
    pub seen_position: Position,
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
    /// The highest position that this client had been told when the request started.
    pub seen_position: Position,
    pub kind: ReadKind,
    pub result: ReadResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadKind {
    /// It is checked but not timed.
    Probe,
    SeatMap,
    FreshOrder,
    OldOrder,
    Scraper,
}

impl ReadKind {
    /// Whether the read belongs to `--read-rate`.
    pub fn is_load(self) -> bool {
        matches!(self, Self::SeatMap | Self::FreshOrder | Self::OldOrder)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadResult {
    Page(Page),
    /// A client read an order that was acknowledged to it, or one of `--stored-rows`.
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
    /// The rows came in the requested order.
    pub is_sorted: bool,
    /// Set for a scan of all accounts.
    pub balance_total: Option<i64>,
}

/// A summary of a set of rows. The digests of disjoint sets add up to that of their union.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsDigest {
    pub row_count: u64,
    hash: u64,
}

impl RowsDigest {
    /// `value_hash` is the XXH3-64 of the row's value.
    #[inline]
    pub fn from_row(key: &[u8], value_hash: u64, version: Position, expires_at: Option<Timestamp>) -> Self {
        let metadata = version.0.rotate_left(42) ^ expires_at.map_or(0, |time| time.0);
        Self { row_count: 1, hash: xxh3_64_with_seed(key, value_hash ^ metadata) }
    }

    /// `content` is the hash of the new value and its expiry, or `None` for a deletion.
    pub fn from_change(key: &[u8], content: Option<(u64, Option<Timestamp>)>) -> Self {
        let (value_hash, expires_at) = content.unwrap_or_default();
        Self::from_row(key, value_hash, Position(0), expires_at)
    }
}

impl std::ops::AddAssign for RowsDigest {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.hash = self.hash.wrapping_add(other.hash);
    }
}

impl std::iter::Sum for RowsDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        let mut total = Self::default();
        digests.for_each(|digest| total += digest);
        total
    }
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
    let index_count = Event::OrderIndexCount(info.order_index_count);
    let measurement_end = info.schedule.map(|schedule| Event::MeasurementEnd(schedule.measure_end));
    file.append(&Event::Start(info))?;
    file.append(&index_count)?;
    measurement_end.iter().try_for_each(|event| file.append(event))?;
    Ok(file)
}

/// Writes the whole file of a client that did not track `seen_position`, which is derived from the events' times.
pub fn write_history_file(directory: &Path, name: &str, info: ClientInfo, events: Vec<Event>) -> anyhow::Result<()> {
    let mut frontier = FrontierBuilder::default();
    frontier.add_reports(events.iter().filter_map(Event::get_report));
    let (frontier, mut file) = (frontier.finish(), create_history_file(directory, name, info)?);
    for mut event in events {
        if let Event::Write(WriteRecord { timing, seen_position, .. })
        | Event::Read(ReadRecord { timing, seen_position, .. }) = &mut event
        {
            *seen_position = frontier.get_position_before(timing.started_at, Duration::ZERO);
        }
        file.append(&event)?;
    }
    file.append(&Event::End)?;
    file.finish()
}
