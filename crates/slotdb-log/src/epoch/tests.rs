//! Candidates that start far behind the end of the log, against a bucket in memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slotdb_format::latency::LatencyEstimator;
use slotdb_format::log::{Entry, Floor, LogCursor};
use slotdb_format::store::StoredObject;

use super::*;

const WINDOW: u32 = 64;
const STEP: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<ObjectName, Bytes>,
    put_count: usize,
}

impl Bucket {
    fn execute_request(&mut self, request: StoreRequest) -> StoreResponse {
        match request {
            StoreRequest::Put { name, chunks, .. } => {
                self.put_count += 1;
                if self.objects.contains_key(&name) {
                    return StoreResponse::ConditionFailed;
                }
                self.objects.insert(name, chunks.concat().into());
                StoreResponse::Done
            }
            StoreRequest::Get(name) => self.objects.get(&name).cloned().map_or(StoreResponse::NotFound, |bytes| {
                StoreResponse::Found(StoredObject {
                    bytes,
                    version: Default::default(),
                    modified_at: Default::default(),
                })
            }),
            request => panic!("unexpected request {request:?}"),
        }
    }
}

struct Process {
    tail: LogTail,
    epoch: Epoch,
    now: Instant,
    max_held_count: usize,
}

impl Process {
    fn new(node_number: u8, cursor: LogCursor, started_below: SlotNumber) -> Self {
        let policy = SlotPolicy { window: WINDOW, max_bytes_per_second: 0, ..SlotPolicy::default() };
        let node_id = NodeId(node_number.into());
        let candidacy = Candidacy { node_id, policy, started_below, yields_to_rivals: true, ..Candidacy::default() };
        let tail = LogTail::new(cursor);
        Self { epoch: Epoch::new(&tail, candidacy), tail, now: Instant(0), max_held_count: 0 }
    }

    /// Executes every due request, and returns the event that makes the epoch active or ends it.
    fn run_step(&mut self, bucket: &mut Bucket) -> Option<EpochEvent> {
        self.now = self.now + STEP;
        self.max_held_count = self.max_held_count.max(self.tail.iter_headers().count());
        while self.tail.poll_committed().unwrap().is_some() {}
        if self.epoch.is_claim_due(&self.tail) {
            self.epoch.send_claim(self.now, &mut self.tail).unwrap();
        }
        let poll_request = || self.epoch.poll_request(self.now, &mut self.tail, HedgeDelays::default());
        let requests: Vec<_> = std::iter::from_fn(poll_request).collect();
        let responses: Vec<_> =
            requests.into_iter().map(|(tag, request)| (tag, bucket.execute_request(request))).collect();
        responses.into_iter().find_map(|(tag, response)| {
            let event = self.epoch.handle_response(self.now, &mut self.tail, tag, response).unwrap();
            event.filter(|event| *event != EpochEvent::ClaimVoid)
        })
    }

    fn run_takeover(&mut self, bucket: &mut Bucket) -> EpochEvent {
        (0..1000).find_map(|_| self.run_step(bucket)).expect("the takeover ends within 1,000 rounds of requests")
    }

    /// Returns the cursor after the last of `slot_count` slots, each of which must commit.
    fn write_slots(&mut self, slot_count: u64, bucket: &mut Bucket) -> LogCursor {
        for _ in 0..slot_count {
            let entries = slotdb_format::log::Entries::from(vec![Entry { origin: None, effects: Vec::new() }]);
            self.epoch.get_writer_mut().unwrap().start_slot(self.now, Default::default(), entries.into());
            assert_eq!((self.run_step(bucket), self.epoch.poll_committed().is_some()), (None, true));
        }
        assert_eq!(self.epoch.poll_committed(), None);
        self.epoch.get_writer().unwrap().get_cursor().unwrap()
    }
}

/// Returns the first leader of a log, and its cursor after one slot.
fn start_leader(bucket: &mut Bucket) -> (Process, LogCursor) {
    let mut leader = Process::new(1, LogCursor::default(), SlotNumber(0));
    assert_eq!(leader.run_takeover(bucket), EpochEvent::Active);
    let cursor = leader.write_slots(1, bucket);
    (leader, cursor)
}

#[test]
fn standby_with_a_long_backlog_holds_few_slots_and_fences_only_the_last() {
    let mut bucket = Bucket::default();
    let (mut leader, cursor) = start_leader(&mut bucket);
    let end = leader.write_slots(2000, &mut bucket);
    let mut standby = Process::new(2, cursor, end.resume_slot);
    bucket.put_count = 0;
    assert_eq!(standby.run_takeover(&mut bucket), EpochEvent::Active);
    assert_eq!(standby.epoch.get_writer().unwrap().get_written_head(), end.head);
    assert!(standby.max_held_count <= 512, "max_held_count is {}", standby.max_held_count);
    assert!(bucket.put_count <= 6 * WINDOW as usize, "put_count is {}", bucket.put_count);
}

#[test]
fn standby_whose_backlog_was_collected_finds_the_floor_after_one_pass() {
    let mut bucket = Bucket::default();
    let (_, cursor) = start_leader(&mut bucket);
    bucket.objects.insert(ObjectName::Floor, Floor { slot: SlotNumber(3000), ..Floor::default() }.encode());
    bucket.put_count = 0;
    let event = Process::new(2, cursor, SlotNumber(3000)).run_takeover(&mut bucket);
    assert_eq!((event, bucket.put_count), (EpochEvent::Ended(WriterEvent::BelowFloor), 512));
}

#[test]
fn candidate_that_its_predecessor_has_outrun_leaves_it_the_log() {
    let mut bucket = Bucket::default();
    let (mut leader, cursor) = start_leader(&mut bucket);
    let mut candidate = Process::new(2, cursor, cursor.resume_slot);
    leader.write_slots(2000, &mut bucket);
    assert_eq!(candidate.run_takeover(&mut bucket), EpochEvent::Ended(WriterEvent::Deposed));
    leader.write_slots(10, &mut bucket);
}

#[test]
fn candidate_leaves_the_log_to_a_later_epoch_unless_a_fence_is_in_its_way() {
    let deposed = EpochEvent::Ended(WriterEvent::Deposed);
    for (slot_count, expected) in [(45, deposed), (300, deposed), (0, EpochEvent::Active), (30, EpochEvent::Active)] {
        let mut bucket = Bucket::default();
        let (_, cursor) = start_leader(&mut bucket);
        // The candidate's first fences end 40 slots after the winner's claim.
        let mut winner = Process::new(2, cursor, SlotNumber(0));
        let mut candidate = Process::new(3, cursor, SlotNumber(0));
        let takeover = Takeover::new(&candidate.tail, SlotNumber(0), u64::from(WINDOW / 4) + 40);
        candidate.epoch.takeover = Some(takeover);
        assert_eq!(winner.run_takeover(&mut bucket), EpochEvent::Active);
        winner.write_slots(slot_count, &mut bucket);
        assert_eq!(candidate.run_takeover(&mut bucket), expected, "slot_count {slot_count}");
        if expected == deposed {
            winner.write_slots(200, &mut bucket);
        }
    }
}

#[test]
fn successor_of_a_candidate_claims_past_its_fences() {
    let mut bucket = Bucket::default();
    let (_, cursor) = start_leader(&mut bucket);
    let mut candidate = Process::new(2, cursor, cursor.resume_slot);
    // The margin is that for a leader that still writes.
    candidate.epoch.takeover = Some(Takeover::new(&candidate.tail, cursor.resume_slot, u64::from(2 * WINDOW)));
    candidate.run_step(&mut bucket);
    let started_below = candidate.epoch.get_next_slot();
    assert_eq!(Process::new(3, cursor, started_below).run_takeover(&mut bucket), EpochEvent::Active);
    assert!(candidate.epoch.is_known_to_successor(started_below));
    assert!(!candidate.epoch.is_known_to_successor(cursor.resume_slot));
}

#[test]
fn fences_that_wait_in_a_queue_are_hedged_with_a_backoff() {
    let mut bucket = Bucket::default();
    let (_, cursor) = start_leader(&mut bucket);
    let (mut tail, delays) = (LogTail::new(cursor), HedgeDelays::default());
    let mut takeover = Takeover::new(&tail, cursor.resume_slot, 0);
    let hedge_delay = LatencyEstimator::default().get_high() * 5 / 4;
    let (mut now, mut queue) = (Instant(0), VecDeque::new());
    // The store answers eight requests in each hedge delay, in the order of their arrival.
    while !takeover.are_slots_known(&tail) {
        queue.extend(std::iter::from_fn(|| takeover.poll_request(now, &mut tail, delays)));
        now = now + hedge_delay / 8;
        let (tag, request) = queue.pop_front().unwrap();
        takeover.handle_response(now, &mut tail, tag, bucket.execute_request(request)).unwrap();
    }
    assert!(queue.len() <= 2 * WINDOW as usize, "{} requests are queued", queue.len());
}

/// Returns the takeover after its first requests, the first PUTs of its fences, and their duplicates.
fn start_duplicated_takeover(tail: &mut LogTail) -> (Takeover, [Vec<(TakeoverTag, StoreRequest)>; 2]) {
    let mut takeover = Takeover::new(tail, tail.get_cursor().resume_slot, 0);
    takeover.duplicate_count = usize::MAX;
    let requests = std::iter::from_fn(|| takeover.poll_request(Instant(0), tail, HedgeDelays::default()));
    let mut puts: Vec<_> = requests.filter(|(_, request)| matches!(request, StoreRequest::Put { .. })).collect();
    let duplicates = puts.split_off(WINDOW as usize);
    assert!(duplicates.iter().all(|(tag, _)| matches!(tag, TakeoverTag::DuplicateFence(_))));
    (takeover, [puts, duplicates])
}

#[test]
fn either_put_of_a_duplicated_fence_decides_its_slot() {
    let mut bucket = Bucket::default();
    let mut tail = LogTail::new(start_leader(&mut bucket).1);
    let (mut takeover, [firsts, duplicates]) = start_duplicated_takeover(&mut tail);
    for (tag, request) in firsts.into_iter().step_by(2).chain(duplicates.into_iter().skip(1).step_by(2)) {
        assert!(!takeover.are_slots_known(&tail));
        takeover.handle_response(Instant(0), &mut tail, tag, bucket.execute_request(request)).unwrap();
    }
    assert!(takeover.are_slots_known(&tail));
}

#[test]
fn throttled_duplicates_cause_no_request_and_delay_no_hedge() {
    let (mut tail, delays) = (LogTail::new(start_leader(&mut Bucket::default()).1), HedgeDelays::default());
    let (mut takeover, [_, duplicates]) = start_duplicated_takeover(&mut tail);
    for (tag, _) in duplicates {
        takeover.handle_response(Instant(0), &mut tail, tag, StoreResponse::Failed).unwrap();
    }
    let hedge_at = Instant(0) + LatencyEstimator::default().get_high() * 5 / 4;
    let request_counts = [hedge_at - STEP, hedge_at]
        .map(|now| std::iter::from_fn(|| takeover.poll_request(now, &mut tail, delays)).count());
    assert_eq!(request_counts, [0, WINDOW as usize]);
}

#[test]
fn fence_that_lands_at_its_timeout_is_read_while_its_hedge_hangs() {
    let mut bucket = Bucket::default();
    let (_, cursor) = start_leader(&mut bucket);
    let (mut tail, delays) = (LogTail::new(cursor), HedgeDelays::default());
    let mut takeover = Takeover::new(&tail, cursor.resume_slot, 0);
    let now = Instant(0) + Duration::from_secs(1);
    let [mut fences, mut hedges] = [Instant(0), now]
        .map(|time| std::iter::from_fn(|| takeover.poll_request(time, &mut tail, delays)).collect::<Vec<_>>());
    // All first PUTs hang, and so does the hedge of the highest slot.
    for (tag, request) in hedges.split_off(1) {
        takeover.handle_response(now, &mut tail, tag, bucket.execute_request(request)).unwrap();
    }
    assert!(takeover.poll_request(now, &mut tail, delays).is_none());
    let (tag, request) = fences.remove(0);
    bucket.execute_request(request);
    takeover.handle_response(now, &mut tail, tag, StoreResponse::Failed).unwrap();
    let (tag, request) = takeover.poll_request(now, &mut tail, delays).expect("a read is due");
    takeover.handle_response(now, &mut tail, tag, bucket.execute_request(request)).unwrap();
    assert!(takeover.are_slots_known(&tail));
}
