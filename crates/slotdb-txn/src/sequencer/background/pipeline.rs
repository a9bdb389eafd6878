//! Prepares background work on other threads, ahead of the steps that append it.
//!
//! A job reads a committed snapshot and returns chunks, each the work of one step. Entries are
//! sequenced meanwhile, so a step first asks [`LaterWrites`] which of a chunk's keys they wrote.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use slotdb_format::block::Record;
use slotdb_format::ids::Position;
use slotdb_format::log::{LoggedValue, StateKey};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_lsm::{KeyHash, Layer, LoadError};

use crate::sequencer::overlay::Overlay;
use crate::{LoadRequest, Snapshot, StateView};

/// A chunk ends at this many effects or bytes of keys, which take the sequencer's thread under a millisecond.
const MAX_CHUNK_EFFECTS: usize = 1024;
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// A job ends at this many chunks, or once it has read this many bytes. Each job starts with a seek in every run.
const MAX_JOB_CHUNKS: usize = 64;
const MAX_JOB_READ_BYTES: usize = 64 << 20;
/// Log time from the start of a job that fails to the start of the next.
const RETRY_DELAY_MS: u64 = 100;

/// At most one job in flight, and the chunks of at most two.
pub(super) struct Pipeline<Chunk> {
    job: Option<Job<Chunk>>,
    /// Each with the position of its job's snapshot.
    chunks: VecDeque<(Position, Chunk)>,
    retry_at: Timestamp,
}

struct Job<Chunk> {
    position: Position,
    started_at: Timestamp,
    result: oneshot::Receiver<Vec<Chunk>>,
}

/// Counts the work of one job, and of the chunk that it is preparing.
pub(super) struct JobBudget {
    max_chunk_effects: usize,
    chunk_effect_count: usize,
    chunk_bytes: usize,
    chunk_count: usize,
    read_bytes: usize,
}

/// The memory layers with the positions after the oldest snapshot in use. A job may outlast several checkpoints.
#[derive(Default)]
pub(super) struct RetainedLayers {
    /// Consecutive, oldest first.
    layers: VecDeque<Arc<Layer>>,
    /// The last position that `layers` are known to hold.
    position: Position,
}

/// The committed and uncommitted writes after `position`.
pub(super) struct LaterWrites<'a> {
    pub overlay: &'a Overlay,
    pub retained: &'a RetainedLayers,
    pub position: Position,
}

impl<Chunk: Send + 'static> Pipeline<Chunk> {
    pub fn has_capacity(&self, time: Timestamp) -> bool {
        self.job.is_none() && self.chunks.len() <= MAX_JOB_CHUNKS && time >= self.retry_at
    }

    /// `prepare_chunks` reads the snapshot at `position`, and returns at least one chunk.
    pub fn start_job(
        &mut self,
        position: Position,
        time: Timestamp,
        prepare_chunks: impl Future<Output = Result<Vec<Chunk>, LoadError>> + Send + 'static,
    ) -> LoadRequest {
        let (sender, result) = oneshot::channel();
        self.job = Some(Job { position, started_at: time, result });
        // The receiver is gone if the work has been cancelled.
        LoadRequest::from_task(async move { prepare_chunks.await.map(|chunks| drop(sender.send(chunks))) })
    }

    /// If the job has just succeeded, queues its chunks and returns the position of its snapshot and its last chunk.
    pub fn receive_chunks(&mut self) -> Option<&(Position, Chunk)> {
        let result = self.job.as_mut()?.result.try_recv().transpose()?;
        let Job { position, started_at, .. } = self.job.take()?;
        match result {
            Ok(chunks) => {
                self.chunks.extend(chunks.into_iter().map(|chunk| (position, chunk)));
                self.chunks.back()
            }
            Err(oneshot::Canceled) => {
                self.retry_at = Timestamp(started_at.0 + RETRY_DELAY_MS);
                None
            }
        }
    }

    pub fn take_chunk(&mut self) -> Option<(Position, Chunk)> {
        self.chunks.pop_front()
    }

    pub fn has_chunk(&self) -> bool {
        !self.chunks.is_empty()
    }

    /// The position of the oldest snapshot in use.
    pub fn get_oldest_position(&self) -> Option<Position> {
        self.chunks.front().map(|(position, _)| *position).or(self.job.as_ref().map(|job| job.position))
    }
}

impl<Chunk> Default for Pipeline<Chunk> {
    fn default() -> Self {
        Self { job: None, chunks: VecDeque::new(), retry_at: Timestamp(0) }
    }
}

impl JobBudget {
    pub fn new(snapshot: &Snapshot) -> Self {
        let max_chunk_effects = snapshot.stack.checkpoint.reader.get_load_page_limit().min(MAX_CHUNK_EFFECTS);
        Self { max_chunk_effects, chunk_effect_count: 0, chunk_bytes: 0, chunk_count: 0, read_bytes: 0 }
    }

    /// Adds `effect_count` effects whose keys have about `key_bytes` in all.
    pub fn add_effects(&mut self, effect_count: usize, key_bytes: usize) {
        self.chunk_effect_count += effect_count;
        self.chunk_bytes += key_bytes;
    }

    pub fn add_read_bytes(&mut self, read_bytes: usize) {
        self.read_bytes += read_bytes;
    }

    pub fn is_chunk_full(&self) -> bool {
        self.chunk_effect_count >= self.max_chunk_effects || self.chunk_bytes >= MAX_CHUNK_BYTES || self.is_job_full()
    }

    pub fn finish_chunk(&mut self) {
        (self.chunk_effect_count, self.chunk_bytes, self.chunk_count) = (0, 0, self.chunk_count + 1);
    }

    pub fn is_job_full(&self) -> bool {
        self.chunk_count >= MAX_JOB_CHUNKS || self.read_bytes >= MAX_JOB_READ_BYTES
    }
}

impl RetainedLayers {
    /// Whether `state` has every position that has been committed since the last call of [`Self::advance`].
    pub fn can_advance(&self, state: &StateView) -> bool {
        state.get_history_start() <= self.position
    }

    /// Retains the layers of `state`, and those retained before, with a position after `oldest_position`.
    pub fn advance(&mut self, state: &StateView, oldest_position: Position) {
        let sealed_layers = state.retired_layers.iter().chain(&state.sealed_layers).map(|sealed| &sealed.layer);
        for layer in sealed_layers.chain([state.get_unsealed_layer()]) {
            if self.layers.back().is_none_or(|newest| newest.start_position < layer.start_position) {
                self.layers.push_back(layer.clone());
            }
        }
        while self.layers.get(1).is_some_and(|next| next.start_position <= oldest_position) {
            self.layers.pop_front();
        }
        self.position = state.get_position();
    }
}

impl LaterWrites<'_> {
    /// The newest record of `key` if it was written or removed after `self.position`. The recovery of a value is no write.
    ///
    /// A removal has no version, so one from earlier in the same layer is returned too. The key was
    /// then absent at `self.position`, and still is.
    pub fn get_write(&self, key: &StateKey) -> Option<Option<Record<LoggedValue>>> {
        if is_planted(PlantedBug::IgnoreLaterWrites) {
            return None;
        }
        let record = match self.overlay.get(key.keyspace, &key.key) {
            Some(write) => (write.position > self.position).then(|| write.to_record())?,
            None => {
                let hash = KeyHash::new(key.keyspace, &key.key);
                self.retained.layers.iter().rev().find_map(|layer| layer.get(key, hash, self.retained.position))?
            }
        };
        record.as_ref().is_none_or(|record| record.version > self.position).then_some(record)
    }
}
