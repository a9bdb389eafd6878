//! Gives each caller its own client and its own part of the server's budgets.
//!
//! A node shares its capacity by connection and by writer, so a client for each caller keeps one caller's
//! flood or costly requests from filling or delaying the queue of another. A caller is a source address,
//! with the address that a proxy appended to `X-Forwarded-For`. Callers are hashed to a fixed number of shares.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use axum::http::HeaderMap;
use parking_lot::Mutex;
use slotdb::{ConnectOptions, Database};
use slotdb_node::{Access, ClientLabel, NodeHandle, Permission};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::body_queue::BodyQueue;
use crate::budget::ByteBudget;

const SHARE_COUNT: usize = 256;
/// Large bodies and results that are being parsed or encoded, each on a thread of its own.
const MAX_JSON_THREADS: usize = 4;
const MAX_JSON_THREADS_PER_CALLER: usize = 2;
/// Less JSON is handled on the connection's thread, in about 100 µs.
const MAX_INLINE_JSON_BYTES: usize = 64 << 10;

pub struct Callers {
    hasher: RandomState,
    /// For the tokens that apply to all tables. The table of endpoints checks their level.
    default_group: Arc<CallerGroup>,
    named_groups: Mutex<HashMap<Arc<str>, Arc<CallerGroup>>>,
    /// Request bodies, unsent results and undecided writes, for all callers together.
    budgets: [ByteBudget; 3],
    body_queue: BodyQueue,
    json_threads: Arc<Semaphore>,
}

/// The clients whose connections to the node have one `access`.
struct CallerGroup {
    access: Access,
    node: NodeHandle,
    shares: Box<[OnceLock<Arc<Caller>>]>,
}

pub struct Caller {
    pub database: Database,
    pub request_budget: ByteBudget,
    pub response_budget: ByteBudget,
    /// A write stays in the client until its verdict or its timeout, even if its caller has gone.
    pub write_budget: ByteBudget,
    /// Its own and the server's. The first keeps its backlog out of the second, so callers take turns there.
    pub body_queues: [BodyQueue; 2],
    json_threads: [Arc<Semaphore>; 2],
    json_runtime: Handle,
    /// It names the first address and token that used this share. `first_user` is their hash and the token's level.
    label: Arc<ClientLabel>,
    first_user: (u64, Permission),
}

impl Callers {
    pub fn new(node: &NodeHandle, max_buffered_bytes: usize) -> Self {
        Self {
            hasher: RandomState::new(),
            default_group: Arc::new(CallerGroup::new(node, Access::ADMIN)),
            named_groups: Mutex::default(),
            budgets: [(); 3].map(|()| ByteBudget::new(max_buffered_bytes)),
            body_queue: BodyQueue::default(),
            json_threads: Arc::new(Semaphore::new(MAX_JSON_THREADS)),
        }
    }

    pub fn get_caller(&self, access: &Access, source_address: Option<IpAddr>, headers: &HeaderMap) -> Arc<Caller> {
        let forwarded_addresses = headers.get_all("x-forwarded-for").iter().next_back();
        let forwarded_address =
            forwarded_addresses.and_then(|value| value.as_bytes().rsplit(|byte| *byte == b',').next());
        let hash = self.hasher.hash_one((source_address, forwarded_address.map(<[u8]>::trim_ascii)));
        let named_group = self.find_named_group(access);
        let group = named_group.as_ref().unwrap_or(&self.default_group);
        let create_caller = || {
            let [request_budget, response_budget, write_budget] = self.budgets.each_ref().map(ByteBudget::create_share);
            let json_threads = [Arc::new(Semaphore::new(MAX_JSON_THREADS_PER_CALLER)), self.json_threads.clone()];
            let label = ClientLabel::new(format_caller(source_address, forwarded_address), access.get_name());
            let database = Database::from_node(group.node.with_local_label(label.clone()), ConnectOptions::default());
            Arc::new(Caller {
                database,
                request_budget,
                response_budget,
                write_budget,
                body_queues: [BodyQueue::default(), self.body_queue.clone()],
                json_threads,
                label,
                first_user: (hash, access.get_level()),
                json_runtime: self.default_group.node.get_read_runtime(),
            })
        };
        let caller = group.shares[hash as usize % SHARE_COUNT].get_or_init(create_caller);
        if caller.first_user != (hash, access.get_level()) {
            caller.label.mark_as_shared();
        }
        caller.clone()
    }

    /// Creates the group on the first request of a named token, and again when its rights have changed.
    fn find_named_group(&self, access: &Access) -> Option<Arc<CallerGroup>> {
        let Access::Named { name, .. } = access else { return None };
        let mut groups = self.named_groups.lock();
        if groups.get(name).is_none_or(|group| group.access != *access) {
            groups.insert(name.clone(), Arc::new(CallerGroup::new(&self.default_group.node, access.clone())));
        }
        groups.get(name).cloned()
    }
}

/// A forwarded address is shown only if it is one, since any caller can set the header.
fn format_caller(source_address: Option<IpAddr>, forwarded_address: Option<&[u8]>) -> String {
    let source = source_address.map_or("an unknown address".to_owned(), |address| address.to_string());
    match forwarded_address.and_then(|bytes| str::from_utf8(bytes.trim_ascii()).ok()?.parse::<IpAddr>().ok()) {
        Some(address) => format!("{address} (HTTP, through {source})"),
        None => format!("{source} (HTTP)"),
    }
}

impl CallerGroup {
    fn new(node: &NodeHandle, access: Access) -> Self {
        let node = node.with_local_access(access.clone());
        Self { access, node, shares: (0..SHARE_COUNT).map(|_| OnceLock::new()).collect() }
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
        let task = self.json_runtime.spawn_blocking(move || {
            let _permits = permits;
            work()
        });
        task.await.expect("JSON work does not panic, and the runtime outlives its tasks")
    }
}
