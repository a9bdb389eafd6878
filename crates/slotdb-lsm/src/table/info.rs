//! A table's name, and what is known of it without reading it.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use slotdb_format::block::Extent;
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::StateKey;
use slotdb_format::store::ObjectName;
pub use slotdb_format::store::TABLE_DIRECTORY;
use slotdb_format::time::Timestamp;

/// An immutable object of the engine. `Display` gives its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableName {
    /// The first checkpoint that could have included the table.
    pub generation: CheckpointNumber,
    /// Random, so that no name is written twice.
    #[serde(with = "postcard::fixint::le")]
    pub id: u128,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableInfo {
    pub format: TableFormat,
    #[serde(deserialize_with = "slotdb_format::codec::deserialize_offset")]
    pub byte_count: u64,
    pub first_key: StateKey,
    pub last_key: StateKey,
    /// Includes removals.
    pub entry_count: u64,
    pub removal_count: u64,
    /// The number of records that have an expiry.
    pub expiring_count: u64,
    /// A removal has no version. If all entries are removals, the lowest version is above the highest.
    pub lowest_version: Position,
    pub highest_version: Position,
    pub earliest_expiry: Option<Timestamp>,
    pub latest_expiry: Option<Timestamp>,
    pub summary: TableSummary,
    /// The filter is followed by the index in format 1, and preceded by it in format 2.
    pub(super) index: Extent,
    pub(super) filter: Extent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableFormat {
    /// Has no statistics. Its entry count is an estimate, its versions span all positions, and it
    /// reports no removal or expiry.
    Format1,
    Format2,
}

/// What compaction records of a table. A table of format 1 has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    /// The time of the first checkpoint with an entry of this table that may still hide another. For
    /// a table that was written into the oldest run, the time of that compaction.
    pub written_at: Timestamp,
    /// The table has no record that a range tombstone up to this position deletes.
    pub filtered_through: Position,
    /// The table is left over from a step of a merge with the next older run, which is to be continued.
    pub is_draining: bool,
    /// Entries in key order, at equal intervals of weight. A large entry may appear several times.
    pub samples: Vec<Sample>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub key: StateKey,
    /// `None` for a removal.
    pub version: Option<Position>,
}

impl TableInfo {
    /// The end of the object, which holds the filter and the index.
    pub(super) fn get_metadata_range(&self) -> Range<u64> {
        self.index.offset.min(self.filter.offset)..self.byte_count
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_object_name().fmt(formatter)
    }
}

impl TableName {
    pub(super) fn to_object_name(self) -> ObjectName {
        ObjectName::Table { generation: self.generation, id: self.id }
    }
}
