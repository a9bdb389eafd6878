//! Clients that run on a host's own threads.

use std::pin::pin;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use slotdb::host::HostRuntime;
use slotdb::{ConnectOptions, Database};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::cluster::{Cluster, TIMEOUT, parse_json};
use crate::proxy::Proxy;

fn connect_lazily(addresses: impl IntoIterator<Item = String>) -> Database {
    Database::connect_lazily(
        addresses,
        ConnectOptions { timeout: TIMEOUT, discover_nodes: false, ..Default::default() },
    )
    .unwrap()
}

fn wait_for<T>(host: &HostRuntime, future: impl Future<Output = T>) -> T {
    let (mut future, waiter, deadline) = (pin!(future), host.create_waiter(), Instant::now() + TIMEOUT);
    loop {
        if let Poll::Ready(output) = host.poll_future(&mut future, &waiter.get_waker()) {
            return output;
        }
        waiter.wait_until_woken(TIMEOUT);
        assert!(Instant::now() < deadline, "the waiter was not woken");
    }
}

#[test]
fn blocked_threads_share_one_socket() {
    let runtime = Runtime::new().unwrap();
    let cluster = runtime.block_on(Cluster::start(1));
    let (host, database) = (HostRuntime::start().unwrap(), connect_lazily(cluster.get_addresses()));
    let write_rows = |thread_index: i64| {
        // Eight values of 1 MB exceed the socket's buffer, so writes block too.
        let value = vec![thread_index as u8; 1_000_000];
        assert!(wait_for(&host, database.insert("rows", thread_index, value.clone())).unwrap().is_accepted());
        assert_eq!(wait_for(&host, database.get("rows", thread_index)).unwrap().row.unwrap().value, value.into());
        for _ in 0..25 {
            let transaction = database.transaction().increment("rows", "total", "count", 1);
            assert!(wait_for(&host, transaction.commit()).unwrap().is_committed());
        }
    };
    std::thread::scope(|scope| (0..8).for_each(|thread_index| drop(scope.spawn(move || write_rows(thread_index)))));
    assert_eq!(parse_json(&wait_for(&host, database.get("rows", "total")).unwrap().row.unwrap())["count"], 200);
}

#[test]
fn client_fails_over_while_its_host_watches_no_socket() {
    let runtime = Runtime::new().unwrap();
    let cluster = runtime.block_on(Cluster::start(1));
    let proxies = [(); 2].map(|()| runtime.block_on(Proxy::start(cluster.nodes[0].get_address())));
    let host = HostRuntime::start().unwrap();
    let database = connect_lazily(proxies.iter().map(|proxy| proxy.address.clone()));
    for round in 0..3 {
        proxies[round % 2].set_silent(true);
        proxies[1 - round % 2].set_silent(false);
        let mut commit = pin!(database.transaction().increment("rows", 1, "count", 1).commit());
        let verdict = loop {
            match host.poll_future(&mut commit, Waker::noop()) {
                Poll::Ready(verdict) => break verdict,
                Poll::Pending => std::thread::sleep(Duration::from_millis(10)),
            }
        };
        assert!(verdict.unwrap().is_committed());
    }
    assert_eq!(parse_json(&wait_for(&host, database.get("rows", 1)).unwrap().row.unwrap())["count"], 3);
}

#[test]
fn idle_client_reconnects_while_its_host_watches_no_socket() {
    let runtime = Runtime::new().unwrap();
    let cluster = runtime.block_on(Cluster::start(1));
    let (listener, node_address) =
        (runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), cluster.nodes[0].get_address());
    let options = ConnectOptions { timeout: TIMEOUT, ..Default::default() };
    let database = Database::connect_lazily([listener.local_addr().unwrap().to_string()], options).unwrap();
    let (close_sender, close_receiver) = tokio::sync::oneshot::channel::<()>();
    let reconnection = runtime.spawn(async move {
        let (mut client, _) = listener.accept().await.unwrap();
        let mut node = TcpStream::connect(node_address).await.unwrap();
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut client, &mut node) => panic!("the client has closed its connection"),
            _ = close_receiver => drop(client),
        }
        tokio::time::timeout(TIMEOUT, listener.accept()).await.is_ok()
    });
    let host = HostRuntime::start().unwrap();
    wait_for(&host, database.get("rows", 1)).unwrap();
    // The timers of that request would read the socket too.
    std::thread::sleep(Duration::from_secs(2));
    drop(close_sender);
    assert!(runtime.block_on(reconnection).unwrap(), "the client has not noticed that its connection closed");
}
