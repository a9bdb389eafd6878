//! Presents three zonal buckets to a [`SlotStream`](crate::slot_stream::SlotStream) as one log.
//!
//! Invariants:
//! - A PUT is `Done` only once `write_quorum` buckets have the slot's bytes.
//! - A probe is `NotFound` only if `write_quorum` buckets lack the slot.
//! - Each request of the stream gets one response, which does not wait for a bucket that cannot change it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use slotdb_format::ids::{EpochId, SlotNumber};
use slotdb_format::log::ZonalQuorum;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use super::health::{Attempt, BUCKET_COUNT, BucketHealth};
use crate::backoff::Backoff;
use crate::slot_stream::StreamTag;

type BucketSet = [bool; BUCKET_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QuorumTag {
    slot_number: SlotNumber,
    /// The request of the stream that this one is a part of.
    stream_tag: StreamTag,
    kind: RequestKind,
    attempt: Attempt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum RequestKind {
    Put,
    /// A read of one bucket after its PUT's condition failed.
    Compare,
    Probe,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum QuorumEvent {
    Response(StreamTag, StoreResponse),
    /// A bucket has other bytes than the stream's in a slot, so a candidate is scanning the epoch.
    Foreign,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PendingSlot {
    chunks: Vec<Bytes>,
    confirmed: BucketSet,
    /// Each unanswered PUT of the stream, with the buckets from which it awaits an answer.
    puts: Vec<(StreamTag, BucketSet)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PendingSlotProbe {
    stream_tag: StreamTag,
    awaited: BucketSet,
    missing_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct QuorumAdapter {
    epoch_id: EpochId,
    quorum: ZonalQuorum,
    slots: BTreeMap<SlotNumber, PendingSlot>,
    probes: Vec<PendingSlotProbe>,
    put_health: BucketHealth,
    probe_health: BucketHealth,
    /// Limits the first PUTs to an unreachable bucket, each of which may hold a connection until it times out.
    put_retries: [Backoff; BUCKET_COUNT],
    probe_retries: [Backoff; BUCKET_COUNT],
    requests: VecDeque<(QuorumTag, StoreRequest)>,
    events: VecDeque<QuorumEvent>,
}

impl QuorumAdapter {
    pub fn new(epoch_id: EpochId, quorum: ZonalQuorum) -> Self {
        Self {
            epoch_id,
            quorum,
            slots: BTreeMap::new(),
            probes: Vec::new(),
            put_health: BucketHealth::default(),
            probe_health: BucketHealth::default(),
            put_retries: Default::default(),
            probe_retries: Default::default(),
            requests: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    pub fn is_bucket_reachable(&self, bucket_index: usize) -> bool {
        self.put_health.is_reachable(bucket_index) && self.probe_health.is_reachable(bucket_index)
    }

    /// Whether `write_quorum` buckets answer PUTs, and as many answer probes.
    pub fn is_quorum_reachable(&self) -> bool {
        self.put_health.count_reachable().min(self.probe_health.count_reachable()) >= self.quorum.write_quorum.into()
    }

    /// When `expire_requests` may next change which buckets are reachable.
    pub fn get_deadline(&self) -> Instant {
        self.put_health.get_deadline().min(self.probe_health.get_deadline())
    }

    pub fn expire_requests(&mut self, now: Instant) {
        self.put_health.expire_requests(now);
        self.probe_health.expire_requests(now);
    }

    /// Takes a request of the stream. No PUT gets `ConditionFailed`, so every GET is a probe.
    pub fn start_request(&mut self, now: Instant, stream_tag: StreamTag, request: StoreRequest) {
        match request {
            StoreRequest::Put { name: ObjectName::Slot(slot_number), chunks, .. } => {
                let awaited = match self.slots.get(&slot_number) {
                    Some(slot) => slot.confirmed.map(|is_confirmed| !is_confirmed),
                    None => select_buckets(now, &self.put_health, &mut self.put_retries),
                };
                let slot = PendingSlot { chunks, confirmed: BucketSet::default(), puts: Vec::new() };
                self.slots.entry(slot_number).or_insert(slot).puts.push((stream_tag, awaited));
                iter_buckets(awaited)
                    .for_each(|index| self.send(now, slot_number, stream_tag, RequestKind::Put, index));
                self.answer_puts(slot_number);
            }
            StoreRequest::Get(ObjectName::Slot(slot_number)) => {
                let awaited = select_buckets(now, &self.probe_health, &mut self.probe_retries);
                self.probes.push(PendingSlotProbe { stream_tag, awaited, missing_count: 0 });
                iter_buckets(awaited)
                    .for_each(|index| self.send(now, slot_number, stream_tag, RequestKind::Probe, index));
                self.answer_probes();
            }
            request => unreachable!("a slot stream only PUTs and GETs slots, but sent {request:?}"),
        }
    }

    fn send(&mut self, now: Instant, slot_number: SlotNumber, stream_tag: StreamTag, kind: RequestKind, index: usize) {
        let name = ObjectName::Zonal { bucket_id: self.quorum.bucket_ids[index], epoch_id: self.epoch_id, slot_number };
        let mut attempt = Attempt { bucket_index: index, sent_at: now, byte_count: 0 };
        let request = match kind {
            RequestKind::Put => {
                let chunks = self.slots[&slot_number].chunks.clone();
                attempt.byte_count = chunks.iter().map(Bytes::len).sum();
                self.put_health.record_request(attempt);
                StoreRequest::Put { name, chunks, condition: PutCondition::CreateOnly }
            }
            RequestKind::Compare => StoreRequest::Get(name),
            RequestKind::Probe => {
                self.probe_health.record_request(attempt);
                StoreRequest::Get(name)
            }
        };
        self.requests.push_back((QuorumTag { slot_number, stream_tag, kind, attempt }, request));
    }

    pub fn poll_request(&mut self) -> Option<(QuorumTag, StoreRequest)> {
        self.requests.pop_front()
    }

    pub(super) fn poll_event(&mut self) -> Option<QuorumEvent> {
        self.events.pop_front()
    }

    pub fn handle_response(&mut self, now: Instant, tag: QuorumTag, response: StoreResponse) {
        let QuorumTag { slot_number, stream_tag, kind, attempt } = tag;
        match (kind, &response) {
            (RequestKind::Probe, _) => {
                self.probe_health.record_response(now, attempt, &response);
                return self.handle_probe_response(stream_tag, attempt.bucket_index, response);
            }
            // A bucket that fails every condition and every read confirms nothing, so that is no answer.
            (RequestKind::Put, StoreResponse::Done) => _ = self.put_health.record_response(now, attempt, &response),
            (RequestKind::Put | RequestKind::Compare, _) => {}
        }
        let Some(slot) = self.slots.get_mut(&slot_number) else { return };
        match (kind, response) {
            (RequestKind::Put, StoreResponse::ConditionFailed) if !slot.confirmed[attempt.bucket_index] => {
                return self.send(now, slot_number, stream_tag, RequestKind::Compare, attempt.bucket_index);
            }
            (RequestKind::Put, StoreResponse::Done) => slot.confirmed[attempt.bucket_index] = true,
            (RequestKind::Compare, ref response @ StoreResponse::Found(ref object)) => {
                if slot.chunks.concat() != object.bytes {
                    return self.events.push_back(QuorumEvent::Foreign);
                }
                slot.confirmed[attempt.bucket_index] = true;
                self.put_health.record_response(now, attempt, response);
            }
            _ => {}
        }
        for (_, awaited) in slot.puts.iter_mut().filter(|(tag, _)| *tag == stream_tag) {
            awaited[attempt.bucket_index] = false;
        }
        self.answer_puts(slot_number);
    }

    /// Answers every PUT of a slot that has landed, or else those that can no longer reach the quorum.
    fn answer_puts(&mut self, slot_number: SlotNumber) {
        let required_count =
            self.get_required_count(PlantedBug::ZonalAcknowledgeOnOne, PlantedBug::ZonalAcknowledgeOnTwo);
        let Some(PendingSlot { confirmed, puts, .. }) = self.slots.get_mut(&slot_number) else { return };
        let has_landed = iter_buckets(*confirmed).count() >= required_count;
        let has_failed = |awaited: &BucketSet| {
            (0..BUCKET_COUNT).filter(|&index| confirmed[index] || awaited[index]).count() < required_count
        };
        let response = if has_landed { StoreResponse::Done } else { StoreResponse::Failed };
        let answered = puts.extract_if(.., |(_, awaited)| has_landed || has_failed(awaited));
        self.events.extend(answered.map(|(stream_tag, _)| QuorumEvent::Response(stream_tag, response.clone())));
        if has_landed {
            self.slots.remove(&slot_number);
        }
    }

    fn handle_probe_response(&mut self, stream_tag: StreamTag, bucket_index: usize, response: StoreResponse) {
        let is_awaiting = |probe: &PendingSlotProbe| probe.stream_tag == stream_tag && probe.awaited[bucket_index];
        let Some(index) = self.probes.iter().position(is_awaiting) else { return };
        if let StoreResponse::Found(_) = response {
            self.probes.remove(index);
            return self.events.push_back(QuorumEvent::Response(stream_tag, response));
        }
        self.probes[index].awaited[bucket_index] = false;
        self.probes[index].missing_count += usize::from(response == StoreResponse::NotFound);
        self.answer_probes();
    }

    fn answer_probes(&mut self) {
        let required_count = self.get_required_count(PlantedBug::ZonalProbeOneBucket, PlantedBug::ZonalProbeTwoBuckets);
        self.probes.retain(|probe| {
            let response = match probe.missing_count {
                count if count >= required_count => StoreResponse::NotFound,
                count if count + iter_buckets(probe.awaited).count() < required_count => StoreResponse::Failed,
                _ => return true,
            };
            self.events.push_back(QuorumEvent::Response(probe.stream_tag, response));
            false
        });
    }

    fn get_required_count(&self, one_bucket_bug: PlantedBug, two_buckets_bug: PlantedBug) -> usize {
        match () {
            () if is_planted(one_bucket_bug) => 1,
            () if is_planted(two_buckets_bug) => 2,
            () => self.quorum.write_quorum.into(),
        }
    }
}

/// The buckets that get the first attempt of a request: each reachable one, and each other whose retry is due.
fn select_buckets(now: Instant, health: &BucketHealth, retries: &mut [Backoff; BUCKET_COUNT]) -> BucketSet {
    std::array::from_fn(|index| {
        let retry = &mut retries[index];
        if health.is_reachable(index) {
            *retry = Backoff::default();
            return true;
        }
        retry.is_due(now).then(|| retry.start_hedged_attempt(now, health.get_timeout())).is_some()
    })
}

fn iter_buckets(buckets: BucketSet) -> impl Iterator<Item = usize> {
    (0..BUCKET_COUNT).filter(move |&index| buckets[index])
}
