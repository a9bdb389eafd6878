//! The requests for one slot that a takeover must fill or read: a fence, its hedges, and a GET after a failure.
//!
//! Some stores refuse a second write of a key within a second, so a failed PUT is not repeated before a read.

use std::time::Duration;

use slotdb_format::latency::LatencyEstimator;
use slotdb_format::time::Instant;

use crate::backoff::Backoff;

/// How long a request may go unanswered before it is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HedgeDelays {
    pub(crate) get: Duration,
    fence: Duration,
}

impl HedgeDelays {
    /// A takeover waits for its slowest fence, so a fence is sent again soon after most others have landed.
    pub fn new(get: &LatencyEstimator, put: &LatencyEstimator) -> Self {
        Self { get: get.get_hedge_delay(), fence: put.get_high() * 5 / 4 }
    }
}

impl Default for HedgeDelays {
    fn default() -> Self {
        Self::new(&LatencyEstimator::default(), &LatencyEstimator::default())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SlotRequest {
    Fence,
    Read,
}

/// The default has its first fence due at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct UnknownSlot {
    retry: Backoff,
    /// While the first PUT is unanswered. Its hedge follows the latency of the fences that land meanwhile.
    first_sent_at: Option<Instant>,
    needs_read: bool,
    pub was_missing: bool,
    unanswered_put_count: u32,
}

impl UnknownSlot {
    /// A slot that almost certainly exists. It is fenced only if a read finds it missing.
    pub fn new_expected() -> Self {
        Self { needs_read: true, ..Self::default() }
    }

    pub fn has_put_in_flight(&self) -> bool {
        self.unanswered_put_count > 0
    }

    /// Makes the due request a read. A PUT that is still unanswered by then counts as lost.
    pub fn replace_fence_with_read(&mut self) {
        (self.needs_read, self.unanswered_put_count) = (true, 0);
    }

    pub fn get_due_time(&self, delays: HedgeDelays) -> Instant {
        self.first_sent_at.map_or(self.retry.due_at, |sent_at| sent_at + delays.fence)
    }

    /// Whether the first PUT is neither answered nor hedged.
    pub fn is_first_put_pending(&self) -> bool {
        self.first_sent_at.is_some()
    }

    /// Returns what the caller must send now.
    pub fn start_request(&mut self, now: Instant, delays: HedgeDelays) -> SlotRequest {
        self.first_sent_at = (*self == Self::default()).then_some(now);
        if self.needs_read {
            self.retry.start_hedged_attempt(now, delays.get.max(delays.fence));
            return SlotRequest::Read;
        }
        self.retry.start_hedged_attempt(now, delays.fence);
        self.unanswered_put_count += 1;
        SlotRequest::Fence
    }

    /// `is_refused` says that the PUT's condition failed.
    pub fn record_put_failure(&mut self, now: Instant, is_refused: bool) {
        self.unanswered_put_count = self.unanswered_put_count.saturating_sub(1);
        // A hedge that is throttled says nothing about the PUT before it, which may still succeed.
        if !self.needs_read && (is_refused || self.unanswered_put_count == 0) {
            (self.first_sent_at, self.needs_read) = (None, true);
            if is_refused { self.retry.due_at = now } else { self.retry.record_failure(now) }
        }
    }

    /// `is_missing` says that the GET was answered and found no object.
    pub fn record_read_failure(&mut self, now: Instant, is_missing: bool) {
        self.needs_read &= !is_missing;
        self.was_missing |= is_missing;
        if is_missing { self.retry.record_answer(now) } else { self.retry.record_failure(now) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_throttled_fence_is_read_before_it_is_sent_again_unless_another_is_in_flight() {
        let (mut slot, delays) = (UnknownSlot::default(), HedgeDelays::default());
        assert_eq!(slot.start_request(Instant(0), delays), SlotRequest::Fence);
        let now = slot.get_due_time(delays);
        assert_eq!((now - Instant(0), slot.start_request(now, delays)), (delays.fence, SlotRequest::Fence));
        slot.record_put_failure(now, false);
        assert!(slot.get_due_time(delays) > now + delays.fence);

        slot.record_put_failure(now, false);
        assert!(slot.get_due_time(delays) < now + delays.fence);
        assert_eq!(slot.start_request(now, delays), SlotRequest::Read);
        slot.record_read_failure(now, true);
        assert_eq!(slot.start_request(now, delays), SlotRequest::Fence);
    }
}
