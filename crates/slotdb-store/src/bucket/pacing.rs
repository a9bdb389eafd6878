//! Spreads the transfers of flushes and merges over time.
//!
//! A job has hundreds of megabytes to move at once. At the link's full rate they would queue ahead of the log and of the
//! clients for a second, although their mean rate is a tenth of it. So transfers start no faster than a *pace*, and the
//! body of an upload is sent at that pace too. It rises with the backlog of checkpoints, and so settles where jobs keep
//! up. `journal/sustained-load.md` has measurements.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// A smaller upload is soon over, and a checkpoint may be waiting for it.
pub(crate) const MIN_WINDOW_UPLOAD_BYTES: u64 = 4 << 20;
/// The pace without a backlog. It is above the rate at which a route counts as slow.
const MIN_BYTES_PER_SECOND: f64 = 64e6;
/// From this share of the limit on unsaved state, nothing is paced.
const UNPACED_BACKLOG_SHARE: f64 = 0.5;
/// The part of a body that is sent at once. It takes a link of 2.5 Gbit/s under half a millisecond.
const FRAME_BYTES: usize = 128 << 10;

/// Until a backlog is recorded, nothing is paced. Clones share the value.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pace {
    picoseconds_per_byte: Arc<AtomicU64>,
}

/// Starts the transfers of one direction in order.
#[derive(Debug, Default)]
pub(crate) struct TransferQueue {
    next_start_at: Mutex<Option<Instant>>,
}

impl Pace {
    /// `backlog_share` is the unsaved state as a share of its limit.
    pub fn record_backlog(&self, backlog_share: f64) {
        let factor = (1.0 - backlog_share / UNPACED_BACKLOG_SHARE).max(0.0);
        self.picoseconds_per_byte.store((1e12 / MIN_BYTES_PER_SECOND * factor) as u64, Relaxed);
    }

    pub fn is_limited(&self) -> bool {
        self.picoseconds_per_byte.load(Relaxed) > 0
    }

    fn get_duration(&self, byte_count: u64) -> Duration {
        Duration::from_nanos(byte_count * self.picoseconds_per_byte.load(Relaxed) / 1000)
    }

    /// The bytes of `body` in frames that follow this pace. A late frame is made up for by at most the next one.
    pub fn limit_body<E, S: Stream<Item = Result<Bytes, E>>>(self, body: S) -> impl Stream<Item = Result<Bytes, E>> {
        let split_chunk = |chunk: Bytes| {
            let starts = (0..chunk.len()).step_by(FRAME_BYTES);
            stream::iter(starts).map(move |start| Ok(chunk.slice(start..chunk.len().min(start + FRAME_BYTES))))
        };
        let mut next_due_at = None;
        body.map_ok(split_chunk).try_flatten().and_then(move |frame: Bytes| {
            let due_at = self.advance_schedule(&mut next_due_at, frame.len() as u64);
            async move {
                wait_until(due_at).await;
                Ok(frame)
            }
        })
    }

    /// Returns when `byte_count` bytes are due. A timer fires late by up to the time of a frame, which does not lower the rate.
    fn advance_schedule(&self, next_due_at: &mut Option<Instant>, byte_count: u64) -> Instant {
        let now = Instant::now();
        let due_at = next_due_at.map_or(now, |due_at| due_at.max(now - self.get_duration(2 * FRAME_BYTES as u64)));
        *next_due_at = Some(due_at + self.get_duration(byte_count));
        due_at
    }
}

impl TransferQueue {
    /// Returns once the earlier transfers have had their time at `pace`.
    pub async fn wait_for_turn(&self, pace: &Pace, byte_count: u64) {
        let mut next_start_at = self.next_start_at.lock().await;
        if let Some(start_at) = *next_start_at {
            wait_until(start_at).await;
        }
        pace.advance_schedule(&mut next_start_at, byte_count);
    }
}

async fn wait_until(due_at: Instant) {
    if due_at > Instant::now() {
        sleep_until(due_at).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfers_start_at_a_pace_that_rises_with_the_backlog() {
        for (backlog_share, expected_ms) in [(None, 0), (Some(0.0), 1000), (Some(0.25), 500), (Some(0.5), 0)] {
            let (pace, queue, started_at) = (Pace::default(), TransferQueue::default(), Instant::now());
            backlog_share.inspect(|share| pace.record_backlog(*share));
            join_all((0..=400).map(|_| queue.wait_for_turn(&pace, 160_000))).await;
            let elapsed_ms = started_at.elapsed().as_millis();
            assert!(elapsed_ms.abs_diff(expected_ms) <= 2, "{elapsed_ms} ms at backlog_share {backlog_share:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_is_sent_whole_in_evenly_spaced_frames() {
        let (pace, started_at) = (Pace::default(), Instant::now());
        pace.record_backlog(0.0);
        let chunks = Vec::from_iter((0..32).map(|index| Bytes::from(vec![index; 1_000_000])));
        let body = pace.limit_body(stream::iter(chunks.clone()).map(Ok::<_, ()>));
        let frames: Vec<_> = body.map(|frame| (started_at.elapsed().as_millis(), frame.unwrap())).collect().await;
        let (times_ms, frames): (Vec<_>, Vec<_>) = frames.into_iter().unzip();
        assert!(frames.concat() == chunks.concat());
        assert!((495..=505).contains(&times_ms[times_ms.len() - 1]), "{times_ms:?}");
        assert!(times_ms.is_sorted_by(|earlier, later| (1..=3).contains(&(later - earlier))), "{times_ms:?}");
    }
}
