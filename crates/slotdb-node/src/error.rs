//! Why a node cannot start, or has stopped.

use slotdb_log::LogError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    #[error("invalid configuration: {0}")]
    InvalidOptions(String),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: std::net::SocketAddr, cause: String },
    #[error("cannot use the bucket {url}: {cause}")]
    Bucket { url: String, cause: String },
    #[error("{}{}", if *.0 == LogError::OlderRelease { "" } else { "the log is damaged: " }, .0)]
    Log(#[from] LogError),
    #[error("the node failed: {0}")]
    Internal(String),
    #[error("the node has stopped")]
    Stopped,
}

impl NodeError {
    pub(crate) fn from_bucket(bucket: &slotdb_store::Bucket, cause: &dyn std::error::Error) -> Self {
        Self::Bucket { url: bucket.get_url().to_owned(), cause: cause.to_string() }
    }
}
