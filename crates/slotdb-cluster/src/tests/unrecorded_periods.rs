//! What a starting node stores before it replaces a lease whose reading is older than the end of the log.

use slotdb_format::codec::FORMAT_VERSION;
use slotdb_format::ids::{EpochId, NodeId, SlotNumber};
use slotdb_format::log::{Entry, EpochHeader, LogHead, SealedBatch, Slot};
use slotdb_format::store::ObjectName;
use slotdb_format::stored::lease::{ClockReading, Lease};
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
        format_version: FORMAT_VERSION,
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
