//! `slotdb-sql serve`: the PostgreSQL protocol.
//!
//! The server has no token of its own. A client's password is the token with which its statements reach the nodes,
//! so the nodes enforce its table limits and its removal.

mod connection;
mod encoding;
mod handler;
mod login;
mod session;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use pgwire::error::{ErrorInfo, PgWireError};
use pgwire::messages::PgWireBackendMessage;
use slotdb_flags::ConnectArgs;
use slotdb_net::ServerTls;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::bytes::BytesMut;

use self::login::Server;
use crate::engine::{Engine, EngineArgs};
use crate::error::ErrorKind;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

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
    /// Further connections are refused.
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
    let permits = Arc::new(Semaphore::new(args.max_connections.into()));
    loop {
        match (listener.accept().await, permits.clone().try_acquire_owned()) {
            (Ok((stream, _)), Ok(permit)) => {
                let server = server.clone();
                tokio::spawn(async move {
                    // The client has been told of any error that it can still receive.
                    let _ = connection::serve_connection(stream, server).await;
                    drop(permit);
                });
            }
            (Ok((stream, _)), Err(_)) => _ = refuse_connection(stream, args.max_connections),
            (Err(error), _) => {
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
    Ok(Server { engine, addresses, options, tls, requires_token, cancellations: Arc::default() })
}

fn refuse_connection(stream: TcpStream, max_connections: u16) -> anyhow::Result<()> {
    let error = ErrorKind::TooManyConnections.with_message(format!("--max-connections is {max_connections}"));
    let mut buffer = BytesMut::new();
    PgWireBackendMessage::ErrorResponse(ErrorInfo::from(PgWireError::from(error)).into()).encode(&mut buffer)?;
    Ok(std::io::Write::write_all(&mut stream.into_std()?, &buffer)?)
}
