//! Requests between any two nodes. They need peer protocol 5, and travel on a connection of their own.
//!
//! A new kind is a variant at the end of [`PeerRequest`] and of [`PeerResponse`], and a handler in each driver.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, ready, select};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use slotdb_format::ids::NodeId;
use slotdb_format::segment::{SegmentError, SegmentName};
use slotdb_format::store_proxy::{ProxyRequest, ProxyResponse};
use slotdb_lsm::table::{CacheOwners, RangeRequest};

use super::STANDBY_PING_INTERVAL;

/// The limit on the encoding of a request or a response.
pub const MAX_PEER_MESSAGE_BYTES: usize = 128 << 20;
/// A connection that has delivered nothing for this long after a request fails all its requests. It is shorter than the
/// timeout of a request to the store, which does not show whether the peer or the store is silent.
pub const PEER_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a flush waits for a node's copy of a segment. It covers 8 MiB on a slow link.
const COPY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Answered with the same bytes.
    Echo(Bytes),
    /// A flush or merge job, as `slotdb-checkpoint` encodes it.
    Job(Bytes),
    Store(ProxyRequest),
    ReadSegment {
        name: SegmentName,
        #[serde(deserialize_with = "slotdb_format::codec::deserialize_byte_range")]
        range: Range<u64>,
    },
    ReadTable(RangeRequest),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerResponse {
    Echo(Bytes),
    Job(Bytes),
    Store(ProxyResponse),
    /// `None` unless the node has the range in memory.
    Segment(Option<Bytes>),
    /// `None` unless the node has the table open and can read it.
    Table(Option<Bytes>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PeerError {
    /// The handler may have run, or may still be running.
    #[error("the connection to the node failed")]
    Unreachable,
    /// The handler may have run.
    #[error("too many requests or bytes are outstanding at the node")]
    Overloaded,
    #[error("the node's release does not have this request")]
    Unsupported,
    #[error("the request or its response exceeds {MAX_PEER_MESSAGE_BYTES} bytes")]
    TooLarge,
}

pub type PeerResult = Result<PeerResponse, PeerError>;

/// Implemented by the server and by the simulation.
pub trait PeerClient: Send + Sync {
    /// Makes one attempt, with no timeout but [`PEER_SILENCE_TIMEOUT`]. Dropping the future cancels the handler.
    /// Requests are not ordered.
    fn send_request(&self, address: &str, request: PeerRequest) -> BoxFuture<'static, PeerResult>;

    fn get_members(&self) -> Arc<Members>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub node_id: NodeId,
}

/// The nodes that answer requests, according to the latest leader that this node has heard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Members {
    pub own_address: String,
    /// That leader, then the followers whose pings it receives, in order of rank. Empty until a leader is heard.
    pub all: Vec<Member>,
}

impl Members {
    pub fn iter_others(&self) -> impl Iterator<Item = &Member> + Clone {
        self.all.iter().filter(|member| member.address != self.own_address)
    }

    /// The addresses of the other followers, in order of rank.
    pub fn list_job_workers(&self) -> Vec<String> {
        let followers = self.all.iter().skip(1).filter(|member| member.address != self.own_address);
        followers.map(|member| member.address.clone()).collect()
    }

    /// The followers. The leader's link and processors are left to the log.
    pub fn list_cache_owners(&self) -> CacheOwners {
        let addresses = self.all.iter().skip(1).map(|member| member.address.clone()).collect();
        CacheOwners { addresses, own_address: self.own_address.clone() }
    }

    pub fn find_address(&self, node_id: NodeId) -> Option<&str> {
        self.all.iter().find(|member| member.node_id == node_id).map(|member| &*member.address)
    }
}

/// The response of the node at `address` to the encoded `job`, or why there is none.
pub fn send_job(client: &dyn PeerClient, address: &str, job: Bytes) -> BoxFuture<'static, Result<Bytes, String>> {
    let response = client.send_request(address, PeerRequest::Job(job));
    Box::pin(async move {
        match response.await.map_err(|error| error.to_string())? {
            PeerResponse::Job(bytes) => Ok(bytes),
            _ => Err("the node answered a job with a response of another kind".to_owned()),
        }
    })
}

/// The bytes with which the node at `address` answers `request`.
pub fn read_from_owner(
    client: &dyn PeerClient,
    address: &str,
    request: RangeRequest,
) -> BoxFuture<'static, Option<Bytes>> {
    let to_bytes = |result| if let Ok(PeerResponse::Table(bytes)) = result { bytes } else { None };
    client.send_request(address, PeerRequest::ReadTable(request)).map(to_bytes).boxed()
}

/// Asks the node that has written the segment `name` for `range` of it. Gives `None` if that takes about as long as a GET.
pub fn read_from_writer<T: Future<Output = ()> + Send + 'static>(
    client: &dyn PeerClient,
    name: SegmentName,
    range: Range<u64>,
    start_timer: impl FnOnce(Duration) -> T,
) -> BoxFuture<'static, Option<Bytes>> {
    let members = client.get_members();
    let is_writer = |member: &&Member| SegmentName::get_source(member.node_id) == name.source;
    let Some(writer) = members.iter_others().find(is_writer) else { return ready(None).boxed() };
    let response = client.send_request(&writer.address, PeerRequest::ReadSegment { name, range });
    let timer = start_timer(STANDBY_PING_INTERVAL * 2);
    async move {
        match select(response, pin!(timer)).await {
            Either::Left((Ok(PeerResponse::Segment(bytes)), _)) => bytes,
            _ => None,
        }
    }
    .boxed()
}

/// Asks every other member for `range` of the segment `name`. Gives each copy, and an error if its writer does not answer.
pub fn search_copies<T: Future<Output = ()> + Send + 'static>(
    client: &dyn PeerClient,
    name: SegmentName,
    range: Range<u64>,
    start_timer: impl Fn(Duration) -> T,
) -> BoxStream<'static, Result<Bytes, SegmentError>> {
    let ask_member = |Member { address, node_id }: Member| {
        let response = client.send_request(&address, PeerRequest::ReadSegment { name, range: range.clone() });
        let timer = start_timer(COPY_TIMEOUT);
        async move {
            match select(response, pin!(timer)).await {
                Either::Left((Ok(PeerResponse::Segment(bytes)), _)) => bytes.map(Ok),
                _ => (SegmentName::get_source(node_id) == name.source).then(|| {
                    let message =
                        format!("object {name} is missing or damaged, and its writer {address} does not answer");
                    Err(SegmentError::Unavailable(message))
                }),
            }
        }
    };
    FuturesUnordered::from_iter(client.get_members().iter_others().cloned().map(ask_member)).filter_map(ready).boxed()
}
