//! A follower's test of whether the requests that fail for its leader work for itself.
//!
//! It sends rounds of probes. The leader would have succeeded by now if it failed only as often as those probes do, so
//! a store that is slow or failing for every node deposes no leader, and one with sporadic errors still does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::log::LogCursor;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use crate::election::probes::ProbeKind;
use crate::election::store_access::{
    LeaderFault, SLOW_REQUEST_LATENCY, get_failure_timeout, get_kind_probe_interval, get_latency_round_duration,
    get_probe_delay, get_probe_interval, get_probe_timeout,
};
use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::operation::{CheckTag, Operation};
use crate::wire::Heartbeat;

/// A round of empty PUTs waits for the slowest of this many, while the leader needs only one answer. As many failures
/// in a row are an outage, after which the test starts again.
const ROUND_PROBE_COUNT: usize = 8;
/// A round has this many probes of a kind of which only a part fails for the leader. A test has at least two rounds.
const SAMPLE_PROBE_COUNT: usize = 2 * ROUND_PROBE_COUNT;
/// A follower replaces a slow leader only if fewer probes of each kind time out in an average round.
const TIMEOUT_COUNT_LIMIT: usize = SAMPLE_PROBE_COUNT / 8;
/// The share of failures is that of this many latest probes of a kind.
const HISTORY_LENGTH: usize = 4 * ROUND_PROBE_COUNT;
/// The highest chance of the test's result if the leader's requests fail only as often as the follower's.
const MAX_FALSE_ALARM_PROBABILITY: f64 = 1e-5;
/// The interval after a round with an error doubles for each failed round before it, up to this many times. A sporadic
/// error then delays the test little, and a failing store gets few requests.
const MAX_INTERVAL_DOUBLINGS: u32 = 4;
/// A candidate needs this many zonal buckets for its scan.
const REQUIRED_ZONAL_COUNT: usize = 2;

/// What shows that one fault is the leader's own.
struct CheckPlan {
    kinds: Vec<ProbeKind>,
    /// A probe that takes longer has failed.
    round_timeout: Duration,
    /// For how long the probes must work if none fails.
    min_duration: Duration,
    /// How often the leader repeats a failing request.
    retry_interval: Duration,
}

impl CheckPlan {
    /// `None` unless `heartbeat` reports `fault`.
    fn new(fault: LeaderFault, heartbeat: &Heartbeat, cursor: &LogCursor, timeouts: &Timeouts) -> Option<Self> {
        use ProbeKind::*;
        let (store_timeout, commit_timeout) = (timeouts.get_store_timeout(), timeouts.get_commit_timeout());
        // With every kind that writes need, two nodes that each lack another one do not replace each other in turn.
        let create_kind_plan = |other_kinds: &[ProbeKind]| Self {
            kinds: [&[SlotPut, SlotGet, FloorGet, InboxList, InboxGet, TableGet], other_kinds].concat(),
            round_timeout: get_probe_timeout(timeouts),
            min_duration: get_failure_timeout(timeouts),
            retry_interval: get_kind_probe_interval(timeouts),
        };
        let mut plan = match fault {
            LeaderFault::Silent if heartbeat.store_silence >= get_probe_delay(timeouts) => Self {
                kinds: vec![EmptyPut; ROUND_PROBE_COUNT],
                round_timeout: timeouts.get_takeover_timeout(),
                // The leader's probes become less frequent as its silence grows.
                min_duration: (heartbeat.store_silence / 8).clamp(store_timeout / 3, store_timeout * 2)
                    + timeouts.get_store_allowance(),
                retry_interval: get_probe_interval(heartbeat.store_silence, timeouts),
            },
            LeaderFault::Stalled if heartbeat.stall >= commit_timeout => Self {
                kinds: vec![SlotPut, SlotGet, FloorGet],
                // The leader may only be slow, and this node must then be faster.
                round_timeout: (heartbeat.stall / 2).min(commit_timeout * 4),
                min_duration: commit_timeout,
                retry_interval: commit_timeout,
            },
            LeaderFault::Blocked if heartbeat.faults.is_blocked => create_kind_plan(&[]),
            LeaderFault::DeletesFailing if heartbeat.faults.are_deletes_failing => create_kind_plan(&[InboxDelete]),
            LeaderFault::Slow if heartbeat.faults.is_slow => Self {
                round_timeout: SLOW_REQUEST_LATENCY,
                // If the store has just recovered for every node, the leader's next round shows that by then.
                min_duration: get_latency_round_duration(timeouts) + SLOW_REQUEST_LATENCY / 2,
                ..create_kind_plan(&[TableGet, EmptyPut].repeat(SAMPLE_PROBE_COUNT))
            },
            _ => return None,
        };
        if is_planted(PlantedBug::StandbyProbesOnlyPuts) {
            plan.kinds = vec![EmptyPut];
        }
        if cursor.epoch.is_some_and(|epoch| epoch.zonal.is_some()) {
            plan.kinds.extend([ZonalPut, ZonalGet]);
        }
        Some(plan)
    }
}

struct Round {
    started_at: Instant,
    /// Each probe, and how many more successful responses it needs.
    probes: Vec<(ProbeKind, usize)>,
    unanswered_counts: BTreeMap<ProbeKind, usize>,
    /// The responses that took over half of `SLOW_REQUEST_LATENCY`.
    late_count: usize,
}

impl Round {
    fn count_unanswered(&self) -> usize {
        self.unanswered_counts.values().sum()
    }

    fn has_success_of_each_kind(&self) -> bool {
        self.probes.iter().all(|(kind, _)| self.probes.contains(&(*kind, 0)))
    }
}

#[derive(Default)]
struct StoreCheck {
    round: Option<Round>,
    next_round_at: Instant,
    /// Since the last round that had no error, or only sporadic ones.
    failed_round_count: u32,
    /// Whether each of the latest probes of a kind has failed, newest first.
    failures: BTreeMap<ProbeKind, VecDeque<bool>>,
    /// Of the successful probes.
    longest_latency: Duration,
    /// From the end of the round in which the last kind has had its first success since an outage.
    working_period: Option<WorkingPeriod>,
}

#[derive(Default)]
struct WorkingPeriod {
    started_at: Instant,
    /// The end of the latest round.
    ended_at: Instant,
    /// The leader has failed about `retry_count` times from `started_at` to this time.
    counted_until: Instant,
    retry_count: f64,
    round_count: usize,
    /// The probes that were unanswered at the end of those rounds.
    timeout_counts: BTreeMap<ProbeKind, usize>,
}

impl WorkingPeriod {
    fn record_round(&mut self, now: Instant, round: &Round) {
        (self.ended_at, self.round_count) = (now, self.round_count + 1);
        for (kind, unanswered_count) in &round.unanswered_counts {
            *self.timeout_counts.entry(*kind).or_default() += unanswered_count;
        }
    }

    fn has_many_timeouts(&self) -> bool {
        self.timeout_counts.values().any(|timeout_count| *timeout_count >= self.round_count * TIMEOUT_COUNT_LIMIT)
    }
}

/// The chance that every success is among the follower's probes, and none among the leader's `retry_count` retries, if
/// both fail equally often (Fisher's exact test). Unlike a power of the follower's share of `failures`, it allows for
/// the error of that share. It is zero if no probe has failed.
fn get_false_alarm_probability(failures: &VecDeque<bool>, retry_count: f64) -> f64 {
    match failures.iter().filter(|has_failed| **has_failed).count() {
        0 => 0.0,
        failure_count => {
            (failure_count + 1..=failures.len()).map(|count| count as f64 / (count as f64 + retry_count)).product()
        }
    }
}

impl StoreCheck {
    /// Records that the leader still failed at `time`, and returns whether it should have succeeded by then.
    fn record_leader_failure(&mut self, time: Instant, plan: &CheckPlan) -> bool {
        let Some(period) = &mut self.working_period else { return false };
        let end = period.ended_at.min(time).max(period.counted_until);
        period.retry_count +=
            (end - std::mem::replace(&mut period.counted_until, end)).div_duration_f64(plan.retry_interval);
        let get_probability = |failures| get_false_alarm_probability(failures, period.retry_count);
        let mut probabilities = plan.kinds.iter().map(|kind| self.failures.get(kind).map_or(1.0, get_probability));
        end - period.started_at >= plan.min_duration
            && probabilities.all(|probability| probability <= MAX_FALSE_ALARM_PROBABILITY)
    }

    /// Whether one of the last two probes of each kind has succeeded.
    fn has_only_sporadic_errors(&self) -> bool {
        !self.failures.is_empty()
            && self.failures.values().all(|failures| failures.iter().take(2).any(|has_failed| !has_failed))
    }

    fn finish_round(&mut self, now: Instant, fault: LeaderFault) {
        let Some(round) = self.round.take() else { return };
        // Only a node that is clearly faster replaces a slow leader.
        if fault == LeaderFault::Slow && round.late_count + round.count_unanswered() > SAMPLE_PROBE_COUNT / 2 {
            (self.failures, self.working_period) = Default::default();
            return;
        }
        for &(kind, missing_count) in &round.probes {
            let failures = self.failures.entry(kind).or_default();
            failures.push_front(missing_count > 0);
            failures.truncate(HISTORY_LENGTH);
        }
        let first_period = WorkingPeriod { started_at: now, ended_at: now, counted_until: now, ..Default::default() };
        // The leader's failures during a shared outage must not be weighed against the successes after it.
        if self.failures.values().all(|failures| failures.contains(&false)) {
            self.working_period.get_or_insert(first_period).record_round(now, &round);
        }
        let count_streak = |failures: &VecDeque<bool>| failures.iter().take_while(|has_failed| **has_failed).count();
        if self.failures.values().any(|failures| count_streak(failures) >= ROUND_PROBE_COUNT) {
            (self.failures, self.working_period) = Default::default();
        }
    }
}

/// One test for each fault that the leader reports.
#[derive(Default)]
pub(super) struct StoreChecks(BTreeMap<LeaderFault, StoreCheck>);

impl StoreChecks {
    /// Returns a fault of the leader that this node does not have. Each `rank` starts later and probes less often.
    /// `is_impaired` says that this node's own check of its access has failed.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        (node_id, rank, is_impaired): (NodeId, u32, bool),
        (heartbeat, cursor): (&Heartbeat, &LogCursor),
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) -> Option<LeaderFault> {
        for fault in LeaderFault::ALL {
            // No probe shows that this node fails to open checkpoints too.
            let is_eligible = !is_impaired || fault < LeaderFault::Blocked;
            let Some(plan) = CheckPlan::new(fault, heartbeat, cursor, timeouts).filter(|_| is_eligible) else {
                self.0.remove(&fault);
                continue;
            };
            let next_round_at = now + timeouts.get_takeover_timeout() * rank;
            let check = self.0.entry(fault).or_insert(StoreCheck { next_round_at, ..StoreCheck::default() });
            if let Some(round @ &Round { started_at, .. }) = check.round.as_ref() {
                let error_interval = get_kind_probe_interval(timeouts) * (1 << check.failed_round_count);
                let timeout = plan.round_timeout.min(if round.count_unanswered() == 0 {
                    error_interval
                } else if fault >= LeaderFault::Blocked
                    && (check.working_period.is_some() || round.has_success_of_each_kind())
                {
                    // Each kind has had an answer, so a sporadic stall delays the test little more than an error.
                    check.longest_latency * 2 + error_interval
                } else {
                    Duration::MAX
                });
                if effects.poll_deadline(now, started_at + timeout) {
                    check.finish_round(now, fault);
                    check.next_round_at = started_at + timeout * (rank + 1);
                    check.failed_round_count = if check.has_only_sporadic_errors() {
                        0
                    } else {
                        (check.failed_round_count + 1).min(MAX_INTERVAL_DOUBLINGS)
                    };
                }
            }
            // A leader that is only late has had no time to process an answer since its heartbeat.
            if check.record_leader_failure(heartbeat.ping_sent_at, &plan) {
                if fault != LeaderFault::Slow || !check.working_period.iter().any(WorkingPeriod::has_many_timeouts) {
                    return Some(fault);
                }
                // Those probes may only have timed out early, so the next test waits the whole `round_timeout`.
                *check = StoreCheck { next_round_at, longest_latency: plan.round_timeout, ..StoreCheck::default() };
            }
            if check.round.is_none() && effects.poll_deadline(now, check.next_round_at) {
                check.next_round_at = now + plan.min_duration / ROUND_PROBE_COUNT as u32;
                let (mut probes, mut unanswered_counts) = (Vec::new(), BTreeMap::new());
                for (probe_index, kind) in plan.kinds.into_iter().enumerate() {
                    let tag = CheckTag { fault, round_started_at: now, probe_index };
                    *unanswered_counts.entry(kind).or_default() +=
                        effects.start_probe(kind, node_id, cursor, || Operation::CheckStore(tag));
                    let is_zonal = matches!(kind, ProbeKind::ZonalPut | ProbeKind::ZonalGet);
                    probes.push((kind, if is_zonal { REQUIRED_ZONAL_COUNT } else { 1 }));
                }
                check.round = Some(Round { started_at: now, probes, unanswered_counts, late_count: 0 });
            }
        }
        None
    }

    pub fn handle_response(&mut self, now: Instant, tag: CheckTag, response: &StoreResponse) {
        let Some(check) = self.0.get_mut(&tag.fault) else { return };
        let Some(round) = check.round.as_mut().filter(|round| round.started_at == tag.round_started_at) else { return };
        let (kind, missing_count) = &mut round.probes[tag.probe_index];
        *missing_count = missing_count.saturating_sub(usize::from(kind.is_success(response)));
        if kind.is_success(response) {
            check.longest_latency = check.longest_latency.max(now - round.started_at);
        }
        round.late_count += usize::from(now - round.started_at > SLOW_REQUEST_LATENCY / 2);
        round.unanswered_counts.entry(*kind).and_modify(|count| *count = count.saturating_sub(1));
        if round.probes.iter().all(|(_, missing_count)| *missing_count == 0) {
            check.finish_round(now, tag.fault);
            check.failed_round_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_required_retries(failure_count: usize) -> usize {
        let failures = (0..HISTORY_LENGTH).map(|index| index < failure_count).collect();
        let is_significant =
            |count: &usize| get_false_alarm_probability(&failures, *count as f64) <= MAX_FALSE_ALARM_PROBABILITY;
        (1..).find(is_significant).unwrap()
    }

    /// A leader of which 95% of the requests fail has 82 failures in a row with a chance of 1.5%.
    #[test]
    fn few_successful_probes_require_many_failed_retries() {
        assert_eq!([0, 6, 27].map(count_required_retries), [1, 10, 270]);
    }
}
