//! The object `time-lags`: the real times during which log time was behind. Such a time would select later writes.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, ObjectKind, decode_object, encode_object};
use crate::store::StoredObject;
use crate::time::Timestamp;

/// How far a range reaches past the moment at which its lag was seen. Log time needs this long to close the last
/// `MAX_CLOCK_SKEW_MS`, so the range is stored before any node stops seeing the lag.
pub const LAG_MARGIN: Duration = Duration::from_secs(200);
/// Beyond this count, the two oldest ranges are joined.
const MAX_RANGE_COUNT: usize = 256;

/// Ascending and disjoint. An absent object has no range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeLags(Vec<RangeInclusive<Timestamp>>);

impl TimeLags {
    pub fn encode(&self) -> Bytes {
        encode_object(ObjectKind::TimeLags, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_object(ObjectKind::TimeLags, bytes)
    }

    /// A damaged object covers every time that it may have held.
    pub fn from_object(object: Option<&StoredObject>) -> Self {
        object.map_or_else(Self::default, |object| {
            Self::decode(&object.bytes).unwrap_or_else(|_| Self(vec![Timestamp(0)..=object.modified_at + LAG_MARGIN]))
        })
    }

    pub fn with_ranges(mut self, ranges: impl IntoIterator<Item = RangeInclusive<Timestamp>>) -> Self {
        self.0.extend(ranges);
        self.0.sort_by_key(|range| *range.start());
        let mut excess_count = self.0.len().saturating_sub(MAX_RANGE_COUNT);
        self.0.dedup_by(|later, earlier| {
            let is_joined = excess_count > 0 || later.start() <= earlier.end();
            if is_joined {
                excess_count = excess_count.saturating_sub(1);
                *earlier = *earlier.start()..=*earlier.end().max(later.end());
            }
            is_joined
        });
        self
    }

    pub fn into_ranges(self) -> Vec<RangeInclusive<Timestamp>> {
        self.0
    }

    /// The error is the message for a caller that passed `time`.
    pub fn check_time(&self, time: Timestamp) -> Result<(), String> {
        self.0.iter().find(|range| range.contains(&time)).map_or(Ok(()), |range| {
            Err(format!(
                "time {} could select a later write, because log time was behind real time from {} to {}, in ms since \
                 the Unix epoch; use a position, or a time outside that range",
                time.0,
                range.start().0,
                range.end().0
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lags(ranges: impl IntoIterator<Item = (u64, u64)>) -> TimeLags {
        TimeLags::default().with_ranges(ranges.into_iter().map(|(start, end)| Timestamp(start)..=Timestamp(end)))
    }

    #[test]
    fn ranges_are_joined_without_losing_a_time() {
        assert_eq!(create_lags([(20, 30), (1, 9), (2, 3), (9, 12)]).0, create_lags([(1, 12), (20, 30)]).0);
        let lags = create_lags((0..300).map(|index| (10 * index, 10 * index + 1)));
        assert_eq!(lags.0.len(), MAX_RANGE_COUNT);
        assert!((0..300).all(|index| lags.check_time(Timestamp(10 * index + 1)).is_err()));
        assert_eq!(lags.check_time(Timestamp(2985)), Ok(()));
    }

    #[test]
    fn stored_body_keeps_its_layout() {
        let bytes = create_lags([(1, 300)]).encode();
        assert_eq!(bytes[..bytes.len() - 8], *b"SLDB\x03\x00\x0a\x04\x00\x00\x00\x01\x01\xac\x02");
        assert_eq!(TimeLags::decode(&bytes), Ok(create_lags([(1, 300)])));
    }
}
