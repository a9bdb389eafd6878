//! A naive model: one full copy of the database per position, with no layers, indexes or reclaiming.
//!
//! It covers the operations that `random_histories` generates: values are JSON objects whose fields are
//! multiples of 0.5, `seats` has a unique index on `u`, and `orders` is direct.

use std::collections::BTreeMap;

use slotdb_format::ids::{IntentId, Position, Sequence, WriterId};
use slotdb_format::log::{StoredOutcome, StoredReason, StoredVerdict};
use slotdb_format::model::*;
use slotdb_format::time::Timestamp;
use slotdb_txn::IntentStatus;

use crate::steps::create_number;

/// Stands for every `Outcome::Invalid`, whose text the model does not predict.
pub const INVALID: Outcome = Outcome::Invalid(InvalidInput(String::new()));

#[derive(Clone, Default)]
pub struct ModelState {
    pub position: Position,
    pub time: Timestamp,
    pub conflicts: Vec<Conflict>,
    /// `None` is a deleted row.
    rows: BTreeMap<(Name, Key), Option<Row>>,
    verdicts: BTreeMap<IntentId, Verdict>,
    settled_below: BTreeMap<WriterId, Sequence>,
    idempotency_keys: BTreeMap<String, (Option<Transaction>, Verdict)>,
}

impl ModelState {
    pub fn get_status(&self, intent_id: IntentId) -> IntentStatus {
        if self.settled_below.get(&intent_id.writer_id).is_some_and(|below| intent_id.sequence < *below) {
            return IntentStatus::Settled;
        }
        self.verdicts
            .get(&intent_id)
            .cloned()
            .map(store_verdict)
            .map_or(IntentStatus::NotApplied, IntentStatus::Decided)
    }

    pub fn get_row(&self, table: &Name, key: &Key) -> Option<Row> {
        let row = self.rows.get(&(table.clone(), key.clone())).cloned().flatten();
        row.filter(|row| row.expires_at.is_none_or(|expires_at| self.time < expires_at))
    }

    /// An index is named after its path.
    pub fn scan(&self, table: &Name, index: Option<&str>, range: &KeyRange) -> Vec<Row> {
        let rows = self.rows.keys().filter(|(name, _)| name == table).filter_map(|(_, key)| self.get_row(table, key));
        let Some(path) = index else { return rows.filter(|row| range.contains(&row.key)).collect() };
        let mut entries: Vec<_> = rows.filter_map(|row| Some((get_field(&row, path)?, row))).collect();
        // The sort is stable, so equal fields stay in the order of their row keys.
        entries.sort_by(|(left, _), (right, _)| left.total_cmp(right));
        let is_in_range = |(field, row): &(f64, Row)| {
            range.contains(&Key::from_parts([create_number(*field)].into_iter().chain(row.key.to_parts().unwrap())))
        };
        entries.into_iter().filter(is_in_range).map(|(_, row)| row).collect()
    }

    pub fn merge_unfolded(&mut self, unfolded: &[Insert]) {
        for Insert { table, key, value, .. } in unfolded.iter().filter(|insert| &*insert.table == "orders").cloned() {
            let row = Row { key: key.clone(), value, version: Position(0), expires_at: None };
            self.rows.entry((table, key)).or_insert(Some(row));
        }
    }

    /// Range checks may fail conservatively, so the caller supplies their result.
    pub fn apply_intent(&mut self, intent: &Intent, range_failure: Option<Outcome>) -> Verdict {
        let verdict = match &intent.operation {
            Operation::Transaction(transaction @ Transaction { idempotency_key: Some(key), .. }) => {
                self.apply_with_key(key, Some(transaction), range_failure)
            }
            Operation::ResolveKey(key) => self.apply_with_key(key, None, None),
            operation => {
                let outcome = match operation {
                    Operation::Transaction(transaction) => self.apply_transaction(transaction, range_failure),
                    Operation::Insert(insert) => self.apply_insert(intent.id, insert),
                    Operation::Abort => Outcome::Aborted,
                    _ => Outcome::Committed,
                };
                Verdict::new(self.position, outcome)
            }
        };
        let settled_below = self.settled_below.entry(intent.id.writer_id).or_default();
        *settled_below = intent.settled_below.max(*settled_below);
        self.verdicts.insert(intent.id, verdict.clone());
        verdict
    }

    fn apply_with_key(
        &mut self,
        key: &str,
        transaction: Option<&Transaction>,
        range_failure: Option<Outcome>,
    ) -> Verdict {
        match (self.idempotency_keys.get(key), transaction) {
            (Some((Some(first), _)), Some(transaction)) if first != transaction => Verdict::new(self.position, INVALID),
            (Some((_, verdict)), _) => verdict.clone(),
            (None, _) => {
                let outcome =
                    transaction.map_or(Outcome::Aborted, |first| self.apply_transaction(first, range_failure));
                let verdict = Verdict::new(self.position, outcome);
                self.idempotency_keys.insert(key.to_owned(), (transaction.cloned(), verdict.clone()));
                verdict
            }
        }
    }

    fn apply_insert(&mut self, intent_id: IntentId, insert: &Insert) -> Outcome {
        let Insert { table, key, value, .. } = insert.clone();
        let row = self.get_row(&table, &key);
        if row.as_ref().is_some_and(|row| row.value == value) {
            Outcome::Committed
        } else if &*table == "orders" && self.rows.contains_key(&(table.clone(), key.clone())) {
            self.conflicts.push(Conflict { position: self.position, intent_id, insert: insert.clone() });
            self.create_rejection(&table, &key, FailureReason::RowExists)
        } else {
            let mutations = vec![Mutation { table, key, kind: MutationKind::Create { value, ttl_ms: None } }];
            self.apply_transaction(&Transaction { mutations, ..Transaction::default() }, None)
        }
    }

    fn apply_transaction(&mut self, transaction: &Transaction, range_failure: Option<Outcome>) -> Outcome {
        let mut next = self.clone();
        let result = (range_failure.map_or(Ok(()), Err))
            .and_then(|()| transaction.checks.iter().try_for_each(|check| self.evaluate_check(check)))
            .and_then(|()| transaction.mutations.iter().try_for_each(|mutation| next.apply_mutation(mutation)))
            .and_then(|()| next.check_uniqueness())
            .map_err(|outcome| match outcome {
                Outcome::Rejected(mut check) if check.row.is_none() && check.reason != FailureReason::RangeChanged => {
                    check.row = self.get_row(&check.table, &check.key).map(|row| Row { version: self.position, ..row });
                    Outcome::Rejected(check)
                }
                outcome => outcome,
            });
        result.err().unwrap_or_else(|| {
            *self = next;
            Outcome::Committed
        })
    }

    fn evaluate_check(&self, check: &Check) -> Result<(), Outcome> {
        let Check::Row { table, key, condition } = check else { return Ok(()) };
        let reason = match (condition, self.get_row(table, key)) {
            (Condition::Absent, Some(_)) => FailureReason::RowExists,
            (Condition::Exists | Condition::Field { .. }, None) => FailureReason::RowAbsent,
            (Condition::Version(version), row) if row.as_ref().is_none_or(|row| row.version != *version) => {
                FailureReason::VersionMismatch
            }
            (Condition::Field { path, comparison: Comparison::Less, operand }, Some(row))
                if get_field(&row, path)
                    .is_none_or(|field| field >= serde_json::from_slice::<f64>(operand).unwrap()) =>
            {
                FailureReason::FieldMismatch { path: path.clone() }
            }
            _ => return Ok(()),
        };
        Err(self.create_rejection(table, key, reason))
    }

    fn apply_mutation(&mut self, Mutation { table, key, kind }: &Mutation) -> Result<(), Outcome> {
        if let MutationKind::DeleteRange(deletion) = kind {
            let rows = self.scan(table, None, &deletion.range);
            let rows = rows.into_iter().take(deletion.limit.map_or(usize::MAX, |limit| limit as usize));
            self.rows.extend(rows.map(|row| ((table.clone(), row.key), None)));
            return Ok(());
        }
        let current = self.get_row(table, key);
        let reject = |reason| Err(self.create_rejection(table, key, reason));
        let get_expiry = |ttl_ms: &Option<u64>| ttl_ms.map(|ttl_ms| Timestamp(self.time.0 + ttl_ms));
        let mut fields = current.as_ref().map(parse_fields).unwrap_or_default();
        let encode_fields = |fields| Value::Json(serde_json::to_vec(&fields).unwrap().into());
        let new = match (kind, current) {
            (MutationKind::Create { .. } | MutationKind::CreateUntil { .. }, Some(_)) => {
                return reject(FailureReason::RowExists);
            }
            (MutationKind::CreateUntil { expires_at, .. }, None) if *expires_at <= self.time => return Ok(()),
            (MutationKind::CreateUntil { value, expires_at }, None) => Some((value.clone(), Some(*expires_at))),
            (MutationKind::Create { value, ttl_ms } | MutationKind::Put { value, ttl_ms }, _) => {
                Some((value.clone(), get_expiry(ttl_ms)))
            }
            (MutationKind::Allocate(_), _) => unreachable!("the simulation's oracle models allocation"),
            (MutationKind::DeleteRange(_), _) => unreachable!("a range deletion names no row"),
            (MutationKind::Delete, None) => return Ok(()),
            (MutationKind::Delete, Some(_)) => None,
            (MutationKind::Update(_) | MutationKind::SetExpiry { .. } | MutationKind::Replace { .. }, None) => {
                return reject(FailureReason::RowAbsent);
            }
            (MutationKind::Replace { value }, Some(row)) => Some((value.clone(), row.expires_at)),
            (MutationKind::SetExpiry { ttl_ms }, Some(row)) => Some((row.value, get_expiry(ttl_ms))),
            (MutationKind::Update(updates), Some(row)) => {
                for FieldUpdate { path, value } in updates {
                    fields.remove(path);
                    fields.extend(value.as_ref().map(|text| (path.clone(), serde_json::from_slice(text).unwrap())));
                }
                Some((encode_fields(fields), row.expires_at))
            }
            (MutationKind::Increment { path, delta, floor, ceiling }, row) => {
                let count = fields.get(path).map_or(0, |count| count.as_i64().unwrap()) + delta;
                fields.insert(path.clone(), count.into());
                if floor.is_some_and(|floor| count < floor) {
                    return reject(FailureReason::BelowFloor { path: path.clone() });
                } else if ceiling.is_some_and(|ceiling| count > ceiling) {
                    return reject(FailureReason::AboveCeiling { path: path.clone() });
                }
                Some((encode_fields(fields), row.and_then(|row| row.expires_at)))
            }
        };
        let row = new.map(|(value, expires_at)| Row { key: key.clone(), value, version: self.position, expires_at });
        self.rows.insert((table.clone(), key.clone()), row);
        Ok(())
    }

    fn check_uniqueness(&self) -> Result<(), Outcome> {
        let rows = self.scan(&"seats".into(), Some("u"), &KeyRange::all());
        let has_duplicate = rows.windows(2).any(|pair| get_field(&pair[0], "u") == get_field(&pair[1], "u"));
        let reason = FailureReason::UniqueViolation { index: "u".into() };
        if has_duplicate { Err(self.create_rejection(&"seats".into(), &Key::default(), reason)) } else { Ok(()) }
    }

    fn create_rejection(&self, table: &Name, key: &Key, reason: FailureReason) -> Outcome {
        let row = self.get_row(table, key);
        Outcome::Rejected(Box::new(FailedCheck { table: table.clone(), key: key.clone(), reason, row }))
    }
}

/// Removes what the model does not predict: results, error text, and which duplicate a unique violation names.
pub fn normalize_verdict(mut verdict: StoredVerdict) -> StoredVerdict {
    match &mut verdict.outcome {
        StoredOutcome::CommittedWithResults(_) => verdict.outcome = StoredOutcome::Committed,
        StoredOutcome::Invalid(_) => verdict.outcome = INVALID.into(),
        StoredOutcome::Rejected(check) if matches!(check.reason, StoredReason::UniqueViolation { .. }) => {
            assert!(check.row_version.is_some());
            (check.key, check.row_version) = (Key::default(), None);
        }
        _ => {}
    }
    verdict
}

pub fn store_verdict(Verdict { position, outcome, .. }: Verdict) -> StoredVerdict {
    StoredVerdict { position, outcome: outcome.into() }
}

fn parse_fields(row: &Row) -> BTreeMap<String, serde_json::Number> {
    serde_json::from_slice(row.value.as_bytes()).unwrap()
}

fn get_field(row: &Row, path: &str) -> Option<f64> {
    parse_fields(row).get(path)?.as_f64()
}
