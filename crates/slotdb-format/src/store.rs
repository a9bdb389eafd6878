//! The object store as the state machines see it: object names, requests and responses.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{CheckpointNumber, DatabaseId, EpochId, NodeId, SlotNumber};
use crate::log::ZonalBucketId;
use crate::segment::SegmentName;
use crate::time::Timestamp;

pub const LOG_DIRECTORY: &str = "log";
pub const TABLE_DIRECTORY: &str = "tables";
pub const ZONAL_DIRECTORY: &str = "zonal";
/// In the regional bucket. It has the URL of each zonal bucket that a node was configured with.
pub const ZONAL_BUCKET_DIRECTORY: &str = "zonal-buckets";
pub const INBOX_DIRECTORY: &str = "inbox";
/// One listing returns at most this many inbox objects. The rest appear once these are deleted.
pub const MAX_LISTED_INBOX_OBJECTS: usize = 100_000;
const RESERVED_NUMBERS_PER_MS: u64 = 1000;
/// A reserved name stays one through 2^23 successive copies.
const MAX_COPY_OFFSET: u128 = 1 << 56;

/// The unique name of an inbox object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InboxName {
    pub node_id: NodeId,
    pub number: u64,
}

impl InboxName {
    /// The name of an object whose keys a leader has reserved. In place of a node id it has the complement of the
    /// reservations' term, so listings start with these objects, those of the latest term first.
    pub fn new_reserved(claim_slot: SlotNumber, term_number: u32, number: u64) -> Self {
        Self { node_id: NodeId(u128::from(!claim_slot.0) << 32 | u128::from(!term_number)), number }
    }

    /// The lowest number of an object that is reserved at the log time `time`.
    pub fn get_first_reserved_number(time: Timestamp) -> u64 {
        time.0.saturating_mul(RESERVED_NUMBERS_PER_MS)
    }

    /// The log time of the object's reservation, which is between the start and the acknowledgement of its inserts.
    pub fn get_reservation_time(self) -> Option<Timestamp> {
        self.is_reserved().then_some(Timestamp(self.number / RESERVED_NUMBERS_PER_MS))
    }

    /// Claim slots are below 2^48, and a random node id has this prefix with a probability of 2^-48.
    pub fn is_reserved(self) -> bool {
        self.node_id.0 >> 80 == 0xffff
    }

    /// The object's name in the copy whose database has the id `copy_id`. It keeps the fold order and the reservation
    /// time, and precedes `self`, which a backup of an earlier release may hold too.
    pub fn to_copied_name(self, copy_id: DatabaseId) -> Self {
        Self { node_id: NodeId(self.node_id.0.wrapping_sub(1 + copy_id.0 % MAX_COPY_OFFSET)), ..self }
    }

    /// Parses the last segment of an inbox object's path.
    pub fn parse(file_name: &str) -> Option<Self> {
        let (node_id, number) = file_name.split_once('-')?;
        Some(Self { node_id: NodeId(u128::from_str_radix(node_id, 16).ok()?), number: number.parse().ok()? })
    }
}

/// An object of the log protocol. `Display` gives its path below the database's prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ObjectName {
    Slot(SlotNumber),
    Inbox(InboxName),
    Segment(SegmentName),
    Lease,
    /// A second record of the lease's `resume_slot`, encoded as a lease without a holder.
    ResumeSlot,
    Floor,
    DirectPath,
    /// It is written and counts only at cluster version 4.
    TimeLags,
    /// One version of the abort list.
    AbortList(u64),
    /// A slot of the zonal log of `epoch_id`, in one zonal bucket. Every other object is in the regional bucket.
    Zonal {
        /// Selects the bucket, and is no part of the path.
        bucket_id: ZonalBucketId,
        epoch_id: EpochId,
        slot_number: SlotNumber,
    },
    /// In the prefix of a mirror. See [`crate::stored::witness`].
    Witness,
    /// A table of the storage engine. The state machines read one only to probe their access.
    Table {
        generation: CheckpointNumber,
        id: u128,
    },
}

/// The epoch and the number in the path of a zonal slot.
pub fn parse_zonal_path(path: &str) -> Option<(EpochId, SlotNumber)> {
    let (epoch, slot_number) = path.strip_prefix(ZONAL_DIRECTORY)?.strip_prefix('/')?.split_once('/')?;
    let (claim_slot, node_id) = epoch.split_once('-')?;
    let node_id = NodeId(u128::from_str_radix(node_id, 16).ok()?);
    Some((EpochId { claim_slot: SlotNumber(claim_slot.parse().ok()?), node_id }, SlotNumber(slot_number.parse().ok()?)))
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Slot(slot_number) => write!(formatter, "{LOG_DIRECTORY}/{:020}", slot_number.0),
            Self::Inbox(name) => write!(formatter, "{INBOX_DIRECTORY}/{}-{:012}", name.node_id, name.number),
            Self::Segment(name) => name.fmt(formatter),
            Self::AbortList(version) => write!(formatter, "aborts/{version:020}"),
            Self::Zonal { epoch_id: EpochId { claim_slot, node_id }, slot_number, .. } => {
                write!(formatter, "{ZONAL_DIRECTORY}/{:020}-{node_id}/{:020}", claim_slot.0, slot_number.0)
            }
            Self::Table { generation, id } => write!(formatter, "{TABLE_DIRECTORY}/{:020}-{id:032x}", generation.0),
            Self::Lease => formatter.write_str("lease"),
            Self::ResumeSlot => formatter.write_str("resume-slot"),
            Self::TimeLags => formatter.write_str(crate::legacy::clock::TIME_LAGS_PATH),
            Self::DirectPath => formatter.write_str("direct-path"),
            Self::Witness => formatter.write_str("witness"),
            Self::Floor => formatter.write_str("floor"),
        }
    }
}

/// The store's token for one version of an object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectVersion {
    pub etag: Option<String>,
    pub version: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PutCondition {
    CreateOnly,
    IfMatch(ObjectVersion),
    Overwrite,
}

/// One attempt. The driver must not retry it, and must answer it exactly once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StoreRequest {
    /// The object is the concatenation of `chunks`.
    Put {
        name: ObjectName,
        chunks: Vec<Bytes>,
        condition: PutCondition,
    },
    Get(ObjectName),
    /// Reads the first `byte_count` bytes of a regional object, or all of a shorter one. It fails if the object is empty.
    GetPrefix {
        name: ObjectName,
        byte_count: u64,
    },
    Delete(ObjectName),
    ListInbox,
}

impl StoreRequest {
    /// `None` for a request to the regional bucket.
    pub fn get_zonal_bucket_id(&self) -> Option<ZonalBucketId> {
        match self {
            Self::Put { name: ObjectName::Zonal { bucket_id, .. }, .. }
            | Self::Get(ObjectName::Zonal { bucket_id, .. })
            | Self::Delete(ObjectName::Zonal { bucket_id, .. }) => Some(*bucket_id),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StoreResponse {
    /// The PUT landed, or the DELETE succeeded.
    Done,
    /// The condition of a PUT failed (412 or 409). This does not prove that the object exists.
    ConditionFailed,
    Found(StoredObject),
    NotFound,
    Listed(Vec<InboxName>),
    /// An error or a timeout. A PUT or DELETE may have been applied, or may be applied later.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StoredObject {
    pub bytes: Bytes,
    pub version: ObjectVersion,
    /// When the object was written, by the store's clock.
    pub modified_at: Timestamp,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copied_names_keep_their_order_and_reservation_time() {
        let names = [(1 << 40, 2, 9000), (1 << 40, 1, 5000), (1 << 40, 1, 6000), (0, 1, 1000)].map(
            |(claim_slot, term_number, number)| InboxName::new_reserved(SlotNumber(claim_slot), term_number, number),
        );
        for copy_id in [0, u128::MAX].map(DatabaseId) {
            let copied_names = names.map(|name| name.to_copied_name(copy_id));
            assert!(copied_names.is_sorted() && copied_names.iter().zip(names).all(|(copied, name)| *copied < name));
            assert_eq!(copied_names.map(InboxName::get_reservation_time), names.map(InboxName::get_reservation_time));
        }
    }
}
