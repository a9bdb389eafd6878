//! Everything that enters and leaves a [`crate::Node`].

use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::StoreClockSample;
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_format::write_stage::StageSample;
use slotdb_log::LogError;
use slotdb_lsm::LoadError;
use slotdb_txn::scheduler::{Command, Report, Scheduler};
use slotdb_txn::{Checkpoint, LoadRequest, LoadedRecords, SealedLayer};

use crate::ingress::write_runs::{CommittedRun, ReceivedSubmission};
use crate::wire::PeerMessage;
use crate::{DecodeJob, DecodeResult, ReadJob, ReadRetry, SegmentJob, SegmentResult, VerdictJob, WatchUpdate};

/// Matches the completion of a store request or a load, or the report of a scheduler, to its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(pub u64);

/// A connection between two nodes. Messages on one link arrive in order until it closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PeerLink {
    /// Accepted by this node; the driver numbers it.
    Inbound(ConnectionId),
    /// Opened by [`Output::Connect`]; the node numbers it.
    Outbound(ConnectionId),
}

/// Why a link has ended, or could not be opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseCause {
    /// Nothing listens at the address, or a node of another database does.
    Refused,
    /// A running node has denied this node's protocol version or token.
    Denied,
    /// The other node serves this database with release 0.3.0.
    OlderRelease,
    /// Any other cause. It says nothing about the other node.
    Broken,
}

pub enum Input {
    /// The driver has validated the request and checked the connection's permissions. A later
    /// connection has a greater id.
    Client {
        connection_id: ConnectionId,
        request: ClientRequest,
    },
    /// As one [`ClientRequest::Submit`] for each element, already encoded.
    Submit {
        connection_id: ConnectionId,
        /// The client has sent [`ClientRequest::SubmitWithTimeout`].
        accepts_credit: bool,
        submissions: Vec<ReceivedSubmission>,
    },
    ClientClosed(ConnectionId),
    /// See [`crate::ClientClock::record_report`].
    SuspectedPause {
        connection_id: ConnectionId,
        duration: std::time::Duration,
    },
    /// Precedes the first message of an inbound link.
    PeerAccepted {
        link: PeerLink,
        protocol_version: u32,
    },
    Peer {
        link: PeerLink,
        message: PeerMessage,
    },
    PeerClosed {
        link: PeerLink,
        cause: CloseCause,
    },
    Store {
        operation_id: OperationId,
        response: StoreResponse,
    },
    /// The `Date` of a response of the store. Give it before that response.
    StoreClock(StoreClockSample),
    Loaded {
        operation_id: OperationId,
        result: Result<LoadedRecords, LoadError>,
    },
    Scheduled {
        operation_id: OperationId,
        report: Report,
    },
    Decoded(DecodeResult),
    SegmentBuilt(SegmentResult),
    RetryRead(Box<ReadRetry>),
    /// A published checkpoint, opened. The node ignores one that is not newer than its own.
    Checkpoint(Checkpoint),
    /// Hands leadership over, then emits [`Output::Stopped`].
    Shutdown,
    Mirror(Box<crate::MirrorInput>),
}

pub enum Output {
    Respond {
        connection_id: ConnectionId,
        response: ClientResponse,
    },
    /// As one [`Output::Respond`] for each of its responses.
    RespondCommitted {
        connection_id: ConnectionId,
        run: CommittedRun,
    },
    /// For the metrics: the time from the arrival of each recently acknowledged write until its acknowledgement.
    RecordWriteDurations(Vec<Duration>),
    RecordStage(StageSample),
    /// Closes a client's connection; unsent responses may be lost. No [`Input::ClientClosed`] is needed.
    DisconnectClient(ConnectionId),
    /// Messages may be sent on the link at once; the driver queues them until it is open.
    Connect {
        link: PeerLink,
        address: String,
    },
    /// If the link's queue is full, the driver closes the link and reports [`Input::PeerClosed`].
    Send {
        link: PeerLink,
        message: PeerMessage,
    },
    /// Closes the link after its queued messages. No [`Input::PeerClosed`] is needed.
    Disconnect(PeerLink),
    Store {
        operation_id: OperationId,
        request: StoreRequest,
    },
    Load {
        operation_id: OperationId,
        request: LoadRequest,
    },
    /// Run the scheduler on another thread, and give its reports as [`Input::Scheduled`].
    StartScheduler {
        operation_id: OperationId,
        scheduler: Box<Scheduler>,
    },
    /// For the running scheduler, in order.
    Schedule(Vec<Command>),
    StopScheduler,
    /// Run [`DecodeJob::execute`] off the node's thread, and give its result as [`Input::Decoded`].
    Decode(DecodeJob),
    /// Run [`SegmentJob::execute`] on a thread that no hold needs, and give its result as [`Input::SegmentBuilt`].
    BuildSegment(SegmentJob),
    /// Run [`ReadJob::execute`] off the node's thread and act on its [`crate::ReadOutcome`].
    ExecuteRead(Box<ReadJob>),
    /// Give it to the node's [`crate::WatchHub`], in order, and run that off the node's thread.
    UpdateWatches(Box<WatchUpdate>),
    /// Once the connection has room for a row, run [`VerdictJob::execute`] off the node's thread and send its result.
    CompleteVerdict(Box<VerdictJob>),
    /// The read needs history that is no longer in memory: `AtPosition`, `AtTime` or `Changes`.
    /// The driver answers it from the bucket.
    ReadHistory {
        connection_id: ConnectionId,
        request_id: RequestId,
        request: slotdb_format::model::ReadRequest,
        /// The node's own. `Query::Retention` reads its settings.
        catalog: std::sync::Arc<slotdb_txn::Catalog>,
        /// The end of the node's log, and the present log time, from which the retention counts.
        head: slotdb_format::log::LogHead,
        log_time: slotdb_format::time::Timestamp,
    },
    /// This node is the checkpointer, and these are all its sealed layers. Emitted on
    /// each seal, and again each second while layers remain. Several nodes may be checkpointers at once.
    WriteCheckpoint {
        layers: Vec<Arc<SealedLayer>>,
        /// The mirror may need the history after this position.
        pinned_position: Option<slotdb_format::ids::Position>,
    },
    /// Another node is the checkpointer. Cancel the running checkpoint, its jobs and its compactions.
    StopCheckpoints,
    /// The floor has passed this node, or a load has failed. Open the newest checkpoint and give it as
    /// [`Input::Checkpoint`]. Repeated until that happens.
    ReloadCheckpoint,
    /// Memory to drop off the node's thread.
    Release(Box<dyn Send>),
    /// The node has stopped, after [`Input::Shutdown`] or because the bucket is damaged.
    Stopped(Result<(), LogError>),
    Mirror(crate::MirrorOutput),
}
