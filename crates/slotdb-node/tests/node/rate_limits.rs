//! A node whose threads are late limits the connection that writes the most.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use slotdb_format::wire::{ClientRequest, ClientResponse, RateLimits};
use slotdb_net::Connection;
use slotdb_node::Runtimes;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::limits::{create_insert, open_connection, read_response};
use super::*;

/// Sends one insert `copy_count` times, whatever the limits are, and returns the last limits that come before a pong.
async fn send_copies(connection: &mut Connection, copy_count: usize, value_bytes: usize) -> Option<RateLimits> {
    let insert = create_insert(0, value_bytes);
    (0..copy_count).for_each(|_| connection.writer.queue_message(&insert).unwrap());
    let mut limits = None;
    // The limits follow a response in its packet, so they precede the second pong.
    for _ in 0..2 {
        connection.writer.send_message(&ClientRequest::Ping).await.unwrap();
        loop {
            match read_response(connection).await.unwrap() {
                ClientResponse::RateLimits(next) => limits = Some(next),
                ClientResponse::Pong => break,
                _ => {}
            }
        }
    }
    limits
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_thread_limits_the_heaviest_writer_until_the_load_ends() {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let (late_runtime, (_stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel::<()>());
    std::thread::spawn(move || runtime.block_on(stop_receiver));
    let (emulator, is_late) = (start_emulator(), Arc::new(AtomicBool::new(true)));
    let mut options = NodeOptions { limits_rates: true, ..create_options(&emulator) };
    let [connection, read, commit, background] = [(); 4].map(|()| Handle::current());
    let client = late_runtime.clone();
    options.runtimes = Some(Runtimes { client, connections: vec![connection], read, commit, background });
    let nodes = [start_node(options).await.unwrap()];
    connect_client(&nodes).await;
    let (mut heavy, mut light) = (open_connection(&nodes[0]).await, open_connection(&nodes[0]).await);
    let is_task_running = is_late.clone();
    late_runtime.spawn(async move {
        while is_task_running.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(13));
            tokio::task::yield_now().await;
        }
    });

    let is_limited = |limits: RateLimits| limits.read_interval.is_zero() && !limits.bulk_interval.is_zero();
    wait_until("the heavy writer is limited", async || {
        send_copies(&mut heavy, 10, 100_000).await.is_some_and(is_limited)
    })
    .await;
    assert_eq!(send_copies(&mut light, 1, 8).await, None);
    is_late.store(false, Relaxed);
    wait_until("the limit has ended", async || nodes[0].get_rate_limit().is_none()).await;
    let is_lifted = async || send_copies(&mut heavy, 0, 8).await == Some(RateLimits::default());
    wait_until("the heavy writer has heard of that", is_lifted).await;
}
