//! Reads the archived batches after a position, ahead of its caller. It skips the spans that its filter rules out.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{CommittedBatch, LogHead, LogPoint};

use super::reader::{ArchiveReader, SectionRead};
use super::section::Section;
use super::span::{Span, SpanKind};
use crate::ports::StorageError;

const MAX_CONCURRENT_READS: usize = 32;

/// Which batches a scan must return. It may return others.
#[derive(Clone, Debug)]
pub struct BatchFilter {
    /// `None` selects every batch.
    pub keyspaces: Option<Vec<KeyspaceId>>,
    /// The scan ends with the block that determines this point, whatever that block writes.
    pub end: Option<LogPoint>,
    /// The entries that are requested ahead of the caller.
    pub readahead_bytes: u64,
}

pub struct ArchiveScan {
    reader: ArchiveReader,
    filter: BatchFilter,
    /// The selected spans that have not been entered, in log order.
    pending: VecDeque<PendingSpan>,
    /// The rest of the current block, each batch with the head before it.
    batches: VecDeque<(LogHead, CommittedBatch)>,
    end: Option<LogHead>,
}

struct PendingSpan {
    span: Span,
    /// Only the entries after this position are returned.
    after: Position,
    read: Option<MaybeDone<SectionRead>>,
}

impl Default for BatchFilter {
    fn default() -> Self {
        Self { keyspaces: None, end: None, readahead_bytes: 16 << 20 }
    }
}

impl BatchFilter {
    fn selects_span(&self, span: &Span) -> bool {
        let is_past_end = self.end.is_some_and(|end| end.is_determined_by(&span.start));
        let has_end = self.end.is_some_and(|end| end.is_determined_by(&span.end));
        !is_past_end && (has_end || self.keyspaces.as_ref().is_none_or(|keyspaces| span.may_write_any(keyspaces)))
    }
}

impl ArchiveScan {
    /// Scans `roots` from `after` up to their first gap.
    pub fn new<'a>(
        reader: ArchiveReader,
        roots: impl IntoIterator<Item = &'a Span>,
        mut after: Position,
        filter: BatchFilter,
    ) -> Self {
        let (mut pending, mut end) = (VecDeque::new(), None);
        for span in roots {
            if (span.start.position..span.end.position).contains(&after) {
                pending.extend(filter.selects_span(span).then(|| PendingSpan {
                    span: span.clone(),
                    after,
                    read: None,
                }));
                (after, end) = (span.end.position, Some(span.end));
            }
        }
        Self { reader, filter, pending, batches: VecDeque::new(), end }
    }

    /// The end of the scanned roots. `None` if they lack the scan's first entry.
    pub fn get_end(&self) -> Option<LogHead> {
        self.end
    }

    /// The next batch and the head before it. A call after an error, or after a dropped future, continues the scan.
    pub async fn read_batch(&mut self) -> Result<Option<(LogHead, CommittedBatch)>, StorageError> {
        while self.batches.is_empty() && !self.pending.is_empty() {
            poll_fn(|context| self.poll_next_section(context)).await?;
        }
        Ok(self.batches.pop_front())
    }

    /// Enters the first block, or replaces a span by its children. Damage is reported after the batches before it.
    fn poll_next_section(&mut self, context: &mut Context<'_>) -> Poll<Result<(), StorageError>> {
        let (mut requested_bytes, mut ready_index) = (0, None);
        for (index, PendingSpan { span, read, .. }) in self.pending.iter_mut().enumerate().take(MAX_CONCURRENT_READS) {
            let read = read.get_or_insert_with(|| maybe_done(self.reader.start_read(span)));
            let _ = read.poll_unpin(context);
            if matches!((index, read), (0, MaybeDone::Done(_)) | (_, MaybeDone::Done(Ok(Section::Spans(_))))) {
                ready_index = Some(index);
                break;
            }
            requested_bytes += if span.kind == SpanKind::Block { span.log_bytes } else { 0 };
            if requested_bytes >= self.filter.readahead_bytes {
                break;
            }
        }
        let Some(index) = ready_index else { return Poll::Pending };
        let result = self.pending[index].read.take().and_then(|mut read| Pin::new(&mut read).take_output());
        let section = result.expect("the read is done");
        let section = section.inspect_err(|_| self.reader.forget_section(&self.pending[index].span))?;
        let PendingSpan { span, after, .. } = self.pending.remove(index).expect("the index is valid");
        match section {
            Section::Spans(children) => {
                let is_selected = |child: &&Span| child.end.position > after && self.filter.selects_span(child);
                for child in children.iter().filter(is_selected).rev() {
                    self.pending.insert(index, PendingSpan { span: child.clone(), after, read: None });
                }
            }
            Section::Batches(batches) => {
                let previous_heads = std::iter::once(span.start).chain(batches.iter().map(CommittedBatch::get_head));
                let pairs = previous_heads.zip(&*batches).filter(|(_, batch)| batch.get_head().position > after);
                self.batches.extend(pairs.map(|(previous, batch)| (previous, batch.clone())));
            }
        }
        Poll::Ready(Ok(()))
    }
}
