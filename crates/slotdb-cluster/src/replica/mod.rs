//! The node's copy of the committed state, fed by the bucket, a leader's stream or its own writer.
//!
//! Invariant: the state's position is that of the log tail's head.

pub(crate) mod announcements;
pub(crate) mod decode_job;
pub(crate) mod replay;
pub(crate) mod stream;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, EpochMode, LogCursor, LogHead, SealedBatch};
use slotdb_format::model::MutationResult;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_log::{LogError, LogReader};
use slotdb_txn::{Checkpoint, LoadedRecords, SealedLayer, State};

use super::{NodeTuning, Output};
use crate::node::effects::Effects;
use crate::node::older_format::OlderFormat;
use crate::node::operation::Operation;
use crate::replica::announcements::Announcements;
use crate::replica::replay::{NextBatch, Replay};
use crate::replica::stream::PastCursors;

/// About 16 s of a busy log, which reaches back past the last checkpoint.
const MAX_QUEUED_BATCHES: usize = 16_384;
/// While a checkpoint is being written, a layer grows to this many times its usual size. The number of
/// layers that a lookup searches then hardly depends on the write rate.
const MAX_LAYER_GROWTH: usize = 4;
const WARMING_INTERVAL: Duration = Duration::from_secs(1);
const RELOAD_INTERVAL: Duration = Duration::from_millis(100);
const CHECKPOINT_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Batches in order of position, of which the oldest are dropped past a size limit.
#[derive(Default)]
struct BatchQueue {
    batches: VecDeque<SealedBatch>,
    byte_count: usize,
}

impl BatchQueue {
    fn push(&mut self, batch: SealedBatch, max_bytes: usize) {
        self.insert_batch(batch);
        self.drop_excess(max_bytes);
    }

    /// Returns the end of the batch before it, if there is one.
    fn insert_batch(&mut self, batch: SealedBatch) -> Option<Position> {
        let position = batch.get_head().position;
        let index = self.batches.partition_point(|queued| queued.get_head().position <= position);
        self.byte_count += batch.get_memory_bytes();
        self.batches.insert(index, batch);
        Some(self.batches[index.checked_sub(1)?].get_head().position)
    }

    fn drop_excess(&mut self, max_bytes: usize) {
        while self.batches.len() > 1 && (self.byte_count > max_bytes || self.batches.len() > MAX_QUEUED_BATCHES) {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<SealedBatch> {
        self.batches.pop_front().inspect(|batch| self.byte_count -= batch.get_memory_bytes())
    }
}

pub(super) struct Replica {
    pub state: State,
    pub reader: LogReader,
    pub replay: Replay,
    pub announcements: Announcements,
    /// While set, nothing is read or applied, and the oldest streamed batches are dropped.
    pub is_suspended: bool,
    /// The log time of the node's last run, or 0 while its clock is provisional.
    pub log_time: Timestamp,
    /// A leader has sent a heartbeat to this process, so the cluster has release 0.4.0 or later.
    pub has_heard_leader: bool,
    pub mirror: crate::mirror::limits::MirrorLimits,
    /// The last step did not drain the tail.
    is_replaying: bool,
    has_led: bool,
    tuning: NodeTuning,
    /// The most recently applied batches.
    backlog: BatchQueue,
    past_cursors: PastCursors,
    /// Streamed batches that wait for a gap to be read from the bucket.
    ahead: BatchQueue,
    /// The highest position that was neither applied nor queued when the streamed batch after it arrived.
    gap_end_position: Position,
    /// Applied batches whose verdicts have not been sent yet.
    unanswered: VecDeque<Arc<Batch>>,
    offered_checkpoint: Option<Checkpoint>,
    current_at: Option<Instant>,
    /// `current_at`, less the possible error of a time that a leader has reported.
    earliest_current_at: Option<Instant>,
    layer_started_at: Instant,
    /// The position at which the state first became current. The batches up to it may be older than this process.
    inherited_position: Option<Position>,
    sealed_position: Position,
    /// The end of the last applied batch that committed in zonal buckets.
    zonal_position: Position,
    /// The end of the layers of the last `WriteCheckpoint`.
    requested_position: Position,
    checkpoint_requested_at: Instant,
    next_reload_at: Instant,
    /// `Instant::NEVER` while writer records are loading.
    warm_at: Instant,
}

impl Replica {
    pub fn new(now: Instant, tuning: NodeTuning, checkpoint: Checkpoint) -> Self {
        Self {
            reader: LogReader::new(checkpoint.cursor),
            sealed_position: checkpoint.cursor.head.position,
            zonal_position: Position(0),
            requested_position: Position(0),
            state: State::new(checkpoint),
            replay: Replay::new(tuning.apply_step_bytes),
            announcements: Announcements::default(),
            is_suspended: false,
            log_time: Timestamp(0),
            has_heard_leader: false,
            mirror: Default::default(),
            is_replaying: false,
            has_led: false,
            tuning,
            backlog: BatchQueue::default(),
            past_cursors: PastCursors::default(),
            ahead: BatchQueue::default(),
            gap_end_position: Position(0),
            unanswered: VecDeque::new(),
            offered_checkpoint: None,
            current_at: None,
            earliest_current_at: None,
            layer_started_at: now,
            inherited_position: None,
            checkpoint_requested_at: now,
            next_reload_at: now,
            warm_at: now,
        }
    }

    pub fn get_cursor(&self) -> LogCursor {
        self.reader.tail.get_cursor()
    }

    /// `Some` while the leader may be of a release beside which this node must not run.
    pub fn find_older_format(&self) -> Option<OlderFormat> {
        OlderFormat::from_cursor(&self.get_cursor()).filter(|_| !self.has_heard_leader)
    }

    /// Takes a batch that a leader, possibly this node, knows to be committed.
    pub fn accept_committed(&mut self, batch: SealedBatch) {
        let previous_position = batch.encoded.header.previous_position;
        if self.ahead.insert_batch(batch) < Some(previous_position) {
            self.gap_end_position = self.gap_end_position.max(previous_position);
        }
        self.apply_streamed();
        self.ahead.drop_excess(self.tuning.backlog_bytes);
    }

    /// The head once the streamed batches that follow it are applied.
    pub fn get_streamed_head(&self) -> LogHead {
        let last = self.ahead.batches.back().filter(|_| self.is_streamed_batch_next());
        last.map_or(self.get_cursor().head, SealedBatch::get_head)
    }

    /// A new leader has every committed batch, so it drops the streamed ones that still wait for a gap.
    pub fn discard_streamed(&mut self) {
        (self.ahead, self.has_led) = (BatchQueue::default(), true);
    }

    pub fn is_streamed_batch_next(&self) -> bool {
        let next = self.ahead.batches.front().filter(|_| !self.is_suspended && !self.is_first_stream_paused());
        next.is_some_and(|batch| batch.encoded.header.previous_position <= self.state.get_position())
    }

    /// Until a follower is first current, its stream stands for a replay, and has the same limit.
    fn is_first_stream_paused(&self) -> bool {
        !self.has_led && self.current_at.is_none() && self.is_memory_above(self.tuning.max_replayed_state_bytes)
    }

    /// Whether any streamed batch waits for earlier ones, which their sender no longer had in memory or the queue has dropped.
    pub fn has_stream_gap(&self) -> bool {
        self.ahead.batches.front().is_some_and(|next| {
            next.encoded.header.previous_position.max(self.gap_end_position) > self.state.get_position()
        })
    }

    /// A layer is sealed only between steps, and a few small batches can reference more than a flush should hold in memory.
    fn is_step_finished(&self, applied_bytes: usize) -> bool {
        applied_bytes > self.tuning.apply_step_bytes || (applied_bytes > 0 && self.is_layer_full())
    }

    fn is_layer_full(&self) -> bool {
        let growth = match (self.needs_checkpoint(), self.current_at) {
            (false, _) => 1,
            // A flush takes whole layers, and those of the first replay may be flushed beside a full state.
            (true, None) => MAX_LAYER_GROWTH / 2,
            (true, Some(_)) => MAX_LAYER_GROWTH,
        };
        self.state.get_unsealed_bytes() + self.state.get_unsealed_referenced_bytes()
            >= self.tuning.layer_bytes.saturating_mul(growth)
    }

    /// Applies one step of the streamed batches, which is at least one if any is next.
    fn apply_streamed(&mut self) {
        let mut applied_bytes = 0;
        while !self.is_step_finished(applied_bytes) && self.is_streamed_batch_next() {
            if let Some(batch) = self.ahead.pop().filter(|batch| self.reader.tail.accept_committed(batch)) {
                applied_bytes += batch.get_memory_bytes();
                self.apply_batch(batch);
            }
        }
    }

    /// Applies one step of what the slots read from the bucket commit. Fails at a seal, so that no epoch starts after it.
    pub fn apply_from_tail(&mut self, now: Instant, effects: &mut Effects) -> Result<(), LogError> {
        self.apply_streamed();
        let mut applied_bytes = 0;
        self.is_replaying = loop {
            if self.is_replay_paused() {
                break true;
            }
            if self.is_step_finished(applied_bytes) {
                effects.wake_at(now);
                break true;
            }
            match self.replay.poll_batch(&mut self.reader.tail)? {
                NextBatch::Decoded(batch) => {
                    applied_bytes += batch.get_memory_bytes();
                    self.apply_batch(batch);
                }
                NextBatch::Pending => break true,
                NextBatch::Drained => break false,
            }
        };
        self.replay.start_jobs(&self.reader.tail, effects);
        self.reader.tail.get_seal().map_or(Ok(()), |(_, seal)| Err(LogError::Sealed(seal.clone())))
    }

    /// Whether the replay waits for a checkpoint of the sealed layers. It does not while only a later entry allows one:
    /// the log up to an offered checkpoint, the end of a promotion, or the regional copy of zonal batches.
    pub fn is_replay_paused(&self) -> bool {
        self.is_memory_above(self.tuning.max_replayed_state_bytes)
            && self.reader.tail.iter_committed().next().is_some()
            && self.offered_checkpoint.is_none()
            && self.get_cursor().get_role().mode != EpochMode::Promoting
            && !self.list_regional_layers().is_empty()
    }

    /// Whether the last [`Self::apply_from_tail`] left batches in the tail. What a round of reading or a
    /// takeover has found out holds only once there is none.
    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    fn apply_batch(&mut self, batch: SealedBatch) {
        assert_eq!(batch.batch.first_position, self.state.get_position().next(), "batches are applied without gaps");
        self.state.apply_committed((&batch).into());
        if batch.encoded.header.zonal_slot.is_some() {
            self.zonal_position = batch.get_head().position;
        }
        self.unanswered.push_back(batch.batch.clone());
        self.past_cursors.record_cursor(self.get_cursor());
        self.backlog.push(batch, self.tuning.backlog_bytes);
    }

    pub fn poll_applied(&mut self) -> Option<Arc<Batch>> {
        self.unanswered.pop_front()
    }

    /// The batches in memory that hold a position after `position`. The first may start later.
    pub fn iter_backlog(&self, position: Position) -> impl Iterator<Item = &SealedBatch> {
        let batches = &self.backlog.batches;
        batches.range(batches.partition_point(|batch| batch.get_head().position <= position)..)
    }

    /// The results in the entry at `position`, if it is in memory.
    pub fn find_results(&self, position: Position, idempotency_key: Option<&str>) -> Option<Vec<MutationResult>> {
        slotdb_txn::find_key_results(self.find_batch(position)?, position, idempotency_key)
    }

    /// The batch with the applied entry at `position`, if it is in memory.
    pub fn find_batch(&self, position: Position) -> Option<&Arc<Batch>> {
        self.iter_batches_after(Position(position.0.checked_sub(1)?))?.next()
    }

    /// The batches from the one that holds the position after `position` on, if they are all in memory.
    pub fn iter_batches_after(&self, position: Position) -> Option<Box<dyn Iterator<Item = &Arc<Batch>> + '_>> {
        let first = self.iter_backlog(position).next();
        if first.is_some_and(|first| first.batch.first_position <= position.next()) {
            return Some(Box::new(self.iter_backlog(position).map(|sealed| &sealed.batch)));
        }
        let is_in_layers =
            (self.state.get_checkpoint().cursor.head.position..self.state.get_position()).contains(&position);
        is_in_layers.then(|| Box::new(self.state.iter_batches_after(position).map(|committed| &committed.batch)) as _)
    }

    /// The zonal batches in memory, applied or not, that the regional log is not known to have.
    pub fn iter_uncopied(&self) -> impl Iterator<Item = &SealedBatch> {
        let batches = self.iter_backlog(self.get_regional_position()).chain(&self.ahead.batches);
        batches.filter(|batch| batch.encoded.header.zonal_slot.is_some())
    }

    /// The end of the applied batches that are known to be in the regional log.
    fn get_regional_position(&self) -> Position {
        let resume_position = self.get_cursor().epoch.map_or(Position(0), |epoch| epoch.resume_head.position);
        if resume_position >= self.zonal_position { self.state.get_position() } else { resume_position }
    }

    pub fn mark_current(&mut self, current_at: Instant) {
        self.current_at = self.current_at.max(Some(current_at));
        self.earliest_current_at =
            self.earliest_current_at.max(Some(current_at - crate::reads::client_clock::MAX_PROOF_ERROR));
    }

    /// The node has sent the store request that is the proof, so `current_at` is exact.
    pub fn mark_current_by_store(&mut self, current_at: Instant) {
        self.mark_current(current_at);
        self.earliest_current_at = self.earliest_current_at.max(Some(current_at));
    }

    /// How long ago the state was known to be current.
    pub fn get_staleness(&self, now: Instant) -> Option<Duration> {
        self.current_at.map(|current_at| now - current_at)
    }

    /// The last instant at which the state was known to have every entry that a client could have seen.
    pub fn get_proof_time(&self) -> Option<Instant> {
        self.limit_proof(self.current_at)
    }

    /// A lower bound of the proof's true time, which tells whether it follows a hidden pause.
    pub fn get_earliest_proof_time(&self) -> Option<Instant> {
        self.limit_proof(self.earliest_current_at)
    }

    /// Local reads may use the state until then.
    pub fn get_fresh_until(&self) -> Option<Instant> {
        Some(self.get_proof_time()? + self.tuning.max_staleness)
    }

    /// A layer that was sealed after its checkpoint arrived is released only by the next one, which needs a write.
    pub fn is_memory_above(&self, limit_bytes: usize) -> bool {
        self.state.get_memory_bytes() > limit_bytes
            && self.state.get_position() > self.state.get_checkpoint().cursor.head.position
    }

    /// The size of the values in segments that wait for a checkpoint.
    pub fn get_unflushed_bytes(&self) -> usize {
        let is_unflushed = self.state.get_position() > self.state.get_checkpoint().cursor.head.position;
        if is_unflushed { self.state.get_referenced_bytes() } else { 0 }
    }

    /// Garbage collection may have deleted the checkpoint, and then no retry succeeds before a newer one is open.
    pub fn handle_failed_load(&mut self, now: Instant, effects: &mut Effects) {
        if now >= self.next_reload_at {
            self.next_reload_at = now + RELOAD_INTERVAL;
            effects.push(Output::ReloadCheckpoint);
        }
    }

    pub fn offer_checkpoint(&mut self, checkpoint: Checkpoint) {
        let get_order = |checkpoint: &Checkpoint| (checkpoint.cursor.head.position, checkpoint.cursor.resume_slot);
        if self.offered_checkpoint.as_ref().is_none_or(|offered| get_order(offered) < get_order(&checkpoint)) {
            self.offered_checkpoint = Some(checkpoint);
        }
    }

    /// Installs the offered checkpoint. One that is ahead of the state replaces it if `may_skip`,
    /// and otherwise waits. Returns whether log entries were skipped.
    pub fn install_offered_checkpoint(&mut self, may_skip: bool, effects: &mut Effects) -> bool {
        let position = self.state.get_position();
        let Some(checkpoint) =
            self.offered_checkpoint.take_if(|offered| may_skip || offered.cursor.head.position <= position)
        else {
            return false;
        };
        let cursor = checkpoint.cursor;
        if cursor.head.position > position {
            self.reader.reset(cursor);
            self.is_replaying = false;
            self.sealed_position = cursor.head.position;
            let mut state = State::new(checkpoint);
            state.set_segment_reader(self.state.get_segment_reader().clone());
            let replaced = (std::mem::replace(&mut self.state, state), std::mem::take(&mut self.backlog));
            effects.push(Output::Release(Box::new(replaced)));
            return true;
        }
        // A takeover must account for every slot from the resume slot at which it started.
        if may_skip {
            self.reader.tail.adopt_resume_slot(&cursor);
        }
        if cursor.head.position > self.state.get_checkpoint().cursor.head.position {
            // No node needs the batches of a published checkpoint, and these hold purged values.
            let purge_position = checkpoint.catalog.get_purge_position();
            while self.backlog.batches.front().is_some_and(|first| first.batch.first_position <= purge_position) {
                self.backlog.pop();
            }
            effects.push(Output::Release(self.state.install_checkpoint(checkpoint)));
            // A checkpoint may take only some of the requested layers, and the others must not wait for a new one.
            self.requested_position = cursor.head.position;
        }
        false
    }

    /// Whether sealed layers are waiting for a checkpoint.
    pub fn needs_checkpoint(&self) -> bool {
        self.sealed_position > self.state.get_checkpoint().cursor.head.position
    }

    /// Keeps the records of active writers in memory, so that a takeover waits for no load.
    /// `loaded` is `None` after a failed load.
    pub fn warm_writer_records(&mut self, now: Instant, loaded: Option<LoadedRecords>, effects: &mut Effects) {
        self.warm_at = now + WARMING_INTERVAL;
        if let Some(Err(request)) = loaded.map(|loaded| self.state.warm_writer_records(&loaded)) {
            self.warm_at = Instant::NEVER;
            effects.start_load(Operation::LoadWriterRecords, request);
        }
    }

    pub fn run_due_work(
        &mut self,
        (now, log_time): (Instant, Timestamp),
        is_checkpointer: bool,
        effects: &mut Effects,
    ) {
        if now >= self.warm_at {
            self.warm_writer_records(now, Some(LoadedRecords::default()), effects);
        }
        // Reading waits for the replay, which bounds the slots in memory and lets the replay end.
        if !self.is_replaying && !self.is_suspended {
            while let Some((tag, request)) = self.reader.poll_request(now, effects.store_latency.get.get_hedge_delay())
            {
                effects.start_store_request(Operation::ReadLog(tag), request);
            }
            effects.wake_at(if self.reader.has_events() { now } else { self.reader.get_deadline() });
        }
        if self.is_streamed_batch_next() {
            effects.wake_at(now);
        }

        if self.current_at.is_some() {
            self.inherited_position.get_or_insert(self.state.get_position());
        }
        let is_sealing = self.state.get_position() > self.sealed_position
            && (self.is_layer_full()
                || now - self.layer_started_at >= self.tuning.layer_age
                || self.is_checkpoint_overdue(log_time));
        if is_sealing {
            self.state.seal_layer(self.get_cursor());
            self.sealed_position = self.state.get_position();
        }
        if self.state.get_position() == self.sealed_position {
            self.layer_started_at = now;
        }
        let is_repeat = now - self.checkpoint_requested_at >= CHECKPOINT_REQUEST_INTERVAL;
        let is_unrequested = self.sealed_position > self.requested_position;
        if is_checkpointer && self.needs_checkpoint() && (is_unrequested || is_repeat) {
            self.request_checkpoint(now, is_repeat, effects);
        }
    }

    /// Whether an inherited batch without a checkpoint has reached the age of a layer. So nodes that each run for less
    /// than that age still write checkpoints.
    fn is_checkpoint_overdue(&self, log_time: Timestamp) -> bool {
        let position = self.sealed_position.max(self.state.get_checkpoint().cursor.head.position);
        Some(position) < self.inherited_position
            && (self.state.iter_batches_after(position).next())
                .is_some_and(|first| first.batch.time + self.tuning.layer_age <= log_time)
    }

    /// A layer waits until the regional log has its batches, so that the regional bucket alone is always a valid database.
    fn list_regional_layers(&self) -> Vec<Arc<SealedLayer>> {
        let (mut layers, regional_position) = (self.state.get_sealed_layers(), self.get_regional_position());
        layers.retain(|layer| layer.get_cursor().head.position <= regional_position);
        layers
    }

    fn request_checkpoint(&mut self, now: Instant, is_repeat: bool, effects: &mut Effects) {
        let layers = self.list_regional_layers();
        let Some(end_position) = layers.last().map(|layer| layer.get_cursor().head.position) else { return };
        if end_position > self.requested_position || is_repeat {
            (self.checkpoint_requested_at, self.requested_position) = (now, end_position);
            effects.push(Output::WriteCheckpoint { layers, pinned_position: self.mirror.pinned_position });
        }
    }
}
