//! What the checkpoint protocol needs from an object store.
#![allow(async_fn_in_trait, reason = "callers name concrete types, and the simulation's futures are not Send")]

use std::ops::Range;

use bytes::Bytes;
use futures::Stream;
use futures::future::BoxFuture;
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::Position;
use slotdb_format::segment::SegmentError;
use slotdb_format::store::{PutCondition, StoredObject};
use slotdb_log::LogError;
use slotdb_lsm::LoadError;
use slotdb_lsm::table::{ReadPriority, TableError};

/// Paths are relative to the database's prefix. A failed write may still be applied later.
pub trait CheckpointBucket {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError>;

    /// `Ok` means that the object is durable. A rejection is [`StorageError::ConditionFailed`], whatever `condition` is.
    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError>;

    /// The objects in `directory` whose paths sort after `start_after`, in any order.
    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>>;

    /// Absent objects are not an error.
    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError>;
}

/// The same bucket, for work on other threads. A future may stay unpolled for any time, and dropping it cancels it.
pub trait ArchiveStore: Send + Sync {
    /// The result is shorter than `range` if the object ends within it. An absent object is [`StorageError::Missing`].
    fn read_range(&self, path: String, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, StorageError>>;

    /// As [`Self::read_range`]. A store that has priorities applies `priority`.
    fn read_prioritized_range(
        &self,
        path: String,
        range: Range<u64>,
        _priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, StorageError>> {
        self.read_range(path, range)
    }

    /// The object is the concatenation of `chunks`. A path is never written with other contents.
    fn write_object(&self, path: String, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), StorageError>>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedObject {
    pub path: String,
    pub byte_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// A retry may succeed.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    #[error(
        "the requested history is no longer retained, or is from before a restore; the oldest readable position is {oldest_position}"
    )]
    NotRetained { oldest_position: Position },
    /// It proves neither that the object exists, nor that an earlier attempt of the same write did not land.
    #[error("the store rejected the write of object {path} because a precondition failed")]
    ConditionFailed { path: String },
    #[error("object {path} is missing")]
    Missing { path: String },
    #[error("object {path} cannot be read: {source}")]
    Damaged { path: String, source: DecodeError },
    #[error("a backup or restore into this prefix has not finished; if it has stopped, run it again into a new prefix")]
    IncompleteCopy,
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error("the storage engine failed: {0}")]
    Engine(String),
    #[error("{0}")]
    InvalidArgument(String),
}

impl From<SegmentError> for StorageError {
    fn from(error: SegmentError) -> Self {
        match error {
            SegmentError::Unavailable(message) => Self::Unavailable(message),
            SegmentError::Missing(name) => Self::Missing { path: name.to_string() },
            SegmentError::Damaged(name, source) => Self::Damaged { path: name.to_string(), source },
        }
    }
}

impl From<TableError> for StorageError {
    fn from(error: TableError) -> Self {
        match error {
            TableError::Unavailable(message) => Self::Unavailable(message),
            TableError::Missing(name) => Self::Missing { path: name.to_string() },
            TableError::Damaged(name, source) => Self::Damaged { path: name.to_string(), source },
        }
    }
}
