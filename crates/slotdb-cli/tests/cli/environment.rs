//! Environment variables with unusable values, and proxies.

use std::ffi::OsStr;
use std::net::TcpListener;
use std::os::unix::ffi::OsStrExt;

use crate::process::{Output, create_command};
use crate::store::{LIVE, Store};

#[test]
fn unusable_variable_is_refused_by_name() {
    // If the variable were accepted, each command would fail at once with another message.
    let serve = &["serve", "--no-http", "--http-listen", "127.0.0.1:0"][..];

    for (arguments, name, value) in [
        (serve, "SLOTDB_LOG", &b"warning"[..]),
        (serve, "SLOTDB_LOG", b""),
        (serve, "SLOTDB_LOG", b"info,slotdb_node="),
        (serve, "SLOTDB_LOG", b"\xff"),
        (serve, "SLOTDB_LOG_FORMAT", b"yaml"),
        (serve, "SLOTDB_THREADS", b"many"),
        (serve, "SLOTDB_BUCKET", b"s3://id:secret@test"),
        (serve, "SLOTDB_ENDPOINT", b"id:secret@127.0.0.1"),
        (serve, "SLOTDB_ZONAL_BUCKETS", b"a,b,c"),
        (serve, "SLOTDB_SECURITY_DIRECTORY", b"/absent"),
        (serve, "TOKIO_WORKER_THREADS", b"0"),
        (serve, "MIMALLOC_PURGE_DELAY", b"1s"),
        (&["get"], "SLOTDB_TIMEOUT_MS", b"1s"),
    ] {
        let mut command = create_command(arguments);
        let output = Output::collect(command.env("SLOTDB_BUCKET", "memory").env(name, OsStr::from_bytes(value)), b"");
        let is_named = output.stderr.starts_with(&format!("error: invalid environment variable {name}"));
        assert!(is_named && output.exit_code != Some(0) && !output.stderr.contains("secret"), "{name}: {output:?}");
    }
}

#[test]
fn variable_is_not_blamed_for_a_flag() {
    let mut command = create_command(&["serve", "--threads", "many"]);
    let output = Output::collect(command.envs([("SLOTDB_THREADS", "2"), ("SLOTDB_BUCKET", "memory")]), b"");
    assert!(output.stderr.contains("--threads") && !output.stderr.contains("environment"), "{output:?}");
}

#[test]
fn loopback_requests_bypass_every_proxy() {
    let (store, proxy) = (Store::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", proxy.local_addr().unwrap());
    for name in ["http_proxy", "ALL_PROXY", "AWS_PROXY_URL"] {
        Output::collect(store.create_command(LIVE, &["verify"]).env(name, &url), b"").expect_error("no database");
    }
    proxy.set_nonblocking(true).unwrap();
    assert!(proxy.accept().is_err(), "the proxy got a connection");
}
