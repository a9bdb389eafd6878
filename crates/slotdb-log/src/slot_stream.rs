//! Numbers the slots of one log, and sends each until it lands. It does not know what the slots
//! contain, or whether one bucket or a quorum of buckets answers its requests.
//!
//! Invariants:
//! - A slot is at most `window` past the highest slot known to have landed with this stream's bytes.
//! - Every attempt at a slot sends the same bytes, until the slot lands or proves to be foreign.

pub mod store_model;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use slotdb_format::ids::SlotNumber;
use slotdb_format::latency::DEFAULT_INITIAL_LATENCY;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use crate::backoff::{Backoff, HedgeLimiter, get_transfer_time};
use crate::policy::{Pacer, SlotPolicy};

/// How far the stream may run ahead of its oldest missing slot. Bounds a successor's work. At the highest
/// rate it lasts 2 s, since some stores refuse a second PUT of a slow slot for 1 s.
const MAX_RUN_AHEAD: u64 = 2048;
/// No later slot repeats a claim, and every verdict waits for it. So the delay between its hedges doubles
/// from this fraction of the hedge delay.
const CLAIM_HEDGE_DIVISOR: u32 = 16;
/// Once no PUT has been answered for this many hedge delays, the delay of the oldest missing slot no longer doubles.
const OUTAGE_INTERVAL_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StreamTag {
    Put {
        slot_number: SlotNumber,
        sent_at: Instant,
        byte_count: usize,
    },
    /// A read after the PUT's condition failed, or after any failure of the claim's PUT.
    Compare(SlotNumber),
    Probe {
        slot_number: SlotNumber,
        sent_at: Instant,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum StreamEvent {
    /// The slot has this stream's bytes. It is reported once.
    Landed(SlotNumber),
    /// Another process wrote a slot within the window.
    Foreign(SlotNumber),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct MissingSlot {
    chunks: Vec<Bytes>,
    started_at: Instant,
    retry: Backoff,
    /// The PUTs that have no response yet.
    in_flight_count: u32,
    /// If it is the oldest, it is sent again by this time, so that the end of an outage shows soon.
    outage_retry_at: Instant,
    /// Whether a PUT of this slot has been sent again.
    is_retried: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SlotStream {
    pacer: Pacer,
    hedges: HedgeLimiter,
    claim_slot: SlotNumber,
    /// The claim's first hedge has the short delay of its later ones.
    pub is_claim_hedged_early: bool,
    next_slot: SlotNumber,
    highest_landed: SlotNumber,
    missing_slots: BTreeMap<SlotNumber, MissingSlot>,
    reads: VecDeque<(StreamTag, SlotNumber)>,
    current_at: Option<Instant>,
    /// The latest answer to a PUT.
    answered_at: Instant,
}

impl SlotStream {
    /// The first slot is `claim_slot`, and the window counts from it until a higher slot lands.
    pub fn new(policy: SlotPolicy, claim_slot: SlotNumber) -> Self {
        assert!(policy.window > 0, "a window of 0 allows no slot");
        Self {
            pacer: Pacer::new(policy),
            hedges: HedgeLimiter::default(),
            claim_slot,
            is_claim_hedged_early: false,
            next_slot: claim_slot,
            highest_landed: claim_slot,
            missing_slots: BTreeMap::new(),
            reads: VecDeque::new(),
            current_at: None,
            answered_at: Instant(0),
        }
    }

    /// The same for a log whose claim is stored elsewhere. The first slot is the one after `claim_slot`.
    pub fn after_claim(policy: SlotPolicy, claim_slot: SlotNumber) -> Self {
        Self { next_slot: claim_slot.next(), ..Self::new(policy, claim_slot) }
    }

    pub fn get_policy(&self) -> &SlotPolicy {
        &self.pacer.policy
    }

    pub fn get_next_slot(&self) -> SlotNumber {
        self.next_slot
    }

    /// Every slot of this stream below the returned one has landed.
    pub fn get_complete_below(&self) -> SlotNumber {
        self.missing_slots.first_key_value().map_or(self.next_slot, |(&slot_number, _)| slot_number)
    }

    /// The latest start of a slot that landed, or of a probe that found no slot. A successor that
    /// existed at that instant would have fenced the slot.
    pub fn get_current_at(&self) -> Option<Instant> {
        self.current_at
    }

    /// The number, start and contents of each slot that has not landed and has a PUT in flight.
    pub fn iter_sent_slots(&self) -> impl Iterator<Item = (SlotNumber, Instant, &[Bytes])> {
        self.missing_slots
            .iter()
            .filter(|(_, missing)| missing.in_flight_count > 0)
            .map(|(number, missing)| (*number, missing.started_at, missing.chunks.as_slice()))
    }

    pub fn is_window_open(&self) -> bool {
        self.is_in_window(self.next_slot)
    }

    /// Once it holds for `slot_number`, it holds until that slot starts.
    fn is_in_window(&self, slot_number: SlotNumber) -> bool {
        slot_number <= self.get_window_end() && slot_number < self.get_complete_below() + MAX_RUN_AHEAD
    }

    fn get_window_end(&self) -> SlotNumber {
        self.highest_landed + u64::from(self.pacer.policy.window)
    }

    /// When the next slot may start; `Instant::NEVER` until another slot lands. `is_idle` says that no batch is in flight.
    pub fn get_next_slot_time(&self, is_idle: bool) -> Instant {
        if self.is_window_open() { self.pacer.get_next_slot_time(is_idle) } else { Instant::NEVER }
    }

    /// Under a high load, the time between two slots, if a slot may follow the next `requested_count`.
    pub fn get_further_interval(&self, requested_count: usize) -> Option<Duration> {
        self.pacer.get_busy_interval().filter(|_| self.is_in_window(self.next_slot + requested_count as u64))
    }

    /// Whether a slot that is due should start without new writes, to repeat the last ones.
    pub fn needs_repeat_slot(&self, now: Instant) -> bool {
        self.pacer.needs_repeat_slot(now)
    }

    /// The indexes, ascending, of the `batches` that the next slot repeats. `batches` has the time of the first
    /// PUT and the size of each unconfirmed batch, in log order.
    pub fn select_repeats(&self, now: Instant, batches: &[(Instant, usize)]) -> Vec<usize> {
        self.pacer.select_repeats(now, batches)
    }

    /// Starts the slot `get_next_slot()` with the concatenation of `chunks`. Its one new batch has `entry_count`
    /// entries in `byte_count` bytes.
    pub fn start_slot(&mut self, now: Instant, chunks: Vec<Bytes>, entry_count: usize, byte_count: usize) {
        self.start_unpaced_slot(now, chunks);
        self.pacer.record_slot(now, entry_count, byte_count);
    }

    /// The same for a slot that does not delay the next one, such as a claim.
    pub fn start_unpaced_slot(&mut self, now: Instant, chunks: Vec<Bytes>) {
        assert!(self.is_window_open(), "slot {} is outside the window", self.next_slot);
        let missing = MissingSlot {
            chunks,
            started_at: now,
            retry: Backoff::default(),
            in_flight_count: 0,
            outage_retry_at: Instant::NEVER,
            is_retried: false,
        };
        self.missing_slots.insert(self.next_slot, missing);
        self.next_slot = self.next_slot.next();
    }

    /// Reads a slot that any successor must fence and that this stream has not started. If it is
    /// missing, `get_current_at` advances to `now`. With a full window there is no such slot.
    pub fn start_probe(&mut self, now: Instant) {
        let slot_number = self.get_window_end();
        if slot_number >= self.next_slot {
            self.reads.push_back((StreamTag::Probe { slot_number, sent_at: now }, slot_number));
        }
    }

    /// Reports how long packets queue on the network link that the PUTs use.
    pub fn set_link_delay(&mut self, delay: Duration) {
        self.pacer.set_link_delay(delay);
    }

    /// Makes the PUT of every missing slot due at once.
    pub fn cancel_backoff(&mut self) {
        self.missing_slots.values_mut().for_each(|missing| missing.retry = Backoff::default());
    }

    /// When `poll_request` next has a retry to return.
    pub fn get_deadline(&self) -> Instant {
        self.iter_due_times().map(|(_, due_at)| due_at).min().unwrap_or(Instant::NEVER)
    }

    fn iter_due_times(&self) -> impl Iterator<Item = (SlotNumber, Instant)> {
        self.missing_slots.iter().map(|(&number, missing)| (number, self.get_due_time(number, missing)))
    }

    /// A slot's start pays for its first PUT. The later ones wait for the pacer.
    fn get_due_time(&self, slot_number: SlotNumber, missing: &MissingSlot) -> Instant {
        let retry = &missing.retry;
        if *retry == Backoff::default() {
            return Instant(0);
        }
        let due_at = if slot_number == self.claim_slot { retry.due_at } else { self.hedges.get_due_time(retry) };
        let is_oldest = slot_number == self.get_complete_below();
        let outage_retry_at =
            missing.outage_retry_at.max(self.answered_at + self.get_outage_interval() * OUTAGE_INTERVAL_COUNT);
        due_at.min(if is_oldest { outage_retry_at } else { Instant::NEVER }).max(self.pacer.get_next_retry_time())
    }

    fn get_outage_interval(&self) -> Duration {
        self.pacer.get_hedge_delay().max(DEFAULT_INITIAL_LATENCY)
    }

    /// Every request names an [`ObjectName::Slot`].
    pub fn poll_request(&mut self, now: Instant) -> Option<(StreamTag, StoreRequest)> {
        let due_slot = self.iter_due_times().find(|(_, due_at)| *due_at <= now);
        if let Some((slot_number, _)) = due_slot {
            let outage_interval = self.get_outage_interval();
            let missing = self.missing_slots.get_mut(&slot_number).expect("a due slot is missing");
            let is_hedged_early =
                slot_number == self.claim_slot && (self.is_claim_hedged_early || missing.retry != Backoff::default());
            let hedge_delay = self.pacer.get_hedge_delay() / if is_hedged_early { CLAIM_HEDGE_DIVISOR } else { 1 };
            if missing.retry != Backoff::default() {
                missing.is_retried = true;
                self.pacer.record_retry(now);
            }
            missing.in_flight_count += 1;
            if is_planted(PlantedBug::ZonalProofFromPutTime) {
                missing.started_at = now;
            }
            let byte_count = missing.chunks.iter().map(Bytes::len).sum();
            self.pacer.record_put_start(byte_count);
            self.hedges.start_attempt(&mut missing.retry, now, hedge_delay + get_transfer_time(byte_count));
            // A large slot's repeats could fill a slow link.
            let interval = outage_interval + get_transfer_time(byte_count) * 16;
            missing.outage_retry_at = (now + interval).max(missing.started_at + interval * OUTAGE_INTERVAL_COUNT);
            let (name, chunks) = (ObjectName::Slot(slot_number), missing.chunks.clone());
            let request = StoreRequest::Put { name, chunks, condition: PutCondition::CreateOnly };
            return Some((StreamTag::Put { slot_number, sent_at: now, byte_count }, request));
        }
        let (tag, slot_number) = self.reads.pop_front()?;
        Some((tag, StoreRequest::Get(ObjectName::Slot(slot_number))))
    }

    pub fn handle_response(&mut self, now: Instant, tag: StreamTag, response: StoreResponse) -> Option<StreamEvent> {
        if let StreamTag::Put { slot_number, sent_at, byte_count } = tag {
            if response != StoreResponse::Failed {
                self.hedges.record_answer(sent_at);
                self.answered_at = now;
            }
            self.pacer.record_put_end(byte_count);
            self.missing_slots.entry(slot_number).and_modify(|missing| missing.in_flight_count -= 1);
        }
        match (tag, response) {
            (StreamTag::Put { slot_number, sent_at, byte_count }, StoreResponse::Done) => {
                self.pacer.record_put_success(now, sent_at, byte_count);
                return self.mark_landed(slot_number);
            }
            (StreamTag::Put { slot_number, .. }, StoreResponse::ConditionFailed) => {
                if self.missing_slots.contains_key(&slot_number) {
                    self.reads.push_back((StreamTag::Compare(slot_number), slot_number));
                }
            }
            (StreamTag::Put { slot_number, sent_at, .. }, _) => self.handle_put_failure(now, slot_number, sent_at),
            (StreamTag::Compare(slot_number), StoreResponse::Found(object)) => {
                if self.missing_slots.get(&slot_number).is_some_and(|missing| missing.chunks.concat() != object.bytes) {
                    return Some(StreamEvent::Foreign(slot_number));
                }
                return self.mark_landed(slot_number);
            }
            (StreamTag::Compare(slot_number), _) => self.schedule_retry(now, slot_number),
            // This stream has started the slot since, so it may have landed and been collected.
            (StreamTag::Probe { slot_number, .. }, _) if slot_number < self.next_slot => {}
            (StreamTag::Probe { sent_at, .. }, StoreResponse::NotFound) => {
                self.current_at = self.current_at.max(Some(sent_at))
            }
            (StreamTag::Probe { slot_number, .. }, StoreResponse::Found(_)) => {
                return Some(StreamEvent::Foreign(slot_number));
            }
            (StreamTag::Probe { .. }, _) => {}
        }
        None
    }

    fn handle_put_failure(&mut self, now: Instant, slot_number: SlotNumber, sent_at: Instant) {
        let Some(missing) = self.missing_slots.get_mut(&slot_number) else { return };
        self.pacer.record_put_failure(sent_at, missing.is_retried);
        // The PUT may have landed, and a store that limits the writes of a key can refuse the retries for long.
        if slot_number == self.claim_slot {
            self.reads.push_back((StreamTag::Compare(slot_number), slot_number));
        }
        // A hedge that fails leaves the other PUT its time. Only the claim is sent again, if that read finds nothing.
        if missing.in_flight_count == 0 {
            missing.retry.record_failure(now);
        }
    }

    fn schedule_retry(&mut self, now: Instant, slot_number: SlotNumber) {
        if let Some(missing) = self.missing_slots.get_mut(&slot_number) {
            missing.retry.record_failure(now);
        }
    }

    fn mark_landed(&mut self, slot_number: SlotNumber) -> Option<StreamEvent> {
        let missing = self.missing_slots.remove(&slot_number)?;
        if slot_number > self.highest_landed {
            let oldest = self.missing_slots.get(&self.highest_landed.next()).unwrap_or(&missing);
            self.pacer.record_reordering(missing.started_at - oldest.started_at);
            self.highest_landed = slot_number;
        }
        self.current_at = self.current_at.max(Some(missing.started_at));
        Some(StreamEvent::Landed(slot_number))
    }
}
