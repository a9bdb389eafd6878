//! Finds the data objects that only a damaged checkpoint names.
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

    /// Adds the object that holds all the batches from `start` to `end`, which `archive` lacks, if there is one.
    pub async fn add_archived_slots(
        &self,
        bucket: &impl CheckpointBucket,
        archive: &mut Archive,
        start: LogHead,
        end: LogHead,
    ) -> Result<(), StorageError> {
        let blocks = self.find_blocks(bucket, start, None, &list_ends(archive, Some(end))).await?;
        let index = archive.roots.partition_point(|root| root.span.end.position <= start.position);
        archive.roots.splice(index..index, blocks);
        Ok(())
    }

    /// If a root of `archive` is deleted, puts each merged object before the roots that it replaces.
    pub async fn add_merged_objects(
        &self,
        bucket: &impl CheckpointBucket,
        archive: &mut Archive,
        unarchived_end: Option<LogHead>,
    ) -> Result<(), StorageError> {
        if archive.iter_roots().all(|span| self.get_names(span.name.position).contains(&span.name)) {
            return Ok(());
        }
        let ends = list_ends(archive, unarchived_end);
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
        let (mut longest_blocks, mut longest_end) = (Vec::new(), start.position);
        for &name in self.get_names(start.position).iter().filter(|name| Some(**name) != replaced_name) {
            let Some(object) = bucket.get_object(&name.to_string()).await? else { continue };
            let Some((blocks, heads)) = decode_blocks(name, &object.bytes, start) else { continue };
            let end = heads[heads.len() - 1];
            let is_on_chain = ends.contains(&end) || ends.last().is_some_and(|last| heads.contains(last));
            if is_on_chain && end.position > longest_end {
                (longest_blocks, longest_end) = (blocks, end.position);
            }
        }
        Ok(longest_blocks)
    }
}

/// The ends of the roots of `archive`, and `unarchived_end`, in log order.
fn list_ends(archive: &Archive, unarchived_end: Option<LogHead>) -> Vec<LogHead> {
    let mut ends = Vec::from_iter(archive.iter_roots().map(|span| span.end).chain(unarchived_end));
    ends.sort_by_key(|end| end.position);
    ends
}

/// The blocks in `bytes`, and every head from `start` on. `None` if their batches do not continue `start`.
fn decode_blocks(name: ArchiveName, bytes: &[u8], start: LogHead) -> Option<(Vec<Root>, Vec<LogHead>)> {
    let (mut blocks, mut heads, mut end, mut offset) = (Vec::new(), vec![start], start, 0);
    while let Ok((batches, length)) = decode_block_with_length(&bytes[offset..]) {
        let start = end;
        for batch in &batches {
            end = batch.header.extends(&end).then(|| batch.get_head())?;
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
