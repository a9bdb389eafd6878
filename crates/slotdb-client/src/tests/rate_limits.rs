//! Which requests wait for a rate limit, and how a backlog starts on a new connection.

use slotdb_format::model::{KeyRange, QueryResult, ReadResponse};
use slotdb_format::wire::RateLimits;

use super::*;

fn create_read(query: Query) -> Request {
    Request::Read { query, consistency: Consistency::Local, min_position: Position(0), unfolded: None }
}

fn create_hold() -> Request {
    let kind = MutationKind::Create { value: vec![0].into(), ttl_ms: Some(1000) };
    let mutations = vec![Mutation { table: "seats".into(), key: Key::from(1), kind }];
    Request::Write {
        operation: Operation::Transaction(Transaction { mutations, ..Default::default() }),
        route: Route::Log,
    }
}

impl Scenario {
    fn start_gets(&mut self, count: usize) -> Vec<StartedRequest> {
        (0..count).map(|_| self.start_request(create_read(Query::Get { keys: Vec::new() }))).collect()
    }

    fn set_rate_limits(&mut self, read_interval_ms: u64) {
        let read_interval = Duration::from_millis(read_interval_ms);
        self.respond(ClientResponse::RateLimits(RateLimits { read_interval, ..RateLimits::default() }));
    }

    /// Answers the requests that are sent now, and returns their number.
    fn answer_requests(&mut self) -> usize {
        let messages = self.take_messages();
        for message in &messages {
            match message {
                &ClientRequest::Read { request_id, .. } => {
                    let result = QueryResult::Rows(Vec::new());
                    let result = Ok(ReadResponse { position: Position(1), time: Default::default(), result });
                    self.respond(ClientResponse::Read { request_id, result });
                }
                ClientRequest::SubmitWithTimeout { submission, .. } => {
                    let verdict = Verdict::new(Position(1), Outcome::Committed);
                    self.respond(ClientResponse::Decided { intent_id: submission.intent.id, verdict });
                }
                _ => panic!("unexpected message {message:?}"),
            }
        }
        messages.len()
    }

    /// Wakes the client only for responses and at its deadlines. Returns the size of each group of requests.
    fn answer_for_ms(&mut self, duration_ms: u64) -> Vec<usize> {
        let (end, mut group_sizes) = (self.now + Duration::from_millis(duration_ms), Vec::new());
        while self.now < end {
            group_sizes.extend(std::iter::repeat_with(|| self.answer_requests()).take_while(|count| *count > 0));
            self.now = self.client.get_deadline().min(end);
            self.run_step();
        }
        group_sizes
    }
}

#[test]
fn backlog_is_sent_in_groups_at_the_rate_and_refused_at_half_of_its_timeout() {
    let mut scenario = Scenario::new();
    let reads = scenario.start_gets(1000);
    scenario.set_rate_limits(10);
    assert_eq!(scenario.answer_for_ms(4000), [8; 50]);
    assert_eq!(scenario.get_result(reads[999]), None);
    scenario.answer_for_ms(1000);
    assert_eq!(scenario.get_result(reads[999]), Some(&Err(RefusalReason::Overloaded.into())));
}

#[test]
fn writes_and_watches_pass_the_limited_reads_of_their_client() {
    let mut scenario = Scenario::new();
    scenario.start_gets(3);
    (0..3).for_each(|_| _ = scenario.start_request(create_transaction(1000)));
    scenario.set_rate_limits(2000);
    assert_eq!(scenario.answer_requests(), 1 + 3);
    let (table, range) = ("seats".into(), KeyRange::all());
    let probe = Query::Scan { table, index: None, range, is_reverse: false, limit: 1, selection: None };
    let watch_reads = [Query::WatchProgress, Query::Tables, probe].map(create_read);
    for request in [create_hold(), create_hold()].into_iter().chain(watch_reads) {
        scenario.start_request(request);
    }
    assert_eq!(scenario.answer_requests(), 5);
    assert!(scenario.answer_for_ms(1999).is_empty());
    scenario.set_rate_limits(0);
    assert_eq!(scenario.answer_requests(), 2);
}

#[test]
fn reads_below_the_rate_form_groups_too() {
    let mut scenario = Scenario::new();
    scenario.start_gets(1);
    scenario.set_rate_limits(10);
    let send_read = |_| {
        scenario.start_gets(1);
        scenario.answer_for_ms(20)
    };
    assert_eq!(Vec::from_iter((0..13).flat_map(send_read)), [2, 4, 4, 4]);
}

#[test]
fn rate_limit_survives_its_connection_and_ends_on_a_node_that_sets_none() {
    let mut scenario = Scenario::new();
    scenario.start_gets(1000);
    scenario.set_rate_limits(200);
    scenario.reset_connection();
    // One group, whose first part is the window of a new connection.
    assert_eq!(scenario.answer_for_ms(150), [4, 6]);
    scenario.answer_for_ms(4500);
    assert_eq!(scenario.results.values().filter(|result| result.is_ok()).count(), 1000);
}

#[test]
fn backlog_starts_slowly_after_a_lost_connection() {
    for (outage_ms, expected_count) in [(100, 4 + 50 + 10), (1500, 4 + 4 + 10)] {
        let mut scenario = Scenario::new();
        scenario.start_gets(50);
        (0..50).for_each(|_| _ = scenario.start_request(create_transaction(1)));
        (0..10).for_each(|_| _ = scenario.start_request(create_hold()));
        scenario.now = scenario.now + Duration::from_millis(outage_ms);
        scenario.reset_connection();
        assert_eq!(scenario.answer_requests(), expected_count);
        (0..3).for_each(|_| _ = scenario.answer_requests());
        assert_eq!(scenario.results.len(), 110);
    }
}

#[test]
fn client_waits_longer_for_a_node_that_limits_it_unless_a_hold_is_in_flight() {
    for (read_interval_ms, has_hold, expected_ms) in
        [(0, false, 100), (10, false, 330), (2000, false, 1650), (10, true, 100)]
    {
        let mut scenario = Scenario::new();
        scenario.start_gets(1);
        has_hold.then(|| scenario.start_request(create_hold()));
        scenario.set_rate_limits(read_interval_ms);
        let start = scenario.now;
        while scenario.disconnected_ids.is_empty() {
            scenario.take_messages();
            scenario.advance_ms(1);
        }
        assert_eq!((scenario.now - start).as_millis(), expected_ms);
    }
}
