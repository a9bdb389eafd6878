//! Adds the row to a stored rejection, which has only the row's version, or the results to a commit.
//!
//! A small row in a memory layer is added on the node's thread. Any other is read by a job, which
//! the driver runs when the connection has room for the row. A waiting job holds no row.

use std::sync::Arc;

use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::log::{Batch, LogHead, StoredVerdict};
use slotdb_format::model::{Consistency, Query, QueryResult, ReadRequest, ReadResponse, ReadTimeouts};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{ClientResponse, Refusal, RequestError};
use slotdb_lsm::LoadError;
use slotdb_txn::{Catalog, Snapshot};

use crate::reads::read_view::ReadView;

pub struct VerdictJob {
    pub(crate) connection_id: ConnectionId,
    pub(crate) intent_id: IntentId,
    pub(crate) verdict: StoredVerdict,
    pub(crate) snapshot: Snapshot,
    /// The verdict is a failure from a state that may have missed a purge. It is sent only if its entry is retained.
    pub(crate) needs_history: bool,
    /// Set if the driver must check the verdict; see [`crate::ReceivedSubmission::with_checked_repeats`].
    pub repeat: Option<RepeatedVerdict>,
    /// These three limit the readable history, as in [`crate::Output::ReadHistory`].
    pub catalog: Arc<Catalog>,
    pub head: LogHead,
    pub log_time: Timestamp,
}

/// A verdict from the record of a writer or of an idempotency key, and not from the evaluation of the submission.
#[derive(Clone)]
pub struct RepeatedVerdict {
    /// The submission resolves an id or a key.
    pub is_resolve: bool,
    /// Has the entry at the verdict's position. `None` if that must be read from the history.
    pub batch: Option<Arc<Batch>>,
}

impl VerdictJob {
    pub fn get_connection_id(&self) -> ConnectionId {
        self.connection_id
    }

    /// Moves a job that has waited long to `view`'s snapshot, so that it keeps no released memory layer alive.
    /// The verdict then has no row if that row has since been written.
    pub fn advance_snapshot(&mut self, view: &ReadView) {
        if view.snapshot.get_position() >= self.snapshot.get_position() {
            self.snapshot = view.snapshot.clone();
            self.repeat.iter_mut().for_each(|repeat| repeat.batch = None);
        }
    }

    /// After an error the driver closes the connection, and the client sends the intent again.
    /// `read_history` answers a read as for [`crate::Output::ReadHistory`], by the newest checkpoint in the bucket.
    pub async fn execute<F>(self, read_history: impl FnOnce(ReadRequest) -> F) -> Result<ClientResponse, LoadError>
    where
        F: Future<Output = Result<ReadResponse, RequestError>>,
    {
        let mut verdict = self.snapshot.complete_verdict(&self.verdict).await?;
        if let Some(results) = self.repeat.and_then(|repeat| repeat.batch?.find_results(verdict.position)) {
            verdict.results = results;
        } else if self.verdict.outcome.has_results() || self.needs_history {
            let position = verdict.position;
            let request = ReadRequest {
                query: Query::Results { position, idempotency_key: None },
                consistency: Consistency::AtPosition(position),
                min_position: position,
                unfolded: Vec::new(),
                timeouts: ReadTimeouts::default(),
            };
            match read_history(request).await.map(|response| response.result) {
                Ok(QueryResult::Results(results)) => verdict.results = results,
                Err(RequestError::Refused(Refusal::NotRetained { .. })) if !self.needs_history => {
                    verdict.are_results_lost = true
                }
                result => return Err(LoadError(format!("reading the results at position {position} gave {result:?}"))),
            }
        }
        Ok(ClientResponse::from_verdict(self.intent_id, verdict))
    }
}
