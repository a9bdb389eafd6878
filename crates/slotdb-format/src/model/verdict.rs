//! What the log decided about an intent.

use serde::{Deserialize, Serialize};

use super::{InvalidInput, Key, Name, Row};
use crate::ids::Position;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// Where it was decided. A repeated idempotency key gives the position of its first use.
    pub position: Position,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    Rejected(Box<FailedCheck>),
    /// The intent does not fit the state: for example, its table does not exist.
    Invalid(InvalidInput),
    /// The id or idempotency key was resolved before the intent was applied; it never will be.
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedCheck {
    pub table: Name,
    pub key: Key,
    pub reason: FailureReason,
    /// The committed row that the check saw, without the rejected transaction's own mutations. When
    /// the verdict is repeated, for a retry or a resolve, it is `None` once that row has been
    /// overwritten or deleted or has expired.
    pub row: Option<Row>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureReason {
    RowExists,
    RowAbsent,
    VersionMismatch,
    FieldMismatch {
        path: String,
    },
    BelowFloor {
        path: String,
    },
    AboveCeiling {
        path: String,
    },
    /// `key` and `row` are those of the row that already has the indexed values.
    UniqueViolation {
        index: Name,
    },
    RangeChanged,
}
