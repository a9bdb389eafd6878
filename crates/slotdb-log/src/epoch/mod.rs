//! One node's attempt to lead: it fences the log, claims an epoch and writes it.
//!
//! A candidate that has the old leader's batches in flight sends its claim and its first data slots beside its
//! fences. The claim is judged afterwards, from the slots alone, so what the candidate assumed affects only speed.
//! After a void claim it starts again past its own slots. See `journal/parallel-takeover.md`.
//! [`zonal`] has the steps that precede, start and end an epoch with zonal buckets.

mod rivals;
#[cfg(test)]
mod tests;
mod zonal;

use std::collections::VecDeque;
use std::num::NonZeroU64;

use bytes::Bytes;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{EpochId, NodeId, SlotNumber};
use slotdb_format::log::{EncodedBatch, EpochMode, SealedBatch, Slot};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use self::rivals::Rival;
use self::zonal::{ZonalState, ZonalTag};
use crate::announced::AnnouncedSlots;
use crate::error::LogError;
use crate::policy::SlotPolicy;
use crate::slot_stream::{StreamEvent, StreamTag};
use crate::tail::{LogTail, decode_successor};
use crate::takeover::{Takeover, TakeoverEvent, TakeoverTag};
use crate::unknown_slot::HedgeDelays;
use crate::validity::{SlotClass, get_fence_count};
use crate::writer::{ClaimContents, LogWriter};
use crate::zonal::ZonalPolicy;

/// The second one follows the GETs that showed the first to be void. A later claim waits for its fences.
const MAX_EARLY_CLAIMS: u32 = 2;

pub(crate) type BatchDecoder = fn(EncodedBatch) -> Result<SealedBatch, DecodeError>;

/// What a candidate starts with. Everything that it knows of the old leader affects only speed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Candidacy {
    pub node_id: NodeId,
    pub address: String,
    pub policy: SlotPolicy,
    pub zonal_policy: Option<ZonalPolicy>,
    /// The old leader had started the slots below this one. 0 if that is unknown.
    pub started_below: SlotNumber,
    /// The old leader, or a standby of a lower rank, may be writing. The claim then follows the fences.
    pub is_leader_alive: bool,
    /// Batches that the old leader had in flight, in log order. After a zonal epoch, also the committed ones that
    /// follow the cursor's `resume_head`.
    pub announced: Vec<SealedBatch>,
    /// The slots below this one hold no batch after `announced` and the tail's head.
    pub announced_below: SlotNumber,
    /// A window of fences is sent twice, and the claim is hedged early. On a store that queues, this delays the takeover.
    pub duplicates_puts: bool,
    /// The candidacy ends when it finds a leader at work that it has not stopped. Otherwise it outruns any leader.
    pub yields_to_rivals: bool,
    /// Replaces the number of slots after which the floor is checked, so that a short log takes several passes.
    pub pass_slot_count: Option<NonZeroU64>,
    /// Each claim gets its view from the epoch that it names, and is not sent if that epoch forbids this mode.
    pub mode: EpochMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EpochTag {
    Takeover(TakeoverTag),
    Writer(StreamTag),
    /// A request to a zonal bucket.
    Zonal(ZonalTag),
}

/// Why an epoch can do no more. Its uncommitted batches may or may not have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriterEvent {
    /// Another process wrote one of its slots, or claimed the log first.
    Deposed,
    /// The floor has passed the tail. Reload from a checkpoint.
    BelowFloor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EpochEvent {
    /// The claim is valid.
    Active,
    /// The writer is gone, and the tail gives those of its batches that commit, if any. Another claim becomes due.
    ClaimVoid,
    /// The caller must drop the epoch.
    Ended(WriterEvent),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Epoch {
    candidacy: Candidacy,
    /// `None` once the latest claim is valid.
    takeover: Option<Takeover>,
    /// `None` while no claim is sent.
    writer: Option<LogWriter>,
    /// What the sent claim names, and that epoch's window.
    predecessor: Option<(EpochId, u32)>,
    remaining_early_claims: u32,
    /// Another process has written a slot of the undecided epoch.
    has_foreign_slot: bool,
    /// That slot is not just the early data of a candidate whose own claim has failed.
    has_rival: bool,
    /// When this node's latest valid claim was decided.
    active_since: Option<Instant>,
    zonal: ZonalState,
    cluster_version: ClusterVersion,
}

impl Epoch {
    /// Every later call must pass the same `tail`, and nothing may adopt a resume slot until the epoch is active.
    pub fn new(tail: &LogTail, candidacy: Candidacy) -> Self {
        let cursor = tail.get_cursor();
        // A scan finds every batch that the regional slots of a zonal epoch can hold.
        let is_zonal = cursor.epoch.is_some_and(|epoch| epoch.zonal.is_some());
        let known_below =
            if is_zonal { candidacy.started_below } else { candidacy.announced_below }.max(cursor.resume_slot);
        let is_early = !candidacy.is_leader_alive
            && (SlotNumber(1)..=known_below).contains(&candidacy.started_below)
            && (cursor.epoch.is_some() || is_planted(PlantedBug::EarlyClaimAfterOldEpoch));
        // A dead leader started few slots after its last message; a live one can start a window more.
        let margin = match (is_early, candidacy.is_leader_alive) {
            (true, _) => 0,
            (false, false) => cursor.window / 4,
            (false, true) => cursor.window,
        };
        let mut takeover = Takeover::new(tail, candidacy.started_below.max(known_below), margin.into());
        (takeover.may_defer_floor_check, takeover.pass_slot_count) = (true, candidacy.pass_slot_count);
        takeover.duplicate_count = if candidacy.duplicates_puts { cursor.window as usize } else { 0 };
        if !is_zonal {
            let batches = candidacy.announced.iter().map(|batch| batch.encoded.clone()).collect();
            takeover.announced = AnnouncedSlots { end_slot: candidacy.announced_below, batches };
        }
        Self {
            candidacy,
            takeover: Some(takeover),
            writer: None,
            predecessor: None,
            remaining_early_claims: if is_early { MAX_EARLY_CLAIMS } else { 0 },
            has_foreign_slot: false,
            has_rival: false,
            active_since: None,
            zonal: ZonalState::default(),
            cluster_version: ClusterVersion::default(),
        }
    }

    /// `None` while no claim is sent.
    pub fn get_writer(&self) -> Option<&LogWriter> {
        self.writer.as_ref()
    }

    pub fn get_writer_mut(&mut self) -> Option<&mut LogWriter> {
        self.writer.as_mut()
    }

    /// The version of the slots that start from now on. A claim that inherits a raise has raised it.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    /// Call it with the version of the applied log before each claim, and before a batch that raises the version.
    pub fn raise_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = self.cluster_version.max(version);
        self.writer.iter_mut().for_each(|writer| writer.cluster_version = self.cluster_version);
    }

    /// Whether a claim of this node has been valid. That stays true while it changes to or from zonal buckets.
    pub fn is_active(&self) -> bool {
        self.active_since.is_some()
    }

    /// Whether every slot below the claim's is known.
    pub fn is_fenced(&self, tail: &LogTail) -> bool {
        self.takeover.as_ref().is_none_or(|takeover| takeover.are_slots_known(tail))
    }

    pub fn has_claim_landed(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.is_active() || writer.get_landed_claim().is_some())
    }

    /// Every slot that this node or the old leader is known to have started is below the returned one, except
    /// for a window of fences. A successor's claim follows that window, so it meets none of them.
    pub fn get_next_slot(&self) -> SlotNumber {
        let claim_slot = self.takeover.as_ref().map_or(SlotNumber(0), Takeover::get_claim_slot);
        let last_window_start = SlotNumber(claim_slot.0.saturating_sub(self.candidacy.policy.window.into()));
        self.get_writer().map_or(self.candidacy.started_below.max(last_window_start), LogWriter::get_next_slot)
    }

    /// Whether a node that knows of the slots below `started_below` has learned more of them from this candidate than
    /// the candidate knew at its start. Of two candidates, that holds for at most one.
    pub fn is_known_to_successor(&self, started_below: SlotNumber) -> bool {
        self.candidacy.started_below < started_below && self.get_next_slot() <= started_below
    }

    /// Whether the caller should call [`Self::send_claim`], once it has drained the tail.
    pub fn is_claim_due(&self, tail: &LogTail) -> bool {
        let is_due = |takeover: &Takeover| {
            takeover.is_fenced(tail) || (self.remaining_early_claims > 0 && takeover.may_claim_early(tail))
        };
        self.takeover.as_ref().is_some_and(is_due) && !tail.has_decided_seal() && self.is_zonal_log_scanned(tail)
    }

    /// Starts an epoch after the head of `tail` and the batches in flight that extend it. Those are then the
    /// writer's first uncommitted ones.
    pub fn send_claim(&mut self, now: Instant, tail: &mut LogTail) -> Result<(), LogError> {
        self.send_claim_with(now, tail, EncodedBatch::decode)
    }

    /// As [`Self::send_claim`]. `decode` decodes and may validate each batch that the claim recovers from a bucket.
    pub fn send_claim_with(&mut self, now: Instant, tail: &mut LogTail, decode: BatchDecoder) -> Result<(), LogError> {
        assert!(self.is_claim_due(tail), "no claim is due");
        let role = tail.get_cursor().get_role();
        role.get_successor(self.candidacy.mode).ok_or(LogError::WrongMode(role.mode))?;
        let (batches, zonal_policy) = match self.collect_scanned(tail, decode)? {
            Some(scanned) => scanned,
            None => (self.collect_inherited(tail, tail.get_cursor().epoch.map(|epoch| epoch.id), decode)?, None),
        };
        self.start_writer(now, tail, batches, zonal_policy);
        Ok(())
    }

    /// Sends a claim that carries `inherited`, of which the first may be applied already.
    fn start_writer(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        mut inherited: VecDeque<SealedBatch>,
        zonal_policy: Option<ZonalPolicy>,
    ) {
        let cursor = tail.get_cursor();
        let predecessor = cursor.epoch.map(|epoch| epoch.id);
        if self.cluster_version < ClusterVersion::LATEST {
            let raises = inherited.iter().filter_map(|sealed| ClusterVersion::find_in_batch(&sealed.batch));
            self.cluster_version = raises.fold(self.cluster_version, Ord::max);
        }
        let applied_count = inherited.partition_point(|batch| batch.get_head().position <= cursor.head.position);
        let uncopied = inherited.drain(..applied_count).map(|batch| batch.encoded).collect();
        let start = inherited.back().map_or(cursor.head, SealedBatch::get_head);
        let claim_slot = self.takeover.as_mut().expect("a claim is due").start_claim(tail);
        let Candidacy { node_id, ref address, policy, .. } = self.candidacy;
        let (epoch_id, leader_address) = (EpochId { claim_slot, node_id }, address.clone());
        let role = cursor.get_role().get_successor(self.candidacy.mode).expect("the predecessor permits this mode");
        let contents = ClaimContents {
            role,
            epoch_id,
            predecessor,
            start,
            uncopied,
            inherited,
            leader_address,
            zonal_policy,
            cluster_version: self.cluster_version,
        };
        let writer = self.writer.insert(LogWriter::new(now, policy, contents));
        if self.active_since.is_none() && self.candidacy.duplicates_puts {
            writer.hedge_claim_early();
        }
        self.predecessor = predecessor.map(|epoch_id| (epoch_id, cursor.window));
        self.remaining_early_claims = self.remaining_early_claims.saturating_sub(1);
    }

    /// An announced batch may close the gap before a batch that has landed, which the claim then commits too.
    fn collect_inherited(
        &self,
        tail: &LogTail,
        predecessor: Option<EpochId>,
        decode: BatchDecoder,
    ) -> Result<VecDeque<SealedBatch>, LogError> {
        let mut inherited = VecDeque::new();
        loop {
            let head = inherited.back().map_or(tail.get_cursor().head, SealedBatch::get_head);
            let announced = self.candidacy.announced.iter().find(|batch| batch.encoded.header.extends(&head));
            let batch = match (announced, tail.find_batch_after(head)) {
                (Some(batch), _) => batch.clone(),
                (None, Some((slot_number, encoded))) => {
                    decode_successor(ObjectName::Slot(slot_number), encoded, &head, |batch| decode(batch.clone()))?
                }
                (None, None) => return Ok(inherited),
            };
            if Some(batch.encoded.header.epoch_id) != predecessor {
                return Ok(inherited);
            }
            inherited.push_back(batch);
        }
    }

    /// Returns the next batch that has committed.
    pub fn poll_committed(&mut self) -> Option<SealedBatch> {
        self.writer.as_mut()?.poll_committed()
    }

    /// Makes every unanswered PUT due at once.
    pub fn cancel_backoff(&mut self) {
        self.takeover.iter_mut().for_each(Takeover::cancel_backoff);
        self.writer.iter_mut().for_each(LogWriter::cancel_backoff);
    }

    /// When `poll_request` next has a retry to return.
    pub fn get_deadline(&self) -> Instant {
        let deadlines = self.takeover.iter().map(Takeover::get_deadline);
        deadlines.chain(self.writer.iter().map(LogWriter::get_deadline)).fold(self.get_zonal_deadline(), Instant::min)
    }

    pub fn poll_request(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        delays: HedgeDelays,
    ) -> Option<(EpochTag, StoreRequest)> {
        if let Some((tag, request)) = self.poll_zonal_request(now, tail) {
            return Some((EpochTag::Zonal(tag), request));
        }
        if let Some((tag, request)) = self.writer.as_mut().and_then(|writer| writer.poll_request(now)) {
            return Some((EpochTag::Writer(tag), request));
        }
        // The drained tail can show this with no request in flight, and only a response ends the epoch.
        if self.has_scan_missed_applied_batches(tail) {
            self.takeover.as_mut()?.require_floor_check();
        }
        let rival = self.find_rival(tail);
        let takeover = self.takeover.as_mut()?;
        takeover.fence_limit = rival.and_then(|rival| rival.get_fence_limit(takeover));
        let (tag, request) = takeover.poll_request(now, tail, delays)?;
        Some((EpochTag::Takeover(tag), request))
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        tag: EpochTag,
        response: StoreResponse,
    ) -> Result<Option<EpochEvent>, LogError> {
        let mut event = None;
        match (tag, &mut self.takeover) {
            (EpochTag::Takeover(tag), Some(takeover)) => event = takeover.handle_response(now, tail, tag, response)?,
            (EpochTag::Takeover(_), None) => {}
            (EpochTag::Writer(tag), _) => self.handle_writer_response(now, tail, tag, response),
            (EpochTag::Zonal(tag), _) => self.handle_zonal_response(now, tag, response)?,
        }
        Ok(match event {
            Some(TakeoverEvent::BelowFloor) => Some(EpochEvent::Ended(WriterEvent::BelowFloor)),
            Some(TakeoverEvent::Fenced { claim_slot }) if self.writer.is_some() => {
                self.handle_decided_claim(now, tail, claim_slot)
            }
            _ if self.has_scan_missed_applied_batches(tail) => Some(EpochEvent::Ended(WriterEvent::BelowFloor)),
            _ if self.has_predecessor_passed_claim(tail) => Some(self.abandon_claim(now, tail)),
            // Until the lower slots are known, the foreign one may be the old leader's and not a rival's.
            _ if self.has_foreign_slot && self.is_fenced(tail) => self.handle_foreign_slot(tail),
            _ if self.has_rival_won(tail) => Some(EpochEvent::Ended(WriterEvent::Deposed)),
            _ => None,
        })
    }

    /// `None` while a claim is sent, since the slots then decide it.
    fn find_rival(&self, tail: &LogTail) -> Option<Rival> {
        let takeover = self.takeover.as_ref().filter(|_| self.candidacy.yields_to_rivals && self.writer.is_none())?;
        Rival::find(tail, self.candidacy.node_id, takeover.started_below)
    }

    fn has_rival_won(&self, tail: &LogTail) -> bool {
        self.find_rival(tail).zip(self.takeover.as_ref()).is_some_and(|(rival, takeover)| rival.has_won(takeover))
    }

    fn handle_writer_response(&mut self, now: Instant, tail: &mut LogTail, tag: StreamTag, response: StoreResponse) {
        let (StreamTag::Put { slot_number, .. }
        | StreamTag::Compare(slot_number)
        | StreamTag::Probe { slot_number, .. }) = tag;
        let Some(writer) = self.writer.as_mut().filter(|writer| slot_number >= writer.get_epoch_id().claim_slot) else {
            if let (StreamTag::Put { .. }, Some(takeover)) = (tag, &mut self.takeover) {
                takeover.handle_void_put(now, tail, slot_number, &response);
            }
            return;
        };
        let found_bytes =
            if let StoreResponse::Found(object) = &response { object.bytes.clone() } else { Bytes::new() };
        if let Some(StreamEvent::Foreign(_)) = writer.handle_response(now, tag, response) {
            let is_early_data = matches!(Slot::decode(slot_number, &found_bytes), Ok(Slot::Data { header, .. })
                if !header.is_epoch_proven() && header.epoch_id.claim_slot == writer.get_epoch_id().claim_slot);
            self.has_foreign_slot = true;
            self.has_rival |= !is_early_data;
        }
        if let Some(claim) = writer.get_landed_claim() {
            tail.insert_slot(writer.get_epoch_id().claim_slot, claim.clone());
        }
    }

    /// Of two candidates with one claim slot, the loser steps down. Its data slots may have taken the winner's,
    /// which then takes over from its own epoch, or else the log would have no leader.
    fn handle_foreign_slot(&mut self, tail: &LogTail) -> Option<EpochEvent> {
        if self.has_rival || self.is_active() {
            return Some(EpochEvent::Ended(WriterEvent::Deposed));
        }
        self.has_claim_landed().then(|| {
            let (started_below, candidacy) = (self.get_next_slot(), std::mem::take(&mut self.candidacy));
            let candidacy = Candidacy { started_below, is_leader_alive: true, ..candidacy };
            *self = Self { cluster_version: self.cluster_version, ..Self::new(tail, candidacy) };
            EpochEvent::ClaimVoid
        })
    }

    fn handle_decided_claim(&mut self, now: Instant, tail: &mut LogTail, claim_slot: SlotNumber) -> Option<EpochEvent> {
        let is_valid = tail.get_class(claim_slot) == Some(SlotClass::ValidClaim);
        if (is_valid || is_planted(PlantedBug::AcknowledgeWhenClaimLands)) && !self.has_foreign_slot {
            self.writer.iter_mut().for_each(LogWriter::activate);
            (self.takeover, self.candidacy.announced) = (None, Vec::new());
            let was_active = self.is_active();
            self.active_since = Some(now);
            self.finish_zonal_takeover(now);
            return (!was_active).then_some(EpochEvent::Active);
        }
        let is_predecessor_live =
            tail.get_live_epoch().map(|epoch| epoch.id) == self.predecessor.map(|(epoch_id, _)| epoch_id);
        Some(if is_predecessor_live && !tail.has_decided_seal() && !self.is_active() {
            self.abandon_claim(now, tail)
        } else {
            EpochEvent::Ended(WriterEvent::Deposed)
        })
    }

    /// Whether a slot of the predecessor lies within its window before the undecided claim, which is then void.
    fn has_predecessor_passed_claim(&self, tail: &LogTail) -> bool {
        let (Some(writer), Some((predecessor, window)), false) = (&self.writer, self.predecessor, self.is_active())
        else {
            return false;
        };
        let last_header = tail.iter_headers().rfind(|header| header.epoch_id == predecessor);
        last_header
            .is_some_and(|header| header.slot_number + get_fence_count(window) >= writer.get_epoch_id().claim_slot)
            && !is_planted(PlantedBug::AcknowledgeWhenClaimLands)
    }

    fn abandon_claim(&mut self, now: Instant, tail: &mut LogTail) -> EpochEvent {
        if let (Some(writer), Some(takeover)) = (self.writer.take(), &mut self.takeover) {
            takeover.abandon_claim(now, tail, writer.into_early_slots());
        }
        (self.has_foreign_slot, self.has_rival) = (false, false);
        EpochEvent::ClaimVoid
    }
}
