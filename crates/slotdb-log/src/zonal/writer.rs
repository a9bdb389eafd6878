//! Writes one epoch's batches to its zonal buckets, with the slot stream and commit tracker of the regional log.
//!
//! Invariants:
//! - Slot `i` introduces batch `i`. The first is 1, because the window starts at the claim, which counts as slot 0.
//! - A proof that the leader is current dates from the creation of a slot, not from its PUT.
//!
//! The caller uses no committed batch and no proof before the epoch's claim has taken effect.

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{EpochId, SlotNumber};
use slotdb_format::log::{CompressedEntries, EpochHeader, LogHead, SealedBatch, Slot};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::{Instant, Timestamp};

use super::ZonalPolicy;
use super::quorum::{QuorumAdapter, QuorumEvent, QuorumTag};
use super::regional_copy::RegionalCopy;
use crate::commit_tracker::CommitTracker;
use crate::policy::SlotPolicy;
use crate::slot_stream::{SlotStream, StreamEvent};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ZonalWriter {
    epoch_id: EpochId,
    pub stream: SlotStream,
    pub tracker: CommitTracker,
    pub adapter: QuorumAdapter,
    pub copy: RegionalCopy,
    /// A bucket has shown a fence within the window.
    is_fenced: bool,
}

impl ZonalWriter {
    /// The first batch follows `start`. The window of `policy` replaces that of `slot_policy`.
    pub fn new(epoch_id: EpochId, policy: ZonalPolicy, slot_policy: SlotPolicy, start: LogHead) -> Self {
        let slot_policy = SlotPolicy { window: policy.quorum.window, ..ZonalPolicy::derive_slot_policy(slot_policy) };
        let stream = SlotStream::after_claim(slot_policy, SlotNumber(0));
        let tracker = CommitTracker::new(start, stream.get_next_slot());
        let (adapter, copy) = (QuorumAdapter::new(epoch_id, policy.quorum), RegionalCopy::new(policy.copy_interval));
        Self { epoch_id, stream, tracker, adapter, copy, is_fenced: false }
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced
    }

    /// Starts a slot with a new batch, and with the unconfirmed batches that the policy repeats.
    pub fn start_slot(&mut self, now: Instant, time: Timestamp, entries: CompressedEntries, version: ClusterVersion) {
        let (slot_number, previous) = (self.stream.get_next_slot(), self.tracker.get_written_head());
        let (mut batches, entry_count) = (self.tracker.select_repeats(now, &self.stream), entries.entries.len());
        let batch = SealedBatch::seal_with_zonal_slot(self.epoch_id, Some(slot_number), previous, time, entries);
        let byte_count = batch.encoded.payload.len();
        batches.push(self.tracker.append_batch(now, batch));
        self.tracker.record_slot(slot_number, &batches);
        let header = EpochHeader {
            slot_number,
            epoch_id: self.epoch_id,
            window: self.stream.get_policy().window,
            complete_below: self.stream.get_complete_below(),
        };
        self.stream.start_slot(now, Slot::Data { header, batches }.encode_at_version(version), entry_count, byte_count);
    }

    /// Returns the next batch that has committed, and queues it for the regional log.
    pub fn poll_committed(&mut self) -> Option<SealedBatch> {
        self.tracker.poll_committed().inspect(|batch| self.copy.push_batch(batch.clone()))
    }

    pub fn get_deadline(&self) -> Instant {
        self.stream.get_deadline().min(self.adapter.get_deadline())
    }

    pub fn poll_request(&mut self, now: Instant) -> Option<(QuorumTag, StoreRequest)> {
        self.adapter.expire_requests(now);
        loop {
            if let Some(request) = self.adapter.poll_request() {
                return Some(request);
            }
            let (stream_tag, request) = self.stream.poll_request(now)?;
            self.adapter.start_request(now, stream_tag, request);
            self.handle_events(now);
        }
    }

    pub fn handle_response(&mut self, now: Instant, tag: QuorumTag, response: StoreResponse) {
        self.adapter.handle_response(now, tag, response);
        self.handle_events(now);
    }

    fn handle_events(&mut self, now: Instant) {
        while let Some(event) = self.adapter.poll_event() {
            match event {
                QuorumEvent::Foreign => self.is_fenced = true,
                QuorumEvent::Response(tag, response) => match self.stream.handle_response(now, tag, response) {
                    Some(StreamEvent::Landed(slot_number)) => self.tracker.mark_landed(slot_number),
                    Some(StreamEvent::Foreign(_)) => self.is_fenced = true,
                    None => {}
                },
            }
        }
    }
}
