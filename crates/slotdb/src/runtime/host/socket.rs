//! A socket whose readability is reported to the host and whose writability is reported to Tokio.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use rustix::net::{SendFlags, Shutdown};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::Poller;
use super::task::DriverTask;

/// A write to a closed socket must not raise SIGPIPE. Apple's systems have a socket option instead, which Tokio sets.
#[cfg(not(target_vendor = "apple"))]
const SEND_FLAGS: SendFlags = SendFlags::NOSIGNAL;
#[cfg(target_vendor = "apple")]
const SEND_FLAGS: SendFlags = SendFlags::empty();

/// Registers the sockets of one driver.
#[derive(Clone)]
pub(crate) struct HostSockets {
    poller: Arc<Poller>,
    task: Weak<DriverTask>,
}

/// A read that is `Pending` registers no waker: the poller runs the driver instead.
pub(crate) struct HostSocket {
    socket: AsyncFd<OwnedFd>,
    poller: Arc<Poller>,
}

impl HostSockets {
    pub(super) fn new(poller: Arc<Poller>, task: Weak<DriverTask>) -> Self {
        Self { poller, task }
    }

    /// Takes `stream` over and runs `handshake` on it. Until that ends, the background thread watches its
    /// readability too, so that a busy host cannot make the handshake time out.
    pub async fn run_handshake<T, E: From<io::Error>, F: Future<Output = Result<T, E>>>(
        &self,
        stream: TcpStream,
        handshake: impl FnOnce(HostSocket) -> F,
    ) -> Result<T, E> {
        let socket = OwnedFd::from(stream.into_std()?);
        let readability = register_descriptor(socket.try_clone()?, Interest::READABLE)?;
        let socket =
            HostSocket { socket: register_descriptor(socket, Interest::WRITABLE)?, poller: self.poller.clone() };
        self.poller.add_socket(socket.socket.as_raw_fd(), self.task.clone())?;
        let mut handshake = pin!(handshake(socket));
        std::future::poll_fn(|context| {
            // The end of the stream stays ready, and then fails the handshake.
            while let Poll::Ready(mut readiness) = readability.poll_read_ready(context)?
                && !readiness.ready().is_read_closed()
            {
                readiness.clear_ready();
            }
            handshake.as_mut().poll(context)
        })
        .await
    }
}

impl AsyncRead for HostSocket {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        // SAFETY: `read` only initializes the bytes that it is given.
        #[allow(unsafe_code)]
        let result = rustix::io::read(self.socket.as_fd(), unsafe { buffer.unfilled_mut() });
        let size_bytes = match result.map_err(io::Error::from) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Poll::Pending,
            result => result?.0.len(),
        };
        // SAFETY: `read` has initialized `size_bytes` bytes.
        #[allow(unsafe_code)]
        unsafe {
            buffer.assume_init(size_bytes);
        }
        buffer.advance(size_bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HostSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            let mut readiness = ready!(self.socket.poll_write_ready(context))?;
            if let Ok(result) = readiness.try_io(|socket| Ok(rustix::net::send(socket, bytes, SEND_FLAGS)?)) {
                return Poll::Ready(result);
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.socket, Shutdown::Write)?))
    }
}

impl Drop for HostSocket {
    fn drop(&mut self) {
        self.poller.remove_socket(self.socket.as_raw_fd());
    }
}

#[allow(unsafe_code)]
pub(super) fn register_descriptor(descriptor: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` keeps one open descriptor until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, interest) }?)
}
