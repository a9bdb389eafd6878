//! Which writes of many connections a node sends on while the leader grants almost no credit, as that of [`Script`] does.

use std::time::Duration;

use slotdb_format::ids::{ConnectionId, IntentId, Sequence, WriterId};
use slotdb_format::model::{Insert, Intent, Mutation, MutationKind, Operation, Route, Submission, Transaction};
use slotdb_format::wire::{ClientResponse, Refusal, RequestError, WriteLimit};

use super::script::{OTHER, OWN_ADDRESS, Script};
use crate::wire::{MIN_CLUSTER_COST, PeerMessage};
use crate::{Input, ReceivedSubmission};

const CONNECTION_COUNT: u64 = 1000;
const ORDER_BYTES: usize = 2400;
const TIMEOUT_MS: u32 = 4000;

fn create_order() -> Operation {
    Operation::Insert(Insert::new("orders", 1, vec![7; ORDER_BYTES]))
}

/// The connection and the writer have the same `number`. The write was read from its socket `age` ago.
fn submit_write(script: &mut Script, number: u64, operation: Operation, age: Duration) {
    let id = IntentId { writer_id: WriterId(number.into()), sequence: Sequence(0) };
    let submission = Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
    let mut received = ReceivedSubmission::from_decoded(&submission, Route::Log, TIMEOUT_MS, usize::MAX);
    received.read_at = Some(script.get_now().instant - age);
    let input =
        Input::Submit { connection_id: ConnectionId(number), accepts_credit: true, submissions: vec![received] };
    script.node.handle_input(script.get_now(), input);
}

/// The writer and the timeout of each write that the node has forwarded since the last call.
fn take_forwarded(script: &mut Script) -> Vec<(u64, u32)> {
    let groups = script.write_messages.drain(..).map(|message| match message {
        PeerMessage::Forward { submissions, .. } => submissions,
        message => panic!("expected submissions, got {message:?}"),
    });
    groups.flatten().map(|submission| (submission.get_id().writer_id.0 as u64, submission.get_timeout_ms())).collect()
}

/// Each connection has sent one order. Returns how many the node has forwarded.
fn start_overload() -> (Script, u64) {
    let mut script = Script::new_follower(&[OTHER, OWN_ADDRESS]);
    (0..CONNECTION_COUNT).for_each(|number| submit_write(&mut script, number, create_order(), Duration::ZERO));
    script.run_for(100);
    let forwarded_count = take_forwarded(&mut script).len();
    assert!((1..=MIN_CLUSTER_COST / 3 / ORDER_BYTES).contains(&forwarded_count), "{forwarded_count} were forwarded");
    (script, forwarded_count as u64)
}

#[test]
fn hold_passes_the_orders_that_wait_although_each_is_the_only_one_of_its_connection() {
    let (mut script, _) = start_overload();
    let kind = MutationKind::Create { value: vec![0].into(), ttl_ms: Some(1000) };
    let mutations = vec![Mutation { table: "seats".into(), key: 1.into(), kind }];
    let hold = Operation::Transaction(Transaction { mutations, ..Transaction::default() });
    submit_write(&mut script, CONNECTION_COUNT, hold, Duration::ZERO);
    script.run_for(2);
    assert_eq!(take_forwarded(&mut script), [(CONNECTION_COUNT, TIMEOUT_MS)]);
}

#[test]
fn order_that_waits_for_half_of_its_timeout_is_refused_and_never_sent() {
    let (mut script, forwarded_count) = start_overload();
    let refusal = RequestError::from(Refusal::LimitReached(WriteLimit::Credit));
    let is_refusal =
        |response: &&_| matches!(response, ClientResponse::SubmitFailed { error, .. } if *error == refusal);
    let refusal_counts = [1800, 400, 3000].map(|duration_ms| {
        script.run_for(duration_ms);
        script.responses.iter().filter(is_refusal).count() as u64
    });
    assert_eq!(refusal_counts, [0, CONNECTION_COUNT - forwarded_count, CONNECTION_COUNT - forwarded_count]);
    assert_eq!(take_forwarded(&mut script), []);
}

#[test]
fn order_of_a_closed_connection_leaves_its_room_to_the_next_that_has_a_caller() {
    let (mut script, _) = start_overload();
    for number in 0..CONNECTION_COUNT - 1 {
        script.node.handle_input(script.get_now(), Input::ClientClosed(ConnectionId(number)));
    }
    script.run_for(300);
    assert!(matches!(take_forwarded(&mut script)[..], [(number, _)] if number == CONNECTION_COUNT - 1));
}

#[test]
fn timeout_counts_from_the_read_of_the_socket() {
    let mut script = Script::new_follower(&[OTHER, OWN_ADDRESS]);
    for (number, age_ms) in [(0, 1500), (1, TIMEOUT_MS)] {
        submit_write(&mut script, number, create_order(), Duration::from_millis(age_ms.into()));
    }
    script.run_for(300);
    assert_eq!(take_forwarded(&mut script), [(0, TIMEOUT_MS - 1500)]);
}

#[test]
fn new_resend_token_repeats_only_the_earlier_writes_that_stay_unanswered() {
    let mut script = Script::new_follower(&[OTHER, OWN_ADDRESS]);
    submit_write(&mut script, 0, create_order(), Duration::ZERO);
    script.run_for(10);
    take_forwarded(&mut script);
    script.resend_token += 1;
    script.run_for(100);
    submit_write(&mut script, 1, create_order(), Duration::ZERO);
    let numbers = [100, 1000].map(|duration_ms| {
        script.run_for(duration_ms);
        Vec::from_iter(take_forwarded(&mut script).into_iter().map(|(number, _)| number))
    });
    assert_eq!(numbers, [[1], [0]]);
}
