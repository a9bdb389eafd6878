//! The rules of segments hold in every interleaving within the bounds, and removing any rule breaks them.

use slotdb_sim::model_check::segments::Operation::*;
use slotdb_sim::model_check::segments::SegmentBug::*;
use slotdb_sim::model_check::segments::Situation::*;
use slotdb_sim::model_check::segments::{
    Insert, Operation, RepairBug, SegmentBounds, SegmentBug, Situation, check_repair_model, check_segment_model,
};
use slotdb_sim::oracle::Property::{
    self, DirectInsertRace, Durability, Erasure, LogOrder, LosslessPromotion, SnapshotRead, VerdictAgreement,
};

const FIRST: Insert = Insert { intent_id: 0, key: 0, value: 10, is_direct: false };
const EQUAL: Insert = Insert { intent_id: 1, ..FIRST };
const CONFLICTING: Insert = Insert { value: 20, ..EQUAL };
const DIRECT: Insert = Insert { is_direct: true, ..FIRST };
const OTHER_DIRECT: Insert = Insert { key: 1, is_direct: true, ..CONFLICTING };
const CLOSE: Operation = SetUnfoldedFrom(None);
const OPEN: Operation = SetUnfoldedFrom(Some(0));
const RAISE: Operation = SetUnfoldedFrom(Some(1));

fn create_bounds(inserts: &[Insert], operations: &[Operation], entry_count: usize) -> SegmentBounds {
    let (inserts, operations) = (inserts.to_vec(), operations.to_vec());
    SegmentBounds { inserts, operations, entry_count, put_count: 1, ..SegmentBounds::default() }
}

fn assert_safe(bounds: &SegmentBounds, expected: Situation) {
    let report = check_segment_model(bounds).unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{report:?}");
    assert!(report.situations.contains(&expected), "the bounds exclude {expected:?}");
}

fn assert_found(bounds: &SegmentBounds, bugs: &[SegmentBug], expected: Property) {
    for &bug in bugs {
        let Err(counterexample) = check_segment_model(&SegmentBounds { bug: Some(bug), ..bounds.clone() }) else {
            panic!("the search misses {bug:?}");
        };
        assert_eq!(counterexample.violation.property, expected, "{bug:?}: {counterexample}");
    }
}

#[test]
fn segment_exists_until_its_references_are_flushed() {
    let bounds = create_bounds(&[FIRST, FIRST], &[Other, SetExpiry], 3);
    assert_safe(&bounds, CollectedReference);
    let collection_bugs = [CollectByLogHead, CollectAtEqualTime, CollectUnreferenced];
    assert_found(&bounds, &[ForwardBeforePut, CheckExpiryOnArrival, CopyReference], Durability);
    assert_found(&bounds, &collection_bugs, Durability);
}

#[test]
fn snapshots_and_verdicts_outlive_segments() {
    let bounds = create_bounds(&[FIRST, CONFLICTING], &[Other, Delete], 3);
    assert_safe(&bounds, CollectedReference);
    assert_found(&bounds, &[IgnoreOwnCheckpoint, ReadNewerCheckpoint, TreatMissAsAbsent], SnapshotRead);
    assert_found(&bounds, &[ReferenceInConflict], LogOrder);
}

#[test]
fn references_give_the_verdicts_of_inline_values() {
    let bounds = SegmentBounds { put_count: 2, ..create_bounds(&[FIRST, EQUAL], &[CreateIndex], 2) };
    assert_safe(&bounds, LoadedIndexKeys);
    assert_found(&bounds, &[CompareReferences, TrustStaleIndexKeys], VerdictAgreement);
}

#[test]
fn parallel_jobs_give_the_checkpoint_of_the_log() {
    let bounds = SegmentBounds { pending_job_count: 2, ..create_bounds(&[FIRST], &[SetExpiry, Delete], 3) };
    assert_safe(&bounds, JobAfterGap);
    assert_found(
        &bounds,
        &[FlushUncommitted, FlushSharedLayer, DropRemovalByParent, MergeWritersInJob, PublishAfterGap],
        LogOrder,
    );
}

#[test]
fn successor_folds_an_acknowledged_insert() {
    let bounds = create_bounds(&[DIRECT], &[CLOSE, OPEN, RAISE], 3);
    assert_safe(&bounds, UnfoldedInsert);
    assert_found(&bounds, &[ConfirmByUncommittedRecord, RaiseRecordBeforeSearch], DirectInsertRace);
    assert_found(&SegmentBounds { entry_count: 4, ..bounds }, &[ConfirmByCommittedRecord], DirectInsertRace);
    let bounds = create_bounds(&[DIRECT, OTHER_DIRECT], &[OPEN], 3);
    assert_safe(&bounds, UnfoldedInsert);
    assert_found(&bounds, &[CollectUnfolded], DirectInsertRace);
}

#[test]
fn resend_and_abort_follow_an_acknowledged_insert() {
    let bounds = create_bounds(&[DIRECT, FIRST], &[CLOSE, OPEN, Abort], 3);
    assert_safe(&bounds, UnfoldedInsert);
    assert_found(&bounds, &[ConfirmResentInsert, AppendBeforeSearch], DirectInsertRace);
}

#[test]
fn purge_deletes_segments_whose_names_are_ahead_of_log_time() {
    let bounds = SegmentBounds { max_name_time: 1, put_count: 2, ..create_bounds(&[FIRST], &[Other, Purge], 3) };
    assert_safe(&bounds, FinishedPurge);
    assert_found(&bounds, &[FinishPurgeByTime], Erasure);
}

#[test]
fn only_a_value_without_any_copy_is_lost_and_its_row_stays() {
    let bounds =
        SegmentBounds { has_losses: true, pending_job_count: 1, ..create_bounds(&[FIRST], &[Other, Delete], 3) };
    assert_safe(&bounds, LostValue);
    assert_found(&bounds, &[IgnoreWriterCopy, MarkUnavailableSegment], Durability);
    assert_found(&bounds, &[DropLostRow], LogOrder);
    assert_found(&bounds, &[TreatMissAsAbsent], SnapshotRead);
}

#[test]
fn silent_writer_recovers_a_marked_row_unless_that_has_changed() {
    let bounds =
        SegmentBounds { has_losses: true, has_silent_writer: true, ..create_bounds(&[FIRST], &[Other, Delete], 3) };
    assert_safe(&SegmentBounds { pending_job_count: 1, ..bounds.clone() }, RecoveredValue);
    assert_found(&bounds, &[EvictLateCopy, IgnoreWriterCopy], Durability);
    assert_found(&bounds, &[RecoverWithoutVersion], VerdictAgreement);
}

#[test]
fn primary_repairs_its_mirror_and_no_repair_outlives_a_purge() {
    let report = check_repair_model(None).unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{report:?}");
    assert!(
        report.has_repair_after_purge && report.has_promotion_with_repair && report.has_promotion_with_loss,
        "{report:?}"
    );
    // The loss of a promoted mirror is wrong only once the promotion has denied it.
    let losses = [Durability, LosslessPromotion];
    let cases = [
        (RepairBug::CountMissBeforeAnswer, &losses[..]),
        (RepairBug::AnswerBeforeRepair, &[Durability]),
        (RepairBug::IgnoreOldestCheckpoint, &losses),
        (RepairBug::MarkCurrentRow, &losses),
        (RepairBug::ReplaceUnconditionally, &[Erasure]),
        (RepairBug::SkipCheckAfterPlaceholder, &[Erasure]),
        (RepairBug::SharePlaceholder, &[Erasure]),
        (RepairBug::PromoteWithoutReadingValues, &[LosslessPromotion]),
        (RepairBug::PromoteWithoutReadingCheckpoint, &[LosslessPromotion]),
        (RepairBug::PromoteWithoutReadingNotice, &[LosslessPromotion]),
        (RepairBug::MarkBeforeNotice, &[LosslessPromotion]),
    ];
    for (bug, expected) in cases {
        let Err(counterexample) = check_repair_model(Some(bug)) else { panic!("the search misses {bug:?}") };
        assert!(expected.contains(&counterexample.violation.property), "{bug:?}: {counterexample}");
    }
}

fn create_long_bounds(inserts: &[Insert], operations: &[Operation], entry_count: usize) -> SegmentBounds {
    SegmentBounds { max_name_time: 1, ..create_bounds(inserts, operations, entry_count) }
}

#[test]
#[ignore = "part of the long mode"]
fn logged_inserts_are_safe_with_four_entries() {
    assert_safe(&create_long_bounds(&[FIRST, FIRST], &[Other, SetExpiry], 4), CollectedReference);
    assert_safe(&create_long_bounds(&[FIRST, CONFLICTING], &[Other, Delete], 4), CollectedReference);
}

#[test]
#[ignore = "part of the long mode"]
fn two_inserts_are_safe_with_late_puts() {
    for (operation, expected) in [(CreateIndex, LoadedIndexKeys), (Purge, FinishedPurge)] {
        assert_safe(
            &SegmentBounds { put_count: 2, ..create_long_bounds(&[FIRST, EQUAL], &[Other, operation], 3) },
            expected,
        );
    }
}

#[test]
#[ignore = "part of the long mode"]
fn two_inserts_are_safe_with_parallel_jobs() {
    let bounds = create_long_bounds(&[FIRST, CONFLICTING], &[SetExpiry, Delete], 3);
    assert_safe(&SegmentBounds { pending_job_count: 2, ..bounds }, JobAfterGap);
}

#[test]
#[ignore = "part of the long mode"]
fn direct_inserts_are_safe_with_four_entries() {
    assert_safe(&create_long_bounds(&[DIRECT, CONFLICTING], &[CLOSE, OPEN, RAISE], 4), UnfoldedInsert);
    assert_safe(&create_long_bounds(&[DIRECT, OTHER_DIRECT], &[CLOSE, OPEN, RAISE], 4), UnfoldedInsert);
    assert_safe(&create_long_bounds(&[DIRECT, FIRST], &[CLOSE, OPEN, Abort], 4), UnfoldedInsert);
}
