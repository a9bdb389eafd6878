//! The entries of the disk cache that hold whole tables of this node. Other pages do not replace those.

use std::collections::BTreeMap;
use std::ops::Range;

use slotdb_lsm::table::TableName;

/// The ranges do not overlap.
#[derive(Default)]
pub struct Reservations {
    /// The end of each range and its table, by its start.
    ranges: BTreeMap<u64, (u64, TableName)>,
}

impl Reservations {
    /// Whether no table but `name` has any of `entries`.
    pub fn is_available(&self, name: TableName, entries: &Range<u64>) -> bool {
        let mut overlapping = self.ranges.range(..entries.end).rev().take_while(|(_, (end, _))| *end > entries.start);
        overlapping.all(|(_, (_, owner))| *owner == name)
    }

    /// Ends the reservations of `entries` by other tables.
    pub fn reserve_entries(&mut self, name: TableName, entries: Range<u64>) {
        self.ranges.retain(|start, (end, _)| *end <= entries.start || *start >= entries.end);
        self.ranges.insert(entries.start, (entries.end, name));
    }

    /// `start` is the first entry of table `name`.
    pub fn release_entries(&mut self, name: TableName, start: u64) {
        if self.ranges.get(&start).is_some_and(|(_, owner)| *owner == name) {
            self.ranges.remove(&start);
        }
    }
}
