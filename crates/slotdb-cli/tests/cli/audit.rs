//! Short runs of the black-box check in `slotdb-audit`.

use clap::Parser;
use slotdb_audit::{Promise, RecordOptions, Report, check_history, record_history};

#[test]
fn promises_hold_under_random_faults() {
    let report = check_run("--duration-s 20 --clients 8");
    for promise in [Promise::Allocation, Promise::Results, Promise::KeyLookup, Promise::TableWatch] {
        assert!(report.check_counts.contains_key(&promise), "{promise:?} was never evaluated:\n{report}");
    }
}

#[test]
fn promises_hold_while_writers_are_retired_and_in_restores_of_past_positions() {
    let report = check_run("--duration-s 10 --clients 8 --retire-writers --history-retention-ms 3600000 --backups 2");
    assert_eq!(report.event_counts.get("restores_at_position"), Some(&2), "{report}");
}

#[test]
fn promises_hold_while_zones_are_lost() {
    check_run(
        "--duration-s 12 --clients 8 --storage-profile zonal --faults zone-loss,zone-outage,partition --backups 1",
    );
}

#[test]
fn promises_hold_with_a_mirror_and_in_its_promotion() {
    let report = check_run("--duration-s 12 --clients 8 --mirror async --segments");
    assert!(report.check_counts.contains_key(&Promise::Mirror), "the mirror was not promoted:\n{report}");
    assert!(report.event_counts.contains_key("mirrored_positions"), "no position was mirrored:\n{report}");
}

#[test]
fn promises_hold_across_the_promotion_of_a_synchronous_mirror() {
    let report = check_run("--duration-s 14 --clients 8 --mirror sync");
    assert_eq!(report.event_counts.get("switch_overs"), Some(&1), "{report}");
}

#[test]
fn promises_hold_while_the_workers_of_jobs_fail() {
    let report =
        check_run("--duration-s 15 --clients 8 --nodes 5 --segments --job-bytes 20000 --faults kill,pause,partition");
    let is_remote_job = |name: &String| name == "sent_jobs" || name.starts_with("job_worker_faults");
    assert!(report.event_counts.keys().any(is_remote_job), "no job ran on another node:\n{report}");
}

#[test]
fn promises_hold_across_an_automatic_failover() {
    let report = check_run("--duration-s 16 --clients 4 --mirror automatic");
    assert_eq!(report.event_counts.get("switch_overs"), Some(&1), "{report}");
}

#[test]
fn promises_hold_under_overload_through_every_interface() {
    let report = check_run(
        "--duration-s 8 --clients 4 --overload-writes 2000 --http-callers 2 --embedded --tls --backups 1 \
         -- --max-pending-intents 300",
    );
    assert!(report.check_counts.contains_key(&Promise::Backup), "no backup was restored:\n{report}");
    assert!(report.event_counts.contains_key("http_responses"), "no HTTP request was answered:\n{report}");
}

#[test]
#[ignore = "expected to fail, but depends on timing and takes minutes"]
fn known_issue_faults_on_a_slow_store_stall_writes_for_over_6_s() {
    for seed in [91238, 91308, 91227, 91001, 91100, 91200, 91201, 91202, 91203] {
        check_run(&format!("--storage-profile slow --seed {seed}"));
    }
}

fn check_run(options: &str) -> Report {
    let arguments = ["audit", env!("CARGO_BIN_EXE_slotdb")].into_iter().chain(options.split_whitespace());
    let directory = tempfile::tempdir().unwrap();
    let history = record_history(&RecordOptions::parse_from(arguments), directory.path()).unwrap();
    let report = check_history(&history);
    assert!(report.violations.is_empty(), "{report}{:#?}", history.faults);
    for promise in [Promise::ExactlyOnce, Promise::NoDoubleBooking, Promise::Linearizability, Promise::Durability] {
        assert!(report.check_counts.contains_key(&promise), "{promise:?} was never evaluated:\n{report}");
    }
    report
}
