//! Replicated state: a checkpoint plus the committed entries after it, and evaluation against it.
//!
//! All state is keys in [`keyspace`]s. A read consults, in order, the [`Sequencer`]'s uncommitted
//! writes (on the leader only), the multi-version memory layers from newest to oldest, and the
//! checkpoint. Only [`Snapshot`] queries and [`LoadRequest`]s wait for I/O.

mod base_reads;
mod catalog;
mod changes;
mod checkpoint;
mod committed;
mod erasure;
mod expired_keys;
mod hashed_keys;
mod hashing_pass;
mod index;
mod key_erasure;
pub mod keyspace;
mod load;
mod partial_state;
mod query;
mod rejected_row;
pub mod scheduler;
mod sequencer;
mod snapshot;
mod state_view;
mod summary;
mod sweep;
mod writer_record;
mod writers;
mod written_keys;

pub use catalog::{Catalog, Format1Catalog, Format2Catalog};
pub use changes::ChangePage;
pub use checkpoint::{Checkpoint, CheckpointChanges, SealedLayer, collect_changes, collect_sweep_changes};
pub use committed::{DirectAdmission, State};
pub use hashed_keys::create_hashed_key;
pub use key_erasure::check_key_erasure;
pub use load::{LoadRequest, LoadedRecords};
pub use partial_state::PartialState;
pub use query::find_key_results;
pub use sequencer::{BackgroundStep, KeyProbe, Sequencer};
pub use snapshot::Snapshot;
pub use state_view::StateView;
pub use summary::WriteSummary;
pub use writer_record::IntentStatus;
pub use written_keys::{BatchWrites, SortBudget, WrittenKeys, iter_written_keys};
