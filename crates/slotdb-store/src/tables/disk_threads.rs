//! Runs the system calls of the disk cache, so that a stalled disk holds a bounded number of threads and no request.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout};

use crate::ObjectClient;

/// A read that takes this long is a miss, and so is every other until it returns.
const DISK_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a checkpoint waits for an erasure, which then continues beside it, and a starting node for its file.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(5);
/// For reads, and again for writes. The runtime's 512 blocking threads also resolve host names and decode slots.
const MAX_THREADS: usize = 64;

pub(super) struct DiskThreads {
    client: ObjectClient,
    read_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
    /// The start of each read that is on a thread, oldest first.
    read_start_times: Arc<Mutex<Vec<Instant>>>,
}

impl DiskThreads {
    pub fn new(client: ObjectClient) -> Self {
        let [read_permits, write_permits] = [(); 2].map(|()| Arc::new(Semaphore::new(MAX_THREADS)));
        Self { client, read_permits, write_permits, read_start_times: Arc::default() }
    }

    /// The result of `read`, or `None` if the disk is stalled.
    pub fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, Option<T>> {
        if self.read_start_times.lock().first().is_some_and(|start| start.elapsed() >= DISK_READ_TIMEOUT) {
            return ready(None).boxed();
        }
        let (client, permits, start_times) =
            (self.client.clone(), self.read_permits.clone(), self.read_start_times.clone());
        let run_on_thread = async move {
            let (permit, started_at) = (permits.acquire_owned().await, Instant::now());
            start_times.lock().push(started_at);
            let task = client.spawn_blocking(move || {
                let (_permit, result) = (permit, read());
                let mut start_times = start_times.lock();
                let index = start_times.iter().position(|start| *start == started_at);
                start_times.remove(index.expect("only this read removes its start"));
                result
            });
            task.await.ok()
        };
        let task = self.client.spawn_request(async { timeout(DISK_READ_TIMEOUT, run_on_thread).await.ok()? });
        task.map(|result| result.ok()?).boxed()
    }

    /// The caller bounds the writes that wait for a thread.
    pub fn start_write(&self, write: impl FnOnce() + Send + 'static) {
        let (client, permits) = (self.client.clone(), self.write_permits.clone());
        let task = self.client.spawn_request(async move {
            let _permit = permits.acquire().await;
            _ = client.spawn_blocking(write).await;
        });
        drop(task.detach());
    }
}

/// Blocks until `open` has returned on a thread of its own, or until [`ERASURE_TIMEOUT`] has passed.
pub fn run_with_disk_timeout<T: Send + 'static>(
    open: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("slotdb-disk".to_owned()).spawn(move || _ = sender.send(open()))?;
    receiver.recv_timeout(ERASURE_TIMEOUT).map_err(|_| {
        io::Error::new(io::ErrorKind::TimedOut, format!("the disk has not answered within {ERASURE_TIMEOUT:?}"))
    })?
}

/// Holds the erasure that has exceeded [`ERASURE_TIMEOUT`], with its generation.
#[derive(Default)]
pub(crate) struct DiskErasure(Mutex<Option<(u64, JoinHandle<io::Result<()>>)>>);

impl DiskErasure {
    /// Returns the generation that has been erased. It is that of an earlier call if that one has timed out: `erase`
    /// then does not run, and the call does not wait.
    pub async fn run_erasure(
        &self,
        generation: u64,
        erase: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<u64> {
        let running = self.0.lock().take();
        let wait_duration = if running.is_some() { Duration::ZERO } else { ERASURE_TIMEOUT };
        let (generation, mut task) = running.unwrap_or_else(|| (generation, spawn_blocking(erase)));
        let Ok(result) = timeout(wait_duration, &mut task).await else {
            *self.0.lock() = Some((generation, task));
            let message = format!("the erasure has run for over {ERASURE_TIMEOUT:?}, and continues");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        };
        result?.map(|()| generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn stalled_erasure_holds_one_thread_and_counts_only_for_its_own_generation() {
        let (erasure, (sender, receiver)) = (DiskErasure::default(), std::sync::mpsc::channel());
        let erase = move || receiver.recv_timeout(ERASURE_TIMEOUT * 6).map_err(io::Error::other);
        assert_eq!(erasure.run_erasure(1, erase).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(erasure.run_erasure(2, || Ok(())).await.is_err());
        sender.send(()).unwrap();
        let erased_generation = loop {
            if let Ok(generation) = erasure.run_erasure(2, || Ok(())).await {
                break generation;
            }
        };
        assert_eq!((erased_generation, erasure.run_erasure(2, || Ok(())).await.unwrap()), (1, 2));
    }
}
