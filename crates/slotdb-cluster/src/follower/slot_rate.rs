//! Whether the leader's slots show that the store has capacity for the duplicate PUTs of a takeover.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::latency::DEFAULT_INITIAL_LATENCY;
use slotdb_format::time::Instant;

/// If the store queues its requests, a window of duplicates delays the others by at most this long.
const MAX_WINDOW_DURATION: Duration = DEFAULT_INITIAL_LATENCY.saturating_mul(2);

#[derive(Default)]
pub(super) struct SlotRate {
    /// The leader's next slot at the start of the current measurement.
    start: (Instant, SlotNumber),
    /// The leader started a window of slots within `MAX_WINDOW_DURATION` in the previous measurement.
    pub is_high: bool,
}

impl SlotRate {
    /// `next_slot` is that of a heartbeat.
    pub fn record_next_slot(&mut self, now: Instant, next_slot: SlotNumber, window: u32) {
        let is_late = now - self.start.0 > MAX_WINDOW_DURATION;
        if is_late || next_slot >= self.start.1 + u64::from(window) {
            (self.start, self.is_high) = ((now, next_slot), !is_late);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_high_only_while_a_window_takes_at_most_250_ms() {
        let (mut rate, mut slot_count) = (SlotRate::default(), 0);
        let mut heartbeat_times = (1..).map(|index| Instant(index * 10_000));
        let results = [0, 2, 3, 10, 1].map(|slots_per_heartbeat| {
            for now in heartbeat_times.by_ref().take(60) {
                slot_count += slots_per_heartbeat;
                rate.record_next_slot(now, SlotNumber(slot_count), 64);
            }
            rate.is_high
        });
        assert_eq!(results, [false, false, true, true, false]);
    }
}
