//! Divides the archive into parts that readers at different positions agree on, so that they can share their work.

use slotdb_format::ids::{KeyspaceId, Position};

use super::reader::ArchiveReader;
use super::span::{Archive, Span};
use crate::ports::StorageError;

impl ArchiveReader {
    /// The start and the end of the part that has the entry after `position`, if `archive` has that entry. A part is one
    /// data object, or several of one group with at most `max_bytes` of entries. If it writes none of `keyspaces`, it
    /// also has the following spans that write none.
    pub async fn find_part(
        &self,
        archive: &Archive,
        position: Position,
        keyspaces: &[KeyspaceId],
        max_bytes: u64,
    ) -> Result<Option<(Position, Position)>, StorageError> {
        let mut children;
        let mut spans = Vec::from_iter(archive.iter_roots());
        loop {
            let Some(found_index) = spans.iter().position(|span| span.end.position > position) else { return Ok(None) };
            if spans[found_index].start.position > position {
                return Ok(None);
            }
            let is_continued = |index: usize| spans[index].start.position == spans[index - 1].end.position;
            let (mut start_index, mut end_index, mut byte_count) = (0, 1, spans[0].log_bytes);
            while let Some(span) = spans.get(end_index) {
                byte_count += span.log_bytes;
                if byte_count > max_bytes
                    || span.is_group()
                    || spans[start_index].is_group()
                    || !is_continued(end_index)
                {
                    if end_index > found_index {
                        break;
                    }
                    (start_index, byte_count) = (end_index, span.log_bytes);
                }
                end_index += 1;
            }
            let is_skipped = |span: &&Span| !span.may_write_any(keyspaces);
            if spans[start_index..end_index].iter().all(is_skipped) {
                while spans.get(end_index).is_some_and(is_skipped) && is_continued(end_index) {
                    end_index += 1;
                }
            } else if spans[found_index].is_group() {
                children = self.read_children(&spans[found_index].clone()).await?;
                spans = children.iter().collect();
                continue;
            }
            return Ok(Some((spans[start_index].start.position, spans[end_index - 1].end.position)));
        }
    }
}
