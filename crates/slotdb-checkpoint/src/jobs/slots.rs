//! Bounds the jobs that the checkpointer runs on each node. The oldest waiting job gets the next free slot.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, Waker};

use futures::future::poll_fn;
use parking_lot::Mutex;

/// For each [`JobKind`]. A flush holds up to four times its size in memory, and a merge up to 160 MB.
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

#[derive(Default)]
pub(super) struct Slots(Mutex<State>);

#[derive(Default)]
struct State {
    /// The node and kind of each slot in use.
    used: Vec<(Node, JobKind)>,
    /// For each kind, the nodes that have had a slot, least recent first.
    recent_nodes: [VecDeque<Node>; 2],
    /// For each kind, by job number.
    waiters: [BTreeMap<u64, Waker>; 2],
    /// While set, each node has one slot for flushes.
    is_memory_low: bool,
}

/// Dropping it frees the slot.
pub(super) struct Slot<'a> {
    slots: &'a Slots,
    kind: JobKind,
    pub node: Node,
}

/// Dropping it removes the job from the waiters.
struct Waiter<'a> {
    slots: &'a Slots,
    kind: JobKind,
    job_number: u64,
}

impl Slots {
    /// A slot on the one of `list_nodes()` for which the number of its jobs plus its penalty is lowest. Equal nodes take
    /// turns, so each carries the same share of the bytes even if one job runs at a time.
    /// It waits while a job of a lower `job_number` does.
    pub async fn acquire_slot(
        &self,
        kind: JobKind,
        job_number: u64,
        list_nodes: impl Fn() -> Vec<(Node, usize)>,
    ) -> Slot<'_> {
        let _waiter = Waiter { slots: self, kind, job_number };
        poll_fn(|context| {
            let nodes = list_nodes();
            let State { used, recent_nodes, waiters, is_memory_low } = &mut *self.0.lock();
            let slot_count = if *is_memory_low && kind == JobKind::Flush { 1 } else { SLOT_COUNTS[kind as usize] };
            let (recent_nodes, waiters) = (&mut recent_nodes[kind as usize], &mut waiters[kind as usize]);
            waiters.insert(job_number, context.waker().clone());
            let is_oldest = waiters.keys().next() == Some(&job_number);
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
            used.push((node.clone(), kind));
            Poll::Ready(Slot { slots: self, kind, node })
        })
        .await
    }

    /// Every node holds the layers that wait for a checkpoint, so the checkpointer's size of them holds for all.
    pub fn set_memory_low(&self, is_memory_low: bool) {
        self.update_state(JobKind::Flush, |state| state.is_memory_low = is_memory_low);
    }

    fn update_state(&self, kind: JobKind, update: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        update(&mut state);
        let waker = state.waiters[kind as usize].values().next().cloned();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.slots.update_state(self.kind, |state| {
            let index = state.used.iter().position(|slot| slot.0 == self.node && slot.1 == self.kind);
            state.used.swap_remove(index.expect("a slot is in use until it is dropped"));
        });
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.slots.update_state(self.kind, |state| drop(state.waiters[self.kind as usize].remove(&self.job_number)));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn list_nodes() -> Vec<(Node, usize)> {
        vec![(None, 0), (Some("standby".to_owned()), 1)]
    }

    #[test]
    fn jobs_go_to_the_least_loaded_node_until_all_slots_are_used() {
        let slots = Slots::default();
        let acquire_slot = |kind| slots.acquire_slot(kind, 0, list_nodes).now_or_never();
        let used: Vec<_> = std::iter::from_fn(|| acquire_slot(JobKind::Flush)).collect();
        assert_eq!(Vec::from_iter(used.iter().map(|slot| slot.node.is_some())), [false, false, true, true]);
        assert!(acquire_slot(JobKind::Merge).is_some(), "merges have their own slots");
    }

    #[test]
    fn each_node_runs_one_flush_while_memory_is_low() {
        let slots = Slots::default();
        let acquire_slot = || slots.acquire_slot(JobKind::Flush, 0, list_nodes).now_or_never();
        slots.set_memory_low(true);
        let used: Vec<_> = std::iter::from_fn(acquire_slot).collect();
        assert_eq!(Vec::from_iter(used.iter().map(|slot| slot.node.is_some())), [false, true]);
        slots.set_memory_low(false);
        assert!(acquire_slot().is_some());
    }

    #[test]
    fn idle_nodes_take_turns() {
        let nodes = [None, Some("first".to_owned()), Some("second".to_owned())];
        let (slots, list_nodes) = (Slots::default(), || nodes.iter().map(|node| (node.clone(), 0)).collect());
        for expected in nodes.iter().cycle().take(7) {
            assert_eq!(&slots.acquire_slot(JobKind::Flush, 0, list_nodes).now_or_never().unwrap().node, expected);
        }
    }

    #[test]
    fn the_oldest_waiting_job_gets_a_freed_slot() {
        let slots = Slots::default();
        let acquire_slot = |job_number| slots.acquire_slot(JobKind::Flush, job_number, list_nodes).boxed_local();
        let mut used: Vec<_> = std::iter::from_fn(|| acquire_slot(0).now_or_never()).collect();
        let [mut newer, mut cancelled, mut older] = [9, 1, 5].map(acquire_slot);
        assert!([&mut newer, &mut cancelled, &mut older].into_iter().all(|waiter| waiter.now_or_never().is_none()));
        drop((cancelled, used.pop()));
        assert!((&mut newer).now_or_never().is_none());
        drop(older.now_or_never().expect("job 5 is the oldest waiter"));
        assert!(newer.now_or_never().is_some());
    }
}
