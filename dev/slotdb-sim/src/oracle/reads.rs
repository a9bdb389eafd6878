//! Checks of read results: snapshot contents, linearizability, read-your-writes and freshness.

use std::time::Duration;

use slotdb_format::ids::{IntentId, Position};
use slotdb_format::model::{
    Change, ChangeKind, ChangeSet, Consistency, Insert, KeyRange, Name, Operation, Query, QueryResult, ReadResponse,
    Row, TableChangeKind,
};
use slotdb_format::time::Instant;

use super::selection::{is_covered, select_rows};
use super::{CheckResult, Oracle, fail, require};

/// The documented 300 ms, as measured by the slowest simulated clock.
const MAX_LOCAL_STALENESS: Duration = Duration::from_millis(334);
/// A page ends with the row that takes it past this size, as documented.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// An upper bound of a row's encoded version, expiry, lengths and tags.
const MAX_ROW_OVERHEAD_BYTES: usize = 32;

/// What one client has been told, tracked independently of the client's own bookkeeping.
#[derive(Clone, Debug, Default)]
pub struct Session {
    pub last_position: Position,
    /// Inserts acknowledged by the direct path.
    pub stored_inserts: Vec<IntentId>,
}

/// A read, with what its result must reflect because it had happened when the read started.
#[derive(Clone, Debug)]
pub struct StartedRead {
    pub query: Query,
    pub consistency: Consistency,
    started_at: Instant,
    pub(super) revealed_position: Position,
    pub(super) session_position: Position,
    stored_insert_count: usize,
}

impl Oracle {
    pub fn start_read(&self, query: Query, consistency: Consistency, session: &Session) -> StartedRead {
        StartedRead {
            query,
            consistency,
            started_at: self.now,
            revealed_position: self.get_revealed_position(self.now),
            session_position: session.last_position,
            stored_insert_count: session.stored_inserts.len(),
        }
    }

    /// The result of `scan` at `position`. `None` if the model has none.
    pub fn list_rows(&self, scan: &Query, position: Position) -> Option<Vec<Row>> {
        match self.evaluator.tables.execute_query(scan, position, &[])? {
            QueryResult::Page { rows, remaining: None } => Some(rows),
            _ => None,
        }
    }

    /// `unfolded` holds the inserts that the client asked the node to merge in.
    pub fn check_read(
        &mut self,
        read: &StartedRead,
        response: &ReadResponse,
        unfolded: &[Insert],
        session: &mut Session,
    ) -> CheckResult {
        check_page_size(&read.query, response)?;
        self.check_read_of_any_size(read, response, unfolded, session)
    }

    /// A view returns its whole range at once.
    pub fn check_read_of_any_size(
        &mut self,
        read: &StartedRead,
        response: &ReadResponse,
        unfolded: &[Insert],
        session: &mut Session,
    ) -> CheckResult {
        let (tables, position) = (&self.evaluator.tables, response.position);
        require!(position <= tables.get_position(), Durability, "{read:?} returned uncommitted position {position}");
        session.last_position = session.last_position.max(position);
        self.statistics.read_count += 1;
        if let Query::Changes { table, range, after } = &read.query {
            return self.check_changes(table, range, *after, response);
        } else if let Query::Results { position, .. } = read.query {
            let entry =
                self.intents.values().filter_map(|record| record.entry.as_ref()).find(|(at, _)| *at == position);
            let expected = entry.map(|(_, verdict)| QueryResult::Results(verdict.results.clone()));
            require!(expected.as_ref() == Some(&response.result), VerdictAgreement, "{read:?} returned {response:?}");
            return Ok(());
        } else if let Query::Watch(watch) = &read.query {
            for change in self.removals.check_watch(tables, watch, response)? {
                self.statistics.watched_change_count += 1;
                self.statistics.watched_expiry_count += u64::from(change.kind == TableChangeKind::Expire);
                self.statistics.watched_previous_count += u64::from(change.previous.is_some());
            }
            return Ok(());
        }
        require!(
            response.time == tables.get_time(position),
            SnapshotRead,
            "{response:?} has another time than its position"
        );
        self.check_snapshot(&read.query, response, unfolded)?;
        if !matches!(read.consistency, Consistency::AtPosition(_) | Consistency::AtTime(_)) {
            self.time_model.check_expiries(read.started_at, response)?;
        }
        match read.consistency {
            Consistency::Strong | Consistency::StrongSnapshot | Consistency::StrongPage => {
                self.check_session(read, position, unfolded, session)?;
                require!(unfolded.is_empty(), Linearizability, "{read:?} merged in the uncommitted {unfolded:?}");
                self.check_linearizable(read, position)?;
            }
            Consistency::Local => {
                self.check_session(read, position, unfolded, session)?;
                let expected = self.get_revealed_position(read.started_at - MAX_LOCAL_STALENESS);
                require!(position >= expected, Freshness, "{read:?} returned position {position}; expected {expected}");
            }
            Consistency::Stale => self.check_session(read, position, unfolded, session)?,
            Consistency::AtPosition(expected) => {
                require!(position == expected, SnapshotRead, "{read:?} returned position {position}");
            }
            Consistency::AtTime(time) => {
                // Only a later entry makes the result repeatable.
                let is_last = position < tables.get_position() && tables.get_time(position.next()) > time;
                require!(response.time <= time && is_last, SnapshotRead, "{read:?} returned {response:?}");
                self.time_model.check_accepted_time(time)?;
            }
        }
        Ok(())
    }

    /// Checks that `read` was refused only because the history before `oldest_position` is gone.
    pub fn check_not_retained(&mut self, read: &StartedRead, oldest_position: Position) -> CheckResult {
        self.statistics.not_retained_count += 1;
        let expected = self.get_oldest_position();
        require!(oldest_position <= expected, Retention, "{read:?} was refused, although {expected} is retained");
        let is_earlier = match (read.query.get_watch_position(), read.consistency) {
            (_, Consistency::AtPosition(position)) if matches!(read.query, Query::Results { .. }) => {
                position <= oldest_position
            }
            (Some(position), _) | (_, Consistency::AtPosition(position)) => position < oldest_position,
            (_, Consistency::AtTime(time)) => time < self.evaluator.tables.get_time(oldest_position),
            _ => false,
        };
        require!(is_earlier, Retention, "{read:?} was refused, although {oldest_position} is retained");
        Ok(())
    }

    pub(super) fn check_snapshot(&self, query: &Query, response: &ReadResponse, unfolded: &[Insert]) -> CheckResult {
        let mut expected = self.evaluator.tables.execute_query(query, response.position, unfolded);
        let mut actual = response.result.clone();
        if let (Query::Scan { table, index, range, is_reverse, selection, .. }, QueryResult::Page { rows, remaining }) =
            (query, &mut actual)
        {
            let scan_whole_rows = |range: &KeyRange| {
                self.evaluator.tables.scan_rows(table, index.as_ref(), range, response.position, unfolded)
            };
            let scan = |range: &KeyRange| Some(select_rows(scan_whole_rows(range)?, selection.as_deref()));
            // A page of an index can end once it has read the size limit in whole rows, and no earlier.
            // An unfolded insert has no included fields, so its table's scans may read rows.
            let position = response.position;
            let mut read_rows = (index.as_ref())
                .and_then(|name| self.evaluator.tables.find_table(table, position)?.find_index(name, position))
                .filter(|index| {
                    !is_covered(index, selection.as_deref()) || unfolded.iter().any(|row| row.table == *table)
                })
                .and_then(|_| scan_whole_rows(range))
                .unwrap_or_default();
            let unread_rows = remaining.as_ref().and_then(scan_whole_rows).unwrap_or_default();
            read_rows.retain(|row| unread_rows.iter().all(|unread| unread.key != row.key));
            let mut parts = [rows.clone(), remaining.take().as_ref().and_then(scan).unwrap_or_default()];
            if *is_reverse {
                parts[0].reverse();
                parts.reverse();
            }
            require!(
                scan(range) == Some(parts.concat()),
                SnapshotRead,
                "{response:?} and its remaining range do not partition {query:?}, which has {:?}",
                scan(range)
            );
            if let Some(QueryResult::Page { rows: expected_rows, .. }) = &mut expected
                && (has_reached_size_limit(rows) || has_reached_size_limit(&read_rows))
            {
                expected_rows.truncate(rows.len());
            }
        }
        let tables = &self.evaluator.tables;
        // A count and that of its remaining range add up to the count of the whole range.
        if let QueryResult::Count { row_count, remaining } = &mut actual
            && let Some(remaining) = remaining.take()
        {
            let mut rest = query.clone();
            if let Query::Scan { range, .. } = &mut rest {
                *range = remaining;
            }
            if let Some(QueryResult::Count { row_count: rest_count, .. }) =
                tables.execute_query(&rest, response.position, unfolded)
            {
                *row_count += rest_count;
            }
        }
        let is_purged = match (query, &expected, &actual) {
            // The base of a purge lacks its conflicts, also at the positions from the named one to the purge's entry.
            (&Query::Conflicts { after, limit }, ..) => tables.purges.iter().any(|(_, named)| {
                let query = Query::Conflicts { after: after.max(*named), limit };
                *named <= response.position
                    && tables.execute_query(&query, response.position, unfolded).as_ref() == Some(&actual)
            }),
            (
                _,
                Some(QueryResult::KeyVerdict { verdict: Some(expected), .. }),
                QueryResult::KeyVerdict { verdict: Some(reported), .. },
            ) => super::rejections::is_purged_report(tables, reported, expected),
            _ => false,
        };
        require!(
            is_purged || expected.as_ref() == Some(&actual),
            SnapshotRead,
            "{query:?} returned {response:?}; expected {expected:?}"
        );
        Ok(())
    }

    fn check_session(
        &self,
        read: &StartedRead,
        position: Position,
        unfolded: &[Insert],
        session: &Session,
    ) -> CheckResult {
        require!(position >= read.session_position, ReadYourWrites, "{read:?} returned position {position}");
        let get_insert = |intent_id: &IntentId| match &self.intents[intent_id].operation {
            Operation::Insert(insert) => insert,
            operation => unreachable!("{operation:?} was acknowledged as an insert"),
        };
        for insert in unfolded {
            let is_own = session.stored_inserts.iter().any(|intent_id| get_insert(intent_id) == insert);
            require!(is_own, ReadYourWrites, "{read:?} merged in {insert:?}, which the reader was not acknowledged");
        }
        // Adding the reader's unapplied inserts that were not merged in must not change the result.
        let unapplied = session.stored_inserts[..read.stored_insert_count].iter().filter(|intent_id| {
            self.intents[intent_id].entry.as_ref().is_none_or(|(logged_at, _)| *logged_at > position)
        });
        let all_inserts: Vec<Insert> = unfolded.iter().chain(unapplied.map(get_insert)).cloned().collect();
        if all_inserts.len() > unfolded.len() {
            let [actual, expected] = [unfolded, &all_inserts]
                .map(|inserts| self.evaluator.tables.execute_query(&read.query, position, inserts));
            require!(
                actual == expected,
                ReadYourWrites,
                "{read:?} returned {actual:?} at {position}; expected {expected:?}"
            );
        }
        Ok(())
    }

    /// Linearizes the read at the lowest position that has its result and that is not before
    /// anything revealed when it started. Choosing the lowest never rules out a valid history.
    fn check_linearizable(&mut self, read: &StartedRead, position: Position) -> CheckResult {
        if position >= read.revealed_position {
            return Ok(());
        }
        let is_snapshot = read.consistency == Consistency::StrongSnapshot;
        require!(!is_snapshot, Linearizability, "{read:?} returned the outdated position {position}");
        let tables = &self.evaluator.tables;
        let mut query = read.query.clone();
        // The later pages of a strong scan are read at the position of its first.
        if let (Query::Scan { limit, .. }, Consistency::Strong) = (&mut query, read.consistency) {
            *limit = u32::MAX;
        }
        let result = tables.execute_query(&query, position, &[]);
        let mut candidates = (read.revealed_position.0..=tables.get_position().0).map(Position);
        match candidates.find(|candidate| tables.execute_query(&query, *candidate, &[]) == result) {
            Some(linearization_point) => self.reveal_position(linearization_point),
            None => fail!(Linearizability, "{read:?} returned the outdated {result:?} of position {position}"),
        }
        Ok(())
    }

    fn check_changes(
        &mut self,
        table: &Name,
        range: &KeyRange,
        after: Position,
        response: &ReadResponse,
    ) -> CheckResult {
        let QueryResult::Changes(change_sets) = &response.result else {
            fail!(SnapshotRead, "a watch returned {response:?}")
        };
        require!(response.position >= after, SnapshotRead, "a watch after {after} returned {response:?}");
        require!(
            change_sets.is_sorted_by(|left, right| left.position < right.position),
            SnapshotRead,
            "unordered {response:?}"
        );
        let tables = &self.evaluator.tables;
        let mut expected: Vec<(Position, Change)> = Vec::new();
        let has_passed_drop = tables.is_dropped_between(table, after, response.position);
        require!(!has_passed_drop, DroppedTable, "a watch of {table} after {after} returned {response:?}");
        for (key, versions) in
            tables.iter_tables(table).flat_map(|table| &table.versions).filter(|(key, _)| range.contains(key))
        {
            for (&position, row) in versions.range(after.next()..response.position.next()) {
                let kind = row
                    .clone()
                    .map_or(ChangeKind::Delete, |row| ChangeKind::Put { value: row.value, expires_at: row.expires_at });
                expected.push((position, Change { key: key.clone(), kind }));
            }
        }
        let mut actual: Vec<(Position, Change)> = Vec::new();
        for ChangeSet { position, time, changes } in change_sets {
            let is_in_range = after < *position && *position <= response.position;
            require!(
                is_in_range && *time == tables.get_time(*position),
                SnapshotRead,
                "a watch after {after} returned {response:?}"
            );
            // The model has no write for reclaiming a row that has expired.
            let is_reclaimed = |change: &Change| {
                let stored = tables.get_stored_row(table, &change.key, *position).and_then(Option::as_ref);
                change.kind == ChangeKind::Delete
                    && stored.is_some()
                    && tables.get_row(table, &change.key, *position).is_none()
            };
            actual.extend(
                changes.iter().filter(|change| !is_reclaimed(change)).map(|change| (*position, change.clone())),
            );
        }
        for changes in [&mut expected, &mut actual] {
            changes.sort_by_key(|(position, change)| (*position, change.key.clone()));
        }
        require!(
            actual == expected,
            SnapshotRead,
            "a watch of {table} after {after} returned {actual:?}; expected {expected:?}"
        );
        self.statistics.watched_change_count += actual.len() as u64;
        Ok(())
    }
}

fn has_reached_size_limit(rows: &[Row]) -> bool {
    let sizes = rows.iter().map(|row| get_row_bytes(row) + MAX_ROW_OVERHEAD_BYTES);
    sizes.sum::<usize>() > MAX_PAGE_BYTES
}

pub(super) fn check_page_size(query: &Query, response: &ReadResponse) -> CheckResult {
    let QueryResult::Page { rows, .. } = &response.result else { return Ok(()) };
    let byte_count: usize = rows.iter().rev().skip(1).map(get_row_bytes).sum();
    require!(
        byte_count <= MAX_PAGE_BYTES,
        SnapshotRead,
        "the page of {query:?} has {byte_count} bytes before its last row"
    );
    Ok(())
}

fn get_row_bytes(row: &Row) -> usize {
    row.key.as_bytes().len() + row.value.as_bytes().len()
}

#[cfg(test)]
mod tests {
    use slotdb_format::model::{Key, ScanOutput, Selection};
    use slotdb_format::time::Timestamp;

    use super::*;
    use crate::oracle::tables::{Index, Table};
    use crate::workload::create_value;

    /// Checks a page that selects `field` and ends after `row_count` of 6 rows of 1 MiB. The index includes `cents`.
    fn check_short_page(field: &str, row_count: i64) -> CheckResult {
        let (position, padding) = (Position(1), "p".repeat(1 << 20));
        let create_row = |number: i64| {
            let value = create_value([("cents", 1.0), ("event", number as f64), ("fee", 1.0), (&padding, 0.0)]);
            Row { key: number.into(), value, version: position, expires_at: None }
        };
        let index = Index { path: "event".into(), is_unique: true, included_paths: vec!["cents".into()] };
        let versions = (0..6).map(|number| (number.into(), [(position, Some(create_row(number)))].into())).collect();
        let table = Table { indexes: [("event".into(), index)].into(), versions, ..Table::default() };
        let mut oracle = Oracle::default();
        oracle.evaluator.tables.tables.insert("refunds".into(), table);
        oracle.evaluator.tables.times.push(Timestamp(1));

        let selection = Selection { filters: Vec::new(), output: ScanOutput::Fields(vec![vec![field.to_owned()]]) };
        let rows = select_rows((0..row_count).map(create_row).collect(), Some(&selection));
        let remaining = Some(KeyRange { start: Key::from(row_count).as_bytes().clone(), ..KeyRange::all() });
        let query = Query::Scan {
            table: "refunds".into(),
            index: Some("event".into()),
            range: KeyRange::all(),
            is_reverse: false,
            limit: 100,
            selection: Some(selection.into()),
        };
        let result = QueryResult::Page { rows, remaining };
        oracle.check_snapshot(&query, &ReadResponse { position, time: Timestamp(1), result }, &[])
    }

    #[test]
    fn page_of_an_index_may_be_short_only_after_it_has_read_the_size_limit_in_rows() {
        assert!(check_short_page("fee", 4).is_ok());
        assert!(check_short_page("fee", 3).is_err());
        assert!(check_short_page("cents", 4).is_err(), "a scan of included fields reads no row");
        assert!(check_short_page("cents", 6).is_ok());
    }
}
