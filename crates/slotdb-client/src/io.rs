//! Everything that enters and leaves a [`super::Client`].

use slotdb_format::ids::{ConnectionId, IntentId, Position, RequestId};
use slotdb_format::limits::MAX_UNFOLDED_BYTES;
use slotdb_format::model::{Consistency, Insert, Operation, Query, ReadResponse, Route, Verdict};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{NodeStatistics, NodeStatus, UndecodedPage, ZonalNodeStatus};

use super::{ClientError, RefusalReason, WatchProgress};

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Random, and new in each process. Determines the writer ids and the order of the nodes.
    pub seed: u128,
    /// The wall clock at `Instant(0)`. It dates the writer ids.
    pub origin_time: Timestamp,
    /// At least 1. The driver maps node indexes to addresses.
    pub node_count: usize,
    pub limits: ClientLimits,
}

#[derive(Clone, Copy, Debug)]
pub struct ClientLimits {
    /// Further requests wait in the client until a response arrives.
    pub max_in_flight_requests: usize,
    /// Requests in flight or waiting. One past either limit is refused at once.
    pub max_pending_requests: usize,
    pub max_pending_bytes: usize,
    /// Inserts past this limit take the log. Values above [`MAX_UNFOLDED_BYTES`] count as that limit.
    pub max_unfolded_bytes: usize,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            max_in_flight_requests: 16_384,
            max_pending_requests: 65_536,
            max_pending_bytes: 256 << 20,
            max_unfolded_bytes: MAX_UNFOLDED_BYTES,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Request {
    /// Completes with [`Reply::Written`]. `route` applies to inserts only.
    Write {
        operation: Operation,
        route: Route,
    },
    /// Logs an abort under the id unless it is applied. Completes with the id's final verdict.
    Resolve(IntentId),
    /// As `Resolve`, for the id of a write with an idempotency key, which no insert has.
    ResolveKeyed(IntentId),
    Read {
        query: Query,
        consistency: Consistency,
        /// The client's last position applies if it is greater.
        min_position: Position,
        /// The inserts to merge in. `None` selects the client's unfolded inserts for a `Strong` or
        /// `Local` read. A later page of a scan passes those of its first page.
        unfolded: Option<Vec<Insert>>,
    },
    Status,
    ZonalStatus,
    Control(slotdb_format::wire::NodeControl),
    /// See [`slotdb_format::wire::ClientRequest::Statistics`].
    Statistics {
        writer_hashes: Vec<u64>,
    },
    /// Completes with [`Reply::Folded`] when every insert acknowledged so far is in the log.
    WaitUntilFolded,
    /// Completes at once with [`Reply::FoldVersions`].
    GetFoldVersions(Vec<Insert>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Written(Acknowledgement),
    /// `unfolded` holds the inserts that the node was asked to merge in.
    Read {
        response: ReadResponse,
        unfolded: Vec<Insert>,
    },
    /// See [`super::Client::handle_undecoded_page`].
    UndecodedPage(UndecodedPage),
    Status(Box<NodeStatus>),
    ZonalStatus(Box<ZonalNodeStatus>),
    Control(Result<slotdb_format::wire::ControlStatus, slotdb_format::wire::RequestError>),
    Statistics(Box<NodeStatistics>),
    /// The client's last position.
    Folded(Position),
    /// The version that its fold gave each row, if a local read of this client has returned the row before that.
    /// Otherwise 0, which no logged row has.
    FoldVersions(Vec<Position>),
    /// An open watch has ended. It has got every change up to this position.
    WatchInterrupted(Position),
}

/// Proof that an intent is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Acknowledgement {
    /// The insert took the direct path: it is in the inbox and has no position yet.
    Stored,
    Decided(Verdict),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientOutput {
    /// Open a connection and perform the handshake. Report `handle_connected` or `handle_closed`. At most two
    /// connections stay open at once.
    Connect { connection_id: ConnectionId, node_index: usize },
    /// As `Connect`, to an address from [`slotdb_format::wire::ClientResponse::Nodes`].
    ConnectLearned { connection_id: ConnectionId, address: String },
    /// Drop the connection or the attempt to open it. No `handle_closed` is needed.
    Disconnect(ConnectionId),
    /// Emitted exactly once for each request that was started.
    Complete { request_id: RequestId, result: Result<Reply, ClientError> },
    /// The request's writer id is retired. No attempt of it was applied, so it continues as `intent_id`.
    Reissued { request_id: RequestId, intent_id: IntentId },
    /// An insert that was acknowledged as `Stored` is now in the log.
    Folded { intent_id: IntentId, verdict: Verdict },
    /// The next changes of a read of [`super::Client::allow_push`], which is open from now until it completes.
    WatchPage { request_id: RequestId, response: ReadResponse },
    /// Replaces the progress of all open watches, including those that are opened later. It `is_periodic` about once a
    /// second.
    WatchProgress { progress: WatchProgress, is_periodic: bool },
}

/// A request that the client has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartedRequest {
    pub request_id: RequestId,
    /// Present for `Write` and `Resolve`.
    pub intent_id: Option<IntentId>,
}

/// Why a connection ended or could not be opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CloseReason {
    Failed(String),
    /// The token, certificate, protocol version or database is wrong, or the database is sealed; this node will deny a retry too.
    Denied(RefusalReason),
    /// The database is sealed, and another address may be that of its promoted mirror. So only a denial by every node counts.
    Replaced(RefusalReason),
}
