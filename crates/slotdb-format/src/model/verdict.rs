//! What the log decided about an intent.

use serde::{Deserialize, Serialize};

use super::{InvalidInput, Key, MutationResult, Name, Row};
use crate::ids::Position;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// Where it was decided. A repeated idempotency key gives the position of its first use.
    pub position: Position,
    pub outcome: Outcome,
    /// One for each increment and allocation of a committed transaction, or none once its entry has left the history.
    /// They are not part of the encoding, which is frozen; see [`crate::wire::ClientResponse::DecidedWithResults`].
    #[serde(skip)]
    pub results: Vec<MutationResult>,
    /// The commit had results, but its entry has left the history. It is not part of the encoding either.
    #[serde(skip)]
    pub are_results_lost: bool,
}

impl Verdict {
    /// A verdict without results.
    pub fn new(position: Position, outcome: Outcome) -> Self {
        Self { position, outcome, results: Vec::new(), are_results_lost: false }
    }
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

impl FailedCheck {
    /// Whether an allocation found too few available keys in the pool `table`.
    pub fn is_exhausted(&self) -> bool {
        self.reason == FailureReason::RowAbsent && self.key.as_bytes().is_empty()
    }

    /// Whether an [`super::Operation::Attempt`] found that its idempotency key has a verdict. It names no table then.
    pub fn is_key_used(&self) -> bool {
        self.table.is_empty()
    }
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
