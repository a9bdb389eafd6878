//! Keeps the transfers of flushes and merges from taking a node's link.
//!
//! A full link is shared by connection, so 128 background GETs leave the log and each client a 130th of it. A window
//! bounds the transfers of one direction. It shrinks with each one that the link has delayed, and otherwise grows, so
//! it settles just above the size that fills the link. That matters only on a link that is slower than the pace of
//! `bucket::pacing`. `journal/jobs.md` has measurements.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::bucket::pacing::TransferQueue;

/// A transfer is delayed if its connection gets less than this, which suffices for a node's stream of the log.
const MIN_BYTES_PER_SECOND: f64 = 10e6;
/// The factor by which a transfer may miss the lowest latency, or the best rate of a store that is slower than that.
const TOLERANCE: f64 = 1.5;
/// A smaller transfer measures the latency, and a larger one the rate.
const MIN_RATE_SAMPLE_BYTES: u64 = 256 << 10;
/// A moving mean has about this many samples.
const MEAN_SAMPLE_COUNT: u32 = 16;
/// What one transfer adds to the window, or takes from it.
const STEP: f64 = 0.5;

#[derive(Debug)]
pub(crate) struct TransferWindows {
    pub download: TransferWindow,
    pub upload: TransferWindow,
}

#[derive(Debug)]
pub(crate) struct TransferWindow {
    /// A transfer waits here before it waits for the window.
    pub queue: TransferQueue,
    permits: Semaphore,
    state: Mutex<WindowState>,
}

#[derive(Debug)]
struct WindowState {
    size_range: RangeInclusive<f64>,
    size: f64,
    /// Available or in use. It follows `size` as transfers end.
    permit_count: usize,
    /// Of small transfers, in seconds.
    latency: Baseline,
    /// Of large transfers.
    seconds_per_byte: Baseline,
}

/// The lowest value that a moving mean has had.
#[derive(Debug, Default)]
struct Baseline {
    mean: f64,
    sample_count: u32,
    lowest: Option<f64>,
}

impl Default for TransferWindows {
    fn default() -> Self {
        Self { download: TransferWindow::new(4, 128), upload: TransferWindow::new(1, 32) }
    }
}

impl TransferWindow {
    /// It starts at `min_size`, so that its first samples show an idle link.
    fn new(min_size: usize, max_size: usize) -> Self {
        let state = WindowState {
            size_range: min_size as f64..=max_size as f64,
            size: min_size as f64,
            permit_count: min_size,
            latency: Baseline::default(),
            seconds_per_byte: Baseline::default(),
        };
        Self { queue: TransferQueue::default(), permits: Semaphore::new(min_size), state: Mutex::new(state) }
    }

    /// Starts `transfer` once the window has room. The caller must keep polling it.
    pub async fn run_transfer<T, E>(
        &self,
        byte_count: u64,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let permit = self.permits.acquire().await.expect("it is never closed");
        let started_at = Instant::now();
        let output = transfer.await?;
        let mut state = self.state.lock();
        state.record_transfer(byte_count, started_at.elapsed().as_secs_f64(), self.permits.available_permits() == 0);
        if state.permit_count > state.size as usize {
            state.permit_count -= 1;
            permit.forget();
        } else if state.permit_count < state.size as usize {
            state.permit_count += 1;
            self.permits.add_permits(1);
        }
        Ok(output)
    }
}

impl WindowState {
    /// Only a window that `is_full` grows.
    fn record_transfer(&mut self, byte_count: u64, seconds: f64, is_full: bool) {
        // The smallest window delays nothing, so its transfers show what the store and the link now allow.
        let is_smallest = self.size == *self.size_range.start();
        match byte_count < MIN_RATE_SAMPLE_BYTES {
            true => self.latency.record_sample(seconds, is_smallest),
            false => self.seconds_per_byte.record_sample(seconds / byte_count as f64, is_smallest),
        }
        let seconds_per_byte = self.seconds_per_byte.lowest.filter(|_| byte_count >= MIN_RATE_SAMPLE_BYTES);
        let body_seconds =
            byte_count as f64 * (seconds_per_byte.unwrap_or(0.0) * TOLERANCE).max(MIN_BYTES_PER_SECOND.recip());
        let is_delayed = seconds > self.latency.lowest.unwrap_or(0.0) * TOLERANCE + body_seconds;
        let step = if is_delayed { -STEP } else { STEP * f64::from(is_full) };
        self.size = (self.size + step).clamp(*self.size_range.start(), *self.size_range.end());
    }
}

impl Baseline {
    /// With `is_reset`, earlier means no longer count.
    fn record_sample(&mut self, sample: f64, is_reset: bool) {
        self.sample_count = MEAN_SAMPLE_COUNT.min(self.sample_count + 1);
        self.mean += (sample - self.mean) / f64::from(self.sample_count);
        self.lowest = Some(self.lowest.filter(|_| !is_reset).map_or(self.mean, |lowest| lowest.min(self.mean)));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::time::Duration;

    use futures::future::join_all;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::time::{sleep, sleep_until, timeout};

    use super::*;

    const CHUNK_BYTES: u64 = 32 << 10;

    /// A store behind a link that serves the chunks of its connections in turn.
    #[derive(Clone, Copy)]
    struct Path {
        latency_ms: u64,
        link_bytes_per_second: f64,
        connection_bytes_per_second: f64,
    }

    const FAST_PATH: Path = Path { latency_ms: 30, link_bytes_per_second: 3e9, connection_bytes_per_second: 80e6 };
    const SLOW_LINK: Path = Path { link_bytes_per_second: 25e6, ..FAST_PATH };

    /// Offers 128 transfers at a time for 60 s. Returns, for the last 30 s, the bytes a second and the mean wait for the link.
    async fn run_load(window: &TransferWindow, path: Path, byte_count: u64) -> (f64, Duration) {
        let (busy_until, totals) = (Cell::new(Instant::now()), Cell::new((0, Duration::ZERO, 0)));
        let random = RefCell::new(StdRng::seed_from_u64(1));
        let transfer = async || {
            let latency_ms = random.borrow_mut().random_range(path.latency_ms / 2..path.latency_ms * 3 / 2);
            sleep(Duration::from_millis(latency_ms)).await;
            let mut due_at = Instant::now();
            for start in (0..byte_count).step_by(CHUNK_BYTES as usize) {
                let (chunk_bytes, now) = (CHUNK_BYTES.min(byte_count - start), Instant::now());
                let get_duration = |bytes_per_second| Duration::from_secs_f64(chunk_bytes as f64 / bytes_per_second);
                let wait = busy_until.get() - now;
                totals.update(|(bytes, waits, count)| (bytes + chunk_bytes, waits + wait, count + 1));
                busy_until.set(now + wait + get_duration(path.link_bytes_per_second));
                due_at += get_duration(path.connection_bytes_per_second);
                // The timer's resolution is 1 ms.
                let passed_at = due_at.max(busy_until.get()) - Duration::from_millis(1);
                if passed_at > now {
                    sleep_until(passed_at).await;
                }
            }
            Ok::<(), ()>(())
        };
        let run_loop = async |_| while window.run_transfer(byte_count, transfer()).await.is_ok() {};
        let mut loops = std::pin::pin!(join_all((0..128).map(run_loop)));
        for _ in 0..2 {
            totals.take();
            timeout(Duration::from_secs(30), &mut loops).await.unwrap_err();
        }
        let (bytes, waits, count) = totals.get();
        (bytes as f64 / 30.0, waits / count)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_is_filled_and_stays_responsive() {
        for (is_upload, byte_count) in [(false, 20_000), (false, 150_000), (false, 2 << 20), (true, 32 << 20)] {
            let TransferWindows { download, upload } = &TransferWindows::default();
            let (rate, wait) = run_load(if is_upload { upload } else { download }, SLOW_LINK, byte_count).await;
            assert!(rate > 22e6 && wait < Duration::from_millis(20), "{byte_count} bytes: {rate} B/s, {wait:?}");
            let (_, unbounded_wait) = run_load(&TransferWindow::new(128, 128), SLOW_LINK, byte_count).await;
            assert!(unbounded_wait > 4 * wait, "{byte_count} bytes: {unbounded_wait:?} without a window");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_throughput_is_lost_on_a_fast_link_or_once_the_store_has_become_slow() {
        let slow_store = Path { latency_ms: 200, connection_bytes_per_second: 2e6, ..FAST_PATH };
        for byte_count in [20_000, 2 << 20] {
            let window = TransferWindows::default().download;
            for path in [Path { link_bytes_per_second: 300e6, ..FAST_PATH }, slow_store] {
                let (unbounded_rate, _) = run_load(&TransferWindow::new(128, 128), path, byte_count).await;
                let (rate, _) = run_load(&window, path, byte_count).await;
                assert!(rate > 0.9 * unbounded_rate, "{byte_count} bytes: {rate} of {unbounded_rate} B/s");
            }
        }
    }
}
