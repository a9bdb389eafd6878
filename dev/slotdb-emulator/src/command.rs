//! The `slotdb emulator` command.

use std::net::SocketAddr;
use std::path::PathBuf;

use tokio::signal::unix::{SignalKind, signal};

use crate::{Emulator, EmulatorConfig, EmulatorError, StorageProfile};

/// Run an S3 emulator with latency profiles and fault injection.
#[derive(Clone, Debug, clap::Args)]
pub struct EmulatorArgs {
    /// Address to listen on; port 0 selects a free port. Requests are not authenticated.
    #[arg(long, default_value = "127.0.0.1:9000", value_name = "ADDRESS")]
    pub listen: SocketAddr,
    /// Latency model of the store.
    #[arg(long, value_enum, default_value_t = StorageProfile::Brief)]
    pub storage_profile: StorageProfile,
    /// Store objects in this directory instead of in memory.
    #[arg(long, value_name = "PATH")]
    pub data_directory: Option<PathBuf>,
    /// Seed of the latency and fault samples.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Prints `listening on http://ADDRESS` once ready, then serves until SIGINT or SIGTERM.
pub async fn run_emulator(args: EmulatorArgs) -> Result<(), EmulatorError> {
    let mut terminate = signal(SignalKind::terminate()).map_err(EmulatorError::Runtime)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(EmulatorError::Runtime)?;
    // Each request in flight needs a descriptor, and the usual soft limit is 1,024.
    let emulator = Emulator::start(EmulatorConfig {
        listen_address: args.listen,
        profile: args.storage_profile,
        data_directory: args.data_directory,
        seed: args.seed,
    })?;
    println!("listening on {}", emulator.get_endpoint());
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    emulator.shutdown();
    Ok(())
}
