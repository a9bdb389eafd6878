//! Tells one event loop which of its futures to poll again.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::{Wake, Waker};

use tokio::runtime::Handle;

use super::Poller;
use crate::runtime::Mutex;

/// The event loop calls [`Self::take_tokens`] whenever one of [`Self::get_descriptors`] is readable.
pub struct ReadyQueue {
    handle: Handle,
    poller: Arc<Poller>,
    shared: Arc<Shared>,
}

struct Shared {
    state: Mutex<State>,
    sender: UnixStream,
    receiver: UnixStream,
}

#[derive(Default)]
struct State {
    tokens: Vec<u64>,
    /// `receiver` holds one byte.
    is_signalled: bool,
    /// The event loop is about to take the tokens, so it needs no signal.
    is_taking: bool,
}

struct TokenWaker {
    shared: Arc<Shared>,
    token: u64,
}

impl ReadyQueue {
    pub(super) fn new(handle: Handle, poller: Arc<Poller>) -> io::Result<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        sender.set_nonblocking(true)?;
        receiver.set_nonblocking(true)?;
        Ok(Self { handle, poller, shared: Arc::new(Shared { state: Mutex::default(), sender, receiver }) })
    }

    pub fn get_descriptors(&self) -> [RawFd; 2] {
        [self.poller.get_descriptor(), self.shared.receiver.as_raw_fd()]
    }

    /// A waker that adds `token` to the queue.
    pub fn create_waker(&self, token: u64) -> Waker {
        Arc::new(TokenWaker { shared: self.shared.clone(), token }).into()
    }

    /// Reads the responses that have arrived, and returns the tokens of the futures that were woken.
    pub fn take_tokens(&self) -> Vec<u64> {
        let _guard = self.handle.enter();
        self.shared.state.lock().is_taking = true;
        self.poller.read_ready_sockets();
        let mut state = self.shared.state.lock();
        if state.is_signalled {
            _ = (&self.shared.receiver).read(&mut [0; 8]);
        }
        std::mem::take(&mut *state).tokens
    }
}

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut state = self.shared.state.lock();
        state.tokens.push(self.token);
        if !state.is_taking && !state.is_signalled {
            state.is_signalled = (&self.shared.sender).write(&[0]).is_ok();
        }
    }
}
