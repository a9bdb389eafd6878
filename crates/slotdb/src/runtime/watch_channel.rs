//! Carries the pages of one read of changes from the driver to its caller. The window bounds them.
//!
//! The progress is shared by all watches of a session, so an idle watch is neither woken nor written to.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use slotdb_client::{RefusalReason, Reply, WatchProgress};
use slotdb_format::ids::{Position, RequestId};
use slotdb_format::model::ReadResponse;
use slotdb_format::time::Timestamp;

use super::Mutex;
use super::watch_state::WatchState;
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
    pub events: VecDeque<WatchEvent>,
    pub waker: Option<Waker>,
    /// Set once the driver has started the request.
    pub request_id: Option<RequestId>,
    is_open: bool,
    pub is_complete: bool,
    /// The last result of [`super::WatchReceiver::get_position`], which therefore never falls.
    pub position: Position,
    /// The position and the time of the last page.
    page_end: (Position, Timestamp),
}

/// Dropping it completes the request.
pub(super) struct WatchSender(pub Arc<Mutex<WatchQueue>>);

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

impl WatchQueue {
    /// The driver queues an event before it reports any progress past that event, and cannot queue one during this call.
    pub fn get_progress(&self, state: &WatchState) -> Option<WatchProgress> {
        let progress = (self.is_open && self.events.is_empty()).then_some(state.progress)?;
        let (position, time) = self.page_end.max((progress.position, progress.time));
        Some(WatchProgress { position, time, ..progress })
    }
}
