//! Decides each logged intent again on the naive model, from the operation that its client started.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::Position;
use slotdb_format::log::{Origin, StoredOutcome, StoredReason};
use slotdb_format::model::{
    Allocation, Check, Comparison, Condition, Conflict, FailedCheck, FailureReason, Insert, InvalidInput, Key, KeyPart,
    Mutation, MutationKind, MutationResult, Name, Operation, Outcome, RangeDeletion, Row, SUBSCRIPTION_TABLE,
    Transaction, Verdict,
};
use slotdb_format::time::Timestamp;

use super::tables::{Index, Table, Tables, encode_document, parse_document};

/// Row writes in order of first mutation. `Err` is the outcome of an intent that does not commit.
type Writes = Vec<(Name, Key, Option<Row>)>;
type Evaluation<T = ()> = Result<T, Outcome>;

#[derive(Debug, Default)]
pub struct Evaluator {
    pub tables: Tables,
    pub schemas: super::schemas::Schemas,
    pub cluster_version: ClusterVersion,
    /// The first use of each idempotency key: its transaction, unless the key was resolved, and its verdict.
    first_uses: BTreeMap<String, (Option<Transaction>, Verdict)>,
    /// The shortest retention of idempotency keys that was ever set.
    key_retention_ms: Option<u64>,
    pub next_mirror_revision: u64,
    pub mirror_id: Option<slotdb_format::ids::DatabaseId>,
    /// The results of the transaction that is being applied.
    results: Vec<MutationResult>,
}

impl Evaluator {
    /// Applies `operation` at the last position and returns its verdict. `logged` and `has_effects` only settle what
    /// the product may choose: rejecting a range check conservatively, when to drop an expired key,
    /// and which table a node stored an insert for.
    pub fn apply_operation(&mut self, operation: &Operation, logged: &Origin, has_effects: bool) -> Verdict {
        let result = match operation {
            Operation::Transaction(transaction) => match &transaction.idempotency_key {
                Some(key) => return self.apply_with_key(key, Some(transaction), logged),
                None => self.apply_transaction(transaction, logged),
            },
            Operation::Attempt(transaction) => return self.apply_attempt(transaction, logged),
            Operation::ResolveKey(key) => return self.apply_with_key(key, None, logged),
            Operation::Insert(insert) => self.apply_insert(insert, logged, has_effects),
            Operation::CreateTable { name, options } => {
                let table =
                    Table { is_direct: options.direct, created_at: self.tables.get_position(), ..Table::default() };
                let is_direct = self.tables.tables.entry(name.clone()).or_insert(table).is_direct;
                if is_direct == options.direct { Ok(()) } else { Err(create_invalid_outcome()) }
            }
            Operation::DropTable { name } => self.drop_table(name),
            Operation::DropIndex { table, name } => self.drop_index(table, name),
            Operation::KeyedInsert(_) => unreachable!("only the HTTP server sends it"),
            Operation::RecoverValues(_) => unreachable!("only the Tokio driver sends it"),
            Operation::CreatePinnedIndex { .. } => unreachable!("the workload pins no index"),
            Operation::CreateIndex { table, name, paths, is_unique } => {
                let index = Index { path: paths[0].clone(), is_unique: *is_unique, included_paths: Vec::new() };
                self.get_table(table).map(|table| drop(table.indexes.insert(name.clone(), index)))
            }
            Operation::CreateCoveringIndex { .. } | Operation::SetSchema { .. }
                if self.cluster_version < ClusterVersion::V5 =>
            {
                Err(create_invalid_outcome())
            }
            Operation::CreateCoveringIndex { table, name, paths, included_paths, .. } => {
                let index = Index { path: paths[0].clone(), is_unique: false, included_paths: included_paths.clone() };
                self.get_table(table).map(|table| drop(table.indexes.insert(name.clone(), index)))
            }
            Operation::SetSchema { table, fields } => {
                self.get_table(table).map(drop).map(|()| self.schemas.requested = Some((table.clone(), fields.clone())))
            }
            Operation::SetRetention { idempotency_key_ms, .. } => {
                self.key_retention_ms = self.key_retention_ms.into_iter().chain(*idempotency_key_ms).min();
                Ok(())
            }
            Operation::Purge { position } | Operation::ForcePurge { position } => {
                let own_position = self.tables.get_position();
                let position = Some(position.unwrap_or(own_position)).filter(|position| *position <= own_position);
                let purged_position =
                    self.tables.purges.iter().map(|(_, position)| *position).max().unwrap_or_default();
                let is_forced = matches!(operation, Operation::ForcePurge { .. });
                let may_start = |position| {
                    self.cluster_version >= ClusterVersion::V5 && (is_forced || self.is_acknowledged(position))
                };
                position
                    .filter(|position| *position <= purged_position || may_start(*position))
                    .map(|position| self.tables.purges.push((own_position, position)))
                    .ok_or_else(create_invalid_outcome)
            }
            Operation::SetMirror { mirror_id, is_new, setting } => {
                let is_valid = self.mirror_id.map_or(*is_new, |current_id| current_id == *mirror_id)
                    && setting.as_ref().is_none_or(|setting| setting.revision == self.next_mirror_revision);
                let next = setting.as_ref().map_or((None, 0), |setting| (Some(*mirror_id), setting.revision + 1));
                is_valid.then(|| (self.mirror_id, self.next_mirror_revision) = next).ok_or_else(create_invalid_outcome)
            }
            Operation::RetireWriters { .. } => Ok(()),
            Operation::Abort => Err(Outcome::Aborted),
        };
        self.create_verdict(result)
    }

    /// Whether every subscription has reached `position`. The workloads give a subscription no expiry.
    fn is_acknowledged(&self, position: Position) -> bool {
        let versions = self.tables.tables.get(SUBSCRIPTION_TABLE).into_iter().flat_map(|table| table.versions.values());
        let mut rows = versions.filter_map(|versions| versions.values().next_back()?.as_ref());
        rows.all(|row| parse_document(&row.value)["position"] >= position.0 as f64)
    }

    fn drop_table(&mut self, name: &Name) -> Evaluation {
        let table = self.tables.tables.remove(name).ok_or_else(create_invalid_outcome)?;
        let table = Table { dropped_at: Some(self.tables.get_position()), ..table };
        self.tables.dropped_tables.entry(name.clone()).or_default().push(table);
        Ok(())
    }

    fn drop_index(&mut self, table: &Name, name: &Name) -> Evaluation {
        let position = self.tables.get_position();
        let table = self.get_table(table)?;
        let index = table.indexes.remove(name).ok_or_else(create_invalid_outcome)?;
        table.dropped_indexes.push((position, name.clone(), index));
        Ok(())
    }

    fn apply_with_key(&mut self, key: &str, transaction: Option<&Transaction>, logged: &Origin) -> Verdict {
        if let Some((first_transaction, verdict)) = self.first_uses.get(key) {
            let age_ms = self.get_time().0 - self.tables.get_time(verdict.position).0;
            let is_logged_as_new =
                logged.first_position.is_none() && !matches!(logged.outcome, StoredOutcome::Invalid(_));
            if !(is_logged_as_new && self.key_retention_ms.is_some_and(|retention_ms| age_ms >= retention_ms)) {
                let is_changed = first_transaction.as_ref().zip(transaction).is_some_and(|(first, new)| first != new);
                return if is_changed { self.create_verdict(Err(create_invalid_outcome())) } else { verdict.clone() };
            }
        }
        let result =
            transaction.map_or(Err(Outcome::Aborted), |transaction| self.apply_transaction(transaction, logged));
        let verdict = self.create_verdict(result);
        self.record_first_use(key, transaction, &verdict);
        verdict
    }

    fn apply_attempt(&mut self, transaction: &Transaction, logged: &Origin) -> Verdict {
        let key = transaction.idempotency_key.as_deref().expect("an attempt has a key");
        let result = match self.first_uses.contains_key(key) {
            true => Err(create_rejection(&"".into(), &Key::default(), FailureReason::RangeChanged, None)),
            false => self.apply_transaction(transaction, logged),
        };
        let verdict = self.create_verdict(result);
        if verdict.outcome == Outcome::Committed {
            self.record_first_use(key, Some(transaction), &verdict);
        }
        verdict
    }

    fn record_first_use(&mut self, key: &str, transaction: Option<&Transaction>, verdict: &Verdict) {
        self.first_uses.insert(key.to_owned(), (transaction.cloned(), verdict.clone()));
        self.tables.key_verdicts.entry(key.to_owned()).or_default().insert(verdict.position, Some(verdict.clone()));
    }

    /// Drops an idempotency key at the last position, as the log has. Returns whether its retention had passed.
    pub fn remove_key(&mut self, key: &str) -> bool {
        let position = self.tables.get_position();
        self.tables.key_verdicts.entry(key.to_owned()).or_default().insert(position, None);
        self.first_uses.remove(key).is_none_or(|(_, verdict)| {
            let age_ms = self.get_time().0 - self.tables.get_time(verdict.position).0;
            self.key_retention_ms.is_some_and(|retention_ms| age_ms >= retention_ms)
        })
    }

    fn apply_insert(&mut self, insert: &Insert, logged: &Origin, has_effects: bool) -> Evaluation {
        let (Insert { table, key, value, .. }, position) = (insert, self.tables.get_position());
        let insert = Insert::new(table.clone(), key.clone(), value.clone());
        let conflict = Conflict { position, intent_id: logged.intent_id, insert };
        // A node may have stored the insert for a direct table that has been dropped and created again since.
        let mut dropped_tables = self.tables.dropped_tables.get(table).into_iter().flatten();
        if matches!(logged.outcome, StoredOutcome::Invalid(_))
            && has_effects
            && self.tables.tables.contains_key(table)
            && dropped_tables.any(|table| table.is_direct)
        {
            self.tables.conflicts.push(conflict);
            return Err(create_invalid_outcome());
        }
        let is_direct = self.get_table(table)?.is_direct;
        let row = self.tables.get_row(table, key, position);
        if row.as_ref().is_some_and(|row| row.value == *value) {
            return Ok(());
        }
        if is_direct && self.tables.get_stored_row(table, key, position).is_some() {
            self.tables.conflicts.push(conflict);
        } else if row.is_none() {
            let row = Row { key: key.clone(), value: value.clone(), version: position, expires_at: None };
            return self.commit_writes(vec![(table.clone(), key.clone(), Some(row))]);
        }
        Err(create_rejection(table, key, FailureReason::RowExists, row))
    }

    fn apply_transaction(&mut self, transaction: &Transaction, logged: &Origin) -> Evaluation {
        let position = self.tables.get_position();
        for check in &transaction.checks {
            self.evaluate_check(check, logged)?;
        }
        let mut writes = Writes::new();
        for mutation @ Mutation { table, key, kind } in &transaction.mutations {
            self.get_table(table)?;
            if let MutationKind::Allocate(allocation) = kind {
                self.allocate_keys(table, allocation, &mut writes)?;
                continue;
            }
            if let MutationKind::DeleteRange(deletion) = kind {
                self.delete_range(table, deletion, &mut writes);
                continue;
            }
            let index = writes.iter().position(|write| write.0 == *table && write.1 == *key);
            let old = index.map_or_else(|| self.tables.get_row(table, key, position), |index| writes[index].2.clone());
            let new = self.evaluate_mutation(mutation, old.as_ref())?;
            if let (MutationKind::Increment { path, .. }, Some(row)) = (kind, &new) {
                self.results.push(MutationResult::Counter(parse_document(&row.value)[path] as i64));
            }
            match index {
                Some(index) => writes[index].2 = new,
                None if old.is_some() || new.is_some() => writes.push((table.clone(), key.clone(), new)),
                None => {}
            }
        }
        // A row that the transaction creates and deletes again is no change.
        writes.retain(|(table, key, row)| row.is_some() || self.tables.get_row(table, key, position).is_some());
        self.commit_writes(writes)
    }

    fn delete_range(&mut self, table: &Name, RangeDeletion { range, limit }: &RangeDeletion, writes: &mut Writes) {
        let position = self.tables.get_position();
        let stored_keys = self.tables.tables[table].versions.keys();
        let mut is_live: BTreeMap<Key, bool> =
            stored_keys.map(|key| (key.clone(), self.tables.get_row(table, key, position).is_some())).collect();
        is_live
            .extend(writes.iter().filter(|write| write.0 == *table).map(|(_, key, row)| (key.clone(), row.is_some())));
        is_live.retain(|key, is_live| *is_live && range.contains(key));
        let keys: Vec<Key> = is_live.into_keys().take(limit.map_or(usize::MAX, |limit| limit as usize)).collect();
        self.results.push(MutationResult::Counter(keys.len() as i64));
        writes.retain(|write| write.0 != *table || !keys.contains(&write.1));
        writes.extend(keys.into_iter().map(|key| (table.clone(), key, None)));
    }

    /// Tries every key of every range. The keys of the workload's pools all have the same number of parts.
    fn allocate_keys(&mut self, table: &Name, allocation: &Allocation, writes: &mut Writes) -> Evaluation {
        let Allocation { pool, ranges, count, is_adjacent, value, ttl_ms } = allocation;
        let mut pool_keys: BTreeSet<Key> = self.get_table(pool)?.versions.keys().cloned().collect();
        pool_keys.extend(writes.iter().filter(|write| write.0 == *pool).map(|write| write.1.clone()));
        let (position, count) = (self.tables.get_position(), *count as usize);
        let has_row = |table: &Name, key: &Key| match writes.iter().find(|write| write.0 == *table && write.1 == *key) {
            Some((.., row)) => row.is_some(),
            None => self.tables.get_row(table, key, position).is_some(),
        };
        let mut keys: Vec<Key> = Vec::new();
        'ranges: for range in ranges {
            keys.retain(|_| !is_adjacent);
            for key in pool_keys.iter().filter(|key| range.contains(key) && has_row(pool, key) && !has_row(table, key))
            {
                if *is_adjacent && keys.last().is_some_and(|last| !is_next_key(last, key)) {
                    keys.clear();
                }
                keys.extend(Some(key.clone()).filter(|key| !keys.contains(key)));
                if keys.len() == count {
                    break 'ranges;
                }
            }
        }
        if keys.len() < count {
            return Err(create_rejection(pool, &Key::default(), FailureReason::RowAbsent, None));
        }
        let expires_at = ttl_ms.map(|ttl_ms| Timestamp(self.get_time().0 + ttl_ms));
        for key in &keys {
            let row = Row { key: key.clone(), value: value.clone(), version: position, expires_at };
            writes.retain(|write| write.0 != *table || write.1 != *key);
            writes.push((table.clone(), key.clone(), Some(row)));
        }
        self.results.push(MutationResult::Keys(keys));
        Ok(())
    }

    fn evaluate_check(&mut self, check: &Check, logged: &Origin) -> Evaluation {
        let now = self.tables.get_position();
        match check {
            Check::Row { table, key, condition } => {
                self.get_table(table)?;
                let row = self.tables.get_row(table, key, now);
                find_failure(condition, row.as_ref())
                    .map_or(Ok(()), |reason| Err(create_rejection(table, key, reason, row)))
            }
            Check::RangeUnchanged { table, index, range, position } => {
                self.get_table(table)?;
                let is_replaced = self.tables.is_dropped_between(table, *position, now);
                let [old, new] =
                    [*position, now].map(|position| self.tables.scan_rows(table, index.as_ref(), range, position, &[]));
                match &logged.outcome {
                    StoredOutcome::Rejected(failed) if failed.reason == StoredReason::RangeChanged => {
                        Err(create_rejection(&failed.table, &failed.key, FailureReason::RangeChanged, None))
                    }
                    _ if old.unwrap_or_default() == new.unwrap_or_default() && !is_replaced => Ok(()),
                    _ => Err(create_rejection(table, &Key::default(), FailureReason::RangeChanged, None)),
                }
            }
        }
    }

    fn evaluate_mutation(
        &self,
        Mutation { table, key, kind }: &Mutation,
        old: Option<&Row>,
    ) -> Evaluation<Option<Row>> {
        // The committed row of a key that the transaction has deleted is marked like one that it has written.
        let position = self.tables.get_position();
        let get_deleted_row = || self.tables.get_row(table, key, position).map(|row| Row { version: position, ..row });
        let reject = |reason| Err(create_rejection(table, key, reason, old.cloned().or_else(get_deleted_row)));
        let get_expiry = |ttl_ms: &Option<u64>| ttl_ms.map(|ttl_ms| Timestamp(self.get_time().0 + ttl_ms));
        let mut document = old.map(|row| parse_document(&row.value)).unwrap_or_default();
        let old_expiry = old.and_then(|row| row.expires_at);
        let (value, expires_at) = match (kind, old) {
            (MutationKind::Allocate(_) | MutationKind::DeleteRange(_), _) => unreachable!("the mutation names no row"),
            (MutationKind::CreateUntil { .. }, _) => unreachable!("the random histories of the state model it"),
            (MutationKind::Delete, _) => return Ok(None),
            (MutationKind::Create { .. }, Some(_)) => return reject(FailureReason::RowExists),
            (MutationKind::Create { value, ttl_ms } | MutationKind::Put { value, ttl_ms }, _) => {
                (value.clone(), get_expiry(ttl_ms))
            }
            (MutationKind::Update(_) | MutationKind::SetExpiry { .. } | MutationKind::Replace { .. }, None) => {
                return reject(FailureReason::RowAbsent);
            }
            (MutationKind::Replace { value }, Some(_)) => (value.clone(), old_expiry),
            (MutationKind::SetExpiry { ttl_ms }, Some(row)) => (row.value.clone(), get_expiry(ttl_ms)),
            (MutationKind::Update(updates), Some(_)) => {
                for update in updates {
                    match &update.value {
                        Some(text) => document.insert(update.path.clone(), parse_number(text)),
                        None => document.remove(&update.path),
                    };
                }
                (encode_document(&document), old_expiry)
            }
            (MutationKind::Increment { path, delta, floor, ceiling }, _) => {
                let sum = document.get(path).map_or(0, |count| *count as i64) + delta;
                if floor.is_some_and(|floor| sum < floor) {
                    return reject(FailureReason::BelowFloor { path: path.clone() });
                } else if ceiling.is_some_and(|ceiling| sum > ceiling) {
                    return reject(FailureReason::AboveCeiling { path: path.clone() });
                }
                document.insert(path.clone(), sum as f64);
                (encode_document(&document), old_expiry)
            }
        };
        Ok(Some(Row { key: key.clone(), value, version: self.tables.get_position(), expires_at }))
    }

    fn commit_writes(&mut self, writes: Writes) -> Evaluation {
        let misfits = |(table, _, row): &(Name, Key, Option<Row>)| {
            row.as_ref().is_some_and(|row| !self.schemas.admits_row(table, row))
        };
        if writes.iter().any(misfits) {
            return Err(create_invalid_outcome());
        }
        (0..writes.len()).try_for_each(|index| self.check_uniqueness(&writes, index))?;
        let position = self.tables.get_position();
        for (table, key, row) in writes {
            self.get_table(&table)?.versions.entry(key).or_default().insert(position, row);
        }
        Ok(())
    }

    /// Compares one write with the earlier writes and with the rows that the transaction leaves alone.
    fn check_uniqueness(&self, writes: &Writes, write_index: usize) -> Evaluation {
        let (name, _, Some(row)) = &writes[write_index] else { return Ok(()) };
        let table = &self.tables.tables[name];
        for (index, Index { path, .. }) in table.indexes.iter().filter(|(_, index)| index.is_unique) {
            let Some(field) = parse_document(&row.value).remove(path) else { continue };
            let unwritten = (table.versions.keys())
                .filter(|key| !writes.iter().any(|write| write.0 == *name && write.1 == **key))
                .filter_map(|key| self.tables.get_row(name, key, self.tables.get_position()));
            let earlier =
                writes[..write_index].iter().filter(|write| write.0 == *name).filter_map(|write| write.2.clone());
            if let Some(owner) =
                unwritten.chain(earlier).find(|other| parse_document(&other.value).get(path) == Some(&field))
            {
                let reason = FailureReason::UniqueViolation { index: index.clone() };
                return Err(create_rejection(name, &owner.key.clone(), reason, Some(owner)));
            }
        }
        Ok(())
    }

    fn get_table(&mut self, name: &Name) -> Evaluation<&mut Table> {
        self.tables.tables.get_mut(name).ok_or_else(create_invalid_outcome)
    }

    fn get_time(&self) -> Timestamp {
        self.tables.get_time(self.tables.get_position())
    }

    fn create_verdict(&mut self, result: Evaluation) -> Verdict {
        let results = Some(std::mem::take(&mut self.results)).filter(|_| result.is_ok()).unwrap_or_default();
        Verdict { results, ..Verdict::new(self.tables.get_position(), result.err().unwrap_or(Outcome::Committed)) }
    }
}

/// Equality, except for the results and the wording of an invalid outcome.
pub fn is_same_verdict(left: &Verdict, right: &Verdict) -> bool {
    let are_invalid = matches!((&left.outcome, &right.outcome), (Outcome::Invalid(_), Outcome::Invalid(_)));
    left.position == right.position && (are_invalid || left.outcome == right.outcome)
}

fn is_next_key(key: &Key, next: &Key) -> bool {
    let mut parts = key.to_parts().expect("a row key is a tuple");
    let Some(KeyPart::Integer(last)) = parts.last_mut() else { return false };
    *last += 1;
    Key::from_parts(parts) == *next
}

pub(super) fn find_failure(condition: &Condition, row: Option<&Row>) -> Option<FailureReason> {
    match (condition, row) {
        (Condition::Absent, _) => row.map(|_| FailureReason::RowExists),
        (Condition::Version(version), _) => {
            row.is_none_or(|row| row.version != *version).then_some(FailureReason::VersionMismatch)
        }
        (_, None) => Some(FailureReason::RowAbsent),
        (Condition::Exists, Some(_)) => None,
        (Condition::Field { path, comparison, operand }, Some(row)) => {
            let ordering = parse_document(&row.value).get(path).map(|field| field.total_cmp(&parse_number(operand)));
            let is_match = ordering.is_some_and(|ordering| match comparison {
                Comparison::Equal => ordering.is_eq(),
                Comparison::NotEqual => ordering.is_ne(),
                Comparison::Less => ordering.is_lt(),
                Comparison::LessOrEqual => ordering.is_le(),
                Comparison::Greater => ordering.is_gt(),
                Comparison::GreaterOrEqual => ordering.is_ge(),
            });
            (!is_match).then(|| FailureReason::FieldMismatch { path: path.clone() })
        }
    }
}

fn parse_number(text: &[u8]) -> f64 {
    serde_json::from_slice(text).expect("the workload's operands are numbers")
}

fn create_rejection(table: &Name, key: &Key, reason: FailureReason, row: Option<Row>) -> Outcome {
    Outcome::Rejected(Box::new(FailedCheck { table: table.clone(), key: key.clone(), reason, row }))
}

fn create_invalid_outcome() -> Outcome {
    Outcome::Invalid(InvalidInput::new("invalid in the model"))
}
