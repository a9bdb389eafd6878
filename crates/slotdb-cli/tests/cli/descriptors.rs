//! A node with more callers than its limit of file descriptors allows.

use std::process::Command;
use std::time::{Duration, Instant};

use slotdb::{ConnectOptions, Database, Error, RefusalReason, TableOptions};
use slotdb_emulator::{Emulator, EmulatorConfig};
use slotdb_format::wire::{CLIENT_PROTOCOL_VERSION, Hello};
use slotdb_net::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::process::{Server, create_command};

const HARD_LIMIT: usize = 1024;
const CALLER_COUNT: usize = 1400;
/// What a takeover needs, with room for the requests of checkpoints.
const MIN_FREE_DESCRIPTORS: usize = 400;
const TIMEOUT: Duration = Duration::from_secs(60);

fn start_server(emulator: &Emulator) -> Server {
    let serve = create_command(&[]);
    let mut command = Command::new("/bin/sh");
    command.env_clear().envs(serve.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.args(["-c", &format!(r#"ulimit -Sn 256 && ulimit -Hn {HARD_LIMIT} && exec "$0" "$@""#)]);
    command.arg(serve.get_program()).args(["bench", "node", "--bucket", "s3://test/db", "--listen", "127.0.0.1:0"]);
    command.args(["--warm-connections", "0", "--endpoint", &emulator.get_endpoint()]);
    Server::start(&mut command)
}

async fn connect_client(server: &Server) -> slotdb::Result<Database> {
    let options = ConnectOptions { timeout: TIMEOUT, ..Default::default() };
    let database = Database::connect_lazily(vec![server.addresses.clone()], options)?;
    database.get_status().await.map(|_| database)
}

async fn connect_http(server: &Server) -> TcpStream {
    TcpStream::connect(server.http_urls.trim_start_matches("http://")).await.unwrap()
}

async fn send_http_request(server: &Server, path: &str) -> String {
    let (mut stream, mut response) = (connect_http(server).await, String::new());
    let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    tokio::time::timeout(TIMEOUT, stream.read_to_string(&mut response)).await.expect(path).unwrap();
    response
}

/// `database` connected before the other callers.
async fn assert_only_new_callers_are_refused(server: &Server, database: &Database) {
    let expected = format!("limit of {HARD_LIMIT} file descriptors");
    let response = send_http_request(server, "/healthz").await;
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    let response = send_http_request(server, "/v1/tables").await;
    assert!(response.starts_with("HTTP/1.1 503") && response.contains(&expected), "{response}");
    match connect_client(server).await.map(drop) {
        Err(Error::Refused(RefusalReason::Unavailable(message))) => assert!(message.contains(&expected), "{message}"),
        result => panic!("expected a refusal, got {result:?}"),
    }
    let open_count = server.count_descriptors();
    assert!((257..=HARD_LIMIT - MIN_FREE_DESCRIPTORS).contains(&open_count), "{open_count} descriptors are open");
    database.create_table("seats", TableOptions::default()).await.unwrap();
}

async fn open_connection(server: &Server) -> Option<Connection> {
    let mut connection = Connection::connect(&server.addresses, None).await.unwrap();
    let hello = Hello { protocol_version: CLIENT_PROTOCOL_VERSION, is_peer: false, database_id: None, token: None };
    let result = tokio::time::timeout(TIMEOUT, connection.send_hello(&hello)).await.expect("the node answers a hello");
    result.is_ok().then_some(connection)
}

async fn open_clients(server: &Server) -> Vec<Connection> {
    let mut connections = Vec::new();
    for _ in 0..CALLER_COUNT {
        connections.extend(open_connection(server).await);
    }
    connections
}

async fn open_http_connections(server: &Server) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    for _ in 0..CALLER_COUNT {
        streams.push(connect_http(server).await);
    }
    streams
}

#[tokio::test]
async fn clients_leave_descriptors_for_http_the_store_and_health_checks() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let server = start_server(&emulator);
    let database = connect_client(&server).await.unwrap();
    let connections = open_clients(&server).await;
    let response = send_http_request(&server, "/v1/status").await;
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    let _streams = open_http_connections(&server).await;
    assert_only_new_callers_are_refused(&server, &database).await;
    drop(connections);
    let deadline = Instant::now() + TIMEOUT;
    while let Err(error) = connect_client(&server).await {
        assert!(Instant::now() < deadline, "closed connections were not released: {error}");
    }
}

#[tokio::test]
async fn http_connections_leave_descriptors_for_clients_the_store_and_health_checks() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let server = start_server(&emulator);
    let _streams = open_http_connections(&server).await;
    let response = send_http_request(&server, "/v1/status").await;
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
    let database = connect_client(&server).await.unwrap();
    let _connections = open_clients(&server).await;
    assert_only_new_callers_are_refused(&server, &database).await;
}

#[tokio::test]
async fn idle_sockets_do_not_keep_a_client_out() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let server = start_server(&emulator);
    // If each kept its handshake until that timed out, they would take several times `TIMEOUT`.
    let mut streams = Vec::new();
    for _ in 0..CALLER_COUNT {
        streams.push(TcpStream::connect(&server.addresses).await.unwrap());
    }
    connect_client(&server).await.unwrap().create_table("seats", TableOptions::default()).await.unwrap();
}
