//! Measures how long the store has answered none of the leader's PUTs, and which other kinds of its requests fail.
//!
//! A slow PUT does not show that the leader has lost the store, and a failed read may be the fault of one object. So
//! it sends probes beside either. Its followers compare the result with their own access; see [`crate::election::store_access`].

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::log::LogCursor;
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_log::{EpochTag, StreamTag, TakeoverTag};

use super::latency_watch::LatencyWatch;
use crate::election::probes::ProbeKind;
use crate::election::store_access::{
    SLOW_REQUEST_LATENCY, StoreSilence, get_failure_timeout, get_kind_probe_interval, get_probe_delay,
    get_probe_interval,
};
use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::operation::{LeaderTag, Operation};
use crate::wire::StoreFaults;

/// The kind of probe that stands for an epoch's request, if that reads the regional bucket.
pub(super) fn find_read_kind(tag: EpochTag) -> Option<ProbeKind> {
    match tag {
        EpochTag::Takeover(TakeoverTag::Floor(_) | TakeoverTag::PassFloor { .. }) => Some(ProbeKind::FloorGet),
        EpochTag::Takeover(TakeoverTag::Fence(_) | TakeoverTag::RepeatedFence(_))
        | EpochTag::Writer(StreamTag::Put { .. })
        | EpochTag::Zonal(_) => None,
        EpochTag::Takeover(_) | EpochTag::Writer(_) => Some(ProbeKind::SlotGet),
    }
}

struct FailingKind {
    failed_at: Instant,
    probed_at: Instant,
}

#[derive(Default)]
pub(super) struct StoreWatch {
    silence: StoreSilence,
    next_probe_at: Instant,
    pub is_taking_over: bool,
    /// The node fails to open a new checkpoint, and its memory is full or a table of its own checkpoint is missing.
    pub is_open_blocked: bool,
    /// The node's check of its own access has had no answer to a GET of a table.
    are_tables_lost: bool,
    pub is_table_probe_overdue: bool,
    pub latency: LatencyWatch,
    /// The last time at which a PUT was unanswered.
    writing_at: Instant,
    /// The kinds of read, listing and delete of which none has succeeded since one failed.
    failing_kinds: BTreeMap<ProbeKind, FailingKind>,
}

impl StoreWatch {
    pub fn get_silence(&self, now: Instant) -> Duration {
        self.silence.get_duration(now)
    }

    /// A kind of request counts once it has failed for the failure timeout.
    pub fn get_faults(&self, now: Instant, timeouts: &Timeouts) -> StoreFaults {
        let kinds = self.failing_kinds.iter();
        let mut lost_kinds = kinds.filter(|(_, failing)| now - failing.failed_at >= get_failure_timeout(timeouts));
        StoreFaults {
            is_blocked: self.is_open_blocked || lost_kinds.clone().any(|(kind, _)| *kind != ProbeKind::InboxDelete),
            are_deletes_failing: lost_kinds.any(|(kind, _)| *kind == ProbeKind::InboxDelete),
            is_slow: self.latency.is_slow(),
        }
    }

    pub fn record_request(&mut self, now: Instant, request: &StoreRequest) {
        if let StoreRequest::Put { .. } = request {
            self.silence.record_request(now);
        }
    }

    /// Returns the silence that the response has ended. The answer to a read ends none.
    pub fn record_response(&mut self, now: Instant, response: &StoreResponse) -> Duration {
        match response {
            StoreResponse::Done | StoreResponse::ConditionFailed => self.silence.record_response(now, response),
            _ => Duration::ZERO,
        }
    }

    /// Takes the result of a request or a probe of `kind`.
    pub fn record_result(&mut self, now: Instant, kind: ProbeKind, is_success: bool) {
        match is_success {
            true => _ = self.failing_kinds.remove(&kind),
            false => _ = self.failing_kinds.entry(kind).or_insert(FailingKind { failed_at: now, probed_at: now }),
        }
    }

    /// The frequent probes that the followers' test assumes run for as long as the loss lasts. A new loss has already
    /// lasted the failure timeout, and an answered probe restarts that timeout.
    pub fn record_table_access(&mut self, now: Instant, are_tables_lost: bool) {
        let were_tables_lost = std::mem::replace(&mut self.are_tables_lost, are_tables_lost);
        if are_tables_lost {
            let failing = FailingKind { failed_at: if were_tables_lost { now } else { Instant(0) }, probed_at: now };
            self.failing_kinds.entry(ProbeKind::TableGet).or_insert(failing);
        }
    }

    pub fn run_due_work(
        &mut self,
        now: Instant,
        (node_id, cursor): (NodeId, &LogCursor),
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) {
        for (&kind, failing) in &mut self.failing_kinds {
            if effects.poll_deadline(now, failing.probed_at + get_kind_probe_interval(timeouts)) {
                failing.probed_at = now;
                effects.start_probe(kind, node_id, cursor, || {
                    Operation::Lead(LeaderTag::ProbeKind { kind, sent_at: now })
                });
            }
        }
        if self.is_taking_over {
            self.latency.record_takeover(now);
        }
        // The store timeout is the sum of two latencies.
        let are_puts_suspected = timeouts.get_store_timeout() >= SLOW_REQUEST_LATENCY * 2;
        for suspicion in [(ProbeKind::TableGet, self.is_table_probe_overdue), (ProbeKind::EmptyPut, are_puts_suspected)]
        {
            self.latency.run_due_work(now, suspicion, (node_id, cursor), timeouts, effects);
        }
        let Some(started_at) = self.silence.get_start() else {
            // A candidate may wait for reads alone, since its writes wait for the inbox. Their failure starts no silence.
            if self.is_taking_over && effects.poll_deadline(now, self.writing_at + get_probe_delay(timeouts)) {
                self.silence.record_request(now);
                effects.start_probe(ProbeKind::EmptyPut, node_id, cursor, || Operation::Lead(LeaderTag::ProbeStore));
            }
            return;
        };
        self.writing_at = now;
        if effects.poll_deadline(now, self.next_probe_at.max(started_at + get_probe_delay(timeouts))) {
            self.next_probe_at = now + get_probe_interval(now - started_at, timeouts);
            effects.start_probe(ProbeKind::EmptyPut, node_id, cursor, || Operation::Lead(LeaderTag::ProbeStore));
        }
    }
}
