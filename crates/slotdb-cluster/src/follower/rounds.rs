//! When a follower reads the log from the bucket.
//!
//! A round costs at least a window of GETs, and at peak load it downloads every batch about ten times. So a node
//! that is behind reads only what no stream delivers, and no node reads while a standby's takeover may be starting. The
//! followers that get their stream through a relay, whose number has no bound, read only when no other way has worked.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::log::{LogCursor, SealedBatch};
use slotdb_format::time::Instant;

use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::replica::Replica;

/// Keeps the local reads of a node that is cut off within their staleness bound.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A relayed follower that other nodes answer waits this many takeover timeouts for a successor, plus a quarter for
/// each rank.
const SUCCESSOR_WAIT_FACTORS: std::ops::RangeInclusive<u32> = 3..=12;

pub(super) struct RoundInputs {
    /// `None` while a leader is heard.
    pub silence: Option<Duration>,
    pub rank: Option<u32>,
    /// The lease needs a round that starts at this time or later.
    pub acquisition_at: Option<Instant>,
    /// A process that has just started waits for another node's stream until this time.
    pub stream_deadline: Instant,
    pub is_leader_slow: bool,
    /// The link of the last leader is open, although it may be silent.
    pub has_session: bool,
    pub is_relayed: bool,
    pub is_partitioned: bool,
}

#[derive(Default)]
pub(super) struct Rounds {
    started_at: Option<Instant>,
    /// The highest position that another node has reported as committed.
    committed_position: Position,
    /// When the stream last delivered a batch without a gap, or this node was not behind.
    progress_at: Instant,
    /// The latest message from a leader or a possible successor.
    pub answered_at: Instant,
}

impl Rounds {
    pub fn record_committed(&mut self, position: Position) {
        self.committed_position = self.committed_position.max(position);
    }

    pub fn record_answer(&mut self, now: Instant) {
        self.answered_at = now;
    }

    /// Passes a streamed batch to `replica`. Returns `false` if it waits for a gap.
    pub fn accept_batch(
        &mut self,
        now: Instant,
        (batch, cursor): (SealedBatch, Option<Box<LogCursor>>),
        replica: &mut Replica,
    ) -> bool {
        self.record_committed(batch.get_head().position);
        replica.accept_committed(batch);
        cursor.inspect(|cursor| replica.reader.tail.adopt_resume_slot(cursor));
        let is_progress = !replica.has_stream_gap();
        if is_progress {
            self.progress_at = now;
        }
        is_progress
    }

    pub fn run_due_work(
        &mut self,
        now: Instant,
        inputs: &RoundInputs,
        timeouts: &Timeouts,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        let is_behind = replica.state.get_position() < self.committed_position;
        if !is_behind || replica.is_streamed_batch_next() {
            self.progress_at = now;
        }
        let has_gap = replica.has_stream_gap();
        let is_stalled = now - self.progress_at >= timeouts.get_takeover_timeout() + timeouts.get_store_timeout();
        let is_stream_awaited = !has_gap && !effects.poll_deadline(now, inputs.stream_deadline);
        // A node that is behind would first read the batches that are on their way.
        let is_catching_up = is_behind && inputs.has_session;
        let is_leader_timely = inputs.silence.is_none() && !inputs.is_leader_slow;
        let is_stream_working = (is_catching_up || is_leader_timely) && !has_gap && !is_stalled;
        // On a saturated link a round may never reach the end of the log, and it takes bandwidth from the stream.
        if is_stream_awaited || is_stream_working {
            return replica.reader.cancel_round();
        }
        if (is_stalled || self.is_round_needed(now, inputs, timeouts, has_gap)) && !replica.reader.is_reading() {
            // Reading costs a slow node more than waiting for the stream, but a node that is cut off gets no stream.
            let interval =
                ROUND_INTERVAL + if inputs.is_partitioned { Duration::ZERO } else { timeouts.get_detection_delay() };
            let acquisition_at = inputs.acquisition_at.filter(|time| self.started_at < Some(*time));
            let next_at = self.started_at.map_or(now, |started_at| started_at + interval);
            if effects.poll_deadline(now, next_at.min(acquisition_at.unwrap_or(Instant::NEVER))) {
                self.started_at = Some(now);
                replica.reader.start_round(now);
            }
        }
    }

    fn is_round_needed(&self, now: Instant, inputs: &RoundInputs, timeouts: &Timeouts, has_gap: bool) -> bool {
        let takeover_timeout = timeouts.get_takeover_timeout();
        if !inputs.is_relayed {
            let delay = if inputs.rank.is_some() {
                timeouts.get_tolerance() + timeouts.get_store_timeout()
            } else {
                Duration::ZERO
            };
            return has_gap || inputs.is_leader_slow || inputs.silence.is_some_and(|silence| silence >= delay);
        }
        let factor = (SUCCESSOR_WAIT_FACTORS.start() + inputs.rank.unwrap_or(0) / 4).min(*SUCCESSOR_WAIT_FACTORS.end());
        // Not even a standby answers a node that is cut off itself.
        let is_isolated = now - self.answered_at >= takeover_timeout;
        inputs.silence.is_some_and(|silence| silence >= takeover_timeout * factor || is_isolated)
    }
}
