//! The rules of the direct path hold within the bounds, and removing any rule breaks them.

use slotdb_sim::model_check::direct::DirectWrite::{Create, Insert, Ordinary};
use slotdb_sim::model_check::direct::{DirectBounds, DirectBug, DirectWrite, check_direct_model};

fn create_bounds(writes: &[DirectWrite], leader_count: usize, first_leader_term_count: u32) -> DirectBounds {
    DirectBounds { writes: writes.to_vec(), leader_count, first_leader_term_count, bug: None }
}

fn list_small_bounds() -> [DirectBounds; 5] {
    [
        create_bounds(&[Insert(0), Ordinary], 3, 1),
        create_bounds(&[Insert(0), Create(0)], 3, 1),
        create_bounds(&[Insert(0), Insert(1)], 2, 2),
        create_bounds(&[Insert(0), Insert(0)], 2, 2),
        create_bounds(&[Insert(0), Insert(0)], 3, 1),
    ]
}

fn assert_safe(bounds: &DirectBounds) {
    let (state_count, has_inherited_insert) =
        check_direct_model(bounds).unwrap_or_else(|counterexample| panic!("{bounds:?}: {counterexample}"));
    println!("{bounds:?} has {state_count} states");
    assert!(has_inherited_insert, "{bounds:?} leaves no acknowledged insert to a successor");
}

#[test]
fn acknowledged_insert_keeps_its_key_and_precedes_later_writes() {
    list_small_bounds().iter().for_each(assert_safe);
}

#[test]
#[ignore = "takes minutes"]
fn acknowledged_inserts_are_safe_among_three_writes() {
    for writes in
        [[Insert(0), Insert(0), Insert(1)], [Insert(0), Insert(0), Create(0)], [Insert(0), Insert(1), Ordinary]]
    {
        assert_safe(&create_bounds(&writes, 2, 2));
    }
    assert_safe(&create_bounds(&[Insert(0), Insert(0), Ordinary], 3, 1));
}

#[test]
fn every_rule_is_needed() {
    use DirectBug::*;
    for bug in [
        ConfirmWithoutProof,
        ProveBeforePut,
        ConfirmBeforeSequencing,
        ConfirmInLaterTerm,
        ReserveKeyTwice,
        StartTermBeforeCommit,
        FoldEarliestTermFirst,
        FoldLatestObjectFirst,
        SearchBesideFences,
        TrustListingBeforeArrival,
        TrustListingForDirectTable,
    ] {
        let has_violation = |bounds| check_direct_model(&DirectBounds { bug: Some(bug), ..bounds }).is_err();
        assert!(list_small_bounds().into_iter().any(has_violation), "{bug:?} is not caught");
    }
}
