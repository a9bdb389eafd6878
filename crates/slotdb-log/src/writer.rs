//! Writes one epoch: its claim, then overlapping data slots. A [`SlotStream`] sends the slots, and a
//! [`CommitTracker`] commits their batches. If the claim names zonal buckets, new batches go to a [`ZonalWriter`]
//! instead, and the data slots here are copies of the batches that it has committed.
//!
//! Invariants, until the writer is activated because its claim is known to be valid:
//! - Nothing commits, nothing proves a read, and every header has `complete_below` 0.
//! - A claim without a predecessor is the only slot. A reader of format 1 or 2 may still be running.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::MAX_FORMAT_VERSION;
use slotdb_format::ids::{EpochId, SlotNumber};
use slotdb_format::log::{
    CompressedEntries, EncodedBatch, EpochHeader, EpochRole, LiveEpoch, LogCursor, LogHead, SealedBatch, Slot,
};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::{Instant, Timestamp};

use crate::commit_tracker::CommitTracker;
use crate::policy::SlotPolicy;
use crate::slot_stream::{SlotStream, StreamEvent, StreamTag};
use crate::zonal::{COPY_WINDOW, ZonalPolicy, ZonalWriter};

/// What a candidate puts in its claim.
pub(crate) struct ClaimContents {
    pub epoch_id: EpochId,
    pub role: EpochRole,
    pub predecessor: Option<EpochId>,
    pub start: LogHead,
    /// The predecessor's batches that the candidate has applied, but does not know to be in the regional log.
    pub uncopied: Vec<EncodedBatch>,
    /// Its later batches, up to `start`.
    pub inherited: VecDeque<SealedBatch>,
    pub leader_address: String,
    pub zonal_policy: Option<ZonalPolicy>,
    /// At least that of the log up to `start`.
    pub cluster_version: ClusterVersion,
}

/// A slot that was started before its epoch's claim was decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct EarlySlot {
    pub slot: Arc<Slot>,
    /// `Done` if the slot has landed, and otherwise the latest response to a PUT of it.
    pub put_response: Option<StoreResponse>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogWriter {
    /// As of the claim.
    epoch: LiveEpoch,
    predecessor: Option<EpochId>,
    /// Every slot from the claim on. It is empty if and only if the writer is active.
    early_slots: Vec<EarlySlot>,
    inherited: VecDeque<SealedBatch>,
    stream: SlotStream,
    tracker: CommitTracker,
    pub(crate) zonal: Option<Box<ZonalWriter>>,
    /// The version of the slots that start from now on.
    pub(crate) cluster_version: ClusterVersion,
}

impl LogWriter {
    pub(crate) fn new(now: Instant, policy: SlotPolicy, contents: ClaimContents) -> Self {
        let ClaimContents {
            role,
            epoch_id,
            predecessor,
            start,
            uncopied,
            inherited,
            leader_address,
            zonal_policy,
            cluster_version,
        } = contents;
        let zonal = zonal_policy.map(|zonal_policy| Box::new(ZonalWriter::new(epoch_id, zonal_policy, policy, start)));
        let policy = SlotPolicy { window: if zonal.is_some() { COPY_WINDOW } else { policy.window }, ..policy };
        let (slot_number, window) = (epoch_id.claim_slot, policy.window);
        let claim = Slot::Claim {
            header: EpochHeader { slot_number, epoch_id, window, complete_below: SlotNumber(0) },
            start,
            leader_address,
            format_version: MAX_FORMAT_VERSION,
            predecessor,
            zonal: zonal_policy.map(|zonal_policy| zonal_policy.quorum),
            role,
            batches: uncopied.into_iter().chain(inherited.iter().map(|batch| batch.encoded.clone())).collect(),
        };
        let (mut stream, mut tracker) = (SlotStream::new(policy, slot_number), CommitTracker::new(start, slot_number));
        tracker.record_slot(slot_number, &[]);
        stream.start_unpaced_slot(now, claim.encode_at_version(cluster_version));
        Self {
            epoch: LiveEpoch::from_claim(&claim).expect("the claim has the current format"),
            predecessor,
            early_slots: vec![EarlySlot { slot: Arc::new(claim), put_response: None }],
            inherited,
            stream,
            tracker,
            zonal,
            cluster_version,
        }
    }

    /// The claim, once it has landed and until the writer is active.
    pub(crate) fn get_landed_claim(&self) -> Option<&Arc<Slot>> {
        self.early_slots
            .first()
            .filter(|claim| claim.put_response == Some(StoreResponse::Done))
            .map(|claim| &claim.slot)
    }

    /// Call it before the claim's first PUT.
    pub(crate) fn hedge_claim_early(&mut self) {
        self.stream.is_claim_hedged_early = true;
    }

    /// Call it when the claim is known to be valid.
    pub(crate) fn activate(&mut self) {
        self.early_slots = Vec::new();
    }

    pub(crate) fn into_early_slots(self) -> Vec<EarlySlot> {
        self.early_slots
    }

    /// The number, start and contents of each regional slot with a PUT in flight.
    pub(crate) fn iter_sent_slots(&self) -> impl Iterator<Item = (SlotNumber, Instant, Slot)> {
        self.stream.iter_sent_slots().map(|(slot_number, started_at, chunks)| {
            let slot = Slot::decode(slot_number, &chunks.concat().into()).expect("this writer encoded the slot");
            (slot_number, started_at, slot)
        })
    }

    /// The stream of the log in which new batches commit.
    fn get_commit_stream(&self) -> &SlotStream {
        self.zonal.as_ref().map_or(&self.stream, |zonal| &zonal.stream)
    }

    fn get_commit_stream_mut(&mut self) -> &mut SlotStream {
        self.zonal.as_mut().map_or(&mut self.stream, |zonal| &mut zonal.stream)
    }

    fn get_commit_tracker(&self) -> &CommitTracker {
        self.zonal.as_ref().map_or(&self.tracker, |zonal| &zonal.tracker)
    }

    pub fn get_predecessor(&self) -> Option<EpochId> {
        self.predecessor
    }

    pub fn get_epoch_id(&self) -> EpochId {
        self.epoch.id
    }

    /// Whether the claim has taken effect.
    pub fn is_active(&self) -> bool {
        self.early_slots.is_empty()
    }

    /// The committed prefix; `None` until the claim has taken effect.
    pub fn get_cursor(&self) -> Option<LogCursor> {
        let (head, resume_slot) = (self.get_commit_tracker().get_committed_head(), self.tracker.get_resume_slot());
        let mut epoch = self.epoch;
        self.tracker.get_resume_batch().inspect(|batch| epoch.pass_batch(batch));
        let cursor = LogCursor { head, resume_slot, window: self.stream.get_policy().window, epoch: Some(epoch) };
        (self.is_active() && resume_slot > self.epoch.id.claim_slot).then_some(cursor)
    }

    /// In the regional log.
    pub fn get_next_slot(&self) -> SlotNumber {
        self.stream.get_next_slot()
    }

    /// The end of the last batch that was put in a slot.
    pub fn get_written_head(&self) -> LogHead {
        self.get_commit_tracker().get_written_head()
    }

    /// The inherited batches come first.
    pub fn iter_uncommitted(&self) -> impl Iterator<Item = &SealedBatch> {
        self.inherited.iter().chain(self.get_commit_tracker().iter_uncommitted())
    }

    /// When the oldest uncommitted batch was first sent.
    pub fn get_oldest_write_time(&self) -> Option<Instant> {
        self.get_commit_tracker().get_oldest_write_time()
    }

    /// The latest instant at which, provably, no successor had claimed the log.
    pub fn get_current_at(&self) -> Option<Instant> {
        self.stream.get_current_at().max(self.get_commit_stream().get_current_at()).filter(|_| self.is_active())
    }

    /// The latest instant at which, provably, the log had no committed batch past this writer's
    /// cursor. A batch may land, and be read from the bucket, long before its PUT is answered.
    pub fn get_complete_at(&self) -> Option<Instant> {
        Some(self.get_current_at()?.min(self.get_oldest_write_time().unwrap_or(Instant::NEVER)))
    }

    /// When `start_slot` may next be called; `Instant::NEVER` until another slot lands.
    pub fn get_next_slot_time(&self) -> Instant {
        let is_copy_full = self.zonal.as_ref().is_some_and(|zonal| zonal.copy.is_full());
        match (self.is_active() || self.predecessor.is_some()) && !is_copy_full {
            true => self.get_commit_stream().get_next_slot_time(self.get_commit_tracker().is_idle()),
            false => Instant::NEVER,
        }
    }

    /// The time from the last of `requested_count` batches that are being closed to a further one. `None` unless the
    /// load is high.
    pub fn get_further_interval(&self, requested_count: usize) -> Option<Duration> {
        self.stream.get_further_interval(requested_count).filter(|_| self.is_active() && self.zonal.is_none())
    }

    /// Whether a slot that is due should start without new writes, to repeat the last ones.
    pub fn needs_repeat_slot(&self, now: Instant) -> bool {
        !self.get_commit_tracker().is_idle() && self.get_commit_stream().needs_repeat_slot(now)
    }

    /// Starts a slot with a new batch, and with the unconfirmed batches that the policy repeats.
    pub fn start_slot(&mut self, now: Instant, time: Timestamp, entries: CompressedEntries) {
        assert!(
            self.is_active() || self.predecessor.is_some(),
            "the claim of epoch {:?} has not taken effect",
            self.epoch.id
        );
        if let Some(zonal) = &mut self.zonal {
            return zonal.start_slot(now, time, entries, self.cluster_version);
        }
        let (mut batches, entry_count) = (self.tracker.select_repeats(now, &self.stream), entries.entries.len());
        let batch = self.append_batch(now, time, entries);
        let byte_count = batch.payload.len();
        batches.push(batch);
        self.tracker.record_slot(self.stream.get_next_slot(), &batches);
        let slot = Slot::Data { header: self.make_header(), batches };
        self.stream.start_slot(now, slot.encode_at_version(self.cluster_version), entry_count, byte_count);
        if !self.is_active() {
            self.early_slots.push(EarlySlot { slot: Arc::new(slot), put_response: None });
        }
    }

    /// When the next regional slot of a zonal epoch is due.
    fn get_copy_time(&self) -> Instant {
        let zonal = self.zonal.as_ref().filter(|_| self.is_active() && self.stream.is_window_open());
        zonal.map_or(Instant::NEVER, |zonal| zonal.copy.get_next_slot_time())
    }

    fn start_copy_slot(&mut self, now: Instant) {
        let batches = self.zonal.as_mut().map(|zonal| zonal.copy.take_slot_batches(now));
        self.start_unpaced_slot(now, batches.unwrap_or_default());
    }

    /// Whether [`Self::start_mirror_slot`] may be called.
    pub fn may_start_mirror_slot(&self) -> bool {
        self.is_active() && self.stream.is_window_open()
    }

    /// Starts a slot with copies of another log's committed `batches`, which follow the written head, and with the
    /// unconfirmed batches that the policy repeats.
    pub fn start_mirror_slot(&mut self, now: Instant, originals: &[SealedBatch]) {
        assert!(self.may_start_mirror_slot(), "epoch {:?} may start no slot", self.epoch.id);
        let mut batches = self.tracker.select_repeats(now, &self.stream);
        for original in originals {
            if self.cluster_version < ClusterVersion::LATEST {
                let raise = ClusterVersion::find_in_batch(&original.batch);
                self.cluster_version = raise.into_iter().fold(self.cluster_version, Ord::max);
            }
            batches.push(self.tracker.append_batch(now, original.reseal(self.epoch.id, self.get_written_head())));
        }
        self.tracker.record_slot(self.stream.get_next_slot(), &batches);
        let chunks = Slot::Data { header: self.make_header(), batches }.encode_at_version(self.cluster_version);
        let entry_count = originals.iter().map(|original| original.batch.entries.len()).sum();
        self.stream.start_slot(
            now,
            chunks,
            entry_count,
            originals.iter().map(|original| original.encoded.payload.len()).sum(),
        );
    }

    fn start_unpaced_slot(&mut self, now: Instant, batches: Vec<SealedBatch>) {
        let batches: Vec<_> = batches.into_iter().map(|batch| self.tracker.append_batch(now, batch)).collect();
        self.tracker.record_slot(self.stream.get_next_slot(), &batches);
        self.stream.start_unpaced_slot(
            now,
            Slot::Data { header: self.make_header(), batches }.encode_at_version(self.cluster_version),
        );
    }

    fn append_batch(&mut self, now: Instant, time: Timestamp, entries: CompressedEntries) -> EncodedBatch {
        self.tracker.append_batch(now, SealedBatch::seal(self.epoch.id, self.get_written_head(), time, entries))
    }

    fn make_header(&self) -> EpochHeader {
        EpochHeader {
            slot_number: self.stream.get_next_slot(),
            epoch_id: self.epoch.id,
            window: self.stream.get_policy().window,
            complete_below: if self.is_active() { self.stream.get_complete_below() } else { SlotNumber(0) },
        }
    }

    /// Reads a slot that any successor must fence and that this writer has not started. If it is
    /// missing, `get_current_at` advances to `now`. With a full window there is no such slot.
    pub fn start_probe(&mut self, now: Instant) {
        if self.is_active() {
            self.get_commit_stream_mut().start_probe(now);
        }
    }

    /// Returns the next batch that has committed.
    pub(crate) fn poll_committed(&mut self) -> Option<SealedBatch> {
        if !self.is_active() && !is_planted(PlantedBug::ZonalAcknowledgeBeforeClaim) {
            return None;
        }
        self.inherited.pop_front().or_else(|| {
            let Some(zonal) = &mut self.zonal else { return self.tracker.poll_committed() };
            while let Some(copied) = self.tracker.poll_committed() {
                zonal.copy.release_batches(copied.get_head().position);
            }
            zonal.poll_committed()
        })
    }

    /// Reports how long packets queue on the network link that the PUTs use.
    pub fn set_link_delay(&mut self, delay: Duration) {
        self.get_commit_stream_mut().set_link_delay(delay);
    }

    /// Makes the PUT of every missing slot due at once.
    pub fn cancel_backoff(&mut self) {
        self.stream.cancel_backoff();
        self.zonal.iter_mut().for_each(|zonal| zonal.stream.cancel_backoff());
    }

    /// When `poll_request` next has a retry to return.
    pub(crate) fn get_deadline(&self) -> Instant {
        let zonal_deadline = self.zonal.as_ref().map_or(Instant::NEVER, |zonal| zonal.get_deadline());
        self.stream.get_deadline().min(zonal_deadline).min(self.get_copy_time())
    }

    /// Returns the requests for the regional log.
    pub(crate) fn poll_request(&mut self, now: Instant) -> Option<(StreamTag, StoreRequest)> {
        if self.get_copy_time() <= now {
            self.start_copy_slot(now);
        }
        self.stream.poll_request(now)
    }

    pub(crate) fn handle_response(
        &mut self,
        now: Instant,
        tag: StreamTag,
        response: StoreResponse,
    ) -> Option<StreamEvent> {
        if let StreamTag::Put { slot_number, .. } = tag {
            self.record_early_response(slot_number, &response);
        }
        let event = self.stream.handle_response(now, tag, response);
        if let Some(StreamEvent::Landed(slot_number)) = event {
            self.tracker.mark_landed(slot_number);
            self.record_early_response(slot_number, &StoreResponse::Done);
        }
        event
    }

    fn record_early_response(&mut self, slot_number: SlotNumber, response: &StoreResponse) {
        let early = self.early_slots.get_mut((slot_number.0 - self.epoch.id.claim_slot.0) as usize);
        if let Some(early) = early.filter(|early| early.put_response != Some(StoreResponse::Done)) {
            early.put_response = Some(response.clone());
        }
    }
}
