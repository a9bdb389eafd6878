//! Runs a slotdb node: the protocol state machine on its own thread, and its I/O on Tokio.
//!
//! Layers: `handle` starts and stops a node. `connections` frames, validates and admits network
//! input. `reactor` is the thread that owns [`slotdb_cluster::Node`] and turns its outputs into
//! tasks. `reads` executes reads, and `watches` pushes changes. `checkpoints` connects it to the storage engine. Below them,
//! `context` holds what their tasks share: `inputs`, `clients` and `read_executor`.

mod budget;
mod checkpoints;
mod clients;
mod clock;
mod connections;
mod context;
mod cpu_clock;
mod descriptors;
mod error;
mod faults;
mod former_writers;
mod handle;
mod identity;
mod inputs;
mod jobs;
mod mirror;
mod mirror_client;
mod options;
mod peer_requests;
mod promotion_repair;
mod reactor;
mod read_executor;
mod reads;
pub mod security;
mod segments;
mod shared_cache;
mod statistics;
mod store_access;
mod store_proxy;
mod value_recovery;
mod warming;
mod watches;
mod zonal;

pub use clients::LATENCY_BUCKETS_SECONDS;
pub use connections::bind_listener;
pub use descriptors::{DescriptorBudget, DescriptorPermit, DescriptorsExhausted};
pub use error::NodeError;
pub use handle::{NodeHandle, start_node};
pub use options::{NodeOptions, Runtimes};
pub use security::{Access, Permission, Security, check_listen_address};
pub use slotdb_cluster::{NodeTuning, SegmentPolicy};
pub use slotdb_net::NetError;
pub use slotdb_store::{
    Bucket, BucketError, BucketOptions, MirrorAccess, StorageConfig, ZonalOptions, read_memory_bytes,
};
pub use statistics::ClientLabel;
#[cfg(feature = "fault-injection")]
pub use {faults::InjectedFaults, handle::start_node_with_faults};
