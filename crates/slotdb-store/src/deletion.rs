//! Deletes objects at an even rate.
//!
//! Stores count each key of a bulk delete as a write, against the same limit as the log's slots. A deletion is
//! therefore spread over `DELETION_DURATION`. The next one finds the garbage of that time, so deletes settle at the
//! rate at which garbage arises. A collection has a deletion for each directory, and they slow down together while the
//! store refuses them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore};
use parking_lot::Mutex;
use slotdb_format::retry::RateSteps;

use crate::BucketError;
use crate::bucket::rate_limits::{RateLimiter, UNLIMITED_RATE};
use crate::bucket::retry::{Access, Backoff};

pub(crate) const DELETION_DURATION: Duration = Duration::from_secs(20);
/// A store admits a request's keys at once, and refuses slots until it has made up for them.
const PATHS_PER_REQUEST: usize = 25;
/// Requests per second of a short deletion: a quarter of the lowest limit of a provider.
const SHORT_DELETION_RATE: f64 = 10.0;
/// Deletes yield down to half of that limit. Each slot and segment is deleted too, so with less the garbage would grow.
const THROTTLED_RATE: f64 = 20.0;
/// One refusal halves the rate at which a busy log is deleted, and it then doubles in 5 s.
const RATE_STEPS: RateSteps = RateSteps { increase: 0.14, decrease: 20.0 };
const MAX_CONCURRENT_REQUESTS: usize = 64;

/// Shared by the deletions of one bucket.
#[derive(Debug)]
pub(crate) struct DeletionLimiter {
    limiter: RateLimiter,
    /// The sum of the rates that the running deletions would have without refusals.
    demanded_rate: Mutex<f64>,
}

struct Deletion<'a> {
    shared: &'a DeletionLimiter,
    rate: f64,
    limiter: RateLimiter,
}

impl Default for DeletionLimiter {
    fn default() -> Self {
        Self { limiter: RateLimiter::new(THROTTLED_RATE..=UNLIMITED_RATE, RATE_STEPS), demanded_rate: Mutex::default() }
    }
}

impl DeletionLimiter {
    /// Call it for other writes too: the store refuses those that follow a bulk delete, and seldom the next delete.
    pub fn record_refusal(&self) {
        self.limiter.lower_rate(*self.demanded_rate.lock());
        self.limiter.record_response(true);
    }
}

impl<'a> Deletion<'a> {
    fn start(shared: &'a DeletionLimiter, rate: f64) -> Self {
        *shared.demanded_rate.lock() += rate;
        Self { shared, rate, limiter: RateLimiter::with_fixed_rate(rate) }
    }

    async fn acquire_permit(&self) {
        self.limiter.acquire_permit().await;
        self.shared.limiter.acquire_permit().await;
    }

    fn record_response(&self, is_refused: bool) {
        if is_refused { self.shared.record_refusal() } else { self.shared.limiter.record_response(false) }
    }
}

impl Drop for Deletion<'_> {
    fn drop(&mut self) {
        *self.shared.demanded_rate.lock() -= self.rate;
    }
}

/// Takes at most `duration` unless the store refuses requests.
/// Continues after a failure, since one object that cannot be deleted must not keep the others.
pub(crate) async fn delete_paths(
    store: Arc<dyn ObjectStore>,
    limiter: Arc<DeletionLimiter>,
    paths: Vec<Path>,
    duration: Duration,
) -> Result<(), BucketError> {
    let batches = create_batches(paths);
    let deletion = Deletion::start(&limiter, (batches.len() as f64 / duration.as_secs_f64()).max(SHORT_DELETION_RATE));
    let results = stream::iter(batches).map(|batch| delete_batch(&*store, batch, &deletion));
    results.buffer_unordered(MAX_CONCURRENT_REQUESTS).fold(Ok(()), async |result, next| result.and(next)).await
}

/// MinIO cannot answer a request that names a key twice.
fn create_batches(mut paths: Vec<Path>) -> Vec<Vec<Path>> {
    let mut seen_paths = HashSet::new();
    paths.retain(|path| seen_paths.insert(path.clone()));
    Vec::from_iter(paths.chunks(PATHS_PER_REQUEST).map(<[Path]>::to_vec))
}

async fn delete_batch(
    store: &dyn ObjectStore,
    mut paths: Vec<Path>,
    deletion: &Deletion<'_>,
) -> Result<(), BucketError> {
    let mut backoff = Backoff::new(Access::Write);
    let mut is_first_attempt = true;
    loop {
        deletion.acquire_permit().await;
        let mut results = store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
        let (mut deleted_paths, mut first_error) = (HashSet::new(), None);
        while let Some(result) = results.next().await {
            match result {
                Ok(path) => deleted_paths.extend([path]),
                Err(Error::NotFound { .. }) => {}
                Err(error) => first_error = first_error.or(Some(BucketError::from(error))),
            }
        }
        // An error that is no throttling counts once, since the object may be locked.
        deletion.record_response(first_error.as_ref().is_some_and(|error| is_first_attempt || error.is_throttled()));
        is_first_attempt = false;
        let Some(error) = first_error else { return Ok(()) };
        paths.retain(|path| !deleted_paths.contains(path));
        backoff.wait_for_retry(error).await?;
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::{ObjectStoreExt, PutPayload};

    use super::*;

    #[test]
    fn request_names_each_path_once() {
        assert_eq!(create_batches(["b", "a", "b"].map(Path::from).to_vec()), [["b", "a"].map(Path::from)]);
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_slow_all_deletions_of_a_bucket_to_one_rate() {
        let (store, limiter) = (Arc::new(InMemory::new()), Arc::<DeletionLimiter>::default());
        for directory in ["log", "segments"] {
            let paths = Vec::from_iter((0..20_000).map(|index| Path::from(format!("{directory}/{index}"))));
            for path in &paths {
                store.put(path, PutPayload::default()).await.unwrap();
            }
            tokio::spawn(delete_paths(store.clone(), limiter.clone(), paths, DELETION_DURATION));
        }
        let count_deletes_in_one_second = async || {
            let initial_count = store.list(None).count().await;
            tokio::time::sleep(Duration::from_secs(1)).await;
            initial_count - store.list(None).count().await
        };
        assert!(count_deletes_in_one_second().await > 1900);
        (0..4).for_each(|_| limiter.record_refusal());
        let delete_count = count_deletes_in_one_second().await;
        assert!((500..700).contains(&delete_count), "delete_count is {delete_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn large_deletion_is_spread_evenly_and_a_small_one_ends_early() {
        for (path_count, expected_per_second) in [(20_000, 1000), (500, 250)] {
            let store = Arc::new(InMemory::new());
            let paths = Vec::from_iter((0..path_count).map(|index| Path::from(index.to_string())));
            for path in &paths {
                store.put(path, PutPayload::default()).await.unwrap();
            }
            let deletion = tokio::spawn(delete_paths(store.clone(), Arc::default(), paths, DELETION_DURATION));
            tokio::time::sleep(Duration::from_millis(990)).await;
            for expected in (0..path_count).step_by(expected_per_second).rev() {
                assert_eq!(store.list(None).count().await, expected);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            deletion.await.unwrap().unwrap();
        }
    }
}
