//! Messages between clients and nodes, and between nodes.
//!
//! A connection carries length-prefixed postcard frames. The connecting side sends [`Hello`] and
//! the node answers with [`HelloResponse`]. The hello's role selects the messages that follow.

mod client;
mod credit;
mod page;
mod statistics;
mod submission;

use serde::{Deserialize, Serialize};

pub use client::{
    Advice, ClientRequest, ClientResponse, NodeRole, NodeStatus, Placement, Refusal, RequestError, RequestFrame,
    ZonalBucketStatus, ZonalNodeStatus, decode_request_frame,
};
pub use credit::{
    FlowStatus, INITIAL_CREDIT_LIMIT, MAX_CREDIT_LIMIT, SizeClass, WRITE_OVERHEAD_COST, WriteLimit, get_write_cost,
};
pub use page::EncodedPage;
pub use page::{EncodedResponse, decode_client_response};
pub use statistics::{
    AccessCounts, ClientActivity, ClientUsage, DurationHistogram, MAX_REPORTED_WRITERS, NodeStatistics, RecentActivity,
    StoreOperationStatistics, StoredSizes, WriteStages,
};
pub use submission::{EncodedSubmission, SubmissionGroup, get_timeout_ms};

use crate::ids::DatabaseId;
use crate::log::DatabaseSeal;

/// The version of a client's connection. It is frozen: no message changes, and new variants are appended.
pub const CLIENT_PROTOCOL_VERSION: u32 = 3;
/// The version of a link between two nodes. A release that changes a peer message raises it.
pub const PEER_PROTOCOL_VERSION: u32 = 4;

/// The version that both sides of a connection must have. `is_peer` is [`Hello::is_peer`].
pub const fn get_protocol_version(is_peer: bool) -> u32 {
    if is_peer { PEER_PROTOCOL_VERSION } else { CLIENT_PROTOCOL_VERSION }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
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
}
