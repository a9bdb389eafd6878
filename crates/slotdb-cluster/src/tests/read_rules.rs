//! Every kind of read, at every consistency, on a node whose state may be outdated.

use std::time::Duration;

use slotdb_format::ids::{ConnectionId, Position, RequestId};
use slotdb_format::model::*;
use slotdb_format::wire::{ClientRequest, ClientResponse};

use super::purges::create_follower;
use super::script::Script;
use crate::{Input, Output};

type Read = (Query, Consistency);

const CONNECTION_ID: ConnectionId = ConnectionId(1);

fn list_queries() -> Vec<Query> {
    let (table, range) = (Name::from("rows"), KeyRange::all());
    let create_scan = |selection| Query::Scan {
        table: table.clone(),
        index: None,
        range: range.clone(),
        is_reverse: false,
        limit: 10,
        selection,
    };
    vec![
        Query::Get { keys: vec![(table.clone(), 1.into())] },
        create_scan(None),
        create_scan(Some(Selection { output: ScanOutput::Count, ..Selection::default() }.into())),
        Query::SplitKeys { table: table.clone(), index: None, range: range.clone(), part_count: 2 },
        Query::Tables,
        Query::Conflicts { after: Position(0), limit: 10 },
        Query::KeyVerdict { idempotency_key: "key".into() },
        Query::Changes { table, range, after: Position(1) },
        Query::WatchProgress,
    ]
}

fn send_read(script: &mut Script, (query, consistency): Read) {
    let timeouts = Default::default();
    let request = ReadRequest { query, consistency, min_position: Position(0), unfolded: Vec::new(), timeouts };
    let request = ClientRequest::Read { request_id: RequestId(1), request };
    script.node.handle_input(script.get_now(), Input::Client { connection_id: CONNECTION_ID, request });
}

/// Sends each query at each consistency that needs no barrier. Returns those that the node answers without a
/// new proof, and those that it does not.
fn partition_reads(script: &mut Script) -> (Vec<Read>, Vec<Read>) {
    let head = script.node.get_log_head();
    let past = [Consistency::AtPosition(head.position), Consistency::AtTime(head.time.add_offset_ms(-1))];
    let reads = [Consistency::Local, Consistency::Stale].into_iter().chain(past).flat_map(|consistency| {
        let is_valid = move |query: &Query| *query != Query::WatchProgress || consistency == Consistency::Local;
        list_queries().into_iter().filter(is_valid).map(move |query| (query, consistency))
    });
    let is_answered = |read: &Read| {
        send_read(script, read.clone());
        script.node.handle_timeout(script.get_now());
        let answers = std::iter::from_fn(|| script.node.poll_output()).filter(|output| match output {
            Output::ExecuteRead(_) | Output::ReadHistory { .. } => true,
            Output::Respond { response: ClientResponse::Read { result, .. }, .. } => result.is_ok(),
            Output::UpdateWatches(update) => update.has_reads(),
            _ => false,
        });
        answers.count() > 0
    };
    reads.partition(is_answered)
}

fn create_current_follower() -> Script {
    let mut script = create_follower([Operation::Abort]);
    script.run_for(5000);
    // The first read as of a time makes the node read the object `time-lags`.
    let time = script.node.get_log_head().time.add_offset_ms(-1);
    send_read(&mut script, (Query::Tables, Consistency::AtTime(time)));
    script.run_for(150);
    assert_eq!(partition_reads(&mut script).1, []);
    script
}

#[test]
fn node_that_may_have_missed_a_purge_answers_no_read() {
    let mut script = create_current_follower();
    script.stall_node(5000);
    assert_eq!(partition_reads(&mut script).0, []);
}

#[test]
fn node_whose_clock_has_missed_a_pause_answers_no_read() {
    let mut script = create_current_follower();
    let pause = Input::SuspectedPause { connection_id: CONNECTION_ID, duration: Duration::from_secs(5) };
    script.node.handle_input(script.get_now(), pause);
    assert_eq!(partition_reads(&mut script).0, []);
}

#[test]
fn pause_within_the_staleness_bound_delays_no_read() {
    let mut script = create_current_follower();
    let pause = Input::SuspectedPause { connection_id: CONNECTION_ID, duration: Duration::from_millis(30) };
    script.node.handle_input(script.get_now(), pause);
    assert_eq!(partition_reads(&mut script).1, []);
}
