//! Deterministic simulation and model checking of the slotdb protocol.
//!
//! The layers, from the bottom: [`environment`] simulates time, the network and the object store;
//! [`oracle`] judges; [`workload`] is the application; [`process`] drives the product's nodes and
//! clients; [`simulation`] runs them under faults. [`model_check`] searches the log rules
//! exhaustively, and [`decoders`] and [`mutations`] are the bodies of the fuzz targets. See `docs/design/testing.md`.

pub mod decoders;
pub mod environment;
pub mod model_check;
pub mod mutations;
pub mod oracle;
pub mod process;
pub mod seeds;
pub mod simulation;
pub mod stalls;
pub mod workload;
