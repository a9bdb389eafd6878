//! Converts between the state machine's time types and those of the standard library.

use slotdb_format::time::{Instant, MAX_TIMER_DURATION, Now, STORE_RESOLUTION, StoreClockSample};
use slotdb_store::{Bucket, read_monotonic_clock, read_wall_clock};

use crate::NodeError;

#[derive(Clone, Copy)]
pub struct Clock {
    wall_clock_offset_ms: i64,
}

impl Clock {
    pub fn new(wall_clock_offset_ms: i64) -> Self {
        Self { wall_clock_offset_ms }
    }

    pub fn get_now(&self) -> Now {
        Now { instant: read_monotonic_clock(), wall_clock: read_wall_clock().add_offset_ms(self.wall_clock_offset_ms) }
    }
}

/// The result for a past `instant` is too late by every suspension since then, and never too early.
pub fn convert_from_std(instant: std::time::Instant) -> Instant {
    let age = instant.elapsed();
    read_monotonic_clock() - age
}

pub fn convert_deadline(deadline: Instant) -> std::time::Instant {
    let timeout = (deadline - read_monotonic_clock()).min(MAX_TIMER_DURATION);
    std::time::Instant::now() + timeout
}

/// Call it after a request to `bucket` has succeeded.
pub fn get_store_clock(bucket: &Bucket) -> Result<StoreClockSample, NodeError> {
    bucket.get_clock_sample().ok_or_else(|| {
        NodeError::InvalidOptions(format!("{} sends no Date header, which log time needs", bucket.get_url()))
    })
}

/// How far this machine's wall clock is outside the range of the store's clock; positive if it is ahead.
pub fn measure_store_skew_ms(sample: StoreClockSample) -> i64 {
    let (now, wall_clock) = (read_monotonic_clock(), read_wall_clock());
    let earliest_time = sample.store_time + (now - sample.answered_at);
    let latest_time = sample.store_time + STORE_RESOLUTION + (now - sample.sent_at);
    wall_clock.get_offset_ms(wall_clock.clamp(earliest_time, latest_time))
}
