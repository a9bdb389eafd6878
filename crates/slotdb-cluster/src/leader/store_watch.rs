//! Measures how long the store has answered none of the leader's PUTs, and which other kinds of its requests fail.
//!
//! A slow PUT does not show that the leader has lost the store, and a failed read may be the fault of one object. So
//! it sends probes beside either. Its followers compare the result with their own access; see [`crate::store_access`].

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::log::LogCursor;
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use crate::effects::Effects;
use crate::operation::{LeaderTag, Operation};
use crate::probes::ProbeKind;
use crate::store_access::{StoreSilence, get_probe_delay, get_probe_interval};
use crate::timeouts::Timeouts;

struct FailingKind {
    failed_at: Instant,
    probed_at: Instant,
}

#[derive(Default)]
pub(super) struct StoreWatch {
    silence: StoreSilence,
    next_probe_at: Instant,
    pub is_taking_over: bool,
    /// The last time at which a PUT was unanswered.
    writing_at: Instant,
    /// The kinds of request outside the log of which none has succeeded since one failed.
    failing_kinds: BTreeMap<ProbeKind, FailingKind>,
}

impl StoreWatch {
    pub fn get_silence(&self, now: Instant) -> Duration {
        self.silence.get_duration(now)
    }

    /// Whether one kind of request has failed for the commit timeout.
    pub fn is_blocked(&self, now: Instant, timeouts: &Timeouts) -> bool {
        self.failing_kinds.values().any(|failing| now - failing.failed_at >= timeouts.get_commit_timeout())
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

    pub fn run_due_work(
        &mut self,
        now: Instant,
        (node_id, cursor): (NodeId, &LogCursor),
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) {
        for (&kind, failing) in &mut self.failing_kinds {
            if effects.poll_deadline(now, failing.probed_at + timeouts.get_store_timeout()) {
                failing.probed_at = now;
                effects.start_probe(kind, node_id, cursor, || Operation::Lead(LeaderTag::ProbeKind(kind)));
            }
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
