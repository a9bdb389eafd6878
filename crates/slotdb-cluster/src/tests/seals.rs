//! A standby whose leader was deposed by the fences of `slotdb seal`.

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::Slot;
use slotdb_format::store::{ObjectName, StoreRequest};
use slotdb_format::stored::abort_list::create_closing_request;

use super::script::{LEADER, OTHER, OWN_ADDRESS, Peer, Script};
use crate::wire::PeerMessage;

/// Deposes the leader and writes `fence_count` fences, one every 2 s. Returns whether the node has taken over meanwhile.
fn write_fences(script: &mut Script, fence_count: u64) -> bool {
    script.fail_leader(Peer::Deposed);
    script.send_from(LEADER, PeerMessage::NotLeader { leader: None, is_deposed: true });
    (1..=fence_count).any(|number| {
        script.store_object(ObjectName::Slot(SlotNumber(number)), Slot::Fence.encode().concat().into());
        script.wait_for_takeover(2000).is_some()
    })
}

#[test]
fn standby_waits_for_a_sealer_until_its_fences_stop() {
    let mut script = Script::new_follower(&[OWN_ADDRESS, OTHER]);
    let Ok(Some(StoreRequest::Put { name, chunks, .. })) = create_closing_request(0, None) else { panic!("no PUT") };
    script.store_object(name, chunks.concat().into());
    assert!(!write_fences(&mut script, 10));
    script.expect_takeover(8000..=9000);
}

#[test]
fn standby_does_not_wait_for_other_fences() {
    assert!(write_fences(&mut Script::new_follower(&[OWN_ADDRESS, OTHER]), 2));
}
