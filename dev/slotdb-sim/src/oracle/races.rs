//! An acknowledged direct insert creates its row, and precedes every write that starts after its acknowledgement.
//! Its log time is not after the acknowledgement, so every later time selects it.
//!
//! One that an earlier release has acknowledged without a reservation loses its key only in a race.

use std::time::Duration;

use slotdb_format::ids::IntentId;
use slotdb_format::model::{Operation, Outcome};
use slotdb_format::time::{Instant, Timestamp};

use super::{CheckResult, IntentRecord, Oracle, fail, require};

/// The second that those releases document, as measured by the slowest simulated clock.
const RACE_WINDOW: Duration = Duration::from_millis(1112);

impl Oracle {
    /// Acknowledges the insert if it is in the inbox and not logged, and its key is unused, as a node of an earlier
    /// release would.
    pub fn acknowledge_unreserved(&mut self, intent_id: IntentId) -> bool {
        let record = self.intents.get_mut(&intent_id).expect("the insert has started");
        let (tables, Operation::Insert(insert)) = (&self.evaluator.tables, &record.operation) else { return false };
        let is_unused = tables.get_stored_row(&insert.table, &insert.key, tables.get_position()).is_none();
        let is_unfolded = is_unused && record.entry.is_none() && self.objects.is_in_inbox(intent_id);
        if is_unfolded {
            (record.stored_at, record.is_unreserved) = (record.stored_at.or(Some(self.now)), true);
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
        if record.is_unreserved {
            return self.check_unreserved_race(record);
        }
        require!(
            record.stored_at.is_none() || self.is_committed(intent_id),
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

    /// Passes unless `loser` is rejected without a race. It races with the first write of its key if all of these hold:
    /// - No response had reflected the winner's position when the insert started.
    /// - The winner started less than a second after the insert's acknowledgement.
    /// - If the winner was acknowledged as stored too, the insert started less than a second after that.
    fn check_unreserved_race(&self, loser: &IntentRecord) -> CheckResult {
        let (Operation::Insert(insert), Some(stored_at), Some((logged_at, verdict))) =
            (&loser.operation, loser.stored_at, &loser.entry)
        else {
            return Ok(());
        };
        if !matches!(verdict.outcome, Outcome::Rejected(_)) {
            return Ok(());
        }
        let table = self.evaluator.tables.find_table(&insert.table, *logged_at);
        let first_position = table.and_then(|table| table.versions.get(&insert.key)?.keys().next());
        let is_winner = |record: &&IntentRecord| record.entry.as_ref().map(|(position, _)| position) == first_position;
        let Some(winner @ IntentRecord { entry: Some((position, _)), .. }) = self.intents.values().find(is_winner)
        else {
            fail!(DirectInsertRace, "{loser:?} lost to no write");
        };
        let is_race = *position > loser.revealed_position
            && winner.started_at < stored_at + RACE_WINDOW
            && winner.stored_at.is_none_or(|winner_stored_at| loser.started_at < winner_stored_at + RACE_WINDOW);
        require!(is_race, DirectInsertRace, "{loser:?} was acknowledged, and lost without a race to {winner:?}");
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
