//! What all watches and views of a session share.
//!
//! The client's clock stops while its machine is suspended, which would extend a lease. The wall clock shows that time.

use std::time::{Duration, SystemTime};

use slotdb_client::WatchProgress;
use slotdb_format::model::Name;
use slotdb_format::time::Instant;
use tokio::sync::watch;

/// A greater difference between the two clocks, from one comparison to the next, voids the leases in flight.
const MAX_CLOCK_DRIFT: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(super) struct WatchState {
    pub progress: WatchProgress,
    pub unfolded_tables: Vec<Name>,
    /// Of the client's instants.
    origin: tokio::time::Instant,
    /// The wall clock at `origin`, as computed when the lease of `progress` arrived.
    origin_time: SystemTime,
}

/// The driver's side.
pub(super) struct WatchStatePublisher {
    sender: watch::Sender<WatchState>,
    unfolded_tables: Vec<Name>,
    pub origin: tokio::time::Instant,
    /// As of the last call of [`Self::compare_clocks`].
    origin_time: SystemTime,
    /// When the clocks were last found to have diverged.
    diverged_at: Instant,
}

impl WatchState {
    /// The client's instant for `instant`, plus any suspension since the lease arrived.
    pub fn convert_instant(&self, instant: tokio::time::Instant) -> Instant {
        let drift = measure_drift(self.origin_time, compute_origin_time(self.origin));
        Instant::default() + instant.saturating_duration_since(self.origin) + drift
    }
}

impl WatchStatePublisher {
    pub fn new() -> (Self, watch::Receiver<WatchState>) {
        let (origin, origin_time) = (tokio::time::Instant::now(), SystemTime::now());
        let state = WatchState { progress: WatchProgress::default(), unfolded_tables: Vec::new(), origin, origin_time };
        let (sender, receiver) = watch::channel(state);
        (Self { sender, unfolded_tables: Vec::new(), origin, origin_time, diverged_at: Instant::default() }, receiver)
    }

    /// Call it when a watch starts, and before each progress is published.
    pub fn compare_clocks(&mut self, now: Instant) {
        let previous_time = std::mem::replace(&mut self.origin_time, compute_origin_time(self.origin));
        if measure_drift(previous_time, self.origin_time) > MAX_CLOCK_DRIFT {
            self.diverged_at = now;
        }
    }

    /// Wakes the callers that wait for progress only if `is_periodic`.
    pub fn publish_progress(&self, mut progress: WatchProgress, is_periodic: bool) {
        progress.lease.take_if(|lease| lease.start < self.diverged_at);
        self.sender.send_if_modified(|state| {
            (state.progress, state.origin_time) = (progress, self.origin_time);
            is_periodic
        });
    }

    pub fn publish_unfolded_tables(&mut self, tables: Vec<Name>) {
        if tables != self.unfolded_tables {
            self.unfolded_tables.clone_from(&tables);
            self.sender.send_if_modified(|state| {
                state.unfolded_tables = tables;
                false
            });
        }
    }
}

fn compute_origin_time(origin: tokio::time::Instant) -> SystemTime {
    SystemTime::now() - origin.elapsed()
}

fn measure_drift(earlier: SystemTime, later: SystemTime) -> Duration {
    later.duration_since(earlier).unwrap_or_else(|error| error.duration())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suspension_counts_as_elapsed_time_and_is_noticed_by_the_driver() {
        let ((mut publisher, receiver), suspension) = (WatchStatePublisher::new(), Duration::from_secs(60));
        let mut state = receiver.borrow().clone();
        state.origin_time -= suspension;
        assert!(state.convert_instant(state.origin) > Instant::default() + suspension / 2);
        publisher.origin_time -= suspension;
        publisher.compare_clocks(Instant(7));
        assert_eq!(publisher.diverged_at, Instant(7));
    }
}
