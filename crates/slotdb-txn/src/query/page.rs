//! Builds the page of a scan from the rows that it examines, and decides when it ends.
//!
//! Invariant: the work for one page is bounded, however few rows its selection passes.

use std::ops::{ControlFlow, Range};

use slotdb_format::block::{RecordHeader, RecordRef, RowBlock};
use slotdb_format::limits::MAX_PAGE_BYTES;
use slotdb_format::model::json::CandidateSearch;
use slotdb_format::model::{Row, RowSelector, ScanOutput, SelectedValue, Selection};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::EncodedPage;

/// The initial size of a page's buffer is this much for each row of its limit, up to `MAX_INITIAL_ROWS`.
const INITIAL_ROW_BYTES: usize = 64;
const MAX_INITIAL_ROWS: usize = 256;
/// A page ends early once it has crossed this much stored data, which includes overwritten, deleted and expired rows,
/// or once its selection has evaluated as much.
pub(super) const MAX_SCANNED_BYTES: usize = 8 * MAX_PAGE_BYTES;

pub(super) struct PageBuilder<'a> {
    pub page: EncodedPage,
    /// `None` if every row is returned whole.
    selector: Option<RowSelector<'a>>,
    /// Otherwise the blocks may lack their large values.
    pub reads_values: bool,
    /// Whether each row that is examined is also returned.
    pub returns_every_row: bool,
    limit: usize,
}

impl<'a> PageBuilder<'a> {
    pub fn new(selection: Option<&'a Selection>, limit: usize) -> Self {
        let mut page = EncodedPage::with_capacity(limit.min(MAX_INITIAL_ROWS) * INITIAL_ROW_BYTES);
        page.counted_rows = selection.filter(|selection| selection.output == ScanOutput::Count).map(|_| 0);
        Self {
            returns_every_row: page.counted_rows.is_none()
                && selection.is_none_or(|selection| selection.filters.is_empty()),
            page,
            selector: selection.map(RowSelector::new),
            reads_values: selection.is_none_or(Selection::reads_values),
            limit,
        }
    }

    /// Calls `visit` with those of `indexes` whose entries may pass the filters, until it breaks.
    #[inline]
    pub fn visit_candidates(
        &mut self,
        block: &RowBlock,
        indexes: Range<usize>,
        mut visit: impl FnMut(&mut Self, usize) -> ControlFlow<()>,
    ) -> ControlFlow<usize> {
        if indexes.is_empty() {
            return ControlFlow::Continue(());
        }
        let bytes = block.get_encoded_entries(indexes.clone());
        let (mut search, mut start) = (CandidateSearch::new(bytes), 0);
        for index in indexes {
            let candidate =
                self.selector.as_mut().map_or(start, |selector| selector.find_candidate(&mut search, start));
            if candidate == bytes.len() {
                break;
            }
            start += block.get_encoded_entry(index).len();
            if candidate < start {
                visit(self, index).map_break(|()| index)?;
            }
        }
        ControlFlow::Continue(())
    }

    /// Examines the entry at `index` of `block`, which is a row at the snapshot's time.
    #[inline]
    pub fn add_entry(&mut self, block: &RowBlock, index: usize) {
        let visible_until = block.get_visible_until(index);
        let Some(selector) = &mut self.selector else {
            return self.page.append_encoded_row(block.get_encoded_entry(index), visible_until);
        };
        if !self.reads_values {
            if !self.count_rows(1, visible_until)
                && let Some(RecordHeader { version, expires_at, .. }) = block.get_header(index)
            {
                self.page.append_json_row(block.get_key(index), b"{}", version, expires_at);
            }
        } else {
            let (text, version, expires_at) = match block.get_record_ref(index) {
                RecordRef::Json { value, version, expires_at } => (value.0, version, expires_at),
                RecordRef::Bytes { version, expires_at, .. } => (&[][..], version, expires_at),
                RecordRef::Tombstone { .. } | RecordRef::Removed => return,
            };
            match selector.select_text(text) {
                Some(SelectedValue::Fields(text)) => {
                    self.page.append_json_row(block.get_key(index), text, version, expires_at)
                }
                Some(SelectedValue::Whole) if self.page.counted_rows.is_some() => _ = self.count_rows(1, visible_until),
                Some(SelectedValue::Whole) => {
                    self.page.append_encoded_row(block.get_encoded_entry(index), visible_until)
                }
                None => {}
            }
        }
    }

    pub fn add_row(&mut self, mut row: Row) {
        if let Some(selector) = &mut self.selector {
            let Some(value) = selector.select_value(row.value) else { return };
            row.value = value;
        }
        if !self.count_rows(1, row.expires_at.unwrap_or(Timestamp(u64::MAX))) {
            self.page.append_row(&row);
        }
    }

    /// Returns `false` unless the scan is a count.
    #[inline]
    pub fn count_rows(&mut self, row_count: usize, visible_until: Timestamp) -> bool {
        let Some(counted_rows) = &mut self.page.counted_rows else { return false };
        *counted_rows += row_count as u64;
        self.page.visible_until = self.page.visible_until.min(visible_until);
        true
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.page.get_row_count() >= self.limit
            || self.page.get_size_bytes() > MAX_PAGE_BYTES
            || self.selector.as_ref().is_some_and(|selector| selector.get_evaluated_bytes() > MAX_SCANNED_BYTES)
    }
}
