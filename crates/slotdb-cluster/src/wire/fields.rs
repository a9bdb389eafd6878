//! Decoders of the fields of peer messages whose types allow values that the receiver cannot process.

use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use slotdb_format::log::{EncodedBatch, SealedBatch};
use slotdb_format::time::MAX_TIMER_DURATION;

/// Clamps the duration, since the receiver adds and multiplies it.
pub(super) fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Ok(Duration::deserialize(deserializer)?.min(MAX_TIMER_DURATION))
}

/// Decodes the entries too, so that the connection's task does that work and not the node's thread.
pub(super) fn deserialize_batch<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SealedBatch, D::Error> {
    slotdb_txn::decode_batch(EncodedBatch::deserialize(deserializer)?).map_err(D::Error::custom)
}
