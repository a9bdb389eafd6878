//! The rule for a *goal*: a position that is at least that of every write that was acknowledged before a search started.
//!
//! A slot that is absent, and not collected, lands after the search has started. A later slot whose header shows it to
//! have landed was therefore started afterwards. If that slot lands too, no other epoch had taken over by then, so its
//! new batch follows every acknowledged one: this is the proof of a strong read. The regional copy of a zonal batch
//! proves nothing, since it can lag.

use slotdb_format::ids::{EpochId, Position, SlotNumber};
use slotdb_format::log::{LogCursor, Slot, ZonalBucketId};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, StoreResponse};

use crate::ZonalGarbage;

/// The log in which an epoch commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CommitLog {
    Regional,
    Zonal(EpochId, [ZonalBucketId; 3]),
}

/// What the responses for one slot show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotProbe {
    /// No bucket has the slot.
    Absent,
    /// Every bucket has it.
    Landed {
        goal: Option<Position>,
    },
    Undecided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct GoalSearch {
    log: CommitLog,
    /// The lowest slot that had not landed at some time during the search.
    absent_slot: Option<SlotNumber>,
}

impl CommitLog {
    /// The log of the epoch at `cursor`, and its resume slot there.
    pub fn from_cursor(cursor: &LogCursor) -> (Self, SlotNumber) {
        match cursor.epoch.and_then(|epoch| Some((epoch, epoch.zonal?))) {
            Some((epoch, quorum)) => {
                (Self::Zonal(epoch.id, quorum.bucket_ids), epoch.resume_zonal_slot.unwrap_or_default())
            }
            None => (Self::Regional, cursor.resume_slot),
        }
    }

    /// The name of the slot in each bucket.
    pub fn list_names(self, slot_number: SlotNumber) -> Vec<ObjectName> {
        match self {
            Self::Regional => vec![ObjectName::Slot(slot_number)],
            Self::Zonal(epoch_id, bucket_ids) => {
                bucket_ids.map(|bucket_id| ObjectName::Zonal { bucket_id, epoch_id, slot_number }).into()
            }
        }
    }
}

impl GoalSearch {
    pub fn new(log: CommitLog) -> Self {
        Self { log, absent_slot: None }
    }

    pub fn get_log(&self) -> CommitLog {
        self.log
    }

    /// `responses` answer the GETs of [`CommitLog::list_names`].
    pub fn classify_slot(&self, slot_number: SlotNumber, responses: &[StoreResponse]) -> SlotProbe {
        let is_in_every_bucket = |bytes| {
            responses.iter().all(|response| matches!(response, StoreResponse::Found(object) if object.bytes == bytes))
        };
        match &responses[0] {
            _ if responses.iter().all(|response| *response == StoreResponse::NotFound) => SlotProbe::Absent,
            StoreResponse::Found(object) if is_in_every_bucket(object.bytes.clone()) => {
                let slot = Slot::decode(slot_number, &object.bytes);
                slot.map_or(SlotProbe::Undecided, |slot| SlotProbe::Landed { goal: self.get_goal(&slot) })
            }
            _ => SlotProbe::Undecided,
        }
    }

    /// Records a slot that was [`SlotProbe::Absent`]. `floor_cursor` must have been read afterwards, and `slot_number`
    /// must not be 0, which a zonal log never has.
    pub fn record_absent_slot(&mut self, slot_number: SlotNumber, floor_cursor: &LogCursor) {
        let may_be_collected = match self.log {
            CommitLog::Regional => slot_number < floor_cursor.resume_slot,
            CommitLog::Zonal(epoch_id, _) => {
                ZonalGarbage::from_floor(floor_cursor, epoch_id).includes_slot(slot_number, false)
            }
        };
        if !may_be_collected || is_planted(PlantedBug::GoalSkipsFloorCheck) {
            self.absent_slot = Some(self.absent_slot.map_or(slot_number, |earlier| earlier.min(slot_number)));
        }
    }

    /// The end of the batch that the landed `slot` introduced, if it was started after `absent_slot` had landed.
    fn get_goal(&self, slot: &Slot) -> Option<Position> {
        let Slot::Data { header, batches } = slot else { return None };
        let (batch, absent_slot) = (batches.last()?.header, self.absent_slot?);
        let is_copy = self.log == CommitLog::Regional && batch.zonal_slot.is_some();
        let is_new = header.complete_below > absent_slot
            || (is_planted(PlantedBug::GoalIgnoresCompleteBelow) && header.slot_number > absent_slot);
        (is_new && !is_copy).then_some(batch.head.position)
    }
}
