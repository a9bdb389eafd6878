//! Moves the values of submissions into a segment, on the node that has received them.
//!
//! The node also computes what the leader would read those values for: the keys of their index entries, and the hash
//! by which an idempotency key recognizes its transaction.

use bytes::Bytes;
use slotdb_format::model::json::Document;
use slotdb_format::model::{Key, Submission, Value};
use slotdb_format::segment::encode_segment;
use slotdb_format::wire::{EncodedSubmission, IndexKey, SeparatedSubmission, SeparatedValue};

use crate::Catalog;
use crate::catalog::Table;
use crate::catalog::index::Index;
use crate::sequencer::compute_payload_hash;

pub struct BuiltSegment {
    pub object: Bytes,
    /// One for each submission. `None` if the segment has none of its values, so that it is forwarded as it is.
    pub submissions: Vec<Option<SeparatedSubmission>>,
}

/// A submission whose values have been taken, and have no location yet.
struct EmptiedSubmission {
    submission: Submission,
    payload_hash: Option<[u8; 16]>,
    /// For each value, the index of its mutation and its index keys.
    rows: Vec<(usize, Vec<IndexKey>)>,
}

/// The segment with the values of `submissions` that have at least `min_value_bytes`. `catalog` is a committed one.
pub fn build_segment(catalog: &Catalog, submissions: &[EncodedSubmission], min_value_bytes: usize) -> BuiltSegment {
    let mut values = Vec::with_capacity(submissions.len());
    let emptied =
        Vec::from_iter(submissions.iter().map(|encoded| take_values(catalog, encoded, min_value_bytes, &mut values)));
    let (object, locations) = encode_segment(&values);
    let mut locations = locations.into_iter();
    let mut encode_submission = |EmptiedSubmission { submission, payload_hash, rows }| {
        let create_value =
            |((mutation_index, index_keys), location)| SeparatedValue { mutation_index, location, index_keys };
        let values = Vec::from_iter(rows.into_iter().zip(&mut locations).map(create_value));
        SeparatedSubmission::new(&submission, payload_hash, &values)
    };
    BuiltSegment {
        object,
        submissions: emptied.into_iter().map(|emptied| emptied.map(&mut encode_submission)).collect(),
    }
}

fn take_values(
    catalog: &Catalog,
    encoded: &EncodedSubmission,
    min_value_bytes: usize,
    values: &mut Vec<Value>,
) -> Option<EmptiedSubmission> {
    let mut submission = encoded.decode().ok()?;
    let operation = &mut submission.intent.operation;
    let keyed = operation.get_transaction().filter(|transaction| transaction.idempotency_key.is_some());
    let (payload_hash, mut rows) = (keyed.map(compute_payload_hash), Vec::new());
    for (mutation_index, table, key, value) in operation.iter_separable_rows(min_value_bytes) {
        let value = std::mem::replace(value, Value::Json(Bytes::new()));
        let index_keys = catalog.get_table(table).map(|table| create_index_keys(table, key, &value));
        rows.push((mutation_index, index_keys.unwrap_or_default()));
        values.push(value);
    }
    (!rows.is_empty()).then_some(EmptiedSubmission { submission, payload_hash, rows })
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
