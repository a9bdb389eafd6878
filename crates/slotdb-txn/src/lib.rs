//! Replicated state: a checkpoint plus the committed entries after it, and evaluation against it.
//!
//! All state is keys in [`keyspace`]s. A read consults, in order, the [`Sequencer`]'s uncommitted
//! writes (on the leader only), the multi-version memory layers from newest to oldest, and the
//! checkpoint. Only [`Snapshot`] queries and [`LoadRequest`]s wait for I/O.

mod base_reads;
mod catalog;
mod checkpoint_changes;
mod committed;
mod erasure;
mod key_hash;
pub mod keyspace;
mod load;
mod query;
mod reserved_records;
pub mod scheduler;
mod separation;
mod sequencer;
mod state;
mod writer_record;
mod writers;

pub use catalog::mirror::decode_mirror_effect;
pub use catalog::{Catalog, CatalogExtension, Format1Catalog, Format2Catalog};
pub use checkpoint_changes::{CheckpointChanges, collect_changes, collect_sweep_changes, collect_table_rows};
pub use committed::summary::WriteSummary;
pub use committed::{DirectAdmission, State};
pub use erasure::key_erasure::check_key_erasure;
pub use key_hash::create_hashed_key;
pub use load::{LoadRequest, LoadedRecords};
pub use query::changes::{ChangePage, IndexedPart};
pub use query::find_key_results;
pub use query::row_writes::{MatchedBatch, RowWrite, RowWriteReader};
pub use query::write_index::{WriteIndex, WriteIndexBuilder};
pub use reserved_records::{ValidatingReader, decode_batch, decode_committed_batch};
pub use separation::{BuiltSegment, build_segment};
pub use sequencer::{BackgroundStep, KeyProbe, Sequencer};
pub use slotdb_format::wire::SeparatedSubmission;
pub use state::checkpoint::{Checkpoint, SealedLayer};
pub use state::partial_state::PartialState;
pub use state::snapshot::Snapshot;
pub use state::view::StateView;
pub use state::written_keys::{BatchWrites, SortBudget, WrittenKeys};
pub use writer_record::IntentStatus;
