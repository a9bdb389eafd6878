//! Timed requests to a bucket, on the connections that the log uses.
//!
//! Every object has the name of a start-up probe's, so a node deletes those that an interrupted measurement leaves.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use slotdb_format::store::PutCondition;
use slotdb_format::time::KEY_WRITE_INTERVAL;
use tokio::time::Instant;

use super::probe_paths::get_probe_path;
use super::retry::{Access, retry_transient_errors};
use super::{Bucket, BucketError};

const MAX_CONCURRENT_DELETES: usize = 48;

/// One attempt. A permanent error ends the measurement instead.
#[derive(Clone, Copy, Debug)]
pub struct TimedRequest {
    pub latency: Duration,
    pub outcome: RequestOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestOutcome {
    Succeeded,
    Throttled,
    Failed,
}

impl Bucket {
    /// Starts a create-only PUT every `interval` from `start`, under consecutive names, as a leader does.
    pub async fn time_put_series(
        &self,
        start: Instant,
        interval: Duration,
        put_count: u32,
        byte_count: usize,
    ) -> Result<Vec<TimedRequest>, BucketError> {
        let (first_id, body) = (u128::from(rand::random::<u64>()) << 64, create_body(byte_count));
        let mut tasks = Vec::new();
        for index in 0..put_count {
            tokio::time::sleep_until(start + interval * index).await;
            let (bucket, path, body) = (self.clone(), get_probe_path(first_id + u128::from(index)), body.clone());
            tasks.push(tokio::spawn(async move {
                let put = time_request(bucket.put_object(&path, vec![body], PutCondition::CreateOnly)).await;
                // One attempt stands for the collector's load. Retries would keep a store with a rate limit overloaded.
                tokio::time::sleep(KEY_WRITE_INTERVAL).await;
                (put, bucket.delete_object(&path).await.is_err().then_some(path))
            }));
        }
        let results = futures::future::join_all(tasks).await;
        let (puts, remaining_paths): (Vec<_>, Vec<_>) =
            results.into_iter().map(|result| result.expect("a request does not panic")).unzip();
        self.delete_measured_objects(remaining_paths.into_iter().flatten()).await?;
        puts.into_iter().collect()
    }

    /// Writes and then reads `object_count` objects, `concurrency` at a time. Returns the PUTs and the GETs.
    pub async fn time_transfers(
        &self,
        byte_count: usize,
        object_count: usize,
        concurrency: usize,
    ) -> Result<(Vec<TimedRequest>, Vec<TimedRequest>), BucketError> {
        let body = create_body(byte_count);
        let paths = Vec::from_iter((0..object_count).map(|_| get_probe_path(rand::random())));
        let transfer_object = async |path| {
            let put = time_request(self.put_object(path, vec![body.clone()], PutCondition::CreateOnly)).await?;
            Ok((put, time_request(self.get_object(path)).await?))
        };
        let transfers = stream::iter(&paths).map(transfer_object).buffer_unordered(concurrency).try_collect().await;
        self.delete_measured_objects(paths).await?;
        transfers
    }

    /// Overwrites one object `put_count` times without a pause.
    pub async fn time_overwrites(&self, put_count: usize) -> Result<Vec<TimedRequest>, BucketError> {
        let path = get_probe_path(rand::random());
        let put_object = |_| time_request(self.put_object(&path, vec![create_body(16)], PutCondition::Overwrite));
        let puts = stream::iter(0..put_count).then(put_object).try_collect().await;
        self.delete_measured_objects([path]).await.and(puts)
    }

    async fn delete_measured_objects(&self, paths: impl IntoIterator<Item = Path>) -> Result<(), BucketError> {
        tokio::time::sleep(KEY_WRITE_INTERVAL).await;
        let delete_object = async |path| retry_transient_errors(Access::Write, || self.delete_object(&path)).await;
        stream::iter(paths).map(delete_object).buffer_unordered(MAX_CONCURRENT_DELETES).try_collect().await
    }
}

/// Random bytes, since a store may compress.
fn create_body(byte_count: usize) -> Bytes {
    let mut bytes = vec![0; byte_count];
    rand::fill(&mut bytes[..]);
    bytes.into()
}

async fn time_request<T>(request: impl Future<Output = Result<T, BucketError>>) -> Result<TimedRequest, BucketError> {
    let started_at = Instant::now();
    let outcome = match request.await {
        Ok(_) => RequestOutcome::Succeeded,
        Err(error) if error.is_throttled() => RequestOutcome::Throttled,
        // A store may answer a create-only PUT with a conflict although the name is new.
        Err(error) if error.is_transient() || matches!(error, BucketError::ConditionFailed { .. }) => {
            RequestOutcome::Failed
        }
        Err(error) => return Err(error),
    };
    Ok(TimedRequest { latency: started_at.elapsed(), outcome })
}
