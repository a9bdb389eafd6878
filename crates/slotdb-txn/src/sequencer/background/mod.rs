//! Entries that the leader makes itself: they reclaim expired rows and idempotency keys, and build indexes.
//!
//! Jobs on other threads do all reading and parsing. A step on the sequencer's thread only checks one
//! prepared chunk of each kind against later writes and appends it. See `journal/background-work.md`.

mod expiry;
mod index_build;
mod pipeline;
mod queue;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Effect, Entry};
use slotdb_format::time::Timestamp;
use slotdb_lsm::get_successor;

use self::index_build::IndexBuild;
use self::pipeline::{LaterWrites, RetainedLayers};
use self::queue::TimeQueue;
use super::Sequencer;
use super::indexed_row::create_entry_effects;
use super::schema::{create_status_effects, delete_obsolete_keyspaces};
use crate::catalog::index::IndexStatus;
use crate::keyspace::{EXPIRIES, FIRST_USER_KEYSPACE, IDEMPOTENCY_KEY_TIMES, create_tombstone_effects, get_key_time};
use crate::{Catalog, LoadRequest};

pub(super) struct BackgroundWork {
    pub expiries: TimeQueue,
    key_times: TimeQueue,
    build: Option<IndexBuild>,
    are_builds_paused: bool,
    /// The `Sequencer::catalog_position` at which the catalog had no index work.
    idle_catalog_position: Option<Position>,
    retained: RetainedLayers,
}

#[derive(Debug, Default)]
pub struct BackgroundStep {
    /// Another step would append prepared work now.
    pub has_more_work: bool,
    /// The caller executes each of these, ignores its result, and then runs another step.
    pub loads: Vec<LoadRequest>,
}

impl BackgroundWork {
    pub fn new(catalog: &Catalog) -> Self {
        Self {
            expiries: TimeQueue::new(EXPIRIES, catalog),
            key_times: TimeQueue::new(IDEMPOTENCY_KEY_TIMES, catalog),
            build: None,
            are_builds_paused: false,
            idle_catalog_position: None,
            retained: RetainedLayers::default(),
        }
    }

    /// A copy without jobs, which is enough to evaluate intents.
    pub fn copy_cursors(&self) -> Self {
        Self { expiries: self.expiries.copy_cursor(), ..Self::new(&Catalog::default()) }
    }

    /// Records that the entry at `position` adds a key with `time` to the queue in `keyspace`.
    pub fn observe_time(&mut self, keyspace: KeyspaceId, time: Timestamp, position: Position) {
        self.get_queue(keyspace).observe_time(time, position);
    }

    fn get_queue(&mut self, keyspace: KeyspaceId) -> &mut TimeQueue {
        if keyspace == EXPIRIES { &mut self.expiries } else { &mut self.key_times }
    }
}

/// The keyspace and the time of the key that `effect` adds to a queue, if it does.
pub(super) fn find_queue_time<V>(Effect { key, value }: &Effect<V>) -> Option<(KeyspaceId, Timestamp)> {
    let is_queued = value.is_some() && matches!(key.keyspace, EXPIRIES | IDEMPOTENCY_KEY_TIMES);
    is_queued.then(|| (key.keyspace, get_key_time(&key.key)))
}

impl Sequencer {
    /// One step of background work, which takes about a millisecond at most. The leader runs one at
    /// least every 10 ms. On an idle database it appends nothing, and loads only to find the next expiry.
    pub fn run_background_step(&mut self, time: Timestamp) -> BackgroundStep {
        if self.state.get_position() < self.inherited_position {
            return BackgroundStep::default();
        }
        self.retain_layers();
        self.background.expiries.set_delay(Some(0));
        self.background.key_times.set_delay(self.catalog.retention.idempotency_key_ms.map(|delay_ms| delay_ms.max(1)));
        let mut step = BackgroundStep::default();
        for keyspace in [EXPIRIES, IDEMPOTENCY_KEY_TIMES] {
            self.advance_queue(keyspace, time, &mut step);
        }
        self.advance_index_build(time, &mut step);
        step.loads.extend(self.pools.iter_mut().flat_map(|pools| pools.get_mut().take_loads(&self.catalog)));
        step
    }

    /// A build can fill memory faster than checkpoints empty it, so the leader pauses builds while memory is short.
    pub fn set_index_builds_paused(&mut self, is_paused: bool) {
        self.background.are_builds_paused = is_paused;
    }

    /// Appends an entry at log time `time` unless one has reached `min_time`, or the open batch has a time already.
    pub fn advance_time(&mut self, min_time: Timestamp, time: Timestamp) {
        if self.get_open_bytes() == 0 && self.last_time < min_time.min(time) {
            self.append_tick(time);
        }
    }

    /// Whether the appended entries remove every row that has expired by `time`.
    pub(crate) fn has_reclaimed_rows(&self, time: Timestamp) -> bool {
        self.background.expiries.has_consumed(time)
    }

    /// Whether an index is being built.
    pub fn has_index_work(&self) -> bool {
        IndexBuild::find_next(&self.catalog).is_some()
    }

    fn retain_layers(&mut self) {
        let BackgroundWork { expiries, key_times, build, retained, .. } = &mut self.background;
        if !retained.can_advance(&self.state) {
            expiries.discard_jobs();
            key_times.discard_jobs();
            (*build, *retained) = Default::default();
        }
        let build_position = build.as_ref().and_then(|build| build.pipeline.get_oldest_position());
        let positions =
            [expiries.pipeline.get_oldest_position(), key_times.pipeline.get_oldest_position(), build_position];
        retained.advance(&self.state, positions.into_iter().flatten().min().unwrap_or(self.state.get_position()));
    }

    fn advance_queue(&mut self, keyspace: KeyspaceId, time: Timestamp, step: &mut BackgroundStep) {
        let (queue, next_position) = (self.background.get_queue(keyspace), self.overlay.get_next_position());
        queue.set_purge_position(self.catalog.get_purge_position());
        step.loads.extend(queue.advance_jobs(&self.state.head, time));
        let (chunk, due_time) = (queue.pipeline.take_chunk(), queue.get_due_time());
        step.has_more_work |= queue.pipeline.has_chunk();
        if let Some((position, chunk)) = chunk
            && let Some(tombstone) = queue.consume_chunk(&chunk, next_position)
        {
            let (mut effects, later_writes) = (chunk.effects, self.get_later_writes(position));
            effects.retain(|effect| later_writes.get_write(&effect.key).is_none());
            if self.catalog_position > position {
                let live_keyspaces = self.catalog.get_live_keyspaces();
                effects.retain(|Effect { key, .. }| {
                    key.keyspace < FIRST_USER_KEYSPACE || live_keyspaces.contains(&key.keyspace)
                });
            }
            effects.extend(create_tombstone_effects([tombstone]));
            self.append_effects(effects, time);
        }
        // Reads see an expiry through the log time, and so does the next job.
        if due_time <= time {
            self.advance_time(due_time, time);
        }
    }

    fn advance_index_build(&mut self, time: Timestamp, step: &mut BackgroundStep) {
        let Some(mut build) = self.take_index_build(time) else { return };
        build.receive_chunks();
        // A pause lets the prepared chunks finish, because they retain layers.
        if !self.background.are_builds_paused {
            step.loads.extend(build.start_job(&self.state.head, time));
        }
        if let Some((position, chunk)) = build.pipeline.take_chunk() {
            let (later_writes, entry_time) = (self.get_later_writes(position), self.get_batch_time(time));
            let result = create_entry_effects(&build.index, chunk.rows, entry_time, |key| later_writes.get_write(key));
            // The log must not repeat the key of a deleted row, which a purge may have passed.
            let last_row_key = chunk.last_row_key.filter(|key| later_writes.get_write(key).is_none());
            let next_key = chunk.next_key.and_then(|_| match last_row_key {
                Some(row_key) => Some(get_successor(&row_key.key)),
                None => build
                    .find_index(&self.catalog)
                    .and_then(|(table, number)| table.indexes[number].get_next_build_key()),
            });
            let (mut effects, status) = match result {
                Ok(effects) => (effects, build.advance_status(next_key, chunk.row_count, entry_time)),
                Err(error) => (Vec::new(), Some(IndexStatus::Failed(error.0))),
            };
            if let Some((status, (table, index_number))) = status.zip(build.find_index(&self.catalog)) {
                let position = self.overlay.get_next_position();
                effects.extend(create_status_effects(&self.catalog, table.clone(), index_number, status, position));
            }
            self.append_effects(effects, time);
            step.has_more_work |= build.pipeline.has_chunk() || build.find_index(&self.catalog).is_none();
        }
        self.background.build = Some(build);
    }

    /// The build in progress, or else the next one.
    fn take_index_build(&mut self, time: Timestamp) -> Option<IndexBuild> {
        let build = self.background.build.take().filter(|build| build.find_index(&self.catalog).is_some());
        if build.is_some() || self.background.idle_catalog_position == Some(self.catalog_position) {
            return build;
        }
        self.append_effects(delete_obsolete_keyspaces(&self.catalog, self.overlay.get_next_position()), time);
        let build = IndexBuild::find_next(&self.catalog);
        self.background.idle_catalog_position = build.is_none().then_some(self.catalog_position);
        build
    }

    fn get_later_writes(&self, position: Position) -> LaterWrites<'_> {
        LaterWrites { overlay: &self.overlay, retained: &self.background.retained, position }
    }

    fn append_effects(&mut self, effects: Vec<Effect>, time: Timestamp) {
        if !effects.is_empty() {
            self.append_entry(
                Entry { origin: None, effects: effects.into_iter().map(Effect::into_logged).collect() },
                time,
            );
        }
    }
}
