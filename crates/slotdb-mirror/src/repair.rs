//! Replaces the segments that a mirror's bucket has lost or damaged by the values in its primary's history.
//!
//! Invariant: a replacement has every value of its segment that the mirror's log references up to the repaired position,
//! each from the primary's effect at the same position, so it gives no other value than the segment did.
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use slotdb_checkpoint::{BatchFilter, SegmentFetcher, StorageError};
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::{CommittedBatch, LogHead, LogPoint, StateKey, StoredValue};
use slotdb_format::lost_value::is_lost_value;
use slotdb_format::model::Value;
use slotdb_format::segment::{SegmentError, SegmentName, ValueReference, encode_replacement};
use slotdb_format::store::PutCondition;
use slotdb_history::{HistoryBucket, HistoryScanner, UncopiedBatches};
use slotdb_lsm::segments::SegmentReader;
use slotdb_lsm::table::ReadPriority;

use crate::identity::read_mirror_checkpoint;

/// The entries of one step of a search. Its values are dropped as each segment is read.
const STEP_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_READS: usize = 32;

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
    key: StateKey,
    reference: ValueReference,
}

impl<B: HistoryBucket> MirrorTail<'_, B> {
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
        Ok(self.list_effects(&names).await?.iter().map(|effect| effect.reference.segment).collect())
    }

    /// Returns those of `names` of which `primary` has lost a value too, or no longer retains the history.
    pub async fn replace_segments(
        &self,
        primary: &B,
        names: &BTreeSet<SegmentName>,
    ) -> Result<BTreeSet<SegmentName>, StorageError> {
        let effects = self.list_effects(names).await?;
        // The number of values that each segment still needs, and those that it has.
        let mut replacements: BTreeMap<SegmentName, (usize, Vec<_>)> = BTreeMap::new();
        effects.iter().for_each(|effect| replacements.entry(effect.reference.segment).or_default().0 += 1);
        let mut history = PrimaryValues { primary, scanner: None, batch: None, oldest_position: Position(0) };
        for effect @ ReferencingEffect { reference: ValueReference { segment, location }, .. } in &effects {
            let Some(value) = history.find_value(effect).await? else { continue };
            let (missing_count, values) = replacements.get_mut(segment).expect("every effect is counted");
            values.push((*location, value));
            *missing_count -= 1;
            if *missing_count == 0 {
                // The prefix may hold another mirror by now.
                read_mirror_checkpoint(self.mirror, self.mirror_id).await?;
                self.mirror
                    .put_object(&segment.to_string(), encode_replacement(values), PutCondition::Overwrite)
                    .await?;
                tracing::warn!(%segment, "replaced a missing or damaged segment of the mirror by the primary's values");
                replacements.remove(segment);
            }
        }
        Ok(replacements.into_keys().collect())
    }

    /// In log order, those that reference one of `names`.
    async fn list_effects(&self, names: &BTreeSet<SegmentName>) -> Result<Vec<ReferencingEffect>, StorageError> {
        let mut found = Vec::new();
        if !names.is_empty() {
            let mut scanner = self.open_scanner().await?;
            while let Some(effects) = read_effects(&mut scanner).await? {
                found.extend(effects.into_iter().filter(|effect| names.contains(&effect.reference.segment)));
            }
        }
        Ok(found)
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
            ReferencingEffect { position: Position(batch.first_position.0 + entry_index), key, reference }
        }));
    }
    Ok((!batches.is_empty()).then_some(effects))
}

/// Reads the primary's values at ascending positions.
struct PrimaryValues<'a, B> {
    primary: &'a B,
    scanner: Option<HistoryScanner<B>>,
    batch: Option<CommittedBatch>,
    /// The history has no entry up to this position.
    oldest_position: Position,
}

impl<B: HistoryBucket> PrimaryValues<'_, B> {
    async fn find_value(&mut self, effect: &ReferencingEffect) -> Result<Option<Value>, StorageError> {
        let ReferencingEffect { position, key, reference } = effect;
        while self.batch.as_ref().is_none_or(|committed| committed.get_head().position < *position) {
            if *position <= self.oldest_position {
                return Ok(None);
            }
            let start = LogHead { position: Position(position.0 - 1), ..LogHead::default() };
            let mut scanner = match self.scanner.take() {
                Some(scanner) => scanner,
                None => HistoryScanner::open(self.primary.clone(), start, UncopiedBatches::Include).await?,
            };
            match scanner.read_batch().await {
                Ok(Some(batch)) => (self.batch, self.scanner) = (Some(batch), Some(scanner)),
                Ok(None) => {
                    return Err(StorageError::Unavailable(format!(
                        "the primary's log ends before position {position}"
                    )));
                }
                Err(StorageError::NotRetained { oldest_position }) => {
                    self.oldest_position = oldest_position.max(*position)
                }
                Err(error) => return Err(error),
            }
        }
        let batch = &self.batch.as_ref().expect("the loop has read it").batch;
        let entry = batch.entries.get_entry((position.0 - batch.first_position.0) as usize);
        let found = entry.iter_effects().find(|found| found.keyspace == key.keyspace && found.key == key.key);
        let Some(StoredValue::Live { value, .. }) = found.and_then(|found| found.to_inline_effect().value) else {
            return Ok(None);
        };
        Ok((!is_lost_value(&value) && value.as_bytes().len() == reference.get_byte_count()).then_some(value))
    }
}
