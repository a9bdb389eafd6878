//! The caller's end of a watch's queue.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use slotdb_client::WatchProgress;
use slotdb_format::ids::Position;
use slotdb_format::time::Instant;
use tokio::sync::watch;

use super::command::{Command, CommandSender};
use super::watch_channel::{WatchEvent, WatchQueue};
use super::watch_state::WatchState;
use super::{Mutex, ProcessIdentity};

/// Dropping it closes the watch.
pub(crate) struct WatchReceiver {
    pub(super) process: ProcessIdentity,
    pub(super) queue: Arc<Mutex<WatchQueue>>,
    pub(super) state: watch::Receiver<WatchState>,
    pub(super) commands: Option<CommandSender>,
}

impl WatchReceiver {
    /// In a forked child it is `false`, and no other method may be called.
    pub fn is_usable(&self) -> bool {
        self.process.is_current()
    }

    pub fn take_event(&mut self) -> Option<WatchEvent> {
        self.queue.lock().events.pop_front()
    }

    /// Waits until there is an event, or with `includes_progress` until the next periodic progress.
    pub async fn wait_for_event(&mut self, includes_progress: bool) {
        let event = poll_fn(|context| {
            let mut queue = self.queue.lock();
            queue.waker = queue.events.is_empty().then(|| context.waker().clone());
            if queue.waker.is_some() { Poll::Pending } else { Poll::Ready(()) }
        });
        tokio::select! {
            biased;
            () = event => {}
            Ok(()) = self.state.changed(), if includes_progress => {}
        }
    }

    /// The events that have not been taken have no change up to this position.
    pub fn get_position(&self) -> Position {
        let mut queue = self.queue.lock();
        if let Some(progress) = queue.get_progress(&self.state.borrow()) {
            queue.position = progress.position;
        }
        queue.position
    }

    /// With the client's instant for `instant`. `None` unless the watch is open and all its events have been taken.
    pub fn get_progress(&self, instant: tokio::time::Instant) -> Option<(WatchProgress, Instant)> {
        let (queue, state) = (self.queue.lock(), self.state.borrow());
        Some((queue.get_progress(&state)?, state.convert_instant(instant)))
    }
}

impl Drop for WatchReceiver {
    fn drop(&mut self) {
        if !self.is_usable() {
            // A thread of the parent may have held the queue's lock during the fork.
            std::mem::forget(self.commands.take());
        }
        if let Some(commands) = self.commands.as_ref().filter(|_| !self.queue.lock().is_complete) {
            commands.send_command(Command::CloseWatch(self.queue.clone()));
        }
    }
}
