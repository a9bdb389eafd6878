//! The requests with which a node tests its access to the store. Each kind stands for one kind of a leader's work.

use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::log::{LogCursor, Slot};
use slotdb_format::store::{InboxName, ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse};

/// Several packets, since a path may drop only full ones.
pub(crate) static SLOT_PROBE_PAYLOAD: [u8; 4096] = [0; 4096];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ProbeKind {
    /// Its condition cannot hold, so it stores nothing.
    EmptyPut,
    /// Stores an object beside the slots, which is collected with them.
    SlotPut,
    SlotGet,
    FloorGet,
    InboxList,
    InboxGet,
    InboxDelete,
    TableGet,
    /// To each zonal bucket of the live epoch.
    ZonalPut,
    ZonalGet,
}

impl ProbeKind {
    pub fn is_success(self, response: &StoreResponse) -> bool {
        match response {
            StoreResponse::Failed => false,
            StoreResponse::ConditionFailed => self == Self::EmptyPut,
            _ => true,
        }
    }

    /// Each regional write has a new name, since some stores accept one write of a name in a second.
    /// `number` must not repeat.
    pub fn create_requests(self, node_id: NodeId, number: u64, cursor: &LogCursor) -> Vec<StoreRequest> {
        let slot_name = ObjectName::SlotProbe(cursor.resume_slot, node_id, number);
        // No node has this id.
        let inbox_name = ObjectName::Inbox(InboxName { node_id: NodeId(0), number });
        // No scan reads slot 0.
        let zonal_names = cursor.epoch.into_iter().flat_map(|epoch| {
            let bucket_ids = epoch.zonal.into_iter().flat_map(|quorum| quorum.bucket_ids);
            bucket_ids.map(move |bucket_id| ObjectName::Zonal {
                bucket_id,
                epoch_id: epoch.id,
                slot_number: SlotNumber(0),
            })
        });
        let create_put = |name, chunks, condition| StoreRequest::Put { name, chunks, condition };
        match self {
            Self::EmptyPut => {
                let version = ObjectVersion { etag: Some("\"0\"".to_owned()), version: Some("1".to_owned()) };
                vec![create_put(ObjectName::Probe(node_id, number), Vec::new(), PutCondition::IfMatch(version))]
            }
            Self::SlotPut => vec![create_put(slot_name, vec![SLOT_PROBE_PAYLOAD[..].into()], PutCondition::CreateOnly)],
            Self::SlotGet => vec![StoreRequest::Get(slot_name)],
            Self::FloorGet => vec![StoreRequest::Get(ObjectName::Floor)],
            Self::InboxList => vec![StoreRequest::ListInbox],
            Self::InboxGet => vec![StoreRequest::Get(inbox_name)],
            Self::InboxDelete => vec![StoreRequest::Delete(inbox_name)],
            Self::TableGet => vec![StoreRequest::Get(ObjectName::TableProbe)],
            Self::ZonalPut => {
                zonal_names.map(|name| create_put(name, Slot::Fence.encode(), PutCondition::Overwrite)).collect()
            }
            Self::ZonalGet => zonal_names.map(StoreRequest::Get).collect(),
        }
    }
}
