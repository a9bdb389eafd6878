//! `slotdb-sql serve`: the PostgreSQL protocol.
//!
//! The server has no token of its own. A client's password is the token with which its statements reach the nodes,
//! so the nodes enforce its table limits and its removal.

mod connection;
mod encoding;
mod handler;
mod interruption;
mod login;
mod prepared;
mod session;
mod settings;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use slotdb_flags::ConnectArgs;
use slotdb_net::ServerTls;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, oneshot};

use self::login::Server;
use crate::engine::{Engine, EngineArgs};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// This many connections, or `--max-connections` if that is more, can be logging in. One more closes the oldest.
const MIN_LOGIN_LIMIT: usize = 128;

#[derive(clap::Args)]
pub struct ServeArgs {
    /// Any address but a loopback one requires --tls-certificate, and nodes that have TLS and tokens.
    #[arg(long, default_value = "127.0.0.1:7432", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Require TLS, with the certificate chain in this PEM file.
    #[arg(long, requires = "tls_private_key", value_name = "PATH")]
    tls_certificate: Option<PathBuf>,
    /// The PEM file with that certificate's key.
    #[arg(long, requires = "tls_certificate", value_name = "PATH")]
    tls_private_key: Option<PathBuf>,
    /// Further logins are refused.
    #[arg(long, default_value_t = 100, value_name = "COUNT")]
    max_connections: u16,
    #[command(flatten)]
    engine: EngineArgs,
    #[command(flatten)]
    connection: ConnectArgs,
}

pub async fn run_server(args: ServeArgs) -> anyhow::Result<()> {
    let server = Arc::new(create_server(&args)?);
    let listener = TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;
    eprintln!("listening on {}", listener.local_addr()?);
    let (mut logins, max_login_count) = (VecDeque::new(), MIN_LOGIN_LIMIT.max(args.max_connections.into()));
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                // Dropping the sender ends a login, so connections that send nothing keep no client out.
                let (sender, eviction) = oneshot::channel();
                logins.retain(|login: &oneshot::Sender<()>| !login.is_closed());
                if logins.len() == max_login_count {
                    logins.pop_front();
                }
                logins.push_back(sender);
                // The client is told of any error that it can still receive.
                tokio::spawn(connection::serve_connection(stream, server.clone(), eviction));
            }
            Err(error) => {
                eprintln!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

fn create_server(args: &ServeArgs) -> anyhow::Result<Server> {
    let mut options = args.connection.load_options()?;
    if options.token.take().is_some() {
        eprintln!("ignoring --token-file and SLOTDB_TOKEN: each client gives its own token as the password");
    }
    let read_file = |path: &Path| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    let tls = match (&args.tls_certificate, &args.tls_private_key) {
        (Some(certificate), Some(key)) => Some(ServerTls::from_pem(&read_file(certificate)?, &read_file(key)?)?),
        _ => None,
    };
    // A node has TLS exactly if it has tokens.
    let requires_token = options.ca_certificate_pem.is_some();
    ensure!(
        args.listen.ip().is_loopback() || tls.is_some() && requires_token,
        "--listen {} is not a loopback address, so it requires --tls-certificate and --tls-private-key, and \
         --ca-certificate for nodes that have tokens",
        args.listen
    );
    let (engine, addresses) = (Engine::new(&args.engine)?, args.connection.nodes.clone());
    let (max_connections, permits) = (args.max_connections, Semaphore::new(args.max_connections.into()));
    Ok(Server {
        engine,
        addresses,
        options,
        tls,
        requires_token,
        max_connections,
        permits,
        cancellations: Arc::default(),
    })
}
