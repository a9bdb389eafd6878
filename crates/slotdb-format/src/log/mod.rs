//! What the log stores: entries, batches, slots and the floor.

mod batch;
mod cursor;
mod entry;
mod outcome;
mod slot;

pub use batch::{Batch, BatchHeader, CompressedEntries, EncodedBatch, Entries, RunningHash, SealedBatch};
pub use cursor::{Floor, LogCursor, LogHead};
pub use entry::{Effect, Entry, Origin, StateKey, StoredValue};
pub use outcome::{StoredOutcome, StoredReason, StoredRejection, StoredVerdict};
pub use slot::{DatabaseSeal, EpochHeader, FENCE_OBJECT, Slot};
