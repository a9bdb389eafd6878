//! The object store as tables use it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use slotdb_format::codec::DecodeError;

use super::TableName;
use crate::base::{LoadError, ReadPriority};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    /// A retry may succeed.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    #[error("object {0} is missing")]
    Missing(TableName),
    #[error("object {0} cannot be read: {1}")]
    Damaged(TableName, DecodeError),
}

/// An implementation may start a request before its future is polled, and cancels it when the future is dropped.
/// A future may stay unpolled for any time, so it must hold no permit or lock that another request waits for.
pub trait TableStore: Send + Sync {
    /// Returns exactly the bytes of `range`, which is not empty.
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>>;

    /// The object is the concatenation of `chunks`. A name is never written with other contents.
    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>>;

    /// `range` from a copy that the store keeps, as on a disk. It sends no request.
    fn read_copy(&self, _name: TableName, _range: Range<u64>) -> BoxFuture<'static, Option<Bytes>> {
        ready(None).boxed()
    }

    /// Whether a copy of `range` would displace none of [`Self::keep_copy`].
    fn has_room_for_copy(&self, _name: TableName, _range: Range<u64>) -> bool {
        true
    }

    /// Starts to copy a whole table. Reads of other tables do not displace the copy until [`Self::release_copy`].
    fn keep_copy(&self, _name: TableName, _chunks: Vec<Bytes>) {}

    fn release_copy(&self, _name: TableName) {}

    /// Reports that `range` failed its checksum. A store that keeps a copy of it must not return that copy again.
    fn discard_range(&self, _name: TableName, _range: Range<u64>) {}

    /// Destroys every copy that the store keeps, unless it has done so for this `generation` last. It may block.
    fn erase_copies(&self, _generation: u64) -> std::io::Result<()> {
        Ok(())
    }
}

/// Tables in memory.
#[derive(Default)]
pub struct MemoryTableStore {
    pub objects: Mutex<BTreeMap<TableName, Bytes>>,
}

impl TableStore for MemoryTableStore {
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        _priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>> {
        let result = match self.objects.lock().get(&name) {
            Some(object) if range.end <= object.len() as u64 => {
                Ok(object.slice(range.start as usize..range.end as usize))
            }
            Some(_) => Err(TableError::Damaged(name, DecodeError::Truncated)),
            None => Err(TableError::Missing(name)),
        };
        ready(result).boxed()
    }

    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>> {
        self.objects.lock().insert(name, chunks.concat().into());
        ready(Ok(())).boxed()
    }
}

impl From<TableError> for LoadError {
    fn from(error: TableError) -> Self {
        Self(error.to_string())
    }
}
