//! The leader's indexes of available keys. They are not stored: each is built from the tables when it is first needed.
//!
//! Invariant: an available key in a covered range is in `runs`, and a key whose claim will expire is in `runs`
//! or in `expiries` with a time that is not later. A scan gives the keys of a snapshot, and every write after
//! that snapshot is observed before the overlay releases it.

mod runs;
mod scan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use rangemap::RangeSet;
use slotdb_format::collections::HashSet;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::MAX_PASSED_KEY_BYTES;
use slotdb_format::log::EffectRef;
use slotdb_format::model::{Allocation, InvalidInput, KeyRange};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_lsm::LoadError;

use self::runs::{ENTRY_OVERHEAD_BYTES, KeyRuns};
pub use self::scan::TablePair;
use self::scan::{PoolPage, scan_pool};
use super::overlay::Overlay;
use crate::load::{Deferred, Loader, Priority};
use crate::{Catalog, LoadRequest, StateView};

/// Past this total, the index that was used least recently is dropped, unless the transaction with the [`Priority`] uses
/// it. Only that transaction then starts scans, and it is invalid once they have added this much.
const MAX_INDEX_BYTES: usize = 2 * MAX_PASSED_KEY_BYTES;
/// What an empty index counts as. It bounds the number of indexes that a write visits.
const POOL_OVERHEAD_BYTES: usize = MAX_INDEX_BYTES / 256;

/// Allocations wait for the first page of a range, so it has one step. Each later one has twice as many, up to this.
const MAX_PAGE_STEPS: usize = 32;

/// All allocations that wait for one part of a range share its scan.
type SharedScan = Shared<BoxFuture<'static, Result<Arc<PoolPage>, LoadError>>>;

#[derive(Default)]
pub struct Pools {
    pools: BTreeMap<TablePair, Pool>,
    /// Both keyspaces of each pair.
    keyspaces: HashSet<KeyspaceId>,
    observed_position: Position,
    loads: Vec<LoadRequest>,
    priority: Weak<Priority>,
    /// Replaces `MAX_INDEX_BYTES` in tests.
    pub max_bytes: Option<usize>,
}

#[derive(Default)]
pub struct Pool {
    pub runs: KeyRuns,
    expiries: BTreeMap<Bytes, Timestamp>,
    expiry_order: BTreeSet<(Timestamp, Bytes)>,
    /// The ranges whose writes are observed, and the parts of them that have been scanned.
    watched: RangeSet<Bytes>,
    covered: RangeSet<Bytes>,
    /// By the key at which each starts.
    scans: BTreeMap<Bytes, SharedScan>,
    /// By its end, the start and the step count of each page after which no scan has started.
    last_pages: BTreeMap<Bytes, (Bytes, usize)>,
    /// The size of the expiries and the ranges.
    byte_count: usize,
    used_at: Position,
    /// That of the last transaction that had one and used this index.
    priority: Weak<Priority>,
}

impl Pools {
    /// The index of `tables`, with all writes in `overlay` and all finished scans, for the entry at `position` and log time `time`.
    pub fn get_pool(&mut self, tables: TablePair, overlay: &Overlay, position: Position, time: Timestamp) -> &mut Pool {
        self.observe_writes(overlay, time);
        self.keyspaces.extend([tables.pool, tables.claims]);
        let pool = self.pools.entry(tables).or_default();
        pool.used_at = position;
        pool.receive_pages();
        pool.release_expired(time);
        pool
    }

    /// Keeps the index of `tables` if the transaction of `loader` has the priority.
    pub fn retain_pool(&mut self, tables: TablePair, loader: &Loader<'_>) {
        if let Some(priority) = loader.get_priority() {
            self.pools.entry(tables).or_default().priority = Arc::downgrade(priority);
        }
    }

    /// Call it before `overlay` releases entries. `time` is a log time.
    pub fn observe_writes(&mut self, overlay: &Overlay, time: Timestamp) {
        if !self.pools.is_empty() {
            let observe_effect = |effect: EffectRef<'_>| {
                let pools =
                    self.pools.iter_mut().filter(|(pair, _)| [pair.pool, pair.claims].contains(&effect.keyspace));
                pools.for_each(|(tables, pool)| pool.observe_effect(*tables, effect));
            };
            let is_selected = |keyspace| self.keyspaces.contains(&keyspace);
            overlay.visit_effects_after(self.observed_position, is_selected, observe_effect);
            self.pools.values_mut().for_each(|pool| pool.release_expired(time));
        }
        self.observed_position = Position(overlay.get_next_position().0 - 1);
    }

    /// Adds a scan of `gap`, the first uncovered part of `range` of `allocation`, to the pending load.
    pub fn request_scan(
        &mut self,
        tables: TablePair,
        allocation: &Allocation,
        (range, gap): (&KeyRange, KeyRange),
        state: &StateView,
        loader: &mut Loader<'_>,
    ) -> Result<Deferred, InvalidInput> {
        let pool = self.pools.get_mut(&tables).expect("the allocation has used the pool");
        let passed_ranges = allocation.ranges.iter().take_while(|passed| *passed != range);
        let passed_part = KeyRange { start: range.start.clone(), end: gap.start.clone() };
        if pool.has_more_bytes_in(passed_ranges.chain([&passed_part]), MAX_PASSED_KEY_BYTES) {
            let message = format!(
                "the allocation passes more than the limit of {MAX_PASSED_KEY_BYTES} bytes of keys of table {:?} that are \
                 held with an expiry or not adjacent; use narrower ranges",
                allocation.pool
            );
            return Err(InvalidInput(message));
        }
        let max_bytes = self.get_max_bytes();
        match (self.priority.upgrade(), loader.get_priority()) {
            (None, _) if !self.is_full() => {
                let priority = Priority::create();
                self.priority = Arc::downgrade(&priority);
                loader.set_priority(priority);
                self.retain_pool(tables, loader);
            }
            (Some(priority), None) if self.is_full() => return Ok(loader.request_task(priority.wait_for_end().map(Ok))),
            (_, Some(priority)) if priority.scanned_bytes.load(Relaxed) > max_bytes => {
                return Err(InvalidInput(format!(
                    "the transaction's allocations together pass more than the limit of {max_bytes} bytes of keys that are \
                     held with an expiry or not adjacent; use narrower ranges, or several transactions"
                )));
            }
            _ => {}
        }
        let scan = self.start_scan(tables, gap, state);
        let priority = loader.get_priority().cloned();
        Ok(loader.request_task(scan.map_ok(move |page| {
            priority.inspect(|priority| _ = priority.scanned_bytes.fetch_add(page.count_bytes(), Relaxed));
        })))
    }

    /// Starts the scan of `gap` if `key`, which has been allocated, is in the page before it.
    pub fn read_ahead(&mut self, tables: TablePair, key: &Bytes, gap: KeyRange, state: &StateView) {
        let is_near_gap = self.pools[&tables].last_pages.get(&gap.start).is_some_and(|(start, _)| start <= key);
        if is_near_gap && !self.is_full() {
            let scan = self.start_scan(tables, gap, state);
            self.loads.push(LoadRequest::from_task(scan.map_ok(drop)));
        }
    }

    /// Returns the scan that is already running, if there is one.
    fn start_scan(&mut self, tables: TablePair, gap: KeyRange, state: &StateView) -> SharedScan {
        let pool = self.pools.get_mut(&tables).expect("an allocation has used the pool");
        let scan = pool.scans.entry(gap.start.clone()).or_insert_with(|| {
            if pool.watched.gaps(&(gap.start.clone()..gap.end.clone())).next().is_some() {
                pool.watched.insert(gap.start.clone()..gap.end.clone());
                pool.byte_count += 3 * (gap.start.len() + gap.end.len() + ENTRY_OVERHEAD_BYTES);
                // Observing a key's writes again, in order, keeps the invariant.
                if !is_planted(PlantedBug::PoolSkipsEarlierWrites) {
                    self.observed_position = self.observed_position.min(state.get_position());
                }
            }
            let previous_page = pool.last_pages.remove(&gap.start);
            let step_count = previous_page.map_or(1, |(_, step_count)| MAX_PAGE_STEPS.min(2 * step_count));
            scan_pool(state.head.clone(), tables, gap, step_count).map_ok(Arc::new).boxed().shared()
        });
        scan.clone()
    }

    /// The work for other threads: the scans that read ahead, and freeing an index.
    pub fn take_loads(&mut self, catalog: &Catalog) -> Vec<LoadRequest> {
        let release = self.release_memory(catalog);
        self.loads.drain(..).chain(release).collect()
    }

    fn get_max_bytes(&self) -> usize {
        self.max_bytes.unwrap_or(MAX_INDEX_BYTES)
    }

    fn is_full(&self) -> bool {
        self.pools.values().map(Pool::get_byte_count).sum::<usize>() > self.get_max_bytes()
    }

    /// Drops the scans that nobody awaits, and at most one index.
    fn release_memory(&mut self, catalog: &Catalog) -> Option<LoadRequest> {
        for pool in self.pools.values_mut() {
            pool.receive_pages();
            pool.scans.retain(|_, scan| scan.strong_count() != Some(1) || scan.peek().is_some());
        }
        let is_full = self.is_full();
        let is_dropped =
            |tables: &TablePair| [tables.pool, tables.claims].map(|id| catalog.get_table_name(id)).contains(&None);
        let removable = self
            .pools
            .iter()
            .filter(|(tables, pool)| is_full && pool.priority.strong_count() == 0 || is_dropped(tables));
        let tables = *removable.min_by_key(|(_, pool)| pool.used_at)?.0;
        let pool = self.pools.remove(&tables);
        self.keyspaces = self.pools.keys().flat_map(|tables| [tables.pool, tables.claims]).collect();
        Some(LoadRequest::from_task(async move {
            drop(pool);
            Ok(())
        }))
    }
}

impl Pool {
    /// The first part of `range`, which is not empty, that has not been scanned.
    pub fn find_gap(&self, range: &KeyRange) -> Option<KeyRange> {
        let range = range.start.clone()..range.end.clone();
        self.covered.gaps(&range).next().map(|gap| KeyRange { start: gap.start, end: gap.end })
    }

    /// Records that `key` is not available until `expires_at`, or until it is written.
    pub fn record_unavailable(&mut self, key: &Bytes, expires_at: Option<Timestamp>) {
        self.runs.remove_key(key);
        self.set_expiry(key, expires_at);
    }

    fn observe_effect(&mut self, tables: TablePair, effect: EffectRef<'_>) {
        let key = Bytes::copy_from_slice(effect.key);
        if !self.watched.contains(&key) {
            return;
        }
        let header = effect.get_header(Position(0)).filter(|header| header.value_bytes.is_some());
        let is_claim = effect.keyspace == tables.claims;
        if !tables.may_release_key(effect.keyspace, header.is_some()) {
            return self.record_unavailable(&key, header.and_then(|header| header.expires_at));
        }
        if is_claim {
            self.set_expiry(&key, None);
        }
        self.runs.insert_key(&key);
    }

    fn set_expiry(&mut self, key: &Bytes, expires_at: Option<Timestamp>) {
        if let Some(previous) = self.expiries.remove(key) {
            self.expiry_order.remove(&(previous, key.clone()));
            self.byte_count -= key.len() + ENTRY_OVERHEAD_BYTES;
        }
        if let Some(expires_at) = expires_at {
            self.expiries.insert(key.clone(), expires_at);
            self.expiry_order.insert((expires_at, key.clone()));
            self.byte_count += key.len() + ENTRY_OVERHEAD_BYTES;
        }
    }

    fn release_expired(&mut self, time: Timestamp) {
        while let Some((_, key)) = self.expiry_order.first().filter(|(expires_at, _)| *expires_at <= time).cloned() {
            self.set_expiry(&key, None);
            self.runs.insert_key(&key);
        }
    }

    /// A failed scan is forgotten, so the next attempt starts another.
    fn receive_pages(&mut self) {
        let finished: Vec<_> = self.scans.extract_if(.., |_, scan| scan.peek().is_some()).collect();
        for (start, scan) in finished {
            let Some(Ok(page)) = scan.peek() else { continue };
            page.runs.iter().for_each(|run| self.runs.insert_run(run.clone()));
            for (key, expires_at) in &page.expiries {
                // An expiry that is here already is from a later write.
                if !self.expiries.contains_key(key) {
                    self.set_expiry(key, Some(*expires_at));
                }
            }
            self.covered.insert(start.clone()..page.end.clone());
            self.last_pages.insert(page.end.clone(), (start, page.step_count));
        }
    }

    fn get_byte_count(&self) -> usize {
        POOL_OVERHEAD_BYTES + self.byte_count + self.runs.get_byte_count()
    }

    fn has_more_bytes_in<'a>(&self, ranges: impl Iterator<Item = &'a KeyRange>, limit_bytes: usize) -> bool {
        let count_bytes = |range: std::ops::Range<Bytes>| {
            let expiry_bytes = self.expiries.range(range.clone()).map(|(key, _)| key.len() + ENTRY_OVERHEAD_BYTES);
            expiry_bytes.sum::<usize>() + self.runs.count_bytes_in(&KeyRange { start: range.start, end: range.end })
        };
        let ranges = ranges.filter(|range| !range.is_empty()).map(|range| range.start.clone()..range.end.clone());
        self.get_byte_count() > limit_bytes
            && RangeSet::from_iter(ranges).into_iter().map(count_bytes).sum::<usize>() > limit_bytes
    }
}
