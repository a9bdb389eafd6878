//! Messages between a client and a node. Responses may arrive in any order.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use serde::{Deserialize, Serialize};

use super::{Denial, EncodedSubmission, NodeStatistics, WriteLimit};
use crate::codec::{DecodeError, decode_value, take_value};
use crate::ids::{IntentId, KeyspaceId, Position, RequestId};
use crate::log::DatabaseSeal;
use crate::model::{InvalidInput, MutationResult, ReadRequest, ReadResponse, Route, Submission, Verdict};
use crate::time::Timestamp;
use crate::writer_day::WriterDay;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientRequest {
    /// Safe to resend, to any node. Answered by `Decided` or `SubmitFailed`; an insert on route `Direct` may get
    /// `Stored` first. The node works on it until then, or until the connection closes.
    Submit {
        submission: Arc<Submission>,
        route: Route,
    },
    Read {
        request_id: RequestId,
        request: ReadRequest,
    },
    Status {
        request_id: RequestId,
    },
    Ping,
    ZonalStatus {
        request_id: RequestId,
    },
    /// Asks for `Advice`, now and whenever it changes.
    Subscribe {
        /// Whether the client has the address of another node.
        is_movable: bool,
    },
    /// As `Submit`, but the node's work on it ends without a response after `timeout_ms`, unless that is `u32::MAX`.
    /// It also asks for `ClientResponse::CreditLimit` and `Refusal::LimitReached`.
    SubmitWithTimeout {
        timeout_ms: u32,
        route: Route,
        submission: Arc<Submission>,
    },
    Statistics {
        request_id: RequestId,
        /// The response also describes the clients of these writers.
        writer_hashes: Vec<u64>,
    },
    /// As `SubmitWithTimeout`, for the abort of an id whose write never took route `Direct`. No inbox object has an
    /// acknowledged insert with that id, so a failed search of the inbox does not stop the abort.
    AbortUnstored {
        timeout_ms: u32,
        submission: Arc<Submission>,
    },
    /// Asks for `Nodes`, once the node has heard a leader and whenever they change.
    WatchNodes,
    /// As `Read`, for `Query::Changes` or `Query::Watch`. The node may push `WatchPage`s of up to `window_bytes` in all,
    /// for an unlimited time, before `Read` ends the request. After one of them, that has no changes.
    OpenWatch {
        request_id: RequestId,
        request: ReadRequest,
        window_bytes: u32,
    },
    /// Ends an `OpenWatch` that has had a `WatchPage`.
    CloseWatch {
        request_id: RequestId,
    },
    /// Names the connection in the node's statistics. It has no response, and only the first one counts.
    SetApplicationName(String),
    /// Needs the admin permission.
    Control {
        request_id: RequestId,
        control: super::NodeControl,
    },
    /// The client's monotonic clock, by which the node detects a pause that its own clock has missed. It has no
    /// response, and needs [`super::CLOCK_REPORT_PROTOCOL_VERSION`].
    ReportClock(crate::time::Instant),
}

/// A [`ClientRequest`] as a node receives it.
#[derive(Debug, PartialEq, Eq)]
pub enum RequestFrame {
    /// Only the header of `submission` has been decoded.
    Submit {
        submission: EncodedSubmission,
        route: Route,
        /// The request had a timeout.
        accepts_credit: bool,
        /// The request was a [`ClientRequest::AbortUnstored`].
        is_never_stored: bool,
    },
    Other(ClientRequest),
}

/// A submission is copied out of `body` by [`EncodedSubmission::copy_from_slice`], which may use `arena`.
pub fn decode_request_frame(body: &[u8], arena: &mut BytesMut) -> Result<RequestFrame, DecodeError> {
    const SUBMIT_TAG: u32 = 0;
    const SUBMIT_WITH_TIMEOUT_TAG: u32 = 6;
    const ABORT_UNSTORED_TAG: u32 = 8;
    match take_value(body)? {
        (SUBMIT_TAG, [submission @ .., route]) => Ok(RequestFrame::Submit {
            submission: EncodedSubmission::copy_from_slice(submission, arena)?,
            route: decode_value(&[*route])?,
            accepts_credit: false,
            is_never_stored: false,
        }),
        (SUBMIT_WITH_TIMEOUT_TAG, fields) => {
            let ((timeout_ms, route), submission) = take_value(fields)?;
            let submission = EncodedSubmission::copy_from_slice(submission, arena)?.with_timeout_ms(timeout_ms);
            Ok(RequestFrame::Submit { submission, route, accepts_credit: true, is_never_stored: false })
        }
        (ABORT_UNSTORED_TAG, fields) => {
            let (timeout_ms, submission) = take_value(fields)?;
            let submission = EncodedSubmission::copy_from_slice(submission, arena)?.with_timeout_ms(timeout_ms);
            Ok(RequestFrame::Submit { submission, route: Route::Log, accepts_credit: true, is_never_stored: true })
        }
        _ => decode_value(body).map(RequestFrame::Other),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientResponse {
    /// The insert is durable in the inbox. `Decided` follows when it is folded.
    Stored {
        intent_id: IntentId,
        /// The client sets it as [`crate::model::Insert::table_id`] in every copy that it sends from now on.
        table_id: KeyspaceId,
    },
    /// The intent is in the committed log, and this node has applied it.
    Decided {
        intent_id: IntentId,
        verdict: Verdict,
    },
    /// This attempt had no effect. An earlier attempt may have had one.
    SubmitFailed {
        intent_id: IntentId,
        error: RequestError,
    },
    Read {
        request_id: RequestId,
        result: Result<ReadResponse, RequestError>,
    },
    Status {
        request_id: RequestId,
        status: Box<NodeStatus>,
    },
    /// The answer to a ping. A client also gets it, in pairs, while a TLS record or a subscriber's request is arriving slowly.
    Pong,
    ZonalStatus {
        request_id: RequestId,
        status: Box<ZonalNodeStatus>,
    },
    /// Sent only after `Subscribe`.
    Advice(Advice),
    /// Replaces the connection's credit limit, which is in the unit of [`super::get_write_cost`].
    CreditLimit(u64),
    /// `Decided` for a commit that has results. `results` is empty if they are no longer retained.
    DecidedWithResults {
        intent_id: IntentId,
        position: Position,
        results: Vec<MutationResult>,
    },
    Statistics {
        request_id: RequestId,
        statistics: Box<NodeStatistics>,
    },
    /// The addresses that the cluster's nodes advertise. Sent only after `WatchNodes`.
    Nodes(Vec<String>),
    /// As `CreditLimit`, with a higher limit for urgent writes.
    CreditLimits(super::CreditLimits),
    /// The changes after the previous page of an `OpenWatch`. The watch is open from the first one on.
    WatchPage {
        request_id: RequestId,
        response: ReadResponse,
    },
    /// Every open watch of the connection has got its changes up to `position`.
    WatchProgress {
        position: Position,
        time: Timestamp,
    },
    Control {
        request_id: RequestId,
        result: Result<super::ControlStatus, RequestError>,
    },
    /// Replaces the connection's rate limits.
    RateLimits(super::RateLimits),
}

impl ClientResponse {
    /// `DecidedWithResults` if `verdict` has or had any, and otherwise `Decided`.
    pub fn from_verdict(intent_id: IntentId, verdict: Verdict) -> Self {
        match verdict.results.is_empty() && !verdict.are_results_lost {
            true => Self::Decided { intent_id, verdict },
            false => Self::DecidedWithResults { intent_id, position: verdict.position, results: verdict.results },
        }
    }
}

/// How a client should use a node. A client that ignores it is still served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    pub placement: Placement,
    /// A client with many writes in flight should send new ones together, this often. Zero unless packets queue.
    pub send_interval: Duration,
}

/// Whether a client should use this node or another. It names no address, since a client may know the nodes by other
/// addresses than they know each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// The node is cut off from the leader. Move to any node that is not, and resend what is unanswered.
    Leave,
    /// The node has more than its share of the clients. Move to a node that answers `Join`.
    Move,
    Stay,
    /// With this client, the node has at most its share.
    Join,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Invalid(#[from] InvalidInput),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the node's request queue is full")]
    Overloaded,
    /// Another node may be able to serve the request.
    #[error("the node is unavailable: {0}")]
    Unavailable(String),
    #[error("the token does not permit {0}")]
    PermissionDenied(Denial),
    #[error(
        "the requested history is no longer retained, or is from before a restore; the oldest readable position is {oldest_position}"
    )]
    NotRetained { oldest_position: Position },
    #[error("{0}")]
    Sealed(DatabaseSeal),
    /// Replaces `Overloaded` for the writes of a client that has sent [`ClientRequest::SubmitWithTimeout`].
    #[error("{0}")]
    LimitReached(WriteLimit),
    /// This attempt was not applied, and no later one will be. An earlier one may have been, up to `position`.
    /// A client that has not written under a dated id gets the message as invalid input.
    #[error("the writer id is retired, so the verdict is no longer retained; an earlier attempt may have committed")]
    WriterRetired { first_day: WriterDay, position: Position },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeRole {
    /// Has no connection to a leader; reads the log from the bucket and writes through the inbox.
    #[default]
    Detached,
    Follower,
    Candidate,
    Leader,
}

/// Counts are totals since the node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub address: String,
    /// 32 hexadecimal digits.
    pub database_id: String,
    pub role: NodeRole,
    pub leader_address: Option<String>,
    pub uptime_ms: u64,
    pub position: Position,
    pub checkpoint_position: Position,
    /// How long ago the node was last known to be current; `None` if it never was.
    pub staleness_ms: Option<u64>,
    pub follower_count: u64,
    pub pending_intent_count: u64,
    /// Size of the state that no checkpoint holds yet.
    pub memory_state_bytes: u64,
    /// Epochs that this node has led.
    pub epoch_count: u64,
    pub applied_intent_count: u64,
    pub conflict_count: u64,
    pub direct_insert_count: u64,
    pub refusal_count: u64,
    pub read_count: u64,
    pub put_count: u64,
    pub put_bytes: u64,
    pub get_count: u64,
    pub list_count: u64,
    pub store_error_count: u64,
    /// The version of the database, which decides what its nodes may store.
    pub cluster_version: u32,
}

/// A node's use of zonal buckets. [`NodeStatus`] counts only the requests to the regional bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZonalNodeStatus {
    /// The node's setting; `None` if it would lead without zonal buckets.
    pub write_quorum: Option<u8>,
    /// Whether the node leads, and commits in its zonal buckets.
    pub is_committing: bool,
    /// Those of the setting, and any other that the node has sent a request to.
    pub buckets: Vec<ZonalBucketStatus>,
}

/// Counts are totals of the log's requests since the node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZonalBucketStatus {
    pub url: String,
    /// Only the leader knows it, and only for the buckets of its setting.
    pub is_reachable: Option<bool>,
    pub put_count: u64,
    pub put_bytes: u64,
    pub get_count: u64,
    pub error_count: u64,
}
