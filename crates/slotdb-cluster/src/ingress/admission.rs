//! How many submissions a node accepts at once.
//!
//! A fixed limit is either too small for a burst or, under lasting overload, a queue of seconds. So
//! the limit starts high and, once even the fastest answers have queued for too long, falls to what
//! the cluster answers within the target delay. See `journal/overload.md`.

use std::time::Duration;

use slotdb_format::time::Instant;

use super::queueing::{QueueSampler, Sample};

/// The tolerated wait beyond the latency without queueing.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// Holds what arrives during a failover or a slow spell of the store at ordinary loads.
pub(super) const MIN_LIMIT: usize = 4096;
/// In a larger cluster, the nodes share this many times `MIN_LIMIT`, but each keeps `MIN_SHARE`.
const MIN_LIMIT_NODE_COUNT: usize = 3;
const MIN_SHARE: usize = 512;
/// After this many late samples in a row, the queue is no passing backlog and must stop growing.
const LASTING_SAMPLE_COUNT: u32 = 3;

pub(super) struct Admission {
    limit: usize,
    max_limit: usize,
    late_sample_count: u32,
    sampler: QueueSampler,
}

impl Admission {
    pub fn new(max_limit: usize) -> Self {
        Self { limit: max_limit, max_limit, late_sample_count: 0, sampler: QueueSampler::default() }
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    pub fn record_answer(&mut self, received_at: Instant) {
        self.sampler.record_answer(received_at, 1);
    }

    pub fn run_due_work(&mut self, now: Instant, base_latency: Duration, node_count: usize, pending_count: usize) {
        let Some(sample) = self.sampler.poll_sample(now, base_latency, TARGET_DELAY) else { return };
        let limit = match sample {
            // One slow sample, as after a pause, must not empty the pipeline.
            Sample::Queueing { sustainable_amount } => {
                self.late_sample_count = self.late_sample_count.saturating_add(1);
                let is_lasting = self.late_sample_count >= LASTING_SAMPLE_COUNT;
                sustainable_amount.max(if is_lasting { self.limit.min(pending_count) } else { self.limit } * 3 / 4)
            }
            Sample::NoAnswers | Sample::Timely => self.limit + self.limit / 8,
        };
        if sample == Sample::Timely {
            self.late_sample_count = 0;
        }
        let min_limit = (MIN_LIMIT * MIN_LIMIT_NODE_COUNT).div_ceil(node_count.max(MIN_LIMIT_NODE_COUNT));
        self.limit = limit.max(min_limit).max(MIN_SHARE).min(self.max_limit);
    }
}

#[cfg(test)]
mod tests {
    use super::super::queueing::SAMPLE_INTERVAL;
    use super::*;

    /// Answers 2,000 submissions in each of `sample_count` samples, all with the same latency.
    fn run_samples(
        admission: &mut Admission,
        now: &mut Instant,
        sample_count: u32,
        latency_ms: u64,
        store_wait_ms: u64,
    ) {
        for _ in 0..sample_count {
            *now = *now + SAMPLE_INTERVAL;
            (0..2000).for_each(|_| admission.record_answer(*now - Duration::from_millis(latency_ms)));
            admission.run_due_work(*now, Duration::from_millis(store_wait_ms), 3, admission.get_limit());
        }
    }

    #[test]
    fn queueing_lowers_the_limit_until_it_ends() {
        let (mut admission, mut now) = (Admission::new(65_536), Instant(10_000_000));
        run_samples(&mut admission, &mut now, 20, 900, 200);
        assert_eq!(admission.get_limit(), 6000);
        run_samples(&mut admission, &mut now, 30, 60, 50);
        assert_eq!(admission.get_limit(), 65_536);
    }

    #[test]
    fn lasting_queue_lowers_the_limit_to_the_share_of_one_node() {
        for (node_count, expected) in [(1, MIN_LIMIT), (3, MIN_LIMIT), (12, 1024), (60, MIN_SHARE)] {
            let mut admission = Admission::new(65_536);
            let limits = [10, 11, 12].map(|second| {
                admission.record_answer(Instant(0));
                admission.run_due_work(Instant(second * 1_000_000), Duration::ZERO, node_count, 100);
                admission.get_limit()
            });
            assert_eq!(limits, [49_152, 36_864, expected]);
        }
    }

    #[test]
    fn a_slow_store_is_not_taken_for_queueing() {
        let (mut admission, mut now) = (Admission::new(65_536), Instant(10_000_000));
        run_samples(&mut admission, &mut now, 20, 900, 850);
        assert_eq!(admission.get_limit(), 65_536);
    }
}
