//! The state machines that read, write and take over the create-only log.
//!
//! Each state machine returns store requests from `poll_request`, with a tag that the caller passes
//! back to `handle_response`. `docs/design/protocol.md` states the rules that they follow.

mod announced;
mod backoff;
mod commit_tracker;
mod epoch;
mod error;
mod goal;
mod policy;
mod reader;
mod slot_stream;
mod tail;
mod takeover;
mod unknown_slot;
mod unverified;
mod validity;
mod writer;
mod zonal;

pub use backoff::{Backoff, HedgeLimiter, get_transfer_time};
pub use epoch::{Candidacy, Epoch, EpochEvent, EpochTag, WriterEvent};
pub use error::LogError;
pub use goal::{CommitLog, GoalSearch, SlotProbe};
pub use policy::{MAX_LINK_DELAY, SlotPolicy};
pub use reader::{LogReader, ReaderEvent, ReaderTag};
pub use slot_stream::{StreamTag, store_model};
pub use tail::LogTail;
pub use takeover::{SEAL_FENCE_INTERVAL, Takeover, TakeoverEvent, TakeoverTag, get_takeover_request_count};
pub use unknown_slot::HedgeDelays;
pub use writer::LogWriter;
pub use zonal::{ZonalGarbage, ZonalPolicy, ZonalPolicyError, ZonalStatus};
