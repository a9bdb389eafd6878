//! Converts the operating system's clocks to the state machine's time types.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use slotdb_format::time::{Instant, Now, Timestamp};

/// The reading at `origin`. It leaves room for earlier instants.
const ORIGIN_INSTANT: Instant = Instant(86_400_000_000);
/// Later deadlines are clamped, so that `Instant::NEVER` does not overflow.
const MAX_WAIT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
pub struct Clock {
    origin: std::time::Instant,
    wall_clock_offset_ms: i64,
}

impl Clock {
    pub fn new(wall_clock_offset_ms: i64) -> Self {
        Self { origin: std::time::Instant::now(), wall_clock_offset_ms }
    }

    pub fn get_now(&self) -> Now {
        let wall_clock_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Now {
            instant: ORIGIN_INSTANT + self.origin.elapsed(),
            wall_clock: Timestamp(wall_clock_ms.saturating_add_signed(self.wall_clock_offset_ms)),
        }
    }

    pub fn convert_from_std(&self, instant: std::time::Instant) -> Instant {
        ORIGIN_INSTANT + instant.saturating_duration_since(self.origin) - self.origin.saturating_duration_since(instant)
    }

    pub fn convert_deadline(&self, deadline: Instant) -> std::time::Instant {
        self.origin + (deadline - ORIGIN_INSTANT).min(self.origin.elapsed() + MAX_WAIT)
    }
}
