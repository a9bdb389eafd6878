//! When a client uses the nodes that it has learned.

use super::*;

fn send_list(scenario: &mut Scenario, addresses: &[&str]) {
    scenario.respond(ClientResponse::Nodes(addresses.iter().map(|address| address.to_string()).collect()));
}

/// A client of three given nodes, with a transaction in flight. Its later connection attempts stay pending.
fn start_scenario(addresses: &[&str]) -> (Scenario, StartedRequest) {
    let mut scenario = Scenario::new();
    scenario.client = scenario.client.with_discovery(true);
    let started = scenario.start_request(create_transaction(1));
    assert_eq!(scenario.take_messages()[0], ClientRequest::WatchNodes);
    send_list(&mut scenario, addresses);
    scenario.accepts_connections = false;
    (scenario, started)
}

/// Closes the connection, and fails the handshake with each given node.
fn fail_given_nodes(scenario: &mut Scenario) {
    for _ in 0..4 {
        assert_eq!(scenario.learned_attempts, []);
        scenario.advance_ms(30);
        scenario.reset_connection();
    }
}

#[test]
fn write_is_resent_to_a_learned_node_once_every_given_one_has_failed() {
    let (mut scenario, started) = start_scenario(&["left:1"]);
    send_list(&mut scenario, &["a:1"]);
    fail_given_nodes(&mut scenario);
    let [(connection_id, address)] = &scenario.learned_attempts[..] else { panic!("{:?}", scenario.learned_attempts) };
    assert_eq!(address, "a:1");
    let given_id = std::mem::replace(&mut scenario.connection_id, *connection_id);
    scenario.client.handle_connected(scenario.now, scenario.connection_id);
    assert_eq!(scenario.take_submissions()[0].0.intent.id, started.intent_id.unwrap());
    scenario.commit_intent(started, 5);
    assert!(scenario.get_result(started).unwrap().is_ok());
    assert!(scenario.disconnected_ids.contains(&given_id));
}

#[test]
fn learned_nodes_that_deny_or_stay_silent_neither_fail_a_request_nor_delay_the_given_ones() {
    let count_given_attempts = |addresses: &[&str]| {
        let (mut scenario, started) = start_scenario(addresses);
        fail_given_nodes(&mut scenario);
        let mut learned_count = 0;
        for _ in 0..80 {
            scenario.advance_ms(100);
            for (connection_id, address) in std::mem::take(&mut scenario.learned_attempts) {
                learned_count += 1;
                if address == "denying:1" {
                    let reason = CloseReason::Denied(RefusalReason::WrongDatabase(address));
                    scenario.client.handle_closed(scenario.now, connection_id, reason);
                    scenario.run_step();
                }
            }
        }
        assert_eq!((scenario.get_result(started), learned_count > 0), (None, !addresses.is_empty()));
        scenario.node_indexes.len()
    };
    assert_eq!(count_given_attempts(&["denying:1", "silent:1"]), count_given_attempts(&[]));
}

#[test]
fn idle_client_tries_each_node_and_then_has_no_timer() {
    let (mut scenario, started) = start_scenario(&["a:1", "b:1"]);
    scenario.commit_intent(started, 5);
    fail_given_nodes(&mut scenario);
    scenario.advance_ms(10_000);
    assert_eq!((scenario.learned_attempts.len(), scenario.client.get_deadline()), (2, Instant::NEVER));
}

#[test]
fn client_of_one_address_leaves_a_silent_node_promptly_only_if_it_has_learned_another() {
    for (addresses, expected_counts) in [(&["a:1"][..], (1, 1)), (&[], (0, 0))] {
        let mut scenario = Scenario::with_config(7, 1, ClientLimits::default());
        scenario.client = scenario.client.with_discovery(true);
        scenario.send_transaction();
        send_list(&mut scenario, addresses);
        scenario.accepts_connections = false;
        scenario.advance_ms(600);
        assert_eq!((scenario.disconnected_ids.len().min(1), scenario.learned_attempts.len()), expected_counts);
    }
}

#[test]
fn denial_at_the_given_address_fails_a_write_only_after_every_learned_node_has_failed() {
    for is_learned_node_serving in [true, false] {
        let mut scenario = Scenario::with_config(7, 1, ClientLimits::default());
        scenario.client = scenario.client.with_discovery(true);
        let (started, _) = scenario.send_transaction();
        send_list(&mut scenario, &["a:1", "b:1"]);
        scenario.commit_intent(started, 5);
        scenario.accepts_connections = false;
        scenario.reset_connection();
        let started = scenario.start_request(create_transaction(1));
        let mut tried_addresses = Vec::new();
        for _ in 0..200 {
            let reason = CloseReason::Denied(RefusalReason::WrongDatabase("other".to_owned()));
            scenario.client.handle_closed(scenario.now, scenario.connection_id, reason);
            scenario.advance_ms(10);
            if let Some(result) = scenario.get_result(started) {
                assert!(matches!(result, Err(ClientError::Refused(RefusalReason::WrongDatabase(_)))), "{result:?}");
                break;
            }
            for (connection_id, address) in std::mem::take(&mut scenario.learned_attempts) {
                tried_addresses.push(address);
                if is_learned_node_serving && tried_addresses.len() == 2 {
                    scenario.connection_id = connection_id;
                    scenario.client.handle_connected(scenario.now, connection_id);
                } else {
                    scenario.client.handle_closed(scenario.now, connection_id, CloseReason::Failed(String::new()));
                }
            }
            if is_learned_node_serving && tried_addresses.len() == 2 {
                assert_eq!(scenario.take_submissions().len(), 1);
                scenario.commit_intent(started, 6);
                break;
            }
        }
        assert!(tried_addresses.len() >= 2, "{tried_addresses:?}");
        assert_eq!(scenario.get_result(started).map(|result| result.is_ok()), Some(is_learned_node_serving));
    }
}

#[test]
fn denied_token_is_reported_within_half_a_second_beside_a_silent_learned_node() {
    let mut scenario = Scenario::with_config(7, 1, ClientLimits::default());
    scenario.client = scenario.client.with_discovery(true);
    let (started, _) = scenario.send_transaction();
    send_list(&mut scenario, &["denying:1", "silent:1"]);
    scenario.commit_intent(started, 5);
    scenario.accepts_connections = false;
    scenario.reset_connection();
    let started = scenario.start_request(create_transaction(1));
    let create_denial = || CloseReason::Denied(RefusalReason::PermissionDenied("the token is revoked".into()));
    for step_index in 0..50 {
        let result = scenario.get_result(started);
        assert!(
            step_index >= 15 || result.is_none(),
            "the silent node had only {step_index} steps to answer: {result:?}"
        );
        scenario.close_connection(create_denial());
        for (connection_id, _) in scenario.learned_attempts.drain(..).filter(|(_, address)| address == "denying:1") {
            scenario.client.handle_closed(scenario.now, connection_id, create_denial());
        }
        scenario.run_step();
        scenario.advance_ms(10);
    }
    let result = scenario.get_result(started);
    assert!(matches!(result, Some(Err(ClientError::Refused(RefusalReason::PermissionDenied(_))))), "{result:?}");
}
