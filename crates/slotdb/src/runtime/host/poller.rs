//! The set of client sockets whose readability the host watches.
//!
//! At most one thread polls the set. Other blocked threads are parked, and a thread that stops waiting
//! unparks the next one, so responses are read for as long as any thread waits.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::Wake;
use std::thread::Thread;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Registry, Token};
use slotdb_format::collections::HashMap;

use super::socket::register_descriptor;
use super::task::DriverTask;
use crate::runtime::Mutex;

/// The token of a socket is its descriptor.
const INTERRUPT_TOKEN: Token = Token(usize::MAX);
const EVENT_CAPACITY: usize = 64;
/// The background thread reads the ready sockets at most this often, so that responses do not wake it.
const BACKGROUND_READ_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Poller {
    /// Locked by the thread that polls.
    selector: Mutex<(mio::Poll, Events)>,
    registry: Registry,
    descriptor: RawFd,
    interrupt: mio::Waker,
    tasks: Mutex<HashMap<Token, Weak<DriverTask>>>,
    parked_threads: Mutex<VecDeque<Thread>>,
}

pub(super) struct ThreadWaker {
    poller: Arc<Poller>,
    thread: Thread,
    is_woken: AtomicBool,
    is_polling: AtomicBool,
}

impl Poller {
    pub(super) fn new() -> io::Result<Self> {
        let selector = mio::Poll::new()?;
        Ok(Self {
            registry: selector.registry().try_clone()?,
            descriptor: selector.as_raw_fd(),
            interrupt: mio::Waker::new(selector.registry(), INTERRUPT_TOKEN)?,
            selector: Mutex::new((selector, Events::with_capacity(EVENT_CAPACITY))),
            tasks: Mutex::default(),
            parked_threads: Mutex::default(),
        })
    }

    /// It is readable while [`Self::read_ready_sockets`] has work.
    pub(super) fn get_descriptor(&self) -> RawFd {
        self.descriptor
    }

    pub(super) fn add_socket(&self, socket: RawFd, task: Weak<DriverTask>) -> io::Result<()> {
        self.tasks.lock().insert(Token(socket as usize), task);
        self.registry.register(&mut SourceFd(&socket), Token(socket as usize), Interest::READABLE)
    }

    /// Closing the socket is not enough: a forked child may hold a copy of it.
    pub(super) fn remove_socket(&self, socket: RawFd) {
        self.tasks.lock().remove(&Token(socket as usize));
        _ = self.registry.deregister(&mut SourceFd(&socket));
    }

    /// Does not block. Does nothing while a blocked thread polls.
    pub(super) fn read_ready_sockets(&self) {
        if let Some(mut selector) = self.selector.try_lock() {
            self.poll_sockets(&mut selector, Duration::ZERO, || ());
            drop(selector);
            self.unpark_next_thread();
        }
    }

    /// Runs on the background thread. A host that makes no call polls no socket, and its clients must still receive
    /// lists of nodes, advice and the end of their connections. It wakes no thread while nothing arrives.
    pub(super) async fn read_unattended_sockets(self: Arc<Self>) {
        loop {
            // A registration that outlasted the wait would wake the thread for every response.
            let wait_for_event = async {
                let descriptor = self.registry.as_fd().try_clone_to_owned()?;
                register_descriptor(descriptor, tokio::io::Interest::READABLE)?.readable().await.map(drop)
            };
            // Without a spare descriptor, the sockets are read in every interval.
            _ = wait_for_event.await;
            self.read_ready_sockets();
            tokio::time::sleep(BACKGROUND_READ_INTERVAL).await;
        }
    }

    pub(super) fn wait_until_woken(&self, waker: &ThreadWaker, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        // Queued before `try_lock`, so that the thread that holds the lock finds a successor.
        self.parked_threads.lock().push_back(waker.thread.clone());
        let mut selector = None;
        while !waker.is_woken.swap(false, Ordering::SeqCst)
            && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        {
            selector = selector.or_else(|| self.selector.try_lock());
            let Some(selector) = &mut selector else {
                std::thread::park_timeout(timeout);
                continue;
            };
            waker.is_polling.store(true, Ordering::SeqCst);
            let timeout = if waker.is_woken.load(Ordering::SeqCst) { Duration::ZERO } else { timeout };
            self.poll_sockets(selector, timeout, || waker.is_polling.store(false, Ordering::SeqCst));
        }
        self.parked_threads.lock().retain(|thread| thread.id() != waker.thread.id());
        drop(selector);
        self.unpark_next_thread();
    }

    /// Calls `handle_return` once the thread no longer blocks, before it runs the drivers.
    fn poll_sockets(&self, selector: &mut (mio::Poll, Events), timeout: Duration, handle_return: impl FnOnce()) {
        let (selector, events) = selector;
        // The only possible error is an interruption by a signal, which leaves `events` empty.
        _ = selector.poll(events, Some(timeout));
        handle_return();
        for event in events.iter() {
            let task = self.tasks.lock().get(&event.token()).and_then(Weak::upgrade);
            task.iter().for_each(DriverTask::read_responses);
        }
    }

    /// The newest thread is chosen because its response comes last, so it polls for longest.
    /// A thread that finds `selector` locked by this test parks, and the unparked one polls for it.
    fn unpark_next_thread(&self) {
        let parked_threads = self.parked_threads.lock();
        if let Some(thread) = parked_threads.back().filter(|_| self.selector.try_lock().is_some()) {
            thread.unpark();
        }
    }
}

impl ThreadWaker {
    pub fn new(poller: Arc<Poller>) -> Self {
        Self { poller, thread: std::thread::current(), is_woken: false.into(), is_polling: false.into() }
    }
}

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::SeqCst);
        if self.is_polling.load(Ordering::SeqCst) {
            // On failure the thread returns at its timeout.
            _ = self.poller.interrupt.wake();
        } else {
            self.thread.unpark();
        }
    }
}
