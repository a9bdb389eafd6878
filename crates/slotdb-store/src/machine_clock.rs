//! This machine's clocks, in the time types of the state machines.

use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use nix::time::{ClockId, clock_gettime};
use slotdb_format::time::{Instant, Timestamp};

/// Unlike the clock of `std::time::Instant`, it continues while the machine is suspended.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: ClockId = ClockId::CLOCK_BOOTTIME;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: ClockId = ClockId::CLOCK_MONOTONIC;

/// The lowest reading at a boot. It leaves room for earlier instants.
const MIN_BOOT_INSTANT: Instant = Instant(86_400_000_000);
/// The readings of two boots differ by a random time below 16 to this power, in microseconds: nine years.
const BOOT_ID_DIGIT_COUNT: usize = 12;

/// The processes of one boot of one Linux machine share a scale, so a restarted node can measure its downtime.
static BOOT_INSTANT: LazyLock<Instant> = LazyLock::new(|| {
    let offset_us = read_boot_id().unwrap_or_else(|| rand::random_range(0..1 << (4 * BOOT_ID_DIGIT_COUNT)));
    MIN_BOOT_INSTANT + Duration::from_micros(offset_us)
});

/// Every bound on the age of a state or of a lease is measured with this clock.
pub fn read_monotonic_clock() -> Instant {
    *BOOT_INSTANT + Duration::from(clock_gettime(MONOTONIC_CLOCK).expect("the system has a monotonic clock"))
}

pub fn read_wall_clock() -> Timestamp {
    Timestamp(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// `None` without Linux's `/proc`.
fn read_boot_id() -> Option<u64> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u64::from_str_radix(boot_id.replace('-', "").get(..BOOT_ID_DIGIT_COUNT)?, 16).ok()
}
