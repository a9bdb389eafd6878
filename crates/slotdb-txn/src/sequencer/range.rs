//! The check that a range has not changed since a snapshot.
//!
//! Writes and deletions are found in memory. A row that has expired but is not yet reclaimed has no
//! write, so it is found in the expiry index. Where either search is inconclusive, the check fails.

use bytes::Bytes;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StoredValue;
use slotdb_format::model::{FailureReason, InvalidInput, KeyRange};
use slotdb_lsm::get_successor;

use super::view::{Stop, View};
use crate::catalog::Table;
use crate::index::Index;
use crate::keyspace::{EXPIRIES, create_ordered_key, get_creation_position, parse_expiry_key};

const EXPIRIES_PER_ROUND: usize = 64;
const MAX_EXPIRY_ROUNDS: usize = 256;
/// What one expiry entry adds to the transaction's evaluation limit.
const EXPIRY_EVALUATION_BYTES: usize = 64;
/// The same for one row or leaf that a memory layer examines.
const STEP_EVALUATION_BYTES: usize = 64;

pub(super) fn check_range(
    view: &mut View<'_, '_>,
    table: &Table,
    index: Option<&str>,
    range: &KeyRange,
    position: Position,
) -> Result<(), Stop> {
    // The page precedes the upgrade. Reading it again waits for the rebuild.
    if table.indexes.iter().any(|candidate| Some(&*candidate.name) == index && candidate.is_rebuilding()) {
        return Err(view.create_rejection(table, &Bytes::new(), FailureReason::RangeChanged, None));
    }
    let index = index.map(|name| table.get_ready_index(name)).transpose()?;
    if position >= view.position {
        return Err(InvalidInput(format!("the range check's position {position} is past the end of the log")).into());
    }
    let keyspace = index.map_or(table.keyspace, |index| index.keyspace);
    let is_replaced = view.catalog.may_be_replaced_after(table, position)
        || index.is_some_and(|index| position < get_creation_position(index.keyspace));
    let changed_key = if is_replaced || position < view.state.get_history_start() {
        Some(Bytes::new())
    } else {
        let uncommitted = view.overlay.iter_range(keyspace, range).find(|(_, write)| write.position > position);
        let written_key = match uncommitted.map(|(key, _)| key.clone()) {
            Some(key) => Some(key),
            None => find_committed_write(view, (keyspace, range), position)?,
        };
        match written_key {
            Some(key) => Some(if index.is_some() { Bytes::new() } else { key }),
            None => find_expired_row(view, table, index, range, position)?,
        }
    };
    changed_key.map_or(Ok(()), |key| Err(view.create_rejection(table, &key, FailureReason::RangeChanged, None)))
}

/// A key in `range` that a committed entry after `position` wrote; an empty key if the transaction's
/// earlier checks have used up its evaluation limit.
fn find_committed_write(
    view: &mut View<'_, '_>,
    range: (KeyspaceId, &KeyRange),
    position: Position,
) -> Result<Option<Bytes>, Stop> {
    if view.check_evaluation_limit().is_err() {
        return Ok(Some(Bytes::new()));
    }
    let mut step_count = 0;
    let written_key = view.state.find_change(range, position, &mut step_count, view.loader)?;
    view.evaluated_bytes += step_count * STEP_EVALUATION_BYTES;
    view.json.spend_bytes(step_count * STEP_EVALUATION_BYTES)?;
    Ok(written_key)
}

/// The key of a stored row in the range that expired after `position`; an empty key if there are
/// too many candidates to examine.
fn find_expired_row(
    view: &mut View<'_, '_>,
    table: &Table,
    index: Option<&Index>,
    range: &KeyRange,
    position: Position,
) -> Result<Option<Bytes>, Stop> {
    let first_time =
        view.state.get_time_at(position).0.saturating_add(1).max(view.background.expiries.get_earliest_time().0);
    if first_time > view.time.0 {
        return Ok(None);
    }
    let mut start = create_ordered_key(first_time, &[]).max(view.background.expiries.get_first_key().clone());
    let end = create_ordered_key(view.time.0.saturating_add(1), &[]);
    for _ in 0..MAX_EXPIRY_ROUNDS {
        let mut run = view.scan(EXPIRIES, &start, EXPIRIES_PER_ROUND)?;
        view.evaluated_bytes += run.records.len() * EXPIRY_EVALUATION_BYTES;
        let last_key = run.last_key.take();
        let due = run.into_present_records().take_while(|(key, _)| *key < end).map(|(key, _)| parse_expiry_key(&key).1);
        let row_keys: Vec<_> = due.filter(|row_key| row_key.keyspace == table.keyspace).collect();
        let expired_key = match index {
            None => row_keys.iter().find(|row_key| range.contains_encoded(&row_key.key)),
            Some(index) => row_keys.iter().zip(view.get_all(row_keys.iter())?).find_map(|(row_key, record)| {
                let StoredValue::Live { value, .. } = record?.value else { return None };
                view.evaluated_bytes += value.as_bytes().len();
                let entry_key = index.create_entry_key(&row_key.key, &value).ok()??;
                range.contains_encoded(&entry_key.key).then_some(row_key)
            }),
        };
        match (expired_key, last_key.filter(|last_key| *last_key < end)) {
            (Some(row_key), _) => return Ok(Some(row_key.key.clone())),
            _ if view.check_evaluation_limit().is_err() => break,
            (None, Some(last_key)) => start = get_successor(&last_key),
            (None, None) => return Ok(None),
        }
    }
    Ok(Some(Bytes::new()))
}
