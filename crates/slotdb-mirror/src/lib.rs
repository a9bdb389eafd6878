//! A mirror is a database in a second bucket whose log is a copy of its primary's. This crate writes that copy, and
//! promotes the mirror. `docs/design/mirror.md` has the rules.
//!
//! The functions are asynchronous but need no runtime, so the simulation runs them too.
mod copy;
mod epoch;
mod fence;
mod history;
mod identity;
mod promotion;
mod repair;
mod reservation;
mod source;
mod witness;

pub use copy::{CopyTask, finish_copy, run_copy};
pub use epoch::MirrorBucket;
pub use fence::{OldPrimary, StoppedPrimary, is_log_growing};
pub use history::{create_seed_cursor, draw_start_position, get_first_slot, restart_history};
pub use identity::{read_mirror_checkpoint, require_location};
pub use promotion::{Promoter, Promotion, find_promotion};
pub use repair::{MirrorTail, REPAIR_POLL_INTERVAL};
pub use reservation::{RESERVATION, check_reservation, create_reservation};
pub use source::BatchQueue;
pub use witness::{check_witness, detach_mirror, read_witness, read_witness_with_fork, revoke_settings};
