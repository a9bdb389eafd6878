//! What a database retains of its past.

use serde::{Deserialize, Serialize};

use crate::ids::Position;
use crate::time::Timestamp;

/// Applies until an operator sets a retention.
pub const DEFAULT_HISTORY_RETENTION_MS: u64 = 7 * 86_400_000;

/// The settings are current. The other fields describe the newest checkpoint, which is a few seconds old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionStatus {
    /// How much log time stays readable.
    pub history_ms: u64,
    /// `None` if idempotency keys are kept for ever.
    pub idempotency_key_ms: Option<u64>,
    /// Reads, watches and restores can start here.
    pub oldest_position: Position,
    /// Its log time. `None` for position 0, the empty database.
    pub oldest_time_ms: Option<Timestamp>,
    /// The size of the archived log.
    pub archive_bytes: u64,
    /// The older checkpoints, and the size of the table objects that only they have.
    pub checkpoint_count: u64,
    pub checkpoint_bytes: u64,
    /// The position of the last purge, or 0.
    pub purge_position: Position,
    /// The purges up to this position have finished, in every bucket and in the caches of the node that answered.
    pub erased_position: Position,
}
