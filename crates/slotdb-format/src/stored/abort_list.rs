//! The abort list: the intent ids that a resolver may abort. It keeps an abort and a direct
//! acknowledgement of one id from both happening, although neither involves the other's node.
//!
//! Each side writes and then reads what the other writes. A resolver adds the id to the list and then
//! searches the inbox; a node stores an insert in the inbox and then reads the list. So the resolver
//! finds the insert, or the node finds the id. See `journal/resolve-and-direct-path.md`.
//!
//! Invariants:
//! - Objects are numbered from 0 without gaps and are never deleted. Format 2 created one for each version. An object
//!   of a later format is the last: each version replaces it by `If-Match`, and a node of format 2 stops at it.
//! - Every id of an earlier version is in a later one, or was decided at or before its `position`.
//! - `first_writer_day` never falls. It lists all ids dated before it, for a retirement.

use std::collections::BTreeSet;

use crate::codec::{DecodeError, ObjectKind, decode_object, encode_object, get_format_version};
use crate::ids::{IntentId, Position};
use crate::store::{ObjectName, PutCondition, StoreRequest, StoredObject};
use crate::writer_day::WriterDay;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbortList {
    pub position: Position,
    pub intent_ids: BTreeSet<IntentId>,
    pub first_writer_day: WriterDay,
    /// Counts the versions of the last object from 1. It is 0 in format 2.
    pub revision: u64,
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
        self.intent_ids.contains(&intent_id) || intent_id.writer_id.is_dated_before(self.first_writer_day)
    }

    pub fn to_request(&self, number: u64, condition: PutCondition) -> StoreRequest {
        StoreRequest::Put {
            name: ObjectName::AbortList(number),
            chunks: vec![encode_object(ObjectKind::AbortList, self)],
            condition,
        }
    }
}

/// The request for a version of the list that ends direct acknowledgements for good: no node reaches its position,
/// and later versions keep it. `last` is the last of `object_count` objects. `None` if it has done so.
pub fn create_closing_request(
    object_count: u64,
    last: Option<&StoredObject>,
) -> Result<Option<StoreRequest>, DecodeError> {
    let list = last.map_or(Ok(AbortList::default()), |object| AbortList::decode(&object.bytes))?;
    let (number, condition) = match last.filter(|_| list.revision > 0) {
        Some(object) => (object_count - 1, PutCondition::IfMatch(object.version.clone())),
        None => (object_count, PutCondition::CreateOnly),
    };
    let (position, revision) = (Position(u64::MAX), list.revision + 1);
    Ok((list.position != position).then(|| AbortList { position, revision, ..list }.to_request(number, condition)))
}
