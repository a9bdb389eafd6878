//! Leaves the log to `slotdb seal`, which takes over as a candidate does but may be much farther from the store.
//!
//! A sealer first closes the abort list. A node reads that list when a leader was deposed and it hears no other. If it is
//! closed, the node starts no takeover while the log gets new fences. This affects only speed.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;
use slotdb_log::SEAL_FENCE_INTERVAL;

use crate::inbox::abort_list_reader::AbortListReader;

/// A takeover follows a sealer's last fence by this many of its intervals. That is the outage that an interrupted seal causes.
const MISSED_FENCE_COUNT: u32 = 5;
/// Limits the reads of the list. It is shorter than the lease timeout, for which a deposed leader waits.
const LIST_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SealWait {
    fence_found_at: Option<Instant>,
    is_check_requested: bool,
    next_check_at: Instant,
}

impl SealWait {
    /// A deposed leader says so in its answer to every ping.
    pub fn record_deposal(&mut self) {
        self.is_check_requested = true;
    }

    /// This node cannot take over soon, and after an ordinary failover it hears its successor first.
    pub fn record_own_deposal(&mut self, now: Instant) {
        (self.is_check_requested, self.next_check_at) = (true, now + LIST_CHECK_INTERVAL);
    }

    pub fn run_due_work(&mut self, now: Instant, has_leader: bool, abort_list: &mut AbortListReader) {
        if has_leader {
            self.is_check_requested = false;
        } else if self.is_check_requested && now >= self.next_check_at {
            (self.is_check_requested, self.next_check_at) = (false, now + LIST_CHECK_INTERVAL);
            abort_list.request_check();
        }
    }

    pub fn record_fence(&mut self, now: Instant) {
        self.fence_found_at = Some(now);
    }

    pub fn is_waiting(&self, now: Instant, abort_list: &AbortListReader) -> bool {
        abort_list.get_list().position == Position(u64::MAX)
            && self.fence_found_at.is_some_and(|found_at| now < found_at + SEAL_FENCE_INTERVAL * MISSED_FENCE_COUNT)
    }
}
