//! Entries that the leader makes itself: reclaiming expired rows and idempotency keys, and index work.
//!
//! Both kinds of expiry are keyspaces ordered by time. The sequencer keeps a lower bound of the
//! earliest time in each, so nothing is read, let alone loaded, until something may be due.

use bytes::Bytes;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{Effect, Entry, StateKey, StoredValue};
use slotdb_format::model::Value;
use slotdb_format::time::Timestamp;
use slotdb_lsm::get_successor;

use super::Sequencer;
use super::rows::{RowWrite, create_effects, create_removed_value};
use super::schema::continue_index_work;
use super::view::{Stop, View};
use crate::keyspace::{
    EXPIRIES, IDEMPOTENCY_KEY_TIMES, IDEMPOTENCY_KEYS, create_ordered_key, parse_expiry_key, split_ordered_key,
};
use crate::load::{Loader, Missing};
use crate::{LoadRequest, LoadedRecords};

/// The most keys, and roughly the most bytes, that one step of one job processes.
pub(super) const MAX_STEP_KEYS: usize = 512;
pub(super) const MAX_STEP_BYTES: usize = 512 << 10;

#[derive(Clone, Default)]
pub(super) struct BackgroundWork {
    pub expiries: QueueCursor,
    key_times: QueueCursor,
    /// The result of the last background load, reused until the checkpoint changes.
    pub loaded: LoadedRecords,
}

/// What is known about the start of a keyspace that is ordered by time.
#[derive(Clone, Default)]
pub(super) struct QueueCursor {
    /// No lower key exists.
    pub next_key: Bytes,
    /// No key has a lower time.
    pub earliest: Timestamp,
}

/// The effects of a step, and the cursor once they are appended.
type QueueStep = Result<Option<(Vec<Effect>, QueueCursor)>, Missing>;

impl BackgroundWork {
    pub fn observe_effect(&mut self, effect: &Effect) {
        let cursor = match (effect.key.keyspace, &effect.value) {
            (EXPIRIES, Some(_)) => &mut self.expiries,
            (IDEMPOTENCY_KEY_TIMES, Some(_)) => &mut self.key_times,
            _ => return,
        };
        cursor.earliest = cursor.earliest.min(get_key_time(&effect.key.key));
        if effect.key.key < cursor.next_key {
            cursor.next_key = effect.key.key.clone();
        }
    }
}

impl Sequencer {
    /// One bounded step of background work (reclaiming expired rows and idempotency keys, building
    /// indexes), if any is due. The leader calls it about every 10 ms, or sooner during index work, with at most one load in
    /// flight. It appends nothing on an idle database, and loads only once, to find the next expiry.
    pub fn run_background_step(&mut self, loaded: &LoadedRecords, time: Timestamp) -> Result<(), LoadRequest> {
        if loaded.is_current(self.state.get_checkpoint()) {
            self.background.loaded = loaded.clone();
        }
        let loaded = self.background.loaded.clone();
        let mut loader = Loader::new(&loaded);

        let expiry_result = reclaim_rows(&mut self.create_view(&mut loader, time)).map(|step| {
            let Some((effects, cursor)) = step else { return };
            self.append_effects(effects, time);
            self.background.expiries = cursor;
        });
        // Reads see an expiry through the log time, which need not wait for the load.
        if expiry_result.is_err() && self.background.expiries.earliest > self.last_time {
            self.append_tick(time);
        }
        let key_result = reclaim_idempotency_keys(&mut self.create_view(&mut loader, time)).map(|step| {
            let Some((effects, cursor)) = step else { return };
            self.append_effects(effects, time);
            self.background.key_times = cursor;
        });
        let index_result = continue_index_work(&mut self.create_view(&mut loader, time))
            .map(|effects| self.append_effects(effects, time));

        let result = expiry_result.and(key_result).and(index_result);
        result.map_err(|Missing| loader.into_request(self.state.get_checkpoint()).discard_consumed_results())
    }

    /// Appends an entry at log time `time` unless one has reached `min_time`, or the open batch has a time already.
    pub fn advance_time(&mut self, min_time: Timestamp, time: Timestamp) {
        if self.get_open_bytes() == 0 && self.last_time < min_time.min(time) {
            self.append_tick(time);
        }
    }

    /// Whether an index is being built, or a failed one deleted.
    pub fn has_index_work(&self) -> bool {
        self.catalog.iter_tables().any(|table| {
            !table.obsolete_keyspaces.is_empty()
                || table.indexes.iter().any(|index| index.get_next_build_key().is_some())
        })
    }

    fn append_effects(&mut self, effects: Vec<Effect>, time: Timestamp) {
        if !effects.is_empty() {
            self.append_entry(Entry { origin: None, effects }, time);
        }
    }
}

fn reclaim_rows(view: &mut View<'_, '_>) -> QueueStep {
    let Some((due_keys, mut cursor)) = scan_due_keys(view, EXPIRIES, &view.background.expiries, view.time)? else {
        return Ok(None);
    };
    let catalog = view.catalog;
    let due_rows: Vec<_> = due_keys.iter().map(parse_expiry_key).collect();
    let is_indexed = |key: &StateKey| !catalog.get_table_by_keyspace(key.keyspace).indexes.is_empty();
    view.get_all(due_rows.iter().map(|(_, key)| key).filter(|key| is_indexed(key)))?;
    let (mut writes, mut step_bytes) = (Vec::with_capacity(due_rows.len()), 0);
    for ((expires_at, key), expiry_key) in due_rows.into_iter().zip(due_keys) {
        if step_bytes > MAX_STEP_BYTES {
            cursor = QueueCursor { next_key: expiry_key, earliest: expires_at };
            break;
        }
        let table = catalog.get_table_by_keyspace(key.keyspace);
        // Only index maintenance needs the row's value.
        let old = if is_indexed(&key) {
            view.get(&key)?.map(|record| record.value)
        } else {
            Some(StoredValue::Live { value: Value::Bytes(Bytes::new()), expires_at: Some(expires_at) })
        };
        let write = RowWrite { table, key, old, new: create_removed_value(table) };
        step_bytes += write.get_indexing_bytes() + write.key.key.len() * (2 + table.indexes.len());
        writes.push(write);
    }
    match create_effects(view, writes) {
        Ok(effects) => Ok(Some((effects, cursor))),
        Err(Stop::Missing) => Err(Missing),
        Err(Stop::Decided(outcome)) => unreachable!("removing rows violates no constraint, but gave {outcome:?}"),
    }
}

fn reclaim_idempotency_keys(view: &mut View<'_, '_>) -> QueueStep {
    let retention_ms = view.catalog.retention.idempotency_key_ms;
    let Some(due_time) = retention_ms.and_then(|retention_ms| view.time.0.checked_sub(retention_ms.max(1))) else {
        return Ok(None);
    };
    let step = scan_due_keys(view, IDEMPOTENCY_KEY_TIMES, &view.background.key_times, Timestamp(due_time))?;
    Ok(step.map(|(due_keys, cursor)| {
        let keys = due_keys.into_iter().flat_map(|time_key| {
            let key = StateKey { keyspace: IDEMPOTENCY_KEYS, key: split_ordered_key(&time_key).1 };
            [key, StateKey { keyspace: IDEMPOTENCY_KEY_TIMES, key: time_key }]
        });
        (keys.map(|key| Effect { key, value: None }).collect(), cursor)
    }))
}

/// The first keys with a time up to `due_time`, and the cursor once they are deleted. `None` if the
/// cursor shows that nothing is due.
fn scan_due_keys(
    view: &mut View<'_, '_>,
    keyspace: KeyspaceId,
    cursor: &QueueCursor,
    due_time: Timestamp,
) -> Result<Option<(Vec<Bytes>, QueueCursor)>, Missing> {
    if cursor.earliest > due_time {
        return Ok(None);
    }
    let mut run = view.scan(keyspace, &cursor.next_key, MAX_STEP_KEYS)?;
    run.truncate(MAX_STEP_KEYS);
    let last_key = run.last_key.take();
    let mut keys: Vec<Bytes> = run.into_present_records().map(|(key, _)| key).collect();
    let due_count = keys.partition_point(|key| get_key_time(key) <= due_time);
    let earliest = keys.get(due_count).or(last_key.as_ref()).map_or(Timestamp(u64::MAX), get_key_time);
    keys.truncate(due_count);
    let next_key = match last_key {
        Some(last_key) if earliest <= due_time => get_successor(&last_key),
        _ => create_ordered_key(due_time.0.saturating_add(1), &[]),
    };
    Ok(Some((keys, QueueCursor { next_key, earliest })))
}

fn get_key_time(key: &Bytes) -> Timestamp {
    Timestamp(split_ordered_key(key).0)
}
