//! The seeds' scenarios with a mirror, and the planted bugs of its rules.
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::simulation::{MirrorEnding, MirrorReport, RunReport, run_mirror_scenario};

use crate::planted_bugs::assert_caught;

const SEED_COUNT: u64 = 40;
/// Replaces the seeds with `FIRST..END`.
const SEED_VARIABLE: &str = "SLOTDB_MIRROR_SEEDS";

fn run_seeds(ending: MirrorEnding) -> Vec<MirrorReport> {
    let parse_range =
        |text: String| text.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap());
    let seeds = std::env::var(SEED_VARIABLE).ok().and_then(parse_range).unwrap_or(0..SEED_COUNT);
    let (mut reports, mut failures) = (Vec::new(), Vec::new());
    for seed in seeds {
        match run_mirror_scenario(seed, ending) {
            Ok((_, report)) => reports.push(report),
            Err(violation) => failures.push(format!("seed {seed}: {violation}")),
        }
    }
    assert!(failures.is_empty(), "{ending:?}:\n{}", failures.join("\n"));
    reports
}

fn assert_reached(reports: &[MirrorReport], state: &str, is_reached: impl Fn(&MirrorReport) -> bool) {
    let count = reports.iter().filter(|report| is_reached(report)).count();
    println!("{count} of {} runs have {state}", reports.len());
    assert!(count * 10 >= reports.len(), "only {count} of {} runs have {state}", reports.len());
}

#[test]
fn mirror_catches_up_and_finishes_a_purge() {
    let reports = run_seeds(MirrorEnding::Recovery);
    assert_reached(&reports, "several copy epochs", |report| report.copy_epoch_count > 3);
    assert_reached(&reports, "checked reads and a purge", |report| {
        report.checked_read_count > 0 && report.has_finished_purge
    });
}

#[test]
fn region_loss_loses_only_the_entries_after_the_fork() {
    let reports = run_seeds(MirrorEnding::RegionLoss);
    assert!(reports.iter().all(|report| report.is_promoted));
    assert_reached(&reports, "checked reads", |report| report.checked_read_count > 6);
    assert_reached(&reports, "lost entries", |report| report.lost_entry_count > 0);
    assert_reached(&reports, "buckets at different stages of a purge", |report| {
        report.was_purge_split && report.has_finished_purge
    });
}

#[test]
fn promotion_stops_a_running_primary() {
    let reports = run_seeds(MirrorEnding::LivePromotion);
    assert!(reports.iter().all(|report| report.is_promoted));
    assert_reached(&reports, "checked reads", |report| report.checked_read_count > 6);
    assert_reached(&reports, "lost entries", |report| report.lost_entry_count > 0);
}

#[test]
fn removal_and_promotion_exclude_each_other() {
    let reports = [MirrorEnding::RemovalRace, MirrorEnding::LateRemovalRace].map(run_seeds).concat();
    assert_reached(&reports, "a promotion", |report| report.is_promoted);
    assert_reached(&reports, "a removal", |report| !report.is_promoted);
}

fn run_region_loss(seed: u64) -> CheckResult<RunReport> {
    Ok(run_mirror_scenario(seed, MirrorEnding::RegionLoss)?.0)
}

#[test]
fn copy_of_uncommitted_batches_is_caught() {
    assert_caught(PlantedBug::MirrorCopiesUncommitted, run_region_loss, Property::MirrorPrefix);
}

#[test]
fn report_of_an_uncommitted_copy_is_caught() {
    assert_caught(PlantedBug::MirroredBeforeCopyCommits, run_region_loss, Property::MirrorPrefix);
}

#[test]
fn copy_epoch_after_a_promotion_is_caught() {
    let run_seed = |seed| Ok(run_mirror_scenario(seed, MirrorEnding::LivePromotion)?.0);
    assert_caught(PlantedBug::MirrorCopyIgnoresView, run_seed, Property::Promotion);
}

#[test]
fn overwritten_witness_is_caught() {
    let run_seed = |seed| Ok(run_mirror_scenario(seed, MirrorEnding::RemovalRace)?.0);
    assert_caught(PlantedBug::WitnessOverwritten, run_seed, Property::Promotion);
}

#[test]
fn promotion_without_the_witness_is_caught() {
    assert_caught(PlantedBug::PromoteWithoutWitness, run_region_loss, Property::Promotion);
}

#[test]
fn old_primary_that_skips_the_witness_is_caught() {
    assert_caught(PlantedBug::ServeBeforeWitnessRead, run_region_loss, Property::OldPrimary);
}

#[test]
fn copy_of_references_is_caught() {
    assert_caught(PlantedBug::MirrorCopiesReferences, run_region_loss, Property::MirrorPrefix);
}

#[test]
fn reference_to_a_segment_whose_put_to_the_mirror_has_failed_is_caught() {
    let run_seed = |seed| Ok(run_mirror_scenario(seed * 5, MirrorEnding::LosslessPromotion)?.0);
    assert_caught(PlantedBug::FailedSegmentPutCountsAsMirrored, run_seed, Property::MirrorPrefix);
}

#[test]
fn promotion_without_the_witness_of_the_third_bucket_is_caught() {
    assert_caught(PlantedBug::PromoteWithoutThirdWitness, run_region_loss, Property::Promotion);
}

#[test]
fn expiry_of_history_that_the_mirror_lacks_is_caught() {
    let run_seed = |seed| Ok(run_mirror_scenario(seed, MirrorEnding::Recovery)?.0);
    assert_caught(PlantedBug::HistoryExpiresBeforeMirror, run_seed, Property::Progress);
}

#[test]
fn synchronous_mirror_is_promoted_without_loss() {
    let reports = run_seeds(MirrorEnding::LosslessPromotion);
    assert!(reports.iter().all(|report| report.is_lossless));
    assert_reached(&reports, "a return to the asynchronous mode", |report| report.mode_change_count > 3);
    assert_reached(&reports, "checked reads", |report| report.checked_read_count > 6);
    assert_reached(&reports, "references in the mirror", |report| report.reference_count > 0);
    assert_reached(&reports, "entries that nobody has seen", |report| report.lost_entry_count > 0);
}

#[test]
fn each_violation_of_the_synchronous_mode_is_caught() {
    use PlantedBug::*;
    let run_seed = |seed| Ok(run_mirror_scenario(seed, MirrorEnding::LosslessPromotion)?.0);
    for bug in [AnswerBeforeMirror, ViewAheadOfMirror, ReadWithoutMirrorProof, ConfirmInsertWithSynchronousMirror] {
        assert_caught(bug, run_seed, Property::LosslessPromotion);
    }
    assert_caught(PromoteAsynchronousAsLossless, run_region_loss, Property::LosslessPromotion);
}

#[test]
fn automatic_failover_survives_the_loss_of_either_region() {
    let reports = run_seeds(MirrorEnding::AutomaticFailover);
    assert!(reports.iter().all(|report| report.is_lossless));
    assert_reached(&reports, "a return to the synchronous mode", |report| report.has_returned);
}

#[test]
fn automatic_failover_promotes_the_mirror_of_a_paused_primary() {
    let reports = run_seeds(MirrorEnding::PausedAutomaticFailover);
    assert!(reports.iter().all(|report| report.is_lossless));
    assert_reached(&reports, "a promotion before any revocation", |report| !report.has_returned);
}

#[test]
fn failover_without_the_revocation_is_caught() {
    let run_seed = |seed| Ok(run_mirror_scenario(seed, MirrorEnding::AutomaticFailover)?.0);
    for bug in [PlantedBug::LeaveSynchronousModeWithoutWitness, PlantedBug::PromoteRevokedAsLossless] {
        assert_caught(bug, run_seed, Property::LosslessPromotion);
    }
}

#[test]
fn second_mirror_in_one_prefix_is_unaffected_by_the_first_and_by_wrong_buckets() {
    let reports = run_seeds(MirrorEnding::Replacement);
    assert!(reports.iter().all(|report| report.has_refused_add));
    assert_reached(&reports, "a node with a wrong bucket", |report| report.misconfiguration_count > 0);
    assert_reached(&reports, "a late slot of the removed mirror", |report| report.late_slot_count > 0);
    assert_reached(&reports, "a promotion", |report| report.is_lossless);
    assert_reached(&reports, "a purge", |report| report.has_finished_purge);
}

#[test]
fn each_confusion_of_two_mirrors_is_caught() {
    let run_seed = |seed| Ok(run_mirror_scenario(seed, MirrorEnding::Replacement)?.0);
    assert_caught(PlantedBug::UseUnidentifiedMirror, run_seed, Property::MirrorPrefix);
    assert_caught(PlantedBug::AdoptWitnessOfRemovedMirror, run_seed, Property::Promotion);
    assert_caught(PlantedBug::ReuseSlotNumbersOfPrefix, run_seed, Property::LogOrder);
}
