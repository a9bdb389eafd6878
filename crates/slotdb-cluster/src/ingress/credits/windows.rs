//! Bounds the cost that all connections of a node have sent on together.
//!
//! A flow may always have one write unanswered, so with thousands of connections no limit of a flow bounds their sum.
//! Flows of one kind therefore share a *window* of the credit limit times the number of connections. A write that finds
//! it full waits in the node, before its values go to a segment, and keeps its flow's later writes in the client.
//!
//! The rest of a flow is bounded by its own limit, so a window counts each flow for one write at most. Otherwise a
//! connection whose writes wait for loads would fill it for all. Small urgent writes, as holds are, have no window.

use std::collections::VecDeque;

use slotdb_format::ids::ConnectionId;
use slotdb_format::wire::{SizeClass, WriteCharge};

/// The bulk flows of this many size classes, up to 64 KiB, share the first window. With one for each, the rare larger
/// orders, which no flow's limit keeps in their clients, would cross the link only to be refused.
const SHARED_CLASS_COUNT: usize = 3;
/// A limit is noticeable if it holds back this fraction of the cost.
const NOTICEABLE_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct Window {
    /// See [`Windows::update_flow_cost`].
    sent_cost: usize,
    /// The flows whose first waiting submission lacks only room here, with their indexes. They take turns.
    pub ready_flows: VecDeque<(ConnectionId, usize)>,
}

#[derive(Default)]
pub(super) struct Windows {
    windows: [Window; WriteCharge::FLOW_COUNT],
    /// The size of the first window, of each urgent one, and of each other.
    pub shared_size: usize,
    pub urgent_size: usize,
    pub large_size: usize,
}

impl Windows {
    pub fn get_window(&mut self, flow_index: usize) -> &mut Window {
        &mut self.windows[get_window_index(flow_index)]
    }

    /// The sent cost of the flow of `charge` has changed from `previous_cost` to `cost`. It counts up to the highest cost of its size class.
    pub fn update_flow_cost(&mut self, charge: WriteCharge, previous_cost: usize, cost: usize) {
        let max_cost = SizeClass::from_cost(charge.get_cost()).get_max_cost();
        let window = self.get_window(charge.get_flow_index());
        window.sent_cost = window.sent_cost + cost.min(max_cost) - previous_cost.min(max_cost);
    }

    /// Whether a new submission of the flow passes no other, and has room.
    pub fn is_open(&self, flow_index: usize) -> bool {
        let index = get_window_index(flow_index);
        self.windows[index].ready_flows.is_empty() && self.has_room(index)
    }

    pub fn pop_ready_flow(&mut self) -> Option<(ConnectionId, usize)> {
        let is_due = |index: &usize| !self.windows[*index].ready_flows.is_empty() && self.has_room(*index);
        let index = (0..self.windows.len()).find(is_due)?;
        self.windows[index].ready_flows.pop_front()
    }

    pub fn count_ready_flows(&self) -> usize {
        self.windows.iter().map(|window| window.ready_flows.len()).sum()
    }

    pub fn get_largest_cost(&self) -> usize {
        self.windows.iter().map(|window| window.sent_cost).max().unwrap_or_default()
    }

    fn has_room(&self, index: usize) -> bool {
        let size = match index {
            0 => self.shared_size,
            1 => usize::MAX,
            _ if WriteCharge::is_urgent_flow(index) => self.urgent_size,
            _ => self.large_size,
        };
        self.windows[index].sent_cost < size
    }
}

fn get_window_index(flow_index: usize) -> usize {
    if flow_index < 2 * SHARED_CLASS_COUNT && !WriteCharge::is_urgent_flow(flow_index) { 0 } else { flow_index }
}

/// What the flows of some submissions had unanswered when each got credit.
#[derive(Default)]
pub(super) struct FlowCostHistogram {
    /// By the bit length of that cost: its highest value, and the cost of the submissions.
    buckets: [(usize, usize); u32::BITS as usize],
}

impl FlowCostHistogram {
    pub fn add_submission(&mut self, flow_cost: usize, cost: usize) {
        let index = ((usize::BITS - flow_cost.leading_zeros()) as usize).min(self.buckets.len() - 1);
        let (highest_flow_cost, cost_sum) = &mut self.buckets[index];
        (*highest_flow_cost, *cost_sum) = (flow_cost.max(*highest_flow_cost), *cost_sum + cost);
    }

    /// About the highest limit of a flow that would have held back a noticeable part of the submissions. `None` without
    /// any. The largest flow's cost is no measure of that: among thousands of flows it is that of one large write.
    pub fn find_noticeable_limit(&self) -> Option<usize> {
        let total_cost: usize = self.buckets.iter().map(|(_, cost_sum)| cost_sum).sum();
        let mut held_cost = 0;
        self.buckets.iter().rev().find_map(|(highest_flow_cost, cost_sum)| {
            held_cost += cost_sum;
            (held_cost > total_cost / NOTICEABLE_DIVISOR).then_some(*highest_flow_cost)
        })
    }
}
