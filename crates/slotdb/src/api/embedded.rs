//! A client of a node in the same process. It uses the ordinary protocol over an in-memory stream.

use slotdb_node::{Bucket, BucketOptions, NodeError, NodeHandle, NodeOptions, start_node};

use super::Database;
use crate::ConnectOptions;
use crate::runtime::Connector;

impl Database {
    /// Starts a node on the bucket at `bucket_url`, such as `s3://bucket/prefix`, with default options.
    pub async fn open(bucket_url: &str) -> Result<Self, NodeError> {
        let bucket = Bucket::open(&BucketOptions::new(bucket_url))
            .map_err(|error| NodeError::InvalidOptions(error.to_string()))?;
        Self::open_with_options(NodeOptions::new(bucket), ConnectOptions::default()).await
    }

    /// The node takes part in the election, and runs until it is shut down or the last handle is dropped.
    pub async fn open_with_options(node_options: NodeOptions, options: ConnectOptions) -> Result<Self, NodeError> {
        Ok(Self::from_node(start_node(node_options).await?, options))
    }

    /// A new client of a running node. The token and TLS settings in `options` are not used.
    pub fn from_node(node: NodeHandle, options: ConnectOptions) -> Self {
        Self::from_connector(Connector::for_node(node, &options), &options)
    }

    /// The embedded node, if there is one. Its `shutdown` hands leadership over.
    pub fn get_node(&self) -> Option<&NodeHandle> {
        self.sessions.connector.get_node()
    }
}
