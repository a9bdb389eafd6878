//! How far the open watches of a client are known to be current.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::{Instant, Timestamp};

/// A node's statement that its state, and so the progress of its watches, is fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadLease {
    /// When the client started the request, which is before the node got it.
    pub start: Instant,
    pub(super) duration: Duration,
    /// See [`slotdb_format::model::QueryResult::WatchProgress`].
    pub(super) overdue_time: Timestamp,
}

impl ReadLease {
    pub(super) fn get_end(&self) -> Instant {
        self.start + self.duration
    }
}

/// Every open watch has got its changes up to `position`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WatchProgress {
    pub position: Position,
    /// The log time of `position`.
    pub time: Timestamp,
    pub lease: Option<ReadLease>,
}
