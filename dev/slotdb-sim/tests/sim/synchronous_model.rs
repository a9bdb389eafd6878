//! The rules of a synchronous mirror hold in every interleaving within the bounds, and removing any rule breaks them.

use slotdb_sim::model_check::synchronous::SynchronousBug::*;
use slotdb_sim::model_check::synchronous::check_synchronous_model;
use slotdb_sim::oracle::Property::{Durability, OldPrimary};

/// Enough to reach `Sync` and to leave it.
const ENTRY_COUNT: usize = 4;

#[test]
fn lossless_promotion_keeps_everything_that_was_revealed() {
    let report = check_synchronous_model(ENTRY_COUNT, None).unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{report:?}");
    assert!(report.has_lossless_promotion && report.has_loss_after_return, "{report:?}");
}

#[test]
fn each_rule_is_needed() {
    let bugs = [
        AnswerBeforeCopy,
        PromoteTransitionAsLossless,
        SkipTransition,
        EndTransitionEarly,
        IgnoreRevocation,
        TrustEarlierRevocation,
    ];
    for bug in bugs.into_iter().chain([AnswerAtOnceInTransition, ConfirmInsertInAnyMode, ReadWithoutMirrorProof]) {
        let Err(counterexample) = check_synchronous_model(ENTRY_COUNT, Some(bug)) else {
            panic!("the search misses {bug:?}");
        };
        assert!([Durability, OldPrimary].contains(&counterexample.violation.property), "{bug:?}: {counterexample}");
    }
}
