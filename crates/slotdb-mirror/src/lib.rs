//! A mirror is a database in a second bucket whose log is a copy of its primary's. This crate writes that copy, and
//! promotes the mirror. `docs/design/mirror.md` has the rules.
//!
//! The functions are asynchronous but need no runtime, so the simulation runs them too.
mod copy;
mod epoch;
mod history;
mod promotion;
mod source;
mod witness;

pub use copy::{CopyTask, finish_copy, run_copy};
pub use epoch::MirrorBucket;
pub use history::{create_seed_cursor, draw_start_position, restart_history};
pub use promotion::{Promoter, Promotion, find_promotion};
pub use source::BatchQueue;
pub use witness::{check_witness, create_witness, detach_mirror, read_witness, revoke_settings};
