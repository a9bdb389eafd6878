//! `slotdb doctor`. `benchmarks/check_doctor.py` compares its predictions with timed runs.

use serde_json::Value;
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, StorageProfile};

use crate::process::{Output, create_command};

fn run_doctor(emulator: &Emulator, arguments: &[&str]) -> Output {
    let mut command = create_command(&["doctor", "--bucket", "s3://test/db", "--endpoint", &emulator.get_endpoint()]);
    Output::collect(command.args(["--duration", "1", "--slot-interval-ms", "10"]).args(arguments), b"")
}

fn get_number(report: &Value, pointer: &str) -> f64 {
    report.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer} in {report}"))
}

#[test]
fn doctor_measures_a_store_with_key_limits_and_leaves_no_object() {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::Gcs, ..Default::default() }).unwrap();
    let output = run_doctor(&emulator, &["--json", "--rate", "100,5000"]).expect_exit_code(0);
    let report = &output.parse_lines()[0];
    assert!(get_number(report, "/overwrites/throttled_count") > 0.0);
    // No PUT of this profile takes less than 30 ms, however busy the machine is.
    assert!(get_number(report, "/sizes/0/put/p50_ms") > 30.0 && get_number(report, "/series/p50_ms") > 30.0);
    // A PUT every 10 ms for 730 hours costs $1,314, and the nodes send a few more.
    let [low, high] =
        [0, 1].map(|index| get_number(report, &format!("/predictions/{index}/dollars_per_month/requests")));
    assert!(0.0 < low && low <= high && high < 1600.0, "{report}");
    assert_eq!(get_number(report, "/predictions/1/dynamodb_dollars_per_month").round(), 8213.0);
    assert_eq!(emulator.get_counters().object_count, 0);
}

#[test]
fn doctor_measures_zonal_buckets() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let urls = "s3://a--az1--x-s3/db,s3://a--az2--x-s3/db,s3://a--az3--x-s3/db";
    let output = run_doctor(&emulator, &["--zonal-buckets", urls]).expect_exit_code(0);
    assert!(
        output.stderr.contains("s3://a--az3--x-s3/db enforces") && output.stdout.contains("at 15000 writes/s"),
        "{output:?}"
    );
    assert!(emulator.get_counters().zonal_operations.values().any(|counters| counters.request_count > 600));
}

#[test]
fn doctor_names_what_a_bucket_or_a_flag_lacks() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    run_doctor(&emulator, &["--row-bytes", "1000000"]).expect_error("--rate times --row-bytes is 500000000");
    run_doctor(&emulator, &["--put-price", "NaN"]).expect_error("expected a price");
    emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly)).unwrap();
    run_doctor(&emulator, &[]).expect_error("cannot run on s3://test/db: the store does not enforce create-only");
}
