//! Estimates the latency of one kind of request to one bucket or peer, from its most recent samples.
//!
//! Timeouts and hedge delays are multiples of these estimates, so they scale with the store or the network.
//! The estimates are order statistics: an outlier does not move them, and a lasting rise moves
//! [`LatencyEstimator::get_high`] within four samples. No estimate is zero.

use std::time::Duration;

use crate::time::TIMER_RESOLUTION;

/// The estimates cover this many samples.
const SAMPLE_CAPACITY: usize = 32;
/// One in this many samples may exceed the high estimate. Fewer samples than this do not show the spread.
const TAIL_DIVISOR: usize = 10;
/// This many outliers among a full set of samples move no estimate.
pub const MAX_OUTLIER_COUNT: usize = SAMPLE_CAPACITY / TAIL_DIVISOR;
/// A busy host can leave a thread unscheduled for this long, and a second request would wait as well.
pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// The typical latency of a slow regional store.
pub const DEFAULT_INITIAL_LATENCY: Duration = Duration::from_millis(125);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LatencyEstimator {
    /// Newest first.
    samples_us: [u32; SAMPLE_CAPACITY],
    sample_count: usize,
    typical_us: u32,
    high_us: u32,
}

impl Default for LatencyEstimator {
    /// An estimator for a store of which nothing is known.
    fn default() -> Self {
        Self::new(DEFAULT_INITIAL_LATENCY)
    }
}

impl LatencyEstimator {
    /// Until the first sample, the typical latency is `initial_latency` and the high latency is twice that.
    pub fn new(initial_latency: Duration) -> Self {
        let typical_us = round_to_micros(initial_latency);
        Self { samples_us: [0; SAMPLE_CAPACITY], sample_count: 0, typical_us, high_us: typical_us.saturating_mul(2) }
    }

    /// Records the time from the start of one attempt to its own response.
    ///
    /// Record late responses too: an estimator that sees only the winners of hedged requests is biased low.
    pub fn record_sample(&mut self, latency: Duration) {
        self.samples_us.rotate_right(1);
        self.samples_us[0] = round_to_micros(latency);
        self.sample_count = (self.sample_count + 1).min(SAMPLE_CAPACITY);
        let mut samples_us = self.samples_us;
        let sorted_us = &mut samples_us[..self.sample_count];
        sorted_us.sort_unstable();
        self.typical_us = sorted_us[self.sample_count / 2];
        self.high_us = sorted_us[self.sample_count - 1 - self.sample_count / TAIL_DIVISOR];
        if self.sample_count < TAIL_DIVISOR {
            self.high_us = self.high_us.max(self.typical_us.saturating_mul(2));
        }
    }

    pub fn has_samples(&self) -> bool {
        self.sample_count > 0
    }

    /// The median.
    pub fn get_typical(&self) -> Duration {
        Duration::from_micros(self.typical_us.into())
    }

    /// About the 90th percentile.
    pub fn get_high(&self) -> Duration {
        Duration::from_micros(self.high_us.into())
    }

    /// The shortest of the newest half of the samples, or zero while there are fewer.
    pub fn get_recent_shortest(&self) -> Duration {
        Duration::from_micros(self.samples_us.into_iter().take(SAMPLE_CAPACITY / 2).min().unwrap_or(0).into())
    }

    /// The longest of the samples, or the timer's resolution if there is none.
    pub fn get_longest(&self) -> Duration {
        Duration::from_micros(self.samples_us.into_iter().max().unwrap_or(0).into()).max(TIMER_RESOLUTION)
    }

    /// The time after which an unanswered request is an outlier, and worth sending again: the sum of the typical
    /// and the high latency. That exceeds every latency of a store without a tail, and is near p99 of one with a tail.
    pub fn get_hedge_delay(&self) -> Duration {
        (self.get_typical() + self.get_high()).max(MIN_HEDGE_DELAY)
    }

    /// The hedge delay, or more while the latency rises. The median needs half of the samples to follow a rise, so the
    /// shortest of the newest samples replaces it if that is longer. Those are too many to be outliers.
    pub fn get_rising_hedge_delay(&self) -> Duration {
        let newest_us = self.samples_us.into_iter().take(MAX_OUTLIER_COUNT + 1).min().unwrap_or(0);
        self.get_hedge_delay().max(Duration::from_micros(newest_us.into()) + self.get_high())
    }
}

fn round_to_micros(latency: Duration) -> u32 {
    u32::try_from(latency.max(TIMER_RESOLUTION).as_micros()).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_samples(estimator: &mut LatencyEstimator, samples_ms: impl IntoIterator<Item = u64>) -> [u128; 3] {
        samples_ms.into_iter().for_each(|sample_ms| estimator.record_sample(Duration::from_millis(sample_ms)));
        [estimator.get_typical(), estimator.get_high(), estimator.get_hedge_delay()].map(|value| value.as_millis())
    }

    #[test]
    fn first_sample_replaces_the_initial_latency_with_a_wide_spread() {
        let mut estimator = LatencyEstimator::new(Duration::from_millis(100));
        assert_eq!((record_samples(&mut estimator, []), estimator.has_samples()), ([100, 200, 300], false));
        assert_eq!((record_samples(&mut estimator, [5]), estimator.has_samples()), ([5, 10, 15], true));
    }

    #[test]
    fn estimates_scale_with_the_samples() {
        for scale in [1, 30] {
            let estimates = record_samples(&mut LatencyEstimator::default(), (1..=32).map(|index| index * scale));
            assert_eq!(estimates, [17, 29, 46].map(|value| value * u128::from(scale)));
        }
    }

    #[test]
    fn three_outliers_change_nothing_and_the_fourth_raises_the_high_estimate() {
        let mut estimator = LatencyEstimator::default();
        record_samples(&mut estimator, [50; 32]);
        assert_eq!(record_samples(&mut estimator, [900; 3]), [50, 50, 100]);
        assert_eq!(record_samples(&mut estimator, [900]), [50, 900, 950]);
        assert_eq!(record_samples(&mut estimator, [50; 29]), [50, 50, 100]);
    }

    #[test]
    fn rising_hedge_delay_follows_four_slow_samples_in_a_row() {
        let mut estimator = LatencyEstimator::default();
        let delays_ms = [&[50; 32][..], &[900; 3], &[900], &[50]].map(|samples_ms| {
            record_samples(&mut estimator, samples_ms.iter().copied());
            estimator.get_rising_hedge_delay().as_millis()
        });
        assert_eq!(delays_ms, [100, 100, 1800, 950]);
    }

    #[test]
    fn extreme_samples_give_a_positive_and_finite_delay() {
        assert_eq!(record_samples(&mut LatencyEstimator::default(), [0; 32]), [1, 1, 10]);
        let longest_ms = u128::from(u32::MAX / 1000);
        assert_eq!(record_samples(&mut LatencyEstimator::default(), [u64::MAX])[..2], [longest_ms; 2]);
    }
}
