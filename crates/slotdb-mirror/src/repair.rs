//! Replaces the segments that a mirror's bucket has lost or damaged by its primary's values.
//!
//! Invariant: a replacement has every value of its segment that the mirror's log references up to the repaired position,
//! each from the primary's effect or row of the same position, so it gives no other value than the segment did. A value
//! that was replaced before the start of the primary's history is gone, and has a marker that no current row shows.
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use slotdb_checkpoint::{
    BatchFilter, REPAIR_REQUEST_PATH, SEGMENT_LOSS_TIMEOUT, SegmentFetcher, StorageError, overwrite_segment,
    read_newest, read_retained,
};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, IntentId, Position};
use slotdb_format::log::{CommittedBatch, LogHead, LogPoint, StateKey, StoredValue};
use slotdb_format::lost_value::{create_lost_value, is_lost_value};
use slotdb_format::model::Value;
use slotdb_format::segment::{SegmentError, SegmentName, ValueReference, encode_replacement};
use slotdb_history::{HistoryBucket, HistoryScanner, UncopiedBatches};
use slotdb_lsm::BaseReader;
use slotdb_lsm::segments::SegmentReader;
use slotdb_lsm::table::{ReadPriority, TableCache};

use crate::identity::read_mirror_checkpoint;

/// The entries of one step of a search. Its values are dropped as each segment is read.
const STEP_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_READS: usize = 32;
const TABLE_CACHE_BYTES: u64 = 16 << 20;
/// A repair starts again if a checkpoint of either bucket, or another repair, overtakes it.
const MAX_REPAIR_ATTEMPTS: usize = 4;
/// Each answer to a request for a repair counts towards the mirror's [`SEGMENT_LOSS_TIMEOUT`].
pub const REPAIR_POLL_INTERVAL: Duration = SEGMENT_LOSS_TIMEOUT.checked_div(9).expect("the divisor is positive");

/// The log of a mirror after its checkpoint.
pub struct MirrorTail<'a, B> {
    pub mirror: &'a B,
    pub mirror_id: DatabaseId,
    /// `None` for the end of the log.
    pub end: Option<Position>,
}

/// A row value in the mirror's log. An entry writes a key once.
struct ReferencingEffect {
    position: Position,
    /// Past the fork of a promotion, the primary has another entry at `position`.
    intent_id: Option<IntentId>,
    key: StateKey,
    reference: ValueReference,
}

impl<B: HistoryBucket> MirrorTail<'_, B> {
    /// Repairs the mirror if its checkpointer has asked for that, and only then awaits `primary`. The deletion of the
    /// request tells the mirror that the primary cannot repair what is still unreadable.
    pub async fn answer_repair_request(
        &self,
        primary: impl Future<Output = Result<B, StorageError>>,
    ) -> Result<(), StorageError> {
        if self.mirror.get_object(REPAIR_REQUEST_PATH).await?.is_none() {
            return Ok(());
        }
        self.replace_segments(&primary.await?, &self.find_unreadable_segments().await?).await?;
        self.mirror.delete_objects(vec![REPAIR_REQUEST_PATH.to_owned()]).await
    }

    /// Reads every value. Returns the segments that are missing or damaged, and that no checkpoint has covered meanwhile.
    pub async fn find_unreadable_segments(&self) -> Result<BTreeSet<SegmentName>, StorageError> {
        let (fetcher, mut scanner) =
            (SegmentFetcher::new(Arc::new(self.mirror.clone()), 0), self.open_scanner().await?);
        let mut names = BTreeSet::new();
        while let Some(effects) = read_effects(&mut scanner).await? {
            let mut references = Vec::from_iter(effects.iter().map(|effect| effect.reference));
            references.sort_unstable();
            let groups = references.chunk_by(|left, right| left.segment == right.segment);
            let reads = Vec::from_iter(groups.map(|group| fetcher.read_values(group, ReadPriority::Background)));
            let mut results = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS);
            while let Some(result) = results.next().await {
                match result {
                    Ok(_) => {}
                    Err(SegmentError::Missing(name) | SegmentError::Damaged(name, _)) => _ = names.insert(name),
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(self.list_effects(&names).await?.0.iter().map(|effect| effect.reference.segment).collect())
    }

    /// Returns those of `names` of which `primary` lacks a value too.
    pub async fn replace_segments(
        &self,
        primary: &B,
        names: &BTreeSet<SegmentName>,
    ) -> Result<BTreeSet<SegmentName>, StorageError> {
        let (mut names, mut attempt_count) = (names.clone(), 0);
        loop {
            attempt_count += 1;
            match self.attempt_replacement(primary, &mut names).await {
                Err(
                    StorageError::NotRetained { .. } | StorageError::Load(_) | StorageError::ConditionFailed { .. },
                ) if attempt_count < MAX_REPAIR_ATTEMPTS => {}
                result => return result.map(|()| names),
            }
        }
    }

    /// Removes from `names` each segment that it replaces, or that the mirror's checkpoint has passed.
    async fn attempt_replacement(&self, primary: &B, names: &mut BTreeSet<SegmentName>) -> Result<(), StorageError> {
        let (effects, end) = self.list_effects(names).await?;
        // The position of each segment's first value, the number of values that it needs, and those that it has.
        let mut replacements: BTreeMap<SegmentName, (Position, usize, Vec<_>)> = BTreeMap::new();
        for effect in &effects {
            replacements.entry(effect.reference.segment).or_insert((effect.position, 0, Vec::new())).1 += 1;
        }
        names.retain(|name| replacements.contains_key(name));
        if names.is_empty() {
            return Ok(());
        }
        let newest = read_newest(primary).await?.record;
        let oldest = read_retained(primary, &newest.iter_retained().next().expect("it retains itself")).await?;
        let (start, rows) =
            (oldest.cursor.head, oldest.open_reader(&TableCache::new(Arc::new(primary.clone()), TABLE_CACHE_BYTES))?);
        // The mirror then has the entry that has replaced a value which `oldest` lacks.
        let may_mark = start.position <= end && oldest.catalog.get_cluster_version() >= ClusterVersion::V6;
        let earlier_effects = effects.iter().take_while(|effect| effect.position <= start.position);
        let reads = Vec::from_iter(earlier_effects.map(|effect| read_row_value(&*rows, effect, may_mark)));
        let mut row_values = stream::iter(reads).buffered(MAX_CONCURRENT_READS);
        let mut history = PrimaryValues { primary, scanner: None, batch: None };
        for effect @ ReferencingEffect { reference: ValueReference { segment, location }, .. } in &effects {
            let value = match row_values.next().await {
                Some(value) => value?,
                None => history.find_value(effect).await?,
            };
            let (first_position, value_count, values) = replacements.get_mut(segment).expect("every effect is counted");
            values.extend(value.map(|value| (*location, value)));
            if values.len() == *value_count {
                self.write_replacement(*segment, encode_replacement(&std::mem::take(values)), *first_position).await?;
                names.remove(segment);
            }
        }
        Ok(())
    }

    /// A purge of the mirror erases only values that its checkpoint has passed, so `first_position` must be after that.
    async fn write_replacement(
        &self,
        segment: SegmentName,
        object: Bytes,
        first_position: Position,
    ) -> Result<(), StorageError> {
        // The prefix may hold another mirror by now, or be empty.
        let is_unpurged = || async {
            let cursor = read_mirror_checkpoint(self.mirror, self.mirror_id).await?.record.cursor;
            Ok(cursor.epoch.is_some() && cursor.head.position < first_position)
        };
        if !(is_unpurged().await?
            && overwrite_segment(self.mirror, (segment, object), self.mirror.read_clock(), is_unpurged()).await?)
        {
            return Err(StorageError::ConditionFailed { path: segment.to_string() });
        }
        tracing::warn!(%segment, "replaced a missing or damaged segment of the mirror by the primary's values");
        Ok(())
    }

    /// In log order, those that reference one of `names`, and the position up to which it has searched.
    async fn list_effects(
        &self,
        names: &BTreeSet<SegmentName>,
    ) -> Result<(Vec<ReferencingEffect>, Position), StorageError> {
        if names.is_empty() {
            return Ok(Default::default());
        }
        let (mut scanner, mut found) = (self.open_scanner().await?, Vec::new());
        while let Some(effects) = read_effects(&mut scanner).await? {
            found.extend(effects.into_iter().filter(|effect| names.contains(&effect.reference.segment)));
        }
        Ok((found, scanner.get_head().position))
    }

    async fn open_scanner(&self) -> Result<HistoryScanner<B>, StorageError> {
        let record = read_mirror_checkpoint(self.mirror, self.mirror_id).await?.record;
        let (start, mirror) = (record.cursor.head, self.mirror.clone());
        let end = self.end.map(|end| LogPoint::Position(end.max(start.position)));
        let scanner = HistoryScanner::new(mirror, Arc::new(record), start, UncopiedBatches::Ignore);
        Ok(scanner.with_filter(BatchFilter { end, ..BatchFilter::default() }).keep_references())
    }
}

/// Those of the next step, or `None` at the end of the scan.
async fn read_effects<B: HistoryBucket>(
    scanner: &mut HistoryScanner<B>,
) -> Result<Option<Vec<ReferencingEffect>>, StorageError> {
    let (batches, mut effects) = (scanner.read_step(STEP_BYTES).await?, Vec::new());
    for batch in batches.iter().map(|committed| &committed.batch) {
        effects.extend(batch.entries.iter_referencing_effects().map(|(index, reference)| {
            let entry_index = u64::from(batch.entries.get_effect_locations()[index].entry_index);
            let key = batch.entries.get_effect(index).to_state_key();
            let intent_id = batch.entries.get_entry(entry_index as usize).get_intent().map(|(id, _)| id);
            ReferencingEffect { position: Position(batch.first_position.0 + entry_index), intent_id, key, reference }
        }));
    }
    Ok((!batches.is_empty()).then_some(effects))
}

impl ReferencingEffect {
    /// The value of `stored`, which the primary has for this effect, unless that has lost it too.
    fn select_value(&self, stored: Option<StoredValue>) -> Option<Value> {
        let StoredValue::Live { value, .. } = stored? else { return None };
        (!is_lost_value(&value) && value.as_bytes().len() == self.reference.get_byte_count()).then_some(value)
    }
}

/// The value of `effect` in `rows`, a later state of the primary. If that has replaced it, a marker if `may_mark` is set.
async fn read_row_value(
    rows: &dyn BaseReader,
    effect: &ReferencingEffect,
    may_mark: bool,
) -> Result<Option<Value>, StorageError> {
    Ok(match rows.get_with_priority(&effect.key, ReadPriority::Bulk).await? {
        Some(record) if record.version == effect.position => effect.select_value(Some(record.value)),
        _ => may_mark.then(|| create_lost_value(&effect.reference)),
    })
}

/// Reads the primary's values at ascending positions.
struct PrimaryValues<'a, B> {
    primary: &'a B,
    scanner: Option<HistoryScanner<B>>,
    batch: Option<CommittedBatch>,
}

impl<B: HistoryBucket> PrimaryValues<'_, B> {
    async fn find_value(&mut self, effect: &ReferencingEffect) -> Result<Option<Value>, StorageError> {
        let ReferencingEffect { position, intent_id, key, .. } = effect;
        while self.batch.as_ref().is_none_or(|committed| committed.get_head().position < *position) {
            let start = LogHead { position: Position(position.0 - 1), ..LogHead::default() };
            let mut scanner = match self.scanner.take() {
                Some(scanner) => scanner,
                None => HistoryScanner::open(self.primary.clone(), start, UncopiedBatches::Include).await?,
            };
            let Some(batch) = scanner.read_batch().await? else {
                return Err(StorageError::Unavailable(format!("the primary's log ends before position {position}")));
            };
            (self.batch, self.scanner) = (Some(batch), Some(scanner));
        }
        let batch = &self.batch.as_ref().expect("the loop has read it").batch;
        let entry = batch.entries.get_entry((position.0 - batch.first_position.0) as usize);
        let found = entry.iter_effects().find(|found| found.keyspace == key.keyspace && found.key == key.key);
        let found = found.filter(|_| entry.get_intent().map(|(id, _)| id) == *intent_id);
        Ok(effect.select_value(found.and_then(|found| found.to_inline_effect().value)))
    }
}
