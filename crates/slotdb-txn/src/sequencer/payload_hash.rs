//! The hash by which an idempotency record recognizes its transaction.
//!
//! Stored hashes must keep matching, so the hashed bytes are written out here and do not follow the
//! layout of the API types. A new variant takes a new tag; an existing one never changes.

use serde::Serialize;
use slotdb_format::codec::append_value;
use slotdb_format::model::{
    Allocation, Check, Comparison, Condition, FieldUpdate, KeyRange, Mutation, MutationKind, Transaction, Value,
};
use xxhash_rust::xxh3::xxh3_128;

pub(crate) fn compute_payload_hash(Transaction { checks, mutations, idempotency_key: _ }: &Transaction) -> [u8; 16] {
    let buffer = checks.iter().fold(append_value(&checks.len(), Vec::with_capacity(512)), append_check);
    let buffer = mutations.iter().fold(append_value(&mutations.len(), buffer), append_mutation);
    xxh3_128(&buffer).to_le_bytes()
}

fn append_check(buffer: Vec<u8>, check: &Check) -> Vec<u8> {
    match check {
        Check::Row { table, key, condition } => {
            append_condition(append_variant(buffer, 0, (table, key.as_bytes())), condition)
        }
        Check::RangeUnchanged { table, index, range, position } => {
            append_variant(buffer, 1, (table, index, &range.start, &range.end, position.0))
        }
    }
}

fn append_condition(buffer: Vec<u8>, condition: &Condition) -> Vec<u8> {
    match condition {
        Condition::Absent => append_variant(buffer, 0, ()),
        Condition::Exists => append_variant(buffer, 1, ()),
        Condition::Version(position) => append_variant(buffer, 2, position.0),
        Condition::Field { path, comparison, operand } => {
            let comparison_tag: u8 = match comparison {
                Comparison::Equal => 0,
                Comparison::NotEqual => 1,
                Comparison::Less => 2,
                Comparison::LessOrEqual => 3,
                Comparison::Greater => 4,
                Comparison::GreaterOrEqual => 5,
            };
            append_variant(buffer, 3, (path, comparison_tag, operand))
        }
    }
}

fn append_mutation(buffer: Vec<u8>, Mutation { table, key, kind }: &Mutation) -> Vec<u8> {
    let buffer = append_value(&(table, key.as_bytes()), buffer);
    match kind {
        MutationKind::Create { value, ttl_ms } => {
            append_variant(buffer, 0, (get_value_tag(value), value.as_bytes(), ttl_ms))
        }
        MutationKind::Put { value, ttl_ms } => {
            append_variant(buffer, 1, (get_value_tag(value), value.as_bytes(), ttl_ms))
        }
        MutationKind::Delete => append_variant(buffer, 2, ()),
        MutationKind::Update(updates) => {
            let append_update =
                |buffer, FieldUpdate { path, value }: &FieldUpdate| append_value(&(path, value), buffer);
            updates.iter().fold(append_variant(buffer, 3, updates.len()), append_update)
        }
        MutationKind::Increment { path, delta, floor, ceiling } => {
            append_variant(buffer, 4, (path, delta, floor, ceiling))
        }
        MutationKind::SetExpiry { ttl_ms } => append_variant(buffer, 5, ttl_ms),
        MutationKind::Allocate(allocation) => {
            let Allocation { pool, ranges, count, is_adjacent, value, ttl_ms } = &**allocation;
            let fields =
                (pool, count, u8::from(*is_adjacent), get_value_tag(value), value.as_bytes(), ttl_ms, ranges.len());
            let append_range = |buffer, KeyRange { start, end }: &KeyRange| append_value(&(start, end), buffer);
            ranges.iter().fold(append_variant(buffer, 7, fields), append_range)
        }
        MutationKind::DeleteRange(deletion) => {
            append_variant(buffer, 8, (&deletion.range.start, &deletion.range.end, deletion.limit))
        }
        MutationKind::CreateUntil { value, expires_at } => {
            append_variant(buffer, 9, (get_value_tag(value), value.as_bytes(), expires_at.0))
        }
        MutationKind::Replace { value } => append_variant(buffer, 6, (get_value_tag(value), value.as_bytes())),
    }
}

fn get_value_tag(value: &Value) -> u8 {
    match value {
        Value::Json(_) => 0,
        Value::Bytes(_) => 1,
    }
}

/// `fields` are integers, strings and byte strings, alone or in options.
fn append_variant(buffer: Vec<u8>, tag: u8, fields: impl Serialize) -> Vec<u8> {
    append_value(&(tag, fields), buffer)
}
