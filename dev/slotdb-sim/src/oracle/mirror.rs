//! The judge of a mirror. It derives the mirror's log from its slots, and compares that with the primary's.
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use slotdb_checkpoint::{CheckpointRecord, INCOMPLETE_COPY, StorageError, get_checkpoint_path};
use slotdb_cluster::Output;
use slotdb_format::ids::{ConnectionId, DatabaseId, EpochId, IntentId, Position, SlotNumber};
use slotdb_format::log::{CommittedBatch, EncodedBatch, EpochMode, FENCE_OBJECT, Floor, LogHead, Slot};
use slotdb_format::model::{MirrorMode, MirrorSetting, MirrorStatus, Query, ReadResponse};
use slotdb_format::segment::SegmentName;
use slotdb_format::store::ObjectName;
use slotdb_format::stored::witness::{Witness, WitnessLocation, WitnessStatus};
use slotdb_format::wire::ClientResponse;

use super::segments::read_value;
use super::{CheckResult, CommittedLog, Oracle, fail, parse_slot_number, require};
use crate::environment::{Bucket, WRONG_BUCKET_PREFIX, join_mirror_path};
use crate::process::OperatorCommand;

/// The scenario sends strong reads on it to the primary's nodes once the log of a synchronous mirror has ended.
pub const LATE_READ_CONNECTION: ConnectionId = ConnectionId(u64::MAX);

#[derive(Debug, Default)]
pub struct MirrorModel {
    pub mirror_id: DatabaseId,
    /// The mirror that had this one's prefix before. Only its slots and reports are exempt from the checks.
    pub previous_id: Option<DatabaseId>,
    /// The operator has begun to remove the mirror, so no promotion follows.
    pub is_removed: bool,
    /// The resume slot of the seed. A lower slot is from an earlier mirror in the prefix.
    first_slot: Option<SlotNumber>,
    /// How many of those have landed.
    pub late_slot_count: usize,
    /// Up to the fork. `None` until the mirror is seeded.
    copied_log: Option<CommittedLog>,
    /// From the checkpoint of the promotion on.
    promoted_log: Option<CommittedLog>,
    /// The first object under each slot number.
    slots: BTreeMap<SlotNumber, Bytes>,
    claim_modes: BTreeMap<EpochId, EpochMode>,
    /// Every segment that has ever landed in the mirror.
    segments: BTreeMap<SegmentName, MirroredSegment>,
    /// In the mirror's slots.
    pub reference_count: usize,
    /// For each [`WitnessLocation`].
    pub witness_statuses: [Option<WitnessStatus>; 2],
    pub has_third_witness: bool,
    /// Each setting of the primary that a slot of the mirror has, by the end of its batch.
    settings: BTreeMap<Position, MirrorSetting>,
    /// A promoter has recorded that its promotion loses nothing.
    is_lossless: bool,
    /// As in the witness of the third bucket.
    pub revoked_revision: u64,
    /// The scenario expects that.
    pub is_promotion_lossless: bool,
    /// The highest that a node of the primary has sent to a client.
    revealed_position: Position,
    /// The inserts that such a node has acknowledged without a verdict.
    stored_ids: BTreeSet<IntentId>,
    /// Set once the promoting claim is valid.
    pub fork_position: Option<Position>,
    pub start_position: Option<Position>,
    pub newest_checkpoint: CheckpointRecord,
    /// The scenario sets it once no node of the primary may answer.
    pub is_primary_ended: bool,
    /// Those of the mirror's nodes.
    pub responses: Vec<ClientResponse>,
    pub command_results: Vec<(OperatorCommand, Result<(), StorageError>)>,
}

#[derive(Debug)]
struct MirroredSegment {
    object: Bytes,
    is_deleted: bool,
    /// The ends of the copied batches that reference it.
    positions: BTreeSet<Position>,
}

impl MirrorModel {
    /// For a mirror whose prefixes are empty.
    pub fn new(has_third_witness: bool) -> Self {
        Self { has_third_witness, ..Self::default() }
    }

    pub fn get_copied_position(&self) -> Position {
        self.copied_log.as_ref().map_or(Position(0), |log| log.get_head().position)
    }

    /// The latest in the committed log of the mirror, once that has changed.
    pub fn find_copied_setting(&self) -> Option<&MirrorSetting> {
        self.settings.range(..=self.get_kept_position()).next_back().map(|(_, setting)| setting)
    }

    /// Whether a promotion would now count as lossless.
    pub fn is_synchronous(&self) -> bool {
        self.find_copied_setting()
            .filter(|_| !self.is_removed)
            .is_some_and(|setting| setting.mode == MirrorMode::Sync && setting.revision > self.revoked_revision)
    }

    /// The end of the primary's entries in the mirror.
    fn get_kept_position(&self) -> Position {
        self.fork_position.unwrap_or(self.get_copied_position())
    }

    pub fn count_epochs(&self) -> usize {
        self.copied_log.as_ref().map_or(0, CommittedLog::get_epoch_count)
    }

    pub(super) fn check_witness(&mut self, location: WitnessLocation, bytes: &[u8]) -> CheckResult {
        let Ok(Witness { status, lossless_fork, revoked_revision, .. }) = Witness::decode(bytes) else {
            fail!(Promotion, "the witness is undecodable")
        };
        if location == WitnessLocation::ThirdBucket {
            let previous = std::mem::replace(&mut self.revoked_revision, revoked_revision);
            let is_valid =
                revoked_revision == previous || (revoked_revision > previous && status == WitnessStatus::Attached);
            require!(
                is_valid,
                Promotion,
                "the revoked revision went from {previous} to {revoked_revision} in {status:?}"
            );
        }
        if lossless_fork.is_some() {
            let fork = self.fork_position;
            require!(lossless_fork == fork, Promotion, "the witness has the fork {lossless_fork:?}, not {fork:?}");
            (self.is_lossless, self.start_position) = (true, fork);
        }
        let previous = self.witness_statuses[location as usize]
            .replace(status)
            .filter(|previous| *previous != WitnessStatus::Attached);
        require!(
            previous.is_none_or(|previous| previous == status),
            Promotion,
            "the witness went from {previous:?} to {status:?}"
        );
        Ok(())
    }

    fn check_floor(&mut self, bytes: &[u8], bucket: &Bucket) -> CheckResult {
        let Ok(Floor { checkpoint_number: number, .. }) = Floor::decode(bytes) else {
            fail!(Durability, "the mirror's floor is undecodable")
        };
        if number == INCOMPLETE_COPY && self.copied_log.is_none() {
            return Ok(());
        }
        let record = bucket.get_bytes(&join_mirror_path(&get_checkpoint_path(number)));
        let Some(Ok(record)) = record.map(|bytes| CheckpointRecord::decode(number, bytes)) else {
            fail!(Durability, "the mirror's checkpoint {number} is missing or undecodable");
        };
        let cursor = record.cursor;
        let finished_position = record.history.purge.finished_position;
        if finished_position > self.newest_checkpoint.history.purge.finished_position {
            self.check_purged_segments(finished_position)?;
        }
        self.newest_checkpoint = record;
        self.first_slot.get_or_insert(cursor.resume_slot);
        let copied_log = self.copied_log.get_or_insert_with(|| CommittedLog::from_cursor(&cursor));
        match (cursor.get_role().mode, &self.promoted_log) {
            (EpochMode::Async, Some(log)) => log.check_cursor(&cursor)?,
            (EpochMode::Async, None) if !self.is_lossless => {
                let (fork, gap) = (self.fork_position, self.newest_checkpoint.catalog.get_position_gaps().last());
                require!(
                    fork.map(|fork| fork..cursor.head.position).as_ref() == gap,
                    Promotion,
                    "the fork is {fork:?}, but the gap {gap:?}"
                );
                (self.promoted_log, self.start_position) =
                    (Some(CommittedLog::from_cursor(&cursor)), Some(cursor.head.position));
                for (slot_number, bytes) in self.slots.clone() {
                    self.record_slot(slot_number, &bytes)?;
                }
            }
            (_, Some(_)) => fail!(Promotion, "checkpoint {number} of the copy follows the promotion"),
            (_, None) => copied_log.check_cursor(&cursor)?,
        }
        self.check_tables(bucket)
    }

    /// `object` is `None` for a deletion.
    fn record_segment(&mut self, name: SegmentName, object: Option<Bytes>) -> CheckResult {
        let is_deleted = object.is_none();
        if let Some(object) = object {
            self.segments.entry(name).or_insert(MirroredSegment { object, is_deleted, positions: BTreeSet::new() });
        }
        self.segments.entry(name).and_modify(|segment| segment.is_deleted = is_deleted);
        self.check_segment(name)
    }

    /// The log between the floor and the fork needs its segments. A late slot may have batches on either side of that.
    fn check_segment(&self, name: SegmentName) -> CheckResult {
        let floor_position = self.newest_checkpoint.history.floor_cursor.head.position;
        let needed = floor_position.next()..=self.fork_position.unwrap_or(Position(u64::MAX));
        let deleted = self.segments.get(&name).filter(|segment| segment.is_deleted);
        let position = deleted.and_then(|segment| segment.positions.iter().find(|position| needed.contains(position)));
        require!(position.is_none(), Durability, "the mirror's {name} is deleted, but is referenced at {position:?}");
        Ok(())
    }

    /// Replaces the references of `copy` by the values that the mirror's own segments have.
    fn inline_copy(&mut self, copy: CommittedBatch) -> CheckResult<CommittedBatch> {
        let (position, mut values) = (copy.get_head().position, Vec::new());
        for reference in copy.batch.entries.iter_references() {
            let Some(segment) = self.segments.get_mut(&reference.segment) else {
                fail!(MirrorPrefix, "the mirror's batch at {position} has {reference:?}, whose segment it lacks");
            };
            segment.positions.insert(position);
            values.push(read_value(&segment.object, reference)?);
            self.check_segment(reference.segment)?;
        }
        self.reference_count += values.len();
        Ok(copy.inline_values(&mut values.into_iter()))
    }

    /// The mirror has just finished the purge at `position`.
    fn check_purged_segments(&self, position: Position) -> CheckResult {
        for (name, MirroredSegment { is_deleted, positions, .. }) in &self.segments {
            let is_purged = positions.first().is_some_and(|first| *first <= position.min(self.get_kept_position()));
            require!(*is_deleted || !is_purged, Erasure, "the mirror's purge at {position} has left {name}");
        }
        Ok(())
    }

    fn check_tables(&self, bucket: &Bucket) -> CheckResult {
        for table in &self.newest_checkpoint.engine.tables {
            require!(
                bucket.get_bytes(&join_mirror_path(&table.to_string())).is_some(),
                Durability,
                "the mirror lacks {table}"
            );
        }
        Ok(())
    }

    fn record_slot(&mut self, slot_number: SlotNumber, bytes: &Bytes) -> CheckResult {
        self.slots.entry(slot_number).or_insert_with(|| bytes.clone());
        let is_promoted = self.promoted_log.is_some();
        let log = self.promoted_log.as_mut().or(self.copied_log.as_mut()).expect("the mirror is seeded");
        let epoch_count = log.get_epoch_count();
        log.handle_slot_written(slot_number, bytes)?;
        for mode in log.iter_epoch_ids().skip(epoch_count).map(|epoch_id| self.claim_modes[&epoch_id]) {
            let is_allowed = if is_promoted || self.is_lossless {
                mode == EpochMode::Async
            } else {
                self.fork_position.is_none() && mode != EpochMode::Async
            };
            require!(
                is_allowed,
                Promotion,
                "a claim in mode {mode:?} is valid, and the fork is {:?}",
                self.fork_position
            );
            if mode == EpochMode::Promoting {
                let statuses = self.witness_statuses;
                require!(
                    statuses.iter().flatten().all(|status| *status == WitnessStatus::Promoted),
                    Promotion,
                    "the log is ended, but the witnesses are {statuses:?}"
                );
                self.fork_position = Some(log.get_head().position);
            }
        }
        Ok(())
    }
}

impl Oracle {
    /// `path` is relative to the mirror.
    pub fn check_mirror_change(&mut self, path: &str, bytes: Option<Bytes>, bucket: &Bucket) -> CheckResult {
        require!(!path.starts_with(WRONG_BUCKET_PREFIX), MirrorPrefix, "a node has changed {path}, outside the mirror");
        match (parse_slot_number(path), bytes) {
            (Some(slot_number), Some(bytes))
                if self.mirror.previous_id.is_some()
                    && self.mirror.first_slot.is_none_or(|first| slot_number < first) =>
            {
                self.mirror.late_slot_count += usize::from(*bytes != *FENCE_OBJECT);
                Ok(())
            }
            (Some(slot_number), Some(bytes)) => {
                let Ok(slot) = Slot::decode(slot_number, &bytes) else {
                    fail!(LogOrder, "the mirror's {path} is undecodable")
                };
                if let Slot::Claim { header, role, .. } = slot {
                    self.mirror.claim_modes.insert(header.epoch_id, role.mode);
                }
                let start_position = self.mirror.start_position.unwrap_or(Position(u64::MAX));
                let mut copies =
                    slot.get_batches().iter().filter(|batch| batch.header.previous_position < start_position);
                copies.try_for_each(|batch| self.check_copy(batch))?;
                self.mirror.record_slot(slot_number, &bytes)
            }
            (None, object) if let Some(name) = SegmentName::parse_path(path) => {
                self.mirror.record_segment(name, object)
            }
            (None, Some(bytes)) if path == ObjectName::Witness.to_string() || path == "fork" => {
                self.mirror.check_witness(WitnessLocation::Mirror, &bytes)
            }
            (None, Some(bytes)) if path == ObjectName::Floor.to_string() => self.mirror.check_floor(&bytes, bucket),
            (None, None) => self.mirror.check_tables(bucket),
            _ => Ok(()),
        }
    }

    fn check_copy(&mut self, copy: &EncodedBatch) -> CheckResult {
        let (header, Ok(copy)) = (copy.header, copy.clone().decode()) else {
            fail!(MirrorPrefix, "a copy is undecodable")
        };
        let index = self.batches.binary_search_by_key(&header.head.position, |batch| batch.get_head().position);
        let Ok(original) = index.map(|index| self.batches[index].copy_after(header.previous_position)) else {
            fail!(MirrorPrefix, "the mirror has {header:?}, which the primary has not committed");
        };
        let copy = self.mirror.inline_copy(CommittedBatch::from(&copy))?;
        let is_equal =
            original.batch.time == copy.batch.time && original.batch.iter_entries().eq(copy.batch.iter_entries());
        require!(is_equal, MirrorPrefix, "the mirror's {header:?} differs from the primary's {:?}", original.header);
        for effect in copy.batch.iter_inline_entries().flat_map(|(_, entry)| entry.effects) {
            let settings = &mut self.mirror.settings;
            settings.extend(
                slotdb_txn::decode_mirror_effect(&effect).flatten().map(|setting| (header.head.position, setting)),
            );
        }
        Ok(())
    }

    pub fn check_mirror_head(&self, node_index: usize, head: LogHead) -> CheckResult {
        let mut logs = self.mirror.copied_log.iter().chain(&self.mirror.promoted_log);
        require!(
            logs.any(|log| log.is_committed(&head)),
            Durability,
            "mirror node {node_index} applied the uncommitted {head:?}"
        );
        Ok(())
    }

    /// A node answers `wait_until_mirrored` from this status.
    pub fn check_mirror_status(&self, node_index: usize, status: &MirrorStatus) -> CheckResult {
        let MirrorStatus::Primary(status) = status else { return Ok(()) };
        let (reported, copied) = (status.mirrored_position, self.mirror.get_kept_position());
        require!(
            reported <= copied || Some(status.setting.mirror_id) == self.mirror.previous_id,
            MirrorPrefix,
            "node {node_index} reports {reported} as mirrored, but the mirror has {copied}"
        );
        Ok(())
    }

    /// While a promotion would count as lossless, the mirror has all that clients have seen, or could see in a view at
    /// `view_position`.
    pub fn check_released(&self, view_position: Option<Position>) -> CheckResult {
        let mirror = &self.mirror;
        if mirror.is_lossless || mirror.is_synchronous() {
            let (revealed, kept) =
                (mirror.revealed_position.max(view_position.unwrap_or_default()), mirror.get_kept_position());
            require!(
                revealed <= kept,
                LosslessPromotion,
                "position {revealed} is revealed, but the mirror ends at {kept}"
            );
            let is_kept = |intent_id: &&IntentId| {
                self.intents[intent_id].entry.as_ref().is_some_and(|(_, verdict)| verdict.position <= kept)
            };
            let lost_id = mirror.stored_ids.iter().find(|intent_id| !is_kept(intent_id));
            require!(
                lost_id.is_none(),
                LosslessPromotion,
                "{lost_id:?} is stored, but not in the mirror, which ends at {kept}"
            );
        }
        Ok(())
    }

    /// Checks a response of a node of the primary.
    pub fn check_primary_response(&mut self, connection_id: ConnectionId, response: &ClientResponse) -> CheckResult {
        let position = match response {
            ClientResponse::Stored { intent_id, .. } => {
                self.mirror.stored_ids.insert(*intent_id);
                Position(0)
            }
            ClientResponse::Decided { verdict, .. } => verdict.position,
            ClientResponse::DecidedWithResults { position, .. } | ClientResponse::WatchProgress { position, .. } => {
                *position
            }
            ClientResponse::Read { result: Ok(response), .. } | ClientResponse::WatchPage { response, .. } => {
                let is_late = connection_id == LATE_READ_CONNECTION;
                require!(
                    !is_late,
                    LosslessPromotion,
                    "the old primary has answered a strong read that arrived after the fork"
                );
                response.position
            }
            _ => return Ok(()),
        };
        self.mirror.revealed_position = self.mirror.revealed_position.max(position);
        self.check_released(None)
    }

    /// Checks an output of a node of the primary. A verdict that left it earlier may still be on its way.
    pub fn check_old_primary(&self, node_index: usize, output: &Output) -> CheckResult {
        let is_answer = match output {
            Output::Respond { response, .. } => matches!(
                response,
                ClientResponse::Stored { .. }
                    | ClientResponse::Decided { .. }
                    | ClientResponse::DecidedWithResults { .. }
            ),
            output => {
                matches!(output, Output::RespondCommitted { .. } | Output::CompleteVerdict(_) | Output::ExecuteRead(_))
            }
        };
        require!(
            !(is_answer && self.mirror.is_primary_ended),
            OldPrimary,
            "node {node_index} of the old primary has answered a client"
        );
        Ok(())
    }

    /// The state at the start of a promoted mirror is that at the fork.
    pub fn check_mirror_read(&self, query: &Query, mut response: ReadResponse) -> CheckResult {
        if let Some(fork_position) =
            self.mirror.fork_position.filter(|_| Some(response.position) == self.mirror.start_position)
        {
            response.position = fork_position;
        }
        require!(
            response.position <= self.mirror.get_copied_position(),
            MirrorPrefix,
            "{response:?} is past the mirror's log"
        );
        super::reads::check_page_size(query, &response)?;
        self.check_snapshot(query, &response, &[])
    }

    /// That of the primary's setting.
    pub fn get_mirror_id(&self) -> Option<DatabaseId> {
        self.evaluator.mirror_id
    }

    pub fn has_mirror_revision(&self, revision: u64) -> bool {
        revision < self.evaluator.next_mirror_revision
    }

    /// Every idempotency key that has had a verdict.
    pub fn list_idempotency_keys(&self) -> Vec<String> {
        self.evaluator.tables.key_verdicts.keys().cloned().collect()
    }
}
