//! The rule for a *goal*: a position that is at least that of every write that was acknowledged before a search started.
//!
//! A slot that is absent, and not collected, lands after the search has started. A later slot whose header shows it to
//! have landed was therefore started afterwards. If that slot lands too, no other epoch had taken over by then, so its
//! new batch follows every acknowledged one: this is the proof of a strong read. The regional copy of a zonal batch
//! proves nothing, since it can lag.
//!
//! A slot has landed if every bucket has it, or if the header of a later slot in any bucket shows that. It is absent by
//! the rule of a zonal scan.

use slotdb_format::ids::{EpochId, Position, SlotNumber};
use slotdb_format::log::{LogCursor, Slot, ZonalQuorum};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, StoreResponse};

use crate::ZonalGarbage;

/// The log in which an epoch commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CommitLog {
    Regional,
    Zonal(EpochId, ZonalQuorum),
}

/// What the responses for one slot show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotProbe {
    /// The slot has not landed, or was collected.
    Absent,
    /// At least one bucket has it.
    Found {
        goal: Option<Position>,
    },
    Undecided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct GoalSearch {
    log: CommitLog,
    /// The lowest slot that had not landed at some time during the search.
    absent_slot: Option<SlotNumber>,
    /// A slot that was started after `absent_slot` had landed.
    new_slot: Option<SlotNumber>,
}

impl CommitLog {
    /// The log of the epoch at `cursor`, and its resume slot there.
    pub fn from_cursor(cursor: &LogCursor) -> (Self, SlotNumber) {
        match cursor.epoch.and_then(|epoch| Some((epoch, epoch.zonal?))) {
            Some((epoch, quorum)) => (Self::Zonal(epoch.id, quorum), epoch.resume_zonal_slot.unwrap_or_default()),
            None => (Self::Regional, cursor.resume_slot),
        }
    }

    /// The number of buckets that must lack a slot to show that it has not landed. One zonal bucket may lose objects.
    pub fn get_read_quorum(self) -> usize {
        match self {
            Self::Regional => 1,
            Self::Zonal(_, ZonalQuorum { write_quorum: 3, .. }) => 2,
            Self::Zonal(..) => 3,
        }
    }

    /// The name of the slot in each bucket.
    pub fn list_names(self, slot_number: SlotNumber) -> Vec<ObjectName> {
        match self {
            Self::Regional => vec![ObjectName::Slot(slot_number)],
            Self::Zonal(epoch_id, quorum) => {
                quorum.bucket_ids.map(|bucket_id| ObjectName::Zonal { bucket_id, epoch_id, slot_number }).into()
            }
        }
    }
}

impl GoalSearch {
    pub fn new(log: CommitLog) -> Self {
        Self { log, absent_slot: None, new_slot: None }
    }

    pub fn get_log(&self) -> CommitLog {
        self.log
    }

    /// `responses` answer the GETs of [`CommitLog::list_names`], in any order.
    pub fn record_responses(&mut self, slot_number: SlotNumber, responses: &[StoreResponse]) -> SlotProbe {
        let copies = Vec::from_iter(responses.iter().filter_map(|response| match response {
            StoreResponse::Found(object) => Some(&object.bytes),
            _ => None,
        }));
        let absent_count = responses.iter().filter(|response| **response == StoreResponse::NotFound).count();
        match copies.iter().find_map(|bytes| Slot::decode(slot_number, bytes).ok()) {
            Some(slot) => {
                let has_landed = copies.len() == responses.len() && copies.iter().all(|bytes| *bytes == copies[0]);
                SlotProbe::Found { goal: self.record_slot(&slot, has_landed) }
            }
            None if absent_count >= self.log.get_read_quorum() => SlotProbe::Absent,
            None => SlotProbe::Undecided,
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

    /// Returns the end of the batch that `slot` introduced, if this or an earlier slot has landed and was started after
    /// `absent_slot` had landed.
    fn record_slot(&mut self, slot: &Slot, has_landed: bool) -> Option<Position> {
        let Slot::Data { header, batches } = slot else { return None };
        let (batch, absent_slot) = (batches.last()?.header, self.absent_slot?);
        let is_copy = self.log == CommitLog::Regional && batch.zonal_slot.is_some();
        let is_new = header.complete_below > absent_slot
            || (is_planted(PlantedBug::GoalIgnoresCompleteBelow) && header.slot_number > absent_slot);
        if is_copy || !is_new {
            return None;
        }
        let new_slot = *self.new_slot.get_or_insert(header.slot_number);
        (has_landed || header.complete_below > new_slot).then_some(batch.head.position)
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::NodeId;
    use slotdb_format::log::{Entry, EpochHeader, LogHead, SealedBatch, ZonalBucketId};
    use slotdb_format::store::StoreResponse::{Failed, Found, NotFound};
    use slotdb_format::store::StoredObject;
    use slotdb_format::time::Timestamp;

    use super::*;

    const EPOCH_ID: EpochId = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };

    fn create_search(write_quorum: u8) -> GoalSearch {
        let quorum = ZonalQuorum { bucket_ids: [1, 2, 3].map(ZonalBucketId), write_quorum, window: 2 };
        GoalSearch::new(CommitLog::Zonal(EPOCH_ID, quorum))
    }

    /// The slot is in two buckets, and its batch ends at the position `number`.
    fn probe_slot(search: &mut GoalSearch, number: u64, complete_below: u64) -> SlotProbe {
        let (slot_number, complete_below) = (SlotNumber(number), SlotNumber(complete_below));
        let start = LogHead { position: Position(number - 1), ..LogHead::default() };
        let entries = vec![Entry { origin: None, effects: Default::default() }];
        let batch = SealedBatch::seal_with_zonal_slot(EPOCH_ID, Some(slot_number), start, Timestamp(1), entries);
        let header = EpochHeader { slot_number, epoch_id: EPOCH_ID, window: 2, complete_below };
        let bytes = Slot::Data { header, batches: vec![batch.encoded] }.encode().concat().into();
        let copy = Found(StoredObject { bytes, version: Default::default(), modified_at: Timestamp(0) });
        search.record_responses(slot_number, &[copy.clone(), Failed, copy])
    }

    #[test]
    fn absence_needs_a_bucket_that_would_have_kept_a_landed_slot() {
        let probe_responses =
            |quorum, responses: [_; 3]| create_search(quorum).record_responses(SlotNumber(1), &responses);
        assert_eq!(probe_responses(3, [NotFound, Failed, NotFound]), SlotProbe::Absent);
        assert_eq!(probe_responses(3, [NotFound, Failed, Failed]), SlotProbe::Undecided);
        assert_eq!(probe_responses(2, [NotFound, Failed, NotFound]), SlotProbe::Undecided);
    }

    #[test]
    fn two_buckets_give_a_goal_only_once_a_header_shows_a_new_slot_to_have_landed() {
        let mut search = create_search(3);
        search.record_absent_slot(SlotNumber(1), &LogCursor::default());
        assert_eq!(probe_slot(&mut search, 2, 1), SlotProbe::Found { goal: None });
        assert_eq!(probe_slot(&mut search, 3, 3), SlotProbe::Found { goal: None });
        assert_eq!(probe_slot(&mut search, 4, 3), SlotProbe::Found { goal: None });
        assert_eq!(probe_slot(&mut search, 5, 4), SlotProbe::Found { goal: Some(Position(5)) });
    }
}
