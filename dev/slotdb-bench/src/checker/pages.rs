//! The recorded pages, each with the position at which the log must have its rows.
//!
//! A page's expected digest is the sum of the digests that the shards, or the logged orders, give for its range.

use bytes::Bytes;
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
    /// The bounds of the pages of orders in ascending order, each with the pages that cover the keys up to the next.
    order_intervals: Vec<(Bytes, Vec<usize>)>,
}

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
        pages.sort_unstable_by_key(|expected| expected.position);
        let order_pages =
            pages.iter().map(|expected| expected.page).enumerate().filter(|(_, page)| page.table == Table::Orders);
        let bounds = order_pages.clone().flat_map(|(_, page)| [&page.range.start, &page.range.end]);
        let mut order_intervals: Vec<(Bytes, Vec<usize>)> = bounds.map(|bound| (bound.clone(), Vec::new())).collect();
        order_intervals.sort_unstable();
        order_intervals.dedup();
        for (page_index, page) in order_pages {
            let first_index = order_intervals.partition_point(|(start, _)| *start < page.range.start);
            let covered = order_intervals[first_index..].iter_mut().take_while(|(start, _)| *start < page.range.end);
            covered.for_each(|(_, page_indexes)| page_indexes.push(page_index));
        }
        Self { pages, order_intervals }
    }

    /// Calls `add_digest` with the index of each page that must have the order that `change` wrote at `position`.
    pub fn add_order(&self, change: &RowChange, position: Position, mut add_digest: impl FnMut(usize, RowsDigest)) {
        let count = self.order_intervals.partition_point(|(start, _)| start <= change.key.as_bytes());
        let page_indexes = self.order_intervals[..count].last().into_iter().flat_map(|(_, page_indexes)| page_indexes);
        for &page_index in page_indexes.filter(|&&page_index| position <= self.pages[page_index].position) {
            add_digest(page_index, change.compute_digest(position));
        }
    }

    /// For each shard, the indexes of the pages that can have its rows, in ascending order.
    pub fn group_by_shard(&self, shards: &Shards) -> Vec<Vec<usize>> {
        let mut groups = vec![Vec::new(); shards.get_count()];
        for (page_index, ExpectedPage { page, .. }) in self.pages.iter().enumerate() {
            shards
                .locate_range(page.table, &page.range)
                .into_iter()
                .for_each(|shard_index| groups[shard_index].push(page_index));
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
