//! Says for which records an operation reads the value, and not only the header.

use bytes::Bytes;
use slotdb_format::block::{Record, RecordHeader};
use slotdb_format::log::{LoggedValue, StoredValue};
use slotdb_format::model::Value;
use slotdb_format::time::Timestamp;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ValueNeed {
    /// The value of a live row is needed if its size is at least the first and below the second.
    live_sizes: (usize, usize),
    /// The log time at which liveness is judged. `None` if the value of an expired row is needed.
    time: Option<Timestamp>,
}

impl ValueNeed {
    pub const ALWAYS: Self = Self { live_sizes: (0, usize::MAX), time: None };
    pub const NEVER: Self = Self { live_sizes: (usize::MAX, 0), time: Some(Timestamp(0)) };

    pub fn if_live(time: Timestamp) -> Self {
        Self { time: Some(time), ..Self::ALWAYS }
    }

    /// For a comparison with a value of `value_bytes`.
    pub fn if_same_size(value_bytes: usize, time: Timestamp) -> Self {
        Self { live_sizes: (value_bytes, value_bytes + 1), time: Some(time) }
    }

    pub fn is_never(self) -> bool {
        self.live_sizes.0 >= self.live_sizes.1
    }

    /// The size of the value of the record with `header`, if it is needed.
    pub fn get_needed_bytes(self, header: &RecordHeader) -> Option<usize> {
        let is_needed = |value_bytes: &usize| {
            (self.live_sizes.0..self.live_sizes.1).contains(value_bytes)
                && self.time.is_none_or(|time| header.is_live(time))
        };
        header.value_bytes.filter(is_needed)
    }

    /// A need that covers both.
    pub(super) fn merge(self, other: Self) -> Self {
        let live_sizes = (self.live_sizes.0.min(other.live_sizes.0), self.live_sizes.1.max(other.live_sizes.1));
        let times = [self, other].into_iter().filter(|need| !need.is_never()).map(|need| need.time);
        Self { live_sizes, time: times.min().flatten() }
    }
}

/// `stored`, which lacks its value as in [`create_valueless_record`] if that is in a segment.
pub(crate) fn omit_referenced_value(stored: StoredValue<LoggedValue>) -> StoredValue {
    stored.map_value(|value| value.into_inline().unwrap_or(Value::Json(Bytes::new())))
}

/// A record whose value was not read. It is empty JSON text, which equals no valid value and has no fields.
pub(super) fn create_valueless_record(header: RecordHeader) -> Record {
    let value = match header.value_bytes {
        Some(_) => StoredValue::Live { value: Value::Json(Bytes::new()), expires_at: header.expires_at },
        None => StoredValue::Tombstone,
    };
    Record { version: header.version, value }
}
