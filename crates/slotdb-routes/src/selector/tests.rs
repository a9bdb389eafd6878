use slotdb_format::store_proxy::{ProxyOperation, ProxyRequest};

use super::*;

const LATENCY: Duration = Duration::from_millis(10);

fn create_selector() -> RouteSelector {
    let mut selector = RouteSelector::default();
    selector.set_peers(Instant(0), ["a", "b"].into_iter());
    selector
}

/// Runs a GET of slot `number` as the router does, and returns the number of repeats.
fn run_read(selector: &mut RouteSelector, now: Instant, number: u64, outcome: Outcome) -> usize {
    let operation = ProxyOperation::Get { path: format!("log/{number}"), range: None };
    let request = RequestInfo::new(&ProxyRequest { bucket_id: None, is_bulk: false, operation });
    let (mut next_attempt, mut used_routes) = (Some(selector.start_attempt(now, &request)), Vec::new());
    while let Some(attempt) = next_attempt.take() {
        selector.record_response(now + LATENCY, &request, &attempt.route, outcome);
        selector.finish_attempt(now + LATENCY, (&request, &attempt), Some((outcome, now + LATENCY)));
        used_routes.push(attempt.route);
        if !outcome.is_answer() {
            next_attempt = selector.start_repeat(now, &request, (&used_routes, false));
        }
    }
    used_routes.len() - 1
}

#[test]
fn failure_on_every_route_counts_only_against_the_first() {
    let mut selector = create_selector();
    assert_eq!(run_read(&mut selector, Instant(0), 0, Outcome::Failed), 2);
    assert!(selector.classes.values().all(|class| class.peers.is_empty()));
}

#[test]
fn class_without_any_answer_gains_one_repeat_in_four_seconds() {
    let mut selector = create_selector();
    let mut count_repeats = |tenths: std::ops::Range<u64>| -> usize {
        tenths.map(|tenth| run_read(&mut selector, Instant(tenth * 100_000), tenth, Outcome::Failed)).sum()
    };
    assert!(count_repeats(0..100) >= 32);
    assert_eq!(count_repeats(100..500), 10);
}
