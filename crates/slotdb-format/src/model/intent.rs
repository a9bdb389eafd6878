//! Intents: the requests that get a position in the log.

use serde::{Deserialize, Serialize};

use super::{Insert, Key, MutationKind, Name, Transaction, Value};
use crate::ids::{IntentId, Position, Sequence};
use crate::writer_day::WriterDay;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub id: IntentId,
    /// For every lower sequence number, the writer has either the logged verdict or a definite
    /// refusal. The state drops those verdicts and never applies one of those numbers again.
    pub settled_below: Sequence,
    pub operation: Operation,
}

impl Intent {
    /// How many earlier verdicts the writer's record may have to keep.
    pub fn count_unsettled(&self) -> u64 {
        self.id.sequence.0.saturating_sub(self.settled_below.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Transaction(Transaction),
    Insert(Insert),
    /// Commits without effect if the table exists with the same options.
    CreateTable {
        name: Name,
        options: TableOptions,
    },
    /// Starts building an index on the JSON fields at `paths`.
    CreateIndex {
        table: Name,
        name: Name,
        paths: Vec<String>,
        is_unique: bool,
    },
    /// Logs [`super::Outcome::Aborted`] unless the intent's id is already applied. It is sent with
    /// the id to resolve, possibly by another process, and with `settled_below` 0.
    Abort,
    /// Gives the first verdict of an idempotency key, or else marks the key as aborted.
    ResolveKey(String),
    /// Sets how long history and idempotency keys are kept. `None` leaves a setting unchanged.
    SetRetention {
        history_ms: Option<u64>,
        idempotency_key_ms: Option<u64>,
    },
    /// Deletes a table with its rows and indexes. Invalid if it does not exist.
    DropTable {
        name: Name,
    },
    /// Deletes an index, also while it is being built. Invalid if it does not exist.
    DropIndex {
        table: Name,
        name: Name,
    },
    /// One attempt of a closure with an idempotency key. Attempts differ in what they have read, so only a commit
    /// uses the key. If the key has a verdict, the attempt is rejected as if a range that it read had changed.
    Attempt(Transaction),
    /// Gives up the history before `position`, or before this entry. Checkpoints then erase it. The entry follows the
    /// removal of the rows that had expired at its arrival. Invalid if a subscription has not acknowledged that position.
    Purge {
        position: Option<Position>,
    },
    /// Refuses the writer ids dated before `first_day` from here on. Checkpoints then delete their records.
    RetireWriters {
        first_day: WriterDay,
    },
    /// As `CreateIndex`, but invalid unless `table` was created at `table_position`.
    CreatePinnedIndex {
        table: Name,
        table_position: Position,
        name: Name,
        paths: Vec<String>,
        is_unique: bool,
    },
    /// Adds, changes or removes the mirror. Invalid if the database has another mirror than `mirror_id`, or has none
    /// although `is_new` is unset.
    SetMirror {
        mirror_id: crate::ids::DatabaseId,
        is_new: bool,
        setting: Option<Box<super::MirrorSetting>>,
    },
    /// As `CreateIndex`, or `CreatePinnedIndex`, for an ordinary index whose entries also hold other fields.
    CreateCoveringIndex {
        table: Name,
        table_position: Option<Position>,
        name: Name,
        paths: Vec<String>,
        included_paths: Vec<String>,
    },
    /// Starts checking that the rows of `table` have `fields`. Without fields, it removes the schema.
    SetSchema {
        table: Name,
        fields: Vec<super::DeclaredField>,
    },
    /// As `Purge`, whatever the subscriptions have acknowledged.
    ForcePurge {
        position: Option<Position>,
    },
    /// An `Insert` with an idempotency key, from cluster version 6 on. It has the form of one `Create`, which is what
    /// earlier versions send in its place, so a repeat across the raise gets the first verdict.
    KeyedInsert(Transaction),
    /// Gives rows their lost values back, from cluster version 6 on. It omits those that no longer have their `version`.
    /// Only a node sends it, since nothing but the checksum of its copy shows that a value matches the row's index entries.
    RecoverValues(Vec<RecoverableRow>),
}

/// A row that has a marker in a checkpoint, and the value that the marker has replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoverableRow {
    pub table: Name,
    pub key: Key,
    pub version: Position,
    pub value: Value,
}

impl Operation {
    pub fn get_transaction(&self) -> Option<&Transaction> {
        match self {
            Self::Transaction(transaction) | Self::Attempt(transaction) | Self::KeyedInsert(transaction) => {
                Some(transaction)
            }
            _ => None,
        }
    }

    /// Whether it does more than store rows that do not expire, as a hold or a confirmation does. Under overload, the
    /// other writes, the *bulk* ones, wait first.
    pub fn is_urgent(&self) -> bool {
        let is_bulk = |kind: &MutationKind| {
            matches!(kind, MutationKind::Create { ttl_ms: None, .. } | MutationKind::Put { ttl_ms: None, .. })
        };
        match self.get_transaction() {
            Some(Transaction { checks, mutations, .. }) => {
                !checks.is_empty() || !mutations.iter().all(|mutation| is_bulk(&mutation.kind))
            }
            None => !matches!(self, Self::Insert(_)),
        }
    }

    /// Whether its verdict can have results.
    pub fn may_have_results(&self) -> bool {
        let mut mutations = self.get_transaction().into_iter().flat_map(|transaction| &transaction.mutations);
        matches!(self, Self::Abort | Self::ResolveKey(_)) || mutations.any(|mutation| mutation.kind.has_result())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableOptions {
    /// The table accepts the direct path, keeps tombstones and cannot have a unique index.
    pub direct: bool,
}

/// How an insert becomes durable. Every other operation takes the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// The same as `Log`.
    #[default]
    Auto,
    /// An insert into a direct table may be acknowledged before its verdict, and can then lose a race for its key.
    Direct,
    /// The result is always the verdict.
    Log,
}

/// An intent with the inserts that must be logged before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The writer's acknowledged inserts whose fold it has not seen yet.
    pub unfolded: Vec<Intent>,
    pub intent: Intent,
}
