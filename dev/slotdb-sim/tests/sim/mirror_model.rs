//! The copy and the promotion of a mirror hold on two real logs within the bounds, and removing any rule breaks them.

use slotdb_sim::model_check::mirror::Action::*;
use slotdb_sim::model_check::mirror::Event::*;
use slotdb_sim::model_check::mirror::Log::{Other, Own};
use slotdb_sim::model_check::mirror::MirrorBug::*;
use slotdb_sim::model_check::mirror::{
    Action, Event, MirrorBounds, MirrorBug, MirrorReport, NodeBounds, check_mirror_model, sample_mirror_model,
};
use slotdb_sim::model_check::{Assumption, Counterexample};
use slotdb_sim::oracle::Property::{self, Durability, Linearizability, LogOrder};

mod commands;

/// The first of `primary_nodes` leads.
fn create_bounds(primary_nodes: &[&[Action]], mirror_nodes: &[&[Action]]) -> MirrorBounds {
    let create_node = |region, actions: &[Action]| NodeBounds { region, actions: actions.to_vec() };
    let primary_nodes = primary_nodes.iter().map(|actions| create_node(0, actions));
    let nodes = primary_nodes.chain(mirror_nodes.iter().map(|actions| create_node(1, actions))).collect();
    let assumptions = vec![Assumption::NoLaterSlot, Assumption::None, Assumption::LeaderAlive];
    MirrorBounds { nodes, assumptions, window: 2, slot_count: 12, ..MirrorBounds::default() }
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

const PROMOTER: &[Action] = &[Follow(Own), EndLog, ContinueLog, Write];

#[test]
fn promotion_keeps_every_released_batch() {
    let bounds = create_bounds(&[&[Write, Write]], &[PROMOTER]);
    assert_found(&bounds, CopyUncommittedBatch, LogOrder);
    assert_found(&bounds, ReleaseBeforeCopy, Durability);
    assert_safe(
        &bounds,
        &[
            &[DiscardedBatch { region: 1 }, Promotion { fork_count: 0 }, Reveal { view: 1, position: 1 }],
            &[InheritedBatch { region: 1 }, Promotion { fork_count: 2 }],
            &[VoidClaim { region: 1 }, Promotion { fork_count: 2 }, Reveal { view: 1, position: 3 }],
        ],
    );
}

#[test]
fn successor_continues_the_copy() {
    let bounds = create_bounds(&[&[Write], &[Follow(Own), TakeOver, Write, StartCopy]], &[]);
    let execution = [InheritedBatch { region: 0 }, VoidClaim { region: 1 }, Reveal { view: 0, position: 2 }];
    assert_safe(&send_claims_early(bounds), &[&execution]);
    let execution = [DiscardedBatch { region: 1 }, Succession { region: 1 }, Reveal { view: 0, position: 2 }];
    assert_safe(&create_bounds(&[&[Write, Write, StartCopy]], &[]), &[&execution]);
}

#[test]
fn successor_waits_for_the_copy_of_earlier_batches() {
    let bounds = create_bounds(&[&[Write], &[Follow(Own), TakeOver]], &[&[EndLog]]);
    assert_found(&bounds, SuccessorReleasesEarlierBatches, Durability);
    assert_safe(&bounds, &[&[Succession { region: 0 }, Promotion { fork_count: 0 }], &[Promotion { fork_count: 1 }]]);
}

#[test]
fn old_leader_cannot_take_the_promoted_log_back() {
    let bounds = create_bounds(&[&[Write, StartCopy]], &[&[EndLog, ContinueLog, Write]]);
    assert_found(&bounds, CheckFirstPredecessor, Property::Promotion);
    assert_safe(
        &bounds,
        &[&[Reveal { view: 1, position: 1 }, WithdrawnClaim], &[Succession { region: 1 }, Promotion { fork_count: 1 }]],
    );
}

#[test]
fn leader_needs_a_proof_from_the_mirror() {
    let bounds = create_bounds(&[&[Write, Read]], &[&[EndLog, ContinueLog, Write, Write]]);
    assert_found(&bounds, ProofFromPrimaryOnly, Linearizability);
    assert_safe(&bounds, &[&[StrongRead { view: 0 }, Reveal { view: 1, position: 2 }]]);
}

/// The setting that ends the wait for the mirror is an entry like any other, so a deposed leader must not miss one.
#[test]
fn leader_needs_a_proof_from_the_primary() {
    let bounds = MirrorBounds { is_asynchronous: true, ..create_bounds(&[&[Read], &[TakeOver, Write]], &[]) };
    assert_found(&bounds, ProofFromMirrorOnly, Linearizability);
    assert_safe(&bounds, &[&[StrongRead { view: 0 }, Reveal { view: 0, position: 1 }]]);
}

#[test]
fn promotion_keeps_the_segments() {
    let bounds = MirrorBounds { has_segments: true, ..create_bounds(&[&[Write, Write]], &[&[EndLog]]) };
    assert_found(&bounds, CopyBeforeSegment, Durability);
    assert_safe(&bounds, &[&[Promotion { fork_count: 2 }]]);
}

#[test]
fn lossy_promotion_loses_only_the_batches_after_the_fork() {
    let bounds =
        MirrorBounds { is_asynchronous: true, ..create_bounds(&[&[Write, Write]], &[&[EndLog, ContinueLog, Write]]) };
    assert_safe(&bounds, &[&[Loss, Promotion { fork_count: 1 }, Reveal { view: 1, position: 2 }]]);
}

/// Four nodes, each of which takes any of the actions of its role, nearly in order or in any order.
fn walk_randomly(walk_count: u64) {
    let leader = [Write, Write, Read, StartCopy, Write, Read];
    let successor = [Follow(Own), Follow(Other), TakeOver, Write, StartCopy, Read, ReadLog(Other), Write];
    let promoter = [Follow(Own), EndLog, ContinueLog, Write, Read, Write];
    let rival = [EndLog, ReadLog(Own), ContinueLog, Write, Follow(Own), TakeOver, Read, Write];
    let failover = create_bounds(&[&leader, &successor], &[&promoter, &rival]);
    let promotion = [Promotion { fork_count: 1 }, Reveal { view: 1, position: 2 }];
    let succession = [Succession { region: 0 }, Succession { region: 1 }];
    let scenarios: [(MirrorBounds, &[&[Event]]); 3] = [
        (MirrorBounds { lookahead_count: 3, ..failover.clone() }, &[&promotion, &succession]),
        (
            MirrorBounds {
                lookahead_count: 8,
                window: 3,
                repeats_batches: true,
                has_segments: true,
                ..failover.clone()
            },
            &[&succession],
        ),
        (MirrorBounds { lookahead_count: 3, is_asynchronous: true, ..failover }, &[&[Loss], &promotion]),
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
    let [primary_gap, mirror_gap] = [0, 1].map(|region| [DiscardedBatch { region }, Succession { region: 1 }]);
    assert_safe(&bounds, &[&primary_gap, &mirror_gap, &[Reveal { view: 0, position: 3 }]]);
}

#[test]
#[ignore = "part of the long mode"]
fn successor_races_with_a_promoter() {
    let bounds = create_bounds(&[&[Write], &[TakeOver, StartCopy]], &[&[EndLog, ContinueLog, Write]]);
    assert_safe(&bounds, &[&[Succession { region: 1 }, Promotion { fork_count: 1 }, Reveal { view: 1, position: 2 }]]);
}

#[test]
#[ignore = "part of the long mode"]
fn two_promoters_race_with_the_copy() {
    let execution = [VoidClaim { region: 1 }, Promotion { fork_count: 1 }, Reveal { view: 1, position: 2 }];
    assert_safe(&create_bounds(&[&[Write]], &[PROMOTER, &[EndLog, ContinueLog, Write]]), &[&execution]);
}

#[test]
#[ignore = "part of the long mode"]
fn promotion_is_safe_with_lost_responses() {
    let bounds = MirrorBounds { lost_response_count: 1, ..create_bounds(&[&[Write, Write]], &[PROMOTER]) };
    assert_safe(&bounds, &[&[DiscardedBatch { region: 1 }, Promotion { fork_count: 0 }]]);
}

#[test]
#[ignore = "part of the long mode"]
fn promotion_is_safe_with_window_3() {
    let bounds = MirrorBounds { window: 3, slot_count: 16, ..create_bounds(&[&[Write, Write, Write]], &[PROMOTER]) };
    assert_safe(&send_claims_early(bounds), &[&[DiscardedBatch { region: 1 }, Promotion { fork_count: 1 }]]);
}

#[test]
#[ignore = "part of the long mode"]
fn promotion_is_safe_with_delayed_responses_and_collection() {
    let bounds =
        MirrorBounds { delays_responses: true, floor_raise_count: 1, ..create_bounds(&[&[Write]], &[PROMOTER]) };
    assert_safe(&bounds, &[&[Promotion { fork_count: 1 }, Reveal { view: 1, position: 2 }]]);
}
