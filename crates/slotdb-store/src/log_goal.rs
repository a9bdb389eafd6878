//! Finds a position up to which a command must read a log that may grow faster than it reads.
//!
//! A slot that is absent, and not collected, lands after the search has started. A later slot whose header shows it to
//! have landed was therefore started afterwards. If that slot lands too, no other epoch had taken over by then, so its
//! new batch follows every acknowledged one: this is the proof of a strong read. The regional copy of a zonal batch
//! proves nothing, since it can lag.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use slotdb_checkpoint::{CheckpointBucket, CheckpointRecord, StorageError, read_newest};
use slotdb_format::ids::{EpochId, Position, SlotNumber};
use slotdb_format::log::{Slot, ZonalBucketId};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_log::ZonalGarbage;

use crate::ObjectClient;

/// The time before each round of probes. It doubles while the log does not grow.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A round reads the slots at this many powers of two past the highest known one.
const PROBE_COUNT: u32 = 16;

/// The log in which an epoch commits.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CommitLog {
    Regional,
    Zonal(EpochId, [ZonalBucketId; 3]),
}

enum Probe {
    /// No bucket has the slot.
    Absent,
    /// Every bucket has it.
    Landed(Box<Slot>),
    Undecided,
}

struct GoalSearch {
    log: CommitLog,
    landed_slot: SlotNumber,
    /// The lowest slot that had not landed at some time during the search.
    absent_slot: Option<SlotNumber>,
}

/// Returns a position that is at least that of every write that was acknowledged before the call. The log may never
/// reach it. Does not return while the log does not grow, so the caller also looks for its end.
pub async fn find_log_goal(client: ObjectClient) -> Position {
    let (mut search, mut interval) = (GoalSearch::new(CommitLog::Regional), PROBE_INTERVAL);
    loop {
        tokio::time::sleep(interval).await;
        let previous_slot = search.landed_slot;
        // The caller's own reads report a failing store.
        if let Ok(Some(position)) = search.run_round(&client).await {
            return position;
        }
        interval = if search.landed_slot == previous_slot { interval * 2 } else { PROBE_INTERVAL };
    }
}

impl GoalSearch {
    fn new(log: CommitLog) -> Self {
        Self { log, landed_slot: SlotNumber(0), absent_slot: None }
    }

    async fn run_round(&mut self, client: &ObjectClient) -> Result<Option<Position>, StorageError> {
        let cursor = read_newest(client).await?.record.cursor;
        let (log, resume_slot) = match cursor.epoch.and_then(|epoch| Some((epoch, epoch.zonal?))) {
            Some((epoch, quorum)) if !client.is_regional_only => {
                (CommitLog::Zonal(epoch.id, quorum.bucket_ids), epoch.resume_zonal_slot.unwrap_or_default())
            }
            _ => (CommitLog::Regional, cursor.resume_slot),
        };
        if log != self.log {
            *self = Self::new(log);
        }
        self.landed_slot = self.landed_slot.max(resume_slot);
        let slot_numbers: Vec<_> = (0..PROBE_COUNT).map(|exponent| self.landed_slot + (1 << exponent)).collect();
        let probes = try_join_all(slot_numbers.iter().map(|number| log.probe_slot(client, *number))).await?;
        let mut absent_slots = Vec::new();
        for (slot_number, probe) in slot_numbers.into_iter().zip(probes) {
            match probe {
                Probe::Absent => absent_slots.push(slot_number),
                Probe::Landed(slot) => match self.get_goal(&slot) {
                    Some(position) => return Ok(Some(position)),
                    None => self.landed_slot = slot_number,
                },
                Probe::Undecided => {}
            }
        }
        let newest = read_newest(client).await?.record;
        let absent_slots = absent_slots.into_iter().filter(|number| !log.may_be_collected(&newest, *number));
        self.absent_slot = absent_slots.chain(self.absent_slot).min();
        Ok(None)
    }

    /// The end of the batch that the landed `slot` introduced, if it was started after `absent_slot` had landed.
    fn get_goal(&self, slot: &Slot) -> Option<Position> {
        let Slot::Data { header, batches } = slot else { return None };
        let batch = batches.last()?.header;
        let is_copy = self.log == CommitLog::Regional && batch.zonal_slot.is_some();
        (header.complete_below > self.absent_slot? && !is_copy).then_some(batch.head.position)
    }
}

impl CommitLog {
    async fn probe_slot(self, client: &ObjectClient, slot_number: SlotNumber) -> Result<Probe, StorageError> {
        let responses = match self {
            Self::Regional => {
                let object = client.get_object(&ObjectName::Slot(slot_number).to_string()).await?;
                vec![object.map_or(StoreResponse::NotFound, StoreResponse::Found)]
            }
            Self::Zonal(epoch_id, bucket_ids) => {
                let names = bucket_ids.map(|bucket_id| ObjectName::Zonal { bucket_id, epoch_id, slot_number });
                join_all(names.map(|name| client.execute_zonal_request(StoreRequest::Get(name)))).await
            }
        };
        let is_in_every_bucket = |bytes| {
            responses.iter().all(|response| matches!(response, StoreResponse::Found(object) if object.bytes == bytes))
        };
        Ok(match &responses[0] {
            _ if responses.iter().all(|response| *response == StoreResponse::NotFound) => Probe::Absent,
            StoreResponse::Found(object) if is_in_every_bucket(object.bytes.clone()) => {
                Slot::decode(slot_number, &object.bytes).map_or(Probe::Undecided, |slot| Probe::Landed(slot.into()))
            }
            _ => Probe::Undecided,
        })
    }

    fn may_be_collected(self, newest: &CheckpointRecord, slot_number: SlotNumber) -> bool {
        let floor_cursor = &newest.history.floor_cursor;
        match self {
            Self::Regional => slot_number < floor_cursor.resume_slot,
            Self::Zonal(epoch_id, _) => {
                ZonalGarbage::from_floor(floor_cursor, epoch_id).includes_slot(slot_number, false)
            }
        }
    }
}
