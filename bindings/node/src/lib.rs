//! The native module of the Node.js package. Requests and results cross the boundary as JSON text,
//! in the form of `slotdb::json`, so each call converts one string in each direction.
//!
//! Resends, deduplication and read-your-writes stay in the Rust client.

mod calls;
mod event_loop;
pub mod handles;
mod rows;
mod runtime;
mod text;
