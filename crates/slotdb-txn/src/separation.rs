//! Moves the values of submissions into a segment, on the node that has received them.
//!
//! The node also computes what the leader would read those values for: the keys of their index entries, and the hash
//! by which an idempotency key recognizes its transaction.

use std::ops::Range;

use bytes::Bytes;
use slotdb_format::limits::MAX_INTENT_BYTES;
use slotdb_format::model::json::Document;
use slotdb_format::model::{Key, Submission, Value};
use slotdb_format::segment::encode_segment;
use slotdb_format::wire::{EncodedSubmission, IndexKey, SeparatedSubmission, SeparatedValue};

use crate::Catalog;
use crate::catalog::Table;
use crate::catalog::index::Index;
use crate::sequencer::compute_payload_hash;

/// The index keys of one submission end with the row that takes them to this size, so that it fits a frame beside its
/// unfolded inserts. The leader loads the values of any further rows.
const MAX_FORWARDED_KEY_BYTES: usize = MAX_INTENT_BYTES / 2;

pub struct BuiltSegment {
    pub object: Bytes,
    /// One for each submission. `None` if the segment has none of its values, so that it is forwarded as it is.
    pub submissions: Vec<Option<SeparatedSubmission>>,
}

/// A submission whose values have been taken.
struct EmptiedSubmission {
    submission: Submission,
    payload_hash: Option<[u8; 16]>,
    value_indexes: Range<usize>,
}

/// The values of a segment, and what the leader gets for each. Their locations are set last.
struct TakenValues {
    values: Vec<Value>,
    separated: Vec<SeparatedValue>,
}

/// The segment with the values of `submissions` that have at least `min_value_bytes`. `catalog` is a committed one.
pub fn build_segment(catalog: &Catalog, submissions: &[EncodedSubmission], min_value_bytes: usize) -> BuiltSegment {
    let count = submissions.len();
    let mut taken = TakenValues { values: Vec::with_capacity(count), separated: Vec::with_capacity(count) };
    let emptied =
        Vec::from_iter(submissions.iter().map(|encoded| take_values(catalog, encoded, min_value_bytes, &mut taken)));
    let (object, locations) = encode_segment(&taken.values);
    taken.separated.iter_mut().zip(locations).for_each(|(value, location)| value.location = location);
    let mut encoded = SeparatedSubmission::encode_all(emptied.iter().filter_map(|emptied| {
        let EmptiedSubmission { submission, payload_hash, value_indexes } = emptied.as_ref()?;
        Some((submission, *payload_hash, &taken.separated[value_indexes.clone()]))
    }));
    BuiltSegment {
        object,
        submissions: emptied.iter().map(|emptied| emptied.as_ref().and_then(|_| encoded.next())).collect(),
    }
}

fn take_values(
    catalog: &Catalog,
    encoded: &EncodedSubmission,
    min_value_bytes: usize,
    TakenValues { values, separated }: &mut TakenValues,
) -> Option<EmptiedSubmission> {
    let mut submission = encoded.decode().ok()?;
    let operation = &mut submission.intent.operation;
    let keyed = operation.get_transaction().filter(|transaction| transaction.idempotency_key.is_some());
    let (payload_hash, first_index) = (keyed.map(compute_payload_hash), values.len());
    let mut key_bytes = 0;
    for (mutation_index, table, key, value) in operation.iter_separable_rows(min_value_bytes) {
        let value = std::mem::replace(value, Value::Json(Bytes::new()));
        let table = catalog
            .get_table(table)
            .ok()
            .filter(|table| !table.indexes.is_empty() && key_bytes < MAX_FORWARDED_KEY_BYTES);
        let index_keys = table.map(|table| create_index_keys(table, key, &value)).unwrap_or_default();
        key_bytes += index_keys.iter().map(|index_key| index_key.key.len()).sum::<usize>();
        separated.push(SeparatedValue { mutation_index, location: Default::default(), index_keys });
        values.push(value);
    }
    let value_indexes = first_index..values.len();
    (!value_indexes.is_empty()).then_some(EmptiedSubmission { submission, payload_hash, value_indexes })
}

/// Omits an index that cannot hold the row. The leader then loads the value, and finds the same error.
fn create_index_keys(table: &Table, key: &Key, value: &Value) -> Vec<IndexKey> {
    let mut document = Document::new(value);
    let create_key = |index: &Index| {
        let key = index.compute_entry(key.as_bytes(), &mut document).ok()?;
        Some(IndexKey { keyspace: index.keyspace, key: key.unwrap_or_default() })
    };
    table.iter_maintained_indexes().filter_map(create_key).collect()
}
