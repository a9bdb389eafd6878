//! Ends the current epoch: reads or fences every slot until none is missing and the last window of
//! slots are fences, then checks the floor. The caller then starts a [`super::LogWriter`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{Floor, Slot};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use super::tail::{FloorCheck, parse_floor};
use super::{Backoff, LogError, LogTail};

const MAX_CONCURRENT_SLOTS: usize = 256;
/// A takeover waits for its slowest fence, so a slow one is sent again early.
const HEDGE_DELAY: Duration = Duration::from_millis(90);
const MAX_MARGIN: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TakeoverTag {
    Fence(SlotNumber),
    /// A read beside the fence, for a slot that probably exists.
    SpeculativeRead(SlotNumber),
    /// A read after the fence's condition failed.
    Read(SlotNumber),
    Floor(FloorCheck),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TakeoverEvent {
    /// The epoch has ended. Once `poll_committed` is drained, the tail's head is its final one.
    Fenced { claim_slot: SlotNumber },
    /// The floor has passed the tail. Reload from a checkpoint.
    BelowFloor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Takeover {
    /// The old leader had started the slots below this one.
    started_below: SlotNumber,
    /// Every lower slot is known or in `unknown_slots`.
    next_slot: SlotNumber,
    /// The claim goes here.
    end_slot: SlotNumber,
    /// Extra fences for a leader that is still writing. Doubles each time that it outruns them.
    margin: u64,
    unknown_slots: BTreeMap<SlotNumber, Backoff>,
    reads: VecDeque<TakeoverTag>,
    floor_read: Option<Backoff>,
}

impl Takeover {
    /// `started_below` and `margin` are guesses that only affect speed.
    pub fn new(tail: &LogTail, started_below: SlotNumber, margin: u64) -> Self {
        let guessed_end = started_below + get_fence_count(tail.get_epoch_end().1);
        Self {
            started_below,
            next_slot: tail.get_cursor().resume_slot,
            end_slot: guessed_end.max(get_required_end(tail)) + margin,
            margin,
            unknown_slots: BTreeMap::new(),
            reads: VecDeque::new(),
            floor_read: None,
        }
    }

    /// Makes every unanswered fence due at once.
    pub fn cancel_backoff(&mut self) {
        self.unknown_slots.values_mut().for_each(|retry| *retry = Backoff::default());
    }

    /// When `poll_request` next has a retry to return.
    pub fn get_deadline(&self) -> Instant {
        self.unknown_slots.values().chain(&self.floor_read).map(|retry| retry.due_at).min().unwrap_or(Instant::NEVER)
    }

    pub fn poll_request(&mut self, now: Instant, tail: &mut LogTail) -> Option<(TakeoverTag, StoreRequest)> {
        if self.floor_read.is_none() {
            self.schedule_slots(tail);
        }
        if let Some(retry) = &mut self.floor_read {
            retry.is_due(now).then(|| retry.start_hedged_attempt(now, HEDGE_DELAY))?;
            return Some((TakeoverTag::Floor(tail.start_floor_check()), StoreRequest::Get(ObjectName::Floor)));
        }
        if let Some((&slot_number, retry)) = self.unknown_slots.iter_mut().find(|(_, retry)| retry.is_due(now)) {
            retry.start_hedged_attempt(now, HEDGE_DELAY);
            let name = ObjectName::Slot(slot_number);
            let request = StoreRequest::Put { name, chunks: Slot::Fence.encode(), condition: PutCondition::CreateOnly };
            return Some((TakeoverTag::Fence(slot_number), request));
        }
        match self.reads.pop_front()? {
            tag @ (TakeoverTag::SpeculativeRead(slot_number) | TakeoverTag::Read(slot_number)) => {
                Some((tag, StoreRequest::Get(ObjectName::Slot(slot_number))))
            }
            TakeoverTag::Fence(_) | TakeoverTag::Floor(_) => unreachable!("only reads are queued"),
        }
    }

    fn schedule_slots(&mut self, tail: &LogTail) {
        let required_end = get_required_end(tail);
        if required_end > self.end_slot {
            self.end_slot = required_end + self.margin;
            self.margin = (self.margin * 2).clamp(1, MAX_MARGIN);
        }
        self.unknown_slots.retain(|&slot_number, _| !tail.is_known(slot_number));
        while self.next_slot < self.end_slot && self.unknown_slots.len() < MAX_CONCURRENT_SLOTS {
            let slot_number = self.next_slot;
            self.next_slot = slot_number.next();
            if tail.is_known(slot_number) {
                continue;
            }
            self.unknown_slots.insert(slot_number, Backoff::default());
            if slot_number < self.started_below {
                self.reads.push_back(TakeoverTag::SpeculativeRead(slot_number));
            }
        }
        if is_planted(PlantedBug::UnfilledHole) {
            self.unknown_slots = self.unknown_slots.split_off(&tail.get_epoch_end().0);
        }
        if self.unknown_slots.is_empty() {
            self.floor_read = Some(Backoff::default());
        }
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tail: &mut LogTail,
        tag: TakeoverTag,
        response: StoreResponse,
    ) -> Result<Option<TakeoverEvent>, LogError> {
        match (tag, response) {
            (TakeoverTag::Floor(check), response) => {
                let Some(mut floor) = parse_floor(&response)? else {
                    self.floor_read.iter_mut().for_each(|retry| retry.record_failure(now));
                    return Ok(None);
                };
                if is_planted(PlantedBug::SkipFloorCheckAfterFencing) {
                    floor = Floor::default();
                }
                let fenced = TakeoverEvent::Fenced { claim_slot: self.end_slot };
                return Ok(Some(if tail.finish_floor_check(check, floor)? {
                    fenced
                } else {
                    TakeoverEvent::BelowFloor
                }));
            }
            (TakeoverTag::Fence(slot_number), StoreResponse::Done) => {
                tail.insert_slot(slot_number, Arc::new(Slot::Fence))
            }
            (TakeoverTag::Fence(slot_number), StoreResponse::ConditionFailed) => {
                if !tail.is_known(slot_number) {
                    self.reads.push_back(TakeoverTag::Read(slot_number));
                }
            }
            (
                TakeoverTag::Read(slot_number) | TakeoverTag::SpeculativeRead(slot_number),
                StoreResponse::Found(object),
            ) => {
                tail.insert_object(slot_number, &object)?;
            }
            (TakeoverTag::SpeculativeRead(_), _) => {}
            (TakeoverTag::Fence(slot_number) | TakeoverTag::Read(slot_number), _) => {
                if let Some(retry) = self.unknown_slots.get_mut(&slot_number) {
                    retry.record_failure(now);
                }
            }
        }
        Ok(None)
    }
}

/// The lowest slot that could take the claim, given the slots known so far.
fn get_required_end(tail: &LogTail) -> SlotNumber {
    let (epoch_end, window) = tail.get_epoch_end();
    // Fences that the resume slot has passed would count too, but their number is not kept.
    (epoch_end + get_fence_count(window)).max(tail.get_end_slot())
}

fn get_fence_count(window: u32) -> u64 {
    u64::from(window).saturating_sub(u64::from(is_planted(PlantedBug::OneFenceTooFew)))
}
