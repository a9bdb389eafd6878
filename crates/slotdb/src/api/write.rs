//! Submitting intents, inserts, and resolving unknown outcomes.

use futures::FutureExt;
use slotdb_client::{Reply, Request};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::model::{Insert, Operation};

use super::{Database, create_mismatch_error};
use crate::{
    Acknowledgement, Cause, Consistency, DenialCode, Error, IntentId, Key, KeyVerdict, Outcome, RefusalReason, Result,
    Value, Verdict, WriteId,
};

/// The result of an insert.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "an insert is rejected if a different row has its key"]
pub struct InsertReceipt {
    /// `None` if the direct path acknowledged the row, which is then durable but has no position yet.
    pub verdict: Option<Verdict>,
}

impl InsertReceipt {
    /// Whether the row is durable. `false` means that a different row already has the key.
    pub fn is_accepted(&self) -> bool {
        self.verdict.as_ref().is_none_or(Verdict::is_committed)
    }

    pub fn is_direct(&self) -> bool {
        self.verdict.is_none()
    }
}

/// Everything that the client knows about one write, for the history checkers.
#[doc(hidden)]
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub struct WriteReport {
    /// `None` if the client refused the operation before it numbered it.
    pub intent_id: Option<IntentId>,
    pub result: Result<Acknowledgement>,
}

impl WriteReport {
    fn into_receipt(self) -> Result<InsertReceipt> {
        let acknowledgement = self.result?;
        let intent_id = self.intent_id.ok_or_else(create_mismatch_error)?;
        let verdict = match acknowledgement {
            Acknowledgement::Stored => None,
            Acknowledgement::Decided(verdict) => Some(Verdict {
                intent_id,
                position: verdict.position,
                outcome: verdict.outcome,
                results: verdict.results,
                are_results_lost: verdict.are_results_lost,
            }),
        };
        Ok(InsertReceipt { verdict })
    }

    fn into_verdict(self) -> Result<Verdict> {
        self.into_receipt()?.verdict.ok_or_else(create_mismatch_error)
    }
}

impl Database {
    /// Writes a row with a client-made key. The first row with a key wins, and an identical one is accepted again.
    pub async fn insert(&self, table: &str, key: impl Into<Key>, value: impl Into<Value>) -> Result<InsertReceipt> {
        let insert = Insert { table: table.into(), table_id: None, key: key.into(), value: value.into() };
        let receipt = self.submit(Operation::Insert(insert)).await.into_receipt()?;
        Ok(InsertReceipt { verdict: receipt.verdict.map(Verdict::check_valid).transpose()? })
    }

    /// As [`Self::insert`] on the route `Log`, unless `idempotency_key` has a verdict. The nodes of an earlier
    /// `cluster_version` than 6 cannot decode that operation, so it is then a `create`.
    #[doc(hidden)]
    pub async fn insert_once(&self, insert: Insert, idempotency_key: String, cluster_version: u32) -> Result<Verdict> {
        let is_supported = cluster_version >= ClusterVersion::V6.to_number();
        let create_operation = if is_supported { Operation::KeyedInsert } else { Operation::Transaction };
        self.commit_operation(create_operation(insert.into_transaction(idempotency_key))).await
    }

    /// The final verdict of the id in an [`crate::Error::OutcomeUnknown`]: its own, or else
    /// [`Outcome::Aborted`], after which it is never applied. Any client may call it, any number of times.
    /// If the write had an idempotency key and this send of it was not applied, the result is that of [`Self::resolve_key`].
    pub async fn resolve_intent(&self, intent_id: impl Into<WriteId>) -> Result<Verdict> {
        let write_id: WriteId = intent_id.into();
        let create_request = if write_id.idempotency_key.is_some() { Request::ResolveKeyed } else { Request::Resolve };
        let result = self.execute_write(create_request(write_id.intent_id)).await.into_verdict();
        let result = match (result, &write_id.idempotency_key) {
            (Ok(Verdict { outcome: Outcome::Aborted, .. }), Some(key)) => {
                self.resolve_key(key).await.map_err(advise_repeat)
            }
            // A closure's attempt that fails leaves its key open, and a send that differs from the key's first is invalid.
            (Ok(verdict), Some(key)) if !verdict.is_committed() => {
                match self.resolve_key(key).await {
                    // Only the send's own verdict shows a named token why it was invalid.
                    Ok(key_verdict) if key_verdict.position == verdict.position => Ok(verdict),
                    // Such a token runs no closure with a key, so a repeat of its write gets the same verdict.
                    Err(Error::Refused(RefusalReason::PermissionDenied(cause)))
                        if cause.code == DenialCode::KeyResolution =>
                    {
                        Ok(verdict)
                    }
                    result => result,
                }
            }
            // The send's verdict is no longer retained. If its key has none either, that may have expired after a commit.
            (Err(error @ Error::InvalidInput(_)), Some(key)) => {
                match self.with_consistency(Consistency::Strong).lookup_key(key).await {
                    Ok(Some(KeyVerdict { position, outcome, results, are_results_lost })) => {
                        Ok(Verdict { intent_id: write_id.intent_id, position, outcome, results, are_results_lost })
                    }
                    Ok(None) | Err(Error::Refused(RefusalReason::PermissionDenied(_))) => Err(error),
                    Err(lookup_error) => Err(lookup_error),
                }
            }
            (result, _) => result,
        };
        result.map_err(|error| match error {
            Error::OutcomeUnknown { cause, .. } => Error::OutcomeUnknown { intent_id: write_id, cause },
            error => error,
        })
    }

    /// The first verdict of `idempotency_key`, or else [`Outcome::Aborted`], which every later use of the key then gets.
    /// [`Self::lookup_key`] leaves an unused key unused.
    pub async fn resolve_key(&self, idempotency_key: &str) -> Result<Verdict> {
        self.submit(Operation::ResolveKey(idempotency_key.to_owned())).await.into_verdict()
    }

    /// Submits any operation. The other write methods are built on this one.
    #[doc(hidden)]
    pub fn submit(&self, operation: Operation) -> impl Future<Output = WriteReport> {
        self.execute_write(Request::Write { operation, route: self.route })
    }

    pub(super) fn commit_operation(&self, operation: Operation) -> impl Future<Output = Result<Verdict>> {
        self.submit(operation).map(|report| report.into_verdict()?.check_valid())
    }

    /// Each `async fn` on this path would add a copy of `request` to the future of every write in flight.
    fn execute_write(&self, request: Request) -> impl Future<Output = WriteReport> {
        self.execute_request(request).map(|completion| {
            let result = completion.result.and_then(|reply| match reply {
                Reply::Written(acknowledgement) => Ok(acknowledgement),
                _ => Err(create_mismatch_error()),
            });
            WriteReport { intent_id: completion.intent_id, result }
        })
    }
}

/// A token that may not resolve keys can still get a key's verdict by repeating its write.
fn advise_repeat(error: Error) -> Error {
    match error {
        Error::Refused(RefusalReason::PermissionDenied(cause)) => {
            Error::Refused(RefusalReason::PermissionDenied(Cause::new(
                cause.code,
                format!(
                    "{cause}; this send was not applied, but another may be: repeat the write with its idempotency key to get the verdict"
                ),
            )))
        }
        error => error,
    }
}
