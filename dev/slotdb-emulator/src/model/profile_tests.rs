//! Checks each profile's distribution against its specification, on a simulated clock.

use super::*;

const SAMPLE_COUNT: usize = 200_000;

fn create_request<'a>(operation: Operation, bucket: &'a str, keys: &'a [&'a str]) -> RequestSummary<'a> {
    let directory = keys[0].rsplit_once('/').unwrap().0;
    RequestSummary { operation, client: "client", bucket, directory, keys, body_bytes: 0 }
}

/// Samples one request per `interval`.
fn sample_timings(profile: StorageProfile, operation: Operation, body_bytes: usize, interval: Duration) -> Vec<Timing> {
    let start = Instant::now();
    let model = LatencyModel::new(profile, 1, start);
    (0..SAMPLE_COUNT as u32)
        .map(|index| {
            let keys = [&*format!("log/{index}")];
            let request = RequestSummary { body_bytes, ..create_request(operation, "zone--x-s3", &keys) };
            model.sample_timing(&request, start + interval * index)
        })
        .collect()
}

fn sample_sorted_ms(profile: StorageProfile, operation: Operation, body_bytes: usize) -> Vec<f64> {
    let timings = sample_timings(profile, operation, body_bytes, Duration::from_millis(1));
    let mut latencies: Vec<f64> = timings.iter().map(|timing| timing.reply_after.as_secs_f64() * 1e3).collect();
    latencies.sort_by(f64::total_cmp);
    latencies
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, relative_tolerance: f64) {
    assert!((actual - expected).abs() <= expected * relative_tolerance, "{actual} is not near {expected}");
}

#[test]
fn uniform_profiles_span_their_ranges() {
    for (profile, operation, minimum_ms, maximum_ms) in [
        (StorageProfile::Brief, Operation::Put, 30.0, 80.0),
        (StorageProfile::Express, Operation::Put, 5.0, 10.0),
        (StorageProfile::Zonal, Operation::Put, 5.0, 10.0),
        (StorageProfile::S3, Operation::Get, 10.0, 30.0),
        (StorageProfile::Tail, Operation::List, 20.0, 60.0),
        (StorageProfile::None, Operation::Get, 0.0, 0.0),
    ] {
        let latencies = sample_sorted_ms(profile, operation, 1_000_000);
        assert_near(latencies[0], minimum_ms, 0.001);
        assert_near(latencies[SAMPLE_COUNT / 2], (minimum_ms + maximum_ms) / 2.0, 0.01);
        assert_near(latencies[SAMPLE_COUNT - 1], maximum_ms, 0.001);
    }
}

#[test]
fn put_is_applied_at_a_uniform_instant_within_its_latency() {
    let timings = sample_timings(StorageProfile::Brief, Operation::Put, 0, Duration::ZERO);
    assert!(timings.iter().all(|timing| timing.apply_after <= timing.reply_after));
    let early_count = timings.iter().filter(|timing| timing.apply_after < timing.reply_after / 4).count();
    assert_near(early_count as f64 / SAMPLE_COUNT as f64, 0.25, 0.02);
}

#[test]
fn tail_adds_transfer_time_and_outliers() {
    let latencies = sample_sorted_ms(StorageProfile::Tail, Operation::Put, 800_000);
    assert_near(latencies[0], 40.0, 0.001);
    let outliers = &latencies[latencies.partition_point(|&latency| latency <= 90.0)..];
    assert_near(outliers.len() as f64 / SAMPLE_COUNT as f64, 0.01, 0.1);
    assert!(outliers.iter().all(|latency| (240.0..1_090.0).contains(latency)));
}

#[test]
fn s3_has_the_specified_means_and_p99() {
    for (body_bytes, mean_ms) in [(0, 31.0), (4_000, 31.0), (128_000, 53.0), (512_000, 83.0), (8_512_000, 183.0)] {
        let latencies = sample_sorted_ms(StorageProfile::S3, Operation::Put, body_bytes);
        assert_near(latencies.iter().sum::<f64>() / SAMPLE_COUNT as f64, mean_ms, 0.01);
        assert_near(latencies[SAMPLE_COUNT * 99 / 100], 3.3 * mean_ms, 0.03);
    }
}

#[test]
fn log_normal_profiles_have_their_percentiles() {
    for (profile, operation, p50_ms, p99_ms) in [
        (StorageProfile::Slow, Operation::Put, 300.0, 1_000.0),
        (StorageProfile::Slow, Operation::Get, 70.0, 250.0),
        (StorageProfile::ZonalTail, Operation::Put, 6.5, 20.0),
    ] {
        let latencies = sample_sorted_ms(profile, operation, 0);
        assert_near(latencies[SAMPLE_COUNT / 2], p50_ms, 0.01);
        assert_near(latencies[SAMPLE_COUNT * 99 / 100], p99_ms, 0.03);
    }
}

#[test]
fn correlated_has_the_distribution_of_brief_and_similar_neighbours() {
    let sample_ms = |interval| -> Vec<f64> {
        let timings = sample_timings(StorageProfile::Correlated, Operation::Put, 0, interval);
        timings.iter().map(|timing| timing.reply_after.as_secs_f64() * 1e3).collect()
    };
    assert!(sample_ms(Duration::from_millis(1)).windows(2).all(|pair| (pair[0] - pair[1]).abs() < 5.0));
    let mut latencies = sample_ms(Duration::from_secs(1));
    latencies.sort_by(f64::total_cmp);
    for percent in [1, 25, 50, 99] {
        assert_near(latencies[SAMPLE_COUNT * percent / 100], 30.0 + percent as f64 / 2.0, 0.01);
    }
}

#[test]
fn zonal_is_fast_only_for_directory_buckets() {
    let now = Instant::now();
    let model = LatencyModel::new(StorageProfile::Zonal, 1, now);
    let sample_timing = |bucket| model.sample_timing(&create_request(Operation::Put, bucket, &["log/1"]), now);
    let (zonal, regional) = (sample_timing("zone--x-s3"), sample_timing("region"));
    assert!(zonal.reply_after <= Duration::from_millis(10) && zonal.lists_unordered);
    assert!(regional.reply_after >= Duration::from_millis(30) && !regional.lists_unordered);
}

#[test]
fn providers_admit_their_documented_rates() {
    for (profile, operation, expected_rate) in [
        (StorageProfile::S3, Operation::Put, 3_500.0),
        (StorageProfile::S3, Operation::Get, 5_500.0),
        (StorageProfile::Gcs, Operation::Delete, 1_000.0),
        (StorageProfile::Gcs, Operation::Get, 5_000.0),
    ] {
        // 10,000 requests/s for 20 s.
        let timings = sample_timings(profile, operation, 0, Duration::from_micros(100));
        let accepted_count = timings.iter().filter(|timing| timing.throttle.is_none()).count();
        assert_near(accepted_count as f64 / 20.0, expected_rate, 0.01);
    }
}

#[test]
fn a_bulk_delete_uses_the_write_rate_of_its_s3_prefix_or_gcs_bucket() {
    for (profile, throttle, other_prefix_throttle) in [
        (StorageProfile::S3, Throttle::SlowDown, None),
        (StorageProfile::Gcs, Throttle::TooManyRequests, Some(Throttle::TooManyRequests)),
    ] {
        let now = Instant::now();
        let model = LatencyModel::new(profile, 1, now);
        let get_throttle =
            |operation, keys| model.sample_timing(&create_request(operation, "bucket", keys), now).throttle;
        assert_eq!(get_throttle(Operation::BulkDelete, &["log/1"; 1_000]), None);
        assert_eq!(get_throttle(Operation::Put, &["log/2"]), Some(throttle));
        assert_eq!(get_throttle(Operation::Put, &["inbox/1"]), other_prefix_throttle);
        assert_eq!(get_throttle(Operation::Get, &["log/2"]), None);
    }
}

#[test]
fn slow_and_gcs_admit_one_write_of_a_key_per_second() {
    for profile in [StorageProfile::Slow, StorageProfile::Gcs] {
        let start = Instant::now();
        let model = LatencyModel::new(profile, 1, start);
        for (elapsed_ms, operation, key, expected) in [
            (0, Operation::Put, "log/1", None),
            (1, Operation::Put, "log/2", None),
            (2, Operation::Get, "log/1", None),
            (500, Operation::Put, "log/1", Some(Throttle::TooManyRequests)),
            (999, Operation::Delete, "log/1", Some(Throttle::TooManyRequests)),
            (1_000, Operation::Delete, "log/1", None),
        ] {
            let now = start + Duration::from_millis(elapsed_ms);
            assert_eq!(model.sample_timing(&create_request(operation, "bucket", &[key]), now).throttle, expected);
        }
    }
}

#[test]
fn degraded_episodes_slow_all_requests_and_fail_a_tenth() {
    // A GET takes 10-30 ms outside an episode and 40-120 ms inside one.
    let is_slow = |timing: &Timing| timing.reply_after >= Duration::from_millis(40);
    let timings = sample_timings(StorageProfile::Degraded, Operation::Get, 0, Duration::from_millis(1));
    let (slow, normal): (Vec<&Timing>, Vec<&Timing>) = timings.iter().partition(|timing| is_slow(timing));
    assert!(normal.iter().all(|timing| timing.throttle.is_none()));
    let failure_count = slow.iter().filter(|timing| timing.throttle.is_some()).count();
    assert_near(failure_count as f64 / slow.len() as f64, 0.1, 0.1);

    let mut runs: Vec<&[Timing]> = timings.chunk_by(|left, right| is_slow(left) == is_slow(right)).collect();
    runs.pop();
    assert!(runs.len() > 20);
    for run in runs {
        let expected_ms = if is_slow(&run[0]) { 1_000..=3_000 } else { 5_000..=15_000 };
        assert!(expected_ms.contains(&run.len()), "a period of {} ms", run.len());
    }
}

/// Offers twice the limit for 10 s, to a new directory each time, and returns the admitted requests per second.
fn measure_bucket_rate(model: &LatencyModel, operation: Operation, key_count: usize, limit: u32) -> f64 {
    let start = Instant::now();
    let admitted = (0..20 * limit).filter(|&index| {
        let key = format!("{index}/object");
        let (keys, now) = (vec![&*key; key_count], start + Duration::from_secs(1) * index / (2 * limit));
        model.sample_timing(&create_request(operation, "bucket", &keys), now).throttle.is_none()
    });
    admitted.count() as f64 / 10.0
}

#[test]
fn s3_bucket_limits_all_directories_together_and_counts_each_deleted_key() {
    let create_model = || LatencyModel::new(StorageProfile::S3Bucket, 1, Instant::now());
    for (operation, key_count, limit) in
        [(Operation::Put, 1, 3_500), (Operation::Get, 1, 5_500), (Operation::BulkDelete, 10, 350)]
    {
        assert_near(measure_bucket_rate(&create_model(), operation, key_count, limit), limit.into(), 0.02);
    }
    let unlimited_model = create_model().with_unlimited_client(Some("client".to_owned()));
    assert_eq!(measure_bucket_rate(&unlimited_model, Operation::Get, 1, 5_500), 11_000.0);
}

#[test]
fn only_a_get_on_s3_bucket_takes_longer_with_its_size() {
    for (profile, operation, expected_ms) in [
        (StorageProfile::S3Bucket, Operation::Get, 100),
        (StorageProfile::S3Bucket, Operation::List, 0),
        (StorageProfile::S3, Operation::Get, 0),
    ] {
        let (now, request) = (Instant::now(), create_request(operation, "bucket", &["log/1"]));
        let timing = LatencyModel::new(profile, 1, now).sample_timing(&request, now);
        assert_eq!(timing.get_download_time(8_000_000), Duration::from_millis(expected_ms));
    }
}

#[test]
fn a_request_to_a_distant_bucket_is_applied_after_half_of_the_round_trip() {
    let (now, bucket) =
        (Instant::now(), DistantBucket { name: "far".to_owned(), round_trip: Duration::from_millis(20) });
    let model = LatencyModel::new(StorageProfile::None, 1, now).with_distant_buckets(vec![bucket]);
    for (bucket, expected_ms) in [("far", [10, 20]), ("near", [0, 0])] {
        let timing = model.sample_timing(&create_request(Operation::Put, bucket, &["log/1"]), now);
        assert_eq!([timing.apply_after, timing.reply_after], expected_ms.map(Duration::from_millis));
    }
}
