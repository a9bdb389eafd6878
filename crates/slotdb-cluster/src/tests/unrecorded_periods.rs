//! What a starting node stores before it replaces a lease whose reading is older than the end of the log.

use slotdb_format::codec::MAX_FORMAT_VERSION;
use slotdb_format::ids::{EpochId, NodeId, SlotNumber};
use slotdb_format::log::{Entry, EpochHeader, LogHead, SealedBatch, Slot};
use slotdb_format::store::ObjectName;
use slotdb_format::stored::lease::{ClockReading, Lease, decode_clock_reading, raise_store_time};
use slotdb_format::stored::time_lags::TimeLags;

use super::script::{LEADER, Peer, Script};

const DATA_SLOT: ObjectName = ObjectName::Slot(SlotNumber(1));

/// All times are offsets from the present.
fn store_lease(script: &mut Script, reading_ms: i64, stored_ms: i64) {
    let now = script.get_now().wall_clock;
    let time = now.add_offset_ms(reading_ms);
    let lease = Lease { node_id: NodeId(2), address: LEADER.into(), ..Lease::new_without_holder(SlotNumber(0)) };
    let reading = ClockReading { log_time: time, wall_clock: time, store_time: time };
    script.store_object(ObjectName::Lease, lease.encode(Some(reading)));
    script.bucket.get_mut(&ObjectName::Lease).unwrap().modified_at = now.add_offset_ms(stored_ms);
}

/// The stopped leader's reading is 100 s old. Its only batch is 50 s later, and was stored `lag_ms` after its log time.
fn start_after_leader(lease_delay_ms: i64, lag_ms: i64) -> Script {
    let mut script = Script::new();
    script.set_peer(LEADER, Peer::Stopped);
    store_lease(&mut script, -100_000, lease_delay_ms - 100_000);
    let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(2) };
    let create_header = |slot_number| EpochHeader { slot_number, epoch_id, window: 4, complete_below: slot_number };
    let claim = Slot::Claim {
        header: create_header(SlotNumber(0)),
        start: LogHead::default(),
        leader_address: LEADER.into(),
        format_version: MAX_FORMAT_VERSION,
        predecessor: None,
        zonal: None,
        batches: Vec::new(),
    };
    let time = script.get_now().wall_clock.add_offset_ms(-50_000);
    let batch =
        SealedBatch::seal(epoch_id, LogHead::default(), time, vec![Entry { origin: None, effects: Vec::new() }]);
    let data = Slot::Data { header: create_header(SlotNumber(1)), batches: vec![batch.encoded] };
    for (name, slot) in [(ObjectName::Slot(SlotNumber(0)), claim), (DATA_SLOT, data)] {
        script.store_object(name, slot.encode().concat().into());
    }
    script.bucket.get_mut(&DATA_SLOT).unwrap().modified_at = time.add_offset_ms(lag_ms);
    script
}

/// A lease that is stored 50 s after its reading has landed late, or is a renewal of release 0.3.0.
#[test]
fn period_is_stored_before_the_lease_is_replaced() {
    for (lease_delay_ms, lag_ms, is_refused) in [(0, 0, true), (50_000, 4000, true), (50_000, 2000, false)] {
        let mut script = start_after_leader(lease_delay_ms, lag_ms);
        let time = script.get_now().wall_clock.add_offset_ms(-50_000);
        let has_acquisition = (0..5000).any(|_| {
            script.run_for(1);
            script.put_names.contains(&ObjectName::Lease)
        });
        let result = TimeLags::from_object(script.bucket.get(&ObjectName::TimeLags)).check_time(time);
        assert_eq!((has_acquisition, result.is_err()), (true, is_refused), "lag_ms is {lag_ms}");
    }
}

#[test]
fn batch_of_a_leader_whose_lease_has_not_been_read_starts_no_period() {
    let mut script = start_after_leader(0, 0);
    script.run_for(10);
    script.hanging_name = Some(ObjectName::Lease);
    script.run_for(3000);
    store_lease(&mut script, -51_000, -51_000);
    script.hanging_name = None;
    script.expect_takeover(0..=5000);
    assert!(!script.put_names.contains(&ObjectName::TimeLags));
}

/// The leader cannot write the lease, and this node has no link to it.
/// Returns whether it stores a period. `reading_delay_ms` is the delay of the leader's `clock-reading`, if it has one.
fn run_partitioned_node(reading_delay_ms: Option<i64>) -> bool {
    let mut script = start_after_leader(0, 0);
    script.set_peer(LEADER, Peer::Paused);
    if let Some(delay_ms) = reading_delay_ms {
        let lease = script.bucket[&ObjectName::Lease].clone();
        store_lease(&mut script, -51_000, delay_ms - 51_000);
        let reading = script.bucket.insert(ObjectName::Lease, lease).unwrap();
        script.bucket.insert(ObjectName::ClockReading, reading);
    }
    assert!(script.wait_for_takeover(30_000).is_some());
    script.run_for(3000);
    script.put_names.contains(&ObjectName::TimeLags)
}

#[test]
fn clock_reading_that_is_stored_late_leaves_the_period() {
    assert!(run_partitioned_node(Some(5000)));
}

#[test]
fn clock_reading_that_is_stored_after_the_start_leaves_no_period() {
    assert!(!run_partitioned_node(Some(0)), "the leader's times are invalid");
}

/// A slow leader whose machine has stopped leaves the same objects.
#[test]
#[should_panic(expected = "the leader's times are invalid")]
fn known_issue_partitioned_node_invalidates_the_times_of_a_leader_without_any_stored_reading() {
    assert!(!run_partitioned_node(None), "the leader's times are invalid");
}

#[test]
fn partitioned_node_serves_a_time_after_a_repeated_reading_unless_the_last_slot_is_late() {
    for (lag_ms, is_refused) in [(0, false), (4000, true)] {
        let mut script = start_after_leader(50_000, lag_ms);
        script.set_peer(LEADER, Peer::Paused);
        let time = script.get_now().wall_clock.add_offset_ms(-50_000);
        script.run_for(200);
        assert!(script.node.clock.may_be_unrecorded(time, time));
        script.node.reads.needs_period_check = true;
        script.run_for(100);
        assert_eq!(script.node.clock.may_be_unrecorded(time, time), is_refused, "lag_ms is {lag_ms}");
        assert_eq!(script.put_names, []);
    }
}

#[test]
fn node_takes_over_while_a_request_of_the_check_hangs_and_stores_the_period_later() {
    for name in [ObjectName::TimeLags, ObjectName::ClockReading] {
        let mut script = start_after_leader(0, 0);
        let time = script.get_now().wall_clock.add_offset_ms(-50_000);
        script.hanging_name = Some(name);
        script.expect_takeover(3000..=5000);
        script.hanging_name = None;
        script.run_for(3000);
        let lags = TimeLags::from_object(script.bucket.get(&ObjectName::TimeLags));
        assert!(lags.check_time(time).is_err(), "hanging_name is {name}");
    }
}

/// The last lease precedes a downtime of 850 s, after which a leader committed one batch and stored no reading.
fn is_time_valid_after_downtime(offset_ms: i64) -> bool {
    let mut script = start_after_leader(0, 0);
    store_lease(&mut script, -900_000, -900_000);
    let time = script.get_now().wall_clock.add_offset_ms(offset_ms);
    script.expect_takeover(0..=3000);
    script.run_for(3000);
    TimeLags::from_object(script.bucket.get(&ObjectName::TimeLags)).check_time(time).is_ok()
}

#[test]
fn period_ends_at_the_takeover() {
    assert!(is_time_valid_after_downtime(4000));
}

/// The log does not tell a downtime from the term of an idle slow leader.
#[test]
#[should_panic(expected = "the downtime is invalid")]
fn known_issue_term_without_a_stored_reading_invalidates_the_downtime_before_it() {
    assert!(is_time_valid_after_downtime(-500_000), "the downtime is invalid");
}

/// The slot was stored at -46 s, 4 s after its log time. With right clocks, the next reading is not before that.
#[test]
fn late_slot_shows_a_lag_only_if_it_was_stored_after_the_log_time_of_the_next_reading() {
    for (reading_ms, stored_ms, has_lag) in
        [(-46_000, -40_000, false), (-50_000, -46_000, true), (-50_000, -47_000, false)]
    {
        let mut script = start_after_leader(0, 4000);
        store_lease(&mut script, reading_ms, stored_ms);
        let mut object = script.bucket[&ObjectName::Lease].clone();
        raise_store_time(&mut object, SlotNumber(1), &script.bucket[&DATA_SLOT]);
        assert_eq!(decode_clock_reading(&object.bytes).unwrap().may_lag(), has_lag, "stored_ms is {stored_ms}");
    }
}

/// A slow leader of release 0.3.0 leaves the same objects.
#[test]
#[should_panic(expected = "the leader's times are invalid")]
fn known_issue_late_last_slot_invalidates_the_times_after_a_repeated_reading() {
    let mut script = start_after_leader(50_000, 4000);
    script.expect_takeover(0..=3000);
    assert!(!script.put_names.contains(&ObjectName::TimeLags), "the leader's times are invalid");
}
