//! The drivers' timer. It wakes no thread for a deadline that has moved on.
//!
//! Every request and every response moves a deadline, and setting a timer is a system call. The clients that one thread
//! has started therefore share a timer, which is set only for the earliest of their deadlines. See journal/client-cpu.md.

use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use slotdb_net::PreciseTimer;
use tokio::runtime::{self, Handle};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::{Mutex, ProcessIdentity};

/// A busy timer is postponed at most this often.
const POSTPONE_INTERVAL: Duration = Duration::from_millis(10);

thread_local! {
    /// The newest timer that this thread has created.
    static SHARED_TIMER: RefCell<Weak<SharedTimer>> = const { RefCell::new(Weak::new()) };
}

/// One driver's slot in a shared timer.
pub(super) struct Timer {
    _shared: Arc<SharedTimer>,
    /// That of `_shared`.
    state: Arc<Mutex<State>>,
    slot_index: usize,
    /// The last value that was stored in the slot.
    deadline: Option<Instant>,
}

struct SharedTimer {
    owner: (ProcessIdentity, runtime::Id),
    state: Arc<Mutex<State>>,
    /// Wakes the drivers at each expiry.
    task: AbortHandle,
}

struct State {
    source: PreciseTimer,
    /// No later than any of `deadlines`. `None` while `source` is not set.
    expiry: Option<Instant>,
    last_change: Instant,
    /// Both by slot index.
    deadlines: Vec<Option<Instant>>,
    wakers: Vec<Waker>,
    free_slot_indexes: Vec<usize>,
}

impl Timer {
    /// It needs the context of the runtime that will run the driver.
    pub fn new() -> Self {
        let owner = (ProcessIdentity::get_current(), Handle::current().id());
        let current = SHARED_TIMER.try_with(|current| current.borrow().upgrade()).ok().flatten();
        let shared = current.filter(|shared| shared.owner == owner).unwrap_or_else(|| SharedTimer::start(owner));
        let slot_index = shared.state.lock().allocate_slot();
        Self { state: shared.state.clone(), _shared: shared, slot_index, deadline: None }
    }

    /// The task is woken no later than `deadline`. Every call must come from the same task.
    pub fn set_deadline(&mut self, context: &Context<'_>, now: Instant, deadline: Option<Instant>) {
        // An expiry empties the slot.
        if deadline == self.deadline && deadline.is_none_or(|deadline| deadline > now) {
            return;
        }
        let mut state = self.state.lock();
        if self.deadline.is_none() {
            state.wakers[self.slot_index].clone_from(context.waker());
        }
        self.deadline = deadline;
        state.deadlines[self.slot_index] = deadline;
        if deadline.is_some_and(|deadline| state.expiry.is_none_or(|expiry| deadline < expiry)) {
            state.set_expiry(now, deadline);
        } else if now >= state.last_change + POSTPONE_INTERVAL {
            state.update_expiry(now);
        }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.deadlines[self.slot_index] = None;
        state.free_slot_indexes.push(self.slot_index);
        let waker = std::mem::replace(&mut state.wakers[self.slot_index], Waker::noop().clone());
        drop((state, waker));
    }
}

impl SharedTimer {
    fn start(owner: (ProcessIdentity, runtime::Id)) -> Arc<Self> {
        let state = Arc::new(Mutex::new(State {
            source: PreciseTimer::create(),
            expiry: None,
            last_change: Instant::now(),
            deadlines: Vec::new(),
            wakers: Vec::new(),
            free_slot_indexes: Vec::new(),
        }));
        let task = tokio::spawn(wake_due_drivers(state.clone())).abort_handle();
        let shared = Arc::new(Self { owner, state, task });
        _ = SHARED_TIMER.try_with(|current| current.replace(Arc::downgrade(&shared)));
        shared
    }
}

impl Drop for SharedTimer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn wake_due_drivers(state: Arc<Mutex<State>>) {
    loop {
        let wakers = std::future::poll_fn(|context| state.lock().poll_due_wakers(context)).await;
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl State {
    fn allocate_slot(&mut self) -> usize {
        self.free_slot_indexes.pop().unwrap_or_else(|| {
            self.deadlines.push(None);
            self.wakers.push(Waker::noop().clone());
            self.deadlines.len() - 1
        })
    }

    fn poll_due_wakers(&mut self, context: &mut Context<'_>) -> Poll<Vec<Waker>> {
        self.source.poll_expiry(context).map(|()| {
            let (now, mut wakers) = (Instant::now(), Vec::new());
            for (deadline, waker) in self.deadlines.iter_mut().zip(&self.wakers) {
                wakers.extend(deadline.take_if(|deadline| *deadline <= now).map(|_| waker.clone()));
            }
            self.expiry = None;
            self.update_expiry(now);
            wakers
        })
    }

    fn update_expiry(&mut self, now: Instant) {
        let earliest = self.deadlines.iter().flatten().min().copied();
        if earliest != self.expiry {
            self.set_expiry(now, earliest);
        }
    }

    fn set_expiry(&mut self, now: Instant, expiry: Option<Instant>) {
        self.source.set_duration(expiry.map(|expiry| expiry.saturating_duration_since(now)));
        (self.expiry, self.last_change) = (expiry, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns only if the timer wakes the task.
    async fn wait_for_deadline(mut timer: Timer, earlier_deadline: Instant, deadline: Instant) {
        let mut deadlines = vec![earlier_deadline];
        std::future::poll_fn(|context| {
            let now = Instant::now();
            deadlines.push(deadline);
            deadlines.drain(..).for_each(|deadline| timer.set_deadline(context, now, Some(deadline)));
            if now >= deadline { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    #[tokio::test]
    async fn each_driver_of_a_shared_timer_is_woken_for_its_latest_deadline() {
        let (start, idle_timer) = (Instant::now(), Timer::new());
        for _ in 0..2 {
            let tasks = [(1, 40), (3_600_000, 5), (2, 20), (30, 0)].map(|(earlier_ms, later_ms)| {
                let [earlier, later] = [earlier_ms, later_ms].map(Duration::from_millis);
                tokio::spawn(wait_for_deadline(Timer::new(), start + earlier, Instant::now() + later))
            });
            let tasks = tokio::time::timeout(Duration::from_secs(60), futures::future::try_join_all(tasks));
            tasks.await.unwrap().unwrap();
            assert_eq!(idle_timer.state.lock().deadlines, [None; 5]);
        }
    }

    #[test]
    fn two_runtimes_of_one_thread_share_no_timer() {
        let runtimes = [(); 2].map(|()| runtime::Builder::new_current_thread().enable_all().build().unwrap());
        let timers = runtimes.each_ref().map(|runtime| runtime.block_on(async { Timer::new() }));
        assert!(!Arc::ptr_eq(&timers[0].state, &timers[1].state));
    }
}
