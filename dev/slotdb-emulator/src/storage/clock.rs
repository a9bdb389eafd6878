//! The store's wall clock, which can be offset from the host's.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use crate::EmulatorError;

const MAX_OFFSET_MS: u64 = 10 * 365 * 24 * 3_600_000;

#[derive(Default)]
pub struct StoreClock {
    offset_ms: AtomicI64,
}

impl StoreClock {
    pub fn set_offset_ms(&self, offset_ms: i64) -> Result<(), EmulatorError> {
        if offset_ms.unsigned_abs() > MAX_OFFSET_MS {
            return Err(EmulatorError::InvalidClockOffset(offset_ms));
        }
        self.offset_ms.store(offset_ms, Ordering::Relaxed);
        Ok(())
    }

    /// Returns milliseconds since the Unix epoch.
    pub fn get_time_ms(&self) -> u64 {
        let host_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        (host_time.as_millis() as u64).saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))
    }
}
