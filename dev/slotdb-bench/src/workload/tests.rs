use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};

use super::*;

#[test]
fn streams_depend_only_on_seed_and_worker_index() {
    let generate_requests = |seed, worker_index| -> Vec<Request> {
        Workload::new(&WorkloadArgs { seed, ..Default::default() }, worker_index, 4).take(100).collect()
    };
    assert_eq!(generate_requests(1, 0), generate_requests(1, 0));
    assert_ne!(generate_requests(1, 0), generate_requests(1, 1));
    assert_ne!(generate_requests(1, 1), generate_requests(2, 1));
}

#[test]
fn holds_are_both_granted_and_rejected_throughout_a_run() {
    let mut taken_seats = HashSet::new();
    let mut intervals = [(0_u32, 0_u32); 6];
    let requests = Workload::new(&WorkloadArgs::default(), 0, 1);
    for request in requests.take_while(|request| request.scheduled_at.as_secs() < 60) {
        let Action::Hold(Hold { seats, .. }) = request.action else { continue };
        let keys = || seats.get_numbers().map(|seat| (seats.event_id, seats.row, seat));
        let (hold_count, granted_count) = &mut intervals[request.scheduled_at.as_secs() as usize / 10];
        *hold_count += 1;
        if keys().all(|key| !taken_seats.contains(&key)) {
            taken_seats.extend(keys());
            *granted_count += 1;
        }
    }
    for (hold_count, granted_count) in intervals {
        assert!((19_000..21_000).contains(&hold_count), "{intervals:?}");
        assert!((35..70).contains(&(granted_count * 100 / hold_count)), "{intervals:?}");
    }
}

#[track_caller]
fn assert_near(name: &str, actual: f64, expected: f64, relative_tolerance: f64) {
    assert!((actual - expected).abs() <= expected * relative_tolerance, "{name} is {actual}, expected {expected}");
}

fn generate_national_requests(scale: f64, duration_s: u64) -> impl Iterator<Item = Request> {
    let requests = Workload::new(&WorkloadArgs::create_national(scale), 0, 1);
    requests.take_while(move |request| request.scheduled_at.as_secs() < duration_s)
}

#[test]
fn the_national_preset_has_its_rates_and_skew() {
    for scale in [1.0, 0.55] {
        let section_count = WorkloadArgs::create_national(scale).section_count;
        let (mut counts, mut seat_counts) = (HashMap::<&str, f64>::new(), HashSet::new());
        let mut count = |name| *counts.entry(name).or_default() += 1.0;
        for request in generate_national_requests(scale, 5) {
            match request.action {
                Action::Order(_) => count("orders"),
                Action::Read(_) => count("seat maps"),
                Action::ReadOrder { is_fresh, .. } => count(if is_fresh { "fresh reads" } else { "old reads" }),
                Action::Hold(Hold { seats, .. }) => {
                    count("holds");
                    seat_counts.insert(seats.seat_count);
                    if seats.event_id / section_count == 0 {
                        count("first event");
                    }
                }
            }
        }
        let rates = [("orders", 60e3), ("holds", 30e3), ("first event", 10e3), ("seat maps", 37.5e3)];
        for (name, rate) in rates.into_iter().chain([("fresh reads", 6_250.0), ("old reads", 6_250.0)]) {
            assert_near(name, counts[name] / 5.0, rate * scale, 0.02);
        }
        assert_eq!(seat_counts, (1..=8).collect());
    }
}

#[test]
fn three_quarters_of_the_national_holds_are_rejected_and_the_others_are_followed_up() {
    for (scale, duration_s) in [(0.55, 65), (0.05, 605)] {
        let format = WorkloadArgs::create_national(scale).get_order_format();
        let (mut taken_seats, mut releases) = (HashSet::new(), BinaryHeap::new());
        // Holds and grants in the warm-up and each third of the measurement, then confirmations and releases.
        let (mut intervals, mut follow_up_counts) = ([(0.0, 0.0); 4], [0.0; 2]);
        for Request { scheduled_at, action } in generate_national_requests(scale, duration_s) {
            let Action::Hold(hold @ Hold { seats, .. }) = action else { continue };
            while releases.peek().is_some_and(|Reverse((time, _))| *time <= scheduled_at) {
                taken_seats.remove(&releases.pop().unwrap().0.1);
            }
            let keys = || seats.get_numbers().map(|seat| (seats.event_id, seats.row, seat));
            let (hold_count, granted_count) = &mut intervals
                [scheduled_at.as_secs().checked_sub(5).map_or(0, |time_s| 1 + time_s * 3 / (duration_s - 5)) as usize];
            *hold_count += 1.0;
            if keys().any(|key| taken_seats.contains(&key)) {
                continue;
            }
            *granted_count += 1.0;
            taken_seats.extend(keys());
            let held_time = match hold.choose_follow_up(format) {
                (_, FollowUp::Confirm(_)) => {
                    follow_up_counts[0] += 1.0;
                    continue;
                }
                (think_time, FollowUp::Release) => {
                    follow_up_counts[1] += 1.0;
                    think_time
                }
                (_, FollowUp::Expire) => Duration::from_millis(CHECKOUT_TTL_MS.into()),
            };
            releases.extend(keys().map(|key| Reverse((scheduled_at + held_time, key))));
        }
        for (hold_count, granted_count) in &intervals[1..] {
            assert_near(&format!("the rejected share of {intervals:?}"), 1.0 - granted_count / hold_count, 0.75, 0.04);
        }
        let granted_count: f64 = intervals.iter().map(|interval| interval.1).sum();
        assert_near("the confirmed share", follow_up_counts[0] / granted_count, 0.57, 0.02);
        assert_near("the released share", follow_up_counts[1] / granted_count, 0.20, 0.02);
    }
}

#[test]
fn national_orders_have_their_sizes_and_are_half_compressible_json_under_uuids() {
    let select_order = |request: Request| if let Action::Order(order) = request.action { Some(order) } else { None };
    let orders: Vec<Order> = generate_national_requests(1.0, 5).filter_map(select_order).collect();
    let mut sizes: Vec<f64> = orders.iter().map(|order| order.body_bytes.into()).collect();
    sizes.sort_by(f64::total_cmp);
    assert_near("the median", sizes[sizes.len() / 2], 1_200.0, 0.01);
    assert_near("the mean", sizes.iter().sum::<f64>() / sizes.len() as f64, 2_400.0, 0.01);
    assert_near("the share over 8 kB", sizes.iter().filter(|&&size| size > 8e3).count() as f64, 3_000.0, 0.05);
    assert!((95_000.0..=100_000.0).contains(sizes.last().unwrap()));

    let bodies: Vec<_> = orders[..2_000].iter().map(Order::generate_body).collect();
    for (order, body) in orders.iter().zip(&bodies) {
        assert_eq!(body.len(), order.body_bytes as usize);
        let (id, json) = (format!("{:032x}", order.id), serde_json::from_slice::<serde_json::Value>(body).unwrap());
        assert!(&id[12..13] == "4" && "89ab".contains(&id[16..17]), "{id} is not a random UUID");
        assert_eq!(json["customer_id"], order.get_customer_id());
        assert_eq!(json["reference"], order.create_duplicate().format_reference());
    }
    let text = bodies.concat();
    let compressed_bytes: usize = text.chunks(16_384).map(|block| lz4_flex::block::compress(block).len()).sum();
    assert_near("the compressed share", compressed_bytes as f64 / text.len() as f64, 0.5, 0.04);
}

#[test]
fn a_json_order_of_any_size_is_valid() {
    for body_bytes in 0..700 {
        let body = Order { is_json: true, ..Order::new(u128::MAX, body_bytes) }.generate_body();
        serde_json::from_slice::<serde_json::Value>(&body).unwrap();
        assert!(body.len() == body_bytes as usize || (body_bytes as usize..100).contains(&body.len()));
    }
}

#[test]
fn recorded_order_keeps_its_flags_and_without_them_is_an_id_and_a_size() {
    use slotdb_format::codec::{append_value, decode_value};
    assert_eq!(append_value(&Order::new(7, u32::MAX), Vec::new()), append_value(&(7_u128, u32::MAX), Vec::new()));
    for (is_json, has_idempotency_key) in [(false, false), (false, true), (true, false), (true, true)] {
        let order = Order { is_json, has_idempotency_key, ..Order::new(u128::MAX, u32::MAX) };
        assert_eq!(decode_value::<Order>(&append_value(&order, Vec::new())).unwrap(), order);
    }
}
