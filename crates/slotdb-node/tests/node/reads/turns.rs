//! Reads that wait for a turn, on a node whose only read thread is blocked.

use std::sync::mpsc;

use slotdb_format::ids::{Position, RequestId};
use slotdb_format::model::{Consistency, Query, ReadRequest, ReadTimeouts};
use slotdb_format::wire::{ClientRequest, ClientResponse, RateLimits, Refusal, RequestError};
use slotdb_net::Connection;
use slotdb_node::Runtimes;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::limits::{create_insert, is_committed, open_connection};
use crate::*;

/// Far more than the thread of a socket starts itself.
const READ_COUNT: u64 = 10_000;

struct BlockedNode {
    node: NodeHandle,
    /// The read thread continues when this is dropped.
    block_sender: mpsc::Sender<()>,
    stop_sender: oneshot::Sender<()>,
}

async fn start_blocked_node(emulator: &Emulator) -> BlockedNode {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let (read, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel::<()>());
    std::thread::spawn(move || runtime.block_on(stop_receiver));
    let [client, connection, commit, background] = [(); 4].map(|()| Handle::current());
    let runtimes = Some(Runtimes { client, connections: vec![connection], read: read.clone(), commit, background });
    let nodes = [start_node(NodeOptions { runtimes, ..create_options(emulator) }).await.unwrap()];
    connect_client(&nodes).await;
    let ((block_sender, block_receiver), (start_sender, start_receiver)) = (mpsc::channel(), oneshot::channel());
    read.spawn(async move { (start_sender.send(()), block_receiver.recv()) });
    start_receiver.await.unwrap();
    let [node] = nodes;
    BlockedNode { node, block_sender, stop_sender }
}

fn create_get(request_number: u64, total: Duration) -> ClientRequest {
    let (query, consistency) = (Query::Get { keys: vec![(TABLE.into(), 1.into())] }, Consistency::Local);
    let timeouts = ReadTimeouts { total, catch_up: total };
    let request = ReadRequest { query, consistency, min_position: Position(0), unfolded: Vec::new(), timeouts };
    ClientRequest::Read { request_id: RequestId(request_number), request }
}

#[derive(Default)]
struct ResponseCounts {
    answered_count: u64,
    refused_count: u64,
    rate_limits: RateLimits,
    was_limited: bool,
}

impl ResponseCounts {
    /// Returns the next response unless it is counted.
    async fn receive_response(&mut self, connection: &mut Connection) -> Option<ClientResponse> {
        match tokio::time::timeout(TIMEOUT, connection.reader.read_message()).await.unwrap().unwrap() {
            ClientResponse::Read { result: Ok(_), .. } => self.answered_count += 1,
            ClientResponse::Read { result: Err(RequestError::Refused(Refusal::Overloaded)), .. } => {
                self.refused_count += 1
            }
            ClientResponse::RateLimits(limits) => {
                (self.rate_limits, self.was_limited) = (limits, self.was_limited || !limits.read_interval.is_zero());
            }
            response => return Some(response),
        }
        None
    }

    async fn receive_other_response(&mut self, connection: &mut Connection) -> ClientResponse {
        loop {
            if let Some(response) = self.receive_response(connection).await {
                return response;
            }
        }
    }

    async fn receive_reads(&mut self, connection: &mut Connection, read_count: u64) {
        while self.answered_count + self.refused_count < read_count {
            assert_eq!(self.receive_response(connection).await, None);
        }
    }
}

/// Returns once the node has decoded `READ_COUNT` reads of a new connection.
async fn send_reads(node: &NodeHandle, timeout: Duration) -> (Connection, ResponseCounts) {
    let (mut connection, mut counts) = (open_connection(node).await, ResponseCounts::default());
    (0..READ_COUNT).for_each(|number| connection.writer.queue_message(&create_get(number, timeout)).unwrap());
    connection.writer.send_message(&ClientRequest::Ping).await.unwrap();
    assert_eq!(counts.receive_other_response(&mut connection).await, ClientResponse::Pong);
    (connection, counts)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ping_and_write_pass_waiting_reads_whose_rate_limit_ends_with_the_wait() {
    let emulator = start_emulator();
    let BlockedNode { node, block_sender, stop_sender: _stop_sender } = start_blocked_node(&emulator).await;
    let (mut first, mut first_counts) = send_reads(&node, TIMEOUT).await;
    let (mut second, mut counts) = send_reads(&node, TIMEOUT).await;
    second.writer.send_message(&create_insert(1, 8)).await.unwrap();
    assert!(is_committed(&counts.receive_other_response(&mut second).await));
    let started_count = node.get_status().await.unwrap().read_count;
    assert!(started_count < READ_COUNT, "{started_count} reads were started before the write");

    tokio::time::sleep(Duration::from_millis(10)).await;
    drop(block_sender);
    tokio::join!(first_counts.receive_reads(&mut first, READ_COUNT), counts.receive_reads(&mut second, READ_COUNT));
    assert_eq!((first_counts.refused_count, counts.refused_count, counts.was_limited), (0, 0, true));
    wait_until("the rate limit has ended", async || {
        second.writer.send_message(&create_get(counts.answered_count, TIMEOUT)).await.unwrap();
        counts.receive_reads(&mut second, counts.answered_count + 1).await;
        counts.rate_limits == RateLimits::default()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_read_is_not_started_after_its_timeout_or_its_connection() {
    let (emulator, timeout) = (start_emulator(), Duration::from_millis(200));
    let BlockedNode { node, block_sender, stop_sender: _stop_sender } = start_blocked_node(&emulator).await;
    let (mut connection, mut counts) = send_reads(&node, timeout).await;
    let (mut closed_connection, _) = send_reads(&node, TIMEOUT).await;
    // The node closes a connection that sends a malformed frame.
    closed_connection.writer.queue_frames(&[1, 0, 0, 0, 0x7f]);
    closed_connection.writer.flush().await.unwrap();
    tokio::time::sleep(timeout).await;
    drop(block_sender);
    counts.receive_reads(&mut connection, READ_COUNT).await;
    while closed_connection.reader.read_message::<ClientResponse>().await.is_ok() {}
    let started_count = node.get_status().await.unwrap().read_count;
    assert!(started_count < READ_COUNT && counts.refused_count > READ_COUNT / 2, "{started_count} reads were started");
}
