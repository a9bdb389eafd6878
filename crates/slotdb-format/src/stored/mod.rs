//! The layouts of the stored objects beside the log and the checkpoints, and of state that the API also returns.
//!
//! A change of a field here is a change of the stored format. Each needs a format version and a migration.

pub mod abort_list;
pub mod clock_log;
pub mod direct_path;
pub mod inbox;
pub mod lease;
pub mod state;
pub mod witness;
