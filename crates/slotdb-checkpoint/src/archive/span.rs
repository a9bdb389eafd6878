//! The nodes of the archive's tree, and its roots.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::LogHead;

pub const ARCHIVE_DIRECTORY: &str = "archive";

/// Bounds the size of a checkpoint. A span with more keyspaces lists none, and every reader descends into it.
const MAX_LISTED_KEYSPACES: usize = 256;

/// An object of the archive. `Display` gives its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchiveName {
    /// The object is garbage once the oldest retained position is above this one.
    pub position: Position,
    pub id: u128,
}

/// The batches after `start` up to `end`, and the section of an object that holds or lists them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: LogHead,
    pub end: LogHead,
    /// The size of the entries before compression.
    pub log_bytes: u64,
    /// The size of the section and of all sections below it.
    pub stored_bytes: u64,
    /// The keyspaces that the entries write, in ascending order. `None` stands for all.
    pub(super) keyspaces: Option<Vec<KeyspaceId>>,
    pub(super) kind: SpanKind,
    pub name: ArchiveName,
    #[serde(deserialize_with = "slotdb_format::codec::deserialize_byte_range")]
    pub(super) section: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SpanKind {
    /// The section holds batches.
    Block,
    /// The section lists the blocks that precede it in its object.
    Object,
    /// The section is an object that lists spans of other objects.
    Group,
}

/// The roots of the tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// In log order. Where two overlap, the earlier one is used.
    pub(super) roots: Vec<Root>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Root {
    /// How many times its spans have been combined.
    pub level: u8,
    pub span: Span,
}

impl Span {
    /// The span of the consecutive `children`, of which there is at least one.
    pub(super) fn from_children(children: &[Self], kind: SpanKind, name: ArchiveName, section: Range<u64>) -> Self {
        let keyspaces: Option<Vec<_>> = children.iter().map(|child| child.keyspaces.clone()).collect();
        Self {
            start: children[0].start,
            end: children[children.len() - 1].end,
            log_bytes: children.iter().map(|child| child.log_bytes).sum(),
            stored_bytes: children.iter().map(|child| child.stored_bytes).sum::<u64>() + section.end - section.start,
            keyspaces: keyspaces.and_then(|lists| to_keyspace_list(lists.concat())),
            kind,
            name,
            section,
        }
    }

    /// Whether its object lists other objects, and holds no batch.
    pub fn is_group(&self) -> bool {
        self.kind == SpanKind::Group
    }

    pub(super) fn may_write_any(&self, keyspaces: &[KeyspaceId]) -> bool {
        (self.keyspaces.as_ref()).is_none_or(|own| keyspaces.iter().any(|id| own.binary_search(id).is_ok()))
    }
}

pub(super) fn to_keyspace_list(mut keyspaces: Vec<KeyspaceId>) -> Option<Vec<KeyspaceId>> {
    keyspaces.sort_unstable();
    keyspaces.dedup();
    (keyspaces.len() <= MAX_LISTED_KEYSPACES).then_some(keyspaces)
}

impl Archive {
    /// `None` if the archive is empty.
    pub fn get_end(&self) -> Option<LogHead> {
        self.roots.last().map(|root| root.span.end)
    }

    pub fn iter_roots(&self) -> impl Iterator<Item = &Span> {
        self.roots.iter().map(|root| &root.span)
    }

    /// Adds objects whose positions the archive lacks.
    pub fn insert_spans(&mut self, spans: Vec<Span>) {
        for span in spans {
            let index = self.roots.partition_point(|root| root.span.end.position <= span.start.position);
            self.roots.insert(index, Root { level: 0, span });
        }
    }

    /// Gives up the batches up to `position`.
    pub fn trim_roots(&mut self, position: Position) {
        self.roots.retain(|root| root.span.end.position > position);
    }

    /// Gives up the batches before `span`, which replaces the rest of the data object that it starts in.
    pub(crate) fn replace_start(&mut self, span: Span) {
        self.trim_roots(span.end.position);
        self.roots.insert(0, Root { level: 0, span });
    }
}

impl fmt::Display for ArchiveName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{ARCHIVE_DIRECTORY}/{:020}-{:032x}", self.position.0, self.id)
    }
}
