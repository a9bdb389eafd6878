//! What the router knows of a request and of its attempts.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::store_proxy::{BucketId, ProxyOperation, ProxyRequest};
use xxhash_rust::xxh3::Xxh3Default;

/// A request may take its size at this rate longer than the others of its class.
const MIN_BYTES_PER_SECOND: f64 = 2e7;
/// The largest size of the first size class. Each further class is 16 times as large.
const SMALL_REQUEST_BYTES: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    Direct,
    /// Through the node at this address.
    Peer(Arc<str>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Method {
    Get,
    List,
    Put,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Includes a missing object.
    Answered,
    /// The condition of a PUT has failed. That is its answer, but a faulty route may give it too.
    Rejected,
    /// The store asks for fewer requests, so only the caller repeats it.
    Throttled,
    Failed,
    /// The peer has not received the request, or has not returned the store's response.
    Unreachable,
}

impl Outcome {
    pub fn is_answer(self) -> bool {
        matches!(self, Self::Answered | Self::Rejected)
    }
}

/// The requests that share their first route and their latency estimates.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RequestClass {
    pub bucket_id: BucketId,
    pub method: Method,
    /// The first segment of the path.
    pub directory: Arc<str>,
    size_class: u32,
}

#[derive(Clone, Debug)]
pub struct RequestInfo {
    pub(crate) class: RequestClass,
    /// Equal for a request and its repeats.
    pub(crate) key: u64,
    /// Of the body or the range. 0 for a GET of a whole object.
    pub(crate) byte_count: u64,
    /// Whether the router itself may repeat it.
    pub(crate) is_repeatable: bool,
    /// It is not of the log protocol, so a caller's hedge comes from the router's budget.
    pub(crate) is_bulk: bool,
}

impl RequestClass {
    pub fn is_regional(&self) -> bool {
        self.bucket_id == BucketId::Regional
    }
}

impl RequestInfo {
    pub fn new(request: &ProxyRequest) -> Self {
        let ProxyRequest { bucket_id, is_bulk, operation } = request;
        let mut hasher = Xxh3Default::new();
        let (method, path, byte_count) = match operation {
            ProxyOperation::Put { path, chunks, .. } => {
                (Method::Put, &**path, chunks.iter().map(|chunk| chunk.len() as u64).sum())
            }
            ProxyOperation::Get { path, range } => {
                range.hash(&mut hasher);
                (Method::Get, &**path, range.as_ref().map_or(0, |range| range.end.saturating_sub(range.start)))
            }
            ProxyOperation::Delete { paths } => (Method::Delete, paths.first().map_or("", |path| path), 0),
            ProxyOperation::ListPage { directory, start_after, page_token } => {
                (start_after, page_token).hash(&mut hasher);
                (Method::List, &**directory, 0)
            }
        };
        (bucket_id, method, path).hash(&mut hasher);
        let directory = path.split('/').next().unwrap_or_default().into();
        let size_class = (byte_count.saturating_sub(1) / SMALL_REQUEST_BYTES * 16).max(1).ilog(16);
        Self {
            class: RequestClass { bucket_id: *bucket_id, method, directory, size_class },
            key: hasher.finish(),
            byte_count,
            // The log protocol counts its own writes. The callers of bulk writes retry after an unknown outcome anyway.
            is_repeatable: *is_bulk || matches!(method, Method::Get | Method::List),
            is_bulk: *is_bulk,
        }
    }

    pub fn get_directory(&self) -> &str {
        &self.class.directory
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(self.class.method, Method::Get | Method::List)
    }

    pub(crate) fn get_transfer_time(&self) -> Duration {
        Duration::from_secs_f64(self.byte_count as f64 / MIN_BYTES_PER_SECOND)
    }
}
