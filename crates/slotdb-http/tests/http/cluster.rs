//! Two nodes with HTTP servers, and a table `t` that accepts the direct path.

use std::net::Ipv4Addr;

use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};
use slotdb_emulator::{Emulator, EmulatorConfig, StorageProfile};
use slotdb_http::{HttpOptions, HttpServer};
use slotdb_node::{Bucket, BucketOptions, NodeOptions, start_node};

pub struct Cluster {
    pub servers: Vec<HttpServer>,
    pub node_addresses: Vec<String>,
    pub emulator: Emulator,
    client: Client,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with_options(|_| {}).await
    }

    pub async fn start_with_options(edit_options: impl FnOnce(&mut HttpOptions)) -> Self {
        let config = EmulatorConfig { profile: StorageProfile::None, ..EmulatorConfig::default() };
        let emulator = Emulator::start(config).unwrap();
        let bucket_options = BucketOptions::new("s3://test/db")
            .with_endpoint(emulator.get_endpoint())
            .with_credentials("dummy", "dummy");
        let mut options = HttpOptions::new((Ipv4Addr::LOCALHOST, 0).into());
        edit_options(&mut options);
        let (mut servers, mut node_addresses) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let node = start_node(NodeOptions::new(Bucket::open(&bucket_options).unwrap())).await.unwrap();
            node_addresses.push(node.get_address().to_string());
            servers.push(HttpServer::start(node, &options).unwrap());
        }
        let client = Client::builder().no_proxy().pool_max_idle_per_host(0).build().unwrap();
        let cluster = Self { servers, node_addresses, emulator, client };
        expect_status(cluster.create_request(1, "PUT /v1/tables/t").json(&json!({ "direct": true })), 200).await;
        cluster
    }

    /// `request_line` is a method and a path.
    pub fn create_request(&self, node_index: usize, request_line: &str) -> RequestBuilder {
        let (method, path) = request_line.split_once(' ').unwrap();
        self.client.request(method.parse().unwrap(), format!("{}{path}", self.servers[node_index].get_url()))
    }
}

/// Returns the response's JSON body.
pub async fn expect_status(request: RequestBuilder, expected_status: u16) -> Value {
    let response = request.send().await.unwrap();
    let (url, status, body) = (response.url().clone(), response.status(), response.text().await.unwrap());
    assert_eq!(status, expected_status, "{url}: {body:.500}");
    serde_json::from_str(&body).unwrap()
}
