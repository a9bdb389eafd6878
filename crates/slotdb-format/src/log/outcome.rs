//! Verdicts as the log, writer records and idempotency records store them. Part of the stored format.
//!
//! A stored rejection has the version of the row that its check saw, never the row. The node that
//! answers the client reads the row from its own state. Results are only in the entry that committed, so they
//! leave the bucket with its history. The layout is a superset of format 1's.

use serde::{Deserialize, Deserializer, Serialize};

use crate::codec::get_encoded_size;
use crate::ids::Position;
use crate::model::{FailedCheck, FailureReason, InvalidInput, Key, MutationResult, Name, Outcome, Row, Verdict};
use crate::time::Timestamp;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredVerdict {
    pub position: Position,
    pub outcome: StoredOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredOutcome {
    Committed,
    Rejected(Box<StoredRejection>),
    /// The message may name tables, keys and field paths, but has no part of a row's value.
    Invalid(#[serde(deserialize_with = "deserialize_message")] String),
    Aborted,
    /// A commit that has results. The list is empty in every copy but that of the entry at the verdict's position.
    CommittedWithResults(Vec<MutationResult>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRejection {
    pub table: Name,
    pub key: Key,
    pub reason: StoredReason,
    /// `None` if the check saw no row. It is the verdict's own position if an earlier mutation of
    /// the rejected transaction wrote the row.
    #[serde(with = "row_reference")]
    pub row_version: Option<Position>,
}

/// The stored form of [`FailureReason`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredReason {
    RowExists,
    RowAbsent,
    VersionMismatch,
    FieldMismatch { path: String },
    BelowFloor { path: String },
    AboveCeiling { path: String },
    UniqueViolation { index: Name },
    RangeChanged,
}

impl StoredVerdict {
    /// The verdict that a client gets. A rejection shows `row`.
    pub fn to_verdict(&self, row: Option<Row>) -> Verdict {
        let outcome = match &self.outcome {
            StoredOutcome::Committed => Outcome::Committed,
            StoredOutcome::CommittedWithResults(results) => {
                return Verdict { results: results.clone(), ..Verdict::new(self.position, Outcome::Committed) };
            }
            StoredOutcome::Rejected(rejection) => {
                let StoredRejection { table, key, reason, .. } = (**rejection).clone();
                Outcome::Rejected(Box::new(FailedCheck { table, key, reason: reason.into(), row }))
            }
            StoredOutcome::Invalid(message) => Outcome::Invalid(InvalidInput(message.clone())),
            StoredOutcome::Aborted => Outcome::Aborted,
        };
        Verdict::new(self.position, outcome)
    }
}

impl StoredOutcome {
    pub fn is_committed(&self) -> bool {
        matches!(self, Self::Committed | Self::CommittedWithResults(_))
    }

    pub fn has_results(&self) -> bool {
        matches!(self, Self::CommittedWithResults(_))
    }

    /// The copy that a record of the state may hold.
    #[must_use]
    #[inline]
    pub fn without_results(self) -> Self {
        if self.has_results() { Self::CommittedWithResults(Vec::new()) } else { self }
    }

    /// `None` unless this is a rejection whose check saw a row.
    pub fn find_rejection_with_row(&self) -> Option<&StoredRejection> {
        match self {
            Self::Rejected(rejection) if rejection.row_version.is_some() => Some(rejection),
            _ => None,
        }
    }

    /// Removes all text of users, except for the names that are still in the schema. `has_name(table, index)` tells
    /// whether that table, or that index of it, exists. Every field and variant is named, so a new one needs a rule.
    pub fn erase_user_text(&mut self, has_name: impl Fn(&str, Option<&str>) -> bool) {
        match self {
            Self::Rejected(rejection) => rejection.erase_user_text(has_name),
            Self::Invalid(message) => *message = "the request was invalid; a purge has erased the reason".to_owned(),
            Self::CommittedWithResults(results) => results.clear(),
            Self::Committed | Self::Aborted => {}
        }
    }

    /// Encoded size of an outcome other than `Committed`, for which it is 0.
    pub fn get_failure_bytes(&self) -> usize {
        if matches!(self, Self::Committed) { 0 } else { get_encoded_size(self) }
    }
}

impl StoredRejection {
    /// Replaces the name of a table or index that no longer exists.
    pub const ERASED_NAME: &str = "(erased)";

    fn erase_user_text(&mut self, has_name: impl Fn(&str, Option<&str>) -> bool) {
        let Self { table, key, reason, row_version } = self;
        // An absent row with the empty key means an exhausted pool, so any other gets a placeholder.
        let needs_key = *reason == StoredReason::RowAbsent && *key != Key::default();
        (*key, *row_version) = (if needs_key { Key::from("") } else { Key::default() }, None);
        match reason {
            StoredReason::FieldMismatch { path }
            | StoredReason::BelowFloor { path }
            | StoredReason::AboveCeiling { path } => path.clear(),
            StoredReason::UniqueViolation { index } if !has_name(table, Some(index)) => {
                *index = Self::ERASED_NAME.into()
            }
            StoredReason::UniqueViolation { index: _ }
            | StoredReason::RowExists
            | StoredReason::RowAbsent
            | StoredReason::VersionMismatch
            | StoredReason::RangeChanged => {}
        }
        // The empty name marks an attempt whose idempotency key is used.
        if !table.is_empty() && !has_name(table, None) {
            *table = Self::ERASED_NAME.into();
        }
    }
}

impl From<Outcome> for StoredOutcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed => Self::Committed,
            Outcome::Rejected(failed_check) => {
                let FailedCheck { table, key, reason, row } = *failed_check;
                // The key may be a slice of a buffer that also holds a row.
                let key = Key::from_encoded(key.as_bytes().to_vec().into());
                let row_version = row.map(|row| row.version);
                Self::Rejected(Box::new(StoredRejection { table, key, reason: reason.into(), row_version }))
            }
            Outcome::Invalid(InvalidInput(message)) => Self::Invalid(message),
            Outcome::Aborted => Self::Aborted,
        }
    }
}

impl From<FailureReason> for StoredReason {
    fn from(reason: FailureReason) -> Self {
        match reason {
            FailureReason::RowExists => Self::RowExists,
            FailureReason::RowAbsent => Self::RowAbsent,
            FailureReason::VersionMismatch => Self::VersionMismatch,
            FailureReason::FieldMismatch { path } => Self::FieldMismatch { path },
            FailureReason::BelowFloor { path } => Self::BelowFloor { path },
            FailureReason::AboveCeiling { path } => Self::AboveCeiling { path },
            FailureReason::UniqueViolation { index } => Self::UniqueViolation { index },
            FailureReason::RangeChanged => Self::RangeChanged,
        }
    }
}

impl From<StoredReason> for FailureReason {
    fn from(reason: StoredReason) -> Self {
        match reason {
            StoredReason::RowExists => Self::RowExists,
            StoredReason::RowAbsent => Self::RowAbsent,
            StoredReason::VersionMismatch => Self::VersionMismatch,
            StoredReason::FieldMismatch { path } => Self::FieldMismatch { path },
            StoredReason::BelowFloor { path } => Self::BelowFloor { path },
            StoredReason::AboveCeiling { path } => Self::AboveCeiling { path },
            StoredReason::UniqueViolation { index } => Self::UniqueViolation { index },
            StoredReason::RangeChanged => Self::RangeChanged,
        }
    }
}

/// Decodes a stored error message. In formats 1 and 2, that of a failed index build ended with a row's indexed values.
fn deserialize_message<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let message = String::deserialize(deserializer)?;
    Ok(match message.split_once(") both have the indexed values (") {
        Some((start, _)) => format!("{start}) have the same indexed values"),
        None => message,
    })
}

/// The encoding of [`StoredRejection::row_version`].
mod row_reference {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Position, Timestamp};

    #[derive(Serialize, Deserialize)]
    enum RowReference<'a> {
        Absent,
        /// Never written. Decoding borrows the row and keeps only `version`.
        Format1Copy {
            key: &'a [u8],
            value_kind: u8,
            value: &'a [u8],
            version: Position,
            expires_at: Option<Timestamp>,
        },
        Version(Position),
    }

    pub fn serialize<S: Serializer>(version: &Option<Position>, serializer: S) -> Result<S::Ok, S::Error> {
        version.map_or(RowReference::Absent, RowReference::Version).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Position>, D::Error> {
        Ok(match RowReference::deserialize(deserializer)? {
            RowReference::Absent => None,
            RowReference::Format1Copy { version, .. } | RowReference::Version(version) => Some(version),
        })
    }
}
