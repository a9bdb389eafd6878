//! When late heartbeats make a follower tell its clients to leave, and when it bypasses the link.

use std::time::Duration;

use slotdb_format::ids::ConnectionId;
use slotdb_format::model::{Insert, Operation};
use slotdb_format::store::ObjectName;
use slotdb_format::wire::{ClientRequest, ClientResponse, MAX_CREDIT_LIMIT, Placement};

use super::script::{LEADER, OWN_ADDRESS, Peer, Script, create_cursor};
use crate::Input;
use crate::wire::{CreditGrant, Heartbeat, PeerMessage};

/// A follower with one client. The test sends the leader's heartbeats.
fn create_follower() -> Script {
    let mut script = Script::new_follower(&[OWN_ADDRESS]);
    let request = ClientRequest::Subscribe { is_movable: true };
    script.node.handle_input(script.get_now(), Input::Client { connection_id: ConnectionId(1), request });
    script.set_peer(LEADER, Peer::Paused);
    script
}

fn send_heartbeat(script: &mut Script, round_trip_ms: u64, credit_limit: usize) {
    let heartbeat = Heartbeat {
        ping_sent_at: script.get_now().instant - Duration::from_millis(round_trip_ms),
        cursor: Some(create_cursor()),
        grant: CreditGrant { limit: credit_limit, resend_token: 0 },
        ..Heartbeat::default()
    };
    script.send_from(LEADER, PeerMessage::Heartbeat(heartbeat.into()));
    script.run_for(20);
}

fn has_advised_leave(script: &Script) -> bool {
    let is_leave = |response: &ClientResponse| matches!(response, ClientResponse::Advice(advice) if advice.placement == Placement::Leave);
    script.responses.iter().any(is_leave)
}

#[test]
fn late_heartbeats_move_clients_unless_the_cluster_is_overloaded() {
    for (max_round_trip_ms, credit_limit, expected) in
        [(1500, MAX_CREDIT_LIMIT, false), (2500, MAX_CREDIT_LIMIT, true), (8000, MAX_CREDIT_LIMIT / 2, false)]
    {
        let mut script = create_follower();
        for round_trip_ms in (0..max_round_trip_ms).step_by(10) {
            send_heartbeat(&mut script, round_trip_ms, credit_limit);
        }
        assert_eq!(has_advised_leave(&script), expected, "{max_round_trip_ms} ms, credit_limit {credit_limit}");
    }
}

#[test]
fn stall_of_the_follower_moves_no_client() {
    let mut script = create_follower();
    send_heartbeat(&mut script, 0, MAX_CREDIT_LIMIT);
    script.stall_node(5000);
    for round_trip_ms in [5010, 0] {
        send_heartbeat(&mut script, round_trip_ms, MAX_CREDIT_LIMIT);
    }
    assert!(!has_advised_leave(&script));
}

#[test]
fn follower_whose_own_writes_may_be_the_queue_copies_them_to_the_inbox_later() {
    for (write_count, max_round_trip_ms, expected) in [(1, 2500, true), (8000, 2500, false), (8000, 9000, true)] {
        let mut script = create_follower();
        for round_trip_ms in (0..max_round_trip_ms).step_by(10) {
            send_heartbeat(&mut script, round_trip_ms, MAX_CREDIT_LIMIT);
            for sequence in (0..write_count).filter(|_| round_trip_ms == 0) {
                script.submit_operation(
                    sequence,
                    Operation::Insert(Insert::new("orders", sequence as i64, vec![7; 200])),
                );
            }
        }
        let has_inbox_put = script.put_names.iter().any(|name| matches!(name, ObjectName::Inbox(_)));
        assert_eq!(has_inbox_put, expected, "{write_count} writes at {max_round_trip_ms} ms");
    }
}
