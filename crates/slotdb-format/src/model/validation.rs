//! Checks of input that need no state: sizes, names and encodings.

use serde::Serialize;

use super::{
    Allocation, Check, Condition, DeclaredField, FieldType, Insert, Intent, InvalidInput, Key, KeyRange, Mutation,
    MutationKind, Operation, Query, RangeDeletion, ReadRequest, ScanOutput, Selection, Submission, Transaction, Value,
    WatchQuery, json,
};
use crate::codec::get_encoded_size;
use crate::limits::{
    MAX_ALLOCATION_RANGES, MAX_ALLOCATIONS, MAX_CHECKS, MAX_DECIMAL_SCALE, MAX_DECLARED_FIELDS,
    MAX_IDEMPOTENCY_KEY_BYTES, MAX_INCLUDED_PATHS, MAX_INDEX_PATHS, MAX_INTENT_BYTES, MAX_KEY_BYTES, MAX_KEY_PARTS,
    MAX_MUTATIONS, MAX_NAME_BYTES, MAX_PAGE_ROWS, MAX_RANGE_DELETED_ROWS, MAX_RANGE_DELETIONS, MAX_SCAN_FIELDS,
    MAX_SCAN_FILTERS, MAX_SCAN_OPERAND_BYTES, MAX_SPLIT_PARTS, MAX_TTL_MS, MAX_UNFOLDED_BYTES, MAX_UNSETTLED_INTENTS,
    MAX_VALUE_BYTES, MAX_WATCH_RANGES,
};

/// The successor of the longest index entry key, which is the indexed values and a row key.
const MAX_RANGE_BOUND_BYTES: usize = 2 * MAX_KEY_BYTES + 1;

impl Submission {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        validate_unfolded_size(&self.unfolded)?;
        for intent in &self.unfolded {
            if !matches!(intent.operation, Operation::Insert(_)) {
                return Err(InvalidInput(format!("unfolded intent {} is not an insert", intent.id)));
            }
            intent.validate()?;
        }
        self.intent.validate()
    }
}

impl Intent {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        if self.settled_below > self.id.sequence {
            let (id, settled_below) = (self.id, self.settled_below);
            return Err(InvalidInput(format!("intent {id} has settled_below {settled_below}, above its own sequence")));
        }
        if self.count_unsettled() > MAX_UNSETTLED_INTENTS && self.operation != Operation::Abort {
            return Err(InvalidInput(format!(
                "intent {} is more than {MAX_UNSETTLED_INTENTS} past its writer's oldest unanswered request",
                self.id
            )));
        }
        self.operation.validate()
    }
}

impl Operation {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        match self {
            Self::Attempt(Transaction { idempotency_key: None, .. }) => {
                Err(InvalidInput::new("an attempt needs an idempotency key"))
            }
            Self::KeyedInsert(transaction) if Insert::from_transaction(transaction).is_none() => {
                Err(InvalidInput::new("a keyed insert needs an idempotency key, and one create without an expiry"))
            }
            Self::Transaction(transaction) | Self::Attempt(transaction) | Self::KeyedInsert(transaction) => {
                transaction.validate()
            }
            Self::Insert(insert) => insert.validate(),
            Self::RecoverValues(rows) => {
                validate_count("the number of recovered rows", rows.len(), 1, MAX_MUTATIONS)?;
                validate_count("the size of the recovered rows in bytes", get_encoded_size(rows), 0, MAX_INTENT_BYTES)?;
                rows.iter().try_for_each(|row| validate_row_key(&row.table, &row.key).and(row.value.validate()))
            }
            Self::CreateTable { name, .. } | Self::DropTable { name } => validate_table_name(name),
            Self::DropIndex { table, name } => validate_table_name(table).and(validate_index_name(name)),
            Self::CreateIndex { table, name, paths, .. } | Self::CreatePinnedIndex { table, name, paths, .. } => {
                validate_table_name(table)?;
                validate_index_name(name)?;
                validate_count("the number of index paths", paths.len(), 1, MAX_INDEX_PATHS)?;
                paths.iter().try_for_each(|path| validate_path(path))
            }
            Self::CreateCoveringIndex { table, name, paths, included_paths, .. } => {
                let (table, name, paths) = (table.clone(), name.clone(), paths.clone());
                Self::CreateIndex { table, name, paths, is_unique: false }.validate()?;
                validate_count("the number of included paths", included_paths.len(), 1, MAX_INCLUDED_PATHS)?;
                included_paths.iter().try_for_each(|path| validate_path(path))
            }
            Self::SetSchema { table, fields } => validate_table_name(table).and(validate_schema(fields)),
            Self::Abort => Ok(()),
            Self::ResolveKey(key) => validate_idempotency_key(key),
            Self::Purge { .. } | Self::ForcePurge { .. } | Self::RetireWriters { .. } => Ok(()),
            Self::SetMirror { setting, .. } => setting.iter().try_for_each(|setting| setting.validate()),
            Self::SetRetention { idempotency_key_ms, .. } => {
                validate_duration("idempotency_key_ms", *idempotency_key_ms, u64::MAX)
            }
        }
    }
}

impl Transaction {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        validate_count("the number of checks", self.checks.len(), 0, MAX_CHECKS)?;
        validate_count("the number of mutations", self.mutations.len(), 0, MAX_MUTATIONS)?;
        self.idempotency_key.as_deref().map_or(Ok(()), validate_idempotency_key)?;
        validate_count("the size of the transaction in bytes", get_encoded_size(self), 0, MAX_INTENT_BYTES)?;
        self.checks.iter().try_for_each(validate_check)?;
        self.mutations.iter().try_for_each(validate_mutation)?;
        let deletions = self.mutations.iter().filter(|mutation| matches!(mutation.kind, MutationKind::DeleteRange(_)));
        validate_count("the number of range deletions", deletions.count(), 0, MAX_RANGE_DELETIONS)?;
        let key_counts = self.mutations.iter().filter_map(|mutation| match &mutation.kind {
            MutationKind::Allocate(allocation) => Some(allocation.count as usize),
            _ => None,
        });
        let allocation_count = key_counts.clone().count();
        validate_count("the number of allocations", allocation_count, 0, MAX_ALLOCATIONS)?;
        let write_count = self.mutations.len() - allocation_count + key_counts.sum::<usize>();
        validate_count("the number of allocated keys and other mutations", write_count, 0, MAX_MUTATIONS)
    }
}

impl Insert {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        validate_row_key(&self.table, &self.key)?;
        self.value.validate()
    }
}

impl Value {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        validate_count("the size of a value in bytes", self.as_bytes().len(), 0, MAX_VALUE_BYTES)?;
        if let Self::Json(text) = self { json::validate_text(text) } else { Ok(()) }
    }
}

impl ReadRequest {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        validate_unfolded_size(&self.unfolded)?;
        self.unfolded.iter().try_for_each(Insert::validate)?;
        match &self.query {
            Query::Get { keys } => {
                validate_count("the number of keys in a get", keys.len(), 0, MAX_PAGE_ROWS)?;
                keys.iter().try_for_each(|(table, key)| validate_row_key(table, key))
            }
            Query::Scan { table, index, range, limit, selection, .. } => {
                selection.as_deref().map_or(Ok(()), Selection::validate)?;
                validate_count("the row limit of a scan page", *limit as usize, 1, MAX_PAGE_ROWS)?;
                validate_range(table, index.as_deref(), range)
            }
            Query::SplitKeys { table, index, range, part_count } => {
                validate_count("the number of parts", *part_count as usize, 1, MAX_SPLIT_PARTS)?;
                validate_range(table, index.as_deref(), range)
            }
            Query::Mirror { .. } | Query::WatchProgress => Ok(()),
            Query::Tables | Query::PurgeCheck { .. } | Query::WrittenHeads | Query::IsCommitted { .. } => Ok(()),
            Query::Results { idempotency_key, .. } => {
                idempotency_key.as_deref().map_or(Ok(()), validate_idempotency_key)
            }
            Query::KeyVerdict { idempotency_key } => validate_idempotency_key(idempotency_key),
            Query::Retention | Query::IndexBuilds | Query::IsDecided { .. } | Query::KeyErasure { .. } => Ok(()),
            Query::TableCreation { table } => validate_table_name(table),
            Query::Conflicts { limit, .. } => {
                validate_count("the limit of a conflicts page", *limit as usize, 1, MAX_PAGE_ROWS)
            }
            Query::Changes { table, range, .. } => validate_range(table, None, range),
            Query::Watch(watch) => watch.validate(),
        }
    }
}

impl Selection {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        validate_count("the number of filters in a scan", self.filters.len(), 0, MAX_SCAN_FILTERS)?;
        let operand_bytes = self.filters.iter().map(|filter| filter.operand.len()).sum();
        validate_count("the size of a scan's operands in bytes", operand_bytes, 0, MAX_SCAN_OPERAND_BYTES)?;
        self.filters.iter().try_for_each(|filter| validate_field(&filter.path, Some(&filter.operand)))?;
        let ScanOutput::Fields(paths) = &self.output else { return Ok(()) };
        validate_count("the number of fields in a scan", paths.len(), 0, MAX_SCAN_FIELDS)?;
        paths.iter().try_for_each(|names| match &names[..] {
            [name] => validate_count("the size of a field path in bytes", name.len(), 1, MAX_NAME_BYTES),
            names => validate_path(&names.join(".")),
        })
    }
}

impl WatchQuery {
    pub fn validate(&self) -> Result<(), InvalidInput> {
        validate_count("the number of ranges in a watch", self.ranges.len(), 1, MAX_WATCH_RANGES)?;
        self.to_selection().iter().try_for_each(Selection::validate)?;
        self.ranges.iter().try_for_each(|(table, range)| validate_range(table, None, range))
    }
}

fn validate_schema(fields: &[DeclaredField]) -> Result<(), InvalidInput> {
    validate_count("the number of declared fields", fields.len(), 0, MAX_DECLARED_FIELDS)?;
    for (index, DeclaredField { path, field_type, .. }) in fields.iter().enumerate() {
        validate_path(path)?;
        if let FieldType::Decimal(scale) = field_type {
            validate_count("the scale of a decimal", *scale, 0, MAX_DECIMAL_SCALE)?;
        }
        if fields[..index].iter().any(|earlier| earlier.path == *path) {
            return Err(InvalidInput(format!("field {path:?} is declared twice")));
        }
    }
    Ok(())
}

fn validate_check(check: &Check) -> Result<(), InvalidInput> {
    match check {
        Check::Row { table, key, condition } => {
            if let Condition::Field { path, operand, .. } = condition {
                validate_field(path, Some(operand))?;
            }
            validate_row_key(table, key)
        }
        Check::RangeUnchanged { table, index, range, .. } => validate_range(table, index.as_deref(), range),
    }
}

fn validate_mutation(Mutation { table, key, kind }: &Mutation) -> Result<(), InvalidInput> {
    if kind.has_key() {
        validate_row_key(table, key)?;
    }
    match kind {
        MutationKind::Allocate(allocation) => validate_allocation(table, key, allocation),
        MutationKind::Create { value, ttl_ms } | MutationKind::Put { value, ttl_ms } => {
            validate_duration("ttl_ms", *ttl_ms, MAX_TTL_MS)?;
            value.validate()
        }
        MutationKind::DeleteRange(deletion) => validate_range_deletion(table, key, deletion),
        MutationKind::CreateUntil { value, expires_at } => {
            validate_count("expires_at", expires_at.0, 0, i64::MAX as u64)?;
            value.validate()
        }
        MutationKind::Delete => Ok(()),
        MutationKind::Replace { value } => value.validate(),
        MutationKind::Update(updates) => {
            validate_count("the number of fields in an update", updates.len(), 0, MAX_MUTATIONS)?;
            updates.iter().try_for_each(|update| validate_field(&update.path, update.value.as_deref()))
        }
        MutationKind::Increment { floor: Some(floor), ceiling: Some(ceiling), .. } if floor > ceiling => {
            Err(InvalidInput(format!("floor {floor} is above ceiling {ceiling}")))
        }
        MutationKind::Increment { path, .. } => validate_path(path),
        MutationKind::SetExpiry { ttl_ms } => validate_duration("ttl_ms", *ttl_ms, MAX_TTL_MS),
    }
}

fn validate_allocation(table: &str, key: &Key, allocation: &Allocation) -> Result<(), InvalidInput> {
    let Allocation { pool, ranges, count, value, ttl_ms, .. } = allocation;
    validate_table_name(table)?;
    if !key.as_bytes().is_empty() {
        return Err(InvalidInput(format!("an allocation chooses its keys, but has the key {key}")));
    }
    if **pool == *table {
        return Err(InvalidInput(format!("table {table:?} cannot be the pool of its own allocation")));
    }
    validate_count("the count of an allocation", *count as usize, 1, MAX_MUTATIONS)?;
    validate_count("the number of ranges in an allocation", ranges.len(), 1, MAX_ALLOCATION_RANGES)?;
    ranges.iter().try_for_each(|range| validate_range(pool, None, range))?;
    validate_duration("ttl_ms", *ttl_ms, MAX_TTL_MS)?;
    value.validate()
}

fn validate_range_deletion(table: &str, key: &Key, deletion: &RangeDeletion) -> Result<(), InvalidInput> {
    if !key.as_bytes().is_empty() {
        return Err(InvalidInput(format!("a range deletion names no row, but has the key {key}")));
    }
    validate_range(table, None, &deletion.range)?;
    let limit = deletion.limit.map_or(1, |limit| limit as usize);
    validate_count("the row limit of a range deletion", limit, 1, MAX_RANGE_DELETED_ROWS)
}

fn validate_unfolded_size<T: Serialize>(unfolded: &[T]) -> Result<(), InvalidInput> {
    let size = unfolded.iter().map(get_encoded_size).sum();
    validate_count("the size of the unfolded inserts in bytes", size, 0, MAX_UNFOLDED_BYTES)
}

fn validate_row_key(table: &str, key: &Key) -> Result<(), InvalidInput> {
    validate_table_name(table)?;
    validate_count("the size of a key in bytes", key.as_bytes().len(), 0, MAX_KEY_BYTES)?;
    validate_count("the number of parts in a key", key.count_parts()?, 1, MAX_KEY_PARTS)
}

fn validate_range(table: &str, index: Option<&str>, range: &KeyRange) -> Result<(), InvalidInput> {
    validate_table_name(table)?;
    index.map_or(Ok(()), validate_index_name)?;
    validate_count(
        "the size of a range bound in bytes",
        range.start.len().max(range.end.len()),
        0,
        MAX_RANGE_BOUND_BYTES,
    )
}

fn validate_field(path: &str, text: Option<&[u8]>) -> Result<(), InvalidInput> {
    validate_path(path)?;
    let Some(text) = text else { return Ok(()) };
    validate_count("the size of a field value in bytes", text.len(), 0, MAX_VALUE_BYTES)?;
    json::validate_text(text).map_err(|error| InvalidInput(format!("field {path:?}: {error}")))
}

fn validate_path(path: &str) -> Result<(), InvalidInput> {
    validate_count("the size of a field path in bytes", path.len(), 1, MAX_NAME_BYTES)?;
    if path.split('.').any(str::is_empty) {
        return Err(InvalidInput(format!("field path {path:?} has an empty member name")));
    }
    Ok(())
}

fn validate_table_name(name: &str) -> Result<(), InvalidInput> {
    validate_name("the size of a table name in bytes", name)
}

fn validate_index_name(name: &str) -> Result<(), InvalidInput> {
    validate_name("the size of an index name in bytes", name)
}

fn validate_name(size_description: &str, name: &str) -> Result<(), InvalidInput> {
    validate_count(size_description, name.len(), 1, MAX_NAME_BYTES)?;
    if name.chars().any(char::is_control) {
        return Err(InvalidInput(format!("name {name:?} contains a control character")));
    }
    Ok(())
}

fn validate_idempotency_key(key: &str) -> Result<(), InvalidInput> {
    validate_count("the size of an idempotency key in bytes", key.len(), 1, MAX_IDEMPOTENCY_KEY_BYTES)
}

fn validate_duration(parameter: &str, duration_ms: Option<u64>, maximum_ms: u64) -> Result<(), InvalidInput> {
    duration_ms.map_or(Ok(()), |duration_ms| validate_count(parameter, duration_ms, 1, maximum_ms))
}

fn validate_count<T: Ord + std::fmt::Display>(
    description: &str,
    count: T,
    minimum: T,
    maximum: T,
) -> Result<(), InvalidInput> {
    if count > maximum {
        Err(InvalidInput(format!("{description} is {count}; the limit is {maximum}")))
    } else if count < minimum {
        Err(InvalidInput(format!("{description} is {count}; the minimum is {minimum}")))
    } else {
        Ok(())
    }
}
