//! A TCP proxy in front of a node. While blocked it drops traffic silently, as a partition does.

use std::io;
use std::net::SocketAddr;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

const BUFFER_BYTES: usize = 1 << 15;

/// The directions in which the proxy forwards nothing. Each variant includes the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blocking {
    None,
    Inbound,
    Both,
}

pub struct Proxy {
    address: SocketAddr,
    blocking: watch::Sender<Blocking>,
    _listener_task: AbortOnDropHandle<()>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((target.ip(), 0)).await?;
        let address = listener.local_addr()?;
        let (blocking, receiver) = watch::channel(Blocking::None);
        let task = tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, target, receiver.clone()));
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
    blocking: watch::Receiver<Blocking>,
) -> io::Result<()> {
    let mut server = run_until_blocked(TcpStream::connect(target), Blocking::Inbound, blocking.clone()).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, mut client_writer), (server_reader, mut server_writer)) = (client.split(), server.split());
    tokio::try_join!(
        run_until_blocked(copy_stream(client_reader, &mut server_writer), Blocking::Inbound, blocking.clone()),
        run_until_blocked(copy_stream(server_reader, &mut client_writer), Blocking::Both, blocking),
    )
    .map(drop)
}

async fn copy_stream(reader: impl AsyncRead + Unpin, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    tokio::io::copy_buf(&mut BufReader::with_capacity(BUFFER_BYTES, reader), writer).await?;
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
