//! The forms in which writes enter and leave a node in runs. Cloning or dropping a submission updates a counter that
//! other threads use, so both happen on the threads of the connections. See `journal/credits.md`.

use slotdb_format::ids::Position;
use slotdb_format::model::{Outcome, Route, Submission, Verdict};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, EncodedSubmission};

/// A validated submission.
pub struct ReceivedSubmission {
    pub(crate) submission: EncodedSubmission,
    /// For the leader.
    pub(crate) copy: EncodedSubmission,
    pub(crate) route: Route,
    pub(crate) checks_repeats: bool,
    /// It came in a [`slotdb_format::wire::ClientRequest::AbortUnstored`].
    pub is_never_stored: bool,
    /// See [`slotdb_format::model::Operation::is_urgent`].
    pub is_urgent: bool,
    /// See [`slotdb_format::model::Operation::get_separable_bytes`].
    pub separable_bytes: u32,
    /// When it was read from its socket. Its timeout counts from then, or else from when the node gets it.
    pub read_at: Option<Instant>,
}

impl ReceivedSubmission {
    pub fn new(submission: EncodedSubmission, route: Route) -> Self {
        Self {
            copy: submission.clone(),
            submission,
            route,
            checks_repeats: false,
            is_never_stored: false,
            is_urgent: false,
            separable_bytes: 0,
            read_at: None,
        }
    }

    /// `timeout_ms` is as in [`EncodedSubmission::with_timeout_ms`].
    pub fn from_decoded(submission: &Submission, route: Route, timeout_ms: u32, min_value_bytes: usize) -> Self {
        let encoded = EncodedSubmission::from(submission).with_timeout_ms(timeout_ms);
        let operation = &submission.intent.operation;
        let separable_bytes = operation.get_separable_bytes(min_value_bytes) as u32;
        Self { is_urgent: operation.is_urgent(), separable_bytes, ..Self::new(encoded, route) }
    }

    /// With `checks_repeats`, each repeated verdict of the connection that shows any data is a [`crate::VerdictJob`].
    #[must_use]
    pub fn with_checked_repeats(self, checks_repeats: bool) -> Self {
        Self { checks_repeats, ..self }
    }

    pub fn get_encoded(&self) -> &EncodedSubmission {
        &self.submission
    }

    pub fn get_byte_count(&self) -> usize {
        self.submission.get_byte_count()
    }
}

/// Submissions of one connection that have committed without results, each with its position.
pub struct CommittedRun(pub(crate) Vec<(EncodedSubmission, Position)>);

impl CommittedRun {
    pub fn iter_responses(&self) -> impl Iterator<Item = ClientResponse> {
        self.0.iter().map(|(submission, position)| ClientResponse::Decided {
            intent_id: submission.get_id(),
            verdict: Verdict::new(*position, Outcome::Committed),
        })
    }
}
