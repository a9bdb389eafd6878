//! Converts the operating system's clocks to the state machine's time types.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use slotdb_format::time::{Instant, Now, STORE_RESOLUTION, Timestamp};
use slotdb_store::ClockSample;

/// The lowest reading at `origin`. It leaves room for earlier instants.
const MIN_ORIGIN_INSTANT: Instant = Instant(86_400_000_000);
/// The readings of two boots differ by a random time below 16 to this power, in microseconds: nine years.
const BOOT_ID_DIGIT_COUNT: usize = 12;
/// Later deadlines are clamped, so that `Instant::NEVER` does not overflow.
const MAX_WAIT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
pub struct Clock {
    origin: std::time::Instant,
    /// The reading at `origin`. The processes of one boot of one machine share a scale, so a restarted node can
    /// measure its downtime from the instant in its lease.
    origin_instant: Instant,
    wall_clock_offset_ms: i64,
}

impl Clock {
    pub fn new(wall_clock_offset_ms: i64) -> Self {
        let boot_time = read_boot_time()
            .unwrap_or_else(|| Duration::from_micros(rand::random_range(0..1 << (4 * BOOT_ID_DIGIT_COUNT))));
        Self { origin: std::time::Instant::now(), origin_instant: MIN_ORIGIN_INSTANT + boot_time, wall_clock_offset_ms }
    }

    pub fn get_now(&self) -> Now {
        Now {
            instant: self.origin_instant + self.origin.elapsed(),
            wall_clock: read_wall_clock().add_offset_ms(self.wall_clock_offset_ms),
        }
    }

    pub fn convert_from_std(&self, instant: std::time::Instant) -> Instant {
        self.origin_instant + instant.saturating_duration_since(self.origin)
            - self.origin.saturating_duration_since(instant)
    }

    pub fn convert_deadline(&self, deadline: Instant) -> std::time::Instant {
        self.origin + (deadline - self.origin_instant).min(self.origin.elapsed() + MAX_WAIT)
    }
}

/// The machine's uptime plus an offset that is derived from its boot id. `None` without Linux's `/proc`.
fn read_boot_time() -> Option<Duration> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let offset_us = u64::from_str_radix(boot_id.replace('-', "").get(..BOOT_ID_DIGIT_COUNT)?, 16).ok()?;
    let uptime_seconds = std::fs::read_to_string("/proc/uptime").ok()?.split_whitespace().next()?.parse().ok()?;
    Some(Duration::from_micros(offset_us) + Duration::try_from_secs_f64(uptime_seconds).ok()?)
}

/// How far this machine's wall clock is outside the range of the store's clock; positive if it is ahead.
pub fn measure_store_skew_ms(sample: ClockSample) -> i64 {
    let wall_clock = read_wall_clock();
    let earliest_time = sample.store_time + sample.taken_at.elapsed();
    let latest_time = sample.store_time + STORE_RESOLUTION + sample.started_at.elapsed();
    wall_clock.get_offset_ms(wall_clock.clamp(earliest_time, latest_time))
}

fn read_wall_clock() -> Timestamp {
    Timestamp(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
