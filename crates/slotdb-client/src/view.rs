//! A copy of one range, which a watch keeps current and which answers as a `Local` scan would.

use std::collections::BTreeMap;

use slotdb_format::ids::Position;
use slotdb_format::model::{Key, Row, TableChange, TableChangeKind};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;

use super::WatchProgress;

pub struct ViewRows(BTreeMap<Key, Row>);

impl ViewRows {
    pub fn new(rows: impl IntoIterator<Item = Row>) -> Self {
        Self(rows.into_iter().map(|row| (row.key.clone(), row)).collect())
    }

    /// `position` is that of the change's transaction.
    pub fn apply_change(&mut self, position: Position, TableChange { key, kind, .. }: TableChange) {
        match kind {
            TableChangeKind::Put { value, expires_at } => {
                self.0.insert(key.clone(), Row { key, value, version: position, expires_at })
            }
            TableChangeKind::Delete | TableChangeKind::Expire => self.0.remove(&key),
        };
    }

    /// The rows at `progress`, up to which all changes have been applied. `None` if a `Local` read that started at
    /// `started_at` with `min_position` could not return them.
    pub fn read_rows(&self, progress: &WatchProgress, started_at: Instant, min_position: Position) -> Option<Vec<Row>> {
        let lease = progress.lease.filter(|lease| started_at <= lease.get_end())?;
        if progress.position < min_position && !is_planted(PlantedBug::ViewIgnoresLastPosition) {
            return None;
        }
        let overdue_time = lease.overdue_time + (started_at.max(lease.start) - lease.start);
        let mut rows = Vec::with_capacity(self.0.len());
        for row in self.0.values() {
            match row.expires_at {
                Some(time) if time <= progress.time => {}
                Some(time) if time <= overdue_time && !is_planted(PlantedBug::ViewIgnoresOverdueRows) => return None,
                _ => rows.push(row.clone()),
            }
        }
        Some(rows)
    }
}
