//! Finds the reads that ran while one of their seats had a write in flight.

use slotdb_format::model::{Key, KeyRange};

use crate::history::{History, Timing, UnixMicros, WriteRecord, WriteResult};

/// The committed writes of seats, in order of their start.
pub struct SeatWrites(Vec<SeatWrite>);

struct SeatWrite {
    timing: Timing,
    first_key: Key,
    last_key: Key,
    /// The latest completion of this write and those before it.
    max_completed_at: UnixMicros,
}

impl SeatWrite {
    /// `None` unless `record` is a committed write of seats.
    fn from_record(WriteRecord { write, timing, result, .. }: WriteRecord) -> Option<Self> {
        let hold = write.get_hold().filter(|_| matches!(result, WriteResult::Committed(_)))?;
        let (first_key, last_key) = (hold.iter_keys().next()?, hold.iter_keys().last()?);
        Some(Self { timing, first_key, last_key, max_completed_at: timing.completed_at })
    }
}

impl SeatWrites {
    pub fn load(history: &History) -> anyhow::Result<Self> {
        let add_write = |writes: &mut Vec<_>, record| writes.extend(SeatWrite::from_record(record));
        history.fold_writes(add_write, |left, right| left.into_iter().chain(right).collect()).map(Self::new)
    }

    fn new(mut writes: Vec<SeatWrite>) -> Self {
        writes.sort_unstable_by_key(|write| write.timing.started_at);
        for index in 1..writes.len() {
            writes[index].max_completed_at = writes[index].max_completed_at.max(writes[index - 1].max_completed_at);
        }
        Self(writes)
    }

    /// Whether a write of a key in `range` overlaps `read` in time.
    pub fn has_concurrent_write(&self, range: &KeyRange, read: &Timing) -> bool {
        let writes = &self.0[self.0.partition_point(|write| write.max_completed_at < read.started_at)..];
        writes.iter().take_while(|write| write.timing.started_at <= read.completed_at).any(|write| {
            write.timing.completed_at >= read.started_at
                && *write.first_key.as_bytes() < range.end
                && *write.last_key.as_bytes() >= range.start
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use slotdb_format::ids::Position;

    use super::*;
    use crate::history::Write;
    use crate::workload::{Hold, Seats};

    fn create_timing(start_ms: u64, end_ms: u64) -> Timing {
        let [started_at, completed_at] = [start_ms, end_ms].map(|ms| UnixMicros::default() + Duration::from_millis(ms));
        Timing { scheduled_at: started_at, started_at, completed_at }
    }

    #[test]
    fn only_a_committed_write_of_the_same_keys_at_the_same_time_counts() {
        let create_record = |event_id, timing, result| {
            let hold = Hold { cart_id: 0, seats: Seats { event_id, row: 0, first_seat: 4, seat_count: 2 } };
            let (write, seen_position) = (Write::Release(hold), Position(0));
            SeatWrite::from_record(WriteRecord {
                client_index: 0,
                timing,
                seen_position,
                write,
                intent_id: None,
                result,
            })
        };
        let writes = [
            create_record(1, create_timing(10, 100), WriteResult::Committed(Position(1))),
            create_record(2, create_timing(20, 30), WriteResult::Committed(Position(2))),
            create_record(3, create_timing(20, 100), WriteResult::Rejected(Position(3))),
        ];
        let writes = SeatWrites::new(writes.into_iter().flatten().collect());
        let is_contended =
            |range, start_ms| writes.has_concurrent_write(&range, &create_timing(start_ms, start_ms + 5));
        assert!(is_contended(KeyRange::prefix(1), 50) && is_contended(KeyRange::prefix((1, 0, 5)), 6));
        assert!(!is_contended(KeyRange::prefix(1), 0) && !is_contended(KeyRange::prefix(1), 101));
        assert!(!is_contended(KeyRange::prefix((1, 0, 6)), 50) && !is_contended(KeyRange::between(2, 4), 50));
    }
}
