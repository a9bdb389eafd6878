//! Gives each caller its own client and its own part of the server's budgets.
//!
//! A node shares its capacity by connection and by writer, so a client for each caller keeps one caller's
//! flood or costly requests from filling or delaying the queue of another. A caller is a source address,
//! with the address that a proxy appended to `X-Forwarded-For`. Callers are hashed to a fixed number of shares.
//!
//! Only the client that made a direct insert can show it before its fold. All callers therefore use
//! one client for direct inserts, and for every request while one of those is unfolded.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use axum::http::HeaderMap;
use slotdb::{ConnectOptions, Database};
use slotdb_node::NodeHandle;
use tokio::sync::Semaphore;

use crate::budget::ByteBudget;

const SHARE_COUNT: usize = 256;
/// Large bodies and results that are being parsed or encoded, each on a thread of its own.
const MAX_JSON_THREADS: usize = 4;
const MAX_JSON_THREADS_PER_CALLER: usize = 2;
/// Less JSON is handled on the connection's thread, in about 100 µs.
const MAX_INLINE_JSON_BYTES: usize = 64 << 10;

pub struct Callers {
    node: NodeHandle,
    hasher: RandomState,
    shares: Box<[OnceLock<Arc<Caller>>]>,
    /// Request bodies, unsent results and undecided writes, for all callers together.
    budgets: [ByteBudget; 3],
    json_threads: Arc<Semaphore>,
    pub direct_inserts: Arc<DirectInserts>,
}

pub struct Caller {
    pub database: Database,
    pub request_budget: ByteBudget,
    pub response_budget: ByteBudget,
    /// A write stays in the client until its verdict or its timeout, even if its caller has gone.
    pub write_budget: ByteBudget,
    json_threads: [Arc<Semaphore>; 2],
}

pub struct DirectInserts {
    pub database: Database,
    /// The number acknowledged without a verdict, and how many of those are known to be folded.
    stored_count: AtomicU64,
    folded_count: AtomicU64,
    is_awaiting_fold: AtomicBool,
}

impl Callers {
    pub fn new(node: &NodeHandle, max_buffered_bytes: usize) -> Self {
        Self {
            node: node.clone(),
            hasher: RandomState::new(),
            shares: (0..SHARE_COUNT).map(|_| OnceLock::new()).collect(),
            budgets: [(); 3].map(|()| ByteBudget::new(max_buffered_bytes)),
            json_threads: Arc::new(Semaphore::new(MAX_JSON_THREADS)),
            direct_inserts: Arc::new(DirectInserts {
                database: Database::from_node(node.clone(), ConnectOptions::default()),
                stored_count: AtomicU64::new(0),
                folded_count: AtomicU64::new(0),
                is_awaiting_fold: AtomicBool::new(false),
            }),
        }
    }

    pub fn get_caller(&self, source_address: Option<IpAddr>, headers: &HeaderMap) -> Arc<Caller> {
        let forwarded_addresses = headers.get_all("x-forwarded-for").iter().next_back();
        let forwarded_address =
            forwarded_addresses.and_then(|value| value.as_bytes().rsplit(|byte| *byte == b',').next());
        let hash = self.hasher.hash_one((source_address, forwarded_address.map(<[u8]>::trim_ascii)));
        let create_caller = || {
            let [request_budget, response_budget, write_budget] = self.budgets.each_ref().map(ByteBudget::create_share);
            let json_threads = [Arc::new(Semaphore::new(MAX_JSON_THREADS_PER_CALLER)), self.json_threads.clone()];
            let database = Database::from_node(self.node.clone(), ConnectOptions::default());
            Arc::new(Caller { database, request_budget, response_budget, write_budget, json_threads })
        };
        self.shares[hash as usize % SHARE_COUNT].get_or_init(create_caller).clone()
    }
}

impl Caller {
    /// Runs `work`, which parses or encodes about `json_bytes`, where it delays no other connection.
    pub async fn run_json_work<T: Send + 'static>(
        &self,
        json_bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if json_bytes <= MAX_INLINE_JSON_BYTES {
            return work();
        }
        let [caller_threads, server_threads] = self.json_threads.clone();
        let permits = (caller_threads.acquire_owned().await, server_threads.acquire_owned().await);
        let task = tokio::task::spawn_blocking(move || {
            let _permits = permits;
            work()
        });
        task.await.expect("JSON work does not panic, and the runtime outlives its tasks")
    }
}

impl DirectInserts {
    /// Called before an insert without a verdict is acknowledged.
    pub fn record_stored_insert(&self) {
        self.stored_count.fetch_add(1, SeqCst);
    }

    /// Whether an acknowledged insert may be unfolded. If so, a task finds out when it no longer is.
    pub fn has_unfolded_insert(self: &Arc<Self>) -> bool {
        let stored_count = self.stored_count.load(SeqCst);
        let is_unfolded = self.folded_count.load(SeqCst) < stored_count;
        if is_unfolded && !self.is_awaiting_fold.swap(true, SeqCst) {
            let inserts = self.clone();
            tokio::spawn(async move {
                if inserts.database.wait_until_folded().await.is_ok() {
                    inserts.folded_count.fetch_max(stored_count, SeqCst);
                }
                inserts.is_awaiting_fold.store(false, SeqCst);
            });
        }
        is_unfolded
    }
}
