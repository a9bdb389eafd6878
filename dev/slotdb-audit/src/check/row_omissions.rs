//! A rejection may omit its row only if the row can have been replaced, or have expired, when it was answered.

use std::collections::{BTreeSet, HashMap};

use slotdb::model::{Name, Operation, Verdict};
use slotdb::{Key, Outcome, Position};

use super::log_time::{LogTimes, TimeBounds};
use super::model::ModelRow;
use super::retention::is_erased;
use super::timeline::{Timeline, get_idempotency_key};
use crate::history::{History, WriteResult};

pub struct RowOmissions<'a> {
    /// For each rejection that was answered without a row: a position that the log had not reached at
    /// the first such answer, and its log time.
    unreached_points: HashMap<Position, (Position, TimeBounds)>,
    /// The positions of the committed mutations of each row.
    mutations: HashMap<(&'a Name, &'a Key), BTreeSet<Position>>,
}

impl<'a> RowOmissions<'a> {
    pub fn build(history: &History, timeline: &Timeline<'a>, log_times: &LogTimes) -> Self {
        let mut mutations: HashMap<_, BTreeSet<_>> = HashMap::new();
        // For each transaction in log order: its position, and the latest start of any up to it.
        let (mut latest_starts, mut latest_start_us) = (Vec::new(), 0);
        for (position, entry) in &timeline.entries {
            let Operation::Transaction(transaction) = &entry.write.operation else { continue };
            // An earlier call with the same idempotency key may have caused the entry.
            if get_idempotency_key(entry.write).is_none() {
                latest_start_us = entry.write.call.start_us.max(latest_start_us);
                latest_starts.push((*position, latest_start_us));
            }
            for mutation in transaction.mutations.iter().filter(|_| *entry.outcome == Outcome::Committed) {
                mutations.entry((&mutation.table, &mutation.key)).or_default().insert(*position);
            }
        }
        let mut unreached_points = HashMap::new();
        for write in &history.writes {
            if let WriteResult::Decided(Verdict { position, outcome: Outcome::Rejected(failed_check), .. }) =
                &write.result
                && failed_check.row.is_none()
                && !is_erased(timeline.purge_position, *position, failed_check)
            {
                let index = latest_starts.partition_point(|(_, start_us)| *start_us <= write.call.end_us);
                let unreached = latest_starts.get(index).map_or(Position(u64::MAX), |(position, _)| *position);
                if unreached_points.get(position).is_none_or(|(earliest, _)| unreached < *earliest) {
                    unreached_points.insert(*position, (unreached, log_times.get_bounds(unreached)));
                }
            }
        }
        Self { unreached_points, mutations }
    }

    /// Whether every answer for the rejection at `position` either shows `row` or may omit it.
    pub fn is_justified(&self, position: Position, table: &Name, key: &Key, row: &ModelRow) -> bool {
        self.unreached_points.get(&position).is_none_or(|&(unreached, time)| {
            // A range deletion has an empty key.
            let next_mutation = [key, &Key::default()]
                .into_iter()
                .filter_map(|key| self.mutations.get(&(table, key))?.range(position..).next().copied())
                .min();
            next_mutation.is_some_and(|next| next < unreached) || !row.must_be_live(time)
        })
    }
}
