//! Decodes the batches that a node has read from the bucket, large ones on other threads and ahead of their turn.

use slotdb_format::codec::DecodeError;
use slotdb_format::collections::HashMap;
use slotdb_format::log::{BatchHeader, SealedBatch};
use slotdb_log::{LogError, LogTail};

use super::decode_job::{DecodeJob, DecodeResult};
use crate::Output;
use crate::node::effects::Effects;

/// The node's thread decodes a batch itself if that is at most this fraction of a step.
const INLINE_DIVISOR: usize = 32;
/// The batches that are being decoded, or are decoded and wait, make at most this many steps.
const LOOKAHEAD_STEPS: usize = 16;
const MAX_LOOKAHEAD_BATCHES: usize = 32;

pub(crate) enum NextBatch {
    Decoded(SealedBatch),
    /// A [`DecodeJob`] has it.
    Pending,
    /// The tail holds no further committed batch.
    Drained,
}

pub(crate) struct Replay {
    step_bytes: usize,
    /// `None` while the job runs. A header's hash identifies the batch's content.
    jobs: HashMap<BatchHeader, Option<Result<SealedBatch, DecodeError>>>,
}

impl Replay {
    pub fn new(step_bytes: usize) -> Self {
        Self { step_bytes, jobs: HashMap::default() }
    }

    pub fn handle_decoded(&mut self, DecodeResult(header, result): DecodeResult) {
        self.jobs.entry(header).and_modify(|slot| *slot = Some(result));
    }

    pub fn poll_batch(&mut self, tail: &mut LogTail) -> Result<NextBatch, LogError> {
        let next_header = tail.iter_committed().next().map(|batch| batch.header);
        let mut result = None;
        if let Some(header) = next_header.filter(|header| self.is_offloaded(header)) {
            result = self.jobs.get_mut(&header).and_then(Option::take);
            if result.is_none() {
                return Ok(NextBatch::Pending);
            }
        }
        let batch =
            tail.poll_committed_with(|encoded| result.unwrap_or_else(|| slotdb_txn::decode_batch(encoded.clone())))?;
        Ok(batch.map_or(NextBatch::Drained, NextBatch::Decoded))
    }

    /// Starts a job for each large batch among the next, and forgets the jobs of applied ones.
    pub fn start_jobs(&mut self, tail: &LogTail, effects: &mut Effects) {
        let position = tail.get_cursor().head.position;
        self.jobs.retain(|header, _| header.head.position > position);
        let mut byte_count = 0;
        for batch in tail.iter_committed().take(MAX_LOOKAHEAD_BATCHES) {
            if self.is_offloaded(&batch.header) && !self.jobs.contains_key(&batch.header) {
                self.jobs.insert(batch.header, None);
                effects.push(Output::Decode(DecodeJob(batch.clone())));
            }
            byte_count += batch.header.uncompressed_bytes as usize;
            if byte_count > LOOKAHEAD_STEPS * self.step_bytes {
                break;
            }
        }
    }

    fn is_offloaded(&self, header: &BatchHeader) -> bool {
        header.uncompressed_bytes as usize > self.step_bytes / INLINE_DIVISOR
    }
}
