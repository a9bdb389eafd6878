//! The form in which a node forwards a submission whose values it has stored in a segment.
//!
//! ```text
//! unfolded | id | settled_below | SEPARATED_TAG | operation with empty values | SeparatedValues
//! ```
//!
//! The tag is no variant of [`Operation`], so such bytes never decode as a [`Submission`], from a client or the inbox.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::EncodedSubmission;
use crate::codec::{DecodeError, append_value, decode_shared, deserialize_shared, encode_value};
use crate::ids::{IntentId, KeyspaceId, Sequence};
use crate::model::{Intent, Key, MutationKind, Name, Operation, Submission, Value};
use crate::segment::{SegmentName, ValueLocation, ValueReference};

pub(super) const SEPARATED_TAG: u32 = 127;
/// An insert with two indexes fits.
const TYPICAL_BYTES: usize = 192;

/// What the leader gets in place of the values of one intent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeparatedValues {
    /// That of the transaction with its values, if it has an idempotency key.
    pub payload_hash: Option<[u8; 16]>,
    /// In ascending order of both their mutations and their locations.
    pub values: Vec<SeparatedValue>,
    pub segment: SegmentName,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeparatedValue {
    /// 0 for an insert.
    pub mutation_index: usize,
    pub location: ValueLocation,
    /// One for each index that the node knew and that can hold the row.
    pub index_keys: Vec<IndexKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexKey {
    pub keyspace: KeyspaceId,
    /// The key of the row's entry. It is empty if the index omits the row.
    #[serde(deserialize_with = "deserialize_shared")]
    pub key: Bytes,
}

/// The encoding of a separated submission up to the name of its segment.
#[derive(Clone, Debug)]
pub struct SeparatedSubmission(Bytes);

impl SeparatedSubmission {
    /// The values of each of `submissions` have been taken from it through [`Operation::iter_separable_rows`], and
    /// its second part is [`SeparatedValues::payload_hash`]. The results share one buffer.
    pub fn encode_all<'a>(
        submissions: impl Iterator<Item = (&'a Submission, Option<[u8; 16]>, &'a [SeparatedValue])>,
    ) -> impl Iterator<Item = Self> {
        let append_submission = |(submission, payload_hash, values): (&Submission, _, _), buffer| {
            let Submission { unfolded, intent: Intent { id, settled_below, operation } } = submission;
            append_value(&(unfolded, id, settled_below, SEPARATED_TAG, operation, payload_hash, values), buffer)
        };
        encode_shared(submissions, append_submission).map(Self)
    }

    /// Call it only once the segment is stored as `segment`. The result has no timeout.
    pub fn to_encoded(&self, segment: SegmentName) -> EncodedSubmission {
        Self::complete_all([self].into_iter(), segment).next().expect("each submission has a result")
    }

    /// [`Self::to_encoded`] for each of `submissions`. The results share one buffer.
    pub fn complete_all<'a>(
        submissions: impl Iterator<Item = &'a Self>,
        segment: SegmentName,
    ) -> impl Iterator<Item = EncodedSubmission> {
        let name = encode_value(&segment);
        let append_submission = move |submission: &Self, mut buffer: Vec<u8>| {
            buffer.extend_from_slice(&submission.0);
            buffer.extend_from_slice(&name);
            buffer
        };
        encode_shared(submissions, append_submission)
            .map(|bytes| EncodedSubmission::from_bytes(bytes).expect("an encoded submission has a header"))
    }
}

/// What `append_item` appends for each of `items`, as slices of one buffer.
fn encode_shared<T>(
    items: impl Iterator<Item = T>,
    append_item: impl Fn(T, Vec<u8>) -> Vec<u8>,
) -> impl Iterator<Item = Bytes> {
    let max_count = items.size_hint().1.unwrap_or(0);
    let (mut buffer, mut ranges) = (Vec::with_capacity(max_count * TYPICAL_BYTES), Vec::with_capacity(max_count));
    for item in items {
        let start = buffer.len();
        buffer = append_item(item, buffer);
        ranges.push(start..buffer.len());
    }
    let buffer = Bytes::from(buffer);
    ranges.into_iter().map(move |range| buffer.slice(range))
}

impl SeparatedValues {
    /// `None` if the mutation at `mutation_index` holds its value, or has none.
    #[inline]
    pub fn find_reference(&self, mutation_index: usize) -> Option<ValueReference> {
        let index = self.values.binary_search_by_key(&mutation_index, |value| value.mutation_index).ok()?;
        Some(ValueReference { segment: self.segment, location: self.values[index].location })
    }

    /// Those that the node has computed for the value of `reference`.
    pub fn get_index_keys(&self, reference: &ValueReference) -> &[IndexKey] {
        let found = self.values.binary_search_by_key(&reference.location, |value| value.location);
        found.ok().filter(|_| reference.segment == self.segment).map_or(&[], |index| &self.values[index].index_keys)
    }
}

impl EncodedSubmission {
    /// As [`Self::decode`], for the leader. A value that the second result names is empty in the first.
    pub fn decode_forwarded(&self) -> Result<(Submission, Option<SeparatedValues>), DecodeError> {
        if !self.is_separated() {
            return Ok((self.decode()?, None));
        }
        let (unfolded, id, settled_below, _, operation, values) =
            decode_shared::<(Vec<Intent>, IntentId, Sequence, u32, Operation, SeparatedValues)>(self.as_bytes())?;
        let is_valid = |value: &SeparatedValue| {
            value.location.byte_count > 0 && operation.has_separable_value(value.mutation_index)
        };
        if !values.values.iter().all(is_valid) {
            return Err(DecodeError::Malformed("a separated value is empty, or belongs to no mutation".to_owned()));
        }
        Ok((Submission { unfolded, intent: Intent { id, settled_below, operation } }, Some(values)))
    }
}

/// The value that a mutation stores whole in the one row that it names, from a shared or a mutable `$kind`.
macro_rules! get_separable_value {
    ($kind:expr) => {
        match $kind {
            MutationKind::Create { value, .. }
            | MutationKind::CreateUntil { value, .. }
            | MutationKind::Put { value, .. }
            | MutationKind::Replace { value } => Some(value),
            _ => None,
        }
    };
}

impl Operation {
    /// Whether the mutation at `mutation_index`, or an insert at 0, stores a value whole.
    fn has_separable_value(&self, mutation_index: usize) -> bool {
        let mutation = self.get_transaction().and_then(|transaction| transaction.mutations.get(mutation_index));
        mutation.is_some_and(|mutation| get_separable_value!(&mutation.kind).is_some())
            || (mutation_index == 0 && matches!(self, Self::Insert(_)))
    }

    /// The total size of the values of [`Self::iter_separable_rows`].
    pub fn get_separable_bytes(&self, min_value_bytes: usize) -> usize {
        let inserted = if let Self::Insert(insert) = self { Some(&insert.value) } else { None };
        let mutations = self.get_transaction().into_iter().flat_map(|transaction| &transaction.mutations);
        let values = mutations.filter_map(|mutation| get_separable_value!(&mutation.kind)).chain(inserted);
        values.map(|value| value.as_bytes().len()).filter(|byte_count| *byte_count >= min_value_bytes).sum()
    }

    /// The rows whose values a segment may hold, each with the index of its mutation. No empty value is among them.
    pub fn iter_separable_rows(
        &mut self,
        min_value_bytes: usize,
    ) -> impl Iterator<Item = (usize, &Name, &Key, &mut Value)> {
        let (inserted, mutations) = match self {
            Self::Insert(insert) => (Some((0, &insert.table, &insert.key, &mut insert.value)), &mut [][..]),
            Self::Transaction(transaction) | Self::Attempt(transaction) | Self::KeyedInsert(transaction) => {
                (None, &mut transaction.mutations[..])
            }
            _ => (None, &mut [][..]),
        };
        let rows = mutations.iter_mut().enumerate().filter_map(|(index, mutation)| {
            Some((index, &mutation.table, &mutation.key, get_separable_value!(&mut mutation.kind)?))
        });
        rows.chain(inserted).filter(move |(.., value)| value.as_bytes().len() >= min_value_bytes.max(1))
    }
}
