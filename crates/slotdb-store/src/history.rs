//! Reads of positions that have left the node's memory.
//!
//! A read replays the log over the last retained checkpoint before its position. A few replays are
//! kept, so the pages of a scan and the steps of a watch share one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotdb_checkpoint::StorageError;
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{Batch, LogHead};
use slotdb_format::model::{Consistency, InvalidInput, Query, QueryResult, ReadRequest, ReadResponse};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_txn::State;
use tokio::sync::{OwnedMutexGuard, Semaphore};

use crate::engine::TableCache;
use crate::maintenance::{LogPoint, find_checkpoint_before};
use crate::{LogScanner, ObjectClient};

const MAX_CONCURRENT_REPLAYS: usize = 2;
const MAX_CACHED_REPLAYS: usize = 16;
/// The most recent replay is kept even if it is larger. It spans at most one checkpoint interval.
const MAX_CACHED_BYTES: usize = 256 << 20;
const MAX_UNUSED_DURATION: Duration = Duration::from_secs(20);
/// One step of a watch replays this many positions.
const CHANGE_STEP_POSITIONS: u64 = 50_000;

pub(crate) struct History {
    client: ObjectClient,
    cache: Arc<TableCache>,
    /// Least recently used first.
    replays: Mutex<Vec<CachedReplay>>,
    replay_permits: Semaphore,
}

struct CachedReplay {
    number: CheckpointNumber,
    start: LogHead,
    end: LogHead,
    byte_count: usize,
    used_at: Instant,
    replay: Arc<tokio::sync::Mutex<Replay>>,
}

struct Replay {
    state: State,
    batches: Vec<Arc<Batch>>,
    scanner: LogScanner,
}

/// The part of the log that a read needs.
#[derive(Clone, Copy)]
enum Target {
    Position(Position),
    Time(Timestamp),
    ChangesAfter(Position),
}

impl Target {
    /// Where a replay must start at the latest.
    fn get_start(self) -> LogPoint {
        match self {
            Self::Position(position) | Self::ChangesAfter(position) => LogPoint::Position(position),
            Self::Time(time) => LogPoint::Time(time),
        }
    }

    /// Whether a replay up to `head` is long enough.
    fn is_covered_by(self, head: &LogHead) -> bool {
        match self {
            Self::Position(position) => head.position >= position,
            Self::ChangesAfter(position) => head.position >= position + CHANGE_STEP_POSITIONS,
            Self::Time(time) => head.time > time,
        }
    }
}

impl History {
    pub fn new(client: ObjectClient, cache: Arc<TableCache>) -> Self {
        Self { client, cache, replays: Mutex::default(), replay_permits: Semaphore::new(MAX_CONCURRENT_REPLAYS) }
    }

    pub async fn execute_read(&self, request: &ReadRequest) -> Result<ReadResponse, RequestError> {
        let target = match (&request.query, request.consistency) {
            (Query::Changes { after, .. }, _) => Target::ChangesAfter(*after),
            (_, Consistency::AtPosition(position)) => Target::Position(position),
            (_, Consistency::AtTime(time)) => Target::Time(time),
            _ => return Err(InvalidInput::new("a read of history needs a position or a time").into()),
        };
        let replay = self.replay_log(target).await.map_err(to_refusal)?;
        let end_position = replay.state.get_position();
        let position = match target {
            Target::ChangesAfter(after) => return replay.collect_changes(&request.query, after),
            Target::Position(position) => Some(position),
            Target::Time(time) if replay.scanner.get_cursor().head.time <= time => {
                let message = format!("the log has not passed time {} ms; it ends at position {end_position}", time.0);
                return Err(InvalidInput(message).into());
            }
            Target::Time(time) => replay.state.find_position_at(time),
        };
        let snapshot = position.and_then(|position| replay.state.get_snapshot_at(position)).ok_or_else(|| {
            InvalidInput::new(format!("the requested position is past the end of the log, position {end_position}"))
        })?;
        drop(replay);
        let result = snapshot.execute_query(&request.query, &request.unfolded).await;
        if matches!(result, Err(RequestError::Refused(_))) {
            // A cached replay can outlive its tables.
            find_checkpoint_before(&self.client, target.get_start()).await.map_err(to_refusal)?;
        }
        result
    }

    pub fn evict_unused(&self) {
        self.replays.lock().retain(|cached| cached.used_at.elapsed() < MAX_UNUSED_DURATION);
    }

    async fn replay_log(&self, target: Target) -> Result<OwnedMutexGuard<Replay>, StorageError> {
        let is_usable = |cached: &CachedReplay| {
            target.get_start().is_at_or_after(&cached.start) && target.is_covered_by(&cached.end)
        };
        if let Some(replay) = self.find_replay(is_usable) {
            return Ok(replay.lock_owned().await);
        }
        let _permit = self.replay_permits.acquire().await;
        let record = find_checkpoint_before(&self.client, target.get_start()).await?;
        let shared_replay = match self.find_replay(|cached| cached.number == record.number) {
            Some(replay) => replay,
            None => Arc::new(tokio::sync::Mutex::new(Replay {
                state: State::new(record.to_checkpoint(self.cache.open_reader(&record)?)),
                batches: Vec::new(),
                scanner: LogScanner::with_client(self.client.clone(), record.cursor),
            })),
        };
        let mut replay = shared_replay.clone().lock_owned().await;
        // An end that an earlier read found is outdated.
        replay.scanner.forget_end();
        while !target.is_covered_by(&replay.scanner.get_cursor().head)
            && let Some(sealed) = replay.scanner.read_batch().await?
        {
            replay.state.apply_batch(&sealed.batch);
            replay.batches.push(sealed.batch);
            tokio::task::coop::consume_budget().await;
        }
        self.insert_replay(CachedReplay {
            number: record.number,
            start: record.cursor.head,
            end: replay.scanner.get_cursor().head,
            byte_count: replay.state.get_memory_bytes(),
            used_at: Instant::now(),
            replay: shared_replay,
        });
        Ok(replay)
    }

    fn find_replay(&self, is_usable: impl Fn(&CachedReplay) -> bool) -> Option<Arc<tokio::sync::Mutex<Replay>>> {
        let mut replays = self.replays.lock();
        let index = replays.iter().position(is_usable)?;
        replays[index].used_at = Instant::now();
        replays[index..].rotate_left(1);
        replays.last().map(|cached| cached.replay.clone())
    }

    fn insert_replay(&self, replay: CachedReplay) {
        let mut replays = self.replays.lock();
        replays.retain(|cached| cached.number != replay.number);
        replays.push(replay);
        while replays.len() > MAX_CACHED_REPLAYS
            || (replays.len() > 1 && replays.iter().map(|cached| cached.byte_count).sum::<usize>() > MAX_CACHED_BYTES)
        {
            replays.remove(0);
        }
    }
}

impl Replay {
    fn collect_changes(&self, query: &Query, after: Position) -> Result<ReadResponse, RequestError> {
        let batches = &self.batches[self.batches.partition_point(|batch| batch.get_last_position() <= after)..];
        match (self.state.get_snapshot().collect_change_sets(query, batches), batches.last()) {
            // The table did not exist yet. If it never does, the step that reaches the end of the log says so.
            (Err(RequestError::Invalid(_)), Some(last_batch)) => Ok(ReadResponse {
                position: last_batch.get_last_position(),
                time: last_batch.time,
                result: QueryResult::Changes(Vec::new()),
            }),
            (result, _) => result,
        }
    }
}

fn to_refusal(error: StorageError) -> Refusal {
    match error {
        StorageError::NotRetained { oldest_position } => Refusal::NotRetained { oldest_position },
        error => Refusal::Unavailable(error.to_string()),
    }
}
