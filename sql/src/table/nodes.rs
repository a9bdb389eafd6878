//! The clients of one token: one that may use any node, and one for each node.

use std::time::Duration;

use futures::future::join_all;
use slotdb::{ConnectOptions, Database, NodeRole};

/// A node that takes longer to state its role gets no part of a scan.
const ROLE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Nodes {
    pub database: Database,
    single_node_clients: Vec<Database>,
}

impl Nodes {
    pub async fn connect(addresses: &[String], options: ConnectOptions) -> slotdb::Result<Self> {
        let database = Database::connect_lazily(addresses, options.clone())?.with_slow_pages();
        let database_id = database.get_status().await?.database_id;
        let database_id = database_id.parse().map_err(|_| slotdb::InvalidInput::new("the database id is malformed"))?;
        let options = ConnectOptions { database_id: Some(database_id), discover_nodes: false, ..options };
        let connect_to_node = |address| Ok(Database::connect_lazily([address], options.clone())?.with_slow_pages());
        Ok(Self {
            database,
            single_node_clients: addresses.iter().map(connect_to_node).collect::<slotdb::Result<_>>()?,
        })
    }

    /// A client for each follower, which spares the leader. Without followers, the client of all nodes.
    pub async fn list_scan_clients(&self) -> Vec<Database> {
        let statuses = self.single_node_clients.iter().map(async |client| {
            let status = tokio::time::timeout(ROLE_TIMEOUT, client.get_status()).await.ok()?.ok()?;
            (status.role == NodeRole::Follower).then(|| client.clone())
        });
        let followers = Vec::from_iter(join_all(statuses).await.into_iter().flatten());
        if followers.is_empty() { vec![self.database.clone()] } else { followers }
    }
}
