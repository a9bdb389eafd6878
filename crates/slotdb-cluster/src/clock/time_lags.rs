//! The object `time-lags`, in which a leader at cluster version 4 stores the invalid times that it cannot log.
//!
//! Invariant: that leader sequences a write only if the object has the times that the write makes invalid. While the
//! object lacks any decided time, its lag does not close, so the lease's reading keeps showing it.

use std::ops::RangeInclusive;

use slotdb_format::legacy::clock::{convert_time_lags, encode_time_lags};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::clock_log::{ClockLog, ClockRecord, InvalidTimes};
use slotdb_format::time::{Instant, Timestamp};

use super::REQUEST_INTERVAL;
use crate::node::operation::TimeLagsTag;

/// A lag is stored this far ahead of log time, and extended when half of that is left. So only its start delays a write.
const LOOKAHEAD_MS: i64 = 20_000;

pub(super) struct TimeLagsObject {
    /// The times that the object is known to have. No writer removes one.
    times: InvalidTimes,
    /// From the latest GET, unless a PUT has used it.
    put_condition: Option<PutCondition>,
    /// When the latest GET that has been answered was sent.
    read_at: Option<Instant>,
    next_read_at: Instant,
}

impl TimeLagsObject {
    pub fn new(times: InvalidTimes) -> Self {
        Self { times, put_condition: None, read_at: None, next_read_at: Instant(0) }
    }

    pub fn get_ranges(&self) -> &[RangeInclusive<Timestamp>] {
        self.times.get_ranges()
    }

    pub fn is_read_at(&self, instant: Instant) -> bool {
        self.read_at.is_some_and(|read_at| instant <= read_at + REQUEST_INTERVAL)
    }

    /// Whether the object has every decided invalid time of `log`, if its record lasts until `end`.
    pub fn covers_log(&self, log: &ClockLog, end: Timestamp) -> bool {
        let stored = self.get_ranges();
        find_decided_times(log, end).get_ranges().iter().all(|range| {
            let index = stored.partition_point(|stored| stored.end() < range.end());
            stored.get(index).is_some_and(|stored| stored.start() <= range.start())
        })
    }

    pub fn poll_read(&mut self, now: Instant) -> Option<(TimeLagsTag, StoreRequest)> {
        (now >= self.next_read_at).then(|| {
            self.next_read_at = now + REQUEST_INTERVAL;
            (TimeLagsTag::Read { sent_at: now }, StoreRequest::Get(ObjectName::TimeLags))
        })
    }

    /// The next request that adds the invalid times of `log`, whose leader has log time `time`. Each PUT follows a GET,
    /// so a request that fails or hangs is repeated after [`REQUEST_INTERVAL`].
    pub fn poll_write(&mut self, now: Instant, log: &ClockLog, time: Timestamp) -> Option<(TimeLagsTag, StoreRequest)> {
        if self.covers_log(log, time.add_offset_ms(LOOKAHEAD_MS / 2)) {
            return None;
        }
        let Some(condition) = self.put_condition.take() else { return self.poll_read(now) };
        let mut times = find_decided_times(log, time.add_offset_ms(LOOKAHEAD_MS));
        times.add_ranges(self.get_ranges().to_vec());
        let request =
            StoreRequest::Put { name: ObjectName::TimeLags, chunks: vec![encode_time_lags(&times)], condition };
        Some((TimeLagsTag::Write(times), request))
    }

    pub fn handle_response(&mut self, tag: TimeLagsTag, response: &StoreResponse) {
        let (sent_at, condition) = match (tag, response) {
            (TimeLagsTag::Write(times), StoreResponse::Done) => {
                return self.times.add_ranges(times.get_ranges().to_vec());
            }
            (TimeLagsTag::Read { sent_at }, StoreResponse::Found(object)) => {
                self.times.add_ranges(convert_time_lags(object).get_ranges().to_vec());
                (sent_at, PutCondition::IfMatch(object.version.clone()))
            }
            (TimeLagsTag::Read { sent_at }, StoreResponse::NotFound) => (sent_at, PutCondition::CreateOnly),
            _ => return,
        };
        (self.read_at, self.put_condition) = (self.read_at.max(Some(sent_at)), Some(condition));
    }
}

/// Of an ambiguous period, only the last known lag is decided. Otherwise one wrong clock would invalidate right times
/// for good.
fn find_decided_times(log: &ClockLog, end: Timestamp) -> InvalidTimes {
    let mut log = log.clone();
    log.apply_record(ClockRecord::default(), end, end);
    log.invalid_times
}
