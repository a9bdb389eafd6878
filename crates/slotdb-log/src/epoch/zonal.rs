//! The steps of an [`Epoch`] that involve zonal buckets: the scan of a zonal predecessor, and a leader's change to
//! or from its buckets.
//!
//! Invariants:
//! - A claim ends a zonal epoch only after a complete scan of it, unless that epoch's leader sends it.
//! - That leader drops its writer first, and its claim carries every batch that it created.

use std::collections::VecDeque;

use slotdb_format::ids::EpochId;
use slotdb_format::log::{LiveEpoch, SealedBatch};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use super::{BatchDecoder, Epoch};
use crate::error::LogError;
use crate::tail::LogTail;
use crate::takeover::Takeover;
use crate::zonal::{BucketCheck, BucketCheckTag, PredecessorScan, QuorumTag, ScanTag, ZonalPolicy, ZonalStatus};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ZonalTag {
    Scan(ScanTag),
    Writer(EpochId, QuorumTag),
    Check(BucketCheckTag),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ZonalState {
    predecessor: Option<Box<PredecessorScan>>,
    /// `None` without a zonal policy, and before the first valid claim.
    check: Option<Box<BucketCheck>>,
}

/// What a claim carries, and the buckets that it names.
type ScannedClaim = (VecDeque<SealedBatch>, Option<ZonalPolicy>);

impl Epoch {
    /// `None` without a zonal policy, and until the epoch is active.
    pub fn get_zonal_status(&self) -> Option<ZonalStatus> {
        let (policy, check) = self.candidacy.zonal_policy.zip(self.zonal.check.as_ref())?;
        let writer = self.writer.as_ref()?;
        let is_reachable = std::array::from_fn(|index| match &writer.zonal {
            Some(zonal) => zonal.adapter.is_bucket_reachable(index),
            None => check.is_bucket_reachable(index),
        });
        let is_committing = writer.zonal.is_some() && writer.is_active();
        Some(ZonalStatus { quorum: policy.quorum, is_committing, is_reachable })
    }

    /// Whether no zonal log precedes the claim, or a complete scan of it includes the head of the drained `tail`.
    pub(super) fn is_zonal_log_scanned(&self, tail: &LogTail) -> bool {
        let cursor = tail.get_cursor();
        let Some(epoch) = get_zonal_epoch(cursor.epoch) else { return true };
        self.zonal.predecessor.as_ref().is_some_and(|predecessor| {
            predecessor.base.id == epoch.id
                && (predecessor.scan.is_complete() || is_planted(PlantedBug::ZonalCandidateOmitsScan))
                && (predecessor.contains_head(cursor.head) || is_planted(PlantedBug::ZonalClaimPastRun))
        })
    }

    /// `None` if the predecessor has no zonal buckets.
    pub(super) fn collect_scanned(
        &self,
        tail: &LogTail,
        decode: BatchDecoder,
    ) -> Result<Option<ScannedClaim>, LogError> {
        let epoch = get_zonal_epoch(tail.get_cursor().epoch);
        let Some(predecessor) = self.zonal.predecessor.as_ref().filter(|_| epoch.is_some()) else { return Ok(None) };
        let policy = self.candidacy.zonal_policy.filter(|policy| predecessor.scan.has_reached_quorum(&policy.quorum));
        Ok(Some((predecessor.collect_batches(decode)?.into(), policy)))
    }

    /// Whether batches that this node applied are in neither log. Their slots were collected, or the buckets lost them.
    pub(super) fn has_scan_missed_applied_batches(&self, tail: &LogTail) -> bool {
        let head = tail.get_cursor().head;
        self.zonal.predecessor.as_ref().is_some_and(|predecessor| {
            self.takeover.as_ref().is_some_and(|takeover| takeover.is_fenced(tail))
                && predecessor.scan.is_complete()
                && tail.get_live_epoch() == Some(predecessor.base)
                && head.position >= predecessor.base.resume_head.position
                && !predecessor.contains_head(head)
        })
    }

    pub(super) fn finish_zonal_takeover(&mut self, now: Instant) {
        self.zonal.predecessor = None;
        if let (Some(policy), None) = (self.candidacy.zonal_policy, &self.zonal.check) {
            self.zonal.check = Some(Box::new(BucketCheck::new(now, policy.quorum)));
        }
    }

    pub(super) fn get_zonal_deadline(&self) -> Instant {
        match (&self.writer, &self.zonal) {
            (None, ZonalState { predecessor: Some(predecessor), .. }) => predecessor.scan.get_deadline(),
            (Some(writer), ZonalState { check: Some(check), .. }) if writer.zonal.is_none() => check.get_deadline(),
            _ => Instant::NEVER,
        }
    }

    pub(super) fn poll_zonal_request(&mut self, now: Instant, tail: &mut LogTail) -> Option<(ZonalTag, StoreRequest)> {
        self.update_predecessor_scan(tail);
        self.change_epoch_if_due(now, tail);
        let Some(writer) = &mut self.writer else {
            let (tag, request) = self.zonal.predecessor.as_mut()?.scan.poll_request(now)?;
            return Some((ZonalTag::Scan(tag), request));
        };
        let epoch_id = writer.get_epoch_id();
        match &mut writer.zonal {
            Some(zonal) => zonal.poll_request(now).map(|(tag, request)| (ZonalTag::Writer(epoch_id, tag), request)),
            None => (self.zonal.check.as_mut()?.poll_request(now, epoch_id))
                .map(|(tag, request)| (ZonalTag::Check(tag), request)),
        }
    }

    pub(super) fn handle_zonal_response(
        &mut self,
        now: Instant,
        tag: ZonalTag,
        response: StoreResponse,
    ) -> Result<(), LogError> {
        match (tag, &mut self.zonal, &mut self.writer) {
            (ZonalTag::Scan(tag), ZonalState { predecessor: Some(predecessor), .. }, _) => {
                predecessor.scan.handle_response(now, tag, response)?
            }
            (ZonalTag::Check(tag), ZonalState { check: Some(check), .. }, _) => {
                check.handle_response(now, tag, &response)
            }
            (ZonalTag::Writer(epoch_id, tag), _, Some(writer)) if epoch_id == writer.get_epoch_id() => {
                let zonal = writer.zonal.as_mut().expect("only a zonal epoch sends these requests");
                zonal.handle_response(now, tag, response);
                self.has_foreign_slot |= zonal.is_fenced();
            }
            _ => {}
        }
        Ok(())
    }

    /// A candidate that has followed the old leader scans at once. Another reads the regional log first, since its
    /// scan would read the same batches from a thousand times as many slots.
    fn update_predecessor_scan(&mut self, tail: &LogTail) {
        let (Some(takeover), None) = (&self.takeover, &self.writer) else { return };
        let Some((live, mut quorum)) = tail.get_live_epoch().and_then(|live| Some((live, live.zonal?))) else {
            self.zonal.predecessor = None;
            return;
        };
        let is_due = match &self.zonal.predecessor {
            None => self.remaining_early_claims > 0 || takeover.is_fenced(tail),
            Some(predecessor) => {
                let end_position = live.resume_head.position.max(tail.get_cursor().head.position);
                let is_behind = predecessor.base.id != live.id || predecessor.scan.get_head().position < end_position;
                is_behind
                    && predecessor.base != live
                    && takeover.is_fenced(tail)
                    && !is_planted(PlantedBug::ZonalClaimPastRun)
            }
        };
        if let Some(policy) = self.candidacy.zonal_policy.filter(|_| is_planted(PlantedBug::ZonalScanUsesOwnQuorum)) {
            quorum.write_quorum = policy.quorum.write_quorum;
        }
        if is_due {
            self.zonal.predecessor = Some(Box::new(PredecessorScan::new(live, quorum, &self.candidacy.announced)));
        }
    }

    /// Ends this leader's epoch if it reaches too few of its buckets, or if it has none and they answer.
    fn change_epoch_if_due(&mut self, now: Instant, tail: &mut LogTail) {
        let (Some(writer), Some(check), Some(active_since)) =
            (&mut self.writer, &mut self.zonal.check, self.active_since)
        else {
            return;
        };
        writer.zonal.iter_mut().for_each(|zonal| zonal.adapter.expire_requests(now));
        let is_due = writer.zonal.as_ref().map_or(check.has_passed(), |zonal| !zonal.adapter.is_quorum_reachable());
        // The claim builds on the tail, so the caller must have applied every committed batch.
        if !is_due || writer.get_cursor() != Some(tail.get_cursor()) {
            return;
        }
        let uncopied = writer.zonal.iter().flat_map(|zonal| zonal.copy.iter_batches());
        let uncommitted = writer.iter_uncommitted().filter(|_| !is_planted(PlantedBug::ZonalFallbackOmitsBatches));
        let batches = uncopied.chain(uncommitted).cloned().collect();
        let next_policy = self.candidacy.zonal_policy.filter(|_| writer.zonal.is_none());
        if next_policy.is_none() {
            check.record_fallback(now, now - active_since);
        }
        // A fence would race with the PUT of a slot in flight, and a read after a failed one would delay the claim's validity.
        let takeover = self.takeover.insert(Takeover::new(tail, writer.get_next_slot(), 0));
        for (slot_number, started_at, slot) in writer.iter_sent_slots() {
            takeover.await_own_put(started_at, slot_number, slot.into());
        }
        self.start_writer(now, tail, batches, next_policy);
    }
}

fn get_zonal_epoch(epoch: Option<LiveEpoch>) -> Option<LiveEpoch> {
    epoch.filter(|epoch| epoch.zonal.is_some())
}
