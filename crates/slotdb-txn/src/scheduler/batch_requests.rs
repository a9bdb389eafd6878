//! The batches that the node has requested, and when each is due.
//!
//! Under load the node requests several ahead, so that the slot rate does not depend on how soon its thread runs.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::time::Instant;

#[derive(Default)]
pub(super) struct BatchRequests {
    /// The open batch closes as soon as it has an entry.
    is_open_requested: bool,
    /// The interval before each batch after that one.
    intervals: VecDeque<Duration>,
    /// When the last batch was due, if it began to close about then.
    last_due_at: Instant,
    closed_count: u64,
}

impl BatchRequests {
    pub fn request_open_batch(&mut self) {
        self.is_open_requested = true;
    }

    pub fn request_further_batch(&mut self, interval: Duration) {
        self.intervals.push_back(interval);
    }

    /// When the open batch closes even if it has no entry.
    pub fn get_deadline(&self) -> Instant {
        let interval = self.intervals.front().filter(|_| !self.is_open_requested);
        interval.map_or(Instant::NEVER, |interval| self.last_due_at + *interval)
    }

    pub fn is_slot_free(&self, now: Instant) -> bool {
        self.is_open_requested || now >= self.get_deadline()
    }

    /// The open batch began to close at `closed_at`. Returns its number.
    pub fn record_closed(&mut self, closed_at: Instant) -> u64 {
        let due_at = self.get_deadline();
        let interval = if std::mem::take(&mut self.is_open_requested) { None } else { self.intervals.pop_front() };
        // Counting from the due time makes the rate independent of the timer's precision.
        self.last_due_at = due_at.clamp(closed_at - interval.unwrap_or_default() / 2, closed_at);
        self.closed_count += 1;
        self.closed_count - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn further_batches_keep_their_rate_after_a_short_delay_and_do_not_burst_after_a_long_one() {
        let mut requests = BatchRequests::default();
        requests.request_open_batch();
        (0..3).for_each(|_| requests.request_further_batch(Duration::from_millis(1)));
        assert_eq!((requests.is_slot_free(Instant(0)), requests.get_deadline()), (true, Instant::NEVER));
        let deadlines = [5000, 6300, 20_000, 20_500].map(|closed_at_us| {
            requests.record_closed(Instant(closed_at_us));
            requests.get_deadline()
        });
        assert_eq!(deadlines, [Instant(6000), Instant(7000), Instant(20_500), Instant::NEVER]);
        assert!(!requests.is_slot_free(Instant(30_000)));
    }
}
