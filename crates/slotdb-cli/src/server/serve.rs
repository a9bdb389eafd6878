//! `slotdb serve`: one node.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use clap::builder::BoolishValueParser;
use slotdb::DatabaseId;
use slotdb_flags::DEFAULT_PORT;
use slotdb_node::{NodeError, NodeHandle, NodeOptions, Security, check_listen_address, start_node};

use super::tuning::TuningArgs;
use super::zonal::ZonalArgs;
use super::{http, process};
use crate::bucket_args::BucketArgs;
use crate::logging::LogArgs;

/// Covers a takeover from a busy leader with a window of 128.
const WARM_CONNECTION_COUNT: usize = 576;

#[derive(clap::Args)]
pub struct ServeArgs {
    #[command(flatten)]
    bucket: BucketArgs,
    #[command(flatten)]
    zonal: ZonalArgs,
    #[command(flatten)]
    mirror: crate::mirror::MirrorAccessArgs,
    /// Start only if --bucket holds this database [default: serve any, and create one in an empty prefix].
    #[arg(long, env = "SLOTDB_DATABASE_ID", value_name = "ID")]
    database_id: Option<DatabaseId>,
    /// Address for clients and other nodes; port 0 selects a free port. Any address but a loopback
    /// one requires --security-directory.
    #[arg(long, env = "SLOTDB_LISTEN", value_name = "IP:PORT")]
    #[arg(default_value_t = (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into())]
    listen: SocketAddr,
    /// Address at which other nodes connect to this one [default: the bound address].
    #[arg(long, env = "SLOTDB_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Address of the HTTP API, metrics and health checks [default: --listen with its port plus 10].
    #[arg(long, env = "SLOTDB_HTTP_LISTEN", value_name = "IP:PORT")]
    http_listen: Option<SocketAddr>,
    /// Do not serve HTTP. The variable takes 1 or 0, true or false.
    #[arg(long, env = "SLOTDB_NO_HTTP", value_parser = BoolishValueParser::new())]
    no_http: bool,
    /// Require TLS and tokens, from a directory that `slotdb security init` wrote.
    #[arg(long, env = "SLOTDB_SECURITY_DIRECTORY", value_name = "PATH")]
    security_directory: Option<PathBuf>,
    /// Cache checkpoint data on disk here. The directory may be lost at any time.
    #[arg(long, env = "SLOTDB_CACHE_DIRECTORY", value_name = "PATH")]
    cache_directory: Option<PathBuf>,
    /// Threads for client connections and reads [default: the core count, at most 4 and 6].
    #[arg(long, env = "SLOTDB_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    tuning: TuningArgs,
    #[command(flatten)]
    log: LogArgs,
}

/// Prints `http on URL`, then `listening on ADDRESS` once ready.
pub fn run_serve(args: ServeArgs) -> anyhow::Result<()> {
    run_node(args, start_node)
}

/// Runs the node that `start_node` starts from the options that `args` give.
pub fn run_node(
    args: ServeArgs,
    start_node: impl AsyncFnOnce(NodeOptions) -> Result<NodeHandle, NodeError>,
) -> anyhow::Result<()> {
    slotdb_net::reserve_descriptors();
    let _log_guard = args.log.start_logging()?;
    let mut options = NodeOptions {
        zonal: args.zonal.create_options()?,
        mirror: args.mirror.to_access(),
        database_id: args.database_id,
        listen_address: args.listen,
        advertise_address: args.advertise,
        security: args.security_directory.as_deref().map(Security::load).transpose()?,
        warm_connection_count: WARM_CONNECTION_COUNT,
        ..NodeOptions::new(args.bucket.open_bucket()?)
    };
    options.storage.cache_directory = args.cache_directory;
    options.storage.release_freed_memory = Some(|| mimalloc::collect(true));
    args.tuning.apply_to(&mut options);
    // As a rule of the parser, this would also refuse SLOTDB_NO_HTTP=0.
    anyhow::ensure!(!args.no_http || args.http_listen.is_none(), "--no-http cannot be used with --http-listen");
    let http_address = (!args.no_http).then(|| args.http_listen.unwrap_or(http::derive_address(args.listen)));
    http_address.map_or(Ok(()), |address| check_listen_address(address, options.security.as_ref()))?;
    process::run_nodes(args.threads, None, async |runtimes| {
        let node = start_node(NodeOptions { runtimes: Some(runtimes), ..options }).await?;
        let http_servers = http::start_servers(http_address.map(|address| (&node, address)))?;
        Ok((vec![node], http_servers))
    })
}
