//! The clocks of one simulated machine, as functions of true time.

use slotdb_format::time::{Instant, Now, Timestamp};

/// The true wall-clock time at true instant 0.
const ORIGIN_MS: u64 = 1_800_000_000_000;
const PARTS_PER_MILLION: u128 = 1_000_000;

/// What an accurate wall clock reads at `true_time`.
pub fn get_true_timestamp(true_time: Instant) -> Timestamp {
    Timestamp(ORIGIN_MS + true_time.0 / 1000)
}

/// A monotonic clock that drifts and a wall clock that also steps.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// A true time and the monotonic reading at that time.
    anchor: (Instant, Instant),
    /// Local microseconds per true second.
    rate_ppm: u64,
    wall_offset_ms: i64,
}

impl Clock {
    pub fn new(initial_reading: Instant) -> Self {
        Self { anchor: (Instant(0), initial_reading), rate_ppm: PARTS_PER_MILLION as u64, wall_offset_ms: 0 }
    }

    pub fn read(&self, true_time: Instant) -> Now {
        let elapsed =
            u128::from(true_time.0.saturating_sub(self.anchor.0.0)) * u128::from(self.rate_ppm) / PARTS_PER_MILLION;
        Now {
            instant: Instant(self.anchor.1.0 + elapsed as u64),
            wall_clock: Timestamp(get_true_timestamp(true_time).0.saturating_add_signed(self.wall_offset_ms)),
        }
    }

    /// The first true time at which the monotonic clock reads at least `reading`.
    pub fn to_true_time(self, reading: Instant) -> Instant {
        let local = u128::from(reading.0.saturating_sub(self.anchor.1.0));
        let elapsed = (local * PARTS_PER_MILLION).div_ceil(u128::from(self.rate_ppm));
        Instant(self.anchor.0.0.saturating_add(u64::try_from(elapsed).unwrap_or(u64::MAX)))
    }

    pub fn set_rate(&mut self, true_time: Instant, rate_ppm: u64) {
        self.anchor = (true_time, self.read(true_time).instant);
        self.rate_ppm = rate_ppm;
    }

    /// The monotonic clock keeps its reading from `true_time` until `resumed_at`.
    pub fn stop_until(&mut self, true_time: Instant, resumed_at: Instant) {
        self.anchor = (resumed_at, self.read(true_time).instant);
    }

    /// The monotonic clock gets an origin that is unrelated to the previous one.
    pub fn reboot(&mut self) {
        self.anchor.1.0 += 1 << 41;
    }

    pub fn set_wall_offset(&mut self, wall_offset_ms: i64) {
        self.wall_offset_ms = wall_offset_ms;
    }
}
