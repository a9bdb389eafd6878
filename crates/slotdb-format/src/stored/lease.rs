//! The lease object. It says who tries to lead and where; it decides nothing.
//!
//! From format 2 on, a [`ClockReading`] follows the lease in the same envelope, and from format 3 on `is_idle`
//! follows that. `is_blocked` is stored as `is_idle` without `has_followers`, which no other lease has. So an earlier
//! release takes that holder for one without followers.

use std::time::Duration;

use crate::codec::{DecodeError, FORMAT_VERSION, ObjectKind, decode_object, encode_object, get_format_version};
use crate::ids::{NodeId, SlotNumber};
use crate::log::LogCursor;
use crate::store::{ObjectName, PutCondition, StoreRequest};
use crate::time::{Instant, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Some stores refuse to overwrite an object more often.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the log has had no write for this long, and two standbys can replace the leader without the lease.
pub const IDLE_RENEWAL_INTERVAL: Duration = RENEWAL_INTERVAL.saturating_mul(3);
/// The store's clock is at most this far ahead of [`ClockReading::store_time`].
pub const MAX_READING_ERROR_MS: i64 = 4000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub node_id: NodeId,
    pub address: String,
    /// The holder's monotonic clock. It makes each renewal a different object.
    pub renewed_at: Instant,
    pub has_followers: bool,
    /// Every lower slot had landed. It tells slots that were deleted from outside from the end of the log.
    pub resume_slot: SlotNumber,
    /// The next renewal may take `IDLE_RENEWAL_INTERVAL`.
    #[serde(skip)]
    pub is_idle: bool,
    /// Reads that the holder's writes need fail on each of its routes. A decoded lease then has neither other flag.
    #[serde(skip)]
    pub is_blocked: bool,
}

/// What the log, one node's wall clock and the store's clock read at the same moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub log_time: Timestamp,
    pub wall_clock: Timestamp,
    /// A lower bound.
    pub store_time: Timestamp,
}

/// The slot below which the lease object in `bytes` shows every slot to have landed.
pub fn decode_complete_below(bytes: &[u8]) -> Result<SlotNumber, DecodeError> {
    Ok(decode_body(bytes)?.0.resume_slot)
}

/// A lease without a holder, for a copy of a database. It records that every slot below `resume_slot` has
/// landed, and continues the log time of `source_lease`.
pub fn encode_lease_without_holder(resume_slot: SlotNumber, source_lease: Option<&[u8]>) -> Bytes {
    Lease::new_without_holder(resume_slot).encode(source_lease.and_then(decode_clock_reading))
}

/// Release 0.4.0 resumes log time from it. Later ones use it only where it matches the log's clock record.
pub fn decode_clock_reading(bytes: &[u8]) -> Option<ClockReading> {
    decode_body(bytes).ok()?.1
}

/// `None` for a damaged lease, and for that of a copy.
pub fn decode_holder(bytes: &[u8]) -> Option<NodeId> {
    Some(decode_body(bytes).ok()?.0.node_id).filter(|node_id| *node_id != NodeId(0))
}

/// The holder's monotonic clock when it wrote the lease object in `bytes`.
pub fn decode_renewed_at(bytes: &[u8]) -> Option<Instant> {
    Some(decode_body(bytes).ok()?.0.renewed_at)
}

pub(crate) fn decode_body(bytes: &[u8]) -> Result<(Lease, Option<ClockReading>), DecodeError> {
    match get_format_version(bytes)? {
        1 => Ok((decode_object(ObjectKind::Lease, bytes)?, None)),
        2 => decode_object(ObjectKind::Lease, bytes),
        _ => decode_object(ObjectKind::Lease, bytes).map(|(lease, reading, flag): (Lease, _, bool)| {
            (Lease { is_idle: flag && lease.has_followers, is_blocked: flag && !lease.has_followers, ..lease }, reading)
        }),
    }
}

impl Lease {
    /// A lease of an older format than the last claim at `cursor` has no holder: its writer was paused through an
    /// upgrade.
    pub fn decode_for_log(bytes: &[u8], cursor: &LogCursor) -> Result<Self, DecodeError> {
        let lease = decode_body(bytes)?.0;
        let is_outdated =
            get_format_version(bytes)? < FORMAT_VERSION && cursor.get_claim_format_version() >= Some(FORMAT_VERSION);
        Ok(if is_outdated { Self::new_without_holder(lease.resume_slot) } else { lease })
    }

    pub fn new_without_holder(resume_slot: SlotNumber) -> Self {
        Self {
            node_id: NodeId(0),
            address: String::new(),
            renewed_at: Instant(0),
            has_followers: false,
            resume_slot,
            is_idle: false,
            is_blocked: false,
        }
    }

    pub fn get_renewal_interval(&self) -> Duration {
        if self.is_idle { IDLE_RENEWAL_INTERVAL } else { RENEWAL_INTERVAL }
    }

    pub fn to_request(&self, condition: PutCondition, reading: Option<ClockReading>) -> StoreRequest {
        StoreRequest::Put { name: ObjectName::Lease, chunks: vec![self.encode(reading)], condition }
    }

    pub fn encode(&self, reading: Option<ClockReading>) -> Bytes {
        let lease = Self { has_followers: self.has_followers && !self.is_blocked, ..self.clone() };
        encode_object(ObjectKind::Lease, &(lease, reading, self.is_blocked || (self.is_idle && self.has_followers)))
    }
}
