//! Ends the live epoch: fences or reads every slot below the claim's, and then checks the floor.
//!
//! Until a claim is sent, its slot moves past every epoch that the slots show, by that epoch's window.
//! The floor check starts only after every lower slot, and a claim that was sent, is known. Before that, a PUT
//! could still succeed in a slot that is deleted after the check.
//!
//! A long backlog is taken in passes, as a reader takes it. The floor check between two passes starts while a slot
//! below the claim's is unknown, so it lets the tail release slots and never decides the claim.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{EpochHeader, Floor, Slot};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use crate::announced::{AnnouncedSlots, PREFIX_BYTES};
use crate::backoff::{Backoff, FailureStreak};
use crate::error::LogError;
use crate::tail::{FloorCheck, LogTail, parse_floor};
use crate::unknown_slot::{HedgeDelays, SlotRequest, UnknownSlot};
use crate::unverified::{MAX_UNVERIFIED_SLOTS, UnverifiedSlots};
use crate::validity::get_fence_count;
use crate::writer::EarlySlot;

/// While a sealer reads a long log, it writes a fence this often, so that no node takes over.
pub const SEAL_FENCE_INTERVAL: Duration = Duration::from_secs(2);
/// Catching up on a log with a small window needs this many requests in flight too.
const MIN_CONCURRENT_SLOTS: usize = 128;
pub(crate) const MAX_MARGIN: u64 = 1024;
/// A guess of the old leader's progress that is further past the known slots is ignored.
const MAX_UNREAD_SLOTS: u64 = 1 << 16;
/// Every verdict of a new leader waits for the floor, so this many GETs race.
const FLOOR_READ_COPIES: usize = 3;

/// Covers a leader's slots in flight, the window after them, and a margin of two windows.
pub(crate) fn get_max_concurrent_slots(window: u32) -> usize {
    (4 * window as usize).max(MIN_CONCURRENT_SLOTS)
}

/// How many requests overlap in a takeover from a leader with `window` and `in_flight_count` slots in flight: a fence
/// and a GET for each of those, as many new slots and duplicates, a window of fences, the GETs ahead and the claim.
pub fn get_takeover_request_count(window: u32, in_flight_count: u64) -> usize {
    (4 * in_flight_count.min(window.into()) + u64::from(window) + get_read_ahead(window) + 1) as usize
}

/// How many slots past the old leader's last known one are read beside their fences.
fn get_read_ahead(window: u32) -> u64 {
    u64::from(window / 4)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TakeoverTag {
    Fence(SlotNumber),
    /// A hedge or a retry of the slot's first PUT.
    RepeatedFence(SlotNumber),
    /// A second PUT beside the first, which shortens the wait for the slowest fence.
    DuplicateFence(SlotNumber),
    /// A read beside the fence, for a slot that may exist.
    SpeculativeRead(SlotNumber),
    /// A read after the fence failed.
    Read(SlotNumber),
    /// Either read, of only the start of an announced slot.
    ReadPrefix {
        slot_number: SlotNumber,
        is_speculative: bool,
    },
    Floor(FloorCheck),
    /// Ends the pass that had scheduled the slots below `end_slot`.
    PassFloor {
        check: FloorCheck,
        end_slot: SlotNumber,
    },
}

fn create_fence(slot_number: SlotNumber) -> StoreRequest {
    let name = ObjectName::Slot(slot_number);
    StoreRequest::Put { name, chunks: Slot::Fence.encode(), condition: PutCondition::CreateOnly }
}

fn create_read_tag(slot_number: SlotNumber, is_speculative: bool) -> TakeoverTag {
    if is_speculative { TakeoverTag::SpeculativeRead(slot_number) } else { TakeoverTag::Read(slot_number) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TakeoverEvent {
    /// Every slot below `claim_slot` is decided, and so is a claim that was sent to it. Without one, the epoch
    /// has ended: once `poll_committed` is drained, the tail's head is its final one.
    Fenced { claim_slot: SlotNumber },
    /// The floor has passed the tail. Reload from a checkpoint.
    BelowFloor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum FloorRead {
    NotStarted,
    Running(Backoff),
    Passed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Takeover {
    /// The old leader had started the slots below this one.
    pub(crate) started_below: SlotNumber,
    /// Every lower slot is known or in `unknown_slots`.
    next_slot: SlotNumber,
    /// Every lower slot is known, or has had its speculative read queued.
    next_read: SlotNumber,
    claim_slot: SlotNumber,
    is_claim_sent: bool,
    /// Extra fences for a leader that is still writing. Doubles each time that it outruns them.
    margin: u64,
    /// The old leader has written all the slots that were read ahead.
    is_leader_writing: bool,
    /// The floor is checked before the claim only if a decision depends on it.
    pub(crate) may_defer_floor_check: bool,
    pub(crate) announced: AnnouncedSlots,
    /// Replaces the number of slots in a pass.
    pub(crate) pass_slot_count: Option<NonZeroU64>,
    /// This slot and the higher ones are read, and not fenced.
    pub(crate) fence_limit: Option<SlotNumber>,
    /// How many of the first fences are still to be sent twice.
    pub(crate) duplicate_count: usize,
    pass: UnverifiedSlots,
    /// `Some` while the floor check after a pass runs.
    pass_floor_read: Option<Backoff>,
    unknown_slots: BTreeMap<SlotNumber, UnknownSlot>,
    speculative_reads: BTreeSet<SlotNumber>,
    /// The slots of this candidate's void epochs, which serve as fences, and those in flight of its own epoch that it ends.
    void_slots: BTreeMap<SlotNumber, Arc<Slot>>,
    queued_reads: VecDeque<(TakeoverTag, StoreRequest)>,
    floor_read: FloorRead,
    delays: HedgeDelays,
    /// The hedges that landed while the first PUT of their slot was unanswered.
    overtaking_hedge_count: usize,
    /// Of the PUTs. A slot that is found ends it too.
    failures: FailureStreak,
}

impl Takeover {
    /// `started_below` and `margin` are guesses that only affect speed.
    pub fn new(tail: &LogTail, started_below: SlotNumber, margin: u64) -> Self {
        let resume_slot = tail.get_cursor().resume_slot;
        // It comes from a peer, and each slot below it gets a fence.
        let started_below =
            if started_below <= tail.get_end_slot() + MAX_UNREAD_SLOTS { started_below } else { SlotNumber(0) };
        let mut takeover = Self {
            started_below,
            next_slot: resume_slot,
            next_read: resume_slot,
            claim_slot: started_below + get_fence_count(tail.get_cursor().window),
            is_claim_sent: false,
            margin,
            is_leader_writing: false,
            may_defer_floor_check: false,
            announced: AnnouncedSlots::default(),
            pass_slot_count: None,
            fence_limit: None,
            duplicate_count: 0,
            pass: UnverifiedSlots::default(),
            pass_floor_read: None,
            unknown_slots: BTreeMap::new(),
            speculative_reads: BTreeSet::new(),
            void_slots: BTreeMap::new(),
            queued_reads: VecDeque::new(),
            floor_read: FloorRead::NotStarted,
            delays: HedgeDelays::default(),
            overtaking_hedge_count: 0,
            failures: FailureStreak::default(),
        };
        takeover.started_below = started_below.max(takeover.get_written_end(tail));
        takeover.claim_slot = takeover.claim_slot.max(takeover.get_required_end(tail)) + margin;
        takeover
    }

    /// The fences end below this slot.
    pub(crate) fn get_claim_slot(&self) -> SlotNumber {
        self.claim_slot
    }

    /// Whether the old epoch has ended and no claim is sent. The tail then gives the live epoch and its final head.
    pub(crate) fn is_fenced(&self, tail: &LogTail) -> bool {
        !self.is_claim_sent
            && self.are_slots_known(tail)
            && (self.floor_read == FloorRead::Passed || !self.needs_floor_check(tail))
    }

    /// Whether nothing suggests that a claim would be void if it were sent now, beside the fences.
    pub(crate) fn may_claim_early(&self, tail: &LogTail) -> bool {
        let is_reading = self.speculative_reads.first().is_some_and(|first| *first <= self.get_written_end(tail));
        !self.is_claim_sent
            && !self.is_leader_writing
            && (!self.needs_floor_check(tail) || is_planted(PlantedBug::EarlyClaimAfterOldEpoch))
            && (self.void_slots.is_empty() || !is_reading)
    }

    /// Whether every slot below the claim's is known.
    pub(crate) fn are_slots_known(&self, tail: &LogTail) -> bool {
        self.next_slot >= self.claim_slot
            && self.unknown_slots.keys().all(|&slot_number| tail.is_known(slot_number))
            && (self.is_claim_sent || self.get_required_end(tail) <= self.claim_slot)
    }

    /// Whether a read has found the first unknown slot after `slot_number` missing.
    pub(crate) fn has_found_gap_after(&self, slot_number: SlotNumber) -> bool {
        self.unknown_slots.range(slot_number.next()..).next().is_some_and(|(_, unknown)| unknown.was_missing)
    }

    pub(crate) fn has_put_in_flight_after(&self, slot_number: SlotNumber) -> bool {
        self.unknown_slots.range(slot_number.next()..).any(|(_, unknown)| unknown.has_put_in_flight())
    }

    /// A claim that names no predecessor is valid wherever it lands, and another node's claim may have changed the live epoch.
    fn needs_floor_check(&self, tail: &LogTail) -> bool {
        !self.may_defer_floor_check
            || tail.get_cursor().epoch.is_none()
            || tail.iter_undecided_claims().any(|slot_number| !self.void_slots.contains_key(&slot_number))
    }

    /// Fixes the claim's slot and returns it. The caller sends the claim, and adds it to `tail` when it has landed.
    pub(crate) fn start_claim(&mut self, tail: &mut LogTail) -> SlotNumber {
        (self.is_claim_sent, self.floor_read) = (true, FloorRead::NotStarted);
        if !is_planted(PlantedBug::ReuseEpochId) {
            tail.claimed_below = self.claim_slot.next();
        }
        self.claim_slot
    }

    /// Continues past the slots of a void epoch, the first of which is its claim.
    pub(crate) fn abandon_claim(&mut self, now: Instant, tail: &mut LogTail, slots: Vec<EarlySlot>) {
        (self.is_claim_sent, self.floor_read) = (false, FloorRead::NotStarted);
        for EarlySlot { slot, put_response } in slots {
            self.await_own_put(now, self.claim_slot, slot);
            put_response.inspect(|response| self.handle_void_put(now, tail, self.claim_slot, response));
            self.claim_slot = self.claim_slot.next();
        }
        self.schedule_slots(tail);
    }

    /// Lets a PUT of `slot` that this process sent at `sent_at` stand for that slot's first fence.
    pub(crate) fn await_own_put(&mut self, sent_at: Instant, slot_number: SlotNumber, slot: Arc<Slot>) {
        let mut unknown = UnknownSlot::default();
        unknown.start_request(sent_at, self.delays);
        self.unknown_slots.insert(slot_number, unknown);
        self.void_slots.insert(slot_number, slot);
    }

    /// Makes `is_fenced` false until a new floor check has passed.
    pub(crate) fn require_floor_check(&mut self) {
        (self.may_defer_floor_check, self.floor_read) = (false, FloorRead::NotStarted);
    }

    /// Makes every unanswered request due at once.
    pub fn cancel_backoff(&mut self) {
        self.failures = FailureStreak::default();
        self.unknown_slots.values_mut().for_each(|unknown| *unknown = UnknownSlot::default());
    }

    /// When `poll_request` next has a retry to return.
    pub fn get_deadline(&self) -> Instant {
        let floor_due_at = if let FloorRead::Running(retry) = self.floor_read { retry.due_at } else { Instant::NEVER };
        let floor_due_at = self.pass_floor_read.map_or(floor_due_at, |retry| retry.due_at.min(floor_due_at));
        let unknown_slots = self.unknown_slots.values().rev().take(self.failures.get_request_limit());
        unknown_slots.map(|unknown| unknown.get_due_time(self.delays)).fold(floor_due_at, Instant::min)
    }

    /// Returns the highest slots first. They are certain to need their fences, and the lower ones mostly exist.
    ///
    /// The caller must drain the committed batches of `tail` between calls, or a long backlog makes no progress.
    pub fn poll_request(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        delays: HedgeDelays,
    ) -> Option<(TakeoverTag, StoreRequest)> {
        self.schedule_slots(tail);
        let delays = delays.with_early_hedges(self.overtaking_hedge_count, self.unknown_slots.len());
        self.delays = delays;
        let mut unknown_slots = self.unknown_slots.iter_mut().rev().take(self.failures.get_request_limit());
        if let Some((&slot_number, unknown)) = unknown_slots.find(|(_, unknown)| unknown.get_due_time(delays) <= now) {
            if self.fence_limit.is_some_and(|limit| slot_number >= limit) {
                unknown.replace_fence_with_read();
            }
            let create_tag = if unknown.was_put_sent { TakeoverTag::RepeatedFence } else { TakeoverTag::Fence };
            if unknown.start_request(now, delays) == SlotRequest::Read {
                return Some(self.create_read(slot_number, false));
            }
            return Some((create_tag(slot_number), create_fence(slot_number)));
        }
        if let Some(slot_number) = self.poll_duplicate() {
            return Some((TakeoverTag::DuplicateFence(slot_number), create_fence(slot_number)));
        }
        if let Some(request) = self.poll_pass_floor_read(now, tail) {
            return Some(request);
        }
        if self.floor_read == FloorRead::NotStarted && self.is_floor_check_due(tail) {
            self.floor_read = FloorRead::Running(Backoff::default());
        }
        if let FloorRead::Running(retry) = &mut self.floor_read
            && retry.is_due(now)
        {
            let copy_count = if *retry == Backoff::default() { FLOOR_READ_COPIES } else { 1 };
            retry.start_hedged_attempt(now, delays.get);
            let read = (TakeoverTag::Floor(tail.start_floor_check()), StoreRequest::Get(ObjectName::Floor));
            self.queued_reads.extend(std::iter::repeat_n(read, copy_count));
        }
        self.queued_reads.pop_front()
    }

    /// Duplicates follow all first PUTs, so that a limit of the request rate refuses only them. The old leader's PUT
    /// is the duplicate for a slot that it has started.
    fn poll_duplicate(&mut self) -> Option<SlotNumber> {
        let mut unstarted_slots = self.unknown_slots.range_mut(self.started_below..).rev();
        let (&slot_number, unknown) =
            (self.duplicate_count > 0).then(|| unstarted_slots.find(|(_, unknown)| unknown.may_duplicate()))??;
        self.duplicate_count -= 1;
        unknown.start_duplicate();
        Some(slot_number)
    }

    /// A pass ends when its slots are known and their batches applied, and another slot is left.
    fn poll_pass_floor_read(&mut self, now: Instant, tail: &mut LogTail) -> Option<(TakeoverTag, StoreRequest)> {
        let has_pass_ended = self.next_slot < self.claim_slot && self.unknown_slots.is_empty();
        if !has_pass_ended || tail.iter_committed().next().is_some() {
            self.pass_floor_read = None;
            return None;
        }
        let retry = self.pass_floor_read.get_or_insert_default();
        retry.is_due(now).then(|| retry.start_hedged_attempt(now, self.delays.get))?;
        let tag = TakeoverTag::PassFloor { check: tail.start_floor_check(), end_slot: self.next_slot };
        Some((tag, StoreRequest::Get(ObjectName::Floor)))
    }

    fn create_read(&self, slot_number: SlotNumber, is_speculative: bool) -> (TakeoverTag, StoreRequest) {
        let name = ObjectName::Slot(slot_number);
        if slot_number < self.announced.end_slot {
            let request = StoreRequest::GetPrefix { name, byte_count: PREFIX_BYTES };
            return (TakeoverTag::ReadPrefix { slot_number, is_speculative }, request);
        }
        (create_read_tag(slot_number, is_speculative), StoreRequest::Get(name))
    }

    fn is_floor_check_due(&self, tail: &LogTail) -> bool {
        match self.is_claim_sent {
            true => self.are_slots_known(tail) && tail.is_known(self.claim_slot),
            false => self.are_slots_known(tail) && self.needs_floor_check(tail),
        }
    }

    fn schedule_slots(&mut self, tail: &LogTail) {
        if !self.is_claim_sent {
            self.move_claim_slot(tail);
        }
        let window = tail.get_max_window();
        self.unknown_slots.retain(|&slot_number, _| !tail.is_known(slot_number));
        let max_concurrent_count = get_max_concurrent_slots(window);
        let default_count = MAX_UNVERIFIED_SLOTS.max(2 * max_concurrent_count as u64);
        let pass_slot_count = match is_planted(PlantedBug::TakeoverInOnePass) {
            true => u64::MAX,
            false => self.pass_slot_count.map_or(default_count, NonZeroU64::get),
        };
        // The old leader had long confirmed nearly all lower slots.
        let expected_below = SlotNumber(self.started_below.0.saturating_sub(max_concurrent_count as u64));
        self.next_read = self.next_read.max(expected_below);
        while self.next_slot < self.claim_slot {
            if !tail.is_known(self.next_slot) && !self.unknown_slots.contains_key(&self.next_slot) {
                let in_flight_count = self.unknown_slots.len();
                if in_flight_count >= max_concurrent_count || !self.pass.has_capacity(in_flight_count, pass_slot_count)
                {
                    break;
                }
                let is_expected = self.next_slot < expected_below;
                let unknown = if is_expected { UnknownSlot::new_expected() } else { UnknownSlot::default() };
                self.unknown_slots.insert(self.next_slot, unknown);
            }
            self.next_slot = self.next_slot.next();
        }
        let read_ahead = if self.is_leader_writing { u64::from(window) } else { get_read_ahead(window) };
        let read_end = (self.started_below.max(self.get_written_end(tail)) + read_ahead).min(self.next_slot);
        for slot_number in (self.next_read.0..read_end.0).map(SlotNumber) {
            if !tail.is_known(slot_number) {
                self.speculative_reads.insert(slot_number);
                self.queued_reads.push_back(self.create_read(slot_number, true));
            }
            self.next_read = slot_number.next();
        }
        if is_planted(PlantedBug::UnfilledHole) {
            self.unknown_slots = self.unknown_slots.split_off(&self.get_written_end(tail));
        }
    }

    fn move_claim_slot(&mut self, tail: &LogTail) {
        let (required_end, window) = (self.get_required_end(tail), tail.get_max_window());
        let read_ahead = get_read_ahead(window);
        // A leader that writes is up to a window past its landed slots, and lands another window during a PUT.
        let is_newly_writing =
            !self.is_leader_writing && read_ahead > 0 && self.get_written_end(tail) >= self.started_below + read_ahead;
        if is_newly_writing {
            (self.is_leader_writing, self.margin) = (true, self.margin.max(2 * u64::from(window)));
        }
        if required_end > self.claim_slot || is_newly_writing {
            self.claim_slot = self.claim_slot.max(required_end + self.margin);
            self.margin = (self.margin * 2).clamp(1, MAX_MARGIN);
            self.floor_read = FloorRead::NotStarted;
        }
    }

    /// The lowest slot that could take the claim, whichever of the known claims are valid.
    fn get_required_end(&self, tail: &LogTail) -> SlotNumber {
        let cursor = tail.get_cursor();
        let end_slots =
            self.iter_headers(tail).map(|header| header.slot_number.next() + get_fence_count(header.window));
        let end_slots = end_slots.chain([tail.get_end_slot(), tail.claimed_below]);
        end_slots.fold(cursor.resume_slot + get_fence_count(cursor.window), SlotNumber::max)
    }

    /// One past the highest known slot of another leader or candidate.
    fn get_written_end(&self, tail: &LogTail) -> SlotNumber {
        let mut headers = self.iter_headers(tail).filter(|header| header.slot_number != self.claim_slot);
        headers.next_back().map_or(tail.get_cursor().resume_slot, |header| header.slot_number.next())
    }

    fn iter_headers<'a>(&'a self, tail: &'a LogTail) -> impl DoubleEndedIterator<Item = &'a EpochHeader> {
        let is_own = |header: &EpochHeader| {
            self.void_slots.get(&header.slot_number).is_some_and(|slot| slot.get_header() == Some(header))
        };
        tail.iter_headers().filter(move |header| !is_own(header))
    }

    /// Takes the response to a PUT that a void epoch of this candidate sent.
    pub(crate) fn handle_void_put(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        slot_number: SlotNumber,
        response: &StoreResponse,
    ) {
        if let Some(slot) = self.void_slots.get(&slot_number).cloned() {
            self.handle_put(now, tail, (slot_number, slot), response);
        }
    }

    fn handle_put(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        (slot_number, slot): (SlotNumber, Arc<Slot>),
        response: &StoreResponse,
    ) {
        let is_refused = *response == StoreResponse::ConditionFailed;
        if *response == StoreResponse::Done || (is_refused && is_planted(PlantedBug::FailedFenceNotRead)) {
            self.record_slot(tail, slot_number, 0);
            tail.insert_slot(slot_number, slot);
        } else if let Some(unknown) = self.unknown_slots.get_mut(&slot_number) {
            unknown.record_put_failure(now, is_refused);
        }
        // A store that limits the writes of a key refuses the early hedges beside the PUT that it accepts.
        let is_early_hedge = self.delays.early_fence.is_some()
            && self.unknown_slots.get(&slot_number).is_none_or(UnknownSlot::has_put_in_flight);
        let has_failed = *response == StoreResponse::Failed;
        if !(has_failed && is_early_hedge) {
            self.failures.record_response(has_failed);
        } else if self.unknown_slots.contains_key(&slot_number) && self.speculative_reads.insert(slot_number) {
            // A PUT may have landed without a response, and those in flight may hang until their timeout.
            self.queued_reads.push_back(self.create_read(slot_number, true));
        }
    }

    /// Call it before the slot is added to `tail`.
    fn record_slot(&mut self, tail: &LogTail, slot_number: SlotNumber, byte_count: usize) {
        if !tail.is_known(slot_number) {
            self.pass.record_slot(byte_count);
        }
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        tag: TakeoverTag,
        response: StoreResponse,
    ) -> Result<Option<TakeoverEvent>, LogError> {
        if let TakeoverTag::SpeculativeRead(slot_number) = tag {
            self.speculative_reads.remove(&slot_number);
        }
        match (tag, response) {
            (TakeoverTag::Floor(check), response) => return self.handle_floor(now, tail, check, &response),
            (TakeoverTag::PassFloor { check, end_slot }, response) => {
                let Some(retry) = self.pass_floor_read.as_mut().filter(|_| end_slot == self.next_slot) else {
                    return Ok(None);
                };
                match parse_floor(&response)? {
                    None => retry.record_failure(now),
                    Some(floor) if !tail.finish_floor_check(check, floor)? => {
                        return Ok(Some(TakeoverEvent::BelowFloor));
                    }
                    Some(_) => (self.pass, self.pass_floor_read) = (UnverifiedSlots::default(), None),
                }
            }
            (TakeoverTag::ReadPrefix { slot_number, is_speculative }, StoreResponse::Found(object)) => {
                self.handle_prefix(tail, slot_number, is_speculative, &object.bytes)
            }
            (TakeoverTag::ReadPrefix { slot_number, is_speculative }, response) => {
                // Only a whole read reports an empty object as damaged.
                if response == StoreResponse::Failed && !is_speculative {
                    self.announced.end_slot = self.announced.end_slot.min(slot_number);
                }
                return self.handle_response(now, tail, create_read_tag(slot_number, is_speculative), response);
            }
            (TakeoverTag::RepeatedFence(slot_number), response) => {
                let is_first_response =
                    self.unknown_slots.get(&slot_number).is_some_and(|unknown| !unknown.has_put_failed);
                self.overtaking_hedge_count += usize::from(is_first_response && response == StoreResponse::Done);
                self.handle_put(now, tail, (slot_number, Arc::new(Slot::Fence)), &response)
            }
            // A store that limits the writes of a key refuses every duplicate, which says nothing about the first PUT.
            (TakeoverTag::DuplicateFence(_), StoreResponse::Failed) => {}
            (TakeoverTag::Fence(slot_number) | TakeoverTag::DuplicateFence(slot_number), response) => {
                self.handle_put(now, tail, (slot_number, Arc::new(Slot::Fence)), &response)
            }
            (
                TakeoverTag::Read(slot_number) | TakeoverTag::SpeculativeRead(slot_number),
                StoreResponse::Found(object),
            ) => {
                self.failures.record_response(false);
                self.record_slot(tail, slot_number, object.bytes.len());
                tail.insert_object(slot_number, &object)?;
            }
            // The old leader's PUT is in flight. Waiting for it to refuse the fence would add a GET to the slowest PUT.
            (TakeoverTag::SpeculativeRead(slot_number), StoreResponse::NotFound)
                if slot_number < self.started_below
                    && self.unknown_slots.get(&slot_number).is_some_and(UnknownSlot::is_first_put_pending) =>
            {
                self.queued_reads.push_back(self.create_read(slot_number, true));
            }
            (TakeoverTag::SpeculativeRead(_), _) => {}
            (TakeoverTag::Read(slot_number), response) => {
                if self.fence_limit.is_some() {
                    self.failures.record_response(response == StoreResponse::Failed);
                }
                if let Some(unknown) = self.unknown_slots.get_mut(&slot_number) {
                    unknown.record_read_failure(now, response == StoreResponse::NotFound);
                }
            }
        }
        self.schedule_slots(tail);
        Ok(None)
    }

    fn handle_prefix(&mut self, tail: &mut LogTail, slot_number: SlotNumber, is_speculative: bool, prefix: &Bytes) {
        self.failures.record_response(false);
        if let Some(slot) = self.announced.complete_slot(slot_number, prefix, tail) {
            self.record_slot(tail, slot_number, prefix.len());
            tail.insert_slot(slot_number, Arc::new(slot));
        }
        if !tail.is_known(slot_number) {
            let request = StoreRequest::Get(ObjectName::Slot(slot_number));
            self.queued_reads.push_back((create_read_tag(slot_number, is_speculative), request));
        } else if is_speculative {
            self.speculative_reads.remove(&slot_number);
        }
    }

    fn handle_floor(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        check: FloorCheck,
        response: &StoreResponse,
    ) -> Result<Option<TakeoverEvent>, LogError> {
        let FloorRead::Running(retry) = &mut self.floor_read else { return Ok(None) };
        let Some(mut floor) = parse_floor(response)? else {
            retry.record_failure(now);
            return Ok(None);
        };
        let skipping_bug = match self.is_claim_sent {
            true => PlantedBug::SkipFloorCheckAfterClaim,
            false => PlantedBug::SkipFloorCheckAfterFencing,
        };
        if is_planted(skipping_bug) {
            floor = Floor::default();
        }
        if !tail.finish_floor_check(check, floor)? {
            return Ok(Some(TakeoverEvent::BelowFloor));
        }
        // The response may be to an earlier check, which does not cover the slots seen since.
        if !tail.is_verified_below(self.claim_slot + u64::from(self.is_claim_sent)) {
            return Ok(None);
        }
        self.floor_read = FloorRead::Passed;
        Ok(Some(TakeoverEvent::Fenced { claim_slot: self.claim_slot }))
    }
}
