//! The table of unfinished requests, with its send queue, timers and totals.
//!
//! A request is queued, in flight on the current connection, or delayed before a retry. The
//! indexes change only in the methods of the table, so they cannot disagree with it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{IntentId, RequestId, Sequence, WriterId};
use slotdb_format::model::{Operation, ReadRequest, ReadTimeouts, Route, Submission};
use slotdb_format::time::Instant;
use slotdb_format::wire::WriteCharge;

use super::SequentialMap;
use super::send_queue::{RequestClass, SendQueue};

/// A request's timeout restarts until more of its attempts than this have ended after a part of a message. It would
/// otherwise never end on a link that fails during each download.
pub const MAX_INTERRUPTION_COUNT: usize = 3;

pub(super) struct PendingRequest {
    pub body: Body,
    pub size_bytes: usize,
    pub start: Instant,
    /// `None` once the caller has its reply and only the fold is awaited.
    deadline: Option<Instant>,
    phase: Phase,
    pub refusal_count: usize,
    pub last_refusal: Option<super::ClientError>,
    /// The request's timeout, for as long as a download restarts it.
    pub download_timeout: Option<Duration>,
    /// When the last attempt was sent, if there is a `download_timeout`.
    attempt_time: Instant,
    interruption_count: usize,
    /// The client's `responsive_duration` at `start`, if there is a `download_timeout`.
    pub initial_responsive_duration: Duration,
}

pub(super) enum Body {
    Write(PendingWrite),
    Read {
        request: Box<ReadRequest>,
        selects_unfolded: bool,
    },
    Status,
    ZonalStatus,
    Control(slotdb_format::wire::NodeControl),
    Statistics {
        writer_hashes: Vec<u64>,
    },
    /// Never sent. Waits for the unfolded inserts up to this request.
    WaitUntilFolded(Option<RequestId>),
}

pub(super) struct PendingWrite {
    pub submission: Arc<Submission>,
    pub route: Route,
    /// See [`Operation::is_urgent`].
    pub is_urgent: bool,
    /// An attempt ended without a response, so the intent may be applied at any time.
    pub is_ambiguous: bool,
    /// The insert holds a share of the unfolded limit.
    pub has_reservation: bool,
    /// The last attempt had unfolded inserts attached.
    pub has_attachment: bool,
    /// The newest insert that was unfolded when the caller started this write, unless that is an insert too.
    pub newest_unfolded: Option<RequestId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Queued,
    InFlight,
    Delayed(Instant),
}

impl PendingRequest {
    pub fn new(body: Body, size_bytes: usize, start: Instant, deadline: Instant) -> Self {
        let phase = if matches!(body, Body::WaitUntilFolded(_)) { Phase::Delayed(deadline) } else { Phase::Queued };
        let deadline = Some(deadline);
        Self {
            body,
            size_bytes,
            start,
            deadline,
            phase,
            refusal_count: 0,
            last_refusal: None,
            download_timeout: None,
            attempt_time: Instant::NEVER,
            interruption_count: 0,
            initial_responsive_duration: Duration::ZERO,
        }
    }

    pub fn is_past_interruption_limit(&self) -> bool {
        self.interruption_count > MAX_INTERRUPTION_COUNT
    }

    /// `Instant::NEVER` once the caller has its reply.
    pub fn get_deadline(&self) -> Instant {
        self.deadline.unwrap_or(Instant::NEVER)
    }

    fn get_class(&self) -> RequestClass {
        match &self.body {
            Body::Write(write) if !self.is_abort() => {
                RequestClass::Write(WriteCharge::new(self.size_bytes, write.is_urgent))
            }
            Body::Read { request, .. } if !request.query.is_part_of_watch() => RequestClass::Read,
            _ => RequestClass::Exempt,
        }
    }

    /// The catch-up timeout doubles each time that all `node_count` nodes have refused, so a node
    /// that needs longer for a proof, as on a slow store, is given that time.
    pub fn get_read_timeouts(&self, now: Instant, node_count: usize) -> ReadTimeouts {
        let total = self.deadline.map_or(Duration::ZERO, |deadline| deadline - now);
        let factor = 2u32.saturating_pow((self.refusal_count / node_count) as u32);
        ReadTimeouts { total, catch_up: ReadTimeouts::default().catch_up.saturating_mul(factor).min(total) }
    }

    /// Whether this is an insert that was acknowledged by the direct path.
    pub fn is_stored(&self) -> bool {
        self.deadline.is_none()
    }

    pub fn is_in_flight(&self) -> bool {
        self.phase == Phase::InFlight
    }

    pub fn get_intent_id(&self) -> Option<IntentId> {
        match &self.body {
            Body::Write(write) => Some(write.submission.intent.id),
            _ => None,
        }
    }

    pub fn get_idempotency_key(&self) -> Option<&str> {
        let Body::Write(write) = &self.body else { return None };
        match &write.submission.intent.operation {
            Operation::ResolveKey(key) => Some(key),
            operation => operation.get_transaction()?.idempotency_key.as_deref(),
        }
    }

    pub fn is_abort(&self) -> bool {
        matches!(&self.body, Body::Write(write) if matches!(write.submission.intent.operation, Operation::Abort))
    }

    /// The id of the intent, if a node may have received it and has not refused it.
    pub fn get_ambiguous_id(&self) -> Option<IntentId> {
        let is_ambiguous = matches!(&self.body, Body::Write(write) if write.is_ambiguous || self.is_in_flight());
        self.get_intent_id().filter(|_| is_ambiguous)
    }
}

#[derive(Default)]
pub(super) struct PendingRequests {
    requests: SequentialMap<PendingRequest>,
    /// The requests of this client's own intents, by sequence number.
    by_writer: HashMap<WriterId, SequentialMap<RequestId>>,
    /// The requests that resolve an intent. Each is later than the intent's own request.
    aborts: BTreeSet<(IntentId, RequestId)>,
    deadlines: BTreeSet<(Instant, RequestId)>,
    pub send_queue: SendQueue,
    delayed: BTreeSet<(Instant, RequestId)>,
    total_bytes: usize,
}

impl PendingRequests {
    pub fn insert(&mut self, request_id: RequestId, request: PendingRequest) {
        match request.get_intent_id() {
            Some(intent_id) if request.is_abort() => _ = self.aborts.insert((intent_id, request_id)),
            Some(id) => self.by_writer.entry(id.writer_id).or_default().push(id.sequence.0, request_id),
            None => {}
        }
        if let Some(deadline) = request.deadline {
            self.deadlines.insert((deadline, request_id));
        }
        self.total_bytes += request.size_bytes;
        self.enter_phase(request_id, request.phase, request.is_stored(), request.get_class());
        self.requests.push(request_id.0, request);
    }

    pub fn remove(&mut self, request_id: RequestId) -> Option<PendingRequest> {
        let request = self.requests.remove(request_id.0)?;
        match request.get_intent_id() {
            Some(intent_id) if request.is_abort() => _ = self.aborts.remove(&(intent_id, request_id)),
            Some(intent_id) => self.remove_intent_id(intent_id),
            None => {}
        }
        if let Some(deadline) = request.deadline {
            self.deadlines.remove(&(deadline, request_id));
        }
        self.total_bytes -= request.size_bytes;
        self.leave_phase(request_id, request.phase, request.is_stored(), request.get_class());
        Some(request)
    }

    /// Moves a write of this client's own to `intent_id`, the newest of its writer.
    pub fn replace_intent_id(&mut self, request_id: RequestId, intent_id: IntentId, settled_below: Sequence) {
        let Some(PendingRequest { body: Body::Write(write), last_refusal, .. }) = self.requests.get_mut(request_id.0)
        else {
            return;
        };
        let intent = &mut Arc::make_mut(&mut write.submission).intent;
        let previous_id = std::mem::replace(&mut intent.id, intent_id);
        (intent.settled_below, *last_refusal) = (settled_below, None);
        self.remove_intent_id(previous_id);
        self.by_writer.entry(intent_id.writer_id).or_default().push(intent_id.sequence.0, request_id);
    }

    fn remove_intent_id(&mut self, IntentId { writer_id, sequence }: IntentId) {
        let sequences = self.by_writer.get_mut(&writer_id).expect("a pending intent is indexed");
        sequences.remove(sequence.0);
        if sequences.is_empty() {
            self.by_writer.remove(&writer_id);
        }
    }

    pub fn set_phase(&mut self, request_id: RequestId, phase: Phase) {
        let Some(request) = self.requests.get_mut(request_id.0) else { return };
        let (old_phase, is_stored) = (std::mem::replace(&mut request.phase, phase), request.is_stored());
        let class = request.get_class();
        self.leave_phase(request_id, old_phase, is_stored, class);
        self.enter_phase(request_id, phase, is_stored, class);
    }

    pub fn mark_sent(&mut self, now: Instant, request_id: RequestId) {
        self.set_phase(request_id, Phase::InFlight);
        self.requests
            .get(request_id.0)
            .into_iter()
            .for_each(|request| self.send_queue.record_sent(now, request.get_class()));
    }

    /// Restarts the timeout of a request at `download_time`, if it allows that and is not waiting for a fold. Returns
    /// whether that has moved its deadline past `now`.
    pub fn restart_timeout(&mut self, now: Instant, request_id: RequestId, download_time: Instant) -> bool {
        if let Some(request) = self.requests.get_mut(request_id.0)
            && (!matches!(request.phase, Phase::Delayed(_)) || request.refusal_count > 0)
            && let (Some(deadline), Some(timeout)) = (&mut request.deadline, request.download_timeout)
            && download_time + timeout > now.max(*deadline)
        {
            self.deadlines.remove(&(std::mem::replace(deadline, download_time + timeout), request_id));
            self.deadlines.insert((*deadline, request_id));
            return true;
        }
        false
    }

    /// Counts the previous attempt if it was interrupted, and gives the one that starts `now` its deadline.
    pub fn record_attempt(&mut self, now: Instant, request_id: RequestId, download_time: Instant) {
        if let Some(request) = self.requests.get_mut(request_id.0).filter(|request| request.download_timeout.is_some())
        {
            request.interruption_count +=
                usize::from(std::mem::replace(&mut request.attempt_time, now) < download_time);
            if request.is_past_interruption_limit() {
                request.download_timeout = None;
            }
            self.restart_timeout(now, request_id, download_time);
        }
    }

    pub fn mark_stored(&mut self, request_id: RequestId) {
        let Some(request) = self.requests.get_mut(request_id.0) else { return };
        let (Some(deadline), phase) = (request.deadline.take(), request.phase) else { return };
        self.deadlines.remove(&(deadline, request_id));
        let class = request.get_class();
        self.leave_phase(request_id, phase, false, class);
        self.enter_phase(request_id, phase, true, class);
    }

    /// Queues every request that was in flight on a connection that has ended.
    pub fn requeue_in_flight(&mut self) {
        self.send_queue.reset_credit();
        for request_id in self.find_requests(PendingRequest::is_in_flight) {
            self.mark_ambiguous(request_id);
            self.set_phase(request_id, Phase::Queued);
        }
    }

    pub fn handle_connected(&mut self, now: Instant) {
        let oldest_start = self.requests.iter().next().map_or(now, |(_, request)| request.start);
        self.send_queue.start_bulk_window(now - oldest_start);
    }

    pub fn mark_ambiguous(&mut self, request_id: RequestId) {
        if let Some(PendingRequest { body: Body::Write(write), .. }) = self.requests.get_mut(request_id.0) {
            write.is_ambiguous = true;
        }
    }

    pub fn requeue_delayed(&mut self, now: Instant) {
        while let Some(&(_, request_id)) = self.delayed.first().filter(|(retry_time, _)| *retry_time <= now) {
            self.set_phase(request_id, Phase::Queued);
        }
    }

    pub fn get_mut(&mut self, request_id: RequestId) -> Option<&mut PendingRequest> {
        self.requests.get_mut(request_id.0)
    }

    /// In the order in which they were started. Visits every request.
    pub fn find_requests(&self, predicate: impl Fn(&PendingRequest) -> bool) -> Vec<RequestId> {
        self.requests.iter().filter(|(_, request)| predicate(request)).map(|(number, _)| RequestId(number)).collect()
    }

    /// The first request for `intent_id` that is later than `after`.
    pub fn find_by_intent(&self, intent_id: IntentId, after: Option<RequestId>) -> Option<RequestId> {
        let start = after.map_or(RequestId(0), RequestId::next);
        let own = self.by_writer.get(&intent_id.writer_id).and_then(|sequences| sequences.get(intent_id.sequence.0));
        let find_abort = || self.aborts.range((intent_id, start)..).next().filter(|(id, _)| *id == intent_id);
        own.filter(|&&request_id| request_id >= start).or_else(|| Some(&find_abort()?.1)).copied()
    }

    pub fn find_lowest_sequence(&self, writer_id: WriterId) -> Option<Sequence> {
        let own = self.by_writer.get(&writer_id).and_then(|sequences| sequences.iter().next());
        let start = (IntentId { writer_id, sequence: Sequence(0) }, RequestId(0));
        let aborted = self.aborts.range(start..).next().filter(|(id, _)| id.writer_id == writer_id);
        own.map(|(number, _)| Sequence(number)).into_iter().chain(aborted.map(|(id, _)| id.sequence)).min()
    }

    pub fn find_expired(&self, now: Instant) -> Option<RequestId> {
        self.deadlines.first().filter(|(deadline, _)| *deadline <= now).map(|(_, request_id)| *request_id)
    }

    /// The next request to refuse for lack of credit or for its rate limit, and when.
    /// The second half of its timeout is left for the verdict:
    /// under overload, every write would otherwise be sent just before its deadline and end with an unknown outcome.
    /// A write that may have been applied stays, since only another attempt can decide it.
    pub fn find_credit_deadline(&self) -> Option<(Instant, RequestId)> {
        let find_deadline = |request_id: RequestId| {
            let request = self.requests.get(request_id.0).filter(|request| request.get_ambiguous_id().is_none())?;
            Some((request.start + (request.deadline? - request.start) / 2, request_id))
        };
        self.send_queue.iter_blocked_requests().filter_map(find_deadline).min()
    }

    pub fn get_deadline(&self) -> Instant {
        let timers = self.deadlines.first().into_iter().chain(self.delayed.first()).copied();
        timers
            .chain(self.find_credit_deadline())
            .map(|(time, _)| time)
            .fold(self.send_queue.get_deadline(), Instant::min)
    }

    /// Requests whose caller is waiting.
    pub fn get_waiting_count(&self) -> usize {
        self.deadlines.len()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn is_response_expected(&self) -> bool {
        self.send_queue.has_in_flight()
    }

    fn enter_phase(&mut self, request_id: RequestId, phase: Phase, is_stored: bool, class: RequestClass) {
        match phase {
            Phase::Queued => self.send_queue.add_queued(request_id, class),
            Phase::InFlight => self.send_queue.add_in_flight(is_stored, class),
            Phase::Delayed(retry_time) => _ = self.delayed.insert((retry_time, request_id)),
        }
    }

    fn leave_phase(&mut self, request_id: RequestId, phase: Phase, is_stored: bool, class: RequestClass) {
        match phase {
            Phase::Queued => self.send_queue.remove_queued(request_id, class),
            Phase::InFlight => self.send_queue.remove_in_flight(is_stored, class),
            Phase::Delayed(retry_time) => _ = self.delayed.remove(&(retry_time, request_id)),
        }
    }
}
