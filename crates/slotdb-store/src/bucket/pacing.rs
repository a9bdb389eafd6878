//! Spreads the transfers of flushes and merges over time.
//!
//! A job has hundreds of megabytes to move at once. At the link's full rate they would queue ahead of the log and of the
//! clients for a second, although their mean rate is a tenth of it. So transfers start no faster than a *pace*, and the
//! body of an upload is sent at that pace too. It rises with the backlog of checkpoints, and so settles where jobs keep
//! up. `journal/sustained-load.md` has measurements.
//!
//! A slower link shows in uploads that miss the pace. The pace then starts from half of their rate.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A smaller upload is soon over, and a checkpoint may be waiting for it.
pub(crate) const MIN_WINDOW_UPLOAD_BYTES: u64 = 4 << 20;
/// The pace without a backlog on a fast link. It is above the rate at which a route counts as slow.
const MIN_BYTES_PER_SECOND: f64 = 64e6;
/// The share of a slow link that jobs use without a backlog.
const LINK_SHARE: f64 = 0.5;
/// The time of an upload that is not that of its body.
const UPLOAD_LATENCY: Duration = Duration::from_millis(100);
/// An upload is late past this multiple of its time at the pace.
const LATENESS_FACTOR: f64 = 1.25;
/// After this time a link's rate is measured again, which fills the link for two uploads.
const LINK_RATE_LIFETIME: Duration = Duration::from_secs(120);
/// From this share of the limit on unsaved state, nothing is paced.
const UNPACED_BACKLOG_SHARE: f64 = 0.5;
/// The part of a body that is sent at once. It takes a link of 2.5 Gbit/s under half a millisecond.
const FRAME_BYTES: usize = 128 << 10;

/// Until a backlog is recorded, nothing is paced. Clones share the value.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pace {
    /// The bits of the `f64` by which the backlog shortens each transfer.
    duration_factor: Arc<AtomicU64>,
    link: Arc<Mutex<LinkRate>>,
}

/// All rates are in bytes a second.
#[derive(Debug, Default)]
struct LinkRate {
    /// It is valid until that time.
    rate: Option<(f64, Instant)>,
    /// That of the last upload, if it was late. One alone may have met a stall of the store.
    late_rate: Option<f64>,
}

/// Starts the transfers of one direction in order.
#[derive(Debug, Default)]
pub(crate) struct TransferQueue {
    /// The start and the size of the last transfer.
    previous: tokio::sync::Mutex<Option<(Instant, u64)>>,
}

impl Pace {
    /// `backlog_share` is the unsaved state as a share of its limit.
    pub fn record_backlog(&self, backlog_share: f64) {
        self.duration_factor.store((1.0 - backlog_share / UNPACED_BACKLOG_SHARE).max(0.0).to_bits(), Relaxed);
    }

    /// Learns the link's rate from `upload`, whose body follows this pace.
    pub async fn measure_upload<T, E>(
        &self,
        byte_count: u64,
        upload: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (started_at, initial_duration) = (Instant::now(), self.get_duration(byte_count));
        let output = upload.await?;
        let (duration, now) = (started_at.elapsed(), Instant::now());
        let paced_duration = initial_duration.max(self.get_duration(byte_count));
        let is_late = duration > paced_duration.mul_f64(LATENESS_FACTOR) + UPLOAD_LATENCY;
        let rate = byte_count as f64 / if is_late { duration - UPLOAD_LATENCY } else { duration }.as_secs_f64();
        let link = &mut *self.link.lock();
        link.rate = match std::mem::replace(&mut link.late_rate, is_late.then_some(rate)) {
            Some(previous_rate) if is_late => Some((rate.max(previous_rate), now + LINK_RATE_LIFETIME)),
            _ => link.rate.map(|(known_rate, valid_until)| (rate.max(known_rate), valid_until)),
        };
        Ok(output)
    }

    pub fn is_limited(&self) -> bool {
        self.duration_factor.load(Relaxed) > 0
    }

    fn get_duration(&self, byte_count: u64) -> Duration {
        let link_rate = self.link.lock().rate.filter(|(_, valid_until)| Instant::now() < *valid_until);
        let rate = link_rate.map_or(f64::MAX, |(rate, _)| rate * LINK_SHARE).min(MIN_BYTES_PER_SECOND);
        Duration::from_secs_f64(byte_count as f64 / rate * f64::from_bits(self.duration_factor.load(Relaxed)))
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

    /// Returns when `byte_count` bytes are due.
    fn advance_schedule(&self, next_due_at: &mut Option<Instant>, byte_count: u64) -> Instant {
        let due_at = self.limit_lateness(*next_due_at);
        *next_due_at = Some(due_at + self.get_duration(byte_count));
        due_at
    }

    /// A timer fires late by up to the time of a frame, which does not lower the rate.
    fn limit_lateness(&self, due_at: Option<Instant>) -> Instant {
        let now = Instant::now();
        due_at.map_or(now, |due_at| due_at.max(now - self.get_duration(2 * FRAME_BYTES as u64)))
    }
}

impl TransferQueue {
    /// Returns once the earlier transfers have had their time at `pace`, which may rise meanwhile.
    pub async fn wait_for_turn(&self, pace: &Pace, byte_count: u64) {
        let mut previous = self.previous.lock().await;
        let get_due_time = || previous.map(|(started_at, byte_count)| started_at + pace.get_duration(byte_count));
        while let Some(due_at) = get_due_time().filter(|due_at| *due_at > Instant::now()) {
            sleep_until(due_at.min(Instant::now() + UPLOAD_LATENCY)).await;
        }
        *previous = Some((pace.limit_lateness(get_due_time()), byte_count));
    }
}

async fn wait_until(due_at: Instant) {
    if due_at > Instant::now() {
        sleep_until(due_at).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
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

    /// Uploads 12 MB over a link of `link_rate`, and returns the next upload's pace in MB/s.
    async fn run_upload(pace: &Pace, link_rate: f64) -> f64 {
        let duration = pace.get_duration(12_000_000).max(Duration::from_secs_f64(12e6 / link_rate)) + UPLOAD_LATENCY;
        pace.measure_upload(12_000_000, tokio::time::sleep(duration).map(Ok::<_, ()>)).await.unwrap();
        (1.0 / pace.get_duration(1_000_000).as_secs_f64()).round()
    }

    #[tokio::test(start_paused = true)]
    async fn two_late_uploads_lower_the_pace_to_half_of_the_link_until_it_is_measured_again() {
        let pace = Pace::default();
        pace.record_backlog(0.0);
        for (link_rate, expected) in [(12e6, 64.0), (1e9, 64.0), (12e6, 64.0), (12e6, 6.0), (12e6, 6.0), (1e9, 6.0)] {
            assert_eq!(run_upload(&pace, link_rate).await, expected);
        }
        tokio::time::sleep(LINK_RATE_LIFETIME).await;
        assert_eq!(run_upload(&pace, 1e9).await, 64.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_ends_the_wait_of_a_transfer_behind_a_large_one() {
        let (pace, queue, started_at) = (Pace::default(), TransferQueue::default(), Instant::now());
        pace.record_backlog(0.0);
        queue.wait_for_turn(&pace, 640_000_000).await;
        tokio::join!(queue.wait_for_turn(&pace, 1), async { pace.record_backlog(0.5) });
        assert_eq!(started_at.elapsed(), UPLOAD_LATENCY);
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
