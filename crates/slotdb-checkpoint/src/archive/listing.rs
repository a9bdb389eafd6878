//! Finds the data objects that only a damaged checkpoint or a damaged group names.
//!
//! Invariant: an object counts only if the hash chain runs through it between two known heads.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use slotdb_format::ids::Position;
use slotdb_format::log::LogHead;

use super::reader::ArchiveReader;
use super::section::decode_block_with_length;
use super::span::{ARCHIVE_DIRECTORY, Archive, ArchiveName, Root, Span, SpanKind};
use crate::collect_listed::parse_name_with_id;
use crate::ports::{CheckpointBucket, StorageError};

/// The stored archive objects, by the position in their names.
pub(crate) struct ArchiveListing(BTreeMap<Position, Vec<ArchiveName>>);

impl ArchiveListing {
    pub async fn list_objects(bucket: &impl CheckpointBucket) -> Result<Self, StorageError> {
        let objects: Vec<_> = bucket.list_objects(ARCHIVE_DIRECTORY, None).try_collect().await?;
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for (number, id) in objects.iter().filter_map(|object| parse_name_with_id(ARCHIVE_DIRECTORY, &object.path)) {
            names.entry(Position(number)).or_default().push(ArchiveName { position: Position(number), id });
        }
        Ok(Self(names))
    }

    pub fn has_object_from(&self, position: Position) -> bool {
        self.0.range(position..).next().is_some()
    }

    /// Replaces the span of `archive` whose list is the object at `group_path` by the blocks of the data objects below it.
    /// Returns whether it did.
    pub async fn replace_group(
        &self,
        bucket: &impl CheckpointBucket,
        reader: &ArchiveReader,
        archive: &mut Archive,
        group_path: &str,
    ) -> Result<bool, StorageError> {
        let Some(name) = self.0.values().flatten().find(|name| name.to_string() == group_path) else {
            return Ok(false);
        };
        // A group is named by its last position, so the search descends only through the groups above it.
        let is_above = |Root { span, .. }: &Root| {
            span.kind == SpanKind::Group && (span.start.position..span.end.position).contains(&name.position)
        };
        while let Some(index) = archive.roots.iter().position(is_above) {
            let span = archive.roots[index].span.clone();
            if span.name == *name {
                let Some(blocks) = self.find_chain(bucket, span.start, span.end).await? else { return Ok(false) };
                archive.roots.splice(index..=index, blocks);
                return Ok(true);
            }
            let children = reader.read_children(&span).await?;
            archive.roots.splice(index..=index, children.iter().map(|span| Root { level: 0, span: span.clone() }));
        }
        Ok(false)
    }

    /// The blocks of the consecutive objects that lead from `start` to `end`, if there are any.
    async fn find_chain(
        &self,
        bucket: &impl CheckpointBucket,
        mut start: LogHead,
        end: LogHead,
    ) -> Result<Option<Vec<Root>>, StorageError> {
        let mut chain = Vec::new();
        while start != end {
            let is_on_chain = |last: &LogHead, _: &[LogHead]| *last == end || last.position < end.position;
            let blocks = self.find_longest_object(bucket, start, None, is_on_chain).await?;
            let Some(last) = blocks.last() else { return Ok(None) };
            start = last.span.end;
            chain.extend(blocks);
        }
        Ok(Some(chain))
    }

    /// If a root of `archive` is deleted, puts each merged object before the roots that it replaces.
    pub async fn add_merged_objects(
        &self,
        bucket: &impl CheckpointBucket,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        if archive.iter_roots().all(|span| self.get_names(span.name.position).contains(&span.name)) {
            return Ok(());
        }
        let ends = Vec::from_iter(archive.iter_roots().map(|span| span.end));
        for root in std::mem::take(&mut archive.roots) {
            if root.span.kind != SpanKind::Group {
                archive.roots.extend(self.find_blocks(bucket, root.span.start, Some(root.span.name), &ends).await?);
            }
            archive.roots.push(root);
        }
        Ok(())
    }

    /// Starts `archive` at `start`, with the copy of the object that it lies in. Returns `false`, and changes nothing,
    /// if no object continues `start`.
    pub async fn start_archive(
        &self,
        bucket: &impl CheckpointBucket,
        reader: &ArchiveReader,
        archive: &mut Archive,
        start: LogHead,
    ) -> Result<bool, StorageError> {
        let Some(span) = reader.find_object(archive, start.position).await? else { return Ok(false) };
        let ends = Vec::from_iter([&span].into_iter().chain(archive.iter_roots()).map(|span| span.end));
        let blocks = self.find_blocks(bucket, start, Some(span.name), &ends).await?;
        if blocks.is_empty() && span.start != start {
            return Ok(false);
        }
        archive.trim_roots(start.position);
        archive.roots.splice(..0, blocks);
        Ok(true)
    }

    fn get_names(&self, position: Position) -> &[ArchiveName] {
        self.0.get(&position).map_or(&[], Vec::as_slice)
    }

    /// The blocks of the longest object but `replaced_name` that leads from `start` to one of `ends`, or past the last.
    async fn find_blocks(
        &self,
        bucket: &impl CheckpointBucket,
        start: LogHead,
        replaced_name: Option<ArchiveName>,
        ends: &[LogHead],
    ) -> Result<Vec<Root>, StorageError> {
        let is_on_chain = |end: &LogHead, heads: &[LogHead]| {
            ends.contains(end) || ends.last().is_some_and(|last| heads.contains(last))
        };
        self.find_longest_object(bucket, start, replaced_name, is_on_chain).await
    }

    /// The blocks of the longest object but `replaced_name` that continues `start`. `is_on_chain` gets the end and all
    /// heads of each.
    async fn find_longest_object(
        &self,
        bucket: &impl CheckpointBucket,
        start: LogHead,
        replaced_name: Option<ArchiveName>,
        is_on_chain: impl Fn(&LogHead, &[LogHead]) -> bool,
    ) -> Result<Vec<Root>, StorageError> {
        let (mut longest_blocks, mut longest_end) = (Vec::new(), start.position);
        for &name in self.get_names(start.position).iter().filter(|name| Some(**name) != replaced_name) {
            let Some(object) = bucket.get_object(&name.to_string()).await? else { continue };
            let Some((blocks, heads)) = decode_blocks(name, &object.bytes, start) else { continue };
            let end = heads[heads.len() - 1];
            if is_on_chain(&end, &heads) && end.position > longest_end {
                (longest_blocks, longest_end) = (blocks, end.position);
            }
        }
        Ok(longest_blocks)
    }
}

/// The blocks in `bytes`, and every head from `start` on. `None` if their batches do not continue `start`.
fn decode_blocks(name: ArchiveName, bytes: &[u8], start: LogHead) -> Option<(Vec<Root>, Vec<LogHead>)> {
    let (mut blocks, mut heads, mut end, mut offset) = (Vec::new(), vec![start], start, 0);
    while let Ok((batches, length)) = decode_block_with_length(&bytes[offset..]) {
        let start = end;
        for batch in &batches {
            end = batch.header.is_valid_successor(&end).then(|| batch.get_head())?;
            heads.push(end);
        }
        let log_bytes = batches.iter().map(|batch| batch.get_byte_count() as u64).sum();
        let (stored_bytes, section) = (length as u64, offset as u64..(offset + length) as u64);
        let span = Span { start, end, log_bytes, stored_bytes, keyspaces: None, kind: SpanKind::Block, name, section };
        blocks.push(Root { level: 0, span });
        offset += length;
    }
    Some((blocks, heads))
}
