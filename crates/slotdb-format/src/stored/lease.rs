//! The lease object. It says who tries to lead and where; it decides nothing.
//!
//! From format 2 on, a [`ClockReading`] follows the lease in the same envelope, and from format 3 on `is_idle`
//! follows that.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::codec::{DecodeError, FORMAT_VERSION, ObjectKind, decode_object, encode_object, get_format_version};
use crate::ids::{NodeId, SlotNumber};
use crate::log::{LogCursor, Slot};
use crate::store::{ObjectName, PutCondition, StoreRequest, StoredObject};
use crate::time::{
    Instant, MAX_CLOCK_SAMPLE_DURATION, MAX_CLOCK_SKEW_MS, MAX_DRIFT_DIVISOR, STORE_RESOLUTION, Timestamp,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Some stores refuse to overwrite an object more often.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the log has had no write for this long, and two standbys can replace the leader without the lease.
pub const IDLE_RENEWAL_INTERVAL: Duration = RENEWAL_INTERVAL.saturating_mul(3);
/// Releases up to 0.3.0 sample the store's clock this often, and repeat the reading of that sample in each renewal.
const REPEATED_READING_MS: i64 = 60_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub node_id: NodeId,
    pub address: String,
    /// The holder's monotonic clock. It makes each renewal a different object. See also [`set_store_limit_flag`].
    pub renewed_at: Instant,
    pub has_followers: bool,
    /// Every lower slot had landed. It tells slots that were deleted from outside from the end of the log.
    pub resume_slot: SlotNumber,
    /// The next renewal may take `IDLE_RENEWAL_INTERVAL`.
    #[serde(skip)]
    pub is_idle: bool,
}

/// What the log, one node's wall clock and the store's clock read at the same moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub log_time: Timestamp,
    pub wall_clock: Timestamp,
    /// A lower bound.
    pub store_time: Timestamp,
}

impl ClockReading {
    /// Whether log time may be behind real time by more than the tolerated skew. A real time would then select writes
    /// that started after it.
    pub fn may_lag(&self) -> bool {
        self.wall_clock.max(self.store_time).get_offset_ms(self.log_time) > MAX_CLOCK_SKEW_MS
    }
}

/// The log times that a stored lease accounts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordedPeriod {
    reading_time: Timestamp,
    renewal_time: Timestamp,
}

impl RecordedPeriod {
    pub fn from_lease(lease: &StoredObject) -> Option<Self> {
        let reading = decode_clock_reading(&lease.bytes)?;
        let age_ms = lease.modified_at.get_offset_ms(reading.store_time + STORE_RESOLUTION + MAX_CLOCK_SAMPLE_DURATION);
        let repeated_ms = match decode_holder(&lease.bytes) {
            // The modification time of a copy's lease is not that of the renewal.
            None => REPEATED_READING_MS,
            Some(_) if age_ms > REPEATED_READING_MS + MAX_CLOCK_SKEW_MS * MAX_DRIFT_DIVISOR => 0,
            Some(_) => age_ms.clamp(0, REPEATED_READING_MS),
        };
        Some(Self { reading_time: reading.log_time, renewal_time: reading.log_time.add_offset_ms(repeated_ms) })
    }

    /// The real times that could select a later write if this is the last lease of a log that reaches `head_time`.
    /// `is_slot_late` is the result of [`is_slot_late`] for its last data slot. A repeated reading then counts for nothing.
    pub fn find_unrecorded_period(self, head_time: Timestamp, is_slot_late: bool) -> Option<RangeInclusive<Timestamp>> {
        let get_max_lag_ms = |start| head_time.get_offset_ms(start) / MAX_DRIFT_DIVISOR;
        (get_max_lag_ms(if is_slot_late { self.reading_time } else { self.renewal_time }) > MAX_CLOCK_SKEW_MS)
            .then(|| self.reading_time..=head_time.add_offset_ms(get_max_lag_ms(self.reading_time)))
    }

    /// As [`Self::find_unrecorded_period`], before the last data slot has been read.
    pub fn find_possible_period(self, head_time: Timestamp) -> Option<RangeInclusive<Timestamp>> {
        self.find_unrecorded_period(head_time, true)
    }
}

/// Whether `object` was stored more than the skew after the log time of its last batch. `None` unless it is a data slot.
pub fn is_slot_late(slot_number: SlotNumber, object: &StoredObject) -> Option<bool> {
    let Ok(Slot::Data { batches, .. }) = Slot::decode(slot_number, &object.bytes) else { return None };
    Some(object.modified_at.get_offset_ms(batches.last()?.header.head.time) > MAX_CLOCK_SKEW_MS)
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

/// The reading from which log time continues after a restart of all nodes.
pub fn decode_clock_reading(bytes: &[u8]) -> Option<ClockReading> {
    decode_body(bytes).ok()?.1
}

/// Of the objects `lease` and `clock-reading`, the one with the later reading. `lease` if either has none.
pub fn select_latest_reading<'a>(lease: &'a StoredObject, clock_reading: Option<&'a StoredObject>) -> &'a StoredObject {
    let is_later = |other: &&StoredObject| match (decode_body(&lease.bytes), decode_body(&other.bytes)) {
        (Ok((first, Some(first_reading))), Ok((second, Some(second_reading)))) if first.node_id == second.node_id => {
            (second.renewed_at, second_reading.store_time) > (first.renewed_at, first_reading.store_time)
        }
        // A late PUT or a step of the store's clock would defeat the first comparison alone, and a correction the second.
        (Ok((_, Some(first))), Ok((_, Some(second)))) => {
            other.modified_at >= lease.modified_at && second.log_time > first.log_time
        }
        _ => false,
    };
    clock_reading.filter(is_later).unwrap_or(lease)
}

/// The last slot that had landed before the reading in the object `clock-reading`, if it could show a lag.
pub fn find_preceding_slot(clock_reading: &StoredObject) -> Option<SlotNumber> {
    let (lease, reading) = decode_body(&clock_reading.bytes).ok()?;
    let is_late = clock_reading.modified_at.get_offset_ms(reading?.log_time) > MAX_CLOCK_SKEW_MS;
    lease.resume_slot.0.checked_sub(1).filter(|_| is_late).map(SlotNumber)
}

/// A leader without GETs extrapolates `store_time`. The modification time of `slot`, from [`find_preceding_slot`], is
/// a true lower bound however late a PUT lands. That does not hold for `lease`, in which release 0.3.0 repeats a reading.
pub fn raise_store_time(clock_reading: &mut StoredObject, slot_number: SlotNumber, slot: &StoredObject) {
    if let Ok((lease, Some(reading))) = decode_body(&clock_reading.bytes)
        && is_slot_late(slot_number, slot) == Some(true)
        && (reading.store_time..=clock_reading.modified_at).contains(&slot.modified_at)
    {
        clock_reading.bytes = lease.encode(Some(ClockReading { store_time: slot.modified_at, ..reading }));
    }
}

/// `None` for a damaged lease, and for that of a copy.
pub fn decode_holder(bytes: &[u8]) -> Option<NodeId> {
    Some(decode_body(bytes).ok()?.0.node_id).filter(|node_id| *node_id != NodeId(0))
}

/// The holder's monotonic clock when it wrote the lease object in `bytes`.
pub fn decode_renewed_at(bytes: &[u8]) -> Option<Instant> {
    Some(decode_body(bytes).ok()?.0.renewed_at)
}

/// The `renewed_at` of a renewal at `now`. Its lowest bit says that the holder limits log time to the store's clock,
/// because release 0.3.0 cannot decode another field. See [`has_store_lag_flag`] for the next bit.
pub fn set_store_limit_flag(now: Instant, is_limited_to_store: bool, has_store_lag: bool) -> Instant {
    Instant(now.0 & !3 | u64::from(has_store_lag) << 1 | u64::from(is_limited_to_store))
}

/// Whether the holder keeps the lead of its reading's `log_time` on `store_time` as an error of the store's clock.
pub fn has_store_lag_flag(renewed_at: Instant) -> bool {
    renewed_at.0 & 2 == 2
}

/// The result is arbitrary for the lease of a candidate or of release 0.3.0.
pub fn has_store_limit_flag(renewed_at: Instant) -> bool {
    renewed_at.0 & 1 == 1
}

fn decode_body(bytes: &[u8]) -> Result<(Lease, Option<ClockReading>), DecodeError> {
    match get_format_version(bytes)? {
        1 => Ok((decode_object(ObjectKind::Lease, bytes)?, None)),
        2 => decode_object(ObjectKind::Lease, bytes),
        _ => decode_object(ObjectKind::Lease, bytes)
            .map(|(lease, reading, is_idle)| (Lease { is_idle, ..lease }, reading)),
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
        }
    }

    pub fn get_renewal_interval(&self) -> Duration {
        if self.is_idle { IDLE_RENEWAL_INTERVAL } else { RENEWAL_INTERVAL }
    }

    pub fn to_request(&self, condition: PutCondition, reading: Option<ClockReading>) -> StoreRequest {
        StoreRequest::Put { name: ObjectName::Lease, chunks: vec![self.encode(reading)], condition }
    }

    pub fn encode(&self, reading: Option<ClockReading>) -> Bytes {
        encode_object(ObjectKind::Lease, &(self, reading, self.is_idle))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_object([node_id, renewed_at, log_time, modified_at]: [u64; 4]) -> StoredObject {
        let (node_id, renewed_at) = (NodeId(node_id.into()), Instant(renewed_at));
        let lease = Lease { node_id, renewed_at, ..Lease::new_without_holder(SlotNumber(0)) };
        let bytes = lease.encode(Some(ClockReading { log_time: Timestamp(log_time), ..ClockReading::default() }));
        StoredObject { bytes, version: Default::default(), modified_at: Timestamp(modified_at) }
    }

    #[test]
    fn clock_reading_replaces_only_an_earlier_lease() {
        let lease = create_object([1, 5, 5, 5]);
        for (fields, is_later) in [
            ([1, 6, 4, 4], true),
            ([1, 4, 6, 6], false),
            ([2, 4, 6, 6], true),
            ([2, 6, 4, 6], false),
            ([2, 6, 6, 4], false),
        ] {
            let other = create_object(fields);
            assert_eq!(*select_latest_reading(&lease, Some(&other)) == other, is_later, "{fields:?}");
        }
        let damaged = StoredObject { bytes: "damaged".into(), ..create_object([1, 6, 6, 6]) };
        assert_eq!(*select_latest_reading(&lease, Some(&damaged)), lease);
    }
}
