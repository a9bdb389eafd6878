//! Backup, restore, verification and seals against an in-memory store and the emulator.

mod copy_checks;
mod damaged_checkpoint;
mod damaged_objects;
mod growing_inbox;
mod growing_log;
mod increment;
mod interrupting_store;
mod interruptions;
mod log_end;
mod maintenance;
mod proxy;
mod retries;
mod statuses;
mod thinning;
