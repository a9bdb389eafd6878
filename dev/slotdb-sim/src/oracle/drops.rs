//! Requests for tables that are dropped. An acknowledged direct insert never enters a later table of the same name.

use slotdb_format::ids::{IntentId, KeyspaceId};
use slotdb_format::model::{Consistency, Name, Operation, Outcome, Query};

use super::tables::Table;
use super::{CheckResult, Oracle, StartedRead, fail, require};

impl Oracle {
    pub fn find_table_id(&self, name: &Name) -> Option<KeyspaceId> {
        self.evaluator.tables.tables.get(name).map(Table::get_id)
    }

    /// Whether the table of `read` is absent at some position that the read may use.
    pub fn may_lack_table(&self, read: &StartedRead) -> bool {
        let tables = &self.evaluator.tables;
        let may_lack = |table, first| {
            tables.find_table(table, first).is_none() || tables.is_dropped_between(table, first, tables.get_position())
        };
        if let Some(after) = read.query.get_watch_position() {
            return read
                .query
                .iter_watched_ranges()
                .any(|(table, _)| may_lack(table, read.session_position.min(after)));
        }
        let (table, first) = match (&read.query, read.consistency) {
            (Query::Scan { table, .. }, Consistency::AtPosition(position)) => {
                return self.evaluator.tables.find_table(table, position).is_none();
            }
            (Query::Scan { table, .. }, Consistency::Local) => (table, read.session_position),
            (Query::Scan { table, .. }, _) => (table, read.revealed_position),
            _ => return false,
        };
        may_lack(table, first)
    }

    /// Whether the intent is an insert and a table of that name, which a node may still see, is not direct.
    pub fn may_refuse_insert(&self, intent_id: IntentId) -> bool {
        matches!(&self.intents[&intent_id].operation, Operation::Insert(insert)
            if self.evaluator.tables.iter_tables(&insert.table).any(|table| !table.is_direct))
    }

    /// Records the table that a node has acknowledged an insert into. It still existed when the insert started.
    pub(super) fn record_table_id(&mut self, intent_id: IntentId, table_id: KeyspaceId) -> CheckResult {
        let Some(record) = self.intents.get_mut(&intent_id) else { return Ok(()) };
        let Operation::Insert(insert) = &mut record.operation else { fail!(Durability, "{record:?} was stored") };
        insert.table_id = Some(table_id);
        let table = self.evaluator.tables.iter_tables(&insert.table).find(|table| table.get_id() == table_id);
        let is_current = table.is_some_and(|table| table.dropped_at.is_none_or(|at| at > record.revealed_position));
        require!(is_current, DroppedTable, "{record:?} was acknowledged into a table that had been dropped");
        Ok(())
    }

    /// Passes unless the intent was acknowledged as stored before the table that it entered was requested.
    pub(super) fn check_entered_table(&self, intent_id: IntentId) -> CheckResult {
        let record = &self.intents[&intent_id];
        let (Operation::Insert(insert), Some(stored_at), Some((position, verdict))) =
            (&record.operation, record.stored_at, &record.entry)
        else {
            return Ok(());
        };
        let tables = &self.evaluator.tables;
        if matches!(verdict.outcome, Outcome::Invalid(_)) {
            let is_recorded = tables.conflicts.iter().any(|conflict| conflict.intent_id == intent_id);
            let is_dropped = tables.find_table(&insert.table, *position).is_none();
            require!(
                is_recorded != is_dropped,
                DroppedTable,
                "{record:?} must leave a conflict exactly if its table exists"
            );
            return Ok(());
        }
        let created_at = tables.find_table(&insert.table, *position).map(|table| table.created_at);
        let creation = self.intents.values().find(|other| other.entry.as_ref().map(|(at, _)| *at) == created_at);
        let is_later = creation.is_none_or(|creation| creation.started_at > stored_at);
        require!(!is_later, DroppedTable, "{record:?} entered the later table of {creation:?}");
        Ok(())
    }
}
