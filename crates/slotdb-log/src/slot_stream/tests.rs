//! The latency and the cost of the slot policy, in simulated time, on models of several stores.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;
use rand_distr::StandardNormal;
use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{StoreResponse, StoredObject};
use slotdb_format::time::Instant;

use super::store_model::{Load, Model, Report, Scenario};
use super::{SlotStream, StreamEvent};
use crate::policy::{Pacer, SlotPolicy};

/// Asserts a condition on a report, and prints the report if it does not hold.
macro_rules! assert_report {
    ($report:ident, $condition:expr) => {
        assert!($condition, "{}: {:?}", stringify!($condition), $report)
    };
}

/// The floor at one slot a millisecond is 38.1 / 50.0 ms.
#[test]
fn peak_load_reaches_the_floor_of_a_store_with_independent_latencies() {
    for measured_seconds in [(0, 1), (2, 12)] {
        let report = run_with(|scenario| scenario.measured_seconds = measured_seconds);
        assert_report!(report, report.p50_ms < 39.0 && report.p99_ms < 51.0 && report.put_rate <= 1000.0);
    }
}

#[test]
fn slot_interval_caps_the_requests_with_their_retries() {
    let report = run_with(|scenario| {
        scenario.policy.slot_interval = Duration::from_micros(4150);
        scenario.sample_latency_ms = sample_outliers_ms;
    });
    assert_report!(report, (240.0..241.1).contains(&report.put_rate) && report.p99_ms < 70.0);
}

#[test]
fn higher_load_pays_less_for_each_write_on_any_store() {
    for sample_latency_ms in [sample_uniform_ms, sample_size_dependent_ms, sample_zonal_ms] {
        let writes_per_put = [500.0, 2000.0, 5000.0, 15_000.0, 100_000.0].map(|rate| {
            let report = run_with(|scenario| {
                (scenario.load, scenario.sample_latency_ms) = (Load::Open(rate), sample_latency_ms)
            });
            report.write_rate / report.put_rate
        });
        assert!(writes_per_put[0] > 9.5 && writes_per_put.is_sorted(), "{writes_per_put:?}");
    }
}

#[test]
fn repeats_follow_the_reordering_of_the_store() {
    let report = run_with(|scenario| scenario.sample_latency_ms = sample_size_dependent_ms);
    assert_report!(report, report.p99_ms < 32.0 && report.copy_count < 11.0);
    let report = run_with(|scenario| scenario.sample_latency_ms = sample_zonal_ms);
    assert_report!(report, report.p99_ms < 10.3 && report.copy_count < 5.5);
}

#[test]
fn store_that_lands_puts_in_order_gets_few_slots_and_one_repeat() {
    let report = run_with(|scenario| scenario.sample_latency_ms = sample_correlated_ms);
    assert_report!(report, report.put_rate < 270.0 && report.copy_count < 2.1 && report.p99_ms < 84.0);
}

#[test]
fn slow_store_gets_no_more_slots_than_the_window_holds() {
    let report = run_with(|scenario| {
        (scenario.sample_latency_ms, scenario.policy.initial_put_latency) = (sample_slow_ms, Duration::from_millis(210))
    });
    assert_report!(report, report.put_rate < 220.0 && report.p99_ms < 400.0);
}

#[test]
fn refused_hedges_do_not_slow_the_log() {
    let report = run_with(|scenario| (scenario.sample_latency_ms, scenario.limits_keys) = (sample_outliers_ms, true));
    assert_report!(report, report.failure_rate > 5.0 && report.put_rate > 990.0 && report.p99_ms < 53.0);
}

#[test]
fn bursts_of_blocking_callers_are_repeated_in_further_slots() {
    let report = run_with(|scenario| scenario.load = Load::Closed(400));
    assert_report!(report, report.write_rate > 10_000.0 && report.write_rate > 10.0 * report.put_rate);
}

#[test]
fn sequential_caller_neither_waits_for_more_entries_nor_pays_for_repeats() {
    let report = run_with(|scenario| (scenario.load, scenario.sample_latency_ms) = (Load::Closed(1), sample_zonal_ms));
    assert_report!(report, report.p99_ms < 10.2 && report.put_rate < report.write_rate + 1.0);
}

#[test]
fn high_load_gets_fewer_slots_and_repeats() {
    for (rate, max_put_rate, max_copy_count) in [(100_000.0, 350.0, 7.0), (600_000.0, 200.0, 1.1)] {
        let report = run_with(|scenario| scenario.load = Load::Open(rate));
        assert_report!(report, report.put_rate < max_put_rate && report.copy_count < max_copy_count);
    }
}

/// The floors are 26.4 / 37 and 31 / 44 ms. At 14 MB/s, slots that fill the byte limit give about twice that.
#[test]
fn high_load_keeps_its_slots_small_if_size_costs_time() {
    for (entry_bytes, max_p99_ms) in [(80, 41.0), (140, 49.0)] {
        let report = run_with(|scenario| {
            (scenario.load, scenario.entry_bytes) = (Load::Open(100_000.0), entry_bytes);
            scenario.sample_latency_ms = sample_size_dependent_ms;
        });
        assert_report!(report, report.p99_ms < max_p99_ms && report.put_rate > 990.0 && report.copy_count < 9.0);
    }
}

/// Without the queue's report the writer has only the latency of its PUTs, as a leader without followers does.
#[test]
fn repeats_yield_to_a_slow_link() {
    for (megabytes_per_second, reports_link_queue, max_p99_ms) in
        [(5.0, true, 115.0), (20.0, true, 100.0), (20.0, false, 160.0)]
    {
        let report = run_with(|scenario| {
            (scenario.link_bytes_per_second, scenario.reports_link_queue) =
                (megabytes_per_second * 1e6, reports_link_queue)
        });
        assert_report!(report, report.p99_ms < max_p99_ms && report.write_rate > 14_800.0);
    }
}

#[test]
fn short_link_delay_counts_only_until_the_byte_limit_has_doubled_after_a_long_one() {
    let mut pacer = Pacer::new(SlotPolicy::default());
    // Completes `put_count` PUTs of 10 kB while 2 MB stay in flight.
    pacer.record_put_start(2_000_000);
    let mut run_puts = |delay_ms, put_count| {
        for _ in 0..put_count {
            pacer.set_link_delay(Duration::from_millis(delay_ms));
            pacer.record_put_start(10_000);
            pacer.record_put_end(10_000);
        }
        pacer.is_link_queueing
    };
    let steps = [(15, 1), (25, 200), (0, 2_000), (15, 1), (0, 20_000), (15, 1)];
    assert_eq!(
        steps.map(|(delay_ms, put_count)| run_puts(delay_ms, put_count)),
        [false, true, false, true, false, false]
    );
}

#[test]
fn lag_of_the_followers_costs_repeats_only_if_the_puts_are_delayed_too() {
    for (latency_ms, expected_count) in [(50, 2), (70, 0)] {
        let (mut pacer, mut now) = (Pacer::new(SlotPolicy::default()), Instant(1_000_000));
        pacer.record_put_start(1_000_000);
        for (delay_ms, latency_ms) in [[(0, 50); 500], [(30, latency_ms); 500]].concat() {
            now = now + Duration::from_millis(1);
            pacer.set_link_delay(Duration::from_millis(delay_ms));
            pacer.record_put_start(10_000);
            pacer.record_put_end(10_000);
            pacer.record_put_success(now, now - Duration::from_millis(latency_ms), 10_000);
        }
        assert_eq!(pacer.select_repeats(now, &[(now, 10_000); 2]).len(), expected_count, "at {latency_ms} ms");
    }
}

#[test]
fn request_rate_follows_a_store_that_throttles() {
    let report = run_with(|scenario| scenario.get_max_put_rate = |_| 100.0);
    assert_report!(report, report.put_rate < 125.0 && report.p99_ms < 100.0);
}

/// Without repeats in the episodes, p99 is over 400 ms.
#[test]
fn store_that_slows_down_and_fails_at_random_keeps_its_repeats() {
    let report = run_with(|scenario| {
        (scenario.sample_latency_ms, scenario.measured_seconds) = (sample_degraded_ms, (2, 122));
        scenario.get_failure_share = |seconds| if is_in_episode(seconds) { 0.1 } else { 0.0 };
    });
    assert_report!(report, report.p99_ms < 250.0);
}

/// Single PUTs have a p99 of 79.5 ms.
#[test]
fn large_batches_are_repeated_and_leave_the_interval_short() {
    for entry_bytes in [2_000, 60_000, 1_000_000] {
        let report = run_with(|scenario| scenario.bulk_load = Some((entry_bytes, 16e6)));
        assert_report!(report, report.p99_ms < 68.0 && report.put_rate > 990.0);
    }
}

#[test]
fn outage_gets_few_requests_and_the_rate_returns_within_a_second() {
    let get_max_put_rate = |seconds| if (2.0..5.0).contains(&seconds) { 0.0 } else { f64::INFINITY };
    let report =
        run_with(|scenario| (scenario.get_max_put_rate, scenario.measured_seconds) = (get_max_put_rate, (3, 6)));
    assert_report!(report, report.failure_rate * 3.0 / 2.0 < 60.0);
    let report =
        run_with(|scenario| (scenario.get_max_put_rate, scenario.measured_seconds) = (get_max_put_rate, (6, 7)));
    assert_report!(report, report.put_rate > 990.0 && report.p99_ms < 53.0);
}

#[test]
fn lasting_rise_in_latency_counts_as_delay_only_while_the_link_queues() {
    for (is_link_queueing, expected_delay_ms) in [(true, 45..=55), (false, 0..=2)] {
        let (mut pacer, mut sent_at) = (Pacer::new(SlotPolicy::default()), Instant(0));
        for (put_count, latency_ms, is_queueing) in [(200, 50, false), (2000, 100, is_link_queueing)] {
            pacer.is_link_queueing = is_queueing;
            for _ in 0..put_count {
                sent_at = sent_at + Duration::from_millis(10);
                pacer.record_put_success(sent_at + Duration::from_millis(latency_ms), sent_at, 1000);
            }
        }
        let delay = pacer.get_put_delay();
        assert!(expected_delay_ms.contains(&delay.as_millis()), "{delay:?} with is_link_queueing {is_link_queueing}");
    }
}

fn create_peak_scenario() -> Scenario {
    Scenario {
        policy: SlotPolicy::default(),
        load: Load::Open(15_000.0),
        entry_bytes: 170,
        sample_latency_ms: sample_uniform_ms,
        link_bytes_per_second: f64::INFINITY,
        reports_link_queue: true,
        get_max_put_rate: |_| f64::INFINITY,
        get_failure_share: |_| 0.0,
        bulk_load: None,
        limits_keys: false,
        measured_seconds: (2, 12),
    }
}

fn run_with(change: impl FnOnce(&mut Scenario)) -> Report {
    let mut scenario = create_peak_scenario();
    change(&mut scenario);
    Model::run_scenario(scenario)
}

fn sample_uniform_ms(random: &mut StdRng, _: f64, _: f64) -> f64 {
    random.random_range(30.0..80.0)
}

fn sample_outliers_ms(random: &mut StdRng, seconds: f64, kilobytes: f64) -> f64 {
    let outlier_ms = if random.random_bool(0.01) { random.random_range(200.0..1000.0) } else { 0.0 };
    sample_uniform_ms(random, seconds, kilobytes) + kilobytes / 80.0 + outlier_ms
}

fn sample_size_dependent_ms(random: &mut StdRng, _: f64, kilobytes: f64) -> f64 {
    let mean_ms = (30.0 + 0.18 * kilobytes).min(43.0 + 0.08 * kilobytes);
    mean_ms * (0.5 + 0.5 * (0.924 * random.sample::<f64, _>(StandardNormal) - 0.427).exp())
}

fn sample_correlated_ms(random: &mut StdRng, seconds: f64, _: f64) -> f64 {
    55.0 + 24.0 * (seconds * 2.0).sin() + random.random_range(-0.5..0.5)
}

fn sample_slow_ms(random: &mut StdRng, _: f64, _: f64) -> f64 {
    300.0 * (0.518 * random.sample::<f64, _>(StandardNormal)).exp()
}

fn sample_zonal_ms(random: &mut StdRng, _: f64, _: f64) -> f64 {
    random.random_range(5.0..10.0)
}

/// Two seconds of every twelve.
fn is_in_episode(seconds: f64) -> bool {
    seconds % 12.0 >= 10.0
}

fn sample_degraded_ms(random: &mut StdRng, seconds: f64, kilobytes: f64) -> f64 {
    sample_size_dependent_ms(random, seconds, kilobytes) * if is_in_episode(seconds) { 4.0 } else { 1.0 }
}

#[test]
fn claim_whose_put_timed_out_is_read_while_its_hedge_is_in_flight() {
    let (mut stream, bytes) = (SlotStream::new(SlotPolicy::default(), SlotNumber(0)), Bytes::from("claim"));
    stream.start_unpaced_slot(Instant(1), vec![bytes.clone()]);
    let (first_tag, _) = stream.poll_request(Instant(1)).unwrap();
    let now = stream.get_deadline();
    stream.poll_request(now).unwrap();
    assert_eq!(stream.handle_response(now, first_tag, StoreResponse::Failed), None);
    let (read_tag, _) = stream.poll_request(now).expect("a read is due");
    let object = StoredObject { bytes, version: Default::default(), modified_at: Default::default() };
    let event = stream.handle_response(now, read_tag, StoreResponse::Found(object));
    assert_eq!(event, Some(StreamEvent::Landed(SlotNumber(0))));
}

#[test]
fn unanswered_claim_is_hedged_five_times_in_three_hedge_delays() {
    let policy = SlotPolicy { initial_put_latency: Duration::from_millis(300), ..SlotPolicy::default() };
    let (mut stream, start) = (SlotStream::new(policy, SlotNumber(0)), Instant(1));
    stream.start_unpaced_slot(start, Vec::new());
    let times = (0..2700).map(|time_ms| start + Duration::from_millis(time_ms));
    assert_eq!(times.filter_map(|now| stream.poll_request(now)).count(), 6);
}

/// Starts 60 slots 1 ms apart on a store that was fast, and returns the number of PUTs and the time in ms until all
/// have landed. `get_response_ms` takes the start of a PUT, and returns the time of its response.
fn land_slots(mut get_response_ms: impl FnMut(u64) -> u64) -> (usize, u64) {
    let policy = SlotPolicy { initial_put_latency: Duration::from_millis(3), ..SlotPolicy::default() };
    let (mut stream, mut puts) = (SlotStream::after_claim(policy, SlotNumber(0)), Vec::new());
    for time_ms in 0..60_000 {
        let now = Instant(time_ms * 1000);
        if time_ms < 60 {
            stream.start_unpaced_slot(now, Vec::new());
        }
        for (_, tag) in puts.iter().filter(|(response_ms, _)| *response_ms == time_ms) {
            stream.handle_response(now, *tag, StoreResponse::Done);
        }
        if stream.get_complete_below() == SlotNumber(61) {
            return (puts.len(), time_ms);
        }
        puts.extend(std::iter::from_fn(|| stream.poll_request(now)).map(|(tag, _)| (get_response_ms(time_ms), tag)));
    }
    panic!("slot {} has not landed", stream.get_complete_below());
}

#[test]
fn slots_in_a_queue_share_their_hedges() {
    let mut queue_end_ms = 1000;
    let (put_count, _) = land_slots(|_| {
        queue_end_ms += 3;
        queue_end_ms
    });
    assert!(put_count <= 75, "put_count is {put_count}");
}

#[test]
fn lost_puts_are_all_sent_again_once_a_later_one_is_answered() {
    let (_, end_ms) = land_slots(|time_ms| if time_ms < 1000 { u64::MAX } else { time_ms + 3 });
    assert!(end_ms <= 1250, "end_ms is {end_ms}");
}

#[test]
fn stalls_of_a_fifth_of_the_puts_do_not_delay_a_hedge_by_their_length() {
    let (mut stream, mut now) = (SlotStream::after_claim(SlotPolicy::default(), SlotNumber(0)), Instant(1));
    for latency_ms in [2500, 30, 30, 30, 30].repeat(8) {
        stream.start_unpaced_slot(now, Vec::new());
        let (tag, _) = stream.poll_request(now).unwrap();
        now = now + Duration::from_millis(latency_ms);
        stream.handle_response(now, tag, StoreResponse::Done);
    }
    stream.start_unpaced_slot(now, Vec::new());
    stream.poll_request(now).unwrap();
    assert_eq!(stream.get_deadline() - now, Duration::from_millis(240));
}
