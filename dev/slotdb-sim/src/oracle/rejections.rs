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
    /// or results whose entry is no longer retained, or a row key that a purge has erased.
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

/// Whether a purge has passed the failure `expected`, and `reported` is that without its row keys.
pub(super) fn is_purged_report(tables: &Tables, reported: &Verdict, expected: &Verdict) -> bool {
    let mut outcome = StoredOutcome::from(expected.outcome.clone());
    outcome.erase_row_keys();
    expected.outcome != Outcome::Committed
        && expected.position <= tables.get_purge_position(tables.get_position())
        && *reported == StoredVerdict { position: expected.position, outcome }.to_verdict(None)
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
