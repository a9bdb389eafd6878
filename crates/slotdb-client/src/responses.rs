//! How a request ends: by a response, a refusal or its timeout.

use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::{ConnectionId, IntentId, KeyspaceId, RequestId};
use slotdb_format::model::{Intent, Operation, Outcome, QueryResult, ReadResponse, Route, Verdict};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;
use slotdb_format::wire::{Cause, ClientResponse, CreditLimits, DenialCode, Refusal, RequestError, UndecodedPage};

use super::liveness::Liveness;
use super::pending::{Body, PendingRequest, Phase};
use super::{Acknowledgement, Client, ClientError, ClientOutput, RefusalReason, Reply, UnavailabilityCode, WriteId};

/// The delay before a refused request is sent again, unless it goes to a node that it has not tried.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Retries to an overloaded node back off, or they would keep it overloaded.
const MAX_RETRY_DOUBLINGS: usize = 4;
/// A request that every node has refused moves the connection on only one refusal in this many. A read moves it on
/// each, if its refusals take about as long on average as that many retry delays.
const REFUSALS_PER_FAILOVER: usize = 20;

impl Client {
    pub fn handle_response(&mut self, now: Instant, connection_id: ConnectionId, response: ClientResponse) {
        self.end_silence(connection_id);
        if !self.is_current(connection_id) && !self.handle_secondary_response(now, connection_id, &response) {
            return;
        }
        let Some(response) = self.handle_watch_response(now, connection_id, response) else {
            self.link.get_liveness().into_iter().for_each(Liveness::end_transfer);
            return self.handle_progress(now, connection_id);
        };
        let is_control_message = matches!(
            response,
            ClientResponse::Pong
                | ClientResponse::Advice(_)
                | ClientResponse::CreditLimit(_)
                | ClientResponse::CreditLimits(_)
                | ClientResponse::RateLimits(_)
                | ClientResponse::Nodes(_)
        );
        match response {
            ClientResponse::Advice(advice) => self.handle_advice(advice),
            ClientResponse::Nodes(addresses) => self.handle_node_list(addresses),
            ClientResponse::Stored { intent_id, table_id } => {
                self.for_each_request(intent_id, |client, request_id| client.handle_stored(request_id, table_id));
            }
            ClientResponse::Decided { intent_id, verdict } => self.handle_verdict(now, intent_id, &verdict),
            ClientResponse::DecidedWithResults { intent_id, position, results } => {
                let are_results_lost = results.is_empty();
                self.handle_verdict(
                    now,
                    intent_id,
                    &Verdict { position, outcome: Outcome::Committed, results, are_results_lost },
                );
            }
            ClientResponse::SubmitFailed { intent_id, error } => {
                self.for_each_request(intent_id, |client, request_id| client.handle_refusal(now, request_id, &error));
            }
            ClientResponse::Read { request_id, result: Ok(response) } => self.handle_read(now, request_id, response),
            ClientResponse::Read { request_id, result: Err(error) } => self.handle_refusal(now, request_id, &error),
            ClientResponse::Status { request_id, status } => {
                if self.remove_request(request_id).is_some() {
                    self.complete_request(request_id, Reply::Status(status));
                }
            }
            ClientResponse::Control { request_id, result } => {
                if self.remove_request(request_id).is_some() {
                    self.complete_request(request_id, Reply::Control(result));
                }
            }
            ClientResponse::ZonalStatus { request_id, status } => {
                if self.remove_request(request_id).is_some() {
                    self.complete_request(request_id, Reply::ZonalStatus(status));
                }
            }
            ClientResponse::Statistics { request_id, statistics } => {
                if self.remove_request(request_id).is_some() {
                    self.complete_request(request_id, Reply::Statistics(statistics));
                }
            }
            ClientResponse::WatchPage { .. } | ClientResponse::WatchProgress { .. } => unreachable!("it was handled"),
            ClientResponse::CreditLimit(limit) => self
                .pending
                .send_queue
                .set_credit_limits(CreditLimits::from_single(limit.try_into().unwrap_or(usize::MAX))),
            ClientResponse::CreditLimits(limits) => self.pending.send_queue.set_credit_limits(limits),
            ClientResponse::RateLimits(limits) => self.pending.send_queue.set_rate_limits(now, limits),
            ClientResponse::Pong => {
                if let Some(liveness) = self.link.get_liveness() {
                    let silence = liveness.handle_pong(now);
                    self.record_pong(now, silence);
                }
            }
        }
        let is_current = self.is_current(connection_id);
        if let Some(liveness) = self.link.get_liveness().filter(|_| !is_control_message) {
            liveness.end_transfer();
            is_current.then(|| liveness.record_answer(now));
        }
        self.handle_progress(now, connection_id);
    }

    /// As [`Self::handle_response`]. If the page completes its request, the reply is [`Reply::UndecodedPage`].
    pub fn handle_undecoded_page(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        request_id: RequestId,
        page: UndecodedPage,
    ) {
        let (output_count, result) = (self.outputs.len(), QueryResult::Page { rows: Vec::new(), remaining: None });
        let result = Ok(ReadResponse { position: page.position, time: page.time, result });
        self.handle_response(now, connection_id, ClientResponse::Read { request_id, result });
        for output in self.outputs.range_mut(output_count..) {
            if let ClientOutput::Complete { result: Ok(reply @ Reply::Read { .. }), .. } = output {
                *reply = Reply::UndecodedPage(page);
                return;
            }
        }
    }

    /// `silence` is the result of [`Liveness::handle_pong`].
    pub(super) fn record_pong(&mut self, now: Instant, silence: Option<Duration>) {
        match silence {
            Some(silence) => self.responsive_duration += silence,
            // The end of the current connection would also end an upload on the draining one.
            None => self.handle_partial_response(now),
        }
    }

    fn handle_verdict(&mut self, now: Instant, intent_id: IntentId, verdict: &Verdict) {
        self.advance_last_position(verdict.position);
        self.for_each_request(intent_id, |client, request_id| client.handle_decided(now, request_id, verdict));
        self.complete_fold_waiters();
    }

    fn for_each_request(&mut self, intent_id: IntentId, mut handle_request: impl FnMut(&mut Self, RequestId)) {
        let mut previous = None;
        while let Some(request_id) = self.pending.find_by_intent(intent_id, previous) {
            handle_request(self, request_id);
            previous = Some(request_id);
        }
    }

    fn handle_stored(&mut self, request_id: RequestId, table_id: KeyspaceId) {
        // Without a reservation the request was sent with `Route::Log`, or it resolves the insert.
        if let Some(request) = self.pending.get_mut(request_id).filter(|request| !request.is_stored())
            && let Body::Write(write) = &mut request.body
            && write.has_reservation
        {
            if let Operation::Insert(insert) = &mut Arc::make_mut(&mut write.submission).intent.operation {
                insert.table_id = Some(table_id);
            }
            self.unfolded.add_intent(request_id, &write.submission.intent);
            self.pending.mark_stored(request_id);
            self.complete_request(request_id, Reply::Written(Acknowledgement::Stored));
        }
    }

    fn handle_decided(&mut self, now: Instant, request_id: RequestId, verdict: &Verdict) {
        self.unfolded.record_fold(request_id, verdict);
        let Some(request) = self.remove_request(request_id) else { return };
        if let Body::Write(write) = &request.body
            && !request.is_stored()
        {
            self.pending.send_queue.record_write_latency(write.is_urgent, now - request.start);
        }
        // If the wait for the index's build fails, the caller gets this id in an unknown outcome.
        if let Body::Write(write) = &request.body
            && matches!(
                write.submission.intent.operation,
                Operation::CreateIndex { .. }
                    | Operation::CreatePinnedIndex { .. }
                    | Operation::CreateCoveringIndex { .. }
                    | Operation::SetSchema { .. }
            )
        {
            self.intent_ids.keep_resolvable(write.submission.intent.id);
        }
        let verdict = verdict.clone();
        match request.get_intent_id().filter(|_| request.is_stored()) {
            Some(intent_id) => self.outputs.push_back(ClientOutput::Folded { intent_id, verdict }),
            None => self.complete_request(request_id, Reply::Written(Acknowledgement::Decided(verdict))),
        }
    }

    fn handle_read(&mut self, now: Instant, request_id: RequestId, response: ReadResponse) {
        let is_lookup = self.pending.get_mut(request_id).is_some_and(|request| request.is_stored());
        if is_lookup && response.result != QueryResult::IsDecided(true) {
            self.pending.set_phase(request_id, Phase::Delayed(now + RETRY_DELAY));
        } else if let Some(PendingRequest { body, .. }) = self.remove_request(request_id) {
            self.advance_last_position(response.position);
            match body {
                Body::Read { request, .. } => {
                    self.complete_request(request_id, Reply::Read { response, unfolded: request.unfolded })
                }
                _ => self.complete_fold_waiters(),
            }
        }
    }

    fn handle_refusal(&mut self, now: Instant, request_id: RequestId, error: &RequestError) {
        let Some(request) = self.pending.get_mut(request_id).filter(|request| request.is_in_flight()) else { return };
        request.refusal_count += 1;
        request.last_refusal = Some(error.clone().into());
        let (refusal_count, is_stored, is_abort) = (request.refusal_count, request.is_stored(), request.is_abort());
        let is_slow_read = matches!(request.body, Body::Read { .. })
            && now - request.start >= RETRY_DELAY * (refusal_count * REFUSALS_PER_FAILOVER / 2) as u32;
        let is_ambiguous = matches!(&request.body, Body::Write(write) if write.is_ambiguous);
        let has_attachment = matches!(&request.body, Body::Write(write) if write.has_attachment);
        let denial_code = match error {
            RequestError::Refused(Refusal::PermissionDenied(denial)) => Some(denial.code),
            _ => None,
        };
        self.pending.set_phase(request_id, Phase::Delayed(now + RETRY_DELAY));
        if let RequestError::Refused(Refusal::WriterRetired { first_day, position }) = error {
            self.intent_ids.advance_day(*first_day);
            self.advance_last_position(*position);
        }
        match error {
            RequestError::Refused(Refusal::WriterRetired { .. })
                if !is_stored && !is_abort && (!is_ambiguous || is_planted(PlantedBug::ReissueAmbiguousWrite)) =>
            {
                self.reissue_write(request_id);
            }
            RequestError::Refused(Refusal::Unavailable(_)) => {
                let has_untried_node = refusal_count < self.link.get_node_count();
                if has_untried_node {
                    self.pending.set_phase(request_id, Phase::Queued);
                }
                if has_untried_node || is_slow_read || refusal_count.is_multiple_of(REFUSALS_PER_FAILOVER) {
                    self.link.start_drain(now);
                }
            }
            // A retry can still turn an unknown outcome into a verdict.
            RequestError::Refused(Refusal::Overloaded | Refusal::LimitReached(_)) if is_ambiguous || is_stored => {
                let doubling_count = (refusal_count - 1).min(MAX_RETRY_DOUBLINGS);
                let retry_time = now + RETRY_DELAY * (1 << doubling_count);
                self.pending.set_phase(request_id, Phase::Delayed(retry_time));
            }
            // The insert was folded, and its verdict is no longer retained, or is not for this token.
            _ if is_stored
                && (denial_code == Some(DenialCode::HiddenVerdict)
                    || matches!(
                        error,
                        RequestError::Invalid(_) | RequestError::Refused(Refusal::WriterRetired { .. })
                    )) =>
            {
                self.remove_request(request_id);
                self.complete_fold_waiters();
            }
            _ if is_stored => {}
            // The denial may be that of an attached insert, and then ends with its fold.
            _ if has_attachment && denial_code == Some(DenialCode::Insert) => {}
            _ => self.fail_request(request_id, error.clone().into()),
        }
    }

    fn reissue_write(&mut self, request_id: RequestId) {
        let Intent { id: intent_id, settled_below, .. } = self.create_intent(Operation::Abort);
        self.intent_ids.advance_sequence();
        self.pending.replace_intent_id(request_id, intent_id, settled_below);
        self.pending.set_phase(request_id, Phase::Queued);
        self.outputs.push_back(ClientOutput::Reissued { request_id, intent_id });
    }

    pub(super) fn expire_request(&mut self, now: Instant, request_id: RequestId) {
        let is_held_read = self.unfolded.cancel_read(request_id);
        let Some(request) = self.pending.get_mut(request_id) else { return };
        let responsive_duration = self.responsive_duration - request.initial_responsive_duration;
        let was_responsive = request.download_timeout.is_some_and(|timeout| responsive_duration >= timeout / 2);
        let Cause { message, code } = match (request.last_refusal.take(), self.link.get_last_failure(), &request.body) {
            (Some(ClientError::Refused(RefusalReason::Unavailable(cause))), _, _) => cause,
            (Some(ClientError::Refused(reason)), _, _) => reason.to_string().into(),
            (_, Some(failure), _) if request.is_past_interruption_limit() => Cause::new(
                UnavailabilityCode::Interrupted,
                format!("the connection failed repeatedly during a transfer: {failure}"),
            ),
            _ if was_responsive && request.is_in_flight() => {
                Cause::new(UnavailabilityCode::NodeBusy, "the node has not responded, although it answered pings")
            }
            (_, Some(failure), _) => failure.into(),
            (_, _, body) if is_held_read || matches!(body, Body::WaitUntilFolded(_)) => {
                "acknowledged inserts are not folded yet".into()
            }
            _ if request.is_in_flight() => "the node has not responded".into(),
            _ => "the request was still queued in the client".into(),
        };
        let message = format!("timed out after {} ms; {message}", (now - request.start).as_millis());
        self.fail_request(request_id, RefusalReason::Unavailable(Cause::new(code, message)).into());
    }

    /// Ends every request whose caller is waiting. A write that has been sent gets an unknown outcome.
    pub fn fail_waiting_requests(&mut self, reason: &RefusalReason) {
        self.close_open_watches();
        for request_id in self.pending.find_requests(|request| !request.is_stored()) {
            self.fail_request(request_id, reason.clone().into());
        }
    }

    pub(super) fn complete_fold_waiters(&mut self) {
        while let Some(&request_id) = self.fold_waiters.front() {
            if let Some(PendingRequest { body: Body::WaitUntilFolded(newest), .. }) = self.pending.get_mut(request_id) {
                if self.unfolded.get_oldest_request().is_some_and(|oldest| Some(oldest) <= *newest) {
                    return;
                }
                self.pending.remove(request_id);
                let result = Ok(Reply::Folded(self.last_position));
                self.outputs.push_back(ClientOutput::Complete { request_id, result });
            }
            self.fold_waiters.pop_front();
        }
    }

    fn complete_request(&mut self, request_id: RequestId, reply: Reply) {
        self.link.handle_served();
        self.pending.send_queue.record_answer();
        self.outputs.push_back(ClientOutput::Complete { request_id, result: Ok(reply) });
    }

    pub(super) fn fail_request(&mut self, request_id: RequestId, mut error: ClientError) {
        let Some(request) = self.remove_request(request_id) else { return };
        if let Some(intent_id) = request.get_ambiguous_id() {
            self.intent_ids.keep_resolvable(intent_id);
            if matches!(&request.body, Body::Write(write) if write.route != Route::Direct) && !request.is_abort() {
                self.log_only_ids.add_id(intent_id);
            }
            let idempotency_key = request.get_idempotency_key().map(Arc::from);
            error = error.into_outcome_unknown(WriteId { intent_id, idempotency_key });
        }
        self.outputs.push_back(ClientOutput::Complete { request_id, result: Err(error) });
    }

    fn remove_request(&mut self, request_id: RequestId) -> Option<PendingRequest> {
        let request = self.pending.remove(request_id)?;
        if matches!(&request.body, Body::Write(write) if write.has_reservation) {
            self.unfolded.release_request(request_id, request.size_bytes);
        }
        Some(request)
    }
}
