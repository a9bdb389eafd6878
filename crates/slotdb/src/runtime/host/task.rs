//! A driver that any thread can run, one at a time.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::sync::Notify;

use crate::runtime::Mutex;

/// A host that starts more requests than this within [`BURST_WINDOW`], with no response in between, leaves
/// the rest to the background thread, where they share writes.
const MAX_DIRECT_SENDS: u32 = 4;
const BURST_WINDOW: Duration = Duration::from_millis(1);

pub(super) struct DriverTask {
    state: Mutex<State>,
    background_signal: Notify,
}

struct State {
    /// `None` once it has ended.
    driver: Option<BoxFuture<'static, ()>>,
    window_start: Instant,
    direct_send_count: u32,
}

/// The driver's wakers refer to its task, so the background task drops the driver to break that cycle.
struct DriverGuard(Arc<DriverTask>);

impl DriverTask {
    pub fn new(driver: impl Future<Output = ()> + Send + 'static) -> Self {
        let state = State { driver: Some(Box::pin(driver)), window_start: Instant::now(), direct_send_count: 0 };
        Self { state: Mutex::new(state), background_signal: Notify::new() }
    }

    pub fn run_in_background(self: Arc<Self>) -> impl Future<Output = ()> {
        let guard = DriverGuard(self);
        async move {
            let task = &guard.0;
            while task.poll_driver(&mut task.state.lock()) {
                task.background_signal.notified().await;
            }
        }
    }

    /// Called by a host thread that has queued requests.
    pub fn send_requests(self: &Arc<Self>) {
        if let Some(mut state) = self.state.try_lock()
            && state.allow_direct_send()
            && self.poll_driver(&mut state)
        {
            return;
        }
        self.background_signal.notify_one();
    }

    /// Called by a host thread that has found the socket readable.
    pub fn read_responses(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.direct_send_count = 0;
        if !self.poll_driver(&mut state) {
            self.background_signal.notify_one();
        }
    }

    /// Returns whether the driver is still running.
    fn poll_driver(self: &Arc<Self>, state: &mut State) -> bool {
        let waker = Waker::from(self.clone());
        state.driver.take_if(|driver| driver.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        state.driver.is_some()
    }
}

impl State {
    fn allow_direct_send(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.window_start + BURST_WINDOW {
            (self.window_start, self.direct_send_count) = (now, 0);
        }
        self.direct_send_count += 1;
        self.direct_send_count <= MAX_DIRECT_SENDS
    }
}

impl Wake for DriverTask {
    fn wake(self: Arc<Self>) {
        if !super::defer_to_current_poll(&self) {
            self.background_signal.notify_one();
        }
    }
}

impl Drop for DriverGuard {
    fn drop(&mut self) {
        self.0.state.lock().driver = None;
    }
}
