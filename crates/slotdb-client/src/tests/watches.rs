//! The periodic read of the watches' progress.

use slotdb_format::model::{KeyRange, QueryResult, ReadResponse};

use super::*;

fn open_watch() -> Scenario {
    let mut scenario = Scenario::new();
    let query = Query::Changes { table: "seats".into(), range: KeyRange::all(), after: Position(0) };
    let request = Request::Read { query, consistency: Consistency::Local, min_position: Position(0), unfolded: None };
    let request_id = scenario.start_request(request).request_id;
    scenario.client.allow_push(request_id, 1 << 20, false);
    scenario.take_messages();
    let response = create_response(QueryResult::Changes(Vec::new()));
    deliver_response(&mut scenario, ClientResponse::WatchPage { request_id, response });
    scenario
}

fn create_response(result: QueryResult) -> ReadResponse {
    ReadResponse { position: Position(1), time: Default::default(), result }
}

/// Returns whether the client has reported periodic progress.
fn deliver_response(scenario: &mut Scenario, response: ClientResponse) -> bool {
    scenario.client.handle_response(scenario.now, scenario.connection_id, response);
    let outputs = Vec::from_iter(std::iter::from_fn(|| scenario.client.poll_output()));
    outputs.iter().any(|output| matches!(output, ClientOutput::WatchProgress { is_periodic: true, .. }))
}

/// For 10 s, with a write at each `write_interval_ms`. Returns how many reads of the progress were sent alone, and with a write.
fn count_progress_reads(write_interval_ms: u64) -> (usize, usize) {
    let (mut scenario, mut separate_count, mut shared_count) = (open_watch(), 0, 0);
    for time_ms in 1..=10_000 {
        scenario.advance_ms(1);
        let write = (time_ms % write_interval_ms == 0).then(|| scenario.start_request(create_transaction(1)));
        for message in scenario.take_messages() {
            let ClientRequest::Read { request_id, .. } = message else { continue };
            *if write.is_some() { &mut shared_count } else { &mut separate_count } += 1;
            let result = QueryResult::WatchProgress { fresh_duration: None, overdue_time: Default::default() };
            let response = ClientResponse::Read { request_id, result: Ok(create_response(result)) };
            assert!(deliver_response(&mut scenario, response), "the progress at {time_ms} ms is not reported");
        }
        write.into_iter().for_each(|write| scenario.commit_intent(write, 1));
    }
    (separate_count, shared_count)
}

#[test]
fn the_read_of_the_progress_shares_the_packet_of_a_busy_clients_request() {
    assert_eq!(count_progress_reads(70), (0, 10));
    assert_eq!(count_progress_reads(u64::MAX), (10, 0));
}
