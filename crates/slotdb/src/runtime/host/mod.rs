//! Runs clients inside a host program that has its own threads or event loop, such as an interpreter.
//!
//! A request wakes no other thread. The thread that starts it writes it to the socket, and the thread that
//! waits for it reads the response. A background thread runs the same driver for everything else: timers,
//! handshakes, blocked writes and bursts. It also reads the socket whenever it runs, so a busy host
//! delays neither pings nor failover. It also reads what an idle host leaves unread. See journal/bindings.md.

mod poller;
mod ready_queue;
mod socket;
mod task;

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

pub(crate) use poller::Poller;
use poller::ThreadWaker;
pub use ready_queue::ReadyQueue;
pub(crate) use socket::HostSockets;
use task::DriverTask;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

pub use super::ProcessIdentity;

thread_local! {
    static CURRENT_POLL: RefCell<Option<HostPoll>> = const { RefCell::new(None) };
}

/// Exists while a host thread polls one of its futures.
struct HostPoll {
    poller: Arc<Poller>,
    /// The drivers that the future has given work.
    woken_tasks: Vec<Arc<DriverTask>>,
}

/// Dropping it stops the background thread and closes its clients. It does not survive a fork: a child
/// starts its own and must not drop its copy of the parent's.
pub struct HostRuntime {
    handle: Handle,
    poller: Arc<Poller>,
    _stop_sender: oneshot::Sender<()>,
}

impl HostRuntime {
    pub fn start() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().enable_time().build()?;
        let (handle, poller) = (runtime.handle().clone(), Arc::new(Poller::new()?));
        runtime.spawn(poller.clone().read_unattended_sockets());
        let (stop_sender, stop_receiver) = oneshot::channel();
        std::thread::Builder::new().name("slotdb".to_owned()).spawn(move || runtime.block_on(stop_receiver))?;
        Ok(Self { handle, poller, _stop_sender: stop_sender })
    }

    /// Polls a future of the client on this thread, and sends the requests that it has started.
    /// A client belongs to the runtime that polls its first request.
    pub fn poll_future<F: Future + Unpin>(&self, future: &mut F, waker: &Waker) -> Poll<F::Output> {
        let _guard = self.handle.enter();
        let _send_guard = SendGuard;
        CURRENT_POLL.set(Some(HostPoll { poller: self.poller.clone(), woken_tasks: Vec::new() }));
        std::pin::Pin::new(future).poll(&mut Context::from_waker(waker))
    }

    /// For a host thread that blocks on one future at a time.
    pub fn create_waiter(&self) -> Waiter<'_> {
        Waiter { runtime: self, waker: Arc::new(ThreadWaker::new(self.poller.clone())) }
    }

    /// For a host's event loop.
    pub fn create_ready_queue(&self) -> io::Result<ReadyQueue> {
        ReadyQueue::new(self.handle.clone(), self.poller.clone())
    }
}

/// Ends the current poll, also if the future panics, and runs the drivers that it has woken.
struct SendGuard;

impl Drop for SendGuard {
    fn drop(&mut self) {
        for task in CURRENT_POLL.take().into_iter().flat_map(|host_poll| host_poll.woken_tasks) {
            task.send_requests();
        }
    }
}

/// Blocks the thread that created it until its waker is used.
pub struct Waiter<'a> {
    runtime: &'a HostRuntime,
    waker: Arc<ThreadWaker>,
}

impl Waiter<'_> {
    pub fn get_waker(&self) -> Waker {
        self.waker.clone().into()
    }

    /// Reads responses, for all threads, until the waker is used or `timeout` has passed.
    pub fn wait_until_woken(&self, timeout: Duration) {
        let _guard = self.runtime.handle.enter();
        self.runtime.poller.wait_until_woken(&self.waker, timeout);
    }
}

/// The poller of the runtime that is polling a future on this thread.
pub(crate) fn get_current_poller() -> Option<Arc<Poller>> {
    CURRENT_POLL.with_borrow(|host_poll| host_poll.as_ref().map(|host_poll| host_poll.poller.clone()))
}

/// Starts the driver that `create_driver` returns, as a task that host threads can also run.
pub(crate) fn spawn_driver<F>(poller: Arc<Poller>, create_driver: impl FnOnce(HostSockets) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let task = Arc::new_cyclic(|task| DriverTask::new(create_driver(HostSockets::new(poller, task.clone()))));
    tokio::spawn(task.run_in_background());
}

/// Returns `false` unless this thread is polling a host's future, after which it will run `task`.
fn defer_to_current_poll(task: &Arc<DriverTask>) -> bool {
    // A waker can be used by the destructor of another thread-local value.
    let result = CURRENT_POLL.try_with(|current| {
        current.borrow_mut().as_mut().map(|host_poll| host_poll.woken_tasks.push(task.clone())).is_some()
    });
    result.unwrap_or(false)
}
