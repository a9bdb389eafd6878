//! Time as the state machines see it. Monotonic instants of two machines have unrelated origins.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The resolution of a `Date` header and of an object's modification time.
pub const STORE_RESOLUTION: Duration = Duration::from_secs(1);
/// Some stores accept one write or delete of a key in this time, and answer others with status 429.
pub const KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// The resolution of the runtime's timers.
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A driver clamps its timer to this, so that [`Instant::NEVER`] does not overflow its clock.
pub const MAX_TIMER_DURATION: Duration = Duration::from_secs(3600);
pub const DAY: Duration = Duration::from_secs(86_400);
/// Clocks that differ by at most this much agree.
pub const MAX_CLOCK_SKEW_MS: i64 = 2000;
/// A monotonic clock is wrong by less than 1 ms in this many. Linux limits the adjustment of its rate to 10%.
pub const MAX_DRIFT_DIVISOR: i64 = 8;

/// A reading of one process's monotonic clock, in microseconds since an arbitrary origin. It counts a suspension.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub u64);

impl Instant {
    /// Later than every deadline.
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Milliseconds since the Unix epoch. In the log it never decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub const MAX: Self = Self(u64::MAX);

    /// How far this time is after `origin`; negative if it is before. The result is clamped to millions of years, so
    /// that sums of offsets do not overflow, whatever times a peer or a stored object gives.
    pub fn get_offset_ms(self, origin: Self) -> i64 {
        let distance_ms = self.0.abs_diff(origin.0).min(1 << 57).cast_signed();
        if self < origin { -distance_ms } else { distance_ms }
    }

    pub fn add_offset_ms(self, offset_ms: i64) -> Self {
        Self(self.0.saturating_add_signed(offset_ms))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)))
    }
}

/// A reading of the store's clock: it showed `store_time`, rounded down to a second, between the two instants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreClockSample {
    pub sent_at: Instant,
    pub answered_at: Instant,
    pub store_time: Timestamp,
}

/// Both clocks of one process, read together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub instant: Instant,
    pub wall_clock: Timestamp,
}

/// Rounds up, so that a positive duration stays positive.
pub fn convert_to_ms(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX)
}
