//! Checks and mutations of a transaction.
//!
//! The first update or increment of a row also applies the row's later ones, up to the next mutation
//! that replaces its value, so the value is scanned and copied once. A failure among them is reported
//! when evaluation reaches its mutation.

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::limits::{MAX_EVALUATED_BYTES, MAX_INTENT_BYTES, MAX_READ_ROW_BYTES};
use slotdb_format::log::{Effect, LoggedValue, StateKey, StoredValue};
use slotdb_format::lost_value::{is_lost_value, require_intact_value};
use slotdb_format::model::json::EditFailure;
use slotdb_format::model::{
    Check, Condition, FailureReason, InvalidInput, Key, Mutation, MutationKind, MutationResult, Name, Outcome,
    RangeDeletion, Transaction, Value,
};
use slotdb_format::time::Timestamp;

use super::allocation::allocate_keys;
use super::field_cache::FieldId;
use super::range::{check_range, request_range};
use super::range_deletion::{find_deleted_rows, request_deleted_keys};
use super::rows::{
    RowWrite, RowWrites, check_effect_bytes, check_written_bytes, create_effects, create_removed_value, is_indexed,
};
use super::view::{Stop, View};
use crate::catalog::Table;
use crate::load::{ValueNeed, omit_referenced_value};

static EMPTY_OBJECT: Value = Value::Json(Bytes::from_static(b"{}"));

/// The state of one transaction's evaluation. A transaction without JSON work allocates none of it.
#[derive(Default)]
struct Evaluation<'a> {
    mutations: &'a [Mutation],
    /// The table of the previous check or mutation.
    last_table: Option<&'a Table>,
    /// The rows whose stored value has been counted as evaluated.
    counted_rows: HashSet<StateKey>,
    /// The total size of the fields that checks have decoded.
    compared_bytes: usize,
    /// The cost of the range checks.
    range_check_bytes: usize,
    /// The total size of the stored values that were needed.
    read_bytes: usize,
    /// The rows that range deletions have removed.
    deleted_row_count: usize,
    /// One for each mutation, once evaluation has reached one that keeps its row's value.
    links: Vec<MutationLink>,
    /// The earliest known failure of an update or increment, with the index of its mutation.
    edit_failure: Option<(usize, EditFailure)>,
    /// Each with the index of its mutation.
    results: Vec<(usize, MutationResult)>,
}

/// What a transaction that commits adds to its entry.
#[derive(Default)]
pub(super) struct Commit {
    pub effects: Vec<Effect<LoggedValue>>,
    pub results: Vec<MutationResult>,
}

#[derive(Clone, Copy, Default)]
struct MutationLink {
    /// The next mutation of the same row, unless that one replaces or deletes the value.
    next_index: Option<usize>,
    /// An earlier mutation has applied this one's change to the value.
    is_applied: bool,
    is_last_of_row: bool,
    /// The value is replaced or deleted before any field of it is read.
    is_value_unused: bool,
}

pub(super) fn evaluate_transaction(view: &mut View<'_, '_>, transaction: &Transaction) -> Result<Commit, Stop> {
    let mut evaluation = Evaluation { mutations: &transaction.mutations, ..Evaluation::default() };
    for (check_index, check) in transaction.checks.iter().enumerate() {
        match check {
            Check::Row { table, key, condition } => {
                let table = evaluation.get_table(view, table)?;
                evaluation.check_row(view, check_index, table, key, condition)?;
            }
            Check::RangeUnchanged { table, index, range, position } => {
                let table = evaluation.get_table(view, table)?;
                check_range(view, table, index.as_deref(), range, *position, &mut evaluation.range_check_bytes)?;
            }
        }
    }
    let writes = evaluation.apply_mutations(view)?;
    let mut row_bytes = 0;
    for write in &writes {
        view.check_evaluation_limit()?;
        view.evaluated_bytes += write.get_indexing_bytes();
        row_bytes += write.key.key.len() + write.new.as_ref().map_or(0, StoredValue::get_value_bytes);
    }
    check_written_bytes("rows", row_bytes, MAX_INTENT_BYTES)?;
    let effects = create_effects(view, writes)?;
    check_effect_bytes(effects.iter().map(Effect::get_payload_bytes).sum())?;
    evaluation.results.sort_unstable_by_key(|(mutation_index, _)| *mutation_index);
    Ok(Commit { effects, results: evaluation.results.into_iter().map(|(_, result)| result).collect() })
}

/// Adds every missing row and range that `transaction` names to the pending load.
pub(super) fn request_transaction_rows(view: &mut View<'_, '_>, transaction: &Transaction) {
    let mut evaluation = Evaluation { mutations: &transaction.mutations, ..Evaluation::default() };
    for check in &transaction.checks {
        let (Check::Row { table, .. } | Check::RangeUnchanged { table, .. }) = check;
        let Ok(table) = evaluation.get_table(view, table) else { continue };
        match check {
            Check::Row { key, condition, .. } => {
                _ = view.get_row(&table.create_row_key(key), get_check_need(condition, view.time));
            }
            Check::RangeUnchanged { index, range, position, .. } => {
                request_range(view, table, index.as_deref(), range, *position);
            }
        }
    }
    let mut requested_keys: HashSet<StateKey> = HashSet::default();
    for (mutation_index, mutation) in transaction.mutations.iter().enumerate() {
        let Ok(table) = evaluation.get_table(view, &mutation.table) else { continue };
        if let MutationKind::DeleteRange(deletion) = &mutation.kind {
            request_deleted_keys(view, table, deletion);
        } else if mutation.kind.has_key() && requested_keys.insert(table.create_row_key(&mutation.key)) {
            let need = evaluation.get_mutation_need(table, mutation_index, view.time);
            _ = view.get_written_row(&table.create_row_key(&mutation.key), need);
        }
    }
}

impl<'a> Evaluation<'a> {
    fn get_table<'v: 'a>(&mut self, view: &View<'v, '_>, name: &Name) -> Result<&'a Table, InvalidInput> {
        match self.last_table {
            Some(table) if table.name == *name => Ok(table),
            _ => Ok(self.last_table.insert(view.catalog.get_table(name)?)),
        }
    }

    fn check_row(
        &mut self,
        view: &mut View<'_, '_>,
        check_index: usize,
        table: &Table,
        key: &Key,
        condition: &Condition,
    ) -> Result<(), Stop> {
        let row_key = table.create_row_key(key);
        let record = view.get_row(&row_key, get_check_need(condition, view.time))?;
        let value = get_live_value(view, record.as_ref());
        let failure = match (condition, value) {
            (Condition::Absent, _) => value.map(|_| FailureReason::RowExists),
            (Condition::Version(expected), _) => {
                let version = value.and(record.as_ref()).map(|record| record.version);
                (version != Some(*expected)).then_some(FailureReason::VersionMismatch)
            }
            (Condition::Exists | Condition::Field { .. }, None) => Some(FailureReason::RowAbsent),
            (Condition::Exists, Some(_)) => None,
            (Condition::Field { path, comparison, operand }, Some(value)) => {
                require_intact_value(&table.name, &row_key.key, value)?;
                if self.counted_rows.insert(row_key.clone()) {
                    view.count_evaluation(value)?;
                    self.read_bytes += value.as_bytes().len();
                }
                if self.compared_bytes > MAX_EVALUATED_BYTES {
                    let message =
                        format!("the transaction compares more than the limit of {MAX_EVALUATED_BYTES} bytes of JSON");
                    return Err(InvalidInput(message).into());
                }
                let version = record.as_ref().expect("a live value has a record").version;
                let (field_id, fields) = (FieldId { row_key: &row_key, version, path }, &mut view.fields.borrow_mut());
                let result = view.json.compare_field(check_index, value, field_id, (*comparison, operand), fields)?;
                self.compared_bytes += result.field_bytes;
                (!result.is_match).then(|| FailureReason::FieldMismatch { path: path.clone() })
            }
        };
        failure.map_or(Ok(()), |reason| Err(view.create_rejection(table, key.as_bytes(), reason, record)))
    }

    /// The net change of each row.
    fn apply_mutations<'v: 'a>(&mut self, view: &mut View<'v, '_>) -> Result<Vec<RowWrite<'a>>, Stop> {
        let (mut rows, mut final_bytes) = (RowWrites::default(), 0);
        rows.writes.reserve_exact(self.mutations.len());
        for (mutation_index, mutation) in self.mutations.iter().enumerate() {
            let table = self.get_table(view, &mutation.table)?;
            if let MutationKind::Allocate(allocation) = &mutation.kind {
                let keys = allocate_keys(view, table, allocation, &mut rows)?;
                self.results.push((mutation_index, MutationResult::Keys(keys)));
                continue;
            }
            if let MutationKind::DeleteRange(deletion) = &mutation.kind {
                let row_count = self.delete_range(view, table, deletion, &mut rows)?;
                self.results.push((mutation_index, MutationResult::Counter(row_count as i64)));
                continue;
            }
            let key = table.create_row_key(&mutation.key);
            let write_index = rows.find_index(&key);
            let current = match write_index {
                Some(index) => {
                    let resolve_value = |new: StoredValue<LoggedValue>| match is_replacement(&mutation.kind) {
                        true => Ok(omit_referenced_value(new)),
                        false => new.try_map_value(|value| view.load_written_value(value)),
                    };
                    let value = rows.writes[index].new.clone().map(resolve_value).transpose()?;
                    value.map(|value| Record { version: view.position, value })
                }
                None => {
                    let need = self.get_mutation_need(table, mutation_index, view.time);
                    self.read_mutated_row(view, &key, need)?
                }
            };
            if leaves_no_row(&mutation.kind, view.time) && get_live_value(view, current.as_ref()).is_none() {
                continue;
            }
            let mut result = self.apply_mutation(view, table, mutation_index, current.as_ref());
            // A rejection shows the committed row, also if an earlier mutation has deleted it.
            if let (Err(Stop::Decided(Outcome::Rejected(check))), Some(index)) = (&mut result, write_index)
                && check.row.is_none()
            {
                let committed = rows.writes[index].old.clone().map(|value| Record { version: view.position, value });
                check.row = committed.and_then(|record| record.into_row(key.key.clone(), view.time));
            }
            let new = result?;
            if self.edit_failure.is_none() && self.links.get(mutation_index).is_some_and(|link| link.is_last_of_row) {
                final_bytes += new.as_ref().map_or(0, StoredValue::get_value_bytes);
                check_written_bytes("rows", final_bytes, MAX_INTENT_BYTES)?;
            }
            rows.set_write(write_index, RowWrite { table, key, old: current.map(|record| record.value), new });
        }
        Ok(rows.writes)
    }

    /// Returns the number of rows that it removes.
    fn delete_range(
        &mut self,
        view: &mut View<'_, '_>,
        table: &'a Table,
        deletion: &RangeDeletion,
        rows: &mut RowWrites<'a>,
    ) -> Result<usize, Stop> {
        let found_rows = find_deleted_rows(view, table, deletion, rows, self.deleted_row_count)?;
        let (row_count, has_index, mut load_result) = (found_rows.len(), is_indexed(table), Ok(()));
        for (key, mut old) in found_rows {
            let write_index = rows.find_index(&key);
            if has_index && write_index.is_none() {
                // Evaluation continues past a missing value, so that one load reads all of them.
                match self.read_mutated_row(view, &key, ValueNeed::ALWAYS) {
                    Ok(record) => old = record.expect("a found row is stored").value,
                    Err(Stop::Deferred) => load_result = Err(Stop::Deferred),
                    Err(stop) => return Err(stop),
                }
            }
            rows.set_write(write_index, RowWrite { table, key, old: Some(old), new: create_removed_value(table) });
        }
        self.deleted_row_count += row_count;
        load_result.map(|()| row_count)
    }

    /// The stored row, for its first mutation.
    fn read_mutated_row(
        &mut self,
        view: &mut View<'_, '_>,
        key: &StateKey,
        need: ValueNeed,
    ) -> Result<Option<Record>, Stop> {
        let Some(record) = view.get_written_row(key, need)? else { return Ok(None) };
        if !self.counted_rows.contains(key) {
            self.read_bytes += need.get_needed_bytes(&record.get_header()).unwrap_or(0);
        }
        if self.read_bytes > MAX_READ_ROW_BYTES {
            let message =
                format!("the transaction reads more than the limit of {MAX_READ_ROW_BYTES} bytes of stored rows");
            return Err(InvalidInput(message).into());
        }
        Ok(Some(record))
    }

    /// What the mutation at `mutation_index` needs of the stored row, if it is the row's first.
    fn get_mutation_need(&mut self, table: &Table, mutation_index: usize, time: Timestamp) -> ValueNeed {
        match (&self.mutations[mutation_index].kind, is_indexed(table)) {
            (kind, false) if is_replacement(kind) => ValueNeed::NEVER,
            (MutationKind::Delete, true) => ValueNeed::if_live(time),
            (_, true) => ValueNeed::ALWAYS,
            (_, false) if self.get_link(mutation_index).is_value_unused => ValueNeed::NEVER,
            (_, false) => ValueNeed::if_live(time),
        }
    }

    fn get_link(&mut self, mutation_index: usize) -> MutationLink {
        if self.links.is_empty() {
            self.links = link_mutations(self.mutations);
        }
        self.links[mutation_index]
    }

    /// The row's stored value after the mutation at `mutation_index`.
    fn apply_mutation(
        &mut self,
        view: &mut View<'_, '_>,
        table: &Table,
        mutation_index: usize,
        current: Option<&Record>,
    ) -> Result<Option<StoredValue<LoggedValue>>, Stop> {
        let Mutation { key, kind, .. } = &self.mutations[mutation_index];
        let reject =
            |view: &View<'_, '_>, reason| Err(view.create_rejection(table, key.as_bytes(), reason, current.cloned()));
        let live_value = get_live_value(view, current);
        if let Some(value) = live_value.filter(|value| is_lost_value(value) && !is_replacement(kind))
            && !self.get_link(mutation_index).is_value_unused
        {
            require_intact_value(&table.name, key.as_bytes(), value)?;
        }
        let (value, expires_at) = match (kind, live_value) {
            (MutationKind::Create { .. } | MutationKind::CreateUntil { .. }, Some(_)) => {
                return reject(view, FailureReason::RowExists);
            }
            (MutationKind::CreateUntil { value, expires_at }, None) => {
                (view.get_written_value(mutation_index, value), Some(*expires_at))
            }
            (MutationKind::Create { value, ttl_ms } | MutationKind::Put { value, ttl_ms }, _) => {
                (view.get_written_value(mutation_index, value), view.compute_expiry(*ttl_ms))
            }
            (MutationKind::Allocate(_) | MutationKind::DeleteRange(_), _) => unreachable!("the mutation names no row"),
            (MutationKind::Delete, _) => return Ok(create_removed_value(table)),
            (MutationKind::Update(_) | MutationKind::SetExpiry { .. } | MutationKind::Replace { .. }, None) => {
                return reject(view, FailureReason::RowAbsent);
            }
            (MutationKind::Replace { value }, Some(_)) => {
                (view.get_written_value(mutation_index, value), current.and_then(|record| record.value.get_expiry()))
            }
            (MutationKind::SetExpiry { ttl_ms }, Some(value)) => {
                let planted = view.copy_planted_reference(|| table.create_row_key(key));
                (planted.unwrap_or_else(|| value.clone().into()), view.compute_expiry(*ttl_ms))
            }
            (MutationKind::Update(_) | MutationKind::Increment { .. }, _) => {
                let value = self.apply_edits(view, table, mutation_index, live_value.unwrap_or(&EMPTY_OBJECT))?;
                match self.edit_failure.take_if(|(failed_index, _)| *failed_index == mutation_index) {
                    Some((_, EditFailure::Rejected(reason))) => return reject(view, reason),
                    Some((_, EditFailure::Invalid(problem))) => {
                        return Err(InvalidInput(format!("row {key} of table {:?}: {problem}", table.name)).into());
                    }
                    None => (value.into(), live_value.and(current).and_then(|record| record.value.get_expiry())),
                }
            }
        };
        Ok(Some(StoredValue::Live { value, expires_at }))
    }

    /// `value` after the mutation at `first_index` and those linked to it. A failure is recorded in `edit_failure`.
    fn apply_edits(
        &mut self,
        view: &mut View<'_, '_>,
        table: &Table,
        first_index: usize,
        value: &Value,
    ) -> Result<Value, Stop> {
        if self.get_link(first_index).is_applied {
            return Ok(value.clone());
        }
        let indexes: Vec<usize> =
            std::iter::successors(Some(first_index), |index| self.links[*index].next_index).collect();
        indexes.iter().for_each(|index| self.links[*index].is_applied = true);
        let edits = indexes.iter().map(|index| (*index, &self.mutations[*index].kind));
        if edits.clone().all(|(_, kind)| !has_field_edit(kind)) {
            return Ok(value.clone());
        }
        if !self.counted_rows.remove(&table.create_row_key(&self.mutations[first_index].key)) {
            view.count_evaluation(value)?;
        }
        let (value, sums) =
            view.json.edit_value(first_index, value, edits, is_indexed(table))?.unwrap_or_else(|failure| {
                self.edit_failure =
                    self.edit_failure.take().into_iter().chain([failure]).min_by_key(|(index, _)| *index);
                (value.clone(), Vec::new())
            });
        self.results.extend(sums.into_iter().map(|(index, sum)| (index, MutationResult::Counter(sum))));
        Ok(value)
    }
}

fn link_mutations(mutations: &[Mutation]) -> Vec<MutationLink> {
    let mut links = vec![MutationLink { is_last_of_row: true, ..MutationLink::default() }; mutations.len()];
    let mut last_indexes: HashMap<(&Name, &Key), usize> = HashMap::default();
    for (index, Mutation { table, key, kind }) in mutations.iter().enumerate() {
        if let MutationKind::DeleteRange(deletion) = kind {
            // Its limit may or may not reach a row, so no link crosses it.
            last_indexes.retain(|(other_table, key), _| *other_table != table || !deletion.range.contains(key));
        } else if let Some(previous_index) = last_indexes.insert((table, key), index) {
            links[previous_index] =
                MutationLink { next_index: (!is_replacement(kind)).then_some(index), ..MutationLink::default() };
        }
    }
    for (index, mutation) in mutations.iter().enumerate().rev() {
        let MutationLink { next_index, is_last_of_row, .. } = links[index];
        let is_unused_later = next_index.map_or(!is_last_of_row, |next_index| links[next_index].is_value_unused);
        links[index].is_value_unused = is_unused_later && !has_field_edit(&mutation.kind);
    }
    links
}

fn get_check_need(condition: &Condition, time: Timestamp) -> ValueNeed {
    if matches!(condition, Condition::Field { .. }) { ValueNeed::if_live(time) } else { ValueNeed::NEVER }
}

/// Whether the result of `kind` is independent of the row's previous value.
fn is_replacement(kind: &MutationKind) -> bool {
    matches!(
        kind,
        MutationKind::Create { .. }
            | MutationKind::CreateUntil { .. }
            | MutationKind::Put { .. }
            | MutationKind::Replace { .. }
            | MutationKind::Delete
    )
}

fn leaves_no_row(kind: &MutationKind, time: Timestamp) -> bool {
    *kind == MutationKind::Delete || matches!(kind, MutationKind::CreateUntil { expires_at, .. } if *expires_at <= time)
}

fn has_field_edit(kind: &MutationKind) -> bool {
    matches!(kind, MutationKind::Increment { .. })
        || matches!(kind, MutationKind::Update(updates) if !updates.is_empty())
}

fn get_live_value<'a>(view: &View<'_, '_>, record: Option<&'a Record>) -> Option<&'a Value> {
    record?.value.get_live_value(view.time)
}
