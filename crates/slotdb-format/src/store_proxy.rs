//! Requests to the store that one node sends through another, and what a node knows of its routes to the store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::DatabaseId;
use crate::log::ZonalBucketId;
use crate::store::{ObjectVersion, PutCondition};
use crate::time::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum BucketId {
    Regional,
    Zonal(ZonalBucketId),
    /// The receiver uses its own endpoint and credentials, and only if its log names this mirror.
    Mirror(DatabaseId),
}

/// The receiver makes one direct attempt. Paths are relative to the database's prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyRequest {
    pub bucket_id: BucketId,
    /// It is no request of the log protocol, so it must not occupy the log's connections.
    pub is_bulk: bool,
    pub operation: ProxyOperation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProxyOperation {
    Put { path: String, chunks: Vec<Bytes>, condition: PutCondition },
    Get { path: String, range: Option<Range<u64>> },
    Delete { paths: Vec<String> },
    ListPage { directory: String, start_after: Option<String>, page_token: Option<String> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyResponse {
    pub result: ProxyResult,
    /// The `Date` of a response of the store to a request that the sender started after it had received this one.
    pub store_time: Option<Timestamp>,
}

impl ProxyResponse {
    pub fn new_failure(cause: impl ToString) -> Self {
        Self { result: ProxyResult::Failed { message: cause.to_string(), is_throttled: false }, store_time: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProxyResult {
    Stored(ObjectVersion),
    ConditionFailed,
    /// The requested range, or as much of it as the object has.
    Found(ObjectMetadata, #[serde(deserialize_with = "crate::codec::deserialize_shared")] Bytes),
    NotFound,
    Deleted,
    /// A page, and the token of the next.
    Listed(Vec<ObjectMetadata>, Option<String>),
    /// A PUT or DELETE may have been applied, or may be applied later.
    Failed {
        message: String,
        is_throttled: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectMetadata {
    pub path: String,
    pub byte_count: u64,
    pub version: ObjectVersion,
    pub modified_at: Timestamp,
}

/// What a node's requests have shown of its routes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreAccess {
    /// Some class of requests has lastingly worked through a peer and not directly.
    pub is_degraded: bool,
    /// Some class has lastingly had answers only through peers. This needs far fewer requests than `is_degraded`.
    pub is_direct_route_lost: bool,
    /// Some peer could forward a request, as far as the node knows.
    pub has_peer_route: bool,
    /// The address of each peer that its latest request has not reached, and the time since that failure.
    pub unreachable_peers: Vec<(Arc<str>, Duration)>,
    /// How long no request to the regional bucket has been answered on any route.
    pub silence: Duration,
    /// The longest such time of a class of its reads or listings, and of a class of its reads of tables.
    pub read_silence: Duration,
    pub table_silence: Duration,
    /// As `table_silence`, for the archive and the checkpoints.
    pub history_silence: Duration,
    /// As `read_silence`, without the listings.
    pub get_silence: Duration,
    /// The same for a class of its PUTs, once one of them has failed. An upload that is only slow does not count.
    pub write_silence: Duration,
}
