//! The open client connections, and the budgets that they share.

mod filter;
mod latency;
mod output;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Waker;

use parking_lot::Mutex;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::ConnectionId;
use slotdb_net::FrameWriter;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

pub use self::filter::{FilterResult, ResponseFilter};
pub use self::latency::LATENCY_BUCKETS_SECONDS;
use self::latency::create_write_histogram;
pub use self::output::{ClientOutput, ReadAdmission, ReadKind};
use crate::budget::BufferBudget;
use crate::statistics::ResponseMeter;

const BUFFER_BUDGET_BYTES: usize = 512 << 20;
const READ_BUDGET_BYTES: usize = 256 << 20;
/// About 700,000 watches of one short range.
const WATCH_BUDGET_BYTES: usize = 1 << 30;
const NODE_VERDICT_PERMITS: usize = 256;
/// With one, the clients of a failed node waited 50 to 150 ms for their first response from the next.
const MAX_CONNECTION_STARTS_PER_POLL: usize = 16;

pub type SharedOutput = Arc<Mutex<ClientOutput>>;

pub struct ClientRegistry {
    /// One for each of `runtimes`, with the connections that it serves.
    shards: Box<[Mutex<HashMap<ConnectionId, SharedOutput>>]>,
    pub runtimes: Vec<Handle>,
    /// For each of `runtimes`, the permits of the new connections that start between two polls of its sockets.
    pub start_permits: Box<[Semaphore]>,
    client_count: AtomicU64,
    /// Incomplete input frames and unsent output.
    pub buffer_budget: Arc<BufferBudget>,
    /// Requests that the driver refused, unknown to the state machine.
    pub refusal_count: Arc<AtomicU64>,
    pub read_budget: Arc<BufferBudget>,
    pub watch_budget: Arc<BufferBudget>,
    /// One for each rejection whose row is being read or waits for `buffer_budget`.
    pub verdict_permits: Semaphore,
    pub write_durations: prometheus::Histogram,
}

impl ClientRegistry {
    pub fn new(runtimes: Vec<Handle>) -> Self {
        Self {
            shards: runtimes.iter().map(|_| Mutex::default()).collect(),
            start_permits: runtimes.iter().map(|_| Semaphore::new(MAX_CONNECTION_STARTS_PER_POLL)).collect(),
            runtimes,
            client_count: AtomicU64::new(0),
            buffer_budget: BufferBudget::new(BUFFER_BUDGET_BYTES),
            refusal_count: Arc::default(),
            verdict_permits: Semaphore::new(NODE_VERDICT_PERMITS),
            write_durations: create_write_histogram(),
            read_budget: BufferBudget::new(READ_BUDGET_BYTES),
            watch_budget: BufferBudget::new(WATCH_BUDGET_BYTES),
        }
    }

    /// Consecutive ids belong to different runtimes.
    pub fn allocate_client_id(&self) -> ConnectionId {
        ConnectionId(self.client_count.fetch_add(1, Relaxed))
    }

    pub fn get_runtime(&self, connection_id: ConnectionId) -> &Handle {
        &self.runtimes[self.get_shard_index(connection_id)]
    }

    /// `waker` wakes the connection's task, which must then call [`ClientOutput::flush`].
    pub fn add_client(
        &self,
        connection_id: ConnectionId,
        writer: FrameWriter,
        waker: Waker,
        meter: ResponseMeter,
        filter: Option<Arc<dyn ResponseFilter>>,
    ) -> SharedOutput {
        let output = Arc::new(Mutex::new(ClientOutput::new(writer, waker, meter, filter, self)));
        self.shards[self.get_shard_index(connection_id)].lock().insert(connection_id, output.clone());
        output
    }

    /// Also ends the connection's task.
    pub fn remove_client(&self, connection_id: ConnectionId) {
        let output = self.shards[self.get_shard_index(connection_id)].lock().remove(&connection_id);
        if let Some(output) = output {
            output.lock().mark_failed();
        }
    }

    pub fn find_output(&self, connection_id: ConnectionId) -> Option<SharedOutput> {
        self.shards[self.get_shard_index(connection_id)].lock().get(&connection_id).cloned()
    }

    pub fn get_shard_index(&self, connection_id: ConnectionId) -> usize {
        connection_id.0 as usize % self.shards.len()
    }
}
