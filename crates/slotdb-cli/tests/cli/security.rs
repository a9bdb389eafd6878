//! TLS and tokens, from `slotdb security init` to a cluster of two nodes.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::Signal;
use slotdb_emulator::{Emulator, EmulatorConfig};
use slotdb_format::wire::{ClientResponse, Hello, get_protocol_versions};
use slotdb_net::{ClientTls, Connection, NetError};
use slotdb_node::Security;
use slotdb_node::security::files::NODE_SERVER_NAME;

use crate::process::{Output, SECRET_ACCESS_KEY, Server, create_command};

pub fn run_init(directory: &Path) -> Output {
    Output::collect(create_command(&["security", "init", "--host", "*.example.test"]).arg(directory), b"")
}

pub fn start_node(emulator: &Emulator, directory: &Path) -> Server {
    let mut command =
        create_command(&["serve", "--bucket", "s3://test/db", "--listen", "127.0.0.1:0", "--log", "trace"]);
    Server::start(command.args(["--endpoint", &emulator.get_endpoint(), "--security-directory"]).arg(directory))
}

pub fn run_with_token(node: &Server, directory: &Path, token_name: &str, arguments: &[&str]) -> Output {
    let mut command = node.create_client_command(arguments);
    command.env("SLOTDB_CA_CERTIFICATE", directory.join("ca.pem"));
    Output::collect(command.env("SLOTDB_TOKEN_FILE", directory.join(format!("{token_name}.token"))), b"")
}

pub fn read_token(directory: &Path, token_name: &str) -> String {
    std::fs::read_to_string(directory.join(format!("{token_name}.token"))).unwrap().trim().to_owned()
}

#[test]
fn init_writes_private_files_and_never_overwrites_them() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_init(directory.path()).expect_exit_code(0);
    let token = read_token(directory.path(), "admin");
    assert!(!output.stdout.contains(&token));
    for name in ["node.key", "admin.token", "peer.token"] {
        assert_eq!(directory.path().join(name).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    run_init(directory.path()).expect_error("already exists");
    assert_eq!(read_token(directory.path(), "admin"), token);
}

#[test]
fn each_token_has_its_permissions_and_no_secret_is_logged() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_init(directory).expect_exit_code(0);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut nodes = [start_node(&emulator, directory), start_node(&emulator, directory)];
    let run = |token_name, arguments: &[&str]| run_with_token(&nodes[1], directory, token_name, arguments);

    run("read-write", &["create-table", "rows"]).expect_error("does not permit schema changes");
    run("read-write", &["set-retention", "--history-seconds", "90"]).expect_error("does not permit retention");
    run("admin", &["create-table", "rows"]).expect_exit_code(0);
    run("read-write", &["drop-table", "rows"]).expect_error("does not permit schema changes");
    run("read-write", &["drop-index", "rows", "index"]).expect_error("does not permit schema changes");
    run("read-only", &["put", "rows", "a", "1"]).expect_error("does not permit writes");
    run("read-only", &["resolve", "--idempotency-key", "k"]).expect_error("does not permit resolving");
    run("read-write", &["put", "rows", "a", "2"]).expect_exit_code(0);
    let rows = run("read-only", &["get", "rows", "a", "--json", "--tls-server-name", "a.example.test"]).parse_lines();
    assert_eq!(rows[0]["value"], 2);
    run("peer", &["tables"]).expect_error("the token is not valid");
    run("admin", &["tables", "--tls-server-name", "other.test"]).expect_error("TLS failed");

    let has_follower = || {
        let mut outputs = nodes.iter().map(|node| run_with_token(node, directory, "read-only", &["status"]));
        outputs.any(|output| output.stdout.contains("follower"))
    };
    assert!((0..30).any(|_| has_follower()), "the nodes did not connect to each other over TLS");

    let private_key = std::fs::read_to_string(directory.join("node.key")).unwrap();
    let mut secrets = ["read-only", "read-write", "admin", "peer"].map(|name| read_token(directory, name)).to_vec();
    secrets.extend([SECRET_ACCESS_KEY, private_key.lines().nth(2).unwrap()].map(str::to_owned));
    for node in &mut nodes {
        let (exit_status, log) = (node.stop(Signal::TERM), node.read_log());
        assert!(exit_status.success(), "{exit_status}: {log}");
        assert!(log.contains("DEBUG") && !secrets.iter().any(|secret| log.contains(secret)));
    }
}

#[tokio::test]
async fn a_handshake_needs_tls_and_the_token_of_its_role() {
    let directory = tempfile::tempdir().unwrap();
    run_init(directory.path()).expect_exit_code(0);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let node = start_node(&emulator, directory.path());
    let tls = ClientTls::from_pem(&std::fs::read(directory.path().join("ca.pem")).unwrap()).unwrap();
    let send_hello = async |tls: Option<&ClientTls>, is_peer: bool, token_name: Option<&str>| {
        let token = token_name.map(|name| read_token(directory.path(), name));
        let hello =
            Hello { protocol_version: *get_protocol_versions(is_peer).end(), is_peer, database_id: None, token };
        Connection::connect(&node.addresses, tls).await?.send_hello(&hello).await
    };

    for (is_peer, own_token, other_token) in [(true, "peer", "admin"), (false, "admin", "peer")] {
        assert!(send_hello(Some(&tls), is_peer, Some(own_token)).await.is_ok());
        assert!(send_hello(None, is_peer, Some(own_token)).await.is_err());
        for token_name in [None, Some(other_token)] {
            assert!(matches!(send_hello(Some(&tls), is_peer, token_name).await, Err(NetError::Denied(_))));
        }
    }
}

#[tokio::test]
async fn http_requires_tls_and_a_token_with_the_permission() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_init(directory).expect_exit_code(0);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut node = start_node(&emulator, directory);
    let authority = reqwest::Certificate::from_pem(&std::fs::read(directory.join("ca.pem")).unwrap()).unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap();
    let tokens = ["read-only", "read-write", "admin", "peer"].map(|name| read_token(directory, name));
    let [read_only, read_write, admin, peer] = tokens.each_ref().map(Some);
    for (token, method, path, expected_status) in [
        (None, "GET", "/healthz", 200),
        (None, "GET", "/metrics", 401),
        (peer, "GET", "/v1/tables", 401),
        (read_write, "PUT", "/v1/tables/t", 403),
        (admin, "PUT", "/v1/tables/t", 200),
        (read_only, "PUT", "/v1/tables/t/rows/1", 403),
        (read_write, "PUT", "/v1/tables/t/rows/1", 200),
        (None, "GET", "/v1/tables/t/rows/1", 401),
        (read_only, "GET", "/v1/tables/t/rows/1", 200),
        (read_write, "DELETE", "/v1/tables/t/indexes/absent", 403),
        (admin, "DELETE", "/v1/tables/t/indexes/absent", 400),
        (read_write, "DELETE", "/v1/tables/t", 403),
        (admin, "DELETE", "/v1/tables/t", 200),
        (admin, "DELETE", "/v1/tables/t", 400),
    ] {
        let request = client.request(method.parse().unwrap(), format!("{}{path}", node.http_urls));
        let request = if method == "PUT" { request.body("{}") } else { request };
        let response = token.into_iter().fold(request, reqwest::RequestBuilder::bearer_auth).send().await.unwrap();
        assert_eq!(response.status(), expected_status, "{method} {path}");
    }
    assert!(client.get(node.http_urls.replace("https", "http") + "/healthz").send().await.is_err());
    node.stop(Signal::TERM);
    let log = node.read_log();
    assert!(!tokens.iter().any(|token| log.contains(token)));

    let mut command = create_command(&["serve", "--bucket", "memory", "--listen", "127.0.0.1:0"]);
    Output::collect(command.args(["--http-listen", "0.0.0.0:0"]), b"").expect_error("requires TLS and tokens");
}

#[test]
fn comment_in_a_token_file_is_not_a_token() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_init(directory).expect_exit_code(0);
    let token = read_token(directory, "admin");
    let write_tokens = |text: String| std::fs::write(directory.join("admin.token"), text).unwrap();
    write_tokens(format!("\u{feff}#revoked-token-of-last-year\r\n\r\n{token} #door-scanner-service a\r\n"));
    let security = Security::load(directory).unwrap();
    for comment in ["#door-scanner-service", "#revoked-token-of-last-year", "revoked-token-of-last-year"] {
        assert!(security.find_client_grant(Some(comment)).is_none());
    }
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let node = start_node(&emulator, directory);
    run_with_token(&node, directory, "admin", &["create-table", "rows"]).expect_exit_code(0);

    write_tokens(format!("\n{token} door-scanner-service\n"));
    let message = Security::load(directory).unwrap_err().to_string();
    assert!(message.contains("admin.token: line 2 has more than one word") && !message.contains(&token), "{message}");
    run_with_token(&node, directory, "admin", &["tables"]).expect_error("line 2 has more than one word");
}

/// The validity periods are offsets from now, in seconds.
fn write_certificates(directory: &Path, name: &str, node_period: [i64; 2], authority_period: [i64; 2]) {
    let create_parameters = |name: &str, period: [i64; 2]| {
        let mut parameters = CertificateParams::new([name.to_owned()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        let now_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let convert_offset =
            |offset| SystemTime::UNIX_EPOCH + Duration::from_secs(now_seconds.strict_add_signed(offset));
        [parameters.not_before, parameters.not_after] = period.map(|offset| convert_offset(offset).into());
        parameters
    };
    let mut authority = create_parameters("authority", authority_period);
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let certificate = create_parameters(name, node_period).signed_by(&key, &authority).unwrap();
    for (name, text) in
        [("ca.pem", authority.pem()), ("node.pem", certificate.pem()), ("node.key", key.serialize_pem())]
    {
        std::fs::write(directory.join(name), text).unwrap();
    }
}

#[test]
fn node_does_not_start_with_a_certificate_that_clients_reject() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_init(directory).expect_exit_code(0);
    let (valid, expired, future) = ([-9000, 9000], [-9000, -8000], [8000, 9000]);
    for (name, node_period, authority_period, expected_message) in [
        (NODE_SERVER_NAME, expired, valid, "node.pem: the certificate expired on"),
        (NODE_SERVER_NAME, future, valid, "node.pem: the certificate is not valid before"),
        (NODE_SERVER_NAME, valid, expired, "ca.pem: the certificate expired on"),
        (NODE_SERVER_NAME, valid, future, "ca.pem: the certificate is not valid before"),
        ("other.test", valid, valid, "node.pem: it must have the name node.slotdb.internal"),
    ] {
        write_certificates(directory, name, node_period, authority_period);
        assert!(Security::load(directory).is_err());
        let mut command = create_command(&["serve", "--bucket", "memory", "--listen", "127.0.0.1:0"]);
        Output::collect(command.arg("--security-directory").arg(directory), b"").expect_error(expected_message);
    }

    // An expired authority beside the issuer is harmless.
    write_certificates(directory, NODE_SERVER_NAME, valid, expired);
    let old_authority = std::fs::read_to_string(directory.join("ca.pem")).unwrap();
    write_certificates(directory, NODE_SERVER_NAME, valid, valid);
    let new_authority = std::fs::read_to_string(directory.join("ca.pem")).unwrap();
    std::fs::write(directory.join("ca.pem"), &old_authority).unwrap();
    assert!(Security::load(directory).unwrap_err().to_string().contains("an issuer in ca.pem"));
    std::fs::write(directory.join("ca.pem"), old_authority + &new_authority).unwrap();
    Security::load(directory).unwrap();
}

#[tokio::test]
async fn certificate_that_expires_while_the_node_runs_is_reported() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_init(directory).expect_exit_code(0);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    write_certificates(directory, NODE_SERVER_NAME, [-9000, 15], [-9000, 9000]);
    let expiry = Security::load(directory).unwrap().get_certificate_expiry().get_time();
    let mut node = start_node(&emulator, directory);
    // An orchestrator's probe does not verify certificates either.
    let client = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true).build().unwrap();
    let get_text = async |path: &str| {
        let request = client.get(format!("{}{path}", node.http_urls)).bearer_auth(read_token(directory, "admin"));
        request.send().await.unwrap().text().await.unwrap()
    };
    let expiry_seconds = expiry.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs();
    assert!(
        get_text("/metrics").await.contains(&format!("slotdb_certificate_expiry_timestamp_seconds {expiry_seconds}"))
    );
    tokio::time::sleep(expiry.duration_since(SystemTime::now()).unwrap_or_default() + Duration::from_secs(2)).await;
    assert!(get_text("/readyz").await.contains("the certificate in node.pem expired on"));
    assert!(get_text("/healthz").await.contains("ok"));
    node.stop(Signal::TERM);
    let log = node.read_log();
    assert!(log.contains("node.pem expires on") && log.contains("node.pem expired on"), "{log}");
}

#[test]
fn purge_reads_a_token_from_a_pipe_once() {
    let directory = tempfile::tempdir().unwrap();
    run_init(directory.path()).expect_exit_code(0);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let node = start_node(&emulator, directory.path());
    let mut command = node.create_client_command(&["purge", "--before-position", "0", "--token-file", "/dev/stdin"]);
    command.env("SLOTDB_CA_CERTIFICATE", directory.path().join("ca.pem"));
    Output::collect(&mut command, read_token(directory.path(), "admin").as_bytes()).expect_exit_code(0);
}

#[test]
fn import_refuses_the_pipe_of_its_token() {
    for file in ["-", "/dev/stdin"] {
        let mut command = create_command(&["import", "rows", file, "--format", "jsonl", "--token-file", "/dev/stdin"]);
        let output = Output::collect(command.args(["--nodes", "127.0.0.1:1", "--timeout-ms", "100"]), b"");
        output.expect_exit_code(1).expect_error("--token-file and the input are the same pipe");
    }
}

#[test]
fn put_and_transaction_refuse_the_pipe_of_their_token() {
    for arguments in [&["put", "rows", "1", "-", "--bytes"][..], &["transaction"], &["transaction", "/dev/stdin"]] {
        let mut command = create_command(arguments);
        command.args(["--token-file", "/dev/stdin", "--nodes", "127.0.0.1:1", "--timeout-ms", "100"]);
        let output = Output::collect(&mut command, b"");
        output.expect_exit_code(1).expect_error("--token-file and the input are the same pipe");
    }
}

#[tokio::test]
async fn a_node_answers_while_the_tls_record_with_the_subscription_arrives_slowly() {
    let directory = tempfile::tempdir().unwrap();
    run_init(directory.path()).expect_exit_code(0);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let node = start_node(&emulator, directory.path());
    run_with_token(&node, directory.path(), "admin", &["tables"]).expect_exit_code(0);
    let tls = ClientTls::from_pem(&std::fs::read(directory.path().join("ca.pem")).unwrap()).unwrap();
    let mut upload = std::net::TcpStream::connect(&node.addresses).unwrap();
    upload.set_nonblocking(true).unwrap();
    let stream = tokio::net::TcpStream::from_std(upload.try_clone().unwrap()).unwrap();
    let mut connection = Connection::connect_over_tcp(stream, &node.addresses, Some(&tls)).await.unwrap();
    let token = Some(read_token(directory.path(), "admin"));
    let hello =
        Hello { protocol_version: *get_protocol_versions(false).end(), is_peer: false, database_id: None, token };
    connection.send_hello(&hello).await.unwrap();
    // The header of a record with 16 KiB of application data.
    upload.write_all(&[23, 3, 3, 0x40, 0]).unwrap();
    for _ in 0..200 {
        upload.write_all(&[0]).unwrap();
        let response = connection.reader.read_message::<ClientResponse>();
        if let Ok(response) = tokio::time::timeout(Duration::from_millis(100), response).await {
            return assert_eq!(response.unwrap(), ClientResponse::Pong);
        }
    }
    panic!("the node sent no pong");
}
