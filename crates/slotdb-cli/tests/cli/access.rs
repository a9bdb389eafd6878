//! Named tokens, and the rotation of tokens and certificates on running nodes.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::json;
use slotdb::{ConnectOptions, Database, NodeRole};
use slotdb_emulator::{Emulator, EmulatorConfig};

use crate::identity::wait_until;
use crate::process::{Output, Server, create_command};
use crate::security::{read_token, run_init, run_with_token, start_node};

pub fn run_security(command: &str, directory: &Path, arguments: &[&str]) -> Output {
    Output::collect(create_command(&["security", command]).arg(directory).args(arguments), b"")
}

/// Also saves the token as `NAME.token`.
pub fn add_token(directory: &Path, arguments: &[&str]) -> String {
    let token = run_security("add-token", directory, arguments).expect_exit_code(0).stdout.trim().to_owned();
    std::fs::write(directory.join(format!("{}.token", arguments[0])), &token).unwrap();
    token
}

pub fn create_http_client(authorities: &str) -> reqwest::Client {
    let authorities = reqwest::Certificate::from_pem_bundle(authorities.as_bytes()).unwrap();
    reqwest::Client::builder().no_proxy().tls_certs_only(authorities).build().unwrap()
}

#[tokio::test]
async fn named_token_is_limited_to_its_tables_and_operations() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_init(directory).expect_exit_code(0);
    let token = add_token(directory, &["scanner", "--allow", "tickets=update", "--allow", "scans=insert"]);
    assert!(!std::fs::read_to_string(directory.join("tokens.json")).unwrap().contains(&token));
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let node = start_node(&emulator, directory);
    let run = |token_name, arguments: &[&str]| run_with_token(&node, directory, token_name, arguments);
    for table in ["tickets", "scans", "payments"] {
        run("admin", &["create-table", table, "--direct"]).expect_exit_code(0);
        run("admin", &["put", table, "a", r#"{"used":false}"#]).expect_exit_code(0);
    }

    run("scanner", &["get", "tickets", "a"]).expect_exit_code(0);
    run("scanner", &["status"]).expect_exit_code(0);
    for (arguments, expected_message) in [
        (&["get", "payments", "a"][..], r#"read on table "payments"; its name is "scanner""#),
        (&["scan", "payments"], r#"read on table "payments""#),
        (&["watch", "payments"], r#"read on table "payments""#),
        (&["put", "scans", "a", "{}"], r#"update on table "scans""#),
        (&["put", "tickets", "b", "{}"], r#"insert on table "tickets""#),
        (&["delete", "tickets", "a"], r#"delete on table "tickets""#),
        (&["delete-range", "tickets", "--prefix", "a"], r#"delete on table "tickets""#),
        (&["conflicts"], "listing conflicts"),
        (&["resolve", "--idempotency-key", "checkout"], "resolving idempotency keys"),
        (&["drop-table", "tickets"], "schema changes"),
    ] {
        run("scanner", arguments).expect_error(expected_message);
    }

    let client = create_http_client(&std::fs::read_to_string(directory.join("ca.pem")).unwrap());
    let update = |table| json!({"op": "update", "table": table, "key": "a", "set": {"used": true}});
    let check = json!({"condition": "absent", "table": "payments", "key": "a"});
    let row = json!({"key": "c", "value": {}});
    for (method, path, body, expected_status) in [
        ("POST", "/v1/transactions", json!({"mutations": [update("tickets")]}), 200),
        ("POST", "/v1/transactions", json!({"mutations": [update("tickets"), update("payments")]}), 403),
        ("POST", "/v1/transactions", json!({"checks": [check], "mutations": [update("tickets")]}), 403),
        ("POST", "/v1/tables/scans/rows?route=direct", row.clone(), 200),
        ("POST", "/v1/tables/payments/rows?route=direct", row, 403),
        ("GET", "/v1/tables/scans/rows/c", json!({}), 200),
        ("GET", "/v1/tables/payments/rows/a", json!({}), 403),
        ("GET", "/v1/tables/payments/watch", json!({}), 403),
        ("DELETE", "/v1/tables/tickets", json!({}), 403),
    ] {
        let request = client.request(method.parse().unwrap(), format!("{}{path}", node.http_urls)).bearer_auth(&token);
        let response = if method == "POST" { request.body(body.to_string()) } else { request }.send().await.unwrap();
        let status = response.status().as_u16();
        assert_eq!(status, expected_status, "{method} {path}: {status} {}", response.text().await.unwrap());
    }
    assert_eq!(run("admin", &["scan", "payments", "--json"]).parse_lines()[0]["value"], json!({"used": false}));

    // A removal ends what the token has open.
    let url = format!("{}/v1/tables/tickets/watch", node.http_urls);
    let watch = client.get(url).bearer_auth(&token).send().await.unwrap().error_for_status().unwrap();
    let database = connect(&[&node], &token, &std::fs::read_to_string(directory.join("ca.pem")).unwrap()).await;
    database.get("tickets", "a").await.unwrap();
    run_security("remove-token", directory, &["scanner"]).expect_exit_code(0);
    tokio::time::timeout(Duration::from_secs(60), watch.text()).await.unwrap().unwrap();
    let is_denied = async || database.get("tickets", "a").await.is_err_and(|error| error.to_string().contains("token"));
    wait_until("the connection is closed", is_denied).await;
}

#[test]
fn token_commands_name_the_cause_of_bad_input() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_security("add-token", directory, &["a"]).expect_error("run `slotdb security init` first");
    run_init(directory).expect_exit_code(0);
    run_security("add-token", directory, &["a", "--allow", "tickets"]).expect_error("such as tickets=read");
    run_security("add-token", directory, &["a", "--allow", "tickets=drop"]).expect_error("unknown variant `drop`");
    run_security("remove-token", directory, &["a"]).expect_error(r#"no token is named "a""#);
    std::fs::write(directory.join("tokens.json"), r#"{"a": {"sha256": [], "rights": {"table": {}}}}"#).unwrap();
    run_security("add-token", directory, &["b"]).expect_error("tokens.json: unknown field `table`");
}

pub async fn try_connect(nodes: &[&Server], token: &str, authorities: &str) -> slotdb::Result<Database> {
    let options = ConnectOptions {
        token: Some(token.to_owned()),
        ca_certificate_pem: Some(authorities.into()),
        timeout: Duration::from_secs(60),
        ..ConnectOptions::default()
    };
    Database::connect_with_options(nodes.iter().map(|node| &node.addresses), options).await
}

async fn connect(nodes: &[&Server], token: &str, authorities: &str) -> Database {
    try_connect(nodes, token, authorities).await.unwrap()
}

/// What an application replaces when it gets new credentials.
#[derive(Clone)]
struct Clients {
    database: Database,
    http: reqwest::Client,
    token: String,
}

/// Follows the procedures of `docs/operations/security.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tokens_and_certificates_rotate_under_load_without_a_failed_request() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let [directory, next_directory] = ["current", "next"].map(|name| temporary_directory.path().join(name));
    run_init(&directory).expect_exit_code(0);
    run_init(&next_directory).expect_exit_code(0);
    let read_file = |directory: &Path, name| std::fs::read_to_string(directory.join(name)).unwrap();
    let write_file = |name, text: &str| std::fs::write(directory.join(name), text).unwrap();
    let [old_authority, new_authority] = [&directory, &next_directory].map(|path| read_file(path, "ca.pem"));
    let [old_peer_token, new_peer_token] = [&directory, &next_directory].map(|path| read_token(path, "peer"));
    let old_token = add_token(&directory, &["shop", "--allow", "orders=write"]);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut servers = [(); 3].map(|()| start_node(&emulator, &directory));
    let nodes = servers.each_ref();
    run_with_token(nodes[0], &directory, "admin", &["create-table", "orders"]).expect_exit_code(0);

    let create_clients = async |token: &str, authorities: &str| Clients {
        database: connect(&nodes, token, authorities).await,
        http: create_http_client(authorities),
        token: token.to_owned(),
    };
    let clients = Arc::new(Mutex::new(create_clients(&old_token, &old_authority).await));
    let (is_stopped, write_count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
    let writers = Vec::from_iter((0..24).map(|index| {
        let (clients, is_stopped, write_count) = (clients.clone(), is_stopped.clone(), write_count.clone());
        let url = format!("{}/v1/tables/orders/rows", nodes[index % 3].http_urls);
        tokio::spawn(async move {
            while !is_stopped.load(SeqCst) {
                let Clients { database, http, token } = clients.lock().clone();
                let key = write_count.fetch_add(1, SeqCst) as i64;
                if index < 6 {
                    let request = http.put(format!("{url}/{key}?timeout_ms=60000")).bearer_auth(token).body("{}");
                    request.send().await.unwrap().error_for_status().unwrap();
                } else {
                    let _receipt = database.insert("orders", key, json!({})).await.unwrap();
                    assert!(database.get("orders", key).await.unwrap().row.is_some());
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        })
    }));
    let wait_for_nodes = async |token: &str, authorities: &str, is_accepted: bool| {
        for node in nodes {
            let is_reached = async || try_connect(&[node], token, authorities).await.is_ok() == is_accepted;
            wait_until("a node has reloaded", is_reached).await;
        }
    };
    // Each step adds a token too, which shows when the step has been applied.
    let wait_for_reload = async |authorities: &str| {
        wait_for_nodes(&add_token(&directory, &["marker"]), authorities, true).await;
    };

    let both_authorities = format!("{old_authority}{new_authority}");
    write_file("ca.pem", &both_authorities);
    write_file("peer.token", &format!("{old_peer_token}\n{new_peer_token}\n"));
    let new_token = add_token(&directory, &["shop"]);
    wait_for_nodes(&new_token, &old_authority, true).await;
    let new_clients = create_clients(&new_token, &both_authorities).await;
    *clients.lock() = new_clients;

    // The certificate does not match the key for a while, and the nodes keep the previous pair.
    write_file("node.pem", &read_file(&next_directory, "node.pem"));
    let http = create_http_client(&old_authority);
    let is_reported = async || {
        let response = http.get(format!("{}/metrics", nodes[0].http_urls)).bearer_auth(&new_token).send().await;
        response.unwrap().text().await.unwrap().contains("slotdb_security_directory_invalid 1")
    };
    wait_until("the mismatch is reported", is_reported).await;
    write_file("node.key", &read_file(&next_directory, "node.key"));
    write_file("peer.token", &format!("{new_peer_token}\n{old_peer_token}\n"));
    wait_for_reload(&new_authority).await;

    write_file("ca.pem", &new_authority);
    write_file("peer.token", &new_peer_token);
    run_security("remove-token", &directory, &["shop", "--keep-newest"]).expect_exit_code(0);
    wait_for_reload(&new_authority).await;
    wait_for_nodes(&old_token, &new_authority, false).await;
    wait_for_nodes(&new_token, &old_authority, false).await;

    // The links of the old peer token were closed, so these use the new token and certificate.
    for node in nodes {
        let database = connect(&[node], &new_token, &new_authority).await;
        let is_linked =
            async || matches!(database.get_status().await.unwrap().role, NodeRole::Follower | NodeRole::Leader);
        wait_until("a node has rejoined", is_linked).await;
    }
    is_stopped.store(true, SeqCst);
    for writer in writers {
        writer.await.unwrap();
    }
    let rows = run_with_token(nodes[0], &directory, "shop", &["scan", "orders", "--json"]).parse_lines();
    assert_eq!(rows.len() as u64, write_count.load(SeqCst));
    for server in &mut servers {
        assert!(server.stop(Signal::TERM).success());
        let log = server.read_log();
        assert!(![&old_token, &new_token, &new_peer_token].iter().any(|token| log.contains(*token)));
    }
}

#[tokio::test]
async fn client_with_tls_and_a_token_uses_a_learned_node() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_init(directory).expect_exit_code(0);
    let token = add_token(directory, &["shop", "--allow", "orders=write"]);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let [mut given, learned] = [(); 2].map(|()| start_node(&emulator, directory));
    run_with_token(&given, directory, "admin", &["create-table", "orders"]).expect_exit_code(0);
    let database = connect(&[&given], &token, &std::fs::read_to_string(directory.join("ca.pem")).unwrap()).await;
    wait_until("both nodes have joined", async || database.get_status().await.unwrap().follower_count == 1).await;
    database.get("orders", "a").await.unwrap();
    given.stop(Signal::KILL);
    assert!(database.get("orders", "a").await.unwrap().row.is_none());
    assert_eq!(database.get_status().await.unwrap().address, learned.addresses);
}
