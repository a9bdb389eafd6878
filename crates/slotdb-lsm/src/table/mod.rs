//! Immutable sorted tables in the object store, and the manifest that arranges them in runs.
//!
//! ```text
//! table = (block | the block's separated values)... | index | filter
//! ```
//!
//! A block holds about 16 KiB of one keyspace's entries, as a [`RowBlock`](slotdb_format::block::RowBlock)
//! does. Each part's checksum is stored in the part that refers to it, up to the manifest, so a read
//! returns the bytes that were written or an error that names the object.
//!
//! Nothing here needs a runtime. All I/O goes through [`TableStore`].

mod builder;
mod cache;
mod chunks;
mod cursor;
mod filter;
mod format1;
mod index;
mod index_entry;
mod info;
mod manifest;
mod metadata;
mod open_table;
mod owners;
mod parts;
mod readahead;
mod reader;
mod run;
mod scan;
mod shared_reads;
mod store;
mod values;
mod verify;
mod warming;
mod written_tables;

use slotdb_format::section;

pub use builder::{DEFAULT_BLOCK_BYTES, TableBuilder};
pub use cache::{CacheConfig, CacheSizes, TableCache};
pub use cursor::{CursorBlock, TableCursor};
pub use info::{Sample, TABLE_DIRECTORY, TableFormat, TableInfo, TableName, TableSummary};
pub use manifest::Manifest;
pub use owners::{CacheNetwork, CacheOwners, RangeRequest};
pub use reader::TableReader;
pub use store::{MemoryTableStore, TableError, TableStore};
pub use verify::verify_table;

pub use crate::base::ReadPriority;
