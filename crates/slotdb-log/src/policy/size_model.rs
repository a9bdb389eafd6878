//! A least-squares fit of PUT latency against size, and the number of repeats that it justifies.
//!
//! The earliest of several copies lands sooner than one copy by a share of the latency's standard
//! deviation, and the share that copy `k` adds falls roughly with `k` squared. Every repeat also
//! delays its slot by its own transfer time. The best depth is where the two are equal.

use std::time::Duration;

/// Reached where size costs no time. Deeper repeats start too late to land first.
pub(super) const MAX_DEPTH: usize = 10;
/// Copy `k` is estimated to gain `GAIN_FACTOR / k²` standard deviations at p99.
const GAIN_FACTOR: f64 = 2.0;
/// The slope is reduced by this many standard errors, so that noise does not cost repeats.
const SLOPE_MARGIN: f64 = 1.0;
const MIN_SAMPLE_COUNT: u64 = 32;
/// At this count all sums are halved, so the fit covers the last few seconds of a busy log.
const MAX_SAMPLE_COUNT: u64 = 1024;

/// Sums over recent PUTs, with sizes in bytes and latencies in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SizeModel {
    sample_count: u64,
    size_sum: u128,
    latency_sum: u128,
    size_square_sum: u128,
    latency_square_sum: u128,
    product_sum: u128,
}

impl SizeModel {
    pub fn record_put(&mut self, byte_count: usize, latency: Duration) {
        let (size, latency) = (byte_count as u128, latency.as_micros());
        self.sample_count += 1;
        let divisor = if self.sample_count == MAX_SAMPLE_COUNT { 2 } else { 1 };
        self.sample_count /= divisor;
        for (sum, term) in [
            (&mut self.size_sum, size),
            (&mut self.latency_sum, latency),
            (&mut self.size_square_sum, size * size),
            (&mut self.latency_square_sum, latency * latency),
            (&mut self.product_sum, size * latency),
        ] {
            *sum = (*sum + term) / u128::from(divisor);
        }
    }

    /// How many batches of `batch_bytes` a slot should repeat. At least 1, which covers a stalled PUT.
    pub fn compute_depth(&self, batch_bytes: usize) -> usize {
        let count = self.sample_count as f64;
        let (mean_size, mean_latency) = (self.size_sum as f64 / count, self.latency_sum as f64 / count);
        let size_variance = self.size_square_sum as f64 / count - mean_size * mean_size;
        if self.sample_count < MIN_SAMPLE_COUNT || size_variance < 1.0 {
            return MAX_DEPTH;
        }
        let slope = (self.product_sum as f64 / count - mean_size * mean_latency) / size_variance;
        let latency_variance = self.latency_square_sum as f64 / count - mean_latency * mean_latency;
        let deviation = (latency_variance - slope * slope * size_variance).max(0.0).sqrt();
        let standard_error = deviation / (size_variance * count).sqrt();
        let transfer_time = (slope - SLOPE_MARGIN * standard_error) * batch_bytes as f64;
        let depth = if transfer_time > 0.0 { (GAIN_FACTOR * deviation / transfer_time).sqrt() } else { f64::INFINITY };
        (depth.round() as usize).clamp(1, MAX_DEPTH)
    }
}
