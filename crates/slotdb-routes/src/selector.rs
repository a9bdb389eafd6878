//! The state machine that gives each attempt its route.
//!
//! A request is a repeat if an equal one has just failed, or is unanswered and late. It gets the route that those have
//! used least.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store_proxy::StoreAccess;
use slotdb_format::time::Instant;

use crate::class::ClassState;
use crate::history::Sample;
use crate::request::{Method, RequestClass};
use crate::silence::{FAILURE_RETENTION, Silence};
use crate::{Outcome, RequestInfo, Route, RouteCounts};

/// A repeat costs one unit of the budget, and another for each this many bytes.
const BYTES_PER_BUDGET_UNIT: f64 = (1 << 20) as f64;
/// Of one key, only this many unanswered attempts are remembered.
const MAX_OPEN_ATTEMPTS: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct AttemptRecord {
    id: u64,
    pub route: Route,
    started_at: Instant,
    /// The router has started it, and not the caller.
    pub is_own_repeat: bool,
    /// The caller has started it beside a late attempt, at the cost of a repeat.
    is_hedge: bool,
}

/// The attempts of equal requests since their latest answer.
#[derive(Debug, Default)]
struct OpenRequest {
    /// Those that have given no sample.
    attempts: Vec<AttemptRecord>,
    use_counts: BTreeMap<Route, u32>,
    first_failed_route: Option<Route>,
    touched_at: Instant,
}

#[derive(Debug)]
struct Peer {
    address: Arc<str>,
    /// Since its last response, when it was last unreachable.
    unreachable_at: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct RouteSelector {
    peers: Vec<Peer>,
    classes: BTreeMap<RequestClass, ClassState>,
    requests: HashMap<u64, OpenRequest>,
    /// The attempts that have not ended, and whether each has already counted as lost.
    running: HashMap<u64, bool>,
    /// Of the regional bucket.
    silence: Silence,
    /// The latest answer of any bucket on the direct route.
    direct_answer_at: Instant,
    pub counts: RouteCounts,
}

impl RouteSelector {
    pub fn set_peers<'a>(&mut self, now: Instant, addresses: impl Iterator<Item = &'a str> + Clone) {
        if addresses.clone().eq(self.peers.iter().map(|peer| &*peer.address)) {
            return;
        }
        let create_peer = |address: &str| {
            let known = self.peers.iter().find(|peer| *peer.address == *address);
            Peer { address: address.into(), unreachable_at: known.and_then(|peer| peer.unreachable_at) }
        };
        self.peers = addresses.map(create_peer).collect();
        // A failover removes peers for a moment, after which their samples still hold.
        let max_count = 2 * self.peers.len().max(2);
        for class in self.classes.values_mut().filter(|class| class.peers.len() > max_count) {
            class.peers.retain(|address, _| self.peers.iter().any(|peer| peer.address == *address));
            class.update_detour(now);
        }
    }

    pub fn get_access(&self, now: Instant) -> StoreAccess {
        let get_failure_age = |peer: &Peer| peer.unreachable_at.map(|time| (peer.address.clone(), now - time));
        let mut access = StoreAccess {
            unreachable_peers: self.peers.iter().filter_map(get_failure_age).collect(),
            has_peer_route: self.peers.iter().any(|peer| peer.unreachable_at.is_none()),
            silence: self.silence.get_duration(now),
            ..StoreAccess::default()
        };
        for (class, state) in &self.classes {
            access.is_degraded |= state.is_degraded(now);
            access.is_direct_route_lost |= state.is_direct_route_lost(now, self.direct_answer_at);
            if class.is_regional() && matches!(class.method, Method::Get | Method::List) {
                access.read_silence = access.read_silence.max(state.silence.get_observed_duration(now));
                if class.method == Method::Get {
                    access.get_silence = access.get_silence.max(state.silence.get_observed_duration(now));
                }
                let directory_silence = match &*class.directory {
                    "tables" => Some(&mut access.table_silence),
                    "archive" | "checkpoints" => Some(&mut access.history_silence),
                    _ => None,
                };
                if let Some(directory_silence) = directory_silence.filter(|_| class.method == Method::Get) {
                    // Reads that are as slow as the latest answered one must not be refused.
                    let latency = state.latest_latency;
                    // Nor does any time count after attempts that were only cancelled, as when a peer's cache was faster.
                    let silence = match state.silence.has_failure() {
                        true => state.silence.get_duration(now),
                        false => state.silence.get_observed_duration(now),
                    };
                    *directory_silence = silence.saturating_sub(latency * 2).max(*directory_silence);
                }
            } else if class.is_regional() && class.method == Method::Put && state.silence.has_failure() {
                access.write_silence = access.write_silence.max(state.silence.get_observed_duration(now));
            }
        }
        access
    }

    /// The time without progress after which the router repeats `request`.
    pub fn get_hedge_delay(&self, request: &RequestInfo) -> Duration {
        self.classes[&request.class].get_hedge_delay() + request.get_transfer_time()
    }

    /// As [`Self::start_attempt`], but `None` for a hedge of a bulk request that the budget does not allow.
    pub fn try_start_attempt(&mut self, now: Instant, request: &RequestInfo) -> Option<AttemptRecord> {
        let is_hedge = request.is_bulk && self.has_late_attempt(now, request);
        let is_allowed = !is_hedge
            || self.classes.entry(request.class.clone()).or_default().try_spend_budget(now, get_cost(request));
        is_allowed.then(|| AttemptRecord { is_hedge, ..self.start_attempt(now, request) })
    }

    fn has_late_attempt(&self, now: Instant, request: &RequestInfo) -> bool {
        let Some(open) = self.requests.get(&request.key) else { return false };
        // Every caller's hedge delay is at least twice the median.
        let late_age = self.classes.get(&request.class).and_then(ClassState::get_typical).unwrap_or_default() * 3 / 2;
        (open.attempts.iter())
            .any(|attempt| self.running.contains_key(&attempt.id) && now - attempt.started_at >= late_age)
    }

    /// Starts the attempt that a caller has asked for.
    pub fn start_attempt(&mut self, now: Instant, request: &RequestInfo) -> AttemptRecord {
        let has_failed =
            |open: &OpenRequest| open.first_failed_route.is_some() && now - open.touched_at < FAILURE_RETENTION;
        let is_repeat = self.requests.get(&request.key).is_some_and(has_failed) || self.has_late_attempt(now, request);
        let class = self.classes.entry(request.class.clone()).or_default();
        let max_silence = class.get_hedge_delay() / 2;
        let route = if is_planted(PlantedBug::RepeatOnSameRoute) {
            None
        } else if is_repeat {
            self.find_least_used_route(now, request, &[])
        } else if let Some(attempt_count) =
            class.silence.count_attempts(now, max_silence).filter(|_| !request.is_repeatable)
        {
            // Some writes of the log protocol are repeated under a new name.
            let routes = self.list_routes(now, request);
            routes.get(attempt_count as usize % routes.len()).cloned()
        } else if class.is_suspected() {
            let (is_trial, has_detour) =
                (class.poll_trial(now, request.is_repeatable), class.get_detour_address().is_some());
            let mut routes = self.list_routes(now, request).into_iter();
            if is_trial && has_detour { None } else { routes.nth(is_trial.into()) }
        } else {
            None
        };
        self.record_start(now, request, route.unwrap_or(Route::Direct), false)
    }

    /// Starts a repeat if the budget allows it. Its route is not among `used_routes`, unless all are and `may_reuse`.
    pub fn start_repeat(
        &mut self,
        now: Instant,
        request: &RequestInfo,
        (used_routes, may_reuse): (&[Route], bool),
    ) -> Option<AttemptRecord> {
        let route = (self.find_least_used_route(now, request, used_routes))
            .or_else(|| self.find_least_used_route(now, request, &[]).filter(|_| may_reuse))?;
        let is_allowed = self.get_class(request).try_spend_budget(now, get_cost(request))
            || is_planted(PlantedBug::RepeatWithoutBudget);
        (is_allowed && !is_planted(PlantedBug::RepeatOnSameRoute)).then(|| self.record_start(now, request, route, true))
    }

    /// The response has begun to arrive, or the attempt has failed.
    pub fn record_response(&mut self, now: Instant, request: &RequestInfo, route: &Route, outcome: Outcome) {
        if outcome.is_answer() {
            if *route == Route::Direct {
                self.direct_answer_at = now;
            }
            self.get_class(request).silence.record_answer();
            request.class.is_regional().then(|| self.silence.record_answer());
        }
        let is_route = |peer: &&mut Peer| matches!(route, Route::Peer(address) if *address == peer.address);
        if let Some(peer) = self.peers.iter_mut().find(is_route) {
            peer.unreachable_at = (outcome == Outcome::Unreachable).then_some(now);
        }
    }

    /// `response` has the outcome and its time. It is `None` for an attempt that was cancelled.
    pub fn finish_attempt(
        &mut self,
        now: Instant,
        (request, attempt): (&RequestInfo, &AttemptRecord),
        response: Option<(Outcome, Instant)>,
    ) {
        self.get_class(request).silence.record_end(now);
        request.class.is_regional().then(|| self.silence.record_end(now));
        if self.running.remove(&attempt.id) == Some(true) {
            return;
        }
        // A caller's timeout cancels the attempt.
        let is_late = now - attempt.started_at >= self.get_hedge_delay(request);
        match response.or(is_late.then_some((Outcome::Failed, now))) {
            Some((Outcome::Answered, answered_at)) => self.record_answer(now, (request, attempt), answered_at),
            Some((outcome, _)) => {
                let open = self.requests.entry(request.key).or_default();
                open.touched_at = now;
                open.use_counts.entry(attempt.route.clone()).or_insert(1);
                // A rejection counts as lost only if another route then stores the object. So does the failure of a
                // request that has failed on another route: the route that gets the repeats would seem the worse one.
                let first_route = open.first_failed_route.get_or_insert_with(|| attempt.route.clone());
                if outcome != Outcome::Rejected && *first_route == attempt.route {
                    open.attempts.retain(|other| other.id != attempt.id);
                    self.record_sample(now, request, attempt, None);
                } else if outcome != Outcome::Rejected
                    && let Route::Peer(address) = &attempt.route
                    && let Some(peer) = self.get_class(request).peers.get_mut(address)
                {
                    peer.record_attempt(Sample { started_at: attempt.started_at, latency: None });
                }
                // A store that limits the writes of a key throttles all the nodes that compete for it.
                let is_refused = matches!(outcome, Outcome::Rejected | Outcome::Throttled);
                (!is_refused).then(|| self.get_class(request).record_failure(now));
            }
            None => {}
        }
    }

    fn record_answer(
        &mut self,
        now: Instant,
        (request, attempt): (&RequestInfo, &AttemptRecord),
        answered_at: Instant,
    ) {
        for overtaken in self.requests.remove(&request.key).into_iter().flat_map(|open| open.attempts) {
            if overtaken.id < attempt.id && overtaken.route != attempt.route {
                self.running.entry(overtaken.id).and_modify(|is_lost| *is_lost = true);
                self.record_sample(now, request, &overtaken, None);
            }
        }
        self.counts.won_repeat_count += u64::from(attempt.is_own_repeat);
        self.get_class(request).record_answer(get_cost(request), attempt.is_own_repeat || attempt.is_hedge);
        let latency = (answered_at - attempt.started_at).saturating_sub(request.get_transfer_time() / 4);
        self.record_sample(now, request, attempt, Some(latency));
    }

    fn record_sample(
        &mut self,
        now: Instant,
        request: &RequestInfo,
        attempt: &AttemptRecord,
        latency: Option<Duration>,
    ) {
        let class = self.get_class(request);
        class.latest_latency = latency.unwrap_or(class.latest_latency);
        let was_degraded = class.is_degraded(now);
        class.record_sample(now, &attempt.route, Sample { started_at: attempt.started_at, latency });
        if !was_degraded && class.is_degraded(now) {
            let RequestClass { method, directory, bucket_id, .. } = &request.class;
            let peer = class.get_detour_address().map(|address| &**address);
            tracing::warn!(?method, %directory, ?bucket_id, peer, "these store requests work only through another node");
        }
    }

    fn get_class(&mut self, request: &RequestInfo) -> &mut ClassState {
        self.classes.get_mut(&request.class).expect("the first attempt of a request adds its class")
    }

    fn list_routes(&self, now: Instant, request: &RequestInfo) -> Vec<Route> {
        let is_usable = |peer: &&Peer| peer.unreachable_at.is_none_or(|time| now - time >= FAILURE_RETENTION / 4);
        self.classes[&request.class].list_routes(self.peers.iter().filter(is_usable).map(|peer| peer.address.clone()))
    }

    fn find_least_used_route(&self, now: Instant, request: &RequestInfo, excluded_routes: &[Route]) -> Option<Route> {
        let use_counts = self.requests.get(&request.key).map(|open| &open.use_counts);
        let routes = self.list_routes(now, request).into_iter().filter(|route| !excluded_routes.contains(route));
        routes.min_by_key(|route| use_counts.and_then(|counts| counts.get(route)).copied().unwrap_or(0))
    }

    fn record_start(
        &mut self,
        now: Instant,
        request: &RequestInfo,
        route: Route,
        is_own_repeat: bool,
    ) -> AttemptRecord {
        if self.requests.len() == self.requests.capacity() {
            self.requests.retain(|_, open| {
                now - open.touched_at < FAILURE_RETENTION
                    || open.attempts.iter().any(|attempt| self.running.contains_key(&attempt.id))
            });
            self.requests.reserve(self.requests.len());
        }
        *if is_own_repeat { &mut self.counts.repeat_count } else { &mut self.counts.request_count } += 1;
        self.counts.peer_attempt_count += u64::from(route != Route::Direct);
        let attempt = AttemptRecord {
            id: self.counts.request_count + self.counts.repeat_count,
            route,
            started_at: now,
            is_own_repeat,
            is_hedge: false,
        };
        let open = self.requests.entry(request.key).or_default();
        // What has ended long ago must not depend on when the map was last full.
        if now - open.touched_at >= FAILURE_RETENTION
            && !open.attempts.iter().any(|attempt| self.running.contains_key(&attempt.id))
        {
            *open = OpenRequest::default();
        }
        open.touched_at = now;
        // A route that has just appeared gets the next repeat, and not all until it has caught up.
        let min_count = open.use_counts.values().max().map_or(0, |count| count.saturating_sub(1));
        let use_count = open.use_counts.entry(attempt.route.clone()).or_default();
        *use_count = (*use_count).max(min_count) + 1;
        if open.attempts.len() == MAX_OPEN_ATTEMPTS {
            open.attempts.remove(1);
        }
        open.attempts.push(attempt.clone());
        self.running.insert(attempt.id, false);
        self.get_class(request).silence.record_start(now);
        request.class.is_regional().then(|| self.silence.record_start(now));
        attempt
    }
}

fn get_cost(request: &RequestInfo) -> f64 {
    1.0 + request.byte_count as f64 / BYTES_PER_BUDGET_UNIT
}

#[cfg(test)]
mod tests;
