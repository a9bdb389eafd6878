//! Serializable read-write transactions, optimistic and without locks.
//!
//! All reads of an attempt come from one snapshot and record a check. Writes stay in the client
//! until the commit, which sends both as one intent. If the checks hold at its position, the attempt
//! is equivalent to running there. An attempt without writes is serialized at its snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_format::model::{Mutation, MutationKind, Name, Operation, Transaction};

use super::{Database, Scan, convert_to_ms};
use crate::runtime::generate_random;
use crate::{
    Check, Consistency, Error, FailedCheck, FailureReason, InvalidInput, Key, Outcome, Position, RefusalReason, Result,
    Row, Value,
};

const MAX_ATTEMPTS: u32 = 32;
/// The delay before a retry is random, up to this much times 2 to the power of the attempts so far.
const BACKOFF_UNIT: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// A transaction in progress. Clones refer to the same one, and its reads may run concurrently.
///
/// A row that the transaction has written is read back with version 0 and no expiry time.
#[derive(Clone, Debug)]
pub struct ReadWriteTransaction(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    database: Database,
    /// Held for the whole of the first read, which sets it.
    snapshot_position: tokio::sync::Mutex<Option<Position>>,
    attempt: Mutex<Attempt>,
}

#[derive(Debug, Default)]
struct Attempt {
    earlier_attempt_count: u32,
    is_finished: bool,
    row_checks: BTreeMap<(Name, Key), Check>,
    range_checks: Vec<Check>,
    writes: BTreeMap<(Name, Key), MutationKind>,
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
            let value = body(transaction.clone()).await.inspect_err(|_| transaction.abort())?;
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
        Self(Arc::new(Shared { database, snapshot_position: tokio::sync::Mutex::default(), attempt }))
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
        let own_rows: BTreeMap<Key, Option<Row>> = (self.lock_attempt()?.writes.iter())
            .filter(|((table, _), _)| *table == scan.table)
            .map(|((_, key), kind)| (key.clone(), convert_to_row(key, kind)))
            .collect();
        // Each own write can hide one stored row.
        let stored_scan = scan.clone().limit(scan.limit.saturating_add(own_rows.len()));
        let page = self
            .read_snapshot(|database| async move { database.scan(stored_scan).await.map(|page| (page.position, page)) })
            .await?;
        self.lock_attempt()?.range_checks.push(page.to_check());
        if own_rows.is_empty() {
            return Ok(page.rows);
        }
        let index = match &scan.index {
            Some(name) => {
                Some(self.0.database.with_consistency(Consistency::Local).get_index(&scan.table, name).await?)
            }
            None => None,
        };
        let mut rows = page.rows;
        rows.retain(|row| !own_rows.contains_key(&row.key));
        let mut sorted_rows = BTreeMap::new();
        for row in rows.into_iter().chain(own_rows.into_values().flatten()) {
            let sort_key = match &index {
                Some(index) => index.create_entry_key(&row.key, &row.value)?,
                None => Some(row.key.clone()),
            };
            if let Some(sort_key) = sort_key.filter(|key| scan.range.contains(key)) {
                sorted_rows.insert((sort_key, row.key.clone()), row);
            }
        }
        Ok(match scan.is_reverse {
            true => sorted_rows.into_values().rev().take(scan.limit).collect(),
            false => sorted_rows.into_values().take(scan.limit).collect(),
        })
    }

    pub fn put(&self, table: &str, key: impl Into<Key>, value: impl Into<Value>) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Put { value: value.into(), ttl_ms: None })
    }

    pub fn put_with_ttl(&self, table: &str, key: impl Into<Key>, value: impl Into<Value>, ttl: Duration) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Put { value: value.into(), ttl_ms: Some(convert_to_ms(ttl)) })
    }

    pub fn delete(&self, table: &str, key: impl Into<Key>) -> Result<()> {
        self.add_write(table, key.into(), MutationKind::Delete)
    }

    /// Returns the position at which the attempt is serialized, or `None` if something that it read
    /// has changed and nothing was written. A violation of a unique index is [`Error::InvalidInput`].
    pub async fn commit(&self) -> Result<Option<Position>> {
        let transaction = self.lock_attempt()?.finish();
        if transaction.mutations.is_empty() {
            let snapshot_position = *self.0.snapshot_position.lock().await;
            return Ok(Some(snapshot_position.unwrap_or_else(|| self.0.database.get_last_position())));
        }
        let verdict = self.0.database.commit_operation(Operation::Transaction(transaction)).await?;
        match verdict.get_failed_check() {
            Some(FailedCheck { reason: FailureReason::UniqueViolation { index }, table, key, .. }) => {
                Err(InvalidInput(format!("row {key} of table {table:?} has the same values in unique index {index:?}"))
                    .into())
            }
            _ => Ok((verdict.outcome == Outcome::Committed).then_some(verdict.position)),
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
        let max_delay = BACKOFF_UNIT.saturating_mul(1 << attempt_count).min(MAX_BACKOFF);
        tokio::time::sleep(Duration::from_micros((generate_random() % max_delay.as_micros()) as u64)).await;
        Ok(Some(Self::new(self.0.database.clone(), attempt_count)))
    }

    async fn get_rows(&self, keys: Vec<(Name, Key)>) -> Result<Vec<Option<Row>>> {
        let own_rows: Vec<Option<Option<Row>>> = {
            let attempt = self.lock_attempt()?;
            keys.iter().map(|entry| attempt.writes.get(entry).map(|kind| convert_to_row(&entry.1, kind))).collect()
        };
        let stored_keys: Vec<(Name, Key)> =
            keys.into_iter().zip(&own_rows).filter(|(_, own_row)| own_row.is_none()).map(|(entry, _)| entry).collect();
        let mut lookups = Vec::new();
        if !stored_keys.is_empty() {
            let read_rows = |database: Database| async move {
                database.get_rows(stored_keys).await.map(|lookups| (lookups[0].position, lookups))
            };
            lookups = self.read_snapshot(read_rows).await?;
        }
        let checks = lookups.iter().map(|lookup| ((lookup.table.clone(), lookup.key.clone()), lookup.to_check()));
        self.lock_attempt()?.row_checks.extend(checks);
        let mut stored_rows = lookups.into_iter().map(|lookup| lookup.row);
        Ok(own_rows.into_iter().map(|own_row| own_row.or_else(|| stored_rows.next()).flatten()).collect())
    }

    /// Calls `read` with a handle on the attempt's snapshot. The first read chooses the snapshot.
    async fn read_snapshot<T, F>(&self, read: impl FnOnce(Database) -> F) -> Result<T>
    where
        F: Future<Output = Result<(Position, T)>>,
    {
        let database = &self.0.database;
        let mut snapshot_position = self.0.snapshot_position.lock().await;
        if let Some(position) = *snapshot_position {
            drop(snapshot_position);
            return Ok(read(database.with_consistency(Consistency::AtPosition(position))).await?.1);
        }
        // An unfolded row has no version to check, so the snapshot must hold the client's inserts itself.
        database.wait_until_folded().await?;
        let consistency = match database.consistency {
            Consistency::Strong | Consistency::StrongPage => Consistency::StrongSnapshot,
            consistency => consistency,
        };
        let (position, result) = read(Database { consistency, merges_unfolded: false, ..database.clone() }).await?;
        *snapshot_position = Some(position);
        Ok(result)
    }

    fn add_write(&self, table: &str, key: Key, kind: MutationKind) -> Result<()> {
        self.lock_attempt()?.writes.insert((table.into(), key), kind);
        Ok(())
    }

    fn lock_attempt(&self) -> Result<parking_lot::MutexGuard<'_, Attempt>> {
        let attempt = self.0.attempt.lock();
        match attempt.is_finished {
            true => Err(InvalidInput::new("the transaction is already committed or aborted").into()),
            false => Ok(attempt),
        }
    }
}

impl Attempt {
    fn finish(&mut self) -> Transaction {
        self.is_finished = true;
        let checks = std::mem::take(&mut self.row_checks).into_values().chain(self.range_checks.drain(..)).collect();
        let mutations: Vec<Mutation> = std::mem::take(&mut self.writes)
            .into_iter()
            .map(|((table, key), kind)| Mutation { table, key, kind })
            .collect();
        Transaction { checks, mutations, idempotency_key: None }
    }
}

fn convert_to_row(key: &Key, kind: &MutationKind) -> Option<Row> {
    match kind {
        MutationKind::Put { value, .. } => {
            Some(Row { key: key.clone(), value: value.clone(), version: Position(0), expires_at: None })
        }
        _ => None,
    }
}
