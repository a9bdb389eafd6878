//! What the log stores: entries, batches, slots and the floor.

mod batch;
mod committed;
mod cursor;
mod effect_ref;
mod entries;
mod entry;
mod inlining;
mod insert_ref;
mod legacy;
mod outcome;
mod payload;
mod role;
mod slot;
mod slot_codec;
mod zonal;

pub use batch::{Batch, BatchHeader, CompressedEntries, EncodedBatch, LogHead, RunningHash, SealedBatch};
pub use committed::{CommittedBatch, LogPoint};
pub use cursor::{Floor, LiveEpoch, LogCursor};
pub use effect_ref::{EffectRef, KeyHash};
pub use entries::{EffectLocation, Entries, EntriesBuilder, EntryBuffer, EntryRef};
pub use entry::{Effect, Entry, Origin, StateKey};
pub use insert_ref::{InsertRef, SeparatedInsertRef};
pub use legacy::Format2Cursor;
pub use outcome::{StoredOutcome, StoredReason, StoredRejection, StoredVerdict};
pub use payload::PayloadCodec;
pub use role::{EpochMode, EpochRole};
pub use slot::{DatabaseSeal, EpochHeader, Slot};
pub use slot_codec::FENCE_OBJECT;
pub use zonal::{ZonalBucketId, ZonalQuorum};

pub use crate::stored_value::{EffectValue, LoggedValue, RecoveredValue, StoredValue};
