//! A queue that serves its flows in proportion to cost, so that no flow can make another wait long.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use slotdb_format::collections::HashMap;

/// Start-time fair queueing: the next item is that of the flow which has been served the least cost
/// while it had items. A flow that starts waits for at most one item of each other flow.
pub(super) struct FairQueue<Flow, Item> {
    items: HashMap<Flow, VecDeque<(Item, usize)>>,
    /// Each flow that has items, by the cost that it has been served and then by arrival.
    order: BTreeMap<(u64, u64), Flow>,
    served_cost: u64,
    arrival_count: u64,
}

impl<Flow, Item> Default for FairQueue<Flow, Item> {
    fn default() -> Self {
        Self { items: HashMap::default(), order: BTreeMap::new(), served_cost: 0, arrival_count: 0 }
    }
}

impl<Flow: Copy + Eq + Hash, Item> FairQueue<Flow, Item> {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn push(&mut self, flow: Flow, item: Item, cost: usize) {
        if !self.items.contains_key(&flow) {
            self.schedule_flow(flow, self.served_cost);
        }
        self.items.entry(flow).or_default().push_back((item, cost));
    }

    /// Returns the next item and its cost.
    pub fn pop(&mut self) -> Option<(Item, usize)> {
        let ((served_cost, _), flow) = self.order.pop_first()?;
        self.served_cost = self.served_cost.max(served_cost);
        let items = self.items.get_mut(&flow).expect("a scheduled flow has items");
        let (item, cost) = items.pop_front().expect("a scheduled flow has items");
        if items.is_empty() {
            // Otherwise flows that keep starting with one item each would stay ahead of every other flow.
            self.served_cost += cost.div_ceil(self.items.len()) as u64;
            self.items.remove(&flow);
        } else {
            self.schedule_flow(flow, served_cost + cost as u64);
        }
        Some((item, cost))
    }

    fn schedule_flow(&mut self, flow: Flow, served_cost: u64) {
        self.arrival_count += 1;
        self.order.insert((served_cost, self.arrival_count), flow);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flows_are_served_equal_cost_and_a_new_flow_is_next() {
        let mut queue = FairQueue::default();
        (0..3).for_each(|_| queue.push('a', 'a', 30));
        (0..6).for_each(|_| queue.push('b', 'b', 10));
        let mut order: String = (0..4).map(|_| queue.pop().unwrap().0).collect();
        queue.push('c', 'c', 100);
        order.extend(std::iter::from_fn(|| queue.pop()).map(|(item, _)| item));
        assert_eq!(order, "abbbcabbba");
    }

    #[test]
    fn flows_with_one_item_at_a_time_do_not_starve_a_flow_with_many() {
        let mut queue = FairQueue::default();
        (0..300).for_each(|_| queue.push('a', 'a', 10));
        "bc".chars().for_each(|flow| queue.push(flow, flow, 10));
        let mut served_count = 0;
        for _ in 0..300 {
            match queue.pop().unwrap().0 {
                'a' => served_count += 1,
                flow => queue.push(flow, flow, 10),
            }
        }
        assert!((75..=125).contains(&served_count), "served_count is {served_count}");
    }
}
