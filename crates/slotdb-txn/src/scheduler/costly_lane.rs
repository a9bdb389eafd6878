//! Costly submissions share what the cheap ones leave of the sequencer's time and of the log.
//! See `journal/sequencer-thread.md`.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::model::Operation;
use slotdb_format::time::Instant;

use super::fair_queue::FairQueue;
use super::work::{Flow, Work};

/// While cheap submissions wait, they get this many times the cost of the costly ones.
const CHEAP_SHARE: usize = 4;
/// The costly bytes that may be uncommitted. A batch commits only after all before it, so these
/// are the most that a cheap submission can find ahead of it on the way to the store.
const MAX_UNCOMMITTED_BYTES: usize = 16 << 20;
/// One batch takes this part of them, so that they spread over the slots of one commit latency.
/// It is also the part that may be uncommitted during congestion.
const BATCH_DIVISOR: usize = 16;
/// Both limits are divided by this while a cheap submission is uncommitted. Each costly byte is compressed, stored,
/// streamed and checkpointed, and cheap submissions wait behind it at each of those stages.
/// See `journal/costly-neighbours.md`.
const SHARING_DIVISOR: usize = 4;
/// A node sends an unanswered submission again at least every 8 s while its caller is connected.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct CostlyLane {
    waiting: FairQueue<Flow, Box<Work>>,
    /// Work that has had its turn and has since loaded its rows.
    resumed: VecDeque<Box<Work>>,
    /// The cheap cost to sequence before the next costly submission, unless no cheap one waits.
    due_cheap_cost: usize,
    open_bytes: usize,
    /// The last position and the costly bytes of each closed batch that has some.
    uncommitted: VecDeque<(Position, usize)>,
    /// The last position of the latest closed batch with cheap submissions, until it commits.
    cheap_position: Option<Position>,
    /// When the latest copy of each unfinished forwarded submission arrived.
    received_at: HashMap<IntentId, Instant>,
    /// The position of the state that a worker is evaluating on. Nothing else in the lane runs meanwhile, so
    /// no large row changes, and the worker's results stay valid.
    pub evaluating_at: Option<Position>,
    pub is_congested: bool,
}

impl CostlyLane {
    pub fn push(&mut self, mut work: Box<Work>) {
        if let (None, Some(received_at)) = (work.inbox_name, work.received_at)
            && !self.received_at.contains_key(&work.submission.intent.id)
        {
            self.received_at.insert(work.submission.intent.id, received_at);
            work.is_registered = true;
        }
        if work.memo.is_some() {
            self.resumed.push_front(work);
        } else if work.load_permit.is_some() {
            self.resumed.push_back(work);
        } else {
            let (flow, cost) = (work.get_flow(), work.cost);
            self.waiting.push(flow, work, cost);
        }
    }

    /// Returns whether `work` is a copy of a submission in the lane, and records its arrival if so.
    pub fn absorb_copy(&mut self, work: &Work) -> bool {
        let may_be_copy =
            !work.is_registered && work.inbox_name.is_none() && work.submission.intent.operation != Operation::Abort;
        let Some(latest) = self.received_at.get_mut(&work.submission.intent.id).filter(|_| may_be_copy) else {
            return false;
        };
        *latest = work.received_at.map_or(*latest, |received_at| received_at.max(*latest));
        true
    }

    /// Whether no node waits for the verdict of `work` any more. One that does sends it again.
    pub fn is_abandoned(&self, now: Instant, work: &Work) -> bool {
        work.is_registered && now - self.received_at[&work.submission.intent.id] >= ABANDONED_AFTER
    }

    pub fn record_finished(&mut self, work: &Work) {
        if work.is_registered {
            self.received_at.remove(&work.submission.intent.id);
        }
    }

    pub fn is_ready(&self, has_cheap_work: bool) -> bool {
        let allowed_bytes = MAX_UNCOMMITTED_BYTES / if self.cheap_position.is_some() { SHARING_DIVISOR } else { 1 };
        let max_bytes = if self.is_congested { MAX_UNCOMMITTED_BYTES / BATCH_DIVISOR } else { allowed_bytes };
        !(self.resumed.is_empty() && self.waiting.is_empty())
            && self.evaluating_at.is_none()
            && (!has_cheap_work || self.due_cheap_cost == 0)
            && self.open_bytes < allowed_bytes / BATCH_DIVISOR
            && self.open_bytes + self.uncommitted.iter().map(|(_, byte_count)| byte_count).sum::<usize>() < max_bytes
    }

    pub fn pop(&mut self) -> Option<Box<Work>> {
        let work = self.resumed.pop_front().or_else(|| Some(self.waiting.pop()?.0))?;
        self.due_cheap_cost = work.cost * CHEAP_SHARE;
        Some(work)
    }

    pub fn record_cheap_cost(&mut self, cost: usize) {
        self.due_cheap_cost = self.due_cheap_cost.saturating_sub(cost);
    }

    pub fn record_logged_bytes(&mut self, byte_count: usize) {
        self.open_bytes += byte_count;
    }

    /// `submission_bytes` is the size of the batch's entries for cheap and costly submissions together.
    pub fn record_closed_batch(&mut self, last_position: Position, submission_bytes: usize) {
        if submission_bytes > self.open_bytes {
            self.cheap_position = Some(last_position);
        }
        if self.open_bytes > 0 {
            self.uncommitted.push_back((last_position, std::mem::take(&mut self.open_bytes)));
        }
    }

    pub fn record_commit(&mut self, position: Position) {
        self.cheap_position.take_if(|cheap_position| *cheap_position <= position);
        self.uncommitted.drain(..self.uncommitted.partition_point(|(last_position, _)| *last_position <= position));
    }
}
