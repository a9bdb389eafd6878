//! When the client leaves a node, and when it stays.

use super::*;

#[test]
fn idle_client_has_no_deadline() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    scenario.commit_intent(started, 1);
    assert_eq!(scenario.client.get_deadline(), Instant::NEVER);
    scenario.reset_connection();
    assert_eq!((scenario.client.get_deadline(), scenario.node_indexes.len()), (Instant::NEVER, 1));
}

#[test]
fn silent_node_is_pinged_at_50_ms_and_left_at_100_ms() {
    let mut scenario = Scenario::new();
    let (_, submission) = scenario.send_transaction();
    scenario.advance_ms(49);
    assert_eq!(scenario.take_messages(), []);
    scenario.advance_ms(1);
    assert_eq!(scenario.take_messages(), [ClientRequest::Ping]);
    scenario.advance_ms(49);
    assert_eq!(scenario.node_indexes.len(), 1);
    scenario.advance_ms(1);
    assert_ne!(scenario.node_indexes[0], scenario.node_indexes[1]);
    assert_eq!(scenario.take_submissions(), [(submission, Route::Log)]);
}

#[test]
fn slow_node_that_answers_pings_is_kept() {
    let mut scenario = Scenario::new();
    scenario.send_transaction();
    for _ in 0..50 {
        scenario.advance_ms(90);
        assert_eq!(scenario.take_messages(), [ClientRequest::Ping]);
        scenario.respond(ClientResponse::Pong);
    }
    assert_eq!(scenario.node_indexes.len(), 1);
}

#[test]
fn node_that_answers_pings_late_gets_more_time() {
    let mut scenario = Scenario::new();
    scenario.send_transaction();
    for round_trip_ms in [40, 70, 130, 250] {
        scenario.advance_ms(50);
        assert_eq!(scenario.take_messages(), [ClientRequest::Ping]);
        scenario.advance_ms(round_trip_ms);
        scenario.respond(ClientResponse::Pong);
    }
    assert_eq!(scenario.node_indexes.len(), 1);
}

#[test]
fn late_pong_cancels_the_move_and_prevents_the_next() {
    for accepts_connections in [false, true] {
        let mut scenario = Scenario { answers_first_ping: false, ..Scenario::new() };
        let (started, _) = scenario.send_transaction();
        let first_id = scenario.connection_id;
        scenario.accepts_connections = accepts_connections;
        for _ in 0..20 {
            for _ in 0..20 {
                scenario.advance_ms(10);
                assert!(scenario.take_messages().iter().all(|message| *message == ClientRequest::Ping));
            }
            scenario.client.handle_response(scenario.now, first_id, ClientResponse::Pong);
        }
        assert_eq!((scenario.node_indexes.len(), &scenario.disconnected_ids[..]), (2, &[scenario.connection_id][..]));
        scenario.connection_id = first_id;
        scenario.refuse_intent(started, Refusal::Overloaded);
        assert_eq!(scenario.get_result(started), Some(&Err(RefusalReason::Overloaded.into())));
    }
}

#[test]
fn silent_connection_ends_with_its_socket_or_after_the_longest_ping_timeout() {
    for is_reset in [false, true] {
        let mut scenario = Scenario::new();
        let (started, submission) = scenario.send_transaction();
        let first_id = scenario.connection_id;
        scenario.accepts_connections = false;
        scenario.advance_ms(1649);
        assert!(!scenario.disconnected_ids.contains(&first_id));
        match is_reset {
            true => scenario.client.handle_closed(scenario.now, first_id, CloseReason::Failed("reset".to_owned())),
            false => scenario.advance_ms(1),
        }
        scenario.client.handle_connected(scenario.now, scenario.connection_id);
        assert_eq!(scenario.take_submissions(), [(submission, Route::Log)]);
        scenario.refuse_intent(started, Refusal::PermissionDenied("writes".into()));
        assert!(matches!(scenario.get_result(started), Some(Err(ClientError::OutcomeUnknown { .. }))));
    }
}

#[test]
fn delay_of_pongs_outlasts_its_connection() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    for round_trip_ms in [40, 70, 130] {
        scenario.advance_ms(50 + round_trip_ms);
        scenario.respond(ClientResponse::Pong);
    }
    scenario.reset_connection();
    scenario.take_messages();
    scenario.commit_intent(started, 1);
    scenario.send_transaction();
    scenario.advance_ms(250);
    assert_eq!(scenario.node_indexes.len(), 2);
}

#[test]
fn one_late_pong_does_not_delay_a_later_failover() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    scenario.advance_ms(50 + 45);
    scenario.respond(ClientResponse::Pong);
    scenario.commit_intent(started, 1);
    scenario.advance_ms(1000);
    scenario.send_transaction();
    scenario.advance_ms(100);
    assert_eq!(scenario.node_indexes.len(), 2);
}

#[test]
fn slow_handshake_does_not_delay_a_failover_once_a_request_was_answered_sooner() {
    let mut scenario = Scenario { accepts_connections: false, ..Scenario::new() };
    let started = scenario.start_request(create_transaction(1));
    scenario.advance_ms(80);
    scenario.client.handle_connected(scenario.now, scenario.connection_id);
    scenario.take_messages();
    scenario.advance_ms(2);
    scenario.commit_intent(started, 1);
    scenario.send_transaction();
    scenario.advance_ms(104);
    assert_eq!(scenario.node_indexes.len(), 2);
}

#[test]
fn each_further_node_gets_twice_the_ping_timeout_until_one_serves_a_request() {
    let mut scenario = Scenario::with_config(7, 12, ClientLimits::default());
    let (started, _) = scenario.send_transaction();
    let measure_stay_ms = |scenario: &mut Scenario| {
        let connection_count = scenario.node_indexes.len();
        scenario.take_messages();
        let has_left = |_: &u64| {
            scenario.advance_ms(1);
            scenario.node_indexes.len() > connection_count
        };
        (1..1000).find(has_left)
    };
    assert_eq!([(); 3].map(|()| measure_stay_ms(&mut scenario)), [100, 150, 250].map(Some));
    scenario.take_messages();
    scenario.commit_intent(started, 1);
    scenario.send_transaction();
    assert_eq!(measure_stay_ms(&mut scenario), Some(100));
}

#[test]
fn stall_of_the_client_is_not_counted() {
    for stall_start_ms in [10, 60] {
        let mut scenario = Scenario::new();
        scenario.send_transaction();
        scenario.advance_ms(stall_start_ms);
        scenario.now = scenario.now + Duration::from_secs(2);
        scenario.run_step();
        scenario.advance_ms(49);
        assert_eq!(scenario.node_indexes.len(), 1);
        scenario.advance_ms(1);
        assert_eq!(scenario.node_indexes.len(), 2);
    }
}

#[test]
fn large_upload_is_not_counted() {
    let mut scenario = Scenario::new();
    scenario.start_request(create_transaction(1_000_000));
    scenario.take_messages();
    scenario.advance_ms(145);
    assert_eq!(scenario.node_indexes.len(), 1);
    scenario.advance_ms(10);
    assert_eq!(scenario.node_indexes.len(), 2);
}

#[test]
fn response_on_an_old_connection_is_ignored() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    scenario.reset_connection();
    scenario.take_messages();
    scenario.connection_id = ConnectionId(1);
    scenario.refuse_intent(started, Refusal::PermissionDenied("writes".into()));
    assert_eq!(scenario.get_result(started), None);
}

#[test]
fn unavailable_tries_every_node_and_stays_a_definite_refusal() {
    let mut scenario = Scenario::new();
    let started = scenario.start_request(create_transaction(1));
    while scenario.get_result(started).is_none() {
        match scenario.take_submissions().is_empty() {
            true => scenario.advance_ms(10),
            false => scenario.refuse_intent(started, Refusal::Unavailable("storage is down".to_owned())),
        }
    }
    assert_eq!(scenario.node_indexes[..3].iter().collect::<std::collections::BTreeSet<_>>().len(), 3);
    assert!(scenario.node_indexes.len() < 20, "{} connections in 10 s", scenario.node_indexes.len());
    let result = scenario.get_result(started);
    assert!(
        matches!(result, Some(Err(ClientError::Refused(reason))) if reason.to_string().contains("storage is down"))
    );
}

#[test]
fn read_that_every_node_has_refused_slowly_moves_after_each_further_refusal() {
    let mut scenario = Scenario::with_config(7, 2, ClientLimits::default());
    let (query, min_position) = (Query::Tables, Position(0));
    let read = Request::Read { query, consistency: Consistency::Strong, min_position, unfolded: None };
    let request_id = scenario.start_request(read).request_id;
    for refusal_count in 0..6 {
        assert_eq!(scenario.node_indexes.len(), refusal_count + 1);
        scenario.take_messages();
        for _ in 0..25 {
            scenario.advance_ms(20);
            scenario.take_messages().iter().for_each(|_ping| scenario.respond(ClientResponse::Pong));
        }
        let result = Err(Refusal::Unavailable("the read needs the store".to_owned()).into());
        scenario.respond(ClientResponse::Read { request_id, result });
        scenario.advance_ms(60);
    }
}

#[test]
fn denial_fails_requests_only_after_every_node_was_tried() {
    let mut scenario = Scenario { accepts_connections: false, ..Scenario::new() };
    let started = scenario.start_request(Request::Status);
    for _ in 0..3 {
        assert_eq!(scenario.get_result(started), None);
        scenario.close_connection(CloseReason::Denied(RefusalReason::PermissionDenied("unknown token".into())));
    }
    let expected = Err(RefusalReason::PermissionDenied("unknown token".into()).into());
    assert_eq!(scenario.get_result(started), Some(&expected));
}

#[test]
fn seal_of_a_replaced_database_fails_requests_only_if_every_node_denies() {
    let mut scenario = Scenario { accepts_connections: false, ..Scenario::new() };
    let (started, seal) = (scenario.start_request(Request::Status), RefusalReason::Sealed("promoted".into()));
    scenario.close_connection(CloseReason::Replaced(seal.clone()));
    scenario.close_connection(CloseReason::Replaced(seal.clone()));
    scenario.reset_connection();
    scenario.advance_ms(100);
    for _ in 0..3 {
        assert_eq!(scenario.get_result(started), None);
        scenario.close_connection(CloseReason::Replaced(seal.clone()));
    }
    assert_eq!(scenario.get_result(started), Some(&Err(seal.into())));
}

#[test]
fn refused_connections_back_off() {
    let mut scenario = Scenario { accepts_connections: false, ..Scenario::new() };
    scenario.start_request(Request::Status);
    for _ in 0..5_000 {
        scenario.reset_connection();
        scenario.advance_ms(1);
    }
    assert!((30..150).contains(&scenario.node_indexes.len()), "{} attempts in 5 s", scenario.node_indexes.len());
}

#[test]
fn clients_spread_over_the_nodes_before_and_after_a_failover() {
    let mut pair_counts = BTreeMap::new();
    for seed in 0..600 {
        let mut scenario = Scenario::with_config(seed, 3, ClientLimits::default());
        scenario.send_transaction();
        scenario.reset_connection();
        *pair_counts.entry(scenario.node_indexes).or_insert(0) += 1;
    }
    assert!(pair_counts.len() == 6 && pair_counts.values().all(|count| (60..140).contains(count)), "{pair_counts:?}");
}

#[test]
fn a_read_that_every_node_refused_may_wait_twice_as_long_within_its_timeout() {
    let mut scenario = Scenario::with_config(7, 2, ClientLimits::default());
    let (query, min_position) = (Query::Tables, Position(0));
    let read = Request::Read { query, consistency: Consistency::Strong, min_position, unfolded: None };
    let request_id = scenario.start_request(read).request_id;
    let mut catch_up_seconds = Vec::new();
    while catch_up_seconds.len() < 9 {
        for message in scenario.take_messages() {
            let ClientRequest::Read { request, .. } = message else { continue };
            assert_eq!(scenario.now + request.timeouts.total, Instant(1_000_000) + DEFAULT_TIMEOUT);
            catch_up_seconds.push(request.timeouts.catch_up.as_secs());
            let result = Err(Refusal::Unavailable("it is stale".to_owned()).into());
            scenario.respond(ClientResponse::Read { request_id, result });
        }
        scenario.advance_ms(10);
    }
    assert_eq!(catch_up_seconds, [1, 1, 2, 2, 4, 4, 8, 8, 9]);
}

#[test]
fn bulk_write_of_the_usual_latency_causes_no_ping_but_a_read_beside_it_does() {
    let mut scenario = Scenario::new();
    let mut count_pings = |request: Option<Request>| {
        let (started, _) = scenario.send_transaction();
        request.into_iter().for_each(|request| _ = scenario.start_request(request));
        scenario.take_messages();
        scenario.advance_ms(90);
        let ping_count = scenario.take_messages().iter().filter(|message| **message == ClientRequest::Ping).count();
        scenario.commit_intent(started, 1);
        ping_count
    };
    let ping_counts: Vec<_> = (0..20).map(|_| count_pings(None)).collect();
    assert_eq!((ping_counts[0], ping_counts[19], count_pings(Some(Request::Status))), (1, 0, 1));
}

#[test]
fn holds_cause_pings_only_while_they_are_slower_than_usual() {
    let mut scenario = Scenario::new();
    let mut count_pings = |latency_ms: u64| {
        let kind = MutationKind::Create { value: vec![0].into(), ttl_ms: Some(5000) };
        let mutations = vec![Mutation { table: "seats".into(), key: Key::from(1), kind }];
        let operation = Operation::Transaction(Transaction { mutations, ..Default::default() });
        assert!(operation.is_urgent());
        let (started, mut ping_count) = (scenario.start_request(Request::Write { operation, route: Route::Log }), 0);
        for _ in 0..latency_ms {
            if scenario.take_messages().contains(&ClientRequest::Ping) {
                ping_count += 1;
                scenario.respond(ClientResponse::Pong);
            }
            scenario.advance_ms(1);
        }
        scenario.commit_intent(started, 1);
        ping_count
    };
    assert_eq!([45; 30].map(&mut count_pings), [0; 30]);
    assert_eq!([52, 90].map(&mut count_pings), [1, 1], "a usual latency of 45 ms delays no ping");
    assert_eq!([90; 30].map(&mut count_pings)[20..], [0; 10]);
    assert_eq!(count_pings(120), 1);
}
