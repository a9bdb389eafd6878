//! Flags that say which snapshot to read.

use chrono::{DateTime, FixedOffset};
use slotdb::{Consistency, Database, Position, Timestamp};

/// Without a flag, a read is linearizable.
#[derive(clap::Args)]
#[group(multiple = false)]
pub struct SnapshotArgs {
    /// Read the node's own state, which is at most 300 ms old.
    #[arg(long)]
    local: bool,
    /// Read the node's own state, whatever its age. The nodes of a mirror need it.
    #[arg(long)]
    stale: bool,
    /// Read as of this retained position.
    #[arg(long, value_name = "POSITION")]
    pub at_position: Option<u64>,
    /// Read as of this retained time, such as 2027-01-07T13:00:00Z.
    #[arg(long, value_name = "TIME")]
    at_time: Option<DateTime<FixedOffset>>,
}

impl SnapshotArgs {
    pub fn apply_to(&self, database: &Database) -> Database {
        database.with_consistency(self.get_consistency())
    }

    pub fn get_consistency(&self) -> Consistency {
        match (self.at_position, self.at_time) {
            (Some(position), _) => Consistency::AtPosition(Position(position)),
            (_, Some(time)) => Consistency::AtTime(convert_time(time)),
            _ if self.stale => Consistency::Stale,
            _ if self.local => Consistency::Local,
            _ => Consistency::Strong,
        }
    }
}

/// A `time` before 1970 becomes the earliest log time.
pub fn convert_time(time: DateTime<FixedOffset>) -> Timestamp {
    Timestamp(time.timestamp_millis().try_into().unwrap_or(0))
}
