//! `slotdb dev`: an emulator on disk and three nodes, all in this process and on loopback.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use futures::future::try_join_all;
use slotdb_emulator::{Emulator, EmulatorConfig, StorageProfile};
use slotdb_flags::DEFAULT_PORT;
use slotdb_node::{Bucket, BucketOptions, NodeOptions, ZonalOptions, start_node};

use super::{http, process};
use crate::logging::LogArgs;

const DEV_CLUSTER_SIZE: u16 = 3;
const BUCKET_URL: &str = "s3://slotdb/dev";
const ZONAL_BUCKET_URLS: [&str; 3] = ["s3://slotdb--az1--x-s3", "s3://slotdb--az2--x-s3", "s3://slotdb--az3--x-s3"];

#[derive(clap::Args)]
#[command(mut_arg("log", |arg| arg.default_value("warn")))]
pub struct DevArgs {
    /// Where the emulator keeps the database across restarts.
    #[arg(long, env = "SLOTDB_DATA_DIRECTORY", default_value = "slotdb-data", value_name = "PATH")]
    data_directory: PathBuf,
    /// Port of the first node. The other nodes and the emulator take the next three, and each node's
    /// HTTP port is 10 above its own; 0 selects free ports.
    #[arg(long, default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(..=65_523))]
    port: u16,
    /// Latency model of the emulator. With zonal or zonal-tail, the nodes commit in three zonal buckets.
    #[arg(long, value_enum, default_value_t = StorageProfile::None)]
    storage_profile: StorageProfile,
    #[command(flatten)]
    log: LogArgs,
}

/// Prints the bucket and `http on URL,URL,URL`, then `listening on ADDRESS,ADDRESS,ADDRESS` once ready.
pub fn run_dev(args: DevArgs) -> anyhow::Result<()> {
    slotdb_net::reserve_descriptors();
    let _log_guard = args.log.start_logging()?;
    let get_address = |index: u16| (Ipv4Addr::LOCALHOST, if args.port == 0 { 0 } else { args.port + index }).into();
    let emulator = Emulator::start(EmulatorConfig {
        listen_address: get_address(DEV_CLUSTER_SIZE),
        profile: args.storage_profile,
        data_directory: Some(args.data_directory.clone()),
        ..EmulatorConfig::default()
    })?;
    let endpoint = emulator.get_endpoint();
    let bucket_options = BucketOptions::new(BUCKET_URL).with_endpoint(&endpoint).with_credentials("dev", "dev");
    let bucket_line = format!("bucket {BUCKET_URL} at {endpoint}, stored in {}", args.data_directory.display());
    process::run_nodes(None, Some(bucket_line), async |runtimes| {
        let nodes = try_join_all((0..DEV_CLUSTER_SIZE).map(async |index| {
            let zonal = args.storage_profile.has_zonal_buckets().then(|| ZonalOptions::new(ZONAL_BUCKET_URLS));
            let options = NodeOptions { zonal, ..NodeOptions::new(Bucket::open(&bucket_options)?) };
            let runtimes = Some(runtimes.clone());
            anyhow::Ok(start_node(NodeOptions { listen_address: get_address(index), runtimes, ..options }).await?)
        }))
        .await?;
        let http_addresses = (0..DEV_CLUSTER_SIZE).map(|index| http::derive_address(get_address(index)));
        let http_servers = http::start_servers(nodes.iter().zip(http_addresses))?;
        Ok((nodes, http_servers))
    })
}
