//! The pacer's decisions, given synthetic PUT latencies and slot start times.

use super::*;

const BATCH_BYTES: usize = 14_000;
const PEAK_ENTRY_COUNT: usize = 60;

#[test]
fn repeats_deeply_where_size_costs_no_time() {
    let mut pacer = Pacer::new(SlotPolicy::default());
    record_puts(&mut pacer, 2000, |_, noise| 30.0 + 50.0 * noise);
    assert_eq!(get_mean_depth(&pacer, BATCH_BYTES), MAX_DEPTH);
}

#[test]
fn depth_falls_with_the_cost_of_size_and_recovers() {
    let mut pacer = Pacer::new(SlotPolicy::default());
    let mut learn_depth = |milliseconds_per_kilobyte: f64| {
        record_puts(&mut pacer, 6000, |kilobytes, noise| 30.0 + 50.0 * noise + kilobytes * milliseconds_per_kilobyte);
        get_mean_depth(&pacer, BATCH_BYTES)
    };
    assert!((3..=4).contains(&learn_depth(0.18)));
    assert_eq!(learn_depth(2.0), 1);
    assert_eq!(learn_depth(0.0), MAX_DEPTH);
}

#[test]
fn sudden_rise_in_latency_cuts_the_depth() {
    let mut pacer = Pacer::new(SlotPolicy::default());
    record_puts(&mut pacer, 1000, |_, noise| 30.0 + 50.0 * noise);
    record_puts(&mut pacer, 16, |_, noise| 120.0 + 200.0 * noise);
    assert!(get_mean_depth(&pacer, BATCH_BYTES) <= 2);
}

#[test]
fn large_repeats_return_gradually_after_congestion() {
    let mut pacer = Pacer::new(SlotPolicy::default());
    let depths = [(1000, 50.0), (50, 200.0), (100, 50.0), (1000, 50.0)].map(|(put_count, latency_ms)| {
        (0..put_count).for_each(|_| pacer.record_put_success(100_000, Duration::from_secs_f64(latency_ms / 1e3)));
        get_mean_depth(&pacer, 50_000)
    });
    assert_eq!(depths, [6, 2, 2, 6]);
}

#[test]
fn large_batches_are_repeated_less_deeply() {
    let pacer = Pacer::new(SlotPolicy::default());
    assert_eq!([50_000, 220_000, 300_000].map(|batch_bytes| get_mean_depth(&pacer, batch_bytes)), [6, 2, 1]);
}

#[test]
fn late_slots_stop_repeats_until_the_leader_catches_up() {
    let mut pacer = Pacer::new(SlotPolicy::default());
    start_slots(&mut pacer, 300, Duration::from_millis(3), PEAK_ENTRY_COUNT, false);
    assert_eq!(pacer.get_repeat_limit(SlotNumber(0), BATCH_BYTES), RepeatLimit { batch_count: 0, byte_count: 0 });
    start_slots(&mut pacer, 300, Duration::from_micros(200), PEAK_ENTRY_COUNT, false);
    assert_eq!(get_mean_depth(&pacer, BATCH_BYTES), MAX_DEPTH);
}

#[test]
fn waiting_for_writes_or_for_the_window_is_no_cpu_shortage() {
    for (entry_count, is_window_full) in [(1, false), (PEAK_ENTRY_COUNT, true)] {
        let mut pacer = Pacer::new(SlotPolicy::default());
        start_slots(&mut pacer, 300, Duration::from_millis(50), entry_count, is_window_full);
        assert_eq!(get_mean_depth(&pacer, BATCH_BYTES), MAX_DEPTH);
    }
}

#[test]
fn timer_delay_does_not_change_the_slot_rate() {
    let mut pacer = create_busy_pacer();
    let duration = start_slots(&mut pacer, 1000, Duration::from_micros(500), PEAK_ENTRY_COUNT, false);
    assert_eq!(duration, pacer.policy.slot_interval * 1000);
}

#[test]
fn each_retry_replaces_one_slot() {
    let mut pacer = create_busy_pacer();
    let due_at = pacer.get_next_slot_time();
    (0..10).for_each(|_| pacer.record_retry());
    start_slots(&mut pacer, 100, Duration::ZERO, PEAK_ENTRY_COUNT, false);
    let slot_count = (pacer.get_next_slot_time() - due_at).div_duration_f64(pacer.policy.slot_interval);
    assert_eq!(slot_count.round(), 110.0);
}

#[test]
fn errors_stretch_the_interval_and_successes_restore_it() {
    let mut pacer = create_busy_pacer();
    (0..10).for_each(|_| pacer.record_put_failure());
    let get_interval = |pacer: &Pacer| pacer.get_next_slot_time() - pacer.last_slot_at.unwrap();
    assert_eq!(get_interval(&pacer), pacer.policy.slot_interval * 4);
    record_puts(&mut pacer, 100, |_, _| 50.0);
    assert_eq!(get_interval(&pacer), pacer.policy.slot_interval);
}

#[test]
fn only_sequential_callers_skip_the_wait_for_more_entries() {
    for (entry_counts, interval_count) in [([1, 1, 1], 1), ([4, 4, 4], 1), ([2, 1, 2], MAX_INTERVAL_FACTOR)] {
        let mut pacer = Pacer::new(SlotPolicy::default());
        for entry_count in entry_counts.repeat(20) {
            pacer.record_slot(pacer.get_next_slot_time(), entry_count, false);
        }
        let (last_slot_at, interval) = (pacer.last_slot_at.unwrap(), pacer.policy.slot_interval);
        assert_eq!(pacer.get_idle_slot_time() - last_slot_at, interval * interval_count);
        assert_eq!(pacer.get_next_slot_time() - last_slot_at, interval * MAX_INTERVAL_FACTOR);
    }
}

fn create_busy_pacer() -> Pacer {
    let mut pacer = Pacer::new(SlotPolicy::default());
    start_slots(&mut pacer, 100, Duration::ZERO, PEAK_ENTRY_COUNT, false);
    pacer
}

/// Starts each slot `delay` after it is due. Returns how far the due time advanced.
fn start_slots(
    pacer: &mut Pacer,
    slot_count: u32,
    delay: Duration,
    entry_count: usize,
    is_window_full: bool,
) -> Duration {
    let first_due_at = pacer.get_next_slot_time();
    for _ in 0..slot_count {
        pacer.record_slot(pacer.get_next_slot_time() + delay, entry_count, is_window_full);
    }
    pacer.get_next_slot_time() - first_due_at
}

/// Records PUTs at the pacer's own depth. `get_latency_ms` takes the size in kB and a noise term from 0 to 1.
fn record_puts(pacer: &mut Pacer, put_count: u64, get_latency_ms: impl Fn(f64, f64) -> f64) {
    for index in 0..put_count {
        let batch_count = pacer.get_repeat_limit(SlotNumber(index), BATCH_BYTES).batch_count + 1;
        let byte_count = batch_count * (BATCH_BYTES - 2000 + 1000 * (index % 5) as usize);
        let noise = (index as f64 * std::f64::consts::SQRT_2).fract();
        pacer.record_put_success(
            byte_count,
            Duration::from_secs_f64(get_latency_ms(byte_count as f64 / 1e3, noise) / 1e3),
        );
    }
}

fn get_mean_depth(pacer: &Pacer, batch_bytes: usize) -> usize {
    (0..2).map(|index| pacer.get_repeat_limit(SlotNumber(index), batch_bytes).batch_count).sum::<usize>() / 2
}

/// Keeps the window full of PUTs of 100 kB, and returns how many of them it holds after `put_count` more have ended.
fn cycle_puts(window: &mut PutWindow, in_flight_count: &mut usize, put_count: usize, is_queueing: bool) -> usize {
    window.is_link_queueing = is_queueing;
    for _ in 0..put_count {
        while *in_flight_count == 0 || window.get_spare_bytes() >= 100_000 {
            window.record_put_start(100_000);
            *in_flight_count += 1;
        }
        window.record_put_end(100_000);
        *in_flight_count -= 1;
    }
    *in_flight_count
}

#[test]
fn queueing_link_stops_repeats_and_they_return_slowly_at_first() {
    let (mut pacer, mut in_flight_count) = (Pacer::new(SlotPolicy::default()), 0);
    cycle_puts(&mut pacer.put_window, &mut in_flight_count, 200, true);
    assert_eq!(pacer.get_repeat_limit(SlotNumber(0), BATCH_BYTES).byte_count, 0);
    let counts = [500, 500].map(|put_count| cycle_puts(&mut pacer.put_window, &mut in_flight_count, put_count, false));
    assert!(counts[0] <= 5 && counts[1] >= 30, "{counts:?}");
}

#[test]
fn lasting_rise_in_latency_counts_as_delay_only_while_the_link_queues() {
    for (is_link_queueing, expected_delay_ms) in [(true, 49), (false, 0)] {
        let mut pacer = Pacer::new(SlotPolicy::default());
        record_puts(&mut pacer, 200, |_, _| 50.0);
        pacer.put_window.is_link_queueing = is_link_queueing;
        record_puts(&mut pacer, 2000, |_, _| 99.5);
        assert_eq!(pacer.get_put_delay().as_millis(), expected_delay_ms);
    }
}
