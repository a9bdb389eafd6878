//! The requests that wait to be sent, and the credit that writes need for it.
//!
//! Each size class of writes has its own queue and its own credit, so neither a read nor a small write waits behind
//! large ones. Among the requests that may be sent, the oldest is first. In each method, `cost` is `None` for a request
//! that needs no credit. See `journal/credits.md`.

use std::collections::BTreeSet;

use slotdb_format::ids::RequestId;
use slotdb_format::wire::{INITIAL_CREDIT_LIMIT, SizeClass};

#[derive(Default)]
struct ClassQueue {
    queued: BTreeSet<RequestId>,
    in_flight_cost: usize,
    /// The open connection could not take the first of `queued`, and the queue has not been empty since.
    is_blocked: bool,
}

pub(super) struct SendQueue {
    classes: [ClassQueue; SizeClass::COUNT],
    without_cost: BTreeSet<RequestId>,
    pub credit_limit: usize,
    in_flight_count: usize,
    /// The part of `in_flight_count` that needs no credit.
    without_cost_in_flight_count: usize,
    stored_in_flight_count: usize,
}

impl Default for SendQueue {
    fn default() -> Self {
        let (classes, without_cost) = Default::default();
        Self {
            classes,
            without_cost,
            credit_limit: INITIAL_CREDIT_LIMIT,
            in_flight_count: 0,
            without_cost_in_flight_count: 0,
            stored_in_flight_count: 0,
        }
    }
}

impl SendQueue {
    /// For the next connection.
    pub fn reset_credit(&mut self) {
        self.credit_limit = INITIAL_CREDIT_LIMIT;
        self.classes.iter_mut().for_each(|class| class.is_blocked = false);
    }

    /// The oldest request that may be sent. `max_in_flight_requests` applies to writes and to the other requests
    /// separately, and stored inserts do not count toward it.
    pub fn find_sendable(&mut self, max_in_flight_requests: usize) -> Option<RequestId> {
        let has_capacity = self.in_flight_count - self.without_cost_in_flight_count < max_in_flight_requests;
        let mut oldest =
            self.without_cost.first().copied().filter(|_| self.without_cost_in_flight_count < max_in_flight_requests);
        for class in &mut self.classes {
            let Some(&request_id) = class.queued.first() else { continue };
            if has_capacity && class.in_flight_cost < self.credit_limit {
                oldest = Some(oldest.map_or(request_id, |oldest| oldest.min(request_id)));
            } else {
                class.is_blocked = true;
            }
        }
        oldest
    }

    pub fn block_queued_writes(&mut self) {
        self.classes.iter_mut().for_each(|class| class.is_blocked = !class.queued.is_empty());
    }

    /// The first write of each class that lacks credit.
    pub fn iter_blocked_writes(&self) -> impl Iterator<Item = RequestId> {
        self.classes.iter().filter(|class| class.is_blocked).filter_map(|class| class.queued.first().copied())
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub fn has_in_flight(&self) -> bool {
        self.in_flight_count + self.stored_in_flight_count > 0
    }

    pub fn add_queued(&mut self, request_id: RequestId, cost: Option<usize>) {
        match cost {
            Some(cost) => self.get_class(cost).queued.insert(request_id),
            None => self.without_cost.insert(request_id),
        };
    }

    pub fn remove_queued(&mut self, request_id: RequestId, cost: Option<usize>) {
        let Some(cost) = cost else {
            self.without_cost.remove(&request_id);
            return;
        };
        let class = self.get_class(cost);
        class.queued.remove(&request_id);
        class.is_blocked &= !class.queued.is_empty();
    }

    pub fn add_in_flight(&mut self, is_stored: bool, cost: Option<usize>) {
        *if is_stored { &mut self.stored_in_flight_count } else { &mut self.in_flight_count } += 1;
        self.without_cost_in_flight_count += usize::from(cost.is_none());
        cost.into_iter().for_each(|cost| self.get_class(cost).in_flight_cost += cost);
    }

    pub fn remove_in_flight(&mut self, is_stored: bool, cost: Option<usize>) {
        *if is_stored { &mut self.stored_in_flight_count } else { &mut self.in_flight_count } -= 1;
        self.without_cost_in_flight_count -= usize::from(cost.is_none());
        cost.into_iter().for_each(|cost| self.get_class(cost).in_flight_cost -= cost);
    }

    fn get_class(&mut self, cost: usize) -> &mut ClassQueue {
        &mut self.classes[SizeClass::from_cost(cost).get_index()]
    }
}
