//! Deliberate protocol defects that prove that the checkers can fail.
//!
//! Without the `planted-bugs` feature, or without debug assertions, [`is_planted`] is the constant
//! `false` and the defects are compiled out.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    AcknowledgeBeforePut,
    OneFenceTooFew,
    UnfilledHole,
    DeduplicateByWatermark,
    ForgetRejection,
    DeleteInboxBeforeCommit,
    StrongReadTrustsLease,
    /// A `StrongPage` scan does not wait for uncommitted writes of its own keys.
    StrongPageIgnoresWrites,
    /// A strong scan waits for uncommitted batches only if they expire a row of its first page.
    StrongScanIgnoresLaterExpiries,
    DeleteFences,
    /// Slots keep their envelope version after a raise of the cluster version.
    KeepEnvelopeVersion,
    /// A node of an earlier release is still sent batches after a raise.
    StreamToOutdatedNode,
    /// A compaction omits removals although an older run may have their keys.
    DropRemovalAboveOlderRun,
    /// A checkpoint declares the generation of a running compaction settled.
    CollectCompactionOutput,
    /// A compaction of a key span forgets the entries that its newer tables have outside the span.
    DropEntriesOutsideSpan,
    SkipFloorCheckOnClaimRead,
    SkipFloorCheckAfterFencing,
    SkipFloorCheckAfterClaim,
    /// A claim is valid although its `start` is not its predecessor's final head.
    NoHeadCheck,
    NoPredecessorCheck,
    /// A candidate leads although its claim is void.
    AcknowledgeWhenClaimLands,
    /// A candidate takes a slot that refused its fence for a fence.
    FailedFenceNotRead,
    /// A reader applies a data slot without knowing that its epoch's claim is valid.
    ReaderAppliesUndecidedEpoch,
    ResumeSlotPassesFences,
    DeleteVoidSlots,
    /// A node that takes over again may claim the slot of its earlier claim.
    ReuseEpochId,
    /// A claim without a predecessor needs a window of foreign slots after the reader's cursor.
    CountFencesAfterOldCursor,
    /// The first claim after an epoch of format 1 or 2 is sent beside its fences.
    EarlyClaimAfterOldEpoch,
    ForwardBeforeSegmentPut,
    /// A segment is deleted once the floor has passed the time in its name.
    CollectUnexpiredSegments,
    /// A segment is deleted once the newest checkpoint has passed its expiry.
    CollectSegmentsAboveFloor,
    FinishPurgeBeforeSegments,
    AbortWithoutInboxSearch,
    /// A node acknowledges a direct insert although the abort list has its id.
    AcknowledgeListedId,
    /// A node acknowledges a direct insert although the abort list retires its writer.
    AcknowledgeRetiredWriter,
    /// A node acknowledges a direct insert that the leader has not sequenced.
    AcknowledgeWithoutConfirmation,
    ReserveKeyTwice,
    DecideBeforeInboxSearch,
    /// The sequencer trusts a probe although its overlay has released later writes.
    TrustStaleProbe,
    /// The sequencer appends a worker's entry although a key that it read after its first has been written since.
    ValidateFirstReadOnly,
    /// The sequencer appends a worker's entry to a batch with another log time than the worker assumed.
    IgnorePreparedTime,
    /// A stored direct insert enters whichever table has its name.
    IgnoreTableId,
    /// The sequencer appends an entry whose segment has expired.
    IgnoreSegmentExpiry,
    /// A change of a row's expiry logs the reference of the earlier entry again.
    CopyReference,
    /// A stored conflict lacks the value that its insert has in a segment.
    ReferenceInConflict,
    /// An insert whose value is in a segment differs from every row.
    CompareReferences,
    /// A row whose value is in a segment has no entry in an index that its node did not know.
    TrustStaleIndexKeys,
    /// A value that the snapshot's checkpoint has is read from its segment.
    IgnoreOwnCheckpoint,
    /// A get returns no row if the segment of its value is missing.
    TreatMissAsAbsent,
    /// A background step appends what its job prepared, although the row has been written since.
    IgnoreLaterWrites,
    /// The index of a pool misses the uncommitted writes that precede its first scan.
    PoolSkipsEarlierWrites,
    ZonalAcknowledgeOnOne,
    /// With a write quorum of three.
    ZonalAcknowledgeOnTwo,
    ZonalAcknowledgeBeforeClaim,
    ZonalOneFenceTooFew,
    ZonalSkipHoles,
    ZonalEndAtFirstAbsentSlot,
    /// A candidate scans an epoch by the write quorum of its own setting.
    ZonalScanUsesOwnQuorum,
    ZonalAbsenceOverridesData,
    ZonalFenceOneBucket,
    /// A candidate fences one bucket and only reads the others.
    ZonalReadSecondBucket,
    ZonalCandidateOmitsScan,
    /// A claim starts at the applied head, although that is past the run of its scan.
    ZonalClaimPastRun,
    /// A leader that ends its own epoch carries only the committed batches.
    ZonalFallbackOmitsBatches,
    ZonalProbeOneBucket,
    ZonalProbeTwoBuckets,
    /// A landed slot proves that the leader was current at its last PUT.
    ZonalProofFromPutTime,
    ZonalReaderSkipsScan,
    ZonalReaderUsesOneBucket,
    ZonalReaderSkipsFloorCheck,
    ZonalDeleteBeforeRegionalCopy,
    ZonalDeleteFences,
    /// A command's scan stops at any slot above an absent one.
    GoalIgnoresCompleteBelow,
    GoalSkipsFloorCheck,
    /// A watch that reads the bucket takes a dropped table for one that does not exist yet.
    HistoryPassesDrop,
    /// An open watch continues although its node has skipped batches.
    PushSkipsGap,
    /// A cached page gets only the writes of the layers that began after its position.
    CachedPageSkipsSealedLayer,
    /// An open watch is given back to the node without telling its client.
    ProgressOvertakesPage,
    /// A client applies the progress messages of a new connection to the watches of the previous one.
    WatchSurvivesConnection,
    /// A view's lease starts when the response arrives.
    ViewLeaseStartsAtResponse,
    /// A view returns rows that are overdue for expiry.
    ViewIgnoresOverdueRows,
    /// A view is read at a position before the client's last one.
    ViewIgnoresLastPosition,
    /// A read at a position returns the state at the end of the replay that covers it.
    HistoryReadsEndOfReplay,
    /// A PUT of a table, a checkpoint or the floor that the store rejected counts as written.
    IgnoreRejectedTablePut,
    IgnoreRejectedCheckpointPut,
    IgnoreRejectedFloorPut,
    /// No checkpoint follows one that makes all known garbage collectable, although its collection may fail.
    StopCollectingWhenIdle,
    /// A checkpoint raises the floor although the PUT of its archive object has failed.
    CollectBeforeArchiving,
    /// A flush job omits the rows that a range deletion after its range covers.
    FlushJobUsesLaterTombstones,
    /// A flush job omits removals although its range may not start at the parent checkpoint.
    FlushJobDropsRemovals,
    /// The runs of one checkpoint lie below those of earlier positions.
    StackFlushedRunsInReverse,
    /// A read waits for the owner of its chunk without a hedge.
    WaitForSilentOwner,
    /// A checkpoint includes a finished flush job although an earlier one is still running.
    PublishAfterFlushGap,
    /// A checkpoint declares the generation of a flush job that it does not include settled.
    CollectFlushJobOutput,
    /// A job waits for its first node without a limit.
    NeverRepeatJob,
    /// The sequencer takes an intent of a writer whose record is deleted.
    AcceptRetiredWriter,
    RetireWithoutInboxSearch,
    /// A client sends a write under a new id although an earlier attempt may have been applied.
    ReissueAmbiguousWrite,
    /// A takeover checks the floor only when it knows every slot, so it holds its whole backlog.
    TakeoverInOnePass,
    /// A candidate outruns any leader that it finds at work.
    CandidateNeverYields,
    /// Every repeat of a store request takes the direct route.
    RepeatOnSameRoute,
    /// A node repeats its late and failed store requests without a budget.
    RepeatWithoutBudget,
    /// A node counts as degraded although its peer's requests fail as often as its own.
    DegradeWithoutComparison,
    /// A deposed leader replaces a successor that has no followers.
    DeposedLeaderReplacesSuccessor,
    /// A node without the store does not tell its clients to leave.
    KeepClientsWithoutStore,
    /// A follower without the store applies batches past its memory limit.
    ApplyPastMemoryLimit,
    /// A node reports an error for a write whose entry it may have skipped.
    ReportErrorAfterSkip,
    /// A range deletion lists its range again if the listing's snapshot has left memory.
    DiscardOldListing,
    /// A range deletion misses the writes of the layers that were released after its listing's snapshot.
    ListingIgnoresReleasedWrites,
    /// A scan evaluates a filter on an index entry that does not include its field.
    CoverEveryFilter,
    /// A row that predates its index gets the version of its entry.
    ReturnEntryVersion,
    /// A schema is ready without a check of the existing rows.
    SkipSchemaCheck,
    /// The leader logs a purge without a check of the subscriptions.
    PurgePassesSubscription,
    /// The store's HTTP client follows redirects.
    FollowRedirects,
    /// A copy publishes over whichever floor its destination has.
    PublishCopyOverAnyFloor,
    /// The monotonic clock of a simulated machine does not count a suspension.
    ClockStopsInSuspension,
    SequenceWithoutClockSample,
    /// A starting node assumes that both clocks equal log time.
    ResumeWithoutClockRecord,
    FollowWallClockStep,
    /// Log time follows a machine that is faster than the store.
    FollowFasterClock,
    /// A lag of any size closes in one step.
    StepToRealTime,
    /// The times of a lag become valid when it has closed.
    ForgetInvalidTimes,
    /// Only a log time that is behind real time makes a time invalid.
    AcceptTimeWhileAhead,
    /// A leader copies its batches to the mirror before they have committed.
    MirrorCopiesUncommitted,
    /// A node uses whatever bucket its own settings give for the mirror's URL.
    UseUnidentifiedMirror,
    /// `mirror add` continues with any attached witness of the same primary.
    AdoptWitnessOfRemovedMirror,
    /// The log of a new mirror starts at slot 0, as that of an earlier one in its prefix did.
    ReuseSlotNumbersOfPrefix,
    /// A batch is copied with its references to the segments of the primary.
    MirrorCopiesReferences,
    /// A node reports a segment as mirrored although its PUT to the mirror has failed.
    FailedSegmentPutCountsAsMirrored,
    /// A copier continues after a promotion, and its epoch follows one of a later view.
    MirrorCopyIgnoresView,
    /// The witness is replaced without its `If-Match`.
    WitnessOverwritten,
    PromoteWithoutWitness,
    /// A promoter raises only the witness in the mirror's prefix.
    PromoteWithoutThirdWitness,
    /// The retention and a purge give up history that the mirror lacks.
    HistoryExpiresBeforeMirror,
    /// A node of a synchronous primary answers without waiting for the mirror.
    AnswerBeforeMirror,
    /// Its view for `local` reads has entries that the mirror lacks.
    ViewAheadOfMirror,
    /// It takes a proof from its own log for one from both.
    ReadWithoutMirrorProof,
    /// Its leader confirms inserts on route `direct`.
    ConfirmInsertWithSynchronousMirror,
    /// A promotion counts as lossless in every mode.
    PromoteAsynchronousAsLossless,
    /// A leader stops waiting for a silent mirror before the witness has recorded that.
    LeaveSynchronousModeWithoutWitness,
    /// A promoter ignores that record.
    PromoteRevokedAsLossless,
    /// A node serves after its start or a pause without having read the witness.
    ServeBeforeWitnessRead,
    /// A batch counts as mirrored once its slot has started.
    MirroredBeforeCopyCommits,
}

#[cfg(all(feature = "planted-bugs", debug_assertions))]
thread_local! {
    static PLANTED_BUG: std::cell::Cell<Option<PlantedBug>> = const { std::cell::Cell::new(None) };
}

/// Selects the defect that is active on the calling thread.
#[cfg(all(feature = "planted-bugs", debug_assertions))]
pub fn set_planted_bug(bug: Option<PlantedBug>) {
    PLANTED_BUG.set(bug);
}

#[cfg(all(feature = "planted-bugs", debug_assertions))]
pub fn is_planted(bug: PlantedBug) -> bool {
    PLANTED_BUG.get() == Some(bug)
}

#[cfg(not(all(feature = "planted-bugs", debug_assertions)))]
pub const fn is_planted(_bug: PlantedBug) -> bool {
    false
}
