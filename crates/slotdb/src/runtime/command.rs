//! The messages between callers and the driver task.

use std::sync::Arc;
use std::time::Duration;

use slotdb_client::{Reply, Request};
use slotdb_format::ids::IntentId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Mutex;
use super::watch_channel::{PushOptions, WatchQueue, WatchSender};
use crate::Result;

/// The channel has no bound, because a caller that is not polled would keep its permit from all others.
/// The state machine refuses what exceeds the client's limits.
#[allow(clippy::large_enum_variant, reason = "`Close` is sent once, and a box would add an allocation to each request")]
pub(super) enum Command {
    Start { request: Request, start: Instant, timeout: Timeout, responder: oneshot::Sender<Completion> },
    OpenWatch { request: Request, start: Instant, timeout: Duration, options: PushOptions, sender: WatchSender },
    CloseWatch(Arc<Mutex<WatchQueue>>),
    Close,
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
