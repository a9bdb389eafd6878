//! Allocation: finds the first keys that a pool table has and the allocating table has not.
//!
//! The search asks a [`Pool`], an index in the leader's memory, and then reads each proposed key in both tables.
//! So the index can only cost time by proposing too much, and it must never omit an available key.
//! See `journal/allocation.md`.

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{Allocation, FailureReason, InvalidInput, Key, KeyRange};
use slotdb_lsm::get_successor;

use super::pools::{Pool, TablePair};
use super::rows::{RowWrite, RowWrites, is_indexed};
use super::view::{Stop, View};
use crate::catalog::Table;
use crate::load::{Deferred, ValueNeed, omit_referenced_value};

/// An attempt that has removed this many wrong keys from the index ends, and the next one continues.
const MAX_REMOVALS_PER_ATTEMPT: usize = 1024;

/// Adds the allocated rows of `table` to `rows`, and returns their keys.
pub(super) fn allocate_keys<'a>(
    view: &mut View<'_, '_>,
    table: &'a Table,
    allocation: &Allocation,
    rows: &mut RowWrites<'a>,
) -> Result<Vec<Key>, Stop> {
    let pool_table = view.catalog.get_table(&allocation.pool)?;
    // An acknowledged insert that is still in the inbox could lose its key.
    if table.options.direct {
        return Err(InvalidInput(format!("table {:?} is direct, so it cannot take an allocation", table.name)).into());
    }
    let Some(pools) = view.pools else { return Ok(Vec::new()) };
    let (mut pools, tables) = (pools.borrow_mut(), TablePair { pool: pool_table.keyspace, claims: table.keyspace });
    pools.retain_pool(tables, view.loader);
    let pool = pools.get_pool(tables, view.overlay, view.position, view.time);
    for write in rows.writes.iter().filter(|write| tables.may_release_key(write.key.keyspace, write.new.is_some())) {
        pool.runs.insert_key(&write.key.key);
    }
    let new = StoredValue::Live { value: allocation.value.clone(), expires_at: view.compute_expiry(allocation.ttl_ms) };
    let mut search = Search {
        view,
        pool,
        tables,
        table,
        rows,
        new,
        keys: Vec::new(),
        hidden_keys: Vec::new(),
        removal_count: 0,
        needs_load: false,
    };
    let result = search.search_ranges(allocation);
    let Search { pool, keys, hidden_keys, needs_load, .. } = search;
    hidden_keys.iter().for_each(|key| pool.runs.insert_key(key));
    match (result?, keys.get(allocation.count as usize - 1)) {
        (Some((range, gap)), None) => {
            return Err(pools.request_scan(tables, allocation, (range, gap), view.state, view.loader)?.into());
        }
        (Some((_, gap)), Some(last_key)) => pools.read_ahead(tables, last_key.as_bytes(), gap, view.state),
        (None, _) => {}
    }
    match keys.len() == allocation.count as usize {
        _ if needs_load => Err(Stop::Deferred),
        true => Ok(keys),
        false => Err(view.create_rejection(pool_table, &Bytes::new(), FailureReason::RowAbsent, None)),
    }
}

struct Search<'s, 'a, 'v, 'l> {
    view: &'s mut View<'v, 'l>,
    pool: &'s mut Pool,
    tables: TablePair,
    table: &'a Table,
    rows: &'s mut RowWrites<'a>,
    /// The value of each allocated row.
    new: StoredValue,
    keys: Vec<Key>,
    /// Keys that only this transaction's writes make unavailable. They return to the index, since it may not commit.
    hidden_keys: Vec<Bytes>,
    removal_count: usize,
    /// A key is taken although its rows are not loaded yet, so that one load reads those of all keys.
    needs_load: bool,
}

impl Search<'_, '_, '_, '_> {
    /// Takes keys until it has enough, has passed all ranges, or reaches a part of one that the index does not
    /// cover. Returns the range in which it ends with its first such part, if that has one.
    fn search_ranges<'r>(&mut self, allocation: &'r Allocation) -> Result<Option<(&'r KeyRange, KeyRange)>, Deferred> {
        let run_length = if allocation.is_adjacent { allocation.count } else { 1 };
        for range in allocation.ranges.iter().filter(|range| !range.is_empty()) {
            let gap = self.pool.find_gap(range);
            let end = gap.as_ref().map_or(&range.end, |gap| &gap.start).clone();
            let mut remaining = KeyRange { start: range.start.clone(), end };
            while let Some(keys) = self.pool.runs.find_first_run(&remaining, run_length) {
                let next_start = get_successor(&keys[0]);
                if self.take_if_available(keys)? {
                    if self.keys.len() == allocation.count as usize {
                        return Ok(gap.map(|gap| (range, gap)));
                    }
                    remaining.start = next_start;
                }
            }
            if let Some(gap) = gap {
                return Ok(Some((range, gap)));
            }
        }
        Ok(None)
    }

    /// Takes all of `keys`, or else removes the unavailable ones from the index.
    fn take_if_available(&mut self, keys: Vec<Bytes>) -> Result<bool, Deferred> {
        let claims: Vec<_> = keys.iter().filter_map(|key| self.read_claim_if_available(key)).collect();
        if claims.len() < keys.len() {
            return if self.removal_count < MAX_REMOVALS_PER_ATTEMPT { Ok(false) } else { Err(Deferred) };
        }
        for (key, old) in keys.into_iter().zip(claims) {
            self.keys.push(Key::from_encoded(key.clone()));
            let key = StateKey { keyspace: self.tables.claims, key };
            let write_index = self.rows.find_index(&key);
            self.rows.set_write(
                write_index,
                RowWrite { table: self.table, key, old, new: Some(self.new.clone().into_logged()) },
            );
        }
        Ok(true)
    }

    /// If `key` is available, the stored value that a claim of it replaces. Otherwise `key` leaves the index.
    fn read_claim_if_available(&mut self, key: &Bytes) -> Option<Option<StoredValue>> {
        let claim_need = if is_indexed(self.table) { ValueNeed::ALWAYS } else { ValueNeed::NEVER };
        let mut is_written = false;
        let values =
            [(self.tables.pool, ValueNeed::NEVER), (self.tables.claims, claim_need)].map(|(keyspace, need)| {
                let key = StateKey { keyspace, key: key.clone() };
                match self.rows.find_index(&key).inspect(|_| is_written = true) {
                    Some(index) => Ok(self.rows.writes[index].new.clone().map(omit_referenced_value)),
                    None => self.view.get_row(&key, need).map(|record| record.map(|Record { value, .. }| value)),
                }
            });
        let is_live = |value: &Option<StoredValue>| {
            value.as_ref().is_some_and(|value| value.get_live_value(self.view.time).is_some())
        };
        let expires_at = match values {
            [_, Ok(claim)] if is_live(&claim) => claim.and_then(|claim| claim.get_expiry()),
            [Ok(member), _] if !is_live(&member) => None,
            [Ok(_), Ok(claim)] => return Some(claim),
            _ => {
                self.needs_load = true;
                return Some(None);
            }
        };
        if is_written {
            self.pool.runs.remove_key(key);
            self.hidden_keys.push(key.clone());
        } else {
            self.pool.record_unavailable(key, expires_at);
            self.removal_count += 1;
        }
        None
    }
}
