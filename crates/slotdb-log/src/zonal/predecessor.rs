//! A candidate's scan of the zonal epoch that it succeeds, with the batches that it held before the scan.
//!
//! Invariant: a claim starts exactly at the end of the scan's run. If the log has passed that end, the scan may have
//! fenced deleted slots, and says nothing about the later ones.

use slotdb_format::log::{LiveEpoch, LogHead, SealedBatch, ZonalQuorum};

use super::scan::{ScanMode, ZonalScan};
use crate::epoch::BatchDecoder;
use crate::error::LogError;
use crate::tail::decode_successor;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PredecessorScan {
    /// The epoch, and the end of its batches in the regional log, when the scan started.
    pub base: LiveEpoch,
    /// Consecutive batches after that end. Their slots are not scanned.
    held: Vec<SealedBatch>,
    pub scan: ZonalScan,
}

impl PredecessorScan {
    /// `known` has batches that a leader created, in log order. It may have gaps.
    pub fn new(base: LiveEpoch, quorum: ZonalQuorum, known: &[SealedBatch]) -> Self {
        let (mut end, mut held) = (base, Vec::new());
        for batch in known {
            let header = &batch.encoded.header;
            if header.epoch_id == base.id && header.extends(&end.resume_head) {
                end.pass_batch(header);
                held.push(batch.clone());
            }
        }
        let scan = ZonalScan::new(ScanMode::Fence, base.id, quorum, (end.resume_head, end.resume_zonal_slot));
        Self { base, held, scan }
    }

    /// Whether `head` is the base or the end of a batch that is held or in the run.
    pub fn contains_head(&self, head: LogHead) -> bool {
        let mut batches = self.held.iter().map(|batch| &batch.encoded).chain(self.scan.iter_run());
        head == self.base.resume_head || batches.any(|batch| batch.header.head == head)
    }

    /// The held batches and the run. A claim carries them all.
    pub fn collect_batches(&self, decode: BatchDecoder) -> Result<Vec<SealedBatch>, LogError> {
        let mut batches = self.held.clone();
        for encoded in self.scan.iter_run() {
            let head = batches.last().map_or(self.base.resume_head, SealedBatch::get_head);
            let name = self.scan.get_batch_name(encoded);
            batches.push(decode_successor(name, encoded, &head, |batch| decode(batch.clone()))?);
        }
        Ok(batches)
    }
}
