//! Failures of a request, grouped by the caller's next step.

use slotdb_format::ids::Position;
use slotdb_format::model::InvalidInput;
use slotdb_format::wire::{Cause, Denial, Refusal, RequestError, WriteLimit};

use super::WriteId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// Nothing was applied, and the same request would fail again. Correct it.
    #[error("invalid input: {0}")]
    InvalidInput(InvalidInput),
    /// Nothing was applied and nothing will be. The request may be sent again.
    #[error("refused: {0}")]
    Refused(RefusalReason),
    /// The write may have been applied, or may be applied later. Resolve `intent_id` to find out.
    #[error("the outcome of intent {intent_id} is unknown: {cause}")]
    OutcomeUnknown { intent_id: WriteId, cause: String },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RefusalReason {
    #[error("the node's request queue is full")]
    Overloaded,
    /// A write met an overload. Send it again after a delay.
    #[error("{0}")]
    LimitReached(WriteLimit),
    #[error("the client's request queue is full")]
    QueueFull,
    /// No node served the request within its timeout.
    #[error("{0}")]
    Unavailable(Cause<UnavailabilityCode>),
    /// The token or the TLS settings do not permit the connection or the request.
    #[error("{0}")]
    PermissionDenied(Denial),
    #[error(
        "the requested history is no longer retained, or is from before a restore; the oldest readable position is {oldest_position}"
    )]
    NotRetained { oldest_position: Position },
    #[error("the transaction conflicted with other writers in each of {attempt_count} attempts")]
    Contention { attempt_count: u32 },
    /// The client's addresses serve different databases, or not the one that the client is bound to.
    #[error("{0}")]
    WrongDatabase(String),
    /// The database has been retired. The message names its successor, for which a new client is needed.
    #[error("{0}")]
    Sealed(String),
    #[error("the client is closed")]
    Closed,
}

/// What a request was waiting for when its timeout ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum UnavailabilityCode {
    #[default]
    Other,
    /// The last node that answered could not serve the request.
    NodeRefused,
    /// The connection failed so often during a transfer that the timeout no longer restarted.
    Interrupted,
    /// The request allows a slow download, and its node answered pings for half of the timeout.
    NodeBusy,
}

impl RefusalReason {
    /// The name by which clients in other languages identify the reason.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Overloaded | Self::LimitReached(_) | Self::QueueFull => "overloaded",
            Self::Unavailable(_) => "unavailable",
            Self::PermissionDenied(_) => "permission_denied",
            Self::NotRetained { .. } => "not_retained",
            Self::Contention { .. } => "contention",
            Self::WrongDatabase(_) => "wrong_database",
            Self::Sealed(_) => "sealed",
            Self::Closed => "closed",
        }
    }
}

impl ClientError {
    /// The error as the caller sees it after an attempt that may have been applied.
    pub(super) fn into_outcome_unknown(self, intent_id: WriteId) -> Self {
        let cause = match self {
            Self::InvalidInput(error) => error.0,
            Self::Refused(reason) => reason.to_string(),
            Self::OutcomeUnknown { cause, .. } => cause,
        };
        Self::OutcomeUnknown { intent_id, cause }
    }
}

impl From<InvalidInput> for ClientError {
    fn from(error: InvalidInput) -> Self {
        Self::InvalidInput(error)
    }
}

impl From<RefusalReason> for ClientError {
    fn from(reason: RefusalReason) -> Self {
        Self::Refused(reason)
    }
}

impl From<RequestError> for ClientError {
    fn from(error: RequestError) -> Self {
        let refusal = match error {
            RequestError::Invalid(error) => return error.into(),
            RequestError::Refused(refusal) => refusal,
        };
        Self::Refused(match refusal {
            Refusal::Overloaded => RefusalReason::Overloaded,
            Refusal::LimitReached(limit) => RefusalReason::LimitReached(limit),
            Refusal::Unavailable(_) => {
                RefusalReason::Unavailable(Cause::new(UnavailabilityCode::NodeRefused, refusal.to_string()))
            }
            Refusal::PermissionDenied(Denial { code, .. }) => {
                RefusalReason::PermissionDenied(Denial::new(code, refusal.to_string()))
            }
            // A write that this refusal shows to be unapplied is sent again instead.
            Refusal::WriterRetired { .. } => return InvalidInput(refusal.to_string()).into(),
            Refusal::Sealed(seal) => RefusalReason::Sealed(seal.to_string()),
            Refusal::NotRetained { oldest_position } => RefusalReason::NotRetained { oldest_position },
        })
    }
}
