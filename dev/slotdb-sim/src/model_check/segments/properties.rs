//! What must hold in every state of the model of segments. The reference is the log with every value inline.

use super::bounds::Insert;
use super::state::{Checkpoint, Effect, Entry, KEY_COUNT, LOST_MARKER, Payload, Prefix, PurgeStage, Snapshot, State};
use crate::oracle::{CheckResult, require};

/// What a scenario must reach, or else its bounds exclude its purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Situation {
    /// A committed entry refers to a segment that has been deleted.
    CollectedReference,
    /// A result of a flush job does not start at the checkpoint.
    JobAfterGap,
    /// An acknowledged insert is only in its segment.
    UnfoldedInsert,
    /// An entry has an index entry that its node did not forward.
    LoadedIndexKeys,
    /// A purge has finished, after which a segment is gone.
    FinishedPurge,
    /// A checkpoint has a marker.
    LostValue,
    /// A committed entry has replaced a marker by its value.
    RecoveredValue,
}

impl State {
    pub fn check_properties(&self) -> CheckResult {
        for entry in &self.log[self.checkpoint.position..self.committed_position] {
            let Effect::Write { payload, .. } = entry.effect else { continue };
            require!(
                self.load_value(payload).is_ok() || self.is_destroyed(payload),
                Durability,
                "{entry:?} is not flushed, and its segment is missing"
            );
        }
        self.check_checkpoint()?;
        self.check_snapshots()?;
        self.check_recoveries()?;
        (0..self.committed_position).try_for_each(|entry_index| self.check_verdict(entry_index))?;
        for (segment, insert) in self.segments.iter().zip(&self.bounds.inserts) {
            let is_kept = match self.find_logged_effect(insert) {
                Some(effect) => matches!(effect, Effect::Write { .. }),
                None => segment.exists && self.is_recovering(),
            };
            require!(!segment.is_acknowledged || is_kept, DirectInsertRace, "the acknowledged {insert:?} may be lost");
            let survives_purge = self.purge_stage == PurgeStage::Finished && segment.predates_purge;
            require!(!survives_purge, Erasure, "the segment of {insert:?} survives a purge");
        }
        Ok(())
    }

    /// Only a fault takes the last copy of a row that has a marker, and a write without an intent changes no row's value.
    fn check_recoveries(&self) -> CheckResult {
        for (insert_index, segment) in self.segments.iter().enumerate() {
            let version = self.find_marked_version(self.get_prefix(self.committed_position), insert_index);
            let is_evicted = !segment.has_copy && !segment.is_copy_destroyed;
            require!(version.is_none() || !is_evicted, Durability, "the copy for position {version:?} was evicted");
        }
        for (entry_index, entry) in self.log[..self.committed_position].iter().enumerate() {
            let (None, Effect::Write { key, .. }) = (entry.intent_id, entry.effect) else { continue };
            let [old, new] = [entry_index, entry_index + 1].map(|position| self.get_expected_row(position, key.into()));
            require!(old == new, VerdictAgreement, "{entry:?} replaces the value {old:?}");
        }
        Ok(())
    }

    fn find_logged_effect(&self, insert: &Insert) -> Option<Effect> {
        self.get_prefix(self.log.len()).find_intent(insert.intent_id).map(|entry_index| self.log[entry_index].effect)
    }

    fn get_expected_row(&self, position: usize, key: usize) -> Option<u8> {
        self.get_prefix(position).find_row(key).map(|payload| self.get_written_value(payload))
    }

    fn inline_entry(&self, mut entry: Entry) -> Entry {
        if let Effect::Write { payload, .. } | Effect::Conflict(payload) = &mut entry.effect {
            *payload = Payload::Inline(self.get_written_value(*payload));
        }
        entry
    }

    fn check_checkpoint(&self) -> CheckResult {
        let position = self.checkpoint.position;
        let mut archive = Vec::from_iter(self.log[..position].iter().map(|&entry| self.inline_entry(entry)));
        for ((expected, logged), archived) in archive.iter_mut().zip(&self.log).zip(&self.checkpoint.archive) {
            if let (Effect::Write { payload, .. }, Effect::Write { payload: LOST_MARKER, .. }) =
                (logged.effect, archived.effect)
            {
                require!(self.may_be_marked(payload), Durability, "{logged:?} is marked as lost, but has a copy");
                *expected = *archived;
            }
        }
        let expected = Checkpoint {
            position,
            rows: std::array::from_fn(|key| Prefix(&archive).find_row(key)),
            archive,
            intent_mask: self.get_prefix(position).get_intent_mask(),
        };
        require!(self.checkpoint == expected, LogOrder, "{:?} should be {expected:?}", self.checkpoint);
        Ok(())
    }

    /// Of every committed position, with every earlier checkpoint and every boundary of the layers.
    fn check_snapshots(&self) -> CheckResult {
        for (position, key) in (0..=self.committed_position).flat_map(|end| (0..KEY_COUNT).map(move |key| (end, key))) {
            let expected = self.get_expected_row(position, key);
            let may_be_marked =
                self.get_prefix(position).find_row(key).is_some_and(|payload| self.may_be_marked(payload));
            for checkpoint_position in 0..=position.min(self.checkpoint.position) {
                for layer_start in 0..=checkpoint_position {
                    let snapshot = Snapshot { layer_start, checkpoint_position, position };
                    let row = self.read_row(snapshot, key);
                    let has_failed = row.is_err() || row == Ok(Some(self.get_written_value(LOST_MARKER)));
                    require!(
                        row == Ok(expected) || (has_failed && may_be_marked),
                        SnapshotRead,
                        "{snapshot:?} reads {row:?} instead of {expected:?}"
                    );
                }
            }
        }
        Ok(())
    }

    fn check_verdict(&self, entry_index: usize) -> CheckResult {
        let (entry, prefix) = (self.inline_entry(self.log[entry_index]), self.get_prefix(entry_index));
        let Some(insert) = self.bounds.inserts.iter().find(|insert| Some(insert.intent_id) == entry.intent_id) else {
            return Ok(());
        };
        require!(prefix.find_intent(insert.intent_id).is_none(), ExactlyOnce, "{insert:?} has two entries");
        let payload = Payload::Inline(insert.value);
        let expected = match self.get_expected_row(entry_index, insert.key) {
            None => Effect::Write { key: insert.key as u8, payload, is_indexed: prefix.has_index() },
            Some(value) if value == insert.value => Effect::None,
            Some(_) => Effect::Conflict(payload),
        };
        require!(
            [expected, Effect::Abort].contains(&entry.effect),
            VerdictAgreement,
            "{entry:?} should have {expected:?}"
        );
        Ok(())
    }

    pub fn iter_situations(&self) -> impl Iterator<Item = Situation> {
        let mut references = self.log[..self.committed_position].iter().filter_map(|entry| match entry.effect {
            Effect::Write { payload: Payload::Reference(index), is_indexed, .. } => {
                Some((self.segments[usize::from(index)], is_indexed))
            }
            _ => None,
        });
        let is_collected = references.clone().any(|(segment, _)| !segment.exists);
        let mut inserts = self.segments.iter().zip(&self.bounds.inserts);
        [
            (Situation::CollectedReference, is_collected),
            (Situation::JobAfterGap, self.jobs.iter().any(|job| job.start > self.checkpoint.position)),
            (
                Situation::UnfoldedInsert,
                inserts.any(|(segment, insert)| segment.is_acknowledged && self.find_logged_effect(insert).is_none()),
            ),
            (Situation::LoadedIndexKeys, references.any(|(segment, is_indexed)| is_indexed && !segment.has_index_keys)),
            (Situation::LostValue, self.checkpoint.rows.contains(&Some(LOST_MARKER))),
            (
                Situation::RecoveredValue,
                self.segments.iter().any(|segment| segment.recovered_version.is_some())
                    && matches!(self.checkpoint.rows[0], Some(payload) if payload != LOST_MARKER),
            ),
            (Situation::FinishedPurge, is_collected && self.purge_stage == PurgeStage::Finished),
        ]
        .into_iter()
        .filter_map(|(situation, is_present)| is_present.then_some(situation))
    }
}
