//! Requests to one zonal bucket.
//!
//! Invariants:
//! - This process sends no PUT of the log before the bucket has refused it a second create of one object and a
//!   damaged upload.
//! - A bucket that does not answer holds at most `MAX_REQUESTS_IN_FLIGHT` sockets.

use std::sync::Arc;

use futures::FutureExt;
use slotdb_format::store::{StoreRequest, StoreResponse};
use tokio::sync::{OnceCell, Semaphore};

use crate::bucket::{Bucket, BucketError};

/// A takeover's scan, a reader's scan and their hedges together.
const MAX_REQUESTS_IN_FLIGHT: usize = 256;

#[derive(Debug)]
pub(super) struct ZonalClient {
    pub bucket: Bucket,
    /// Set by the first probe that ends. It has what the bucket does not enforce, if anything.
    probe_result: OnceCell<Result<(), Arc<BucketError>>>,
    request_permits: Semaphore,
}

impl ZonalClient {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, probe_result: OnceCell::new(), request_permits: Semaphore::new(MAX_REQUESTS_IN_FLIGHT) }
    }

    /// Makes one attempt.
    pub async fn execute(&self, request: StoreRequest) -> StoreResponse {
        let attempt = async {
            let too_many_requests = BucketError::TooManyRequests { request_count: MAX_REQUESTS_IN_FLIGHT };
            let _permit = self.request_permits.try_acquire().map_err(|_| too_many_requests)?;
            if matches!(request, StoreRequest::Put { .. }) {
                self.check_writes().await?;
            }
            self.bucket.try_execute(request).await
        };
        attempt.await.unwrap_or_else(|error| self.bucket.report_failure(&error))
    }

    /// [`Self::check_writes`], and at the same time every other kind of request. Waits at most a request timeout, and
    /// only a permanent error of those others is a failure.
    pub async fn check_requirements(&self) -> Result<(), BucketError> {
        let bucket = self.bucket.clone();
        // A probe that is cancelled leaves its objects behind.
        let probe = tokio::spawn(async move { bucket.probe_for_node().await });
        let probe = tokio::time::timeout(self.bucket.get_request_timeout(), probe);
        match futures::try_join!(self.check_writes(), probe.map(Ok))? {
            ((), Ok(Ok(Err(error)))) if !error.is_transient() => Err(error),
            _ => Ok(()),
        }
    }

    /// Probes the bucket unless a probe has ended. Concurrent callers share one probe, and wait at most a request timeout.
    pub async fn check_writes(&self) -> Result<(), BucketError> {
        let result = match self.probe_result.get() {
            Some(result) => result,
            None => {
                let probe = self.probe_result.get_or_try_init(async || match self.bucket.probe_zonal_writes().await {
                    Err(error) if error.is_unsafe_store() => Ok(Err(Arc::new(error))),
                    result => result.map(Ok),
                });
                let timeout = self.bucket.get_request_timeout();
                let result = tokio::time::timeout(timeout, probe).await;
                result.map_err(|_| BucketError::Timeout { path: "probe".into(), timeout })??
            }
        };
        Ok(result.clone()?)
    }
}
