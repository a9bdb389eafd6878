//! A transaction: checks, then mutations, decided together at one log position.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{InvalidInput, Key, KeyRange, Name, Value};
use crate::ids::Position;
use crate::time::{Timestamp, convert_to_ms};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Evaluated against the state before the transaction.
    pub checks: Vec<Check>,
    /// Applied in order; each sees the ones before it.
    pub mutations: Vec<Mutation>,
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    Row {
        table: Name,
        key: Key,
        condition: Condition,
    },
    /// No row in `range` of the table, or of its index, was written, deleted or expired after the
    /// snapshot at `position`.
    RangeUnchanged {
        table: Name,
        index: Option<Name>,
        range: KeyRange,
        position: Position,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    Exists,
    Version(Position),
    /// The row exists and its field at the dot-separated `path` compares to the JSON `operand`.
    Field {
        path: String,
        comparison: Comparison,
        operand: Bytes,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl std::str::FromStr for Comparison {
    type Err = InvalidInput;

    fn from_str(operator: &str) -> Result<Self, InvalidInput> {
        match operator {
            "==" => Ok(Self::Equal),
            "!=" => Ok(Self::NotEqual),
            "<" => Ok(Self::Less),
            "<=" => Ok(Self::LessOrEqual),
            ">" => Ok(Self::Greater),
            ">=" => Ok(Self::GreaterOrEqual),
            _ => Err(InvalidInput(format!("operator must be one of == != < <= > >=, not {operator:?}"))),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutation {
    pub table: Name,
    /// Empty for [`MutationKind::Allocate`] and [`MutationKind::DeleteRange`], whose keys the leader finds.
    pub key: Key,
    pub kind: MutationKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MutationKind {
    /// Rejects the transaction if the row exists.
    Create {
        value: Value,
        ttl_ms: Option<u64>,
    },
    Put {
        value: Value,
        ttl_ms: Option<u64>,
    },
    /// Does nothing if the row is absent.
    Delete,
    /// Changes fields of a JSON object and keeps its expiry. Rejects the transaction if the row is absent.
    Update(Vec<FieldUpdate>),
    /// Adds to an integer field; an absent row or field counts as 0. Rejects the transaction if the
    /// result is below `floor` or above `ceiling`.
    Increment {
        path: String,
        delta: i64,
        floor: Option<i64>,
        ceiling: Option<i64>,
    },
    /// Sets the expiry from the log time, or removes it. Rejects the transaction if the row is absent.
    SetExpiry {
        ttl_ms: Option<u64>,
    },
    /// Sets the whole value and keeps the expiry. Rejects the transaction if the row is absent.
    Replace {
        value: Value,
    },
    Allocate(Box<Allocation>),
    DeleteRange(Box<RangeDeletion>),
    /// As `Create`, with an expiry in log time. If that has passed, it creates no row.
    CreateUntil {
        value: Value,
        expires_at: Timestamp,
    },
}

/// Deletes each row of `range`, as [`MutationKind::Delete`] would.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDeletion {
    pub range: KeyRange,
    /// Deletes only this many rows, the first in key order.
    pub limit: Option<u32>,
}

/// Creates a row under each of the first `count` available keys, or rejects the transaction.
///
/// A key is available if the table `pool` has a row with it and the mutation's table has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub pool: Name,
    /// Searched in this order, each in key order.
    pub ranges: Vec<KeyRange>,
    pub count: u32,
    /// The keys must lie in one range and differ only in their last part, which counts up by one.
    pub is_adjacent: bool,
    pub value: Value,
    pub ttl_ms: Option<u64>,
}

/// What a mutation of a committed transaction returns. Only the transaction's log entry stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MutationResult {
    /// The value of the field after an increment, or the number of rows that a range deletion removed.
    Counter(i64),
    /// The keys that an allocation took, in the order of its search.
    Keys(Vec<Key>),
}

impl Transaction {
    /// Whether it may write a row whose key no mutation has.
    pub fn has_unnamed_rows(&self) -> bool {
        self.mutations.iter().any(|mutation| !mutation.kind.has_key())
    }
}

impl MutationKind {
    /// Whether it adds a [`MutationResult`] to the verdict.
    pub fn has_result(&self) -> bool {
        matches!(self, Self::Increment { .. } | Self::Allocate(_) | Self::DeleteRange(_))
    }

    /// Whether it writes the one row that its mutation's key names.
    pub fn has_key(&self) -> bool {
        !matches!(self, Self::Allocate(_) | Self::DeleteRange(_))
    }
}

impl Allocation {
    /// An allocation from all of `pool`, of keys that need not be adjacent and rows that do not expire.
    pub fn new(pool: &str, count: u32, value: impl Into<Value>) -> Self {
        let ranges = vec![KeyRange::all()];
        Self { pool: pool.into(), ranges, count, is_adjacent: false, value: value.into(), ttl_ms: None }
    }

    /// Restricts the search to `ranges`, in order of preference.
    #[must_use]
    pub fn ranges(self, ranges: impl IntoIterator<Item = KeyRange>) -> Self {
        Self { ranges: ranges.into_iter().collect(), ..self }
    }

    #[must_use]
    pub fn adjacent(self) -> Self {
        Self { is_adjacent: true, ..self }
    }

    /// Makes the rows expire `ttl` after the commit, and so their keys available again.
    #[must_use]
    pub fn ttl(self, ttl: Duration) -> Self {
        Self { ttl_ms: Some(convert_to_ms(ttl)), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldUpdate {
    pub path: String,
    /// JSON text, or `None` to remove the field.
    pub value: Option<Bytes>,
}
