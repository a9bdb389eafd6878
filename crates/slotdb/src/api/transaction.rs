//! The builder of a transaction that is sent once and decided at one log position.

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use slotdb_client::{Reply, Request};
use slotdb_format::model::{FieldUpdate, Insert, Mutation, MutationKind, Operation, RangeDeletion, Transaction};

use super::{Database, Lookup, Verdict, convert_to_ms, create_mismatch_error};
use crate::value::encode_text;
use crate::{Allocation, Check, Comparison, Condition, InvalidInput, Key, KeyRange, Position, Result, Value};

/// Checks see the state before the transaction. Mutations apply in order, all or none.
#[derive(Clone, Debug)]
#[must_use = "nothing is sent until `commit` is awaited"]
pub struct TransactionBuilder {
    database: Database,
    transaction: Transaction,
    /// Checked rows that were read before their fold, and so without a version.
    unfolded_reads: Vec<Insert>,
    /// The first operand or field value that could not be encoded. `commit` returns it.
    input_error: Option<InvalidInput>,
}

impl Database {
    pub fn transaction(&self) -> TransactionBuilder {
        TransactionBuilder {
            database: self.clone(),
            transaction: Transaction::default(),
            unfolded_reads: Vec::new(),
            input_error: None,
        }
    }
}

impl TransactionBuilder {
    /// A later transaction with this key, from any process, gets the first verdict and has no effect.
    pub fn idempotency_key(mut self, idempotency_key: impl Into<String>) -> Self {
        self.transaction.idempotency_key = Some(idempotency_key.into());
        self
    }

    /// Requires that the row is as it was read: absent, or at the same version.
    pub fn check_unchanged(mut self, lookup: &Lookup) -> Self {
        match &lookup.row {
            Some(row) if row.version == Position(0) => {
                self.unfolded_reads.push(Insert::new(lookup.table.clone(), lookup.key.clone(), row.value.clone()));
                self
            }
            _ => self.add_check(lookup.to_check()),
        }
    }

    pub fn check_absent(self, table: &str, key: impl Into<Key>) -> Self {
        self.check_row(table, key.into(), Condition::Absent)
    }

    pub fn check_exists(self, table: &str, key: impl Into<Key>) -> Self {
        self.check_row(table, key.into(), Condition::Exists)
    }

    pub fn check_version(self, table: &str, key: impl Into<Key>, version: Position) -> Self {
        self.check_row(table, key.into(), Condition::Version(version))
    }

    /// Requires that the row exists and that its field at the dot-separated `path` compares to `operand`.
    pub fn check_field(
        mut self,
        table: &str,
        key: impl Into<Key>,
        path: &str,
        comparison: Comparison,
        operand: impl Serialize,
    ) -> Self {
        let operand = self.encode_field("operand", path, &operand);
        self.check_row(table, key.into(), Condition::Field { path: path.to_owned(), comparison, operand })
    }

    /// Adds any check, such as [`crate::Page::to_check`].
    pub fn add_check(mut self, check: Check) -> Self {
        self.transaction.checks.push(check);
        self
    }

    /// Panics if `index` exceeds the number of checks.
    #[doc(hidden)]
    pub fn insert_check(mut self, index: usize, check: Check) -> Self {
        self.transaction.checks.insert(index, check);
        self
    }

    /// Rejects the transaction if the row exists.
    pub fn create(self, table: &str, key: impl Into<Key>, value: impl Into<Value>) -> Self {
        self.add_mutation(table, key, MutationKind::Create { value: value.into(), ttl_ms: None })
    }

    /// As [`Self::create`]; the row expires `ttl` after the commit.
    pub fn create_with_ttl(self, table: &str, key: impl Into<Key>, value: impl Into<Value>, ttl: Duration) -> Self {
        self.add_mutation(table, key, MutationKind::Create { value: value.into(), ttl_ms: Some(convert_to_ms(ttl)) })
    }

    /// Creates or replaces the row, without an expiry.
    pub fn put(self, table: &str, key: impl Into<Key>, value: impl Into<Value>) -> Self {
        self.add_mutation(table, key, MutationKind::Put { value: value.into(), ttl_ms: None })
    }

    pub fn put_with_ttl(self, table: &str, key: impl Into<Key>, value: impl Into<Value>, ttl: Duration) -> Self {
        self.add_mutation(table, key, MutationKind::Put { value: value.into(), ttl_ms: Some(convert_to_ms(ttl)) })
    }

    pub fn delete(self, table: &str, key: impl Into<Key>) -> Self {
        self.add_mutation(table, key, MutationKind::Delete)
    }

    /// Deletes the rows of `range`, or only the first `limit` of them. The verdict has their number.
    /// The transaction is invalid if it would delete more than [`crate::limits::MAX_RANGE_DELETED_ROWS`] that way.
    pub fn delete_range(self, table: &str, range: KeyRange, limit: Option<u32>) -> Self {
        self.add_mutation(table, Key::default(), MutationKind::DeleteRange(Box::new(RangeDeletion { range, limit })))
    }

    /// Sets one field of a JSON object. Rejects the transaction if the row is absent.
    pub fn set_field(mut self, table: &str, key: impl Into<Key>, path: &str, value: impl Serialize) -> Self {
        let update = FieldUpdate { path: path.to_owned(), value: Some(self.encode_field("value", path, &value)) };
        self.add_mutation(table, key, MutationKind::Update(vec![update]))
    }

    /// Removes one field of a JSON object. Rejects the transaction if the row is absent.
    pub fn remove_field(self, table: &str, key: impl Into<Key>, path: &str) -> Self {
        self.add_mutation(table, key, MutationKind::Update(vec![FieldUpdate { path: path.to_owned(), value: None }]))
    }

    /// Adds `delta` to an integer field. An absent row or field counts as 0. The verdict has the new value.
    pub fn increment(self, table: &str, key: impl Into<Key>, path: &str, delta: i64) -> Self {
        self.increment_within(table, key, path, delta, None, None)
    }

    /// As [`Self::increment`]; rejects the transaction if the result is below `floor` or above `ceiling`.
    pub fn increment_within(
        self,
        table: &str,
        key: impl Into<Key>,
        path: &str,
        delta: i64,
        floor: Option<i64>,
        ceiling: Option<i64>,
    ) -> Self {
        self.add_mutation(table, key, MutationKind::Increment { path: path.to_owned(), delta, floor, ceiling })
    }

    /// Makes the row expire `ttl` after the commit, or never. Rejects the transaction if the row is absent.
    pub fn set_expiry(self, table: &str, key: impl Into<Key>, ttl: Option<Duration>) -> Self {
        self.add_mutation(table, key, MutationKind::SetExpiry { ttl_ms: ttl.map(convert_to_ms) })
    }

    /// Creates rows of `table` under the first available keys of a pool, which the verdict has. Rejects the
    /// transaction if there are too few; see [`crate::FailedCheck::is_exhausted`].
    pub fn allocate(self, table: &str, allocation: Allocation) -> Self {
        self.add_mutation(table, Key::default(), MutationKind::Allocate(Box::new(allocation)))
    }

    pub fn add_mutation(mut self, table: &str, key: impl Into<Key>, kind: MutationKind) -> Self {
        self.transaction.mutations.push(Mutation { table: table.into(), key: key.into(), kind });
        self
    }

    /// Sends the transaction. A failed check is a [`Verdict`], not an error.
    pub async fn commit(mut self) -> Result<Verdict> {
        if let Some(error) = self.input_error {
            return Err(error.into());
        }
        if !self.unfolded_reads.is_empty() {
            Box::pin(self.check_unfolded_reads()).await?;
        }
        self.database.commit_operation(Operation::Transaction(self.transaction)).await
    }

    /// Waits for the fold and checks the version that it gave each row, which is the same for every commit of this builder.
    async fn check_unfolded_reads(&mut self) -> Result<()> {
        self.database.wait_until_folded().await?;
        let request = Request::GetFoldVersions(self.unfolded_reads.clone());
        let Reply::FoldVersions(versions) = self.database.execute_request(request).await.result? else {
            return Err(create_mismatch_error());
        };
        for (Insert { table, key, .. }, version) in self.unfolded_reads.drain(..).zip(versions) {
            self.transaction.checks.push(Check::Row { table, key, condition: Condition::Version(version) });
        }
        Ok(())
    }

    /// The JSON text of `value`, the argument `parameter` for the field at `path`. A failure is kept for `commit`.
    fn encode_field(&mut self, parameter: &str, path: &str, value: &impl Serialize) -> Bytes {
        encode_text(parameter, value).unwrap_or_else(|error| {
            self.input_error.get_or_insert(InvalidInput(format!("field {path:?}: {error}")));
            Bytes::new()
        })
    }

    fn check_row(self, table: &str, key: Key, condition: Condition) -> Self {
        self.add_check(Check::Row { table: table.into(), key, condition })
    }
}
