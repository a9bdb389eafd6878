//! A socket that can move to another runtime's I/O driver, also from under TLS. Only the hello shows whether it is a
//! client's, and a peer's socket must not depend on a thread that serves clients.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

/// Set it while no task waits for the socket. The next read or write moves it.
pub type Destination = Arc<OnceLock<Handle>>;

pub struct MovableSocket {
    /// `None` if the move has failed.
    stream: Option<TcpStream>,
    /// `None` after the move.
    destination: Option<Destination>,
}

impl MovableSocket {
    pub fn new(stream: TcpStream, destination: Destination) -> Self {
        Self { stream: Some(stream), destination: Some(destination) }
    }

    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(destination) = self.destination.take_if(|destination| destination.get().is_some()) {
            let _runtime = destination.get().map(Handle::enter);
            self.stream = self.stream.take().map(|stream| TcpStream::from_std(stream.into_std()?)).transpose()?;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MovableSocket {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(task, buffer)
    }
}

impl AsyncWrite for MovableSocket {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(task)
    }
}
