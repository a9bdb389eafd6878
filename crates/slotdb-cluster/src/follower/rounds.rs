//! When a follower reads the log from the bucket.
//!
//! A round costs at least 65 GETs, and at peak load it downloads every batch about ten times. So the
//! followers that get their stream through a relay, whose number has no bound, leave a failover or a
//! slow leader to the others, and read only when no other way has worked.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;

use super::election::LEADER_TIMEOUT;
use crate::effects::Effects;
use crate::replica::Replica;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A relayed follower that is behind and applies nothing for this long stops waiting for its relay.
const RELAY_PROGRESS_TIMEOUT: Duration = Duration::from_millis(600);
/// A relayed follower to which not even a standby has answered for this long is probably cut off itself.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(600);
/// Otherwise it waits this long for a successor, plus `RANK_DELAY` for each rank, up to `MAX_SUCCESSOR_WAIT`.
const MIN_SUCCESSOR_WAIT: Duration = Duration::from_millis(1500);
const RANK_DELAY: Duration = Duration::from_millis(100);
const MAX_SUCCESSOR_WAIT: Duration = Duration::from_secs(5);

pub(super) struct RoundInputs {
    /// `None` while a leader is heard.
    pub silence: Option<Duration>,
    pub has_succession: bool,
    /// A standby needs a round that starts at this time or later.
    pub suspicion_time: Option<Instant>,
    pub is_leader_slow: bool,
    pub is_relayed: bool,
    /// Reading the log costs a slow node more than waiting for the stream.
    pub margin: Duration,
}

#[derive(Default)]
pub(super) struct Rounds {
    started_at: Option<Instant>,
    /// The highest position that another node has reported as committed.
    committed_position: Position,
    /// This node's position, and when it last advanced or was not behind.
    progress: (Position, Instant),
    /// The latest message from a leader or a possible successor.
    answered_at: Instant,
    rank: u32,
}

impl Rounds {
    pub fn record_committed(&mut self, position: Position) {
        self.committed_position = self.committed_position.max(position);
    }

    pub fn record_answer(&mut self, now: Instant) {
        self.answered_at = now;
    }

    pub fn set_rank(&mut self, rank: u32) {
        self.rank = rank;
    }

    pub fn run_due_work(&mut self, now: Instant, inputs: &RoundInputs, replica: &mut Replica, effects: &mut Effects) {
        let is_suspicion_due = inputs.silence.is_some()
            && inputs.suspicion_time.is_some_and(|time| self.started_at < Some(time) && effects.is_due(now, time));
        let interval = ROUND_INTERVAL + inputs.margin;
        let is_interval_due = self.is_round_needed(now, inputs, replica.state.get_position())
            && self.started_at.is_none_or(|started_at| effects.is_due(now, started_at + interval));
        if !replica.reader.is_reading() && (is_suspicion_due || is_interval_due) {
            self.started_at = Some(now);
            replica.reader.start_round(now);
        }
        // On a saturated link a round may never reach the end of the log, and it takes bandwidth from the stream.
        if inputs.silence.is_none() && !inputs.is_leader_slow && replica.state.get_position() >= self.committed_position
        {
            replica.reader.cancel_round();
        }
    }

    fn is_round_needed(&mut self, now: Instant, inputs: &RoundInputs, position: Position) -> bool {
        let is_behind = position < self.committed_position;
        if !is_behind || position != self.progress.0 {
            self.progress = (position, now);
        }
        let silence = inputs.silence.map(|silence| silence.saturating_sub(inputs.margin));
        if !inputs.is_relayed {
            let is_searching = silence.is_some_and(|silence| !inputs.has_succession || silence >= LEADER_TIMEOUT * 2);
            return is_behind || inputs.is_leader_slow || is_searching;
        }
        let successor_wait = (MIN_SUCCESSOR_WAIT + RANK_DELAY * self.rank).min(MAX_SUCCESSOR_WAIT);
        let is_isolated = now - self.answered_at >= ISOLATION_TIMEOUT + inputs.margin;
        let is_searching = silence.is_some_and(|silence| silence >= successor_wait || is_isolated);
        is_searching || now - self.progress.1 >= RELAY_PROGRESS_TIMEOUT + inputs.margin
    }
}
