//! Applies the timeline to the model in position order, and compares each verdict, read and watch
//! result with the model at its position.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use slotdb::model::{Insert, Name, Operation};
use slotdb::{ChangeKind, Check, Condition, Consistency, FailureReason, Key, MutationResult, Outcome, Position, Row};

use super::feeds::RowVersions;
use super::log_time::{LogTimes, TimeBounds};
use super::model::{Effects, Model, ModelRow};
use super::real_time::FreshnessCheck;
use super::retention::{is_erased, is_retained};
use super::row_omissions::RowOmissions;
use super::timeline::{Entry, Timeline};
use super::{Promise, Report};
use crate::history::{Call, Delivery, Filter, History, Read, Selection, WriteResult};
use crate::schema::{COUNTERS, HOLDS, INDEXED_FIELD, ORDERS, POOL, SEATS, USERS, get_integer};

enum Step<'a> {
    Write(&'a Entry<'a>),
    Read(&'a Read),
    Freshness(FreshnessCheck<'a>),
    Delivery(&'a Delivery),
}

struct Replay<'a> {
    model: Model,
    report: &'a mut Report,
    omissions: RowOmissions<'a>,
    purge_position: Position,
    row_versions: RowVersions,
    /// The results of each commit that has any.
    results: HashMap<Position, Vec<MutationResult>>,
    /// The inserts that may have taken effect, by client index and key.
    inserts: BTreeMap<(usize, Key), Vec<OwnInsert<'a>>>,
    /// The keys that a watch must report, by table and position.
    changes: HashMap<Name, BTreeMap<Position, BTreeSet<Key>>>,
}

struct OwnInsert<'a> {
    insert: &'a Insert,
    call: Call,
    is_stored: bool,
}

pub fn replay_history<'a>(
    history: &'a History,
    timeline: &'a Timeline<'a>,
    log_times: &LogTimes,
    freshness_checks: Vec<FreshnessCheck<'a>>,
    report: &'a mut Report,
) {
    let omissions = RowOmissions::build(history, timeline, log_times);
    let (model, row_versions, results, inserts, changes) = Default::default();
    let purge_position = timeline.purge_position;
    let mut replay = Replay { model, report, omissions, purge_position, row_versions, results, inserts, changes };
    for write in &history.writes {
        if let Operation::Insert(insert) = &write.operation
            && !matches!(write.result, WriteResult::NotApplied(_))
        {
            let own_insert = OwnInsert { insert, call: write.call, is_stored: write.result == WriteResult::Stored };
            replay.inserts.entry((write.call.client_index, insert.key.clone())).or_default().push(own_insert);
        }
    }
    let mut steps: Vec<(Position, Step)> =
        timeline.entries.iter().map(|(position, entry)| (*position, Step::Write(entry))).collect();
    steps.extend(history.reads.iter().map(|read| (read.position, Step::Read(read))));
    steps.extend(freshness_checks.into_iter().map(|check| (check.position, Step::Freshness(check))));
    steps.extend(history.deliveries.iter().map(|delivery| (delivery.change_set.position, Step::Delivery(delivery))));
    // The sort is stable, so the write at a position precedes the reads at it.
    steps.sort_by_key(|(position, _)| *position);
    for (position, step) in steps {
        let time = log_times.get_bounds(position);
        match step {
            Step::Write(entry) => replay.apply_entry(entry, position, time),
            Step::Read(read) => {
                if let Consistency::AtTime(requested) = read.consistency {
                    let next_time = log_times.get_bounds(position.next());
                    let describe = || format!("{time:?}, and {next_time:?} at the next position, for {read:?}");
                    let is_last = time.min_ms <= requested.0 && requested.0 < next_time.max_ms;
                    replay.report.check_promise(Promise::AsOfTime, is_last, describe);
                }
                replay.check_read(read, read.time.map_or(time, |time| TimeBounds::create_exact(time.0)))
            }
            Step::Freshness(FreshnessCheck { read, promise, .. }) => {
                let describe =
                    || format!("position {position} had completed before {:?} at {}", read.call, read.position);
                replay.check_selection(promise, &read.selection, time, describe);
            }
            Step::Delivery(delivery) => replay.check_delivery(delivery, time),
        }
    }
    for reported in &history.results {
        let expected = replay.results.get(&reported.position).map_or(&[][..], Vec::as_slice);
        let is_expected = reported.results == expected
            || (reported.results.is_empty()
                && !is_retained(history, timeline, reported.position, reported.call.end_us));
        replay
            .report
            .check_promise(Promise::Results, is_expected, || format!("expected {expected:?}, got {reported:?}"));
    }
    for feed in &history.feeds {
        replay.row_versions.check_feed(feed, log_times, replay.report);
    }
}

impl Replay<'_> {
    fn apply_entry(&mut self, entry: &Entry, position: Position, time: TimeBounds) {
        let Entry { write, outcome } = *entry;
        // An optimistic transaction may always be rejected.
        if *outcome != Outcome::Committed && !write.read_set.is_empty() {
            return;
        }
        for selection in &write.read_set {
            self.check_selection(Promise::Serializability, selection, time, || format!("commit at {position}"));
        }
        let is_key_erased =
            matches!(outcome, Outcome::Rejected(check) if is_erased(self.purge_position, position, check));
        let mut results = Vec::new();
        let (promise, expected) = match &write.operation {
            Operation::Insert(insert) => (Promise::InsertOrder, self.model.evaluate_insert(insert, position)),
            Operation::Transaction(transaction) => {
                // Where the time bounds leave an expiry undecided, the verdict says what the leader saw.
                let is_live = |key: &Key, row: &ModelRow| {
                    let was_seen = match outcome {
                        Outcome::Rejected(failed_check) if failed_check.is_exhausted() => true,
                        Outcome::Rejected(failed_check)
                            if failed_check.key == *key || (is_key_erased && *failed_check.table != *COUNTERS) =>
                        {
                            failed_check.row.is_some()
                                || !matches!(
                                    failed_check.reason,
                                    FailureReason::RowAbsent | FailureReason::VersionMismatch
                                )
                        }
                        _ => !transaction.checks.is_empty(),
                    };
                    if was_seen { row.may_be_live(time) } else { row.must_be_live(time) }
                };
                let promise = match transaction.mutations.first().map(|mutation| &*mutation.table) {
                    Some(SEATS) => Promise::NoDoubleBooking,
                    Some(HOLDS | POOL) => Promise::Allocation,
                    Some(COUNTERS) => Promise::CounterBounds,
                    Some(USERS) => Promise::UniqueIndex,
                    Some(ORDERS) => Promise::InsertOrder,
                    _ => Promise::Serializability,
                };
                self.check_inserts_are_attached(entry, &transaction.checks);
                (promise, self.model.evaluate_transaction(transaction, position, time, is_live, &mut results))
            }
            _ => return,
        };
        let is_expected = match (&expected, outcome) {
            (Ok(_), Outcome::Committed) => true,
            (Err(rejection), Outcome::Rejected(failed_check)) => {
                rejection.matches_failed_check(failed_check, is_key_erased)
                    && (rejection.row.as_ref()).is_none_or(|row| {
                        self.omissions.is_justified(position, &failed_check.table, &rejection.key, row)
                    })
            }
            _ => false,
        };
        let describe = || format!("at {position}, {time:?}: expected {expected:?}, got {outcome:?} for {write:?}");
        self.report.check_promise(promise, is_expected, describe);
        if let (Ok(effects), Outcome::Committed) = (expected, outcome) {
            self.row_versions.add_effects(position, time, &effects);
            self.apply_effects(effects, position, time);
            self.results.extend((!results.is_empty()).then_some((position, results)));
        } else if matches!(outcome, Outcome::Rejected(failed_check) if failed_check.is_exhausted()) {
            self.report.increment_figure("allocations_exhausted");
        }
    }

    fn check_inserts_are_attached(&mut self, entry: &Entry, checks: &[Check]) {
        let call = entry.write.call;
        for check in checks {
            if let Check::Row { table, key, condition: Condition::Exists } = check
                && let Some(inserts) = self.inserts.get(&(call.client_index, key.clone()))
                && inserts.iter().any(|own| own.is_stored && own.call.end_us < call.start_us)
            {
                let describe = || format!("the client's insert is not logged before {:?}", entry.write);
                self.report.check_promise(Promise::ReadYourWrites, self.model.was_written(table, key), describe);
            }
        }
    }

    fn apply_effects(&mut self, effects: Effects, position: Position, time: TimeBounds) {
        for ((table, key), row) in &effects {
            if row.is_some() || self.model.get_row(table, key).is_some_and(|row| row.must_be_live(time)) {
                self.changes.entry(table.clone()).or_default().entry(position).or_default().insert(key.clone());
            }
        }
        self.model.apply_effects(effects);
    }

    fn check_read(&mut self, read: &Read, time: TimeBounds) {
        let Read { call, position, consistency, selection, .. } = read;
        let promise = if read.is_final { Promise::Durability } else { Promise::Snapshot };
        let describe = || format!("{call:?} {consistency:?} at {position}");
        self.check_selection(promise, selection, time, describe);
        if let Consistency::AtPosition(requested) = consistency {
            self.report.check_promise(Promise::Snapshot, requested == position, describe);
        }
        for row in selection.rows.iter().filter(|row| row.version == Position(0)) {
            let mut inserts = self.inserts.get(&(call.client_index, row.key.clone())).into_iter().flatten();
            let is_own = inserts.any(|own| own.insert.value == row.value && own.call.start_us < call.end_us);
            // The position of a `StrongSnapshot` is reused, so it must have the row.
            let is_valid = is_own
                && *consistency != Consistency::StrongSnapshot
                && !self.model.was_written(&selection.table, &row.key);
            self.report.check_promise(Promise::Snapshot, is_valid, || format!("{}: unexpected {row:?}", describe()));
        }
        if *selection.table != *ORDERS || matches!(consistency, Consistency::AtPosition(_) | Consistency::AtTime(_)) {
            return;
        }
        let client_inserts = (call.client_index, Key::from_parts([]))..(call.client_index + 1, Key::from_parts([]));
        for OwnInsert { insert, .. } in (self.inserts.range(client_inserts).flat_map(|(_, inserts)| inserts))
            .filter(|own| own.is_stored && own.call.end_us < call.start_us && selects_insert(selection, own.insert))
        {
            let is_seen =
                self.model.was_written(ORDERS, &insert.key) || selection.rows.iter().any(|row| row.key == insert.key);
            self.report.check_promise(Promise::ReadYourWrites, is_seen, || format!("{insert:?} is not in {read:?}"));
        }
    }

    /// Ignores unfolded rows, which `check_read` covers.
    fn check_selection(
        &mut self,
        promise: Promise,
        selection: &Selection,
        time: TimeBounds,
        describe: impl Fn() -> String,
    ) {
        let Selection { table, filter, rows } = selection;
        let mut expected: BTreeMap<&Key, &ModelRow> = self.model.select_rows(table, filter).into_iter().collect();
        let find_wrong_row = |row: &Row| {
            let model_row = expected.remove(&row.key);
            let is_expected = row.version == Position(0)
                || model_row.is_some_and(|model_row| model_row.matches_row(row) && model_row.may_be_live(time));
            (!is_expected).then(|| format!("expected {model_row:?}, got {row:?}"))
        };
        let difference = (rows.iter().find_map(find_wrong_row))
            .or_else(|| expected.iter().find(|(_, row)| row.must_be_live(time)).map(|row| format!("missing {row:?}")))
            .or_else(|| {
                (!rows.is_sorted_by(|left, right| left.key < right.key)).then(|| format!("unordered {rows:?}"))
            });
        self.report.check_promise(promise, difference.is_none(), || {
            format!("{}, {time:?}, {table} {filter:?}: {}", describe(), difference.unwrap_or_default())
        });
    }

    fn check_delivery(&mut self, delivery: &Delivery, time: TimeBounds) {
        let Delivery { table, after, change_set } = delivery;
        let position = change_set.position;
        let next_change = self.changes.get(table).and_then(|changes| changes.range(after.next()..).next());
        let has_no_gap = next_change.is_none_or(|(next_position, keys)| {
            *next_position == position
                && keys.iter().all(|key| change_set.changes.iter().any(|change| change.key == *key))
        });
        let has_true_changes = change_set.changes.iter().all(|change| {
            let model_row = self.model.get_row(table, &change.key);
            match change.kind.clone() {
                ChangeKind::Put { value, expires_at } => {
                    let row = Row { key: change.key.clone(), value, version: position, expires_at };
                    model_row.is_some_and(|model_row| model_row.matches_row(&row))
                }
                ChangeKind::Delete => !model_row.is_some_and(|model_row| model_row.must_be_live(time)),
            }
        });
        let describe = || format!("the next change is {next_change:?}, got {delivery:?}");
        self.report.check_promise(Promise::Watch, *after < position && has_no_gap && has_true_changes, describe);
    }
}

fn selects_insert(selection: &Selection, insert: &Insert) -> bool {
    match &selection.filter {
        Filter::Keys(keys) => keys.contains(&insert.key),
        Filter::Range(range) => range.contains(&insert.key),
        Filter::Indexed(value) => get_integer(&insert.value, INDEXED_FIELD) == Some(*value),
        Filter::IndexedRange(value, range) => {
            get_integer(&insert.value, INDEXED_FIELD) == Some(*value) && range.contains(&insert.key)
        }
    }
}
