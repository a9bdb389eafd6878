//! What clients sent and received, and which faults were active.
//!
//! Times are microseconds since the start of the run, on the recorder's monotonic clock.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotdb::model::{Name, Operation, Verdict};
use slotdb::{
    ChangeSet, Conflict, Consistency, IntentId, Key, KeyRange, MutationResult, Position, Row, TableChangeSet, Timestamp,
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The wall clock at time 0.
    pub start_time: Timestamp,
    pub node_count: usize,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub deliveries: Vec<Delivery>,
    pub feeds: Vec<Feed>,
    /// The results of every commit that the Rust client reported, which a `Verdict` does not serialize.
    pub results: Vec<ReportedResults>,
    pub key_lookups: Vec<KeyLookup>,
    #[serde(default)]
    pub draft_events: Vec<DraftEvent>,
    #[serde(default)]
    pub selection_events: Vec<SelectionEvent>,
    pub retention_ms: u64,
    /// The positions that were refused as not retained, each with the time of the refusal.
    pub retention_refusals: Vec<(Position, u64)>,
    pub purge: Option<Purge>,
    pub erasure: Option<Erasure>,
    pub faults: Vec<FaultWindow>,
    /// The conflicts listing before a purge and after the final recovery.
    pub conflicts: Vec<Conflict>,
    /// Bulk deletes, which only garbage collection sends.
    pub bulk_delete_count: u64,
    /// The writer ids that the client of `--burst-writes` used.
    pub burst_writer_id_count: u64,
    pub backups: Vec<Backup>,
    pub promotion: Option<Promotion>,
    /// Events that show what the run covered, by name.
    pub counts: BTreeMap<String, u64>,
    /// Node panics and exits that the recorder did not cause, and requests that failed after all faults ended.
    pub failures: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub client_index: usize,
    pub start_us: u64,
    pub end_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub call: Call,
    /// `Operation::Abort` is a call of `resolve_intent` for `intent_id`.
    pub operation: Operation,
    pub intent_id: Option<IntentId>,
    /// What a read-write transaction read before it committed.
    pub read_set: Vec<Selection>,
    pub result: WriteResult,
}

impl Write {
    pub fn is_unknown_without_id(&self) -> bool {
        self.result == WriteResult::Unknown && self.intent_id.is_none()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteResult {
    Decided(Verdict),
    /// Acknowledged by the direct path.
    Stored,
    /// Refused, invalid, or a read-write transaction that conflicted.
    NotApplied(String),
    /// Has no intent id if an HTTP connection was lost.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub call: Call,
    pub consistency: Consistency,
    /// Whether the read followed the final recovery from the bucket alone.
    pub is_final: bool,
    pub position: Position,
    /// Not every read method returns the log time.
    pub time: Option<Timestamp>,
    pub selection: Selection,
}

/// A query and all the rows that it returned, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Selection {
    pub table: Name,
    pub filter: Filter,
    pub rows: Vec<Row>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Filter {
    /// Sorted and distinct.
    Keys(Vec<Key>),
    Range(KeyRange),
    /// An index scan for one value of the indexed field.
    Indexed(i64),
    /// The same, for the row keys in a range: what an index scan that reached its limit covers.
    IndexedRange(i64, KeyRange),
}

/// A backup and its restored copy, whose rows at `position` are among the final reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backup {
    pub prefix: String,
    pub start_us: u64,
    /// The end of the backup's log.
    pub position: Position,
    /// The keys of `ORDERS` after the restored inbox was folded.
    pub order_keys: BTreeSet<Key>,
}

/// The promotion of an asynchronous mirror, whose rows at `fork_position` are among the reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Promotion {
    pub fork_position: Position,
    /// The highest for which `wait_until_mirrored` has returned.
    pub confirmed_position: Position,
    /// The verdicts that `slotdb lost-writes` lists.
    pub lost_positions: BTreeSet<Position>,
    /// A node of the old primary that started after the promotion has decided a write.
    pub has_old_primary_answered: bool,
}

/// One result of a watch on a whole table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub table: Name,
    /// The position of the watch's previous result, or the position after which it started.
    pub after: Position,
    pub change_set: ChangeSet,
}

/// Everything that a watch of `FEED_TABLES` with previous rows returned between two positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Feed {
    pub after: Position,
    pub end_position: Position,
    pub change_sets: Vec<TableChangeSet>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportedResults {
    pub call: Call,
    pub position: Position,
    pub results: Vec<MutationResult>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SelectionEvent {
    /// The `rows` and the `row_count` of a scan for tags from `min_tag` on, beside the `tags` of its whole range.
    Scan { min_tag: i64, tags: Vec<(Key, Position, Option<i64>)>, rows: Vec<Row>, row_count: u64 },
    /// The rows that do not fit the schema that their table has at `position`.
    Schema { position: Position, misfit_keys: Vec<Key> },
    /// A subscription's position after it has acknowledged one position, and then an earlier one.
    Subscription { acknowledged: Position, stored: Position },
}

/// A call on `DRAFTS`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DraftEvent {
    /// A creation, an index build or a drop, with any outcome.
    SchemaChange { start_us: u64, position: Position },
    /// An insert that the direct path acknowledged at `end_us`, with its later verdict.
    StoredInsert { end_us: u64, position: Position, is_committed: bool },
    /// A keyed check that a stored row is unchanged, after another client has overwritten it.
    StaleCheck { first: CheckOutcome, retry: Option<CheckOutcome> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckOutcome {
    Committed,
    Rejected(Position),
    Invalid,
}

/// A strong lookup of an idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyLookup {
    pub call: Call,
    pub key: String,
    pub verdict: Option<Verdict>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Purge {
    pub start_us: u64,
    pub position: Position,
}

/// A search of the buckets and caches after a purge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Erasure {
    /// The objects and files that have a value that was overwritten before the purge.
    pub remaining_copies: Vec<String>,
    /// Shows that the search can find a value.
    pub is_live_value_found: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultWindow {
    pub description: String,
    pub affects_storage: bool,
    pub limits_cpu: bool,
    /// The nodes that are stopped or whose storage requests are affected.
    pub impaired_nodes: Vec<usize>,
    pub start_us: u64,
    pub end_us: u64,
}
