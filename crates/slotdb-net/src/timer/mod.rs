//! A one-shot timer for Tokio that wakes its thread once, at the expiry.
//!
//! Tokio's timer wheel rounds an expiry up to 1 ms, and also wakes its thread at each replaced expiry and at
//! each multiple of 64 ms before the current one. On Linux a `timerfd` replaces it. See journal/bindings.md.

#[cfg(target_os = "linux")]
mod descriptor;

use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::time::{Instant, Sleep};

pub struct PreciseTimer(Source);

enum Source {
    #[cfg(target_os = "linux")]
    Descriptor(descriptor::TimerDescriptor),
    /// Also used if the process has no free descriptor. `sleep` is `None` while the timer is not set.
    Wheel { sleep: Option<Pin<Box<Sleep>>>, waker: Option<Waker> },
}

impl PreciseTimer {
    /// Creates a timer that is not set. It needs a Tokio runtime with I/O and timers enabled.
    pub fn create() -> Self {
        #[cfg(target_os = "linux")]
        if let Ok(descriptor) = descriptor::TimerDescriptor::new() {
            return Self(Source::Descriptor(descriptor));
        }
        Self(Source::Wheel { sleep: None, waker: None })
    }

    /// May return early if an earlier expiry was not polled.
    pub async fn sleep(&mut self, duration: Duration) {
        self.set_duration(Some(duration));
        std::future::poll_fn(|context| self.poll_expiry(context)).await;
    }

    /// Replaces the expiry; `None` disarms the timer. A task that waits in [`Self::poll_expiry`] is woken at the new one.
    /// Panics if `duration` overflows the clock.
    pub fn set_duration(&mut self, duration: Option<Duration>) {
        match &mut self.0 {
            #[cfg(target_os = "linux")]
            Source::Descriptor(descriptor) => descriptor.set_duration(duration),
            Source::Wheel { sleep, waker } => {
                *sleep = duration.map(|duration| Box::pin(tokio::time::sleep_until(Instant::now() + duration)));
                waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Is `Ready` once for each expiry, which may be one that was replaced before it was polled.
    pub fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<()> {
        match &mut self.0 {
            #[cfg(target_os = "linux")]
            Source::Descriptor(descriptor) => descriptor.poll_expiry(context),
            Source::Wheel { sleep, waker } => {
                let is_expired = sleep.take_if(|sleep| sleep.as_mut().poll(context).is_ready()).is_some();
                *waker = (!is_expired).then(|| context.waker().clone());
                if is_expired { Poll::Ready(()) } else { Poll::Pending }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_sources_expire_after_the_duration_and_not_when_disarmed() {
        let duration = Duration::from_millis(5);
        for mut timer in [PreciseTimer::create(), PreciseTimer(Source::Wheel { sleep: None, waker: None })] {
            timer.sleep(Duration::ZERO).await;
            let start = Instant::now();
            timer.sleep(duration).await;
            assert!(start.elapsed() >= duration);

            timer.set_duration(Some(Duration::from_secs(3600)));
            timer.set_duration(None);
            let expiry = std::future::poll_fn(|context| timer.poll_expiry(context));
            assert!(tokio::time::timeout(duration, expiry).await.is_err());
        }
    }
}
