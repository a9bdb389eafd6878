//! A TCP proxy that can limit bandwidth. While blocked it drops traffic silently, as a partition does.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::link::{Link, ProcessLinks};

const BUFFER_BYTES: usize = 1 << 15;

/// The directions in which the proxy forwards nothing. Each variant includes the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blocking {
    None,
    Inbound,
    Both,
}

/// The limited links that a proxy's connections cross.
#[derive(Clone)]
pub enum Links {
    None,
    /// From a client to the node with this link.
    ToNode(Arc<Link>),
    /// From the node with this link to the store.
    FromNode(Arc<Link>),
    BetweenNodes {
        sources: ProcessLinks,
        target: Arc<Link>,
    },
}

pub struct Proxy {
    address: SocketAddr,
    blocking: watch::Sender<Blocking>,
    _listener_task: AbortOnDropHandle<()>,
}

impl Proxy {
    pub async fn start(target: SocketAddr, links: Links) -> io::Result<Self> {
        let listener = TcpListener::bind((target.ip(), 0)).await?;
        let address = listener.local_addr()?;
        let (blocking, receiver) = watch::channel(Blocking::None);
        let task = tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, target, links.clone(), receiver.clone()));
            }
        });
        Ok(Self { address, blocking, _listener_task: AbortOnDropHandle::new(task) })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn set_blocking(&self, blocking: Blocking) {
        self.blocking.send_replace(blocking);
    }
}

async fn forward_connection(
    mut client: TcpStream,
    target: SocketAddr,
    links: Links,
    blocking: watch::Receiver<Blocking>,
) -> io::Result<()> {
    let (client_link, server_link) = match links {
        Links::None => (None, None),
        Links::ToNode(link) => (None, Some(link)),
        Links::FromNode(link) => (Some(link), None),
        Links::BetweenNodes { sources, target } => {
            let (source_address, own_address) = (client.peer_addr()?, client.local_addr()?);
            let source = tokio::task::spawn_blocking(move || sources.find_link(source_address, own_address)).await??;
            (Some(source), Some(target))
        }
    };
    let (client_link, server_link) = (client_link.as_deref(), server_link.as_deref());
    let mut server = run_until_blocked(TcpStream::connect(target), Blocking::Inbound, blocking.clone()).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, mut client_writer), (server_reader, mut server_writer)) = (client.split(), server.split());
    tokio::try_join!(
        run_until_blocked(
            copy_stream(client_reader, &mut server_writer, client_link, server_link),
            Blocking::Inbound,
            blocking.clone()
        ),
        run_until_blocked(
            copy_stream(server_reader, &mut client_writer, server_link, client_link),
            Blocking::Both,
            blocking
        ),
    )
    .map(drop)
}

async fn copy_stream(
    mut reader: impl AsyncRead + Unpin,
    writer: &mut (impl AsyncWrite + Unpin),
    sender: Option<&Link>,
    receiver: Option<&Link>,
) -> io::Result<()> {
    let channels = sender.map(|link| &link.outbound).into_iter().chain(receiver.map(|link| &link.inbound));
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while reader.read_buf(&mut buffer).await? > 0 {
        let now = Instant::now();
        let passed_at = channels.clone().map(|channel| channel.reserve_bytes(buffer.len(), now)).max();
        if let Some(passed_at) = passed_at.filter(|&time| time > now) {
            tokio::time::sleep_until(passed_at).await;
        }
        writer.write_all(&buffer).await?;
        buffer.clear();
    }
    writer.shutdown().await
}

/// If `blocking` reaches `level` first, this fails only when the block ends, so that the connection stays open and silent.
async fn run_until_blocked<T>(
    work: impl Future<Output = io::Result<T>>,
    level: Blocking,
    mut blocking: watch::Receiver<Blocking>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        _ = blocking.wait_for(|&blocking| blocking >= level) => {}
        result = work => return result,
    }
    blocking.wait_for(|&blocking| blocking == Blocking::None).await.ok();
    Err(io::ErrorKind::ConnectionReset.into())
}
