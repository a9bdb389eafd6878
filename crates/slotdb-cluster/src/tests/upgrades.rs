//! A node beside a leader of an older format.

use bytes::Bytes;
use slotdb_format::codec::{ObjectKind, decode_object, encode_object};
use slotdb_format::ids::{ConnectionId, EpochId, NodeId, SlotNumber};
use slotdb_format::log::{EpochHeader, LogCursor, LogHead, Slot};
use slotdb_format::model::Operation;
use slotdb_format::store::ObjectName;
use slotdb_format::stored::lease::{ClockReading, Lease, decode_clock_reading};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, NodeRole, Refusal, RequestError};
use slotdb_log::LogError;
use xxhash_rust::xxh3::xxh3_64;

use super::elections::store_fences;
use super::script::{LEADER, Peer, Script, encode_lease};
use crate::{CloseCause, Input, Output, PeerLink};

const OLD_WINDOW: u32 = 4;

fn convert_to_format_2(object: Bytes) -> Bytes {
    let mut bytes = object[..object.len() - 8].to_vec();
    bytes[4..6].copy_from_slice(&2u16.to_le_bytes());
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

fn convert_lease_to_format_2(lease: Bytes) -> Bytes {
    let (lease, reading, _is_idle): (Lease, Option<ClockReading>, bool) =
        decode_object(ObjectKind::Lease, &lease).unwrap();
    convert_to_format_2(encode_object(ObjectKind::Lease, &(lease, reading)))
}

/// A claim of format 2 without a batch.
fn store_old_claim(script: &mut Script, claim_slot: SlotNumber) {
    const CLAIM_VARIANT_INDEX: u32 = 1;
    let header = (claim_slot, EpochId { claim_slot, node_id: NodeId(2) }, OLD_WINDOW, claim_slot, Instant(0));
    let claim = (CLAIM_VARIANT_INDEX, header, LogHead::default(), LEADER, Vec::<u8>::new());
    script.store_object(ObjectName::Slot(claim_slot), convert_to_format_2(encode_object(ObjectKind::Slot, &claim)));
}

/// The leader renews its lease, has no followers, and behaves as `peer` towards the node.
fn start_beside_old_leader(peer: Peer) -> Script {
    let mut script = Script::new();
    store_old_claim(&mut script, SlotNumber(0));
    script.lease_encoder = Some(|now| convert_lease_to_format_2(encode_lease(now, false)));
    script.set_peer(LEADER, peer);
    script
}

#[test]
fn node_beside_a_live_old_leader_refuses_writes_and_stores_nothing() {
    for peer in [Peer::OtherRelease, Peer::Paused, Peer::Stopped] {
        let mut script = start_beside_old_leader(peer);
        // These arrive before the node has read the claim.
        script.submit_operation(0, Operation::Abort);
        script.submit_operation(1, Operation::DropTable { name: "orders".into() });
        script.expect_no_takeover();
        script.submit_operation(2, Operation::DropTable { name: "orders".into() });
        script.run_for(2000);
        let reason = script.node.get_older_format().expect("the node is not ready").to_string();
        let expected = RequestError::Refused(Refusal::Unavailable(reason));
        assert!(matches!(&script.responses[..], [ClientResponse::SubmitFailed { error, .. }] if *error == expected));
        assert_eq!((script.put_names.len(), script.node.get_read_view().is_none()), (0, true));
    }
}

/// A leader of release 0.3.0 or 0.4.0 that renews its lease, and that the node does not reach.
fn start_beside_unreachable_leader_of_format_3() -> Script {
    let mut script = Script::new();
    let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(2) };
    let header =
        EpochHeader { slot_number: SlotNumber(0), epoch_id, window: OLD_WINDOW, complete_below: SlotNumber(0) };
    let (start, leader_address, batches) = (LogHead::default(), LEADER.to_owned(), Vec::new());
    let claim = Slot::Claim {
        header,
        start,
        leader_address,
        format_version: 3,
        predecessor: None,
        zonal: None,
        role: Default::default(),
        batches,
    };
    script.store_object(ObjectName::Slot(SlotNumber(0)), claim.encode().concat().into());
    script.lease_encoder = Some(|now| encode_lease(now, false));
    script.set_peer(LEADER, Peer::Paused);
    script
}

#[test]
fn node_does_not_run_beside_a_leader_of_format_3_through_the_bucket_alone() {
    let mut script = start_beside_unreachable_leader_of_format_3();
    script.submit_operation(0, Operation::DropTable { name: "orders".into() });
    script.expect_no_takeover();
    assert!(script.node.get_older_format().is_some_and(|reason| reason.to_string().contains("to 0.4.0 first")));
    assert_eq!((script.put_names.len(), script.node.get_read_view().is_none()), (0, true));
    script.fail_leader(Peer::Stopped);
    assert!(script.wait_for_takeover(5000).is_some());
}

#[test]
fn node_stops_when_it_meets_release_0_3_0() {
    let mut script = start_beside_unreachable_leader_of_format_3();
    let input = Input::PeerClosed { link: PeerLink::Inbound(ConnectionId(1)), cause: CloseCause::OlderRelease };
    script.node.handle_input(script.get_now(), input);
    let mut outputs = std::iter::from_fn(|| script.node.poll_output());
    assert!(outputs.any(|output| matches!(output, Output::Stopped(Err(LogError::OlderRelease)))));
}

#[test]
fn old_leader_that_answers_is_kept_although_it_does_not_renew_its_lease() {
    let mut script = start_beside_old_leader(Peer::OtherRelease);
    script.run_for(1000);
    script.fail_leader(Peer::OtherRelease);
    script.expect_no_takeover();
}

#[test]
fn unreachable_old_leader_is_kept_through_an_outage_of_the_store() {
    let mut script = start_beside_old_leader(Peer::Paused);
    script.run_for(2000);
    let lease_encoder = script.lease_encoder.take();
    script.is_store_failing = true;
    script.run_for(15_000);
    script.is_store_failing = false;
    assert_eq!(script.wait_for_takeover(900), None);
    script.lease_encoder = lease_encoder;
    script.expect_no_takeover();
}

#[test]
fn old_leader_that_is_stopped_is_replaced_when_it_has_missed_one_renewal() {
    let mut script = start_beside_old_leader(Peer::OtherRelease);
    script.run_for(5050);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(1200..=1700);
}

#[test]
fn old_leader_that_renews_its_lease_is_kept_although_its_address_starts_to_refuse_connections() {
    for has_followers in [false, true] {
        let mut script = start_beside_old_leader(Peer::OtherRelease);
        if has_followers {
            script.lease_encoder = Some(|now| convert_lease_to_format_2(encode_lease(now, true)));
        }
        script.run_for(5050);
        script.set_peer(LEADER, Peer::Stopped);
        script.expect_no_takeover();
    }
}

#[test]
fn old_leader_that_answers_is_kept_through_a_second_of_refusals_although_it_does_not_renew_its_lease() {
    let mut script = start_beside_old_leader(Peer::OtherRelease);
    script.run_for(1000);
    script.fail_leader(Peer::OtherRelease);
    script.run_for(5000);
    script.set_peer(LEADER, Peer::Stopped);
    assert_eq!(script.wait_for_takeover(1000), None);
    script.set_peer(LEADER, Peer::OtherRelease);
    script.expect_no_takeover();
}

#[test]
fn old_leader_that_is_paused_is_replaced_when_its_lease_has_expired() {
    let mut script = start_beside_old_leader(Peer::OtherRelease);
    script.run_for(5050);
    script.fail_leader(Peer::Paused);
    script.expect_takeover(2500..=4000);
}

#[test]
fn old_standby_that_replaces_a_stopped_old_leader_is_kept() {
    let mut script = start_beside_old_leader(Peer::OtherRelease);
    script.lease_encoder = Some(|now| convert_lease_to_format_2(encode_lease(now, true)));
    script.run_for(5050);
    script.fail_leader(Peer::Stopped);
    script.run_for(80);
    store_fences(&mut script, 1..5);
    script.run_for(100);
    store_old_claim(&mut script, SlotNumber(5));
    script.set_peer(LEADER, Peer::OtherRelease);
    script.expect_no_takeover();
    assert_eq!((script.get_role(), script.put_names.len()), (NodeRole::Detached, 0));
}

#[test]
fn lease_of_an_old_node_has_no_holder_after_the_upgrade() {
    let old_cursor = LogCursor { window: OLD_WINDOW, ..LogCursor::default() };
    let get_address = |bytes: &Bytes, cursor| Lease::decode_for_log(bytes, cursor).unwrap().address;
    let (new_lease, new_cursor) = (encode_lease(Instant(1), true), super::script::create_cursor());
    let old_lease = convert_lease_to_format_2(new_lease.clone());
    assert_eq!(get_address(&old_lease, &old_cursor), LEADER);
    assert_eq!(get_address(&new_lease, &new_cursor), LEADER);
    assert_eq!(get_address(&old_lease, &new_cursor), "");
}

#[test]
fn candidate_that_reads_the_lease_only_once_keeps_its_lag() {
    const LAG_MS: i64 = 60_000;
    let mut script = Script::new();
    let now = script.get_now();
    let (lease, ..): (Lease, Option<ClockReading>, bool) =
        decode_object(ObjectKind::Lease, &encode_lease(now.instant, false)).unwrap();
    let time = now.wall_clock;
    let reading = ClockReading { log_time: time.add_offset_ms(-LAG_MS), wall_clock: time, store_time: time };
    script.store_object(ObjectName::Lease, lease.encode(Some(reading)));
    script.set_peer(LEADER, Peer::Stopped);
    script.run_for(100);
    script.hanging_name = Some(ObjectName::Lease);
    script.run_for(150);
    script.hanging_name = None;
    script.expect_takeover(1..=5000);
    let reading = decode_clock_reading(&script.bucket[&ObjectName::Lease].bytes).unwrap();
    let lag_ms = reading.wall_clock.get_offset_ms(reading.log_time);
    assert!(reading.wall_clock > time && lag_ms.abs_diff(LAG_MS) < 100, "{reading:?}");
}
