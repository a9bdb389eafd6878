//! Connections that carry requests between two nodes, so that no body delays a heartbeat on their link.
//!
//! A node dials one to each address that it sends requests to. After the hello of a peer, its first frame is
//! `LinkFrame::OpenRequests`, and all others are those of [`frames`].

mod client;
mod frames;
mod server;
#[cfg(test)]
mod tests;

use slotdb_cluster::wire::requests::MAX_PEER_MESSAGE_BYTES;

pub use self::client::RequestClient;
pub(super) use self::server::serve_requests;

/// The limits of one connection. The second applies to unanswered requests, and again to unsent responses.
const MAX_OUTSTANDING_REQUESTS: usize = 4096;
const MAX_OUTSTANDING_BYTES: usize = 2 * MAX_PEER_MESSAGE_BYTES;
