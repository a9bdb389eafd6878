//! The rules of a region mirror hold on two real logs within the bounds, and removing any rule breaks them.

use slotdb_sim::model_check::mirror::Action::*;
use slotdb_sim::model_check::mirror::Event::*;
use slotdb_sim::model_check::mirror::Log::{Other, Own};
use slotdb_sim::model_check::mirror::MirrorBug::*;
use slotdb_sim::model_check::mirror::{
    Action, Event, MirrorBounds, MirrorBug, MirrorReport, Mode, NodeBounds, check_mirror_model, sample_mirror_model,
};
use slotdb_sim::model_check::{Assumption, Counterexample};
use slotdb_sim::oracle::Property::{self, Durability, Freshness, Linearizability, LogOrder};

const DETACH: Action = ChangeMode(Mode::Async);
const RETURN: Action = ChangeMode(Mode::Sync);
const SWITCH_OVER: Action = ChangeMode(Mode::Copy);
const SEAL: Action = ChangeMode(Mode::Sealed);
const PROMOTE_ASYNC: Action = Promote(Mode::Async);
const PROMOTE_SYNC: Action = Promote(Mode::Sync);

/// The first of `primary_nodes` leads.
fn create_bounds(primary_nodes: &[&[Action]], mirror_nodes: &[&[Action]]) -> MirrorBounds {
    let create_node = |region, actions: &[Action]| NodeBounds { region, actions: actions.to_vec() };
    let primary_nodes = primary_nodes.iter().map(|actions| create_node(0, actions));
    let nodes = primary_nodes.chain(mirror_nodes.iter().map(|actions| create_node(1, actions))).collect();
    let assumptions = vec![Assumption::NoLaterSlot, Assumption::None, Assumption::LeaderAlive];
    MirrorBounds { nodes, assumptions, window: 2, slot_count: 12, has_third_bucket: true, ..MirrorBounds::default() }
}

fn create_async_bounds(primary_nodes: &[&[Action]], mirror_nodes: &[&[Action]]) -> MirrorBounds {
    MirrorBounds { initial_mode: Mode::Async, ..create_bounds(primary_nodes, mirror_nodes) }
}

/// Each node sends its claim beside its fences if it may.
fn send_claims_early(bounds: MirrorBounds) -> MirrorBounds {
    MirrorBounds { assumptions: vec![Assumption::NoLaterSlot], ..bounds }
}

fn assert_reached(result: Result<MirrorReport, Counterexample>, expected_executions: &[&[Event]]) {
    let report = result.unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{} states", report.state_count);
    for events in expected_executions {
        assert!(report.has_reached(events), "the bounds exclude {events:?}");
    }
}

fn assert_safe(bounds: &MirrorBounds, expected_executions: &[&[Event]]) {
    assert_reached(check_mirror_model(bounds), expected_executions);
}

fn assert_found(bounds: &MirrorBounds, bug: MirrorBug, expected: Property) {
    let Err(counterexample) = check_mirror_model(&MirrorBounds { bug: Some(bug), ..bounds.clone() }) else {
        panic!("the search misses {bug:?}");
    };
    println!("{bug:?}: {}", counterexample.violation);
    assert_eq!(counterexample.violation.property, expected, "{bug:?}: {counterexample}");
}

#[test]
fn promotion_keeps_every_released_batch() {
    let bounds = create_bounds(&[&[Write, Write]], &[&[RecordPromoted, Follow(Own), PROMOTE_ASYNC, Write]]);
    assert_found(&bounds, CopyUncommittedBatch, LogOrder);
    assert_found(&bounds, ReleaseBeforeCopy, Durability);
    assert_safe(
        &bounds,
        &[
            &[DiscardedBatch { region: 1 }, Promotion { view: 1, fork_count: 0 }, Reveal { view: 1, position: 1 }],
            &[InheritedBatch { region: 1 }, Promotion { view: 1, fork_count: 2 }],
            &[VoidClaim { region: 1 }, Promotion { view: 1, fork_count: 2 }, Reveal { view: 1, position: 3 }],
        ],
    );
}

#[test]
fn successor_continues_the_copy() {
    let bounds = create_bounds(&[&[Write], &[Follow(Own), TakeOver, Write, StartCopy]], &[]);
    assert_found(&bounds, SuccessorReleasesEarlierBatches, Durability);
    let execution = [InheritedBatch { region: 0 }, VoidClaim { region: 1 }, Reveal { view: 0, position: 2 }];
    assert_safe(&send_claims_early(bounds), &[&execution]);
    let execution = [DiscardedBatch { region: 1 }, Succession(Mode::Copy), Reveal { view: 0, position: 2 }];
    assert_safe(&create_bounds(&[&[Write, Write, StartCopy]], &[]), &[&execution]);
}

#[test]
fn old_leader_cannot_take_the_promoted_log_back() {
    let bounds = create_bounds(&[&[Write, StartCopy]], &[&[RecordPromoted, PROMOTE_ASYNC, Write]]);
    assert_found(&bounds, CopyChecksFirstPredecessor, Durability);
    assert_safe(
        &bounds,
        &[
            &[Reveal { view: 1, position: 1 }, WithdrawnClaim],
            &[Succession(Mode::Copy), Promotion { view: 1, fork_count: 1 }],
        ],
    );
}

#[test]
fn failed_primary_is_sealed_and_does_not_become_the_mirror() {
    let bounds = create_bounds(&[&[Write, SEAL]], &[&[RecordPromoted, PROMOTE_SYNC, StartCopy]]);
    assert_found(&bounds, CopyEndsOldPrimary, LogOrder);
    assert_found(&bounds, SealReleasesBatches, Durability);
    assert_safe(&bounds, &[&[ModeChange(Mode::Sealed), Promotion { view: 1, fork_count: 0 }, WithdrawnClaim]]);
}

#[test]
fn leader_needs_a_proof_from_the_mirror() {
    let bounds = create_bounds(&[&[Write, Read]], &[&[RecordPromoted, PROMOTE_ASYNC, Write, Write]]);
    assert_found(&bounds, ProofFromPrimaryOnly, Linearizability);
    assert_safe(&bounds, &[&[StrongRead { view: 0 }, Reveal { view: 1, position: 2 }]]);
}

#[test]
fn leader_needs_a_proof_from_the_primary() {
    let bounds = create_bounds(&[&[Read], &[TakeOver, RecordDetached, DETACH, Write]], &[]);
    assert_found(&bounds, ProofFromMirrorOnly, Linearizability);
    assert_safe(&bounds, &[&[StrongRead { view: 0 }, ModeChange(Mode::Async), Reveal { view: 0, position: 1 }]]);
}

#[test]
fn node_without_a_leader_reads_across_a_promotion() {
    let bounds = send_claims_early(create_bounds(&[&[Write], &[Read]], &[&[RecordPromoted, PROMOTE_ASYNC, Write]]));
    assert_found(&bounds, ReadIgnoresPromotion, Linearizability);
    assert_found(&bounds, BatchTakesModeFromCursor, Durability);
    assert_safe(&bounds, &[&[StrongRead { view: 0 }], &[BatchBeforeClaim { region: 1 }]]);
}

#[test]
fn node_without_a_leader_reads_across_a_return() {
    let bounds = create_async_bounds(&[&[RETURN, RecordSynchronized, Write], &[Read]], &[]);
    assert_found(&bounds, BatchTakesModeFromCursor, Durability);
    assert_safe(&bounds, &[&[StrongRead { view: 0 }, BatchBeforeClaim { region: 0 }]]);
}

#[test]
fn node_without_a_leader_reads_across_an_async_epoch_without_batches() {
    let bounds = MirrorBounds { window: 1, ..create_bounds(&[&[Write, RecordDetached, DETACH, RETURN], &[Read]], &[]) };
    assert_found(&bounds, ReadMissesAsyncClaim, Linearizability);
    assert_safe(
        &send_claims_early(bounds),
        &[&[StrongRead { view: 0 }, ModeChange(Mode::Async), ModeChange(Mode::Sync)]],
    );
}

#[test]
fn detach_and_promotion_exclude_each_other() {
    let bounds = MirrorBounds {
        lookahead_count: 1,
        ..create_bounds(&[&[Write, RecordDetached, DETACH]], &[&[RecordPromoted, PROMOTE_ASYNC]])
    };
    assert_found(&bounds, DetachWithoutWitness, Durability);
    assert_found(&bounds, PromoteWithoutWitness, Durability);
    assert_safe(
        &bounds,
        &[&[ModeChange(Mode::Async), InheritedBatch { region: 0 }], &[Promotion { view: 1, fork_count: 1 }]],
    );
}

#[test]
fn late_record_does_not_replace_that_of_a_successor() {
    let bounds = create_async_bounds(
        &[&[RETURN, RecordSynchronized], &[Follow(Own), TakeOver, RecordDetached, DETACH, Write]],
        &[],
    );
    assert_found(&bounds, WitnessRecordDecreases, Durability);
    assert_safe(&bounds, &[&[ModeChange(Mode::Sync), ModeChange(Mode::Async), Reveal { view: 0, position: 1 }]]);
}

#[test]
fn detach_is_bound_to_its_epoch() {
    let bounds = create_bounds(&[&[RecordDetached, DETACH, Write], &[TakeOver, RecordSynchronized]], &[]);
    assert_found(&bounds, ModeChangeAfterAnyPredecessor, Durability);
    assert_safe(
        &bounds,
        &[&[Succession(Mode::Sync), WithdrawnClaim], &[ModeChange(Mode::Async), Succession(Mode::Async)]],
    );
}

#[test]
fn successor_keeps_the_mode_of_the_epoch_that_it_ends() {
    let bounds = create_async_bounds(&[&[RETURN, RecordSynchronized], &[TakeOver, Write]], &[]);
    assert_found(&bounds, SuccessorKeepsModeOfFirstPredecessor, Durability);
    assert_safe(&bounds, &[&[ModeChange(Mode::Sync), Succession(Mode::Sync)]]);
}

#[test]
fn void_claim_does_not_change_the_witness() {
    let bounds = create_async_bounds(&[&[RETURN, RecordSynchronized], &[TakeOver, Write]], &[]);
    assert_found(&bounds, RecordBeforeClaimIsValid, Durability);
    assert_found(
        &create_async_bounds(&[&[], &[TakeOver, RecordSynchronized, Write]], &[]),
        SynchronizedInAsyncEpoch,
        Durability,
    );
    assert_safe(&bounds, &[&[Succession(Mode::Async), Reveal { view: 0, position: 1 }], &[ModeChange(Mode::Sync)]]);
}

#[test]
fn return_waits_for_the_batches_of_the_async_epoch() {
    let bounds = MirrorBounds {
        lookahead_count: 1,
        ..create_async_bounds(&[&[Write, RETURN, RecordSynchronized, DETACH]], &[&[RecordPromoted, PROMOTE_SYNC]])
    };
    for bug in [SynchronizedBeforeCatchUp, ReturnIgnoresBatchesInFlight, DetachOnEarlierRecord] {
        assert_found(&bounds, bug, Durability);
    }
    assert_safe(
        &bounds,
        &[&[InheritedBatch { region: 0 }, ModeChange(Mode::Sync), Promotion { view: 1, fork_count: 1 }]],
    );
}

#[test]
fn promotion_keeps_stored_inserts_and_segments() {
    let leader = [Write, AcknowledgeInsert, FoldInsert, RETURN, RecordSynchronized];
    let bounds =
        MirrorBounds { has_segments: true, ..create_async_bounds(&[&leader], &[&[RecordPromoted, PROMOTE_SYNC]]) };
    assert_found(&MirrorBounds { lookahead_count: 1, ..bounds.clone() }, ReturnBeforeFold, Durability);
    assert_found(&bounds, CopyBeforeSegment, Durability);
    assert_safe(&bounds, &[&[FoldedInsert, Promotion { view: 1, fork_count: 2 }]]);
}

#[test]
fn lossy_promotion_loses_only_the_batches_after_the_fork() {
    let bounds = MirrorBounds {
        has_third_bucket: false,
        allows_loss: true,
        lookahead_count: 1,
        ..create_async_bounds(&[&[Write, Write]], &[&[RecordPromoted, PROMOTE_ASYNC, Write]])
    };
    assert_found(&bounds, LossyPromotionSkipsWitness, Freshness);
    assert_safe(&bounds, &[&[Loss, Promotion { view: 1, fork_count: 1 }, Reveal { view: 1, position: 2 }]]);
}

#[test]
fn switch_over_waits_for_the_batches_in_flight() {
    let bounds = create_bounds(&[&[Write, Write, SWITCH_OVER]], &[]);
    assert_found(&bounds, SwitchOverIgnoresBatchesInFlight, LogOrder);
    assert_safe(&bounds, &[&[ModeChange(Mode::Copy), Reveal { view: 0, position: 2 }], &[WithdrawnClaim]]);
}

const OLD_PRIMARY: &[Action] = &[Write, SWITCH_OVER, Follow(Own), RecordPromoted, PROMOTE_SYNC, StartCopy, Write];
const NEW_PRIMARY: &[Action] = &[RecordPromoted, PROMOTE_SYNC, StartCopy, RecordSynchronized, SWITCH_OVER];
const SWITCH_BACK: &[Event] = &[Promotion { view: 2, fork_count: 1 }, Reveal { view: 2, position: 2 }];

#[test]
fn switch_back_loses_nothing() {
    let bounds =
        MirrorBounds { has_third_bucket: false, slot_count: 16, ..create_bounds(&[OLD_PRIMARY], &[NEW_PRIMARY]) };
    assert_safe(&bounds, &[SWITCH_BACK]);
}

#[test]
fn paused_promoter_does_not_promote_a_later_view() {
    let old_primary = [SWITCH_OVER, Follow(Own), RecordPromoted, PROMOTE_ASYNC];
    let new_primary = [&[WaitUntil(ModeChange(Mode::Copy))], NEW_PRIMARY].concat();
    let bounds = MirrorBounds { window: 1, ..create_bounds(&[&old_primary], &[&new_primary, &[PROMOTE_ASYNC]]) };
    let bounds =
        MirrorBounds { assumptions: vec![Assumption::None, Assumption::LeaderAlive], slot_count: 10, ..bounds };
    assert_found(&bounds, PromoterClaimsLaterView, Freshness);
    assert_safe(&bounds, &[&[Promotion { view: 2, fork_count: 0 }, WithdrawnClaim]]);
}

/// Four nodes, each of which takes any of the actions of its role, nearly in order or in any order.
fn walk_randomly(walk_count: u64) {
    let leader = [
        Write,
        Write,
        RecordDetached,
        DETACH,
        AcknowledgeInsert,
        FoldInsert,
        RETURN,
        RecordSynchronized,
        Read,
        StartCopy,
        SWITCH_OVER,
        SEAL,
    ];
    let successor = [
        Read,
        Follow(Own),
        Follow(Other),
        TakeOver,
        Write,
        StartCopy,
        RecordSynchronized,
        Read,
        RecordDetached,
        DETACH,
        Write,
        SWITCH_OVER,
    ];
    let promoter = [
        Follow(Own),
        RecordPromoted,
        PROMOTE_ASYNC,
        Write,
        Read,
        ReadLog(Other),
        StartCopy,
        RETURN,
        RecordSynchronized,
        SWITCH_OVER,
    ];
    let rival = [Read, PROMOTE_SYNC, Write, Follow(Own), TakeOver, StartCopy, Read, RecordDetached, DETACH, Write];
    let failover = create_bounds(&[&leader, &successor], &[&promoter, &rival]);
    let new_primary = [&[WaitUntil(ModeChange(Mode::Copy))], NEW_PRIMARY].concat();
    let [first_reader, second_reader] = [1, 2].map(|view| [Read, WaitUntil(Promotion { view, fork_count: 1 }), Read]);
    let switch_back = create_bounds(&[OLD_PRIMARY, &second_reader], &[&new_primary, &first_reader]);
    let promotion = [Promotion { view: 1, fork_count: 1 }, Reveal { view: 1, position: 2 }];
    let detach = [ModeChange(Mode::Async), Succession(Mode::Copy)];
    let scenarios: [(MirrorBounds, &[&[Event]]); 4] = [
        (MirrorBounds { lookahead_count: 3, ..failover.clone() }, &[&promotion, &detach]),
        (
            MirrorBounds {
                lookahead_count: 12,
                window: 3,
                repeats_batches: true,
                has_segments: true,
                ..failover.clone()
            },
            &[&detach],
        ),
        (
            MirrorBounds {
                lookahead_count: 3,
                has_third_bucket: false,
                allows_loss: true,
                initial_mode: Mode::Async,
                ..failover
            },
            &[&[Loss], &promotion],
        ),
        (switch_back, &[&[Promotion { view: 2, fork_count: 1 }]]),
    ];
    for (bounds, expected_executions) in scenarios {
        let bounds = MirrorBounds {
            delays_responses: true,
            slot_count: 40,
            lost_response_count: 2,
            floor_raise_count: 1,
            ..bounds
        };
        assert_reached(sample_mirror_model(&bounds, 0..walk_count), expected_executions);
    }
}

#[test]
fn four_nodes_are_safe_in_random_walks() {
    walk_randomly(1_000);
}

#[test]
#[ignore = "part of the long mode"]
fn four_nodes_are_safe_in_many_random_walks() {
    walk_randomly(100_000);
}

#[test]
#[ignore = "part of the long mode"]
fn successor_continues_the_copy_after_a_gap_in_either_log() {
    let bounds = send_claims_early(create_bounds(&[&[Write, Write], &[Follow(Own), TakeOver, Write, StartCopy]], &[]));
    let [primary_gap, mirror_gap] = [0, 1].map(|region| [DiscardedBatch { region }, Succession(Mode::Copy)]);
    assert_safe(&bounds, &[&primary_gap, &mirror_gap, &[Reveal { view: 0, position: 3 }]]);
}

#[test]
#[ignore = "part of the long mode"]
fn successor_races_with_a_promoter() {
    let successor = [TakeOver, StartCopy, RecordSynchronized, RecordDetached, DETACH];
    let bounds = create_bounds(&[&[Write], &successor], &[&[RecordPromoted, PROMOTE_ASYNC, Write]]);
    let promotion = [Succession(Mode::Copy), Promotion { view: 1, fork_count: 1 }, Reveal { view: 1, position: 2 }];
    assert_safe(&bounds, &[&promotion, &[ModeChange(Mode::Async)]]);
}

#[test]
#[ignore = "part of the long mode"]
fn two_promoters_race_with_the_copy() {
    let promoters: [&[Action]; 2] = [&[RecordPromoted, Follow(Own), PROMOTE_ASYNC, Write], &[PROMOTE_ASYNC, Write]];
    let execution = [VoidClaim { region: 1 }, Promotion { view: 1, fork_count: 1 }, Reveal { view: 1, position: 2 }];
    assert_safe(&create_bounds(&[&[Write]], &promoters), &[&execution]);
}

#[test]
#[ignore = "part of the long mode"]
fn promotion_is_safe_with_lost_responses() {
    let bounds = create_bounds(&[&[Write, Write]], &[&[RecordPromoted, Follow(Own), PROMOTE_ASYNC, Write]]);
    let execution = [DiscardedBatch { region: 1 }, Promotion { view: 1, fork_count: 0 }];
    assert_safe(&MirrorBounds { lost_response_count: 1, ..bounds }, &[&execution]);
}

#[test]
#[ignore = "part of the long mode"]
fn promotion_is_safe_with_window_3() {
    let bounds = create_bounds(&[&[Write, Write, Write]], &[&[RecordPromoted, Follow(Own), PROMOTE_ASYNC, Write]]);
    let execution = [DiscardedBatch { region: 1 }, Promotion { view: 1, fork_count: 1 }];
    assert_safe(&send_claims_early(MirrorBounds { window: 3, ..bounds }), &[&execution]);
}

#[test]
#[ignore = "part of the long mode"]
fn promotion_is_safe_with_delayed_responses_and_collection() {
    let bounds =
        create_bounds(&[&[Write, RecordDetached, DETACH]], &[&[RecordPromoted, Follow(Own), PROMOTE_ASYNC, Write]]);
    let bounds = MirrorBounds { delays_responses: true, floor_raise_count: 1, ..bounds };
    assert_safe(
        &bounds,
        &[&[Promotion { view: 1, fork_count: 1 }, Reveal { view: 1, position: 2 }], &[ModeChange(Mode::Async)]],
    );
}

#[test]
#[ignore = "part of the long mode"]
fn switch_back_is_safe_with_actions_out_of_order() {
    let bounds = MirrorBounds { slot_count: 14, lookahead_count: 1, ..create_bounds(&[OLD_PRIMARY], &[NEW_PRIMARY]) };
    assert_safe(&MirrorBounds { allows_loss: true, has_third_bucket: false, ..bounds }, &[SWITCH_BACK]);
}
