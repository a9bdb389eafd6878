//! Consumes a keyspace that is ordered by time: the expiries, or the times of idempotency keys.
//!
//! A key is due a fixed delay after its time. A job takes only keys that are due at its snapshot's
//! log time, and every key written later has a later due time, so no key appears behind the cursor.
//! One range tombstone, which each step extends, deletes the consumed keys.
//!
//! The queue keeps a lower bound of its earliest time, so nothing is read until a key may be due.
//!
//! No entry after a purge may have the text of an idempotency key from before it. So the queue waits at such a key until
//! a checkpoint has [hashed](crate::erasure::hashed_keys) it, and its range tombstone ends at a time alone. The next purge may
//! name any position, so later keys expire by their hashes too.

use std::collections::VecDeque;

use bytes::Bytes;
use slotdb_format::block::RowBlock;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Effect, StateKey, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{LoadError, RangeTombstone, ScanRequest, break_if, get_successor};

use super::expiry::ExpiredRows;
use super::pipeline::{JobBudget, Pipeline};
use crate::erasure::expired_keys::to_hashed_name;
use crate::erasure::hashed_keys::filter_expired_key;
use crate::key_hash::is_hashed_key;
use crate::keyspace::{
    EXPIRIES, IDEMPOTENCY_KEYS, create_ordered_key, get_expiring_keyspace, get_key_time, split_ordered_key,
};
use crate::{Catalog, LoadRequest, Snapshot};

/// What a job's read budget is charged for each queue key, besides its size. A removed key is only skipped.
const KEY_OVERHEAD_BYTES: usize = 128;
const TIME_BYTES: usize = size_of::<Timestamp>();

pub(in crate::sequencer) struct TimeQueue {
    keyspace: KeyspaceId,
    /// Every lower key is consumed.
    consumed_key: Bytes,
    /// The end of the range tombstone.
    deleted_key: Bytes,
    /// The position of the last purge, which the jobs in `pipeline` assume.
    purge_position: Position,
    /// In the checkpoint at this position, the next key is waiting to be hashed.
    blocked_position: Option<Position>,
    /// Where the next job starts.
    unscanned: Cursor,
    /// The earliest time among the keys that were written from each position on. Both ascend.
    written_times: VecDeque<(Position, Timestamp)>,
    /// The delay that the jobs in `pipeline` assume. `None` if no key is ever due.
    delay_ms: Option<u64>,
    pub(super) pipeline: Pipeline<QueueChunk>,
}

#[derive(Clone)]
struct Cursor {
    next_key: Bytes,
    /// No key from `next_key` on has a lower time.
    earliest: Timestamp,
}

pub(super) struct QueueChunk {
    /// Each applies unless its key has been written after the job's snapshot.
    pub effects: Vec<Effect>,
    has_consumed_keys: bool,
    /// The end of the range tombstone: after the last row that the chunk expires, or else at a time alone. The key at
    /// `end` may be that of a row which was deleted before a purge.
    deleted_key: Bytes,
    end: Cursor,
    /// See [`TimeQueue::blocked_position`].
    blocked_position: Option<Position>,
}

impl TimeQueue {
    pub(super) fn new(keyspace: KeyspaceId, catalog: &Catalog) -> Self {
        let tombstone = catalog.get_range_tombstones().find_covering((keyspace, &[]));
        let consumed_key = tombstone.map(|tombstone| tombstone.end.key.clone()).unwrap_or_default();
        let unscanned = Cursor { next_key: consumed_key.clone(), earliest: Timestamp(0) };
        let (written_times, pipeline) = Default::default();
        Self {
            keyspace,
            deleted_key: consumed_key.clone(),
            consumed_key,
            purge_position: catalog.get_purge_position(),
            blocked_position: None,
            unscanned,
            written_times,
            delay_ms: None,
            pipeline,
        }
    }

    pub(super) fn copy_cursor(&self) -> Self {
        let unscanned = Cursor { next_key: self.consumed_key.clone(), earliest: self.get_earliest_time() };
        let (consumed_key, (written_times, pipeline)) = (self.consumed_key.clone(), Default::default());
        Self { consumed_key, deleted_key: self.deleted_key.clone(), unscanned, written_times, pipeline, ..*self }
    }

    /// The first key that may exist.
    pub fn get_first_key(&self) -> &Bytes {
        &self.consumed_key
    }

    /// No key has a lower time.
    pub fn get_earliest_time(&self) -> Timestamp {
        if self.pipeline.has_chunk() { Timestamp(0) } else { self.unscanned.earliest }
    }

    /// Whether every key up to `time` is consumed.
    pub(super) fn has_consumed(&self, time: Timestamp) -> bool {
        self.get_earliest_time() > time || self.consumed_key[..] >= (time.0 + 1).to_be_bytes()[..]
    }

    /// No key that no job has taken is due before this log time.
    pub(super) fn get_due_time(&self) -> Timestamp {
        Timestamp(self.delay_ms.map_or(u64::MAX, |delay_ms| self.unscanned.earliest.0.saturating_add(delay_ms)))
    }

    /// Records that the entry at `position` adds a key with `time`.
    pub(super) fn observe_time(&mut self, time: Timestamp, position: Position) {
        let is_ahead = time.0.to_be_bytes()[..] >= self.unscanned.next_key[..];
        debug_assert!(is_ahead, "a key of time {time:?} is written behind the cursor");
        self.unscanned.earliest = self.unscanned.earliest.min(time);
        while self.written_times.pop_back_if(|(_, earliest)| *earliest >= time).is_some() {}
        self.written_times.push_back((position, time));
    }

    pub(super) fn set_delay(&mut self, delay_ms: Option<u64>) {
        if std::mem::replace(&mut self.delay_ms, delay_ms) != delay_ms {
            self.discard_jobs();
        }
    }

    /// No job starts until the purge at `position` is committed.
    pub(super) fn set_purge_position(&mut self, position: Position) {
        if std::mem::replace(&mut self.purge_position, position) != position {
            self.discard_jobs();
        }
    }

    pub(super) fn discard_jobs(&mut self) {
        self.unscanned = Cursor { next_key: self.consumed_key.clone(), earliest: self.get_earliest_time() };
        self.pipeline = Pipeline::default();
    }

    /// Takes the result of the last job, and starts the next if a key may be due at `snapshot`, the committed state.
    pub(super) fn advance_jobs(&mut self, snapshot: &Snapshot, time: Timestamp) -> Option<LoadRequest> {
        if let Some((position, last_chunk)) = self.pipeline.receive_chunks() {
            let later_time = self.written_times.iter().find(|(written, _)| written > position).map(|(_, time)| *time);
            (self.unscanned, self.blocked_position) = (last_chunk.end.clone(), last_chunk.blocked_position);
            self.unscanned.earliest = self.unscanned.earliest.min(later_time.unwrap_or(Timestamp(u64::MAX)));
        }
        let oldest_position = self.pipeline.get_oldest_position().unwrap_or(snapshot.position);
        while self.written_times.pop_front_if(|(position, _)| *position <= oldest_position).is_some() {}
        let last_time = Timestamp(snapshot.time.0.checked_sub(self.delay_ms?)?);
        let is_blocked = self.blocked_position == Some(snapshot.stack.checkpoint.get_position())
            || snapshot.catalog.get_purge_position() < self.purge_position;
        (self.unscanned.earliest <= last_time && !is_blocked && self.pipeline.has_capacity(time)).then(|| {
            let job = prepare_chunks(snapshot.clone(), self.keyspace, self.unscanned.next_key.clone(), last_time);
            self.pipeline.start_job(snapshot.position, time, job)
        })
    }

    /// Moves past `chunk`. Returns the tombstone for the entry at `position`, unless `chunk` had no key and the last
    /// tombstone ends at a time alone. One that ends within a time has a copy of a row key.
    pub(super) fn consume_chunk(&mut self, chunk: &QueueChunk, position: Position) -> Option<RangeTombstone> {
        self.consumed_key = chunk.end.next_key.clone();
        // A cursor that waits at an idempotency key needs no tombstone, which a purge would take for an expiry by text.
        let is_needed = chunk.has_consumed_keys || self.deleted_key.len() > TIME_BYTES;
        let repeats_row_key = self.keyspace == EXPIRIES && chunk.deleted_key <= self.deleted_key;
        (is_needed && !repeats_row_key).then(|| {
            self.deleted_key = chunk.deleted_key.clone().max(self.deleted_key.clone());
            let [start, end] =
                [Bytes::new(), self.deleted_key.clone()].map(|key| StateKey { keyspace: self.keyspace, key });
            RangeTombstone { start, end, position }
        })
    }
}

fn get_time_prefix(key: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&key[..TIME_BYTES])
}

/// Prepares the keys of `keyspace` from `start` on whose time is at most `last_time`.
async fn prepare_chunks(
    snapshot: Snapshot,
    keyspace: KeyspaceId,
    start: Bytes,
    last_time: Timestamp,
) -> Result<Vec<QueueChunk>, LoadError> {
    let end_key = create_ordered_key(last_time.0 + 1, &[]).max(start.clone());
    let request =
        ScanRequest { keyspace, range: KeyRange { start, ..KeyRange::all() }, is_reverse: false, limit: usize::MAX };
    let hashed_position = match keyspace == EXPIRIES || snapshot.catalog.get_purge_position() == Position(0) {
        true => Position(0),
        false => snapshot.read_hashing_request().await?,
    };
    let logs_hashes = hashed_position > Position(0);
    // The checkpoint that permits hashed expiries takes every earlier expiry for one by text.
    let is_blocked = logs_hashes && !snapshot.permits_hashed_expiries().await?;
    let (mut scanner, mut budget, mut chunks) =
        (snapshot.create_scanner(&request), JobBudget::new(&snapshot), Vec::new());
    loop {
        let (mut effects, mut expired_rows) = (Vec::new(), ExpiredRows::new(&snapshot));
        let (mut has_consumed_keys, mut later_time) = (false, None);
        let (mut consumed_times, mut unhashed_key, mut last_row_key) = (Vec::new(), None, None);
        let visit = |block: &RowBlock, index| {
            let key = block.get_key(index);
            budget.add_read_bytes(key.len() + KEY_OVERHEAD_BYTES);
            let record = block.get_record(index);
            if key >= &end_key[..] {
                later_time = Some(get_key_time(key));
                budget.add_effects(1, 0);
                return break_if(record.is_some() || budget.is_chunk_full());
            }
            let Some(record) = record else { return break_if(budget.is_chunk_full()) };
            let key = Bytes::copy_from_slice(key);
            if keyspace == EXPIRIES {
                expired_rows.add_row(&key, &mut budget);
                if snapshot.catalog.get_table_name(get_expiring_keyspace(&key)).is_some() {
                    last_row_key = Some(key);
                }
            } else {
                let (time, mut name) = split_ordered_key(&key);
                let needs_hash = logs_hashes && !is_hashed_key(&name);
                if is_blocked || (needs_hash && record.version <= hashed_position) {
                    unhashed_key = Some(key);
                    return break_if(true);
                }
                if needs_hash {
                    // A time that an earlier leader has consumed keeps its text until the next checkpoint.
                    let get_logged = |key: &StateKey| snapshot.get_from_memory(key).flatten();
                    if filter_expired_key(&snapshot.catalog, &name, Some(record), get_logged).is_none() {
                        return break_if(budget.is_chunk_full());
                    }
                    name = to_hashed_name(&name);
                }
                let value = is_hashed_key(&name).then_some(StoredValue::Tombstone);
                budget.add_effects(1, TIME_BYTES + name.len());
                consumed_times.push(create_ordered_key(time, &name));
                effects.push(Effect { key: StateKey { keyspace: IDEMPOTENCY_KEYS, key: name }, value });
            }
            has_consumed_keys = true;
            break_if(budget.is_chunk_full())
        };
        let last_key = scanner.visit_entries(visit).await?;
        effects.append(&mut expired_rows.create_effects(&mut budget).await?);
        budget.finish_chunk();
        let blocked_position = unhashed_key.is_some().then(|| snapshot.stack.checkpoint.get_position());
        let (end, is_last) = match last_key.filter(|_| later_time.is_none()) {
            _ if let Some(key) = unhashed_key => (Cursor { earliest: get_key_time(&key), next_key: key }, true),
            Some(key) => (Cursor { next_key: get_successor(&key), earliest: get_key_time(&key) }, budget.is_job_full()),
            None => (Cursor { next_key: end_key.clone(), earliest: later_time.unwrap_or(Timestamp(u64::MAX)) }, true),
        };
        // The range tombstone does not cover the time at which the chunk ends.
        consumed_times.retain(|key| *key >= get_time_prefix(&end.next_key));
        effects.extend(consumed_times.into_iter().map(|key| Effect { key: StateKey { keyspace, key }, value: None }));
        let deleted_key =
            last_row_key.map_or(Bytes::new(), |key| get_successor(&key)).max(get_time_prefix(&end.next_key));
        chunks.push(QueueChunk { effects, has_consumed_keys, deleted_key, end, blocked_position });
        if is_last {
            return Ok(chunks);
        }
    }
}
