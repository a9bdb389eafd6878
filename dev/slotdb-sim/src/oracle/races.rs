//! An acknowledged direct insert loses its key only in a race.
//!
//! The winner is the first write of the key. The two race if all of these hold:
//! - No response had reflected the winner's position when the insert started.
//! - The winner started less than a second after the insert's acknowledgement.
//! - If the winner was acknowledged as stored too, the insert started less than a second after that.

use std::time::Duration;

use slotdb_format::ids::IntentId;
use slotdb_format::model::{Operation, Outcome};

use super::{CheckResult, IntentRecord, Oracle, fail, require};

/// The documented second, as measured by the slowest simulated clock.
const RACE_WINDOW: Duration = Duration::from_millis(1112);

impl Oracle {
    /// Passes unless the intent is both acknowledged as stored and logged as rejected.
    pub(super) fn check_race(&self, intent_id: IntentId) -> CheckResult {
        let loser = &self.intents[&intent_id];
        let (Operation::Insert(insert), Some(stored_at), Some((logged_at, verdict))) =
            (&loser.operation, loser.stored_at, &loser.entry)
        else {
            return Ok(());
        };
        if !matches!(verdict.outcome, Outcome::Rejected(_)) {
            return Ok(());
        }
        let table = self.evaluator.tables.find_table(&insert.table, *logged_at);
        let versions = table.and_then(|table| table.versions.get(&insert.key));
        let first_position = versions.and_then(|versions| versions.keys().next());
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
}
