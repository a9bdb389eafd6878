//! Converts what releases up to 0.4.0 stored about their clocks: the lease's reading, its copy `clock-reading`, and
//! `time-lags`. None of them counts once a database has cluster version 5.

use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::codec::{DecodeError, ObjectKind, decode_object, encode_object};
use crate::ids::SlotNumber;
use crate::log::Slot;
use crate::store::StoredObject;
use crate::stored::clock_log::{ClockLog, ClockRecord, InvalidTimes};
use crate::stored::lease::{
    ClockReading, MAX_READING_ERROR_MS, decode_body, decode_clock_reading, decode_holder, decode_renewed_at,
};
use crate::time::{Instant, MAX_CLOCK_SKEW_MS, MAX_DRIFT_DIVISOR, Timestamp};

pub const CLOCK_READING_PATH: &str = "clock-reading";
pub const TIME_LAGS_PATH: &str = "time-lags";

/// Releases up to 0.3.0 sample the store's clock this often, and repeat the reading of that sample in each renewal.
const REPEATED_READING_MS: i64 = 60_000;
/// The microseconds of `renewed_at` in a lease that has inherited its reading. Release 0.4.0 decodes no further field.
/// One in 1,000 other leases has them too, which can only refuse more times.
const INHERITED_MARK_US: u64 = 999;
/// A range of `time-lags` ends this long after the object was written.
const LAG_MARGIN_MS: i64 = 200_000;

#[derive(Clone, Debug, Default)]
pub struct LegacyClock {
    /// The result of [`select_latest_reading`].
    pub lease: Option<StoredObject>,
    pub time_lags: InvalidTimes,
    /// The result of [`is_slot_late`] for the last data slot. It matters only if [`has_repeated_reading`] holds.
    pub is_last_slot_late: bool,
}

impl LegacyClock {
    /// The start of a lag that the last reading shows is unknown, so every time counts as part of it.
    pub fn to_clock_log(&self) -> ClockLog {
        let reading = self.lease.as_ref().and_then(|lease| decode_clock_reading(&lease.bytes));
        let record = reading.map(convert_reading).unwrap_or_default();
        ClockLog { record, open_since: Timestamp(0), invalid_times: self.time_lags.clone() }
    }

    /// The times that could select a later write, because the log reaches `head_time` without a reading that shows
    /// its leader's clocks. Every write had started by `present_time`. A copy has that period in its `time-lags`.
    pub fn find_unrecorded_period(
        &self,
        head_time: Timestamp,
        present_time: Timestamp,
    ) -> Option<RangeInclusive<Timestamp>> {
        let lease = self.lease.as_ref().filter(|lease| decode_holder(&lease.bytes).is_some())?;
        let reading_time = decode_clock_reading(&lease.bytes)?.log_time;
        let renewal_time =
            reading_time.add_offset_ms(if self.is_last_slot_late { 0 } else { get_repetition_ms(lease) });
        let get_max_lag_ms = |start| head_time.get_offset_ms(start) / MAX_DRIFT_DIVISOR;
        let end = head_time.add_offset_ms(get_max_lag_ms(reading_time)).min(present_time.max(head_time));
        (get_max_lag_ms(renewal_time) > MAX_CLOCK_SKEW_MS).then_some(reading_time..=end)
    }
}

/// `store_offset_ms` of the result is only a lower bound.
pub fn convert_reading(ClockReading { log_time, wall_clock, store_time }: ClockReading) -> ClockRecord {
    let (wall_offset_ms, store_offset_ms) = (wall_clock.get_offset_ms(log_time), store_time.get_offset_ms(log_time));
    let is_confirmed = wall_offset_ms.abs() <= MAX_CLOCK_SKEW_MS
        && (0..=MAX_READING_ERROR_MS).contains(&(wall_offset_ms - store_offset_ms));
    ClockRecord { wall_offset_ms, store_offset_ms, lag_ms: if is_confirmed { wall_offset_ms } else { 0 }, is_confirmed }
}

/// The `renewed_at` of a lease that repeats the reading of a lease with `renewed_at`. Each renewal must be a different
/// object, so it adds under 100 ms that depend on `now`.
pub fn mark_inherited_reading(renewed_at: Instant, now: Instant) -> Instant {
    Instant((renewed_at.0 / 1000 + now.0 / 1000 % 97) * 1000 + INHERITED_MARK_US)
}

pub fn has_inherited_reading(lease: &StoredObject) -> bool {
    decode_renewed_at(&lease.bytes).is_some_and(|renewed_at| renewed_at.0 % 1000 == INHERITED_MARK_US)
}

pub fn has_repeated_reading(lease: &StoredObject) -> bool {
    get_repetition_ms(lease) > 0
}

/// How much older the reading in `lease` may be than its renewal.
fn get_repetition_ms(lease: &StoredObject) -> i64 {
    let Some(reading) = decode_clock_reading(&lease.bytes).filter(|_| decode_holder(&lease.bytes).is_some()) else {
        return 0;
    };
    let age_ms = lease.modified_at.get_offset_ms(reading.store_time) - MAX_READING_ERROR_MS;
    let is_repeated =
        age_ms <= REPEATED_READING_MS + MAX_CLOCK_SKEW_MS * MAX_DRIFT_DIVISOR && !has_inherited_reading(lease);
    if is_repeated { age_ms.clamp(0, REPEATED_READING_MS) } else { 0 }
}

/// Whether `object` was stored more than the skew after the log time of its last batch. `None` unless it is a data slot.
pub fn is_slot_late(slot_number: SlotNumber, object: &StoredObject) -> Option<bool> {
    let Ok(Slot::Data { batches, .. }) = Slot::decode(slot_number, &object.bytes) else { return None };
    Some(object.modified_at.get_offset_ms(batches.last()?.header.head.time) > MAX_CLOCK_SKEW_MS)
}

/// Of two lease objects, the one with the later reading. `lease` if either has none.
pub fn select_latest_reading(lease: StoredObject, other: Option<StoredObject>) -> StoredObject {
    let is_later = |other: &StoredObject| {
        let readings = decode_clock_reading(&lease.bytes).zip(decode_clock_reading(&other.bytes));
        readings.is_some_and(|(first, second)| match decode_holder(&lease.bytes) == decode_holder(&other.bytes) {
            true => {
                (decode_renewed_at(&other.bytes), second.store_time)
                    > (decode_renewed_at(&lease.bytes), first.store_time)
            }
            // A late PUT or a step of the store's clock would defeat the first comparison alone, and a correction the second.
            false => other.modified_at >= lease.modified_at && second.log_time > first.log_time,
        })
    };
    other.filter(is_later).unwrap_or(lease)
}

/// The last slot that had landed before the reading in the object `clock-reading`, if it could show a lag.
pub fn find_preceding_slot(clock_reading: &StoredObject) -> Option<SlotNumber> {
    let (lease, reading) = decode_body(&clock_reading.bytes).ok()?;
    let is_late = clock_reading.modified_at.get_offset_ms(reading?.log_time) > MAX_CLOCK_SKEW_MS;
    lease.resume_slot.0.checked_sub(1).filter(|_| is_late).map(SlotNumber)
}

/// A leader of release 0.4.0 without GETs extrapolates `store_time`. The modification time of `slot`, from
/// [`find_preceding_slot`], is a true lower bound however late a PUT lands.
pub fn raise_store_time(clock_reading: &mut StoredObject, slot_number: SlotNumber, slot: &StoredObject) {
    if let Ok((lease, Some(reading))) = decode_body(&clock_reading.bytes)
        && is_slot_late(slot_number, slot) == Some(true)
        && (reading.store_time..=clock_reading.modified_at).contains(&slot.modified_at)
    {
        clock_reading.bytes = lease.encode(Some(ClockReading { store_time: slot.modified_at, ..reading }));
    }
}

pub fn encode_time_lags(time_lags: &InvalidTimes) -> Bytes {
    encode_object(ObjectKind::TimeLags, time_lags)
}

pub fn decode_time_lags(bytes: &[u8]) -> Result<InvalidTimes, DecodeError> {
    decode_object(ObjectKind::TimeLags, bytes)
}

/// A damaged `object` covers every time that it may have held.
pub fn convert_time_lags(object: &StoredObject) -> InvalidTimes {
    decode_time_lags(&object.bytes).unwrap_or_else(|_| {
        let mut time_lags = InvalidTimes::default();
        time_lags.add_ranges([Timestamp(0)..=object.modified_at.add_offset_ms(LAG_MARGIN_MS)]);
        time_lags
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{EpochId, NodeId};
    use crate::log::{Entry, EpochHeader, LogHead, SealedBatch};
    use crate::stored::lease::Lease;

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
            assert_eq!(select_latest_reading(lease.clone(), Some(other.clone())) == other, is_later, "{fields:?}");
        }
        let damaged = StoredObject { bytes: "damaged".into(), ..create_object([1, 6, 6, 6]) };
        assert_eq!(select_latest_reading(lease.clone(), Some(damaged)), lease);
    }

    #[test]
    fn reading_is_accurate_unless_a_clock_differs_from_log_time_in_either_direction() {
        for (wall_ms, store_ms, is_accurate) in
            [(0, 0, true), (0, -4000, true), (990, 0, true), (0, 2500, false), (3000, 0, false), (-8000, -8500, false)]
        {
            let log_time = Timestamp(1_000_000);
            let [wall_clock, store_time] = [wall_ms, store_ms].map(|offset_ms| log_time.add_offset_ms(offset_ms));
            let record = convert_reading(ClockReading { log_time, wall_clock, store_time });
            assert_eq!(record.is_accurate(), is_accurate, "{wall_ms} {store_ms}");
        }
    }

    /// The slot has log time 50 s and was stored at 54 s. With right clocks, the next reading is not before that.
    #[test]
    fn late_slot_shows_a_lag_only_if_it_was_stored_after_the_log_time_of_the_next_reading() {
        let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };
        let header = EpochHeader { slot_number: SlotNumber(1), epoch_id, window: 4, complete_below: SlotNumber(1) };
        let entries = vec![Entry { origin: None, effects: Vec::new() }];
        let batch = SealedBatch::seal(epoch_id, LogHead::default(), Timestamp(50_000), entries);
        let bytes = Slot::Data { header, batches: vec![batch.encoded] }.encode().concat().into();
        let slot = StoredObject { bytes, version: Default::default(), modified_at: Timestamp(54_000) };
        for (reading_ms, stored_ms, is_accurate) in
            [(54_000, 60_000, true), (50_000, 54_000, false), (50_000, 53_000, true)]
        {
            let time = Timestamp(reading_ms);
            let reading = ClockReading { log_time: time, wall_clock: time, store_time: time };
            let bytes = Lease::new_without_holder(SlotNumber(2)).encode(Some(reading));
            let mut object = StoredObject { bytes, version: Default::default(), modified_at: Timestamp(stored_ms) };
            raise_store_time(&mut object, SlotNumber(1), &slot);
            let log = LegacyClock { lease: Some(object), ..LegacyClock::default() }.to_clock_log();
            assert_eq!(log.record.is_accurate(), is_accurate, "stored_ms is {stored_ms}");
        }
    }

    #[test]
    fn inherited_reading_is_no_renewal_of_release_0_3_0() {
        let renewals = [Instant(5), mark_inherited_reading(Instant(5), Instant(123_456))];
        let results = renewals.map(|renewed_at| has_repeated_reading(&create_object([1, renewed_at.0, 0, 50_000])));
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn time_lags_keep_their_layout() {
        let mut time_lags = InvalidTimes::default();
        time_lags.add_ranges([Timestamp(1)..=Timestamp(300)]);
        let bytes = encode_time_lags(&time_lags);
        assert_eq!(bytes[..bytes.len() - 8], *b"SLDB\x03\x00\x0a\x04\x00\x00\x00\x01\x01\xac\x02");
        assert_eq!(decode_time_lags(&bytes), Ok(time_lags));
    }
}
