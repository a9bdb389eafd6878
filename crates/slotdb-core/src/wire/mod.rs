//! Messages between clients and nodes, and between nodes.
//!
//! A connection carries length-prefixed postcard frames. The connecting side sends [`Hello`] and
//! the node answers with [`HelloResponse`]. The hello's role selects the messages that follow.

mod client;
mod page;
mod peer;

use serde::{Deserialize, Serialize};

pub use client::{ClientRequest, ClientResponse, NodeRole, NodeStatus, Refusal, RequestError};

pub(crate) use page::EncodedPage;
pub use page::{EncodedResponse, decode_client_response};
pub use peer::{Barrier, BarrierKeys, ClusterView, Heartbeat, PeerMessage};

use crate::ids::DatabaseId;

/// The version between nodes, and the lowest that a node accepts.
pub const PROTOCOL_VERSION: u32 = 3;
/// The version that clients send, and the highest that a node accepts. It adds `Consistency::StrongPage`.
pub const CLIENT_PROTOCOL_VERSION: u32 = PROTOCOL_VERSION;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub protocol_version: u32,
    /// Whether the connecting side is a node.
    pub is_peer: bool,
    /// The database that the connecting side expects, once it knows one.
    pub database_id: Option<DatabaseId>,
    pub token: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HelloResponse {
    Accepted {
        database_id: DatabaseId,
    },
    /// A wrong version, database or token. Retrying this node cannot help.
    Denied {
        reason: String,
    },
}
