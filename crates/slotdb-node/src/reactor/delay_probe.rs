//! Measures how long a request waits for the thread that reads its connection. That queue is in the sockets, where
//! nothing has a timestamp, so an empty task takes a turn behind the connections that are ready.

use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// Probes the threads in turn, one at a time.
pub(super) struct DelayProbe {
    started_at: Instant,
    task: Option<JoinHandle<Duration>>,
    probe_count: usize,
    last_delay: Duration,
}

impl DelayProbe {
    pub fn new() -> Self {
        Self { started_at: Instant::now(), task: None, probe_count: 0, last_delay: Duration::ZERO }
    }

    /// Call it when requests have arrived, so that an idle node wakes no thread. `runtimes` may be empty.
    pub fn measure_delay(&mut self, now: Instant, runtimes: &[Handle]) -> Duration {
        if let Some(result) = self.task.as_mut().and_then(FutureExt::now_or_never) {
            (self.task, self.last_delay) = (None, result.unwrap_or_default());
        }
        if self.task.is_none() && now - self.started_at >= PROBE_INTERVAL && !runtimes.is_empty() {
            (self.started_at, self.probe_count) = (now, self.probe_count + 1);
            self.task = Some(runtimes[self.probe_count % runtimes.len()].spawn(async move {
                // A task from another thread passes the ready ones, and one that has yielded does not.
                tokio::task::yield_now().await;
                now.elapsed()
            }));
        }
        self.last_delay.max(if self.task.is_some() { now - self.started_at } else { Duration::ZERO })
    }
}
