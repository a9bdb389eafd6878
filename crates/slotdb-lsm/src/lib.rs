//! The storage engine: multi-version memory layers over the sorted runs of a checkpoint, and scans that merge them.
//!
//! It knows keyspaces, keys and records, and nothing of tables or transactions.

mod base;
pub mod compaction;
mod filter;
mod job_memory;
mod layer;
mod page_cache;
mod prefetch;
mod range_tombstones;
mod run;
mod scanner;
pub mod segments;
pub mod table;
mod yielding;

pub use base::{BaseReader, HeaderReader, LoadError, ReadDepth, ScanPage, ScanRequest, SharedBase};
pub use filter::{KeyFilter, KeyHash};
pub use job_memory::{JobMemory, Reservation, ReservationKind};
pub use layer::{Layer, LayerBatch};
pub use page_cache::{PageCache, PageExpiry};
pub use prefetch::prefetch_bytes;
pub use range_tombstones::{KeyRef, RangeTombstone, RangeTombstones};
pub use run::{Run, get_successor};
pub use scanner::{Scanner, break_if, scan_records};
pub use yielding::yield_once;
