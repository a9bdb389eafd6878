//! The day in a writer id, by which the records of writers that have ended can be deleted.
//!
//! A dated id is a 32-bit marker, a 16-bit day and 80 random bits. Any other id is undated and is never retired.
//! The day only selects ids: no guarantee depends on the clock that it came from.
//!
//! A client with a token replaces 24 of the random bits with a hash of the token and the rest of the id, and numbers its
//! intents from [`FIRST_TAGGED_SEQUENCE`]. A client without a token never counts that far.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::ids::{IntentId, Sequence, WriterId};
use crate::time::Timestamp;

const MARKER: u128 = 0xDA7E_D1D5;
const RANDOM_BITS: u32 = 80;
const TAG_BITS: u32 = 24;
/// A writer id lasts a day, which would take 12 million intents a second to reach this.
pub const FIRST_TAGGED_SEQUENCE: Sequence = Sequence(1 << 40);
const DAY_MS: u64 = 86_400_000;

/// Days since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterDay(pub u16);

impl WriterDay {
    pub fn from_time(time: Timestamp) -> Self {
        Self((time.0 / DAY_MS).try_into().unwrap_or(u16::MAX))
    }

    pub fn get_start_time(self) -> Timestamp {
        Timestamp(u64::from(self.0) * DAY_MS)
    }
}

/// The token of a client. Tokens are issued and not chosen, so one owns another's id with a probability of 2^-24.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct WriterOwner(u64);

impl WriterOwner {
    pub fn from_token(token: &str) -> Self {
        Self(xxh3_64(token.as_bytes()))
    }

    /// Replaces the low 24 bits of `writer_id`.
    pub fn tag_writer(self, writer_id: WriterId) -> WriterId {
        let prefix = writer_id.0 >> TAG_BITS;
        let hash = xxh3_64_with_seed(&prefix.to_le_bytes(), self.0) >> (u64::BITS - TAG_BITS);
        WriterId(prefix << TAG_BITS | u128::from(hash))
    }

    pub fn owns(self, writer_id: WriterId) -> bool {
        self.tag_writer(writer_id) == writer_id
    }
}

/// It omits the hash of the token.
impl std::fmt::Debug for WriterOwner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("WriterOwner").finish_non_exhaustive()
    }
}

impl IntentId {
    /// Whether its writer id must have the tag of a token.
    pub fn is_tagged(self) -> bool {
        self.sequence >= FIRST_TAGGED_SEQUENCE
    }
}

impl WriterId {
    /// Takes the low 80 bits of `random`.
    pub fn new_dated(day: WriterDay, random: u128) -> Self {
        Self((MARKER << 16 | u128::from(day.0)) << RANDOM_BITS | random & ((1 << RANDOM_BITS) - 1))
    }

    #[inline]
    pub fn is_dated(self) -> bool {
        self.0 >> (RANDOM_BITS + 16) == MARKER
    }

    /// Whether the id is dated, and its day is before `day`.
    #[inline]
    pub fn is_dated_before(self, day: WriterDay) -> bool {
        (Self::new_dated(WriterDay(0), 0)..Self::new_dated(day, 0)).contains(&self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tag_marks_the_id_and_keeps_its_other_bits() {
        let [owner, other_owner] = ["first", "second"].map(WriterOwner::from_token);
        for random in [0, u128::MAX] {
            let untagged_id = WriterId::new_dated(WriterDay(5), random);
            let tagged_id = owner.tag_writer(untagged_id);
            assert!(!owner.owns(untagged_id));
            assert_eq!([owner, other_owner].map(|owner| owner.owns(tagged_id)), [true, false]);
            assert_eq!(tagged_id.0 >> 24, untagged_id.0 >> 24);
        }
    }

    #[test]
    fn only_dated_ids_of_earlier_days_are_before_a_day() {
        for random in [0, u128::MAX] {
            let is_before = |day| WriterId::new_dated(WriterDay(5), random).is_dated_before(WriterDay(day));
            assert_eq!([0, 5, 6, u16::MAX].map(is_before), [false, false, true, true]);
            assert!(!WriterId(random).is_dated_before(WriterDay(u16::MAX)));
        }
    }
}
