//! Replicated state: a checkpoint plus the committed entries after it, and evaluation against it.
//!
//! All state is keys in [`keyspace`]s. A read consults, in order, the [`Sequencer`]'s uncommitted
//! writes (on the leader only), the multi-version memory layers from newest to oldest, and the
//! checkpoint. Only [`Snapshot`] queries and [`LoadRequest`]s wait for I/O.

mod base;
mod block;
mod catalog;
mod changes;
mod checkpoint;
mod committed;
mod filter;
mod index;
mod key_prefix;
pub mod keyspace;
mod layer;
mod load;
mod order;
mod prefetch;
mod query;
mod rejected_row;
mod run;
mod scanner;
mod sequencer;
mod snapshot;
mod summary;
mod sweep;
mod writer_record;
mod writers;
mod written_keys;

pub use base::{BaseReader, LoadError, Record, ScanPage, ScanRequest, SharedBase};
pub use block::{BlockSlice, RecordRef, RowBlock, RowBlockBuilder};
pub use catalog::Catalog;
pub use checkpoint::{Checkpoint, SealedLayer, collect_changes};
pub use committed::{DirectAdmission, State};
pub use key_prefix::{KeyPrefix, encode_key_prefix};
pub use load::{LoadRequest, LoadedRecords};
pub use scanner::{scan_records, yield_once};
pub use sequencer::{Probe, Prober, Sequencer};
pub use snapshot::Snapshot;
pub use summary::WriteSummary;
pub use writers::IntentStatus;
pub use written_keys::{BatchWrites, WrittenKeys, iter_written_keys};
