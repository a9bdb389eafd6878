//! The rows of a watch's ranges at one position, as the parts of its first change set.

use slotdb_format::model::{Name, OwnInserts, QueryResult, ReadResponse, Row, ScanOutput, WatchQuery};

use super::{Database, Pages, Scan, create_mismatch_error};
use crate::{Consistency, KeyRange, Position, Result, TableChange, TableChangeKind, TableChangeSet};

pub(super) struct SnapshotReader {
    database: Database,
    query: WatchQuery,
    /// Into the ranges of `query`.
    range_index: usize,
    /// Of that range.
    pages: Option<Pages>,
}

impl SnapshotReader {
    pub fn new(database: &Database, query: WatchQuery) -> Self {
        Self { database: database.with_slow_pages(), query, range_index: 0, pages: None }
    }

    /// The position must be current for every range. An insert that is not in the log would later be a change too.
    fn select_consistency(&mut self) {
        let database = &mut self.database;
        database.consistency = match (database.consistency, &self.query.ranges[..]) {
            // The rules of a scan hold for all pages of its own range.
            (Consistency::Local, [(table, _)]) if !database.sessions.has_unfolded_inserts(table) => Consistency::Local,
            (consistency, _) => consistency.get_rules().snapshot_consistency,
        };
        database.merges_unfolded = database.consistency.get_rules().own_inserts == OwnInserts::AwaitFold;
    }

    pub fn is_finished(&self) -> bool {
        self.range_index >= self.query.ranges.len()
    }

    /// The next part, as a response to a watch from position 0. After an error it is read again, and after a dropped
    /// future its read continues.
    pub async fn read_part(&mut self) -> Result<ReadResponse> {
        self.query.validate()?;
        if self.pages.is_none() {
            self.select_consistency();
        }
        let (earlier_ranges, [(table, range), ..]) = self.query.ranges.split_at(self.range_index) else {
            return Err(create_mismatch_error());
        };
        let pages = self.pages.get_or_insert_with(|| {
            let outputs = self.query.fields.clone().map(ScanOutput::Fields).into_iter();
            let scan = outputs.fold(Scan::new(table, range.clone()), Scan::with_output);
            self.database.scan_incrementally(scan).with_kept_reads()
        });
        let page = pages.next_page().await?.ok_or_else(create_mismatch_error)?;
        let rows = page.rows.into_iter().filter(|row| !is_covered(earlier_ranges, table, row));
        let changes = rows.map(|Row { key, value, expires_at, .. }| TableChange {
            table: table.clone(),
            key,
            kind: TableChangeKind::Put { value, expires_at },
            previous: None,
        });
        let change_sets = vec![TableChangeSet { position: page.position, time: page.time, changes: changes.collect() }];
        self.database.consistency = Consistency::AtPosition(page.position);
        self.range_index += usize::from(self.pages.take_if(|pages| pages.is_finished()).is_some());
        let position = if self.is_finished() { page.position } else { Position(0) };
        let result = QueryResult::Watch { change_sets, is_partial: !self.is_finished() };
        Ok(ReadResponse { position, time: page.time, result })
    }
}

fn is_covered(ranges: &[(Name, KeyRange)], table: &Name, row: &Row) -> bool {
    ranges.iter().any(|(other, range)| other == table && range.contains(&row.key))
}
