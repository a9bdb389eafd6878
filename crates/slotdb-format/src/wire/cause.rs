//! The cause of a refusal: a code for programs, and a message for people.

use std::fmt;

use serde::{Deserialize, Serialize};

/// It dereferences to its message, which may change in any release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause<Code> {
    pub message: String,
    pub code: Code,
}

/// Why a token may not send a request.
pub type Denial = Cause<DenialCode>;

/// The denials after which a client has another way to continue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum DenialCode {
    #[default]
    Other,
    /// The token may resolve no idempotency key.
    KeyResolution,
    /// The token may resolve no id.
    IdResolution,
    /// The token may write, but not insert into one of the submission's tables.
    Insert,
    /// The id is decided, but the token may not read its verdict.
    HiddenVerdict,
}

impl<Code> Cause<Code> {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { message: message.into(), code }
    }
}

impl<Code: Default> From<String> for Cause<Code> {
    fn from(message: String) -> Self {
        Self::new(Code::default(), message)
    }
}

impl<Code: Default> From<&str> for Cause<Code> {
    fn from(message: &str) -> Self {
        Self::new(Code::default(), message)
    }
}

impl<Code> From<Cause<Code>> for String {
    fn from(cause: Cause<Code>) -> Self {
        cause.message
    }
}

impl<Code> std::ops::Deref for Cause<Code> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.message
    }
}

impl<Code> fmt::Display for Cause<Code> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(formatter)
    }
}
