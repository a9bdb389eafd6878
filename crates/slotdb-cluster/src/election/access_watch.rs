//! A node's judgement of its own access to the store, in any role.
//!
//! A failed or slow request may be the fault of one object, so it only starts a check. The check repeats its
//! [probes](crate::election::probes) until each kind has had one answer. A node whose requests all succeed sends none.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::log::LogCursor;
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use crate::election::probes::ProbeKind;
use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::operation::Operation;

/// What every node needs: the newest checkpoint, and its rows.
const ESSENTIAL_KINDS: [ProbeKind; 2] = [ProbeKind::FloorGet, ProbeKind::TableGet];
/// A kind is lost once this many of its probes have had no answer. A pause of the process counts as one round.
const MAX_ROUND_COUNT: u32 = 8;
/// Between these limits, the rounds last twice as long as the latest answer took, and are at least one store timeout
/// apart. The longer limit applies between checks and after the loss.
const MIN_ACCESS_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ACCESS_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct KindCheck {
    is_running: bool,
    round_count: u32,
    next_round_at: Instant,
    /// Of the latest answered probe. The store timeout measures only PUTs.
    latency: Duration,
}

#[derive(Default)]
pub(crate) struct AccessWatch(BTreeMap<ProbeKind, KindCheck>);

impl AccessWatch {
    /// Checks the essential kinds, and those that `failed_operation` needs.
    pub fn request_check(&mut self, failed_operation: Option<&Operation>) {
        let other_kinds: &[ProbeKind] = match failed_operation {
            Some(Operation::ReadLog(_)) => &[ProbeKind::SlotGet],
            Some(Operation::Resolve(_) | Operation::Retire(_)) => {
                &[ProbeKind::EmptyPut, ProbeKind::InboxList, ProbeKind::InboxGet]
            }
            _ => &[],
        };
        for kind in ESSENTIAL_KINDS.iter().chain(other_kinds) {
            self.0.entry(*kind).or_default().is_running = true;
        }
    }

    fn iter_lost_kinds(&self) -> impl Iterator<Item = &ProbeKind> {
        self.0.iter().filter(|(_, check)| check.round_count > MAX_ROUND_COUNT).map(|(kind, _)| kind)
    }

    pub fn is_store_lost(&self) -> bool {
        self.iter_lost_kinds().any(|kind| ESSENTIAL_KINDS.contains(kind))
    }

    pub fn are_tables_lost(&self) -> bool {
        self.iter_lost_kinds().any(|kind| *kind == ProbeKind::TableGet)
    }

    /// Whether the running check has had to repeat its GET of a table.
    pub fn is_table_probe_overdue(&self) -> bool {
        self.0.get(&ProbeKind::TableGet).is_some_and(|check| check.round_count > 1)
    }

    /// Whether any kind fails, so that another node may serve this one's clients better.
    pub fn has_lost_kind(&self) -> bool {
        self.iter_lost_kinds().next().is_some()
    }

    pub fn handle_response(&mut self, now: Instant, kind: ProbeKind, sent_at: Instant, response: &StoreResponse) {
        if kind.is_success(response) {
            let (next_round_at, latency) = (now + MAX_ACCESS_PROBE_INTERVAL, now - sent_at);
            self.0.insert(kind, KindCheck { next_round_at, latency, ..KindCheck::default() });
        }
    }

    pub fn run_due_work(
        &mut self,
        now: Instant,
        (node_id, cursor): (NodeId, &LogCursor),
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) {
        for (&kind, check) in self.0.iter_mut().filter(|(_, check)| check.is_running) {
            if effects.poll_deadline(now, check.next_round_at) {
                check.round_count = check.round_count.saturating_add(1);
                let is_lost = check.round_count > MAX_ROUND_COUNT;
                let interval = (check.latency * 2 / MAX_ROUND_COUNT)
                    .clamp(get_round_interval(timeouts), MAX_ACCESS_PROBE_INTERVAL);
                check.next_round_at = now + if is_lost { MAX_ACCESS_PROBE_INTERVAL } else { interval };
                effects.start_probe(kind, node_id, cursor, || Operation::CheckAccess { kind, sent_at: now });
            }
        }
    }
}

fn get_round_interval(timeouts: &Timeouts) -> Duration {
    timeouts.get_store_timeout().clamp(MIN_ACCESS_PROBE_INTERVAL, MAX_ACCESS_PROBE_INTERVAL)
}

/// A leader or a candidate whose log has made no progress for this long has lost the store too.
pub(crate) fn get_max_log_stall(timeouts: &Timeouts) -> Duration {
    (get_round_interval(timeouts) * MAX_ROUND_COUNT).max(timeouts.get_commit_timeout() * 2)
}
