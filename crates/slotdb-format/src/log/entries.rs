//! The entries of a batch as one flat buffer, with arrays that locate each entry and effect in it.
//!
//! The buffer is the encoding of a sequence of [`Entry`]: their count, then each entry. An entry's bytes
//! depend on neither its position nor its neighbours, so it moves between buffers by a copy.

use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::Bytes;

use super::effect_ref::{MAX_ENCODED_REFERENCE_BYTES, StoredValueRef, ValueRef, encode_reference};
use super::{
    Effect, EffectRef, EffectValue, Entry, InsertRef, KeyHash, LoggedValue, Origin, SeparatedInsertRef, StoredOutcome,
};
use crate::codec::{
    BorrowedBytes, DecodeError, append_value, decode_value, encode_value, get_encoded_size, take_value,
};
use crate::ids::{IntentId, KeyspaceId, Sequence};
use crate::segment::ValueReference;

/// The space that a builder leaves for the entry count: the longest varint of a `u32`.
const MAX_COUNT_BYTES: usize = 5;

/// What [`Entries`] and [`EntriesBuilder`] share: random access to entries and effects.
#[derive(Clone, Default)]
pub struct EntryBuffer<B> {
    bytes: B,
    entries: Vec<EntryLocation>,
    effects: Vec<EffectLocation>,
    referenced_bytes: usize,
}

/// Immutable, and cheap to clone.
#[derive(Clone)]
pub struct Entries(Arc<EntryBuffer<Bytes>>);

pub type EntriesBuilder = EntryBuffer<Vec<u8>>;

/// Repeats the origin of a committed intent, so that applying and answering it does not read the buffer.
#[derive(Clone, Copy)]
struct EntryLocation {
    /// Meaningless if `kind` is `NoOrigin`, as is `settled_below`.
    intent_id: IntentId,
    settled_below: Sequence,
    offset: u32,
    kind: OriginKind,
    /// The index in `EntryBuffer::effects` after the entry's last effect.
    effects_end: u32,
    referenced_bytes: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum OriginKind {
    NoOrigin,
    /// The outcome is `Committed`, and no earlier verdict is repeated.
    Committed,
    Other,
}

/// All that indexing an effect needs, without reading the buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EffectLocation {
    pub hash: KeyHash,
    pub keyspace: KeyspaceId,
    /// Where the effect starts in the buffer.
    pub offset: u32,
    pub entry_index: u32,
}

/// A borrowed [`Entry`].
#[derive(Clone, Copy)]
pub struct EntryRef<'a> {
    buffer: &'a [u8],
    location: &'a EntryLocation,
    effects: &'a [EffectLocation],
}

impl<B: AsRef<[u8]>> EntryBuffer<B> {
    /// The number of entries.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Encoded size of all entries; 0 if and only if there is none.
    pub fn get_byte_count(&self) -> usize {
        self.get_entry_bytes().len()
    }

    /// The size of the values that the entries hold by reference.
    pub fn get_referenced_bytes(&self) -> usize {
        self.referenced_bytes
    }

    /// No referenced value is empty.
    pub fn has_references(&self) -> bool {
        self.referenced_bytes > 0
    }

    #[inline]
    pub fn get_entry(&self, entry_index: usize) -> EntryRef<'_> {
        let effects = &self.effects[self.get_effect_indexes(entry_index)];
        EntryRef { buffer: self.bytes.as_ref(), location: &self.entries[entry_index], effects }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = EntryRef<'_>> + ExactSizeIterator + Clone {
        (0..self.len()).map(|entry_index| self.get_entry(entry_index))
    }

    /// The effects of all entries, in order. An effect's index is its index in this slice.
    pub fn get_effect_locations(&self) -> &[EffectLocation] {
        &self.effects
    }

    #[inline]
    pub fn get_effect_indexes(&self, entry_index: usize) -> Range<usize> {
        let start = entry_index.checked_sub(1).map_or(0, |previous| self.entries[previous].effects_end);
        start as usize..self.entries[entry_index].effects_end as usize
    }

    #[inline]
    pub fn get_effect(&self, effect_index: usize) -> EffectRef<'_> {
        EffectRef::decode(&self.bytes.as_ref()[self.effects[effect_index].offset as usize..])
    }

    #[inline]
    pub fn get_effect_key(&self, effect_index: usize) -> &[u8] {
        EffectRef::decode_key(&self.bytes.as_ref()[self.effects[effect_index].offset as usize..]).1
    }

    /// The buffer that offsets refer to.
    pub fn get_buffer(&self) -> &B {
        &self.bytes
    }

    fn get_entry_bytes(&self) -> &[u8] {
        self.entries.first().map_or(&[], |first| &self.bytes.as_ref()[first.offset as usize..])
    }

    /// In the buffer.
    #[inline]
    pub fn get_byte_range(&self, entry_index: usize) -> Range<usize> {
        let end = self.entries.get(entry_index + 1).map_or(self.bytes.as_ref().len(), |next| next.offset as usize);
        self.entries[entry_index].offset as usize..end
    }
}

impl EntriesBuilder {
    pub fn with_capacity(entry_count: usize, byte_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(MAX_COUNT_BYTES + byte_count),
            entries: Vec::with_capacity(entry_count),
            effects: Vec::with_capacity(entry_count + entry_count / 2),
            referenced_bytes: 0,
        }
    }

    /// Encodes `entry` and hashes its keys.
    pub fn append<V: EffectValue>(&mut self, entry: &Entry<V>) {
        let effects = entry.effects.iter().map(|effect| (effect.key.keyspace, &effect.key.key[..], &effect.value));
        self.append_parts(entry.origin.as_ref(), effects, entry.effects.iter().map(Effect::get_referenced_bytes).sum());
    }

    /// Encodes the entry of an insert that commits and only stores its row in `keyspace`.
    pub fn append_insert(&mut self, keyspace: KeyspaceId, insert: InsertRef<'_>) {
        let InsertRef { intent_id, settled_below, key, value, .. } = insert;
        let origin = Origin { intent_id, settled_below, outcome: StoredOutcome::Committed, first_position: None };
        let value = Some(StoredValueRef::Live { value, expires_at: None });
        self.append_parts(Some(&origin), [(keyspace, key, value)].into_iter(), 0);
    }

    /// Encodes the entry of an insert that commits, and stores `index_keys` and then its row in `keyspace`.
    pub fn append_separated_insert(
        &mut self,
        keyspace: KeyspaceId,
        insert: &SeparatedInsertRef<'_>,
        index_keys: &[(KeyspaceId, &[u8])],
    ) {
        let &SeparatedInsertRef { intent_id, settled_below, key, ref reference, .. } = insert;
        let origin = Origin { intent_id, settled_below, outcome: StoredOutcome::Committed, first_position: None };
        let mut buffer = [0; MAX_ENCODED_REFERENCE_BYTES];
        let row = (keyspace, key, encode_reference(reference, &mut buffer));
        let effects = (0..index_keys.len() + 1).map(|index| {
            let (keyspace, key, value) =
                index_keys.get(index).map_or(row, |&(keyspace, index_key)| (keyspace, index_key, ValueRef::Bytes(key)));
            (keyspace, key, Some(StoredValueRef::Live { value, expires_at: None }))
        });
        self.append_parts(Some(&origin), effects, reference.get_byte_count());
    }

    /// The value of each of `effects` encodes as an `Option<StoredValue<LoggedValue>>` does.
    pub(super) fn append_parts<'a>(
        &mut self,
        origin: Option<&Origin>,
        effects: impl ExactSizeIterator<Item = (KeyspaceId, &'a [u8], impl serde::Serialize)>,
        referenced_bytes: usize,
    ) {
        let (offset, entry_index) = (self.start_entry(), self.len() as u32);
        let mut bytes = append_value(&(origin, effects.len()), std::mem::take(&mut self.bytes));
        for (keyspace, key, value) in effects {
            let (hash, offset) = (KeyHash::new(keyspace, key), to_offset(bytes.len()));
            self.effects.push(EffectLocation { hash, keyspace, offset, entry_index });
            bytes = append_value(&(keyspace, BorrowedBytes(key), value), bytes);
        }
        self.bytes = bytes;
        self.referenced_bytes += referenced_bytes;
        self.entries.push(EntryLocation::new(origin, offset, self.effects.len(), referenced_bytes as u32));
    }

    /// Copies the entries of `source` at `entry_indexes` with their hashes. Nothing is decoded.
    pub fn append_range<B: AsRef<[u8]>>(&mut self, source: &EntryBuffer<B>, entry_indexes: Range<usize>) {
        let Some(last_index) = entry_indexes.clone().next_back() else { return };
        let first_index = entry_indexes.start;
        let bytes = source.get_byte_range(first_index).start..source.get_byte_range(last_index).end;
        let effects = source.get_effect_indexes(first_index).start..source.get_effect_indexes(last_index).end;
        let offset_change = self.start_entry().wrapping_sub(bytes.start as u32);
        let entry_index_change = (self.len() as u32).wrapping_sub(first_index as u32);
        let effect_index_change = (self.effects.len() as u32).wrapping_sub(effects.start as u32);
        self.bytes.extend_from_slice(&source.bytes.as_ref()[bytes]);
        self.effects.extend(source.effects[effects].iter().map(|effect| EffectLocation {
            offset: effect.offset.wrapping_add(offset_change),
            entry_index: effect.entry_index.wrapping_add(entry_index_change),
            ..*effect
        }));
        let entries = &source.entries[entry_indexes];
        if source.has_references() {
            self.referenced_bytes += entries.iter().map(|entry| entry.referenced_bytes as usize).sum::<usize>();
        }
        self.entries.extend(entries.iter().map(|entry| EntryLocation {
            offset: entry.offset.wrapping_add(offset_change),
            effects_end: entry.effects_end.wrapping_add(effect_index_change),
            ..*entry
        }));
    }

    pub fn finish(mut self) -> Entries {
        self.start_entry();
        let count = encode_value(&(self.len() as u32));
        self.bytes[MAX_COUNT_BYTES - count.len()..MAX_COUNT_BYTES].copy_from_slice(&count);
        // A memory layer retains the buffer and accounts for its length.
        let bytes = self.bytes.into_boxed_slice().into();
        let Self { entries, effects, referenced_bytes, .. } = self;
        Entries(Arc::new(EntryBuffer { bytes, entries, effects, referenced_bytes }))
    }

    /// Returns the offset of the next entry.
    fn start_entry(&mut self) -> u32 {
        if self.bytes.is_empty() {
            self.bytes.resize(MAX_COUNT_BYTES, 0);
        }
        to_offset(self.bytes.len())
    }
}

impl Entries {
    /// Validates and indexes the encoding of a sequence of [`Entry`]. Only an outcome other than `Committed` allocates.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (entry_count, mut remaining) = take_value::<u32>(&bytes)?;
        // An entry has at least two bytes. A larger count fails in the loop.
        let capacity = (entry_count as usize).min(remaining.len() / 2);
        let (mut entries, mut effects) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity + capacity / 2));
        let get_offset = |remaining: &[u8]| to_offset(bytes.len() - remaining.len());
        let mut referenced_bytes = 0;
        for entry_index in 0..entry_count {
            let (offset, mut entry_referenced_bytes) = (get_offset(remaining), 0u32);
            let (origin, effect_count);
            ((origin, effect_count), remaining) = take_value::<(Option<Origin>, usize)>(remaining)?;
            for _ in 0..effect_count {
                let offset = get_offset(remaining);
                let effect: EffectRef<'_>;
                (effect, remaining) = take_value(remaining)?;
                let EffectRef { keyspace, key, .. } = effect;
                if let Some(reference) = effect.get_encoded_reference() {
                    entry_referenced_bytes =
                        entry_referenced_bytes.saturating_add(validate_reference(keyspace, reference)?);
                }
                effects.push(EffectLocation { hash: KeyHash::new(keyspace, key), keyspace, offset, entry_index });
            }
            referenced_bytes += entry_referenced_bytes as usize;
            entries.push(EntryLocation::new(origin.as_ref(), offset, effects.len(), entry_referenced_bytes));
        }
        if !remaining.is_empty() {
            return Err(DecodeError::Malformed("bytes follow the last entry of a batch".to_owned()));
        }
        Ok(Self(Arc::new(EntryBuffer { bytes, entries, effects, referenced_bytes })))
    }

    /// The input of [`Self::decode`].
    pub fn as_encoded(&self) -> &[u8] {
        &self.bytes[self.bytes.len() - self.get_byte_count() - get_encoded_size(&self.len())..]
    }

    /// The buffer and its arrays.
    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.len()
            + self.entries.capacity() * size_of::<EntryLocation>()
            + self.effects.capacity() * size_of::<EffectLocation>()
    }

    /// A copy of the entries at `entry_indexes`.
    pub fn copy_range(&self, entry_indexes: Range<usize>) -> Self {
        let mut builder = EntriesBuilder::default();
        builder.append_range(self, entry_indexes);
        builder.finish()
    }
}

impl Deref for Entries {
    type Target = EntryBuffer<Bytes>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T: AsRef<[Entry]>> From<T> for Entries {
    fn from(entries: T) -> Self {
        let mut builder = EntriesBuilder::default();
        entries.as_ref().iter().for_each(|entry| builder.append(entry));
        builder.finish()
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.get_entry_bytes() == other.get_entry_bytes()
    }
}

impl Eq for Entries {}

impl std::fmt::Debug for Entries {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (*self.0).fmt(formatter)
    }
}

impl<B: AsRef<[u8]>> std::fmt::Debug for EntryBuffer<B> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter().map(|entry| entry.to_entry())).finish()
    }
}

impl EntryLocation {
    fn new(origin: Option<&Origin>, offset: u32, effects_end: usize, referenced_bytes: u32) -> Self {
        let kind = match origin {
            None => OriginKind::NoOrigin,
            Some(Origin { outcome: StoredOutcome::Committed, first_position: None, .. }) => OriginKind::Committed,
            Some(_) => OriginKind::Other,
        };
        let no_intent = IntentId { writer_id: Default::default(), sequence: Sequence(0) };
        let (intent_id, settled_below) =
            origin.map_or((no_intent, Sequence(0)), |origin| (origin.intent_id, origin.settled_below));
        Self { intent_id, settled_below, offset, kind, effects_end: effects_end as u32, referenced_bytes }
    }
}

impl<'a> EntryRef<'a> {
    /// The `intent_id` and the `settled_below` of the entry's origin. Never decodes.
    #[inline]
    pub fn get_intent(&self) -> Option<(IntentId, Sequence)> {
        let &EntryLocation { intent_id, settled_below, kind, .. } = self.location;
        (kind != OriginKind::NoOrigin).then_some((intent_id, settled_below))
    }

    /// Whether [`Self::get_origin`] has the outcome `Committed` and no earlier position.
    pub fn is_committed_without_results(&self) -> bool {
        self.location.kind == OriginKind::Committed
    }

    /// Decodes only if the intent did not commit here.
    #[inline]
    pub fn get_origin(&self) -> Option<Origin> {
        let (intent_id, settled_below) = self.get_intent()?;
        if self.location.kind == OriginKind::Committed {
            return Some(Origin { intent_id, settled_below, outcome: StoredOutcome::Committed, first_position: None });
        }
        take_value(&self.buffer[self.location.offset as usize..]).expect("a batch is validated when it is decoded").0
    }

    /// The size of the values that the entry holds by reference.
    #[inline]
    pub fn get_referenced_bytes(&self) -> usize {
        self.location.referenced_bytes as usize
    }

    pub fn get_effect_locations(&self) -> &'a [EffectLocation] {
        self.effects
    }

    pub fn iter_effects(&self) -> impl ExactSizeIterator<Item = EffectRef<'a>> + use<'a> {
        let buffer = self.buffer;
        self.effects.iter().map(move |effect| EffectRef::decode(&buffer[effect.offset as usize..]))
    }

    /// Copies every key and value.
    pub fn to_entry(&self) -> Entry<LoggedValue> {
        Entry { origin: self.get_origin(), effects: self.iter_effects().map(|effect| effect.to_effect()).collect() }
    }
}

/// Returns the size of the value of the `encoded` reference, which an effect in `keyspace` has.
fn validate_reference(keyspace: KeyspaceId, encoded: &[u8]) -> Result<u32, DecodeError> {
    match decode_value::<ValueReference>(encoded)?.location.byte_count {
        byte_count @ 1.. if keyspace >= KeyspaceId::FIRST_USER => Ok(byte_count),
        byte_count => {
            Err(DecodeError::Malformed(format!("keyspace {keyspace} has a reference to a value of {byte_count} bytes")))
        }
    }
}

fn to_offset(byte_count: usize) -> u32 {
    u32::try_from(byte_count).expect("a batch is under 4 GiB")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;

    use super::*;
    use crate::ids::{Position, WriterId};
    use crate::log::{Effect, StateKey, StoredValue};
    use crate::model::Value;
    use crate::time::Timestamp;

    fn generate_entry() -> impl Strategy<Value = Entry> {
        let generate_bytes = || vec(any::<u8>(), 0..200).prop_map(Bytes::from);
        let value = prop_oneof![generate_bytes().prop_map(Value::Json), generate_bytes().prop_map(Value::Bytes)];
        let live = (value, option::of(any::<u64>()))
            .prop_map(|(value, expires_at)| StoredValue::Live { value, expires_at: expires_at.map(Timestamp) });
        let effect = (any::<u64>(), generate_bytes(), option::of(prop_oneof![live, Just(StoredValue::Tombstone)]))
            .prop_map(|(id, key, value)| Effect { key: StateKey { keyspace: KeyspaceId(id), key }, value });
        let outcome = prop_oneof![Just(StoredOutcome::Committed), ".{0,9}".prop_map(StoredOutcome::Invalid)];
        let origin = (any::<(u128, u64, u64, Option<u64>)>(), outcome).prop_map(|(numbers, outcome)| Origin {
            intent_id: IntentId { writer_id: WriterId(numbers.0), sequence: Sequence(numbers.1) },
            settled_below: Sequence(numbers.2),
            outcome,
            first_position: numbers.3.map(Position),
        });
        (option::of(origin), vec(effect, 0..3)).prop_map(|(origin, effects)| Entry { origin, effects })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn built_decoded_and_copied_entries_agree_with_their_owned_form(owned in vec(generate_entry(), 1..160)) {
            let built = Entries::from(&owned);
            prop_assert_eq!(built.as_encoded(), encode_value(&owned));
            let decoded = Entries::decode(encode_value(&owned).into()).unwrap();
            let (start, end) = (owned.len() / 2, owned.len());
            let copied = decoded.copy_range(start..end);
            for (entries, expected) in [(built, &owned[..]), (decoded, &owned[..]), (copied, &owned[start..])] {
                prop_assert_eq!(entries.as_encoded(), encode_value(expected));
                prop_assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.to_entry().into_inline().unwrap())), expected);
                for (effect_index, location) in entries.get_effect_locations().iter().enumerate() {
                    let effect = entries.get_effect(effect_index);
                    prop_assert_eq!(location.keyspace, effect.keyspace);
                    prop_assert_eq!(location.hash, KeyHash::new(effect.keyspace, effect.key));
                    prop_assert!(entries.get_effect_indexes(location.entry_index as usize).contains(&effect_index));
                }
            }
        }

        #[test]
        fn damaged_bytes_decode_only_if_the_owned_form_does(
            owned in vec(generate_entry(), 1..4),
            (index, byte, length_change) in (any::<prop::sample::Index>(), any::<u8>(), -1..2isize),
        ) {
            let mut bytes = encode_value(&owned);
            *index.get_mut(&mut bytes) = byte;
            bytes.resize(bytes.len().saturating_add_signed(length_change), 0);
            let expected = crate::codec::decode_value::<Vec<Entry>>(&bytes).ok();
            // The owned form has neither a reference nor a recovered value.
            let has_no_recovery = |entries: &Entries| entries.iter().flat_map(|entry| entry.iter_effects()).all(|effect| effect.get_recovered_version().is_none());
            let entries = Entries::decode(bytes.into()).ok().filter(has_no_recovery);
            let to_owned = |entries: Entries| entries.iter().map(|entry| entry.to_entry().into_inline().ok()).collect();
            prop_assert_eq!(entries.and_then(to_owned), expected);
        }
    }
}
