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
