//! The messages between callers and the driver task.

use std::time::Duration;

use slotdb_client::{Reply, Request};
use slotdb_format::ids::IntentId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::Result;

/// Callers wait while this many requests have not reached the driver task.
pub(super) const COMMAND_CAPACITY: usize = 1024;

pub(super) enum Command {
    Start { request: Request, start: Instant, timeout: Duration, responder: oneshot::Sender<Completion> },
    Close,
}

#[derive(Debug)]
pub(crate) struct Completion {
    pub intent_id: Option<IntentId>,
    pub result: Result<Reply>,
}
