//! Flow control of the stream of committed batches from a leader or a relay to one follower.
//!
//! What a follower lacks stays in the sender's backlog and not on the link. So heartbeats do not wait behind it, and a
//! batch that the follower gets from the bucket or skips with a checkpoint is never sent.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::log::{LogCursor, SealedBatch};

use super::Replica;

/// The batches in flight span at most this much log time, so a follower that keeps up never waits, whatever the log's rate.
const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// This fraction of a step may always be in flight, so a sparse log takes few round trips.
const MIN_WINDOW_DIVISOR: usize = 4;

/// At the highest rate of slots, these reach back about as far as the backlog.
const MAX_PAST_CURSORS: usize = 256;

/// This node's cursor after some of its batches, one for each window of slots. They move the resume slot of a follower
/// that is catching up, which would otherwise read every slot since its checkpoint if its stream failed.
#[derive(Default)]
pub(super) struct PastCursors(VecDeque<LogCursor>);

impl PastCursors {
    pub fn record_cursor(&mut self, cursor: LogCursor) {
        if self.0.back().is_none_or(|last| cursor.resume_slot > last.resume_slot + u64::from(cursor.window)) {
            self.0.push_back(cursor);
            self.0.drain(..self.0.len().saturating_sub(MAX_PAST_CURSORS));
        }
    }

    fn find_cursor(&self, position: Position) -> Option<LogCursor> {
        self.0.binary_search_by_key(&position, |cursor| cursor.head.position).ok().map(|index| self.0[index])
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StreamWindow {
    /// The latest position that the follower has reported.
    applied_position: Position,
    sent_position: Position,
}

impl StreamWindow {
    pub fn record_applied(&mut self, position: Position) {
        (self.applied_position, self.sent_position) = (position, self.sent_position.max(position));
    }

    pub fn has_unsent_batches(&self, committed_position: Position) -> bool {
        self.sent_position < committed_position
    }

    /// Passes the batches in memory that the window allows to `send_batch`, some with the cursor after them.
    /// The follower reads older ones from the bucket.
    pub fn send_batches(&mut self, replica: &Replica, mut send_batch: impl FnMut(&SealedBatch, Option<LogCursor>)) {
        if !self.has_unsent_batches(replica.state.get_position()) {
            return;
        }
        let (mut end_time, mut byte_count) = (None, 0);
        for batch in replica.iter_backlog(self.applied_position) {
            let head = batch.get_head();
            let is_past_end = head.time > *end_time.get_or_insert(head.time + WINDOW_DURATION);
            if is_past_end && byte_count >= replica.tuning.apply_step_bytes / MIN_WINDOW_DIVISOR {
                break;
            }
            byte_count += batch.encoded.payload.len();
            if head.position > self.sent_position {
                self.sent_position = head.position;
                send_batch(batch, replica.past_cursors.find_cursor(head.position));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::log::Entry;
    use slotdb_format::time::{Instant, Timestamp};
    use slotdb_txn::Checkpoint;

    use super::*;
    use crate::NodeTuning;
    use crate::tests::script::create_cursor;

    /// The sender has 100 batches of one entry, 100 ms apart. Returns what it sends after each of `applied_positions`.
    fn list_sent_ranges<const N: usize>(
        apply_step_bytes: usize,
        applied_positions: [u64; N],
    ) -> [Option<(u64, u64)>; N] {
        let tuning = NodeTuning { apply_step_bytes, ..NodeTuning::default() };
        let mut replica = Replica::new(Instant(0), tuning, Checkpoint::empty_at_latest_version());
        for index in 1..=100 {
            let (epoch_id, entries) =
                (create_cursor().epoch.unwrap().id, vec![Entry { origin: None, effects: Vec::new() }]);
            replica.accept_committed(SealedBatch::seal(
                epoch_id,
                replica.get_cursor().head,
                Timestamp(index * 100),
                entries,
            ));
        }
        let mut window = StreamWindow::default();
        applied_positions.map(|position| {
            let mut positions = Vec::new();
            window.record_applied(Position(position));
            window.send_batches(&replica, |batch, _| positions.push(batch.get_head().position.0));
            positions.first().copied().zip(positions.last().copied())
        })
    }

    #[test]
    fn window_follows_the_reported_position_and_skips_what_the_follower_has() {
        assert_eq!(list_sent_ranges(0, [0, 0, 5, 50]), [Some((1, 11)), None, Some((12, 16)), Some((51, 61))]);
    }

    #[test]
    fn sparse_log_is_sent_at_once() {
        assert_eq!(list_sent_ranges(NodeTuning::default().apply_step_bytes, [0]), [Some((1, 100))]);
    }
}
