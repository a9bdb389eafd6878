//! The exponential backoff between the attempts of a request.

use std::time::Duration;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The delay after `retry_count` earlier retries. Each doubles it.
pub fn get_retry_delay(retry_count: u32) -> Duration {
    FIRST_RETRY_DELAY.saturating_mul(2u32.saturating_pow(retry_count)).min(MAX_RETRY_DELAY)
}
