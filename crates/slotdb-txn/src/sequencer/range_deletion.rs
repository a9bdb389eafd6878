//! Range deletion: finds the rows of a range, so that the entry removes each of them as a delete would.
//!
//! A load lists the range's keys in a snapshot. Every later write is in the listing's watch, in a layer, in the overlay
//! or in the transaction itself. Only the keys that those have are read again. See `journal/range-deletion.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use slotdb_format::limits::{MAX_RANGE_DELETED_ROWS, MAX_RANGE_PASSED_KEYS};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{InvalidInput, KeyRange, RangeDeletion, Value};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_lsm::get_successor;

use super::rows::RowWrites;
use super::view::{Stop, View};
use crate::catalog::Table;
use crate::load::{Deferred, KeyListing, ListingRequest, ValueNeed, omit_referenced_value};

/// What finding and removing one key costs, in the bytes of the evaluation's budget.
const KEY_EVALUATION_BYTES: usize = 256;
/// A listing is at least this long, so that few are needed where uncommitted entries have deleted the listed rows.
const MIN_LISTED_KEYS: usize = 1024;
/// How often one range is listed, if each listing is followed by too many writes.
const MAX_LISTING_COUNT: usize = 16;

/// A key with its live row, which may lack its value.
pub(super) type FoundRow = (StateKey, StoredValue);

/// The rows that `deletion` removes, in key order. The transaction's earlier ones have removed `earlier_row_count`.
pub(super) fn find_deleted_rows(
    view: &mut View<'_, '_>,
    table: &Table,
    deletion: &RangeDeletion,
    rows: &RowWrites<'_>,
    earlier_row_count: usize,
) -> Result<Vec<FoundRow>, Stop> {
    let allowed_count = MAX_RANGE_DELETED_ROWS - earlier_row_count;
    let max_count = deletion.limit.map_or(usize::MAX, |limit| limit as usize).min(allowed_count + 1);
    let (mut remaining, mut found_rows, mut passed_count) = (deletion.range.clone(), Vec::new(), 0);
    while !remaining.is_empty() && found_rows.len() < max_count {
        if passed_count > MAX_RANGE_PASSED_KEYS {
            return Err(InvalidInput(format!(
                "the range passes more than the limit of {MAX_RANGE_PASSED_KEYS} keys of deleted rows of table {:?}; \
                 start it at its first row",
                table.name
            ))
            .into());
        }
        let listing = get_listing(view, table, deletion, &remaining)?;
        let covered = KeyRange { start: remaining.start.clone(), end: listing.end.clone() };
        let Some(written_keys) = list_written_keys(view, table, &covered, listing, rows)? else {
            if listing.earlier_count + 1 == MAX_LISTING_COUNT {
                return Err(InvalidInput(format!(
                    "over {MAX_RANGE_DELETED_ROWS} keys of the range were written in table {:?} during each of \
                     {MAX_LISTING_COUNT} attempts to list it; use a narrower range",
                    table.name
                ))
                .into());
            }
            return Err(request_listing(view, table, deletion, &remaining, listing.earlier_count + 1).into());
        };
        let listed_count = listing.keys.len().min(max_count - found_rows.len());
        view.json.spend_bytes(listed_count * KEY_EVALUATION_BYTES)?;
        let listed_rows = listing.keys.iter().map(|(key, expires_at)| {
            (key.clone(), Some(StoredValue::Live { value: Value::Json(Bytes::new()), expires_at: *expires_at }))
        });
        let candidates: BTreeMap<_, _> = listed_rows.chain(written_keys.into_iter().map(|key| (key, None))).collect();
        append_live_rows(view, table, candidates, rows, max_count, &mut found_rows)?;
        (remaining.start, passed_count) = (covered.end, passed_count + listing.entry_count);
    }
    if found_rows.len() > allowed_count {
        return Err(InvalidInput(format!(
            "the transaction's range deletions cover more than the limit of {MAX_RANGE_DELETED_ROWS} rows, at table \
             {:?}; set a limit, and repeat the deletion until it removes fewer rows than that, as \
             `slotdb delete-range --batch-size` does",
            table.name
        ))
        .into());
    }
    Ok(found_rows)
}

/// Adds the first listing of `deletion` to the pending load, unless it is loaded.
pub(super) fn request_deleted_keys(view: &mut View<'_, '_>, table: &Table, deletion: &RangeDeletion) {
    _ = get_listing(view, table, deletion, &deletion.range);
}

fn get_listing<'l>(
    view: &mut View<'_, 'l>,
    table: &Table,
    deletion: &RangeDeletion,
    range: &KeyRange,
) -> Result<&'l KeyListing, Deferred> {
    let listing = view.loader.get_listing(&(table.keyspace, range.clone()));
    listing.ok_or_else(|| request_listing(view, table, deletion, range, 0))
}

fn request_listing(
    view: &mut View<'_, '_>,
    table: &Table,
    deletion: &RangeDeletion,
    range: &KeyRange,
    earlier_count: usize,
) -> Deferred {
    let max_key_count = deletion.limit.map_or(MAX_RANGE_DELETED_ROWS + 1, |limit| MIN_LISTED_KEYS.max(limit as usize));
    let listed = (table.keyspace, range.clone());
    view.loader.request_listing(ListingRequest::new(listed, view.state, max_key_count, earlier_count))
}

/// Every key of `range` that was written after the snapshot of `listing`, and possibly others.
/// `None` if so many were committed since that a new listing costs less.
fn list_written_keys(
    view: &mut View<'_, '_>,
    table: &Table,
    range: &KeyRange,
    listing: &KeyListing,
    rows: &RowWrites<'_>,
) -> Result<Option<Vec<Bytes>>, Deferred> {
    let Some(released_keys) = listing.watch.list_released_keys(view.state, &range.end) else { return Ok(None) };
    let (mut keys, mut unsearched, position) = (Vec::new(), vec![range.clone()], listing.snapshot_position);
    while let Some(range) = unsearched.pop().filter(|_| position < view.state.get_position()) {
        let Some(key) = view.state.find_change((table.keyspace, &range), position, &mut 0, view.loader)? else {
            continue;
        };
        if keys.len() == MAX_RANGE_DELETED_ROWS {
            return Ok(None);
        }
        view.json.spend_bytes(KEY_EVALUATION_BYTES)?;
        let after = KeyRange { start: get_successor(&key), end: range.end };
        unsearched.extend([KeyRange { start: range.start, end: key.clone() }, after]);
        keys.push(key);
    }
    let (committed_count, mut key_count) = (keys.len(), 0);
    if !is_planted(PlantedBug::ListingIgnoresReleasedWrites) {
        keys.extend(released_keys);
    }
    let uncommitted = view.overlay.iter_range(table.keyspace, range, &mut key_count);
    keys.extend(uncommitted.map(|(key, _)| Bytes::copy_from_slice(key)));
    let own_keys = rows.writes.iter().map(|write| &write.key).filter(|key| key.keyspace == table.keyspace);
    keys.extend(own_keys.filter(|key| range.contains_encoded(&key.key)).map(|key| key.key.clone()));
    view.json.spend_bytes((keys.len() - committed_count) * KEY_EVALUATION_BYTES)?;
    Ok(Some(keys))
}

/// Fills `found_rows` up to `max_count`. A candidate has its listed row, or `None` if that may have changed.
fn append_live_rows(
    view: &mut View<'_, '_>,
    table: &Table,
    candidates: BTreeMap<Bytes, Option<StoredValue>>,
    rows: &RowWrites<'_>,
    max_count: usize,
    found_rows: &mut Vec<FoundRow>,
) -> Result<(), Deferred> {
    let mut missing_count = 0;
    for (key, listed_row) in candidates {
        if found_rows.len() + missing_count == max_count {
            break;
        }
        let key = StateKey { keyspace: table.keyspace, key };
        let row = match listed_row {
            Some(row) => Ok(Some(row)),
            None => match rows.find_index(&key) {
                Some(index) => Ok(rows.writes[index].new.clone().map(omit_referenced_value)),
                None => view.get_row(&key, ValueNeed::NEVER).map(|record| record.map(|record| record.value)),
            },
        };
        match row {
            Ok(row) => {
                found_rows.extend(row.filter(|row| row.get_live_value(view.time).is_some()).map(|row| (key, row)))
            }
            Err(Deferred) => missing_count += 1,
        }
    }
    if missing_count > 0 { Err(Deferred) } else { Ok(()) }
}
