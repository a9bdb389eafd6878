//! A purge does not start beside a node of release 0.3.0.

use std::time::Duration;

use slotdb_format::ids::{ConnectionId, Position, RequestId};
use slotdb_format::model::{Consistency, Query, ReadRequest};
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_txn::scheduler::Command;

use super::script::{OWN_ADDRESS, Script};
use crate::wire::{HASHED_KEYS_FLAG, PeerMessage, RESERVATIONS_FLAG};
use crate::{CloseCause, Input, Output, PeerLink};

/// The node's immediate error for a purge's probe.
fn send_probe(script: &mut Script) -> Option<String> {
    let (query, consistency) = (Query::create_purge_probe(Position(0)), Consistency::Local);
    let request = ReadRequest {
        query,
        consistency,
        min_position: Position(0),
        unfolded: Vec::new(),
        timeouts: Default::default(),
    };
    let request = ClientRequest::Read { request_id: RequestId(1), request };
    script.node.handle_input(script.get_now(), Input::Client { connection_id: ConnectionId(1), request });
    script.run_for(1);
    match script.responses.pop()? {
        ClientResponse::Read { result, .. } => result.err().map(|error| error.to_string()),
        response => panic!("unexpected response {response:?}"),
    }
}

/// The changes of the scheduler's refusal that `input` causes.
fn list_refusal_changes(script: &mut Script, input: Input) -> Vec<Option<String>> {
    script.node.handle_input(script.get_now(), input);
    script.node.handle_timeout(script.get_now());
    let commands = std::iter::from_fn(|| script.node.poll_output())
        .flat_map(|output| if let Output::Schedule(commands) = output { commands } else { Vec::new() });
    commands
        .filter_map(|command| if let Command::SetPurgeRefusal(message) = command { Some(message) } else { None })
        .collect()
}

#[test]
fn follower_refuses_a_purge_only_under_an_older_leader() {
    let mut script = Script::new_follower(&[OWN_ADDRESS]);
    assert_eq!(send_probe(&mut script).unwrap(), "cannot purge: node leader has release 0.3.0; upgrade it first");
    script.leader_resend_token = RESERVATIONS_FLAG;
    script.run_for(100);
    assert_eq!(send_probe(&mut script), None);
}

#[test]
fn leader_refuses_a_purge_only_while_it_has_an_older_follower() {
    let mut script = Script::new();
    script.wait_for_takeover(10_000).unwrap();
    script.run_for(1000);
    let (link, sent_at) = (|number| PeerLink::Inbound(ConnectionId(number)), script.get_now().instant);
    let create_ping = |number, address: &str, flag| {
        let interval = Duration::from_millis(10) + flag;
        let message = PeerMessage::Ping { address: address.to_owned(), position: Position(0), sent_at, interval };
        Input::Peer { link: link(number), message }
    };
    assert_eq!(list_refusal_changes(&mut script, create_ping(1, "new", HASHED_KEYS_FLAG)), []);
    assert_eq!(send_probe(&mut script), None);

    let expected = Some("cannot purge: node old has release 0.3.0; upgrade it first".to_owned());
    assert_eq!(list_refusal_changes(&mut script, create_ping(2, "old", Duration::ZERO)), vec![expected.clone()]);
    assert_eq!(send_probe(&mut script), expected);

    assert_eq!(
        list_refusal_changes(&mut script, Input::PeerClosed { link: link(2), cause: CloseCause::Broken }),
        [None]
    );
    assert_eq!(send_probe(&mut script), None);
}
