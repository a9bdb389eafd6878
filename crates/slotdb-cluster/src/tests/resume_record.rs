//! A leader records how far its log reaches, whatever happens to its lease.

use slotdb_format::store::ObjectName;
use slotdb_format::stored::lease::decode_complete_below;

use super::script::{OWN_ADDRESS, Peer, Script};

#[test]
fn leader_without_lease_renewals_records_its_resume_slot_once_the_store_answers() {
    let mut script = Script::new_follower(&[OWN_ADDRESS]);
    script.hanging_name = Some(ObjectName::Lease);
    script.fail_leader(Peer::Stopped);
    script.expect_takeover(1..=1000);
    script.run_for(900);
    script.is_store_failing = true;
    script.run_for(200);
    script.is_store_failing = false;
    assert!(!script.bucket.contains_key(&ObjectName::ResumeSlot));
    script.run_for(1100);

    let resume_slot = decode_complete_below(&script.bucket[&ObjectName::ResumeSlot].bytes).unwrap();
    let last_slot = script.bucket.keys().rfind(|name| matches!(name, ObjectName::Slot(_)));
    assert_eq!(last_slot, Some(&ObjectName::Slot(slotdb_format::ids::SlotNumber(resume_slot.0 - 1))));

    script.put_names.clear();
    script.run_for(10_000);
    assert!(!script.put_names.contains(&ObjectName::ResumeSlot), "an idle log needs no further record");
}
