//! All JSON work of one submission: field checks, updates and index keys.
//!
//! Each value is scanned once. A budget stops an evaluation before it does too much work on the
//! calling thread, and a memo lets a second evaluation reuse the results of a first one for every
//! value that is still the same buffer. Neither changes a verdict.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::StateKey;
use slotdb_format::model::json::{self, Document, EditFailure};
use slotdb_format::model::{Comparison, InvalidInput, MutationKind, Value};

use super::field_cache::{FieldCache, FieldId, FieldText, MAX_FIELD_BYTES, MIN_ROW_BYTES};
use crate::catalog::Table;
use crate::catalog::index::Index;
use crate::load::Deferred;

/// What one field access costs in addition to its operand, in bytes of scanned text.
const FIELD_ACCESS_BYTES: usize = 64;

/// Create one for each evaluation of a submission. The default has no budget and no memo.
pub struct JsonEvaluator {
    budget_bytes: usize,
    spent_bytes: usize,
    documents: HashMap<BufferId, (Value, Document)>,
    memo: Option<JsonMemo>,
}

/// Results of an evaluation. Valid only for the submission that filled it.
#[derive(Default)]
pub struct JsonMemo {
    /// By the index of the check. The text is present if a [`FieldCache`] takes it.
    comparisons: MemoTable<usize, (ComparisonResult, Option<FieldText>)>,
    /// By the index of the first mutation.
    edits: MemoTable<usize, EditResult>,
    /// By the row's key.
    entry_keys: MemoTable<StateKey, EntryKeys>,
}

/// An entry retains its input, so no other buffer gets that [`BufferId`].
type MemoTable<K, T> = HashMap<(BufferId, K), (Value, T)>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct BufferId {
    address: usize,
    byte_count: usize,
    is_json: bool,
}

#[derive(Clone, Copy)]
pub(super) struct ComparisonResult {
    pub is_match: bool,
    /// The size of the field that was decoded.
    pub field_bytes: usize,
}

/// The updated value with the index and the sum of each increment, or the index of the mutation that failed.
pub(super) type EditResult = Result<(Value, Vec<(usize, i64)>), (usize, EditFailure)>;

/// For each maintained index of a table, its keyspace and the result of [`Index::compute_entry`].
pub(super) type EntryKeys = Arc<[(KeyspaceId, Result<Option<Bytes>, InvalidInput>)]>;

impl Default for JsonEvaluator {
    fn default() -> Self {
        Self::new(usize::MAX, None)
    }
}

impl JsonEvaluator {
    /// An evaluation that would scan or copy more than `budget_bytes` ends without a verdict, as if a
    /// record were missing, and [`Self::is_over_budget`] is then true. Results in `memo` cost nothing,
    /// and new results are added to it.
    pub fn new(budget_bytes: usize, memo: Option<JsonMemo>) -> Self {
        Self { budget_bytes, spent_bytes: 0, documents: HashMap::default(), memo }
    }

    pub fn is_over_budget(&self) -> bool {
        self.spent_bytes > self.budget_bytes
    }

    /// The bytes scanned and copied so far, including the step that passed the budget.
    pub fn get_spent_bytes(&self) -> usize {
        self.spent_bytes
    }

    pub fn into_memo(self) -> Option<JsonMemo> {
        self.memo
    }

    /// Evaluates the field condition of the check at `check_index` on `value`.
    pub(super) fn compare_field(
        &mut self,
        check_index: usize,
        value: &Value,
        field_id: FieldId<'_>,
        (comparison, operand): (Comparison, &Bytes),
        fields: &mut FieldCache,
    ) -> Result<ComparisonResult, Deferred> {
        let memo_key = (BufferId::new(value), check_index);
        if let Some((_, (result, text))) = self.memo.as_ref().and_then(|memo| memo.comparisons.get(&memo_key)) {
            text.iter().for_each(|text| fields.insert_field(field_id, text.clone()));
            return Ok(*result);
        }
        let is_large_row = value.as_bytes().len() >= MIN_ROW_BYTES;
        let cached = is_large_row.then(|| fields.get_field(field_id)).flatten();
        let field_bytes = match cached {
            Some(text) => text.as_ref().map_or(0, |text| text.len()),
            None => self.get_document(value)?.get_field(field_id.path).map_or(0, |text| text.len()),
        };
        self.spend_bytes(FIELD_ACCESS_BYTES + field_bytes + operand.len())?;
        let text = match cached {
            Some(text) => text.as_deref().map(Cow::Borrowed),
            None => self.get_document(value)?.get_field(field_id.path),
        };
        let texts = text.as_deref().zip(json::decode_text(operand).ok());
        let is_match = texts.is_some_and(|(text, operand)| json::evaluate_comparison(text, comparison, operand));
        let result = ComparisonResult { is_match, field_bytes };
        let is_cacheable = cached.is_none() && is_large_row && field_bytes <= MAX_FIELD_BYTES;
        let new_text: Option<FieldText> = is_cacheable.then(|| text.map(Box::from));
        if let Some(memo) = &mut self.memo {
            memo.comparisons.insert(memo_key, (value.clone(), (result, new_text.clone())));
        }
        new_text.into_iter().for_each(|text| fields.insert_field(field_id, text));
        Ok(result)
    }

    /// Applies to `value` the updates and increments among `mutations`, which have their indexes in
    /// the transaction, the first being `first_index`. If `is_indexed`, both values stay scanned.
    pub(super) fn edit_value<'a>(
        &mut self,
        first_index: usize,
        value: &Value,
        mutations: impl Iterator<Item = (usize, &'a MutationKind)> + Clone,
        is_indexed: bool,
    ) -> Result<EditResult, Deferred> {
        let memo_key = (BufferId::new(value), first_index);
        if let Some((_, result)) = self.memo.as_ref().and_then(|memo| memo.edits.get(&memo_key)) {
            return Ok(result.clone());
        }
        self.spend_bytes(value.as_bytes().len())?;
        mutations.clone().try_for_each(|(_, kind)| self.spend_edit_bytes(kind))?;
        let mut document = if is_indexed {
            let document = self.get_document(value)?;
            document.scan_text();
            document.clone()
        } else {
            self.take_document(value)?
        };
        let mut sums = Vec::new();
        let result = mutations
            .into_iter()
            .try_for_each(|(index, kind)| {
                let sum = document.apply_edit(kind).map_err(|failure| (index, failure))?;
                sums.extend(sum.map(|sum| (index, sum)));
                Ok(())
            })
            .map(|()| (document.encode_updated_value().unwrap_or_else(|| value.clone()), sums));
        if let (Ok((updated, _)), true) = (&result, is_indexed) {
            self.documents.insert(BufferId::new(updated), (updated.clone(), document));
        }
        if let Some(memo) = &mut self.memo {
            memo.edits.insert(memo_key, (value.clone(), result.clone()));
        }
        Ok(result)
    }

    /// The index entries of the row at `key` of `table` if it has `value`. This is the last use of the value's scan.
    pub(super) fn create_entry_keys(
        &mut self,
        table: &Table,
        key: &StateKey,
        value: &Value,
    ) -> Result<EntryKeys, Deferred> {
        let memo_key = (BufferId::new(value), key.clone());
        if let Some((_, keys)) = self.memo.as_ref().and_then(|memo| memo.entry_keys.get(&memo_key))
            && keys
                .iter()
                .map(|(keyspace, _)| *keyspace)
                .eq(table.iter_maintained_indexes().map(|index| index.keyspace))
        {
            return Ok(keys.clone());
        }
        let path_count: usize = table.iter_maintained_indexes().map(|index| index.paths.len()).sum();
        self.spend_bytes(path_count * FIELD_ACCESS_BYTES)?;
        let mut document = self.take_document(value)?;
        let create_key = |index: &Index| (index.keyspace, index.compute_entry(&key.key, &mut document));
        let keys: EntryKeys = table.iter_maintained_indexes().map(create_key).collect();
        if let Some(memo) = &mut self.memo {
            memo.entry_keys.insert(memo_key, (value.clone(), keys.clone()));
        }
        Ok(keys)
    }

    fn get_document(&mut self, value: &Value) -> Result<&mut Document, Deferred> {
        let buffer_id = BufferId::new(value);
        if !self.documents.contains_key(&buffer_id) {
            self.spend_bytes(value.as_bytes().len())?;
        }
        Ok(&mut self.documents.entry(buffer_id).or_insert_with(|| (value.clone(), Document::new(value))).1)
    }

    fn take_document(&mut self, value: &Value) -> Result<Document, Deferred> {
        if let Some((_, document)) = self.documents.remove(&BufferId::new(value)) {
            return Ok(document);
        }
        self.spend_bytes(value.as_bytes().len())?;
        Ok(Document::new(value))
    }

    fn spend_edit_bytes(&mut self, kind: &MutationKind) -> Result<(), Deferred> {
        match kind {
            MutationKind::Update(updates) => updates.iter().try_for_each(|update| {
                self.spend_bytes(FIELD_ACCESS_BYTES + update.path.len() + update.value.as_ref().map_or(0, Bytes::len))
            }),
            _ => self.spend_bytes(2 * FIELD_ACCESS_BYTES),
        }
    }

    pub(super) fn spend_bytes(&mut self, byte_count: usize) -> Result<(), Deferred> {
        self.spent_bytes += byte_count;
        if self.is_over_budget() { Err(Deferred) } else { Ok(()) }
    }
}

impl BufferId {
    fn new(value: &Value) -> Self {
        let bytes = value.as_bytes();
        Self { address: bytes.as_ptr().addr(), byte_count: bytes.len(), is_json: matches!(value, Value::Json(_)) }
    }
}
