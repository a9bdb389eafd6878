//! Which requests outlast their timeout while a message crosses a slow link.

use slotdb_format::model::{QueryResult, ReadResponse};

use super::*;

impl Scenario {
    fn start_read(&mut self, allows_slow_download: bool) -> StartedRequest {
        let (query, consistency) = (Query::Tables, Consistency::Local);
        let started =
            self.start_request(Request::Read { query, consistency, min_position: Position(0), unfolded: None });
        if allows_slow_download {
            self.client.allow_slow_download(started.request_id);
        }
        self.take_messages();
        started
    }

    /// The node sends parts of a response if `is_downloading`, and otherwise only pongs.
    fn receive_for_seconds(&mut self, seconds: u64, is_downloading: bool) {
        for _ in 0..seconds * 25 {
            self.advance_ms(40);
            self.take_messages();
            self.client.handle_progress(self.now, self.connection_id);
            if is_downloading {
                self.client.handle_partial_response(self.now);
            }
        }
    }
}

#[test]
fn only_a_read_that_allows_it_waits_for_a_slow_download() {
    let mut scenario = Scenario::new();
    let (bounded, waiting) = (scenario.start_read(false), scenario.start_read(true));
    scenario.receive_for_seconds(10, true);
    assert!(matches!(scenario.get_result(bounded), Some(Err(_))));
    scenario.receive_for_seconds(50, true);
    let response =
        ReadResponse { position: Position(1), time: Default::default(), result: QueryResult::Tables(vec![]) };
    scenario.respond(ClientResponse::Read { request_id: waiting.request_id, result: Ok(response) });
    assert!(matches!(scenario.get_result(waiting), Some(Ok(Reply::Read { .. }))));
}

#[test]
fn a_waiting_read_ends_one_timeout_after_the_last_download() {
    for download_seconds in [0, 25] {
        let mut scenario = Scenario::new();
        let started = scenario.start_read(true);
        scenario.receive_for_seconds(download_seconds, true);
        scenario.receive_for_seconds(9, false);
        assert_eq!(scenario.get_result(started), None);
        scenario.receive_for_seconds(1, false);
        assert!(matches!(scenario.get_result(started), Some(Err(_))));
    }
}

#[test]
fn a_waiting_read_survives_reconnections_after_its_first_timeout() {
    let mut scenario = Scenario::new();
    let started = scenario.start_read(true);
    for _ in 0..3 {
        scenario.receive_for_seconds(19, true);
        // The previous deadline passes while there is no connection.
        scenario.accepts_connections = false;
        scenario.reset_connection();
        scenario.advance_ms(3000);
        scenario.accepts_connections = true;
        scenario.advance_ms(1000);
    }
    scenario.receive_for_seconds(60, true);
    assert_eq!(scenario.get_result(started), None);
}

#[test]
fn only_a_long_download_keeps_its_connection_during_a_short_silence() {
    for (download_seconds, silence_ms, expected) in [(0, 400, false), (2, 400, true), (5, 2000, false)] {
        let mut scenario = Scenario::new();
        scenario.start_read(true);
        scenario.client.handle_partial_response(scenario.now);
        scenario.receive_for_seconds(download_seconds, true);
        scenario.advance_ms(silence_ms);
        assert_eq!(scenario.disconnected_ids.is_empty(), expected, "{download_seconds} s, {silence_ms} ms");
    }
}

#[test]
fn a_write_that_allows_it_waits_until_one_timeout_after_an_upload() {
    let mut scenario = Scenario::new();
    let started = scenario.start_request(create_transaction(1));
    scenario.client.allow_slow_download(started.request_id);
    for step_index in 0..30 * 25 {
        scenario.advance_ms(40);
        // The node sends pongs of its own during the first 20 s, and then only answers pings.
        if scenario.take_messages().contains(&ClientRequest::Ping) || step_index < 20 * 25 {
            scenario.respond(ClientResponse::Pong);
        }
        assert!(step_index > 29 * 25 || scenario.get_result(started).is_none(), "step {step_index}");
    }
    assert!(matches!(scenario.get_result(started), Some(Err(_))));
}

#[test]
fn a_waiting_read_ends_on_a_link_that_fails_during_each_download() {
    let mut scenario = Scenario::new();
    let started = scenario.start_read(true);
    for _ in 0..7 {
        scenario.receive_for_seconds(3, true);
        scenario.reset_connection();
    }
    assert!(matches!(scenario.get_result(started), Some(Err(_))));
}

#[test]
fn an_upload_restarts_the_timeout_although_a_ping_precedes_each_pair_of_pongs() {
    let mut scenario = Scenario::with_config(7, 1, ClientLimits::default());
    let (started, _) = scenario.send_transaction();
    scenario.client.allow_slow_download(started.request_id);
    for _ in 0..100 {
        scenario.advance_ms(200);
        assert_eq!(scenario.take_messages(), [ClientRequest::Ping]);
        scenario.respond(ClientResponse::Pong);
        scenario.respond(ClientResponse::Pong);
    }
    assert_eq!(scenario.get_result(started), None);
}

#[test]
fn only_an_unanswered_long_upload_keeps_its_connection_during_a_short_silence() {
    for (upload_seconds, is_answered, silence_ms, expected) in
        [(0, false, 100, false), (2, false, 400, true), (2, true, 100, false), (5, false, 2000, false)]
    {
        let mut scenario = Scenario::new();
        let (upload, _) = scenario.send_transaction();
        scenario.send_transaction();
        for _ in 0..upload_seconds * 25 {
            scenario.advance_ms(40);
            scenario.respond(ClientResponse::Pong);
            scenario.respond(ClientResponse::Pong);
        }
        scenario.respond(ClientResponse::CreditLimit(1 << 20));
        if is_answered {
            scenario.commit_intent(upload, 1);
        }
        scenario.advance_ms(silence_ms);
        assert_eq!(scenario.disconnected_ids.is_empty(), expected, "{upload_seconds} s, {silence_ms} ms");
    }
}

#[test]
fn an_upload_pong_does_not_shorten_the_round_trip() {
    let mut scenario = Scenario { accepts_connections: false, ..Scenario::new() };
    let upload = scenario.start_request(create_transaction(1));
    scenario.advance_ms(140);
    scenario.client.handle_connected(scenario.now, scenario.connection_id);
    scenario.take_messages();
    for interval_ms in [190, 51, 51] {
        scenario.advance_ms(interval_ms);
        scenario.respond(ClientResponse::Pong);
        scenario.respond(ClientResponse::Pong);
    }
    scenario.commit_intent(upload, 1);
    scenario.send_transaction();
    scenario.advance_ms(190);
    assert_eq!(scenario.disconnected_ids, []);
}

#[test]
fn a_timeout_reports_answered_pings_only_if_they_cover_half_of_it() {
    // A connection is reset every 2 s in both cases.
    for (answered_step_count, expected) in [(1, false), (39, true)] {
        let mut scenario = Scenario::new();
        let started = scenario.start_read(true);
        for step_index in 0..200 {
            if step_index % 40 == 0 {
                scenario.reset_connection();
            }
            scenario.take_messages();
            scenario.advance_ms(50);
            if scenario.take_messages().contains(&ClientRequest::Ping) && step_index % 40 < answered_step_count {
                scenario.respond(ClientResponse::Pong);
            }
        }
        let result = scenario.get_result(started).unwrap();
        let Err(ClientError::Refused(RefusalReason::Unavailable(cause))) = result else { panic!("{result:?}") };
        assert_eq!(cause.code == crate::UnavailabilityCode::NodeBusy, expected, "{cause}");
    }
}
