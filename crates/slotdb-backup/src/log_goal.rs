//! Finds a position up to which a command must read a log that may grow faster than it reads. [`GoalSearch`] has the
//! rule, and this module selects the slots and reads them.

use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use slotdb_checkpoint::{CheckpointBucket, StorageError, read_newest};
use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::LogCursor;
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_history::UncopiedBatches;
use slotdb_log::{CommitLog, GoalSearch, SlotProbe};

use crate::fallback::find_readable_checkpoint;
use slotdb_store::{LogScanner, ObjectClient};

/// The time before each round of probes. It doubles while the log does not grow.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A round reads the slots at this many powers of two past the highest known one.
const PROBE_COUNT: u32 = 16;

struct Prober {
    search: GoalSearch,
    landed_slot: SlotNumber,
    /// The error of a damaged newest checkpoint, and a scan of the regional log from its parent.
    fallback: Option<(StorageError, LogScanner)>,
}

/// Returns a position that is at least that of every write that was acknowledged before the call. The log may never
/// reach it. Does not return while the log does not grow, so the caller also looks for its end.
pub async fn find_log_goal(client: ObjectClient) -> Position {
    let (mut prober, mut interval) = (Prober::new(CommitLog::Regional), PROBE_INTERVAL);
    loop {
        _ = tokio::join!(tokio::time::sleep(interval), tokio::time::timeout(interval, prober.advance_fallback()));
        let previous_slot = prober.landed_slot;
        // The caller's own reads report a failing store.
        if let Ok(Some(position)) = prober.run_round(&client).await {
            return position;
        }
        interval = if prober.landed_slot == previous_slot { interval * 2 } else { PROBE_INTERVAL };
    }
}

impl Prober {
    fn new(log: CommitLog) -> Self {
        Self { search: GoalSearch::new(log), landed_slot: SlotNumber(0), fallback: None }
    }

    /// No checkpoint follows a damaged one, so only the regional log shows a later epoch.
    async fn advance_fallback(&mut self) {
        let Some((_, scanner)) = &mut self.fallback else { return };
        while let Ok(Some(_)) = scanner.read_batch().await {}
    }

    /// A cursor of the committed log, and one that the floor has not passed.
    async fn read_cursors(&mut self, client: &ObjectClient) -> Result<(LogCursor, LogCursor), StorageError> {
        match (read_newest(client).await, &mut self.fallback) {
            (Ok(newest), _) => {
                self.fallback = None;
                Ok((newest.record.cursor, newest.record.history.floor_cursor))
            }
            (Err(error), Some((damage, scanner))) if error == *damage => {
                Ok((scanner.get_cursor(), scanner.get_cursor()))
            }
            (Err(StorageError::Damaged { .. } | StorageError::Missing { .. }), _) => {
                let checkpoint = find_readable_checkpoint(client, None).await?;
                let cursor = checkpoint.record.cursor;
                let scanner = LogScanner::new(client.clone(), cursor, UncopiedBatches::Ignore);
                self.fallback = checkpoint.damage.map(|damage| (damage, scanner));
                Ok((cursor, cursor))
            }
            (Err(error), _) => Err(error),
        }
    }

    async fn run_round(&mut self, client: &ObjectClient) -> Result<Option<Position>, StorageError> {
        let (cursor, _) = self.read_cursors(client).await?;
        let (log, resume_slot) = if client.is_regional_only {
            (CommitLog::Regional, cursor.resume_slot)
        } else {
            CommitLog::from_cursor(&cursor)
        };
        if log != self.search.get_log() {
            *self = Self { fallback: self.fallback.take(), ..Self::new(log) };
        }
        self.landed_slot = self.landed_slot.max(resume_slot);
        let slot_numbers: Vec<_> = (0..PROBE_COUNT).map(|exponent| self.landed_slot + (1 << exponent)).collect();
        let responses = try_join_all(slot_numbers.iter().copied().map(|number| read_slot(client, log, number))).await?;
        let mut absent_slots = Vec::new();
        for (slot_number, responses) in slot_numbers.into_iter().zip(responses) {
            match self.search.record_responses(slot_number, &responses) {
                SlotProbe::Absent => absent_slots.push(slot_number),
                SlotProbe::Found { goal: Some(position) } => return Ok(Some(position)),
                SlotProbe::Found { goal: None } => self.landed_slot = slot_number,
                SlotProbe::Undecided => {}
            }
        }
        let (_, floor_cursor) = self.read_cursors(client).await?;
        absent_slots.into_iter().for_each(|number| self.search.record_absent_slot(number, &floor_cursor));
        Ok(None)
    }
}

/// One response for each bucket. Once a read quorum has answered, the last bucket has [`PROBE_INTERVAL`] to do so.
async fn read_slot(
    client: &ObjectClient,
    log: CommitLog,
    slot_number: SlotNumber,
) -> Result<Vec<StoreResponse>, StorageError> {
    let names = log.list_names(slot_number).into_iter();
    let mut requests: FuturesUnordered<_> = names.map(|name| read_object(client, name)).collect();
    let mut responses = Vec::new();
    for _ in 0..requests.len() {
        let answer_count = responses.iter().filter(|response| **response != StoreResponse::Failed).count();
        responses.push(tokio::select! {
            Some(response) = requests.next() => response?,
            () = tokio::time::sleep(PROBE_INTERVAL), if answer_count >= log.get_read_quorum() => StoreResponse::Failed,
        });
    }
    Ok(responses)
}

async fn read_object(client: &ObjectClient, name: ObjectName) -> Result<StoreResponse, StorageError> {
    Ok(match name {
        ObjectName::Zonal { .. } => client.execute_zonal_request(StoreRequest::Get(name)).await,
        _ => client.get_object(&name.to_string()).await?.map_or(StoreResponse::NotFound, StoreResponse::Found),
    })
}
