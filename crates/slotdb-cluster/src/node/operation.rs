//! The purpose of each store request and load in flight, by which its result finds the component that started it.

use slotdb_format::ids::{IntentId, SlotNumber};
use slotdb_format::segment::SegmentName;
use slotdb_format::store::InboxName;
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::stored::clock_log::InvalidTimes;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_log::{EpochTag, ReaderTag};

pub(crate) enum Operation {
    ReadLog(ReaderTag),
    WriteInbox(InboxTag),
    WriteSegment(SegmentTag),
    ReadAbortList(AbortListTag),
    Resolve(ResolverTag),
    Retire(ResolverTag),
    WriteReserved { request_number: u64 },
    LoadForIngress(IntentId),
    LoadWriterRecords,
    TimeLags(TimeLagsTag),
    CheckLease,
    Lease(LeaseTag),
    ProbeAccess(ProbeReason, ProbeStep),
    Lead(LeaderTag),
    MirrorLease(LeaseTag),
}

pub(crate) enum TimeLagsTag {
    Read { sent_at: Instant },
    Write(InvalidTimes),
}

#[derive(Clone, Copy)]
pub(crate) enum LeaseTag {
    Read,
    Acquire,
}

/// The state of the lease for which a follower probes its access to the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ProbeReason {
    pub followerless_since: Instant,
    pub is_blocked: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProbeStep {
    ReadPath,
    ListInbox,
    ReadTable,
}

#[derive(Clone, Copy)]
pub(crate) enum LeaderTag {
    Epoch(EpochTag),
    Fold(FoldTag),
    RecordResumeSlot(SlotNumber),
    RenewLease,
}

#[derive(Clone, Copy)]
pub(crate) enum FoldTag {
    Search(SearchTag),
    List {
        started_at: Instant,
        log_time: Timestamp,
    },
    /// A read of `direct-path` beside a `List`.
    PeekPath {
        started_at: Instant,
        log_time: Timestamp,
    },
    PathRecord {
        request_number: u64,
    },
    Delete(InboxDelete),
}

#[derive(Clone, Copy)]
pub(crate) struct InboxDelete {
    pub name: InboxName,
    pub is_deferred: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct InboxTag {
    /// The same for every attempt at one object.
    pub object_number: u64,
    pub name: InboxName,
}

#[derive(Clone, Copy)]
pub(crate) struct SegmentTag {
    /// The same for every attempt at one segment.
    pub group_number: u64,
    /// Includes this attempt.
    pub attempt_count: u32,
    pub name: SegmentName,
    /// `None` for the PUT to the primary's own bucket.
    pub mirror_id: Option<slotdb_format::ids::DatabaseId>,
    pub sent_at: Instant,
}

#[derive(Clone, Copy)]
pub(crate) struct SearchTag {
    pub search_number: u64,
    /// `None` for the listing.
    pub name: Option<InboxName>,
}

/// Numbers the requests to read the list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ListCheck(pub u64);

#[derive(Clone, Copy)]
pub(crate) struct AbortListTag {
    pub number: u64,
    /// The latest check that was requested before the GET started.
    pub check: ListCheck,
}

pub(crate) enum ResolverTag {
    WriteList(ListWrite),
    Search(SearchTag),
}

pub(crate) struct ListWrite {
    pub number: u64,
    pub list: AbortList,
}
