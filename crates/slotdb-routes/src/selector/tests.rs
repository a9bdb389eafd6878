use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use slotdb_format::store_proxy::{BucketId, ProxyOperation, ProxyRequest};

use super::*;

const LATENCY: Duration = Duration::from_millis(10);

fn create_selector() -> RouteSelector {
    let mut selector = RouteSelector::default();
    selector.set_peers(Instant(0), ["a", "b"].into_iter());
    selector
}

/// Runs a GET of slot `number` as the router does, and returns the number of repeats.
fn run_read(selector: &mut RouteSelector, now: Instant, number: u64, get_outcome: impl Fn(&Route) -> Outcome) -> usize {
    let operation = ProxyOperation::Get { path: format!("log/{number}"), range: None };
    let request = RequestInfo::new(&ProxyRequest { bucket_id: BucketId::Regional, is_bulk: false, operation });
    let (mut next_attempt, mut used_routes) = (Some(selector.start_attempt(now, &request)), Vec::new());
    while let Some(attempt) = next_attempt.take() {
        let outcome = get_outcome(&attempt.route);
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
    assert_eq!(run_read(&mut selector, Instant(0), 0, |_| Outcome::Failed), 2);
    assert!(selector.classes.values().all(|class| class.peers.is_empty()));
}

/// Whether 300 reads, one in each second, make a node with one peer degraded. Their caller repeats each until it is answered.
/// `is_lost` decides about an attempt by its route and a random bit.
fn is_degraded_by_losses(seed: u64, is_lost: fn(&Route, bool) -> bool) -> bool {
    let (mut selector, attempt_count, is_answered) =
        (RouteSelector::default(), Cell::new(seed << 32), Cell::new(false));
    selector.set_peers(Instant(0), ["a"].into_iter());
    let get_outcome = |route: &Route| {
        attempt_count.update(|count| count + 1);
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(attempt_count.get());
        is_answered.set(!is_lost(route, hash % 2 == 0));
        if is_answered.get() { Outcome::Answered } else { Outcome::Failed }
    };
    (0..300).any(|number| {
        let now = Instant(number * 1_000_000);
        while !is_answered.take() {
            run_read(&mut selector, now, number, get_outcome);
        }
        selector.get_access(now + LATENCY).is_degraded
    })
}

#[test]
fn losses_degrade_a_node_only_if_its_peers_have_fewer() {
    let count_degraded = |is_lost| (0..200).filter(|seed| is_degraded_by_losses(*seed, is_lost)).count();
    assert_eq!(count_degraded(|route, _| *route == Route::Direct), 200);
    assert_eq!(count_degraded(|_, is_drawn| is_drawn), 0);
}

/// Only one request is repeated, as the oldest slot of a full window is.
#[test]
fn outage_of_every_route_ends_a_detour() {
    let mut selector = create_selector();
    let has_detour =
        |selector: &RouteSelector| selector.classes.values().any(|class| class.get_detour_address().is_some());
    for tenth in 0..20 {
        let get_outcome = |route: &Route| if *route == Route::Direct { Outcome::Failed } else { Outcome::Answered };
        run_read(&mut selector, Instant(tenth * 100_000), tenth, get_outcome);
    }
    assert!(has_detour(&selector));
    let operation = ProxyOperation::Get { path: "log/20".to_owned(), range: None };
    let request = RequestInfo::new(&ProxyRequest { bucket_id: BucketId::Regional, is_bulk: false, operation });
    let attempt = selector.record_start(Instant(2_000_000), &request, Route::Direct, false);
    selector.finish_attempt(Instant(2_000_000), (&request, &attempt), Some((Outcome::Failed, Instant(2_000_000))));
    (21..70).for_each(|tenth| _ = run_read(&mut selector, Instant(tenth * 100_000), 20, |_| Outcome::Failed));
    assert!(!has_detour(&selector));
}

#[test]
fn class_that_is_no_longer_sent_stops_counting_as_silent() {
    let mut selector = create_selector();
    run_read(&mut selector, Instant(0), 0, |_| Outcome::Failed);
    let later = Instant(3_000_000);
    assert_eq!(selector.get_access(later).read_silence, LATENCY);
    run_read(&mut selector, later, 0, |_| Outcome::Failed);
    assert_eq!(selector.get_access(later + LATENCY).read_silence, later + LATENCY - Instant(0));
}

/// The node would otherwise refuse reads of tables, and send its clients away as soon as it lost its leader.
#[test]
fn reads_of_tables_that_were_cancelled_early_are_no_silence() {
    let silences = [None, Some((Outcome::Failed, Instant(0)))].map(|response| {
        let mut selector = create_selector();
        for path in ["tables/1", "tables/2"] {
            let operation = ProxyOperation::Get { path: path.to_owned(), range: None };
            let request = RequestInfo::new(&ProxyRequest { bucket_id: BucketId::Regional, is_bulk: false, operation });
            let attempt = selector.start_attempt(Instant(0), &request);
            selector.finish_attempt(Instant(0), (&request, &attempt), response);
        }
        selector.get_access(Instant(3_000_000)).table_silence.as_secs()
    });
    assert!(silences[0] == 0 && silences[1] >= 2, "table_silence is {silences:?} s");
}

#[test]
fn reads_that_span_a_pause_of_the_node_do_not_prevent_repeats() {
    let (mut selector, resumed_at) = (create_selector(), Instant(60_000_000));
    let operation = ProxyOperation::Get { path: "floor".to_owned(), range: None };
    let request = RequestInfo::new(&ProxyRequest { bucket_id: BucketId::Regional, is_bulk: false, operation });
    for attempt in [(); 4].map(|()| selector.start_attempt(Instant(0), &request)) {
        selector.finish_attempt(resumed_at, (&request, &attempt), Some((Outcome::Answered, resumed_at)));
    }
    assert!(selector.get_hedge_delay(&request) <= FAILURE_RETENTION + request.get_transfer_time());
}

#[test]
fn direct_route_of_an_idle_node_is_lost_from_its_first_failure_until_its_next_answer() {
    let (mut selector, to_instant) = (create_selector(), |seconds: u64| Instant(seconds * 1_000_000));
    let fail_directly: fn(&Route) -> Outcome =
        |route| if *route == Route::Direct { Outcome::Failed } else { Outcome::Answered };
    let [answer, fail_everywhere]: [fn(&Route) -> Outcome; 2] = [|_| Outcome::Answered, |_| Outcome::Failed];
    let reads = [
        (10, answer, false),
        (20, fail_everywhere, false),
        (30, fail_directly, true),
        (40, answer, false),
        (41, fail_directly, false),
    ];
    for (seconds, get_outcome, is_expected) in reads {
        run_read(&mut selector, to_instant(seconds), seconds, get_outcome);
        assert_eq!(selector.get_access(to_instant(seconds + 1)).is_direct_route_lost, is_expected, "at {seconds} s");
    }
}
