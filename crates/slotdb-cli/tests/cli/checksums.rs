//! No command writes to a store that keeps a damaged upload.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use rustix::process::Signal;

use crate::process::{Output, create_command};
use crate::store::{LIVE, Store, run_client};

/// Forwards each request without its checksums.
fn forward_request(mut client: TcpStream, address: SocketAddr) -> std::io::Result<u64> {
    let mut reader = BufReader::new(&client);
    let mut lines = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length = lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    lines.retain(|line| !line.contains("sha256: ") && !line.starts_with("content-md5: "));
    let mut server = TcpStream::connect(address)?;
    server.write_all(&[lines.join("\r\n").as_bytes(), b"\r\nconnection: close\r\n\r\n", &body].concat())?;
    std::io::copy(&mut server, &mut client)
}

#[test]
fn every_command_that_writes_refuses_a_store_that_ignores_checksums() {
    let store = Store::start();
    let mut node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    node.stop(Signal::TERM);
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), store.emulator.get_address());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            std::thread::spawn(move || forward_request(client, address));
        }
    });
    let list_objects = || Vec::from_iter(store.list_paths("").into_iter().filter(|path| !path.contains("probe/")));
    let (expected_paths, intact_endpoint) = (list_objects(), store.emulator.get_endpoint());
    for arguments in [
        &["backup", "--to", "s3://test/copy"][..],
        &["restore", "--to", "s3://test/copy"],
        &["restore", "--to", "s3://test/copy", "--to-endpoint", &intact_endpoint, "--seal-source", "--yes"],
        &["seal", "--no-successor", "--yes"],
        &["doctor"],
        &["serve", "--listen", "127.0.0.1:0"],
    ] {
        let mut command = create_command(arguments);
        Output::collect(command.args(["--bucket", LIVE, "--endpoint", &endpoint]), b"")
            .expect_error("checksum is wrong");
    }
    assert_eq!(list_objects(), expected_paths);
}
