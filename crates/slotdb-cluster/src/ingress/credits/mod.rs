//! Passes the credit limit on to the connections, and holds the writes that exceed it.
//!
//! A *flow* is the writes of one connection with one size class and urgency. A write waits for answers to its own flow,
//! and for room in the [`windows`] that bound all flows together. A client that knows its limit keeps its excess itself,
//! so a flow has at most that limit and one write here. Any other client is refused once a second limit waits.
//! See `journal/credits.md` and `journal/admission.md`.

mod windows;

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::time::Instant;
use slotdb_format::wire::{
    CreditLimits, EncodedSubmission, MAX_CREDIT_LIMIT, Refusal, WRITE_OVERHEAD_COST, WriteCharge, WriteLimit,
};

use self::windows::{FlowCostHistogram, Windows};
use crate::node::config::NodeTuning;
use crate::node::effects::Effects;
use crate::wire::{CreditUsage, MIN_CLUSTER_COST, PeerMessage, STANDBY_PING_INTERVAL};

const REPORT_INTERVAL: Duration = STANDBY_PING_INTERVAL.saturating_mul(2);
/// That of a large bulk write. A small urgent one has rank 0, and a higher rank is refused earlier.
const MAX_RANK: usize = 2;

/// What a pending submission counts against.
#[derive(Clone, Copy)]
pub(super) struct AccountedUsage {
    connection_id: ConnectionId,
    charge: WriteCharge,
    /// It has left the queue of its flow.
    has_credit: bool,
}

impl AccountedUsage {
    pub fn has_credit(self) -> bool {
        self.has_credit
    }
}

/// The submissions of one flow that have no credit.
#[derive(Default)]
struct WaitingQueue {
    /// Oldest first. Some may no longer be pending.
    intent_ids: VecDeque<IntentId>,
    cost: usize,
    /// The flow is among the ready ones of its window.
    is_ready: bool,
}

/// The flows of one connection.
pub(super) struct Account {
    /// For each flow, the cost of the pending submissions that have credit.
    sent_costs: [usize; WriteCharge::FLOW_COUNT],
    /// `None` until a submission has had to wait, which keeps the usual account within three cache lines.
    waiting: Option<Box<[WaitingQueue; WriteCharge::FLOW_COUNT]>>,
    /// For the current run of submissions.
    flow_limits: CreditLimits,
    pending_count: usize,
    /// The latest limits that the client was given, and the highest.
    limits: CreditLimits,
    highest_limits: CreditLimits,
    pub accepts_credit: bool,
    /// The client has written under a dated id, so it can decode `Refusal::WriterRetired`.
    pub has_dated_writer: bool,
    is_closed: bool,
    /// It is in `Credits::changed_ids`.
    is_changed: bool,
}

/// Of some flows: how many have sent submissions, and their cost.
#[derive(Default)]
struct SentTotals {
    flow_count: usize,
    cost: usize,
}

/// The sums over all accounts, and their limits.
pub(super) struct NodeUsage {
    pending_count: usize,
    pending_bytes: usize,
    base_class: SentTotals,
    urgent: SentTotals,
    bulk: SentTotals,
    windows: Windows,
    /// Of the submissions that have got credit since the last report.
    flow_costs: FlowCostHistogram,
    max_pending_count: usize,
    max_pending_bytes: usize,
    max_state_bytes: usize,
}

pub(crate) struct Credits {
    accounts: HashMap<ConnectionId, Account>,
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
            base_class: SentTotals::default(),
            urgent: SentTotals::default(),
            bulk: SentTotals::default(),
            windows: Windows::default(),
            flow_costs: FlowCostHistogram::default(),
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
        self.usage.base_class.cost
    }

    /// For a run of submissions that `connection_id` has sent.
    pub(super) fn open_account(&mut self, connection_id: ConnectionId) -> (&mut Account, &mut NodeUsage) {
        self.accounts.entry(connection_id).or_insert_with(Account::new);
        let limits = self.update_limits();
        let account = self.accounts.get_mut(&connection_id).expect("it was just inserted");
        account.mark_changed(connection_id, &mut self.changed_ids);
        account.flow_limits = limits;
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
            account.get_queue_mut(accounted.charge).cost -= accounted.charge.get_cost();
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

    /// The next waiting submission whose flow has credit and whose window has room. The caller passes it to
    /// `force_credit` if it is still pending. Meanwhile it tells the changed connections their limits.
    pub(super) fn poll_released(&mut self, effects: &mut Effects) -> Option<IntentId> {
        let limits = self.update_limits();
        while let Some(connection_id) = self.changed_ids.pop() {
            let account = self.accounts.get_mut(&connection_id).expect("a changed account exists");
            account.is_changed = false;
            account.queue_ready_flows(connection_id, limits, &mut self.usage.windows);
            if !account.is_closed {
                account.update_client(connection_id, limits, effects);
            } else if account.pending_count == 0 {
                self.accounts.remove(&connection_id);
            }
        }
        while let Some((connection_id, flow_index)) = self.usage.windows.pop_ready_flow() {
            if let Some(account) = self.accounts.get_mut(&connection_id)
                && let Some(intent_id) = account.pop_ready_submission(flow_index, limits)
            {
                account.mark_changed(connection_id, &mut self.changed_ids);
                return Some(intent_id);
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
        let flow_limit = std::mem::take(&mut self.usage.flow_costs).find_noticeable_limit()?;
        let largest_flow_cost = flow_limit.max(self.usage.windows.get_largest_cost() / self.accounts.len().max(1));
        let pending_cost = self.usage.urgent.cost + self.usage.bulk.cost;
        (pending_cost > MIN_CLUSTER_COST / self.node_count / 2)
            .then_some(PeerMessage::ReportUsage(CreditUsage { pending_cost, largest_flow_cost }))
    }

    /// Resizes the windows, with the same least sizes as in [`Self::compute_limits`], and returns the flows' limits.
    fn update_limits(&mut self) -> CreditLimits {
        let size = self.leader_limit.saturating_mul(self.accounts.len()).max(1);
        let windows = &mut self.usage.windows;
        (windows.large_size, windows.shared_size) = (size, size.max(MIN_CLUSTER_COST / self.node_count));
        windows.urgent_size = windows.shared_size.max(self.usage.bulk.cost);
        self.compute_limits()
    }

    /// No flow gets more than what is left of the node's limits, so the flows together stay below them. The share of
    /// `MIN_CLUSTER_COST` comes first, so that others who fill the node do not hold a small load back.
    /// The urgent flows together may have as much as the bulk ones, so they are limited only if they are most of the load.
    pub(super) fn compute_limits(&self) -> CreditLimits {
        let (usage, min_cost) = (&self.usage, MIN_CLUSTER_COST / self.node_count);
        let free_count = usage.get_max_count(false).saturating_sub(usage.pending_count);
        let free_cost = usage.get_free_bytes(MAX_RANK).min(free_count.saturating_mul(WRITE_OVERHEAD_COST));
        let flow_count = usage.base_class.flow_count + usage.windows.count_ready_flows();
        let bulk = self.leader_limit.min(free_cost).max(min_cost / flow_count.max(1)).max(1);
        let urgent = bulk.max(usage.bulk.cost.max(min_cost) / usage.urgent.flow_count.max(1)).min(MAX_CREDIT_LIMIT);
        CreditLimits { bulk, urgent }
    }
}

impl NodeUsage {
    /// The limit that refuses a submission while the state has `state_bytes` in memory.
    /// The end of each limit is left to urgent and to small submissions.
    pub fn find_exceeded_limit(&self, charge: WriteCharge, state_bytes: usize) -> Option<WriteLimit> {
        let rank = usize::from(!charge.is_urgent) + usize::from(!charge.is_base_class());
        let max_state_bytes = self.max_state_bytes - self.max_state_bytes / 8 * rank;
        if self.pending_count >= self.get_max_count(charge.is_urgent) {
            Some(WriteLimit::PendingCount(self.get_max_count(charge.is_urgent) as u64))
        } else if charge.byte_count as usize > self.get_free_bytes(rank) / 2 && self.pending_bytes > 0 {
            Some(WriteLimit::PendingBytes(self.max_pending_bytes as u64))
        } else {
            (state_bytes > max_state_bytes).then_some(WriteLimit::StateMemory(max_state_bytes as u64))
        }
    }

    fn get_max_count(&self, is_urgent: bool) -> usize {
        self.max_pending_count - if is_urgent { 0 } else { self.max_pending_count / 16 }
    }

    fn get_free_bytes(&self, rank: usize) -> usize {
        self.max_pending_bytes.saturating_sub(self.pending_bytes + self.max_pending_bytes / 32 * rank)
    }

    /// The totals that include the flow of `charge`.
    fn iter_totals(&mut self, charge: WriteCharge) -> impl Iterator<Item = &mut SentTotals> {
        let by_urgency = if charge.is_urgent { &mut self.urgent } else { &mut self.bulk };
        charge.is_base_class().then_some(&mut self.base_class).into_iter().chain([by_urgency])
    }
}

impl Account {
    fn new() -> Self {
        Self {
            sent_costs: Default::default(),
            waiting: None,
            flow_limits: CreditLimits::INITIAL,
            pending_count: 0,
            limits: CreditLimits::INITIAL,
            highest_limits: CreditLimits::INITIAL,
            accepts_credit: false,
            has_dated_writer: false,
            is_closed: false,
            is_changed: false,
        }
    }

    /// A client that knows credit may have had its highest limit in transit. Any other slows down only when it is refused.
    pub fn find_exceeded_limit(&self, submission: &EncodedSubmission, charge: WriteCharge) -> Option<WriteLimit> {
        let limits = if self.accepts_credit { self.highest_limits } else { self.flow_limits };
        let max_cost = limits.get_flow_limit(charge.get_flow_index());
        let is_exceeded = self.get_queue(charge).map_or(0, |queue| queue.cost) >= max_cost;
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
        charge: WriteCharge,
        usage: &mut NodeUsage,
    ) -> AccountedUsage {
        let mut accounted = AccountedUsage { connection_id, charge, has_credit: false };
        self.pending_count += 1;
        usage.pending_count += 1;
        usage.pending_bytes += charge.byte_count as usize;
        let limit = self.flow_limits.get_flow_limit(charge.get_flow_index());
        let is_first = self.get_queue(charge).is_none_or(|queue| queue.intent_ids.is_empty());
        let has_credit =
            self.sent_costs[charge.get_flow_index()] < limit && usage.windows.is_open(charge.get_flow_index());
        if (has_credit && is_first) || submission.is_abort() {
            self.add_sent_cost(&mut accounted, usage);
        } else {
            let queue = self.get_queue_mut(charge);
            queue.intent_ids.push_back(submission.get_id());
            queue.cost += charge.get_cost();
        }
        accounted
    }

    fn queue_ready_flows(&mut self, connection_id: ConnectionId, limits: CreditLimits, windows: &mut Windows) {
        for (index, queue) in self.waiting.iter_mut().flat_map(|queues| queues.iter_mut()).enumerate() {
            if !queue.intent_ids.is_empty() && !queue.is_ready && self.sent_costs[index] < limits.get_flow_limit(index)
            {
                queue.is_ready = true;
                windows.get_window(index).ready_flows.push_back((connection_id, index));
            }
        }
    }

    /// The flow has had its turn. If its limit has fallen meanwhile, its next answer makes it ready again.
    fn pop_ready_submission(&mut self, flow_index: usize, limits: CreditLimits) -> Option<IntentId> {
        let queue = &mut self.waiting.as_mut()?[flow_index];
        queue.is_ready = false;
        queue.intent_ids.pop_front_if(|_| self.sent_costs[flow_index] < limits.get_flow_limit(flow_index))
    }

    fn get_queue(&self, charge: WriteCharge) -> Option<&WaitingQueue> {
        self.waiting.as_ref().map(|queues| &queues[charge.get_flow_index()])
    }

    fn get_queue_mut(&mut self, charge: WriteCharge) -> &mut WaitingQueue {
        &mut self.waiting.get_or_insert_default()[charge.get_flow_index()]
    }

    fn add_sent_cost(&mut self, accounted: &mut AccountedUsage, usage: &mut NodeUsage) {
        let (cost, sent_cost) = (accounted.charge.get_cost(), &mut self.sent_costs[accounted.charge.get_flow_index()]);
        for totals in usage.iter_totals(accounted.charge) {
            totals.flow_count += usize::from(*sent_cost == 0);
            totals.cost += cost;
        }
        usage.flow_costs.add_submission(*sent_cost, cost);
        usage.windows.update_flow_cost(accounted.charge, *sent_cost, *sent_cost + cost);
        *sent_cost += cost;
        accounted.has_credit = true;
    }

    fn remove_usage(&mut self, AccountedUsage { charge, has_credit, .. }: AccountedUsage, usage: &mut NodeUsage) {
        self.pending_count -= 1;
        usage.pending_count -= 1;
        usage.pending_bytes -= charge.byte_count as usize;
        if !has_credit {
            self.get_queue_mut(charge).cost -= charge.get_cost();
            return;
        }
        let (cost, sent_cost) = (charge.get_cost(), &mut self.sent_costs[charge.get_flow_index()]);
        *sent_cost -= cost;
        usage.windows.update_flow_cost(charge, *sent_cost + cost, *sent_cost);
        for totals in usage.iter_totals(charge) {
            totals.flow_count -= usize::from(*sent_cost == 0);
            totals.cost -= cost;
        }
    }

    fn mark_changed(&mut self, connection_id: ConnectionId, changed_ids: &mut Vec<ConnectionId>) {
        if !std::mem::replace(&mut self.is_changed, true) {
            changed_ids.push(connection_id);
        }
    }

    fn update_client(&mut self, connection_id: ConnectionId, limits: CreditLimits, effects: &mut Effects) {
        let sent_cost: usize = self.sent_costs.iter().sum();
        let is_outdated = |(known_limit, limit): (usize, usize)| {
            // A client that is far from its limit needs no higher one.
            (limit < known_limit || sent_cost >= known_limit / 4) && limit.abs_diff(known_limit) > known_limit / 16
        };
        if self.accepts_credit
            && limits != self.limits
            && [(self.limits.bulk, limits.bulk), (self.limits.urgent, limits.urgent)].into_iter().any(is_outdated)
        {
            (self.limits, self.highest_limits) = (limits, self.highest_limits.join(limits));
            effects.respond(connection_id, limits.to_response());
        }
    }
}

#[cfg(test)]
mod overload_tests;
#[cfg(test)]
mod tests;
