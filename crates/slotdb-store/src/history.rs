//! Reads of history on the real store and clock.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::ObjectStore;
use slotdb_checkpoint::{ArchiveStore, CheckpointBucket, StorageError, read_newest};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::time::Instant;
use slotdb_history::{HistoryBucket, UncopiedBatches};
use slotdb_lsm::table::ReadPriority;
use slotdb_txn::State;

use crate::bucket::rate_limits::RequestClass;
use crate::object_client::to_storage_error;
use crate::tables::read_budgeted_range;
use crate::{ObjectClient, StorageConfig, create_table_cache};

pub type HistoryScanner = slotdb_history::HistoryScanner<ObjectClient>;
pub type LogScanner = slotdb_history::LogScanner<ObjectClient>;

/// The committed state at the end of the log, from the bucket alone.
pub async fn recover_state(store: Arc<dyn ObjectStore>) -> Result<State, StorageError> {
    let client = ObjectClient::new(store);
    let record = read_newest(&client).await?.record;
    let reader = record.open_reader(&create_table_cache(client.clone(), &StorageConfig::default()))?;
    let mut state = State::new(record.to_checkpoint(reader));
    let mut scanner = HistoryScanner::new(client, Arc::new(record.clone()), record.cursor.head, UncopiedBatches::Await);
    while let Some(batch) = scanner.read_batch().await? {
        state.apply_committed(batch);
    }
    Ok(state)
}

impl ArchiveStore for ObjectClient {
    fn read_range(&self, path: String, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, StorageError>> {
        let client = self.clone();
        let request =
            self.spawn_request(async move { client.get_object_range(&path, range, RequestClass::Foreground).await });
        request.map(|result| result.map_err(to_storage_error)?).boxed()
    }

    fn read_prioritized_range(
        &self,
        path: String,
        range: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, StorageError>> {
        let client = self.clone();
        let request = self.spawn_request(async move { read_budgeted_range(&client, &path, range, priority).await });
        request.map(|result| result.map_err(to_storage_error)?).boxed()
    }

    fn write_object(&self, path: String, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), StorageError>> {
        self.start_upload(path, chunks).boxed()
    }
}

impl HistoryBucket for ObjectClient {
    fn start_get(&self, path: String) -> BoxFuture<'static, Result<Option<StoredObject>, StorageError>> {
        let client = self.clone();
        let read = {
            let client = self.clone();
            async move {
                let _permit = client.scan_permits.acquire().await;
                client.get_object(&path).await
            }
        };
        // A task releases the permit even if the scan is not polled.
        async move { client.run_request(read).await }.boxed()
    }

    fn start_zonal_get(&self, name: ObjectName) -> BoxFuture<'static, StoreResponse> {
        let client = self.clone();
        async move { client.execute_zonal_request(StoreRequest::Get(name)).await }.boxed()
    }

    fn read_clock(&self) -> Instant {
        static ORIGIN: LazyLock<tokio::time::Instant> = LazyLock::new(|| std::time::Instant::now().into());
        Instant(0) + ORIGIN.elapsed()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }
}
