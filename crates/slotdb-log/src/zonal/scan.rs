//! Finds the end of one epoch's zonal log, with fences for a candidate and with GETs for a reader.
//!
//! Invariants:
//! - A slot has data if any bucket shows data. It is absent once two buckets show none. In an epoch with a write quorum
//!   of two, which earlier releases wrote, all three must. The first of these results is final, and no timeout gives one.
//! - Only a fence, created or found, shows a candidate that a bucket has no data.
//! - The scan ends when every slot is resolved and the last `window` are absent.

use std::collections::BTreeMap;

use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{EpochId, SlotNumber};
use slotdb_format::log::{EncodedBatch, LogHead, Slot, ZonalQuorum};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::time::Instant;

use super::health::{Attempt, BUCKET_COUNT, BucketHealth};
use crate::backoff::Backoff;
use crate::error::LogError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ScanMode {
    /// Stops the epoch's leader. The result is the `start` of a claim.
    Fence,
    /// Writes nothing. The result includes every batch that had committed when the scan started.
    Read,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ScanTag {
    epoch_id: EpochId,
    slot_number: SlotNumber,
    attempt: Attempt,
}

/// What is known of one slot in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Replica {
    Fencing(Backoff),
    Reading(Backoff),
    NoData,
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ZonalScan {
    epoch_id: EpochId,
    quorum: ZonalQuorum,
    mode: ScanMode,
    /// The end of the batches that the caller holds.
    held_head: LogHead,
    /// The highest slot that is held or has data.
    last_data_slot: SlotNumber,
    /// Every lower slot is held, resolved or in `unresolved_slots`.
    next_slot: SlotNumber,
    unresolved_slots: BTreeMap<SlotNumber, [Replica; BUCKET_COUNT]>,
    /// By the slot that introduced them.
    batches: BTreeMap<SlotNumber, EncodedBatch>,
    /// Only times the retries.
    health: BucketHealth,
    has_answered: [bool; BUCKET_COUNT],
}

impl ZonalScan {
    /// The caller holds the log up to `held_head`, whose last batch has the zonal slot `held_slot` of `epoch_id`, if any.
    pub fn new(
        mode: ScanMode,
        epoch_id: EpochId,
        quorum: ZonalQuorum,
        (held_head, held_slot): (LogHead, Option<SlotNumber>),
    ) -> Self {
        let last_data_slot = held_slot.unwrap_or_default();
        let mut scan = Self {
            epoch_id,
            quorum,
            mode,
            held_head,
            last_data_slot,
            next_slot: last_data_slot.next(),
            unresolved_slots: BTreeMap::new(),
            batches: BTreeMap::new(),
            health: BucketHealth::default(),
            has_answered: [false; BUCKET_COUNT],
        };
        scan.schedule_slots();
        scan
    }

    pub fn get_epoch_id(&self) -> EpochId {
        self.epoch_id
    }

    /// Whether as many of the buckets of `quorum` as it needs for a write have answered the scan.
    pub fn has_reached_quorum(&self, quorum: &ZonalQuorum) -> bool {
        let answered = self.quorum.bucket_ids.iter().zip(self.has_answered).filter(|(_, has_answered)| *has_answered);
        answered.filter(|(id, _)| quorum.bucket_ids.contains(id)).count() >= quorum.write_quorum.into()
    }

    pub fn is_complete(&self) -> bool {
        let window = u64::from(self.quorum.window) - u64::from(is_planted(PlantedBug::ZonalOneFenceTooFew));
        let mut required_slots = SlotNumber(0)..=self.last_data_slot + window;
        if is_planted(PlantedBug::ZonalSkipHoles) {
            required_slots = self.last_data_slot..=*required_slots.end();
        }
        if is_planted(PlantedBug::ZonalEndAtFirstAbsentSlot) {
            let first_unresolved = self.unresolved_slots.keys().next().unwrap_or(&self.next_slot);
            return (1..first_unresolved.0).any(|number| !self.batches.contains_key(&SlotNumber(number)));
        }
        self.next_slot > *required_slots.end() && self.unresolved_slots.range(required_slots).next().is_none()
    }

    /// The longest gap-free run of batches after the held ones. Its last batches may be unacknowledged.
    pub fn iter_run(&self) -> impl Iterator<Item = &EncodedBatch> {
        let mut head = self.held_head;
        let unheld = self.batches.values().filter(|batch| batch.header.head.position > self.held_head.position);
        unheld.take_while(move |batch| batch.header.extends(&std::mem::replace(&mut head, batch.header.head)))
    }

    /// The end of the held batches and the run.
    pub fn get_head(&self) -> LogHead {
        self.iter_run().last().map_or(self.held_head, |batch| batch.header.head)
    }

    /// The name of the slot that introduced `batch`, for an error message.
    pub fn get_batch_name(&self, batch: &EncodedBatch) -> ObjectName {
        self.get_name(batch.header.zonal_slot.unwrap_or_default(), 0)
    }

    /// When `poll_request` next has a retry to return.
    pub fn get_deadline(&self) -> Instant {
        if self.is_complete() {
            return Instant::NEVER;
        }
        let retries = self.unresolved_slots.values().flatten().filter_map(|replica| match replica {
            Replica::Fencing(retry) | Replica::Reading(retry) => Some(retry.due_at),
            Replica::NoData | Replica::Damaged => None,
        });
        retries.fold(Instant::NEVER, Instant::min)
    }

    pub fn poll_request(&mut self, now: Instant) -> Option<(ScanTag, StoreRequest)> {
        if self.is_complete() {
            return None;
        }
        let hedge_delay = self.health.get_timeout();
        let (slot_number, bucket_index, is_fence) =
            self.unresolved_slots.iter_mut().find_map(|(number, replicas)| {
                replicas.iter_mut().enumerate().find_map(|(index, replica)| {
                    let is_fence = matches!(replica, Replica::Fencing(_));
                    let (Replica::Fencing(retry) | Replica::Reading(retry)) = replica else { return None };
                    retry.is_due(now).then(|| retry.start_hedged_attempt(now, hedge_delay))?;
                    Some((*number, index, is_fence))
                })
            })?;
        let attempt = Attempt { bucket_index, sent_at: now, byte_count: 0 };
        let name = self.get_name(slot_number, bucket_index);
        let request = match is_fence {
            true => StoreRequest::Put { name, chunks: Slot::Fence.encode(), condition: PutCondition::CreateOnly },
            false => StoreRequest::Get(name),
        };
        Some((ScanTag { epoch_id: self.epoch_id, slot_number, attempt }, request))
    }

    pub fn handle_response(&mut self, now: Instant, tag: ScanTag, response: StoreResponse) -> Result<(), LogError> {
        let ScanTag { epoch_id, slot_number, attempt } = tag;
        if epoch_id != self.epoch_id || self.is_complete() {
            return Ok(());
        }
        self.health.record_response(now, attempt, &response);
        if response != StoreResponse::Failed && !std::mem::replace(&mut self.has_answered[attempt.bucket_index], true) {
            self.advance_retries(now + self.health.get_timeout());
        }
        let needs_fence = self.needs_fence(attempt.bucket_index);
        let Some(replicas) = self.unresolved_slots.get_mut(&slot_number) else { return Ok(()) };
        let replica = &mut replicas[attempt.bucket_index];
        match (response, *replica) {
            (StoreResponse::Found(object), _) => self.handle_object(slot_number, attempt.bucket_index, &object)?,
            (StoreResponse::Done, _) => *replica = Replica::NoData,
            (StoreResponse::NotFound, _) if !needs_fence => *replica = Replica::NoData,
            (StoreResponse::ConditionFailed, Replica::Fencing(_)) => *replica = Replica::Reading(Backoff::default()),
            // A failed condition does not prove that the object exists.
            (StoreResponse::NotFound, Replica::Reading(mut retry)) => {
                retry.record_failure(now);
                *replica = Replica::Fencing(retry);
            }
            (StoreResponse::Failed, _) => {
                if let Replica::Fencing(retry) | Replica::Reading(retry) = replica {
                    retry.record_failure(now);
                }
            }
            _ => {}
        }
        self.resolve_absent_slots();
        Ok(())
    }

    /// The first requests were sent before any latency was known, so their retries are due too late.
    fn advance_retries(&mut self, due_at: Instant) {
        for replica in self.unresolved_slots.values_mut().flatten() {
            if let Replica::Fencing(retry) | Replica::Reading(retry) = replica {
                retry.due_at = retry.due_at.min(due_at);
            }
        }
    }

    /// A damaged copy is no answer. It is an error only if the other buckets cannot resolve the slot.
    fn handle_object(&mut self, slot_number: SlotNumber, index: usize, object: &StoredObject) -> Result<(), LogError> {
        let (name, decoded) = (self.get_name(slot_number, index), self.decode_batches(slot_number, object));
        let replicas = self.unresolved_slots.get_mut(&slot_number).expect("the caller found the slot unresolved");
        match decoded {
            Ok(None) => replicas[index] = Replica::NoData,
            Ok(Some(_)) if is_planted(PlantedBug::ZonalAbsenceOverridesData) && replicas.contains(&Replica::NoData) => {
                self.unresolved_slots.remove(&slot_number);
            }
            Ok(Some(batches)) => {
                self.unresolved_slots.remove(&slot_number);
                self.last_data_slot = self.last_data_slot.max(slot_number);
                self.batches.extend(batches.into_iter().filter_map(|batch| Some((batch.header.zonal_slot?, batch))));
            }
            Err(source) => {
                replicas[index] = Replica::Damaged;
                if count_replicas(replicas, Replica::Damaged) >= 2 {
                    return Err(LogError::Damaged { name, source });
                }
            }
        }
        Ok(())
    }

    /// `None` for a fence.
    fn decode_batches(
        &self,
        slot_number: SlotNumber,
        object: &StoredObject,
    ) -> Result<Option<Vec<EncodedBatch>>, DecodeError> {
        match Slot::decode(slot_number, &object.bytes)? {
            Slot::Fence => Ok(None),
            Slot::Data { header, batches } if header.epoch_id == self.epoch_id => Ok(Some(batches)),
            _ => Err(DecodeError::Malformed("it is neither a fence nor a data slot of its epoch".to_owned())),
        }
    }

    fn resolve_absent_slots(&mut self) {
        let is_one_enough = is_planted(match self.mode {
            ScanMode::Fence => PlantedBug::ZonalFenceOneBucket,
            ScanMode::Read => PlantedBug::ZonalReaderUsesOneBucket,
        });
        let is_quorum_three = self.quorum.write_quorum == 3;
        self.unresolved_slots.retain(|_, replicas| {
            let is_absent = match count_replicas(replicas, Replica::NoData) {
                0 => false,
                1 => is_one_enough,
                // A damaged copy shows that the third bucket is the one that loses objects.
                2 => is_quorum_three || replicas.contains(&Replica::Damaged),
                _ => true,
            };
            !is_absent
        });
        self.schedule_slots();
    }

    /// Half a window more than is required covers the slots that a leader has in flight, which saves a round.
    fn schedule_slots(&mut self) {
        let window = u64::from(self.quorum.window);
        while self.next_slot <= self.last_data_slot + window + window / 2 {
            let replicas = std::array::from_fn(|index| match self.needs_fence(index) {
                true => Replica::Fencing(Backoff::default()),
                false => Replica::Reading(Backoff::default()),
            });
            self.unresolved_slots.insert(self.next_slot, replicas);
            self.next_slot = self.next_slot.next();
        }
    }

    fn needs_fence(&self, bucket_index: usize) -> bool {
        self.mode == ScanMode::Fence && (bucket_index == 0 || !is_planted(PlantedBug::ZonalReadSecondBucket))
    }

    fn get_name(&self, slot_number: SlotNumber, bucket_index: usize) -> ObjectName {
        ObjectName::Zonal { bucket_id: self.quorum.bucket_ids[bucket_index], epoch_id: self.epoch_id, slot_number }
    }
}

fn count_replicas(replicas: &[Replica], expected: Replica) -> usize {
    replicas.iter().filter(|replica| **replica == expected).count()
}
