//! The latest attempts of one class of requests on one route.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::latency::MIN_HEDGE_DELAY;
use slotdb_format::time::Instant;

const SAMPLE_CAPACITY: usize = 32;
/// Routes are compared by this many samples.
pub(crate) const RECENT_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub started_at: Instant,
    /// `None` if the attempt has failed, or a later one on another route was answered first.
    pub latency: Option<Duration>,
}

impl Sample {
    /// Whether it is clearly worse than a route whose median is `typical`.
    pub fn is_bad(&self, typical: Duration) -> bool {
        self.latency.is_none_or(|latency| latency > typical.saturating_mul(3).saturating_add(MIN_HEDGE_DELAY * 2))
    }
}

#[derive(Debug, Default)]
pub(crate) struct History {
    /// In reverse order of their ends.
    pub samples: VecDeque<Sample>,
    /// Also with the failed repeats of requests that had failed on another route. A route that gets mostly repeats has
    /// only successes in `samples`, whatever its share of failures.
    pub all_samples: VecDeque<Sample>,
    /// The median of the latest answered attempts.
    pub typical: Option<Duration>,
}

impl History {
    /// Adds `sample` only to `all_samples`.
    pub fn record_attempt(&mut self, sample: Sample) {
        self.all_samples.push_front(sample);
        self.all_samples.truncate(SAMPLE_CAPACITY);
    }

    pub fn record_sample(&mut self, sample: Sample) {
        self.record_attempt(sample);
        self.samples.push_front(sample);
        self.samples.truncate(SAMPLE_CAPACITY);
        if sample.latency.is_some() {
            let mut latencies: Vec<_> =
                self.samples.iter().filter_map(|sample| sample.latency).take(RECENT_COUNT).collect();
            latencies.sort_unstable();
            self.typical = Some(latencies[latencies.len() / 2]);
        }
    }

    /// Those among the latest `sample_count` that are bad beside `typical`.
    pub fn iter_bad_samples(&self, sample_count: usize, typical: Duration) -> impl Iterator<Item = &Sample> {
        self.samples.iter().take(sample_count).filter(move |sample| sample.is_bad(typical))
    }

    pub fn count_recent_bad(&self, typical: Duration) -> usize {
        self.iter_bad_samples(RECENT_COUNT, typical).count()
    }
}
