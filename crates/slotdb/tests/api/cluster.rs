//! An emulator and nodes in the test's process, with the tables `rows` and `orders` (direct).

use std::time::Duration;

use slotdb::{
    Bucket, BucketOptions, ConnectOptions, Database, Key, KeyPart, NodeHandle, NodeOptions, NodeRole, Row, TableOptions,
};
use slotdb_emulator::{Emulator, EmulatorConfig, StorageProfile};

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub nodes: Vec<NodeHandle>,
    /// Connected to the nodes over TCP.
    pub database: Database,
    pub emulator: Emulator,
}

impl Cluster {
    pub async fn start(node_count: usize) -> Self {
        Self::start_with_options(node_count, |_| {}).await
    }

    pub async fn start_with_options(node_count: usize, change_options: impl Fn(&mut NodeOptions)) -> Self {
        let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
        let mut nodes = Vec::new();
        for _ in 0..node_count {
            nodes.push(start_node(&emulator, &change_options).await);
        }
        let database = connect_to(nodes.iter().map(|node| node.get_address().to_string())).await;
        database.create_table("rows", TableOptions::default()).await.unwrap();
        database.create_table("orders", TableOptions { direct: true }).await.unwrap();
        Self { nodes, database, emulator }
    }

    pub fn get_addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.get_address().to_string()).collect()
    }

    /// Another client, with its own writer id.
    pub async fn connect(&self) -> Database {
        connect_to(self.get_addresses()).await
    }

    /// Stops all nodes without a handover, and connects to one that starts after `downtime`.
    pub async fn restart_after(&mut self, downtime: Duration) {
        self.nodes.clear();
        tokio::time::sleep(downtime).await;
        self.nodes.push(start_node(&self.emulator, |_| {}).await);
        self.database = self.connect().await;
    }

    /// Stops the leader without a handover, and starts a new node.
    pub async fn replace_leader(&mut self) -> usize {
        let find_leader = async {
            for index in (0..self.nodes.len()).cycle() {
                if self.nodes[index].get_status().await.unwrap().role == NodeRole::Leader {
                    return index;
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            unreachable!("the cluster has no nodes")
        };
        let index = tokio::time::timeout(TIMEOUT, find_leader).await.unwrap();
        self.nodes[index] = start_node(&self.emulator, |_| {}).await;
        index
    }
}

pub async fn start_node(emulator: &Emulator, change_options: impl Fn(&mut NodeOptions)) -> NodeHandle {
    let options = BucketOptions::new("s3://test/database").with_endpoint(emulator.get_endpoint());
    let bucket = Bucket::open(&options.with_credentials("test", "test")).unwrap();
    let mut options = NodeOptions::new(bucket);
    change_options(&mut options);
    let database = Database::open_with_options(options, ConnectOptions::default()).await.unwrap();
    database.get_node().unwrap().clone()
}

/// The client uses only `addresses`, which may be proxies.
pub async fn connect_to(addresses: impl IntoIterator<Item = String>) -> Database {
    Database::connect_with_options(
        addresses,
        ConnectOptions { timeout: TIMEOUT, discover_nodes: false, ..Default::default() },
    )
    .await
    .unwrap()
}

pub fn parse_json(row: &Row) -> serde_json::Value {
    serde_json::from_slice(row.value.as_bytes()).unwrap()
}

pub fn get_integer_key(key: &Key) -> i64 {
    match key.to_parts().unwrap()[..] {
        [KeyPart::Integer(integer)] => integer,
        _ => panic!("{key} is not one integer"),
    }
}

pub fn get_integer_keys(rows: &[Row]) -> Vec<i64> {
    rows.iter().map(|row| get_integer_key(&row.key)).collect()
}
