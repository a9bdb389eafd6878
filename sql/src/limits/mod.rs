//! Stops a statement that is cancelled, or that takes the process past its memory limit.
//!
//! Planning and many operators compute without yielding, so dropping a future does not stop them. Instead:
//!
//! - A statement runs only on threads of its own, which the kernel schedules: its connection's thread, and the
//!   [`Workers`] of its query. The main runtime is left with sockets and timers.
//! - Between two steps of a statement, as in a suspended portal, no timeout runs, so its workers are paused.
//! - Each of those threads has an [`Interrupt`], and every long loop calls [`check_limits`].

mod allocator;

use std::cell::RefCell;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Condvar, Mutex, OnceLock};

pub use allocator::CountingAllocator;
use futures::FutureExt;
use futures::future::poll_fn;
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, JoinSet};

use crate::error::{ErrorKind, Result, SqlError};

/// Address space only. The libraries recurse over a syntax tree, whose depth only the statement's length bounds.
const THREAD_STACK_BYTES: usize = 256 << 20;
/// What the heap may hold beyond `--memory-limit-mib`: plans, connections, and batches between two operators.
const HEAP_ALLOWANCE_BYTES: usize = 64 << 20;
/// A statement compares the heap with its limit whenever it has allocated this much more. So a small statement does
/// not fail for a large one that is about to be stopped.
const HEAP_CHECK_INTERVAL_BYTES: usize = 4 << 20;

static MAX_HEAP_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

thread_local! {
    static CURRENT_INTERRUPT: RefCell<Option<Arc<Interrupt>>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct Interrupt {
    error: OnceLock<SqlError>,
    /// Since the previous check of the heap.
    allocated_bytes: AtomicUsize,
    /// Changes only while `pause_lock` is held.
    is_paused: AtomicBool,
    pause_lock: Mutex<()>,
    resumed: Condvar,
    /// Those of the [`Workers`] that a step has resumed.
    worker_interrupts: Mutex<Vec<Arc<Interrupt>>>,
}

impl Interrupt {
    fn check(&self) -> Result<()> {
        if self.is_paused.load(Relaxed) {
            let guard = self.pause_lock.lock().expect("no holder panics");
            drop(self.resumed.wait_while(guard, |()| self.is_paused.load(Relaxed) && self.error.get().is_none()));
        }
        let byte_count = allocator::take_allocated_bytes();
        if byte_count > 0
            && self.allocated_bytes.fetch_add(byte_count, Relaxed) + byte_count > HEAP_CHECK_INTERVAL_BYTES
        {
            self.allocated_bytes.store(0, Relaxed);
            if let Err(error) = check_heap() {
                self.stop(error);
            }
        }
        self.error.get().cloned().map_or(Ok(()), Err)
    }

    /// The first error stays.
    fn stop(&self, error: SqlError) {
        self.error.get_or_init(|| error);
        self.set_paused(false);
    }

    fn set_paused(&self, is_paused: bool) {
        let _guard = self.pause_lock.lock().expect("no holder panics");
        self.is_paused.store(is_paused, Relaxed);
        self.resumed.notify_all();
    }
}

pub fn set_memory_limit(limit_bytes: usize) {
    MAX_HEAP_BYTES.store(limit_bytes + HEAP_ALLOWANCE_BYTES, Relaxed);
}

pub fn check_heap() -> Result<()> {
    let heap_bytes = allocator::get_heap_bytes();
    if heap_bytes > MAX_HEAP_BYTES.load(Relaxed) {
        let message =
            format!("the running queries exceed --memory-limit-mib; the process uses {} MiB", heap_bytes >> 20);
        return Err(ErrorKind::OutOfMemory.with_message(message));
    }
    Ok(())
}

/// Fails if the statement of this thread must stop.
pub fn check_limits() -> Result<()> {
    CURRENT_INTERRUPT.with_borrow(|interrupt| interrupt.as_ref().map_or(Ok(()), |interrupt| interrupt.check()))
}

/// Runs `work` until `stop` yields an error, whether `work` is then waiting or computing. The caller must be on a
/// thread of [`spawn_thread`].
pub async fn run_until<T, E: From<SqlError>>(
    stop: impl Future<Output = SqlError> + Send + 'static,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let mut stop = Box::pin(stop);
    if let Some(error) = stop.as_mut().now_or_never() {
        return Err(error.into());
    }
    let (interrupt, stopped, mut watchers) = (Arc::<Interrupt>::default(), Arc::new(Notify::new()), JoinSet::new());
    watchers.spawn({
        let (interrupt, stopped) = (interrupt.clone(), stopped.clone());
        async move {
            interrupt.stop(stop.await);
            stopped.notify_one();
        }
    });
    allocator::take_allocated_bytes();
    let mut work = pin!(work);
    let work = poll_fn(|context| {
        CURRENT_INTERRUPT.set(Some(interrupt.clone()));
        let poll = work.as_mut().poll(context);
        CURRENT_INTERRUPT.set(None);
        poll
    });
    let result = tokio::select! {
        biased;
        () = stopped.notified() => Err(interrupt.error.get().expect("the watcher has set it").clone().into()),
        result = work => result,
    };
    interrupt
        .worker_interrupts
        .lock()
        .expect("no holder panics")
        .drain(..)
        .for_each(|workers| workers.set_paused(true));
    result
}

pub fn create_runtime_builder() -> Builder {
    let mut builder = Builder::new_multi_thread();
    // Each connection has a blocking thread, and `--max-connections` bounds those.
    builder.thread_stack_size(THREAD_STACK_BYTES).max_blocking_threads(usize::from(u16::MAX) * 2);
    builder
}

/// Polls the future on a thread that no other task shares. Its sockets and timers are those of the current runtime.
pub fn spawn_thread<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::task::spawn_blocking(|| Handle::current().block_on(future))
}

/// The threads for the tasks of one query. Dropping it stops them.
pub struct Workers {
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    interrupt: Arc<Interrupt>,
}

impl Workers {
    pub fn start(thread_count: usize) -> Result<Self> {
        let interrupt = Arc::<Interrupt>::default();
        let thread_interrupt = interrupt.clone();
        let runtime = create_runtime_builder()
            .worker_threads(thread_count)
            .on_thread_start(move || CURRENT_INTERRUPT.set(Some(thread_interrupt.clone())))
            .build()
            .map_err(|error| ErrorKind::Unavailable.with_message(format!("cannot start a query's threads: {error}")))?;
        Ok(Self { runtime: Some(runtime), interrupt })
    }

    /// Resumes the workers until the current [`run_until`] returns. While the guard exists, the tasks that this thread
    /// spawns run on them.
    pub fn enter(&self) -> EnterGuard<'_> {
        if let Some(step) = CURRENT_INTERRUPT.with_borrow(Option::clone) {
            let mut interrupts = step.worker_interrupts.lock().expect("no holder panics");
            if !interrupts.iter().any(|other| Arc::ptr_eq(other, &self.interrupt)) {
                interrupts.push(self.interrupt.clone());
                self.interrupt.set_paused(false);
            }
        }
        self.runtime.as_ref().expect("only `drop` takes it").enter()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.interrupt.stop(ErrorKind::Cancelled.with_message("the query's result is no longer read"));
        self.runtime.take().expect("only `drop` takes it").shutdown_background();
    }
}
