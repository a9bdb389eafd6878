//! Error responses. Only `outcome_unknown` leaves open whether a write was applied.

use axum::Json;
use axum::http::header::{CONNECTION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use slotdb::{Error, InvalidInput, Position, RefusalReason};

use crate::request_log::LoggedError;

#[derive(Debug, Serialize)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// The kind, for programs.
    error: &'static str,
    message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    intent_id: Option<String>,
    /// For `row_absent` the snapshot, and for `not_retained` the oldest readable one.
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<Position>,
}

impl ApiError {
    pub fn new(status: StatusCode, error: &'static str, message: impl Into<String>) -> Self {
        Self { status, error, message: message.into(), intent_id: None, position: None }
    }

    pub fn for_invalid_input(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_input", message)
    }

    pub fn for_denial(message: impl Into<String>) -> Self {
        Self::new(StatusCode::FORBIDDEN, "permission_denied", message)
    }

    pub fn for_overload(message: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
    }

    pub fn for_unavailability(message: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }

    pub fn is_invalid_or_overloaded(&self) -> bool {
        matches!(self.error, "invalid_input" | "overloaded")
    }

    pub fn is_request_timeout(&self) -> bool {
        self.status == StatusCode::REQUEST_TIMEOUT
    }

    pub fn with_position(self, position: Position) -> Self {
        Self { position: Some(position), ..self }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        match error {
            Error::InvalidInput(error) => error.into(),
            Error::OutcomeUnknown { ref intent_id, .. } => Self {
                intent_id: Some(intent_id.to_string()),
                ..Self::new(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", error.to_string())
            },
            Error::Refused(reason) => match reason {
                RefusalReason::Overloaded | RefusalReason::LimitReached(_) | RefusalReason::QueueFull => {
                    Self::for_overload(reason.to_string())
                }
                RefusalReason::NotRetained { oldest_position } => {
                    Self::new(StatusCode::GONE, "not_retained", reason.to_string()).with_position(oldest_position)
                }
                RefusalReason::WrongDatabase(message) => {
                    Self::new(StatusCode::MISDIRECTED_REQUEST, "wrong_database", message)
                }
                RefusalReason::Sealed(message) => Self::new(StatusCode::GONE, "sealed", message),
                RefusalReason::PermissionDenied(message) => Self::for_denial(message),
                _ => Self::for_unavailability(reason.to_string()),
            },
        }
    }
}

impl From<InvalidInput> for ApiError {
    fn from(error: InvalidInput) -> Self {
        Self::for_invalid_input(error.0)
    }
}

impl From<serde_json::Error> for ApiError {
    /// For results that cannot be serialized. Request bodies have their own message.
    fn from(error: serde_json::Error) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", format!("cannot encode the result: {error}"))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        // An idempotency key may name a person, so the log omits it.
        let intent_id = self.intent_id.and_then(|id| id.split(':').next().map(str::to_owned));
        response.extensions_mut().insert(LoggedError { kind: self.error, intent_id });
        let mut set_header = |name, value| response.headers_mut().insert(name, HeaderValue::from_static(value));
        match self.status {
            StatusCode::SERVICE_UNAVAILABLE => _ = set_header(RETRY_AFTER, "1"),
            StatusCode::UNAUTHORIZED => {
                set_header(WWW_AUTHENTICATE, "Bearer");
                // A caller without a token must not keep one of the limited connections.
                set_header(CONNECTION, "close");
            }
            _ => {}
        }
        response
    }
}
