//! The sending side of one client connection, and its limits.
//!
//! Whoever has a response writes it to the socket directly, under the connection's lock. Only when
//! the socket is full does the connection's own task take over.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{self, Poll, Waker};
use std::time::{Duration, Instant};

use slotdb_cluster::PageKind;
use slotdb_format::codec::get_encoded_size;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::RequestId;
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::model::InvalidInput;
use slotdb_format::wire::v3::NodeAdapter;
use slotdb_format::wire::{ClientResponse, EncodedResponse, RateLimits, Refusal, RequestError, compress_response};
use slotdb_net::FrameWriter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{ClientRegistry, FilterResult, ResponseFilter};
use crate::budget::{Reservation, get_metered_bytes};
use crate::read_executor::ReadQueue;
use crate::statistics::ResponseMeter;

/// A connection with more unsent output is backlogged: its requests are not read, and its
/// finished reads keep their permits, so that no further read starts.
const BACKLOG_BYTES: usize = 1 << 20;
/// Cheap reads of one connection that are executing, or whose results are in its backlog.
const CONNECTION_READ_PERMITS: usize = 32;
/// The same for the rows of its costly reads.
const CONNECTION_COSTLY_READ_BYTES: usize = 64 << 20;
/// Rejected rows of one connection that are being read, or are in its backlog.
const CONNECTION_VERDICT_PERMITS: usize = 32;
/// A read whose result would exceed this is refused. Any other response closes the connection.
const MAX_OUTPUT_BYTES: usize = 192 << 20;
/// An unanswered read counts as its frame plus `READ_OVERHEAD_BYTES`, here and in the node's read budget.
const CONNECTION_READ_BYTES: usize = 64 << 20;
const READ_OVERHEAD_BYTES: usize = 4 << 10;
/// The same for watches, which have a budget of their own. The index keeps further copies of their ranges.
const CONNECTION_WATCH_BYTES: usize = 256 << 20;
const WATCH_OVERHEAD_BYTES: usize = 1280;
const WATCH_FRAME_COPIES: usize = 4;

pub struct ClientOutput {
    pub adapter: Option<Arc<NodeAdapter>>,
    pub compresses_results: bool,
    /// The last that the client was sent.
    read_interval: Duration,
    writer: FrameWriter,
    waker: Waker,
    meter: ResponseMeter,
    filter: Option<Arc<dyn ResponseFilter>>,
    is_failed: bool,
    /// A response was queued after the last flush.
    is_dirty: bool,
    sent_bytes: u64,
    refusal_count: Arc<AtomicU64>,
    buffer_reservation: Reservation,
    read_reservation: Reservation,
    watch_reservation: Reservation,
    /// The reserved bytes of each unanswered read or status request, and when its caller stops waiting.
    read_sizes: HashMap<RequestId, (ReadKind, usize, Option<Instant>)>,
    read_queue: Arc<ReadQueue>,
    verdict_permits: Arc<Semaphore>,
    backlogged_permits: Vec<OwnedSemaphorePermit>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ReadKind {
    Other,
    Watch,
    WatchProgress,
}

pub enum ReadAdmission {
    Admitted,
    /// The response to the request in flight answers this one too.
    Duplicate,
    Refused,
}

impl ClientOutput {
    pub fn new(
        writer: FrameWriter,
        waker: Waker,
        meter: ResponseMeter,
        filter: Option<Arc<dyn ResponseFilter>>,
        registry: &ClientRegistry,
    ) -> Self {
        Self {
            adapter: None,
            compresses_results: false,
            read_interval: Duration::ZERO,
            writer,
            waker,
            meter,
            filter,
            is_failed: false,
            is_dirty: false,
            sent_bytes: 0,
            refusal_count: registry.refusal_count.clone(),
            buffer_reservation: Reservation::new(registry.buffer_budget.clone()),
            read_reservation: Reservation::new(registry.read_budget.clone()),
            watch_reservation: Reservation::new(registry.watch_budget.clone()),
            read_sizes: HashMap::default(),
            read_queue: Arc::new(ReadQueue::new(CONNECTION_READ_PERMITS, CONNECTION_COSTLY_READ_BYTES)),
            verdict_permits: Arc::new(Semaphore::new(CONNECTION_VERDICT_PERMITS)),
            backlogged_permits: Vec::new(),
        }
    }

    /// Whether the socket failed or the client fell too far behind.
    pub fn is_failed(&self) -> bool {
        self.is_failed
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.writer.get_queued_bytes()
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty
    }

    pub fn is_backlogged(&self) -> bool {
        self.get_queued_bytes() > BACKLOG_BYTES
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// An admitted request holds its reservation until its response is queued. Without `has_room`, only a watch is admitted.
    pub fn admit_read(
        &mut self,
        request_id: RequestId,
        kind: ReadKind,
        frame_bytes: usize,
        has_room: bool,
        deadline: Option<Instant>,
    ) -> ReadAdmission {
        if self.read_sizes.contains_key(&request_id) {
            return ReadAdmission::Duplicate;
        }
        let (size_bytes, limit_bytes) = match kind {
            ReadKind::Other => (frame_bytes + READ_OVERHEAD_BYTES, CONNECTION_READ_BYTES),
            ReadKind::Watch | ReadKind::WatchProgress => {
                (frame_bytes * WATCH_FRAME_COPIES + WATCH_OVERHEAD_BYTES, CONNECTION_WATCH_BYTES)
            }
        };
        let reservation = self.get_reservation(kind);
        let total_bytes = reservation.get_size_bytes() + size_bytes;
        if (kind == ReadKind::Other && !has_room) || total_bytes > limit_bytes || !reservation.resize(total_bytes) {
            return ReadAdmission::Refused;
        }
        self.read_sizes.insert(request_id, (kind, size_bytes, deadline));
        if kind == ReadKind::Watch {
            self.meter.count_watch(1);
        }
        ReadAdmission::Admitted
    }

    /// What is left until the deadline that the read was admitted with, or else `timeout`.
    pub fn get_remaining_timeout(&self, request_id: RequestId, timeout: Duration) -> Duration {
        let deadline = self.read_sizes.get(&request_id).and_then(|(.., deadline)| *deadline);
        deadline.map_or(timeout, |deadline| deadline.saturating_duration_since(Instant::now()))
    }

    pub fn get_read_interval(&self) -> Duration {
        self.read_interval
    }

    /// Tells the client how often to send reads. One of the previous protocol version knows no rate limits.
    pub fn set_read_interval(&mut self, read_interval: Duration) {
        if std::mem::replace(&mut self.read_interval, read_interval) != read_interval && self.adapter.is_none() {
            self.queue_unfiltered_response(&ClientResponse::RateLimits(RateLimits {
                read_interval,
                ..RateLimits::default()
            }));
        }
    }

    /// A read must hold one of its permits while it executes. It is closed with the connection.
    pub fn get_read_queue(&self) -> Arc<ReadQueue> {
        self.read_queue.clone()
    }

    /// Keeps `permit` while the connection is backlogged.
    pub fn queue_read_response(&mut self, response: &EncodedResponse, permit: Option<OwnedSemaphorePermit>) {
        let request_id = response.request_id;
        if self.is_failed || !self.apply_filter(|filter| filter.check_encoded_response(response)) {
            return;
        }
        if let Err(error) = self.reserve_result(response.bytes.len()) {
            return self.queue_response(&ClientResponse::Read { request_id, result: Err(error) });
        }
        self.release_read(request_id);
        self.is_dirty = true;
        self.meter.record_read_response(response);
        let converted = match &self.adapter {
            Some(adapter) => adapter.convert_read_response(&response.bytes),
            None => self.compresses_results.then(|| compress_response(&response.bytes)).flatten(),
        };
        self.writer.queue_frame_body(converted.as_ref().unwrap_or(&response.bytes));
        if self.is_backlogged() {
            self.backlogged_permits.extend(permit);
        }
    }

    /// See [`slotdb_cluster::WatchSink::send_page`]. The token's rights were checked when the watch was admitted.
    pub fn queue_watch_page(&mut self, response: &EncodedResponse, page: PageKind) -> bool {
        if self.is_failed || (page.has_changes && (self.is_backlogged() || !self.reserve_output(response.bytes.len())))
        {
            return false;
        }
        if page.is_last {
            self.release_read(response.request_id);
            self.meter.record_read_response(response);
        }
        self.is_dirty = true;
        self.writer.queue_frame_body(&response.bytes);
        true
    }

    pub fn get_filter(&self) -> Option<Arc<dyn ResponseFilter>> {
        self.filter.clone()
    }

    /// A rejection must hold one of these while its row is read. They are closed with the connection.
    pub fn get_verdict_permits(&self) -> Arc<Semaphore> {
        self.verdict_permits.clone()
    }

    /// Keeps `permit` while the connection is backlogged. Returns it, and sends nothing, if the
    /// connection or the node's budget has no room for `response`.
    pub fn send_verdict(
        &mut self,
        response: &ClientResponse,
        permit: OwnedSemaphorePermit,
    ) -> Result<(), OwnedSemaphorePermit> {
        if !self.is_failed && !self.reserve_output(get_encoded_size(response)) {
            return Err(permit);
        }
        self.queue_response(response);
        self.backlogged_permits.push(permit);
        self.flush();
        Ok(())
    }

    pub fn queue_response(&mut self, response: &ClientResponse) {
        if self.apply_filter(|filter| filter.check_response(response)) {
            self.queue_unfiltered_response(response);
        }
    }

    /// Returns `false` if the filter has replaced or deferred the response.
    fn apply_filter(&mut self, check_response: impl FnOnce(&dyn ResponseFilter) -> FilterResult) -> bool {
        match self.filter.as_deref().map_or(FilterResult::Send, check_response) {
            FilterResult::Send => return true,
            FilterResult::Replace(response) => self.queue_unfiltered_response(&response),
            FilterResult::Defer => {}
        }
        false
    }

    /// For a response that the filter has deferred, or that does not come from the node's state.
    pub fn queue_unfiltered_response(&mut self, response: &ClientResponse) {
        if let ClientResponse::Read { request_id, .. } | ClientResponse::Status { request_id, .. } = response {
            self.release_read(*request_id);
        }
        if self.is_failed {
            return;
        }
        self.is_dirty = true;
        self.meter.record_response(response);
        let is_queued = match self.adapter.as_ref().and_then(|adapter| adapter.encode_response(response)) {
            Some(body) => {
                self.writer.queue_frame_body(&body);
                true
            }
            None => self.writer.queue_message(response).is_ok(),
        };
        if !is_queued || self.get_queued_bytes() > MAX_OUTPUT_BYTES + BACKLOG_BYTES {
            self.mark_failed();
        }
    }

    fn release_read(&mut self, request_id: RequestId) {
        if let Some((kind, size_bytes, _)) = self.read_sizes.remove(&request_id) {
            let reservation = self.get_reservation(kind);
            reservation.resize(reservation.get_size_bytes() - size_bytes);
            if kind == ReadKind::Watch {
                self.meter.count_watch(-1);
            }
        }
    }

    fn get_reservation(&mut self, kind: ReadKind) -> &mut Reservation {
        if kind == ReadKind::Other { &mut self.read_reservation } else { &mut self.watch_reservation }
    }

    fn reserve_result(&mut self, size_bytes: usize) -> Result<(), RequestError> {
        if size_bytes > MAX_FRAME_BYTES {
            let message =
                format!("the result has {size_bytes} bytes, over the limit of {MAX_FRAME_BYTES}; read fewer rows");
            return Err(InvalidInput::new(message).into());
        }
        if !self.reserve_output(size_bytes) {
            self.refusal_count.fetch_add(1, Relaxed);
            return Err(Refusal::Overloaded.into());
        }
        Ok(())
    }

    /// Returns `false` if `size_bytes` more would exceed the connection's limit or the node's budget.
    fn reserve_output(&mut self, size_bytes: usize) -> bool {
        let total_bytes = self.get_queued_bytes() + size_bytes;
        total_bytes <= MAX_OUTPUT_BYTES && self.buffer_reservation.resize(get_metered_bytes(total_bytes))
    }

    /// Writes what the socket accepts now. The connection's task is woken when it accepts more.
    pub fn flush(&mut self) {
        self.is_dirty = false;
        if self.is_failed {
            return;
        }
        let previous_bytes = self.get_queued_bytes();
        let result = self.writer.poll_flush(&mut task::Context::from_waker(&self.waker));
        let queued_bytes = self.get_queued_bytes();
        self.sent_bytes += (previous_bytes - queued_bytes) as u64;
        self.meter.record_sent_bytes(previous_bytes - queued_bytes);
        if !self.is_backlogged() {
            self.backlogged_permits.clear();
            if previous_bytes > BACKLOG_BYTES {
                // The task may have stopped reading requests.
                self.waker.wake_by_ref();
            }
        }
        if matches!(result, Poll::Ready(Err(_))) || !self.buffer_reservation.resize(get_metered_bytes(queued_bytes)) {
            self.mark_failed();
        }
    }

    pub fn mark_failed(&mut self) {
        self.is_failed = true;
        self.read_queue.close();
        self.verdict_permits.close();
        self.waker.wake_by_ref();
    }
}
