//! What the log stores: entries, batches, slots and the floor.

mod batch;
mod cursor;
mod effect_ref;
mod entries;
mod entry;
mod outcome;
mod slot;

pub use batch::{Batch, BatchHeader, CompressedEntries, EncodedBatch, RunningHash, SealedBatch};
pub use cursor::{Floor, LogCursor, LogHead};
pub use effect_ref::{EffectRef, KeyHash};
pub use entries::{EffectLocation, Entries, EntriesBuilder, EntryBuffer, EntryRef};
pub use entry::{Effect, Entry, Origin, StateKey, StoredValue};
pub use outcome::{StoredOutcome, StoredReason, StoredRejection, StoredVerdict};
pub use slot::{DatabaseSeal, EpochHeader, FENCE_OBJECT, Slot};
