//! Failures of a connection. Each one ends it.

use slotdb_format::codec::DecodeError;
use slotdb_format::log::DatabaseSeal;

/// At the lowest protocol version, a connection limit is a denial whose reason starts with this text.
pub(crate) const CONNECTION_LIMIT_PREFIX: &str = "it has reached its connection limit: ";

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the other side closed the connection")]
    Closed,
    #[error("a frame of {size_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
    FrameTooLarge { size_bytes: usize, limit_bytes: usize },
    #[error("a frame cannot be decoded: {0}")]
    Decode(#[from] DecodeError),
    /// The node rejected the protocol version or the token.
    #[error("the node denied the connection: {0}")]
    Denied(String),
    /// The text names the limit and its value.
    #[error("the node denied the connection: {CONNECTION_LIMIT_PREFIX}{0}")]
    ConnectionLimit(String),
    #[error("{0}")]
    WrongDatabase(String),
    #[error("{0}")]
    Sealed(DatabaseSeal),
    /// A certificate or key is invalid or not trusted.
    #[error("TLS failed: {0}")]
    Tls(String),
}

impl NetError {
    /// `limit` names the limit and its value.
    pub fn for_connection_limit(limit: impl std::fmt::Display) -> Self {
        Self::ConnectionLimit(limit.to_string())
    }

    pub fn is_connection_limit(&self) -> bool {
        matches!(self, Self::ConnectionLimit(_))
    }

    /// Whether the same settings would fail on this node again.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Denied(_) | Self::WrongDatabase(_) | Self::Sealed(_) | Self::Tls(_))
    }

    /// Whether nothing listens at the address.
    pub fn is_connection_refused(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == std::io::ErrorKind::ConnectionRefused)
    }
}
