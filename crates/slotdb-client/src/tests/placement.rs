//! How the client follows a node's advice.

use slotdb_format::wire::{Advice, Placement};

use super::*;

const FIRST_ID: ConnectionId = ConnectionId(1);

impl Scenario {
    /// The newest connection answers with `placement`.
    fn advise(&mut self, placement: Placement) {
        self.respond(ClientResponse::Advice(Advice { placement, send_interval: Duration::ZERO }));
    }

    fn answer_probe(&mut self, placement: Placement) {
        let subscription = (self.connection_id, ClientRequest::Subscribe { is_movable: true });
        assert_eq!(self.client.poll_secondary_transmit(), Some(subscription));
        self.advise(placement);
    }
}

#[test]
fn move_resends_and_delays_no_write() {
    let mut scenario = Scenario::new();
    let (before_move, _) = scenario.send_transaction();
    scenario.advise(Placement::Move);
    let (during_probe, _) = scenario.send_transaction();
    scenario.answer_probe(Placement::Stay);
    assert!(scenario.client.is_current(FIRST_ID));
    scenario.answer_probe(Placement::Join);
    assert!(scenario.client.is_current(ConnectionId(3)));
    assert_eq!(scenario.take_messages(), []);
    scenario.send_transaction();
    scenario.connection_id = FIRST_ID;
    scenario.commit_intent(during_probe, 1);
    assert_eq!(scenario.disconnected_ids, [ConnectionId(2)]);
    scenario.commit_intent(before_move, 2);
    assert_eq!(scenario.disconnected_ids, [ConnectionId(2), FIRST_ID]);
    assert_eq!((scenario.results.len(), scenario.take_messages()), (2, Vec::new()));
}

#[test]
fn client_stays_if_no_node_accepts_it() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    scenario.commit_intent(started, 1);
    scenario.advise(Placement::Move);
    scenario.answer_probe(Placement::Leave);
    scenario.advance_ms(1000);
    assert!(scenario.client.is_current(FIRST_ID));
    assert_eq!(scenario.disconnected_ids, [ConnectionId(2), ConnectionId(3)]);
    assert_eq!(scenario.node_indexes.iter().collect::<std::collections::BTreeSet<_>>().len(), 3);
    assert_eq!(scenario.client.get_deadline(), Instant::NEVER);
}

#[test]
fn leaving_a_node_that_is_cut_off_resends_its_writes() {
    let mut scenario = Scenario::new();
    let (_, submission) = scenario.send_transaction();
    scenario.advise(Placement::Leave);
    scenario.answer_probe(Placement::Stay);
    assert_eq!(scenario.disconnected_ids, [FIRST_ID]);
    assert_eq!(scenario.take_submissions(), [(submission, Route::Log)]);
}

#[test]
fn write_on_an_old_node_that_falls_silent_is_resent_and_stays_ambiguous() {
    let mut scenario = Scenario::new();
    let (started, submission) = scenario.send_transaction();
    scenario.advise(Placement::Move);
    scenario.answer_probe(Placement::Join);
    scenario.advance_ms(50);
    assert_eq!(scenario.client.poll_secondary_transmit(), Some((FIRST_ID, ClientRequest::Ping)));
    scenario.advance_ms(50);
    assert_eq!(scenario.take_submissions(), [(submission, Route::Log)]);
    scenario.refuse_intent(started, Refusal::PermissionDenied("writes".into()));
    assert!(matches!(scenario.get_result(started), Some(Err(ClientError::OutcomeUnknown { .. }))));
}

#[test]
fn only_a_busy_client_waits_for_the_send_interval_and_a_read_ends_the_wait() {
    let mut scenario = Scenario::new();
    (0..7).for_each(|_| _ = scenario.send_transaction());
    let send_interval = Duration::from_millis(10);
    scenario.respond(ClientResponse::Advice(Advice { placement: Placement::Stay, send_interval }));
    scenario.send_transaction();
    (0..3).for_each(|_| _ = scenario.start_request(create_transaction(1)));
    assert_eq!(scenario.take_messages(), []);
    assert_eq!(scenario.client.get_deadline(), scenario.now + send_interval);
    scenario.advance_ms(10);
    assert_eq!(scenario.take_messages().len(), 3);
    scenario.start_request(create_transaction(1));
    assert_eq!(scenario.take_messages(), []);
    scenario.start_request(Request::Status);
    assert_eq!(scenario.take_messages().len(), 2);
}

#[test]
fn upload_on_the_old_node_restarts_the_timeout_of_its_write() {
    let mut scenario = Scenario::new();
    let (started, _) = scenario.send_transaction();
    scenario.client.allow_slow_download(started.request_id);
    scenario.advise(Placement::Move);
    scenario.answer_probe(Placement::Join);
    for step_index in 0..30 * 25 {
        scenario.advance_ms(40);
        // The old node sends pongs of its own during the first 20 s, and then only answers pings.
        if scenario.client.poll_secondary_transmit().is_some() || step_index < 20 * 25 {
            scenario.client.handle_response(scenario.now, FIRST_ID, ClientResponse::Pong);
        }
        if scenario.take_messages().contains(&ClientRequest::Ping) {
            scenario.respond(ClientResponse::Pong);
        }
        assert!(step_index > 29 * 25 || scenario.get_result(started).is_none(), "step {step_index}");
    }
    assert!(matches!(scenario.get_result(started), Some(Err(_))));
}

#[test]
fn upload_on_the_old_node_keeps_its_connection_during_a_short_silence() {
    let mut scenario = Scenario::new();
    scenario.send_transaction();
    scenario.advise(Placement::Move);
    scenario.answer_probe(Placement::Join);
    for step_index in 0..60 {
        scenario.advance_ms(40);
        if step_index < 50 {
            scenario.client.handle_response(scenario.now, FIRST_ID, ClientResponse::Pong);
        }
        if scenario.take_messages().contains(&ClientRequest::Ping) {
            scenario.respond(ClientResponse::Pong);
        }
    }
    assert_eq!(scenario.disconnected_ids, []);
}

#[test]
fn upload_on_the_old_node_keeps_both_connections_while_their_link_stalls() {
    let mut scenario = Scenario::new();
    scenario.send_transaction();
    scenario.advise(Placement::Move);
    scenario.answer_probe(Placement::Join);
    for step_index in 0..60 {
        scenario.advance_ms(40);
        if step_index < 50 {
            scenario.client.handle_response(scenario.now, FIRST_ID, ClientResponse::Pong);
            if scenario.take_messages().contains(&ClientRequest::Ping) {
                scenario.respond(ClientResponse::Pong);
            }
        }
    }
    assert_eq!(scenario.disconnected_ids, []);
}
