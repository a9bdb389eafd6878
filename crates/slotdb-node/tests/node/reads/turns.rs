//! Reads that wait for a turn, on a node whose permits are held by reads of a store that does not answer.

use slotdb_format::ids::{Position, RequestId};
use slotdb_format::model::{Query, ReadRequest, ReadTimeouts};
use slotdb_format::wire::{ClientRequest, ClientResponse, RateLimits, Refusal, RequestError};
use slotdb_net::Connection;
use slotdb_node::Runtimes;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::*;
use crate::limits::{create_insert, is_committed, open_connection};

struct Reader {
    connection: Connection,
    sent_count: u64,
    answered_count: u64,
    refused_count: u64,
    rate_limits: RateLimits,
    rate_limits_message_count: u64,
}

impl Reader {
    async fn connect(node: &NodeHandle) -> Self {
        let (connection, rate_limits) = (open_connection(node).await, RateLimits::default());
        Self {
            connection,
            sent_count: 0,
            answered_count: 0,
            refused_count: 0,
            rate_limits,
            rate_limits_message_count: 0,
        }
    }

    /// Returns once the node has decoded them.
    async fn send_reads(&mut self, read_count: u64, timeout: Duration) {
        for _ in 0..read_count {
            let request = ReadRequest {
                query: Query::Get { keys: vec![(TABLE.into(), 7.into())] },
                consistency: Consistency::Local,
                min_position: Position(0),
                unfolded: Vec::new(),
                timeouts: ReadTimeouts { total: timeout, catch_up: timeout },
            };
            self.sent_count += 1;
            let read = ClientRequest::Read { request_id: RequestId(self.sent_count), request };
            self.connection.writer.queue_message(&read).unwrap();
        }
        assert_eq!(self.send_request(&ClientRequest::Ping).await, ClientResponse::Pong);
    }

    async fn send_request(&mut self, request: &ClientRequest) -> ClientResponse {
        self.connection.writer.send_message(request).await.unwrap();
        loop {
            if let Some(response) = self.receive_response().await {
                return response;
            }
        }
    }

    /// Returns the next response unless it is recorded.
    async fn receive_response(&mut self) -> Option<ClientResponse> {
        match tokio::time::timeout(TIMEOUT, self.connection.reader.read_message()).await.unwrap().unwrap() {
            ClientResponse::Read { result: Ok(_), .. } => self.answered_count += 1,
            ClientResponse::Read { result: Err(RequestError::Refused(Refusal::Overloaded)), .. } => {
                self.refused_count += 1
            }
            ClientResponse::RateLimits(limits) => {
                self.rate_limits = limits;
                self.rate_limits_message_count += 1;
            }
            ClientResponse::Advice(_) => {}
            response => return Some(response),
        }
        None
    }

    async fn receive_reads(&mut self) {
        while self.answered_count + self.refused_count < self.sent_count {
            assert_eq!(self.receive_response().await, None);
        }
    }
}

/// On a busy machine too, the view answers every `local` read.
fn create_view_options(emulator: &Emulator) -> NodeOptions {
    let mut options = create_options(emulator);
    options.tuning.max_staleness = TIMEOUT;
    options
}

/// Returns 100 connections with 32 reads each, of which about half wait for a turn.
async fn hold_heavy_permits(emulator: &Emulator, node: &NodeHandle) -> Vec<Reader> {
    let get_started_count = async || node.get_status().await.unwrap().read_count;
    let initial_count = get_started_count().await;
    let mut scrapers = Vec::new();
    for _ in 0..100 {
        scrapers.push(Reader::connect(node).await);
    }
    block_table_reads(emulator);
    for scraper in &mut scrapers {
        scraper.send_reads(32, TIMEOUT).await;
    }
    wait_until("the permits are held", async || get_started_count().await >= initial_count + HEAVY_PERMIT_COUNT).await;
    scrapers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spare_core_executes_waiting_reads_while_their_connection_thread_has_no_time() {
    let (emulator, runtime) = (start_emulator(), Builder::new_current_thread().enable_all().build().unwrap());
    let (connection_runtime, (_stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel::<()>());
    std::thread::spawn(move || runtime.block_on(stop_receiver));
    let runtimes = Runtimes {
        client: Handle::current(),
        connections: vec![connection_runtime.clone()],
        read: Handle::current(),
        spare_core_count: 1,
        commit: Handle::current(),
        background: Handle::current(),
    };
    let options = NodeOptions { runtimes: Some(runtimes), ..create_view_options(&emulator) };
    let (nodes, _guard) = start_uncached_node_with_options(&emulator, options).await;
    connect_client(&nodes).await.get(TABLE, 7).await.unwrap();
    let mut scrapers = hold_heavy_permits(&emulator, &nodes[0]).await;

    let (blocked_sender, blocked_receiver) = oneshot::channel();
    let (_resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
    connection_runtime.spawn(async move {
        blocked_sender.send(()).unwrap();
        resume_receiver.recv()
    });
    blocked_receiver.await.unwrap();
    emulator.clear_faults();
    for scraper in &mut scrapers {
        scraper.receive_reads().await;
        assert_eq!(scraper.answered_count, 32);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_reads_are_limited_let_a_write_pass_and_do_not_start_after_their_timeout() {
    let (emulator, short_timeout) = (start_emulator(), Duration::from_millis(100));
    let (nodes, _guard) = start_uncached_node_with_options(&emulator, create_view_options(&emulator)).await;
    let database = connect_client(&nodes).await.with_route(Route::Log);
    assert!(database.insert(TABLE, -1, vec![1]).await.unwrap().is_accepted());
    let get_started_count = async || nodes[0].get_status().await.unwrap().read_count;
    let initial_count = get_started_count().await;
    let mut scrapers = hold_heavy_permits(&emulator, &nodes[0]).await;

    let mut reader = Reader::connect(&nodes[0]).await;
    reader.send_reads(32, TIMEOUT).await;
    reader.send_reads(1000, short_timeout).await;
    // A node whose log has stalled for 2 s, as on a busy machine, disconnects a writer that has not subscribed.
    reader.connection.writer.queue_message(&ClientRequest::Subscribe { is_movable: false }).unwrap();
    assert!(is_committed(&reader.send_request(&create_insert(1 << 20, 8)).await));
    assert!(!reader.rate_limits.read_interval.is_zero());
    let mut light_reader = Reader::connect(&nodes[0]).await;
    light_reader.send_reads(1, TIMEOUT).await;
    tokio::time::sleep(short_timeout).await;

    emulator.clear_faults();
    for scraper in scrapers.iter_mut().chain([&mut reader]) {
        scraper.receive_reads().await;
        assert_eq!(scraper.answered_count, 32);
    }
    light_reader.receive_reads().await;
    assert_eq!((light_reader.answered_count, light_reader.rate_limits_message_count), (1, 0));
    assert_eq!(get_started_count().await - initial_count, 101 * 32 + 1);
    wait_until("the rate limit has ended", async || {
        reader.send_reads(1, TIMEOUT).await;
        reader.receive_reads().await;
        reader.rate_limits == RateLimits::default()
    })
    .await;
}
