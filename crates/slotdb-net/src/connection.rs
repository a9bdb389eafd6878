//! Opening a connection and exchanging the hello.

use slotdb_core::ids::DatabaseId;
use slotdb_core::limits::MAX_FRAME_BYTES;
use slotdb_core::wire::{CLIENT_PROTOCOL_VERSION, Hello, HelloResponse, PROTOCOL_VERSION};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::{ClientTls, FrameReader, FrameWriter, NetError, ServerTls};

/// The frame limit until the handshake is complete, so that an unauthenticated peer holds little memory.
const MAX_HELLO_BYTES: usize = 4 << 10;

/// The two directions of a connection. They may be moved to separate tasks.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

impl Connection {
    /// Connects to `host:port`. The caller continues with [`Self::send_hello`].
    pub async fn connect(address: &str, tls: Option<&ClientTls>) -> Result<Self, NetError> {
        let stream = open_socket(address).await?;
        match tls {
            Some(_) => Self::connect_over(stream, address, tls).await,
            None => Ok(Self::from_tcp(stream)),
        }
    }

    /// Like [`Self::connect`], over a stream that wraps the result of [`open_socket`].
    pub async fn connect_over(
        stream: impl AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static,
        address: &str,
        tls: Option<&ClientTls>,
    ) -> Result<Self, NetError> {
        match tls {
            Some(tls) => Ok(Self::from_stream(tls.connect(address, stream).await?)),
            None => Ok(Self::from_stream(stream)),
        }
    }

    /// Wraps an accepted socket. The caller continues with [`Self::receive_hello`].
    pub async fn accept(stream: TcpStream, tls: Option<&ServerTls>) -> Result<Self, NetError> {
        stream.set_nodelay(true)?;
        match tls {
            Some(tls) => Ok(Self::from_stream(tls.accept(stream).await?)),
            None => Ok(Self::from_tcp(stream)),
        }
    }

    /// Wraps any byte stream, such as one end of `tokio::io::duplex`.
    pub fn from_stream(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> Self {
        let (source, sink) = tokio::io::split(stream);
        Self { reader: FrameReader::new(source), writer: FrameWriter::new(sink) }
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
        }
    }

    /// The node's handshake. Checks the version and the database id, then calls `authorize`, whose
    /// error is the reason that the other side is given.
    pub async fn receive_hello<T>(
        &mut self,
        database_id: DatabaseId,
        authorize: impl FnOnce(&Hello) -> Result<T, String>,
    ) -> Result<T, NetError> {
        let hello: Hello = match self.read_handshake_message().await {
            Err(NetError::Denied(reason)) => {
                // Without an answer the other side would see only a closed connection, and retry.
                self.writer.send_message(&HelloResponse::Denied { reason: reason.clone() }).await?;
                return Err(NetError::Denied(reason));
            }
            result => result?,
        };
        let result = match hello.database_id {
            _ if !(PROTOCOL_VERSION..=CLIENT_PROTOCOL_VERSION).contains(&hello.protocol_version) => {
                Err(format!("the node uses protocol version {CLIENT_PROTOCOL_VERSION}, not {}", hello.protocol_version))
            }
            Some(expected_id) if expected_id != database_id => {
                Err(format!("the node serves a different database than {expected_id}"))
            }
            _ => authorize(&hello),
        };
        let response = match &result {
            Ok(_) => HelloResponse::Accepted { database_id },
            Err(reason) => HelloResponse::Denied { reason: reason.clone() },
        };
        self.writer.send_message(&response).await?;
        result.map_err(NetError::Denied)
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

/// Connects to `host:port` with Nagle's algorithm off. Dropping the socket discards its unsent bytes,
/// which would otherwise share a saturated link with their own copies on the next connection.
pub async fn open_socket(address: &str) -> std::io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    stream.set_zero_linger()?;
    Ok(stream)
}
