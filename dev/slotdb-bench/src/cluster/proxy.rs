//! A TCP proxy that can limit bandwidth. While blocked it drops traffic silently, as a partition does.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::link::{Link, ProcessLinks};

const BUFFER_BYTES: usize = 1 << 15;
/// The connecting node's link is looked up after this many bytes, so that the lookup cannot time out a handshake.
const HANDSHAKE_BYTES: usize = 4 << 10;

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
            let report_error = |error| eprintln!("the proxy for {target} cannot accept a connection: {error}");
            loop {
                let (client, _) = slotdb_net::accept_socket(&listener, report_error).await;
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
    let (addresses, source_link) = ((client.peer_addr()?, client.local_addr()?), OnceCell::new());
    let route = &Route { links, addresses, source_link, byte_count: AtomicUsize::new(0) };
    let mut server = run_until_blocked(TcpStream::connect(target), Blocking::Inbound, blocking.clone()).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, mut client_writer), (server_reader, mut server_writer)) = (client.split(), server.split());
    tokio::try_join!(
        run_until_blocked(
            copy_stream(client_reader, &mut server_writer, route, false),
            Blocking::Inbound,
            blocking.clone()
        ),
        run_until_blocked(copy_stream(server_reader, &mut client_writer, route, true), Blocking::Both, blocking),
    )
    .map(drop)
}

/// The links of one connection.
struct Route {
    links: Links,
    /// Of the connecting side, and of the proxy.
    addresses: (SocketAddr, SocketAddr),
    /// Of the connecting node, between nodes.
    source_link: OnceCell<Arc<Link>>,
    byte_count: AtomicUsize,
}

impl Route {
    /// The links of the connecting and of the accepting side, for the next `byte_count` bytes.
    async fn find_links(&self, byte_count: usize) -> io::Result<(Option<&Link>, Option<&Link>)> {
        Ok(match &self.links {
            Links::None => (None, None),
            Links::ToNode(link) => (None, Some(link)),
            Links::FromNode(link) => (Some(link), None),
            Links::BetweenNodes { target, .. }
                if self.byte_count.fetch_add(byte_count, Ordering::Relaxed) < HANDSHAKE_BYTES =>
            {
                (None, Some(target))
            }
            Links::BetweenNodes { sources, target } => {
                let find_source = async || {
                    let (sources, (source_address, own_address)) = (sources.clone(), self.addresses);
                    tokio::task::spawn_blocking(move || sources.find_link(source_address, own_address)).await?
                };
                (Some(self.source_link.get_or_try_init(find_source).await?), Some(target))
            }
        })
    }
}

async fn copy_stream(
    mut reader: impl AsyncRead + Unpin,
    writer: &mut (impl AsyncWrite + Unpin),
    route: &Route,
    is_response: bool,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while reader.read_buf(&mut buffer).await? > 0 {
        let (client, server) = route.find_links(buffer.len()).await?;
        let (sender, receiver) = if is_response { (server, client) } else { (client, server) };
        let channels = sender.map(|link| &link.outbound).into_iter().chain(receiver.map(|link| &link.inbound));
        let now = Instant::now();
        let passed_at = channels.map(|channel| channel.reserve_bytes(buffer.len(), now)).max();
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

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    const CHILD_VARIABLE: &str = "SLOTDB_TEST_LIMITS_DESCRIPTORS";

    /// It runs in a process of its own, since the limit of descriptors would fail other tests.
    #[tokio::test]
    async fn proxy_forwards_a_connection_after_a_lack_of_descriptors() {
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = Command::new(std::env::current_exe().unwrap());
            let output =
                command.args(["--exact", std::thread::current().name().unwrap()]).env(CHILD_VARIABLE, "1").output();
            let text = String::from_utf8(output.unwrap().stdout).unwrap();
            return assert!(text.contains(" 1 passed"), "{text}");
        }
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Proxy::start(server.local_addr().unwrap(), Links::None).await.unwrap();
        let _waiting_client = std::net::TcpStream::connect(proxy.get_address()).unwrap();
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
        // The runtime has one thread, so the proxy tries to accept only now.
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        setrlimit(Resource::Nofile, limit).unwrap();
        TcpStream::connect(proxy.get_address()).await.expect("the proxy still listens");
        server.accept().await.unwrap();
    }
}
