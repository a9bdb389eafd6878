//! The error for input that the database does not accept.

use serde::{Deserialize, Serialize};

/// Input that was not applied and would fail again unchanged. The text names the cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct InvalidInput(pub String);

impl InvalidInput {
    pub fn new(message: impl Into<String>) -> Self {
        Self(message.into())
    }
}
