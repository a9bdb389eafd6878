//! Log entries. An entry holds a verdict and its effects; replay evaluates nothing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{StoredOutcome, StoredVerdict};
use crate::ids::{IntentId, KeyspaceId, Position, Sequence};
use crate::model::{Value, Verdict};
use crate::segment::ValueReference;
use crate::stored_value::{EffectValue, LoggedValue, StoredValue};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry<V = Value> {
    /// `None` for an entry that the leader made itself: a tick, expiry or an index build step.
    pub origin: Option<Origin>,
    pub effects: Vec<Effect<V>>,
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
pub struct Effect<V = Value> {
    pub key: StateKey,
    /// `None` removes the key.
    pub value: Option<StoredValue<V>>,
}

impl Entry<LoggedValue> {
    pub fn into_inline(self) -> Result<Entry, ValueReference> {
        let effects = self.effects.into_iter().map(Effect::into_inline).collect::<Result<_, _>>()?;
        Ok(Entry { origin: self.origin, effects })
    }
}

impl Effect {
    #[inline]
    pub fn into_logged(self) -> Effect<LoggedValue> {
        Effect { key: self.key, value: self.value.map(StoredValue::into_logged) }
    }
}

impl Effect<LoggedValue> {
    pub fn into_inline(self) -> Result<Effect, ValueReference> {
        Ok(Effect { key: self.key, value: self.value.map(StoredValue::into_inline).transpose()? })
    }
}

impl<V: EffectValue> Effect<V> {
    /// The size of the value if the effect holds it by reference, and otherwise 0.
    #[inline]
    pub fn get_referenced_bytes(&self) -> usize {
        self.value.as_ref().and_then(StoredValue::get_reference).map_or(0, ValueReference::get_byte_count)
    }

    /// Size of the key and the value, wherever that is, without framing.
    pub fn get_payload_bytes(&self) -> usize {
        self.key.key.len() + self.value.as_ref().map_or(0, StoredValue::get_value_bytes)
    }
}
