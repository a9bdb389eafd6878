//! Everything that enters and leaves a [`super::Scheduler`].

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::log::{Batch, CompressedEntries};
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::SubmissionGroup;

use super::cost::CostClock;
use super::preparation::PreparedGroup;
use super::queued::QueuedSubmission;
use crate::sequencer::{JsonMemo, LeaderClock};
use crate::{LoadRequest, LoadedRecords, Sequencer, StateView};

/// The node's commands must arrive in order.
pub enum Command {
    /// The claim is sent. `inherited` are the batches that it carries, which follow the sequencer's state.
    Start {
        sequencer: Box<Sequencer>,
        inherited: Vec<Arc<Batch>>,
    },
    /// `inbox_name` is the landed object that holds exactly these submissions.
    Submit {
        submissions: SubmissionGroup,
        inbox_name: Option<InboxName>,
        received_at: Instant,
    },
    /// The objects that a search of the inbox found, oldest first.
    Fold(Vec<(InboxName, SubmissionGroup)>),
    /// A search has ended. After the first one, submissions may use direct tables.
    FinishSearch {
        started_at: Instant,
        has_damaged_object: bool,
    },
    /// A listing of the inbox had no reserved object. Before the first `FinishSearch`, submissions that were received
    /// before `started_at` may use other tables. `log_time` is the leader's at `started_at`.
    FinishListing {
        started_at: Instant,
        log_time: Timestamp,
    },
    AdvanceState(StateView),
    /// While checkpoints or the followers are behind, background work and the classes above the base class get less of the log.
    SetCongested {
        is_congested: bool,
        /// Pauses index builds until a checkpoint frees memory. A follower's lag must not, since it may never end.
        is_memory_low: bool,
    },
    /// `time` is the leader's log time, and `clock` describes it. A read waits for an entry at `awaited_time` or later.
    AdvanceTime {
        time: Timestamp,
        awaited_time: Timestamp,
        clock: LeaderClock,
    },
    /// See [`Sequencer::raise_cluster_version`]. It follows `Start`.
    RaiseClusterVersion(ClusterVersion),
    /// See [`Sequencer::change_mirror`]. It follows `Start`.
    ChangeMirror(Box<slotdb_format::model::MirrorSetting>),
    /// Appends an entry without effects if the open batch is empty.
    AppendTick,
    /// A slot is free. Answered by [`Report::Batch`] as soon as the open batch has an entry.
    CloseBatch,
    /// Closes a batch `interval` after the last of those that are requested already. If there is no entry by then, it
    /// gets a tick, so that its slot repeats the earlier batches.
    CloseFurtherBatch {
        interval: Duration,
    },
}

pub enum Report {
    /// The batch with log time `time` that began to close at `closed_at`. A scheduler numbers its batches from 0, and
    /// the report of one may pass that of the previous one.
    Batch { number: u64, closed_at: Instant, time: Timestamp, entries: CompressedEntries },
    /// Every intent of each of `objects` is applied once `position` has committed. One is sent for each closed batch.
    Progress {
        released_bytes: QueuedBytes,
        backlog: BacklogStatus,
        objects: Vec<InboxName>,
        /// The inserts of reserved objects that have created their rows, and would without any uncommitted entry.
        created: Vec<(InboxName, IntentId)>,
        position: Position,
    },
    /// Garbage collection may have deleted the checkpoint.
    LoadFailed,
}

/// The submissions whose memory the node must bound.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueuedBytes {
    /// Forwarded ones, until they are decoded and have a class.
    pub forwarded: usize,
    /// Those of inbox objects, until they are sequenced.
    pub inbox: usize,
}

/// The memory of the forwarded submissions that have a class and wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BacklogStatus {
    /// Three quarters of it are in use.
    pub is_nearly_full: bool,
    /// Submissions of the base class wait for the memory of their loads.
    pub are_loads_full: bool,
    /// A submission has not fitted since the last report. Its node must send it again.
    pub has_overflowed: bool,
}

/// How often submissions have taken each path.
#[derive(Clone, Copy, Debug, Default)]
pub struct SchedulerCounters {
    pub queued_turn_count: u64,
    pub worker_evaluation_count: u64,
    /// Entries of the base class that a worker evaluated, and that the sequencer appended or evaluated again.
    pub valid_entry_count: u64,
    pub invalid_entry_count: u64,
    /// Loads that stopped at their permits.
    pub oversized_load_count: u64,
    /// Loads that waited for a permit.
    pub delayed_load_count: u64,
    /// Submissions that were left to a resend because their class was full.
    pub overflow_count: u64,
}

pub enum SchedulerInput {
    Commands(Vec<Command>),
    Completion(Completion),
}

pub enum SchedulerOutput {
    Report(Report),
    /// Run [`Job::execute`] on another thread, without delay: commits wait for it.
    Compute(Job),
    Load(Load),
}

/// The result of a [`Job`] or a [`Load`].
pub struct Completion(pub(super) Completed);

/// Each `cost` is that of the CPU time used.
pub(super) enum Completed {
    Prepared {
        stage_number: u64,
        group: PreparedGroup,
    },
    /// A worker has evaluated `queued`.
    Evaluated {
        queued: Box<QueuedSubmission>,
        result: Result<JsonMemo, LoadRequest>,
        cost: usize,
    },
    /// `queued` is `None` for the background step, and `loaded` is `None` if the load failed.
    Loaded {
        queued: Option<Box<QueuedSubmission>>,
        loaded: Option<LoadedRecords>,
        cost: usize,
    },
}

/// A computation that needs only CPU time.
pub struct Job(Box<dyn FnOnce() -> JobResult + Send>);

pub enum JobResult {
    Completion(Completion),
    Report(Report),
}

impl Job {
    pub(super) fn new(compute: impl FnOnce() -> JobResult + Send + 'static) -> Self {
        Self(Box::new(compute))
    }

    pub fn execute(self) -> JobResult {
        self.0()
    }
}

pub struct Load {
    pub(super) queued: Option<Box<QueuedSubmission>>,
    pub(super) request: LoadRequest,
    pub(super) clock: CostClock,
}

impl Load {
    /// Whether it is a job of the background work, which may parse many rows and which no client waits for.
    pub fn is_background(&self) -> bool {
        self.queued.is_none()
    }

    pub async fn execute(self) -> Completion {
        let (mut load, mut cost) = (pin!(self.request.execute()), 0);
        let poll_load = poll_fn(|context| {
            let (poll, poll_cost) = self.clock.measure_cost(|| load.as_mut().poll(context));
            cost += poll_cost;
            poll
        });
        let result = poll_load.await;
        let loaded = result.inspect_err(|error| tracing::warn!(%error, "a load failed and will be retried")).ok();
        Completion(Completed::Loaded { queued: self.queued, loaded, cost })
    }
}
