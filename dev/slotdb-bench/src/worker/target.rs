//! How a worker reaches the database.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use slotdb::{Bucket, ConnectOptions, Database, NodeOptions, Route};

use crate::cluster::create_bucket_options;

/// It can hold a token, so it reaches a worker through a pipe and has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub enum Target {
    Nodes {
        addresses: Vec<String>,
        token: Option<String>,
        ca_certificate_pem: Option<Vec<u8>>,
        tls_server_name: Option<String>,
        /// Most faults rely on a client that keeps to its given nodes.
        #[serde(default)]
        discovers_nodes: bool,
    },
    /// Each worker embeds a node on the emulator at this endpoint.
    Embedded { endpoint: String },
}

impl Target {
    pub fn new(addresses: Vec<String>, options: ConnectOptions) -> Self {
        let ConnectOptions { token, ca_certificate_pem, tls_server_name, .. } = options;
        Self::Nodes { addresses, token, ca_certificate_pem, tls_server_name, discovers_nodes: false }
    }

    pub fn with_discovery(mut self, is_enabled: bool) -> Self {
        if let Self::Nodes { discovers_nodes, .. } = &mut self {
            *discovers_nodes = is_enabled;
        }
        self
    }

    pub fn from_addresses(addresses: Vec<String>) -> Self {
        Self::new(addresses, ConnectOptions::default())
    }

    pub async fn open_database(&self, route: Route, timeout: Duration) -> anyhow::Result<Database> {
        let options = ConnectOptions { route, timeout, discover_nodes: false, ..Default::default() };
        match self.clone() {
            Self::Nodes { addresses, token, ca_certificate_pem, tls_server_name, discovers_nodes } => {
                let options = ConnectOptions {
                    discover_nodes: discovers_nodes,
                    token,
                    ca_certificate_pem,
                    tls_server_name,
                    ..options
                };
                Ok(Database::connect_with_options(addresses, options).await?)
            }
            Self::Embedded { endpoint } => {
                let bucket = Bucket::open(&create_bucket_options(&endpoint, "worker"))?;
                Ok(Database::open_with_options(NodeOptions::new(bucket), options).await?)
            }
        }
    }
}
