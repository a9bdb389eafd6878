//! A sub-millisecond timer.
//!
//! Tokio rounds each deadline up to its next 1 ms tick, which would bias every latency. Here one
//! thread waits on a condition variable for the earliest deadline. A sleep never ends early.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

pub struct Timer(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Keyed by deadline and a sequence number that breaks ties.
    sleepers: BTreeMap<(Instant, u64), oneshot::Sender<()>>,
    next_sequence: u64,
    is_stopped: bool,
}

impl Timer {
    pub fn start() -> io::Result<Self> {
        let shared = Arc::new(Shared::default());
        let thread_shared = shared.clone();
        thread::Builder::new().name("emulator-timer".into()).spawn(move || wake_sleepers(&thread_shared))?;
        Ok(Self(shared))
    }

    pub async fn sleep_until(&self, deadline: Instant) {
        if deadline <= Instant::now() {
            return;
        }
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.0.queue.lock();
            queue.next_sequence += 1;
            let key = (deadline, queue.next_sequence);
            queue.sleepers.insert(key, sender);
            if queue.sleepers.keys().next() == Some(&key) {
                self.0.changed.notify_one();
            }
        }
        let _ = receiver.await;
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.0.queue.lock().is_stopped = true;
        self.0.changed.notify_one();
    }
}

fn wake_sleepers(shared: &Shared) {
    let mut queue = shared.queue.lock();
    while !queue.is_stopped {
        match queue.sleepers.first_entry() {
            None => shared.changed.wait(&mut queue),
            Some(entry) if entry.key().0 <= Instant::now() => {
                let sender = entry.remove();
                let _ = MutexGuard::unlocked(&mut queue, || sender.send(()));
            }
            Some(entry) => {
                let deadline = entry.key().0;
                shared.changed.wait_until(&mut queue, deadline);
            }
        }
    }
}
