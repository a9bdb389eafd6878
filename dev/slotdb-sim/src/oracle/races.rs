//! An acknowledged direct insert creates its row, and precedes every write that starts after its acknowledgement.
//! Its log time is not after the acknowledgement, so every later time selects it.

use slotdb_format::ids::IntentId;
use slotdb_format::model::Outcome;
use slotdb_format::time::{Instant, Timestamp};

use super::{CheckResult, Oracle, require};

impl Oracle {
    /// Acknowledges the insert if it is in the inbox and not logged, as a node of an earlier release would.
    pub fn acknowledge_unreserved(&mut self, intent_id: IntentId) -> bool {
        let record = self.intents.get_mut(&intent_id).expect("the insert has started");
        let is_unfolded = record.entry.is_none() && self.objects.is_in_inbox(intent_id);
        if is_unfolded {
            (record.stored_at, record.is_unreserved) = (Some(self.now), true);
        }
        is_unfolded
    }

    pub fn is_committed(&self, intent_id: IntentId) -> bool {
        self.intents[&intent_id].entry.as_ref().is_some_and(|(_, verdict)| verdict.outcome == Outcome::Committed)
    }

    /// The log time of the intent's entry, and when the intent was first acknowledged as stored.
    pub fn get_times(&self, intent_id: IntentId) -> (Option<Timestamp>, Option<Instant>) {
        let record = &self.intents[&intent_id];
        (record.entry.as_ref().map(|(position, _)| self.evaluator.tables.get_time(*position)), record.stored_at)
    }

    /// Call it when the intent is acknowledged as stored, and when it is logged.
    pub(super) fn check_race(&mut self, intent_id: IntentId) -> CheckResult {
        let record = &self.intents[&intent_id];
        if record.entry.is_none() {
            self.unfolded_ids.extend((!record.is_unreserved).then_some(intent_id));
            return Ok(());
        }
        require!(
            record.stored_at.is_none() || record.is_unreserved || self.is_committed(intent_id),
            DirectInsertRace,
            "{record:?} was acknowledged, and did not create its row"
        );
        if let Some(stored_at) = record.stored_at.filter(|_| self.unfolded_ids.remove(&intent_id))
            && let Some(&time) = self.evaluator.tables.times.last()
        {
            require!(
                !self.time_model.is_ahead(stored_at, time),
                DirectInsertRace,
                "{record:?} has the log time {time:?}, which is after its acknowledgement"
            );
        }
        Ok(())
    }

    /// Call it when the intent is logged.
    pub(super) fn check_order_of_stored_inserts(&self, intent_id: IntentId) -> CheckResult {
        let record = &self.intents[&intent_id];
        for insert in self.unfolded_ids.iter().map(|insert_id| &self.intents[insert_id]) {
            require!(
                insert.stored_at >= Some(record.started_at),
                DirectInsertRace,
                "{record:?} is logged before {insert:?}, which was acknowledged before it started"
            );
        }
        Ok(())
    }
}
