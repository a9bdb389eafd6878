//! The thread of a node's [`WatchHub`], which runs up to 2 ms after the node and catches up in small steps.

use std::time::Duration;

use slotdb_cluster::{PageKind, ReadJob, ReadRetry, WatchHub, WatchSink, WatchUpdate};
use slotdb_format::ids::{ConnectionId, Position};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{ClientResponse, EncodedResponse, decode_client_response};

const STEP_EFFECTS: usize = 12;
/// One page with changes in this many finds its connection backlogged.
const PAGES_PER_BACKLOG: u64 = 17;

pub struct WatchThread {
    hub: WatchHub,
    /// On the machine's clock.
    pub deadline: Instant,
    step_count: u64,
    page_count: u64,
}

pub enum WatchOutput {
    Respond(ConnectionId, ClientResponse),
    Execute(Box<ReadJob>),
    Retry(Box<ReadRetry>),
}

struct Sink<'a> {
    outputs: Vec<WatchOutput>,
    is_open: &'a dyn Fn(ConnectionId) -> bool,
    page_count: &'a mut u64,
}

impl WatchThread {
    pub fn new() -> Self {
        Self { hub: WatchHub::new(STEP_EFFECTS), deadline: Instant::NEVER, step_count: 0, page_count: 0 }
    }

    pub fn send_update(&mut self, update: WatchUpdate) {
        self.hub.handle_update(update);
        if !self.hub.is_idle() {
            self.deadline = Instant(0);
        }
    }

    /// `is_open` tells whether a client's connection is open.
    pub fn run_step(&mut self, now: Instant, is_open: &dyn Fn(ConnectionId) -> bool) -> Vec<WatchOutput> {
        if now < self.deadline {
            return Vec::new();
        }
        self.step_count += 1;
        // A skipped step lets the next update be merged with this one.
        if self.step_count.is_multiple_of(3) {
            self.deadline = now + Duration::from_millis(2);
            return Vec::new();
        }
        let mut sink = Sink { outputs: Vec::new(), is_open, page_count: &mut self.page_count };
        self.deadline = self.hub.run_step(now, &mut sink).max(now + Duration::from_micros(100));
        sink.outputs
    }
}

impl WatchSink for Sink<'_> {
    fn send_page(&mut self, connection_id: ConnectionId, response: EncodedResponse, page: PageKind) -> bool {
        *self.page_count += u64::from(page.has_changes);
        let is_backlogged = page.has_changes && self.page_count.is_multiple_of(PAGES_PER_BACKLOG);
        let is_sent = (self.is_open)(connection_id) && !is_backlogged;
        let response = decode_client_response(&response.bytes).expect("a page decodes");
        self.outputs.extend(is_sent.then_some(WatchOutput::Respond(connection_id, response)));
        is_sent
    }

    fn send_progress(&mut self, connection_id: ConnectionId, position: Position, time: Timestamp) {
        self.outputs.push(WatchOutput::Respond(connection_id, ClientResponse::WatchProgress { position, time }));
    }

    fn start_job(&mut self, job: ReadJob) {
        self.outputs.push(WatchOutput::Execute(job.into()));
    }

    fn retry_read(&mut self, read: Box<ReadRetry>) {
        self.outputs.push(WatchOutput::Retry(read));
    }
}
