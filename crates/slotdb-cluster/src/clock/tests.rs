use slotdb_format::ids::SlotNumber;
use slotdb_format::store::StoredObject;
use slotdb_format::stored::lease::Lease;

use super::*;

const ORIGIN: Timestamp = Timestamp(1_800_000_000_000);
const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 86_400_000;

fn create_now(monotonic_ms: i64, wall_ms: i64) -> Now {
    Now { instant: Instant(((monotonic_ms + 2 * DAY_MS) * 1000) as u64), wall_clock: ORIGIN.add_offset_ms(wall_ms) }
}

/// The store read `store_ms` at the start of a request that took `duration_ms`.
fn create_store_sample(now: Now, store_ms: i64, duration_ms: i64) -> StoreClockSample {
    let sent_at = now.instant - Duration::from_millis(duration_ms as u64);
    let store_time = ORIGIN.add_offset_ms(store_ms.div_euclid(1000) * 1000);
    StoreClockSample { sent_at, answered_at: now.instant, store_time }
}

fn create_sample([monotonic_ms, wall_ms, store_ms]: [i64; 3], duration_ms: i64) -> ClockSample {
    let now = create_now(monotonic_ms, wall_ms);
    let sample = create_store_sample(now, store_ms - duration_ms, duration_ms);
    ClockSample { now, store_time: TimeRange::from_store_sample(sample, now.instant), peer_time: None }
}

/// The log time after each sample of the monotonic, the wall and the store's clock, all of which start at 0.
fn compute_times_ms(readings: impl IntoIterator<Item = [i64; 3]>, duration_ms: i64) -> Vec<i64> {
    let mut estimate = Estimate::new(create_sample([0; 3], 0));
    let compute_time_ms = |readings| {
        estimate = compute_log_time(&estimate, &create_sample(readings, duration_ms));
        estimate.time.get_offset_ms(ORIGIN)
    };
    readings.into_iter().map(compute_time_ms).collect()
}

#[test]
fn right_clocks_give_the_true_time_with_any_sample_and_after_a_reboot() {
    for (true_ms, duration_ms) in
        [60_000, 60_499, 60_999].into_iter().flat_map(|ms| [0, 900, 2999, 9000].map(|d| (ms, d)))
    {
        for monotonic_ms in [true_ms, 0, -DAY_MS, 9 * DAY_MS] {
            assert_eq!(compute_times_ms([[monotonic_ms, true_ms, true_ms]], duration_ms), [true_ms], "{monotonic_ms}");
        }
    }
}

#[test]
fn step_of_any_one_clock_does_not_move_log_time() {
    for (clock_index, step_ms) in (0..3).flat_map(|index| [(index, DAY_MS), (index, -MINUTE_MS / 2)]) {
        let mut readings = [MINUTE_MS; 3];
        readings[clock_index] += step_ms;
        assert_eq!(compute_times_ms([readings], 0), [MINUTE_MS], "{readings:?}");
    }
}

#[test]
fn reboot_with_one_wrong_clock_counts_the_downtime_to_within_a_sample_and_never_more() {
    for (wall_ms, store_ms) in [(DAY_MS, 0), (-DAY_MS, 0), (0, DAY_MS), (0, -DAY_MS)] {
        let time_ms = compute_times_ms([[-DAY_MS, MINUTE_MS + wall_ms, MINUTE_MS + store_ms]], 0)[0];
        assert!((MINUTE_MS - 1100..=MINUTE_MS).contains(&time_ms), "{wall_ms} {store_ms}: time_ms is {time_ms}");
    }
}

#[test]
fn backward_step_of_both_clocks_does_not_move_log_time_back() {
    assert_eq!(compute_times_ms([[10, 10 - DAY_MS, 10 - DAY_MS], [1010, 1010 - DAY_MS, 1010 - DAY_MS]], 0), [0, 990]);
}

#[test]
fn small_steps_of_the_wall_clock_do_not_accumulate() {
    for step_ms in [150, 1100] {
        let readings = (1..100).map(|count| [count * 2370, count * (2370 + step_ms), count * 2370]);
        for (time_ms, count) in compute_times_ms(readings, 0).into_iter().zip(1..) {
            assert!((time_ms - count * 2370).abs() <= 1100, "step_ms is {step_ms}, count is {count}: {time_ms}");
        }
    }
}

#[test]
fn fast_machine_leads_by_at_most_the_width_of_a_sample() {
    let mut estimate = Estimate::new(create_sample([0; 3], 0));
    for index in 1..100 {
        let (true_ms, duration_ms) = (index * 4000, if index % 14 == 0 { 0 } else { 2700 });
        // The request waits before the store reads its clock.
        let sample = create_sample([true_ms * 108 / 100, true_ms * 108 / 100, true_ms + duration_ms], duration_ms);
        let store_time =
            TimeRange::from_store_sample(create_store_sample(sample.now, true_ms, duration_ms), sample.now.instant);
        estimate = compute_log_time(&estimate, &ClockSample { store_time, ..sample });
        let lead_ms = estimate.time.get_offset_ms(ORIGIN) - true_ms;
        assert!(lead_ms <= 1100 + duration_ms * 9 / 8 + 1, "lead_ms is {lead_ms} at {true_ms}");
    }
}

#[test]
fn lag_closes_at_one_percent_and_never_in_a_step() {
    for lag_ms in [990, 7000, -7000, DAY_MS] {
        let mut estimate = Estimate::new(create_sample([0; 3], 0));
        estimate.shift_time(-lag_ms);
        estimate.record.lag_ms = lag_ms;
        for second in 1..=60 {
            estimate = compute_log_time(&estimate, &create_sample([second * 1000; 3], 0));
        }
        assert_eq!(estimate.time.get_offset_ms(ORIGIN), MINUTE_MS - lag_ms + 600 * lag_ms.signum());
    }
}

/// The lease of a leader of release 0.4.0. All times count from `ORIGIN`.
fn create_lease([log_ms, wall_ms, store_ms]: [i64; 3], stored_ms: i64) -> StoredObject {
    let [log_time, wall_clock, store_time] = [log_ms, wall_ms, store_ms].map(|ms| ORIGIN.add_offset_ms(ms));
    let lease = Lease { node_id: NodeId(2), ..Lease::new_without_holder(SlotNumber(0)) };
    let bytes = lease.encode(Some(ClockReading { log_time, wall_clock, store_time }));
    StoredObject { bytes, version: Default::default(), modified_at: ORIGIN.add_offset_ms(stored_ms) }
}

/// A node with right clocks starts at `true_ms` on a database at cluster version 4, and takes over.
fn take_over_at_version_4(lease: StoredObject, head_ms: i64, true_ms: i64) -> (LogClock, Now) {
    let (now, catalog, head_time) = (create_now(0, true_ms), Catalog::default(), ORIGIN.add_offset_ms(head_ms));
    let legacy = LegacyClock { lease: Some(lease.clone()), ..LegacyClock::default() };
    let mut clock = LogClock::new(now, create_store_sample(now, true_ms, 0), legacy, head_time, &catalog);
    clock.record_lease_response(&StoreResponse::Found(lease), NodeId(1));
    clock.follow_log(now, (head_time, &catalog), false);
    clock.start_sequencing(head_time);
    (clock, now)
}

fn is_time_valid(clock: &LogClock, time_ms: i64) -> bool {
    let (time, log) = (ORIGIN.add_offset_ms(time_ms), clock.get_leader_clock(Instant(0)).unlogged.unwrap());
    assert_eq!(clock.check_read_time(time, &Catalog::default()), log.check_read_time(time));
    log.check_read_time(time).is_ok()
}

#[test]
fn upgrade_with_right_clocks_counts_the_exact_downtime_and_refuses_no_time() {
    for (store_ms, true_ms) in [0, -999, -3999].into_iter().flat_map(|ms| [1500, 60_000, 60_999].map(|time| (ms, time)))
    {
        let (clock, now) = take_over_at_version_4(create_lease([0, 0, store_ms], 0), 900, true_ms);
        assert_eq!(clock.get_time(now.instant), now.wall_clock, "{store_ms} {true_ms}");
        let log = clock.get_leader_clock(now.instant).unlogged.unwrap();
        assert!(log.is_equivalent_to(&ClockLog::default()), "{store_ms} {true_ms}: {log:?}");
    }
}

#[test]
fn upgrade_keeps_a_difference_from_real_time_and_refuses_its_times() {
    for lag_ms in [7000, -7000] {
        let (clock, now) = take_over_at_version_4(create_lease([0, lag_ms, lag_ms - 500], lag_ms), 0, MINUTE_MS);
        assert_eq!(clock.get_time(now.instant), now.wall_clock.add_offset_ms(-lag_ms));
        assert!(!is_time_valid(&clock, -DAY_MS) && !is_time_valid(&clock, MINUTE_MS));
    }
}

/// A lease that was stored 50 s after its reading is a renewal of release 0.3.0.
#[test]
fn upgrade_refuses_the_period_without_a_reading_until_the_takeover() {
    for (head_ms, stored_ms, is_valid) in [(15_000, 0, true), (50_000, 0, false), (50_000, 50_000, true)] {
        let (clock, _) = take_over_at_version_4(create_lease([0; 3], stored_ms), head_ms, 51_000);
        let results = [-1, head_ms, 53_000].map(|time_ms| is_time_valid(&clock, time_ms));
        assert_eq!(results, [true, is_valid, true], "{head_ms} {stored_ms}");
    }
}

#[test]
fn follower_that_was_behind_learns_the_period_without_a_reading_from_its_leader() {
    let (lease, catalog) = (create_lease([0; 3], 0), Catalog::default());
    let (leader, now) = take_over_at_version_4(lease.clone(), 50_000, 51_000);
    let legacy = LegacyClock { lease: Some(lease), ..LegacyClock::default() };
    let mut follower = LogClock::new(now, create_store_sample(now, 51_000, 0), legacy, ORIGIN, &catalog);
    assert_eq!(follower.answer_request(now.instant, now.instant).count(), 0);
    for message in leader.answer_request(now.instant, now.instant) {
        match message {
            PeerMessage::InheritedPeriod(period) => follower.inherit_period(*period),
            PeerMessage::LogTime { time, store_time, .. } => {
                follower.record_leader_time(now, now.instant, time, store_time)
            }
            message => panic!("unexpected {message:?}"),
        }
    }
    assert!(!is_time_valid(&follower, 50_000) && is_time_valid(&follower, 53_000));
}

#[test]
fn lag_that_release_0_4_0_stores_after_the_start_is_refused_and_converted() {
    let (mut clock, now) = take_over_at_version_4(create_lease([0; 3], 0), 900, MINUTE_MS);
    assert!(is_time_valid(&clock, 500) && !clock.has_time_lags_at(now.instant));
    assert_eq!([(); 2].map(|()| clock.poll_time_lags_read(now.instant).is_some()), [true, false]);
    clock.handle_time_lags_response(TimeLagsTag::Read { sent_at: now.instant }, &StoreResponse::Failed);
    assert!(!clock.has_time_lags_at(now.instant));
    let mut time_lags = slotdb_format::stored::clock_log::InvalidTimes::default();
    time_lags.add_ranges([ORIGIN..=ORIGIN.add_offset_ms(600)]);
    let object =
        StoredObject { bytes: slotdb_format::legacy::clock::encode_time_lags(&time_lags), ..create_lease([0; 3], 0) };
    clock.handle_time_lags_response(TimeLagsTag::Read { sent_at: now.instant }, &StoreResponse::Found(object));
    assert!(!is_time_valid(&clock, 500) && clock.has_time_lags_at(now.instant));
    assert!(!clock.has_time_lags_at(now.instant + MAX_SAMPLE_AGE));
}

/// Two wrong machines have outvoted the store, and the next leader has right clocks.
#[test]
fn wrong_lag_in_the_record_does_not_move_log_time_past_the_store() {
    let mut previous = Estimate { instant: Instant::NEVER, ..Estimate::new(create_sample([0; 3], 0)) };
    (previous.record.wall_offset_ms, previous.record.lag_ms) = (-DAY_MS, -DAY_MS);
    let time_ms = compute_log_time(&previous, &create_sample([MINUTE_MS; 3], 0)).time.get_offset_ms(ORIGIN);
    assert!((MINUTE_MS - 1100..=MINUTE_MS).contains(&time_ms), "time_ms is {time_ms}");
}

#[test]
fn new_database_is_accurate_with_any_skew_below_the_limit() {
    for (store_ms, phase_ms) in
        [-1800, -1500, 1500, 1800].into_iter().flat_map(|ms| [0, 499, 999].map(|phase| (ms, phase)))
    {
        let mut estimate = Estimate::new(create_sample([phase_ms, phase_ms, phase_ms + store_ms], 0));
        for time_ms in (phase_ms..10_000).step_by(170) {
            estimate = compute_log_time(&estimate, &create_sample([time_ms, time_ms, time_ms + store_ms], 0));
            assert!(estimate.record.is_accurate(), "{store_ms} {phase_ms}: {estimate:?}");
        }
    }
}

/// The lease is from before the lag, and only the leader's answer shows it.
#[test]
fn node_that_joins_a_lag_at_version_4_refuses_all_earlier_times() {
    let (now, catalog, head_time) = (create_now(0, MINUTE_MS), Catalog::default(), ORIGIN.add_offset_ms(50_000));
    let sample = create_store_sample(now, MINUTE_MS, 0);
    let mut clock = LogClock::new(now, sample, LegacyClock::default(), head_time, &catalog);
    clock.record_lease_response(&StoreResponse::NotFound, NodeId(1));
    clock.record_store_sample(now, sample);
    clock.record_leader_time(now, now.instant, head_time, now.wall_clock..=now.wall_clock);
    clock.record_store_sample(now, sample);
    assert!(!is_time_valid(&clock, 40_000));
}

#[test]
fn reading_that_a_candidate_took_before_its_lease_gives_the_exact_downtime() {
    for delay_ms in [0, 150, 320, 1500] {
        let (mut object, log_time) = (create_lease([0; 3], 0), ORIGIN);
        let renewed_at = create_now(delay_ms - 5000, 0).instant;
        let lease = Lease { node_id: NodeId(2), renewed_at, ..Lease::new_without_holder(SlotNumber(0)) };
        object.bytes = lease.encode(Some(ClockReading {
            log_time,
            wall_clock: log_time,
            store_time: log_time.add_offset_ms(-900),
        }));
        let (clock, now) = take_over_at_version_4(object, 0, 5000);
        assert_eq!(clock.get_time(now.instant), now.wall_clock, "delay_ms is {delay_ms}");
    }
}
