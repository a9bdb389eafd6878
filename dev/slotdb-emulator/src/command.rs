//! The `slotdb emulator` command.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use hyper::http::uri::Authority;
use tokio::signal::unix::{SignalKind, signal};

use crate::{DistantBucket, Emulator, EmulatorConfig, EmulatorError, StorageProfile};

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
    /// Add this round trip to each request to this bucket. It may be repeated.
    #[arg(long, value_name = "BUCKET=MS", value_parser = parse_distant_bucket)]
    pub round_trip_ms: Vec<DistantBucket>,
    /// Serve this access key id without latency, and outside the request limits.
    #[arg(long, value_name = "ACCESS_KEY_ID")]
    pub unlimited_client: Option<String>,
    /// Store nothing, and present these emulators as one store. Give every router the same list.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with_all = ["storage_profile", "data_directory", "seed", "round_trip_ms", "unlimited_client"])]
    pub shards: Vec<Authority>,
}

fn parse_distant_bucket(text: &str) -> Result<DistantBucket, String> {
    let bucket = text.split_once('=').and_then(|(name, round_trip_ms)| {
        let round_trip = Duration::from_millis(round_trip_ms.parse::<u16>().ok()?.into());
        Some(DistantBucket { name: name.to_owned(), round_trip })
    });
    bucket.ok_or_else(|| format!("{text:?} is not BUCKET=MS with MS from 0 to {}", u16::MAX))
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
        distant_buckets: args.round_trip_ms,
        unlimited_client: args.unlimited_client,
        shards: args.shards,
    })?;
    println!("listening on {}", emulator.get_endpoint());
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    emulator.shutdown();
    Ok(())
}
