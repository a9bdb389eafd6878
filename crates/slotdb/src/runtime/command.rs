//! The messages between callers and the driver task.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use slotdb_client::{Reply, Request};
use slotdb_format::ids::IntentId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Mutex;
use super::watch_channel::{PushOptions, WatchQueue, WatchSender};
use crate::Result;

/// The capacity that a queue keeps after a burst.
const RETAINED_COMMAND_COUNT: usize = 1024;

#[allow(clippy::large_enum_variant, reason = "`Close` is sent once, and a box would add an allocation to each request")]
pub(super) enum Command {
    /// With `defers_decoding`, the reply with a page is [`Reply::UndecodedPage`].
    Start {
        request: Request,
        start: Instant,
        timeout: Timeout,
        defers_decoding: bool,
        responder: oneshot::Sender<Completion>,
    },
    OpenWatch {
        request: Request,
        start: Instant,
        timeout: Duration,
        options: PushOptions,
        sender: WatchSender,
    },
    CloseWatch(Arc<Mutex<WatchQueue>>),
    Close,
}

/// The queue has no bound, because a caller that is not polled would keep its permit from all others.
/// The state machine refuses what exceeds the client's limits.
///
/// Tokio's channel moves through blocks of 32 slots, so that every command of a quiet client misses the cache. This queue
/// reuses its first slot.
#[derive(Default)]
struct CommandQueue {
    commands: VecDeque<Command>,
    waker: Option<Waker>,
    is_closed: bool,
}

/// When the last clone is dropped, the driver gets [`Command::Close`].
#[derive(Clone)]
pub(super) struct CommandSender {
    queue: Arc<Mutex<CommandQueue>>,
    _close_guard: Arc<CloseGuard>,
}

struct CloseGuard(Arc<Mutex<CommandQueue>>);

/// Dropping it drops the queued commands and every later one, so that no caller waits for ever.
pub(super) struct CommandReceiver(Arc<Mutex<CommandQueue>>);

pub(super) fn create_command_channel() -> (CommandSender, CommandReceiver) {
    let queue = Arc::<Mutex<CommandQueue>>::default();
    (CommandSender { queue: queue.clone(), _close_guard: Arc::new(CloseGuard(queue.clone())) }, CommandReceiver(queue))
}

impl CommandSender {
    /// Returns `false` if the driver has ended.
    pub fn send_command(&self, command: Command) -> bool {
        push_command(&self.queue, command)
    }
}

impl Drop for CloseGuard {
    fn drop(&mut self) {
        push_command(&self.0, Command::Close);
    }
}

fn push_command(queue: &Mutex<CommandQueue>, command: Command) -> bool {
    let mut queue = queue.lock();
    if queue.is_closed {
        return false;
    }
    queue.commands.push_back(command);
    let waker = queue.waker.take();
    drop(queue);
    waker.into_iter().for_each(Waker::wake);
    true
}

impl CommandReceiver {
    /// Moves all commands to `buffer`, which is empty. The next one wakes the task.
    pub fn take_commands(&self, context: &Context<'_>, buffer: &mut VecDeque<Command>) {
        // This also moves the ring's start to its first slot.
        buffer.clear();
        buffer.shrink_to(RETAINED_COMMAND_COUNT);
        let mut queue = self.0.lock();
        queue.waker.get_or_insert_with(|| context.waker().clone());
        if !queue.commands.is_empty() {
            std::mem::swap(&mut queue.commands, buffer);
        }
    }
}

impl Drop for CommandReceiver {
    fn drop(&mut self) {
        let queue = std::mem::replace(&mut *self.0.lock(), CommandQueue { is_closed: true, ..CommandQueue::default() });
        drop(queue);
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Timeout {
    pub duration: Duration,
    /// See [`slotdb_client::Client::allow_slow_download`].
    pub allows_slow_download: bool,
}

#[derive(Debug)]
pub(crate) struct Completion {
    pub intent_id: Option<IntentId>,
    pub result: Result<Reply>,
}
