//! When slots start and what they repeat. Nothing here affects safety.
//!
//! A write commits with the first slot that lands with its batch, so more slots and repeats shorten its latency
//! as far as later PUTs overtake earlier ones. The interval is the longest that one of these asks for:
//! - the load, which must pay for each slot with its entries;
//! - the store's latency, if PUTs land in order, or the byte limit leaves few repeats and larger PUTs are no slower;
//! - the request limit, which is `slot_interval` unless the store throttles.
//!
//! `journal/slot-rate.md` and `journal/slot-size.md` have the measurements behind each rule.

mod budget;
mod load;
mod put_latency;
mod size_cost;

use std::time::Duration;

use slotdb_format::latency::DEFAULT_INITIAL_LATENCY;
use slotdb_format::time::Instant;

use self::budget::RepeatBudget;
use self::load::LoadEstimator;
use self::put_latency::PutLatency;
use self::size_cost::SizeCost;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SlotPolicy {
    /// How far past its highest landed slot the leader may write. 1 is plain group commit.
    pub window: u32,
    /// The shortest mean time between two PUTs of slots, retries included. It caps the request cost.
    pub slot_interval: Duration,
    /// A slot waits for about this many entries, so that the request cost follows the load.
    pub entries_per_slot: u64,
    /// The longest that a slot waits for more entries at low load, or for a store that throttles.
    pub max_slot_wait: Duration,
    /// Repeats take only what new batches leave of this rate of PUT bytes. 0 turns them off.
    pub max_bytes_per_second: u64,
    /// The typical latency of a PUT, until one has been measured.
    pub initial_put_latency: Duration,
}

impl Default for SlotPolicy {
    fn default() -> Self {
        Self {
            window: MAX_SLOTS_PER_LATENCY,
            slot_interval: Duration::from_millis(1),
            entries_per_slot: 10,
            // A low load costs at most 48 slots a second.
            max_slot_wait: Duration::from_secs(1) / 48,
            max_bytes_per_second: 150_000_000,
            initial_put_latency: Duration::from_millis(60),
        }
    }
}

impl SlotPolicy {
    fn get_max_bytes_in(&self, duration: Duration) -> usize {
        (self.max_bytes_per_second as f64 * duration.as_secs_f64()) as usize
    }
}

/// A longer queueing delay shows that a link is saturated.
pub const MAX_LINK_DELAY: Duration = Duration::from_millis(20);
/// A slot waits for its entries and for this fraction of `slot_interval`, so that a higher load puts more entries in each slot.
const EXTRA_WAIT_DIVISOR: u32 = 4;
/// The most slots in one typical PUT latency. The highest landed slot lags by less, so the default window stays open.
const MAX_SLOTS_PER_LATENCY: u32 = 64;
/// The slots in one typical PUT latency if more would only shorten the wait for a slot, by at most 5% of that latency.
const MIN_SLOTS_PER_LATENCY: u32 = 10;
/// PUTs that land in order stretch the interval to at most this multiple of `slot_interval`.
const MAX_IN_ORDER_INTERVALS: u32 = 4;
/// A slot repeats the batches of this multiple of the mean reordering. About one slot in a hundred could use more.
const REPEAT_AGE_FACTOR: f64 = 3.75;
/// A burst gets this many slots even if no reordering is known, since one slot a burst would never show it.
const MIN_REPEAT_SLOT_COUNT: u32 = 4;
/// A delay of PUTs alone may be the store's own, so it leaves this many copies of each batch.
const DELAYED_COPY_COUNT: usize = 4;
/// An overdue batch takes at most this fraction of the unused bytes, which leaves some for the next slots.
const OVERDUE_SHARE_DIVISOR: usize = 8;
/// Repeats up to this size add little to any store's latency, so the cost of size limits only larger ones.
const FREE_REPEAT_BYTES: usize = 64 << 10;
/// With this many free repeats, the cost of size decides nothing, and no slot is spent on measuring it.
const AMPLE_REPEAT_COUNT: usize = 12;
/// The n-th repeat slows its PUT by elasticity / n, and the further chance gains about this / n².
const REPEAT_GAIN: f64 = 1.0;
/// The interval may exceed the shortest by this / elasticity in order to save requests.
const STRETCH_ELASTICITY: f64 = 0.1;

/// Applies a [`SlotPolicy`] to the observed load and to the store's responses.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pacer {
    pub policy: SlotPolicy,
    /// Whether the followers lag as they would if packets queued on the network link that the PUTs use.
    pub is_link_queueing: bool,
    load: LoadEstimator,
    puts: PutLatency,
    size_cost: SizeCost,
    budget: RepeatBudget,
    /// When the last slot was due, if it started about then.
    last_slot_at: Option<Instant>,
    /// When the last slot with several new entries started.
    last_burst_at: Option<Instant>,
    last_success_at: Instant,
}

impl Pacer {
    pub fn new(policy: SlotPolicy) -> Self {
        let interval_range = policy.slot_interval..=policy.max_slot_wait.max(policy.slot_interval);
        // The first estimate may be that of a link which a replay has filled, and more repeats would fill it again.
        let budget_latency = policy.initial_put_latency.min(SlotPolicy::default().initial_put_latency);
        Self {
            policy,
            is_link_queueing: false,
            load: LoadEstimator::default(),
            puts: PutLatency::new(policy.initial_put_latency),
            size_cost: SizeCost::new(),
            budget: RepeatBudget::new(policy.get_max_bytes_in(budget_latency), interval_range),
            last_slot_at: None,
            last_burst_at: None,
            last_success_at: Instant(0),
        }
    }

    /// A write passes the link's queue twice, so repeats yield at half of `MAX_LINK_DELAY` while they are near the link's
    /// capacity. Otherwise such a `delay` more likely comes from followers that are short of CPU time.
    pub fn set_link_delay(&mut self, delay: Duration) {
        self.is_link_queueing =
            delay > if self.budget.is_near_capacity() { MAX_LINK_DELAY / 2 } else { MAX_LINK_DELAY };
    }

    /// `is_idle` says that no batch is in flight. Callers that wait for their last write then have nothing to add.
    pub fn get_next_slot_time(&self, is_idle: bool) -> Instant {
        let interval = if is_idle && self.load.is_closed_loop() { Duration::ZERO } else { self.get_interval() };
        self.last_slot_at.map_or(Instant(0), |last_slot_at| last_slot_at + interval).max(self.get_next_retry_time())
    }

    /// The time between two slots. `None` if the load, and not the rate, decides that.
    pub fn get_busy_interval(&self) -> Option<Duration> {
        let interval = self.get_interval().max(self.budget.get_request_interval());
        (self.get_fill_time() * 2 <= interval).then_some(interval)
    }

    pub fn get_next_retry_time(&self) -> Instant {
        self.budget.get_next_request_time()
    }

    fn get_interval(&self) -> Duration {
        self.get_fill_time().max(self.get_useful_interval()).min(self.policy.max_slot_wait)
    }

    fn get_fill_time(&self) -> Duration {
        self.load.get_fill_time(self.policy.entries_per_slot) + self.policy.slot_interval / EXTRA_WAIT_DIVISOR
    }

    /// The shortest interval at which a further slot still shortens the latency.
    fn get_useful_interval(&self) -> Duration {
        let latency = self.puts.latency.get_typical();
        let (shortest, longest) = (latency / MAX_SLOTS_PER_LATENCY, latency / MIN_SLOTS_PER_LATENCY);
        // The writes that meet a passing rise in latency are the tail, so they must not wait longer for a slot too.
        let in_order_interval =
            longest.min(self.policy.slot_interval * MAX_IN_ORDER_INTERVALS).saturating_sub(self.get_repeat_age() / 2);
        // The byte limit allows about `1 / new_share` copies of a batch, which are spread over half of the latency.
        let new_share = self.load.get_capped_byte_count(latency) as f64 / self.budget.get_limit_bytes().max(1) as f64;
        // A slow store is no reason for fewer slots: they would be larger, and so slower still.
        let spread_interval =
            if self.get_min_copy_count() > 1 { shortest } else { latency.mul_f64(new_share.min(1.0) / 2.0) };
        // Fewer slots are larger. If that makes them slower, a longer interval would lengthen itself.
        let max_stretch = (STRETCH_ELASTICITY / self.size_cost.get_elasticity()).min(MAX_SLOTS_PER_LATENCY.into());
        let spread_interval = spread_interval.min(shortest.mul_f64(max_stretch));
        in_order_interval.max(spread_interval).clamp(shortest, longest)
    }

    /// The copies of each batch that are sent even beyond the byte limit. A store that slows down fills any limit
    /// with the PUTs already in flight, and needs repeats most just then.
    fn get_min_copy_count(&self) -> usize {
        let is_store_slow = self.puts.is_delayed() && !self.is_link_queueing;
        if is_store_slow && self.allows_copies(DELAYED_COPY_COUNT) { DELAYED_COPY_COUNT } else { 1 }
    }

    /// Whether `copy_count` copies of every batch stay within `max_bytes_per_second`.
    fn allows_copies(&self, copy_count: usize) -> bool {
        self.get_new_bytes_in_flight() * copy_count < self.policy.get_max_bytes_in(self.puts.latency.get_typical())
    }

    fn get_new_bytes_in_flight(&self) -> usize {
        self.load.get_byte_count(self.puts.latency.get_typical())
    }

    fn get_repeat_age(&self) -> Duration {
        self.puts.reordering.mul_f64(REPEAT_AGE_FACTOR)
    }

    /// Whether a slot that is due should start without new writes, to repeat the last ones. Writes that arrive
    /// in bursts pay for as many slots as evenly spaced ones, and would otherwise get one slot a burst.
    pub fn needs_repeat_slot(&self, now: Instant) -> bool {
        let max_age = self.get_repeat_age() + self.get_interval() * MIN_REPEAT_SLOT_COUNT;
        self.last_burst_at.is_some_and(|burst_at| now - burst_at < max_age)
            && self.get_fill_time() < self.policy.max_slot_wait
    }

    /// Chooses what the next slot repeats. `batches` has the time of the first PUT and the size of each unconfirmed
    /// batch, in log order. The result has indexes into it, ascending.
    ///
    /// The newest batches come first, since a copy is worth most right after its original. One more than the reordering
    /// asks for is eligible, which covers a PUT that stalls or fails. Overdue batches take the remaining bytes.
    ///
    /// A batch delays all later ones whatever its size, and each further copy of it gains less. So the n-th newest may take
    /// 1/(1 + 2 + … + n) of the unused bytes: a large batch gets its first copies before a small one gets its last.
    pub fn select_repeats(&self, now: Instant, batches: &[(Instant, usize)]) -> Vec<usize> {
        // Copies of only some batches gain nothing, since the others delay those.
        if !self.allows_copies(2) {
            return Vec::new();
        }
        let count_older = |age: Duration| batches.partition_point(|(sent_at, _)| now - *sent_at > age);
        let recent_start = count_older(self.get_repeat_age()).saturating_sub(1);
        let overdue_end = count_older(self.get_hedge_delay()).min(recent_start);
        let recent_start = batches.len() - self.count_useful_repeats(&batches[recent_start..]);
        let recent = (recent_start..batches.len()).rev().map(|index| (index, (1..=batches.len() - index).sum()));
        let required_start = batches.len().saturating_sub(self.get_min_copy_count() - 1);
        let (mut unused_bytes, mut indexes) = (self.budget.get_unused_bytes(), Vec::new());
        for (index, divisor) in recent.chain((0..overdue_end).map(|index| (index, OVERDUE_SHARE_DIVISOR))) {
            if index >= required_start || batches[index].1 <= unused_bytes / divisor {
                unused_bytes = unused_bytes.saturating_sub(batches[index].1);
                indexes.push(index);
            }
        }
        indexes.sort_unstable();
        indexes
    }

    /// How many of the newest of the `recent` batches gain more from a further copy than its size costs.
    fn count_useful_repeats(&self, recent: &[(Instant, usize)]) -> usize {
        let totals = recent.iter().rev().scan(0, |total, (_, byte_count)| {
            *total += byte_count;
            Some(*total)
        });
        let free_count = totals.take_while(|total| *total <= FREE_REPEAT_BYTES).count();
        if free_count >= recent.len().min(AMPLE_REPEAT_COUNT) {
            return recent.len();
        } else if self.size_cost.is_probe_due() {
            return self.get_min_copy_count().min(recent.len() + 1) - 1;
        }
        let paid_count = (REPEAT_GAIN / self.size_cost.get_elasticity()) as usize;
        paid_count.max(free_count).max(DELAYED_COPY_COUNT - 1).min(recent.len())
    }

    /// By how much recent PUTs were slower than usual.
    #[cfg(test)]
    pub fn get_put_delay(&self) -> Duration {
        self.puts.get_delay()
    }

    /// How long a PUT may go unanswered before the same slot is sent again. If over a tenth of the PUTs stall, the high
    /// estimate is the length of a stall, so the median limits it.
    pub fn get_hedge_delay(&self) -> Duration {
        self.puts.latency.get_hedge_delay().min((self.puts.latency.get_typical() * 8).max(DEFAULT_INITIAL_LATENCY))
    }

    /// A slot has started whose new batch has `entry_count` entries in `byte_count` bytes.
    pub fn record_slot(&mut self, now: Instant, entry_count: usize, byte_count: usize) {
        // Counting from the due time makes the request rate independent of the timer's precision.
        let slot_at = self.get_next_slot_time(false).clamp(now - self.policy.slot_interval / 2, now);
        let gap = self.last_slot_at.replace(slot_at).map_or(Duration::ZERO, |previous_at| slot_at - previous_at);
        // The cap keeps an idle period from hiding the load that follows it.
        self.load.record_slot(gap.min(self.policy.max_slot_wait * 2), entry_count, byte_count);
        self.budget.record_request(slot_at);
        self.size_cost.record_slot();
        if entry_count > 1 {
            self.last_burst_at = Some(now);
        }
    }

    pub fn record_retry(&mut self, now: Instant) {
        self.budget.record_request(now);
    }

    pub fn record_put_start(&mut self, byte_count: usize) {
        self.budget.record_put_start(byte_count);
    }

    pub fn record_put_end(&mut self, byte_count: usize) {
        // Followers also lag while they apply a burst of commits. Fewer repeats would only make those bursts longer.
        let is_saturated =
            self.is_link_queueing && (self.budget.is_near_capacity() || !self.puts.excludes_queue(MAX_LINK_DELAY / 2));
        self.budget.record_put_end(byte_count, is_saturated, self.policy.get_max_bytes_in(self.puts.baseline));
    }

    pub fn record_put_success(&mut self, now: Instant, sent_at: Instant, byte_count: usize) {
        self.size_cost.record_put(byte_count, now - sent_at);
        let elapsed = now - std::mem::replace(&mut self.last_success_at, now);
        if self.puts.record_put(now - sent_at, if self.is_link_queueing { Duration::ZERO } else { elapsed }) {
            self.budget.halve_byte_limit(self.get_new_bytes_in_flight() * DELAYED_COPY_COUNT);
        }
        self.budget.record_success(elapsed.div_duration_f64(self.puts.latency.get_typical()));
    }

    /// Some stores refuse a second write of one key within a second. So a failed retry lowers the request rate
    /// only if no PUT has succeeded meanwhile.
    pub fn record_put_failure(&mut self, sent_at: Instant, is_retry: bool) {
        if !is_retry || self.last_success_at < sent_at {
            self.budget.record_failure(self.get_interval(), self.puts.latency.get_typical());
        }
    }

    /// The highest landed slot has advanced, past slots of which the oldest started `lead_time` before the new one.
    pub fn record_reordering(&mut self, lead_time: Duration) {
        self.puts.record_reordering(lead_time);
    }
}
