//! The check that a range has not changed since a snapshot.
//!
//! Writes and deletions are found in memory. A row that has expired but is not yet reclaimed has no write, so
//! a load searches the range for it. Where either search is inconclusive, the check fails.
//!
//! The cost of a search depends on what the leader has in memory, so it counts towards no limit that makes a
//! transaction invalid. The range checks of a transaction have a budget of their own.

use bytes::Bytes;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::MAX_EVALUATED_BYTES;
use slotdb_format::model::{FailureReason, InvalidInput, KeyRange};
use slotdb_format::time::Timestamp;

use super::view::{Stop, View};
use crate::catalog::Table;
use crate::keyspace::get_creation_position;
use crate::load::{CheckedRange, Deferred, ExpirySearch};

/// What one row or leaf that a memory layer examines adds to the cost of the transaction's range checks.
const STEP_EVALUATION_BYTES: usize = 64;
/// The same for one key of the overlay, which is only compared.
const OVERLAY_KEY_BYTES: usize = 8;

/// `spent_bytes` is the cost of the transaction's earlier range checks, to which this one's is added.
pub(super) fn check_range(
    view: &mut View<'_, '_>,
    table: &Table,
    index: Option<&str>,
    range: &KeyRange,
    position: Position,
    spent_bytes: &mut usize,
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
    let changed_key = if range.is_empty() && !is_replaced {
        None
    } else if is_replaced || position < view.state.get_history_start() {
        Some(Bytes::new())
    } else {
        let checked = CheckedRange { table_keyspace: table.keyspace, keyspace, range: range.clone(), position };
        find_changed_key(view, checked, spent_bytes)?.map(|key| if index.is_some() { Bytes::new() } else { key })
    };
    changed_key.map_or(Ok(()), |key| Err(view.create_rejection(table, &key, FailureReason::RangeChanged, None)))
}

/// Adds the search for expiries in the range of a check to the pending load, if the check would need it.
pub(super) fn request_range(
    view: &mut View<'_, '_>,
    table: &Table,
    index: Option<&str>,
    range: &KeyRange,
    position: Position,
) {
    if let Ok(index) = index.map(|name| table.get_ready_index(name)).transpose()
        && (view.state.get_history_start()..view.position).contains(&position)
    {
        let keyspace = index.map_or(table.keyspace, |index| index.keyspace);
        _ = find_expired_key(
            view,
            CheckedRange { table_keyspace: table.keyspace, keyspace, range: range.clone(), position },
        );
    }
}

/// A key that was written or has expired after the position; an empty key if the search is inconclusive, as it is
/// once the transaction's earlier range checks have used up their budget.
fn find_changed_key(
    view: &mut View<'_, '_>,
    checked: CheckedRange,
    spent_bytes: &mut usize,
) -> Result<Option<Bytes>, Deferred> {
    if *spent_bytes > MAX_EVALUATED_BYTES {
        return Ok(Some(Bytes::new()));
    }
    let CheckedRange { keyspace, ref range, position, .. } = checked;
    if let Some(key) = find_uncommitted_change(view, (keyspace, range), position, spent_bytes)? {
        return Ok(Some(key));
    }
    let mut step_count = 0;
    let written_key = view.state.find_change((keyspace, range), position, &mut step_count, view.loader)?;
    spend_bytes(view, spent_bytes, step_count * STEP_EVALUATION_BYTES)?;
    written_key.map_or_else(|| find_expired_key(view, checked), |key| Ok(Some(key)))
}

/// A key that the overlay writes after `position`. Another node may have read at a position that is not yet
/// committed here, so it is also a key that the overlay writes earlier and that has expired since.
fn find_uncommitted_change(
    view: &mut View<'_, '_>,
    (keyspace, range): (KeyspaceId, &KeyRange),
    position: Position,
    spent_bytes: &mut usize,
) -> Result<Option<Bytes>, Deferred> {
    let (expiry_times, mut key_count) = (get_first_time(view, position)..=view.time, 0);
    let changed_key = view.overlay.iter_range(keyspace, range, &mut key_count).find_map(|(key, write)| {
        let has_expired = write.get_expiry().is_some_and(|expires_at| expiry_times.contains(&expires_at));
        (write.position > position || has_expired).then(|| Bytes::copy_from_slice(key))
    });
    spend_bytes(view, spent_bytes, key_count * OVERLAY_KEY_BYTES)?;
    Ok(changed_key)
}

/// A committed key that has expired after the position.
fn find_expired_key(view: &mut View<'_, '_>, checked: CheckedRange) -> Result<Option<Bytes>, Deferred> {
    let first_time = get_first_time(view, checked.position);
    if first_time.max(view.earliest_expiry) > view.time {
        return Ok(None);
    }
    // Any write up to the position must be in the searched snapshot or in the overlay.
    let min_position = checked.position.min(view.overlay.get_released_position());
    match view.loader.get_next_expiry(&checked).filter(|next| next.snapshot_position >= min_position) {
        Some(next) => Ok((next.time <= view.time).then(|| next.key.clone())),
        None => {
            let (snapshot, first_queue_key) = (view.state.head.clone(), view.first_expiry_key.clone());
            Err(view.loader.request_expiry_search(ExpirySearch { checked, snapshot, first_time, first_queue_key }))
        }
    }
}

/// The earliest expiry of a row that a read at `position` may have seen.
fn get_first_time(view: &View<'_, '_>, position: Position) -> Timestamp {
    Timestamp(view.state.get_time_at(position).0.saturating_add(1))
}

fn spend_bytes(view: &mut View<'_, '_>, spent_bytes: &mut usize, byte_count: usize) -> Result<(), Deferred> {
    *spent_bytes += byte_count;
    view.json.spend_bytes(byte_count)
}
