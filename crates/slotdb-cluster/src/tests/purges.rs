//! A node does not answer a read of the past from its memory if a purge may have erased that past.

use slotdb_format::ids::{ConnectionId, IntentId, Position, RequestId, Sequence, WriterId};
use slotdb_format::log::SealedBatch;
use slotdb_format::model::{Consistency, Intent, KeyRange, Operation, Query, ReadRequest, Submission};
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_txn::Sequencer;

use super::script::{OWN_ADDRESS, Script, create_cursor};
use crate::{Input, Output};

#[derive(Debug, PartialEq)]
enum Source {
    Memory,
    Bucket,
    Waiting,
}

/// A follower whose log creates a table, and then has `operation`.
fn create_follower(operation: Operation) -> Script {
    let (mut script, cursor) = (Script::new_follower(&[OWN_ADDRESS]), create_cursor());
    let mut sequencer = Sequencer::new(&script.node.replica.state);
    let operations = [Operation::CreateTable { name: "rows".into(), options: Default::default() }, operation];
    for (sequence, operation) in (0..).map(Sequence).zip(operations) {
        let intent =
            Intent { id: IntentId { writer_id: WriterId(1), sequence }, settled_below: Sequence(0), operation };
        let (submission, time) = (Submission { unfolded: Vec::new(), intent }, script.get_now().wall_clock);
        sequencer.sequence_submission(&submission, Default::default(), &Default::default(), time).unwrap();
    }
    let (time, entries) = sequencer.take_batch().unwrap();
    let batch = SealedBatch::seal(cursor.epoch.unwrap().id, cursor.head, time, entries);
    script.node.replica.accept_committed(batch);
    script.run_for(1);
    script
}

/// Requires that a read as of position 1, a watch from there, and a read of the next results use `expected`.
#[track_caller]
fn assert_source(script: &mut Script, expected: Source) {
    let watch = Query::Changes { table: "rows".into(), range: KeyRange::all(), after: Position(1) };
    for query in [Query::Tables, watch, Query::Results { position: Position(2), idempotency_key: None }] {
        let (consistency, timeouts) = (Consistency::AtPosition(Position(1)), Default::default());
        let request = ReadRequest {
            query: query.clone(),
            consistency,
            min_position: Position(0),
            unfolded: Vec::new(),
            timeouts,
        };
        let request = ClientRequest::Read { request_id: RequestId(1), request };
        script.node.handle_input(script.get_now(), Input::Client { connection_id: ConnectionId(1), request });
        let sources = std::iter::from_fn(|| script.node.poll_output()).filter_map(|output| match output {
            Output::ExecuteRead(_) | Output::Respond { response: ClientResponse::Read { result: Ok(_), .. }, .. } => {
                Some(Source::Memory)
            }
            Output::ReadHistory { .. } => Some(Source::Bucket),
            _ => None,
        });
        assert_eq!(sources.last().unwrap_or(Source::Waiting), expected, "{query:?}");
    }
}

#[test]
fn resumed_node_reads_the_past_only_once_it_is_current() {
    let mut script = create_follower(Operation::Abort);
    script.run_for(5000);
    assert_source(&mut script, Source::Memory);
    script.stall_node(5000);
    assert_source(&mut script, Source::Waiting);
}

#[test]
fn past_before_a_purge_is_read_from_memory_only_while_the_purge_cannot_have_finished() {
    let mut script = create_follower(Operation::Purge { position: None });
    assert_source(&mut script, Source::Memory);
    script.run_for(5000);
    assert_source(&mut script, Source::Bucket);
}
