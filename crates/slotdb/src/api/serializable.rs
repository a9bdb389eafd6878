//! Serializable read-write transactions, optimistic and without locks.
//!
//! All reads of an attempt come from one snapshot and record a check. Writes stay in the client
//! until the commit, which sends both as one intent. If the checks hold at its position, the attempt
//! is equivalent to running there. An attempt without writes or an idempotency key is serialized at its snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use futures::future::{self, BoxFuture, FutureExt};
use serde::Serialize;
use slotdb_format::model::json::{Document, EditFailure};
use slotdb_format::model::{
    FieldUpdate, Mutation, MutationKind, Name, Operation, RowSelector, ScanOutput, Transaction,
};
use slotdb_format::retry::get_retry_delay;

use super::{Database, Scan, Verdict, convert_to_ms};
use crate::runtime::{Mutex, generate_random};
use crate::value::encode_text;
use crate::{
    Check, Consistency, Error, FailedCheck, FailureReason, IndexInfo, InvalidInput, Key, KeyVerdict, Position,
    RefusalReason, Result, Row, Value,
};

const MAX_ATTEMPTS: u32 = 32;

/// A transaction in progress. Clones refer to the same one, and its reads may run concurrently.
///
/// A row that the transaction has written is read back with version 0. It has an expiry time only if it
/// keeps the stored one, because a `ttl` counts from the commit.
#[derive(Clone, Debug)]
pub struct ReadWriteTransaction(Arc<Shared>, Owner);

/// Who holds a handle. An error of a closure writes nothing, so a closure cannot commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Owner {
    Caller,
    Closure,
}

/// Gives `None` if there was nothing to send.
type Commit = future::Shared<BoxFuture<'static, Result<Option<Verdict>>>>;

#[derive(Debug)]
struct Shared {
    database: Database,
    snapshot_position: Mutex<Option<Position>>,
    attempt: Mutex<Attempt>,
}

#[derive(Debug, Default)]
struct Attempt {
    earlier_attempt_count: u32,
    is_finished: bool,
    row_checks: BTreeMap<(Name, Key), Check>,
    range_checks: Vec<Check>,
    /// The mutations of each row, each with its number among all of the attempt. A put or delete replaces the
    /// earlier ones, unless one has a result or can fail the commit.
    writes: BTreeMap<(Name, Key), Vec<(usize, MutationKind)>>,
    write_count: usize,
    idempotency_key: Option<String>,
    commit: Option<Commit>,
    verdict: Option<Verdict>,
}

impl Database {
    /// Runs `body` and commits its writes, again and again while they conflict with other writers.
    /// `body` must have no other effects. If it returns an error, nothing is written.
    pub async fn run_transaction<T, E, F>(&self, mut body: impl FnMut(ReadWriteTransaction) -> F) -> Result<T, E>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        let mut transaction = self.begin_transaction();
        loop {
            let value = body(transaction.create_closure_handle()).await.inspect_err(|_| transaction.abort())?;
            match transaction.commit_or_retry().await? {
                None => return Ok(value),
                Some(next_attempt) => transaction = next_attempt,
            }
        }
    }

    /// The first step of [`Self::run_transaction`], for callers that run the loop themselves.
    pub fn begin_transaction(&self) -> ReadWriteTransaction {
        ReadWriteTransaction::new(self.clone(), 0)
    }
}

impl ReadWriteTransaction {
    fn new(database: Database, earlier_attempt_count: u32) -> Self {
        let attempt = Mutex::new(Attempt { earlier_attempt_count, ..Attempt::default() });
        Self(Arc::new(Shared { database, snapshot_position: Mutex::default(), attempt }), Owner::Caller)
    }

    pub(super) fn create_closure_handle(&self) -> Self {
        Self(self.0.clone(), Owner::Closure)
    }

    pub async fn get(&self, table: &str, key: impl Into<Key>) -> Result<Option<Row>> {
        Ok(self.get_rows(vec![(table.into(), key.into())]).await?.pop().flatten())
    }

    /// Reads `(table, key)` pairs in one request. The results are in the same order.
    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = (impl Into<Name>, impl Into<Key>)>,
    ) -> Result<Vec<Option<Row>>> {
        self.get_rows(keys.into_iter().map(|(table, key)| (table.into(), key.into())).collect()).await
    }

    /// The commit then also conflicts with a row that appears in the part of the range that was read.
    pub async fn scan(&self, scan: Scan) -> Result<Vec<Row>> {
        let own_writes = Vec::from_iter(
            (self.lock_attempt()?.writes.iter())
                .filter(|((table, key), _)| *table == scan.table && (scan.index.is_some() || scan.range.contains(key)))
                .map(|(entry, kinds)| (entry.clone(), kinds.clone())),
        );
        // Each own write can hide one stored row.
        let mut stored_scan = scan.clone().limit(scan.limit.saturating_add(own_writes.len()));
        // The merge with own writes needs whole values.
        if !own_writes.is_empty() && scan.selection.is_some() {
            stored_scan = stored_scan.with_output(ScanOutput::Rows);
        }
        let (stored_scan, selection) = (&stored_scan, scan.selection.clone().unwrap_or_default());
        selection.validate()?;
        let read_page = |database: Database| async move {
            database.scan(stored_scan.clone()).await.map(|page| (page.position, page))
        };
        let page = self.read_snapshot(read_page).await?;
        self.lock_attempt()?.range_checks.push(page.to_check());
        if own_writes.is_empty() {
            return Ok(page.rows);
        }
        let index = match &scan.index {
            Some(name) => {
                let snapshot = self.0.database.with_consistency(Consistency::AtPosition(page.position));
                Some(snapshot.get_index(&scan.table, name).await?)
            }
            None => None,
        };
        // Reading an own write can add a check of its row, so only those that can change the result are read.
        let stored_keys = BTreeSet::from_iter(page.rows.iter().map(|row| &row.key));
        let own_keys = Vec::from_iter(own_writes.into_iter().filter_map(|(entry, kinds)| {
            let is_relevant = match &index {
                Some(index) => {
                    !selection.filters.is_empty()
                        || stored_keys.contains(&entry.1)
                        || kinds.iter().any(|(_, kind)| may_change_entry(index, kind))
                }
                None => page.covered_range.contains(&entry.1),
            };
            is_relevant.then_some(entry)
        }));
        let own_rows = self.get_rows(own_keys.clone()).await?;
        let own_rows: BTreeMap<Key, Option<Row>> = own_keys.into_iter().map(|(_, key)| key).zip(own_rows).collect();
        let mut rows = page.rows;
        rows.retain(|row| !own_rows.contains_key(&row.key));
        let (mut sorted_rows, mut selector) = (BTreeMap::new(), RowSelector::new(&selection));
        for row in rows.into_iter().chain(own_rows.into_values().flatten()) {
            let sort_key = match &index {
                Some(index) => index.create_entry_key(&row.key, &row.value)?,
                None => Some(row.key.clone()),
            };
            if let Some(sort_key) = sort_key.filter(|key| scan.range.contains(key))
                && let Some(value) = selector.select_value(row.value)
            {
                sorted_rows.insert((sort_key, row.key.clone()), Row { value, ..row });
            }
        }
        Ok(match scan.is_reverse {
            true => sorted_rows.into_values().rev().take(scan.limit).collect(),
            false => sorted_rows.into_values().take(scan.limit).collect(),
        })
    }

    /// Creates or replaces the row, without an expiry. [`Self::replace`] keeps the expiry.
    pub fn put(&self, table: &str, key: impl Into<Key>, value: impl Into<Value>) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Put { value: value.into(), ttl_ms: None })
    }

    pub fn put_with_ttl(&self, table: &str, key: impl Into<Key>, value: impl Into<Value>, ttl: Duration) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Put { value: value.into(), ttl_ms: Some(convert_to_ms(ttl)) })
    }

    /// Sets the whole value of an existing row and keeps its expiry.
    pub fn replace(&self, table: &str, key: impl Into<Key>, value: impl Into<Value>) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Replace { value: value.into() })
    }

    /// Sets the field at the dot-separated `path` of an existing row and keeps its expiry.
    pub fn set_field(&self, table: &str, key: impl Into<Key>, path: &str, value: impl Serialize) -> Result<()> {
        let value = encode_text("value", &value).map_err(|error| InvalidInput(format!("field {path:?}: {error}")))?;
        self.update(table, key, vec![FieldUpdate { path: path.to_owned(), value: Some(value) }])
    }

    /// Removes the field at the dot-separated `path` of an existing row and keeps its expiry.
    pub fn remove_field(&self, table: &str, key: impl Into<Key>, path: &str) -> Result<()> {
        self.update(table, key, vec![FieldUpdate { path: path.to_owned(), value: None }])
    }

    /// [`Self::set_field`] and [`Self::remove_field`] for several fields whose values are already JSON text.
    pub fn update(&self, table: &str, key: impl Into<Key>, updates: Vec<FieldUpdate>) -> Result<()> {
        for text in updates.iter().filter_map(|update| update.value.clone()) {
            Value::Json(text).validate()?;
        }
        self.add_write(table, key.into(), MutationKind::Update(updates))
    }

    /// Adds `delta` to an integer field, without reading the row and so without a conflict. An absent row or
    /// field counts as 0. A later read of the row shows the sum, and conflicts as any read does.
    pub fn increment(&self, table: &str, key: impl Into<Key>, path: &str, delta: i64) -> Result<()> {
        self.increment_within(table, key, path, delta, None, None)
    }

    /// As [`Self::increment`]; a result below `floor` or above `ceiling` is [`Error::InvalidInput`].
    pub fn increment_within(
        &self,
        table: &str,
        key: impl Into<Key>,
        path: &str,
        delta: i64,
        floor: Option<i64>,
        ceiling: Option<i64>,
    ) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Increment { path: path.to_owned(), delta, floor, ceiling })
    }

    /// Returns the verdict that `idempotency_key` has in this attempt's snapshot. If it has none, the commit gives
    /// it one, and conflicts with any other use of the key. Each attempt must call it.
    pub async fn use_idempotency_key(&self, idempotency_key: &str) -> Result<Option<KeyVerdict>> {
        self.lock_attempt()?.idempotency_key = Some(idempotency_key.to_owned());
        self.read_snapshot(|database| async move { database.read_key_verdict(idempotency_key).await }).await
    }

    /// The verdict of this attempt's commit, which has the results of its increments.
    /// `None` before the commit, and if there was nothing to send.
    pub fn get_verdict(&self) -> Option<Verdict> {
        self.0.attempt.lock().verdict.clone()
    }

    pub fn delete(&self, table: &str, key: impl Into<Key>) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Delete)
    }

    /// Returns the position at which the attempt is serialized, or `None` if something that it read
    /// has changed and nothing was written. A violation of a unique index, a floor or a ceiling, and an update or
    /// replacement of an absent row, is [`Error::InvalidInput`]. So is a call from a closure, which commits nothing.
    /// A repeated call gives the result of the first, also if that one's future was dropped.
    pub async fn commit(&self) -> Result<Option<Position>> {
        if self.1 == Owner::Closure {
            return Err(InvalidInput::new("a closure must not commit; its attempt is committed when it returns").into());
        }
        let Some(verdict) = self.start_commit()?.await? else {
            return Ok(Some(self.0.snapshot_position.lock().unwrap_or_else(|| self.0.database.get_last_position())));
        };
        self.0.attempt.lock().verdict = Some(verdict.clone());
        match verdict.get_failed_check() {
            Some(FailedCheck { reason: FailureReason::UniqueViolation { index }, table, key, .. }) => {
                Err(InvalidInput(format!("row {key} of table {table:?} has the same values in unique index {index:?}"))
                    .into())
            }
            // No check of an attempt fails with this reason, so another attempt would fail too.
            Some(FailedCheck { reason: FailureReason::RowAbsent, table, key, .. }) => Err(InvalidInput(format!(
                "row {key} of table {table:?} is absent, so it cannot be updated or replaced"
            ))
            .into()),
            Some(FailedCheck {
                reason: reason @ (FailureReason::BelowFloor { .. } | FailureReason::AboveCeiling { .. }),
                table,
                key,
                ..
            }) => Err(create_edit_error(table, key, EditFailure::Rejected(reason.clone()))),
            _ => Ok(verdict.is_committed().then_some(verdict.position)),
        }
    }

    /// Discards the writes. Dropping all clones does the same.
    pub fn abort(&self) {
        self.0.attempt.lock().finish();
    }

    /// Returns `None` if the attempt committed. After a conflict, waits for a random backoff and
    /// returns the next attempt, unless there were too many.
    pub async fn commit_or_retry(&self) -> Result<Option<Self>> {
        if self.commit().await?.is_some() {
            return Ok(None);
        }
        let attempt_count = self.0.attempt.lock().earlier_attempt_count + 1;
        if attempt_count >= MAX_ATTEMPTS {
            return Err(RefusalReason::Contention { attempt_count }.into());
        }
        let max_delay = get_retry_delay(attempt_count);
        tokio::time::sleep(Duration::from_micros((generate_random() % max_delay.as_micros()) as u64)).await;
        Ok(Some(Self::new(self.0.database.clone(), attempt_count)))
    }

    async fn get_rows(&self, keys: Vec<(Name, Key)>) -> Result<Vec<Option<Row>>> {
        let writes: Vec<Vec<MutationKind>> = {
            let attempt = self.lock_attempt()?;
            let list_kinds =
                |entry| attempt.writes.get(entry).into_iter().flatten().map(|(_, kind)| kind.clone()).collect();
            keys.iter().map(list_kinds).collect()
        };
        let needs_stored_row = |kinds: &[MutationKind]| kinds.first().is_none_or(needs_previous_row);
        let stored_keys: Vec<(Name, Key)> = keys
            .iter()
            .zip(&writes)
            .filter(|(_, kinds)| needs_stored_row(kinds))
            .map(|(entry, _)| entry.clone())
            .collect();
        let mut lookups = Vec::new();
        if !stored_keys.is_empty() {
            let stored_keys = &stored_keys;
            let read_rows = |database: Database| async move {
                database.get_rows(stored_keys.clone()).await.map(|lookups| (lookups[0].position, lookups))
            };
            lookups = self.read_snapshot(read_rows).await?;
        }
        let checks = lookups.iter().map(|lookup| ((lookup.table.clone(), lookup.key.clone()), lookup.to_check()));
        self.lock_attempt()?.row_checks.extend(checks);
        let mut stored_rows = lookups.into_iter().map(|lookup| lookup.row);
        let rows = keys.iter().zip(writes).map(|((table, key), kinds)| {
            let stored_row = if needs_stored_row(&kinds) { stored_rows.next().flatten() } else { None };
            (kinds.into_iter().try_fold(stored_row, |row, kind| apply_write(key, row, kind)))
                .map_err(|failure| create_edit_error(table, key, failure))
        });
        rows.collect()
    }

    /// Calls `read` with a handle on the attempt's snapshot. The first read that completes chooses the snapshot, and a
    /// concurrent one is repeated there. It does not wait for the first, which its caller may not be polling.
    async fn read_snapshot<T, F>(&self, read: impl Fn(Database) -> F) -> Result<T>
    where
        F: Future<Output = Result<(Position, T)>>,
    {
        let database = &self.0.database;
        loop {
            let snapshot_position = *self.0.snapshot_position.lock();
            if let Some(position) = snapshot_position {
                return Ok(read(database.with_consistency(Consistency::AtPosition(position))).await?.1);
            }
            // An unfolded row has no version to check, so the snapshot must hold the client's inserts itself.
            database.wait_until_folded().await?;
            let consistency = match database.consistency {
                // Only this level makes the node wait for every overdue expiry, which later reads of the snapshot need.
                Consistency::Strong | Consistency::StrongPage | Consistency::Local | Consistency::Stale => {
                    Consistency::StrongSnapshot
                }
                consistency => consistency,
            };
            let (position, result) = read(Database { consistency, merges_unfolded: false, ..database.clone() }).await?;
            if *self.0.snapshot_position.lock().get_or_insert(position) == position {
                return Ok(result);
            }
        }
    }

    /// The attempt's only commit, which every call of [`Self::commit`] awaits.
    fn start_commit(&self) -> Result<Commit> {
        let mut attempt = self.0.attempt.lock();
        if let Some(commit) = &attempt.commit {
            return Ok(commit.clone());
        }
        attempt.check_unfinished()?;
        let commit = send_attempt(self.0.database.clone(), attempt.finish()).boxed().shared();
        Ok(attempt.commit.insert(commit).clone())
    }

    fn add_write(&self, table: &str, key: Key, kind: MutationKind) -> Result<()> {
        let mut attempt = self.lock_attempt()?;
        let number = attempt.write_count;
        attempt.write_count += 1;
        let kinds = attempt.writes.entry((table.into(), key)).or_default();
        if !needs_previous_row(&kind) {
            kinds.truncate(kinds.iter().rposition(|(_, kind)| needs_previous_row(kind)).map_or(0, |index| index + 1));
        }
        kinds.push((number, kind));
        Ok(())
    }

    fn lock_attempt(&self) -> Result<MutexGuard<'_, Attempt>> {
        let attempt = self.0.attempt.lock();
        attempt.check_unfinished().map(|()| attempt)
    }
}

impl Attempt {
    fn check_unfinished(&self) -> Result<()> {
        match self.is_finished {
            true => Err(InvalidInput::new("the transaction is already committed or aborted").into()),
            false => Ok(()),
        }
    }

    fn finish(&mut self) -> Transaction {
        self.is_finished = true;
        let checks = std::mem::take(&mut self.row_checks).into_values().chain(self.range_checks.drain(..)).collect();
        let mut mutations: Vec<(usize, Mutation)> = std::mem::take(&mut self.writes)
            .into_iter()
            .flat_map(|((table, key), kinds)| {
                kinds
                    .into_iter()
                    .map(move |(number, kind)| (number, Mutation { table: table.clone(), key: key.clone(), kind }))
            })
            .collect();
        mutations.sort_unstable_by_key(|(number, _)| *number);
        let mutations = mutations.into_iter().map(|(_, mutation)| mutation).collect();
        Transaction { checks, mutations, idempotency_key: self.idempotency_key.take() }
    }
}

async fn send_attempt(database: Database, transaction: Transaction) -> Result<Option<Verdict>> {
    if transaction.mutations.is_empty() && transaction.idempotency_key.is_none() {
        return Ok(None);
    }
    let operation = match transaction.idempotency_key {
        Some(_) => Operation::Attempt(transaction),
        None => Operation::Transaction(transaction),
    };
    database.commit_operation(operation).await.map(Some)
}

/// Whether `kind` can add, move or remove the entry of its row in `index`.
fn may_change_entry(index: &IndexInfo, kind: &MutationKind) -> bool {
    // One path is the other, or leads to it.
    let is_indexed = |path: &str| {
        index.paths.iter().any(|indexed| indexed.split('.').zip(path.split('.')).all(|(left, right)| left == right))
    };
    match kind {
        MutationKind::Increment { path, .. } => is_indexed(path),
        MutationKind::Update(updates) => updates.iter().any(|update| is_indexed(&update.path)),
        _ => true,
    }
}

fn needs_previous_row(kind: &MutationKind) -> bool {
    matches!(kind, MutationKind::Update(_) | MutationKind::Replace { .. } | MutationKind::Increment { .. })
}

fn create_edit_error(table: &str, key: &Key, failure: EditFailure) -> Error {
    let problem = match failure {
        EditFailure::Rejected(FailureReason::BelowFloor { path }) => format!("field {path:?} would be below its floor"),
        EditFailure::Rejected(FailureReason::AboveCeiling { path }) => {
            format!("field {path:?} would be above its ceiling")
        }
        EditFailure::Rejected(reason) => format!("{reason:?}"),
        EditFailure::Invalid(problem) => problem,
    };
    InvalidInput(format!("row {key} of table {table:?}: {problem}")).into()
}

/// The row at `key` after `kind`. An absent row stays absent after an update or replacement, whose commit fails.
fn apply_write(key: &Key, row: Option<Row>, kind: MutationKind) -> Result<Option<Row>, EditFailure> {
    let (value, expires_at) = match (kind, row) {
        (MutationKind::Put { value, .. }, _) => (value, None),
        (MutationKind::Replace { value }, Some(row)) => (value, row.expires_at),
        (kind @ MutationKind::Update(_), row @ Some(_)) | (kind @ MutationKind::Increment { .. }, row) => {
            let (value, expires_at) = row.map_or((Value::Json("{}".into()), None), |row| (row.value, row.expires_at));
            value.validate().map_err(|error| EditFailure::Invalid(error.0))?;
            let mut document = Document::new(&value);
            document.apply_edit(&kind)?;
            (document.encode_updated_value().unwrap_or(value), expires_at)
        }
        _ => return Ok(None),
    };
    Ok(Some(Row { key: key.clone(), value, version: Position(0), expires_at }))
}
