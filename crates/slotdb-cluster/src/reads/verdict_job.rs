//! Adds the row to a stored rejection, which has only the row's version, or the results to a commit.
//!
//! A small row in a memory layer is added on the node's thread. Any other is read by a job, which
//! the driver runs when the connection has room for the row. A waiting job holds no row.

use std::sync::Arc;

use slotdb_format::ids::{ConnectionId, IntentId, Position};
use slotdb_format::log::{Batch, LogHead, StoredOutcome, StoredVerdict};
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
    /// If a rejection's row is unreadable and `may_omit_row` accepts the error, the verdict has no row.
    pub async fn execute<F>(
        self,
        read_history: impl Fn(ReadRequest) -> F,
        may_omit_row: impl FnOnce(&LoadError) -> bool,
    ) -> Result<ClientResponse, LoadError>
    where
        F: Future<Output = Result<ReadResponse, RequestError>>,
    {
        let result = match (self.snapshot.complete_verdict(&self.verdict).await, &self.verdict.outcome) {
            // The newest checkpoint has the values of a collected segment.
            (Err(error), StoredOutcome::Rejected(rejection)) if self.snapshot.has_missing_segment() => {
                let query = Query::Get { keys: vec![(rejection.table.clone(), rejection.key.clone())] };
                let response = read_history(create_past_read(query, self.snapshot.get_position())).await;
                match response.map(|response| response.result) {
                    Ok(QueryResult::Rows(mut rows)) => Ok(self
                        .verdict
                        .to_verdict(rows.pop().flatten().filter(|row| row.version < self.verdict.position))),
                    _ => Err(error),
                }
            }
            (result, _) => result,
        };
        let mut verdict = match result {
            Err(error) if may_omit_row(&error) => self.verdict.to_verdict(None),
            result => result?,
        };
        if let Some(results) = self.repeat.and_then(|repeat| repeat.batch?.find_results(verdict.position)) {
            verdict.results = results;
        } else if self.verdict.outcome.has_results() || self.needs_history {
            let position = verdict.position;
            let request = create_past_read(Query::Results { position, idempotency_key: None }, position);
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

fn create_past_read(query: Query, position: Position) -> ReadRequest {
    let consistency = Consistency::AtPosition(position);
    ReadRequest { query, consistency, min_position: position, unfolded: Vec::new(), timeouts: ReadTimeouts::default() }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures::FutureExt;
    use slotdb_format::ids::{NodeId, Sequence, WriterId};
    use slotdb_format::model::{Insert, Intent, Operation, Outcome, Row, Submission, TableOptions};
    use slotdb_format::segment::SegmentName;
    use slotdb_format::wire::EncodedSubmission;
    use slotdb_lsm::segments::MemorySegments;
    use slotdb_txn::{Checkpoint, Sequencer, State, build_segment};

    use super::*;

    const TIME: Timestamp = Timestamp(1);

    /// The rejection at position 3 of an insert whose row, of position 2, is in a segment that does not exist.
    fn create_job() -> VerdictJob {
        let mut state = State::new(Checkpoint::empty_at_latest_version());
        state.set_segment_reader(Arc::new(MemorySegments::default()));
        let mut sequencer = Sequencer::new(&state);
        let table = Operation::CreateTable { name: "t".into(), options: TableOptions::default() };
        let inserts = [1, 2].map(|byte_count| Operation::Insert(Insert::new("t", 1, vec![7; byte_count])));
        for (sequence, operation) in (0..).map(Sequence).zip([table].into_iter().chain(inserts)) {
            let intent =
                Intent { id: IntentId { writer_id: WriterId(1), sequence }, settled_below: sequence, operation };
            let inline = EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent });
            let separated = build_segment(state.get_catalog(), std::slice::from_ref(&inline), 1).submissions.remove(0);
            let forwarded = separated.map_or(inline, |other| other.to_encoded(SegmentName::new(TIME, NodeId(1), 0)));
            sequencer.sequence_forwarded(&forwarded, &Default::default(), TIME).unwrap();
        }
        let entries = sequencer.take_batch().unwrap().1;
        let origin = entries.get_entry(2).get_origin().unwrap();
        state.apply_batch(&Arc::new(Batch { first_position: Position(1), time: TIME, entries }));
        VerdictJob {
            connection_id: ConnectionId(0),
            intent_id: origin.intent_id,
            verdict: origin.to_stored_verdict(Position(3)),
            snapshot: state.get_snapshot(),
            needs_history: false,
            repeat: None,
            catalog: state.get_catalog().clone(),
            head: LogHead::default(),
            log_time: TIME,
        }
    }

    #[test]
    fn rejected_row_of_a_collected_segment_is_read_from_the_history() {
        let row = Row { key: 1.into(), value: vec![7].into(), version: Position(2), expires_at: None };
        let read_history = |request: ReadRequest| {
            assert_eq!(request.consistency, Consistency::AtPosition(Position(3)));
            let result = QueryResult::Rows(vec![Some(row.clone())]);
            ready(Ok(ReadResponse { position: Position(3), time: TIME, result }))
        };
        let response = create_job().execute(read_history, |_| true).now_or_never().unwrap();
        let Ok(ClientResponse::Decided { verdict, .. }) = response else { panic!("unexpected response {response:?}") };
        assert!(matches!(verdict.outcome, Outcome::Rejected(check) if check.row == Some(row)));

        let result =
            create_job().execute(|_| ready(Err(Refusal::Overloaded.into())), |_| false).now_or_never().unwrap();
        assert!(result.unwrap_err().0.contains("segments/00000000000000000001-"));
    }
}
