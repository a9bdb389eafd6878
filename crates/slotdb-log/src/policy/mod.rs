//! When slots start and how much they repeat. Nothing here affects safety.
//!
//! A slot repeats the newest unconfirmed batches, because a copy is worth most when it is sent right
//! after the original. `journal/slot-policy.md` has the measurements behind each rule.

mod congestion;
mod put_window;
mod size_model;
#[cfg(test)]
mod tests;

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::time::Instant;

use self::congestion::CongestionControl;
use self::put_window::PutWindow;
use self::size_model::{MAX_DEPTH, SizeModel};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SlotPolicy {
    /// How far past its highest landed slot the leader may write. 1 is plain group commit.
    pub window: u32,
    /// The shortest mean time between the starts of two slots. It trades latency for request cost.
    pub slot_interval: Duration,
    /// An unconfirmed batch is repeated once it is this old. It is 0 by default because a delay
    /// raises the latency to that of a single PUT; set it where bytes cost more than latency, since
    /// it writes several times fewer. See `journal/slot-policy.md`.
    pub repeat_after: Duration,
    /// The most bytes of repeated batches in one slot. 0 turns repeats off.
    pub repeat_bytes: usize,
    /// How many batches a slot repeats. `None`, the default, follows the observed PUT latencies, and no
    /// fixed value is as fast on every store. Set it to bound the bytes written at `repeat_depth + 1`
    /// times the log's. See `journal/slot-policy.md`.
    pub repeat_depth: Option<u32>,
    /// An unanswered PUT is sent again after this many times the mean PUT latency.
    pub hedge_factor: u32,
}

impl Default for SlotPolicy {
    fn default() -> Self {
        Self {
            window: 32,
            // 241 slots a second leave room within 250 requests for the lease, listings and checkpoints.
            slot_interval: Duration::from_micros(4150),
            repeat_after: Duration::ZERO,
            repeat_bytes: 512 << 10,
            repeat_depth: None,
            hedge_factor: 2,
        }
    }
}

/// At low load a slot waits for about this many entries, so that request cost follows the load.
const TARGET_ENTRIES_PER_SLOT: u64 = 10;
/// The longest wait for them, as a multiple of `slot_interval`.
const MAX_INTERVAL_FACTOR: u32 = 5;
/// This many consecutive slots with equal entry counts are rare under independent arrivals.
const CLOSED_LOOP_SLOT_COUNT: usize = 3;
/// `Pacer::throttle_permille` when the store reports no errors, and its maximum.
const THROTTLE_RANGE: (u32, u32) = (1000, 4000);
/// `Pacer::retry_debt` is at most this many intervals, and stretches one by at most `1 / DEBT_PAYMENT_DIVISOR`.
const MAX_DEBT_INTERVALS: u32 = 32;
const DEBT_PAYMENT_DIVISOR: u32 = 8;
const INITIAL_PUT_LATENCY: Duration = Duration::from_millis(60);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// With this many entries, a batch was waiting when its slot became due, so a late start is the leader's own delay.
const MIN_BACKLOG_ENTRIES: usize = 4 * TARGET_ENTRIES_PER_SLOT as usize;
/// As the mean `Pacer::start_delay` crosses this range, the repeat budget falls from `repeat_bytes` to 0.
const START_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(2));

/// The repeats that one slot may take, newest batch first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RepeatLimit {
    pub batch_count: usize,
    pub byte_count: usize,
}

/// Applies a [`SlotPolicy`] to the observed load, PUT latency, errors and CPU shortage.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pacer {
    pub policy: SlotPolicy,
    /// When the last slot was due, if it started about then; otherwise when it started.
    last_slot_at: Option<Instant>,
    /// The next slot waits for the store, so its delay says nothing about the leader's CPU.
    was_window_full: bool,
    recent_entry_counts: [usize; CLOSED_LOOP_SLOT_COUNT],
    /// Moving averages over recent slots.
    slot_gap: Duration,
    entry_count_permille: u64,
    put_latency: Duration,
    /// How long after its due time a slot starts. It grows when the leader is short of CPU.
    start_delay: Duration,
    /// Stretches the interval while the store returns errors.
    throttle_permille: u32,
    /// One interval for each PUT that was sent again. Later slots pay it off, so retries do not raise the request rate.
    retry_debt: Duration,
    size_model: SizeModel,
    congestion: CongestionControl,
    pub put_window: PutWindow,
}

impl Pacer {
    pub fn new(policy: SlotPolicy) -> Self {
        Self {
            policy,
            last_slot_at: None,
            was_window_full: false,
            recent_entry_counts: [0; CLOSED_LOOP_SLOT_COUNT],
            slot_gap: Duration::ZERO,
            entry_count_permille: 0,
            put_latency: INITIAL_PUT_LATENCY,
            start_delay: Duration::ZERO,
            throttle_permille: THROTTLE_RANGE.0,
            retry_debt: Duration::ZERO,
            size_model: SizeModel::default(),
            congestion: CongestionControl::new(INITIAL_PUT_LATENCY),
            put_window: PutWindow::default(),
        }
    }

    pub fn get_next_slot_time(&self) -> Instant {
        self.get_time_after(self.get_interval())
    }

    /// The same while no batch is in flight. Callers that each wait for their last write fill every
    /// slot with the same number of entries, and a longer interval would only delay them.
    pub fn get_idle_slot_time(&self) -> Instant {
        let is_closed_loop = self.recent_entry_counts.iter().all(|count| *count == self.recent_entry_counts[0]);
        if is_closed_loop { self.get_time_after(self.policy.slot_interval) } else { self.get_next_slot_time() }
    }

    fn get_time_after(&self, interval: Duration) -> Instant {
        let delay = interval * self.throttle_permille / 1000 + self.get_debt_payment();
        self.last_slot_at.map_or(Instant(0), |last_slot_at| last_slot_at + delay)
    }

    fn get_debt_payment(&self) -> Duration {
        self.retry_debt.min(self.policy.slot_interval / DEBT_PAYMENT_DIVISOR)
    }

    fn get_interval(&self) -> Duration {
        let fill_time_us =
            self.slot_gap.as_micros() as u64 * TARGET_ENTRIES_PER_SLOT * 1000 / self.entry_count_permille.max(1);
        let shortest = self.policy.slot_interval;
        Duration::from_micros(fill_time_us).clamp(shortest, shortest * MAX_INTERVAL_FACTOR)
    }

    /// `batch_bytes` is the mean size of the batches that the slot could repeat.
    pub fn get_repeat_limit(&self, slot_number: SlotNumber, batch_bytes: usize) -> RepeatLimit {
        let (low_delay, high_delay) = START_DELAY_RANGE;
        let headroom = high_delay - self.start_delay.clamp(low_delay, high_delay);
        let byte_count = (self.policy.repeat_bytes as f64 * headroom.div_duration_f64(high_delay - low_delay)) as usize;
        if let Some(depth) = self.policy.repeat_depth {
            return RepeatLimit { batch_count: depth as usize, byte_count };
        }
        // Half of the limit leaves room for the deeper slots and for batches above the mean size.
        let affordable_depth = (byte_count / 2).div_ceil(batch_bytes.max(1));
        let depth = self
            .size_model
            .compute_depth(batch_bytes)
            .min(affordable_depth)
            .min(self.congestion.get_max_depth(batch_bytes));
        // The size model learns nothing from PUTs of one size, so slots alternate around the depth. Near the
        // maximum, the number of unconfirmed batches varies enough.
        let offset = if (2..MAX_DEPTH).contains(&depth) { depth.div_ceil(4) } else { 0 };
        let batch_count = if slot_number.0.is_multiple_of(2) { depth + offset } else { depth - offset };
        let spare_bytes = self.put_window.get_spare_bytes().saturating_sub(batch_bytes);
        RepeatLimit { batch_count, byte_count: byte_count.min(spare_bytes) }
    }

    /// By how much recent PUTs were slower than usual.
    pub fn get_put_delay(&self) -> Duration {
        self.put_latency.saturating_sub(self.congestion.get_baseline_latency())
    }

    /// How long a PUT may go unanswered before the same slot is sent again.
    pub fn get_hedge_delay(&self) -> Duration {
        self.put_latency.saturating_mul(self.policy.hedge_factor).max(MIN_HEDGE_DELAY)
    }

    /// `is_window_full` says that the slot after this one must wait for a PUT.
    pub fn record_slot(&mut self, now: Instant, entry_count: usize, is_window_full: bool) {
        let delay = now - self.get_next_slot_time();
        self.retry_debt -= self.get_debt_payment();
        if !std::mem::replace(&mut self.was_window_full, is_window_full) {
            // The cap keeps one pause from counting as a lasting shortage.
            let sample = if entry_count >= MIN_BACKLOG_ENTRIES { delay } else { Duration::ZERO };
            self.start_delay = (self.start_delay * 63 + sample.min(START_DELAY_RANGE.1 * 2)) / 64;
        }
        // Counting from the due time makes the request rate independent of the timer's precision.
        let slot_at = if delay < self.policy.slot_interval / 2 { now - delay } else { now };
        let longest = self.policy.slot_interval * MAX_INTERVAL_FACTOR * 4;
        let gap =
            self.last_slot_at.replace(slot_at).map_or(longest, |previous_at| (slot_at - previous_at).min(longest));
        self.recent_entry_counts.rotate_right(1);
        self.recent_entry_counts[0] = entry_count;
        self.slot_gap = (self.slot_gap * 7 + gap) / 8;
        self.entry_count_permille = (self.entry_count_permille * 7 + entry_count as u64 * 1000) / 8;
    }

    pub fn record_retry(&mut self) {
        let interval = self.policy.slot_interval;
        self.retry_debt = (self.retry_debt + interval).min(interval * MAX_DEBT_INTERVALS);
    }

    pub fn record_put_success(&mut self, byte_count: usize, latency: Duration) {
        // The caps keep one stalled request from postponing the hedges of the next ones, or hiding the effect of size.
        let outlier_threshold = (self.put_latency * 2).max(MIN_HEDGE_DELAY);
        self.put_latency = (self.put_latency * 15 + latency.min(outlier_threshold * 2)) / 16;
        self.congestion.record_latency(self.put_latency, self.put_window.is_link_queueing);
        if self.policy.repeat_depth.is_none() {
            self.size_model.record_put(byte_count, latency.min(outlier_threshold));
        }
        self.throttle_permille = (self.throttle_permille * 97 / 100).max(THROTTLE_RANGE.0);
    }

    pub fn record_put_failure(&mut self) {
        self.throttle_permille = (self.throttle_permille * 3 / 2).min(THROTTLE_RANGE.1);
    }
}
