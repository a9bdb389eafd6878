//! The archive: each committed batch once, in large objects, under a tree that is indexed by position, time and keyspace.
//!
//! A checkpoint holds the roots of the tree, so publishing the checkpoint publishes the archive up to it.
//!
//! Invariants:
//! - An object is immutable, and its name is never written again.
//! - No retained checkpoint lies inside the positions of one data object. An object is therefore garbage exactly when
//!   the position in its name is before the oldest retained one, whoever wrote it and whenever.

mod listing;
mod parts;
mod reader;
mod scan;
mod section;
mod span;
mod writer;

pub(crate) use listing::ArchiveListing;
pub use reader::ArchiveReader;
pub use scan::{ArchiveScan, BatchFilter};
pub use section::decode_block;
pub use span::{ARCHIVE_DIRECTORY, Archive, ArchiveName, Span};
pub use writer::{ArchiveConfig, ArchiveWriter};
