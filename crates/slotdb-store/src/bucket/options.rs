//! Where a bucket is and how to authenticate to it.

use std::fmt;
use std::time::Duration;

use object_store::path::Path;
use slotdb_format::codec::DecodeError;

use super::store_errors::{find_status, is_throttled, is_transient};

/// Settings that are `None` come from the provider's `AWS_*`, `GOOGLE_*` or `AZURE_*` environment variables.
#[derive(Clone, Debug)]
pub struct BucketOptions {
    /// `s3://BUCKET/PREFIX`, `gs://BUCKET/PREFIX`, `az://CONTAINER/PREFIX`, or `memory`.
    pub url: String,
    /// The base URL of a compatible server. Without credentials, requests to an `http://` endpoint are unsigned.
    pub endpoint: Option<String>,
    /// S3 only.
    pub region: Option<String>,
    /// S3 only.
    pub credentials: Option<Credentials>,
    /// Timeout of a small log request. Larger ones get longer, and other requests may stall for ten times as long.
    pub request_timeout: Duration,
}

impl BucketOptions {
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            endpoint: None,
            region: None,
            credentials: None,
            request_timeout: Duration::from_secs(3),
        }
    }

    #[must_use]
    pub fn with_endpoint(mut self, endpoint: impl Into<String>) -> Self {
        self.endpoint = Some(endpoint.into());
        self
    }

    #[must_use]
    pub fn with_credentials(mut self, access_key_id: impl Into<String>, secret_access_key: impl Into<String>) -> Self {
        self.credentials =
            Some(Credentials { access_key_id: access_key_id.into(), secret_access_key: secret_access_key.into() });
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BucketClass {
    Regional,
    /// Holds only zonal slots.
    Zonal,
}

/// `Debug` omits the secret.
#[derive(Clone)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").field("access_key_id", &self.access_key_id).finish_non_exhaustive()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum BucketError {
    /// The URL is not part of the message, because a mistyped one can contain a secret.
    #[error("invalid bucket URL: {0}; expected s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX")]
    InvalidUrl(String),
    #[error("invalid endpoint: expected http://HOST:PORT or https://HOST without a user name, password or query")]
    InvalidEndpoint,
    #[error("the request for {path} timed out after {} ms", timeout.as_millis())]
    Timeout { path: Path, timeout: Duration },
    /// It does not prove that the object exists. A store's own policy can also reject an unconditional write this way.
    #[error("the store rejected the write of object {path} because a precondition failed")]
    ConditionFailed { path: Path },
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error("the store does not enforce {0}, so two leaders could overwrite each other's commits; refusing to run")]
    ConditionNotEnforced(&'static str),
    #[error("a read, a listing or a conditional PUT did not reflect the write before it")]
    WriteNotVisible,
    #[error("the store keeps an upload whose checksum is wrong, so damage in transit could lose acknowledged writes")]
    ChecksumNotEnforced,
    #[error("the store's answer is wrong: {0}")]
    WrongAnswer(&'static str),
    #[error(
        "the response's Date header is {offset_ms:+} ms from the Last-Modified of an object that was just written; \
         row expiry needs both from one clock, so check the clock of any proxy before the store"
    )]
    ContradictoryDate { offset_ms: i64 },
    #[error("the probe's {request} failed: {cause}")]
    ProbeFailed { request: &'static str, cause: std::sync::Arc<Self> },
    #[error("invalid environment variable {name}: {reason}")]
    InvalidVariable { name: String, reason: String },
    #[error("object database cannot be read: {0}")]
    DatabaseObject(DecodeError),
    #[error(
        "{0} is a directory bucket, which lists without order and so can only be one of the zonal buckets; \
         use a general purpose bucket, into which `slotdb restore` copies an existing database"
    )]
    DirectoryBucket(String),
    #[error("{0}")]
    SharedBucket(String),
    #[error("invalid zonal buckets: {0}")]
    InvalidZonalBuckets(String),
    #[error("the log names a zonal bucket whose URL is unknown, because object {path} is missing or damaged")]
    UnknownZonalBucket { path: Path },
    #[error("the bucket has not answered {request_count} earlier requests")]
    TooManyRequests { request_count: usize },
    /// The failure of a download or a probe that several requests wait for.
    #[error(transparent)]
    Shared(#[from] std::sync::Arc<Self>),
}

impl BucketError {
    /// Whether the same request can succeed later without a change of configuration.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Timeout { .. } | Self::WriteNotVisible | Self::TooManyRequests { .. } => true,
            Self::Store(error) => is_transient(error),
            Self::Shared(cause) | Self::ProbeFailed { cause, .. } => cause.is_transient(),
            _ => false,
        }
    }

    /// Whether a log in the store could lose acknowledged writes.
    pub(crate) fn is_unsafe_store(&self) -> bool {
        match self {
            Self::Shared(cause) => cause.is_unsafe_store(),
            error => matches!(error, Self::ConditionNotEnforced(_) | Self::ChecksumNotEnforced),
        }
    }

    /// Whether the store asks for fewer requests.
    pub(crate) fn is_throttled(&self) -> bool {
        matches!(self, Self::Store(error) if is_throttled(error))
    }

    /// For a write, whether the store may be one that accepts one write a second to a key.
    pub(super) fn is_key_limited(&self) -> bool {
        matches!(self, Self::Store(error) if find_status(error) == Some(429))
    }
}
