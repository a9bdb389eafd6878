//! Reads and their results. Every result comes from one snapshot.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Consistency, Insert, Key, KeyRange, MutationResult, Name, RetentionStatus, Row, Selection, TableChangeSet,
    TableOptions, Value, Verdict, WatchQuery,
};
use crate::ids::{IntentId, Position};
use crate::time::Timestamp;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub query: Query,
    pub consistency: Consistency,
    /// A `Strong` or `Local` snapshot is at this position or later.
    pub min_position: Position,
    /// The reader's unfolded inserts that the query could return. The node merges in those whose
    /// key the snapshot does not have.
    pub unfolded: Vec<Insert>,
    pub timeouts: ReadTimeouts,
}

/// How long a node may keep one attempt of a read waiting. The node adds no limit of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTimeouts {
    /// What is left of the caller's timeout.
    pub total: Duration,
    /// After this long without a current state the node refuses, so that the client can try another node.
    pub catch_up: Duration,
}

impl Default for ReadTimeouts {
    fn default() -> Self {
        Self { total: Duration::MAX, catch_up: Duration::from_secs(1) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Get {
        keys: Vec<(Name, Key)>,
    },
    /// One page of a table in key order, or in the order of `index`, whose keys `range` then bounds.
    Scan {
        table: Name,
        index: Option<Name>,
        range: KeyRange,
        is_reverse: bool,
        /// It does not apply to a count.
        limit: u32,
        /// `None` returns every row whole.
        selection: Option<Arc<Selection>>,
    },
    Tables,
    /// Inserts that lost to a different row, in log order.
    Conflicts {
        after: Position,
        limit: u32,
    },
    /// Committed transactions after a position that wrote a row in `range`. The node waits up to a
    /// second for the first one.
    Changes {
        table: Name,
        range: KeyRange,
        after: Position,
    },
    /// The position that created `table`, which distinguishes it from dropped tables of the same name.
    TableCreation {
        table: Name,
    },
    /// As `Changes`, for several tables, with expiries and previous rows.
    Watch(WatchQuery),
    /// The verdict of an idempotency key, without its results.
    KeyVerdict {
        idempotency_key: String,
    },
    /// The results in the entry at `position`. They are in no snapshot, so the node reads the log.
    Results {
        position: Position,
        /// If present, the results are empty unless that entry gave this key its verdict. A named token must set it.
        idempotency_key: Option<String>,
    },
    /// The retention settings, and the extent and size of the history. No snapshot answers it.
    Retention,
    /// The indexes that are being built or wait for that.
    IndexBuilds,
    /// Whether no entry after the response's position can apply the intent. Unlike a resolve, it logs nothing.
    IsDecided {
        intent_id: IntentId,
    },
    /// Invalid if the history may have the text of a key from up to `position`, whose purge has finished. No snapshot
    /// answers it.
    KeyErasure {
        position: Position,
    },
    /// Invalid if a purge at `position` would not hash its keys. `position` is 0 for a purge at the end of the log.
    PurgeCheck {
        position: Position,
    },
    /// The ends of the batches that the leader had in flight when a strong read arrived, ascending and after the
    /// response's position. A client may have read any of them, but none has a later write. It waits for their commit
    /// only if the leader has release 0.4.0, which does not list them. No snapshot answers it.
    WrittenHeads,
    /// Whether the log has committed `head`. A successor may have given its positions to other entries.
    /// No snapshot answers it.
    IsCommitted {
        head: WrittenHead,
    },
    /// Ascending keys that divide `range` into at most `part_count` parts of about equal size.
    SplitKeys {
        table: Name,
        index: Option<Name>,
        range: KeyRange,
        part_count: u32,
    },
    /// The state of the mirror. With a `position`, the node waits until the mirror has that entry. No snapshot answers it.
    Mirror {
        position: Option<Position>,
    },
    /// The response follows every change up to its position that the connection's open watches get. It needs
    /// `Local` consistency, and no snapshot answers it.
    WatchProgress,
}

impl Query {
    /// The `after` of `Changes` or `Watch`; `None` for any other query.
    pub fn get_watch_position(&self) -> Option<Position> {
        match self {
            Self::Changes { after, .. } | Self::Watch(WatchQuery { after, .. }) => Some(*after),
            _ => None,
        }
    }

    /// Also true of the two reads with which the HTTP server checks a watch's tables and position before it opens one.
    pub fn is_part_of_watch(&self) -> bool {
        matches!(self, Self::Changes { .. } | Self::Watch(_) | Self::WatchProgress)
            || matches!(
                self,
                Self::Tables | Self::Scan { limit: 1, index: None, is_reverse: false, selection: None, .. }
            )
    }

    /// Moves a watch past the entries up to `position`, none of which has a change that it has yet to return.
    pub fn advance_watch(&mut self, position: Position) {
        match self {
            Self::Changes { after, .. } => *after = position.max(*after),
            Self::Watch(watch) if position > watch.after => (watch.after, watch.skipped_count) = (position, 0),
            _ => {}
        }
    }

    /// The same watch of the whole log.
    pub fn to_watch_from_start(&self) -> Self {
        let mut query = self.clone();
        match &mut query {
            Self::Changes { after, .. } => *after = Position(0),
            Self::Watch(watch) => (watch.after, watch.skipped_count) = (Position(0), 0),
            _ => {}
        }
        query
    }

    /// The result of `Changes` or `Watch` that has no change.
    pub fn create_empty_changes(&self) -> QueryResult {
        match self {
            Self::Changes { .. } => QueryResult::Changes(Vec::new()),
            _ => QueryResult::Watch { change_sets: Vec::new(), is_partial: false },
        }
    }

    /// The tables and ranges of `Changes` or `Watch`. Any other query has none.
    pub fn iter_watched_ranges(&self) -> impl Iterator<Item = (&Name, &KeyRange)> {
        let (single_range, ranges) = match self {
            Self::Changes { table, range, .. } => (Some((table, range)), &[][..]),
            Self::Watch(watch) => (None, &watch.ranges[..]),
            _ => (None, &[][..]),
        };
        single_range.into_iter().chain(ranges.iter().map(|(table, range)| (table, range)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResponse {
    /// The snapshot's position. For `Changes` and `Watch`, the position up to which the log was examined.
    pub position: Position,
    pub time: Timestamp,
    pub result: QueryResult,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryResult {
    /// One element for each requested key.
    Rows(Vec<Option<Row>>),
    /// `remaining` is the part of the range that this page did not cover.
    Page {
        rows: Vec<Row>,
        remaining: Option<KeyRange>,
    },
    Tables(Vec<TableInfo>),
    Conflicts(Vec<Conflict>),
    Changes(Vec<ChangeSet>),
    TableCreation(Position),
    /// If `is_partial`, the last change set lacks its later changes, and the response's position is the one before it.
    Watch {
        change_sets: Vec<TableChangeSet>,
        is_partial: bool,
    },
    /// `verdict` is `None` if the key is unused.
    KeyVerdict {
        verdict: Option<Verdict>,
        has_results: bool,
    },
    Results(Vec<MutationResult>),
    Retention(Box<RetentionStatus>),
    IndexBuilds(Vec<IndexBuildInfo>),
    IsDecided(bool),
    KeyErasure,
    PurgeCheck,
    WrittenHeads(Vec<WrittenHead>),
    IsCommitted(bool),
    SplitKeys(Vec<Key>),
    /// As `Page`, for [`super::ScanOutput::Count`].
    Count {
        row_count: u64,
        remaining: Option<KeyRange>,
    },
    Mirror(super::MirrorStatus),
    WatchProgress {
        /// A `Local` read may use the response's position for this long after the request's arrival. `None` on a mirror.
        fresh_duration: Option<Duration>,
        /// A `Local` read at that arrival would not return a row that expires by this time, but wait for the log.
        overdue_time: Timestamp,
    },
}

/// The last position of a batch, and the running hash that identifies the log up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenHead {
    pub position: Position,
    pub hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableInfo {
    pub name: Name,
    pub options: TableOptions,
    pub indexes: Vec<IndexInfo>,
    /// Every row fits them.
    #[serde(with = "super::field_map")]
    pub declared_fields: Vec<super::DeclaredField>,
    pub pending_schema: Option<super::PendingSchema>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexInfo {
    pub name: Name,
    pub paths: Vec<String>,
    pub is_unique: bool,
    pub is_ready: bool,
    /// Why the build stopped. Every token may read it, so it names no row.
    pub build_error: Option<String>,
    /// A scan that reads only these and `paths` reads no row.
    pub included_paths: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexBuildInfo {
    pub table: Name,
    pub index: Name,
    /// The index is being migrated from format 1. Its scans wait, and no node is ready.
    pub is_migration: bool,
    /// The rows that the build has read, as of about a second ago. Indexes are built one at a time.
    pub scanned_row_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub position: Position,
    pub intent_id: IntentId,
    pub insert: Insert,
}

/// The rows within a watched range that one log entry wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    pub position: Position,
    pub time: Timestamp,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: Key,
    pub kind: ChangeKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    Put {
        value: Value,
        expires_at: Option<Timestamp>,
    },
    /// The row was deleted, or reclaimed after it expired.
    Delete,
}
