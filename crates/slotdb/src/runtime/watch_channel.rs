//! Carries the pages of one read of changes from the driver to its caller. The window bounds them.
//!
//! The progress is shared by all watches of a session, so an idle watch is neither woken nor written to.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use slotdb_client::{RefusalReason, Reply, WatchProgress};
use slotdb_format::ids::{Position, RequestId};
use slotdb_format::model::ReadResponse;
use slotdb_format::time::{Instant, Timestamp};
use tokio::sync::watch;

use super::command::{Command, CommandSender};
use super::watch_state::WatchState;
use super::{Mutex, ProcessIdentity};
use crate::Result;

/// See [`slotdb_client::Client::allow_push`].
#[derive(Clone, Copy)]
pub(crate) struct PushOptions {
    pub window_bytes: u32,
    pub is_view: bool,
}

pub(crate) enum WatchEvent {
    Page(ReadResponse),
    /// The last event.
    Complete(Result<Reply>),
}

#[derive(Default)]
pub(super) struct WatchQueue {
    events: VecDeque<WatchEvent>,
    waker: Option<Waker>,
    /// Set once the driver has started the request.
    pub request_id: Option<RequestId>,
    is_open: bool,
    is_complete: bool,
    /// The last result of [`WatchReceiver::get_position`], which therefore never falls.
    position: Position,
    /// The position and the time of the last page.
    page_end: (Position, Timestamp),
}

/// Dropping it completes the request.
pub(super) struct WatchSender(pub Arc<Mutex<WatchQueue>>);

/// Dropping it closes the watch.
pub(crate) struct WatchReceiver {
    pub(super) process: ProcessIdentity,
    pub(super) queue: Arc<Mutex<WatchQueue>>,
    pub(super) state: watch::Receiver<WatchState>,
    pub(super) commands: Option<CommandSender>,
}

impl WatchSender {
    pub fn send_event(&self, event: WatchEvent) {
        let mut queue = self.0.lock();
        if queue.is_complete {
            return;
        }
        queue.is_open = matches!(event, WatchEvent::Page(_));
        queue.is_complete = !queue.is_open;
        if let WatchEvent::Page(page) = &event {
            queue.page_end = (page.position, page.time);
        }
        queue.events.push_back(event);
        let waker = queue.waker.take();
        drop(queue);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Drop for WatchSender {
    fn drop(&mut self) {
        self.send_event(WatchEvent::Complete(Err(RefusalReason::Closed.into())));
    }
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

impl WatchQueue {
    /// The driver queues an event before it reports any progress past that event, and cannot queue one during this call.
    fn get_progress(&self, state: &WatchState) -> Option<WatchProgress> {
        let progress = (self.is_open && self.events.is_empty()).then_some(state.progress)?;
        let (position, time) = self.page_end.max((progress.position, progress.time));
        Some(WatchProgress { position, time, ..progress })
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
