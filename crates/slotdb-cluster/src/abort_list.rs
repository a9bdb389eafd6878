//! The abort list: the intent ids that a resolver may abort. It keeps an abort and a direct
//! acknowledgement of one id from both happening, although neither involves the other's node.
//!
//! Each side writes and then reads what the other writes. A resolver adds the id to the list and then
//! searches the inbox; a node stores an insert in the inbox and then reads the list. So the resolver
//! finds the insert, or the node finds the id. See `journal/resolve-and-direct-path.md`.
//!
//! Invariants:
//! - Versions are numbered from 0 without gaps, are create-only, and are never deleted.
//! - Every id of an earlier version is in a later one, or was decided at or before its `position`.
//! - `first_writer_day` never falls. It lists all ids dated before it, for a [retirement](crate::retirement).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use slotdb_format::codec::{DecodeError, ObjectKind, decode_object, encode_object, get_format_version};
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest};
use slotdb_format::writer_day::WriterDay;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AbortList {
    pub position: Position,
    pub intent_ids: BTreeSet<IntentId>,
    pub first_writer_day: WriterDay,
}

impl AbortList {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if get_format_version(bytes)? > 2 {
            return decode_object(ObjectKind::AbortList, bytes);
        }
        let (position, intent_ids) = decode_object(ObjectKind::AbortList, bytes)?;
        Ok(Self { position, intent_ids, ..Self::default() })
    }

    /// Whether the id may be aborted, or its writer retired.
    pub fn contains_id(&self, intent_id: IntentId) -> bool {
        self.intent_ids.contains(&intent_id)
            || (intent_id.writer_id.is_dated_before(self.first_writer_day)
                && !is_planted(PlantedBug::AcknowledgeRetiredWriter))
    }

    pub fn to_request(&self, version: u64) -> StoreRequest {
        StoreRequest::Put {
            name: ObjectName::AbortList(version),
            chunks: vec![encode_object(ObjectKind::AbortList, self)],
            condition: PutCondition::CreateOnly,
        }
    }
}

/// The request for the `version` of the list after `latest` that ends direct acknowledgements for good: no node
/// reaches its position, and later versions keep it. `None` if `latest` has done so.
pub fn create_closing_request(version: u64, latest: Option<&[u8]>) -> Result<Option<StoreRequest>, DecodeError> {
    let latest: AbortList = latest.map_or(Ok(AbortList::default()), AbortList::decode)?;
    let position = Position(u64::MAX);
    Ok((latest.position != position).then(|| AbortList { position, ..latest }.to_request(version)))
}
