//! Log entries. An entry holds a verdict and its effects; replay evaluates nothing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{StoredOutcome, StoredVerdict};
use crate::ids::{IntentId, KeyspaceId, Position, Sequence};
use crate::model::Verdict;
use crate::stored_value::StoredValue;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// `None` for an entry that the leader made itself: a tick, expiry or an index build step.
    pub origin: Option<Origin>,
    pub effects: Vec<Effect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub intent_id: IntentId,
    pub settled_below: Sequence,
    pub outcome: StoredOutcome,
    /// Set when the outcome repeats the first verdict of an idempotency key, logged at this position.
    pub first_position: Option<Position>,
}

impl Origin {
    /// The verdict of the entry at `position`.
    pub fn to_stored_verdict(&self, position: Position) -> StoredVerdict {
        StoredVerdict { position: self.first_position.unwrap_or(position), outcome: self.outcome.clone() }
    }

    /// The verdict of the entry at `position`, without the row of a rejection.
    pub fn to_verdict(&self, position: Position) -> Verdict {
        self.to_stored_verdict(position).to_verdict(None)
    }
}

/// A key of the replicated state. For a table, `key` is the row's encoded key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StateKey {
    pub keyspace: KeyspaceId,
    pub key: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    pub key: StateKey,
    /// `None` removes the key.
    pub value: Option<StoredValue>,
}

impl Effect {
    /// Size of the key and the value, without framing.
    pub fn get_payload_bytes(&self) -> usize {
        self.key.key.len() + self.value.as_ref().map_or(0, StoredValue::get_value_bytes)
    }
}
