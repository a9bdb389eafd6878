//! A loopback relay in front of a node that can stop delivering the node's responses.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

pub struct Proxy {
    pub address: String,
    is_silent: Arc<AtomicBool>,
    drops_requests: Arc<AtomicBool>,
}

impl Proxy {
    pub async fn start(node_address: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = Self { address, is_silent: Arc::default(), drops_requests: Arc::default() };
        let (is_silent, drops_requests) = (proxy.is_silent.clone(), proxy.drops_requests.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, node_address, is_silent.clone(), drops_requests.clone()));
            }
        });
        proxy
    }

    /// A connection that has lost a response stays silent.
    pub fn set_silent(&self, is_silent: bool) {
        self.is_silent.store(is_silent, Ordering::SeqCst);
    }

    /// No later request reaches the node.
    pub fn drop_requests(&self) {
        self.drops_requests.store(true, Ordering::SeqCst);
    }
}

async fn relay_connection(
    mut client: TcpStream,
    node_address: SocketAddr,
    is_silent: Arc<AtomicBool>,
    drops_requests: Arc<AtomicBool>,
) -> std::io::Result<()> {
    let mut node = TcpStream::connect(node_address).await?;
    client.set_nodelay(true).and(node.set_nodelay(true))?;
    let ((client_reader, client_writer), (node_reader, node_writer)) = (client.split(), node.split());
    tokio::select! {
        result = relay_bytes(client_reader, node_writer, &drops_requests) => result,
        result = relay_bytes(node_reader, client_writer, &is_silent) => result,
    }
}

async fn relay_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    drops_bytes: &AtomicBool,
) -> std::io::Result<()> {
    let (mut buffer, mut has_lost_bytes) = ([0; 8192], false);
    while let length @ 1.. = reader.read(&mut buffer).await? {
        has_lost_bytes |= drops_bytes.load(Ordering::SeqCst);
        if !has_lost_bytes {
            writer.write_all(&buffer[..length]).await?;
        }
    }
    Ok(())
}
