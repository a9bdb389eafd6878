//! One writer's applied set and retained verdicts. Part of the stored format.
//!
//! The applied set is every sequence number below `settled_below`, those with a verdict, and those
//! in `discarded`. It is exact until the writer is retired. Discarding a verdict does not change it, so nodes need not
//! agree on which verdicts they retain.

mod verdicts;

use std::ops::RangeInclusive;

use slotdb_format::codec::{DecodeError, decode_value, take_value};
use slotdb_format::ids::{Position, Sequence};
use slotdb_format::limits::{MAX_RETAINED_FAILURE_BYTES, MAX_UNSETTLED_INTENTS, VERDICT_RETENTION_MS};
use slotdb_format::log::{Origin, StoredOutcome, StoredValue, StoredVerdict};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

use self::verdicts::VerdictList;
use crate::Catalog;
use crate::keyspace::{encode_stored_value, get_stored_bytes};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IntentStatus {
    NotApplied,
    Decided(StoredVerdict),
    /// The writer has settled this id, so its verdict is gone.
    Settled,
    /// The id is applied, and its verdict has passed the limit on age or size.
    Discarded,
    /// The writer's record may be gone. The id may have been applied, and is never applied from here on.
    Retired,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct WriterRecord {
    settled_below: Sequence,
    /// None is in `discarded`. A few may be below `settled_below`, and are ignored.
    verdicts: VerdictList,
    /// Applied numbers whose verdicts are gone. Sorted, and neither overlapping nor adjacent.
    discarded: Vec<RangeInclusive<Sequence>>,
    /// The log time of the writer's last entry. `None` in a record of format 1.
    pub written_at: Option<Timestamp>,
}

impl WriterRecord {
    pub fn decode(stored: &StoredValue) -> Self {
        Self::try_decode(stored).expect("a writer record is validated when it is read")
    }

    pub fn try_decode(stored: &StoredValue) -> Result<Self, DecodeError> {
        let ((settled_below, verdicts), suffix) =
            take_value::<(_, Vec<(Sequence, StoredVerdict)>)>(get_stored_bytes(stored)?)?;
        // A record of format 1 ends after its verdicts.
        let (discarded, written_at) = if suffix.is_empty() { Default::default() } else { decode_value(suffix)? };
        let mut record = Self { settled_below, verdicts: VerdictList::default(), discarded, written_at };
        verdicts.iter().for_each(|(sequence, verdict)| record.verdicts.insert(*sequence, verdict));
        record.limit_failures();
        Ok(record)
    }

    pub fn encode(&self) -> StoredValue {
        let verdicts: Vec<_> =
            self.verdicts.iter().skip_while(|(sequence, _)| *sequence < self.settled_below).collect();
        encode_stored_value(&(self.settled_below, verdicts, &self.discarded, self.written_at))
    }

    pub fn merge(&mut self, other: &Self) {
        self.written_at = self.written_at.max(other.written_at);
        if !other.discarded.is_empty() {
            self.discarded.extend_from_slice(&other.discarded);
            self.discard_verdicts(|sequence, _| other.is_discarded(sequence));
        }
        self.settle(other.settled_below);
        for (sequence, verdict) in other.verdicts.iter() {
            self.insert_verdict(sequence, verdict);
        }
    }

    pub fn get_status(&self, sequence: Sequence) -> IntentStatus {
        if sequence < self.settled_below {
            return IntentStatus::Settled;
        }
        match self.verdicts.get(sequence) {
            Some(verdict) => IntentStatus::Decided(verdict),
            None if self.is_discarded(sequence) => IntentStatus::Discarded,
            None if is_planted(PlantedBug::DeduplicateByWatermark)
                && Some(sequence) < self.verdicts.get_last_sequence() =>
            {
                IntentStatus::Settled
            }
            None => IntentStatus::NotApplied,
        }
    }

    /// Reads each field that an intent needs, for a prefetch. The result has no meaning.
    #[inline]
    pub fn load_header(&self) -> usize {
        self.settled_below.0 as usize ^ self.discarded.len() ^ self.verdicts.get_failure_bytes()
    }

    /// The same for the newest verdicts.
    #[inline]
    pub fn load_verdicts(&self) -> u64 {
        self.verdicts.load_open_chunk()
    }

    /// Whether the record has more entries than a writer's own intents can give it. Only aborts of ids that
    /// the writer never used cause that.
    pub fn is_full(&self) -> bool {
        (self.verdicts.count_verdicts() + self.discarded.len()) as u64 > MAX_UNSETTLED_INTENTS
    }

    /// Records the entry at `position`, whose log time is `time`.
    #[inline]
    pub fn apply_origin(&mut self, origin: Origin, position: Position, time: Timestamp) {
        let Origin { intent_id, settled_below, outcome, first_position } = origin;
        self.written_at = Some(time);
        self.settle(settled_below);
        if !(is_planted(PlantedBug::ForgetRejection) && matches!(outcome, StoredOutcome::Rejected(_))) {
            let verdict =
                StoredVerdict { position: first_position.unwrap_or(position), outcome: outcome.without_results() };
            self.insert_verdict(intent_id.sequence, verdict);
        }
    }

    #[inline]
    fn settle(&mut self, settled_below: Sequence) {
        if settled_below > self.settled_below {
            self.settled_below = settled_below;
            self.verdicts.remove_most_below(settled_below);
            self.remove_settled_ranges();
        }
    }

    #[inline]
    fn insert_verdict(&mut self, sequence: Sequence, verdict: StoredVerdict) {
        if sequence >= self.settled_below && !self.is_discarded(sequence) {
            self.verdicts.insert(sequence, &verdict);
            self.limit_failures();
        }
    }

    /// Discards every verdict if the writer has had no entry for [`VERDICT_RETENTION_MS`] at log time
    /// `time`. The period of a format 1 record starts at the first call.
    pub fn expire_verdicts(&mut self, time: Timestamp) {
        let written_at = *self.written_at.get_or_insert(time);
        if time.0.saturating_sub(written_at.0) >= VERDICT_RETENTION_MS {
            self.discard_verdicts(|_, _| true);
        }
    }

    /// Removes the text of users from the verdicts that the last purge of `catalog` has passed.
    pub fn erase_user_text(&mut self, catalog: &Catalog) {
        let Self { verdicts, settled_below: _, discarded: _, written_at: _ } = self;
        if catalog.get_purge_position() > Position(0) && verdicts.get_failure_bytes() > 0 {
            for (sequence, mut verdict) in std::mem::take(verdicts).iter() {
                catalog.erase_outcome(verdict.position, &mut verdict.outcome);
                verdicts.insert(sequence, &verdict);
            }
        }
    }

    /// Frees a quarter of the limit at once, so that the pass over all verdicts is rare.
    fn limit_failures(&mut self) {
        if self.verdicts.get_failure_bytes() > MAX_RETAINED_FAILURE_BYTES {
            self.verdicts.remove_below(self.settled_below);
        }
        if self.verdicts.get_failure_bytes() > MAX_RETAINED_FAILURE_BYTES {
            let mut excess_bytes = self.verdicts.get_failure_bytes() - MAX_RETAINED_FAILURE_BYTES / 4 * 3;
            self.discard_verdicts(|_, failure_bytes| {
                let is_discarded = excess_bytes > 0 && failure_bytes > 0;
                excess_bytes = excess_bytes.saturating_sub(failure_bytes);
                is_discarded
            });
        }
    }

    /// Moves the verdicts that `is_selected` accepts, in sequence order, to `discarded`, and normalizes that.
    /// `is_selected` gets the sequence number and the size of a failure, which is 0 for `Committed`.
    fn discard_verdicts(&mut self, mut is_selected: impl FnMut(Sequence, usize) -> bool) {
        self.verdicts.remove_below(self.settled_below);
        self.verdicts.retain(|sequence, failure_bytes| {
            let is_discarded = is_selected(sequence, failure_bytes);
            if is_discarded {
                self.discarded.push(sequence..=sequence);
            }
            !is_discarded
        });
        self.discarded.sort_by_key(|range| *range.start());
        self.discarded.dedup_by(|next, previous| {
            let is_joined = next.start().0 <= previous.end().0.saturating_add(1);
            if is_joined {
                *previous = *previous.start()..=*previous.end().max(next.end());
            }
            is_joined
        });
        self.remove_settled_ranges();
    }

    fn remove_settled_ranges(&mut self) {
        if self.discarded.first().is_some_and(|range| *range.end() < self.settled_below) {
            self.discarded.drain(..self.discarded.partition_point(|range| *range.end() < self.settled_below));
        }
    }

    fn is_discarded(&self, sequence: Sequence) -> bool {
        let index = self.discarded.partition_point(|range| *range.end() < sequence);
        self.discarded.get(index).is_some_and(|range| range.contains(&sequence))
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::Position;
    use slotdb_format::log::StoredOutcome;

    use super::*;

    #[test]
    fn the_limit_on_failures_discards_no_commit() {
        let mut record = WriterRecord::default();
        let commit = StoredVerdict { position: Position(1), outcome: StoredOutcome::CommittedWithResults(Vec::new()) };
        record.insert_verdict(Sequence(0), commit.clone());
        for number in 1..=(MAX_RETAINED_FAILURE_BYTES >> 20) as u64 {
            let outcome = StoredOutcome::Invalid("x".repeat(1 << 20));
            record.insert_verdict(Sequence(number), StoredVerdict { position: Position(number + 1), outcome });
        }
        assert!(record.is_discarded(Sequence(1)));
        assert_eq!(record.verdicts.get(Sequence(0)), Some(commit));
    }

    #[test]
    fn aborts_of_scattered_ids_fill_a_record_even_after_their_verdicts_expire() {
        let mut record = WriterRecord::default();
        for index in 0..=MAX_UNSETTLED_INTENTS {
            assert!(index < MAX_UNSETTLED_INTENTS || !record.is_full());
            let verdict = StoredVerdict { position: Position(index + 1), outcome: StoredOutcome::Aborted };
            record.insert_verdict(Sequence(2 * index), verdict);
        }
        assert!(record.is_full());
        record.expire_verdicts(Timestamp(0));
        record.expire_verdicts(Timestamp(VERDICT_RETENTION_MS));
        assert!(record.verdicts.count_verdicts() == 0 && record.is_full());
        record.settle(Sequence(1));
        assert!(!record.is_full());
    }
}
