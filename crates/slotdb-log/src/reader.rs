//! Reads the log from the bucket in rounds.
//!
//! A round reads every unknown slot from the resume slot on, until at least a window of slots after
//! the highest one is missing, and then checks the floor. A completed round has seen every batch
//! that was committed when the round started. If the live epoch has zonal buckets, the round repeats its pass over
//! the regional log until a [`ZonalRead`] shows that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{EncodedBatch, Floor, LogCursor, Slot};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use super::backoff::{FailureStreak, HedgeLimiter};
use super::tail::{FloorCheck, parse_floor};
use super::takeover::get_max_concurrent_slots;
use super::unverified::{MAX_UNVERIFIED_SLOTS, UnverifiedSlots};
use super::zonal::{ScanTag, ZonalRead, ZonalReadStatus};
use super::{Backoff, LogError, LogTail, get_transfer_time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReaderTag {
    pass_number: u64,
    target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Target {
    /// `was_expected` says that a later slot had shown this one to exist before the GET started.
    Slot {
        slot_number: SlotNumber,
        was_expected: bool,
        sent_at: Instant,
    },
    Floor(FloorCheck),
    Zonal(ScanTag),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ReaderEvent {
    /// A slot was read for the first time. It is not yet verified.
    SlotFound(Arc<Slot>),
    /// The pass that began at `started_at` has found the end of the regional log, but has not yet checked the floor.
    ReachedEnd { started_at: Instant },
    /// The round is complete. Once `poll_committed` is drained, the tail was current at `started_at`.
    Current { started_at: Instant },
    /// The regional log lacks batches that the zonal buckets have, and the round continues. It ends once the leader
    /// has copied them or another has taken over.
    AwaitingCopy,
    /// The floor has passed the tail. Reload from a checkpoint.
    BelowFloor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Round {
    started_at: Instant,
    pass_started_at: Instant,
    /// Every lower slot has been requested in this pass, or is known.
    next_slot: SlotNumber,
    reads: BTreeMap<SlotNumber, Backoff>,
    hedges: HedgeLimiter,
    /// For each missing slot, whether it was expected.
    missing: BTreeMap<SlotNumber, bool>,
    found: UnverifiedSlots,
    floor_read: Option<Backoff>,
    /// With the number of the pass in which it started. It outlives that pass.
    zonal: Option<(u64, Box<ZonalRead>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogReader {
    pub tail: LogTail,
    round: Option<Round>,
    /// A round takes several passes if it finds many slots.
    pass_number: u64,
    events: VecDeque<ReaderEvent>,
    reads_zonal_buckets: bool,
    failures: FailureStreak,
}

impl LogReader {
    pub fn new(cursor: LogCursor) -> Self {
        Self {
            tail: LogTail::new(cursor),
            round: None,
            pass_number: 0,
            events: VecDeque::new(),
            reads_zonal_buckets: true,
            failures: FailureStreak::default(),
        }
    }

    /// A reader whose rounds end with the regional log, so they can miss the latest commits in zonal buckets.
    pub fn new_regional(cursor: LogCursor) -> Self {
        Self { reads_zonal_buckets: false, ..Self::new(cursor) }
    }

    /// Discards everything and continues from `cursor`. Responses to earlier requests are ignored.
    pub fn reset(&mut self, cursor: LogCursor) {
        let claimed_below = self.tail.claimed_below;
        *self =
            Self { pass_number: self.pass_number, reads_zonal_buckets: self.reads_zonal_buckets, ..Self::new(cursor) };
        self.tail.claimed_below = claimed_below;
    }

    pub fn is_reading(&self) -> bool {
        self.round.is_some()
    }

    /// Starts a round, abandoning the one in progress.
    pub fn start_round(&mut self, now: Instant) {
        self.pass_number += 1;
        self.round = Some(Round {
            started_at: now,
            pass_started_at: now,
            next_slot: self.tail.get_cursor().resume_slot,
            reads: BTreeMap::new(),
            hedges: HedgeLimiter::default(),
            missing: BTreeMap::new(),
            found: UnverifiedSlots::default(),
            floor_read: None,
            zonal: None,
        });
    }

    pub fn cancel_round(&mut self) {
        self.round = None;
        self.events.clear();
    }

    /// Makes every unanswered read due at once.
    pub fn cancel_backoff(&mut self) {
        self.failures = FailureStreak::default();
        let retries = self.round.iter_mut().flat_map(|round| round.reads.values_mut().chain(&mut round.floor_read));
        retries.for_each(|retry| *retry = Backoff::default());
    }

    /// After [`ReaderEvent::AwaitingCopy`], the zonal batches that follow the tail's head. The last of them may be
    /// unacknowledged, and a takeover may discard those.
    pub fn iter_uncopied(&self) -> impl Iterator<Item = &EncodedBatch> {
        let reads = self.round.iter().flat_map(|round| &round.zonal);
        let run = reads.flat_map(|(_, zonal)| zonal.scan.iter_run());
        run.filter(|batch| batch.header.head.position > self.tail.get_cursor().head.position)
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn poll_event(&mut self) -> Option<ReaderEvent> {
        self.events.pop_front()
    }

    /// When `poll_request` next has a retry to return.
    pub fn get_deadline(&self) -> Instant {
        let limit = self.failures.get_request_limit();
        let retries = self.round.iter().flat_map(|round| {
            let reads = round.reads.values().take(limit).map(|retry| round.hedges.get_due_time(retry));
            reads.chain(round.floor_read.map(|retry| retry.due_at))
        });
        let scans = self.round.iter().flat_map(|round| &round.zonal).map(|(_, zonal)| zonal.scan.get_deadline());
        retries.chain(scans).min().unwrap_or(Instant::NEVER)
    }

    /// A GET is sent again after `hedge_delay`, plus the time to transfer the slots in flight.
    pub fn poll_request(&mut self, now: Instant, hedge_delay: Duration) -> Option<(ReaderTag, StoreRequest)> {
        let (round, tail) = (self.round.as_mut()?, &mut self.tail);
        if let Some((pass_number, zonal)) = &mut round.zonal
            && let Some((tag, request)) = zonal.scan.poll_request(now)
        {
            return Some((ReaderTag { pass_number: *pass_number, target: Target::Zonal(tag) }, request));
        }
        if round.floor_read.is_none() {
            round.schedule_reads(tail);
            if round.reads.is_empty() {
                round.floor_read = Some(Backoff::default());
                round.zonal.iter_mut().for_each(|(_, zonal)| zonal.start_floor_check());
                // A takeover may follow this event, and its fence would hide the missing slot.
                if !round.is_truncated() && round.find_missing_slot(tail).is_none() {
                    self.events.push_back(ReaderEvent::ReachedEnd { started_at: round.pass_started_at });
                }
            }
        }
        let (target, name) = if let Some(retry) = &mut round.floor_read {
            retry.is_due(now).then(|| retry.start_hedged_attempt(now, hedge_delay))?;
            (Target::Floor(tail.start_floor_check()), ObjectName::Floor)
        } else {
            let transfer_time = get_transfer_time(round.found.estimate_bytes(round.reads.len()) as usize);
            let mut reads = round.reads.iter_mut().take(self.failures.get_request_limit());
            let (&slot_number, retry) = reads.find(|(_, retry)| round.hedges.get_due_time(retry) <= now)?;
            round.hedges.start_attempt(retry, now, hedge_delay + transfer_time);
            let was_expected = slot_number < tail.get_complete_below();
            (Target::Slot { slot_number, was_expected, sent_at: now }, ObjectName::Slot(slot_number))
        };
        Some((ReaderTag { pass_number: self.pass_number, target }, StoreRequest::Get(name)))
    }

    pub fn handle_response(&mut self, now: Instant, tag: ReaderTag, response: StoreResponse) -> Result<(), LogError> {
        let Some(round) = &mut self.round else { return Ok(()) };
        match tag.target {
            Target::Zonal(scan_tag) => {
                if let Some((_, zonal)) = round.zonal.as_mut().filter(|(number, _)| *number == tag.pass_number) {
                    zonal.scan.handle_response(now, scan_tag, response)?;
                }
            }
            _ if tag.pass_number != self.pass_number => {}
            Target::Slot { slot_number, was_expected, sent_at } => {
                if response != StoreResponse::Failed {
                    round.hedges.record_answer(sent_at);
                }
                self.failures.record_response(response == StoreResponse::Failed);
                let Some(retry) = round.reads.get_mut(&slot_number) else { return Ok(()) };
                match response {
                    StoreResponse::Found(object) => {
                        self.events.push_back(ReaderEvent::SlotFound(self.tail.insert_object(slot_number, &object)?));
                        round.found.record_slot(object.bytes.len());
                    }
                    StoreResponse::NotFound => drop(round.missing.insert(slot_number, was_expected)),
                    _ => {
                        retry.record_failure(now);
                        return Ok(());
                    }
                }
                round.reads.remove(&slot_number);
            }
            Target::Floor(check) => {
                let Some(floor) = parse_floor(&response)? else {
                    round.floor_read.iter_mut().for_each(|retry| retry.record_failure(now));
                    return Ok(());
                };
                let floor = if is_planted(PlantedBug::SkipFloorCheckOnClaimRead) { Floor::default() } else { floor };
                let round = self.round.take().expect("the round was borrowed above");
                if self.tail.finish_floor_check(check, floor)? {
                    return self.finish_pass(now, round, floor.slot);
                }
                self.events.push_back(ReaderEvent::BelowFloor);
            }
        }
        Ok(())
    }

    fn finish_pass(&mut self, now: Instant, mut round: Round, floor_slot: SlotNumber) -> Result<(), LogError> {
        if let Some(slot_number) = round.find_missing_slot(&self.tail) {
            return Err(LogError::Missing { name: ObjectName::Slot(slot_number) });
        }
        // A checkpoint or a leader's cursor may have moved the resume slot past the floor during the
        // round. A slot below the floor may have been deleted, so its absence is not the end of the log.
        let has_read_below_floor = round.missing.first_key_value().is_some_and(|(first, _)| *first < floor_slot);
        if round.is_truncated() || has_read_below_floor || !self.check_zonal_log(&mut round.zonal, floor_slot) {
            self.start_round(now);
            let next_pass = self.round.as_mut().expect("the round has started");
            (next_pass.started_at, next_pass.zonal) = (round.started_at, round.zonal);
        } else {
            self.events.push_back(ReaderEvent::Current { started_at: round.started_at });
        }
        Ok(())
    }

    /// After a complete pass, returns whether the tail has every zonal commit from before the round. Starts a scan if needed.
    fn check_zonal_log(&mut self, zonal: &mut Option<(u64, Box<ZonalRead>)>, floor_slot: SlotNumber) -> bool {
        let is_checked = self.reads_zonal_buckets && !is_planted(PlantedBug::ZonalReaderSkipsScan);
        let Some(live) = self.tail.get_live_epoch().filter(|_| is_checked) else { return true };
        let cursor = self.tail.get_cursor();
        match zonal.as_mut().map(|(_, zonal)| zonal.finish_pass(&live, &cursor, floor_slot)) {
            Some(ZonalReadStatus::Current) => return true,
            Some(ZonalReadStatus::Scanning) => {}
            Some(ZonalReadStatus::AwaitingCopy) => self.events.push_back(ReaderEvent::AwaitingCopy),
            Some(ZonalReadStatus::Outdated) | None => {
                let Some(quorum) = live.zonal else { return true };
                *zonal = Some((self.pass_number, Box::new(ZonalRead::new(&live, quorum, &cursor))));
            }
        }
        false
    }
}

impl Round {
    /// A slot that was known to exist before the read that did not find it.
    fn find_missing_slot(&self, tail: &LogTail) -> Option<SlotNumber> {
        let mut missing = self.missing.iter();
        missing
            .find(|&(&slot_number, &was_expected)| was_expected && !tail.is_known(slot_number))
            .map(|(number, _)| *number)
    }

    fn is_truncated(&self) -> bool {
        !self.found.has_capacity(0, MAX_UNVERIFIED_SLOTS)
    }

    /// Always true for a pass that is not truncated and has no read in flight.
    fn may_add_read(&self, window: u32) -> bool {
        !self.is_truncated()
            && self.reads.len() < get_max_concurrent_slots(window)
            && self.found.has_capacity(self.reads.len(), u64::MAX)
    }

    fn schedule_reads(&mut self, tail: &LogTail) {
        // A slot that landed after it was read would otherwise be taken for a deleted one.
        let outdated = self.missing.extract_if(..tail.get_complete_below(), |_, was_expected| !*was_expected);
        self.reads.extend(outdated.map(|(slot_number, _)| (slot_number, Backoff::default())));

        // One window shows the end of the log, and a leader lands fewer slots during a GET. The lookahead
        // grows with the number of slots found, to catch up quickly. Before the first epoch, reading past
        // slot 0 tells an empty log from one whose first slot was lost.
        let window = tail.get_max_window();
        let end_slot = tail.get_end_slot() + u64::from(window.max(2)).max(self.found.slot_count);
        self.next_slot = self.next_slot.max(tail.get_cursor().resume_slot);
        while self.next_slot < end_slot && self.may_add_read(window) {
            if !tail.is_known(self.next_slot) {
                self.reads.insert(self.next_slot, Backoff::default());
            }
            self.next_slot = self.next_slot.next();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotdb_format::codec::{ObjectKind, encode_object};
    use slotdb_format::store::StoredObject;
    use slotdb_format::time::Timestamp;

    #[test]
    fn large_slots_limit_the_reads_in_flight_and_end_a_pass() {
        let mut reader = LogReader::new(LogCursor::default());
        reader.start_round(Instant(1));
        let round = reader.round.as_mut().unwrap();
        round.found = UnverifiedSlots { slot_count: 100, byte_count: 200 << 20 };
        round.schedule_reads(&reader.tail);
        assert_eq!(round.reads.len(), 28);
        round.found.byte_count = crate::unverified::MAX_UNVERIFIED_BYTES;
        assert!(round.is_truncated());
    }

    #[test]
    fn only_one_read_is_retried_while_all_fail() {
        let mut reader = LogReader::new(LogCursor { window: 64, ..LogCursor::default() });
        reader.start_round(Instant(0));
        let mut now = Instant(0);
        let responses =
            [StoreResponse::Failed, StoreResponse::Failed, StoreResponse::NotFound, StoreResponse::NotFound];
        let request_counts = responses.map(|response| {
            now = now + Duration::from_secs(1);
            let requests: Vec<_> = std::iter::from_fn(|| reader.poll_request(now, Duration::from_secs(1))).collect();
            requests.iter().for_each(|(tag, _)| reader.handle_response(now, *tag, response.clone()).unwrap());
            requests.len()
        });
        assert_eq!(request_counts, [64, 1, 1, 63]);
    }

    #[test]
    fn reads_in_a_queue_share_their_hedges() {
        let mut reader = LogReader::new(LogCursor { window: 64, ..LogCursor::default() });
        reader.start_round(Instant(0));
        let (mut now, mut queue, mut response_count) = (Instant(0), VecDeque::new(), 0);
        while reader.is_reading() {
            queue.extend(std::iter::from_fn(|| reader.poll_request(now, Duration::from_millis(10))));
            (now, response_count) = (now + Duration::from_millis(3), response_count + 1);
            reader.handle_response(now, queue.pop_front().unwrap().0, StoreResponse::NotFound).unwrap();
        }
        let request_count = response_count + queue.len();
        assert!(request_count <= 75, "request_count is {request_count}");
    }

    #[test]
    fn deleted_slots_are_not_taken_for_the_end_of_the_log_when_the_resume_slot_moves() {
        let (now, cursor) = (Instant(1), LogCursor::default());
        let mut reader = LogReader::new(cursor);
        reader.start_round(now);
        let floor_tag = loop {
            match reader.poll_request(now, Duration::from_secs(1)).expect("the round has a request") {
                (tag, StoreRequest::Get(ObjectName::Floor)) => break tag,
                (tag, _) => reader.handle_response(now, tag, StoreResponse::NotFound).unwrap(),
            }
        };
        let floor = Floor { slot: SlotNumber(100), ..Floor::default() };
        reader.tail.adopt_resume_slot(&LogCursor { resume_slot: floor.slot, ..cursor });
        let bytes = encode_object(ObjectKind::Floor, &floor);
        let object = StoredObject { bytes, version: Default::default(), modified_at: Timestamp(0) };
        reader.handle_response(now, floor_tag, StoreResponse::Found(object)).unwrap();
        assert!(std::iter::from_fn(|| reader.poll_event()).all(|event| !matches!(event, ReaderEvent::Current { .. })));
        assert_eq!(
            reader.poll_request(now, Duration::from_secs(1)).unwrap().1,
            StoreRequest::Get(ObjectName::Slot(floor.slot))
        );
    }
}
