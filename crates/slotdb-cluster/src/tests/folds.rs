//! When a leader that changes to its zonal buckets may delete an inbox object.

use slotdb_format::codec::MAX_FORMAT_VERSION;
use slotdb_format::ids::{EpochId, NodeId, Position, SlotNumber};
use slotdb_format::log::{Entry, EpochHeader, LogHead, SealedBatch, Slot, ZonalBucketId};
use slotdb_format::store::{InboxName, ObjectName};
use slotdb_log::ZonalPolicy;
use slotdb_txn::scheduler::{QueuedBytes, Report};

use super::script::Script;
use crate::NodeTuning;

const INBOX_NAME: InboxName = InboxName { node_id: NodeId(3), number: 1 };

fn create_ticks(count: usize) -> Vec<Entry> {
    vec![Entry { origin: None, effects: Vec::new() }; count]
}

/// A leader of an empty log that has just started slots 1 and 2, which fold `INBOX_NAME`. Its bucket check passes
/// before they land, and it then succeeds itself.
fn start_fold_before_epoch_change() -> Script {
    let zonal_policy = Some(ZonalPolicy::new([1, 2, 3].map(ZonalBucketId), 3).unwrap());
    let mut script = Script::with_tuning(NodeTuning { zonal_policy, ..NodeTuning::default() });
    script.wait_for_takeover(10_000).unwrap();
    let has_checked_buckets = (0..1000).any(|_| {
        script.run_for(1);
        script.put_names.iter().any(|name| matches!(name, ObjectName::Zonal { .. }))
    });
    assert!(has_checked_buckets);
    script.run_for(40);
    let now = script.get_now();
    for number in 0..2 {
        let entries = create_ticks(1).into();
        script.send_report(Report::Batch { number, closed_at: now.instant, time: now.wall_clock, entries });
    }
    let (released_bytes, objects) = (QueuedBytes::default(), vec![INBOX_NAME]);
    script.send_report(Report::Progress {
        released_bytes,
        backlog: Default::default(),
        objects,
        created: Vec::new(),
        position: Position(2),
    });
    script
}

#[test]
fn an_inbox_object_is_deleted_once_the_next_epoch_has_committed_it() {
    let mut script = start_fold_before_epoch_change();
    script.run_for(1000);
    assert!(script.node.get_zonal_status().unwrap().is_committing);
    assert_eq!(script.deleted_names, [ObjectName::Inbox(INBOX_NAME)]);
}

#[test]
fn entries_of_a_rival_at_the_same_positions_delete_no_inbox_object() {
    let mut script = start_fold_before_epoch_change();
    let window = NodeTuning::default().slot_policy.window;
    let epoch_id = EpochId { claim_slot: SlotNumber(1) + u64::from(window), node_id: NodeId(2) };
    let create_header = |slot_number, complete_below| EpochHeader { slot_number, epoch_id, window, complete_below };
    let claim = Slot::Claim {
        role: Default::default(),
        header: create_header(epoch_id.claim_slot, SlotNumber(0)),
        start: LogHead::default(),
        leader_address: String::new(),
        format_version: MAX_FORMAT_VERSION,
        predecessor: Some(EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) }),
        zonal: None,
        batches: Vec::new(),
    };
    let batch = SealedBatch::seal(epoch_id, LogHead::default(), script.get_now().wall_clock, create_ticks(3));
    let data_slot = epoch_id.claim_slot.next();
    let data = Slot::Data { header: create_header(data_slot, data_slot), batches: vec![batch.encoded] };
    for (number, slot) in (1..).zip(std::iter::repeat_n(Slot::Fence, window as usize).chain([claim, data])) {
        script.store_object(ObjectName::Slot(SlotNumber(number)), slot.encode().concat().into());
    }
    // The leader learns that it is deposed only from all slots below its next claim.
    script.hanging_name = Some(ObjectName::Slot(SlotNumber(3)));
    script.run_for(1000);
    assert_eq!(script.node.get_log_head().position, Position(3));
    assert_eq!(script.deleted_names, []);
}
