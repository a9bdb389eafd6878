//! Replays the committed log against the history.
//!
//! The model always takes the logged effects, right or wrong, so one wrong entry is reported once.

use std::cmp::Reverse;

use foldhash::HashMap;
use slotdb_format::ids::{EpochId, IntentId, Position};
use slotdb_format::log::{Entry, LogHead, Origin, SealedBatch, StoredOutcome, StoredValue};
use slotdb_format::model::{Key, Outcome};
use slotdb_format::time::Timestamp;
use slotdb_txn::Catalog;

use super::clients::check_client_records;
use super::model::{Model, Rejection, RowChange};
use super::order::PositionBounds;
use super::visibility::check_visibility;
use super::{CheckResult, CheckerArgs, ViolationKind, Violations};
use crate::history::{History, Page, ReadResult, TableNames, Write, WriteRecord, WriteResult};

/// A page that must equal the model at `position`, or else is a violation of this kind.
struct ExpectedPage<'a> {
    position: Position,
    page: &'a Page,
    kind: ViolationKind,
}

pub struct Checker<'a> {
    history: &'a History,
    args: CheckerArgs,
    names: TableNames,
    /// Only maps the keyspaces of effects to table names.
    catalog: Catalog,
    bounds: PositionBounds,
    /// Orders whose client does not reveal the intent id, by row key.
    anonymous_order_indexes: HashMap<Key, usize>,
    write_indexes: HashMap<IntentId, usize>,
    /// The log position of each of the history's writes.
    positions: Vec<Option<Position>>,
    /// The first verdict of each idempotency key.
    keyed_results: HashMap<u64, WriteResult>,
    /// In descending order of position.
    expected_pages: Vec<ExpectedPage<'a>>,
    model: Model,
    head: LogHead,
    /// The first position of each epoch that committed a batch.
    epochs: Vec<(EpochId, Position)>,
    violations: Violations,
}

impl<'a> Checker<'a> {
    pub fn new(history: &'a History, args: CheckerArgs) -> Self {
        let bounds = PositionBounds::new(history, args.get_clock_tolerance());
        let mut violations = Violations::default();
        let mut write_indexes = HashMap::with_capacity_and_hasher(history.writes.len(), Default::default());
        for (index, record) in history.writes.iter().enumerate() {
            if record.intent_id.is_some_and(|intent_id| write_indexes.insert(intent_id, index).is_some()) {
                violations.add(ViolationKind::DuplicateWrite, format_args!("{record:?} reuses an intent id"));
            }
        }
        let anonymous_orders = history.writes.iter().enumerate().filter_map(|(index, record)| match record.write {
            Write::Order(order) if record.intent_id.is_none() => Some((order.get_key(), index)),
            _ => None,
        });
        let names = TableNames::new(history.get_table_prefix());
        let mut checker = Self {
            history,
            args,
            model: Model::new(names.clone()),
            names,
            catalog: Catalog::default(),
            expected_pages: collect_expected_pages(history, &bounds),
            bounds,
            anonymous_order_indexes: anonymous_orders.collect(),
            write_indexes,
            positions: vec![None; history.writes.len()],
            keyed_results: HashMap::default(),
            head: LogHead::default(),
            epochs: Vec::new(),
            violations,
        };
        checker.check_pages(Position(0), Timestamp(0));
        checker
    }

    /// Takes the committed batches in order, from the first one.
    pub fn check_batch(&mut self, sealed: &SealedBatch) {
        let header = &sealed.encoded.header;
        let last_epoch = self.epochs.last().map(|&(epoch_id, _)| epoch_id);
        if !header.extends(&self.head) || header.head.time < self.head.time || Some(header.epoch_id) < last_epoch {
            self.violations.add(ViolationKind::BrokenLog, format_args!("{header:?} follows {:?}", self.head));
        }
        if last_epoch != Some(header.epoch_id) {
            self.epochs.push((header.epoch_id, sealed.batch.first_position));
        }
        self.head = header.head;
        for (position, entry) in sealed.batch.iter_entries() {
            self.check_entry(position, &entry, sealed.batch.time);
            self.check_pages(position, sealed.batch.time);
        }
    }

    pub fn get_head(&self) -> LogHead {
        self.head
    }

    pub fn finish(mut self) -> CheckResult {
        let (history, last_position) = (self.history, self.head.position);
        for (record, position) in history.writes.iter().zip(&self.positions) {
            if position.is_none() && record.result.is_acknowledged() {
                self.violations.add(ViolationKind::LostWrite, format_args!("{record:?}"));
            }
        }
        for expected in self.expected_pages.iter().filter(|expected| expected.kind == ViolationKind::WrongRead) {
            let description = format_args!("the log ends at {last_position}, before {:?}", expected.page);
            self.violations.add(ViolationKind::WrongRead, description);
        }
        check_client_records(history, &self.args, &mut self.violations);
        let visibility_delays = check_visibility(history, &self.positions, &self.args, &mut self.violations);
        let leader_change_count = self.count_leader_changes();
        CheckResult { violations: self.violations, last_position, leader_change_count, visibility_delays }
    }

    fn check_entry(&mut self, position: Position, entry: &Entry, time: Timestamp) {
        entry.effects.iter().for_each(|effect| self.catalog.apply_effect(effect));
        let mut changes = self.collect_changes(entry);
        let origin = entry.origin.as_ref();
        let find_by_key = || self.anonymous_order_indexes.get(&changes.first()?.key);
        match origin.and_then(|origin| Some((origin, *self.write_indexes.get(&origin.intent_id).or_else(find_by_key)?)))
        {
            Some((origin, index)) => self.check_write(position, origin, index, &mut changes, time),
            None if origin.is_some() && self.args.allow_other_writers => {}
            None => {
                // The leader itself may only reclaim expired rows.
                let is_reclaimed = |change: &RowChange| {
                    change.content.is_none() && !self.model.has_live_row(change.table, &change.key, time)
                };
                if !changes.iter().all(is_reclaimed) {
                    let description = format_args!("no client sent position {position}: {origin:?}, {changes:?}");
                    self.violations.add(ViolationKind::UnexpectedWrite, description);
                }
            }
        }
        changes.into_iter().for_each(|change| self.model.apply_change(change, position));
    }

    fn check_write(
        &mut self,
        position: Position,
        origin: &Origin,
        index: usize,
        changes: &mut [RowChange],
        time: Timestamp,
    ) {
        let record = &self.history.writes[index];
        if let Some(first) = self.positions[index] {
            let description = format_args!("{record:?} is at positions {first} and {position}");
            return self.violations.add(ViolationKind::DuplicateWrite, description);
        }
        self.positions[index] = Some(position);
        let verdict = origin.to_verdict(position);
        let logged = match verdict.outcome {
            Outcome::Committed => WriteResult::Committed(verdict.position),
            Outcome::Rejected(_) => WriteResult::Rejected(verdict.position),
            Outcome::Invalid(_) | Outcome::Aborted => WriteResult::Refused,
        };
        let mismatch = match record.result {
            reported if reported == logged => None,
            WriteResult::Unknown => None,
            WriteResult::Stored if matches!(logged, WriteResult::Committed(_)) => None,
            WriteResult::Refused => Some(ViolationKind::UnexpectedWrite),
            _ => Some(ViolationKind::VerdictMismatch),
        };
        if let Some(kind) = mismatch {
            self.violations.add(kind, format_args!("{record:?} is logged as {verdict:?}"));
        }
        let bound = self.bounds.get_real_time_bound(record.client_index, record.timing.started_at);
        if position <= bound {
            let description = format_args!("{record:?} is at {position}, but {bound} was reported before it started");
            self.violations.add(ViolationKind::OrderViolation, description);
        }
        if !self.check_repeated_key(record, logged, changes) {
            self.check_decision(position, origin, record, changes, time);
        }
    }

    /// Returns whether the write repeats an idempotency key, and so must repeat its verdict.
    fn check_repeated_key(&mut self, record: &WriteRecord, logged: WriteResult, changes: &[RowChange]) -> bool {
        let Some(key) = record.write.get_idempotency_key() else { return false };
        let Some(&first) = self.keyed_results.get(&key) else {
            self.keyed_results.insert(key, logged);
            return false;
        };
        if logged != first || !changes.is_empty() {
            let description = format_args!("{record:?} got {logged:?} and {changes:?}; its key first got {first:?}");
            self.violations.add(ViolationKind::DuplicateWrite, description);
        }
        true
    }

    fn check_decision(
        &mut self,
        position: Position,
        origin: &Origin,
        record: &WriteRecord,
        changes: &mut [RowChange],
        time: Timestamp,
    ) {
        let sort_changes = |changes: &mut [RowChange]| changes.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        let mut expected = self.model.evaluate_operation(record.write.to_operation(&self.names), time);
        let is_right = origin.first_position.is_none()
            && match (&mut expected, &origin.outcome) {
                (Ok(expected_changes), StoredOutcome::Committed) => {
                    sort_changes(expected_changes);
                    sort_changes(changes);
                    expected_changes == changes
                }
                (Err(rejection), StoredOutcome::Rejected(failed)) => {
                    let version = failed.row_version;
                    changes.is_empty() && *rejection == Rejection { key: failed.key.clone(), version }
                }
                _ => false,
            };
        if !is_right {
            let description = format_args!(
                "position {position} has {origin:?} and {changes:?}; {:?} gives {expected:?}",
                record.write
            );
            self.violations.add(ViolationKind::WrongDecision, description);
        }
    }

    fn check_pages(&mut self, position: Position, time: Timestamp) {
        while let Some(ExpectedPage { page, kind, .. }) = self.expected_pages.pop_if(|next| next.position <= position) {
            let digest = self.model.compute_digest(page.table, &page.range, time);
            if digest != page.digest {
                self.violations
                    .add(kind, format_args!("position {position} at {time:?} has {digest:?}, unlike {page:?}"));
            }
        }
    }

    fn collect_changes(&self, entry: &Entry) -> Vec<RowChange> {
        let changes = entry.effects.iter().filter_map(|effect| {
            let table = self.names.find_table(self.catalog.get_table_name(effect.key.keyspace)?)?;
            let content = match &effect.value {
                Some(StoredValue::Live { value, expires_at }) => Some((value.clone(), *expires_at)),
                Some(StoredValue::Tombstone) | None => None,
            };
            Some(RowChange { table, key: Key::from_encoded(effect.key.key.clone()), content })
        });
        changes.collect()
    }

    fn count_leader_changes(&self) -> u64 {
        let schedule = self.history.get_schedule();
        let records = self.history.writes.iter().zip(&self.positions);
        let measured = records.filter(|(record, _)| schedule.is_measured(record.timing.scheduled_at));
        let positions = measured.filter_map(|(_, position)| *position);
        let (Some(first), Some(last)) = (positions.clone().min(), positions.max()) else { return 0 };
        self.epochs.iter().filter(|&&(_, start)| first < start && start <= last).count() as u64
    }
}

/// A page must match the log at its own position. If that is below its bound, the rows must be
/// unchanged at the bound too: the read is then equivalent to one at the bound.
fn collect_expected_pages<'a>(history: &'a History, bounds: &PositionBounds) -> Vec<ExpectedPage<'a>> {
    let mut pages = Vec::new();
    for record in &history.reads {
        let ReadResult::Page(page) = &record.result else { continue };
        pages.push(ExpectedPage { position: page.position, page, kind: ViolationKind::WrongRead });
        let bound = match page.is_strong {
            true => bounds.get_real_time_bound(record.client_index, record.timing.started_at),
            false => bounds.get_session_bound(record.client_index, record.timing.started_at),
        };
        if page.position < bound {
            pages.push(ExpectedPage { position: bound, page, kind: ViolationKind::OrderViolation });
        }
    }
    pages.sort_unstable_by_key(|expected| Reverse(expected.position));
    pages
}
