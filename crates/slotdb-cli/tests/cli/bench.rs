//! `slotdb bench` and `slotdb demo` at a small scale, on real processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use slotdb_emulator::{Emulator, EmulatorConfig};

use crate::process::{Output, Server, create_command};

const SMALL_LOAD: &str = "--workers 4 --rate 400 --hold-share 0.5 --warmup 0";
/// The visibility limit is a bound on speed, which a loaded test machine cannot promise.
const CHECK_FLAGS: &str = "--visibility-limit-ms 120000 --json";

fn create_bench_command(arguments: &str) -> std::process::Command {
    let mut command = create_command(&["bench"]);
    command.args(arguments.split_whitespace());
    command
}

#[track_caller]
fn run_onsale(flags: &str) -> Value {
    let mut command = create_bench_command(&format!("onsale {SMALL_LOAD} {CHECK_FLAGS} {flags}"));
    let report = Output::collect(&mut command, b"").expect_exit_code(0).parse_lines().remove(0);
    assert_eq!(report["violation_count"], 0);
    report
}

#[track_caller]
fn assert_positive(report: &Value, names: &[&str]) {
    for name in names {
        assert!(report[name].as_f64().is_some_and(|number| number > 0.0), "{name} is not positive in {report}");
    }
}

#[test]
fn a_fault_campaign_finds_no_violation_while_slots_are_collected() {
    let report = run_onsale("--fault random --duration 30 -- --layer-age-ms 500 --history-retention-ms 15000");
    assert_positive(&report, &["fault_count", "leader_change_count", "granted_hold_count", "rejected_hold_count"]);
}

#[test]
fn a_fault_campaign_on_zonal_buckets_finds_no_violation() {
    let node_flags = "--layer-age-ms 500 --history-retention-ms 15000";
    let report = run_onsale(&format!("--storage-profile zonal --fault random --duration 20 -- {node_flags}"));
    assert_positive(&report, &["fault_count", "leader_change_count", "granted_hold_count", "rejected_hold_count"]);
}

#[test]
fn every_workload_is_checked_across_a_leader_kill() {
    let workloads = [
        ("--transactions lifecycle --read-rate 50", "follow_up_count"),
        ("--transactions transfer --route direct", "direct_acknowledgement_count"),
        ("--transactions counter --import-rate 1", "import_count"),
    ];
    for (flags, figure) in workloads {
        let report = run_onsale(&format!("--fault kill-leader --duration 4 {flags}"));
        assert_positive(&report, &["fault_count", "granted_hold_count", "rejected_hold_count", figure]);
    }
}

/// The preset's table of orders is not direct, and the campaign's order has a fault of the direct path within that time.
#[test]
fn the_national_preset_is_checked_in_a_fault_campaign() {
    let flags = format!("onsale --preset national --scale 0.005 --warmup 0 --duration 30 --fault random {CHECK_FLAGS}");
    let report = Output::collect(&mut create_bench_command(&flags), b"").expect_exit_code(0).parse_lines().remove(0);
    assert_positive(&report, &["fault_count", "granted_hold_count", "order_count"]);
}

#[test]
fn the_national_preset_is_checked_across_a_leader_kill() {
    let extras = "--order-idempotency-keys --http-watch-count 20 --stored-rows 1000 --scraper-rate 50";
    let flags = format!("onsale --preset national --scale 0.005 --warmup 0 --duration 8 --fault kill-leader {extras}");
    let output = Output::collect(&mut create_bench_command(&format!("{flags} {CHECK_FLAGS}")), b"");
    let report = output.expect_exit_code(0).parse_lines().remove(0);
    assert_positive(&report, &["granted_hold_count", "rejected_hold_count", "confirmation_count", "order_count"]);
    assert_positive(&report, &["seat_map_read_count", "fresh_order_read_count", "old_order_read_count"]);
    assert_positive(&report, &["scraper_read_count", "watch_count", "http_watch_count", "bucket_writes_per_second"]);
    assert!(report["undelivered_watch_count"].as_u64() < report["http_watch_count"].as_u64(), "{report}");
}

#[test]
fn a_partial_store_failure_finds_no_violation() {
    let report = run_onsale("--fault partial-store-failure --fault-count 4 --duration 8");
    assert_positive(&report, &["fault_count", "granted_hold_count", "order_count"]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_limited_link_bounds_what_a_node_stores() {
    let report = run_onsale("--link-mbit 8 --nodes 2 --order-bytes 20000 --duration 4 --request-timeout-ms 3000");
    assert_positive(&report, &["order_count"]);
    // The clients offer 4 MB/s, and each node receives at most 1 MB/s.
    assert!(report["order_megabytes_per_second"].as_f64().unwrap() <= 2.0, "{report}");
}

#[test]
fn a_rolling_restart_fails_no_request_and_the_report_is_complete() {
    let directory = tempfile::tempdir().unwrap();
    let timeline = directory.path().join("timeline.csv");
    let report =
        run_onsale(&format!("--fault rolling-restart --duration 6 --read-rate 20 --timeline {}", timeline.display()));
    assert_positive(&report, &["acknowledged_per_second", "hold_p50_ms", "hold_p99_ms", "hold_max_ms", "order_p99_ms"]);
    assert_positive(&report, &["order_max_ms", "read_p99_ms", "max_verdict_gap_ms", "visibility_max_ms"]);
    assert_positive(&report, &["put_requests_per_second", "generator_lag_p99_ms", "fault_count"]);
    assert_positive(&report, &["node_cpu_us_per_write", "worker_cpu_us_per_write"]);
    let timeline = std::fs::read_to_string(timeline).unwrap();
    assert_eq!(timeline.lines().count(), 61);
    assert!(timeline.contains("rolling-restart"));
}

#[test]
fn every_neighbour_that_sends_requests_gets_the_answers_that_it_expects() {
    let kinds = "field-updates field-checks exists-checks bulk-replacement increments rejected-creates large-inserts \
        large-reads reports flood uncached-writes";
    for kind in kinds.split_whitespace() {
        let report = run_onsale(&format!("--duration 1 --neighbour {kind} --neighbour-rows 20"));
        assert_positive(&report, &["neighbour_answered_per_second", "neighbour_p99_ms"]);
    }
}

#[test]
fn every_neighbour_of_background_work_finds_its_rows() {
    let kinds = [
        ("backfill", "neighbour_index_build_s"),
        ("expiry", "neighbour_scan_page_count"),
        ("reclamation", "neighbour_table_to_live_ratios"),
        ("queue", "neighbour_first_head_page_count"),
    ];
    for (kind, figure) in kinds {
        let report = run_onsale(&format!("--duration 1 --neighbour {kind} --neighbour-rows 2000"));
        assert!(report[figure].is_number() || report[figure][0].is_number(), "{figure} is missing from {report}");
    }
}

#[test]
fn racing_and_embedded_writers_both_commit() {
    let output = Output::collect(&mut create_bench_command("race --writers 4 --duration 5 --warmup 1 --json"), b"");
    let report = output.expect_exit_code(0).parse_lines().remove(0);
    for side in ["racing", "embedded"] {
        assert_positive(&report[side], &["acknowledged_per_second", "put_requests_per_second"]);
    }
}

#[test]
fn workers_of_two_machines_are_checked_together_over_tls() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    Output::collect(create_command(&["security", "init"]).arg(directory.join("security")), b"").expect_exit_code(0);
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let bucket = format!("--bucket s3://test/db --endpoint {}", emulator.get_endpoint());
    let mut serve = create_command(&["serve", "--listen", "127.0.0.1:0", "--security-directory", "security"]);
    let node = Server::start(serve.args(bucket.split(' ')).current_dir(directory));
    let connection =
        format!("--nodes {} --ca-certificate security/ca.pem --token-file security/admin.token", node.addresses);
    let run = |arguments: String| Output::collect(create_bench_command(&arguments).current_dir(directory), b"");

    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let load = format!("{SMALL_LOAD} --duration 2 --retain-log --machine-count 2 --start-at {start_at}");
    std::thread::scope(|scope| {
        for index in 0..2 {
            let arguments =
                format!("worker {connection} {load} --machine-index {index} --output-directory machine{index}");
            scope.spawn(|| run(arguments).expect_exit_code(0));
        }
    });
    let output = run(format!("check machine0 machine1 {bucket} {connection} --final-state {CHECK_FLAGS}"));
    assert_positive(&output.expect_exit_code(0).parse_lines()[0], &["granted_hold_count", "order_count"]);

    run(format!("check machine0 {bucket} {CHECK_FLAGS}")).expect_error("UnexpectedWrite");
    run(format!("check machine0 machine1 {} {CHECK_FLAGS}", bucket.replace("/db", "/empty"))).expect_error("LostWrite");
}

#[test]
fn the_demo_reports_the_checkers_result() {
    let output = Output::collect(&mut create_command(&["demo", "--duration", "2"]), b"");
    // The demo checks the visibility limit too, which is the one violation that a slow machine can cause.
    let is_only_late =
        output.stderr.contains("violations: {LateVisibility: ") && !output.stderr.lines().last().unwrap().contains(',');
    assert!(output.stdout.contains("no seat sold twice") || is_only_late, "{output:?}");
    assert!(output.stdout.contains("Writes per PUT") && output.stderr.contains("kill-leader"), "{output:?}");
}

#[cfg(target_os = "linux")]
#[test]
fn no_child_process_outlives_the_benchmark() {
    for signal in [Signal::TERM, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_bench_command(&format!("onsale {SMALL_LOAD} --fault random --duration 600"));
        let mut parent = command.env("TMPDIR", directory.path()).spawn().unwrap();
        // The first line announces the first fault, so every process has started.
        let mut stderr = BufReader::new(parent.stderr.take().unwrap());
        stderr.read_line(&mut String::new()).unwrap();
        let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id())).unwrap();
        assert!(children.split_whitespace().count() >= 8, "{children}");
        kill_process(Pid::from_child(&parent), signal).unwrap();
        parent.wait().unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while let Some(id) = children.split_whitespace().find(|id| is_running(id)) {
            assert!(Instant::now() < deadline, "process {id} outlived its parent");
            std::thread::sleep(Duration::from_millis(20));
        }
        assert!(signal == Signal::KILL || directory.path().read_dir().unwrap().next().is_none());
    }
}

/// A zombie process has no executable.
#[cfg(target_os = "linux")]
fn is_running(process_id: &str) -> bool {
    Path::new("/proc").join(process_id).join("exe").read_link().is_ok()
}
