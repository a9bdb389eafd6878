//! The rules of the direct path hold within the bounds, and removing any rule breaks them.

use slotdb_sim::model_check::direct::DirectWrite::{Create, Insert, Ordinary};
use slotdb_sim::model_check::direct::{DirectBounds, DirectBug, DirectWrite, check_direct_model};

fn create_bounds(writes: &[DirectWrite], leader_count: usize, first_leader_term_count: u32) -> DirectBounds {
    DirectBounds { writes: writes.to_vec(), leader_count, first_leader_term_count, record_write_count: 0, bug: None }
}

/// The leaders also open and close `direct-path`.
fn create_record_bounds(writes: &[DirectWrite], leader_count: usize, record_write_count: u32) -> DirectBounds {
    DirectBounds { record_write_count, ..create_bounds(writes, leader_count, 1) }
}

fn list_record_bounds() -> [DirectBounds; 3] {
    [
        create_record_bounds(&[Insert(0), Ordinary], 2, 3),
        create_record_bounds(&[Insert(0), Create(0)], 2, 3),
        create_record_bounds(&[Insert(0), Ordinary], 3, 1),
    ]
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
fn closed_record_releases_no_write_that_must_follow_an_insert() {
    list_record_bounds().iter().for_each(assert_safe);
}

#[test]
#[ignore = "takes minutes"]
fn closed_record_is_safe_with_two_inserts() {
    assert_safe(&create_record_bounds(&[Insert(0), Ordinary], 3, 3));
    assert_safe(&create_record_bounds(&[Insert(0), Insert(1), Ordinary], 2, 3));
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

fn assert_caught(bug: DirectBug, bounds: &[DirectBounds]) {
    let has_violation =
        |bounds: &DirectBounds| check_direct_model(&DirectBounds { bug: Some(bug), ..bounds.clone() }).is_err();
    assert!(bounds.iter().any(has_violation), "{bug:?} is not caught");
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
        assert_caught(bug, &list_small_bounds());
    }
}

#[test]
fn every_rule_of_the_record_is_needed() {
    use DirectBug::*;
    for bug in [
        ProveBeforeOpening,
        TrustAbsentRecord,
        TrustEarlierClosing,
        CloseBeforeSearch,
        CloseBeforeCommit,
        CloseAnyVersion,
        ReadRecordBesideFences,
        PeekBeforeArrival,
        PeekAtEarlierClosing,
    ] {
        assert_caught(bug, &list_record_bounds());
    }
}
