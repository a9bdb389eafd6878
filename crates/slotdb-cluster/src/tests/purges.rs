//! A node does not answer a read of the past from its memory if a purge may have erased that past.

use slotdb_format::ids::{ConnectionId, IntentId, Position, RequestId, Sequence, WriterId};
use slotdb_format::log::SealedBatch;
use slotdb_format::model::*;
use slotdb_format::store::ObjectName;
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_txn::{Checkpoint, Sequencer, State};

use super::script::{LEADER, OWN_ADDRESS, Peer, Script, create_cursor};
use crate::wire::{Heartbeat, PeerMessage};
use crate::{Input, Output};

#[derive(Debug, PartialEq)]
enum Source {
    Memory,
    Bucket,
    Waiting,
}

/// A follower whose log creates a table, and then has `operations`.
pub fn create_follower(operations: impl IntoIterator<Item = Operation>) -> Script {
    let (mut script, cursor) = (Script::new_follower(&[OWN_ADDRESS]), create_cursor());
    let mut sequencer = Sequencer::new(&State::new(Checkpoint::empty_at_latest_version()));
    let operations =
        [Operation::CreateTable { name: "rows".into(), options: Default::default() }].into_iter().chain(operations);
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
        script.node.handle_timeout(script.get_now());
        let sources = std::iter::from_fn(|| script.node.poll_output()).filter_map(|output| match output {
            Output::ExecuteRead(_) | Output::Respond { response: ClientResponse::Read { result: Ok(_), .. }, .. } => {
                Some(Source::Memory)
            }
            Output::UpdateWatches(update) if update.has_reads() => Some(Source::Memory),
            Output::ReadHistory { .. } => Some(Source::Bucket),
            _ => None,
        });
        assert_eq!(sources.last().unwrap_or(Source::Waiting), expected, "{query:?}");
    }
}

#[test]
fn resumed_node_reads_the_past_only_once_it_is_current() {
    let mut script = create_follower([Operation::Abort]);
    script.run_for(5000);
    assert_source(&mut script, Source::Memory);
    script.stall_node(5000);
    assert_source(&mut script, Source::Waiting);
}

#[test]
fn past_before_a_purge_is_read_from_memory_only_while_the_purge_cannot_have_finished() {
    let mut script = create_follower([Operation::Purge { position: None }]);
    assert_source(&mut script, Source::Memory);
    script.run_for(5000);
    assert_source(&mut script, Source::Bucket);
}

#[test]
fn past_beyond_the_retention_is_not_read_from_memory() {
    let mut script = create_follower([Operation::SetRetention { history_ms: Some(6000), idempotency_key_ms: None }]);
    script.run_for(5000);
    assert_source(&mut script, Source::Memory);
    script.run_for(1100);
    assert_source(&mut script, Source::Bucket);
}

/// Intent 1 creates a row, intent 2 has results, and intent 3 is rejected with the row.
fn create_writes() -> Vec<Operation> {
    let create = MutationKind::Create { value: Value::Json(r#"{"n":1}"#.into()), ttl_ms: None };
    let increment = MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None };
    let write_row = |kind| {
        let mutations = vec![Mutation { table: "rows".into(), key: 1.into(), kind }];
        Operation::Transaction(Transaction { mutations, ..Transaction::default() })
    };
    [create.clone(), increment, create].map(write_row).into()
}

/// Sends the intent with `sequence` again. Returns where the content of its verdict comes from.
fn repeat_write(script: &mut Script, sequence: u64) -> Option<Source> {
    let id = IntentId { writer_id: WriterId(1), sequence: Sequence(sequence) };
    let intent = Intent { id, settled_below: Sequence(0), operation: create_writes().remove(sequence as usize - 1) };
    let submission = Submission { unfolded: Vec::new(), intent }.into();
    let request = ClientRequest::Submit { submission, route: Route::Log };
    script.node.handle_input(script.get_now(), Input::Client { connection_id: ConnectionId(1), request });
    let sources = std::iter::from_fn(|| script.node.poll_output()).filter_map(|output| match output {
        Output::Respond {
            response: ClientResponse::Decided { .. } | ClientResponse::DecidedWithResults { .. },
            ..
        } => Some(Source::Memory),
        Output::CompleteVerdict(_) => Some(Source::Bucket),
        _ => None,
    });
    sources.last()
}

#[test]
fn node_that_may_have_missed_a_purge_repeats_no_results_or_row_from_memory() {
    let mut script = create_follower(create_writes());
    script.run_for(5000);
    assert_eq!([1, 2, 3].map(|sequence| repeat_write(&mut script, sequence)), [const { Some(Source::Memory) }; 3]);
    script.hanging_name = Some(ObjectName::Floor);
    // The node is no standby, loses its leader, and completes no round of reading.
    let heartbeat = Heartbeat { rank: 2, cursor: Some(create_cursor()), ..Heartbeat::default() };
    script.set_peer(LEADER, Peer::Paused);
    script.send_from(LEADER, PeerMessage::Heartbeat(heartbeat.into()));
    script.run_for(5000);
    let expected = [Source::Memory, Source::Bucket, Source::Bucket].map(Some);
    assert_eq!([1, 2, 3].map(|sequence| repeat_write(&mut script, sequence)), expected);
}

/// A lookup in the bucket scans every slot since the checkpoint.
#[test]
fn stale_node_that_has_a_leader_repeats_results_and_rows_once_it_is_current() {
    let mut script = create_follower(create_writes());
    script.run_for(5000);
    script.stall_node(5000);
    assert_eq!([1, 2, 3].map(|sequence| repeat_write(&mut script, sequence)), [Some(Source::Memory), None, None]);
    script.run_for(600);
    assert!(
        matches!(script.responses[..], [ClientResponse::DecidedWithResults { .. }, ClientResponse::Decided { .. }]),
        "{:?}",
        script.responses
    );
}

#[test]
fn results_from_before_a_purge_are_not_repeated_from_memory() {
    let mut script = create_follower(create_writes().into_iter().chain([Operation::Purge { position: None }]));
    script.run_for(5000);
    assert_eq!(repeat_write(&mut script, 2), Some(Source::Bucket));
}

#[test]
fn results_beyond_the_retention_are_not_repeated_from_memory() {
    let retention = Operation::SetRetention { history_ms: Some(6000), idempotency_key_ms: None };
    let mut script = create_follower(create_writes().into_iter().chain([retention]));
    script.run_for(5000);
    assert_eq!(repeat_write(&mut script, 2), Some(Source::Memory));
    script.run_for(1100);
    assert_eq!(repeat_write(&mut script, 2), Some(Source::Bucket));
}
