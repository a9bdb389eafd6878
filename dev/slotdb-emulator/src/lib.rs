//! An S3 emulator with latency profiles, request counters and fault injection.
//!
//! [`Emulator`] runs it in the current process, [`run_emulator`] runs it as a command, and
//! [`EmulatorClient`] controls one in another process. Requests use path-style addressing, every
//! bucket exists implicitly, and signatures are not verified.
//!
//! Layers: `server` accepts connections, `pipeline` applies the `model` (latency and faults) to
//! each request, `s3` implements the protocol, and `storage` holds the objects. With shards, `router` replaces the last three.

mod command;
mod control;
mod emulator;
mod error;
mod model;
mod pipeline;
mod router;
mod s3;
mod server;
mod storage;

pub use command::{EmulatorArgs, run_emulator};
pub use control::client::EmulatorClient;
pub use emulator::{Emulator, EmulatorConfig, create_s3_builder};
pub use error::EmulatorError;
pub use model::Operation;
pub use model::counters::{Counters, OperationCounters};
pub use model::fault::{Fault, FaultId, FaultKind, FaultStatus};
pub use model::profile::{DistantBucket, StorageProfile};
