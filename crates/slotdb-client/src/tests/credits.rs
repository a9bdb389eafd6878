//! Which writes wait for credit, and how their wait ends.

use slotdb_format::wire::{INITIAL_CREDIT_LIMIT, WriteLimit};

use super::*;

const LARGE_BYTES: usize = 100_000;

#[test]
fn write_waits_only_for_the_credit_of_its_own_size_class() {
    let mut scenario = Scenario::new();
    let large: Vec<_> = (0..6).map(|_| scenario.start_request(create_transaction(LARGE_BYTES))).collect();
    assert_eq!(scenario.take_submissions().len(), INITIAL_CREDIT_LIMIT.div_ceil(LARGE_BYTES));
    let (small, submission) = scenario.send_transaction();
    assert_eq!(Some(submission.intent.id), small.intent_id);
    scenario.commit_intent(large[0], 1);
    assert_eq!(scenario.take_submissions().len(), 1);
    scenario.respond(ClientResponse::CreditLimit(1));
    scenario.commit_intent(large[1], 2);
    assert_eq!(scenario.take_submissions().len(), 0);
    scenario.respond(ClientResponse::CreditLimit(1 << 20));
    assert_eq!(scenario.take_submissions().len(), 2);
}

#[test]
fn attempt_carries_the_rest_of_its_timeout() {
    let mut scenario = Scenario::new();
    scenario.start_request(create_transaction(1));
    scenario.advance_ms(300);
    assert!(matches!(scenario.take_messages()[..], [ClientRequest::SubmitWithTimeout { timeout_ms: 9700, .. }]));
}

#[test]
fn write_without_credit_is_refused_at_half_of_its_timeout_unless_it_may_have_been_applied() {
    for is_ambiguous in [false, true] {
        let mut scenario = Scenario::new();
        let started = [0; 2].map(|_| scenario.start_request(create_transaction(1)));
        if is_ambiguous {
            scenario.take_messages();
            scenario.reset_connection();
        }
        scenario.respond(ClientResponse::CreditLimit(1));
        assert_eq!(scenario.take_submissions().len(), 1);
        for elapsed_ms in (10..=5000).step_by(10) {
            assert_eq!(scenario.get_result(started[1]), None, "elapsed_ms is {elapsed_ms}");
            scenario.client.handle_progress(scenario.now, scenario.connection_id);
            scenario.advance_ms(10);
        }
        let refusal = Err(RefusalReason::LimitReached(WriteLimit::Credit).into());
        assert_eq!(scenario.get_result(started[1]), (!is_ambiguous).then_some(&refusal));
    }
}

/// Offers 6 writes a millisecond for 30 s to a first-in, first-out bottleneck that takes 2.
#[test]
fn overload_keeps_the_bottleneck_busy_without_unknown_outcomes() {
    let (mut scenario, mut queue, mut responses) = (Scenario::new(), VecDeque::new(), VecDeque::new());
    for _ in 0..30_000 {
        scenario.now = scenario.now + Duration::from_millis(1);
        scenario.client.handle_progress(scenario.now, scenario.connection_id);
        for _ in 0..6 {
            scenario.start_request(create_transaction(1));
        }
        queue.extend(scenario.take_submissions().into_iter().map(|(submission, _)| submission.intent.id));
        let due_at = scenario.now + Duration::from_millis(70);
        responses.extend(queue.drain(..queue.len().min(2)).map(|intent_id| (due_at, intent_id)));
        while let Some((_, intent_id)) = responses.pop_front_if(|(due_at, _)| *due_at <= scenario.now) {
            let verdict = Verdict::new(Position(1), Outcome::Committed);
            scenario.respond(ClientResponse::Decided { intent_id, verdict });
        }
    }
    let verdict_count = scenario.results.values().filter(|result| result.is_ok()).count();
    let is_unknown = |result: &&Result<_, _>| matches!(result, Err(ClientError::OutcomeUnknown { .. }));
    let unknown_count = scenario.results.values().filter(is_unknown).count();
    assert!(verdict_count >= 59_000 && unknown_count == 0, "{verdict_count} verdicts, {unknown_count} unknown");
}

#[test]
fn reads_and_resolves_do_not_wait_for_writes_in_flight() {
    let mut scenario = Scenario::with_config(7, 3, ClientLimits { max_in_flight_requests: 2, ..Default::default() });
    let writes = [0; 4].map(|_| scenario.start_request(create_transaction(1)));
    assert_eq!(scenario.take_messages().len(), 2);
    scenario.start_request(Request::Resolve(IntentId { writer_id: WriterId(1), sequence: Sequence(0) }));
    for _ in 0..2 {
        scenario.start_request(Request::Status);
    }
    assert!(matches!(
        scenario.take_messages()[..],
        [ClientRequest::SubmitWithTimeout { .. }, ClientRequest::Status { .. }]
    ));
    scenario.commit_intent(writes[0], 1);
    assert_eq!(Some(scenario.take_submissions()[0].0.intent.id), writes[2].intent_id);
}

#[test]
fn write_behind_a_full_socket_is_refused_at_half_of_its_timeout() {
    let mut scenario = Scenario::new();
    let started = scenario.start_request(create_transaction(1));
    scenario.client.handle_write_blocked();
    scenario.advance_ms(4999);
    assert_eq!(scenario.get_result(started), None);
    scenario.advance_ms(1);
    assert_eq!(scenario.get_result(started), Some(&Err(RefusalReason::LimitReached(WriteLimit::Credit).into())));
}

#[test]
fn hold_passes_bulk_writes_that_fill_the_credit_and_the_limits_of_its_client() {
    let limits = ClientLimits { max_in_flight_requests: 16, max_pending_requests: 32, ..Default::default() };
    for credit_limit in [1, INITIAL_CREDIT_LIMIT as u64] {
        let mut scenario = Scenario::with_config(7, 3, limits);
        scenario.start_request(create_transaction(1));
        scenario.respond(ClientResponse::CreditLimit(credit_limit));
        while scenario.client.start_request(scenario.now, create_transaction(1), DEFAULT_TIMEOUT).is_ok() {}
        assert_eq!(scenario.take_submissions().len(), if credit_limit == 1 { 1 } else { 15 });
        let kind = MutationKind::Create { value: vec![0].into(), ttl_ms: Some(1000) };
        let mutations = vec![Mutation { table: "seats".into(), key: Key::from(1), kind }];
        let operation = Operation::Transaction(Transaction { mutations, ..Transaction::default() });
        let hold = scenario.start_request(Request::Write { operation, route: Route::Log });
        assert_eq!(Some(scenario.take_submissions()[0].0.intent.id), hold.intent_id);
    }
}

#[test]
fn large_bulk_write_takes_its_turn_among_smaller_ones() {
    let mut scenario = Scenario::new();
    let started = [1, 1, LARGE_BYTES, 1].map(|value_bytes| scenario.start_request(create_transaction(value_bytes)));
    scenario.respond(ClientResponse::CreditLimit(1));
    let sent_counts = [0, 1, 2].map(|index| {
        let sent_count = scenario.take_submissions().len();
        scenario.commit_intent(started[index], index as u64 + 1);
        sent_count
    });
    assert_eq!(sent_counts, [1, 1, 2]);
}

#[test]
fn low_limit_outlasts_its_connection_and_ends_if_the_next_node_sends_none() {
    let mut scenario = Scenario::new();
    let started = [0; 40].map(|_| scenario.start_request(create_transaction(1000)));
    scenario.respond(ClientResponse::CreditLimit(1000));
    assert_eq!(scenario.take_submissions().len(), 1);
    scenario.reset_connection();
    assert_eq!(scenario.take_submissions().len(), 1);
    let sent_counts = (0..6).map(|index| {
        scenario.commit_intent(started[index], index as u64 + 1);
        scenario.take_submissions().len()
    });
    assert_eq!(sent_counts.sum::<usize>(), started.len() - 1);
}
