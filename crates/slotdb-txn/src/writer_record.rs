//! One writer's applied set and retained verdicts. Part of the stored format.
//!
//! The applied set is every sequence number below `settled_below`, those with a verdict, and those
//! in `discarded`. It is exact for ever. Discarding a verdict does not change it, so nodes need not
//! agree on which verdicts they retain.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use slotdb_format::codec::{decode_value, take_value};
use slotdb_format::ids::Sequence;
use slotdb_format::limits::{MAX_RETAINED_FAILURE_BYTES, VERDICT_RETENTION_MS};
use slotdb_format::log::{StoredOutcome, StoredValue, StoredVerdict};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

use super::IntentStatus;
use super::keyspace::encode_stored_value;

/// What a verdict other than `Committed` counts toward [`MAX_RETAINED_FAILURE_BYTES`] beyond its outcome.
const FAILURE_OVERHEAD_BYTES: usize = size_of::<(Sequence, StoredVerdict)>();

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct WriterRecord {
    settled_below: Sequence,
    /// Sorted by sequence number; none is below `settled_below` or in `discarded`.
    verdicts: VecDeque<(Sequence, StoredVerdict)>,
    /// Applied numbers whose verdicts are gone. Sorted, and neither overlapping nor adjacent.
    discarded: Vec<RangeInclusive<Sequence>>,
    /// The log time of the writer's last entry. `None` in a record of format 1.
    pub written_at: Option<Timestamp>,
    /// The sum of [`get_retained_bytes`] over `verdicts`.
    failure_bytes: usize,
}

impl WriterRecord {
    pub fn decode(stored: &StoredValue) -> Self {
        const EXPECTED: &str = "the writers keyspace holds writer records";
        let StoredValue::Live { value, .. } = stored else { panic!("{EXPECTED}") };
        let ((settled_below, verdicts), suffix) =
            take_value::<(_, VecDeque<(Sequence, StoredVerdict)>)>(value.as_bytes()).expect(EXPECTED);
        // A record of format 1 ends after its verdicts.
        let (discarded, written_at) =
            if suffix.is_empty() { Default::default() } else { decode_value(suffix).expect(EXPECTED) };
        let failure_bytes = verdicts.iter().map(|(_, verdict)| get_retained_bytes(verdict)).sum();
        let mut record = Self { settled_below, verdicts, discarded, written_at, failure_bytes };
        record.limit_failures();
        record
    }

    pub fn encode(&self) -> StoredValue {
        encode_stored_value(&(self.settled_below, &self.verdicts, &self.discarded, self.written_at))
    }

    pub fn merge(&mut self, other: &Self) {
        self.written_at = self.written_at.max(other.written_at);
        if !other.discarded.is_empty() {
            self.discarded.extend_from_slice(&other.discarded);
            self.discard_verdicts(|sequence, _| other.is_discarded(sequence));
        }
        self.settle(other.settled_below);
        for (sequence, verdict) in &other.verdicts {
            self.insert_verdict(*sequence, verdict.clone());
        }
    }

    pub fn get_status(&self, sequence: Sequence) -> IntentStatus {
        if sequence < self.settled_below {
            return IntentStatus::Settled;
        }
        match self.find_verdict(sequence) {
            Ok(index) => IntentStatus::Decided(self.verdicts[index].1.clone()),
            Err(_) if self.is_discarded(sequence) => IntentStatus::Discarded,
            Err(index) if is_planted(PlantedBug::DeduplicateByWatermark) && index < self.verdicts.len() => {
                IntentStatus::Settled
            }
            Err(_) => IntentStatus::NotApplied,
        }
    }

    pub fn settle(&mut self, settled_below: Sequence) {
        self.settled_below = self.settled_below.max(settled_below);
        while let Some((_, verdict)) = self.verdicts.pop_front_if(|(sequence, _)| *sequence < settled_below) {
            self.failure_bytes -= get_retained_bytes(&verdict);
        }
        self.discarded.drain(..self.discarded.partition_point(|range| *range.end() < self.settled_below));
    }

    pub fn insert_verdict(&mut self, sequence: Sequence, verdict: StoredVerdict) {
        if sequence >= self.settled_below
            && !self.is_discarded(sequence)
            && let Err(index) = self.find_verdict(sequence)
        {
            self.failure_bytes += get_retained_bytes(&verdict);
            self.verdicts.insert(index, (sequence, verdict));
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

    /// Frees a quarter of the limit at once, so that the pass over all verdicts is rare.
    fn limit_failures(&mut self) {
        if self.failure_bytes > MAX_RETAINED_FAILURE_BYTES {
            let mut excess_bytes = self.failure_bytes - MAX_RETAINED_FAILURE_BYTES / 4 * 3;
            self.discard_verdicts(|_, verdict| {
                let is_discarded = excess_bytes > 0 && verdict.outcome != StoredOutcome::Committed;
                excess_bytes = excess_bytes.saturating_sub(get_retained_bytes(verdict));
                is_discarded
            });
        }
    }

    /// Moves the verdicts that `is_selected` accepts, in sequence order, to `discarded`, and normalizes that.
    fn discard_verdicts(&mut self, mut is_selected: impl FnMut(Sequence, &StoredVerdict) -> bool) {
        self.verdicts.retain(|(sequence, verdict)| {
            let is_discarded = is_selected(*sequence, verdict);
            if is_discarded {
                self.failure_bytes -= get_retained_bytes(verdict);
                self.discarded.push(*sequence..=*sequence);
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
    }

    fn is_discarded(&self, sequence: Sequence) -> bool {
        let index = self.discarded.partition_point(|range| *range.end() < sequence);
        self.discarded.get(index).is_some_and(|range| range.contains(&sequence))
    }

    fn find_verdict(&self, sequence: Sequence) -> Result<usize, usize> {
        if self.verdicts.back().is_none_or(|(highest, _)| *highest < sequence) {
            return Err(self.verdicts.len());
        }
        self.verdicts.binary_search_by_key(&sequence, |(sequence, _)| *sequence)
    }
}

/// `Committed` counts as 0: it has a fixed size, and `MAX_UNSETTLED_INTENTS` bounds their number.
fn get_retained_bytes(verdict: &StoredVerdict) -> usize {
    match verdict.outcome.get_failure_bytes() {
        0 => 0,
        outcome_bytes => outcome_bytes + FAILURE_OVERHEAD_BYTES,
    }
}
