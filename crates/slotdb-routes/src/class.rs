//! The first route of one class of requests, and its budget for repeats.
//!
//! First attempts go direct until half of the recent ones are bad beside a peer's. They then take a **detour** through
//! that peer. Now and then one is a **trial** of the other route, but none while the direct route is as fast as ever.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::latency::{DEFAULT_INITIAL_LATENCY, MIN_HEDGE_DELAY};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;

use crate::Route;
use crate::history::{History, RECENT_COUNT, Sample};
use crate::silence::{FAILURE_RETENTION, Silence};

/// A detour that is confirmed for this long makes the node degraded, until six times as long after the last confirmation.
const DEGRADATION_DELAY: Duration = Duration::from_secs(5);
/// The direct route is lost after this many failures without an answer, each followed by the answer of a peer, if they
/// span `DEGRADATION_DELAY`.
const MIN_DIRECT_FAILURES: u32 = 3;
/// The budget holds this many repeats. It gains one each second, and one for this many answers.
const BUDGET_CAPACITY: f64 = 32.0;
const ANSWERS_PER_REPEAT: f64 = 10.0;

#[derive(Debug)]
struct Detour {
    address: Arc<str>,
    started_at: Instant,
    degraded_until: Instant,
}

/// The failures of the direct route since its latest answer.
#[derive(Debug, Default)]
struct DirectFailures {
    /// One has occurred since the latest answer of a peer.
    is_pending: bool,
    /// How many the answer of a peer has followed, and the times of the first and the latest such answer.
    count: u32,
    first_at: Instant,
    latest_at: Instant,
}

impl DirectFailures {
    fn record_sample(&mut self, now: Instant, route: &Route, sample: Sample) {
        match (route, sample.latency) {
            (Route::Direct, Some(_)) => *self = Self::default(),
            (Route::Direct, None) => self.is_pending = true,
            (Route::Peer(_), Some(_)) if self.is_pending => {
                let first_at = if self.count == 0 { now } else { self.first_at };
                *self = Self { is_pending: false, count: self.count.saturating_add(1), first_at, latest_at: now };
            }
            (Route::Peer(_), _) => {}
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct ClassState {
    direct: History,
    direct_failures: DirectFailures,
    pub peers: BTreeMap<Arc<str>, History>,
    /// The lowest median that the direct route has had.
    lowest_typical: Option<Duration>,
    /// While half of the recent direct attempts are bad beside the best known latency, when the first of them started.
    suspected_since: Option<Instant>,
    detour: Option<Detour>,
    next_trial_at: Instant,
    was_trial: bool,
    /// How much of the budget was spent at that time.
    spent_budget: (f64, Instant),
    pub silence: Silence,
    /// Of the latest answer on any route.
    pub latest_latency: Duration,
}

impl ClassState {
    pub fn get_detour_address(&self) -> Option<&Arc<str>> {
        self.detour.as_ref().map(|detour| &detour.address)
    }

    pub fn is_degraded(&self, now: Instant) -> bool {
        self.detour.as_ref().is_some_and(|detour| now < detour.degraded_until)
    }

    /// It ends with a direct answer, or as a degradation does, since the class may not be sent again.
    /// An idle node sends few requests, so one failure suffices if `direct_answer_at`, of any class, is long ago.
    pub fn is_direct_route_lost(&self, now: Instant, direct_answer_at: Instant) -> bool {
        let DirectFailures { count, first_at, latest_at, .. } = self.direct_failures;
        let is_class_lost = count >= MIN_DIRECT_FAILURES && latest_at - first_at >= DEGRADATION_DELAY;
        let is_store_lost = count > 0 && latest_at > direct_answer_at && now - direct_answer_at >= DEGRADATION_DELAY;
        (is_class_lost || is_store_lost) && now - latest_at < DEGRADATION_DELAY * 6
    }

    /// The median of the first route.
    pub fn get_typical(&self) -> Option<Duration> {
        self.get_detour_address().and_then(|address| self.peers.get(address)).unwrap_or(&self.direct).typical
    }

    /// It is about twice the delay of the callers that hedge, so that they are first. The upper limit is for a median of
    /// attempts that were in flight during a pause of this node.
    pub fn get_hedge_delay(&self) -> Duration {
        (self.get_typical().unwrap_or(DEFAULT_INITIAL_LATENCY) * 4).clamp(MIN_HEDGE_DELAY * 2, FAILURE_RETENTION)
    }

    /// All routes, best first. `peers` is in the node's order of preference.
    pub fn list_routes(&self, peers: impl Iterator<Item = Arc<str>>) -> Vec<Route> {
        let typical = self.get_typical().unwrap_or(Duration::MAX);
        let mut routes: Vec<_> = peers.map(Route::Peer).chain([Route::Direct]).collect();
        routes.sort_by_key(|route| match route {
            Route::Direct => (self.detour.is_some(), usize::MAX),
            Route::Peer(address) if self.get_detour_address() == Some(address) => (false, 0),
            Route::Peer(address) => (true, self.peers.get(address).map_or(0, |peer| peer.count_recent_bad(typical))),
        });
        routes
    }

    /// Whether the first route may be any other than the direct one.
    pub fn is_suspected(&self) -> bool {
        self.suspected_since.is_some()
    }

    /// Whether a first attempt is a trial. A request that only its caller repeats is none if the previous one was.
    pub fn poll_trial(&mut self, now: Instant, is_repeatable: bool) -> bool {
        let Some(suspected_since) = self.suspected_since else { return false };
        self.was_trial = now >= self.next_trial_at && (is_repeatable || !self.was_trial);
        if self.was_trial {
            self.next_trial_at =
                now + ((now - suspected_since) / 8).clamp(DEFAULT_INITIAL_LATENCY * 2, FAILURE_RETENTION);
        }
        self.was_trial
    }

    pub fn record_sample(&mut self, now: Instant, route: &Route, sample: Sample) {
        self.direct_failures.record_sample(now, route, sample);
        match route {
            Route::Direct => self.direct.record_sample(sample),
            Route::Peer(address) => self.peers.entry(address.clone()).or_default().record_sample(sample),
        }
        if self.direct.samples.len() >= RECENT_COUNT {
            self.lowest_typical = self.lowest_typical.into_iter().chain(self.direct.typical).min();
        }
        self.update_detour(now);
        let (Route::Direct, Some(detour)) = (route, &mut self.detour) else { return };
        let peer = &self.peers[&detour.address];
        let typical = peer.typical.unwrap_or_default();
        if !sample.is_bad(typical) {
            (self.next_trial_at, self.was_trial) = (now, false);
        } else if sample.started_at - detour.started_at >= DEGRADATION_DELAY
            // If both routes are alike, these two shares have a joint probability below 1 in 10,000.
            && self.direct.iter_bad_samples(2 * RECENT_COUNT, typical).count() >= 2 * RECENT_COUNT * 3 / 4
            && peer.samples.len() >= 2 * RECENT_COUNT
            && peer.all_samples.iter().filter(|sample| sample.is_bad(typical)).count() <= peer.all_samples.len() / 8
            || is_planted(PlantedBug::DegradeWithoutComparison)
        {
            detour.degraded_until = now + DEGRADATION_DELAY * 6;
        }
    }

    pub fn update_detour(&mut self, now: Instant) {
        let typicals = self.peers.values().filter_map(|peer| peer.typical).chain(self.lowest_typical);
        let best_typical = typicals.min().unwrap_or(Duration::MAX);
        if self.direct.count_recent_bad(best_typical) < RECENT_COUNT / 2 {
            (self.suspected_since, self.detour) = (None, None);
            return;
        }
        let first_start = self.direct.iter_bad_samples(RECENT_COUNT, best_typical).map(|bad| bad.started_at).min();
        let suspected_since = *self.suspected_since.get_or_insert(first_start.unwrap_or(now));
        let better_peers = self.peers.iter().filter_map(|(address, peer)| {
            let (typical, newest) = (peer.typical?, peer.samples.front()?);
            let (bad_count, direct_bad_count) = (peer.count_recent_bad(typical), self.direct.count_recent_bad(typical));
            let is_current = self.get_detour_address() == Some(address);
            // An older sample may be from before a slowdown of the whole store.
            let is_proven = is_current || (newest.started_at >= suspected_since && !newest.is_bad(typical));
            let is_better = direct_bad_count >= RECENT_COUNT / 2 && bad_count < direct_bad_count;
            (is_proven && is_better).then_some((bad_count / 2, !is_current, address))
        });
        let address = better_peers.min().map(|(.., address)| address.clone());
        let (started_at, degraded_until) =
            self.detour.take().map_or((now, now), |detour| (detour.started_at, detour.degraded_until));
        self.detour = address.map(|address| Detour { address, started_at, degraded_until });
    }

    /// An outage of every route ends the detour. The peer's samples are from before it, and the direct ones are not.
    pub fn record_failure(&mut self, now: Instant) {
        self.silence.record_failure();
        if self.silence.get_duration(now) >= FAILURE_RETENTION {
            self.peers.clear();
            self.detour = None;
        }
    }

    /// Takes `cost` repeats from the budget, if it has them.
    pub fn try_spend_budget(&mut self, now: Instant, cost: f64) -> bool {
        let (spent, updated_at) = self.spent_budget;
        let spent = (spent - (now - updated_at).as_secs_f64()).max(0.0);
        let is_allowed = spent + cost.min(BUDGET_CAPACITY) <= BUDGET_CAPACITY;
        self.spent_budget = (if is_allowed { spent + cost } else { spent }, now);
        is_allowed
    }

    /// A repeat that is answered first gets its whole `cost` back, so a bad route moves all its requests at once.
    pub fn record_answer(&mut self, cost: f64, is_repeat: bool) {
        self.spent_budget.0 -= if is_repeat { cost } else { cost / ANSWERS_PER_REPEAT };
    }
}
