//! The requests for one slot that a takeover must fill or read: a fence, its hedges, and a GET after a failure.
//!
//! Some stores refuse a second write of a key within a second, so a failed PUT is not repeated before a read.

use std::time::Duration;

use slotdb_format::latency::LatencyEstimator;
use slotdb_format::time::Instant;

use crate::backoff::Backoff;

/// A slot's requests then follow the backoff alone. If half of all requests hang, one slot in 2^34 exhausts it.
const MAX_EARLY_HEDGE_COUNT: u32 = 32;
/// The early hedges of a fence are at least this fraction of a PUT's typical latency apart.
const MIN_EARLY_HEDGE_SHARE: f64 = 0.125;

/// How long a request may go unanswered before it is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HedgeDelays {
    pub(crate) get: Duration,
    fence: Duration,
    typical_put: Duration,
    /// Replaces the backoff between the later PUTs of a fence, once the hedges of other fences have landed.
    pub(crate) early_fence: Option<Duration>,
}

impl HedgeDelays {
    /// A takeover waits for its slowest fence, so a fence is sent again soon after most others have landed.
    pub fn new(get: &LatencyEstimator, put: &LatencyEstimator) -> Self {
        Self {
            get: get.get_hedge_delay(),
            fence: put.get_high() * 5 / 4,
            typical_put: put.get_typical(),
            early_fence: None,
        }
    }

    /// A takeover needs every fence, so with a backoff its duration would grow exponentially with the attempts of its
    /// worst slot. Instead, each overtaking hedge allows the undecided slots two more in each typical PUT latency.
    ///
    /// Hedges would only lengthen a queue. So `overtaking_count` counts those that landed before any response to the
    /// first PUT of their slot, which does not happen in a queue.
    pub(crate) fn with_early_hedges(self, overtaking_count: usize, undecided_count: usize) -> Self {
        let share = undecided_count as f64 / (2 * overtaking_count) as f64;
        let delay = (overtaking_count > 0).then(|| self.typical_put.mul_f64(share.max(MIN_EARLY_HEDGE_SHARE)));
        // The backoff sends the second hedge after twice the delay of the first.
        Self { early_fence: delay.filter(|delay| *delay < self.fence * 2), ..self }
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
    pub was_put_sent: bool,
    /// The start of the latest request after the first PUT, while it is unanswered.
    resent_at: Option<Instant>,
    early_hedge_count: u32,
    needs_read: bool,
    pub has_put_failed: bool,
    pub was_missing: bool,
    /// Without a duplicate, for which no retry waits.
    unanswered_put_count: u32,
    is_duplicated: bool,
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
        match (self.first_sent_at, self.resent_at.zip(delays.early_fence)) {
            (Some(sent_at), _) => sent_at + delays.fence,
            (None, Some((resent_at, fence_delay))) if self.early_hedge_count < MAX_EARLY_HEDGE_COUNT => {
                self.retry.due_at.min(resent_at + if self.needs_read { delays.get * 2 } else { fence_delay })
            }
            (None, _) => self.retry.due_at,
        }
    }

    /// Whether the first PUT is neither answered nor hedged.
    pub fn is_first_put_pending(&self) -> bool {
        self.first_sent_at.is_some()
    }

    pub fn may_duplicate(&self) -> bool {
        self.is_first_put_pending() && !self.is_duplicated
    }

    pub fn start_duplicate(&mut self) {
        self.is_duplicated = true;
    }

    /// Returns what the caller must send now.
    pub fn start_request(&mut self, now: Instant, delays: HedgeDelays) -> SlotRequest {
        self.first_sent_at = (*self == Self::default()).then_some(now);
        if self.resent_at.is_some() && !self.retry.is_due(now) {
            self.early_hedge_count += 1;
        } else {
            let delay = if self.needs_read { delays.get.max(delays.fence) } else { delays.fence };
            self.retry.start_hedged_attempt(now, delay);
        }
        self.resent_at = self.was_put_sent.then_some(now);
        if self.needs_read {
            return SlotRequest::Read;
        }
        self.was_put_sent = true;
        self.unanswered_put_count += 1;
        SlotRequest::Fence
    }

    /// `is_refused` says that the PUT's condition failed.
    pub fn record_put_failure(&mut self, now: Instant, is_refused: bool) {
        self.unanswered_put_count = self.unanswered_put_count.saturating_sub(1);
        self.has_put_failed = true;
        // A hedge that is throttled says nothing about the PUT before it, which may still succeed.
        if !self.needs_read && (is_refused || self.unanswered_put_count == 0) {
            (self.first_sent_at, self.resent_at, self.needs_read) = (None, None, true);
            self.retry.reset_hedge_delay();
            if is_refused { self.retry.due_at = now } else { self.retry.record_failure(now) }
        }
    }

    /// `is_missing` says that the GET was answered and found no object.
    pub fn record_read_failure(&mut self, now: Instant, is_missing: bool) {
        self.resent_at = None;
        if is_missing && std::mem::take(&mut self.needs_read) {
            self.retry.reset_hedge_delay();
        }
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

    #[test]
    fn failed_fences_lengthen_the_retry_delay_and_not_the_hedge_delay() {
        let (mut slot, delays, mut now) = (UnknownSlot::default(), HedgeDelays::default(), Instant(0));
        for retry_delay_ms in [5, 10, 20, 40] {
            assert_eq!(slot.start_request(now, delays), SlotRequest::Fence);
            assert_eq!(slot.get_due_time(delays) - now, delays.fence);
            slot.record_put_failure(now, false);
            assert_eq!((slot.get_due_time(delays) - now).as_millis(), retry_delay_ms);
            now = slot.get_due_time(delays);
            assert_eq!(slot.start_request(now, delays), SlotRequest::Read);
            assert_eq!(slot.get_due_time(delays) - now, delays.get.max(delays.fence));
            slot.record_read_failure(now, true);
            now = slot.get_due_time(delays);
        }
    }
}
