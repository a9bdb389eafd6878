//! When a node takes over, and when it must not. Times are in milliseconds; a PUT takes 50 and a GET 20.

use std::time::Duration;

use slotdb_format::codec::MAX_FORMAT_VERSION;
use slotdb_format::ids::{ConnectionId, EpochId, NodeId, SlotNumber};
use slotdb_format::log::{EpochHeader, LogHead, Slot};
use slotdb_format::store::ObjectName;
use slotdb_format::store_proxy::StoreAccess;
use slotdb_format::stored::lease::Lease;
use slotdb_format::wire::NodeRole;

use super::script::{LEADER, OTHER, OWN_ADDRESS, Peer, Script, create_cursor, encode_lease};
use crate::wire::PeerMessage;
use crate::{Input, NodeTuning, Output, PeerLink};

const AS_ONLY_FOLLOWER: &[&str] = &[OWN_ADDRESS];
const AS_STANDBY: &[&str] = &[OWN_ADDRESS, OTHER];
const AS_RANK_1: &[&str] = &[OTHER, OWN_ADDRESS];
const AS_RANK_2: &[&str] = &[OTHER, "second", OWN_ADDRESS];

/// `LEADER` and the other follower both stop hearing each other.
fn pause_leader(script: &mut Script) {
    script.fail_leader(Peer::Paused);
    script.is_other_voting = true;
}

pub fn store_fences(script: &mut Script, slot_numbers: std::ops::Range<u64>) {
    for slot_number in slot_numbers.map(SlotNumber) {
        script.store_object(ObjectName::Slot(slot_number), Slot::Fence.encode().concat().into());
    }
}

fn lose_leader_store(script: &mut Script) {
    (script.lease_encoder, script.leader_store_lost_at) = (None, Some(script.get_now().instant));
}

#[test]
fn first_node_of_a_database_wins_the_lease_and_takes_over() {
    let mut script = Script::new();
    script.expect_takeover(1..=100);
    assert_eq!(script.put_names[0], ObjectName::Lease);
}

#[test]
fn follower_of_a_working_leader_writes_nothing() {
    let mut script = Script::new_follower(AS_STANDBY);
    script.expect_no_takeover();
    assert_eq!(script.put_names, []);
}

#[test]
fn standby_replaces_a_stopped_leader_at_once_and_without_the_lease() {
    let mut script = Script::new_follower(AS_STANDBY);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(1..=2);
    assert!(!script.put_names.contains(&ObjectName::Lease));
}

#[test]
fn standby_replaces_a_leader_that_shuts_down_at_once() {
    let mut script = Script::new_follower(AS_STANDBY);
    script.fail_leader(Peer::Paused);
    script.send_from(LEADER, PeerMessage::NotLeader { leader: None, is_deposed: false });
    script.expect_takeover(1..=1);
}

#[test]
fn standby_replaces_a_silent_leader_if_a_second_node_agrees() {
    let mut script = Script::new_follower(AS_STANDBY);
    pause_leader(&mut script);
    script.expect_takeover(40..=55);
}

#[test]
fn standby_keeps_its_rank_while_a_second_node_with_a_longer_timeout_has_not_agreed() {
    let mut script = Script::new_follower(AS_STANDBY);
    script.fail_leader(Peer::Paused);
    script.set_peer(OTHER, Peer::LastMessageAt(script.get_now().instant));
    assert_eq!(script.wait_for_takeover(700), None);
    script.set_peer(OTHER, Peer::Following);
    script.is_other_voting = true;
    script.expect_takeover(1..=11);
}

#[test]
fn standby_that_does_not_know_the_log_time_reads_the_lease_before_it_takes_over() {
    let mut script = Script::new();
    script.hanging_name = Some(ObjectName::Lease);
    script.set_peer(LEADER, Peer::Leading { followers: AS_ONLY_FOLLOWER });
    let message = PeerMessage::TakingOver { address: LEADER.to_owned(), started_below: SlotNumber(0) };
    script.node.handle_input(script.get_now(), Input::Peer { link: PeerLink::Inbound(ConnectionId(1)), message });
    script.run_for(100);
    assert_eq!(script.get_role(), NodeRole::Follower);
    script.fail_leader(Peer::Stopped);
    assert_eq!(script.wait_for_takeover(1000), None);
    script.hanging_name = None;
    script.expect_takeover(1..=1000);
}

#[test]
fn only_follower_needs_no_agreement() {
    let mut script = Script::new_follower(AS_ONLY_FOLLOWER);
    script.fail_leader(Peer::Paused);
    script.expect_takeover(40..=55);
}

#[test]
fn leader_that_sends_but_cannot_receive_is_replaced_as_fast_as_a_paused_one() {
    let mut script = Script::new_follower(AS_STANDBY);
    pause_leader(&mut script);
    let takeover_ms = (1..=100).find(|time_ms| {
        script.send_from(LEADER, if *time_ms == 31 { PeerMessage::NotReceiving } else { PeerMessage::Subscribed });
        script.wait_for_takeover(1).is_some()
    });
    assert!(matches!(takeover_ms, Some(40..=55)), "{takeover_ms:?}");
}

#[test]
fn leader_that_receives_submissions_is_kept_while_a_ping_queues_behind_them() {
    let mut script = Script::new_follower(AS_ONLY_FOLLOWER);
    script.set_peer(LEADER, Peer::Paused);
    script.send_from(LEADER, PeerMessage::NotReceiving);
    script.send_from(LEADER, PeerMessage::Receiving);
    for _ in 0..50 {
        script.send_from(LEADER, PeerMessage::Subscribed);
        assert_eq!(script.wait_for_takeover(20), None);
    }
}

#[test]
fn new_leader_gets_more_time_for_its_backlog_and_that_does_not_slow_the_next_failover() {
    let mut script = Script::new_follower(AS_RANK_1);
    script.set_peer(OTHER, Peer::Leading { followers: AS_ONLY_FOLLOWER });
    script.fail_leader(Peer::Stopped);
    script.run_for(50);
    script.set_peer(OTHER, Peer::Paused);
    assert_eq!(script.wait_for_takeover(300), None);
    script.set_peer(OTHER, Peer::Leading { followers: AS_ONLY_FOLLOWER });
    script.run_for(1000);
    script.set_peer(OTHER, Peer::Paused);
    script.expect_takeover(40..=55);
}

#[test]
fn standby_that_is_cut_off_deposes_nobody() {
    for other in [Peer::Paused, Peer::LeaderResponsive] {
        let mut script = Script::new_follower(AS_STANDBY);
        script.set_peer(LEADER, Peer::Paused);
        script.set_peer(OTHER, other);
        script.expect_no_takeover();
        assert_eq!((script.get_role(), script.put_names.len()), (NodeRole::Detached, 0));
    }
}

#[test]
fn standby_without_agreement_wins_the_lease_once_it_has_missed_a_renewal() {
    let mut script = Script::new_follower(AS_STANDBY);
    script.set_peer(OTHER, Peer::Paused);
    script.fail_leader(Peer::Paused);
    script.expect_takeover(1000..=1800);
    assert_eq!(script.put_names[0], ObjectName::Lease);
}

#[test]
fn rank_1_leaves_the_standby_the_time_for_a_takeover() {
    let mut script = Script::new_follower(AS_RANK_1);
    script.set_peer(OTHER, Peer::Paused);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(300..=450);
}

#[test]
fn rank_1_does_not_wait_for_a_stopped_standby() {
    let mut script = Script::new_follower(AS_RANK_1);
    script.set_peer(OTHER, Peer::Stopped);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(1..=2);
}

#[test]
fn node_of_a_higher_rank_needs_the_lease() {
    let mut script = Script::new_follower(AS_RANK_2);
    [OTHER, "second"].into_iter().for_each(|address| script.set_peer(address, Peer::Stopped));
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(200..=300);
    assert_eq!(script.put_names[0], ObjectName::Lease);
}

#[test]
fn node_without_a_rank_leaves_a_whole_takeover_timeout_to_the_writer_of_the_last_fence() {
    let mut script = Script::new_follower(AS_RANK_2);
    [OTHER, "second"].into_iter().for_each(|address| script.set_peer(address, Peer::Stopped));
    store_fences(&mut script, 1..3);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(600..=800);
}

#[test]
fn node_that_was_cut_off_does_not_wait_for_the_lease_of_a_holder_that_has_since_stopped() {
    let mut script = Script::new_follower(AS_STANDBY);
    [LEADER, OTHER].into_iter().for_each(|address| script.set_peer(address, Peer::Paused));
    assert_eq!(script.wait_for_takeover(5000), None);
    script.set_peer(OTHER, Peer::Following);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(1..=500);
}

#[test]
fn follower_joins_the_standby_when_it_announces_its_takeover() {
    let mut script = Script::new_follower(AS_RANK_1);
    script.set_peer(OTHER, Peer::Leading { followers: AS_ONLY_FOLLOWER });
    script.send_from(
        OTHER,
        PeerMessage::TakingOver { address: OTHER.to_owned(), started_below: slotdb_format::ids::SlotNumber(1) },
    );
    script.run_for(1);
    assert_eq!(script.node.get_role(), (NodeRole::Follower, Some(OTHER)));
}

#[test]
fn restarted_leader_counts_its_start_up_and_takes_over_without_the_lease() {
    for (startup_ms, expected_ms) in [(0, 160..=260), (3000, 1..=100)] {
        let mut script = Script::with_startup(NodeTuning::default(), startup_ms);
        let lease = Lease::decode_for_log(&encode_lease(script.get_now().instant, true), &create_cursor()).unwrap();
        script.store_object(ObjectName::Lease, Lease { address: OWN_ADDRESS.to_owned(), ..lease }.encode(None));
        script.expect_takeover(expected_ms);
        assert!(!script.put_names.contains(&ObjectName::Lease));
    }
}

#[test]
fn restarted_follower_counts_its_start_up_unless_the_holder_of_the_lease_runs() {
    let cases = [(Peer::Stopped, 0), (Peer::Stopped, 3000), (Peer::Following, 3000)];
    for stall_ms in [0, 35] {
        let durations_ms = cases.map(|(holder, startup_ms)| {
            let mut script = Script::with_startup(NodeTuning::default(), startup_ms);
            script.store_object(ObjectName::Lease, encode_lease(script.get_now().instant, true));
            script.set_peer(LEADER, holder);
            script.run_for(1);
            script.stall_node(stall_ms);
            let duration_ms = script.wait_for_takeover(10_000).expect("the node takes over");
            assert_eq!(script.put_names[0], ObjectName::Lease);
            duration_ms
        });
        assert!(matches!(durations_ms, [251..=360, 120..=250, 251..=360]), "{durations_ms:?} for stall_ms {stall_ms}");
    }
}

#[test]
fn standby_of_a_deposed_leader_has_no_rank_once_it_has_read_a_claim() {
    let mut script = Script::new_follower(AS_STANDBY);
    let (slot_number, node_id) = (SlotNumber(5), NodeId(3));
    let epoch_id = EpochId { claim_slot: slot_number, node_id };
    let claim: Slot = Slot::Claim {
        role: Default::default(),
        header: EpochHeader { slot_number, epoch_id, window: 4, complete_below: SlotNumber(0) },
        start: LogHead::default(),
        leader_address: OTHER.to_owned(),
        format_version: MAX_FORMAT_VERSION,
        predecessor: create_cursor().epoch.map(|epoch| epoch.id),
        zonal: None,
        batches: Vec::new(),
    };
    store_fences(&mut script, 1..5);
    script.store_object(ObjectName::Slot(slot_number), claim.encode().concat().into());
    script.fail_leader(Peer::Deposed);
    script.expect_takeover(460..=560);
    assert_eq!(script.put_names[0], ObjectName::Lease);
}

#[test]
fn standby_replaces_a_leader_that_an_abandoned_fence_has_deposed_without_the_lease() {
    let mut script = Script::new_follower(AS_STANDBY);
    store_fences(&mut script, 1..3);
    script.fail_leader(Peer::Deposed);
    script.expect_takeover(400..=700);
    assert!(!script.put_names.contains(&ObjectName::Lease));
}

#[test]
fn program_that_denies_the_handshake_at_the_address_in_the_lease_delays_no_election() {
    let mut script = Script::new();
    script.store_object(ObjectName::Lease, encode_lease(script.get_now().instant, true));
    script.store_object(ObjectName::Slot(SlotNumber(0)), Slot::Fence.encode().concat().into());
    script.set_peer(LEADER, Peer::OtherRelease);
    script.expect_takeover(500..=1800);
}

#[test]
fn leader_renews_the_lease_only_a_store_timeout_after_a_long_pause() {
    let mut script = Script::new();
    script.expect_takeover(1..=100);
    script.run_for(3000);
    assert_eq!(script.get_role(), NodeRole::Leader);
    script.stall_node(3000);
    script.put_names.clear();
    let renewals = [70, 300].map(|duration_ms| {
        script.run_for(duration_ms);
        script.put_names.contains(&ObjectName::Lease)
    });
    assert_eq!(renewals, [false, true]);
}

#[test]
fn own_stall_is_not_the_silence_of_the_leader() {
    let mut script = Script::new_follower(AS_ONLY_FOLLOWER);
    script.set_peer(LEADER, Peer::Paused);
    script.stall_node(200);
    assert_eq!(script.wait_for_takeover(40), None);
}

/// The time from the leader's pause to the node's first pre-vote. `delay_node` has just run three times.
fn measure_pre_vote_ms(followers: &'static [&'static str], delay_node: fn(&mut Script)) -> usize {
    let mut script = Script::new_follower(followers);
    for _ in 0..3 {
        delay_node(&mut script);
        script.run_for(1000);
    }
    script.fail_leader(Peer::Paused);
    let is_before_vote = |_: &usize| {
        script.stall_node(1);
        script.node.handle_timeout(script.get_now());
        !std::iter::from_fn(|| script.node.poll_output())
            .any(|output| matches!(output, Output::Send { message: PeerMessage::PreVote { .. }, .. }))
    };
    (0..1000).take_while(is_before_vote).count()
}

#[test]
fn own_stalls_delay_only_the_pre_vote_of_rank_0() {
    let durations_ms = [AS_RANK_1, AS_STANDBY].map(|rank| measure_pre_vote_ms(rank, |script| script.stall_node(100)));
    assert!(matches!(durations_ms, [40..=55, 140..=400]), "{durations_ms:?}");
}

#[test]
fn late_messages_of_the_leader_delay_a_pre_vote() {
    let duration_ms = measure_pre_vote_ms(AS_RANK_1, |script| {
        script.set_peer(LEADER, Peer::Paused);
        script.run_for(100);
        script.set_peer(LEADER, Peer::Leading { followers: AS_RANK_1 });
    });
    assert!((130..=400).contains(&duration_ms), "after {duration_ms} ms");
}

#[test]
fn leader_that_has_been_late_gets_more_time_until_it_is_prompt_again() {
    for (prompt_ms, expected_ms) in [(1000, 60..=100), (15_000, 40..=55)] {
        let mut script = Script::new_follower(AS_ONLY_FOLLOWER);
        script.set_peer(LEADER, Peer::Paused);
        script.run_for(35);
        script.set_peer(LEADER, Peer::Leading { followers: AS_ONLY_FOLLOWER });
        script.run_for(prompt_ms);
        script.fail_leader(Peer::Paused);
        script.expect_takeover(expected_ms);
    }
}

#[test]
fn standby_with_a_working_store_replaces_a_stalled_leader_only_if_that_has_no_peer_route() {
    let mut script = Script::new_follower(AS_STANDBY);
    lose_leader_store(&mut script);
    script.expect_takeover(700..=900);
    let mut script = Script::new_follower(AS_STANDBY);
    script.has_leader_peer_route = true;
    lose_leader_store(&mut script);
    script.expect_no_takeover();
}

#[test]
fn new_follower_leaves_a_blocked_leader_the_time_to_route_through_it() {
    let mut script = Script::new_follower(AS_ONLY_FOLLOWER);
    script.set_peer(LEADER, Peer::Stopped);
    script.set_peer(LEADER, Peer::Leading { followers: AS_ONLY_FOLLOWER });
    script.is_leader_blocked = true;
    script.expect_takeover(80..=200);
}

#[test]
fn store_that_fails_for_every_node_deposes_nobody() {
    let mut script = Script::new_follower(AS_STANDBY);
    lose_leader_store(&mut script);
    script.is_store_failing = true;
    script.node.set_store_access(StoreAccess { silence: Duration::from_secs(1), ..StoreAccess::default() });
    script.expect_no_takeover();
    script.is_store_failing = false;
    script.node.set_store_access(StoreAccess::default());
    // The leader's next retry is answered within two PUT latencies and its hedge delay.
    assert_eq!(script.wait_for_takeover(200), None);
    script.leader_store_lost_at = None;
    script.expect_no_takeover();
}

#[test]
fn slow_puts_of_a_lost_leader_do_not_delay_its_replacement() {
    let mut script = Script::new_follower(AS_RANK_1);
    script.leader_put_latency = Duration::from_secs(10);
    script.run_for(100);
    script.set_peer(OTHER, Peer::Paused);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(300..=450);
}

#[test]
fn leader_without_followers_is_replaced_by_a_node_that_cannot_reach_it() {
    let mut script = Script::new();
    script.set_peer(LEADER, Peer::Paused);
    script.lease_encoder = Some(|now| encode_lease(now, false));
    script.expect_takeover(2500..=4000);
}
