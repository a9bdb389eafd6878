//! Closures that run once for an idempotency key.

use super::{Database, KeyVerdict, ReadWriteTransaction, create_mismatch_error};
use crate::{Error, Result};

/// The result of [`Database::run_transaction_once`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the key may have been aborted"]
pub struct KeyedRun<T> {
    pub verdict: KeyVerdict,
    /// What the closure returned. `None` if the key had its verdict already, so this call wrote nothing.
    pub value: Option<T>,
}

impl Database {
    /// As [`Self::run_transaction`], unless `idempotency_key` has a verdict. The attempt that commits gives it one.
    pub async fn run_transaction_once<T, E, F>(
        &self,
        idempotency_key: &str,
        mut body: impl FnMut(ReadWriteTransaction) -> F,
    ) -> Result<KeyedRun<T>, E>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        let mut transaction = self.begin_transaction();
        loop {
            if let Some(verdict) = transaction.use_idempotency_key(idempotency_key).await? {
                return Ok(KeyedRun { verdict, value: None });
            }
            let value = body(transaction.create_closure_handle()).await.inspect_err(|_| transaction.abort())?;
            match transaction.commit_or_retry().await? {
                Some(next_attempt) => transaction = next_attempt,
                None => {
                    let verdict = transaction.get_verdict().ok_or_else(create_mismatch_error)?.into();
                    return Ok(KeyedRun { verdict, value: Some(value) });
                }
            }
        }
    }
}
