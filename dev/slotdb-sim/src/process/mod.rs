//! Drivers that run the product's node and client state machines in the simulated environment.

mod client;
mod jobs;
mod mirror;
mod node;
mod peer_requests;
mod scheduler;
mod shared_cache;
mod storage;
mod store_routes;
mod tasks;
mod trigger;
mod view;
mod watch_hub;

pub use client::{ClientProcess, ClientSettings};
pub use mirror::{MIRROR_ID, OperatorCommand, PRIMARY_ID};
pub use node::{Machine, NodeSettings};
pub use storage::{BucketClient, EngineSettings, TaskQueue};
pub use trigger::{CommandKind, Interruption, Trigger};

use crate::environment::Environment;
use crate::oracle::Oracle;

/// What a process can affect.
pub struct Context {
    pub environment: Environment,
    pub oracle: Oracle,
    /// Armed, and not yet fired.
    pub triggers: Vec<Trigger>,
}
