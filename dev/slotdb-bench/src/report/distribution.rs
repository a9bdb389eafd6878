//! A distribution of durations whose memory does not grow with the number of samples.

use std::time::Duration;

use foldhash::HashMap;

/// Longer samples are rounded up to milliseconds.
const MAX_EXACT_US: u64 = 1_000_000;

/// All values are 0 for an empty distribution.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Summary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// The number of samples of each duration in microseconds.
#[derive(Debug, Default)]
pub struct Distribution(HashMap<u64, u64>);

impl Distribution {
    pub fn add_sample(&mut self, duration: Duration) {
        let duration_us = duration.as_micros() as u64;
        let rounded_us = if duration_us > MAX_EXACT_US { duration_us.next_multiple_of(1000) } else { duration_us };
        *self.0.entry(rounded_us).or_default() += 1;
    }

    /// `counts` has the number of samples of each duration in microseconds.
    pub fn from_counts(counts: impl IntoIterator<Item = (u64, u64)>) -> Self {
        Self(counts.into_iter().filter(|&(_, count)| count > 0).collect())
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(duration_us, count)| *self.0.entry(duration_us).or_default() += count);
    }

    /// Uses the nearest-rank definition of a percentile.
    pub fn summarize(&self) -> Summary {
        let mut ranks: Vec<(u64, u64)> = self.0.iter().map(|(&duration_us, &count)| (duration_us, count)).collect();
        ranks.sort_unstable();
        let mut count = 0;
        for (_, rank) in &mut ranks {
            count += *rank;
            *rank = count;
        }
        let [p50_ms, p99_ms, p999_ms, max_ms] = [500, 990, 999, 1000].map(|per_mille| {
            let index = ranks.partition_point(|&(_, rank)| rank * 1000 < count * per_mille);
            ranks.get(index).map_or(0.0, |&(duration_us, _)| duration_us as f64 / 1e3)
        });
        Summary { count, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_exact_across_a_merge() {
        let (mut odd, mut even) = (Distribution::default(), Distribution::default());
        assert_eq!(odd.summarize(), Summary::default());
        for value in (1..=2000).rev() {
            if value % 2 == 1 { &mut odd } else { &mut even }.add_sample(Duration::from_millis(value));
        }
        odd.merge(even);
        let expected = Summary { count: 2000, p50_ms: 1000.0, p99_ms: 1980.0, p999_ms: 1998.0, max_ms: 2000.0 };
        assert_eq!(odd.summarize(), expected);
    }
}
