//! Bounds the jobs that the checkpointer runs on each node. The oldest waiting job gets the next free slot.
//!
//! A job waits whenever it has a [`Ticket`] and no slot, so none passes it between two of its attempts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};

use futures::future::poll_fn;
use parking_lot::Mutex;

/// For each [`JobKind`]. A job that has a slot still waits for its memory on the node that runs it.
pub(super) const SLOT_COUNTS: [usize; 2] = [2, 6];
/// Bounds the memory for nodes that have left.
const MAX_RECENT_NODES: usize = 256;

/// Each kind has its own slots, so no merge delays a flush.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum JobKind {
    Flush,
    Merge,
}

/// The address of another node, or `None` for this one.
pub(super) type Node = Option<String>;

/// The priority of a job, lowest first, and the number of its ticket.
type Order = (u64, u64);

#[derive(Default)]
pub(super) struct Slots(Mutex<State>);

#[derive(Default)]
struct State {
    /// The node, kind and job of each slot in use.
    used: Vec<(Node, JobKind, Order)>,
    /// For each kind, the nodes that have had a slot, least recent first.
    recent_nodes: [VecDeque<Node>; 2],
    /// For each kind. A job has no waker until it asks for a slot.
    waiters: [BTreeMap<Order, Option<Waker>>; 2],
    ticket_count: u64,
    /// While set, each node has one slot for flushes.
    is_memory_low: bool,
}

/// Dropping it frees the slot.
pub(super) struct Slot<'a> {
    ticket: &'a Ticket,
    pub node: Node,
}

/// Dropping it removes the job from the waiters.
pub(super) struct Ticket {
    slots: Arc<Slots>,
    pub kind: JobKind,
    order: Order,
}

impl Ticket {
    /// A slot on the one of `list_nodes()` for which the number of its jobs plus its penalty is lowest. Equal nodes take
    /// turns, so each carries the same share of the bytes even if one job runs at a time.
    /// It waits while an older job does.
    pub async fn acquire_slot(&self, list_nodes: impl Fn() -> Vec<(Node, usize)>) -> Slot<'_> {
        let kind = self.kind;
        let slot = poll_fn(|context| {
            let nodes = list_nodes();
            let State { used, recent_nodes, waiters, is_memory_low, .. } = &mut *self.slots.0.lock();
            let slot_count = if *is_memory_low && kind == JobKind::Flush { 1 } else { SLOT_COUNTS[kind as usize] };
            let (recent_nodes, waiters) = (&mut recent_nodes[kind as usize], &mut waiters[kind as usize]);
            waiters.insert(self.order, Some(context.waker().clone()));
            let is_oldest = waiters.keys().next() == Some(&self.order);
            let has_free_slot =
                |node: &Node| used.iter().filter(|slot| slot.0 == *node && slot.1 == kind).count() < slot_count;
            let count_jobs = |node: &Node| used.iter().filter(|slot| slot.0 == *node).count();
            let free_nodes = nodes.into_iter().filter(|(node, _)| is_oldest && has_free_slot(node));
            let get_order = |(node, penalty): &(Node, usize)| {
                (count_jobs(node) + penalty, *penalty, recent_nodes.iter().position(|recent| recent == node))
            };
            let Some((node, _)) = free_nodes.min_by_key(get_order) else { return Poll::Pending };
            recent_nodes.retain(|recent| *recent != node);
            recent_nodes.push_back(node.clone());
            recent_nodes.drain(..recent_nodes.len().saturating_sub(MAX_RECENT_NODES));
            used.push((node.clone(), kind, self.order));
            Poll::Ready(Slot { ticket: self, node })
        })
        .await;
        self.stop_waiting();
        slot
    }

    fn stop_waiting(&self) {
        self.slots.update_state(self.kind, |state| drop(state.waiters[self.kind as usize].remove(&self.order)));
    }
}

impl Slots {
    /// A job is older than those with a higher `priority`, and than later ones with the same.
    pub fn create_ticket(self: &Arc<Self>, kind: JobKind, priority: u64) -> Ticket {
        let mut state = self.0.lock();
        state.ticket_count += 1;
        let order = (priority, state.ticket_count);
        state.waiters[kind as usize].insert(order, None);
        Ticket { slots: self.clone(), kind, order }
    }

    /// Every node holds the layers that wait for a checkpoint, so the checkpointer's size of them holds for all.
    pub fn set_memory_low(&self, is_memory_low: bool) {
        self.update_state(JobKind::Flush, |state| state.is_memory_low = is_memory_low);
    }

    fn update_state(&self, kind: JobKind, update: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        update(&mut state);
        let waker = state.waiters[kind as usize].values().next().cloned().flatten();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let Ticket { slots, kind, order } = self.ticket;
        slots.update_state(*kind, |state| {
            let index = state.used.iter().position(|slot| slot.0 == self.node && slot.2 == *order);
            state.used.swap_remove(index.expect("a slot is in use until it is dropped"));
            if state.used.iter().all(|slot| slot.2 != *order) {
                state.waiters[*kind as usize].entry(*order).or_default();
            }
        });
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.stop_waiting();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn list_nodes() -> Vec<(Node, usize)> {
        vec![(None, 0), (Some("standby".to_owned()), 1)]
    }

    /// The slots that further attempts of one job get at once.
    fn acquire_free_slots(ticket: &Ticket) -> Vec<Slot<'_>> {
        std::iter::from_fn(|| ticket.acquire_slot(list_nodes).now_or_never()).collect()
    }

    #[test]
    fn jobs_go_to_the_least_loaded_node_until_all_slots_are_used() {
        let slots = Arc::<Slots>::default();
        let [flush, merge] = [JobKind::Flush, JobKind::Merge].map(|kind| slots.create_ticket(kind, 0));
        let used = acquire_free_slots(&flush);
        assert_eq!(Vec::from_iter(used.iter().map(|slot| slot.node.is_some())), [false, false, true, true]);
        assert!(merge.acquire_slot(list_nodes).now_or_never().is_some(), "merges have their own slots");
    }

    #[test]
    fn each_node_runs_one_flush_while_memory_is_low() {
        let slots = Arc::<Slots>::default();
        let ticket = slots.create_ticket(JobKind::Flush, 0);
        slots.set_memory_low(true);
        let used = acquire_free_slots(&ticket);
        assert_eq!(Vec::from_iter(used.iter().map(|slot| slot.node.is_some())), [false, true]);
        slots.set_memory_low(false);
        assert!(ticket.acquire_slot(list_nodes).now_or_never().is_some());
    }

    #[test]
    fn idle_nodes_take_turns() {
        let nodes = [None, Some("first".to_owned()), Some("second".to_owned())];
        let (slots, list_nodes) = (Arc::<Slots>::default(), || nodes.iter().map(|node| (node.clone(), 0)).collect());
        for expected in nodes.iter().cycle().take(7) {
            let ticket = slots.create_ticket(JobKind::Flush, 0);
            assert_eq!(&ticket.acquire_slot(list_nodes).now_or_never().unwrap().node, expected);
        }
    }

    #[test]
    fn the_oldest_waiting_job_gets_a_freed_slot() {
        let slots = Arc::<Slots>::default();
        let running = slots.create_ticket(JobKind::Flush, 10);
        let mut used = acquire_free_slots(&running);
        let [newer, cancelled, older] = [9, 1, 5].map(|priority| slots.create_ticket(JobKind::Flush, priority));
        drop((cancelled, used.pop()));
        assert!(acquire_free_slots(&newer).is_empty());
        assert_eq!(acquire_free_slots(&older).len(), 1);
        assert!(acquire_free_slots(&newer).is_empty(), "the attempt of job 5 has ended, and the job has not");
        drop(older);
        assert_eq!(acquire_free_slots(&newer).len(), 1);
    }
}
