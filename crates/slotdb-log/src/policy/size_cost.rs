//! How much the latency of a PUT depends on its size.
//!
//! The estimate is an elasticity: the slope of a least-squares fit of the logarithms, so it has no unit and an outlier
//! has little weight. Each sample counts relative to the PUTs just before it, which removes the store's own drift.

/// The logarithms are in units of one in this many.
const LOG_SCALE: f64 = 256.0;
/// Each PUT has a weight of one in this many in the means.
const MEAN_DIVISOR: i64 = 16;
/// The sum of squared deviations of the size, at the start and at most. A probe adds about 3, so the estimate
/// starts at 0, and does not change while all PUTs have one size.
const INITIAL_VARIANCE: i64 = 32 << 16;
const MAX_VARIANCE: i64 = 512 << 16;
/// A probe is a slot without repeats. One slot in this many is one, until `CONFIDENT_VARIANCE` and after it.
const PROBE_INTERVALS: [u64; 2] = [8, 64];
const CONFIDENT_VARIANCE: i64 = 256 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct SizeCost {
    /// Of the size and of the latency.
    means: Option<[i64; 2]>,
    variance: i64,
    covariance: i64,
    slot_count: u64,
}

impl SizeCost {
    pub fn new() -> Self {
        Self { means: None, variance: INITIAL_VARIANCE, covariance: 0, slot_count: 0 }
    }

    pub fn record_slot(&mut self) {
        self.slot_count += 1;
    }

    /// Whether the next slot should be small, so that the sizes vary.
    pub fn is_probe_due(&self) -> bool {
        self.slot_count.is_multiple_of(PROBE_INTERVALS[usize::from(self.variance >= CONFIDENT_VARIANCE)])
    }

    pub fn record_put(&mut self, byte_count: usize, latency: std::time::Duration) {
        let sample =
            [byte_count as f64, latency.as_micros() as f64].map(|value| (value.max(1.0).ln() * LOG_SCALE) as i64);
        let means = self.means.get_or_insert(sample);
        let [size, latency] = [0, 1].map(|index| sample[index] - means[index]);
        *means = [means[0] + size / MEAN_DIVISOR, means[1] + latency / MEAN_DIVISOR];
        self.variance += size * size;
        self.covariance += size * latency;
        if self.variance > MAX_VARIANCE {
            (self.covariance, self.variance) = (self.covariance * MAX_VARIANCE / self.variance, MAX_VARIANCE);
        }
    }

    /// The relative rise in latency for each relative rise in size: 0 if size is free, and 1 if only bandwidth counts.
    pub fn get_elasticity(&self) -> f64 {
        self.covariance.max(0) as f64 / self.variance as f64
    }
}
