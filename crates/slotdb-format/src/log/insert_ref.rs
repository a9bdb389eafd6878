//! A submitted insert that borrows from its encoding, so that its entry is encoded without any allocation.

use serde::Deserialize;

use super::effect_ref::ValueRef;
use crate::codec::take_value;
use crate::ids::{IntentId, KeyspaceId, Sequence};
use crate::segment::{SegmentName, ValueLocation, ValueReference};

/// An insert with more index keys is not borrowed.
const MAX_INDEX_KEYS: usize = 4;

/// The layout of a [`crate::model::Submission`] that has only an insert without a table id.
#[derive(Clone, Copy, Deserialize)]
pub struct InsertRef<'a> {
    unfolded_count: usize,
    pub intent_id: IntentId,
    pub settled_below: Sequence,
    _operation_tag: u32,
    pub table: &'a str,
    pub key: &'a [u8],
    #[serde(borrow)]
    pub(super) value: ValueRef<'a>,
}

impl<'a> InsertRef<'a> {
    /// `submission` must be the encoding of an insert. `None` if it has another layout, or is malformed.
    #[inline]
    pub(crate) fn decode(submission: &'a [u8]) -> Option<Self> {
        let (insert, remaining) = take_value::<Self>(submission).ok()?;
        let has_value = matches!(insert.value, ValueRef::Json(_) | ValueRef::Bytes(_));
        (insert.unfolded_count == 0 && !insert.table.is_empty() && has_value && remaining.is_empty()).then_some(insert)
    }
}

/// The same for an insert whose value is in a segment; see [`crate::wire::SeparatedSubmission`].
#[derive(Clone, Copy)]
pub struct SeparatedInsertRef<'a> {
    pub intent_id: IntentId,
    pub settled_below: Sequence,
    pub table: &'a str,
    pub key: &'a [u8],
    pub reference: ValueReference,
    index_keys: [(KeyspaceId, &'a [u8]); MAX_INDEX_KEYS],
    index_key_count: usize,
}

impl<'a> SeparatedInsertRef<'a> {
    /// `submission` must be separated. `None` unless it has only an operation with `insert_tag` and without a table id.
    #[inline]
    pub(crate) fn decode(submission: &'a [u8], insert_tag: u32) -> Option<Self> {
        let ((unfolded_count, intent_id, settled_below, _, operation_tag), remaining) =
            take_value::<(usize, _, _, u32, u32)>(submission).ok()?;
        if (unfolded_count, operation_tag) != (0, insert_tag) {
            return None;
        }
        let (table, remaining) = take_value::<&str>(remaining).ok().filter(|(table, _)| !table.is_empty())?;
        let ((key, _, has_payload_hash, value_count, mutation_index, location, index_key_count), mut remaining) =
            take_value::<(&[u8], ValueRef<'_>, bool, usize, usize, ValueLocation, usize)>(remaining).ok()?;
        let mut index_keys = [(KeyspaceId(0), &[][..]); MAX_INDEX_KEYS];
        for index_key in index_keys.get_mut(..index_key_count)? {
            (*index_key, remaining) = take_value(remaining).ok()?;
        }
        let (segment, remaining) = take_value::<SegmentName>(remaining).ok()?;
        let reference = ValueReference { segment, location };
        let insert = Self { intent_id, settled_below, table, key, reference, index_keys, index_key_count };
        ((has_payload_hash, value_count, mutation_index) == (false, 1, 0) && remaining.is_empty()).then_some(insert)
    }

    /// As [`crate::wire::SeparatedValue::index_keys`].
    pub fn get_index_keys(&self) -> &[(KeyspaceId, &'a [u8])] {
        &self.index_keys[..self.index_key_count]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{KeyspaceId, WriterId};
    use crate::log::{Effect, Entries, EntriesBuilder, Entry, Origin, StateKey, StoredOutcome, StoredValue};
    use crate::model::{Insert, Intent, Operation, Submission, Value};
    use crate::wire::EncodedSubmission;

    const INTENT_ID: IntentId = IntentId { writer_id: WriterId(9), sequence: Sequence(300) };

    fn create_intent(operation: Operation) -> Intent {
        Intent { id: INTENT_ID, settled_below: Sequence(200), operation }
    }

    #[test]
    fn borrowed_insert_gets_the_entry_of_the_owned_one() {
        for value in [Value::from(vec![7; 300]), Value::Json("{}".into())] {
            let insert = Insert::new("orders", 1, value.clone());
            let key = StateKey { keyspace: KeyspaceId(17), key: insert.key.as_bytes().clone() };
            let submission = Submission { unfolded: Vec::new(), intent: create_intent(Operation::Insert(insert)) };
            let (encoded, mut builder) = (EncodedSubmission::from(&submission), EntriesBuilder::default());
            builder.append_insert(key.keyspace, encoded.borrow_insert().unwrap());
            let outcome = StoredOutcome::Committed;
            let origin = Origin { intent_id: INTENT_ID, settled_below: Sequence(200), outcome, first_position: None };
            let effects = vec![Effect { key, value: Some(StoredValue::Live { value, expires_at: None }) }];
            let (entries, expected) = (builder.finish(), Entries::from([Entry { origin: Some(origin), effects }]));
            assert_eq!(entries, expected);
            assert_eq!(entries.get_effect_locations(), expected.get_effect_locations());
        }
    }

    #[test]
    fn other_layouts_are_not_borrowed() {
        let insert = Insert::new("orders", 1, vec![7]);
        let with_id = create_intent(Operation::Insert(Insert { table_id: Some(KeyspaceId(1)), ..insert.clone() }));
        let plain = create_intent(Operation::Insert(insert));
        for (unfolded, intent) in
            [(vec![], with_id), (vec![plain.clone()], plain), (vec![], create_intent(Operation::Abort))]
        {
            assert!(EncodedSubmission::from(&Submission { unfolded, intent }).borrow_insert().is_none());
        }
    }
}
