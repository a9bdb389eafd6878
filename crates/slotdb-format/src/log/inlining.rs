//! Replaces the references of a batch by their values.

use std::sync::Arc;

use super::effect_ref::StoredValueRef;
use super::{Batch, BatchHeader, CommittedBatch, Entries, EntriesBuilder};
use crate::model::Value;
use crate::segment::ValueReference;

impl Entries {
    /// In the order of their effects.
    pub fn iter_references(&self) -> impl Iterator<Item = ValueReference> {
        self.iter_referencing_effects().map(|(_, reference)| reference)
    }

    /// Each reference with the index of its effect, in ascending order.
    pub fn iter_referencing_effects(&self) -> impl Iterator<Item = (usize, ValueReference)> {
        let entry_indexes = 0..if self.has_references() { self.len() } else { 0 };
        let entry_indexes = entry_indexes.filter(|index| self.get_entry(*index).get_referenced_bytes() > 0);
        let effect_indexes = entry_indexes.flat_map(|index| self.get_effect_indexes(index));
        effect_indexes.filter_map(|index| Some((index, self.get_effect(index).get_reference()?)))
    }

    /// Whether an effect has the marker of a lost value.
    pub fn has_lost_values(&self) -> bool {
        (0..self.get_effect_locations().len()).any(|index| self.get_effect(index).is_lost())
    }

    /// A copy without references. It takes one of `values` for each item of [`Self::iter_references`].
    pub fn inline_values(&self, values: &mut impl Iterator<Item = Value>) -> Self {
        let take_value = |(effect_index, _)| (effect_index, values.next().expect("each reference has a value"));
        self.replace_references(&Vec::from_iter(self.iter_referencing_effects().map(take_value)))
    }

    /// A copy in which some references are values. Each of `values` has the index of its effect, and those ascend.
    pub fn replace_references(&self, values: &[(usize, Value)]) -> Self {
        if values.is_empty() {
            return self.clone();
        }
        let count_bytes =
            |values: &[(usize, Value)]| values.iter().map(|(_, value)| value.as_bytes().len()).sum::<usize>();
        let mut builder = EntriesBuilder::with_capacity(self.len(), self.get_byte_count() + count_bytes(values));
        let get_entry_index =
            |(effect_index, _): &(usize, Value)| self.get_effect_locations()[*effect_index].entry_index;
        for entry_values in values.chunk_by(|left, right| get_entry_index(left) == get_entry_index(right)) {
            let entry_index = get_entry_index(&entry_values[0]) as usize;
            builder.append_range(self, builder.len()..entry_index);
            let (entry, mut remaining) = (self.get_entry(entry_index), entry_values.iter().peekable());
            let effects = self.get_effect_indexes(entry_index).map(|effect_index| {
                let mut effect = self.get_effect(effect_index);
                if let Some((_, inline)) = remaining.next_if(|(index, _)| *index == effect_index) {
                    let expected_bytes = effect.get_reference().map(|reference| reference.get_byte_count());
                    assert_eq!(Some(inline.as_bytes().len()), expected_bytes, "a value has the size of its reference");
                    if let Some(StoredValueRef::Live { value, .. }) = &mut effect.value {
                        *value = inline.into();
                    }
                }
                (effect.keyspace, effect.key, effect.value)
            });
            let referenced_bytes = entry.get_referenced_bytes() - count_bytes(entry_values);
            builder.append_parts(entry.get_origin().as_ref(), effects, referenced_bytes);
        }
        builder.append_range(self, builder.len()..self.len());
        builder.finish()
    }
}

impl CommittedBatch {
    /// As [`Entries::inline_values`]. The header keeps its hashes, which only link the batches of the archive.
    pub fn inline_values(&self, values: &mut impl Iterator<Item = Value>) -> Self {
        if !self.batch.entries.has_references() {
            return self.clone();
        }
        let entries = self.batch.entries.inline_values(values);
        let header = BatchHeader { uncompressed_bytes: entries.as_encoded().len() as u32, ..self.header };
        Self { header, batch: Arc::new(Batch { entries, ..*self.batch }) }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::codec::DecodeError;
    use crate::ids::{KeyspaceId, NodeId};
    use crate::log::{Effect, Entry, LoggedValue, StateKey, StoredValue};
    use crate::segment::{SegmentName, encode_segment};
    use crate::time::Timestamp;

    /// Each entry has two of `values`.
    fn create_entries(keyspace: u64, values: &[LoggedValue]) -> Entries {
        let key = StateKey { keyspace: KeyspaceId(keyspace), key: "k".into() };
        let create_effect = |value: &LoggedValue| Effect {
            key: key.clone(),
            value: Some(StoredValue::Live { value: value.clone(), expires_at: Some(Timestamp(5)) }),
        };
        let mut builder = EntriesBuilder::default();
        for pair in values.chunks(2) {
            builder.append(&Entry { origin: None, effects: pair.iter().map(create_effect).collect() });
        }
        builder.finish()
    }

    fn create_references(values: &[Value]) -> Vec<LoggedValue> {
        let segment = SegmentName::new(Timestamp(1), NodeId(2), 3);
        let to_reference = |location| LoggedValue::Reference(ValueReference { segment, location }.into());
        encode_segment(values).1.into_iter().map(to_reference).collect()
    }

    #[test]
    fn any_subset_of_references_is_inlined() {
        let values = Vec::from_iter((1..=6).map(|number| Value::Json("7".repeat(number).into())));
        let references = create_references(&values);
        let select_values = |mask: usize| {
            let select = |index: usize| {
                if mask >> index & 1 == 1 { references[index].clone() } else { values[index].clone().into() }
            };
            create_entries(16, &Vec::from_iter((0..values.len()).map(select)))
        };
        for mask in 0..1 << values.len() {
            let (built, indexes) = (select_values(mask), (0..values.len()).filter(|index| mask >> index & 1 == 1));
            let decoded = Entries::decode(Bytes::copy_from_slice(built.as_encoded())).unwrap();
            let others = Vec::from_iter(values.iter().cloned().enumerate().filter(|(index, _)| mask >> index & 1 == 0));
            let partly_inlined = select_values(usize::MAX).replace_references(&others);
            for entries in [&built, &decoded, &partly_inlined, &built.copy_range(0..3)] {
                assert_eq!(entries, &built);
                assert_eq!(entries.get_referenced_bytes(), indexes.clone().map(|index| index + 1).sum::<usize>());
                let inlined = entries.inline_values(&mut indexes.clone().map(|index| values[index].clone()));
                assert_eq!((inlined.has_references(), inlined), (false, select_values(0)));
            }
        }
    }

    #[test]
    fn a_reference_in_a_reserved_keyspace_is_malformed() {
        let entries = create_entries(15, &create_references(&[vec![1].into()]));
        let expected = DecodeError::Malformed("keyspace 15 has a reference to a value of 1 bytes".to_owned());
        assert_eq!(Entries::decode(Bytes::copy_from_slice(entries.as_encoded())), Err(expected));
    }
}
