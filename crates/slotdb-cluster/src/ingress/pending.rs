//! One submission that waits for its verdict, and the paths that it has taken.

use std::time::Duration;

use slotdb_format::ids::{ConnectionId, Position};
use slotdb_format::model::{self, Insert, Route};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, EncodedSubmission};

use crate::effects::Effects;
use crate::wire::Barrier;

/// A leader drops submissions when its queue is full, so unanswered ones are sent again. The interval
/// doubles, since copies would otherwise fill the queue of a leader that is only slow.
const MIN_RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InboxState {
    Unused,
    /// Queued only so that the leader finds it. The client waits for the verdict.
    Queued,
    Storing,
    Stored,
}

/// A submission's share of the send window.
#[derive(Clone, Copy)]
pub(super) struct Flight {
    /// When it left for the leader, or for the inbox if it has not been forwarded.
    pub started_at: Instant,
    pub charge_bytes: usize,
}

pub(super) struct Pending {
    pub submission: EncodedSubmission,
    pub route: Route,
    pub connection_id: ConnectionId,
    /// Further connections that sent the same id: a resend, or a process that resolves it.
    pub other_connections: Vec<ConnectionId>,
    pub received_at: Instant,
    /// `None` while it waits for the send window.
    pub flight: Option<Flight>,
    /// When it entered the send window or was last resent.
    pub sent_at: Instant,
    pub is_forwarded: bool,
    /// An abort that the resolver has not released.
    pub is_withheld: bool,
    /// The state is known not to have applied the id before it arrived.
    pub is_checked: bool,
    pub is_loading: bool,
    pub inbox_state: InboxState,
    /// The state had no record with the direct insert's key at this position.
    pub admitted_position: Position,
    /// What the state must include before the direct insert is acknowledged.
    pub barrier: Option<Barrier>,
}

impl Pending {
    pub fn decode_insert(&self) -> Option<Insert> {
        decode_insert(&self.submission)
    }

    pub fn is_resend_due(&self, now: Instant) -> bool {
        now - self.sent_at >= ((self.sent_at - self.received_at) * 2).clamp(MIN_RESEND_INTERVAL, MAX_RESEND_INTERVAL)
    }

    pub fn respond(&self, response: ClientResponse, effects: &mut Effects) {
        for &connection_id in &self.other_connections {
            effects.respond(connection_id, response.clone());
        }
        effects.respond(self.connection_id, response);
    }
}

pub(super) fn decode_insert(submission: &EncodedSubmission) -> Option<Insert> {
    match submission.is_insert().then(|| submission.decode())?.ok()?.intent.operation {
        model::Operation::Insert(insert) => Some(insert),
        _ => None,
    }
}
