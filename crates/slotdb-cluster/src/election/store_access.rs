//! Tells a leader that has lost the store from a store that is slow or failing for every node.
//!
//! The leader's heartbeat says which of its requests fail, and a follower sends [probes](crate::election::probes) of the same
//! kinds. It takes over only if those work while the leader's still fail.

use std::time::Duration;

use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use crate::election::timeouts::Timeouts;

/// Limits the store timeout, which may be that of an earlier slow period: a candidate that waits for reads has no PUT
/// that could lower its estimate.
const MAX_KIND_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A shorter delay may be a queue on the leader's network link, which a takeover would only move.
pub(crate) const SLOW_REQUEST_LATENCY: Duration = Duration::from_millis(1500);

/// What a leader reports of its access to the store. It can have several of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LeaderFault {
    /// No PUT has been answered for most of the store timeout.
    Silent,
    /// Nothing has committed, and no step of its takeover has ended, within the commit timeout.
    Stalled,
    /// One kind of read or listing has failed for the failure timeout, the leader's GETs of tables get no answer, or its
    /// memory is full and it cannot open a checkpoint. Some writes may commit.
    Blocked,
    /// Its deletes of inbox objects have failed for the failure timeout. No write waits for them until the inbox is full.
    DeletesFailing,
    /// Half of its GETs of tables, or of its PUTs, take longer than [`SLOW_REQUEST_LATENCY`].
    Slow,
}

impl LeaderFault {
    pub const ALL: [Self; 5] = [Self::Silent, Self::Stalled, Self::Blocked, Self::DeletesFailing, Self::Slow];
}

/// Whether a leader is neither silent nor stalled. `stall` and `store_silence` are as in a heartbeat.
pub(crate) fn is_log_writable(stall: Duration, store_silence: Duration, timeouts: &Timeouts) -> bool {
    store_silence < get_probe_delay(timeouts) && stall < timeouts.get_commit_timeout()
}

/// The silence after which probing starts. It is above the high estimate of a PUT's latency.
pub(crate) fn get_probe_delay(timeouts: &Timeouts) -> Duration {
    timeouts.get_store_timeout() * 3 / 4
}

/// The time between a leader's probes after `silence`.
pub(crate) fn get_probe_interval(silence: Duration, timeouts: &Timeouts) -> Duration {
    let store_timeout = timeouts.get_store_timeout();
    (silence / 16).clamp(store_timeout / 5, store_timeout)
}

/// The time between a leader's probes of a kind of request that has failed.
pub(crate) fn get_kind_probe_interval(timeouts: &Timeouts) -> Duration {
    timeouts.get_store_timeout().min(MAX_KIND_PROBE_INTERVAL)
}

/// Within this time, a leader has the answers to three such probes.
pub(crate) fn get_failure_timeout(timeouts: &Timeouts) -> Duration {
    get_kind_probe_interval(timeouts) * 3 + timeouts.get_store_timeout() + timeouts.get_detection_delay()
}

/// A follower's probe that takes longer has failed. It has no part that the leader does not know, such as the follower's stalls.
pub(crate) fn get_probe_timeout(timeouts: &Timeouts) -> Duration {
    timeouts.get_store_timeout() * 16
}

/// Whether a leader's probe with that `latency` would have failed for a follower. The margin of one store timeout keeps
/// a latency that all nodes share from failing only the leader's probes.
pub(crate) fn is_probe_late(latency: Duration, timeouts: &Timeouts) -> bool {
    latency > get_probe_timeout(timeouts) + timeouts.get_store_timeout() + timeouts.get_detection_delay() * 4
}

/// A leader's probe that is unanswered after this time is slow.
pub(crate) fn get_latency_round_duration(timeouts: &Timeouts) -> Duration {
    SLOW_REQUEST_LATENCY + timeouts.get_detection_delay()
}

/// Measures how long the store has answered none of a series of requests.
#[derive(Default)]
pub(crate) struct StoreSilence {
    /// The start of the first request after the latest answer.
    started_at: Option<Instant>,
}

impl StoreSilence {
    pub fn get_start(&self) -> Option<Instant> {
        self.started_at
    }

    pub fn get_duration(&self, now: Instant) -> Duration {
        now - self.started_at.unwrap_or(now)
    }

    pub fn record_request(&mut self, now: Instant) {
        self.started_at.get_or_insert(now);
    }

    /// Returns the silence that the response has ended. A failure is no answer.
    pub fn record_response(&mut self, now: Instant, response: &StoreResponse) -> Duration {
        now - self.started_at.take_if(|_| *response != StoreResponse::Failed).unwrap_or(now)
    }
}
