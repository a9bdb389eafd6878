//! Tables in the bucket.

use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use slotdb_checkpoint::StorageError;
use slotdb_format::codec::DecodeError;
use slotdb_lsm::table::{ReadPriority, TableError, TableName, TableStore};

use crate::ObjectClient;
use crate::bucket::rate_limits::RequestClass;

/// A longer read is made in parts, so that it fits a budget and a hedged request repeats little.
pub const MAX_REQUEST_BYTES: u64 = 4 << 20;
const MAX_CONCURRENT_PARTS: usize = 8;

impl TableStore for ObjectClient {
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>> {
        let client = self.clone();
        start_request(self, async move {
            let bytes = read_available_bytes(&client, name, range.clone(), priority).await?;
            select_bytes(name, &bytes, 0..range.end - range.start)
        })
    }

    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>> {
        self.start_upload(name.to_string(), chunks).map_err(move |error| to_table_error(name, error)).boxed()
    }
}

/// Runs `request` on the runtime of `client` until it ends or the result is dropped.
pub fn start_request<T: Send + 'static>(
    client: &ObjectClient,
    request: impl Future<Output = Result<T, TableError>> + Send + 'static,
) -> BoxFuture<'static, Result<T, TableError>> {
    client
        .spawn_request(request)
        .map(|result| result.map_err(|error| TableError::Unavailable(error.to_string()))?)
        .boxed()
}

/// The result is shorter than `range` if the object ends within it. Must run within [`start_request`].
pub async fn read_available_bytes(
    client: &ObjectClient,
    name: TableName,
    range: Range<u64>,
    priority: ReadPriority,
) -> Result<Bytes, TableError> {
    read_budgeted_range(client, &name.to_string(), range, priority).await.map_err(|error| to_table_error(name, error))
}

/// As [`read_available_bytes`], for any object.
pub async fn read_budgeted_range(
    client: &ObjectClient,
    path: &str,
    range: Range<u64>,
    priority: ReadPriority,
) -> Result<Bytes, StorageError> {
    let byte_count = range.end - range.start;
    let budget = client.get_read_budgets().get_budget(priority, byte_count);
    let class = match priority {
        ReadPriority::SmallWrite => RequestClass::Urgent,
        ReadPriority::Interactive | ReadPriority::Bulk => RequestClass::Foreground,
        // Only a node has transfer windows.
        ReadPriority::Warming | ReadPriority::Background if client.transfer_windows.is_some() => {
            RequestClass::Maintenance
        }
        ReadPriority::Warming | ReadPriority::Background => RequestClass::Background,
    };
    let read_part = |start: u64| async move {
        let end = range.end.min(start + MAX_REQUEST_BYTES);
        let started_at = Instant::now();
        let windows = client.transfer_windows.as_ref().filter(|_| priority == ReadPriority::Background);
        if let Some(windows) = windows {
            windows.download.queue.wait_for_turn(&client.pace, end - start).await;
        }
        let _permit = budget.reserve_bytes(end - start).await;
        let get = client.get_object_range(path, start..end, class);
        let result = match windows {
            Some(windows) => windows.download.run_transfer(end - start, get).await,
            None => get.await,
        };
        if priority < ReadPriority::Warming {
            client.counters.count_cache_miss(started_at.elapsed());
        }
        result
    };
    if byte_count <= MAX_REQUEST_BYTES {
        return read_part(range.start).await;
    }
    let starts = (range.start..range.end).step_by(MAX_REQUEST_BYTES as usize);
    let mut parts = stream::iter(starts).map(read_part).buffered(MAX_CONCURRENT_PARTS);
    let mut buffer = Vec::with_capacity(byte_count as usize);
    while let Some(part) = parts.try_next().await? {
        buffer.extend_from_slice(&part);
    }
    Ok(buffer.into())
}

/// Fails if `bytes`, which were read from table `name`, end before `range` does.
pub fn select_bytes(name: TableName, bytes: &Bytes, range: Range<u64>) -> Result<Bytes, TableError> {
    match range.end <= bytes.len() as u64 {
        true => Ok(bytes.slice(range.start as usize..range.end as usize)),
        false => Err(TableError::Damaged(name, DecodeError::Truncated)),
    }
}

fn to_table_error(name: TableName, error: StorageError) -> TableError {
    match error {
        StorageError::Missing { .. } => TableError::Missing(name),
        StorageError::Damaged { source, .. } => TableError::Damaged(name, source),
        StorageError::Unavailable(message) => TableError::Unavailable(message),
        error => TableError::Unavailable(error.to_string()),
    }
}
