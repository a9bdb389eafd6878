//! Maintenance commands and the start-up check on a store whose requests fail.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use slotdb_backup::{LogPoint, back_up_database, restore_database, scan_log, verify_database};
use slotdb_checkpoint::CheckpointBucket;
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, Operation, StorageProfile};
use slotdb_format::ids::Position;
use slotdb_store::{Bucket, ObjectClient, StorageError};
use slotdb_test_database::{TestDatabase, list_paths, recover_restored_rows, recover_rows};

use crate::proxy::{Failure, Proxy, Request, open_bucket};

/// The probe repeats this upload under a new name.
const DAMAGED_UPLOAD_BYTES: usize = 6;
const FAILURES: [Failure; 4] =
    [Failure::Status(503), Failure::Status(409), Failure::LostReply, Failure::TruncatedReply];

pub fn start_emulator() -> Emulator {
    Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap()
}

pub fn create_client(bucket: &Bucket) -> ObjectClient {
    ObjectClient::new(bucket.get_object_store())
}

/// Returns an emulator with a checkpoint and two batches under the prefix `source`.
pub async fn create_source() -> (Emulator, TestDatabase) {
    let (emulator, mut database) = (start_emulator(), TestDatabase::create().await);
    database.run_rounds(1).await;
    database.write_batches(2).await;
    let source = create_client(&open_bucket(&emulator.get_endpoint(), "source"));
    back_up_database(&database.client, &source, None, &drop).await.unwrap();
    (emulator, database)
}

/// Runs `command` without a failure, then once for each of its requests and each of `FAILURES`.
/// `command` gets a proxy and an unused prefix.
async fn fail_each_request(emulator: &Emulator, command: impl AsyncFn(&Proxy, &str)) {
    let proxy = Proxy::start(emulator, |_, _| None).await;
    command(&proxy, "first").await;
    let request_count = proxy.get_requests().len();
    assert!(request_count > 3);
    let cases = (0..request_count).flat_map(|index| FAILURES.map(|failure| (index, failure)));
    let run_case = async |(case_index, (failed_index, failure))| {
        let proxy = Proxy::start(emulator, move |index, _| (index == failed_index).then_some(failure)).await;
        command(&proxy, &format!("{case_index}-request-{failed_index}")).await;
    };
    stream::iter(cases.enumerate()).for_each_concurrent(4, run_case).await;
}

#[tokio::test]
async fn a_backup_survives_the_failure_of_any_request() {
    let (emulator, database) = create_source().await;
    let expected = recover_rows(&database.store).await;
    fail_each_request(&emulator, async |proxy, prefix| {
        let [source, destination] = ["source", prefix].map(|prefix| create_client(&proxy.open_bucket(prefix)));
        back_up_database(&source, &destination, None, &drop).await.expect(prefix);
        assert_eq!(recover_rows(&open_bucket(&emulator.get_endpoint(), prefix).get_object_store()).await, expected);
    })
    .await;
}

#[tokio::test]
async fn a_restore_survives_the_failure_of_any_request() {
    let (emulator, database) = create_source().await;
    let position = Position(database.cursor.head.position.0 - 1);
    let expected = (position, database.history[position.0 as usize].clone());
    fail_each_request(&emulator, async |proxy, prefix| {
        let [source, destination] = ["source", prefix].map(|prefix| create_client(&proxy.open_bucket(prefix)));
        let summary =
            restore_database(&source, &destination, Some(LogPoint::Position(position)), &drop).await.expect(prefix);
        let store = open_bucket(&emulator.get_endpoint(), prefix).get_object_store();
        assert_eq!(recover_restored_rows(&store, summary).await, expected);
    })
    .await;
}

#[tokio::test]
async fn verification_survives_the_failure_of_any_request() {
    let (emulator, _) = create_source().await;
    let expected = verify_database(&create_client(&open_bucket(&emulator.get_endpoint(), "source"))).await.unwrap();
    assert!(expected.problems.is_empty() && expected.table_count > 0);
    fail_each_request(&emulator, async |proxy, prefix| {
        assert_eq!(verify_database(&create_client(&proxy.open_bucket("source"))).await.expect(prefix), expected);
    })
    .await;
}

#[tokio::test]
async fn a_log_scan_survives_the_failure_of_any_request() {
    let (emulator, database) = create_source().await;
    let last_position = database.cursor.head.position.0;
    fail_each_request(&emulator, async |proxy, prefix| {
        let (client, mut positions) = (create_client(&proxy.open_bucket("source")), Vec::new());
        let scan = scan_log::<StorageError>(&client, None, u64::MAX, |entry| {
            positions.push(entry.position.0);
            Ok(())
        });
        scan.await.expect(prefix);
        assert_eq!(positions, Vec::from_iter(last_position - 5..=last_position));
    })
    .await;
}

#[tokio::test]
async fn listings_and_deletions_survive_the_failure_of_any_request() {
    let emulator = start_emulator();
    // A page has 1,000 objects.
    let expected_paths: Vec<String> = (0..1001).map(|index| format!("objects/{index:04}")).collect();
    let put_objects = async |prefix: &str, paths: &[String]| {
        let client = create_client(&open_bucket(&emulator.get_endpoint(), prefix));
        for path in paths {
            client.put_object(path, "x".into(), slotdb_format::store::PutCondition::Overwrite).await.unwrap();
        }
    };
    put_objects("source", &expected_paths).await;
    fail_each_request(&emulator, async |proxy, prefix| {
        let [source, destination] = ["source", prefix].map(|prefix| create_client(&proxy.open_bucket(prefix)));
        let paths: Vec<_> =
            source.list_objects("objects", None).map_ok(|object| object.path).try_collect().await.unwrap();
        assert_eq!(paths, expected_paths);
        put_objects(prefix, &paths[..2]).await;
        destination.delete_objects(paths[..2].to_vec()).await.expect(prefix);
        assert_eq!(destination.list_objects("objects", None).count().await, 0);
    })
    .await;
}

/// Also asserts that the probe created its six objects once and deleted them.
async fn run_startup_check(emulator: &Emulator, proxy: &Proxy, prefix: &str) {
    let bucket = proxy.open_bucket(prefix);
    bucket.check_requirements().await.expect(prefix);
    let probe_paths: HashSet<_> = proxy
        .get_requests()
        .into_iter()
        .filter(|request| request.method == "PUT" && request.body_length != DAMAGED_UPLOAD_BYTES)
        .map(|request| request.path)
        .collect();
    assert_eq!(probe_paths.len(), 6, "{prefix}: the probe started over");
    let database_id = bucket.create_database_id().await.expect(prefix);
    assert_eq!(bucket.read_database_id().await.expect(prefix), Some(database_id));
    assert_eq!(list_paths(&open_bucket(&emulator.get_endpoint(), prefix).get_object_store(), "probe").await, [""; 0]);
}

#[tokio::test]
async fn the_startup_check_survives_the_failure_of_any_request() {
    let emulator = start_emulator();
    fail_each_request(&emulator, async |proxy, prefix| run_startup_check(&emulator, proxy, prefix).await).await;
}

/// Refuses a write or delete of a key within a second of the last one that it forwarded.
async fn start_throttling_proxy(emulator: &Emulator) -> Proxy {
    let mut written_at = HashMap::<String, Instant>::new();
    let select_failure = move |_, request: &Request| {
        if !matches!(request.method.as_str(), "PUT" | "DELETE") {
            return None;
        }
        if written_at.get(&request.path).is_some_and(|instant| instant.elapsed() < Duration::from_secs(1)) {
            return Some(Failure::Status(429));
        }
        written_at.insert(request.path.clone(), Instant::now());
        None
    };
    Proxy::start(emulator, select_failure).await
}

#[tokio::test]
async fn one_write_a_second_to_a_key_is_enough_for_the_startup_check_and_a_backup() {
    let (emulator, database) = create_source().await;
    let proxy = start_throttling_proxy(&emulator).await;
    run_startup_check(&emulator, &proxy, "started").await;
    let destination = proxy.open_bucket("copy");
    back_up_database(&database.client, &create_client(&destination), None, &drop).await.unwrap();
    assert_eq!(recover_rows(&destination.get_object_store()).await, recover_rows(&database.store).await);
}

#[tokio::test]
async fn the_startup_check_survives_lost_replies_with_one_write_a_second_to_a_key() {
    let emulator = start_emulator();
    // The first write of each of the six objects lands, so every later create loses or is throttled.
    emulator.add_fault(Fault::new(FaultKind::ErrorAfterApply).with_key_substring("probe/").with_count(7)).unwrap();
    run_startup_check(&emulator, &start_throttling_proxy(&emulator).await, "started").await;
}

#[tokio::test]
async fn the_startup_check_waits_for_the_key_limit_and_repeats_no_put() {
    let emulator = start_emulator();
    let proxy = start_throttling_proxy(&emulator).await;
    proxy.open_bucket("started").probe_for_node().await.unwrap();
    // Three racing creates, five others, an intact and a damaged one, then one more PUT of each of four objects.
    assert_eq!(proxy.get_requests().iter().filter(|request| request.method == "PUT").count(), 14);
}

#[tokio::test]
async fn a_node_starts_before_the_deletes_that_the_key_limit_delays() {
    let (emulator, is_started) = (start_emulator(), Arc::new(AtomicBool::new(false)));
    let is_accepted = is_started.clone();
    let select_failure = move |_, request: &Request| {
        (request.method == "DELETE" && !is_accepted.load(Ordering::Relaxed)).then_some(Failure::Status(429))
    };
    let proxy = Proxy::start(&emulator, select_failure).await;
    proxy.open_bucket("started").probe_for_node().await.unwrap();
    let delete_count = proxy.get_requests().iter().filter(|request| request.method == "DELETE").count();
    assert!(delete_count <= 6, "delete_count is {delete_count}");
    is_started.store(true, Ordering::Relaxed);
    let cleanup = async {
        while emulator.get_counters().object_count > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), cleanup).await.expect("the probe's objects are deleted");
}

#[tokio::test]
async fn reads_slow_down_together_while_the_store_throttles() {
    let emulator = start_emulator();
    emulator.add_fault(Fault::new(FaultKind::SlowDown)).unwrap();
    let client = create_client(&open_bucket(&emulator.get_endpoint(), "source"));
    let count_gets = || emulator.get_counters().get_operation(Operation::Get).request_count;
    let measure_rate = async {
        // 711 refusals bring the rate to its minimum of 100 a second, and 250 more requests can be in flight by then.
        // Alone, each read would retry twice a second.
        while count_gets() < 711 + 250 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (started_at, first_count) = (Instant::now(), count_gets());
        tokio::time::sleep(Duration::from_secs(1)).await;
        let rate = (count_gets() - first_count) as f64 / started_at.elapsed().as_secs_f64();
        emulator.clear_faults();
        rate
    };
    let (rate, results) = tokio::join!(measure_rate, join_all((0..250).map(|_| client.get_object("floor"))));
    assert!(rate < 250.0, "rate is {rate}");
    assert!(results.iter().all(|result| matches!(result, Ok(None))));
}

#[tokio::test]
async fn deletes_are_small_and_spaced_and_survive_refusals() {
    let emulator = start_emulator();
    let fault = Fault::new(FaultKind::SlowDown).with_operation(Operation::BulkDelete).with_count(3);
    emulator.add_fault(fault).unwrap();
    let (client, started_at) = (create_client(&open_bucket(&emulator.get_endpoint(), "source")), Instant::now());
    client.delete_objects((0..200).map(|index| format!("log/{index}")).collect()).await.unwrap();
    assert_eq!(emulator.get_counters().get_operation(Operation::BulkDelete).request_count, 8 + 3);
    // Each request waits at least 100 ms for the one before it.
    assert!(started_at.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_permanent_error_is_not_retried() {
    let emulator = start_emulator();
    for status in [400, 403, 404, 501] {
        let proxy = Proxy::start(&emulator, move |_, _| Some(Failure::Status(status))).await;
        let client = create_client(&proxy.open_bucket("source"));
        client.list_objects("log", None).try_collect::<Vec<_>>().await.unwrap_err();
        assert_eq!(proxy.get_requests().len(), 1, "status {status}");
    }
}
