//! What reads of history need from their driver.

use std::time::Duration;

use futures::future::BoxFuture;
use slotdb_checkpoint::{ArchiveStore, CheckpointBucket, StorageError};
use slotdb_format::store::{ObjectName, StoreResponse, StoredObject};
use slotdb_format::time::Instant;
use slotdb_lsm::table::TableStore;

/// A bucket, and the clock that times its requests.
pub trait HistoryBucket: CheckpointBucket + ArchiveStore + TableStore + Clone + 'static {
    /// [`CheckpointBucket::get_object`] as a future that can outlive the read that started it.
    fn start_get(&self, path: String) -> BoxFuture<'static, Result<Option<StoredObject>, StorageError>>;

    /// One attempt to read an [`ObjectName::Zonal`]. A bucket that cannot be found or reached gives `Failed`.
    fn start_zonal_get(&self, name: ObjectName) -> BoxFuture<'static, StoreResponse>;

    fn read_clock(&self) -> Instant;

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()>;
}
