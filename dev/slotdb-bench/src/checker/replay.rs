//! Replays one shard's entries through the model and decides each transaction again.
//!
//! The model always takes the logged effects, right or wrong, so one wrong entry is reported once.

use foldhash::HashMap;
use slotdb_format::ids::Position;
use slotdb_format::log::StoredOutcome;

use super::clients::check_sales;
use super::model::{Model, Rejection, RowChange};
use super::pages::{ExpectedPage, ExpectedPages};
use super::shards::{Author, ShardEntry, ShardRecord};
use super::{ViolationKind, Violations};
use crate::history::{RowsDigest, TableNames, WriteResult};

pub struct Replay<'a> {
    names: &'a TableNames,
    model: Model,
    /// The first verdict of each idempotency key.
    keyed_results: HashMap<u64, WriteResult>,
    pub violations: Violations,
}

/// Returns the violations, and the digest of the shard's rows for each of `page_indexes` that has some.
pub fn replay_shard(
    names: &TableNames,
    records: Vec<ShardRecord>,
    pages: &ExpectedPages<'_>,
    page_indexes: &[usize],
) -> (Violations, Vec<(usize, RowsDigest)>) {
    let (mut entries, mut sales, mut replay) = (Vec::new(), Vec::new(), Replay::new(names));
    for record in records {
        match record {
            ShardRecord::Entry(entry) => entries.push(entry),
            ShardRecord::Sale(hold) => sales.push(hold),
        }
    }
    check_sales(&sales, &mut replay.violations);
    entries.sort_by_cached_key(|entry| entry.position);
    let (mut entries, mut digests) = (entries.into_iter().peekable(), Vec::new());
    for &page_index in page_indexes {
        let ExpectedPage { position, time, page, .. } = pages.pages[page_index];
        while let Some(entry) = entries.next_if(|entry| entry.position <= position) {
            replay.apply_entry(entry);
        }
        let digest = replay.model.compute_digest(page.table, &page.range, time);
        digests.extend((digest.row_count > 0).then_some((page_index, digest)));
    }
    entries.for_each(|entry| replay.apply_entry(entry));
    (replay.violations, digests)
}

/// The result that a client gets for `outcome` at `position`.
pub fn convert_outcome(outcome: &StoredOutcome, position: Position) -> WriteResult {
    match outcome {
        StoredOutcome::Committed | StoredOutcome::CommittedWithResults(_) => WriteResult::Committed(position),
        StoredOutcome::Rejected(_) => WriteResult::Rejected(position),
        StoredOutcome::Invalid(_) | StoredOutcome::Aborted => WriteResult::Refused,
    }
}

impl<'a> Replay<'a> {
    pub fn new(names: &'a TableNames) -> Self {
        Self {
            names,
            model: Model::new(names.clone()),
            keyed_results: HashMap::default(),
            violations: Violations::default(),
        }
    }

    fn apply_entry(&mut self, mut entry: ShardEntry) {
        self.check_entry(&mut entry);
        entry.changes.into_iter().for_each(|change| self.model.apply_change(change, entry.position));
    }

    /// Compares `entry` with the model's decision, and leaves the model unchanged.
    pub fn check_entry(&mut self, entry: &mut ShardEntry) {
        let (write, outcome, first_position) = match &entry.author {
            Author::Client { write, outcome, first_position } => (write, outcome, first_position),
            Author::Unknown => return self.check_reclamation(entry),
            Author::Unchecked => return,
        };
        if let Some(key) = write.get_idempotency_key() {
            let logged = convert_outcome(outcome, first_position.unwrap_or(entry.position));
            if let Some(&first) = self.keyed_results.get(&key) {
                if logged != first || !entry.changes.is_empty() {
                    self.violations
                        .add(ViolationKind::DuplicateWrite, format_args!("{entry:?} repeats a key that got {first:?}"));
                }
                return;
            }
            self.keyed_results.insert(key, logged);
        }
        let sort_changes = |changes: &mut [RowChange]| changes.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        let mut expected = self.model.evaluate_operation(write.to_operation(self.names), entry.time);
        expected.iter_mut().chain([&mut entry.changes]).for_each(|changes| sort_changes(changes));
        let is_right = match (&expected, outcome) {
            (Ok(expected_changes), outcome) if outcome.is_committed() => *expected_changes == entry.changes,
            (Err(rejection), StoredOutcome::Rejected(failed)) => {
                entry.changes.is_empty()
                    && *rejection == Rejection { key: failed.key.clone(), version: failed.row_version }
            }
            _ => false,
        };
        if !is_right || first_position.is_some() {
            self.violations.add(ViolationKind::WrongDecision, format_args!("{entry:?} should give {expected:?}"));
        }
    }

    fn check_reclamation(&mut self, entry: &ShardEntry) {
        let is_reclaimed = |change: &RowChange| {
            change.content.is_none() && !self.model.has_live_row(change.table, &change.key, entry.time)
        };
        if !entry.changes.iter().all(is_reclaimed) {
            self.violations.add(ViolationKind::UnexpectedWrite, format_args!("no client sent {entry:?}"));
        }
    }
}
