//! Whether a node may answer from the past in its memory. A purge does not wait for a node that is paused or cut off.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::model::DEFAULT_HISTORY_RETENTION_MS;
use slotdb_format::time::{Instant, Timestamp};

use crate::replica::Replica;

/// No purge finishes this soon after its entry, even with the staleness of a fresh state added.
pub(super) const MIN_PURGE_DURATION: Duration = Duration::from_secs(4);

/// Whether a finished purge, or the retention, may have given up a position.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PurgeCheck {
    Excluded,
    /// The state has such a purge or retention. Only the bucket shows whether the position is still readable.
    Requested,
    /// The state is too old to tell.
    Unknown,
}

impl Replica {
    /// For a read as of `position` that arrived at `received_at`. `log_time` is the present one.
    pub fn check_past_read(&self, position: Position, received_at: Instant, log_time: Timestamp) -> PurgeCheck {
        // The entry of such a purge is not before this batch.
        let next_batch = self.iter_batches_after(position).and_then(|mut batches| batches.next());
        match next_batch.is_some_and(|batch| log_time < batch.time + MIN_PURGE_DURATION) {
            true => PurgeCheck::Excluded,
            false => self.check_purge(position, received_at, log_time),
        }
    }

    /// As [`Self::check_past_read`], without its exception for a recent `position`, so `log_time` may be an earlier one.
    pub fn check_purge(&self, position: Position, received_at: Instant, log_time: Timestamp) -> PurgeCheck {
        let next_batch = self.iter_batches_after(position).and_then(|mut batches| batches.next());
        let history_ms = self.state.get_catalog().get_history_retention_ms().unwrap_or(DEFAULT_HISTORY_RETENTION_MS);
        let is_expired = next_batch.is_some_and(|batch| batch.time.0.saturating_add(history_ms) <= log_time.0);
        if self.get_fresh_until().is_none_or(|fresh_until| fresh_until + MIN_PURGE_DURATION < received_at) {
            PurgeCheck::Unknown
        } else if is_expired || position < self.state.get_catalog().get_purge_position() {
            PurgeCheck::Requested
        } else {
            PurgeCheck::Excluded
        }
    }
}
