//! Scripted scenarios of a writer and a scan on three buckets in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use slotdb_format::ids::{EpochId, NodeId, Position, SlotNumber};
use slotdb_format::log::{Entry, FENCE_OBJECT, LiveEpoch, LogCursor, LogHead, ZonalBucketId, ZonalQuorum};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::time::{Instant, Timestamp};

use super::scan::{ScanMode, ZonalScan};
use super::*;
use crate::error::LogError;
use crate::policy::SlotPolicy;
use crate::{Candidacy, Epoch, EpochEvent, EpochTag, HedgeDelays, LogTail, WriterEvent};

const EPOCH_ID: EpochId = EpochId { claim_slot: SlotNumber(7), node_id: NodeId(1) };
const BUCKET_IDS: [ZonalBucketId; 3] = [ZonalBucketId(0), ZonalBucketId(1), ZonalBucketId(2)];
const STEP: Duration = Duration::from_millis(1);

fn create_quorum(write_quorum: u8) -> ZonalQuorum {
    ZonalQuorum { bucket_ids: BUCKET_IDS, write_quorum, window: 4 }
}

#[derive(Default)]
struct Buckets {
    /// By bucket id and slot number.
    objects: BTreeMap<(u64, u64), Bytes>,
    silent_ids: Vec<u64>,
    request_counts: [usize; 3],
    now: Instant,
}

impl Buckets {
    fn serve_request(&mut self, request: StoreRequest) -> Option<StoreResponse> {
        let (StoreRequest::Put { name, .. } | StoreRequest::Get(name)) = &request else { panic!("{request:?}") };
        let ObjectName::Zonal { bucket_id, epoch_id: EPOCH_ID, slot_number } = *name else { panic!("{name}") };
        self.request_counts[bucket_id.0 as usize] += 1;
        let key = Some((bucket_id.0, slot_number.0)).filter(|_| !self.silent_ids.contains(&bucket_id.0))?;
        Some(match (request, self.objects.get(&key).cloned()) {
            (StoreRequest::Put { condition: PutCondition::CreateOnly, .. }, Some(_)) => StoreResponse::ConditionFailed,
            (StoreRequest::Put { chunks, .. }, _) => {
                self.objects.insert(key, chunks.concat().into());
                StoreResponse::Done
            }
            (_, Some(bytes)) => {
                StoreResponse::Found(StoredObject { bytes, version: Default::default(), modified_at: Timestamp(0) })
            }
            (_, None) => StoreResponse::NotFound,
        })
    }

    /// Advances the time by `STEP`, and returns the number of batches that commit.
    fn run_writer(&mut self, writer: &mut ZonalWriter) -> usize {
        self.now = self.now + STEP;
        while let Some((tag, request)) = writer.poll_request(self.now) {
            self.serve_request(request)
                .into_iter()
                .for_each(|response| writer.handle_response(self.now, tag, response));
        }
        std::iter::from_fn(|| writer.poll_committed()).count()
    }

    fn write_batch(&mut self, writer: &mut ZonalWriter) -> usize {
        writer.start_slot(
            self.now,
            Timestamp(0),
            vec![Entry { origin: None, effects: Vec::new() }].into(),
            Default::default(),
        );
        self.run_writer(writer)
    }

    /// Returns the last position of the run and the scan's duration, or `None` after a second.
    fn run_scan(&mut self, mode: ScanMode, write_quorum: u8) -> Result<Option<(u64, Duration)>, LogError> {
        let mut scan = ZonalScan::new(mode, EPOCH_ID, create_quorum(write_quorum), (LogHead::default(), None));
        let started_at = self.now;
        while self.now - started_at < Duration::from_secs(1) {
            // A round of requests is sent before any of them is answered.
            while let requests @ [_, ..] = &std::iter::from_fn(|| scan.poll_request(self.now)).collect::<Vec<_>>()[..] {
                for (tag, request) in requests {
                    if let Some(response) = self.serve_request(request.clone()) {
                        scan.handle_response(self.now, *tag, response)?;
                    }
                }
            }
            if scan.is_complete() {
                return Ok(Some((scan.get_head().position.0, self.now - started_at)));
            }
            self.now = self.now + STEP;
        }
        Ok(None)
    }
}

fn create_writer(write_quorum: u8) -> ZonalWriter {
    let policy = ZonalPolicy { quorum: create_quorum(write_quorum), copy_interval: ZonalPolicy::DEFAULT_COPY_INTERVAL };
    ZonalWriter::new(EPOCH_ID, policy, SlotPolicy::default(), LogHead::default())
}

#[test]
fn quorum_of_three_commits_nothing_without_one_bucket_and_reports_it_after_three_timeouts() {
    let (mut buckets, mut writer) = (Buckets::default(), create_writer(3));
    assert_eq!(buckets.write_batch(&mut writer), 1);
    buckets.silent_ids = vec![2];
    let silent_at = buckets.now;
    while writer.adapter.is_quorum_reachable() {
        let is_open = writer.stream.is_window_open() && (buckets.now - silent_at).as_millis() % 16 == 0;
        assert_eq!(if is_open { buckets.write_batch(&mut writer) } else { buckets.run_writer(&mut writer) }, 0);
    }
    assert!((45..=60).contains(&(buckets.now - silent_at).as_millis()), "{:?}", buckets.now - silent_at);
    assert_eq!([0, 1, 2].map(|index| writer.adapter.is_bucket_reachable(index)), [true, true, false]);
}

#[test]
fn one_pause_of_the_writer_makes_no_bucket_unreachable() {
    let (mut buckets, mut writer) = (Buckets::default(), create_writer(3));
    buckets.write_batch(&mut writer);
    buckets.silent_ids = vec![0, 1, 2];
    buckets.write_batch(&mut writer);
    buckets.now = buckets.now + Duration::from_secs(60);
    buckets.run_writer(&mut writer);
    assert!(writer.adapter.is_quorum_reachable());
}

#[test]
fn quorum_of_two_commits_without_one_bucket_and_rarely_sends_to_it_until_it_returns() {
    let (mut buckets, mut writer) = (Buckets { silent_ids: vec![0], ..Buckets::default() }, create_writer(2));
    (0..1000).for_each(|_| assert_eq!(buckets.write_batch(&mut writer), 1));
    assert!(writer.adapter.is_quorum_reachable() && buckets.request_counts[0] < 100, "{:?}", buckets.request_counts);
    buckets.silent_ids.clear();
    (0..500).for_each(|_| _ = buckets.write_batch(&mut writer));
    buckets.silent_ids = vec![1];
    assert_eq!(buckets.write_batch(&mut writer), 1);
}

#[test]
fn lost_response_is_confirmed_by_comparing_the_bytes() {
    let (mut buckets, mut writer) = (Buckets::default(), create_writer(3));
    writer.start_slot(
        buckets.now,
        Timestamp(0),
        vec![Entry { origin: None, effects: Vec::new() }].into(),
        Default::default(),
    );
    let (tag, request) = writer.poll_request(buckets.now).unwrap();
    buckets.serve_request(request);
    writer.handle_response(buckets.now, tag, StoreResponse::Failed);
    assert_eq!((0..100).map(|_| buckets.run_writer(&mut writer)).sum::<usize>(), 1);
    assert!(!writer.is_fenced());
}

#[test]
fn probe_proves_the_writer_current_only_with_a_quorum_of_buckets() {
    for (write_quorum, silent_ids, is_proof) in [(3, vec![], true), (3, vec![1], false), (2, vec![1], true)] {
        let (mut buckets, mut writer) = (Buckets { silent_ids, ..Buckets::default() }, create_writer(write_quorum));
        writer.stream.start_probe(Instant(5));
        buckets.run_writer(&mut writer);
        assert_eq!(writer.stream.get_current_at(), is_proof.then_some(Instant(5)));
    }
}

#[test]
fn scan_of_two_buckets_finds_every_batch_although_one_is_empty_and_stops_the_writer() {
    let (mut buckets, mut writer) = (Buckets::default(), create_writer(3));
    (0..20).for_each(|_| _ = buckets.write_batch(&mut writer));
    buckets.objects.retain(|(bucket_id, _), _| *bucket_id != 0);
    buckets.silent_ids = vec![2];
    assert_eq!(buckets.run_scan(ScanMode::Fence, 3), Ok(Some((20, Duration::ZERO))));
    buckets.silent_ids.clear();
    assert_eq!((buckets.write_batch(&mut writer), writer.is_fenced()), (0, true));
}

#[test]
fn scan_needs_two_buckets_and_waits_for_the_third_with_a_quorum_of_two() {
    let mut buckets = Buckets { silent_ids: vec![1, 2], ..Buckets::default() };
    assert_eq!(buckets.run_scan(ScanMode::Read, 3), Ok(None));
    buckets.silent_ids = vec![2];
    assert_eq!(buckets.run_scan(ScanMode::Read, 3), Ok(Some((0, Duration::ZERO))));
    assert_eq!(buckets.run_scan(ScanMode::Read, 2), Ok(None));
    assert!(buckets.objects.is_empty(), "a reader writes nothing");
}

#[test]
fn scan_of_a_quorum_of_two_finds_the_batch_that_only_a_slow_bucket_has() {
    for mode in [ScanMode::Read, ScanMode::Fence] {
        let mut buckets = Buckets { silent_ids: vec![2], ..Buckets::default() };
        assert_eq!(buckets.write_batch(&mut create_writer(2)), 1);
        buckets.objects.retain(|(bucket_id, _), _| *bucket_id != 0);
        buckets.silent_ids = vec![1];
        assert_eq!(buckets.run_scan(mode, 2), Ok(None));
        buckets.silent_ids.clear();
        assert_eq!(buckets.run_scan(mode, 2), Ok(Some((1, Duration::ZERO))));
    }
}

#[test]
fn scan_ends_its_run_at_a_gap_and_tolerates_one_damaged_copy() {
    let (mut buckets, mut writer) = (Buckets::default(), create_writer(3));
    (0..4).for_each(|_| _ = buckets.write_batch(&mut writer));
    buckets.objects.retain(|(_, slot_number), _| *slot_number != 3);
    buckets.objects.insert((0, 1), Bytes::from_static(b"damaged"));
    assert_eq!(buckets.run_scan(ScanMode::Fence, 3), Ok(Some((2, Duration::ZERO))));
    assert_eq!(buckets.objects[&(0, 3)], FENCE_OBJECT.as_slice());
    buckets.objects.extend([1, 2].map(|bucket_id| ((bucket_id, 1), Bytes::from_static(b"damaged"))));
    assert!(matches!(buckets.run_scan(ScanMode::Fence, 3), Err(LogError::Damaged { .. })));
}

#[test]
fn regional_copy_waits_for_its_interval_and_is_full_until_the_regional_log_catches_up() {
    let (mut buckets, mut writer) = (Buckets::default(), create_writer(3));
    assert_eq!(writer.copy.get_next_slot_time(), Instant::NEVER);
    buckets.write_batch(&mut writer);
    assert_eq!(writer.copy.take_slot_batches(buckets.now).len(), 1);
    let due_at = buckets.now + ZonalPolicy::DEFAULT_COPY_INTERVAL;
    while !writer.copy.is_full() {
        buckets.write_batch(&mut writer);
    }
    assert_eq!((writer.copy.get_next_slot_time(), writer.copy.take_slot_batches(buckets.now).len()), (due_at, 2047));
    assert!(writer.copy.is_full(), "a batch counts until its regional slot has landed");
    writer.copy.release_batches(Position(1));
    assert_eq!((writer.copy.is_full(), writer.copy.get_next_slot_time()), (false, Instant::NEVER));
}

#[test]
fn buckets_must_pass_more_rounds_after_each_fallback() {
    let (mut buckets, mut check) = (Buckets::default(), BucketCheck::new(Instant(0), create_quorum(3)));
    let mut run_check = |check: &mut BucketCheck, silent_ms| {
        let started_at = buckets.now;
        while !check.has_passed() {
            buckets.now = buckets.now + STEP;
            buckets.silent_ids = if (buckets.now - started_at).as_millis() < silent_ms { vec![1] } else { Vec::new() };
            while let Some((tag, request)) = check.poll_request(buckets.now, EPOCH_ID) {
                buckets.serve_request(request).inspect(|response| check.handle_response(buckets.now, tag, response));
            }
        }
        check.record_fallback(buckets.now, Duration::ZERO);
        (buckets.now - started_at).as_millis()
    };
    assert_eq!([0, 0, 0, 500].map(|silent_ms| run_check(&mut check, silent_ms)), [100, 400, 1600, 7400]);
}

#[test]
fn candidate_steps_down_if_its_scan_lacks_applied_batches() {
    let live = LiveEpoch {
        role: Default::default(),
        id: EPOCH_ID,
        format_version: 3,
        zonal: Some(create_quorum(3)),
        resume_head: LogHead::default(),
        resume_zonal_slot: None,
    };
    // Position 1 is applied, and no bucket has its slot any longer.
    let head = LogHead { position: Position(1), ..LogHead::default() };
    let mut tail = LogTail::new(LogCursor { head, resume_slot: SlotNumber(8), window: 2, epoch: Some(live) });
    let mut epoch = Epoch::new(&tail, Candidacy::default());
    let mut buckets = Buckets { silent_ids: vec![2], ..Buckets::default() };
    let mut events = Vec::new();
    while events.is_empty() && buckets.now - Instant(0) < Duration::from_secs(10) {
        buckets.now = buckets.now + STEP;
        while events.is_empty()
            && let Some((tag, request)) = epoch.poll_request(buckets.now, &mut tail, HedgeDelays::default())
        {
            let response = match (tag, &request) {
                (EpochTag::Zonal(_), _) => buckets.serve_request(request),
                (_, StoreRequest::Put { .. }) => Some(StoreResponse::Done),
                _ => Some(StoreResponse::NotFound),
            };
            if let Some(response) = response {
                events.extend(epoch.handle_response(buckets.now, &mut tail, tag, response).unwrap());
            }
        }
    }
    assert_eq!(events, [EpochEvent::Ended(WriterEvent::BelowFloor)]);
}

#[test]
fn collection_follows_the_floor_and_keeps_the_fences_of_ended_epochs() {
    let live = LiveEpoch {
        role: Default::default(),
        id: EPOCH_ID,
        format_version: 3,
        zonal: Some(create_quorum(3)),
        resume_head: LogHead::default(),
        resume_zonal_slot: Some(SlotNumber(40)),
    };
    let cursor = LogCursor { resume_slot: SlotNumber(9), epoch: Some(live), ..LogCursor::default() };
    let get_garbage =
        |claim_slot| ZonalGarbage::from_floor(&cursor, EpochId { claim_slot: SlotNumber(claim_slot), ..EPOCH_ID });
    let expected = [ZonalGarbage::AllButFences, ZonalGarbage::SlotsThrough(SlotNumber(40)), ZonalGarbage::Nothing];
    assert_eq!([8, 7, 9].map(get_garbage), expected);
    let objects = [(40, true), (41, false)];
    let is_deleted =
        expected.map(|garbage| objects.map(|(slot, is_fence)| garbage.includes_slot(SlotNumber(slot), is_fence)));
    assert_eq!(is_deleted, [[false, true], [true, false], [false, false]]);
}

#[test]
fn policy_refuses_a_repeated_bucket_and_an_invalid_quorum() {
    let repeated = ZonalPolicy::new([BUCKET_IDS[0], BUCKET_IDS[1], BUCKET_IDS[0]], 3);
    assert_eq!(repeated, Err(ZonalPolicyError::RepeatedBucket { first: 1, second: 3 }));
    for write_quorum in [1, 2, 4] {
        assert_eq!(ZonalPolicy::new(BUCKET_IDS, write_quorum), Err(ZonalPolicyError::InvalidWriteQuorum(write_quorum)));
    }
}
