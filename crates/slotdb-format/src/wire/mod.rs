//! Messages between clients and nodes, and between nodes.
//!
//! A connection carries length-prefixed postcard frames. The connecting side sends [`Hello`] and
//! the node answers with [`HelloResponse`]. The hello's role selects the messages that follow.

mod cause;
mod client;
mod compression;
mod control;
mod credit;
mod mirror;
mod page;
mod page_rows;
mod separated;
mod statistics;
mod submission;
pub mod v3;

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use cause::{Cause, Denial, DenialCode};
pub use client::{
    Advice, ClientRequest, ClientResponse, NodeRole, NodeStatus, Placement, Refusal, RequestError, RequestFrame,
    ZonalBucketStatus, ZonalNodeStatus, decode_request_frame,
};
pub use compression::{compress_response, decompress_response};
pub use control::{ControlStatus, NodeControl};
pub use credit::{
    CreditLimits, FlowStatus, INITIAL_CREDIT_LIMIT, MAX_CREDIT_LIMIT, RateLimits, SizeClass, WRITE_OVERHEAD_COST,
    WriteCharge, WriteLimit, get_write_cost,
};
pub use mirror::{MIRROR_SLOT_INTERVAL, MirrorProgress};
pub use page::EncodedPage;
pub use page::{EncodedResponse, decode_client_response};
pub use page_rows::{RowRef, UndecodedPage};
pub use separated::{IndexKey, SeparatedSubmission, SeparatedValue, SeparatedValues};
pub use statistics::{
    AccessCounts, ClientActivity, ClientUsage, DurationHistogram, JobStatistics, MAX_REPORTED_WRITERS, NodeStatistics,
    RecentActivity, SegmentStatistics, StoreOperationStatistics, StoredSizes, WatchStatistics, WriteStages,
};
pub use submission::{EncodedSubmission, SubmissionGroup, get_timeout_ms};

use crate::cluster_version::ClusterVersion;
use crate::ids::DatabaseId;
use crate::log::DatabaseSeal;
use crate::model::InvalidInput;

const MAX_APPLICATION_NAME_BYTES: usize = 64;

/// The highest version of a client's connection. Within a released version no message changes.
pub const CLIENT_PROTOCOL_VERSION: u32 = 5;
/// The first version with [`ClientRequest::ReportClock`], which is all that it adds.
pub const CLOCK_REPORT_PROTOCOL_VERSION: u32 = 5;
/// A client reports its clock before a read if the last report on that connection is older than this.
pub const CLOCK_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// The highest version of a link between two nodes.
pub const PEER_PROTOCOL_VERSION: u32 = ClusterVersion::LATEST.to_number();
/// The versions of release 0.4.0, which accepts no other and knows no [`HelloResponse::Negotiated`].
pub const MIN_CLIENT_PROTOCOL_VERSION: u32 = 3;
pub const MIN_PEER_PROTOCOL_VERSION: u32 = ClusterVersion::V4.to_number();

/// The versions that this release speaks. `is_peer` is [`Hello::is_peer`].
pub const fn get_protocol_versions(is_peer: bool) -> RangeInclusive<u32> {
    match is_peer {
        true => MIN_PEER_PROTOCOL_VERSION..=PEER_PROTOCOL_VERSION,
        false => MIN_CLIENT_PROTOCOL_VERSION..=CLIENT_PROTOCOL_VERSION,
    }
}

/// Checks the name of [`ClientRequest::SetApplicationName`].
pub fn validate_application_name(name: &str) -> Result<(), InvalidInput> {
    match (1..=MAX_APPLICATION_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control) {
        true => Ok(()),
        false => Err(InvalidInput(format!(
            "an application name must have 1 to {MAX_APPLICATION_NAME_BYTES} bytes and no control character; this one has {} bytes",
            name.len()
        ))),
    }
}

/// Its layout is the same in every version.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The highest version that the connecting side speaks.
    pub protocol_version: u32,
    /// Whether the connecting side is a node.
    pub is_peer: bool,
    /// The database that the connecting side expects, once it knows one. A node sets it only for an
    /// address at which it has seen a node of that database.
    pub database_id: Option<DatabaseId>,
    pub token: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HelloResponse {
    /// Answers a hello with the lowest version, which the connection then has.
    Accepted {
        database_id: DatabaseId,
    },
    /// A wrong version or token. Retrying this node cannot help.
    Denied {
        reason: String,
    },
    /// The node's database is not the expected one, or another database's cluster expects its address.
    WrongDatabase {
        reason: String,
    },
    Sealed(DatabaseSeal),
    /// Answers a hello with a higher version. `protocol_version` is the highest that both sides speak.
    Negotiated {
        database_id: DatabaseId,
        protocol_version: u32,
    },
    /// A later attempt may succeed. `limit` names the limit and its value. A hello with the lowest version gets `Denied`.
    ConnectionLimit {
        limit: String,
    },
}
