//! The committed log with its zonal commits, derived from every object that any bucket ever held.
//!
//! It knows nothing of scans or fences. A zonal batch is committed once its epoch's claim is valid, and it and all earlier
//! ones are in slots that a write quorum has held. Every later claim must start at or after such a batch, even after
//! one that lands when its epoch has already ended.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use slotdb_format::ids::{EpochId, Position, SlotNumber};
use slotdb_format::log::{EncodedBatch, LogHead, Slot, ZonalBucketId, ZonalQuorum};

use super::log::CommittedLog;
use super::statistics::Statistics;
use super::violation::{CheckResult, fail, require};

#[derive(Debug, Default)]
struct EpochRecord {
    /// The `start` and the buckets of its claim, once that has landed.
    claim: Option<(LogHead, Option<ZonalQuorum>)>,
    /// The bytes of each zonal data slot, and the buckets that have held them.
    slots: BTreeMap<SlotNumber, (Bytes, BTreeSet<ZonalBucketId>)>,
    /// The batches of the slots that `land_slots` has not yet found in a write quorum.
    unlanded_slots: BTreeMap<SlotNumber, Vec<EncodedBatch>>,
    /// Landed batches that follow `head` or a gap, by the position before them.
    landed_batches: BTreeMap<Position, EncodedBatch>,
    /// The end of the batch that each zonal slot introduces.
    batch_ends: BTreeMap<SlotNumber, Position>,
    /// The end of its gap-free landed batches.
    head: LogHead,
    /// The `start` of the next valid claim.
    end: Option<LogHead>,
}

#[derive(Debug, Default)]
pub struct FullLog {
    epochs: BTreeMap<EpochId, EpochRecord>,
    /// The valid epochs, in log order.
    epoch_ids: Vec<EpochId>,
    head: LogHead,
    committed_heads: BTreeMap<Position, LogHead>,
    /// Committed, and not yet taken by the caller.
    new_batches: Vec<EncodedBatch>,
}

impl FullLog {
    pub fn get_head(&self) -> LogHead {
        self.head
    }

    /// Whether `head` is the end of a prefix of the committed log.
    pub fn is_committed(&self, head: &LogHead) -> bool {
        *head == LogHead::default() || self.committed_heads.get(&head.position) == Some(head)
    }

    pub fn take_new_batches(&mut self) -> Vec<EncodedBatch> {
        std::mem::take(&mut self.new_batches)
    }

    /// `regional` has taken the slot, which committed `batches` there.
    pub fn handle_regional_slot(
        &mut self,
        slot: &Slot,
        batches: Vec<EncodedBatch>,
        regional: &CommittedLog,
        statistics: &mut Statistics,
    ) -> CheckResult {
        if let Slot::Claim { header, start, zonal, .. } = slot {
            let epoch = self.epochs.entry(header.epoch_id).or_default();
            if epoch.claim.is_none() {
                (epoch.claim, epoch.head) = (Some((*start, *zonal)), *start);
            }
        }
        let new_ids: Vec<EpochId> = regional.iter_epoch_ids().skip(self.epoch_ids.len()).collect();
        let has_uncopied = batches.first().is_some_and(|batch| self.is_committed(&batch.header.head));
        statistics.uncopied_claim_count += u64::from(has_uncopied && !new_ids.is_empty());
        for batch in batches {
            let is_early =
                new_ids.is_empty() && batch.header.zonal_slot.is_some() && !self.is_committed(&batch.header.head);
            require!(!is_early, LogOrder, "{:?} was copied before it committed", batch.header);
            self.commit_batch(batch)?;
        }
        for epoch_id in new_ids {
            let (start, zonal) = self.epochs[&epoch_id].claim.expect("a valid claim has landed");
            if let Some(&previous_id) = self.epoch_ids.last() {
                let previous = self.epochs.get_mut(&previous_id).expect("a valid epoch has a record");
                previous.end = Some(start);
                if let Some((_, Some(_))) = previous.claim {
                    let is_takeover = previous_id.node_id != epoch_id.node_id;
                    statistics.zonal_takeover_count += u64::from(is_takeover);
                    statistics.zonal_to_regional_takeover_count += u64::from(is_takeover && zonal.is_none());
                    statistics.zonal_fallback_count += u64::from(!is_takeover);
                }
                self.land_slots(previous_id, statistics)?;
            }
            self.epoch_ids.push(epoch_id);
            self.land_slots(epoch_id, statistics)?;
        }
        Ok(())
    }

    pub fn handle_zonal_slot(
        &mut self,
        (bucket_id, epoch_id, slot_number): (ZonalBucketId, EpochId, SlotNumber),
        bytes: Bytes,
        statistics: &mut Statistics,
    ) -> CheckResult {
        let batches = match Slot::decode(slot_number, &bytes) {
            Ok(Slot::Fence) => return Ok(()),
            Ok(Slot::Data { header, batches }) if header.epoch_id == epoch_id => batches,
            slot => fail!(LogOrder, "zonal slot {slot_number} of {epoch_id:?} was written as {slot:?}"),
        };
        let epoch = self.epochs.entry(epoch_id).or_default();
        let (first_bytes, holders) = epoch.slots.entry(slot_number).or_insert_with(|| (bytes.clone(), BTreeSet::new()));
        require!(*first_bytes == bytes, LogOrder, "zonal slot {slot_number} of {epoch_id:?} has two contents");
        if holders.insert(bucket_id) {
            let ends = batches.iter().filter_map(|batch| Some((batch.header.zonal_slot?, batch.header.head.position)));
            epoch.batch_ends.extend(ends);
            epoch.unlanded_slots.insert(slot_number, batches);
        }
        if self.epoch_ids.contains(&epoch_id) { self.land_slots(epoch_id, statistics) } else { Ok(()) }
    }

    /// The claim of `epoch_id` is valid.
    fn land_slots(&mut self, epoch_id: EpochId, statistics: &mut Statistics) -> CheckResult {
        let epoch = self.epochs.get_mut(&epoch_id).expect("a valid epoch has a record");
        let Some((_, Some(quorum))) = epoch.claim else {
            require!(epoch.slots.is_empty(), LogOrder, "{epoch_id:?} has zonal slots, but its claim names no bucket");
            return Ok(());
        };
        let has_landed = |slot_number: &SlotNumber, _: &mut _| {
            let holders = &epoch.slots[slot_number].1;
            quorum.bucket_ids.iter().filter(|id| holders.contains(id)).count() >= quorum.write_quorum.into()
        };
        let batches = epoch.unlanded_slots.extract_if(.., has_landed).flat_map(|(_, batches)| batches);
        let batches = batches.filter(|batch| batch.header.previous_position >= epoch.head.position);
        epoch.landed_batches.extend(batches.map(|batch| (batch.header.previous_position, batch)));
        let mut committed_batches = Vec::new();
        while let Some(batch) = epoch.landed_batches.remove(&epoch.head.position) {
            epoch.head = batch.header.head;
            committed_batches.push(batch);
        }
        let (head, end) = (epoch.head, epoch.end);
        require!(
            end.is_none_or(|end| head.position <= end.position),
            Durability,
            "a write quorum of {epoch_id:?} has held its log up to {head:?}, but its successor starts at {end:?}"
        );
        *match quorum.write_quorum {
            3 => &mut statistics.quorum_three_batch_count,
            _ => &mut statistics.quorum_two_batch_count,
        } += committed_batches.len() as u64;
        committed_batches.into_iter().try_for_each(|batch| self.commit_batch(batch))
    }

    fn commit_batch(&mut self, batch: EncodedBatch) -> CheckResult {
        let header = batch.header;
        if header.previous_position < self.head.position {
            require!(self.is_committed(&header.head), Durability, "{header:?} replaces a committed batch");
            return Ok(());
        }
        let is_next = (header.previous_position, header.previous_hash) == (self.head.position, self.head.hash);
        require!(
            is_next && header.head.time >= self.head.time,
            LogOrder,
            "{header:?} does not continue {:?}",
            self.head
        );
        self.head = header.head;
        self.committed_heads.insert(header.head.position, header.head);
        self.new_batches.push(batch);
        Ok(())
    }

    /// Whether the floor at `floor_slot` has made the object unreachable. A fence stays needed unless its slot's batch is
    /// below the floor. A late deletion of data may hit a fence that has replaced it.
    pub fn is_garbage(
        &self,
        (bucket_id, epoch_id, slot_number): (ZonalBucketId, EpochId, SlotNumber),
        floor_slot: SlotNumber,
        regional: &CommittedLog,
    ) -> bool {
        // Only probes write slot 0, and no scan reads it.
        if slot_number == SlotNumber(0) {
            return true;
        }
        let Some(epoch) = self.epochs.get(&epoch_id).filter(|_| epoch_id.claim_slot < floor_slot) else { return false };
        let (live_id, floor_position) = regional.find_end_below(floor_slot);
        let batch_end = epoch.batch_ends.get(&slot_number).filter(|_| self.epoch_ids.contains(&epoch_id));
        let last_position = epoch.end.map_or(floor_position, |end| end.position.min(floor_position));
        let was_data = epoch.slots.get(&slot_number).is_some_and(|(_, holders)| holders.contains(&bucket_id));
        batch_end.is_some_and(|end| *end <= last_position) || (live_id != Some(epoch_id) && was_data)
    }
}
