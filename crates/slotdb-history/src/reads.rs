//! Reads of positions that have left the node's memory.
//!
//! A read replays the log over the last retained checkpoint before its position. A few replays are
//! kept, so the pages of a scan share one. A replay spans at most one checkpoint interval.

use std::sync::Arc;

use slotdb_checkpoint::StorageError;
use slotdb_format::log::LogHead;
use slotdb_format::model::{Consistency, InvalidInput, Query, ReadRequest, ReadResponse};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_lsm::table::TableCache;
use slotdb_txn::{Snapshot, State};
use tokio::sync::Semaphore;

use crate::cache::{MAX_CACHED_BYTES, Replay, ReplayCache, ReplayContents};
use crate::changes::ChangeReader;
use crate::results::read_results;
use crate::{HistoryBucket, LogPoint, LogScanner, find_checkpoint_before};

const MAX_CONCURRENT_REPLAYS: usize = 2;

pub struct History<B> {
    client: B,
    cache: Arc<TableCache>,
    replays: ReplayCache<State, B>,
    replay_permits: Semaphore,
    /// Needed to grow a replay past `MAX_CACHED_BYTES`, which only a long stall of checkpoints makes necessary.
    large_replay_permit: Semaphore,
    changes: ChangeReader<B>,
}

impl<B: HistoryBucket> History<B> {
    /// One read of a watch examines about `max_step_bytes` of the log. It must be positive.
    pub fn new(client: B, cache: Arc<TableCache>, max_step_bytes: usize) -> Self {
        Self {
            changes: ChangeReader::new(client.clone(), max_step_bytes),
            client,
            cache,
            replays: ReplayCache::new(),
            replay_permits: Semaphore::new(MAX_CONCURRENT_REPLAYS),
            large_replay_permit: Semaphore::new(1),
        }
    }

    pub async fn execute_read(&self, request: &ReadRequest) -> Result<ReadResponse, RequestError> {
        if let Some(after) = request.query.get_watch_position() {
            let step = self.changes.read_step(after).await.map_err(to_refusal)?;
            let page = step.collect_changes(&request.query, after)?;
            let Some(position) = page.get_previous_position() else { return Ok(page.into_response()) };
            let load_previous = |snapshot: Snapshot| {
                let mut page = page.clone();
                async move { page.load_previous(&snapshot, &mut |_| true).await.map(|()| page.into_response()) }
            };
            return self.read_at(LogPoint::Position(position), load_previous).await;
        }
        if let Query::Results { position } = request.query {
            return Ok(read_results(&self.client, position).await.map_err(to_refusal)?);
        }
        let point = match request.consistency {
            Consistency::AtPosition(position) => LogPoint::Position(position),
            Consistency::AtTime(time) => LogPoint::Time(time),
            _ => return Err(InvalidInput::new("a read of history needs a position or a time").into()),
        };
        self.read_at(point, |snapshot| async move { snapshot.execute_query(&request.query, &request.unfolded).await })
            .await
    }

    /// Runs `read` on the snapshot at `point`.
    async fn read_at<F: Future<Output = Result<ReadResponse, RequestError>>>(
        &self,
        point: LogPoint,
        read: impl Fn(Snapshot) -> F,
    ) -> Result<ReadResponse, RequestError> {
        loop {
            let result = read(self.create_snapshot(point).await?).await;
            if !matches!(result, Err(RequestError::Refused(_))) {
                return result;
            }
            // A cached replay can outlive its tables, while a later checkpoint still retains `point`.
            let start = find_checkpoint_before(&self.client, point).await.map_err(to_refusal)?.cursor.head.position;
            let is_outdated = |replay: &Replay<State, B>| {
                replay.contents.get_checkpoint().cursor.head.position < start && find_snapshot(replay, point).is_some()
            };
            if self.replays.take_replay(is_outdated).is_none() {
                return result;
            }
        }
    }

    pub fn evict_unused(&self) {
        let now = self.client.read_clock();
        self.replays.evict_unused(now);
        self.changes.windows.evict_unused(now);
    }

    async fn create_snapshot(&self, point: LogPoint) -> Result<Snapshot, RequestError> {
        let find_cached = || self.replays.read_replay(|replay| find_snapshot(replay, point));
        if let Some(snapshot) = find_cached() {
            return Ok(snapshot);
        }
        let _permit = self.replay_permits.acquire().await;
        if let Some(snapshot) = find_cached() {
            return Ok(snapshot);
        }
        let mut active = loop {
            let mut active = self.replays.activate_replay(self.open_replay(point).await.map_err(to_refusal)?);
            let result = self.extend_replay(active.get_replay(), point).await;
            if !active.discard_if_overtaken(&result) {
                break result.map(|()| active).map_err(to_refusal)?;
            }
        };
        let replay = active.get_replay();
        find_snapshot(replay, point).ok_or_else(|| {
            let end_position = replay.get_end().position;
            RequestError::Invalid(InvalidInput(match point {
                LogPoint::Time(time) => {
                    format!("the log has not passed time {} ms; it ends at position {end_position}", time.0)
                }
                LogPoint::Position(_) => {
                    format!("the requested position is past the end of the log, position {end_position}")
                }
            }))
        })
    }

    /// A replay that starts at the last checkpoint before `point`.
    async fn open_replay(&self, point: LogPoint) -> Result<Replay<State, B>, StorageError> {
        let record = find_checkpoint_before(&self.client, point).await?;
        match self.replays.take_replay(|replay| replay.contents.get_checkpoint().cursor == record.cursor) {
            Some(replay) => Ok(replay),
            None => Ok(Replay {
                contents: State::new(record.to_checkpoint(record.open_reader(&self.cache)?)),
                scanner: LogScanner::with_client(self.client.clone(), record.cursor),
            }),
        }
    }

    async fn extend_replay(&self, replay: &mut Replay<State, B>, point: LogPoint) -> Result<(), StorageError> {
        let mut large_permit = None;
        while !is_covered_by(point, &replay.get_end())
            && let Some(sealed) = replay.read_batch().await?
        {
            replay.contents.apply_batch(&sealed.batch);
            if large_permit.is_none() && replay.contents.get_memory_bytes() > MAX_CACHED_BYTES {
                large_permit = Some(self.large_replay_permit.acquire().await);
                self.replays.evict_all();
            }
        }
        Ok(())
    }
}

impl ReplayContents for State {
    fn get_memory_bytes(&self) -> usize {
        Self::get_memory_bytes(self)
    }
}

/// `None` unless `replay` starts at or before `point` and covers it.
fn find_snapshot<B: HistoryBucket>(replay: &Replay<State, B>, point: LogPoint) -> Option<Snapshot> {
    let state = &replay.contents;
    (point.is_at_or_after(&state.get_checkpoint().cursor.head) && is_covered_by(point, &replay.get_end()))
        .then_some(())?;
    state.get_snapshot_at(match point {
        LogPoint::Position(_) if is_planted(PlantedBug::HistoryReadsEndOfReplay) => state.get_position(),
        LogPoint::Position(position) => position,
        LogPoint::Time(time) => state.find_position_at(time)?,
    })
}

/// Whether the log up to `head` determines the state at `point`. A later batch can have the time of `head`.
fn is_covered_by(point: LogPoint, head: &LogHead) -> bool {
    match point {
        LogPoint::Position(position) => head.position >= position,
        LogPoint::Time(time) => head.time > time,
    }
}

fn to_refusal(error: StorageError) -> Refusal {
    match error {
        StorageError::NotRetained { oldest_position } => Refusal::NotRetained { oldest_position },
        error => Refusal::Unavailable(error.to_string()),
    }
}
