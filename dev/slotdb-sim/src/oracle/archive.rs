//! The check that each published checkpoint's archive holds the committed log of its whole history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use slotdb_checkpoint::{
    ARCHIVE_DIRECTORY, ArchiveReader, ArchiveScan, ArchiveStore, BatchFilter, CheckpointRecord, Span, StorageError,
};
use slotdb_format::ids::Position;

use super::log::CommittedLog;
use super::{CheckResult, fail, require};
use crate::environment::Bucket;

/// The roots of the newest checkpoint. Each has been read from a position on, which took the listed objects.
#[derive(Debug, Default)]
pub(super) struct ArchiveIndex(Vec<(Span, Position, BTreeSet<String>)>);

/// Records the paths that are read.
struct ArchiveCopy {
    objects: BTreeMap<String, Bytes>,
    read_paths: Mutex<BTreeSet<String>>,
}

impl ArchiveIndex {
    /// The position in the name of an archive object.
    pub fn get_position(path: &str) -> Position {
        Position(path[ARCHIVE_DIRECTORY.len() + 1..][..20].parse().expect("the name starts with a position"))
    }

    pub fn check_deletion(&self, path: &str) -> CheckResult {
        require!(self.0.iter().all(|(.., paths)| !paths.contains(path)), Durability, "the needed {path} was deleted");
        Ok(())
    }

    pub fn check_checkpoint(&mut self, record: &CheckpointRecord, bucket: &Bucket, log: &CommittedLog) -> CheckResult {
        let (checked_roots, mut head) = (std::mem::take(&mut self.0), record.get_oldest_head());
        for root in record.history.archive.iter_roots() {
            let after = head.position;
            if let Some(checked) = checked_roots.iter().find(|(span, start, _)| span == root && *start == after) {
                self.0.push(checked.clone());
                head = root.end;
                continue;
            }
            let objects = bucket.list_objects(ARCHIVE_DIRECTORY, None).into_iter();
            let objects =
                objects.filter_map(|object| Some((object.path.clone(), bucket.get_bytes(&object.path)?.clone())));
            let store = Arc::new(ArchiveCopy { objects: objects.collect(), read_paths: Mutex::default() });
            let mut scan = ArchiveScan::new(ArchiveReader::new(store.clone()), [root], after, BatchFilter::default());
            while let Some(result) = scan.read_batch().now_or_never().expect("memory is ready").transpose() {
                let Ok((_, batch)) = &result else { fail!(Durability, "the archive cannot be read: {result:?}") };
                let is_next = batch.header.extends(&head) && log.is_committed(&batch.get_head());
                require!(is_next, Durability, "the archive continues {head:?} with {:?}", batch.header);
                head = batch.get_head();
            }
            self.0.push((root.clone(), after, store.read_paths.lock().clone()));
        }
        require!(head == record.cursor.head, Durability, "the archive ends at {head:?}, before {:?}", record.cursor);
        Ok(())
    }
}

impl ArchiveStore for ArchiveCopy {
    fn read_range(&self, path: String, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, StorageError>> {
        self.read_paths.lock().insert(path.clone());
        let bytes = self.objects.get(&path).map(|bytes| bytes.slice(range.start as usize..range.end as usize));
        ready(bytes.ok_or(StorageError::Missing { path })).boxed()
    }

    fn write_object(&self, path: String, _chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), StorageError>> {
        unreachable!("a scan wrote {path}")
    }
}
