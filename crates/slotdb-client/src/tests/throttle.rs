//! Which writes the client refuses after late verdicts and refusals.

use super::*;

const SMALL_BYTES: usize = 1;
const LARGE_BYTES: usize = 20_000;
/// More than a quarter of `TIMEOUT`.
const LATE_LATENCY: Duration = Duration::from_secs(3);

impl Scenario {
    fn start_writes(&mut self, value_bytes: usize) -> Vec<StartedRequest> {
        (0..100).map(|_| self.start_request(create_transaction(value_bytes))).collect()
    }

    /// Moves the clock while the node sends bytes, so that the client sends no ping for silence.
    fn advance_with_progress(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.client.handle_progress(self.now, self.connection_id);
    }

    /// Starts writes of `value_bytes` until one is refused, and returns how many were accepted, up to 200.
    fn fill_limit(&mut self, value_bytes: usize) -> usize {
        let results = (0..200).map(|_| self.client.start_request(self.now, create_transaction(value_bytes), TIMEOUT));
        results.take_while(Result::is_ok).count()
    }
}

#[test]
fn late_small_writes_set_a_limit_only_if_a_ping_is_late_too() {
    for (is_ping_answered, expected_count) in [(true, 200), (false, 0)] {
        let mut scenario = Scenario::new();
        let started = scenario.start_writes(SMALL_BYTES);
        scenario.take_messages();
        scenario.advance_with_progress(LATE_LATENCY);
        scenario.commit_intent(started[0], 1);
        assert!(matches!(scenario.take_messages()[..], [ClientRequest::Ping]));
        if is_ping_answered {
            scenario.respond(ClientResponse::Pong);
        }
        scenario.advance_with_progress(Duration::from_millis(300));
        scenario.commit_intent(started[1], 2);
        assert_eq!(scenario.fill_limit(SMALL_BYTES), expected_count);
    }
}

#[test]
fn queue_in_the_client_halves_the_limit_once_for_a_burst_of_late_verdicts() {
    let mut scenario = Scenario::new();
    let started = scenario.start_writes(SMALL_BYTES);
    scenario.advance_with_progress(LATE_LATENCY);
    scenario.take_messages();
    (1..).zip(started).for_each(|(position, started)| scenario.commit_intent(started, position));
    assert_eq!(scenario.fill_limit(SMALL_BYTES), 99 / 2);
}

#[test]
fn late_or_refused_large_write_limits_only_large_writes() {
    for is_refused in [false, true] {
        let mut scenario = Scenario::new();
        let started = scenario.start_writes(LARGE_BYTES);
        scenario.take_messages();
        scenario.advance_with_progress(LATE_LATENCY);
        if is_refused {
            scenario.refuse_intent(started[99], Refusal::Overloaded);
        } else {
            scenario.commit_intent(started[0], 1);
        }
        assert_eq!((scenario.fill_limit(LARGE_BYTES), scenario.fill_limit(SMALL_BYTES)), (0, 200));
    }
}

/// Offers 6 writes a millisecond for 30 s to a first-in, first-out bottleneck that takes 2. The bottleneck is the
/// node if `max_queue_count` is given, which then refuses the excess; otherwise it is the link, and pings wait too.
/// Returns the numbers of verdicts and of unknown outcomes.
fn run_overload(max_queue_count: Option<usize>) -> (usize, usize) {
    let (mut scenario, mut queue, mut responses) = (Scenario::new(), VecDeque::new(), VecDeque::new());
    for _ in 0..30_000 {
        scenario.advance_with_progress(Duration::from_millis(1));
        for _ in 0..6 {
            _ = scenario.client.start_request(scenario.now, create_transaction(SMALL_BYTES), TIMEOUT);
        }
        scenario.run_step();
        for message in scenario.take_messages() {
            let ClientRequest::Submit { submission, .. } = message else {
                match max_queue_count {
                    Some(_) => scenario.respond(ClientResponse::Pong),
                    None => queue.push_back(ClientResponse::Pong),
                }
                continue;
            };
            let intent_id = submission.intent.id;
            if max_queue_count.is_some_and(|max_count| queue.len() >= max_count) {
                scenario.respond(ClientResponse::SubmitFailed { intent_id, error: Refusal::Overloaded.into() });
            } else {
                let verdict = Verdict { position: Position(1), outcome: Outcome::Committed };
                queue.push_back(ClientResponse::Decided { intent_id, verdict });
            }
        }
        let due_at = scenario.now + Duration::from_millis(70);
        responses.extend(queue.drain(..queue.len().min(2)).map(|response| (due_at, response)));
        while let Some((_, response)) = responses.pop_front_if(|(due_at, _)| *due_at <= scenario.now) {
            scenario.respond(response);
        }
    }
    let verdict_count = scenario.results.values().filter(|result| result.is_ok()).count();
    let is_unknown = |result: &&Result<_, _>| matches!(result, Err(ClientError::OutcomeUnknown { .. }));
    (verdict_count, scenario.results.values().filter(is_unknown).count())
}

#[test]
fn overload_keeps_the_bottleneck_busy_without_unknown_outcomes() {
    for max_queue_count in [Some(400), None] {
        let (verdict_count, unknown_count) = run_overload(max_queue_count);
        assert!(verdict_count >= 58_000 && unknown_count == 0, "{verdict_count} verdicts, {unknown_count} unknown");
    }
}
