//! The writes that turn one checkpoint into the next.

mod sweep;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::ids::{Position, WriterId};
use slotdb_format::log::{Batch, StateKey};
use slotdb_lsm::compaction::{Change, RowSource, select_rows};
use slotdb_lsm::{Layer, LayerBatch, LoadError};

pub(crate) use self::sweep::validate_sweep_progress;
use self::sweep::{SweepStep, sweep_records};
use crate::base_reads::load_records;
use crate::erasure::expired_keys::ExpiredKeys;
use crate::erasure::hashing_pass::{HashingStep, end_text_expiries, hash_keys};
use crate::erasure::{ERASED_KEYSPACES, erase_copies};
use crate::keyspace::{FIRST_USER_KEYSPACE, IDEMPOTENCY_KEY_TIMES, create_writer_key};
use crate::writer_record::WriterRecord;
use crate::{Catalog, Checkpoint, SealedLayer};

#[derive(Default)]
pub struct CheckpointChanges {
    /// In the order in which they apply.
    pub sources: Vec<Box<dyn RowSource>>,
    /// The sweep needs another checkpoint, even if that has no change.
    pub is_sweep_pending: bool,
    /// If set, the sweep has finished its part of the purges up to this position.
    pub swept_position: Option<Position>,
    /// The changes store a hashed key or permit hashed expiries, so this and every later checkpoint needs
    /// [`Checkpoint::with_hashed_keys`].
    pub has_hashed_keys: bool,
}

impl CheckpointChanges {
    /// `hashing` has seen the purges of `base`, but none of a later entry.
    fn from_steps(base: &Checkpoint, sweep: SweepStep, hashing: HashingStep) -> Self {
        let hashed_position = hashing.unfinished_after.unwrap_or(base.catalog.get_purge_position());
        Self {
            sources: vec![Box::new(sweep.changes), Box::new(hashing.changes)],
            is_sweep_pending: sweep.is_pending || hashing.unfinished_after.is_some(),
            swept_position: sweep.swept_position.map(|position| position.min(hashed_position)),
            has_hashed_keys: hashing.has_hashed_keys,
        }
    }
}

/// The writes that turn `base` into the state at the end of the last of `layers`, except those of
/// [`collect_table_rows`], which override them.
/// `layers` are consecutive, and the first starts at or before `base`'s position. Includes the
/// writer records, merged with their stored form, and one step of the sweep. Runs off the sequencer thread.
pub async fn collect_changes(base: &Checkpoint, layers: &[Arc<SealedLayer>]) -> Result<CheckpointChanges, LoadError> {
    let mut covered_position = base.get_position();
    for layer in layers {
        assert!(layer.get_start_position() <= covered_position, "no layer holds the position after {covered_position}");
        covered_position = covered_position.max(layer.cursor.head.position);
    }
    let Some(last_layer) = layers.last() else { return Ok(CheckpointChanges::default()) };
    let writer_changes = collect_writer_changes(base, layers, &last_layer.catalog).await?;
    let (head, catalog) = (last_layer.cursor.head, &*last_layer.catalog);
    let sweep = sweep_records(&*base.reader, head, catalog, !writer_changes.is_empty()).await?;
    let batches: Vec<_> = layers.iter().flat_map(|sealed| sealed.layer.list_batches(base.get_position())).collect();
    let expired_keys = ExpiredKeys::new(&batches, catalog);
    let erased_changes = erase_logged_copies(&batches, catalog, &expired_keys);
    let added_bytes = layers.iter().map(|layer| layer.get_memory_bytes()).sum();
    let requested_position = base.read_hashing_request().await?;
    let mut hashing = hash_keys(base, catalog, requested_position, added_bytes).await?;
    if let Some(change) = end_text_expiries(base, catalog, requested_position, hashing.has_hashed_keys).await? {
        hashing.changes.push(change);
        hashing.has_hashed_keys = true;
    }

    let mut changes = CheckpointChanges::from_steps(base, sweep, hashing);
    changes.sources.push(Box::new(expired_keys.collect_removals(base, catalog).await?));
    changes.sources.extend(select_rows(batches, |keyspace| keyspace < FIRST_USER_KEYSPACE));
    changes.sources.extend([Box::new(erased_changes) as _, Box::new(writer_changes) as _]);
    Ok(changes)
}

/// What the consecutive `batches` leave in the keyspaces of tables and indexes. It depends on no checkpoint, and on
/// no entry after them, so any node can compute it.
pub fn collect_table_rows<'a>(batches: impl Iterator<Item = &'a Batch> + Clone) -> Vec<Box<dyn RowSource>> {
    let Some(first) = batches.clone().next() else { return Vec::new() };
    let row_count = batches.clone().map(|batch| batch.entries.get_effect_locations().len()).sum();
    let layer = Arc::new(Layer::new(Position(first.first_position.0 - 1), row_count));
    batches.for_each(|batch| layer.append_batch(batch));
    select_rows(layer.list_batches(layer.start_position), |keyspace| keyspace >= FIRST_USER_KEYSPACE)
}

/// One step of the sweep over `base`, without any entry. It also hashes the keys up to `hashed_position`.
pub async fn collect_sweep_changes(
    base: &Checkpoint,
    hashed_position: Position,
) -> Result<CheckpointChanges, LoadError> {
    let sweep = sweep_records(&*base.reader, base.cursor.head, &base.catalog, true).await?;
    let requested_position = base.read_hashing_request().await?.max(hashed_position);
    Ok(CheckpointChanges::from_steps(base, sweep, hash_keys(base, &base.catalog, requested_position, 0).await?))
}

/// The results of [`erase_copies`] for the records that `batches` leave in the state, which the sweep does not read,
/// and the removals of those that `expired_keys` has.
fn erase_logged_copies(batches: &[LayerBatch], catalog: &Catalog, expired_keys: &ExpiredKeys) -> Vec<Change> {
    let mut records = BTreeMap::new();
    let is_checked = |keyspace| keyspace == IDEMPOTENCY_KEY_TIMES || ERASED_KEYSPACES.contains(&keyspace);
    for batch in batches {
        for index in (0..batch.get_row_count()).filter(|index| is_checked(batch.get_keyspace(*index))) {
            let (key, (version, effect)) = (batch.get_key(index), batch.get_effect(index));
            let erase_record = |stored| match expired_keys.contains_logged(key, version) {
                true => Some(None),
                false => erase_copies(catalog, key, version, &stored),
            };
            match effect.to_inline_effect().value.and_then(erase_record) {
                Some(value) => records.insert(key, value.map(|value| Record { version, value })),
                None => records.remove(&key),
            };
        }
    }
    let to_change = |((keyspace, key), record)| (StateKey { keyspace, key: Bytes::copy_from_slice(key) }, record);
    records.into_iter().map(to_change).collect()
}

async fn collect_writer_changes(
    base: &Checkpoint,
    layers: &[Arc<SealedLayer>],
    catalog: &Catalog,
) -> Result<Vec<Change>, LoadError> {
    let mut writers: BTreeMap<WriterId, (Position, WriterRecord)> = BTreeMap::new();
    for (writer_id, position, record) in layers.iter().flat_map(|layer| &layer.writers) {
        if *position > base.get_position() && !catalog.is_writer_retired(*writer_id) {
            let (version, merged) = writers.entry(*writer_id).or_default();
            *version = *position;
            merged.merge(record);
        }
    }
    let keys: Vec<StateKey> = writers.keys().copied().map(create_writer_key).collect();
    let stored_records = load_records(&*base.reader, &keys).await?;
    let records = writers.into_values().zip(stored_records).map(|((version, recent), stored)| {
        let mut record = stored.map(|stored| WriterRecord::decode(&stored.value)).unwrap_or_default();
        record.merge(&recent);
        record.erase_user_text(catalog);
        Some(Record { version, value: record.encode() })
    });
    Ok(keys.into_iter().zip(records).collect())
}
