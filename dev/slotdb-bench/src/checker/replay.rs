//! Replays one shard's entries through the model and decides each transaction again.
//!
//! The model always takes the logged effects, right or wrong, so one wrong entry is reported once.

use foldhash::HashMap;
use slotdb_format::ids::Position;
use slotdb_format::log::StoredOutcome;
use slotdb_format::model::Key;

use super::clients::check_sales;
use super::model::{Model, Rejection, RowChange};
use super::pages::{ExpectedPage, ExpectedPages};
use super::shards::{Author, ShardEntry, ShardRecord};
use super::stadium::Stadiums;
use super::watches::{WatchResult, check_watches};
use super::{ViolationKind, Violations};
use crate::history::{RowsDigest, Table, TableNames, WatchRecord, Write, WriteResult};

pub struct Replay<'a> {
    names: &'a TableNames,
    model: Model,
    stadiums: Stadiums,
    /// The first verdict of each idempotency key.
    keyed_results: HashMap<u64, WriteResult>,
    pub violations: Violations,
}

pub struct ShardResult {
    pub violations: Violations,
    /// The digest of the shard's rows, for each page index that has some.
    pub page_digests: Vec<(usize, RowsDigest)>,
    pub watches: WatchResult,
}

/// `page_indexes` and `watches` are those that can have the shard's rows. The log ends at `last_position`.
pub fn replay_shard(
    mut replay: Replay<'_>,
    records: Vec<ShardRecord>,
    pages: &ExpectedPages<'_>,
    page_indexes: &[usize],
    watches: &[&WatchRecord],
    last_position: Position,
) -> ShardResult {
    let (mut entries, mut sales) = (Vec::new(), Vec::new());
    for record in records {
        match record {
            ShardRecord::Entry(entry) => entries.push(entry),
            ShardRecord::Sale(hold) => sales.push(hold),
        }
    }
    check_sales(&sales, &mut replay.violations);
    entries.sort_by_cached_key(|entry| entry.position);
    let watches = check_watches(watches, &entries, last_position, &mut replay.violations);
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
    ShardResult { violations: replay.violations, page_digests: digests, watches }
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
    pub fn new(names: &'a TableNames, indexes: &'static [Table]) -> Self {
        Self {
            names,
            model: Model::new(names.clone(), indexes),
            stadiums: Stadiums::default(),
            keyed_results: HashMap::default(),
            violations: Violations::default(),
        }
    }

    fn apply_entry(&mut self, mut entry: ShardEntry) {
        self.check_entry(&mut entry);
        entry.changes.iter().for_each(|change| self.stadiums.apply_change(change));
        entry.changes.into_iter().for_each(|change| self.model.apply_change(change, entry.position));
    }

    /// Checks an entry that depends on no other, and remembers nothing of it.
    pub fn check_independent_entry(&mut self, entry: &mut ShardEntry) {
        self.check_entry(entry);
        self.keyed_results.clear();
    }

    /// Compares `entry` with the model's decision, and leaves the model unchanged.
    fn check_entry(&mut self, entry: &mut ShardEntry) {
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
        let sort_changes = |changes: &mut [RowChange]| {
            changes.sort_unstable_by(|left, right| (left.table, &left.key).cmp(&(right.table, &right.key)))
        };
        let mut expected = self.evaluate_write(*write, outcome, entry);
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

    /// Also compares the seats of an allocation with those that `outcome` has, and that the client was told.
    fn evaluate_write(
        &mut self,
        mut write: Write,
        outcome: &StoredOutcome,
        entry: &ShardEntry,
    ) -> Result<Vec<RowChange>, Rejection> {
        if let Write::BestAvailable(request) = write {
            let expected = self.stadiums.find_seats(&request, entry.time);
            let logged = if let StoredOutcome::CommittedWithResults(results) = outcome {
                request.parse_results(results)
            } else {
                None
            };
            if logged != expected || request.granted.is_some_and(|granted| Some(granted) != expected) {
                self.violations
                    .add(ViolationKind::WrongDecision, format_args!("{entry:?} should get the seats at {expected:?}"));
            }
            let hold = request.to_hold(expected.ok_or(Rejection { key: Key::default(), version: None })?);
            write = Write::Hold { hold, ttl_ms: Some(request.get_ttl_ms()), has_idempotency_key: false };
        }
        self.model.evaluate_operation(write.to_operation(self.names), entry.time)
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

#[cfg(test)]
mod tests {
    use slotdb_format::model::MutationResult;
    use slotdb_format::time::Timestamp;

    use super::*;
    use crate::history::BestAvailable;

    #[test]
    fn an_allocation_must_log_and_report_the_first_available_seats() {
        let names = TableNames::new("test");
        let mut replay = Replay::new(&names, &[]);
        let mut count_violations = |time_ms, logged, told| {
            // This cart's holds expire after 2 s.
            let request = BestAvailable {
                cart_id: 1,
                event_id: 0,
                seat_count: 2,
                has_idempotency_key: false,
                granted: Some(told),
            };
            let (hold, time) = (request.to_hold(logged), Timestamp(time_ms));
            let plain_hold = Write::Hold { hold, ttl_ms: Some(request.get_ttl_ms()), has_idempotency_key: false };
            let changes =
                Model::new(names.clone(), &[]).evaluate_operation(plain_hold.to_operation(&names), time).unwrap();
            let outcome = StoredOutcome::CommittedWithResults(vec![MutationResult::Keys(hold.iter_keys().collect())]);
            let author = Author::Client { write: Write::BestAvailable(request), outcome, first_position: None };
            replay.apply_entry(ShardEntry { position: Position(1), time, author, changes, hold_verdict_at: None });
            std::mem::take(&mut replay.violations).get_total_count()
        };
        assert_eq!(count_violations(0, [0, 0], [0, 0]), 0);
        assert_eq!(count_violations(1000, [0, 2], [0, 2]), 0);
        assert_eq!(count_violations(1999, [0, 4], [0, 0]), 1, "the client was told seats that are held");
        assert_eq!(count_violations(2000, [0, 6], [0, 6]), 2, "the first hold has expired");
        assert_eq!(count_violations(2000, [0, 0], [0, 0]), 0);
    }
}
