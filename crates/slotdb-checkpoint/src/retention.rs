//! Decides which checkpoints and slots a new checkpoint retains. All times are log times.
//!
//! Recent checkpoints are all retained, because nodes and scans read their tables. Older ones are thinned: each keeps
//! tables that compaction has replaced, and saves only a replay. See `journal/history-archive.md`.

use slotdb_format::log::{LogCursor, LogHead};
use slotdb_format::model::DEFAULT_HISTORY_RETENTION_MS;
use slotdb_format::time::Timestamp;
use slotdb_txn::Catalog;

use crate::record::CheckpointRecord;
use crate::retained::{RetainedCheckpoint, RetainedHistory};

/// The retention holds at least this many intervals between checkpoints. History outlives it by one at most.
const MIN_INTERVAL_COUNT: u64 = 8;
/// The log between two checkpoints is at most the log since then divided by this, or `Retention::replay_bytes`.
const AGE_DIVISOR: u64 = 2;
/// Even an idle database has consecutive checkpoints closer than this, so it never rewrites its tables for a base.
const MIN_OUTAGE_MS: u64 = 300_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// How much log time stays readable before the newest checkpoint, unless the catalog has a setting.
    pub default_ms: u64,
    /// How long slots and checkpoints outlive the next checkpoint, so that nodes can move to that one first.
    /// It overrides a shorter setting.
    pub min_ms: u64,
    /// No checkpoint of this much of the retention is thinned.
    pub recent_ms: u64,
    /// Replaying this much of the log costs too little to retain a checkpoint for it.
    pub replay_bytes: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { default_ms: DEFAULT_HISTORY_RETENTION_MS, min_ms: 5000, recent_ms: 60_000, replay_bytes: 64 << 20 }
    }
}

impl Retention {
    /// The retention that applies to a database with `catalog`.
    pub fn get_history_ms(&self, catalog: &Catalog) -> u64 {
        catalog.get_history_retention_ms().unwrap_or(self.default_ms).max(self.min_ms)
    }

    /// At `log_time`, the states that ended up to this time are not readable, whether or not a checkpoint has given
    /// them up. It advances in steps, so that a reported oldest position stays readable for a while.
    pub fn get_expiry_time(&self, catalog: &Catalog, log_time: Timestamp) -> Timestamp {
        let history_ms = self.get_history_ms(catalog);
        let start_ms = log_time.0.saturating_sub(history_ms);
        Timestamp(start_ms - start_ms % (history_ms / MIN_INTERVAL_COUNT).max(1))
    }

    /// Gives up the history that has expired at `head`, and thins the rest. Returns the first recent checkpoint.
    /// `history` has at least one checkpoint.
    pub(crate) fn select_checkpoints(
        &self,
        history: &mut RetainedHistory,
        head: LogHead,
        history_ms: u64,
    ) -> RetainedCheckpoint {
        if !history.purge.needs_source() {
            history.checkpoints.drain(..find_index_before(&history.checkpoints, head, history_ms));
        }
        let start = history.checkpoints[0].cursor.head.position;
        history.archive.trim_roots(start);
        history.unarchived.take_if(|unarchived| unarchived.end <= start);
        history.replaced_objects.retain(|(_, name)| name.position >= start);

        let purge_position = history.purge.needs_source().then_some(history.purge.position);
        let pinned_position = purge_position.max(history.unarchived.map(|unarchived| unarchived.end));
        let checkpoints = std::mem::take(&mut history.checkpoints);
        let recent_index = find_index_before(&checkpoints, head, self.recent_ms.max(self.min_ms));
        for (index, checkpoint) in checkpoints.iter().enumerate() {
            let is_redundant = index < recent_index
                && Some(checkpoint.cursor.head.position) > pinned_position
                && history.checkpoints.last().is_some_and(|previous| {
                    let next = &checkpoints[index + 1];
                    let max_bytes =
                        self.replay_bytes.max(history.log_bytes.saturating_sub(next.log_bytes) / AGE_DIVISOR);
                    next.log_bytes.saturating_sub(previous.log_bytes) <= max_bytes
                        && next.cursor.head.time.0.saturating_sub(previous.cursor.head.time.0)
                            <= history_ms / MIN_INTERVAL_COUNT
                });
            history.checkpoints.extend((!is_redundant).then_some(*checkpoint));
        }
        checkpoints[recent_index]
    }

    /// The time at which the history of `record` needs a new first checkpoint, if it does. A purge, an upgrade or a
    /// longer retention may have dropped those at which it could start, and an outage may have prevented them.
    /// The log has no entry after the first checkpoint up to `searched_time`.
    pub(crate) fn find_base_time(
        &self,
        record: &CheckpointRecord,
        history_ms: u64,
        searched_time: Timestamp,
    ) -> Option<Timestamp> {
        let (interval_ms, start_ms) =
            (history_ms / MIN_INTERVAL_COUNT, record.cursor.head.time.0.checked_sub(history_ms)?);
        let (first, second) = (record.history.checkpoints.first()?, record.iter_retained().nth(1)?);
        let (first_ms, second_ms) = (first.cursor.head.time.0, second.cursor.head.time.0);
        // Checkpoint 0 has no time.
        let has_outage = first_ms > 0
            && second_ms.saturating_sub(first_ms) > MIN_OUTAGE_MS
            && second.cursor.head.position > first.cursor.head.position.next();
        let has_gap = first.base_id.is_some() || second.number > first.number.next() || has_outage;
        // Writing the checkpoint may take the other half of the interval.
        let is_due = first_ms.max(searched_time.0).saturating_add(interval_ms / 2) <= start_ms && start_ms < second_ms;
        (has_gap && is_due && second_ms - first_ms > interval_ms).then_some(Timestamp(start_ms))
    }

    /// Raises the floor as far as `unarchived_start` and `min_ms` allow. Returns the checkpoint that `min_ms` allows.
    pub(crate) fn raise_floor(
        &self,
        history: &mut RetainedHistory,
        head: LogHead,
        unarchived_start: Option<LogCursor>,
    ) -> RetainedCheckpoint {
        let checkpoint = history.checkpoints[find_index_before(&history.checkpoints, head, self.min_ms)];
        let cursors = [checkpoint.cursor].into_iter().chain(unarchived_start);
        let cursor = cursors.min_by_key(|cursor| cursor.resume_slot).unwrap_or(checkpoint.cursor);
        if cursor.resume_slot >= history.floor_cursor.resume_slot {
            history.floor_cursor = cursor;
        }
        checkpoint
    }
}

/// The index of the last checkpoint that is at least `age_ms` before `head`, or 0.
fn find_index_before(checkpoints: &[RetainedCheckpoint], head: LogHead, age_ms: u64) -> usize {
    let is_old = |checkpoint: &RetainedCheckpoint| checkpoint.cursor.head.time.0.saturating_add(age_ms) <= head.time.0;
    checkpoints.partition_point(is_old).saturating_sub(1)
}
