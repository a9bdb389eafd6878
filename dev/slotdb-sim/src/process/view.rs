//! A view of the first range of a watch. Each of its reads must pass the checks of a `Local` scan.

use slotdb_client::{Client, ViewRows, WatchProgress};
use slotdb_format::ids::Position;
use slotdb_format::limits::MAX_PAGE_ROWS;
use slotdb_format::model::{
    Consistency, KeyRange, Name, Query, QueryResult, ReadResponse, TableChange, TableChangeSet,
};
use slotdb_format::time::Timestamp;

use super::Context;
use crate::oracle::{CheckResult, Oracle, Session, require};

pub struct View {
    table: Name,
    range: KeyRange,
    rows: ViewRows,
    /// The position and the time of the last page. `None` until the watch is open.
    page_end: Option<(Position, Timestamp)>,
}

impl View {
    /// Starts with the model's rows. `None` for a watch that cannot keep a view.
    pub fn new(query: &Query, oracle: &Oracle) -> Option<Self> {
        let Query::Watch(watch) = query else { return None };
        let (table, range) =
            watch.ranges.first().filter(|_| watch.skipped_count == 0 && !watch.include_previous)?.clone();
        let rows = ViewRows::new(oracle.list_rows(&create_scan(&table, &range), watch.after)?);
        Some(Self { table, range, rows, page_end: None })
    }

    /// Also checks that coalescing the page leaves each row with its last change.
    pub fn apply_page(&mut self, page: &ReadResponse) -> CheckResult {
        self.page_end = Some((page.position, page.time));
        let QueryResult::Watch { change_sets, .. } = &page.result else { return Ok(()) };
        let coalesced = TableChangeSet::coalesce_change_sets(change_sets.clone()).map_or(Vec::new(), |set| set.changes);
        let changes = || change_sets.iter().flat_map(|set| set.changes.iter().map(|change| (set.position, change)));
        for (position, change) in changes() {
            let is_same_row = |other: &&TableChange| (&other.table, &other.key) == (&change.table, &change.key);
            let expected = changes().map(|(_, other)| other).rfind(is_same_row);
            require!(
                coalesced.iter().filter(is_same_row).eq(expected),
                SnapshotRead,
                "{page:?} was coalesced to {coalesced:?}"
            );
            if change.table == self.table && self.range.contains(&change.key) {
                self.rows.apply_change(position, change.clone());
            }
        }
        Ok(())
    }

    pub fn check_read(
        &self,
        client: &Client,
        progress: WatchProgress,
        session: &mut Session,
        context: &mut Context,
    ) -> CheckResult {
        let Some(page_end) = self.page_end.filter(|_| !client.list_unfolded_tables().contains(&self.table)) else {
            return Ok(());
        };
        let (position, time) = page_end.max((progress.position, progress.time));
        let (progress, now) = (WatchProgress { position, time, ..progress }, context.environment.get_time());
        let min_position = client.get_last_position();
        let Some(rows) = self.rows.read_rows(&progress, now, min_position) else { return Ok(()) };
        context.oracle.statistics.view_read_count += 1;
        let read = context.oracle.start_read(create_scan(&self.table, &self.range), Consistency::Local, session);
        let response = ReadResponse { position, time, result: QueryResult::Page { rows, remaining: None } };
        context.oracle.check_read_of_any_size(&read, &response, &[], session)
    }
}

fn create_scan(table: &Name, range: &KeyRange) -> Query {
    let (table, range) = (table.clone(), range.clone());
    Query::Scan { table, index: None, range, is_reverse: false, limit: MAX_PAGE_ROWS as u32, selection: None }
}
