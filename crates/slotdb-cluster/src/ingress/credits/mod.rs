//! Passes the leader's credit limit on to the connections, and holds the writes that exceed it.
//!
//! A *flow* is the writes of one connection in one size class. Flows share no queue: a write waits only for answers
//! to its own flow. A client that knows its limit keeps its excess itself, so only the writes that were in transit
//! when the limit fell wait here. Any other client is refused once a second limit waits.
//! See `journal/credits.md`.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::time::Instant;
use slotdb_format::wire::{
    ClientResponse, EncodedSubmission, INITIAL_CREDIT_LIMIT, MAX_CREDIT_LIMIT, Refusal, SizeClass, WRITE_OVERHEAD_COST,
    WriteLimit, get_write_cost,
};

use crate::node::config::NodeTuning;
use crate::node::effects::Effects;
use crate::wire::{CreditUsage, MIN_CLUSTER_COST, PeerMessage, STANDBY_PING_INTERVAL};

const REPORT_INTERVAL: Duration = STANDBY_PING_INTERVAL.saturating_mul(2);

/// What a pending submission counts against.
#[derive(Clone, Copy)]
pub(super) struct AccountedUsage {
    connection_id: ConnectionId,
    byte_count: u32,
    /// It has left the queue of its flow.
    has_credit: bool,
}

impl AccountedUsage {
    pub fn has_credit(self) -> bool {
        self.has_credit
    }

    fn get_cost(self) -> usize {
        get_write_cost(self.byte_count as usize)
    }
}

#[derive(Default)]
struct CreditFlow {
    /// Of the pending submissions that have credit.
    sent_cost: usize,
    /// The others, oldest first. Some may no longer be pending.
    waiting: VecDeque<IntentId>,
    waiting_cost: usize,
}

/// The flows of one connection.
pub(super) struct Account {
    flows: [CreditFlow; SizeClass::COUNT],
    /// The limit for the current run of submissions.
    flow_limit: usize,
    pending_count: usize,
    /// The latest limit that the client was given, and the highest.
    limit: usize,
    highest_limit: usize,
    pub accepts_credit: bool,
    /// The client has written under a dated id, so it can decode `Refusal::WriterRetired`.
    pub has_dated_writer: bool,
    is_closed: bool,
    /// It is in `Credits::changed_ids`.
    is_changed: bool,
}

/// The sums over all accounts, and their limits.
pub(super) struct NodeUsage {
    pending_count: usize,
    pending_bytes: usize,
    /// Of the flows of the base class: how many have sent submissions, and their cost.
    base_flow_count: usize,
    base_class_cost: usize,
    /// The highest `CreditFlow::sent_cost` that a submission has caused since the last report.
    largest_flow_cost: usize,
    max_pending_count: usize,
    max_pending_bytes: usize,
    max_state_bytes: usize,
}

pub(crate) struct Credits {
    accounts: HashMap<ConnectionId, Box<Account>>,
    usage: NodeUsage,
    leader_limit: usize,
    node_count: usize,
    /// The accounts with a submission that was added or removed since `poll_released` last returned `None`.
    changed_ids: Vec<ConnectionId>,
    reported_at: Instant,
}

impl Credits {
    pub(super) fn new(tuning: &NodeTuning) -> Self {
        let usage = NodeUsage {
            pending_count: 0,
            pending_bytes: 0,
            base_flow_count: 0,
            base_class_cost: 0,
            largest_flow_cost: 0,
            max_pending_count: tuning.max_pending_intents,
            max_pending_bytes: tuning.max_pending_bytes,
            max_state_bytes: tuning.max_memory_state_bytes,
        };
        let (accounts, changed_ids, reported_at) = Default::default();
        Self { accounts, usage, leader_limit: MAX_CREDIT_LIMIT, node_count: 1, changed_ids, reported_at }
    }

    /// The latest limit of any leader.
    pub fn get_leader_limit(&self) -> usize {
        self.leader_limit
    }

    /// Without a leader, `leader_limit` is `None` and the previous one stays.
    pub(super) fn set_leader_limit(&mut self, leader_limit: Option<usize>, node_count: usize) {
        (self.leader_limit, self.node_count) = (leader_limit.unwrap_or(self.leader_limit), node_count);
    }

    /// The cost of the base class's submissions that are on their way through the cluster.
    pub fn get_base_class_cost(&self) -> usize {
        self.usage.base_class_cost
    }

    /// For a run of submissions that `connection_id` has sent.
    pub(super) fn open_account(&mut self, connection_id: ConnectionId) -> (&mut Account, &mut NodeUsage) {
        let limit = self.compute_limit();
        let account = self.accounts.entry(connection_id).or_insert_with(|| Box::new(Account::new()));
        account.mark_changed(connection_id, &mut self.changed_ids);
        account.flow_limit = limit;
        (account, &mut self.usage)
    }

    /// See [`Account::has_dated_writer`].
    pub(super) fn has_dated_writer(&self, connection_id: ConnectionId) -> bool {
        self.accounts.get(&connection_id).is_some_and(|account| account.has_dated_writer)
    }

    /// Gives credit to a submission whatever its flow's limit is.
    pub(super) fn force_credit(&mut self, accounted: &mut AccountedUsage) {
        if !accounted.has_credit() {
            let account = self.accounts.get_mut(&accounted.connection_id).expect("a pending submission has an account");
            account.flows[SizeClass::from_cost(accounted.get_cost()).get_index()].waiting_cost -= accounted.get_cost();
            account.add_sent_cost(accounted, &mut self.usage);
        }
    }

    /// Looks each account up once for a run of its usages.
    pub(super) fn release_usages(&mut self, usages: &[AccountedUsage]) {
        for run in usages.chunk_by(|first, second| first.connection_id == second.connection_id) {
            let account = self.accounts.get_mut(&run[0].connection_id).expect("a pending submission has an account");
            account.mark_changed(run[0].connection_id, &mut self.changed_ids);
            run.iter().for_each(|accounted| account.remove_usage(*accounted, &mut self.usage));
        }
    }

    /// Returns whether the connection has pending submissions.
    pub(super) fn handle_closed(&mut self, connection_id: ConnectionId) -> bool {
        let Some(account) = self.accounts.get_mut(&connection_id) else { return false };
        account.is_closed = true;
        account.mark_changed(connection_id, &mut self.changed_ids);
        account.pending_count > 0
    }

    /// The next waiting submission whose flow has credit. The caller passes it to `force_credit` if it is still pending.
    /// Meanwhile it tells the changed connections their limits.
    pub(super) fn poll_released(&mut self, effects: &mut Effects) -> Option<IntentId> {
        let limit = self.compute_limit();
        while let Some(&connection_id) = self.changed_ids.last() {
            let account = self.accounts.get_mut(&connection_id).expect("a changed account exists");
            let mut open_flows = account.flows.iter_mut().filter(|flow| flow.sent_cost < limit);
            if let Some(intent_id) = open_flows.find_map(|flow| flow.waiting.pop_front()) {
                return Some(intent_id);
            }
            self.changed_ids.pop();
            account.is_changed = false;
            if !account.is_closed {
                account.update_client(connection_id, limit, effects);
            } else if account.pending_count == 0 {
                self.accounts.remove(&connection_id);
            }
        }
        None
    }

    /// A node whose load cannot be the cause of a queue reports nothing.
    pub(super) fn poll_report(&mut self, now: Instant) -> Option<PeerMessage> {
        if now - self.reported_at < REPORT_INTERVAL {
            return None;
        }
        self.reported_at = now;
        let largest_flow_cost = std::mem::take(&mut self.usage.largest_flow_cost);
        let pending_cost = self.usage.pending_bytes + self.usage.pending_count * WRITE_OVERHEAD_COST;
        (largest_flow_cost > 0 && pending_cost > MIN_CLUSTER_COST / self.node_count / 2)
            .then_some(PeerMessage::ReportUsage(CreditUsage { pending_cost, largest_flow_cost }))
    }

    /// No flow gets more than what is left of the node's limits, so the flows together stay below them. The share of
    /// `MIN_CLUSTER_COST` comes first, so that others who fill the node do not hold a small load back.
    pub(super) fn compute_limit(&self) -> usize {
        let usage = &self.usage;
        let min_limit = MIN_CLUSTER_COST / (self.node_count * usage.base_flow_count.max(1));
        let free_count = usage.max_pending_count.saturating_sub(usage.pending_count);
        let free_cost = usage.get_free_bytes(false).min(free_count.saturating_mul(WRITE_OVERHEAD_COST));
        self.leader_limit.min(free_cost).max(min_limit).max(1)
    }
}

impl NodeUsage {
    /// The limit that refuses a submission of `byte_count` bytes while the state has `state_bytes` in memory.
    /// The end of each limit on bytes is left to smaller submissions.
    pub fn find_exceeded_limit(&self, byte_count: usize, state_bytes: usize) -> Option<WriteLimit> {
        let is_base_class = SizeClass::from_cost(get_write_cost(byte_count)) == SizeClass::BASE;
        let max_state_bytes = if is_base_class { self.max_state_bytes } else { self.max_state_bytes / 4 * 3 };
        if self.pending_count >= self.max_pending_count {
            Some(WriteLimit::PendingCount(self.max_pending_count as u64))
        } else if byte_count > self.get_free_bytes(is_base_class) / 2 && self.pending_bytes > 0 {
            Some(WriteLimit::PendingBytes(self.max_pending_bytes as u64))
        } else {
            (state_bytes > max_state_bytes).then_some(WriteLimit::StateMemory(max_state_bytes as u64))
        }
    }

    /// The last sixteenth is for the base class.
    fn get_free_bytes(&self, is_base_class: bool) -> usize {
        let reserved_bytes = if is_base_class { 0 } else { self.max_pending_bytes / 16 };
        self.max_pending_bytes.saturating_sub(self.pending_bytes + reserved_bytes)
    }
}

impl Account {
    fn new() -> Self {
        Self {
            flows: Default::default(),
            flow_limit: 0,
            pending_count: 0,
            limit: INITIAL_CREDIT_LIMIT,
            highest_limit: INITIAL_CREDIT_LIMIT,
            accepts_credit: false,
            has_dated_writer: false,
            is_closed: false,
            is_changed: false,
        }
    }

    /// A client that knows credit may have had its highest limit in transit. Any other slows down only when it is refused.
    pub fn find_exceeded_limit(&self, submission: &EncodedSubmission) -> Option<WriteLimit> {
        let max_cost = if self.accepts_credit { self.highest_limit } else { self.flow_limit };
        let is_exceeded = self.flows[submission.get_size_class().get_index()].waiting_cost >= max_cost;
        (is_exceeded && !submission.is_abort()).then_some(WriteLimit::ExcessCost(max_cost as u64))
    }

    pub fn create_refusal(&self, limit: WriteLimit) -> Refusal {
        if self.accepts_credit { Refusal::LimitReached(limit) } else { Refusal::Overloaded }
    }

    /// Without credit, `Credits::poll_released` returns the submission later. An abort always has credit, since its
    /// caller must learn the outcome of a write that may itself fill the flow.
    pub fn add_submission(
        &mut self,
        connection_id: ConnectionId,
        submission: &EncodedSubmission,
        usage: &mut NodeUsage,
    ) -> AccountedUsage {
        let byte_count = submission.get_byte_count();
        let mut accounted = AccountedUsage { connection_id, byte_count: byte_count as u32, has_credit: false };
        self.pending_count += 1;
        (usage.pending_count, usage.pending_bytes) = (usage.pending_count + 1, usage.pending_bytes + byte_count);
        let flow = &mut self.flows[submission.get_size_class().get_index()];
        if (flow.sent_cost < self.flow_limit && flow.waiting.is_empty()) || submission.is_abort() {
            self.add_sent_cost(&mut accounted, usage);
        } else {
            flow.waiting.push_back(submission.get_id());
            flow.waiting_cost += accounted.get_cost();
        }
        accounted
    }

    fn add_sent_cost(&mut self, accounted: &mut AccountedUsage, usage: &mut NodeUsage) {
        let (cost, class) = (accounted.get_cost(), SizeClass::from_cost(accounted.get_cost()));
        let flow = &mut self.flows[class.get_index()];
        if class == SizeClass::BASE {
            usage.base_flow_count += usize::from(flow.sent_cost == 0);
            usage.base_class_cost += cost;
        }
        flow.sent_cost += cost;
        usage.largest_flow_cost = usage.largest_flow_cost.max(flow.sent_cost);
        accounted.has_credit = true;
    }

    fn remove_usage(&mut self, accounted: AccountedUsage, usage: &mut NodeUsage) {
        let (cost, class) = (accounted.get_cost(), SizeClass::from_cost(accounted.get_cost()));
        self.pending_count -= 1;
        usage.pending_count -= 1;
        usage.pending_bytes -= accounted.byte_count as usize;
        let flow = &mut self.flows[class.get_index()];
        if !accounted.has_credit() {
            flow.waiting_cost -= cost;
            return;
        }
        flow.sent_cost -= cost;
        if class == SizeClass::BASE {
            usage.base_flow_count -= usize::from(flow.sent_cost == 0);
            usage.base_class_cost -= cost;
        }
    }

    fn mark_changed(&mut self, connection_id: ConnectionId, changed_ids: &mut Vec<ConnectionId>) {
        if !std::mem::replace(&mut self.is_changed, true) {
            changed_ids.push(connection_id);
        }
    }

    fn update_client(&mut self, connection_id: ConnectionId, limit: usize, effects: &mut Effects) {
        // A client that is far from its limit needs no higher one.
        let is_needed = limit < self.limit || self.flows.iter().any(|flow| flow.sent_cost >= self.limit / 4);
        if self.accepts_credit && is_needed && limit.abs_diff(self.limit) > self.limit / 16 {
            (self.limit, self.highest_limit) = (limit, self.highest_limit.max(limit));
            effects.respond(connection_id, ClientResponse::CreditLimit(limit as u64));
        }
    }
}

#[cfg(test)]
mod tests;
