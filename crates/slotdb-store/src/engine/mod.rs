//! Checkpointed rows in a SlateDB LSM tree.
//!
//! SlateDB builds and compacts the tables. Its manifest never reaches the bucket as an object of
//! its own: it lives in the writer's memory, and each checkpoint object embeds a copy. A stale
//! writer therefore changes only a private tree, and SlateDB's fencing, polling and clock-based
//! deletion do not apply to the bucket.
//!
//! Readers use SlateDB's table reader under their own filters and caches, because the sequencer
//! needs answers without awaiting. Every cache is keyed by an immutable table, so no entry can be stale.

mod adapter;
mod cache;
mod clock;
mod disk_cache;
mod encoding;
mod filter;
mod layout;
mod readahead;
mod reader;
mod scan;
mod session;
mod table;
mod warming;
mod writer;

pub use cache::TableCache;
pub use reader::TableReader;
pub use writer::SlateEngine;

use slotdb_checkpoint::StorageError;

fn to_engine_error(error: impl ToString) -> StorageError {
    StorageError::Engine(error.to_string())
}
