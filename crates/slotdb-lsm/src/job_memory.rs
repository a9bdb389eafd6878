//! The memory that one node's flushes and merges reserve before they allocate it.
//!
//! A reservation waits until it fits the limit, except that a few of each kind are always granted. A holder waits only
//! for reservations of an earlier kind, so the flush that frees the state runs with any limit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, Waker};

use futures::future::poll_fn;
use parking_lot::Mutex;
use slotdb_format::ids::Position;

/// For each [`ReservationKind`], how many are granted beyond the limit. Four uploads keep a link busy.
const GUARANTEED_COUNTS: [usize; 3] = [4, 1, 1];

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReservationKind {
    /// A table or an archive object that a flush builds and uploads.
    Output,
    /// The values that a flush has downloaded, and the index of its rows.
    Flush,
    Merge,
}

/// The default has no limit.
pub struct JobMemory(Mutex<State>);

/// The kind, the position, and the number of the request.
type WaiterKey = (ReservationKind, Position, u64);

#[derive(Default)]
struct State {
    limit_bytes: u64,
    reserved_bytes: u64,
    /// For each kind.
    holder_counts: [usize; 3],
    waiters: BTreeMap<WaiterKey, Waker>,
    request_count: u64,
}

/// Dropping it releases the bytes, or ends the wait for them.
#[must_use]
pub struct Reservation {
    memory: Arc<JobMemory>,
    key: WaiterKey,
    granted_bytes: u64,
}

impl Default for JobMemory {
    fn default() -> Self {
        Self(Mutex::new(State { limit_bytes: u64::MAX, ..State::default() }))
    }
}

impl JobMemory {
    /// Among the waiting requests of one kind, that of the lowest `position` is granted first. A `byte_count` of 0 never waits.
    pub async fn reserve_bytes(
        self: Arc<Self>,
        kind: ReservationKind,
        position: Position,
        byte_count: u64,
    ) -> Reservation {
        let request_number = self.update_state(|state| {
            state.request_count += 1;
            state.request_count
        });
        let mut reservation = Reservation { memory: self, key: (kind, position, request_number), granted_bytes: 0 };
        let (memory, key) = (&reservation.memory, reservation.key);
        if byte_count > 0 {
            poll_fn(|context| memory.0.lock().poll_grant(key, byte_count, context.waker())).await;
            reservation.granted_bytes = byte_count;
            // The next waiter may fit too.
            reservation.memory.update_state(|_| ());
        }
        reservation
    }

    /// Reservations that have been granted stay, also above `limit_bytes`.
    pub fn set_limit(&self, limit_bytes: u64) {
        self.update_state(|state| state.limit_bytes = limit_bytes);
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.0.lock().reserved_bytes
    }

    pub fn has_waiters(&self) -> bool {
        !self.0.lock().waiters.is_empty()
    }

    /// Wakes the first waiter of each kind after `update`.
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        let result = update(&mut state);
        let wakers = [ReservationKind::Output, ReservationKind::Flush, ReservationKind::Merge]
            .map(|kind| state.find_first_waiter(kind).map(|(_, waker)| waker.clone()));
        drop(state);
        wakers.into_iter().flatten().for_each(Waker::wake);
        result
    }
}

impl State {
    fn find_first_waiter(&self, kind: ReservationKind) -> Option<(&WaiterKey, &Waker)> {
        self.waiters.range((kind, Position(0), 0)..).next().filter(|(key, _)| key.0 == kind)
    }

    fn poll_grant(&mut self, key: WaiterKey, byte_count: u64, waker: &Waker) -> Poll<()> {
        self.waiters.insert(key, waker.clone());
        let kind_index = key.0 as usize;
        let is_guaranteed = self.holder_counts[kind_index] < GUARANTEED_COUNTS[kind_index]
            && self.find_first_waiter(key.0).is_some_and(|(first_key, _)| *first_key == key);
        let is_fitting =
            self.waiters.keys().next() == Some(&key) && self.reserved_bytes + byte_count <= self.limit_bytes;
        if !is_guaranteed && !is_fitting {
            return Poll::Pending;
        }
        self.waiters.remove(&key);
        self.holder_counts[kind_index] += 1;
        self.reserved_bytes += byte_count;
        Poll::Ready(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.update_state(|state| {
            state.waiters.remove(&self.key);
            state.holder_counts[self.key.0 as usize] -= usize::from(self.granted_bytes > 0);
            state.reserved_bytes -= self.granted_bytes;
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::ReservationKind::{Flush, Merge, Output};
    use super::*;

    fn create_memory(limit_bytes: u64) -> Arc<JobMemory> {
        let memory = Arc::<JobMemory>::default();
        memory.set_limit(limit_bytes);
        memory
    }

    fn reserve_all(memory: &Arc<JobMemory>, kind: ReservationKind) -> Vec<Reservation> {
        std::iter::from_fn(|| memory.clone().reserve_bytes(kind, Position(1), 10).now_or_never()).collect()
    }

    #[test]
    fn only_the_guaranteed_reservations_exceed_the_limit() {
        let memory = create_memory(35);
        let reservations = [Merge, Flush, Output].map(|kind| reserve_all(&memory, kind));
        assert_eq!((reservations.each_ref().map(Vec::len), memory.get_reserved_bytes()), ([3, 1, 4], 80));
        assert!(memory.clone().reserve_bytes(Flush, Position(1), 0).now_or_never().is_some());
        drop(reservations);
        assert_eq!((memory.get_reserved_bytes(), memory.has_waiters()), (0, false));
    }

    #[test]
    fn the_oldest_flush_precedes_newer_flushes_and_further_merges() {
        let memory = create_memory(0);
        let (flushes, _merges) = (reserve_all(&memory, Flush), reserve_all(&memory, Merge));
        let [mut merge, mut newer, mut cancelled, mut older] = [(Merge, 0), (Flush, 9), (Flush, 1), (Flush, 5)]
            .map(|(kind, position)| memory.clone().reserve_bytes(kind, Position(position), 10).boxed());
        assert!([&mut merge, &mut newer, &mut cancelled, &mut older].iter_mut().all(|w| w.now_or_never().is_none()));
        drop((cancelled, flushes));
        assert!((&mut newer).now_or_never().is_none());
        let _older = older.now_or_never().expect("position 5 is the lowest of the waiting flushes");
        memory.set_limit(30);
        assert!((&mut merge).now_or_never().is_none());
        assert!(newer.now_or_never().is_some() && merge.now_or_never().is_some());
    }
}
