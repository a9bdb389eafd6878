//! Writer records, which make every intent apply exactly once.
//!
//! Records merge by union, so a record built from recent entries alone needs no load when it is
//! applied, and is combined with the checkpoint's record only when a lookup needs that.
//! A sequencer answers no intent, so its copy adds only the sequence numbers of its own entries, without verdicts.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{IntentId, Position, Sequence, WriterId};
use slotdb_format::log::Batch;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_lsm::LoadError;

use super::keyspace::create_writer_key;
use super::load::{Deferred, Loader};
use super::{Checkpoint, Snapshot};
use crate::writer_record::{IntentStatus, WriterRecord};

/// A record that a checkpoint covers leaves memory after this much log time without use, or at
/// once while there are more than [`MAX_CACHED_WRITERS`].
const WRITER_IDLE_MS: u64 = 30_000;
const MAX_CACHED_WRITERS: usize = 100_000;
const MAX_WARMUP_WRITERS: usize = 1024;
/// Their records fit in the second-level cache.
const MAX_PREFETCHED_WRITERS: usize = 1024;

#[derive(Clone, Default)]
pub(super) struct WriterRecords {
    writers: HashMap<WriterId, CachedWriter>,
}

#[derive(Clone, Default)]
struct CachedWriter {
    /// Shared with sealed layers until the next change, so that a seal copies no record.
    record: Arc<WriterRecord>,
    sequenced: SequenceSet,
    /// The checkpoint's record has been merged in.
    is_complete: bool,
    last_position: Position,
    last_time: Timestamp,
}

/// Every sequence number below `settled_below`, and those of `runs`.
#[derive(Clone, Default)]
struct SequenceSet {
    settled_below: Sequence,
    /// The last number of each run by its first. Runs do not overlap. A writer whose intents arrive in order has one.
    runs: BTreeMap<Sequence, Sequence>,
}

impl WriterRecords {
    /// Looks each record up once for a run of its writer's entries.
    pub fn apply_batch(&mut self, batch: &Batch) {
        self.prefetch_writers(batch.entries.iter().filter_map(|entry| Some(entry.get_intent()?.0.writer_id)));
        let mut origins = batch.iter_entry_refs().filter_map(|(position, entry)| Some((position, entry.get_origin()?)));
        let mut next = origins.next();
        while let Some(writer_id) = next.as_ref().map(|(_, origin)| origin.intent_id.writer_id) {
            let CachedWriter { record, last_position, last_time, .. } = self.writers.entry(writer_id).or_default();
            let record = Arc::make_mut(record);
            while let Some((position, origin)) = next.take_if(|(_, origin)| origin.intent_id.writer_id == writer_id) {
                (*last_position, *last_time) = (position, batch.time);
                record.apply_origin(origin, position, batch.time);
                next = origins.next();
            }
        }
    }

    /// Loads what an intent of each writer reads into the cache. With thousands of writers, that is three dependent
    /// misses for each, and only short loops overlap those of different writers.
    pub fn prefetch_writers(&self, writer_ids: impl Iterator<Item = WriterId>) {
        let mut last_id = None;
        let distinct_ids = writer_ids.filter(|writer_id| last_id.replace(*writer_id) != Some(*writer_id));
        let mut writers = Vec::with_capacity(distinct_ids.size_hint().1.unwrap_or(0).min(MAX_PREFETCHED_WRITERS));
        writers.extend(distinct_ids.filter_map(|writer_id| self.writers.get(&writer_id)).take(MAX_PREFETCHED_WRITERS));
        black_box(
            writers.iter().fold(0, |sum, writer| sum ^ Arc::strong_count(&writer.record) ^ writer.record.load_header()),
        );
        let load_last_run =
            |writer: &CachedWriter| writer.sequenced.runs.last_key_value().map_or(0, |(_, last)| last.0);
        black_box(writers.iter().fold(0, |sum, writer| sum ^ writer.record.load_verdicts() ^ load_last_run(writer)));
    }

    /// Records that a sequencer's entry at `position` has this intent.
    #[inline]
    pub fn record_sequenced(
        &mut self,
        intent_id: IntentId,
        settled_below: Sequence,
        position: Position,
        time: Timestamp,
    ) {
        let writer = self.writers.entry(intent_id.writer_id).or_default();
        (writer.last_position, writer.last_time) = (position, time);
        writer.sequenced.insert_sequence(intent_id.sequence, settled_below);
    }

    /// An intent of [`Self::record_sequenced`] is `Discarded`.
    pub fn get_status(
        &mut self,
        IntentId { writer_id, sequence }: IntentId,
        time: Timestamp,
        checkpoint: &Checkpoint,
        loader: &mut Loader<'_>,
    ) -> Result<IntentStatus, Deferred> {
        let create_writer = || CachedWriter { last_time: time, ..CachedWriter::default() };
        let writer = self.writers.entry(writer_id).or_insert_with(create_writer);
        if writer.sequenced.contains_sequence(sequence) {
            return Ok(IntentStatus::Discarded);
        }
        let status = writer.record.get_status(sequence);
        if writer.is_complete || status != IntentStatus::NotApplied {
            return Ok(status);
        }
        writer.merge_stored_record(writer_id, checkpoint, loader)?;
        Ok(writer.record.get_status(sequence))
    }

    /// The status of an id whose writer is retired. The verdict of an entry that no checkpoint covers is still here.
    pub fn get_retired_status(&self, IntentId { writer_id, sequence }: IntentId) -> IntentStatus {
        let status = self.writers.get(&writer_id).map(|writer| writer.record.get_status(sequence));
        status.filter(|status| matches!(status, IntentStatus::Decided(_))).unwrap_or(IntentStatus::Retired)
    }

    /// Whether [`Self::get_status`] would return `NotApplied` without reading the checkpoint.
    #[inline]
    pub fn is_known_new(&self, IntentId { writer_id, sequence }: IntentId) -> bool {
        self.writers.get(&writer_id).is_some_and(|writer| {
            writer.is_complete
                && !writer.sequenced.contains_sequence(sequence)
                && writer.record.get_status(sequence) == IntentStatus::NotApplied
        })
    }

    /// Whether [`Self::get_status`] would return another status than `NotApplied` without reading the checkpoint.
    #[inline]
    pub fn is_known_applied(&self, IntentId { writer_id, sequence }: IntentId) -> bool {
        self.writers.get(&writer_id).is_some_and(|writer| {
            writer.sequenced.contains_sequence(sequence)
                || writer.record.get_status(sequence) != IntentStatus::NotApplied
        })
    }

    /// `false` also if only the checkpoint has the intent.
    pub fn is_decided(&self, IntentId { writer_id, sequence }: IntentId) -> bool {
        self.writers
            .get(&writer_id)
            .is_some_and(|writer| writer.record.get_status(sequence) != IntentStatus::NotApplied)
    }

    pub fn is_record_full(&self, writer_id: WriterId) -> bool {
        self.writers.get(&writer_id).is_some_and(|writer| writer.record.is_full())
    }

    /// Completes a bounded number of records. `loader` collects those that need I/O.
    pub fn complete_records(&mut self, checkpoint: &Checkpoint, loader: &mut Loader<'_>) -> Result<(), Deferred> {
        let incomplete = self.writers.iter_mut().filter(|(_, writer)| !writer.is_complete).take(MAX_WARMUP_WRITERS);
        let results = incomplete.map(|(writer_id, writer)| writer.merge_stored_record(*writer_id, checkpoint, loader));
        results.reduce(Result::and).unwrap_or(Ok(()))
    }

    /// The records that changed after `position`, each with the position of its last change.
    pub fn collect_changed(&self, position: Position) -> Vec<(WriterId, Position, Arc<WriterRecord>)> {
        let changed = self.writers.iter().filter(|(_, writer)| writer.last_position > position);
        changed.map(|(writer_id, writer)| (*writer_id, writer.last_position, writer.record.clone())).collect()
    }

    /// Changes up to `covered_position` must be in both the checkpoint and a sealed layer.
    pub fn evict_idle(&mut self, covered_position: Position, time: Timestamp) {
        let idle_ms = if self.writers.len() > MAX_CACHED_WRITERS { 0 } else { WRITER_IDLE_MS };
        self.writers
            .retain(|_, writer| writer.last_position > covered_position || time.0 - writer.last_time.0 < idle_ms);
    }
}

impl Snapshot {
    /// A snapshot has no later writer records; see [`crate::State::is_decided_in_memory`]. A retired id counts as decided.
    pub(super) async fn is_decided_in_checkpoint(&self, intent_id: IntentId) -> Result<bool, LoadError> {
        let stored = self.stack.checkpoint.reader.get(&create_writer_key(intent_id.writer_id)).await?;
        let record = stored.map(|stored| WriterRecord::decode(&stored.value)).unwrap_or_default();
        Ok(record.get_status(intent_id.sequence) != IntentStatus::NotApplied
            || self.catalog.is_writer_retired(intent_id.writer_id))
    }
}

impl CachedWriter {
    fn merge_stored_record(
        &mut self,
        writer_id: WriterId,
        checkpoint: &Checkpoint,
        loader: &mut Loader<'_>,
    ) -> Result<(), Deferred> {
        if let Some(stored) = loader.get(checkpoint, &create_writer_key(writer_id))? {
            Arc::make_mut(&mut self.record).merge(&WriterRecord::decode(&stored.value));
        }
        self.is_complete = true;
        Ok(())
    }
}

impl SequenceSet {
    #[inline]
    fn contains_sequence(&self, sequence: Sequence) -> bool {
        let is_in_run = || self.runs.range(..=sequence).next_back().is_some_and(|(_, last)| sequence <= *last);
        sequence < self.settled_below
            || (self.runs.last_key_value().is_some_and(|(_, last)| sequence <= *last)
                && (is_in_run() || is_planted(PlantedBug::DeduplicateByWatermark)))
    }

    #[inline]
    fn insert_sequence(&mut self, sequence: Sequence, settled_below: Sequence) {
        if settled_below > self.settled_below {
            self.settled_below = settled_below;
            while let Some(run) = self.runs.first_entry().filter(|run| *run.get() < settled_below) {
                run.remove();
            }
        }
        let previous_last = match self.runs.last_entry().filter(|run| *run.key() <= sequence) {
            Some(run) => Some(run.into_mut()),
            None => self.runs.range_mut(..=sequence).next_back().map(|(_, last)| last),
        };
        match previous_last {
            Some(last) if sequence.0.saturating_sub(last.0) <= 1 => *last = sequence.max(*last),
            _ => _ = self.runs.insert(sequence, sequence),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sequence_set_matches_a_plain_set(
            insertions in vec((0..60u64, 0..8u64), 0..80),
            base in prop_oneof![Just(0), Just(u64::MAX - 59)],
        ) {
            let (mut set, mut expected) = (SequenceSet::default(), BTreeSet::new());
            for (index, (offset, lag)) in (0u64..).zip(insertions) {
                let settled_count = (index / 2).saturating_sub(lag);
                set.insert_sequence(Sequence(base + offset), Sequence(base + settled_count));
                expected.extend((0..settled_count).chain([offset]));
                let actual = (0..60).filter(|offset| set.contains_sequence(Sequence(base + offset)));
                prop_assert_eq!(&BTreeSet::from_iter(actual), &expected);
            }
        }
    }

    #[test]
    fn consecutive_numbers_are_one_run_and_settled_runs_are_removed() {
        let mut set = SequenceSet::default();
        (0..1000)
            .filter(|number| number % 100 != 0)
            .for_each(|number| set.insert_sequence(Sequence(number), Sequence(0)));
        assert_eq!(set.runs.len(), 10);
        set.insert_sequence(Sequence(1000), Sequence(900));
        assert_eq!(Vec::from_iter(set.runs), [(Sequence(901), Sequence(1000))]);
    }
}
