//! Checks of `Query::Watch`: every change once and in order, each expiry once, and the previous rows.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Entry, StoredValue};
use slotdb_format::model::{Key, Name, QueryResult, ReadResponse, Row, TableChange, TableChangeKind, WatchQuery};
use slotdb_txn::keyspace::FIRST_USER_KEYSPACE;

use super::tables::{Table, Tables};
use super::violation::{CheckResult, fail, require};

/// Where the log removed each key. The model does not predict when an expired row is reclaimed.
#[derive(Debug, Default)]
pub struct Removals(BTreeMap<(KeyspaceId, Key), BTreeSet<Position>>);

/// By position. The changes of one position are sorted by table and key, and an expiry precedes its put.
type Changes = BTreeMap<Position, Vec<TableChange>>;

impl Removals {
    pub fn record_entry(&mut self, position: Position, entry: &Entry) {
        for effect in entry.effects.iter().filter(|effect| effect.key.keyspace >= FIRST_USER_KEYSPACE) {
            if !matches!(effect.value, Some(StoredValue::Live { .. })) {
                let key = (effect.key.keyspace, Key::from_encoded(effect.key.key.clone()));
                self.0.entry(key).or_default().insert(position);
            }
        }
    }

    /// Returns the changes of `response`.
    pub fn check_watch(
        &self,
        tables: &Tables,
        watch: &WatchQuery,
        response: &ReadResponse,
    ) -> CheckResult<Vec<TableChange>> {
        let QueryResult::Watch { change_sets, is_partial } = &response.result else {
            fail!(SnapshotRead, "{watch:?} returned {response:?}")
        };
        let last_position = response.position + u64::from(*is_partial);
        let is_ordered = change_sets.is_sorted_by(|left, right| left.position < right.position)
            && change_sets.iter().all(|set| set.time == tables.get_time(set.position))
            && response.position >= watch.after;
        require!(is_ordered, SnapshotRead, "{watch:?} returned the unordered {response:?}");
        let has_passed_drop =
            watch.ranges.iter().any(|(name, _)| tables.is_dropped_between(name, watch.after, last_position));
        require!(!has_passed_drop, DroppedTable, "{watch:?} returned {response:?}");

        let mut expected = Changes::new();
        for name in watch.ranges.iter().map(|(name, _)| name).collect::<BTreeSet<_>>() {
            let is_watched =
                |key: &&Key| watch.ranges.iter().any(|(other, range)| other == name && range.contains(key));
            for table in tables.iter_tables(name) {
                for key in table.versions.keys().filter(is_watched) {
                    for (position, change) in self.list_changes(tables, (name, table), key) {
                        if watch.after < position && position <= last_position {
                            let previous = change.previous.filter(|_| watch.include_previous);
                            expected.entry(position).or_default().push(TableChange { previous, ..change });
                        }
                    }
                }
            }
        }
        let mut actual: Changes = change_sets.iter().map(|set| (set.position, set.changes.clone())).collect();
        for (position, changes) in &mut actual {
            changes.sort_by(|left, right| (&left.table, &left.key).cmp(&(&right.table, &right.key)));
            // The model does not know the order within an entry, so it checks the size and the members of a part.
            let skipped_count = if *position == watch.after.next() { watch.skipped_count as usize } else { 0 };
            let is_incomplete = *position > response.position;
            if let Some(all_changes) = expected.get_mut(position)
                && (skipped_count + changes.len()).cmp(&all_changes.len()) == false.cmp(&is_incomplete)
                && (skipped_count > 0 || is_incomplete)
            {
                all_changes.retain(|change| changes.contains(change));
            }
        }
        require!(actual == expected, SnapshotRead, "{watch:?} returned {actual:?}; expected {expected:?}");
        Ok(actual.into_values().flatten().collect())
    }

    /// Every change of one key, with its previous row.
    fn list_changes(&self, tables: &Tables, (name, table): (&Name, &Table), key: &Key) -> Vec<(Position, TableChange)> {
        let versions = &table.versions[key];
        let removals = self.0.get(&(table.get_id(), key.clone())).into_iter().flatten();
        let (mut changes, mut stored_row) = (Vec::new(), None::<Row>);
        for position in versions.keys().chain(removals).copied().collect::<BTreeSet<_>>() {
            let mut add_change = |kind, previous| {
                changes.push((position, TableChange { table: name.clone(), key: key.clone(), kind, previous }))
            };
            let expired_row =
                stored_row.take_if(|row| row.expires_at.is_some_and(|time| time <= tables.get_time(position)));
            let has_expired = expired_row.is_some();
            if has_expired {
                add_change(TableChangeKind::Expire, expired_row);
            }
            match versions.get(&position).cloned() {
                Some(Some(row)) => {
                    let kind = TableChangeKind::Put { value: row.value.clone(), expires_at: row.expires_at };
                    add_change(kind, stored_row.replace(row));
                }
                Some(None) if !has_expired => add_change(TableChangeKind::Delete, stored_row.take()),
                _ => {}
            }
        }
        changes
    }
}
