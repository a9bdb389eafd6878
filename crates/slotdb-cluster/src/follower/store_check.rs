//! A follower's test of whether the requests that fail for its leader work for itself.
//!
//! It sends rounds of probes. The leader would have succeeded by now if it failed only as often as those probes do, so
//! a store that is slow or failing for every node deposes no leader, and one with sporadic errors still does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::log::LogCursor;
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use crate::effects::Effects;
use crate::operation::{CheckTag, Operation};
use crate::probes::ProbeKind;
use crate::store_access::{LeaderFault, get_probe_delay, get_probe_interval};
use crate::timeouts::Timeouts;
use crate::wire::{BLOCKED_FLAG, Heartbeat};

/// A round of empty PUTs waits for the slowest of this many, while the leader needs only one answer. As many failures
/// in a row are an outage, after which the test starts again.
const ROUND_PROBE_COUNT: usize = 8;
/// The share of failures is that of this many latest probes of a kind.
const HISTORY_LENGTH: usize = 4 * ROUND_PROBE_COUNT;
/// The highest chance that a leader with the follower's share of failures has failed for the whole test.
const MAX_FALSE_ALARM_PROBABILITY: f64 = 1e-6;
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
            // With every kind, two nodes that each lack another one do not replace each other in turn.
            LeaderFault::Blocked if heartbeat.grant.resend_token & BLOCKED_FLAG != 0 => Self {
                kinds: vec![SlotPut, SlotGet, FloorGet, InboxList, InboxGet, InboxDelete, TableGet],
                round_timeout: commit_timeout * 4,
                min_duration: commit_timeout,
                retry_interval: store_timeout,
            },
            _ => return None,
        };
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
}

#[derive(Default)]
struct StoreCheck {
    round: Option<Round>,
    next_round_at: Instant,
    /// Whether each of the latest probes of a kind has failed, newest first.
    failures: BTreeMap<ProbeKind, VecDeque<bool>>,
    /// From the end of the round in which the last kind has had its first success since an outage.
    working_period: Option<WorkingPeriod>,
}

struct WorkingPeriod {
    started_at: Instant,
    /// The end of the latest round.
    ended_at: Instant,
    /// The leader has failed about `retry_count` times from `started_at` to this time.
    counted_until: Instant,
    retry_count: f64,
}

impl StoreCheck {
    /// Records that the leader still failed at `time`, and returns whether it should have succeeded by then.
    fn record_leader_failure(&mut self, time: Instant, plan: &CheckPlan) -> bool {
        let Some(period) = &mut self.working_period else { return false };
        let end = period.ended_at.min(time).max(period.counted_until);
        period.retry_count +=
            (end - std::mem::replace(&mut period.counted_until, end)).div_duration_f64(plan.retry_interval);
        let get_share = |failures: &VecDeque<bool>| {
            failures.iter().filter(|has_failed| **has_failed).count() as f64 / failures.len() as f64
        };
        let shares = plan.kinds.iter().map(|kind| self.failures.get(kind).map_or(1.0, get_share));
        end - period.started_at >= plan.min_duration
            && shares.fold(0.0, f64::max).powf(period.retry_count) <= MAX_FALSE_ALARM_PROBABILITY
    }

    fn finish_round(&mut self, now: Instant) {
        for (kind, missing_count) in self.round.take().into_iter().flat_map(|round| round.probes) {
            let failures = self.failures.entry(kind).or_default();
            failures.push_front(missing_count > 0);
            failures.truncate(HISTORY_LENGTH);
        }
        let first_period = WorkingPeriod { started_at: now, ended_at: now, counted_until: now, retry_count: 0.0 };
        // The leader's failures during a shared outage must not be weighed against the successes after it.
        if self.failures.values().all(|failures| failures.contains(&false)) {
            self.working_period.get_or_insert(first_period).ended_at = now;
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
    pub fn run_due_work(
        &mut self,
        now: Instant,
        (node_id, rank): (NodeId, u32),
        (heartbeat, cursor): (&Heartbeat, &LogCursor),
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) -> Option<LeaderFault> {
        for fault in [LeaderFault::Silent, LeaderFault::Stalled, LeaderFault::Blocked] {
            let Some(plan) = CheckPlan::new(fault, heartbeat, cursor, timeouts) else {
                self.0.remove(&fault);
                continue;
            };
            let next_round_at = now + timeouts.get_takeover_timeout() * rank;
            let check = self.0.entry(fault).or_insert(StoreCheck { next_round_at, ..StoreCheck::default() });
            if let Some(Round { started_at, .. }) = check.round
                && effects.poll_deadline(now, started_at + plan.round_timeout)
            {
                check.finish_round(now);
                check.next_round_at = started_at + plan.round_timeout * (rank + 1);
            }
            // A leader that is only late has had no time to process an answer since its heartbeat.
            if check.record_leader_failure(heartbeat.ping_sent_at, &plan) {
                return Some(fault);
            }
            if check.round.is_none() && effects.poll_deadline(now, check.next_round_at) {
                check.next_round_at = now + plan.min_duration / ROUND_PROBE_COUNT as u32;
                let mut probes = Vec::new();
                for (probe_index, kind) in plan.kinds.into_iter().enumerate() {
                    let tag = CheckTag { fault, round_started_at: now, probe_index };
                    effects.start_probe(kind, node_id, cursor, || Operation::CheckStore(tag));
                    let is_zonal = matches!(kind, ProbeKind::ZonalPut | ProbeKind::ZonalGet);
                    probes.push((kind, if is_zonal { REQUIRED_ZONAL_COUNT } else { 1 }));
                }
                check.round = Some(Round { started_at: now, probes });
            }
        }
        None
    }

    /// A round with a failure lasts until its timeout, which limits the requests to a failing store.
    pub fn handle_response(&mut self, now: Instant, tag: CheckTag, response: &StoreResponse) {
        let Some(check) = self.0.get_mut(&tag.fault) else { return };
        let Some(round) = check.round.as_mut().filter(|round| round.started_at == tag.round_started_at) else { return };
        let (kind, missing_count) = &mut round.probes[tag.probe_index];
        *missing_count = missing_count.saturating_sub(usize::from(kind.is_success(response)));
        if round.probes.iter().all(|(_, missing_count)| *missing_count == 0) {
            check.finish_round(now);
        }
    }
}
