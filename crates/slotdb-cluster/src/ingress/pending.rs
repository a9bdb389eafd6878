//! One submission that waits for its verdict, and the paths that it has taken.

use slotdb_format::ids::{ConnectionId, KeyspaceId};
use slotdb_format::limits::{DEFAULT_TIMEOUT, MAX_FOLD_AGE};
use slotdb_format::model::{self, Insert, Route};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{ClientResponse, EncodedSubmission, get_timeout_ms};
use slotdb_format::writer_day::WriterDay;

use super::credits::AccountedUsage;
use super::inline_budget::{SegmentPolicy, SeparableValues};
use super::segment_writer::{SegmentWriter, StoredValues};
use super::sweep::SWEEP_INTERVAL;
use crate::inbox::SubmissionQueue;
use crate::node::effects::Effects;

/// The submissions that leave for the leader next.
pub(super) struct ForwardQueue {
    pub submissions: SubmissionQueue,
    /// Has those that first wait for a segment.
    pub segments: SegmentWriter,
    /// Incremented when every forwarded submission must be sent again.
    pub generation: u32,
    /// Every submission goes to the inbox with its values, so none gets a segment.
    pub is_leader_unreachable: bool,
}

/// Where the leader gets a submission's values.
pub(super) enum ValuePlacement {
    Inline,
    /// The first attempt decides.
    Undecided {
        separable_bytes: u32,
    },
    /// The first attempt gives the submission to the [`SegmentWriter`].
    Separate,
    /// The [`SegmentWriter`] has the submission, and its result is forwarded.
    Storing,
    Stored(Box<StoredValues>),
}

/// Whether the state had applied the id before the submission arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lookup {
    Needed,
    /// The lookup, or the admission of a direct insert, waits for records.
    Loading,
    /// Valid while `Ingress::state_generation` is unchanged.
    NotApplied {
        state_generation: u32,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Forwarding {
    NotSent,
    /// Sent to the leader of this `ForwardQueue::generation`, alone or in a fold request.
    Sent {
        generation: u32,
    },
}

/// How far a submission has come on the paths through the inbox. It never returns to `DirectRequested`, so an
/// insert whose acknowledgement has been ruled out is never acknowledged.
pub(super) enum Stage {
    /// An abort or a retirement that waits for its search of the inbox. It is sent nowhere.
    Withheld,
    /// An insert on route `direct` that has not been admitted to the direct path.
    DirectRequested,
    /// It goes to the leader and is not queued in the inbox.
    LogOnly,
    /// A direct insert that the `DirectWriter` has.
    Storing,
    /// A direct insert that has been acknowledged, and waits for its fold.
    Stored,
    /// In the inbox only so that the leader finds it. The client waits for the verdict.
    Queued,
}

pub(super) struct Pending {
    pub submission: EncodedSubmission,
    pub stage: Stage,
    pub values: ValuePlacement,
    has_replaced_segment: bool,
    /// See [`model::Operation::is_urgent`].
    pub is_urgent: bool,
    pub lookup: Lookup,
    pub forwarding: Forwarding,
    /// The PUT of a reserved object with this insert has started.
    pub has_direct_put: bool,
    /// For an abort: its id's write never took route `Direct`.
    pub is_never_stored: bool,
    pub accounted: AccountedUsage,
    pub connection_id: ConnectionId,
    /// Further connections that sent the same id: a resend, or a process that resolves it.
    pub other_connections: Vec<ConnectionId>,
    pub received_at: Instant,
    /// When its last caller stops waiting.
    pub deadline: Instant,
    /// `deadline` when it was last forwarded. The leader drops that attempt then.
    forwarded_deadline: Instant,
    /// When it was last forwarded or renewed; `received_at` before that.
    pub renewed_at: Instant,
}

impl Pending {
    pub fn new(
        now: Instant,
        connection_id: ConnectionId,
        submission: EncodedSubmission,
        route: Route,
        accounted: AccountedUsage,
    ) -> Self {
        let stage = match route {
            _ if submission.is_abort() || submission.is_retirement() => Stage::Withheld,
            Route::Direct if submission.is_insert() => Stage::DirectRequested,
            Route::Auto | Route::Direct | Route::Log => Stage::LogOnly,
        };
        Self {
            deadline: submission.get_deadline(now),
            forwarded_deadline: Instant::NEVER,
            submission,
            stage,
            values: ValuePlacement::Inline,
            has_replaced_segment: false,
            is_urgent: false,
            lookup: Lookup::Needed,
            forwarding: Forwarding::NotSent,
            has_direct_put: false,
            is_never_stored: false,
            accounted,
            connection_id,
            other_connections: Vec::new(),
            received_at: now,
            renewed_at: now,
        }
    }

    /// Queues an attempt for the leader, unless the submission has expired.
    pub fn forward(&mut self, now: Instant, queue: &mut ForwardQueue) {
        self.forward_copy(now, self.submission.clone(), queue);
    }

    /// As [`Self::forward`], with a `copy` of the submission.
    pub fn forward_copy(&mut self, now: Instant, copy: EncodedSubmission, queue: &mut ForwardQueue) {
        let waits_for_inbox = queue.is_leader_unreachable && self.may_need_segment(&queue.segments);
        if !self.is_expired(now) && !waits_for_inbox {
            let deadline = if self.is_stored() { Instant::NEVER } else { self.deadline };
            // This bounds the leader's work for a connection that has closed. The node renews an attempt before it ends.
            self.forwarded_deadline = deadline;
            let timeout_ms = get_timeout_ms(now, deadline.min(now + DEFAULT_TIMEOUT));
            (self.forwarding, self.renewed_at) = (Forwarding::Sent { generation: queue.generation }, now);
            if let Some(submission) = self.place_values(now, copy, &mut queue.segments) {
                queue.submissions.push(submission.with_timeout_ms(timeout_ms));
            }
        }
    }

    /// A fold logs the value, so past the inline budget a direct insert takes a segment and waits for its verdict.
    /// A value that the default policy keeps inline stays direct, so that a test with every value in a segment has both paths.
    pub fn may_fold_inline(&mut self, now: Instant, segments: &mut SegmentWriter) -> bool {
        let min_bytes = SegmentPolicy::default().min_value_bytes;
        matches!(self.values, ValuePlacement::Undecided { separable_bytes } if (separable_bytes as usize) < min_bytes)
            || self.decide_inline(now, segments)
    }

    /// Whether the values stay in the slot. Only the first call charges them to the budget of `segments`.
    fn decide_inline(&mut self, now: Instant, segments: &mut SegmentWriter) -> bool {
        if let ValuePlacement::Undecided { separable_bytes: byte_count } = self.values {
            let needs_segment = segments.needs_segment(now, SeparableValues { byte_count, is_urgent: self.is_urgent });
            self.values = if needs_segment { ValuePlacement::Separate } else { ValuePlacement::Inline };
        }
        matches!(self.values, ValuePlacement::Inline)
    }

    /// What the leader gets in place of `copy`, or `None` while that waits for a segment.
    fn place_values(
        &mut self,
        now: Instant,
        copy: EncodedSubmission,
        segments: &mut SegmentWriter,
    ) -> Option<EncodedSubmission> {
        let needs_segment = match &self.values {
            ValuePlacement::Inline => return Some(copy),
            ValuePlacement::Undecided { .. } => !self.decide_inline(now, segments),
            ValuePlacement::Separate => segments.is_enabled(),
            ValuePlacement::Storing => return None,
            // An evaluation that takes longer than a segment lasts would otherwise never commit.
            ValuePlacement::Stored(_) if self.has_expired_segment(segments.log_time) => {
                segments.is_enabled() && !std::mem::replace(&mut self.has_replaced_segment, true)
            }
            ValuePlacement::Stored(stored) => return Some(stored.submission.clone()),
        };
        if !needs_segment {
            self.values = ValuePlacement::Inline;
            return Some(copy);
        }
        self.values = ValuePlacement::Storing;
        segments.add_submission(copy, self.is_urgent);
        None
    }

    fn may_need_segment(&self, segments: &SegmentWriter) -> bool {
        segments.is_enabled()
            && (matches!(self.values, ValuePlacement::Undecided { .. } | ValuePlacement::Separate)
                || self.has_expired_segment(segments.log_time))
    }

    /// The leader drops such an attempt without a verdict.
    pub fn has_expired_segment(&self, log_time: Timestamp) -> bool {
        matches!(&self.values, ValuePlacement::Stored(stored) if log_time > stored.expires_at)
    }

    pub fn forward_once(&mut self, now: Instant, queue: &mut ForwardQueue) {
        if !self.is_forwarded() {
            self.forward(now, queue);
        }
    }

    /// An acknowledged row counts against the direct path until it is folded, so it never expires.
    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.deadline && !self.is_stored()
    }

    /// Whether it has waited for credit for half of its timeout. As in a client, the rest is left for a verdict, so that a
    /// lasting overload ends in refusals and not in unknown outcomes.
    pub fn is_credit_overdue(&self, now: Instant) -> bool {
        !self.accounted.has_credit() && now - self.received_at > self.deadline - now
    }

    pub fn is_withheld(&self) -> bool {
        matches!(self.stage, Stage::Withheld)
    }

    pub fn is_storing(&self) -> bool {
        matches!(self.stage, Stage::Storing)
    }

    pub fn is_stored(&self) -> bool {
        matches!(self.stage, Stage::Stored)
    }

    /// Whether it has been given to a writer of inbox objects.
    pub fn uses_inbox(&self) -> bool {
        matches!(self.stage, Stage::Storing | Stage::Stored | Stage::Queued)
    }

    /// From here on, its only answer is the verdict.
    pub fn require_verdict(&mut self) {
        match self.stage {
            Stage::DirectRequested | Stage::Storing => self.stage = Stage::LogOnly,
            Stage::Stored => self.stage = Stage::Queued,
            Stage::Withheld | Stage::LogOnly | Stage::Queued => {}
        }
    }

    pub fn decode_insert(&self) -> Option<Insert> {
        decode_insert(&self.submission)
    }

    /// The insert, if it may take the direct path. A reservation covers no attached inserts.
    pub fn decode_direct_insert(&self) -> Option<Insert> {
        let is_eligible = matches!(self.stage, Stage::DirectRequested) && self.submission.is_insert();
        let submission = is_eligible.then(|| self.submission.decode())?.ok()?;
        match submission.intent.operation {
            model::Operation::Insert(insert) if submission.unfolded.is_empty() => Some(insert),
            _ => None,
        }
    }

    /// The day of a retirement of writers.
    pub fn decode_retirement(&self) -> Option<WriterDay> {
        match self.submission.is_retirement().then(|| self.submission.decode())?.ok()?.intent.operation {
            model::Operation::RetireWriters { first_day } => Some(first_day),
            _ => None,
        }
    }

    pub fn is_forwarded(&self) -> bool {
        self.forwarding != Forwarding::NotSent
    }

    /// Whether the state is known not to have applied the id before it arrived.
    pub fn is_checked(&self, state_generation: u32) -> bool {
        self.lookup == Lookup::NotApplied { state_generation }
    }

    /// Binds the direct insert to the table that has its name now.
    pub fn set_table_id(&mut self, table_id: KeyspaceId) {
        if let Ok(mut submission) = self.submission.decode()
            && let model::Operation::Insert(insert) = &mut submission.intent.operation
        {
            insert.table_id = Some(table_id);
            (self.submission, self.values) = (EncodedSubmission::from(&submission), ValuePlacement::Inline);
        }
    }

    /// `None` unless [`Self::set_table_id`] has run.
    pub fn create_acknowledgement(&self) -> Option<ClientResponse> {
        Some(ClientResponse::Stored { intent_id: self.submission.get_id(), table_id: self.decode_insert()?.table_id? })
    }

    /// Sooner for an abort, whose id a writer can settle without any entry that would answer it.
    pub fn is_renewal_due(&self, now: Instant) -> bool {
        let interval = if self.submission.is_abort() { MAX_FOLD_AGE } else { DEFAULT_TIMEOUT / 5 * 4 };
        self.accounted.has_credit() && now - self.renewed_at >= interval
    }

    /// Whether a resend has extended the deadline, and the leader's attempt may end before the next sweep. Forwarding
    /// each resend would multiply the work of a leader that is already late.
    pub fn is_attempt_ending(&self, now: Instant) -> bool {
        self.deadline > self.forwarded_deadline
            && now + 2 * SWEEP_INTERVAL >= self.forwarded_deadline
            && !self.is_stored()
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.other_connections.iter().copied().chain([self.connection_id])
    }

    pub fn respond(&self, response: ClientResponse, effects: &mut Effects) {
        self.iter_connections().for_each(|connection_id| effects.respond(connection_id, response.clone()));
    }
}

pub(super) fn decode_insert(submission: &EncodedSubmission) -> Option<Insert> {
    match submission.is_insert().then(|| submission.decode())?.ok()?.intent.operation {
        model::Operation::Insert(insert) => Some(insert),
        _ => None,
    }
}
