//! A `timerfd` that is registered with Tokio's reactor.

use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct TimerDescriptor(AsyncFd<OwnedFd>);

impl TimerDescriptor {
    #[allow(unsafe_code)]
    pub fn new() -> std::io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps one open descriptor until it is dropped.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
    }

    /// This also resets the expiry count, so the descriptor is never read.
    pub fn set_duration(&self, duration: Option<Duration>) {
        // A value of zero disarms the timer.
        let duration = duration.map_or(Duration::ZERO, |duration| duration.max(Duration::from_nanos(1)));
        let it_value = Timespec::try_from(duration).expect("the caller bounds the duration");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor and the setting are valid");
    }

    /// An error means that the runtime is shutting down, which drops the task that polls.
    pub fn poll_expiry(&self, context: &mut Context<'_>) -> Poll<()> {
        let Poll::Ready(Ok(mut readiness)) = self.0.poll_read_ready(context) else { return Poll::Pending };
        readiness.clear_ready();
        Poll::Ready(())
    }
}
