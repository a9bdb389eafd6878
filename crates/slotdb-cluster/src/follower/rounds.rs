//! When a follower reads the log from the bucket.
//!
//! A round costs at least a window of GETs, and at peak load it downloads every batch about ten times. So no node
//! reads while a standby's takeover may be starting. The followers that get their stream through a relay, whose number
//! has no bound, read only when no other way has worked.

use std::time::Duration;

use slotdb_format::ids::Position;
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
    pub is_leader_slow: bool,
    pub is_relayed: bool,
    pub is_partitioned: bool,
}

#[derive(Default)]
pub(super) struct Rounds {
    started_at: Option<Instant>,
    /// The highest position that another node has reported as committed.
    committed_position: Position,
    /// This node's position, and when it last advanced or was not behind.
    progress: (Position, Instant),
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

    pub fn run_due_work(
        &mut self,
        now: Instant,
        inputs: &RoundInputs,
        timeouts: &Timeouts,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        // Reading costs a slow node more than waiting for the stream, but a node that is cut off gets no stream.
        let interval =
            ROUND_INTERVAL + if inputs.is_partitioned { Duration::ZERO } else { timeouts.get_detection_delay() };
        let position = replica.state.get_position();
        if position >= self.committed_position || position != self.progress.0 {
            self.progress = (position, now);
        }
        if self.is_round_needed(now, inputs, timeouts, position) && !replica.reader.is_reading() {
            let acquisition_at = inputs.acquisition_at.filter(|time| self.started_at < Some(*time));
            let next_at = self.started_at.map_or(now, |started_at| started_at + interval);
            if effects.poll_deadline(now, next_at.min(acquisition_at.unwrap_or(Instant::NEVER))) {
                self.started_at = Some(now);
                replica.reader.start_round(now);
            }
        }
        // On a saturated link a round may never reach the end of the log, and it takes bandwidth from the stream.
        if inputs.silence.is_none() && !inputs.is_leader_slow && replica.state.get_position() >= self.committed_position
        {
            replica.reader.cancel_round();
        }
    }

    fn is_round_needed(&self, now: Instant, inputs: &RoundInputs, timeouts: &Timeouts, position: Position) -> bool {
        let is_behind = position < self.committed_position;
        let takeover_timeout = timeouts.get_takeover_timeout();
        if !inputs.is_relayed {
            let delay = if inputs.rank.is_some() {
                timeouts.get_tolerance() + timeouts.get_store_timeout()
            } else {
                Duration::ZERO
            };
            return is_behind || inputs.is_leader_slow || inputs.silence.is_some_and(|silence| silence >= delay);
        }
        let factor = (SUCCESSOR_WAIT_FACTORS.start() + inputs.rank.unwrap_or(0) / 4).min(*SUCCESSOR_WAIT_FACTORS.end());
        // Not even a standby answers a node that is cut off itself.
        let is_isolated = now - self.answered_at >= takeover_timeout;
        let is_searching = inputs.silence.is_some_and(|silence| silence >= takeover_timeout * factor || is_isolated);
        is_searching || now - self.progress.1 >= takeover_timeout + timeouts.get_store_timeout()
    }
}
