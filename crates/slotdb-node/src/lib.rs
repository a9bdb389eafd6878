//! Runs a slotdb node: the protocol state machine on its own thread, and its I/O on Tokio.
//!
//! Layers: `handle` starts and stops a node. `connections` frames, validates and admits network
//! input. `reactor` is the thread that owns [`slotdb_cluster::Node`] and turns its outputs into
//! tasks. `reads` executes reads. `checkpoints` connects it to the storage engine.

mod checkpoints;
mod connections;
mod context;
mod descriptors;
mod error;
mod handle;
mod identity;
mod options;
mod reactor;
mod reads;
pub mod security;
mod warming;
mod zonal;

pub use connections::{LATENCY_BUCKETS_SECONDS, bind_listener};
pub use descriptors::{DescriptorBudget, DescriptorPermit, DescriptorsExhausted};
pub use error::NodeError;
pub use handle::{NodeHandle, start_node};
pub use options::{NodeOptions, Runtimes};
pub use security::{Access, Permission, Security, check_listen_address};
pub use slotdb_cluster::NodeTuning;
pub use slotdb_net::NetError;
pub use slotdb_store::{Bucket, BucketError, BucketOptions, StorageConfig, ZonalOptions};
