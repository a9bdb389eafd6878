//! One driver task for each process that uses a client.
//!
//! A forked child inherits the parent's session but not its task. It starts its own on first use,
//! with a new writer id and connection. Finding the session takes no lock, because a lock that was
//! held during the fork would never be released.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use once_cell::race::OnceBox;
use slotdb_client::{Client, ClientConfig, ClientLimits, RefusalReason, Reply, Request};
use slotdb_format::ids::Position;
use tokio::sync::{oneshot, watch};
use tokio::task::coop;
use tokio::time::Instant;

use super::command::{Command, CommandSender, Completion, Timeout, create_command_channel};
use super::connector::Reactor;
use super::driver::Driver;
use super::watch_channel::{PushOptions, WatchSender};
use super::watch_receiver::WatchReceiver;
use super::watch_state::{WatchState, WatchStatePublisher};
use super::{Connector, ProcessIdentity, generate_random};
use crate::Result;

pub(crate) struct Sessions {
    pub connector: Arc<Connector>,
    limits: ClientLimits,
    last_position: Arc<AtomicU64>,
    first: OnceBox<Session>,
}

struct Session {
    process: ProcessIdentity,
    commands: Option<CommandSender>,
    watch_state: watch::Receiver<WatchState>,
    /// The session of a descendant process, in that process's copy of the memory.
    next: OnceBox<Session>,
}

/// A request that runs whether or not its caller waits.
#[derive(Debug)]
pub(crate) struct StartedRequest {
    process: ProcessIdentity,
    receiver: oneshot::Receiver<Completion>,
}

impl StartedRequest {
    /// Returns `None` if no driver will answer: the client is closed, or this process is a forked child.
    /// It may be called again only if its future was dropped.
    pub async fn wait_for_result(&mut self) -> Option<Result<Reply>> {
        if !self.process.is_current() {
            return None;
        }
        Some((&mut self.receiver).await.ok()?.result)
    }
}

impl Sessions {
    pub fn new(connector: Connector, limits: ClientLimits) -> Self {
        Self { connector: Arc::new(connector), limits, last_position: Arc::default(), first: OnceBox::new() }
    }

    /// If the future is dropped, a request that has reached the driver continues and its result is discarded.
    /// See [`Command::Start`] for `defers_decoding`.
    pub async fn execute_request(&self, request: Request, timeout: Timeout, defers_decoding: bool) -> Completion {
        let (start, (responder, receiver)) = (Instant::now(), oneshot::channel());
        if let Some(commands) = &self.get_session().commands
            && commands.send_command(Command::Start { request, start, timeout, defers_decoding, responder })
        {
            // Under Tokio's budget, a task that joins N requests would poll all of them for every 128 that advance.
            // The driver answers every request that it starts, even when it is dropped.
            if let Ok(completion) = coop::unconstrained(receiver).await {
                return completion;
            }
        }
        // A closed client answers at once, and a caller that retries must still yield.
        coop::consume_budget().await;
        Completion { intent_id: None, result: Err(RefusalReason::Closed.into()) }
    }

    /// Starts a request without waiting. Returns `None` if the client is closed.
    pub fn try_start_request(&self, request: Request, timeout: Timeout) -> Option<StartedRequest> {
        let (session, (responder, receiver)) = (self.get_session(), oneshot::channel());
        let command = Command::Start { request, start: Instant::now(), timeout, defers_decoding: false, responder };
        session
            .commands
            .as_ref()?
            .send_command(command)
            .then_some(StartedRequest { process: session.process, receiver })
    }

    /// Starts a read of changes, whose pages the node pushes. Its `timeout` ends with the first page.
    pub fn open_watch(&self, request: Request, timeout: Duration, options: PushOptions) -> WatchReceiver {
        let Session { process, commands, watch_state, .. } = self.get_session();
        let (sender, mut state) = (WatchSender(Arc::default()), watch_state.clone());
        state.mark_unchanged();
        let receiver = WatchReceiver { process: *process, queue: sender.0.clone(), state, commands: commands.clone() };
        if let Some(commands) = commands {
            commands.send_command(Command::OpenWatch { request, start: Instant::now(), timeout, options, sender });
        }
        receiver
    }

    /// If it returns `false`, a later [`Self::get_last_position`] covers the folds of the table's inserts.
    pub fn has_unfolded_inserts(&self, table: &str) -> bool {
        self.get_session().watch_state.borrow().unfolded_tables.iter().any(|unfolded| **unfolded == *table)
    }

    pub fn close(&self) {
        if let Some(commands) = &self.get_session().commands {
            commands.send_command(Command::Close);
        }
    }

    pub fn get_last_position(&self) -> Position {
        Position(self.last_position.load(Ordering::Acquire))
    }

    pub fn advance_last_position(&self, position: Position) {
        self.last_position.fetch_max(position.0, Ordering::AcqRel);
    }

    fn get_session(&self) -> &Session {
        let process = ProcessIdentity::get_current();
        let mut slot = &self.first;
        loop {
            let session = slot.get_or_init(|| Box::new(self.start_session(process)));
            if session.process == process {
                return session;
            }
            slot = &session.next;
        }
    }

    fn start_session(&self, process: ProcessIdentity) -> Session {
        let node_count = self.connector.get_node_count();
        let origin_time = crate::Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let client =
            Client::new(ClientConfig { seed: generate_random(), origin_time, node_count, limits: self.limits })
                .with_owner(self.connector.get_owner())
                .with_discovery(self.connector.discovers_nodes);
        let (sender, receiver) = create_command_channel();
        let (connector, last_position) = (self.connector.clone(), self.last_position.clone());
        let (publisher, watch_state) = WatchStatePublisher::new();
        spawn_driver(|reactor| Driver::new(client, connector, reactor, last_position, receiver, publisher));
        Session { process, commands: Some(sender), watch_state, next: OnceBox::new() }
    }
}

fn spawn_driver(create_driver: impl FnOnce(Reactor) -> Driver) {
    #[cfg(feature = "host")]
    if let Some(poller) = super::host::get_current_poller() {
        return super::host::spawn_driver(poller, |sockets| create_driver(Reactor::Host(sockets)).run());
    }
    tokio::spawn(create_driver(Reactor::Tokio).run());
}

impl Drop for Session {
    fn drop(&mut self) {
        if !self.process.is_current() {
            // Closing the channel would wake a task of the parent's runtime, which does not run here.
            std::mem::forget(self.commands.take());
        }
    }
}
