//! The recorded pages, each with the position at which the log must have its rows.
//!
//! A page's expected digest is the sum of the digests that the shards, or the logged orders, give for its range.

use bytes::Bytes;
use rayon::prelude::*;
use slotdb_format::ids::Position;
use slotdb_format::time::Timestamp;

use super::intents::LogIndex;
use super::model::RowChange;
use super::shards::Shards;
use super::{CheckerArgs, ViolationKind, Violations, get_real_time_bound};
use crate::history::{History, Page, ReadResult, RowsDigest, Table};

/// A page that must equal the log at `position`, or else is a violation of this kind.
pub struct ExpectedPage<'a> {
    pub position: Position,
    pub time: Timestamp,
    pub page: &'a Page,
    kind: ViolationKind,
}

pub struct ExpectedPages<'a> {
    /// In ascending order of position.
    pub pages: Vec<ExpectedPage<'a>>,
    /// For the table of orders and each of its indexes.
    order_intervals: Vec<(Table, Intervals)>,
}

/// The bounds of a table's pages in ascending order, each with the pages that cover the keys up to the next.
type Intervals = Vec<(Bytes, Vec<usize>)>;

impl<'a> ExpectedPages<'a> {
    /// A page must match the log at its own position. If that is below its bound, the rows must be
    /// unchanged at the bound too: the read is then equivalent to one at the bound.
    pub fn new(history: &'a History, args: &CheckerArgs, log: &LogIndex) -> Self {
        let mut pages = Vec::new();
        for record in &history.reads {
            let ReadResult::Page(page) = &record.result else { continue };
            let mut add_page =
                |position, kind| pages.push(ExpectedPage { position, time: log.get_time(position), page, kind });
            add_page(page.position, ViolationKind::WrongRead);
            let bound = match page.is_strong {
                true => get_real_time_bound(history, args, &record.timing, record.seen_position),
                false => record.seen_position,
            };
            if page.position < bound {
                add_page(bound, ViolationKind::OrderViolation);
            }
        }
        pages.par_sort_unstable_by_key(|expected| expected.position);
        let tables = [Table::Orders].iter().chain(history.get_indexes());
        let order_intervals = tables.map(|&table| (table, create_intervals(&pages, table))).collect();
        Self { pages, order_intervals }
    }

    /// Calls `add_digest` with the index of each page that must have the order that `change` wrote at `position`.
    /// That includes the pages of indexes, whatever index entries the log has.
    pub fn add_order(&self, change: &RowChange, position: Position, mut add_digest: impl FnMut(usize, RowsDigest)) {
        for (table, intervals) in
            self.order_intervals.iter().filter(|(table, _)| *table == Table::Orders || change.is_indexed())
        {
            let key = table.create_sort_key(&change.key);
            let count = intervals.partition_point(|(start, _)| start <= key.as_bytes());
            let page_indexes = intervals[..count].last().into_iter().flat_map(|(_, page_indexes)| page_indexes);
            for &page_index in page_indexes.filter(|&&page_index| position <= self.pages[page_index].position) {
                add_digest(page_index, change.compute_digest(position));
            }
        }
    }

    /// For each shard, the indexes of the pages that can have its rows, in ascending order.
    pub fn group_by_shard(&self, shards: &Shards) -> Vec<Vec<usize>> {
        let mut groups = vec![Vec::new(); shards.get_count()];
        for (page_index, ExpectedPage { page, .. }) in self.pages.iter().enumerate() {
            shards.locate_range(page.table, &page.range).for_each(|shard_index| groups[shard_index].push(page_index));
        }
        groups
    }

    /// `digests` has the expected digest of each page, and the log ends at `last_position`.
    pub fn check_digests(&self, digests: &[RowsDigest], last_position: Position, violations: &mut Violations) {
        for (&ExpectedPage { position, time, page, kind }, digest) in self.pages.iter().zip(digests) {
            if position <= last_position && *digest != page.digest {
                violations.add(kind, format_args!("position {position} at {time:?} has {digest:?}, unlike {page:?}"));
            } else if position > last_position && kind == ViolationKind::WrongRead {
                violations.add(kind, format_args!("the log ends at {last_position}, before {page:?}"));
            }
        }
    }
}

fn create_intervals(pages: &[ExpectedPage<'_>], table: Table) -> Intervals {
    let pages = pages.iter().map(|expected| expected.page).enumerate().filter(|(_, page)| page.table == table);
    let bounds = pages.clone().flat_map(|(_, page)| [&page.range.start, &page.range.end]);
    let mut intervals: Intervals = bounds.map(|bound| (bound.clone(), Vec::new())).collect();
    intervals.sort_unstable();
    intervals.dedup();
    for (page_index, page) in pages {
        let first_index = intervals.partition_point(|(start, _)| *start < page.range.start);
        let covered = intervals[first_index..].iter_mut().take_while(|(start, _)| *start < page.range.end);
        covered.for_each(|(_, page_indexes)| page_indexes.push(page_index));
    }
    intervals
}
