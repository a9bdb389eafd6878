//! Opening a connection and exchanging the hello.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use slotdb_format::ids::DatabaseId;
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::wire::{Hello, HelloResponse, get_protocol_version};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;

use crate::{ClientTls, FrameReader, FrameWriter, NetError, ServerTls, connect_to_any};

/// The frame limit until the handshake is complete, so that an unauthenticated peer holds little memory.
const MAX_HELLO_BYTES: usize = 4 << 10;

/// The two directions of a connection. They may be moved to separate tasks.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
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
            Some(tls) => {
                let has_new_ciphertext = Arc::<AtomicBool>::default();
                let stream = observe_input(stream, has_new_ciphertext.clone());
                Ok(Self::from_tls(tls.accept(stream).await?, has_new_ciphertext))
            }
            None => Ok(Self::from_tcp(stream)),
        }
    }

    /// Wraps any byte stream, such as one end of `tokio::io::duplex`.
    pub fn from_stream(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> Self {
        let (source, sink) = tokio::io::split(stream);
        Self { reader: FrameReader::new(source), writer: FrameWriter::new(sink) }
    }

    fn from_tls(
        stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static,
        has_new_ciphertext: Arc<AtomicBool>,
    ) -> Self {
        let Self { reader, writer } = Self::from_stream(stream);
        Self { reader: reader.with_ciphertext_flag(has_new_ciphertext), writer }
    }

    fn from_tcp(stream: TcpStream) -> Self {
        let (source, sink) = stream.into_split();
        Self { reader: FrameReader::new(source), writer: FrameWriter::new(sink) }
    }

    /// The connecting side's handshake. Returns the id of the node's database.
    pub async fn send_hello(&mut self, hello: &Hello) -> Result<DatabaseId, NetError> {
        self.writer.send_message(hello).await?;
        match self.read_handshake_message().await? {
            HelloResponse::Accepted { database_id } => Ok(database_id),
            HelloResponse::Denied { reason } => Err(NetError::Denied(reason)),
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
        let result = self.read_handshake_message().await.and_then(|hello: Hello| {
            let version = get_protocol_version(hello.is_peer);
            if hello.protocol_version != version {
                let reason = format!("the node uses protocol version {version}, not {}", hello.protocol_version);
                return Err(NetError::Denied(reason));
            }
            let role = authorize(&hello)?;
            match hello.database_id.filter(|expected_id| *expected_id != database_id) {
                Some(expected_id) => Err(NetError::WrongDatabase(format!(
                    "the node serves a different database, {database_id}, than the expected {expected_id}"
                ))),
                None => Ok(role),
            }
        });
        let response = match &result {
            Ok(_) => HelloResponse::Accepted { database_id },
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

/// Each read of the result's bytes sets `flag`.
fn observe_input<S: AsyncRead>(stream: S, flag: Arc<AtomicBool>) -> InspectReader<S, impl FnMut(&[u8])> {
    InspectReader::new(stream, move |_| flag.store(true, Ordering::Relaxed))
}
