//! A table that a command writes in several transactions.
//!
//! A transaction names its table, and a drop can give that name to another table at any moment. So each one checks an
//! empty range at a position where the name still referred to the pinned table. The leader fails that check after a
//! drop.

use std::cell::Cell;

use anyhow::{bail, ensure};
use slotdb::model::{Operation, Query, QueryResult, Transaction};
use slotdb::{
    Acknowledgement, Check, Condition, Database, Error, FailureReason, IndexDefinition, InvalidInput, KeyRange,
    KeyVerdict, Outcome, Position, RefusalReason,
};

use super::retries::{MAX_UNKNOWN_RETRY_COUNT, commit_with_retries, retry_overloaded};

pub struct PinnedTable<'a> {
    pub database: &'a Database,
    pub name: &'a str,
    pub creation_position: Position,
    verified_position: Cell<Position>,
}

impl<'a> PinnedTable<'a> {
    pub async fn open(database: &'a Database, name: &'a str) -> anyhow::Result<Self> {
        let creation_position = database.get_table_creation_position(name).await?;
        let table = Self { database, name, creation_position, verified_position: Cell::new(creation_position) };
        table.verify_identity().await?;
        Ok(table)
    }

    /// Fails if the table has been dropped.
    pub async fn verify_identity(&self) -> anyhow::Result<()> {
        let response = self.database.query(Query::TableCreation { table: self.name.into() }).await?;
        ensure!(
            response.result == QueryResult::TableCreation(self.creation_position),
            "table {:?} was dropped and created again meanwhile",
            self.name
        );
        self.record_verified_position(response.position);
        Ok(())
    }

    /// Decides `transaction`, which has no range check, in this table or not at all. If its idempotency key has a
    /// verdict already, returns that one. Only a commit uses the key. An invalid transaction is an error.
    pub async fn commit_transaction(&self, transaction: Transaction) -> anyhow::Result<KeyVerdict> {
        let mut abort_count = 0;
        loop {
            let verdict = self.send_transaction(transaction.clone()).await?;
            match (&verdict.outcome, &transaction.idempotency_key) {
                (Outcome::Committed, _) => {
                    self.record_verified_position(verdict.position);
                    return Ok(verdict);
                }
                (Outcome::Invalid(error), _) => return Err(Error::from(error.clone()).into()),
                (Outcome::Aborted, _) if abort_count < MAX_UNKNOWN_RETRY_COUNT => abort_count += 1,
                (Outcome::Aborted, _) => bail!("a transaction timed out {} times, and was aborted", abort_count + 1),
                (Outcome::Rejected(check), Some(idempotency_key)) if check.is_key_used() => {
                    if let Some(first_verdict) = self.database.lookup_key(idempotency_key).await? {
                        return Ok(first_verdict);
                    }
                }
                (Outcome::Rejected(check), _) if check.reason == FailureReason::RangeChanged => {
                    self.verify_identity().await?;
                }
                (Outcome::Rejected(_), _) => return Ok(verdict),
            }
        }
    }

    /// Whether `idempotency_key` has a verdict. The key stays unused otherwise.
    pub async fn is_key_used(&self, idempotency_key: String) -> anyhow::Result<bool> {
        match self.database.lookup_key(&idempotency_key).await {
            Err(Error::Refused(RefusalReason::PermissionDenied(_))) => {}
            result => return Ok(result?.is_some()),
        }
        // A token that may not look up keys learns it as in `commit_transaction`, from an attempt that cannot commit.
        let create_check = |condition| Check::Row { table: self.name.into(), key: 0.into(), condition };
        let checks = [Condition::Absent, Condition::Exists].map(create_check).into();
        let transaction = Transaction { checks, mutations: Vec::new(), idempotency_key: Some(idempotency_key) };
        match self.send_transaction(transaction).await?.outcome {
            Outcome::Rejected(check) => Ok(check.is_key_used()),
            outcome => bail!("the test of an idempotency key has the outcome {outcome:?}; run the command again"),
        }
    }

    /// Creates `index` on this table or on none, and waits for its build. The inner error is that of the index itself.
    pub async fn create_index(&self, index: IndexDefinition) -> anyhow::Result<Result<(), InvalidInput>> {
        let index = index.pin_table(self.creation_position);
        match commit_with_retries(|| self.database.create_index(self.name, index.clone())).await {
            Ok(()) => Ok(Ok(())),
            Err(Error::InvalidInput(error)) => self.verify_identity().await.map(|()| Err(error)),
            Err(error) => Err(error.into()),
        }
    }

    /// Resolves an unknown outcome, so the verdict is that of this one intent. After any error but
    /// [`Error::OutcomeUnknown`], `transaction` was not applied.
    async fn send_transaction(&self, mut transaction: Transaction) -> Result<KeyVerdict, Error> {
        let (range, position) = (KeyRange::between(0, 0), self.verified_position.get());
        transaction.checks.push(Check::RangeUnchanged { table: self.name.into(), index: None, range, position });
        let operation = match transaction.idempotency_key {
            Some(_) => Operation::Attempt(transaction),
            None => Operation::Transaction(transaction),
        };
        match retry_overloaded(|| async { self.database.submit(operation.clone()).await.result }).await {
            Ok(Acknowledgement::Decided(slotdb::model::Verdict { position, outcome, results, are_results_lost })) => {
                Ok(KeyVerdict { position, outcome, results, are_results_lost })
            }
            Ok(Acknowledgement::Stored) => unreachable!("only an insert takes the direct path"),
            Err(Error::OutcomeUnknown { intent_id, cause }) => {
                match commit_with_retries(|| self.database.resolve_intent(intent_id.intent_id)).await {
                    Ok(verdict) => Ok(verdict.into()),
                    Err(error @ Error::OutcomeUnknown { .. }) => Err(error),
                    Err(error) => Err(Error::OutcomeUnknown {
                        intent_id,
                        cause: format!("{cause}; resolving it failed: {error}"),
                    }),
                }
            }
            Err(error) => Err(error),
        }
    }

    fn record_verified_position(&self, position: Position) {
        self.verified_position.set(position.max(self.verified_position.get()));
    }
}
