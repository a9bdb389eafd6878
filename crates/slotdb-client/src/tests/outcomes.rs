//! Refused against unknown, the settled watermark, and the limits.

use super::*;

#[test]
fn overload_is_returned_at_once_and_settles_the_id() {
    let mut scenario = Scenario::new();
    let (refused, first) = scenario.send_transaction();
    scenario.refuse_intent(refused, Refusal::Overloaded);
    assert_eq!(scenario.get_result(refused), Some(&Err(RefusalReason::Overloaded.into())));
    let (_, second) = scenario.send_transaction();
    assert_eq!((second.intent.id.writer_id, second.intent.settled_below), (first.intent.id.writer_id, Sequence(1)));
}

#[test]
fn refusal_after_an_ambiguous_attempt_is_an_unknown_outcome() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    scenario.reset_connection();
    scenario.take_messages();
    scenario.refuse_intent(started, Refusal::PermissionDenied("writes".into()));
    let result = scenario.get_result(started);
    assert!(
        matches!(result, Some(Err(ClientError::OutcomeUnknown { intent_id, .. })) if Some(intent_id.intent_id) == started.intent_id)
    );
}

#[test]
fn ambiguous_write_is_retried_through_overload() {
    let mut scenario = Scenario::new();
    let (started, submission) = scenario.send_transaction();
    scenario.reset_connection();
    scenario.take_messages();
    scenario.refuse_intent(started, Refusal::Overloaded);
    assert!(scenario.get_result(started).is_none() && scenario.take_submissions().is_empty());
    scenario.advance_ms(50);
    assert_eq!(scenario.take_submissions(), [(submission, Route::Log)]);
}

#[test]
fn write_that_was_never_transmitted_is_refused() {
    let mut scenario = Scenario::new();
    let started = scenario.start_request(create_transaction(1));
    scenario.reset_connection();
    scenario.advance_ms(10_000);
    assert!(matches!(scenario.get_result(started), Some(Err(ClientError::Refused(RefusalReason::Unavailable(_))))));
}

#[test]
fn unknown_outcome_retires_the_writer_id() {
    let mut scenario = Scenario::new();
    let (unknown, first) = scenario.send_transaction();
    scenario.advance_ms(5_000);
    scenario.start_request(create_transaction(1));
    scenario.advance_ms(5_000);
    assert!(matches!(scenario.get_result(unknown), Some(Err(ClientError::OutcomeUnknown { .. }))));
    scenario.start_request(create_transaction(1));
    let submissions = scenario.take_submissions();
    let [(older, _), (newer, _)] = &submissions[..] else { panic!("expected two submissions: {submissions:?}") };
    assert_eq!((older.intent.id.writer_id, older.intent.settled_below), (first.intent.id.writer_id, Sequence(0)));
    assert_ne!(newer.intent.id.writer_id, first.intent.id.writer_id);
}

#[test]
fn watermark_stays_at_the_oldest_undecided_intent() {
    let mut scenario = Scenario::new();
    let (oldest, _) = scenario.send_transaction();
    let (middle, _) = scenario.send_transaction();
    scenario.commit_intent(middle, 1);
    assert_eq!(scenario.send_transaction().1.intent.settled_below, Sequence(0));
    scenario.commit_intent(oldest, 2);
    assert_eq!(scenario.send_transaction().1.intent.settled_below, Sequence(2));
}

#[test]
fn concurrent_resolves_of_one_id_share_its_verdict() {
    let mut scenario = Scenario::new();
    let id = IntentId { writer_id: WriterId(9), sequence: Sequence(4) };
    let resolves = [(); 2].map(|()| scenario.start_request(Request::Resolve(id)));
    assert_eq!(
        scenario.take_submissions()[0].0.intent,
        Intent { id, settled_below: Sequence(0), operation: Operation::Abort }
    );
    scenario.commit_intent(resolves[0], 3);
    assert!(resolves.iter().all(|started| matches!(scenario.get_result(*started), Some(Ok(_)))));
}

#[test]
fn requests_past_the_limits_wait_and_then_are_refused() {
    let limits = ClientLimits { max_in_flight_requests: 2, max_pending_requests: 3, ..ClientLimits::default() };
    let mut scenario = Scenario::with_config(7, 3, limits);
    let started = [(); 3].map(|()| scenario.start_request(create_transaction(1)));
    assert_eq!(scenario.take_submissions().len(), 2);
    let result = scenario.client.start_request(scenario.now, create_transaction(1), DEFAULT_TIMEOUT);
    assert_eq!(result, Err(RefusalReason::QueueFull.into()));
    scenario.commit_intent(started[0], 1);
    assert_eq!(Some(scenario.take_submissions()[0].0.intent.id), started[2].intent_id);
}

#[test]
fn closing_separates_transmitted_from_queued_writes() {
    let mut scenario = Scenario::new();
    let (transmitted, _) = scenario.send_transaction();
    let queued = scenario.start_request(create_transaction(1));
    scenario.client.close();
    scenario.run_step();
    assert!(matches!(scenario.get_result(transmitted), Some(Err(ClientError::OutcomeUnknown { .. }))));
    assert_eq!(scenario.get_result(queued), Some(&Err(RefusalReason::Closed.into())));
}

#[test]
fn refused_retries_back_off() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    scenario.reset_connection();
    scenario.take_messages();
    for delay_ms in [50, 100] {
        scenario.refuse_intent(started, Refusal::Overloaded);
        scenario.advance_ms(delay_ms - 1);
        assert!(scenario.take_submissions().is_empty());
        scenario.advance_ms(1);
        assert_eq!(scenario.take_submissions().len(), 1);
    }
}

#[test]
fn stuck_request_retires_its_writer_id_before_the_record_reaches_the_limit() {
    let mut scenario = Scenario::new();
    let (stuck, first) = scenario.send_transaction();
    for position in 1..=MAX_UNSETTLED_PER_WRITER {
        let (started, submission) = scenario.send_transaction();
        assert_eq!(submission.intent.id.writer_id, first.intent.id.writer_id);
        scenario.commit_intent(started, position);
        scenario.results.clear();
    }
    let (_, next) = scenario.send_transaction();
    assert!(next.intent.id.writer_id != first.intent.id.writer_id && next.intent.count_unsettled() == 0);
    scenario.commit_intent(stuck, MAX_UNSETTLED_PER_WRITER + 1);
    assert!(matches!(scenario.get_result(stuck), Some(Ok(_))));

    let id = IntentId { sequence: Sequence(MAX_UNSETTLED_INTENTS + 1), ..first.intent.id };
    let intent = Intent { id, ..first.intent.clone() };
    assert!(intent.validate().unwrap_err().0.contains("oldest unanswered request"));
    assert_eq!(Intent { settled_below: Sequence(1), ..intent.clone() }.validate(), Ok(()));
    assert_eq!(Intent { operation: Operation::Abort, ..intent }.validate(), Ok(()));
}

#[test]
fn resolve_says_never_stored_only_for_a_write_that_never_took_route_direct() {
    let create_insert =
        |route| Request::Write { operation: Operation::Insert(Insert::new("orders", 1, vec![1])), route };
    let foreign_id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
    for (request, expected) in [
        (create_transaction(1), true),
        (create_insert(Route::Auto), true),
        (Request::ResolveKeyed(foreign_id), true),
        (create_insert(Route::Direct), false),
        (Request::Resolve(foreign_id), false),
    ] {
        let mut scenario = Scenario::with_config(7, 1, ClientLimits::default());
        let intent_id = scenario.start_request(request).intent_id.unwrap();
        scenario.take_submissions();
        scenario.client.fail_waiting_requests(&RefusalReason::Closed);
        scenario.start_request(Request::Resolve(intent_id));
        for _ in 0..2 {
            let messages = scenario.take_messages();
            assert_eq!(messages.len(), 1);
            assert_eq!(matches!(messages[0], ClientRequest::AbortUnstored { .. }), expected);
            scenario.reset_connection();
            while scenario.client.link.get_connection_id().is_none() {
                scenario.advance_ms(1);
            }
        }
    }
}
