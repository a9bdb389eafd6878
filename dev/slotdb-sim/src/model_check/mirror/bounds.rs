//! What the nodes of the mirror's model may do, and the defects that it can plant.

use crate::model_check::{Assumption, Bounds, ProcessBounds};

/// What a claim says about its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    Async,
    #[default]
    Sync,
    /// The log is the mirror of the other one.
    Copy,
    /// Stands for a seal: the epoch has no batch and no successor.
    Sealed,
}

/// One of the two logs, relative to a node's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Log {
    Own,
    Other,
}

/// A decision of a node. It waits until the rules allow it. Copying a batch needs no action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Catches up from the stream and the announcements of that log's leader.
    Follow(Log),
    /// Catches up from the bucket.
    ReadLog(Log),
    /// Succeeds the leader of the primary.
    TakeOver,
    /// Takes over the mirror's log, also from its own epoch.
    StartCopy,
    Write,
    /// A strong read, with probes if the node leads, and otherwise with a round in each log.
    Read,
    RecordSynchronized,
    RecordDetached,
    RecordPromoted,
    /// Ends its own epoch with a claim in this mode. `Copy` starts a switch-over.
    ChangeMode(Mode),
    Promote(Mode),
    /// Acknowledges the one insert of the direct path.
    AcknowledgeInsert,
    FoldInsert,
    /// Does nothing else. It steers a random walk toward a long sequence.
    WaitUntil(Event),
}

/// What a scenario must reach, or else its bounds exclude its purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    /// A valid claim keeps this mode.
    Succession(Mode),
    /// A valid claim in the same view, or a switch-over, changes the primary to this mode.
    ModeChange(Mode),
    /// The new view starts after `fork_count` batches.
    Promotion {
        view: u8,
        fork_count: usize,
    },
    /// A promotion has dropped a revealed batch.
    Loss,
    /// A node may reveal the batch at `position`, in `view`, and none could before.
    Reveal {
        view: u8,
        position: usize,
    },
    VoidClaim {
        region: usize,
    },
    InheritedBatch {
        region: usize,
    },
    /// A valid claim has discarded a batch that had landed after a gap.
    DiscardedBatch {
        region: usize,
    },
    /// The rules forbid a claim that a takeover has made due.
    WithdrawnClaim,
    /// A tail has returned a batch before it passed that batch's claim.
    BatchBeforeClaim {
        region: usize,
    },
    StrongRead {
        view: u8,
    },
    FoldedInsert,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct NodeBounds {
    pub region: usize,
    /// Each is taken at most once.
    pub actions: Vec<Action>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct MirrorBounds {
    pub nodes: Vec<NodeBounds>,
    /// How many of a node's remaining actions it may skip for now. With 0, it takes them in order.
    pub lookahead_count: usize,
    /// Each takeover starts with any of these.
    pub assumptions: Vec<Assumption>,
    /// Otherwise a request is answered as soon as its result can no longer change, which needs far fewer states.
    pub delays_responses: bool,
    pub initial_mode: Mode,
    pub window: u32,
    pub repeats_batches: bool,
    /// As in [`Bounds`], for each log.
    pub slot_count: u64,
    pub lost_response_count: u8,
    pub floor_raise_count: u8,
    /// Otherwise the witness is in the mirror's bucket.
    pub has_third_bucket: bool,
    pub allows_loss: bool,
    /// Each written batch refers to a segment in its own region.
    pub has_segments: bool,
    pub bug: Option<MirrorBug>,
}

impl MirrorBounds {
    /// Node `i` is process `i` of both logs. Its actions bound it, and not the counts of that process.
    pub(super) fn create_log_bounds(&self) -> Bounds {
        assert!(self.delays_responses || self.floor_raise_count == 0, "floor_raise_count requires delays_responses");
        let process = ProcessBounds {
            window: self.window,
            repeats_batches: self.repeats_batches,
            // Makes the process keep the announcements that it follows.
            assumption: Assumption::NoLaterSlot,
            takeover_count: u8::MAX,
            read_round_count: u8::MAX,
            follow_count: u8::MAX,
            probe_count: u8::MAX,
            ..ProcessBounds::default()
        };
        Bounds {
            processes: vec![process; self.nodes.len()],
            starts_with_leader: true,
            slot_count: self.slot_count,
            lost_response_count: self.lost_response_count,
            floor_raise_count: self.floor_raise_count,
            ..Bounds::default()
        }
    }

    pub(super) fn is_planted(&self, bug: MirrorBug) -> bool {
        self.bug == Some(bug)
    }
}

/// Each removes one rule. The *first* predecessor and head are those that a node knew when its candidacy started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MirrorBug {
    CopyUncommittedBatch,
    CopyChecksFirstPredecessor,
    /// A `copy` claim may follow any primary epoch of the view before it.
    CopyEndsOldPrimary,
    ReleaseBeforeCopy,
    SuccessorReleasesEarlierBatches,
    SealReleasesBatches,
    /// A node takes the mode of its cursor's epoch for every batch that its tail returns.
    BatchTakesModeFromCursor,
    /// A read derives the released position from the epochs of the batches, and misses an `async` epoch without any.
    ReadMissesAsyncClaim,
    ProofFromPrimaryOnly,
    ProofFromMirrorOnly,
    ReadIgnoresPromotion,
    WitnessRecordDecreases,
    RecordBeforeClaimIsValid,
    DetachWithoutWitness,
    DetachOnEarlierRecord,
    /// A claim that changes the mode may name another epoch than the one in which that change was decided.
    ModeChangeAfterAnyPredecessor,
    SuccessorKeepsModeOfFirstPredecessor,
    SynchronizedBeforeCatchUp,
    SynchronizedInAsyncEpoch,
    /// The released position of a `sync` claim is the first head, without the `async` batches that were in flight.
    ReturnIgnoresBatchesInFlight,
    ReturnBeforeFold,
    PromoteWithoutWitness,
    PromoterClaimsLaterView,
    /// A switch-over compares the mirror with the first head, and not with its claim's `start`.
    SwitchOverIgnoresBatchesInFlight,
    LossyPromotionSkipsWitness,
    CopyBeforeSegment,
}
