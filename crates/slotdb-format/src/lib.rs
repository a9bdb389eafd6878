//! What slotdb stores and sends: ids, keys, the data model, row blocks, log objects and client messages.
//!
//! This crate, and the state machines built on it, perform no I/O, read no clock and draw no ambient
//! randomness. A state machine takes input through `handle_*` methods, with the time as an argument, and
//! returns effects as data, so the production driver and the deterministic simulation run the same code.

pub mod block;
pub mod cluster_version;
pub mod codec;
pub mod collections;
pub mod ids;
pub mod key_prefix;
pub mod latency;
pub mod legacy;
pub mod limits;
pub mod log;
pub mod lost_value;
pub mod model;
pub mod planted_bugs;
pub mod retry;
pub mod section;
pub mod segment;
pub mod store;
pub mod store_proxy;
pub mod stored;
mod stored_value;
pub mod time;
pub mod wire;
pub mod write_stage;
pub mod writer_day;
