//! The messages between callers and the driver task.

use std::time::Duration;

use slotdb_client::{Reply, Request};
use slotdb_format::ids::IntentId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::Result;

/// The channel has no bound, because a caller that is not polled would keep its permit from all others.
/// The state machine refuses what exceeds the client's limits.
pub(super) enum Command {
    Start { request: Request, start: Instant, timeout: Duration, responder: oneshot::Sender<Completion> },
    Close,
}

#[derive(Debug)]
pub(crate) struct Completion {
    pub intent_id: Option<IntentId>,
    pub result: Result<Reply>,
}
