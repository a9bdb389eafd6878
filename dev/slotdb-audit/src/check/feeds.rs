//! Compares each watch of several tables with the model's versions of their rows.

use std::collections::{BTreeMap, HashMap, HashSet};

use slotdb::model::Name;
use slotdb::{Key, Position, Row, TableChange, TableChangeKind, TableChangeSet};

use super::log_time::{LogTimes, TimeBounds};
use super::model::{Effects, ModelRow};
use super::{Promise, Report};
use crate::history::Feed;
use crate::schema::FEED_TABLES;

type RowId = (Name, Key);

/// Every committed write to `FEED_TABLES`.
#[derive(Default)]
pub struct RowVersions {
    /// `None` is a deletion.
    versions: HashMap<RowId, BTreeMap<Position, Option<ModelRow>>>,
    written_rows: BTreeMap<Position, Vec<RowId>>,
}

impl RowVersions {
    /// The deletion of an expired row changes nothing, so its expiry may be reported later.
    pub fn add_effects(&mut self, position: Position, time: TimeBounds, effects: &Effects) {
        for (id, row) in effects.iter().filter(|((table, _), _)| FEED_TABLES.contains(&&**table)) {
            if row.is_none() && !self.get_row_before(id, position).is_some_and(|row| row.may_be_live(time)) {
                continue;
            }
            self.versions.entry(id.clone()).or_default().insert(position, row.clone());
            self.written_rows.entry(position).or_default().push(id.clone());
        }
    }

    pub fn check_feed(&self, feed: &Feed, log_times: &LogTimes, report: &mut Report) {
        let (mut last_position, mut reported_expiries) = (feed.after, HashSet::new());
        for change_set in feed.change_sets.iter().map(Some).chain([None]) {
            let position = change_set.map_or(feed.end_position.next(), |change_set| change_set.position);
            let mut skipped = self.written_rows.range(last_position.next()..).take_while(|entry| *entry.0 < position);
            let gap = skipped.find(|(position, ids)| {
                let time = log_times.get_bounds(**position);
                ids.iter().any(|id| {
                    self.get_row_before(id, position.next()).is_some()
                        || self.get_row_before(id, **position).is_some_and(|row| row.must_be_live(time))
                })
            });
            let describe = || format!("the watch went from {last_position} to {position}, past {gap:?}");
            report.check_promise(Promise::TableWatch, last_position < position && gap.is_none(), describe);
            let Some(change_set) = change_set else { return };
            let result = self.check_change_set(change_set, feed.after, &mut reported_expiries);
            let describe = || format!("{result:?} in {change_set:?}, for a watch after {}", feed.after);
            report.check_promise(Promise::TableWatch, result.is_ok(), describe);
            last_position = position;
        }
    }

    /// `reported_expiries` has the rows, with their versions, whose expiry the watch after `start` has reported.
    fn check_change_set(
        &self,
        TableChangeSet { position, time, changes }: &TableChangeSet,
        start: Position,
        reported_expiries: &mut HashSet<(RowId, Position)>,
    ) -> Result<(), String> {
        let time = TimeBounds::create_exact(time.0);
        let mut writes: HashMap<RowId, &TableChange> = HashMap::new();
        for change in changes {
            let id = (change.table.clone(), change.key.clone());
            if writes.contains_key(&id) {
                return Err(format!("{id:?} changes again"));
            }
            if change.kind != TableChangeKind::Expire {
                writes.insert(id, change);
                continue;
            }
            let old_row = self.get_row_before(&id, *position);
            let Some(row) = old_row.filter(|row| !row.must_be_live(time) && matches_previous(change, row)) else {
                return Err(format!("{change:?} is no expiry of {old_row:?}"));
            };
            if !reported_expiries.insert((id, row.version)) {
                return Err(format!("{change:?} is repeated"));
            }
        }
        for id in self.written_rows.get(position).into_iter().flatten() {
            let (old_row, new_row) = (self.get_row_before(id, *position), self.get_row_before(id, position.next()));
            let change = writes.remove(id);
            let has_new_row = match (change.map(|change| change.kind.clone()), new_row) {
                (Some(TableChangeKind::Put { value, expires_at }), Some(row)) => {
                    row.matches_row(&Row { key: id.1.clone(), value, version: *position, expires_at })
                }
                (Some(TableChangeKind::Delete), None) => change.is_some_and(|change| change.previous.is_some()),
                (change, row) => change.is_none() && row.is_none(),
            };
            let has_old_row = old_row.map_or(change.is_none_or(|change| change.previous.is_none()), |row| {
                let is_expiry_reported = reported_expiries.contains(&(id.clone(), row.version));
                match change.filter(|change| change.previous.is_some()) {
                    Some(change) => matches_previous(change, row) && row.may_be_live(time) && !is_expiry_reported,
                    None => !row.must_be_live(time) && (is_expiry_reported || row.version <= start),
                }
            });
            if !has_new_row || !has_old_row {
                return Err(format!("expected {id:?} to change from {old_row:?} to {new_row:?}, got {change:?}"));
            }
        }
        writes.values().next().map_or(Ok(()), |change| Err(format!("unexpected {change:?}")))
    }

    fn get_row_before(&self, id: &RowId, position: Position) -> Option<&ModelRow> {
        self.versions.get(id)?.range(..position).next_back()?.1.as_ref()
    }
}

fn matches_previous(change: &TableChange, row: &ModelRow) -> bool {
    change.previous.as_ref().is_some_and(|previous| previous.key == change.key && row.matches_row(previous))
}
