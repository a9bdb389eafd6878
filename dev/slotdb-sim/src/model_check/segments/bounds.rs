//! The writes of the model of segments, and the defects that it can plant.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Insert {
    /// Two inserts with one id are an intent and its resend through another node.
    pub intent_id: u8,
    /// 0 or 1.
    pub key: usize,
    pub value: u8,
    pub is_direct: bool,
}

/// An entry that is not an insert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// Only advances the position and log time.
    Other,
    /// Of key 0. It writes the row again with its present value.
    SetExpiry,
    /// Of key 0.
    Delete,
    /// Of intent 0.
    Abort,
    CreateIndex,
    Purge,
    /// The name time from which a successor lists the direct segments. `None` closes the direct path.
    SetUnfoldedFrom(Option<u8>),
}

#[derive(Clone, Debug, Default, Hash)]
pub struct SegmentBounds {
    pub inserts: Vec<Insert>,
    pub operations: Vec<Operation>,
    pub entry_count: usize,
    /// A segment's name has any time up to this one, and expires one unit later.
    pub max_name_time: u8,
    /// How many PUTs of a segment may land. A later one creates it again after its deletion.
    pub put_count: u8,
    /// How many results of flush jobs may await their checkpoint. With 0, a job runs and is published in one step.
    pub pending_job_count: usize,
    /// The store may lose a segment, and then its writer the copy in its memory.
    pub has_losses: bool,
    /// A job may fail to reach the writer that has the copy, which later recovers the value.
    pub has_silent_writer: bool,
    pub bug: Option<SegmentBug>,
}

/// Each removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SegmentBug {
    ForwardBeforePut,
    CheckExpiryOnArrival,
    CopyReference,
    ReferenceInConflict,
    CompareReferences,
    TrustStaleIndexKeys,
    FlushUncommitted,
    FlushSharedLayer,
    DropRemovalByParent,
    MergeWritersInJob,
    PublishAfterGap,
    CollectByLogHead,
    CollectAtEqualTime,
    CollectUnreferenced,
    CollectUnfolded,
    IgnoreOwnCheckpoint,
    ReadNewerCheckpoint,
    TreatMissAsAbsent,
    ConfirmResentInsert,
    ConfirmByUncommittedRecord,
    ConfirmByCommittedRecord,
    RaiseRecordBeforeSearch,
    AppendBeforeSearch,
    FinishPurgeByTime,
    IgnoreWriterCopy,
    MarkUnavailableSegment,
    DropLostRow,
    EvictLateCopy,
    RecoverWithoutVersion,
}
