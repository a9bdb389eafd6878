//! The short fields that checks have read from large rows, so that a hot row is scanned once for each version.
//!
//! A key and a version identify a value for as long as the sequencer lives, so no entry needs invalidation.
//! Entries are copies, and keep no batch or block allocated.

use bytes::Bytes;
use slotdb_format::ids::Position;
use slotdb_format::log::{KeyHash, StateKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A shorter row is scanned about as fast as its field is cached.
pub(super) const MIN_ROW_BYTES: usize = 512;
pub(super) const MAX_FIELD_BYTES: usize = 512;
const SLOT_COUNT: usize = 4096;

/// The text of a field, or `None` if the row lacks it.
pub(super) type FieldText = Option<Box<str>>;

#[derive(Clone, Copy)]
pub(super) struct FieldId<'a> {
    pub row_key: &'a StateKey,
    pub version: Position,
    pub path: &'a str,
}

/// Direct-mapped: an entry replaces the previous one of its slot.
pub(super) struct FieldCache {
    /// Empty until the first insertion.
    slots: Vec<Option<CachedField>>,
    slot_count: usize,
}

#[derive(Clone)]
struct CachedField {
    row_key: StateKey,
    version: Position,
    path: Box<str>,
    text: FieldText,
}

impl Default for FieldCache {
    fn default() -> Self {
        Self::new(SLOT_COUNT)
    }
}

impl FieldCache {
    pub fn new(slot_count: usize) -> Self {
        Self { slots: Vec::new(), slot_count }
    }

    pub fn get_field(&self, id: FieldId<'_>) -> Option<&FieldText> {
        let field = self.slots.get(id.compute_hash() % self.slot_count)?.as_ref()?;
        (field.version == id.version && field.row_key == *id.row_key && *field.path == *id.path).then_some(&field.text)
    }

    pub fn insert_field(&mut self, id: FieldId<'_>, text: FieldText) {
        let row_key = StateKey { keyspace: id.row_key.keyspace, key: Bytes::copy_from_slice(&id.row_key.key) };
        self.slots.resize(self.slot_count, None);
        self.slots[id.compute_hash() % self.slot_count] =
            Some(CachedField { row_key, version: id.version, path: id.path.into(), text });
    }
}

impl FieldId<'_> {
    fn compute_hash(self) -> usize {
        let row_hash = KeyHash::new(self.row_key.keyspace, &self.row_key.key);
        xxh3_64_with_seed(self.path.as_bytes(), row_hash.0) as usize
    }
}
