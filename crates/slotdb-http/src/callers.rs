//! Gives each caller its own client and its own part of the server's budgets.
//!
//! A node shares its capacity by connection and by writer, so a client for each caller keeps one caller's
//! flood or costly requests from filling or delaying the queue of another. A caller is a source address,
//! with the address that a proxy appended to `X-Forwarded-For`. The callers of each token are hashed to a fixed
//! number of shares. A share's client has the rights of its token, and is replaced when those change. The node
//! disconnects it only when the token loses a right, so its running requests survive a gain.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::http::HeaderMap;
use parking_lot::Mutex;
use slotdb::{ConnectOptions, Database};
use slotdb_node::security::{Grant, WriterOwner};
use slotdb_node::{ClientLabel, NodeHandle};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::body_queue::BodyQueue;
use crate::budget::ByteBudget;

const SHARE_COUNT: usize = 256;
/// For all tokens together. Past this many shares, those without a request are released, the least recently used first.
const MAX_SHARES: usize = 2048;
/// Large bodies and results that are being parsed or encoded, each on a thread of its own.
const MAX_JSON_THREADS: usize = 4;
const MAX_JSON_THREADS_PER_CALLER: usize = 2;
/// Less JSON is handled on the connection's thread, in about 100 µs.
const MAX_INLINE_JSON_BYTES: usize = 64 << 10;

pub struct Callers {
    hasher: RandomState,
    node: NodeHandle,
    /// By token and index.
    shares: Arc<Mutex<HashMap<ShareKey, Share>>>,
    /// Request bodies, unsent results and undecided writes, for all callers together.
    budgets: [ByteBudget; 3],
    body_queue: BodyQueue,
    json_threads: Arc<Semaphore>,
}

type ShareKey = (Option<WriterOwner>, usize);

struct Share {
    caller: Arc<Caller>,
    used_at: Instant,
    revocation: CancellationToken,
    _release_task: AbortOnDropHandle<()>,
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
    /// It names the first address that used this share, whose hash is `first_address_hash`.
    label: Arc<ClientLabel>,
    first_address_hash: u64,
}

impl Callers {
    pub fn new(node: &NodeHandle, max_buffered_bytes: usize) -> Self {
        Self {
            hasher: RandomState::new(),
            node: node.clone(),
            shares: Arc::default(),
            budgets: [(); 3].map(|()| ByteBudget::new(max_buffered_bytes)),
            body_queue: BodyQueue::default(),
            json_threads: Arc::new(Semaphore::new(MAX_JSON_THREADS)),
        }
    }

    pub fn get_caller(&self, grant: &Grant, source_address: Option<IpAddr>, headers: &HeaderMap) -> Arc<Caller> {
        let forwarded_addresses = headers.get_all("x-forwarded-for").iter().next_back();
        let forwarded_address =
            forwarded_addresses.and_then(|value| value.as_bytes().rsplit(|byte| *byte == b',').next());
        let hash = self.hasher.hash_one((source_address, forwarded_address.map(<[u8]>::trim_ascii)));
        let key = (grant.owner, hash as usize % SHARE_COUNT);
        let mut shares = self.shares.lock();
        if shares.get(&key).is_none_or(|share| share.revocation.is_cancelled()) {
            if shares.len() >= MAX_SHARES {
                release_idle_shares(&mut shares);
            }
            let label = ClientLabel::new(format_caller(source_address, forwarded_address), grant.access.get_name());
            shares.insert(key, self.create_share(key, grant, label, hash));
        }
        let share = shares.get_mut(&key).expect("the share was found or inserted");
        share.used_at = Instant::now();
        if share.caller.first_address_hash != hash {
            share.caller.label.mark_as_shared();
        }
        share.caller.clone()
    }

    fn create_share(&self, key: ShareKey, grant: &Grant, label: Arc<ClientLabel>, first_address_hash: u64) -> Share {
        let [request_budget, response_budget, write_budget] = self.budgets.each_ref().map(ByteBudget::create_share);
        let local_grant = Grant { revocation: grant.rights_loss.clone(), ..grant.clone() };
        let node = self.node.with_local_access(local_grant).with_local_label(label.clone());
        let caller = Arc::new(Caller {
            database: Database::from_node(
                node,
                ConnectOptions { application_name: Some("http".to_owned()), ..ConnectOptions::default() },
            ),
            request_budget,
            response_budget,
            write_budget,
            body_queues: [BodyQueue::default(), self.body_queue.clone()],
            json_threads: [Arc::new(Semaphore::new(MAX_JSON_THREADS_PER_CALLER)), self.json_threads.clone()],
            label,
            first_address_hash,
            json_runtime: self.node.get_read_runtime(),
        });
        let (shares, revocation) = (Arc::downgrade(&self.shares), grant.revocation.child_token());
        let revoked = revocation.clone().cancelled_owned();
        let release_task = tokio::spawn(async move {
            revoked.await;
            if let Some(shares) = shares.upgrade()
                && let Entry::Occupied(entry) = shares.lock().entry(key)
                && entry.get().revocation.is_cancelled()
            {
                entry.remove();
            }
        });
        Share { caller, used_at: Instant::now(), revocation, _release_task: AbortOnDropHandle::new(release_task) }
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

/// Releases a quarter of `MAX_SHARES` at once, so that the search is rare.
fn release_idle_shares(shares: &mut HashMap<ShareKey, Share>) {
    let idle_shares = shares.iter().filter(|(_, share)| Arc::strong_count(&share.caller) == 1);
    let mut idle_keys = Vec::from_iter(idle_shares.map(|(key, share)| (share.used_at, *key)));
    idle_keys.sort_unstable_by_key(|(used_at, _)| *used_at);
    idle_keys.iter().take(MAX_SHARES / 4).for_each(|(_, key)| _ = shares.remove(key));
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

#[cfg(test)]
mod tests {
    use slotdb_node::{Access, Bucket, BucketOptions, NodeOptions, start_node};

    use super::*;

    #[tokio::test]
    async fn shares_are_bounded_and_released_with_their_token() {
        let node = start_node(NodeOptions::new(Bucket::open(&BucketOptions::new("memory")).unwrap())).await.unwrap();
        let callers = Callers::new(&node, 1 << 20);
        let create_grant =
            |index: usize| Grant { owner: Some(WriterOwner::from_token(&index.to_string())), ..Access::ADMIN.into() };
        let grants = Vec::from_iter((0..2 * MAX_SHARES).map(create_grant));
        let get_caller = |grant| callers.get_caller(grant, None, &HeaderMap::new());
        let busy_caller = get_caller(&grants[0]);
        let idle_callers = Vec::from_iter(grants[1..].iter().map(|grant| Arc::downgrade(&get_caller(grant))));
        let count_retained = || idle_callers.iter().filter(|caller| caller.strong_count() > 0).count();
        assert!((1..MAX_SHARES).contains(&count_retained()));
        assert!(Arc::ptr_eq(&busy_caller, &get_caller(&grants[0])));

        grants.iter().for_each(|grant| grant.revocation.cancel());
        let release = async {
            while count_retained() > 0 {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), release).await.unwrap();
    }
}
