//! A monotonic clock anchored once to the wall clock, so that processes can compare its readings.

use std::ops::{Add, Sub};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixMicros(pub u64);

impl Add<Duration> for UnixMicros {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }
}

impl Sub for UnixMicros {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
    origin_time: UnixMicros,
}

impl Clock {
    /// Keeps the tightest of several samples, since the process can be preempted within one.
    pub fn start() -> Self {
        let samples = (0..16).map(|_| (Instant::now(), SystemTime::now(), Instant::now()));
        let (origin, wall_clock, _) = samples.min_by_key(|(before, _, after)| *after - *before).expect("16 samples");
        let since_epoch = wall_clock.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self { origin, origin_time: UnixMicros::default() + since_epoch }
    }

    pub fn now(&self) -> UnixMicros {
        self.origin_time + self.origin.elapsed()
    }

    /// Has the resolution of the runtime's timer, 1 ms.
    pub async fn sleep_until(&self, time: UnixMicros) {
        tokio::time::sleep(time - self.now()).await;
    }
}
