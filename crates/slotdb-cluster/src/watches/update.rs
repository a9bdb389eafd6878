//! What the node's thread passes to the [`super::WatchHub`]. Its work does not depend on the number of open watches.

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_format::ids::{ConnectionId, Position, RequestId};
use slotdb_format::log::Batch;
use slotdb_format::model::QueryResult;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_txn::Snapshot;

use crate::node::effects::Effects;
use crate::reads::purge_check::PurgeCheck;
use crate::replica::Replica;
use crate::{Output, ReadRetry};

/// A hub that has not taken this much of the log gives up its watches, which resume from the node's own memory.
const MAX_UNTAKEN_BYTES: usize = 256 << 20;

pub struct WatchUpdate {
    pub(super) snapshot: Snapshot,
    /// Consecutive. The last ends at the position of `snapshot`.
    pub(super) batches: VecDeque<Arc<Batch>>,
    /// Of those that no earlier update had.
    new_bytes: usize,
    pub(super) requests: WatchRequests,
}

#[derive(Default)]
pub(crate) struct WatchRequests {
    pub opened: Vec<ReadRetry>,
    /// Each `Query::WatchProgress`, with its result.
    pub progress_reads: Vec<(ReadRetry, QueryResult)>,
    /// `None` stands for all watches of the connection.
    pub closed: Vec<(ConnectionId, Option<RequestId>)>,
    /// No watch may continue unless the node has examined it again.
    pub is_reset: bool,
}

#[derive(Default)]
pub(crate) struct WatchPublisher {
    pub requests: WatchRequests,
    /// Of the last update's state and of its checkpoint.
    position: Position,
    checkpoint_position: Position,
}

impl WatchPublisher {
    pub fn publish_update(&mut self, (now, log_time): (Instant, Timestamp), replica: &Replica, effects: &mut Effects) {
        let (position, checkpoint_position) =
            (replica.state.get_position(), replica.state.get_checkpoint().cursor.head.position);
        let previous_position = std::mem::replace(&mut self.position, position);
        // A newer checkpoint lets the hub release the layers of its snapshot.
        let has_new_checkpoint =
            std::mem::replace(&mut self.checkpoint_position, checkpoint_position) != checkpoint_position;
        let mut requests = std::mem::take(&mut self.requests);
        if position == previous_position && !has_new_checkpoint && requests.is_empty() {
            return;
        }
        requests.is_reset |= position > previous_position
            && replica.check_past_read(previous_position, now, log_time) != PurgeCheck::Excluded;
        let start = requests.opened.iter().map(ReadRetry::get_watch_position).fold(previous_position, Position::min);
        let batches = replica.iter_batches_after(start).or_else(|| replica.iter_batches_after(previous_position));
        let batches: VecDeque<_> = batches.into_iter().flatten().cloned().collect();
        let new_batches = batches.iter().rev().take_while(|batch| batch.get_last_position() > previous_position);
        let new_bytes = new_batches.map(|batch| batch.entries.get_memory_bytes()).sum();
        let update = WatchUpdate { snapshot: replica.state.get_snapshot(), batches, new_bytes, requests };
        effects.push(Output::UpdateWatches(Box::new(update)));
    }
}

impl WatchRequests {
    fn is_empty(&self) -> bool {
        self.opened.is_empty() && self.progress_reads.is_empty() && self.closed.is_empty() && !self.is_reset
    }
}

impl WatchUpdate {
    /// A hub without watches needs no other update.
    pub fn has_reads(&self) -> bool {
        !self.requests.opened.is_empty() || !self.requests.progress_reads.is_empty()
    }

    /// Makes the hub give up every watch and read, so that it sends nothing from this update.
    pub(crate) fn reset_watches(&mut self) {
        self.requests.is_reset = true;
    }

    /// Adds the update that follows this one.
    pub fn merge_update(&mut self, mut later: Self) {
        if later.get_start() > self.snapshot.get_position() || later.get_start() < self.get_start() {
            self.batches = later.batches;
        } else {
            let position = self.snapshot.get_position();
            let known_count = later.batches.partition_point(|batch| batch.first_position <= position);
            self.batches.extend(later.batches.drain(known_count..));
        }
        self.snapshot = later.snapshot;
        self.new_bytes += later.new_bytes;
        if self.new_bytes > MAX_UNTAKEN_BYTES {
            (self.batches, self.new_bytes) = (VecDeque::new(), 0);
        }
        self.requests.opened.append(&mut later.requests.opened);
        self.requests.progress_reads.append(&mut later.requests.progress_reads);
        self.requests.closed.append(&mut later.requests.closed);
        self.requests.is_reset |= later.requests.is_reset;
    }

    pub(super) fn take_requests(&mut self) -> WatchRequests {
        self.new_bytes = 0;
        std::mem::take(&mut self.requests)
    }

    /// `batches` has every entry after this position.
    pub(super) fn get_start(&self) -> Position {
        self.batches.front().map_or(self.snapshot.get_position(), |first| Position(first.first_position.0 - 1))
    }

    pub(super) fn iter_batches_after(&self, position: Position) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.range(self.batches.partition_point(|batch| batch.get_last_position() <= position)..)
    }
}
