//! Finds the final verdict of every write and the write at every position.
//!
//! An unknown outcome takes its verdict from `resolve_intent`. A direct insert has no verdict, and
//! takes its position from the version of the row that carries its tag. An unknown outcome without an intent
//! id is found in the same way if it is an insert, and otherwise by a repeat with its idempotency key.

use std::collections::{BTreeMap, HashMap, HashSet};

use slotdb::model::{Insert, MutationKind, Operation, Verdict};
use slotdb::{ChangeKind, IntentId, Outcome, Position, Row, Value};

use super::model::matches_reason;
use super::retention::is_erased;
use super::{Promise, Report};
use crate::history::{History, Write, WriteResult};
use crate::schema::{TAG_FIELD, get_integer};

pub struct Timeline<'a> {
    /// The committed and rejected writes.
    pub entries: BTreeMap<Position, Entry<'a>>,
    /// The verdict of each idempotency key that a write has reported.
    pub key_verdicts: HashMap<&'a str, &'a Verdict>,
    /// 0 without a purge.
    pub purge_position: Position,
    /// When the first call with each idempotency key started.
    first_starts_us: HashMap<&'a str, u64>,
}

pub struct Entry<'a> {
    pub write: &'a Write,
    pub outcome: &'a Outcome,
}

impl<'a> Timeline<'a> {
    pub fn build(history: &'a History, report: &mut Report) -> Self {
        let purge_position = history.purge.map_or(Position(0), |purge| purge.position);
        let (entries, key_verdicts, first_starts_us) = Default::default();
        let mut timeline = Self { entries, key_verdicts, purge_position, first_starts_us };
        let verdicts = timeline.collect_verdicts(history, report);
        for write in &history.writes {
            if let Some(key) = get_idempotency_key(write) {
                let start_us = timeline.first_starts_us.entry(key).or_insert(u64::MAX);
                *start_us = write.call.start_us.min(*start_us);
            }
        }
        for write in history.writes.iter().filter(|write| write.operation != Operation::Abort) {
            let verdict = match &write.result {
                WriteResult::Decided(verdict) => verdict,
                WriteResult::Unknown if !write.is_unknown_without_id() => {
                    let verdict = write.intent_id.and_then(|intent_id| verdicts.get(&intent_id));
                    report.check_promise(Promise::Recovery, verdict.is_some(), || format!("unresolved: {write:?}"));
                    // `Aborted` then refers to the intent and says nothing about its idempotency key.
                    let Some(verdict) = verdict.filter(|verdict| verdict.outcome != Outcome::Aborted) else { continue };
                    verdict
                }
                _ => continue,
            };
            if matches!(verdict.outcome, Outcome::Invalid(_)) {
                continue;
            }
            if let Some(key) = get_idempotency_key(write) {
                let first_verdict = *timeline.key_verdicts.entry(key).or_insert(verdict);
                let describe = || format!("{write:?} has {verdict:?}, but its key also has {first_verdict:?}");
                report.check_promise(
                    Promise::IdempotencyKey,
                    timeline.is_same_decision(first_verdict, verdict),
                    describe,
                );
            }
            if verdict.outcome != Outcome::Aborted && !matches!(write.operation, Operation::ResolveKey(_)) {
                timeline.add_entry(verdict.position, Entry { write, outcome: &verdict.outcome }, report);
            }
        }
        for write in history.writes.iter().filter(|write| write.is_unknown_without_id()) {
            let is_resolved = matches!(write.operation, Operation::Insert(_))
                || get_idempotency_key(write).is_some_and(|key| timeline.key_verdicts.contains_key(key));
            report.check_promise(Promise::Recovery, is_resolved, || format!("unresolved: {write:?}"));
        }
        timeline.check_invalid_outcomes(history, report);
        timeline.check_observed_versions(history, report);
        timeline.check_resolved_writes(history, &verdicts, report);
        timeline
    }

    /// When the first call started that can have caused the entry at `position`.
    pub fn get_first_start_us(&self, position: Position) -> u64 {
        let write = self.entries[&position].write;
        get_idempotency_key(write).map_or(write.call.start_us, |key| self.first_starts_us[key])
    }

    /// Equality, except that a repeated rejection omits its row once that is gone, and its key and path after a purge.
    /// The replay compares results.
    pub fn is_same_decision(&self, left: &Verdict, right: &Verdict) -> bool {
        match (&left.outcome, &right.outcome) {
            (Outcome::Rejected(first), Outcome::Rejected(second)) if first.row.is_none() || second.row.is_none() => {
                let has_erased_key =
                    [first, second].iter().any(|check| is_erased(self.purge_position, left.position, check));
                (left.position, &first.table, first.is_exhausted())
                    == (right.position, &second.table, second.is_exhausted())
                    && (matches_reason(&first.reason, &second.reason, has_erased_key)
                        || matches_reason(&second.reason, &first.reason, has_erased_key))
                    && (first.key == second.key || has_erased_key)
            }
            (Outcome::Invalid(_), Outcome::Invalid(_)) if left.position <= self.purge_position => {
                left.position == right.position
            }
            _ => (left.position, &left.outcome) == (right.position, &right.outcome),
        }
    }

    fn collect_verdicts(&self, history: &'a History, report: &mut Report) -> HashMap<IntentId, &'a Verdict> {
        let mut verdicts = HashMap::new();
        for write in &history.writes {
            if let (Some(intent_id), WriteResult::Decided(verdict)) = (write.intent_id, &write.result) {
                let first = *verdicts.entry(intent_id).or_insert(verdict);
                let describe = || format!("intent {intent_id} has {first:?} and also {write:?}");
                report.check_promise(Promise::FinalVerdict, self.is_same_decision(first, verdict), describe);
            }
        }
        verdicts
    }

    fn add_entry(&mut self, position: Position, entry: Entry<'a>, report: &mut Report) {
        let write = entry.write;
        let first = self.entries.entry(position).or_insert(entry).write;
        let describe = || format!("position {position} was reported for {first:?} and for {write:?}");
        match get_idempotency_key(write) {
            Some(key) if get_idempotency_key(first) == Some(key) => {
                report.check_promise(Promise::IdempotencyKey, first.operation == write.operation, describe);
            }
            _ => report.check_promise(Promise::OneLogOrder, std::ptr::eq(first, write), describe),
        }
    }

    /// The only invalid request of the workload is the reuse of an idempotency key with another payload.
    fn check_invalid_outcomes(&self, history: &History, report: &mut Report) {
        let first_uses: HashMap<&str, &Operation> = (self.entries.values())
            .filter_map(|entry| Some((get_idempotency_key(entry.write)?, &entry.write.operation)))
            .collect();
        for write in &history.writes {
            if let WriteResult::Decided(Verdict { outcome: Outcome::Invalid(_), .. }) = write.result
                && write.operation != Operation::Abort
            {
                let first_use = get_idempotency_key(write).and_then(|key| first_uses.get(key));
                let has_other_payload = first_use.is_some_and(|operation| **operation != write.operation);
                report.check_promise(Promise::IdempotencyKey, has_other_payload, || format!("invalid: {write:?}"));
            }
        }
    }

    /// Compares what a resolver was told with what the writer was told, where that was not a verdict.
    fn check_resolved_writes(&self, history: &History, verdicts: &HashMap<IntentId, &Verdict>, report: &mut Report) {
        for write in history.writes.iter().filter(|write| write.operation != Operation::Abort) {
            let Some(verdict) = write.intent_id.and_then(|intent_id| verdicts.get(&intent_id)) else { continue };
            let is_aborted = verdict.outcome == Outcome::Aborted;
            let describe = || format!("{write:?} was resolved as {verdict:?}");
            match write.result {
                WriteResult::Stored => {
                    report.check_promise(Promise::NoAbortAfterAcknowledgement, !is_aborted, describe);
                    let is_at_position =
                        self.entries.get(&verdict.position).is_none_or(|entry| std::ptr::eq(entry.write, write));
                    report.check_promise(Promise::OneLogOrder, is_at_position, describe);
                }
                WriteResult::NotApplied(_) => report.check_promise(Promise::NotApplied, is_aborted, describe),
                WriteResult::Decided(_) if is_aborted && matches!(write.operation, Operation::Insert(_)) => {
                    report.increment_figure("inserts_aborted_in_flight");
                }
                _ => {}
            }
        }
    }

    /// Attributes every row that any client saw to its write, and gives direct inserts their positions.
    fn check_observed_versions(&mut self, history: &'a History, report: &mut Report) {
        let mut versions: BTreeMap<i64, HashSet<Position>> = BTreeMap::new();
        for (value, version) in list_observations(history).filter(|(_, version)| *version != Position(0)) {
            versions.entry(get_integer(value, TAG_FIELD).unwrap_or(i64::MIN)).or_default().insert(version);
        }
        for write in &history.writes {
            let is_optional = write.is_unknown_without_id() && matches!(write.operation, Operation::Insert(_));
            if write.result != WriteResult::Stored && !is_optional {
                continue;
            }
            let position = get_tag(write).and_then(|tag| versions.get(&tag)?.iter().min().copied());
            let describe = || format!("the acknowledged insert has no row: {write:?}");
            report.check_promise(Promise::Durability, position.is_some() || is_optional, describe);
            // The entry exists already if this write repeats an earlier insert.
            if let Some(position) = position
                && self.entries.get(&position).is_none_or(|entry| entry.write.operation != write.operation)
            {
                self.add_entry(position, Entry { write, outcome: &Outcome::Committed }, report);
            }
        }
        let committed: HashSet<(i64, Position)> = (self.entries.iter())
            .filter(|(_, entry)| *entry.outcome == Outcome::Committed)
            .filter_map(|(position, entry)| Some((get_tag(entry.write)?, *position)))
            .collect();
        let committed_tags: HashSet<i64> = committed.iter().map(|(tag, _)| *tag).collect();
        for (tag, positions) in versions {
            let describe = || {
                let writes: Vec<_> = history.writes.iter().filter(|write| get_tag(write) == Some(tag)).collect();
                format!("rows with tag {tag} have versions {positions:?}; its writes are {writes:?}")
            };
            report.check_promise(Promise::NotApplied, committed_tags.contains(&tag), describe);
            if committed_tags.contains(&tag) {
                let is_once = positions.len() == 1 && positions.iter().all(|found| committed.contains(&(tag, *found)));
                report.check_promise(Promise::ExactlyOnce, is_once, describe);
            }
        }
    }
}

/// Every row in the result of a read or of a rejected transaction.
pub fn list_rows(history: &History) -> impl Iterator<Item = &Row> {
    let failed_rows = history.writes.iter().filter_map(|write| match &write.result {
        WriteResult::Decided(Verdict { outcome: Outcome::Rejected(failed_check), .. }) => failed_check.row.as_ref(),
        _ => None,
    });
    let read_sets = history.writes.iter().flat_map(|write| &write.read_set);
    let selections = history.reads.iter().map(|read| &read.selection).chain(read_sets);
    selections.flat_map(|selection| &selection.rows).chain(failed_rows)
}

pub fn get_idempotency_key(write: &Write) -> Option<&str> {
    match &write.operation {
        Operation::Transaction(transaction) => transaction.idempotency_key.as_deref(),
        Operation::ResolveKey(key) => Some(key),
        _ => None,
    }
}

fn list_observations(history: &History) -> impl Iterator<Item = (&Value, Position)> {
    let watched = history.deliveries.iter().flat_map(|delivery| {
        delivery.change_set.changes.iter().filter_map(|change| match &change.kind {
            ChangeKind::Put { value, .. } => Some((value, delivery.change_set.position)),
            ChangeKind::Delete => None,
        })
    });
    list_rows(history).map(|row| (&row.value, row.version)).chain(watched)
}

fn get_tag(write: &Write) -> Option<i64> {
    match &write.operation {
        Operation::Insert(Insert { value, .. }) => get_integer(value, TAG_FIELD),
        Operation::Transaction(transaction) => transaction.mutations.iter().find_map(|mutation| match &mutation.kind {
            MutationKind::Create { value, .. } | MutationKind::Put { value, .. } => get_integer(value, TAG_FIELD),
            MutationKind::Update(updates) => serde_json::from_slice(updates.first()?.value.as_ref()?).ok(),
            _ => None,
        }),
        _ => None,
    }
}
