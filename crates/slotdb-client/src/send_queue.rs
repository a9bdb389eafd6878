//! The requests that wait to be sent, and the credit that writes need for it.
//!
//! Each flow of writes has its own queue and its own credit, so neither a read nor an urgent or small write waits behind
//! large ones. Among the requests that may be sent, bulk writes are last, and otherwise the oldest is first. In each
//! method, `charge` is `None` for a request that needs no credit. See `journal/credits.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use slotdb_format::ids::RequestId;
use slotdb_format::wire::{CreditLimits, WriteCharge};

use super::liveness::get_max_ping_delay;

#[derive(Default)]
struct FlowQueue {
    queued: BTreeSet<RequestId>,
    in_flight_cost: usize,
    /// The open connection could not take the first of `queued`, and the queue has not been empty since.
    is_blocked: bool,
}

pub(super) struct SendQueue {
    flows: [FlowQueue; WriteCharge::FLOW_COUNT],
    /// Of all flows, so that a client with nothing to send need not visit them.
    queued_write_count: usize,
    without_cost: BTreeSet<RequestId>,
    pub credit_limits: CreditLimits,
    in_flight_count: usize,
    /// The parts of `in_flight_count` that need no credit, and that are bulk writes.
    without_cost_in_flight_count: usize,
    bulk_in_flight_count: usize,
    stored_in_flight_count: usize,
    /// The moving average of the time until a bulk write has its verdict.
    bulk_latency: Duration,
}

impl Default for SendQueue {
    fn default() -> Self {
        let (flows, without_cost) = Default::default();
        Self {
            flows,
            queued_write_count: 0,
            without_cost,
            credit_limits: CreditLimits::INITIAL,
            in_flight_count: 0,
            without_cost_in_flight_count: 0,
            bulk_in_flight_count: 0,
            stored_in_flight_count: 0,
            bulk_latency: Duration::ZERO,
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
        self.credit_limits = CreditLimits::INITIAL;
        self.flows.iter_mut().for_each(|flow| flow.is_blocked = false);
    }

    /// The next request that may be sent. `max_in_flight_requests` applies to writes and to the other requests
    /// separately, and stored inserts do not count toward it.
    pub fn find_sendable(&mut self, max_in_flight_requests: usize) -> Option<RequestId> {
        let has_capacity = self.in_flight_count - self.without_cost_in_flight_count < max_in_flight_requests;
        let has_bulk_capacity = self.bulk_in_flight_count < get_bulk_share(max_in_flight_requests);
        let first = self.without_cost.first().filter(|_| self.without_cost_in_flight_count < max_in_flight_requests);
        let mut next = first.map(|request_id| (false, *request_id));
        for (index, flow) in self.flows.iter_mut().enumerate().take_while(|_| self.queued_write_count > 0) {
            let Some(&request_id) = flow.queued.first() else { continue };
            let is_bulk = !WriteCharge::is_urgent_flow(index);
            let has_credit = flow.in_flight_cost < self.credit_limits.get_flow_limit(index);
            if has_credit && has_capacity && (has_bulk_capacity || !is_bulk) {
                next = next.into_iter().chain([(is_bulk, request_id)]).min();
            } else {
                flow.is_blocked = true;
            }
        }
        next.map(|(_, request_id)| request_id)
    }

    pub fn block_queued_writes(&mut self) {
        self.flows.iter_mut().for_each(|flow| flow.is_blocked = !flow.queued.is_empty());
    }

    /// The first write of each flow that lacks credit.
    pub fn iter_blocked_writes(&self) -> impl Iterator<Item = RequestId> {
        let flows = self.flows.iter().take_while(|_| self.queued_write_count > 0);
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
        self.has_in_flight().then_some(if is_only_bulk { self.bulk_latency } else { Duration::ZERO })
    }

    /// One outlier does not delay a ping.
    pub fn record_bulk_latency(&mut self, latency: Duration) {
        self.bulk_latency = (self.bulk_latency * 7 + latency.min(get_max_ping_delay())) / 8;
    }

    pub fn add_queued(&mut self, request_id: RequestId, charge: Option<WriteCharge>) {
        match charge {
            Some(charge) => self.queued_write_count += usize::from(self.get_flow(charge).queued.insert(request_id)),
            None => _ = self.without_cost.insert(request_id),
        }
    }

    pub fn remove_queued(&mut self, request_id: RequestId, charge: Option<WriteCharge>) {
        let Some(charge) = charge else {
            self.without_cost.remove(&request_id);
            return;
        };
        let flow = &mut self.flows[charge.get_flow_index()];
        self.queued_write_count -= usize::from(flow.queued.remove(&request_id));
        flow.is_blocked &= !flow.queued.is_empty();
    }

    pub fn add_in_flight(&mut self, is_stored: bool, charge: Option<WriteCharge>) {
        *if is_stored { &mut self.stored_in_flight_count } else { &mut self.in_flight_count } += 1;
        self.without_cost_in_flight_count += usize::from(charge.is_none());
        self.bulk_in_flight_count += usize::from(!is_stored && charge.is_some_and(|charge| !charge.is_urgent));
        charge.into_iter().for_each(|charge| self.get_flow(charge).in_flight_cost += charge.get_cost());
    }

    pub fn remove_in_flight(&mut self, is_stored: bool, charge: Option<WriteCharge>) {
        *if is_stored { &mut self.stored_in_flight_count } else { &mut self.in_flight_count } -= 1;
        self.without_cost_in_flight_count -= usize::from(charge.is_none());
        self.bulk_in_flight_count -= usize::from(!is_stored && charge.is_some_and(|charge| !charge.is_urgent));
        charge.into_iter().for_each(|charge| self.get_flow(charge).in_flight_cost -= charge.get_cost());
    }

    fn get_flow(&mut self, charge: WriteCharge) -> &mut FlowQueue {
        &mut self.flows[charge.get_flow_index()]
    }
}
