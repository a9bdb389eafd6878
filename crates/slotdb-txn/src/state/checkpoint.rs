//! Opened checkpoints and sealed layers.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use slotdb_format::block::{BlockSlice, Record};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{Position, WriterId};
use slotdb_format::log::{CommittedBatch, LogCursor, StateKey};
use slotdb_format::time::Timestamp;
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, Layer, LoadError, ScanRequest, SharedBase};

use crate::Catalog;
use crate::writer_record::WriterRecord;

/// An opened checkpoint. `Checkpoint::empty()` is the state at position 0.
#[derive(Clone)]
pub struct Checkpoint {
    pub cursor: LogCursor,
    pub catalog: Arc<Catalog>,
    pub reader: SharedBase,
    /// When compaction or garbage collection needs another checkpoint. If the log has no entry from
    /// that time on, the leader appends an empty one.
    pub next_due_at: Option<Timestamp>,
}

impl Checkpoint {
    pub fn empty() -> Self {
        Self { cursor: LogCursor::default(), catalog: Arc::default(), reader: Arc::new(EmptyBase), next_due_at: None }
    }

    /// An empty database that has the latest cluster version without the entry of its raise. It is for tests.
    #[doc(hidden)]
    pub fn empty_at_latest_version() -> Self {
        let mut catalog = Catalog::default();
        catalog.apply_effect(&ClusterVersion::LATEST.to_effect());
        Self { catalog: catalog.into(), ..Self::empty() }
    }

    pub(crate) fn get_position(&self) -> Position {
        self.cursor.head.position
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.get_position() == Position(0)
    }
}

/// The immutable changes of the positions after `get_start_position()` up to `get_cursor().head.position`.
pub struct SealedLayer {
    pub(crate) layer: Arc<Layer>,
    pub(crate) cursor: LogCursor,
    pub(crate) catalog: Arc<Catalog>,
    /// Possibly incomplete records of the writers with an entry in this layer.
    pub(crate) writers: Vec<(WriterId, Position, Arc<WriterRecord>)>,
    /// They share their buffers with `layer`.
    pub(crate) batches: Vec<CommittedBatch>,
    /// The rest of their memory.
    pub(crate) batch_index_bytes: usize,
}

impl SealedLayer {
    pub fn get_start_position(&self) -> Position {
        self.layer.start_position
    }

    pub fn get_cursor(&self) -> LogCursor {
        self.cursor
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.layer.get_memory_bytes() + self.batch_index_bytes
    }

    /// Size of the values that the layer holds by reference.
    pub fn get_referenced_bytes(&self) -> usize {
        self.layer.get_referenced_bytes()
    }

    /// Those that [`crate::State::apply_committed`] has applied.
    pub fn get_batches(&self) -> &[CommittedBatch] {
        &self.batches
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.clone()
    }
}

struct EmptyBase;

impl BaseReader for EmptyBase {
    fn get_cached(&self, _key: &StateKey) -> Option<Option<Record>> {
        Some(None)
    }

    fn get_with_priority<'a>(
        &'a self,
        _key: &'a StateKey,
        _priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        ready(Ok(None)).boxed()
    }

    fn get_run_count(&self) -> usize {
        0
    }

    fn read_block<'a>(
        &'a self,
        _run_index: usize,
        _request: &'a ScanRequest,
        _is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        ready(Ok(None)).boxed()
    }
}
