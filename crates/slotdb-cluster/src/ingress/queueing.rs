//! Detects a standing queue: an interval in which even the fastest answer was late.

use std::time::Duration;

use slotdb_format::time::Instant;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct QueueSampler {
    started_at: Instant,
    /// The samples without an answer that directly precede this one.
    silence: Duration,
    answered_amount: usize,
    /// The latest start among the answers since `poll_sample` last ran.
    latest_start: Option<Instant>,
    shortest_latency: Option<Duration>,
    longest_base_latency: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sample {
    NoAnswers,
    Timely {
        shortest_latency: Duration,
    },
    /// `sustainable_amount` is what is answered within the target delay at the sampled rate.
    Queueing {
        sustainable_amount: usize,
    },
}

impl QueueSampler {
    /// `started_at` is `None` for an answer whose latency says nothing about the queue.
    pub fn record_answer(&mut self, started_at: Option<Instant>, amount: usize) {
        self.answered_amount += amount;
        self.latest_start = self.latest_start.max(started_at);
    }

    pub fn is_sample_due(&self, now: Instant) -> bool {
        now - self.started_at >= SAMPLE_INTERVAL
    }

    /// `base_latency` is how long an answer takes now without queueing, and `target_delay` the tolerated excess.
    pub fn poll_sample(&mut self, now: Instant, base_latency: Duration, target_delay: Duration) -> Option<Sample> {
        let latency = self.latest_start.take().map(|started_at| now - started_at);
        self.shortest_latency = self.shortest_latency.into_iter().chain(latency).min();
        self.longest_base_latency = self.longest_base_latency.max(base_latency);
        let elapsed = now - self.started_at;
        if !self.is_sample_due(now) {
            return None;
        }
        let silence = if self.shortest_latency.is_none() { self.silence + elapsed } else { Duration::ZERO };
        let finished = std::mem::replace(self, Self { started_at: now, silence, ..Self::default() });
        let target_latency = finished.longest_base_latency + target_delay;
        Some(match finished.shortest_latency {
            None => Sample::NoAnswers,
            Some(latency) if latency <= target_latency => Sample::Timely { shortest_latency: latency },
            Some(latency) => {
                // A slow leader answers in bursts, each of which is the work of the silence before it too.
                let work_duration = elapsed + finished.silence.min(latency);
                let amount = finished.answered_amount as f64 * target_latency.div_duration_f64(work_duration);
                Sample::Queueing { sustainable_amount: amount as usize }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_of_answers_counts_as_the_work_of_the_silence_before_it() {
        let mut sampler = QueueSampler::default();
        let poll_sample = |sampler: &mut QueueSampler, index| {
            sampler.poll_sample(Instant(0) + SAMPLE_INTERVAL * index, SAMPLE_INTERVAL, SAMPLE_INTERVAL)
        };
        (1..10).for_each(|index| assert_eq!(poll_sample(&mut sampler, index), Some(Sample::NoAnswers)));
        sampler.record_answer(Some(Instant(0)), 5000);
        assert_eq!(poll_sample(&mut sampler, 10), Some(Sample::Queueing { sustainable_amount: 1000 }));
    }
}
