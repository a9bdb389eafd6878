//! Visits the pending submissions in arrival order, a bounded number in each step. It drops those that nobody waits
//! for, resends those that are due, and starts the paths that they lack.

use std::time::Duration;

use slotdb_format::collections::HashSet;
use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::time::Instant;
use slotdb_format::wire::{Refusal, WriteLimit};
use slotdb_txn::LoadedRecords;

use super::Ingress;
use super::pending::{Forwarding, Lookup, Pending};
use super::pending_table::ArrivalNumber;
use crate::election::leader_view::LeaderHealth;
use crate::node::effects::Effects;
use crate::replica::Replica;

pub(super) const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// Under a millisecond of work if every one is resent or dropped.
pub(super) const MAX_STEP_SUBMISSIONS: usize = 2048;

#[derive(Default)]
pub(super) struct Sweep {
    due_at: Instant,
    /// The arrival numbers that the running sweep has yet to visit.
    unvisited: Option<std::ops::Range<ArrivalNumber>>,
    /// The connections that closed before the running sweep started, and those that closed later.
    closed: HashSet<ConnectionId>,
    newly_closed: HashSet<ConnectionId>,
    /// The `CreditGrant::resend_token` that the node has acted on.
    resend_token: u64,
    /// When it changed, until the sweep that resends starts.
    token_changed_at: Option<Instant>,
    /// The leader may have discarded the attempts that were sent until then.
    discarded_until: Option<Instant>,
}

impl Sweep {
    /// The next sweep starts as soon as the running one has ended.
    pub fn request_sweep(&mut self) {
        self.due_at = Instant(0);
    }

    pub fn record_closed(&mut self, connection_id: ConnectionId) {
        self.newly_closed.insert(connection_id);
    }

    /// A new token says that the leader has discarded some submissions, but not which. It answers most others within
    /// `SWEEP_INTERVAL`, so only those that are still pending then are sent again.
    pub fn record_resend_token(&mut self, now: Instant, resend_token: u64) {
        if let Some(changed_at) = self.token_changed_at.take_if(|changed_at| now - *changed_at >= SWEEP_INTERVAL) {
            self.discarded_until = Some(changed_at);
            self.request_sweep();
        }
        if self.token_changed_at.is_none() && std::mem::replace(&mut self.resend_token, resend_token) != resend_token {
            self.token_changed_at = Some(now);
        }
    }

    fn is_closed(&self, connection_id: ConnectionId) -> bool {
        self.closed.contains(&connection_id) || self.newly_closed.contains(&connection_id)
    }
}

impl Ingress {
    pub(super) fn run_sweep_step(&mut self, now: Instant, replica: &mut Replica, effects: &mut Effects) {
        if self.sweep.unvisited.is_none() && now >= self.sweep.due_at {
            self.sweep.due_at = now + SWEEP_INTERVAL;
            self.sweep.unvisited = Some(0..self.pending.get_next_number());
            self.sweep.closed = std::mem::take(&mut self.sweep.newly_closed);
        }
        let Some(unvisited) = self.sweep.unvisited.take() else { return };
        let mut due_ids = Vec::new();
        let remaining = self.pending.iter_from(unvisited.start).take_while(|(number, _)| *number < unvisited.end);
        for (index, (number, pending)) in remaining.enumerate() {
            if index == MAX_STEP_SUBMISSIONS {
                self.sweep.unvisited = Some(number..unvisited.end);
                break;
            }
            if pending.is_expired(now)
                || pending.is_credit_overdue(now)
                || self.has_closed_connection(pending)
                || self.needs_resend(now, pending)
                || self.needs_route(pending)
            {
                due_ids.push(pending.submission.get_id());
            }
        }
        due_ids.into_iter().for_each(|intent_id| self.sweep_submission(now, intent_id, replica, effects));
        if self.sweep.unvisited.is_none() {
            self.inbox.retain_pending(|intent_id| self.pending.contains_key(intent_id));
            self.forward_queue.segments.retain_pending(|intent_id| self.pending.contains_key(intent_id));
            self.direct_writer.retain_storing(&self.pending);
        }
        if self.sweep.unvisited.is_some() || now >= self.sweep.due_at {
            effects.wake_at(now);
        }
    }

    fn has_closed_connection(&self, pending: &Pending) -> bool {
        !self.sweep.closed.is_empty() && pending.iter_connections().any(|id| self.sweep.closed.contains(&id))
    }

    fn needs_resend(&self, now: Instant, pending: &Pending) -> bool {
        matches!(pending.forwarding, Forwarding::Sent { generation } if generation != self.forward_queue.generation)
            || (pending.is_forwarded() && Some(pending.renewed_at) <= self.sweep.discarded_until)
            || pending.is_renewal_due(now)
            || pending.is_attempt_ending(now)
            || pending.has_expired_segment(self.forward_queue.segments.log_time)
    }

    fn needs_route(&self, pending: &Pending) -> bool {
        let needs_path = match self.health {
            LeaderHealth::Unreachable => !pending.uses_inbox(),
            _ => !pending.is_forwarded() && !pending.is_storing() && !pending.is_stored(),
        };
        pending.accounted.has_credit() && (!pending.is_checked(self.state_generation) || needs_path)
    }

    /// Returns whether the submission has been removed, because it has expired or all its connections have closed.
    pub(super) fn drop_if_unawaited(&mut self, now: Instant, intent_id: IntentId) -> bool {
        let Some(pending) = self.pending.get_mut(&intent_id) else { return false };
        pending.other_connections.retain(|connection_id| !self.sweep.is_closed(*connection_id));
        if pending.is_expired(now) {
            self.counters.expired_count += 1;
        } else if !self.sweep.is_closed(pending.connection_id) || pending.is_stored() {
            // An acknowledged row counts against the direct path until it is folded, with or without its client.
            return false;
        } else if let Some(connection_id) = pending.other_connections.pop() {
            pending.connection_id = connection_id;
            return false;
        } else {
            self.counters.abandoned_count += 1;
        }
        self.remove_pending(intent_id).is_some()
    }

    fn sweep_submission(&mut self, now: Instant, intent_id: IntentId, replica: &mut Replica, effects: &mut Effects) {
        self.drop_if_unawaited(now, intent_id);
        let Some(needs_resend) = self.pending.get(&intent_id).map(|pending| self.needs_resend(now, pending)) else {
            return;
        };
        let pending = self.pending.get_mut(&intent_id).expect("it was just found");
        if pending.is_credit_overdue(now) {
            effects.counters.refusal_count += 1;
            return self.fail_pending(intent_id, Refusal::LimitReached(WriteLimit::Credit).into(), effects);
        }
        if pending.is_renewal_due(now) {
            pending.renewed_at = now;
            pending.submission.detach_from_arena();
            if pending.submission.is_abort() && pending.lookup != Lookup::Loading {
                pending.lookup = Lookup::Needed;
            }
        }
        if needs_resend && pending.is_forwarded() {
            pending.forward(now, &mut self.forward_queue);
        }
        if self.pending.get(&intent_id).is_some_and(|pending| self.needs_route(pending)) {
            self.advance_pending(now, intent_id, &LoadedRecords::default(), replica, effects);
        }
    }
}
