//! The rows that rejections show.

use slotdb_format::codec::encode_value;
use slotdb_format::ids::Position;
use slotdb_format::log::{Entry, Origin, StoredOutcome, StoredVerdict};
use slotdb_format::model::{Outcome, Row, Verdict};
use slotdb_txn::keyspace::IDEMPOTENCY_KEYS;

use super::tables::Tables;
use super::{CheckResult, Oracle, require};
use crate::workload::has_padding;

impl Oracle {
    /// Whether `reported` is `expected`, or lacks only a row that is no longer live at the end of the log,
    /// or results whose entry is no longer retained, or text that a purge has erased.
    pub(super) fn is_permitted_report(&self, reported: &Verdict, expected: &Verdict) -> bool {
        if is_purged_report(&self.evaluator.tables, reported, expected) {
            return true;
        }
        let Outcome::Rejected(check) = &expected.outcome else {
            let without_results =
                Verdict { results: Vec::new(), are_results_lost: !expected.results.is_empty(), ..expected.clone() };
            return reported == expected
                || (*reported == without_results && expected.position <= self.get_oldest_position());
        };
        let mut without_row = expected.clone();
        let row = take_row(&mut without_row);
        let live_row = self.evaluator.tables.get_row(&check.table, &check.key, self.get_position());
        reported == expected || (*reported == without_row && row != live_row)
    }
}

/// Whether a purge has passed the failure `expected`, and `reported` is that without the text of users. Only the
/// name of a table or index that was dropped after it may be missing.
pub(super) fn is_purged_report(tables: &Tables, reported: &Verdict, expected: &Verdict) -> bool {
    let is_dropped = |name: &str, index: Option<&str>| {
        let indexes =
            tables.find_table(&name.into(), expected.position).map_or(&[][..], |table| &table.dropped_indexes);
        tables.is_dropped_between(&name.into(), expected.position, tables.get_position())
            || indexes.iter().any(|(position, other, _)| Some(&**other) == index && *position > expected.position)
    };
    let is_report = |(erases_table, erases_index)| {
        let mut outcome = StoredOutcome::from(expected.outcome.clone());
        outcome.erase_user_text(|table, index| {
            !(if index.is_some() { erases_index } else { erases_table } && is_dropped(table, index))
        });
        *reported == StoredVerdict { position: expected.position, outcome }.to_verdict(None)
    };
    expected.outcome != Outcome::Committed
        && expected.position <= tables.get_purge_position(tables.get_position())
        && [(false, false), (false, true), (true, true)].into_iter().any(is_report)
}

/// Gives a rejection the committed row at its position, unless that has changed by `entry_position`,
/// which is later if the entry repeats the verdict of an idempotency key.
pub(super) fn add_expected_row(verdict: &mut Verdict, tables: &Tables, entry_position: Position) {
    if let Outcome::Rejected(check) = &mut verdict.outcome {
        let [first, current] =
            [verdict.position, entry_position].map(|at| tables.get_row(&check.table, &check.key, at));
        check.row = if first == current { first } else { None };
    }
}

/// Requires that neither the entry's verdict nor its idempotency record has a part of a large row.
pub(super) fn check_no_row_copy(position: Position, entry: &Entry) -> CheckResult {
    let key_records: Vec<_> = entry.effects.iter().filter(|effect| effect.key.keyspace == IDEMPOTENCY_KEYS).collect();
    let has_row = has_padding(&encode_value(&(&entry.origin, key_records)));
    require!(!has_row, VerdictAgreement, "the verdict at position {position} holds a row");
    Ok(())
}

pub(super) fn is_large(row: &Row) -> bool {
    has_padding(row.value.as_bytes())
}

pub(super) fn take_row(verdict: &mut Verdict) -> Option<Row> {
    let Outcome::Rejected(check) = &mut verdict.outcome else { return None };
    check.row.take()
}

pub(super) fn get_logged_version(origin: &Origin) -> Option<Position> {
    let StoredOutcome::Rejected(rejection) = &origin.outcome else { return None };
    rejection.row_version
}
