//! The one retry policy, for every request except those of the log protocol.
//!
//! `object_store`'s own retries are disabled. They do not cover a 409 on an overwrite, a conditional
//! PUT that times out, a broken listing, or one key of a bulk delete.

use std::time::Duration;

use futures::TryFutureExt;
use object_store::path::Path;
use object_store::{ObjectStore, PutPayload};
use slotdb_format::retry::get_retry_delay;
use slotdb_format::store::PutCondition;
use slotdb_format::time::KEY_WRITE_INTERVAL;
use tokio::time::Instant;

use super::store_errors::is_put_conflict;
use super::{BucketError, to_put_error, to_put_mode};

/// Counts from the first failure, so that an attempt that stalled for longer is retried too.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
/// The first delays of the schedule are shorter than a request to the store.
const SKIPPED_RETRY_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

/// Calls `attempt` until it succeeds, fails permanently, or has failed for `RETRY_TIMEOUT`.
pub(crate) async fn retry_transient_errors<T, E: Into<BucketError>, F: Future<Output = Result<T, E>>>(
    access: Access,
    attempt: impl Fn() -> F,
) -> Result<T, BucketError> {
    let mut backoff = Backoff::new(access);
    loop {
        let error = match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) => error.into(),
        };
        backoff.wait_for_retry(error).await?;
    }
}

/// Logs each transient error, so that an operator sees why the process has not started.
pub(crate) async fn retry_request<T, F: Future<Output = Result<T, BucketError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, BucketError> {
    let log_error = |error: &BucketError| {
        if error.is_transient() {
            tracing::warn!(%error, "a start-up request to the store failed; retrying");
        }
    };
    retry_transient_errors(Access::Write, || attempt().inspect_err(log_error)).await
}

/// The delays between the attempts of one request. They double, with jitter.
pub(crate) struct Backoff {
    access: Access,
    first_failure_at: Option<Instant>,
    retry_count: u32,
}

impl Backoff {
    pub fn new(access: Access) -> Self {
        Self { access, first_failure_at: None, retry_count: SKIPPED_RETRY_COUNT }
    }

    /// Returns `error` if no further attempt should be made.
    pub async fn wait_for_retry(&mut self, error: BucketError) -> Result<(), BucketError> {
        let first_failure_at = *self.first_failure_at.get_or_insert_with(Instant::now);
        if !error.is_transient() || first_failure_at.elapsed() >= RETRY_TIMEOUT {
            return Err(error);
        }
        tracing::debug!(%error, "retrying a store request");
        let max_delay = get_retry_delay(self.retry_count);
        self.retry_count += 1;
        let is_key_limited = self.access == Access::Write && error.is_key_limited();
        let delay = if is_key_limited { KEY_WRITE_INTERVAL } else { max_delay.mul_f64(rand::random_range(0.5..1.0)) };
        tokio::time::sleep(delay).await;
        Ok(())
    }
}

/// One attempt. A PUT that only conflicted with a concurrent request fails with a transient error,
/// not with [`BucketError::ConditionFailed`].
pub(crate) async fn attempt_put(
    store: &dyn ObjectStore,
    path: &Path,
    payload: PutPayload,
    condition: PutCondition,
) -> Result<(), BucketError> {
    let is_create = condition == PutCondition::CreateOnly;
    let Err(error) = store.put_opts(path, payload, to_put_mode(condition).into()).await else { return Ok(()) };
    Err(if is_put_conflict(store, path, is_create, &error).await { error.into() } else { to_put_error(path, error) })
}
