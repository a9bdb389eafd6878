//! The requests that wait to be sent, the credit that writes need for it, and the rate limit of reads.
//!
//! Each flow of writes has its own queue and its own credit, so neither a read nor an urgent or small write waits behind
//! large ones. A bulk write also counts the smaller ones against its limit: each of thousands of connections has a large
//! order so rarely that no limit of its own flow would hold it back. Among the requests that may be sent, bulk writes are last, and otherwise the oldest is first. See
//! `journal/credits.md` and `journal/read-turns.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use slotdb_format::ids::RequestId;
use slotdb_format::time::Instant;
use slotdb_format::wire::{CreditLimits, RateLimits, WriteCharge};

use super::liveness::{MAX_PING_TIMEOUT, PING_DELAY, get_max_ping_delay};
use super::rate_limiter::{GROUP_REQUEST_COUNT, RateLimiter};

/// Each answer shortens the intervals that an earlier connection has set by this fraction.
const INHERITED_INTERVAL_DIVISOR: u32 = 8;

/// After a lost connection, this many reads may be in flight, and one more for each answer. So may the bulk writes of a
/// client that has waited for a second. The next node can then set its rate limits before the
/// backlogs of thousands of clients have reached it. A request that waits for a window keeps its whole timeout.
const INITIAL_WINDOW: usize = 4;

/// What a request may have to wait for.
#[derive(Clone, Copy)]
pub(super) enum RequestClass {
    Write(WriteCharge),
    Read,
    /// Neither credit nor a rate limit applies.
    Exempt,
}

impl RequestClass {
    fn get_charge(self) -> Option<WriteCharge> {
        if let Self::Write(charge) = self { Some(charge) } else { None }
    }
}

#[derive(Default)]
struct FlowQueue {
    queued: BTreeSet<RequestId>,
    in_flight_cost: usize,
    /// The open connection could not take the first of `queued`, and the queue has not been empty since.
    is_blocked: bool,
    rate_limiter: RateLimiter,
}

impl FlowQueue {
    /// The first request, unless the queue must wait. If only for its rate limit, `delay_end` falls to the end of that.
    fn find_sendable(&mut self, now: Instant, has_capacity: bool, delay_end: &mut Instant) -> Option<RequestId> {
        let request_id = *self.queued.first()?;
        match self.rate_limiter.find_delay_end(now) {
            _ if !has_capacity => {}
            Some(time) => *delay_end = time.min(*delay_end),
            None => return Some(request_id),
        }
        self.is_blocked = true;
        None
    }

    fn remove_request(&mut self, request_id: RequestId) -> bool {
        let was_queued = self.queued.remove(&request_id);
        self.is_blocked &= !self.queued.is_empty();
        was_queued
    }
}

pub(super) struct SendQueue {
    flows: [FlowQueue; WriteCharge::FLOW_COUNT],
    /// Of all flows, so that a client with nothing to send need not visit them.
    queued_write_count: usize,
    reads: FlowQueue,
    exempt: BTreeSet<RequestId>,
    credit_limits: CreditLimits,
    /// An earlier connection's limit for bulk writes. A node that needs a low one sends it before its first verdict, so each
    /// answer doubles it. Without it, the next node would get the whole backlog at once.
    inherited_bulk_limit: usize,
    rate_limits: RateLimits,
    /// `rate_limits` is from an earlier connection. Without it, the next node would get the whole backlog at once.
    are_rate_limits_inherited: bool,
    /// See [`INITIAL_WINDOW`].
    read_window: usize,
    bulk_window: usize,
    read_in_flight_count: usize,
    /// When a rate limit next lets a request through.
    delay_end: Instant,
    in_flight_count: usize,
    /// The parts of `in_flight_count` that need no credit, and that are bulk writes.
    without_cost_in_flight_count: usize,
    bulk_in_flight_count: usize,
    stored_in_flight_count: usize,
    /// The moving averages of the time until a write has its verdict.
    bulk_latency: Duration,
    urgent_latency: Duration,
}

impl Default for SendQueue {
    fn default() -> Self {
        let (flows, reads, exempt, rate_limits) = Default::default();
        Self {
            flows,
            queued_write_count: 0,
            reads,
            exempt,
            credit_limits: CreditLimits::INITIAL,
            inherited_bulk_limit: usize::MAX,
            rate_limits,
            are_rate_limits_inherited: false,
            read_window: usize::MAX,
            bulk_window: usize::MAX,
            read_in_flight_count: 0,
            delay_end: Instant::NEVER,
            in_flight_count: 0,
            without_cost_in_flight_count: 0,
            bulk_in_flight_count: 0,
            stored_in_flight_count: 0,
            bulk_latency: Duration::ZERO,
            urgent_latency: Duration::ZERO,
        }
    }
}

/// What bulk writes may use of one of the client's limits.
pub(super) fn get_bulk_share(limit: usize) -> usize {
    limit - limit / 16
}

impl SendQueue {
    /// For the next connection.
    pub fn reset_credit(&mut self) {
        self.inherit_credit_limits();
        self.credit_limits = CreditLimits::INITIAL;
        self.flows.iter_mut().chain([&mut self.reads]).for_each(|flow| flow.is_blocked = false);
        self.read_window = INITIAL_WINDOW;
        self.inherit_rate_limits();
    }

    /// For a connection that has opened. `backlog_age` is that of the oldest request.
    pub fn start_bulk_window(&mut self, backlog_age: Duration) {
        self.bulk_window = if backlog_age > RateLimits::MAX_INTERVAL / 2 { INITIAL_WINDOW } else { usize::MAX };
    }

    /// The current connection has been replaced. The new node sends a limit only if the initial one does not do.
    pub fn inherit_credit_limits(&mut self) {
        if self.credit_limits.bulk < CreditLimits::INITIAL.bulk {
            self.inherited_bulk_limit = self.credit_limits.bulk;
        }
        self.credit_limits = self.credit_limits.join(CreditLimits::INITIAL);
    }

    pub fn set_credit_limits(&mut self, limits: CreditLimits) {
        (self.credit_limits, self.inherited_bulk_limit) = (limits, usize::MAX);
    }

    /// The current connection has been replaced.
    pub fn inherit_rate_limits(&mut self) {
        self.are_rate_limits_inherited = !self.rate_limits.read_interval.is_zero();
    }

    pub fn set_rate_limits(&mut self, now: Instant, limits: RateLimits) {
        let previous = std::mem::replace(&mut self.rate_limits, limits);
        self.are_rate_limits_inherited = false;
        self.reads.rate_limiter.change_interval(now, previous.read_interval, limits.read_interval);
    }

    /// A node sends no rate limits while it needs none, so the inherited ones end gradually.
    pub fn record_answer(&mut self) {
        (self.read_window, self.bulk_window) = (self.read_window.saturating_add(1), self.bulk_window.saturating_add(1));
        self.inherited_bulk_limit = self.inherited_bulk_limit.saturating_mul(2);
        if self.are_rate_limits_inherited {
            let interval = &mut self.rate_limits.read_interval;
            *interval = *interval / INHERITED_INTERVAL_DIVISOR * (INHERITED_INTERVAL_DIVISOR - 1);
            self.inherit_rate_limits();
        }
    }

    /// Call it after the request has left its queue.
    pub fn record_sent(&mut self, now: Instant, class: RequestClass) {
        if matches!(class, RequestClass::Read) {
            self.reads.rate_limiter.record_sent(now, self.rate_limits.read_interval, !self.reads.queued.is_empty());
        }
    }

    /// Keeps the deadline from staying in the past while the socket is full.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.delay_end <= now {
            self.delay_end = Instant::NEVER;
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.delay_end
    }

    /// The next request that may be sent. `max_in_flight_requests` applies to writes and to the other requests
    /// separately, and stored inserts do not count toward it.
    pub fn find_sendable(&mut self, now: Instant, max_in_flight_requests: usize) -> Option<RequestId> {
        let has_capacity = self.in_flight_count - self.without_cost_in_flight_count < max_in_flight_requests;
        let has_bulk_capacity = self.bulk_in_flight_count < get_bulk_share(max_in_flight_requests);
        self.delay_end = Instant::NEVER;
        let mut next = None;
        if self.without_cost_in_flight_count < max_in_flight_requests {
            let is_window_open = self.read_in_flight_count < self.read_window;
            let read = is_window_open.then(|| self.reads.find_sendable(now, true, &mut self.delay_end)).flatten();
            next = self.exempt.first().copied().into_iter().chain(read).min().map(|request_id| (false, request_id));
        }
        let (bulk_limit, mut bulk_cost) = (self.credit_limits.bulk.min(self.inherited_bulk_limit), 0);
        for (index, flow) in self.flows.iter_mut().enumerate().take_while(|_| self.queued_write_count > 0) {
            let is_bulk = !WriteCharge::is_urgent_flow(index);
            if is_bulk && self.bulk_in_flight_count >= self.bulk_window {
                continue;
            }
            bulk_cost += if is_bulk { flow.in_flight_cost } else { 0 };
            let has_credit =
                if is_bulk { bulk_cost < bulk_limit } else { flow.in_flight_cost < self.credit_limits.urgent };
            let has_capacity = has_credit && has_capacity && (has_bulk_capacity || !is_bulk);
            if let Some(request_id) = flow.find_sendable(now, has_capacity, &mut self.delay_end) {
                next = next.into_iter().chain([(is_bulk, request_id)]).min();
            }
        }
        next.map(|(_, request_id)| request_id)
    }

    pub fn block_queued_writes(&mut self) {
        self.flows.iter_mut().for_each(|flow| flow.is_blocked = !flow.queued.is_empty());
    }

    /// The first request of each queue that waits for credit or for its rate limit.
    pub fn iter_blocked_requests(&self) -> impl Iterator<Item = RequestId> {
        let flows = self.flows.iter().take_while(|_| self.queued_write_count > 0).chain([&self.reads]);
        flows.filter(|flow| flow.is_blocked).filter_map(|flow| flow.queued.first().copied())
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub fn has_in_flight(&self) -> bool {
        self.in_flight_count + self.stored_in_flight_count > 0
    }

    /// How long a healthy node may well take to answer any request in flight. `None` if there is none.
    pub fn get_expected_latency(&self) -> Option<Duration> {
        let is_only_bulk = self.in_flight_count + self.stored_in_flight_count == self.bulk_in_flight_count;
        // A hold's ping is delayed only if most holds would send one, since that also delays its failover.
        let has_only_slow_writes =
            self.without_cost_in_flight_count + self.stored_in_flight_count == 0 && self.urgent_latency > PING_DELAY;
        let usual_latency = match (is_only_bulk, has_only_slow_writes) {
            (true, _) => self.bulk_latency,
            (false, true) => self.urgent_latency,
            (false, false) => Duration::ZERO,
        };
        // Thousands of connections may wait for their turns, and their pings would add to the node's work.
        let has_write = self.in_flight_count + self.stored_in_flight_count > self.without_cost_in_flight_count;
        let turn_wait = self.rate_limits.read_interval.saturating_mul(GROUP_REQUEST_COUNT);
        let limited_latency = turn_wait.saturating_add(get_max_ping_delay()).min(MAX_PING_TIMEOUT);
        self.has_in_flight().then_some(if has_write || turn_wait.is_zero() { usual_latency } else { limited_latency })
    }

    /// One outlier does not delay a ping.
    pub fn record_write_latency(&mut self, is_urgent: bool, latency: Duration) {
        let average = if is_urgent { &mut self.urgent_latency } else { &mut self.bulk_latency };
        *average = (*average * 7 + latency.min(get_max_ping_delay())) / 8;
    }

    pub fn add_queued(&mut self, request_id: RequestId, class: RequestClass) {
        match class {
            RequestClass::Write(charge) => {
                self.queued_write_count += usize::from(self.get_flow(charge).queued.insert(request_id))
            }
            RequestClass::Read => _ = self.reads.queued.insert(request_id),
            RequestClass::Exempt => _ = self.exempt.insert(request_id),
        }
    }

    pub fn remove_queued(&mut self, request_id: RequestId, class: RequestClass) {
        match class {
            RequestClass::Write(charge) => {
                self.queued_write_count -= usize::from(self.get_flow(charge).remove_request(request_id))
            }
            RequestClass::Read => _ = self.reads.remove_request(request_id),
            RequestClass::Exempt => _ = self.exempt.remove(&request_id),
        }
    }

    pub fn add_in_flight(&mut self, is_stored: bool, class: RequestClass) {
        let charge = class.get_charge();
        *if is_stored { &mut self.stored_in_flight_count } else { &mut self.in_flight_count } += 1;
        self.read_in_flight_count += usize::from(matches!(class, RequestClass::Read));
        self.without_cost_in_flight_count += usize::from(charge.is_none());
        self.bulk_in_flight_count += usize::from(!is_stored && charge.is_some_and(|charge| !charge.is_urgent));
        charge.into_iter().for_each(|charge| self.get_flow(charge).in_flight_cost += charge.get_cost());
    }

    pub fn remove_in_flight(&mut self, is_stored: bool, class: RequestClass) {
        let charge = class.get_charge();
        *if is_stored { &mut self.stored_in_flight_count } else { &mut self.in_flight_count } -= 1;
        self.read_in_flight_count -= usize::from(matches!(class, RequestClass::Read));
        self.without_cost_in_flight_count -= usize::from(charge.is_none());
        self.bulk_in_flight_count -= usize::from(!is_stored && charge.is_some_and(|charge| !charge.is_urgent));
        charge.into_iter().for_each(|charge| self.get_flow(charge).in_flight_cost -= charge.get_cost());
    }

    fn get_flow(&mut self, charge: WriteCharge) -> &mut FlowQueue {
        &mut self.flows[charge.get_flow_index()]
    }
}
