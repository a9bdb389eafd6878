//! Every interleaving of the mirror's commands leaves at most one database that acknowledges writes, and removing any
//! rule breaks that.

use slotdb_format::model::MirrorMode::{self, Async, Sync};
use slotdb_sim::model_check::mirror_commands::Command::*;
use slotdb_sim::model_check::mirror_commands::CommandBug::*;
use slotdb_sim::model_check::mirror_commands::{CommandBounds, CommandReport, check_command_model};
use slotdb_sim::model_check::prefix_reuse::{GuardBug, Interruption, check_prefix_model};
use slotdb_sim::oracle::Property::{Durability, LosslessPromotion, OldPrimary, Progress, Promotion};

fn create_bounds(has_third_bucket: bool, initial_mode: MirrorMode) -> CommandBounds {
    let commands = vec![Promote, PromoteWithLoss, Remove, ForceRemoval, Add, CutOver];
    CommandBounds { has_third_bucket, initial_mode, commands, bug: None }
}

fn assert_safe(has_third_bucket: bool, initial_mode: MirrorMode) -> CommandReport {
    let result = check_command_model(&create_bounds(has_third_bucket, initial_mode));
    let report = result.unwrap_or_else(|counterexample| panic!("{counterexample}"));
    println!("{report:?}");
    assert!(report.has_promotion_by_seal && report.has_promotion_of_second_mirror && report.has_cut_over, "{report:?}");
    assert_eq!(
        (report.has_promotion_by_lease, report.has_lossless_promotion),
        (has_third_bucket, initial_mode == Sync)
    );
    report
}

#[test]
fn commands_leave_one_database_without_a_third_bucket() {
    assert_safe(false, Async);
    assert_safe(false, Sync);
}

#[test]
fn commands_leave_one_database_with_a_third_bucket() {
    assert_safe(true, Async);
}

#[test]
fn commands_leave_one_database_in_mode_automatic() {
    assert!(assert_safe(true, Sync).has_unknown_revocation);
}

#[test]
fn promotion_refuses_the_statements_that_it_can_see_to_be_false() {
    for (has_third_bucket, initial_mode) in [(false, Async), (false, Sync), (true, Async), (true, Sync)] {
        let is_automatic = (has_third_bucket, initial_mode) == (true, Sync);
        let mut commands = vec![Promote, PromoteStopped, UnmarkedRemoval];
        commands.extend((!is_automatic).then_some(PromoteWithLoss));
        let result = check_command_model(&CommandBounds { has_third_bucket, initial_mode, commands, bug: None });
        let report = result.unwrap_or_else(|counterexample| panic!("{counterexample}"));
        println!("{report:?}");
        assert!(report.has_promotion_of_stopped_primary || initial_mode == Sync, "{report:?}");
        assert_eq!(report.has_unmarked_mirror, !is_automatic);
    }
}

#[test]
fn interrupted_node_writes_nothing_to_the_next_database_in_its_prefix() {
    assert!(check_prefix_model(None).unwrap_or_else(|counterexample| panic!("{counterexample}")));
    let ignored = [Interruption::Pause, Interruption::FailedRequests, Interruption::FailedWrites].map(GuardBug::Ignore);
    for bug in ignored.into_iter().chain([
        GuardBug::TrustEarlierRead,
        GuardBug::TrustMissingId,
        GuardBug::CheckOnlyFirstAttempt,
    ]) {
        let Err(counterexample) = check_prefix_model(Some(bug)) else { panic!("the search misses {bug:?}") };
        assert_eq!(counterexample.violation.property, Durability, "{bug:?}: {counterexample}");
    }
}

#[test]
fn each_rule_of_the_commands_is_needed() {
    let cases = [
        (PromoteWithoutFence, (false, Async), vec![PromoteWithLoss], OldPrimary),
        (ServeWithoutLease, (true, Async), vec![PromoteWithLoss], OldPrimary),
        (LeaseFromResponse, (true, Async), vec![PromoteWithLoss], OldPrimary),
        (FenceBeforeOwnWitness, (true, Async), vec![PromoteWithLoss], OldPrimary),
        (TrustLeaseOfNewMirror, (true, Async), vec![Remove, Add, PromoteWithLoss], OldPrimary),
        (CutOverKeepsMirror, (true, Sync), vec![CutOver, Promote], Promotion),
        (CutOverTrustsFirstSetting, (true, Async), vec![Remove, Add, CutOver, PromoteWithLoss], Promotion),
        (ForcedRemovalSkipsWitness, (false, Sync), vec![ForceRemoval, Promote], OldPrimary),
        (AdoptRemovedMirror, (true, Sync), vec![Remove, Add, Promote], LosslessPromotion),
        (PromoteRemovedMirror, (false, Sync), vec![UnmarkedRemoval, Promote], OldPrimary),
        (TrustPrimaryStopped, (false, Async), vec![PromoteStopped], OldPrimary),
        (LeaveAutomaticMirrorUnmarked, (true, Sync), vec![UnmarkedRemoval, Promote], OldPrimary),
        (IgnoreDeposedRevocation, (true, Sync), vec![], Progress),
    ];
    for (bug, (has_third_bucket, initial_mode), commands, expected) in cases {
        let Err(counterexample) =
            check_command_model(&CommandBounds { has_third_bucket, initial_mode, commands, bug: Some(bug) })
        else {
            panic!("the search misses {bug:?}");
        };
        // A mirror that is wrongly promoted without loss breaks either promise first.
        let is_expected = |property| {
            property == expected
                || [property, expected].iter().all(|property| [OldPrimary, LosslessPromotion].contains(property))
        };
        assert!(is_expected(counterexample.violation.property), "{bug:?}: {counterexample}");
    }
}
