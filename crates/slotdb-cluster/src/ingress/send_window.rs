//! How many bytes of submissions a node has on their way through the cluster.
//!
//! The rest waits at the node. So under overload the queue is here, and not on a network link or at the
//! leader, where it would delay heartbeats and folds, and where each fallback would copy it.
//! See `journal/overload.md`.

use std::time::Duration;

use slotdb_format::time::Instant;

use super::queueing::{QueueSampler, Sample};

const TARGET_DELAY: Duration = Duration::from_millis(50);
/// The lowest limit, summed over all nodes. It carries 15,000 writes/s of 300 bytes at a latency of 170 ms.
const MIN_CLUSTER_BYTES: usize = 768 << 10;
/// The limit of an idle cluster. It holds what arrives during a failover at that rate.
const IDLE_CLUSTER_BYTES: usize = 4608 << 10;
/// Beyond that, the limit is at most this many times the bytes in flight.
const HEADROOM_FACTOR: usize = 8;
/// A larger submission counts as this size, so that it does not stop the small ones behind it.
const MAX_CHARGE_BYTES: usize = 128 << 10;
const FAST_ANSWER_TOLERANCE: Duration = Duration::from_millis(5);
/// For this long after it fell, the limit grows slowly, and a small one by a constant, which evens out the nodes' shares.
const SLOW_GROWTH_DURATION: Duration = Duration::from_secs(2);

pub(super) struct SendWindow {
    limit_bytes: usize,
    in_flight_bytes: usize,
    /// The maximum of `in_flight_bytes` in the current sample.
    peak_bytes: usize,
    slow_growth_until: Instant,
    /// The bytes answered since `raise_limit` last ran, and the latest time at which one of them was sent.
    answered: (usize, Instant),
    shortest_latency: Duration,
    sampler: QueueSampler,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            limit_bytes: IDLE_CLUSTER_BYTES,
            in_flight_bytes: 0,
            peak_bytes: 0,
            slow_growth_until: Instant(0),
            answered: (0, Instant(0)),
            shortest_latency: Duration::MAX,
            sampler: QueueSampler::default(),
        }
    }
}

impl SendWindow {
    pub fn is_open(&self) -> bool {
        self.in_flight_bytes < self.limit_bytes
    }

    pub fn was_lowered_recently(&self, now: Instant) -> bool {
        now < self.slow_growth_until
    }

    /// Returns the charge, which the caller passes to `record_answer` or `record_drop`.
    pub fn record_send(&mut self, byte_count: usize) -> usize {
        let charge_bytes = byte_count.min(MAX_CHARGE_BYTES);
        self.in_flight_bytes += charge_bytes;
        self.peak_bytes = self.peak_bytes.max(self.in_flight_bytes);
        charge_bytes
    }

    pub fn record_answer(&mut self, sent_at: Instant, charge_bytes: usize) {
        self.sampler.record_answer(sent_at, charge_bytes);
        self.answered = (self.answered.0 + charge_bytes, self.answered.1.max(sent_at));
        self.record_drop(charge_bytes);
    }

    pub fn record_drop(&mut self, charge_bytes: usize) {
        self.in_flight_bytes -= charge_bytes;
    }

    /// Answers to a full window double it in each round trip, unless it was lowered recently. They must be about
    /// as fast as the fastest ever: the store's current latency would include the queue that this growth builds.
    pub fn raise_limit(&mut self, now: Instant) {
        let (answered_bytes @ 1.., sent_at) = std::mem::take(&mut self.answered) else { return };
        self.shortest_latency = self.shortest_latency.min(now - sent_at);
        let is_fast = now - sent_at <= self.shortest_latency * 2 + FAST_ANSWER_TOLERANCE;
        let was_full = self.in_flight_bytes + answered_bytes >= self.limit_bytes;
        if was_full && is_fast && !self.was_lowered_recently(now) {
            self.limit_bytes += answered_bytes;
        }
    }

    pub fn run_due_work(&mut self, now: Instant, base_latency: Duration, node_count: usize) {
        let Some(sample) = self.sampler.poll_sample(now, base_latency, TARGET_DELAY) else { return };
        let peak_bytes = std::mem::replace(&mut self.peak_bytes, self.in_flight_bytes);
        let limit_bytes = match sample {
            Sample::Queueing { sustainable_amount } => {
                self.slow_growth_until = now + SLOW_GROWTH_DURATION;
                sustainable_amount.clamp(peak_bytes.min(self.limit_bytes) / 2, self.limit_bytes)
            }
            Sample::NoAnswers if self.in_flight_bytes > 0 => self.limit_bytes,
            _ if self.was_lowered_recently(now) => {
                self.limit_bytes + (MIN_CLUSTER_BYTES / node_count / 4).max(self.limit_bytes / 16)
            }
            _ => self.limit_bytes + self.limit_bytes / 2,
        };
        let max_bytes = (IDLE_CLUSTER_BYTES / node_count).max(peak_bytes * HEADROOM_FACTOR);
        self.limit_bytes = limit_bytes.clamp(MIN_CLUSTER_BYTES / node_count, max_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::super::queueing::SAMPLE_INTERVAL;
    use super::*;

    const BASE_LATENCY: Duration = Duration::from_millis(75);
    const SUBMISSION_BYTES: usize = 1000;

    /// Fills the window in each sample, against a bottleneck of `bytes_per_second`. Returns the latency of each sample.
    fn saturate(
        window: &mut SendWindow,
        now: &mut Instant,
        base_latency: Duration,
        bytes_per_second: f64,
    ) -> Vec<u128> {
        let run_sample = |_| {
            let charges: Vec<usize> =
                std::iter::from_fn(|| window.is_open().then(|| window.record_send(SUBMISSION_BYTES))).collect();
            let byte_count: usize = charges.iter().sum();
            let latency = base_latency.max(Duration::from_secs_f64(byte_count as f64 / bytes_per_second));
            *now = *now + SAMPLE_INTERVAL;
            let answered_bytes = byte_count as f64 * SAMPLE_INTERVAL.div_duration_f64(latency);
            window.sampler.record_answer(*now - latency, answered_bytes as usize);
            window.run_due_work(*now, base_latency, 3);
            window.record_drop(byte_count);
            latency.as_millis()
        };
        (0..50).map(run_sample).collect()
    }

    #[test]
    fn limit_follows_the_bottleneck_without_leaving_it_idle() {
        let (mut window, mut now) = (SendWindow::default(), Instant(10_000_000));
        for bytes_per_second in [5e6, 200e6, 10e6] {
            let latencies_ms = saturate(&mut window, &mut now, BASE_LATENCY, bytes_per_second);
            assert!(latencies_ms[40..].iter().all(|latency_ms| (76..=145).contains(latency_ms)), "{latencies_ms:?}");
        }
    }

    #[test]
    fn only_fast_answers_to_a_full_window_raise_it_at_once() {
        for (sent_count, latency, is_raised) in
            [(5000, BASE_LATENCY, true), (5000, BASE_LATENCY * 3, false), (10, BASE_LATENCY, false)]
        {
            let mut window = SendWindow { shortest_latency: BASE_LATENCY, ..SendWindow::default() };
            let charges: Vec<usize> = (0..sent_count).map(|_| window.record_send(SUBMISSION_BYTES)).collect();
            charges.into_iter().for_each(|charge_bytes| window.record_answer(Instant(0), charge_bytes));
            window.raise_limit(Instant(0) + latency);
            assert_eq!(window.limit_bytes - IDLE_CLUSTER_BYTES, if is_raised { 5000 * SUBMISSION_BYTES } else { 0 });
        }
    }

    #[test]
    fn slow_store_does_not_lower_the_limit() {
        let (mut window, mut now) = (SendWindow::default(), Instant(10_000_000));
        saturate(&mut window, &mut now, Duration::from_millis(800), 20e6);
        assert!(window.limit_bytes >= 16_000_000, "{}", window.limit_bytes);
    }

    #[test]
    fn idle_limit_is_shared_by_the_nodes_and_admits_small_submissions_behind_a_large_one() {
        let mut window = SendWindow::default();
        window.run_due_work(Instant(0) + SAMPLE_INTERVAL, BASE_LATENCY, 60);
        assert_eq!(window.limit_bytes, IDLE_CLUSTER_BYTES / 60);
        (2..20).for_each(|index| window.run_due_work(Instant(0) + SAMPLE_INTERVAL * index, BASE_LATENCY, 3));
        window.record_send(2 * IDLE_CLUSTER_BYTES);
        assert!(window.is_open());
    }
}
