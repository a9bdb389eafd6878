//! Sends a GET again while its response is late.
//!
//! Only the wait for the response's headers is hedged. The other attempts are then cancelled, so a body is
//! downloaded once, however slow the link is. A range whose body stalls continues in a new request.
//!
//! The caller has waited for the rate limiter before the first request, and each further one waits here. No such
//! wait counts towards a hedge delay.

use std::future::Future;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use parking_lot::Mutex;
use slotdb_format::latency::LatencyEstimator;
use tokio::time::Instant;

use crate::bucket::rate_limits::RateLimiter;
use crate::bucket::{is_range_past_end, join_chunks};

const EARLY_ATTEMPT_COUNT: u32 = 3;
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// The time to the headers of one bucket's recent GETs.
#[derive(Debug, Default)]
pub(crate) struct GetHedger(Mutex<LatencyEstimator>);

impl GetHedger {
    pub fn get_delay(&self) -> Duration {
        self.0.lock().get_hedge_delay().min(MAX_HEDGE_DELAY)
    }

    /// Reads `range` of an object that never changes. The result is shorter if the object ends within it.
    pub async fn get_range(
        &self,
        store: &dyn ObjectStore,
        limiter: &RateLimiter,
        path: &Path,
        mut range: Range<u64>,
    ) -> object_store::Result<Bytes> {
        let (mut chunks, mut stall_timeout) = (Vec::new(), MAX_HEDGE_DELAY);
        while !range.is_empty() {
            let start_attempt = || store.get_opts(path, GetOptions::new().with_range(Some(range.clone())));
            let response = match self.run_hedged(limiter, start_attempt).await {
                // The caller reports a truncated object as damaged, and no retry repairs that.
                Err(error) if is_range_past_end(&error) => break,
                result => result?,
            };
            range.end = response.range.end;
            let mut body = response.into_stream();
            while let Ok(chunk) = tokio::time::timeout(stall_timeout, body.next()).await {
                let Some(chunk) = chunk.transpose()? else { return Ok(join_chunks(chunks)) };
                range.start += chunk.len() as u64;
                chunks.push(chunk);
            }
            // In the end the transport's own timeout is the shorter one, and fails the request.
            stall_timeout *= 2;
            limiter.acquire_permit().await;
        }
        Ok(join_chunks(chunks))
    }

    /// Returns the first result of one or more attempts.
    pub async fn run_hedged<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        limiter: &RateLimiter,
        start_attempt: impl Fn() -> F,
    ) -> F::Output {
        let (started_at, delay) = (Instant::now(), self.get_delay());
        let result = race_attempts(delay, limiter, start_attempt).await;
        if result.is_ok() {
            // If a later attempt won, this is a lower bound of the first one's latency.
            self.0.lock().record_sample(started_at.elapsed());
        }
        result
    }
}

/// The second attempt starts after `delay`, and each further one after three times the delay before it.
/// No delay exceeds `MAX_HEDGE_DELAY`.
///
/// After an outage, an attempt that started during it can stay in TCP's retransmission backoff for
/// as long again, so new attempts continue until one ends. Each has the store's own timeout.
async fn race_attempts<F: Future>(delay: Duration, limiter: &RateLimiter, start_attempt: impl Fn() -> F) -> F::Output {
    let wait_for_hedge = |delay: Duration| async move {
        tokio::time::sleep(delay.min(MAX_HEDGE_DELAY)).await;
        limiter.acquire_permit().await;
    };
    // The first attempts are kept, since on a slow store they are the ones that finish.
    let mut early_attempts = FuturesUnordered::new();
    for attempt_index in 0..EARLY_ATTEMPT_COUNT {
        early_attempts.push(start_attempt());
        tokio::select! {
            biased;
            Some(result) = early_attempts.next() => return result,
            () = wait_for_hedge(delay * 3u32.pow(attempt_index)) => {}
        }
    }
    loop {
        tokio::select! {
            Some(result) = early_attempts.next() => return result,
            result = start_attempt() => return result,
            () = wait_for_hedge(MAX_HEDGE_DELAY) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Returns the number of attempts and the elapsed milliseconds. Attempt `i` takes `latencies_ms[i]`.
    async fn run_request(hedger: &GetHedger, latencies_ms: [u64; 3]) -> (usize, u128) {
        let (attempt_count, started_at) = (Cell::new(0), Instant::now());
        let start_attempt = || async {
            tokio::time::sleep(Duration::from_millis(latencies_ms[attempt_count.replace(attempt_count.get() + 1)]))
                .await;
            Ok::<(), ()>(())
        };
        hedger.run_hedged(&RateLimiter::with_fixed_rate(f64::MAX), start_attempt).await.unwrap();
        (attempt_count.get(), started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn only_outliers_are_hedged_on_a_fast_store_and_on_a_slow_one() {
        let hedger = GetHedger::default();
        for latency_ms in [20, 400] {
            for _ in 0..32 {
                run_request(&hedger, [latency_ms; 3]).await;
            }
            assert_eq!(run_request(&hedger, [latency_ms; 3]).await, (1, latency_ms.into()));
            assert_eq!(run_request(&hedger, [5000, latency_ms, 0]).await, (2, (latency_ms * 3).into()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_of_concurrent_requests_keep_to_the_rate_limit() {
        let (limiter, attempt_count) = (RateLimiter::with_fixed_rate(100.0), Cell::new(0));
        let start_attempt = || {
            attempt_count.update(|count| count + 1);
            std::future::pending::<()>()
        };
        let requests = (0..200).map(|_| async {
            limiter.acquire_permit().await;
            race_attempts(Duration::from_millis(20), &limiter, start_attempt).await
        });
        tokio::time::timeout(Duration::from_secs(10), futures::future::join_all(requests)).await.unwrap_err();
        assert!((990..=1001).contains(&attempt_count.get()), "attempt_count is {}", attempt_count.get());
    }

    #[tokio::test(start_paused = true)]
    async fn request_ends_soon_after_an_outage_whose_attempts_never_do() {
        let outage_end = Instant::now() + Duration::from_secs(10);
        let start_attempt = || async {
            if Instant::now() < outage_end {
                std::future::pending::<()>().await;
            }
        };
        let limiter = RateLimiter::with_fixed_rate(f64::MAX);
        let attempts = race_attempts(Duration::from_millis(150), &limiter, start_attempt);
        let result = tokio::time::timeout_at(outage_end + MAX_HEDGE_DELAY, attempts);
        result.await.expect("an attempt starts within MAX_HEDGE_DELAY of the outage's end");
    }
}
