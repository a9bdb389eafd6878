//! The exponential backoff between the attempts of a request, and the response of a rate of requests to refusals.

use std::ops::RangeInclusive;
use std::time::Duration;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The delay after `retry_count` earlier retries. Each doubles it.
pub fn get_retry_delay(retry_count: u32) -> Duration {
    FIRST_RETRY_DELAY.saturating_mul(2u32.saturating_pow(retry_count)).min(MAX_RETRY_DELAY)
}

/// What one accepted and one refused request do to a rate, in requests per second. Responses arrive at that rate, so it
/// falls and recovers exponentially, and settles where the store refuses `increase` of `increase + decrease` requests.
#[derive(Clone, Copy, Debug)]
pub struct RateSteps {
    pub increase: f64,
    pub decrease: f64,
}

impl RateSteps {
    /// The rate after one response.
    pub fn adjust_rate(self, rate: f64, is_refused: bool, rate_range: &RangeInclusive<f64>) -> f64 {
        (rate + if is_refused { -self.decrease } else { self.increase }).clamp(*rate_range.start(), *rate_range.end())
    }
}
