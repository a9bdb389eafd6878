//! The state from which other threads answer `local` reads without the node.

use std::sync::Arc;

use slotdb_format::log::EpochMode;
use slotdb_format::model::{Consistency, Query, ReadRequest};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_txn::{Catalog, Snapshot};

use crate::clock::LogClock;
use crate::replica::Replica;

/// A snapshot that `local` reads may use until `fresh_until`, however far the node has moved on.
#[derive(Clone, PartialEq, Eq)]
pub struct ReadView {
    pub(crate) snapshot: Snapshot,
    pub(crate) checkpoint_position: slotdb_format::ids::Position,
    catalog: Arc<Catalog>,
    /// A mirror's state is no recent one of the database, so its view gives only the catalog and answers no read.
    is_of_mirror: bool,
    proof_time: Instant,
    fresh_until: Instant,
    /// The node's estimate of log time at `fresh_until`.
    log_time: Timestamp,
}

/// A view's snapshot for one read.
pub struct LocalSnapshot {
    pub(crate) snapshot: Snapshot,
    pub(crate) found_at: Instant,
    /// The node's estimate of log time at `found_at`.
    pub(crate) log_time: Timestamp,
}

impl ReadView {
    pub(crate) fn new(replica: &Replica, clock: &LogClock) -> Option<Self> {
        let (state, proof_time) = (&replica.state, replica.get_earliest_proof_time()?);
        let fresh_until = replica.get_fresh_until().filter(|_| !clock.is_provisional())?;
        let (snapshot, catalog) = (state.get_snapshot(), state.get_catalog().clone());
        let checkpoint_position = state.get_checkpoint().cursor.head.position;
        Some(Self {
            is_of_mirror: replica.get_cursor().get_role().mode != EpochMode::Async,
            proof_time,
            fresh_until,
            snapshot,
            checkpoint_position,
            catalog,
            log_time: clock.get_time(fresh_until),
        })
    }

    pub fn get_position(&self) -> slotdb_format::ids::Position {
        self.snapshot.get_position()
    }

    pub fn get_catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// The log time of the last entry, if the view is of a mirror.
    pub fn get_mirror_time(&self) -> Option<Timestamp> {
        self.is_of_mirror.then(|| self.snapshot.get_time())
    }

    pub fn is_proved_after(&self, instant: Instant) -> bool {
        self.proof_time > instant
    }

    pub fn is_fresh_at(&self, instant: Instant) -> bool {
        instant <= self.fresh_until
    }

    /// The snapshot that answers `request`, or `None` if the request must be given to the node.
    pub fn find_snapshot(&self, now: Instant, request: &ReadRequest) -> Option<LocalSnapshot> {
        let reads_log = request.query.get_watch_position().is_some() || matches!(request.query, Query::Results { .. });
        let needs_node = matches!(
            request.query,
            Query::Retention
                | Query::IsDecided { .. }
                | Query::KeyErasure { .. }
                | Query::Mirror { .. }
                | Query::WrittenHeads
                | Query::IsCommitted { .. }
                | Query::WatchProgress
        );
        let is_local = request.consistency == Consistency::Local && !self.is_of_mirror && !needs_node && !reads_log;
        let is_usable = self.is_fresh_at(now) && self.snapshot.get_position() >= request.min_position;
        (is_local && is_usable && !is_index_rebuilding(request, &self.catalog)).then(|| LocalSnapshot {
            snapshot: self.snapshot.clone(),
            found_at: now,
            log_time: self.log_time.add_offset_ms(-((self.fresh_until - now).as_millis() as i64)),
        })
    }
}

/// Whether `request` scans an index that its program could use before the upgrade, and can again after the rebuild.
pub(crate) fn is_index_rebuilding(request: &ReadRequest, catalog: &Catalog) -> bool {
    matches!(&request.query, Query::Scan { table, index: Some(index), .. } if catalog.is_index_rebuilding(table, index))
}
