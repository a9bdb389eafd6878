//! Opening a connection and exchanging the hello.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use slotdb_format::ids::DatabaseId;
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::wire::{Hello, HelloResponse, get_protocol_versions};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;

use crate::error::CONNECTION_LIMIT_PREFIX;
use crate::{ClientTls, FrameReader, FrameWriter, NetError, ServerTls, connect_to_any, open_socket};

/// The frame limit until the handshake is complete, so that an unauthenticated peer holds little memory.
const MAX_HELLO_BYTES: usize = 4 << 10;

/// The two directions of a connection. They may be moved to separate tasks.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
    /// The highest version that both sides speak. It is 0 before the hello.
    pub protocol_version: u32,
}

impl Connection {
    /// Connects to `host:port`. The caller continues with [`Self::send_hello`]. A paused process accepts
    /// sockets, so a caller that must pass over one runs its whole handshake in [`connect_to_any`].
    pub async fn connect(address: &str, tls: Option<&ClientTls>) -> Result<Self, NetError> {
        connect_to_any(address, 0, |stream| Self::connect_over_tcp(stream, address, tls)).await
    }

    /// Like [`Self::connect`], over a socket that is connected to `address`.
    pub async fn connect_over_tcp(stream: TcpStream, address: &str, tls: Option<&ClientTls>) -> Result<Self, NetError> {
        match tls {
            Some(_) => Self::connect_over(stream, address, tls).await,
            None => Ok(Self::from_tcp(stream)),
        }
    }

    /// Like [`Self::connect`], over a stream that wraps such a socket.
    pub async fn connect_over(
        stream: impl AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static,
        address: &str,
        tls: Option<&ClientTls>,
    ) -> Result<Self, NetError> {
        match tls {
            Some(tls) => {
                let has_new_ciphertext = Arc::<AtomicBool>::default();
                let stream = observe_input(stream, has_new_ciphertext.clone());
                Ok(Self::from_tls(tls.connect(address, stream).await?, has_new_ciphertext))
            }
            None => Ok(Self::from_stream(stream)),
        }
    }

    /// Wraps an accepted socket. The caller continues with [`Self::receive_hello`].
    pub async fn accept(stream: TcpStream, tls: Option<&ServerTls>) -> Result<Self, NetError> {
        stream.set_nodelay(true)?;
        match tls {
            Some(_) => Self::accept_over(stream, tls).await,
            None => Ok(Self::from_tcp(stream)),
        }
    }

    /// Like [`Self::accept`], over a stream that wraps a socket with `TCP_NODELAY`.
    pub async fn accept_over(
        stream: impl AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static,
        tls: Option<&ServerTls>,
    ) -> Result<Self, NetError> {
        match tls {
            Some(tls) => {
                let has_new_ciphertext = Arc::<AtomicBool>::default();
                let stream = observe_input(stream, has_new_ciphertext.clone());
                Ok(Self::from_tls(tls.accept(stream).await?, has_new_ciphertext))
            }
            None => Ok(Self::from_stream(stream)),
        }
    }

    /// Wraps any byte stream, such as one end of `tokio::io::duplex`.
    pub fn from_stream(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> Self {
        let (source, sink) = tokio::io::split(stream);
        Self { reader: FrameReader::new(source), writer: FrameWriter::new(sink), protocol_version: 0 }
    }

    fn from_tls(
        stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static,
        has_new_ciphertext: Arc<AtomicBool>,
    ) -> Self {
        let connection = Self::from_stream(stream);
        Self { reader: connection.reader.with_ciphertext_flag(has_new_ciphertext), ..connection }
    }

    fn from_tcp(stream: TcpStream) -> Self {
        let (source, sink) = stream.into_split();
        Self { reader: FrameReader::new(source), writer: FrameWriter::new(sink), protocol_version: 0 }
    }

    /// The connecting side's handshake. Returns the id of the node's database.
    pub async fn send_hello(&mut self, hello: &Hello) -> Result<DatabaseId, NetError> {
        self.writer.send_message(hello).await?;
        let versions = get_protocol_versions(hello.is_peer);
        match self.read_handshake_message().await? {
            HelloResponse::Accepted { database_id } => {
                self.protocol_version = hello.protocol_version;
                Ok(database_id)
            }
            HelloResponse::Negotiated { database_id, protocol_version } if versions.contains(&protocol_version) => {
                self.protocol_version = protocol_version;
                Ok(database_id)
            }
            HelloResponse::Negotiated { protocol_version, .. } => Err(NetError::Denied(format!(
                "the node selected protocol version {protocol_version}, and this side speaks {} to {}",
                versions.start(),
                versions.end()
            ))),
            HelloResponse::ConnectionLimit { limit } => Err(NetError::ConnectionLimit(limit)),
            HelloResponse::Denied { reason } => Err(match reason.strip_prefix(CONNECTION_LIMIT_PREFIX) {
                Some(limit) => NetError::for_connection_limit(limit),
                None => NetError::Denied(reason),
            }),
            HelloResponse::WrongDatabase { reason } => Err(NetError::WrongDatabase(reason)),
            HelloResponse::Sealed(seal) => Err(NetError::Sealed(seal)),
        }
    }

    /// The node's handshake. Checks the version, calls `authorize`, and then checks the database id. The
    /// other side is given the error.
    pub async fn receive_hello<T>(
        &mut self,
        database_id: DatabaseId,
        authorize: impl FnOnce(&Hello) -> Result<T, NetError>,
    ) -> Result<T, NetError> {
        self.receive_hello_as(|_| database_id, authorize).await
    }

    /// As [`Self::receive_hello`], for a node that has the id which `select_id` returns.
    pub async fn receive_hello_as<T>(
        &mut self,
        select_id: impl FnOnce(&Hello) -> DatabaseId,
        authorize: impl FnOnce(&Hello) -> Result<T, NetError>,
    ) -> Result<T, NetError> {
        let (mut is_negotiated, mut database_id) = (false, DatabaseId::default());
        let result = self.read_handshake_message().await.and_then(|hello: Hello| {
            database_id = select_id(&hello);
            let (min_version, max_version) = get_protocol_versions(hello.is_peer).into_inner();
            if hello.protocol_version < min_version {
                let upgrade_step =
                    if hello.is_peer { "upgrade every node to release 0.4.0 first" } else { "upgrade the client" };
                return Err(NetError::Denied(format!(
                    "the node speaks protocol versions {min_version} to {max_version}, not {}; {upgrade_step}",
                    hello.protocol_version
                )));
            }
            self.protocol_version = hello.protocol_version.min(max_version);
            is_negotiated = hello.protocol_version > min_version;
            let role = authorize(&hello)?;
            match hello.database_id.filter(|expected_id| *expected_id != database_id) {
                Some(expected_id) => Err(NetError::WrongDatabase(format!(
                    "the node serves a different database, {database_id}, than the expected {expected_id}"
                ))),
                None => Ok(role),
            }
        });
        let response = match &result {
            Ok(_) if is_negotiated => {
                HelloResponse::Negotiated { database_id, protocol_version: self.protocol_version }
            }
            Ok(_) => HelloResponse::Accepted { database_id },
            Err(NetError::ConnectionLimit(limit)) if is_negotiated => {
                HelloResponse::ConnectionLimit { limit: limit.clone() }
            }
            Err(NetError::ConnectionLimit(limit)) => {
                HelloResponse::Denied { reason: format!("{CONNECTION_LIMIT_PREFIX}{limit}") }
            }
            Err(NetError::Denied(reason)) => HelloResponse::Denied { reason: reason.clone() },
            Err(NetError::WrongDatabase(reason)) => HelloResponse::WrongDatabase { reason: reason.clone() },
            Err(NetError::Sealed(seal)) => HelloResponse::Sealed(seal.clone()),
            Err(_) => return result,
        };
        self.writer.send_message(&response).await?;
        result
    }

    async fn read_handshake_message<T: serde::de::DeserializeOwned>(&mut self) -> Result<T, NetError> {
        self.reader.set_frame_limit(MAX_HELLO_BYTES);
        let message = self.reader.read_message().await.map_err(|error| match error {
            NetError::FrameTooLarge { .. } | NetError::Decode(_) => NetError::Denied(
                "the handshake is not in the slotdb protocol; check the port, and that both sides or neither use TLS"
                    .to_owned(),
            ),
            error => error,
        })?;
        self.reader.set_frame_limit(MAX_FRAME_BYTES);
        Ok(message)
    }
}

/// Runs `handshake` on `stream` with the highest protocol version. A node of release 0.4.0 denies that and closes the
/// socket, so `handshake` then runs on a second socket with the lowest version.
pub async fn negotiate_protocol<T, F: Future<Output = Result<T, NetError>>>(
    stream: TcpStream,
    is_peer: bool,
    handshake: impl Fn(TcpStream, u32) -> F,
) -> Result<T, NetError> {
    let (address, (min_version, max_version)) = (stream.peer_addr()?, get_protocol_versions(is_peer).into_inner());
    match handshake(stream, max_version).await {
        // That release has no other marker of this denial than its text.
        Err(NetError::Denied(reason))
            if reason == format!("the node uses protocol version {min_version}, not {max_version}") => {}
        result => return result,
    }
    handshake(open_socket(address).await?, min_version).await
}

/// Each read of the result's bytes sets `flag`.
fn observe_input<S: AsyncRead>(stream: S, flag: Arc<AtomicBool>) -> InspectReader<S, impl FnMut(&[u8])> {
    InspectReader::new(stream, move |_| flag.store(true, Ordering::Relaxed))
}
