//! Sends a verdict, with a rejection's row if that is small and in memory. Any other row needs a [`VerdictJob`],
//! as do the results of a repeated verdict whose entry has left the node's memory, whatever a purge or the retention may have erased,
//! and a repeat that the driver checks.

use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::limits::MAX_KEY_BYTES;
use slotdb_format::log::{StoredOutcome, StoredVerdict};
use slotdb_format::model::{Row, Verdict};
use slotdb_format::wire::ClientResponse;
use slotdb_txn::Snapshot;

use crate::node::effects::Effects;
use crate::node::io::Output;
use crate::reads::purge_check::PurgeCheck;
use crate::reads::verdict_job::{RepeatedVerdict, VerdictJob};
use crate::replica::Replica;

/// A response is about this large anyway if its key is, so such a row needs no flow control.
const MAX_INLINE_VALUE_BYTES: usize = MAX_KEY_BYTES;

/// Sends `verdict` to `connection_id`. `get_snapshot` gives the state that a rejection's row is read from.
/// `has_results` is false if the connection has not asked for results. `purge` is the check of the verdict's entry.
pub(super) fn send_verdict(
    connection_id: ConnectionId,
    intent_id: IntentId,
    (verdict, purge, repeat): (&StoredVerdict, PurgeCheck, Option<RepeatedVerdict>),
    get_snapshot: impl FnOnce() -> Snapshot,
    (replica, has_results): (&Replica, bool),
    effects: &mut Effects,
) {
    let is_failure = matches!(verdict.outcome, StoredOutcome::Rejected(_) | StoredOutcome::Invalid(_));
    let needs_history = purge == PurgeCheck::Unknown && is_failure;
    let needs_check = repeat.is_some() && (is_failure || has_results);
    let create_job = |snapshot| {
        let (verdict, catalog, head) =
            (verdict.clone(), replica.state.get_catalog().clone(), replica.get_cursor().head);
        // A state that is not current may lack a longer retention.
        let log_time = if purge == PurgeCheck::Unknown { head.time } else { replica.log_time.max(head.time) };
        VerdictJob { connection_id, intent_id, verdict, snapshot, needs_history, repeat, catalog, head, log_time }
    };
    if needs_history || needs_check {
        return effects.push(Output::CompleteVerdict(Box::new(create_job(get_snapshot()))));
    }
    if has_results && let StoredOutcome::CommittedWithResults(logged) = &verdict.outcome {
        let position = verdict.position;
        let find_results = || replica.find_results(position, None).filter(|_| purge == PurgeCheck::Excluded);
        return match if logged.is_empty() { find_results() } else { Some(logged.clone()) } {
            Some(results) => {
                effects.respond(connection_id, ClientResponse::DecidedWithResults { intent_id, position, results })
            }
            None => effects.push(Output::CompleteVerdict(Box::new(create_job(get_snapshot())))),
        };
    }
    let mut row = None;
    if verdict.outcome.find_rejection_with_row().is_some() {
        let snapshot = get_snapshot();
        let is_small = |row: &Row| row.value.as_bytes().len() <= MAX_INLINE_VALUE_BYTES;
        match snapshot.find_rejected_row_in_memory(verdict) {
            Some(found) if found.as_ref().is_none_or(is_small) => row = found,
            _ => return effects.push(Output::CompleteVerdict(Box::new(create_job(snapshot)))),
        }
    }
    let verdict = Verdict { results: Vec::new(), ..verdict.to_verdict(row) };
    effects.respond(connection_id, ClientResponse::Decided { intent_id, verdict });
}
