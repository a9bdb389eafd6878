//! Checks of each change to the bucket: whatever was acknowledged or is retained stays recoverable.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use slotdb_checkpoint::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, CheckpointRecord, ListedObject, TABLE_DIRECTORY, get_checkpoint_path,
};
use slotdb_format::codec::{ObjectKind, decode_object};
use slotdb_format::ids::{EpochId, IntentId, Position, SlotNumber};
use slotdb_format::log::{FENCE_OBJECT, Floor, Slot, StateKey, ZonalBucketId};
use slotdb_format::model::{Operation, Submission};
use slotdb_format::segment::{SEGMENT_DIRECTORY, SegmentName};
use slotdb_format::store::{INBOX_DIRECTORY, LOG_DIRECTORY, ObjectName, parse_zonal_path};
use slotdb_format::stored::witness::WitnessLocation;

use super::archive::ArchiveIndex;
use super::{CheckResult, Oracle, fail, require};
use crate::environment::{Bucket, BucketChange, ZONES_DIRECTORY, split_zone_path};

#[derive(Debug, Default)]
pub(super) struct ObjectIndex {
    floor: Floor,
    /// The retained checkpoints by path, oldest first.
    retained_checkpoints: Vec<(String, CheckpointRecord)>,
    archive: ArchiveIndex,
    /// The intents in each existing inbox object, by path. An abort does not make its id durable.
    inbox_objects: BTreeMap<String, Vec<IntentId>>,
}

impl ObjectIndex {
    pub fn is_in_inbox(&self, intent_id: IntentId) -> bool {
        self.inbox_objects.values().any(|intent_ids| intent_ids.contains(&intent_id))
    }
}

pub fn parse_slot_number(path: &str) -> Option<SlotNumber> {
    path.strip_prefix(LOG_DIRECTORY)?.strip_prefix('/')?.parse().ok().map(SlotNumber)
}

fn parse_zonal_name(path: &str) -> Option<(ZonalBucketId, EpochId, SlotNumber)> {
    let (bucket_id, path) = split_zone_path(path)?;
    parse_zonal_path(path).map(|(epoch_id, slot_number)| (bucket_id, epoch_id, slot_number))
}

impl Oracle {
    pub fn get_checkpoint_position(&self) -> Position {
        self.objects.floor.checkpoint_position
    }

    /// The position of the oldest retained checkpoint.
    pub(super) fn get_oldest_position(&self) -> Position {
        self.objects.retained_checkpoints.last().map_or(Position(0), |(_, record)| record.get_oldest_head().position)
    }

    /// The lowest key outside the oldest run of the newest checkpoint. `None` if that checkpoint has a single run,
    /// or if its tables have at most `step_bytes`, so that every compaction is one step.
    pub fn find_first_unmerged_key(&self, step_bytes: u64) -> Option<StateKey> {
        let (_, record) = self.objects.retained_checkpoints.last()?;
        let runs = record.decode_manifest().expect("the engine encoded the manifest").runs;
        let byte_count: u64 = runs.iter().flatten().map(|(_, info)| info.byte_count).sum();
        let (_, newer_runs) = runs.split_last().filter(|_| byte_count > step_bytes)?;
        newer_runs.iter().flatten().map(|(_, info)| &info.first_key).min().cloned()
    }

    /// The paths of the tables of the generation after the newest checkpoint, which no checkpoint lists yet.
    pub fn list_unpublished_tables(&self, bucket: &Bucket) -> BTreeSet<String> {
        let prefix = format!("{TABLE_DIRECTORY}/{:020}-", self.objects.floor.checkpoint_number.next().0);
        let paths = bucket.list_objects(TABLE_DIRECTORY, None).into_iter().map(|object| object.path);
        paths.filter(|path| path.starts_with(&prefix)).collect()
    }

    /// The path of an object outside `ignored_paths` that may hold a value which was deleted at or before `position`.
    pub fn find_unerased_object(
        &self,
        position: Position,
        bucket: &Bucket,
        ignored_paths: &BTreeSet<String>,
    ) -> Option<String> {
        let mut retained_paths = BTreeSet::new();
        for (path, record) in &self.objects.retained_checkpoints {
            // A removal hides a value in an older run.
            let runs = record.decode_manifest().expect("the engine encoded the manifest").runs;
            if runs.iter().flatten().any(|(_, info)| info.removal_count > 0) {
                return Some(path.clone());
            }
            retained_paths.extend(record.engine.tables.iter().map(ToString::to_string).chain([path.clone()]));
        }
        if self.get_oldest_position() < position {
            return Some(ObjectName::Slot(self.objects.floor.slot).to_string());
        }
        let is_garbage = |object: &ListedObject| match parse_slot_number(&object.path) {
            None if ignored_paths.contains(&object.path) => false,
            None if let Some(name) = parse_zonal_name(&object.path) => {
                object.byte_count > FENCE_OBJECT.len() as u64
                    && self.full_log.is_garbage(name, self.objects.floor.slot, &self.log)
            }
            Some(slot_number) => slot_number < self.objects.floor.slot && object.byte_count > FENCE_OBJECT.len() as u64,
            None if object.path.starts_with(ARCHIVE_DIRECTORY) => ArchiveIndex::get_position(&object.path) < position,
            None => !retained_paths.contains(&object.path),
        };
        let directories = [
            LOG_DIRECTORY,
            INBOX_DIRECTORY,
            TABLE_DIRECTORY,
            CHECKPOINT_DIRECTORY,
            ARCHIVE_DIRECTORY,
            ZONES_DIRECTORY,
            SEGMENT_DIRECTORY,
        ];
        let mut objects = directories.into_iter().flat_map(|directory| bucket.list_objects(directory, None));
        objects.find(is_garbage).map(|object| object.path)
    }

    /// `bucket` already reflects the change.
    pub fn check_bucket_change(&mut self, BucketChange { path, bytes }: BucketChange, bucket: &Bucket) -> CheckResult {
        if path == crate::environment::THIRD_WITNESS_PATH {
            return self.mirror.check_witness(WitnessLocation::ThirdBucket, &bytes.unwrap_or_default());
        }
        if let Some(path) = crate::environment::split_mirror_path(&path) {
            return self.check_mirror_change(path, bytes, bucket);
        }
        if let Some(name) = parse_zonal_name(&path) {
            return self.check_zonal_change(name, bytes);
        }
        if let Some(name) = SegmentName::parse_path(&path) {
            let floor_cursor = self.objects.retained_checkpoints.last().map(|(_, record)| record.history.floor_cursor);
            return self.check_segment_change(name, bytes, floor_cursor.unwrap_or_default().head.position);
        }
        match (parse_slot_number(&path), bytes) {
            (Some(slot_number), Some(bytes)) => {
                self.statistics.stray_slot_count += u64::from(slot_number < self.objects.floor.slot);
                let is_needed = slot_number >= self.objects.floor.slot && self.log.is_of_valid_epoch(slot_number);
                require!(!is_needed, Durability, "slot {slot_number} of a valid epoch was replaced above the floor");
                let batches = self.log.handle_slot_written(slot_number, &bytes)?;
                self.statistics.inherited_batch_count = self.log.get_inherited_batch_count() as u64;
                self.statistics.void_claim_count = self.log.get_void_claim_count() as u64;
                self.statistics.epoch_count = self.log.get_epoch_count() as u64;
                let Ok(slot) = Slot::decode(slot_number, &bytes) else { fail!(LogOrder, "{path} is undecodable") };
                self.full_log.handle_regional_slot(&slot, batches, &self.log, &mut self.statistics)?;
                self.apply_new_batches()
            }
            (Some(slot_number), None) => {
                let floor = self.objects.floor;
                self.statistics.deleted_slot_count += 1;
                require!(slot_number < floor.slot, Durability, "slot {slot_number} was deleted under {floor:?}");
                let is_valid = self.log.is_of_valid_epoch(slot_number);
                require!(is_valid, Durability, "slot {slot_number} was deleted, although it may fence a leader");
                Ok(())
            }
            (None, bytes) if path.starts_with(INBOX_DIRECTORY) => self.check_inbox_change(path, bytes),
            (None, Some(bytes)) if path == ObjectName::Floor.to_string() => self.check_floor(&bytes, bucket),
            (None, Some(_)) => Ok(()),
            (None, None) if path.starts_with(ARCHIVE_DIRECTORY) => self.objects.archive.check_deletion(&path),
            (None, None) => self.check_retained_checkpoints(bucket),
        }
    }

    fn check_zonal_change(&mut self, name: (ZonalBucketId, EpochId, SlotNumber), bytes: Option<Bytes>) -> CheckResult {
        let Some(bytes) = bytes else {
            let floor = self.objects.floor;
            self.statistics.deleted_zonal_slot_count += 1;
            let is_garbage = self.full_log.is_garbage(name, floor.slot, &self.log);
            require!(is_garbage, Durability, "the zonal slot {name:?} was deleted under {floor:?}");
            return Ok(());
        };
        self.full_log.handle_zonal_slot(name, bytes, &mut self.statistics)?;
        self.apply_new_batches()
    }

    fn apply_new_batches(&mut self) -> CheckResult {
        self.full_log.take_new_batches().into_iter().try_for_each(|batch| self.apply_batch(batch))
    }

    fn check_inbox_change(&mut self, path: String, bytes: Option<Bytes>) -> CheckResult {
        if let Some(bytes) = bytes {
            let intent_ids = match decode_object::<Vec<Submission>>(ObjectKind::Inbox, &bytes) {
                Ok(submissions) => (submissions.iter().map(|submission| &submission.intent))
                    .filter(|intent| intent.operation != Operation::Abort)
                    .map(|intent| intent.id)
                    .collect(),
                Err(error) => fail!(Durability, "{path} was written undecodable: {error}"),
            };
            self.objects.inbox_objects.insert(path, intent_ids);
            return Ok(());
        }
        for intent_id in self.objects.inbox_objects.remove(&path).unwrap_or_default() {
            let is_lost = self.intents[&intent_id].stored_at.is_some() && !self.is_durable(intent_id);
            require!(!is_lost, Durability, "{path} was deleted before its acknowledged intent {intent_id} was logged");
        }
        Ok(())
    }

    fn check_floor(&mut self, bytes: &Bytes, bucket: &Bucket) -> CheckResult {
        let Ok(floor) = Floor::decode(bytes) else { fail!(Durability, "the floor was written undecodable") };
        let old = std::mem::replace(&mut self.objects.floor, floor);
        let is_monotonic = floor.slot >= old.slot && floor.checkpoint_position >= old.checkpoint_position;
        require!(is_monotonic, Durability, "the floor moved from {old:?} back to {floor:?}");
        let number = floor.checkpoint_number;
        let Some(Ok(record)) =
            bucket.get_bytes(&get_checkpoint_path(number)).map(|bytes| CheckpointRecord::decode(number, bytes))
        else {
            fail!(Durability, "{floor:?} names a missing or undecodable checkpoint");
        };
        let cursor = record.cursor;
        require!(
            self.log.is_committed(&cursor.head),
            Durability,
            "checkpoint {number} is at the uncommitted {cursor:?}"
        );
        self.log.check_cursor(&cursor)?;
        require!(floor.slot <= cursor.resume_slot, Durability, "{floor:?} is past its checkpoint's {cursor:?}");
        self.statistics.checkpoint_count += 1;
        self.objects.archive.check_checkpoint(&record, bucket, &self.log)?;
        let replaced_objects = record.history.replaced_objects.iter();
        self.statistics.merged_archive_object_count +=
            replaced_objects.filter(|(merged_in, _)| *merged_in == number).count() as u64;
        let finished_position = record.history.purge.finished_position;
        if self
            .objects
            .retained_checkpoints
            .last()
            .is_some_and(|(_, parent)| parent.history.purge.finished_position < finished_position)
        {
            self.statistics.finished_purge_count += 1;
            self.check_purged_segments(finished_position)?;
            let oldest = record.get_oldest_head();
            require!(
                oldest.position >= finished_position,
                Erasure,
                "the purge at {finished_position} has left {oldest:?}"
            );
        }
        let mut earlier = BTreeMap::from_iter(std::mem::take(&mut self.objects.retained_checkpoints));
        for checkpoint in record.iter_retained().filter(|checkpoint| checkpoint.number.0 > 0) {
            let path = checkpoint.to_path();
            let read_record = || CheckpointRecord::decode(checkpoint.number, bucket.get_bytes(&path)?).ok();
            let is_new = checkpoint.number == number || checkpoint.base_id.is_some();
            let Some(retained) = earlier.remove(&path).or_else(|| read_record().filter(|_| is_new)) else {
                fail!(Durability, "checkpoint {number} retains {path}, which is missing or was given up");
            };
            self.objects.retained_checkpoints.push((path, retained));
        }
        let is_thinned = |dropped: &&CheckpointRecord| dropped.cursor.head.position > record.get_oldest_head().position;
        self.statistics.thinned_checkpoint_count += earlier.values().filter(is_thinned).count() as u64;
        self.check_retained_checkpoints(bucket)
    }

    fn check_retained_checkpoints(&self, bucket: &Bucket) -> CheckResult {
        for (record_path, record) in &self.objects.retained_checkpoints {
            for path in record.engine.tables.iter().map(ToString::to_string).chain([record_path.clone()]) {
                require!(
                    bucket.get_bytes(&path).is_some(),
                    Durability,
                    "{path} of the retained {record_path} is missing"
                );
            }
        }
        Ok(())
    }
}
