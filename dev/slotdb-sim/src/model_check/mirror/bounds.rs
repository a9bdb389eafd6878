//! What the nodes of the mirror's model may do, and the defects that it can plant.

use crate::model_check::{Assumption, Bounds, ProcessBounds};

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
    /// A strong read on a leader.
    Read,
    /// Ends the mirror's log with a claim in mode `Promoting`.
    EndLog,
    /// Makes the ended log that of a primary. It also stands for the checkpoint of a promotion with loss.
    ContinueLog,
}

/// What a scenario must reach, or else its bounds exclude its purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    /// A valid claim keeps the role of its predecessor.
    Succession {
        region: usize,
    },
    /// The mirror's log ends after `fork_count` batches.
    Promotion {
        fork_count: usize,
    },
    /// A promotion has dropped a revealed batch.
    Loss,
    /// A node may reveal the batch at `position`, in `view`, and none could before.
    Reveal {
        view: u32,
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
    StrongRead {
        view: u32,
    },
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
    /// Otherwise answers wait for the mirror, and a promotion must lose nothing.
    pub is_asynchronous: bool,
    pub window: u32,
    pub repeats_batches: bool,
    /// As in [`Bounds`], for each log.
    pub slot_count: u64,
    pub lost_response_count: u8,
    pub floor_raise_count: u8,
    /// Each batch of the primary refers to a segment.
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

/// Each removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MirrorBug {
    CopyUncommittedBatch,
    /// A node checks the role of the epoch that it knew when its candidacy started, and not of the one that it names.
    CheckFirstPredecessor,
    ReleaseBeforeCopy,
    /// A new leader answers with the batches of earlier epochs, whatever the mirror has.
    SuccessorReleasesEarlierBatches,
    ProofFromPrimaryOnly,
    ProofFromMirrorOnly,
    CopyBeforeSegment,
}
