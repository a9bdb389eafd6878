//! A node that skips to a checkpoint has not seen the entries before it, and one of those may be a pending write's.

use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::log::{Entry, Origin, SealedBatch, StoredOutcome};
use slotdb_format::model::{Operation, Transaction};
use slotdb_format::wire::{ClientResponse, RequestError};

use super::script::{OWN_ADDRESS, Script, create_cursor};

/// `operation` is pending while the node skips to a state that no longer has its verdict. Returns the responses.
fn skip_verdict(operation: Operation) -> Vec<ClientResponse> {
    let mut script = Script::new_follower(&[OWN_ADDRESS]);
    script.submit_operation(0, operation);
    script.run_for(1);
    let intent_id = IntentId { writer_id: WriterId(1), sequence: Sequence(1) };
    let origin =
        Origin { intent_id, settled_below: Sequence(1), outcome: StoredOutcome::Committed, first_position: None };
    let (cursor, now) = (create_cursor(), script.get_now());
    let entries = vec![Entry { origin: Some(origin), effects: Vec::new() }];
    script.node.replica.accept_committed(SealedBatch::seal(
        cursor.epoch.unwrap().id,
        cursor.head,
        now.wall_clock,
        entries,
    ));
    script.node.ingress.handle_skipped_entries(now.instant);
    script.run_for(1000);
    assert_eq!(script.node.ingress.get_pending_count(), 0);
    script.responses.retain(|response| matches!(response, ClientResponse::SubmitFailed { .. }));
    script.responses
}

#[test]
fn write_whose_verdict_was_skipped_gets_no_error() {
    assert_eq!(skip_verdict(Operation::Transaction(Transaction::default())), []);
}

#[test]
fn resolve_whose_verdict_was_skipped_reports_that_it_is_not_retained() {
    let [ClientResponse::SubmitFailed { error: RequestError::Invalid(error), .. }] =
        &skip_verdict(Operation::Abort)[..]
    else {
        panic!("expected one error")
    };
    assert!(error.0.contains("no longer retained"), "{error}");
}
