//! Writes one epoch: its claim, then overlapping data slots.
//!
//! Invariants:
//! - Nothing else is written, and nothing commits, until the claim has landed and the floor is checked.
//! - A slot is at most `window` past the highest slot known to have landed with this writer's bytes.
//! - Every attempt at a slot sends the same bytes, until the slot lands or proves to be foreign.
//! - A batch commits when it and every earlier batch is in a landed slot.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use slotdb_format::ids::{EpochId, Position, SlotNumber};
use slotdb_format::log::{CompressedEntries, EncodedBatch, EpochHeader, LogCursor, LogHead, SealedBatch, Slot};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::{Instant, Timestamp};

use super::policy::Pacer;
use super::tail::parse_floor;
use super::{Backoff, LogError, SlotPolicy, get_transfer_time};

/// How far the writer may run ahead of its oldest missing slot. Bounds a successor's work.
const MAX_RUN_AHEAD: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriterTag {
    Put {
        slot_number: SlotNumber,
        sent_at: Instant,
        byte_count: usize,
    },
    /// A read after the PUT's condition failed.
    Compare(SlotNumber),
    Probe {
        slot_number: SlotNumber,
        sent_at: Instant,
    },
    Floor,
}

/// Why the writer can do no more. Its uncommitted batches may or may not have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriterEvent {
    /// Another process wrote one of its slots.
    Deposed,
    /// The floor had passed the claim. Reload from a checkpoint.
    BelowFloor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Claiming,
    CheckingFloor { retry: Backoff, claimed_at: Instant },
    Active,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct UncommittedBatch {
    batch: SealedBatch,
    first_sent_at: Instant,
    is_durable: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct MissingSlot {
    chunks: Vec<Bytes>,
    /// The last position of each batch in the slot, ascending.
    positions: Vec<Position>,
    started_at: Instant,
    retry: Backoff,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogWriter {
    epoch_id: EpochId,
    phase: Phase,
    pacer: Pacer,
    /// The committed prefix.
    cursor: LogCursor,
    next_slot: SlotNumber,
    highest_landed: SlotNumber,
    missing_slots: BTreeMap<SlotNumber, MissingSlot>,
    /// The highest position in each landed slot from the resume slot on.
    landed_slots: BTreeMap<SlotNumber, Position>,
    uncommitted: VecDeque<UncommittedBatch>,
    reads: VecDeque<(WriterTag, SlotNumber)>,
    current_at: Option<Instant>,
    /// Copied into the header of each new slot.
    pub follower_seen_at: Instant,
}

impl LogWriter {
    /// Starts the epoch after the one that ended at `start`. `first_batch` goes in the claim.
    pub fn new(
        now: Instant,
        epoch_id: EpochId,
        policy: SlotPolicy,
        start: LogHead,
        leader_address: String,
        first_batch: Option<(Timestamp, CompressedEntries)>,
    ) -> Self {
        assert!(policy.window > 0, "a window of 0 allows no slot");
        let mut writer = Self {
            epoch_id,
            phase: Phase::Claiming,
            pacer: Pacer::new(policy),
            cursor: LogCursor { head: start, resume_slot: epoch_id.claim_slot, window: policy.window },
            next_slot: epoch_id.claim_slot,
            highest_landed: epoch_id.claim_slot,
            missing_slots: BTreeMap::new(),
            landed_slots: BTreeMap::new(),
            uncommitted: VecDeque::new(),
            reads: VecDeque::new(),
            current_at: None,
            follower_seen_at: now,
        };
        let batches = first_batch.map(|(time, entries)| writer.append_batch(now, time, entries)).into_iter().collect();
        writer.add_slot(now, &Slot::Claim { header: writer.make_header(), start, leader_address, batches });
        writer
    }

    pub fn get_epoch_id(&self) -> EpochId {
        self.epoch_id
    }

    /// Whether the claim has taken effect.
    pub fn is_active(&self) -> bool {
        self.phase == Phase::Active
    }

    /// `None` until the claim has taken effect.
    pub fn get_cursor(&self) -> Option<LogCursor> {
        (self.cursor.resume_slot > self.epoch_id.claim_slot).then_some(self.cursor)
    }

    pub fn get_next_slot(&self) -> SlotNumber {
        self.next_slot
    }

    /// The end of the last batch that was put in a slot.
    pub fn get_written_head(&self) -> LogHead {
        self.uncommitted.back().map_or(self.cursor.head, |uncommitted| uncommitted.batch.get_head())
    }

    pub fn iter_uncommitted(&self) -> impl Iterator<Item = &SealedBatch> {
        self.uncommitted.iter().map(|uncommitted| &uncommitted.batch)
    }

    /// When the oldest uncommitted batch was first sent.
    pub fn get_oldest_write_time(&self) -> Option<Instant> {
        self.uncommitted.front().map(|uncommitted| uncommitted.first_sent_at)
    }

    /// The latest instant at which, provably, no successor had claimed the log.
    pub fn get_current_at(&self) -> Option<Instant> {
        self.current_at.filter(|_| self.is_active())
    }

    /// The latest instant at which, provably, the log had no committed batch past this writer's
    /// cursor. A batch may land, and be read from the bucket, long before its PUT is answered.
    pub fn get_complete_at(&self) -> Option<Instant> {
        Some(self.get_current_at()?.min(self.get_oldest_write_time().unwrap_or(Instant::NEVER)))
    }

    /// When `start_slot` may next be called; `Instant::NEVER` until another slot lands.
    pub fn get_next_slot_time(&self) -> Instant {
        match (self.is_window_open(), self.uncommitted.is_empty()) {
            (false, _) => Instant::NEVER,
            (true, false) => self.pacer.get_next_slot_time(),
            (true, true) => self.pacer.get_idle_slot_time(),
        }
    }

    fn is_window_open(&self) -> bool {
        self.is_active()
            && self.next_slot <= self.get_window_end()
            && self.next_slot < self.get_complete_below() + MAX_RUN_AHEAD
    }

    /// Starts a slot with a new batch, and with the unconfirmed batches that the policy repeats.
    pub fn start_slot(&mut self, now: Instant, time: Timestamp, entries: CompressedEntries) {
        assert!(self.is_window_open(), "slot {} is outside the window", self.next_slot);
        let (mut batches, entry_count) = (self.select_repeats(now), entries.entries.len());
        batches.push(self.append_batch(now, time, entries));
        self.add_slot(now, &Slot::Data { header: self.make_header(), batches });
        self.pacer.record_slot(now, entry_count, !self.is_window_open());
    }

    /// The newest unconfirmed batches within the policy's limit, in log order.
    fn select_repeats(&self, now: Instant) -> Vec<EncodedBatch> {
        let candidates = (self.uncommitted.iter().rev())
            .filter(|uncommitted| !uncommitted.is_durable)
            .filter(|uncommitted| now - uncommitted.first_sent_at >= self.pacer.policy.repeat_after)
            .map(|uncommitted| &uncommitted.batch.encoded);
        let candidate_bytes: usize = candidates.clone().map(|batch| batch.payload.len()).sum();
        let limit = self.pacer.get_repeat_limit(self.next_slot, candidate_bytes / candidates.clone().count().max(1));
        let (mut batches, mut remaining_bytes) = (Vec::new(), limit.byte_count);
        for batch in candidates.take(limit.batch_count) {
            if let Some(byte_count) = remaining_bytes.checked_sub(batch.payload.len()) {
                remaining_bytes = byte_count;
                batches.push(batch.clone());
            }
        }
        batches.reverse();
        batches
    }

    fn append_batch(&mut self, now: Instant, time: Timestamp, entries: CompressedEntries) -> EncodedBatch {
        let batch = SealedBatch::seal(self.epoch_id, self.get_written_head(), time, entries);
        let encoded = batch.encoded.clone();
        let is_durable = is_planted(PlantedBug::AcknowledgeBeforePut);
        self.uncommitted.push_back(UncommittedBatch { batch, first_sent_at: now, is_durable });
        encoded
    }

    fn make_header(&self) -> EpochHeader {
        EpochHeader {
            slot_number: self.next_slot,
            epoch_id: self.epoch_id,
            window: self.cursor.window,
            complete_below: self.get_complete_below(),
            follower_seen_at: self.follower_seen_at,
        }
    }

    fn add_slot(&mut self, now: Instant, slot: &Slot) {
        let positions = slot.get_batches().iter().map(|batch| batch.header.head.position).collect();
        let missing = MissingSlot { chunks: slot.encode(), positions, started_at: now, retry: Backoff::default() };
        self.missing_slots.insert(self.next_slot, missing);
        self.next_slot = self.next_slot.next();
    }

    fn get_complete_below(&self) -> SlotNumber {
        self.missing_slots.first_key_value().map_or(self.next_slot, |(&slot_number, _)| slot_number)
    }

    fn get_window_end(&self) -> SlotNumber {
        self.highest_landed + u64::from(self.cursor.window)
    }

    /// Reads a slot that any successor must fence and that this writer has not started. If it is
    /// missing, `get_current_at` advances to `now`. With a full window there is no such slot.
    pub fn start_probe(&mut self, now: Instant) {
        let slot_number = self.get_window_end();
        if self.is_active() && slot_number >= self.next_slot {
            self.reads.push_back((WriterTag::Probe { slot_number, sent_at: now }, slot_number));
        }
    }

    /// Returns the next batch that has committed.
    pub fn poll_committed(&mut self) -> Option<SealedBatch> {
        if !self.is_active() {
            return None;
        }
        let committed = self.uncommitted.pop_front_if(|uncommitted| uncommitted.is_durable);
        if let Some(committed) = &committed {
            self.cursor.head = committed.batch.get_head();
        }
        while self.landed_slots.get(&self.cursor.resume_slot).is_some_and(|last| *last <= self.cursor.head.position) {
            self.landed_slots.remove(&self.cursor.resume_slot);
            self.cursor.resume_slot = self.cursor.resume_slot.next();
        }
        committed.map(|committed| committed.batch)
    }

    /// Reports whether packets queue on the network link that the PUTs use.
    pub fn set_link_queueing(&mut self, is_queueing: bool) {
        self.pacer.put_window.is_link_queueing = is_queueing;
    }

    /// By how much recent PUTs were slower than usual.
    pub fn get_put_delay(&self) -> Duration {
        self.pacer.get_put_delay()
    }

    /// Makes the PUT of every missing slot due at once.
    pub fn cancel_backoff(&mut self) {
        self.missing_slots.values_mut().for_each(|missing| missing.retry = Backoff::default());
    }

    /// When `poll_request` next has a retry to return.
    pub fn get_deadline(&self) -> Instant {
        match self.phase {
            Phase::CheckingFloor { retry, .. } => retry.due_at,
            _ => self.missing_slots.values().map(|missing| missing.retry.due_at).min().unwrap_or(Instant::NEVER),
        }
    }

    pub fn poll_request(&mut self, now: Instant) -> Option<(WriterTag, StoreRequest)> {
        let hedge_delay = self.pacer.get_hedge_delay();
        if let Phase::CheckingFloor { retry, .. } = &mut self.phase {
            retry.is_due(now).then(|| retry.start_hedged_attempt(now, hedge_delay))?;
            return Some((WriterTag::Floor, StoreRequest::Get(ObjectName::Floor)));
        }
        if let Some((&slot_number, missing)) =
            self.missing_slots.iter_mut().find(|(_, missing)| missing.retry.is_due(now))
        {
            if missing.retry != Backoff::default() {
                self.pacer.record_retry();
            }
            let byte_count = missing.chunks.iter().map(Bytes::len).sum();
            self.pacer.put_window.record_put_start(byte_count);
            missing.retry.start_hedged_attempt(now, hedge_delay + get_transfer_time(byte_count));
            let (name, chunks) = (ObjectName::Slot(slot_number), missing.chunks.clone());
            let request = StoreRequest::Put { name, chunks, condition: PutCondition::CreateOnly };
            return Some((WriterTag::Put { slot_number, sent_at: now, byte_count }, request));
        }
        let (tag, slot_number) = self.reads.pop_front()?;
        Some((tag, StoreRequest::Get(ObjectName::Slot(slot_number))))
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tag: WriterTag,
        response: StoreResponse,
    ) -> Result<Option<WriterEvent>, LogError> {
        if let WriterTag::Put { byte_count, .. } = tag {
            self.pacer.put_window.record_put_end(byte_count);
        }
        match (tag, response) {
            (WriterTag::Floor, response) => return self.handle_floor(now, &response),
            (WriterTag::Put { slot_number, sent_at, byte_count }, StoreResponse::Done) => {
                self.pacer.record_put_success(byte_count, now - sent_at);
                self.mark_landed(slot_number);
            }
            (WriterTag::Put { slot_number, .. }, StoreResponse::ConditionFailed) => {
                if self.missing_slots.contains_key(&slot_number) {
                    self.reads.push_back((WriterTag::Compare(slot_number), slot_number));
                }
            }
            (WriterTag::Put { slot_number, .. }, _) => {
                self.pacer.record_put_failure();
                self.schedule_retry(now, slot_number);
            }
            (WriterTag::Compare(slot_number), StoreResponse::Found(object)) => {
                if self.missing_slots.get(&slot_number).is_some_and(|missing| missing.chunks.concat() != object.bytes) {
                    return Ok(Some(WriterEvent::Deposed));
                }
                self.mark_landed(slot_number);
            }
            (WriterTag::Compare(slot_number), _) => self.schedule_retry(now, slot_number),
            // This writer has started the slot since, so it may have landed and been collected.
            (WriterTag::Probe { slot_number, .. }, _) if slot_number < self.next_slot => {}
            (WriterTag::Probe { sent_at, .. }, StoreResponse::NotFound) => {
                self.current_at = self.current_at.max(Some(sent_at))
            }
            (WriterTag::Probe { .. }, StoreResponse::Found(_)) => return Ok(Some(WriterEvent::Deposed)),
            (WriterTag::Probe { .. }, _) => {}
        }
        Ok(None)
    }

    fn handle_floor(&mut self, now: Instant, response: &StoreResponse) -> Result<Option<WriterEvent>, LogError> {
        let Phase::CheckingFloor { retry, claimed_at } = &mut self.phase else { return Ok(None) };
        match parse_floor(response)? {
            None => retry.record_failure(now),
            Some(floor)
                if floor.slot > self.epoch_id.claim_slot && !is_planted(PlantedBug::SkipFloorCheckAfterClaim) =>
            {
                return Ok(Some(WriterEvent::BelowFloor));
            }
            Some(_) => (self.current_at, self.phase) = (Some(*claimed_at), Phase::Active),
        }
        Ok(None)
    }

    fn schedule_retry(&mut self, now: Instant, slot_number: SlotNumber) {
        if let Some(missing) = self.missing_slots.get_mut(&slot_number) {
            missing.retry.record_failure(now);
        }
    }

    fn mark_landed(&mut self, slot_number: SlotNumber) {
        let Some(missing) = self.missing_slots.remove(&slot_number) else { return };
        for uncommitted in &mut self.uncommitted {
            uncommitted.is_durable |= missing.positions.binary_search(&uncommitted.batch.get_head().position).is_ok();
        }
        self.landed_slots.insert(slot_number, missing.positions.last().copied().unwrap_or_default());
        self.highest_landed = self.highest_landed.max(slot_number);
        match self.phase {
            Phase::Claiming => {
                self.phase = Phase::CheckingFloor { retry: Backoff::default(), claimed_at: missing.started_at }
            }
            // A successor that existed when the slot was started would have fenced it.
            _ => self.current_at = self.current_at.max(Some(missing.started_at)),
        }
    }
}
