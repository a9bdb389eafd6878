//! The create-only log: its formats, and the state machines that read, write and take it over.
//!
//! Each state machine returns store requests from `poll_request`, with a tag that the caller passes
//! back to `handle_response`. `docs/protocol.md` states the rules that they follow.

mod backoff;
mod batch;
mod cursor;
mod entry;
mod error;
mod outcome;
mod policy;
mod reader;
mod slot;
mod tail;
mod takeover;
mod writer;

pub(crate) use backoff::{Backoff, get_transfer_time};
pub use batch::{Batch, BatchHeader, CompressedEntries, EncodedBatch, Entries, RunningHash, SealedBatch};
pub use cursor::{Floor, LogCursor, LogHead};
pub use entry::{Effect, Entry, Origin, StateKey, StoredValue};
pub use error::LogError;
pub use outcome::{StoredOutcome, StoredReason, StoredRejection, StoredVerdict};
pub use policy::SlotPolicy;
pub use reader::{LogReader, ReaderEvent, ReaderTag};
pub use slot::{DatabaseSeal, EpochHeader, FENCE_OBJECT, Slot};
pub use tail::LogTail;
pub use takeover::{Takeover, TakeoverEvent, TakeoverTag};
pub use writer::{LogWriter, WriterEvent, WriterTag};
