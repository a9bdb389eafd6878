//! Scans and range checks of a layer.
//!
//! Keys are put in order by the readers that need them, in steps of bounded cost, so a table that is only
//! written and read by key is never sorted, nor is one with only a few narrow scans. A call that cannot finish in bounded time returns [`Unsorted`].

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::{RwLockReadGuard, RwLockWriteGuard};
use slotdb_format::block::{BlockSlice, RecordRef, RowBlock, RowBlockBuilder};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::model::KeyRange;

use super::Layer;
use super::order::{KeyOrder, Leaf, MAX_LEAF_KEYS, TreeKey, TreeRange};
use super::rows::{Row, RowId};
use crate::prefetch::prefetch_bytes;
use crate::{Run, ScanRequest, yield_once};

/// One sorting step assigns this many rows to their keyspaces and sorts this many keys: about 0.1 ms.
const ASSIGNED_ROWS_PER_STEP: usize = 8192;
const SORTED_KEYS_PER_STEP: usize = 256;
/// Instead of sorting, it may list the prefixes of this many keys.
const LISTED_KEYS_PER_STEP: usize = 2048;
/// At least 2, so that a scan resumes at a leaf that starts inside its range.
const LEAVES_PER_LOCK: usize = 32;
/// The leaves of removals that one [`Layer::read_block`] skips: about 10 µs.
const MAX_SKIPPED_LEAVES: usize = 1024;
/// The sorting steps of one [`Layer::scan`].
const MAX_SCAN_STEPS: usize = 8;
/// The keys that one [`Layer::list_changes`] returns.
const MAX_LISTED_CHANGES: usize = 256;
/// The unsorted rows that one [`Layer::find_change`] examines.
const MAX_UNSORTED_ROWS: usize = 16_384;
/// A leaf with more key and value bytes caches no block, and a block built for one scan ends past
/// this size. Cached blocks add at most one copy of the scanned rows to the layer's size.
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// A row is prefetched up to this offset, which covers a short key and value.
const SMALL_ROW_BYTES: usize = 56;

#[derive(Default)]
pub(super) struct KeyOrders {
    keyspaces: BTreeMap<KeyspaceId, KeyOrder>,
    /// The rows below this id are in the order of their keyspace, sorted or not.
    assigned_end: RowId,
}

/// Some keys were sorted, and more remain. The caller tries again, or lets [`Layer::sort_keyspace`] run first.
#[derive(Debug, PartialEq, Eq)]
pub struct Unsorted;

impl Layer {
    /// Sorts the rows that `keyspace` has now, and yields between steps.
    pub async fn sort_keyspace(&self, keyspace: KeyspaceId) {
        let end_id = self.get_end_id();
        while self.lock_sorted(keyspace, end_id).is_err() {
            yield_once().await;
        }
    }

    /// The first entries in `request.range` at `position`, in scan order, or `None` if there is none.
    /// `older_key` is the first key that any older source has there. A removal before it hides nothing, and may be omitted.
    pub fn read_block(
        &self,
        request: &ScanRequest,
        position: Position,
        older_key: Option<&[u8]>,
    ) -> Result<Option<BlockSlice>, Unsorted> {
        let end_id = self.rows.find_first_id_after(position, self.get_end_id());
        let Some(mut range) = TreeRange::new(&request.range) else { return Ok(None) };
        let mut skipped_count = 0;
        loop {
            let mut orders = self.orders.read();
            if !orders.is_sorted(request.keyspace, end_id) {
                let may_search = orders.keyspaces.get(&request.keyspace).is_none_or(KeyOrder::may_search);
                drop(orders);
                if may_search && let Some(ids) = self.search_unsorted(request, end_id)? {
                    let (block, is_last) = self.build_first_block(ids.into_iter(), request.is_reverse, position);
                    return Ok(BlockSlice::new(block, request.keyspace, &request.range, is_last));
                }
                orders = self.lock_sorted(request.keyspace, end_id)?;
            }
            let Some(order) = orders.keyspaces.get(&request.keyspace) else { return Ok(None) };
            let mut leaves = iter_in_scan_order(order.iter_leaves(&range), request.is_reverse).peekable();
            // Leaves with only later rows give nothing, and a scan at an old position may cross many.
            for crossed_count in 1.. {
                let is_skipped = |leaf: &&Leaf| {
                    leaf.last_id < end_id && leaf.has_only_removals_before(older_key, request.is_reverse)
                };
                while skipped_count < MAX_SKIPPED_LEAVES && leaves.next_if(is_skipped).is_some() {
                    skipped_count += 1;
                }
                let Some(leaf) = leaves.next() else { return Ok(None) };
                let (block, is_complete) = match (leaf.last_id < end_id).then(|| self.get_leaf_block(leaf)).flatten() {
                    Some(block) => (block, true),
                    None => self.build_first_block(leaf.iter_ids(Some(&range)), request.is_reverse, position),
                };
                let is_last = is_complete && leaves.peek().is_none();
                if let Some(slice) = BlockSlice::new(block, request.keyspace, &request.range, is_last) {
                    return Ok(Some(slice));
                }
                if crossed_count >= LEAVES_PER_LOCK && !is_last {
                    range.resume_at(leaf, request.is_reverse);
                    break;
                }
            }
        }
    }

    /// A forward scan that examines at most `request.limit` keys, which is at least 1.
    pub fn scan(&self, request: &ScanRequest, position: Position) -> Result<Run, Unsorted> {
        let end_id = self.rows.find_first_id_after(position, self.get_end_id());
        let orders =
            (0..MAX_SCAN_STEPS).find_map(|_| self.lock_sorted(request.keyspace, end_id).ok()).ok_or(Unsorted)?;
        let Some((order, range)) = orders.keyspaces.get(&request.keyspace).zip(TreeRange::new(&request.range)) else {
            return Ok(Run::default());
        };
        let mut ids = order.iter_leaves(&range).flat_map(|leaf| leaf.iter_ids(Some(&range)));
        let rows: Vec<_> = ids.by_ref().take(request.limit).map(|id| self.rows.get(id)).collect();
        let copy_key = |row: &Row<'_>| Bytes::copy_from_slice(row.get_key());
        let versions = rows.iter().filter_map(|row| self.rows.find_version(*row, position));
        let records = versions.map(|row| (copy_key(&row), row.to_record())).collect();
        Ok(Run { records, last_key: ids.next().and(rows.last()).map(copy_key) })
    }

    /// A key in `range` that was written after `position`. Adds the rows and leaves that it examines to `step_count`.
    pub fn find_change(
        &self,
        keyspace: KeyspaceId,
        range: &KeyRange,
        position: Position,
        step_count: &mut usize,
    ) -> Result<Option<Bytes>, Unsorted> {
        let end_id = self.get_end_id();
        let first_id = self.rows.find_first_id_after(position, end_id);
        let Some(tree_range) = TreeRange::new(range).filter(|_| first_id < end_id) else { return Ok(None) };
        // The step makes a series of checks cheap. A single one rarely needs any sorted key.
        let orders = self.lock_sorted(keyspace, end_id).unwrap_or_else(|Unsorted| {
            *step_count += SORTED_KEYS_PER_STEP;
            self.orders.read()
        });
        let order = orders.keyspaces.get(&keyspace);
        let leaves = order.filter(|order| order.last_id >= first_id).map(|order| order.iter_leaves(&tree_range));
        let mut newer_leaves =
            leaves.into_iter().flatten().inspect(|_| *step_count += 1).filter(|leaf| leaf.last_id >= first_id);
        if let Some(id) = newer_leaves.find_map(|leaf| leaf.iter_ids_from(first_id, &tree_range).next()) {
            return Ok(Some(Bytes::copy_from_slice(self.rows.get(id).get_key())));
        }
        let assigned = order.into_iter().flat_map(|order| order.iter_unsorted(first_id)).map(|id| self.rows.get(id));
        let mut unsorted = assigned.chain(self.rows.iter(first_id.max(orders.assigned_end), end_id));
        let mut examined = unsorted.by_ref().take(MAX_UNSORTED_ROWS).inspect(|_| *step_count += 1);
        match examined.find(|row| row.get_keyspace() == keyspace && range.contains_encoded(row.get_key())) {
            Some(row) => Ok(Some(Bytes::copy_from_slice(row.get_key()))),
            None => unsorted.next().map_or(Ok(None), |_| Err(Unsorted)),
        }
    }

    /// The state at `position` of each key in `range` that was written after `after` and by then, in key order. `None` if
    /// finding them costs about as much as a scan, or if a value is in a segment.
    pub fn list_changes(
        &self,
        keyspace: KeyspaceId,
        range: &KeyRange,
        after: Position,
        position: Position,
    ) -> Option<Vec<(&[u8], RecordRef<'_>)>> {
        let end_id = self.rows.find_first_id_after(position, self.get_end_id());
        let first_id = self.rows.find_first_id_after(after, self.get_end_id());
        let mut changes = Vec::new();
        let Some(range) = TreeRange::new(range).filter(|_| first_id < end_id) else { return Some(changes) };
        let orders = (0..MAX_SCAN_STEPS).find_map(|_| self.lock_sorted(keyspace, end_id).ok())?;
        let order = orders.keyspaces.get(&keyspace).filter(|order| order.last_id >= first_id);
        let mut leaves = order.into_iter().flat_map(|order| order.iter_leaves(&range));
        let newer_leaves = leaves.by_ref().take(LEAVES_PER_LOCK).filter(|leaf| leaf.last_id >= first_id);
        let rows = self.prefetch_rows(newer_leaves.flat_map(|leaf| leaf.iter_ids_from(first_id, &range)));
        leaves.next().is_none().then_some(())?;
        drop(leaves);
        drop(orders);
        changes.reserve(rows.len());
        let versions = rows.into_iter().filter_map(|row| self.rows.find_version(row, position));
        for (_, key, record) in versions.filter(|row| row.id >= first_id).map(Row::to_parts) {
            changes.push((key, record.ok().filter(|_| changes.len() < MAX_LISTED_CHANGES)?));
        }
        Some(changes)
    }

    /// Each loop has independent loads, so the cache misses of all rows overlap.
    fn prefetch_rows(&self, ids: impl Iterator<Item = RowId>) -> Vec<Row<'_>> {
        let mut rows = Vec::with_capacity(MAX_LEAF_KEYS);
        ids.for_each(|id| rows.push(self.rows.get(id)));
        rows.iter().for_each(|row| _ = black_box(row.get_keyspace()));
        for bytes in rows.iter().map(|row| row.get_bytes()) {
            prefetch_bytes(&bytes[..bytes.len().min(SMALL_ROW_BYTES)]);
        }
        rows
    }

    /// The newest row below `end_id` of each key in `request.range`, in key order. `None` if the keyspace must be sorted.
    fn search_unsorted(&self, request: &ScanRequest, end_id: RowId) -> Result<Option<Vec<RowId>>, Unsorted> {
        let mut orders = self.orders.write();
        self.assign_rows(&mut orders);
        let is_assigned = orders.assigned_end >= end_id;
        let order = orders.keyspaces.entry(request.keyspace).or_default();
        if !order.may_search() {
            return Ok(None);
        }
        let (key_count, listed_count) = (order.count_unsorted_below(end_id), order.prefixes.get_key_count());
        let indexes = listed_count..key_count.min(listed_count + LISTED_KEYS_PER_STEP);
        let rows = self.prefetch_rows(indexes.map(|index| order.get_unsorted(index)));
        let previous_bytes = order.prefixes.get_memory_bytes();
        rows.iter().for_each(|row| order.prefixes.append_key(row.get_key()));
        self.memory_bytes.fetch_add(order.prefixes.get_memory_bytes() - previous_bytes, Relaxed);
        if !is_assigned || order.prefixes.get_key_count() < key_count {
            RwLockWriteGuard::unlock_fair(orders);
            return Err(Unsorted);
        }
        order.prefixes.record_search();
        let orders = RwLockWriteGuard::downgrade(orders);
        let order = &orders.keyspaces[&request.keyspace];
        let Some(indexes) = order.prefixes.find_matches(&request.range, key_count) else { return Ok(None) };
        let mut newest_ids = BTreeMap::new();
        for row in indexes.into_iter().map(|index| self.rows.get(order.get_unsorted(index))) {
            if request.range.contains_encoded(row.get_key()) {
                newest_ids.insert(row.get_key(), row.id);
            }
        }
        Ok(Some(newest_ids.into_values().collect()))
    }

    /// Locks the orders if at most one step sorts every row of `keyspace` below `end_id`.
    fn lock_sorted(&self, keyspace: KeyspaceId, end_id: RowId) -> Result<RwLockReadGuard<'_, KeyOrders>, Unsorted> {
        let orders = self.orders.read();
        if orders.is_sorted(keyspace, end_id) {
            return Ok(orders);
        }
        drop(orders);
        let mut orders = self.orders.write();
        self.run_sorting_step(&mut orders, keyspace, end_id);
        if orders.is_sorted(keyspace, end_id) {
            return Ok(RwLockWriteGuard::downgrade(orders));
        }
        RwLockWriteGuard::unlock_fair(orders);
        Err(Unsorted)
    }

    /// Adds one step's rows to the orders of their keyspaces.
    fn assign_rows(&self, orders: &mut KeyOrders) {
        let (mut added_bytes, layer_end_id) = (0, self.get_end_id());
        let mut unassigned = self.rows.iter(orders.assigned_end, layer_end_id);
        for row in unassigned.by_ref().take(ASSIGNED_ROWS_PER_STEP) {
            added_bytes += orders.keyspaces.entry(row.get_keyspace()).or_default().add_unsorted(row.id);
        }
        orders.assigned_end = unassigned.next().map_or(layer_end_id, |row| row.id);
        self.memory_bytes.fetch_add(added_bytes, Relaxed);
    }

    fn run_sorting_step(&self, orders: &mut KeyOrders, keyspace: KeyspaceId, end_id: RowId) {
        let (mut added_bytes, mut freed_bytes) = (0, 0);
        self.assign_rows(orders);
        if let Some(order) = orders.keyspaces.get_mut(&keyspace) {
            let ids = std::iter::from_fn(|| order.take_unsorted_below(end_id)).take(SORTED_KEYS_PER_STEP);
            for row in self.prefetch_rows(ids) {
                let (_, key, record) = row.to_parts();
                let change = order.sort_key(TreeKey::new(key), row.id, matches!(record, Ok(RecordRef::Removed)));
                (added_bytes, freed_bytes) = (added_bytes + change.added_bytes, freed_bytes + change.freed_bytes);
            }
        }
        self.memory_bytes.fetch_add(added_bytes, Relaxed);
        self.memory_bytes.fetch_sub(freed_bytes, Relaxed);
    }

    /// The newest sorted row of each of the leaf's keys. `None` if they are too large to cache.
    fn get_leaf_block(&self, leaf: &Leaf) -> Option<Arc<RowBlock>> {
        let build_cached_block = || {
            let rows = self.prefetch_rows(leaf.iter_ids(None));
            let payload_bytes = rows.iter().map(|row| row.get_effect().get_payload_bytes()).sum();
            let block = (payload_bytes <= MAX_BLOCK_BYTES).then(|| build_block(&rows, payload_bytes))?;
            self.memory_bytes.fetch_add(block.get_memory_bytes(), Relaxed);
            Some(block)
        };
        leaf.block.get_or_init(build_cached_block).clone()
    }

    /// The first of the keys of `ids` in scan order, as of `position`, and whether that is all of them.
    fn build_first_block(
        &self,
        ids: impl DoubleEndedIterator<Item = RowId>,
        is_reverse: bool,
        position: Position,
    ) -> (Arc<RowBlock>, bool) {
        let mut remaining =
            iter_in_scan_order(ids, is_reverse).filter_map(|id| self.rows.find_version(self.rows.get(id), position));
        let (mut rows, mut payload_bytes) = (Vec::new(), 0);
        while payload_bytes <= MAX_BLOCK_BYTES
            && let Some(row) = remaining.next()
        {
            payload_bytes += row.get_effect().get_payload_bytes();
            rows.push(row);
        }
        if is_reverse {
            rows.reverse();
        }
        (build_block(&rows, payload_bytes), remaining.next().is_none())
    }
}

impl KeyOrders {
    fn is_sorted(&self, keyspace: KeyspaceId, end_id: RowId) -> bool {
        let first_unsorted = self.keyspaces.get(&keyspace).and_then(KeyOrder::get_first_unsorted);
        self.assigned_end >= end_id && first_unsorted.is_none_or(|id| id >= end_id)
    }
}

/// `rows` are in ascending key order, and their keys and values have `payload_bytes`.
fn build_block(rows: &[Row<'_>], payload_bytes: usize) -> Arc<RowBlock> {
    let mut builder = RowBlockBuilder::with_capacity(rows.len(), payload_bytes);
    for (keyspace, key, record) in rows.iter().map(|row| row.to_parts()) {
        match record {
            Ok(record) => builder.append_entry(keyspace, key, record),
            Err(record) => builder.append_referenced_entry(keyspace, key, &record),
        }
    }
    Arc::new(builder.finish())
}

fn iter_in_scan_order<I: DoubleEndedIterator>(mut items: I, is_reverse: bool) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || if is_reverse { items.next_back() } else { items.next() })
}
