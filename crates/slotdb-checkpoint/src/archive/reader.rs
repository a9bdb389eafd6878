//! Reads sections of the archive through a cache. Concurrent readers of one section share a request.

use std::sync::Arc;

use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use quick_cache::OptionsBuilder;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use slotdb_format::ids::Position;

use super::section::{Section, decode_section};
use super::span::{Archive, ArchiveName, Span, SpanKind};
use crate::ports::{ArchiveStore, StorageError};

/// A decoded section takes about this many times the size of its entries, or of its encoded spans.
const DECODED_SIZE_FACTOR: u64 = 2;
const TYPICAL_SECTION_BYTES: u64 = 64 << 10;

pub(super) type SectionRead = Shared<BoxFuture<'static, Result<Section, StorageError>>>;
/// By object and offset, with the memory that each read takes once it has finished.
type SectionCache = Cache<(ArchiveName, u64), (SectionRead, u64), SectionWeighter, FixedState>;

/// Clones share the cache.
#[derive(Clone)]
pub struct ArchiveReader {
    store: Arc<dyn ArchiveStore>,
    cache: Option<Arc<SectionCache>>,
}

#[derive(Clone)]
struct SectionWeighter;

impl ArchiveReader {
    /// Without a cache, for a task that reads each section once.
    pub fn new(store: Arc<dyn ArchiveStore>) -> Self {
        Self { store, cache: None }
    }

    pub fn with_cache(store: Arc<dyn ArchiveStore>, capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity((capacity_bytes / TYPICAL_SECTION_BYTES).max(1) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("the capacity is set");
        let cache = Cache::with_options(options, SectionWeighter, FixedState::default(), DefaultLifecycle::default());
        Self { store, cache: Some(Arc::new(cache)) }
    }

    pub fn clear_cache(&self) {
        self.cache.iter().for_each(|cache| cache.clear());
    }

    /// The stored size of the batches of `archive` after `position`. It omits a block that `position` lies in.
    pub async fn measure_bytes(&self, archive: &Archive, position: Position) -> Result<u64, StorageError> {
        let (mut covered, mut byte_count) = (position, 0);
        let mut spans: Vec<Span> = archive.iter_roots().cloned().collect();
        spans.reverse();
        while let Some(span) = spans.pop() {
            if span.start.position >= covered {
                (covered, byte_count) = (span.end.position, byte_count + span.stored_bytes);
            } else if span.end.position > covered {
                spans.extend(self.read_children(&span).await?.iter().rev().cloned());
            }
        }
        Ok(byte_count)
    }

    /// The span of the data object that holds the entry after `position`, if `archive` has that entry.
    pub(crate) async fn find_object(
        &self,
        archive: &Archive,
        position: Position,
    ) -> Result<Option<Span>, StorageError> {
        let is_after = |span: &&Span| span.end.position > position;
        let mut found = archive.iter_roots().find(is_after).cloned();
        while let Some(group) = found.take_if(|span| span.kind == SpanKind::Group) {
            found = self.read_children(&group).await?.iter().find(is_after).cloned();
        }
        Ok(found.filter(|span| span.start.position <= position))
    }

    /// The objects that hold or list the batches after `position`. It reads only the groups.
    pub async fn list_objects(&self, archive: &Archive, position: Position) -> Result<Vec<Span>, StorageError> {
        let (mut objects, mut spans) = (Vec::new(), Vec::from_iter(archive.iter_roots().cloned()));
        while !spans.is_empty() {
            spans.retain(|span| span.end.position > position);
            let groups = spans.iter().filter(|span| span.kind == SpanKind::Group);
            let children = futures::future::try_join_all(groups.map(|group| self.read_children(group))).await?;
            objects.extend(std::mem::replace(
                &mut spans,
                children.iter().flat_map(|spans| spans.iter().cloned()).collect(),
            ));
        }
        Ok(objects)
    }

    /// The caller passes the span to [`Self::forget_section`] if the read fails.
    pub(super) fn start_read(&self, span: &Span) -> SectionRead {
        let create_read = || {
            let (span, path) = (span.clone(), span.name.to_string());
            let request = self.store.read_range(path.clone(), span.section.clone());
            let read = async move {
                decode_section(&span, &request.await?).map_err(|source| StorageError::Damaged { path, source })
            };
            read.boxed().shared()
        };
        let Some(cache) = &self.cache else { return create_read() };
        let byte_count = if span.kind == SpanKind::Block { span.log_bytes } else { 0 };
        let weight = DECODED_SIZE_FACTOR * (byte_count + span.section.end - span.section.start);
        let create_entry = || Ok::<_, std::convert::Infallible>((create_read(), weight));
        let Ok((read, _)) = cache.get_or_insert_with(&(span.name, span.section.start), create_entry);
        read
    }

    pub(super) fn forget_section(&self, span: &Span) {
        self.cache.iter().for_each(|cache| drop(cache.remove(&(span.name, span.section.start))));
    }

    /// Empty for a block.
    pub(super) async fn read_children(&self, span: &Span) -> Result<Arc<[Span]>, StorageError> {
        match self.start_read(span).await.inspect_err(|_| self.forget_section(span))? {
            Section::Spans(children) => Ok(children),
            Section::Batches(_) => Ok(Arc::default()),
        }
    }
}

impl Weighter<(ArchiveName, u64), (SectionRead, u64)> for SectionWeighter {
    fn weight(&self, _key: &(ArchiveName, u64), (_, byte_count): &(SectionRead, u64)) -> u64 {
        *byte_count
    }
}
