//! Shares the log's bandwidth among the cost classes.
//!
//! Batches commit in order, so every byte in flight can delay a later write. The classes that log large entries are
//! therefore paced. Each may always use its equal share of the rate, and any of them may use what the others leave.
//!
//! The rate rises while the slowest commit of a round is little slower than without paced bytes, and falls otherwise.
//! That covers whatever large batches cost: compression, fewer repeats, the store's bandwidth. The classes that the
//! rate limits pause for a round whenever the latency without them must be measured again.
//! The bytes in flight are limited to a multiple of the rate times that latency. See `journal/measured-cost.md`.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::latency::LatencyEstimator;
use slotdb_format::time::Instant;

use super::cost::{CLASS_COUNT, CostClass};

/// The highest rate, which a class gets at once if no other class logs, is this multiple of the lowest.
const MAX_RATE_FACTOR: f64 = 32.0;
/// The rate starts at this multiple of the lowest, and returns there when it is not used.
const INITIAL_RATE_FACTOR: f64 = 4.0;
/// The lowest rate is up to this many times higher while the unpaced classes log less than this fraction of it,
/// since a delay then costs fewer writes.
const LIGHT_LOAD_FACTOR: f64 = 4.0;
/// The paced classes together get at least this share of what the others take.
const MIN_PACED_SHARE: f64 = 0.25;
/// Without paced bytes, the slowest commit of a round exceeds the mean by about this fraction.
const TAIL_DIVISOR: u32 = 4;
/// The paced classes may add as much again, or this if it is more.
const TOLERATED_DELAY: Duration = Duration::from_millis(15);
/// Past this multiple of `base_latency`, a pause shows whether the paced classes or the store are the cause.
const PAUSE_DELAY_FACTOR: u32 = 2;
/// The most rounds between two pauses.
const MAX_PAUSE_INTERVAL_ROUNDS: u32 = 32;
/// The unpaced classes may change their rate by this share of the lowest rate without any effect on the latency.
const NEGLIGIBLE_RATE_SHARE: f64 = 1.0 / 128.0;
/// Half of what a leader keeps uncommitted, so the base class always has room.
const MAX_IN_FLIGHT_BYTES: usize = 32 << 20;
/// The following are multiples of the base latency.
const IN_FLIGHT_LATENCIES: f64 = 3.0;
const ROUND_LATENCIES: u32 = 4;
/// A class counts for this long after its last entry.
const ACTIVE_LATENCIES: u32 = 16;
/// How much unused rate a class saves up. At the lowest rate, this many bytes in flight also count as none.
const BURST_LATENCIES: f64 = 0.125;

#[derive(Clone, Copy, Default)]
struct ClassUsage {
    /// Until then, the class has used its equal share.
    next_allowed_at: Instant,
    logged_at: Option<Instant>,
    /// Includes `open_bytes`.
    in_flight_bytes: usize,
    open_bytes: usize,
    is_paused: bool,
}

struct ClosedBatch {
    last_position: Position,
    closed_at: Instant,
    /// By the index of each paced class that has entries in it.
    class_bytes: Vec<(usize, usize)>,
    /// Few paced bytes were in flight with it; during a pause, few of the paused classes.
    is_unloaded: bool,
}

#[derive(Default)]
struct LatencySum {
    total: Duration,
    longest: Duration,
    sample_count: u32,
}

#[derive(Default)]
struct Round {
    started_at: Instant,
    latencies: LatencySum,
    unloaded_latencies: LatencySum,
    unpaced_bytes: usize,
    paced_bytes: usize,
    batch_count: usize,
    /// For each class, the batches that closed while it had to wait.
    limited_batch_counts: [usize; CLASS_COUNT],
}

pub(super) struct LogShare {
    /// Checkpoints or the followers are behind.
    pub is_congested: bool,
    /// Rates are in bytes a second.
    min_rate: f64,
    rate: f64,
    /// The latency of a commit behind few paced bytes.
    base_latency: Duration,
    /// The mean latency of the last two rounds with few paced bytes.
    idle_latencies: [Duration; 2],
    /// The rate of the unpaced classes in the last of those rounds.
    idle_unpaced_rate: f64,
    /// The rounds since then, and after how many a pause is due. The second grows while they agree.
    idle_age_rounds: u32,
    pause_interval_rounds: u32,
    is_pausing: bool,
    /// Until then, the paced classes together have used the rate.
    next_allowed_at: Instant,
    classes: [ClassUsage; CLASS_COUNT],
    uncommitted: VecDeque<ClosedBatch>,
    round: Round,
}

impl LogShare {
    pub fn new(min_bytes_per_second: usize) -> Self {
        Self {
            is_congested: false,
            min_rate: min_bytes_per_second as f64,
            rate: min_bytes_per_second as f64 * INITIAL_RATE_FACTOR,
            base_latency: LatencyEstimator::default().get_typical(),
            idle_latencies: [LatencyEstimator::default().get_typical(); 2],
            idle_unpaced_rate: 0.0,
            idle_age_rounds: 0,
            pause_interval_rounds: 1,
            is_pausing: false,
            next_allowed_at: Instant(0),
            classes: Default::default(),
            uncommitted: VecDeque::new(),
            round: Round::default(),
        }
    }

    /// When `class` may log its next entry; `Instant::NEVER` if it must wait for a commit.
    pub fn get_allowed_time(&self, now: Instant, class: CostClass) -> Instant {
        if !class.is_paced {
            now
        } else if self.classes[class.get_index()].is_paused && !self.uncommitted.is_empty() {
            Instant::NEVER
        } else {
            self.get_paced_time(now, class)
        }
    }

    /// When the equal share of `class`, or what the others leave, allows its next entry.
    fn get_paced_time(&self, now: Instant, class: CostClass) -> Instant {
        let is_shared = self.count_in_flight_bytes() <= self.get_max_bytes(self.get_rate_and_class_count(now, class).0);
        self.get_own_time(now, class).min(if is_shared { self.next_allowed_at } else { Instant::NEVER })
    }

    /// When the equal share of `class` allows its next entry.
    fn get_own_time(&self, now: Instant, class: CostClass) -> Instant {
        let (usage, (rate, class_count)) =
            (&self.classes[class.get_index()], self.get_rate_and_class_count(now, class));
        if usage.in_flight_bytes * class_count <= self.get_max_bytes(rate) {
            usage.next_allowed_at
        } else {
            Instant::NEVER
        }
    }

    fn get_max_bytes(&self, rate: f64) -> usize {
        ((rate * IN_FLIGHT_LATENCIES * self.base_latency.as_secs_f64()) as usize).min(MAX_IN_FLIGHT_BYTES)
    }

    pub fn record_entries(&mut self, now: Instant, class: CostClass, byte_count: usize) {
        self.classes[class.get_index()].logged_at = Some(now);
        if !class.is_paced {
            self.round.unpaced_bytes += byte_count;
            return;
        }
        let (rate, class_count) = self.get_rate_and_class_count(now, class);
        let duration = Duration::from_secs_f64(byte_count as f64 / rate);
        let earliest = now - self.base_latency.mul_f64(BURST_LATENCIES);
        let usage = &mut self.classes[class.get_index()];
        // What a class takes of the unused rate does not count against its later shares.
        usage.next_allowed_at = usage.next_allowed_at.clamp(earliest, now) + duration * class_count as u32;
        (usage.in_flight_bytes, usage.open_bytes) = (usage.in_flight_bytes + byte_count, usage.open_bytes + byte_count);
        self.next_allowed_at = self.next_allowed_at.max(earliest) + duration;
        self.round.paced_bytes += byte_count;
    }

    pub fn record_closed_batch(&mut self, now: Instant, last_position: Position) {
        self.round.batch_count += 1;
        for index in 0..CLASS_COUNT {
            let usage = &self.classes[index];
            let is_used = usage.in_flight_bytes > 0 || usage.next_allowed_at > now;
            let is_limited = is_used && self.get_paced_time(now, CostClass::from_index(index)) > now;
            self.round.limited_batch_counts[index] += usize::from(is_limited);
        }
        let loading = self.classes.iter().filter(|usage| usage.is_paused || !self.is_pausing);
        let is_unloaded = loading.map(|usage| usage.in_flight_bytes).sum::<usize>() <= self.get_unloaded_bytes();
        let open_bytes = self.classes.iter_mut().map(|usage| std::mem::take(&mut usage.open_bytes));
        let class_bytes = open_bytes.enumerate().filter(|(_, byte_count)| *byte_count > 0).collect();
        self.uncommitted.push_back(ClosedBatch { last_position, closed_at: now, class_bytes, is_unloaded });
    }

    pub fn record_commit(&mut self, now: Instant, position: Position) {
        while let Some(batch) = self.uncommitted.pop_front_if(|batch| batch.last_position <= position) {
            batch.class_bytes.iter().for_each(|(index, byte_count)| self.classes[*index].in_flight_bytes -= byte_count);
            self.round.latencies.add_sample(now - batch.closed_at);
            if batch.is_unloaded {
                self.round.unloaded_latencies.add_sample(now - batch.closed_at);
            }
        }
        if now - self.round.started_at >= self.base_latency * ROUND_LATENCIES
            && let Some(latency) = self.round.latencies.get_mean()
        {
            self.finish_round(now, latency);
        }
    }

    /// `latency` is the mean of the round's commits.
    fn finish_round(&mut self, now: Instant, latency: Duration) {
        let round = std::mem::replace(&mut self.round, Round { started_at: now, ..Round::default() });
        let duration_s = (now - round.started_at).as_secs_f64();
        let (paced_rate, unpaced_rate) =
            (round.paced_bytes as f64 / duration_s, round.unpaced_bytes as f64 / duration_s);
        self.measure_idle_latency(&round, paced_rate, unpaced_rate);
        self.base_latency = self.base_latency.min(latency);
        let idle_latency = self.idle_latencies[0].min(self.idle_latencies[1]);
        let max_tail = idle_latency + idle_latency / TAIL_DIVISOR + TOLERATED_DELAY.max(idle_latency / TAIL_DIVISOR);
        let (is_outdated, is_cause_unknown) =
            (self.is_idle_outdated(unpaced_rate), latency > self.base_latency * PAUSE_DELAY_FACTOR);
        let rate = if !self.iter_other_classes(now, CostClass::BASE).any(|class| class.is_paced) {
            self.min_rate * INITIAL_RATE_FACTOR
        } else if self.is_congested || (round.latencies.longest > max_tail && !is_cause_unknown) {
            self.rate * 0.75
        } else if is_cause_unknown || (self.is_pausing && !is_outdated) {
            self.rate
        } else if paced_rate >= self.rate / 2.0 && !is_outdated {
            self.rate * 1.125
        } else {
            (self.rate * 0.75).max(self.rate.min(self.min_rate * INITIAL_RATE_FACTOR))
        };
        let min_rate = self.min_rate * (self.min_rate / LIGHT_LOAD_FACTOR / unpaced_rate).clamp(1.0, LIGHT_LOAD_FACTOR);
        self.rate = rate.max(unpaced_rate * MIN_PACED_SHARE).clamp(min_rate, self.min_rate * MAX_RATE_FACTOR);
        let was_pausing = self.is_pausing;
        self.is_pausing = is_outdated || is_cause_unknown || self.idle_age_rounds >= self.pause_interval_rounds;
        for (index, limited_count) in round.limited_batch_counts.into_iter().enumerate() {
            let is_limited = 2 * limited_count > round.batch_count || (was_pausing && self.classes[index].is_paused);
            self.classes[index].is_paused =
                self.is_pausing && is_limited && self.is_contended(now, CostClass::from_index(index));
        }
        tracing::debug!(?latency, ?round.latencies.longest, ?max_tail, self.rate, paced_rate, self.is_pausing, "a round of the log share ended");
    }

    fn measure_idle_latency(&mut self, round: &Round, paced_rate: f64, unpaced_rate: f64) {
        // A pause ends even without a sample, as when no other class writes during it.
        self.idle_age_rounds = if self.is_pausing { 0 } else { self.idle_age_rounds.saturating_add(1) };
        // Paced bytes also slow the batches between them, which get fewer repeats.
        let is_idle = self.is_pausing || paced_rate <= self.min_rate * BURST_LATENCIES;
        let Some(latency) = round.unloaded_latencies.get_mean().filter(|_| is_idle) else { return };
        let is_changed = self.is_idle_outdated(unpaced_rate) || latency > self.idle_latencies[0] * PAUSE_DELAY_FACTOR;
        (self.idle_latencies, self.pause_interval_rounds) = match is_changed {
            true => ([latency; 2], 2),
            false => {
                ([latency, self.idle_latencies[0]], (self.pause_interval_rounds * 4).min(MAX_PAUSE_INTERVAL_ROUNDS))
            }
        };
        (self.base_latency, self.idle_unpaced_rate, self.idle_age_rounds) = (latency, unpaced_rate, 0);
    }

    /// More writes get more slots and so commit sooner, which a latency from a lower load does not show.
    fn is_idle_outdated(&self, unpaced_rate: f64) -> bool {
        unpaced_rate > 2.0 * self.idle_unpaced_rate + self.min_rate * NEGLIGIBLE_RATE_SHARE
    }

    /// The current rate, and the number of paced classes that share it if `class` is one of them.
    fn get_rate_and_class_count(&self, now: Instant, class: CostClass) -> (f64, usize) {
        let rate = match (self.is_congested, self.is_contended(now, class)) {
            (true, _) => self.rate / 2.0,
            (false, true) => self.rate,
            (false, false) => self.min_rate * MAX_RATE_FACTOR,
        };
        (rate, 1 + self.iter_other_classes(now, class).filter(|other| other.is_paced).count())
    }

    fn is_contended(&self, now: Instant, class: CostClass) -> bool {
        self.iter_other_classes(now, class).next().is_some()
    }

    /// The classes besides `class` that have logged recently.
    fn iter_other_classes(&self, now: Instant, class: CostClass) -> impl Iterator<Item = CostClass> {
        let active_since = Some(now - self.base_latency * ACTIVE_LATENCIES);
        let indexes = (0..CLASS_COUNT).filter(move |index| self.classes[*index].logged_at >= active_since);
        indexes.map(CostClass::from_index).filter(move |other| *other != class)
    }

    fn count_in_flight_bytes(&self) -> usize {
        self.classes.iter().map(|usage| usage.in_flight_bytes).sum()
    }

    fn get_unloaded_bytes(&self) -> usize {
        (self.min_rate * BURST_LATENCIES * self.base_latency.as_secs_f64()) as usize
    }
}

impl LatencySum {
    fn add_sample(&mut self, latency: Duration) {
        (self.total, self.sample_count) = (self.total + latency, self.sample_count + 1);
        self.longest = self.longest.max(latency);
    }

    /// At least a millisecond, so that a round has a duration.
    fn get_mean(&self) -> Option<Duration> {
        self.total.checked_div(self.sample_count).map(|mean| mean.max(Duration::from_millis(1)))
    }
}

#[cfg(test)]
mod tests;
