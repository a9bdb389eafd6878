//! The rows of a layer, in log order. A row is one version of a key, and its bytes stay in its batch's buffer.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use slotdb_format::block::{Record, RecordRef, ReferencedRecord};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Batch, EffectLocation, EffectRef, LoggedValue};

/// A batch has at most 128 MiB, and an effect at least 3 bytes.
const EFFECT_INDEX_BITS: u32 = 26;
pub(super) const ROW_ID_BITS: u32 = 48;
/// Set in `RowLocation::link` once the layer has a newer row of the key.
const OVERWRITTEN_FLAG: u64 = 1 << ROW_ID_BITS;

/// Identifies a row within its layer. A later row has a greater id, and no row has id 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId(pub(super) u64);

#[derive(Default)]
pub(super) struct Rows {
    /// Only batches that have an effect.
    batches: boxcar::Vec<BatchRows>,
}

struct BatchRows {
    first_position: Position,
    buffer: Bytes,
    locations: Box<[RowLocation]>,
}

struct RowLocation {
    keyspace: KeyspaceId,
    offset: u32,
    entry_index: u32,
    /// The id of the key's previous row in the layer, or 0, and [`OVERWRITTEN_FLAG`].
    link: AtomicU64,
}

#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub id: RowId,
    batch: &'a BatchRows,
    location: &'a RowLocation,
}

/// The rows from one row to the end of its batch.
pub(super) struct BatchSpan {
    pub first_id: RowId,
    pub row_count: usize,
}

impl RowId {
    pub(super) fn new(batch_index: usize, effect_index: usize) -> Self {
        Self((((batch_index + 1) << EFFECT_INDEX_BITS) | effect_index) as u64)
    }

    /// The default id counts as the first row's.
    fn split(self) -> (usize, usize) {
        (((self.0 >> EFFECT_INDEX_BITS) as usize).saturating_sub(1), self.0 as usize & ((1 << EFFECT_INDEX_BITS) - 1))
    }
}

impl Rows {
    /// Returns the index of the batch, and the memory that its rows use beyond its buffer.
    pub fn append_batch(&self, batch: &Batch) -> (usize, usize) {
        let create_location = |&EffectLocation { keyspace, offset, entry_index, .. }| RowLocation {
            keyspace,
            offset,
            entry_index,
            link: AtomicU64::new(0),
        };
        let locations: Box<[_]> = batch.entries.get_effect_locations().iter().map(create_location).collect();
        assert!(locations.len() <= 1 << EFFECT_INDEX_BITS, "a batch has {} effects", locations.len());
        let memory_bytes = size_of_val(&*locations) + size_of::<BatchRows>();
        let buffer = batch.entries.get_buffer().clone();
        let batch_index = self.batches.push(BatchRows { first_position: batch.first_position, buffer, locations });
        assert!(RowId::new(batch_index + 1, 0).0 < 1 << ROW_ID_BITS, "a layer has {batch_index} batches");
        (batch_index, memory_bytes)
    }

    #[inline]
    pub fn get(&self, id: RowId) -> Row<'_> {
        let (batch_index, effect_index) = id.split();
        let batch = &self.batches[batch_index];
        Row { id, batch, location: &batch.locations[effect_index] }
    }

    /// The newest row of `row`'s key that is not after `row` and is at or before `position`.
    pub fn find_version<'a>(&'a self, mut row: Row<'a>, position: Position) -> Option<Row<'a>> {
        while row.get_position() > position {
            let previous_id = row.location.link.load(Relaxed) & !OVERWRITTEN_FLAG;
            row = self.get((previous_id != 0).then_some(RowId(previous_id))?);
        }
        Some(row)
    }

    /// The id of the first row after `position`, or `end`, which is the id that follows some batch.
    pub fn find_first_id_after(&self, position: Position, end: RowId) -> RowId {
        let find_effect_index = |batch_index: usize| {
            let BatchRows { first_position, locations, .. } = &self.batches[batch_index];
            let is_covered = |location: &RowLocation| *first_position + location.entry_index.into() <= position;
            (!locations.last().is_some_and(is_covered)).then(|| locations.partition_point(is_covered))
        };
        // Most positions are in the last batch or after it, so that batch is tested first.
        let (mut low, mut high) = (0, end.split().0);
        let mut middle = high.saturating_sub(1);
        while low < high {
            let batch = &self.batches[middle];
            (low, high) = if batch.first_position <= position { (middle + 1, high) } else { (low, middle) };
            middle = low.midpoint(high);
        }
        let partial_batch = low.checked_sub(1).and_then(|index| Some(RowId::new(index, find_effect_index(index)?)));
        partial_batch.unwrap_or(RowId::new(low, 0))
    }

    /// The rows from `start` up to `end`, which is the id that follows some batch.
    pub fn iter(&self, start: RowId, end: RowId) -> impl Iterator<Item = Row<'_>> {
        self.iter_batches(start, end).flat_map(|BatchSpan { first_id, .. }| {
            let (batch_index, first_effect_index) = first_id.split();
            let batch = &self.batches[batch_index];
            let locations = batch.locations[first_effect_index..].iter().zip(first_id.0..);
            locations.map(move |(location, id)| Row { id: RowId(id), batch, location })
        })
    }

    /// The rows of [`Self::iter`] by batch.
    pub fn iter_batches(&self, start: RowId, end: RowId) -> impl Iterator<Item = BatchSpan> {
        let (first_batch_index, first_effect_index) = start.split();
        (first_batch_index..end.split().0).map(move |batch_index| {
            let locations = &self.batches[batch_index].locations;
            let skipped_count = if batch_index == first_batch_index { first_effect_index } else { 0 };
            let first_id = RowId::new(batch_index, skipped_count);
            BatchSpan { first_id, row_count: locations.len() - skipped_count }
        })
    }
}

impl<'a> Row<'a> {
    #[inline]
    pub fn get_position(self) -> Position {
        self.batch.first_position + self.location.entry_index.into()
    }

    pub fn get_keyspace(self) -> KeyspaceId {
        self.location.keyspace
    }

    #[inline]
    pub fn get_key(self) -> &'a [u8] {
        EffectRef::decode_key(self.get_bytes()).1
    }

    #[inline]
    pub fn has_key(self, key: (KeyspaceId, &[u8])) -> bool {
        EffectRef::decode_key(self.get_bytes()) == key
    }

    #[inline]
    pub fn get_effect(self) -> EffectRef<'a> {
        EffectRef::decode(self.get_bytes())
    }

    /// The buffer of the row's batch from the row on.
    #[inline]
    pub fn get_bytes(self) -> &'a [u8] {
        &self.batch.buffer[self.location.offset as usize..]
    }

    pub fn to_parts(self) -> (KeyspaceId, &'a [u8], Result<RecordRef<'a>, ReferencedRecord>) {
        let effect = self.get_effect();
        (effect.keyspace, effect.key, effect.to_record_ref(self.get_position()))
    }

    pub fn to_record(self) -> Option<Record<LoggedValue>> {
        self.get_effect().to_record(self.get_position(), Some(&self.batch.buffer))
    }

    pub fn to_shared_record(self) -> Option<Record<LoggedValue>> {
        self.get_effect().to_shared_record(self.get_position(), &self.batch.buffer)
    }

    pub fn is_overwritten(self) -> bool {
        self.location.link.load(Relaxed) & OVERWRITTEN_FLAG != 0
    }

    /// Only the appending thread calls this, before it publishes `self`.
    pub fn link_to_previous(self, previous: Self) {
        self.location.link.store(previous.id.0, Relaxed);
        previous.location.link.store(previous.location.link.load(Relaxed) | OVERWRITTEN_FLAG, Relaxed);
    }
}
