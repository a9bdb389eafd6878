//! Flags that say which nodes to connect to, and how.

use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use slotdb::limits::DEFAULT_TIMEOUT;
use slotdb::{ConnectOptions, Database, DatabaseId};
use slotdb_net::parse_tokens;

/// The port of `slotdb serve`, and of the first node of `slotdb dev`.
pub const DEFAULT_PORT: u16 = 7400;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectArgs {
    /// Addresses of the nodes, separated by commas.
    #[arg(long, env = "SLOTDB_NODES", value_delimiter = ',', value_name = "HOST:PORT")]
    #[arg(default_values_t = [format!("127.0.0.1:{DEFAULT_PORT}")])]
    pub nodes: Vec<String>,
    /// Use only nodes of this database [default: the one that all addresses serve].
    #[arg(long, env = "SLOTDB_DATABASE_ID", value_name = "ID")]
    pub database_id: Option<DatabaseId>,
    /// Use only the given addresses, and not the other nodes of their cluster once none of them answers.
    #[arg(long)]
    no_discovery: bool,
    /// Use TLS, and trust the certificate authorities in this PEM file.
    #[arg(long, env = "SLOTDB_CA_CERTIFICATE", value_name = "PATH")]
    ca_certificate: Option<PathBuf>,
    /// Name that the nodes' certificates must have [default: the host of each address].
    #[arg(long, env = "SLOTDB_TLS_SERVER_NAME", value_name = "NAME")]
    tls_server_name: Option<String>,
    /// Present the first token of this file [default: the value of SLOTDB_TOKEN].
    // A flag for the token itself would show it in the process list.
    #[arg(long, env = "SLOTDB_TOKEN_FILE", value_name = "PATH")]
    token_file: Option<PathBuf>,
    /// Limit for each request, including its resends. It restarts while a large message is in transit [default: 10000, and 3000 for `status`].
    #[arg(long, env = "SLOTDB_TIMEOUT_MS", value_name = "MS")]
    pub timeout_ms: Option<u32>,
    #[arg(skip)]
    loaded_options: OnceLock<ConnectOptions>,
}

impl ConnectArgs {
    pub async fn connect(&self) -> anyhow::Result<Database> {
        Ok(Database::connect_with_options(&self.nodes, self.load_options()?).await?.with_slow_pages())
    }

    /// Fails if [`Self::load_options`] would consume the pipe at `input_path`, which would then look empty.
    /// `-` is standard input.
    pub fn check_input_pipe(&self, input_path: &Path) -> anyhow::Result<()> {
        let get_pipe_id = |path: &Path| {
            let metadata = path.metadata().ok().filter(|metadata| metadata.file_type().is_fifo())?;
            Some((metadata.dev(), metadata.ino()))
        };
        let input_path = if input_path == Path::new("-") { Path::new("/dev/stdin") } else { input_path };
        let Some(input_id) = get_pipe_id(input_path) else { return Ok(()) };
        for (path, flag) in [(&self.token_file, "--token-file"), (&self.ca_certificate, "--ca-certificate")] {
            ensure!(path.as_deref().and_then(get_pipe_id) != Some(input_id), "{flag} and the input are the same pipe");
        }
        Ok(())
    }

    /// Reads each file once, since it may be a pipe.
    pub fn load_options(&self) -> anyhow::Result<ConnectOptions> {
        if let Some(options) = self.loaded_options.get() {
            return Ok(options.clone());
        }
        let read_file = |path: &Option<PathBuf>, flag: &str| {
            path.as_ref().map(std::fs::read_to_string).transpose().with_context(|| format!("cannot read {flag}"))
        };
        let (token_source, token_text) = match read_file(&self.token_file, "--token-file")? {
            Some(text) => ("--token-file", text),
            None => ("SLOTDB_TOKEN", std::env::var("SLOTDB_TOKEN").unwrap_or_default()),
        };
        let tokens = parse_tokens(&token_text).map_err(|cause| anyhow!("cannot use {token_source}: {cause}"))?;
        let options = ConnectOptions {
            database_id: self.database_id,
            discover_nodes: !self.no_discovery,
            token: tokens.into_iter().next(),
            ca_certificate_pem: read_file(&self.ca_certificate, "--ca-certificate")?.map(String::into_bytes),
            tls_server_name: self.tls_server_name.clone(),
            timeout: self.timeout_ms.map_or(DEFAULT_TIMEOUT, |timeout_ms| Duration::from_millis(timeout_ms.into())),
            ..ConnectOptions::default()
        };
        Ok(self.loaded_options.get_or_init(|| options).clone())
    }
}
