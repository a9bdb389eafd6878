//! The watches whose changes a node pushes.
//!
//! A watch is a pending read until its first page arrives. It is then *open*, and has no timer and no timeout. One read
//! of the progress serves all open watches: it advances their positions, and shows that their node is alive and current.
//! An open watch never moves to another connection. It is interrupted, and its caller starts another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, Position, RequestId};
use slotdb_format::limits::{DEFAULT_TIMEOUT, MAX_WATCH_WAIT};
use slotdb_format::model::{Consistency, Name, Query, QueryResult, ReadResponse};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal, RequestError};

use super::{Client, ClientOutput, ReadLease, Reply, Request, WatchProgress};

/// A view's lease lasts up to 300 ms, and is renewed this many times in each `MAX_WATCH_WAIT`.
const LEASE_RENEWAL_COUNT: u32 = 10;
/// From this age of the last read of the progress, the next one shares the packet of any other request.
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(MAX_WATCH_WAIT.as_millis() as u64 * 7 / 8);

#[derive(Default)]
pub(super) struct Watches {
    /// The windows of the pending reads that a node may open.
    opening: HashMap<RequestId, u32>,
    /// The position of each one's last page.
    open: BTreeMap<RequestId, Position>,
    /// The connection of the open watches, of `progress` and of `unsent_closes`.
    connection_id: Option<ConnectionId>,
    progress: WatchProgress,
    unsent_closes: BTreeSet<RequestId>,
    progress_request: Option<RequestId>,
    /// When the last of those started, or the first watch was opened.
    progress_time: Instant,
    /// When the progress was last reported as periodic.
    report_time: Instant,
    /// The watches, opening or open, that need a lease at all times.
    view_ids: BTreeSet<RequestId>,
}

impl Watches {
    /// `message` is the next attempt of a request.
    pub fn convert_message(&self, message: ClientRequest) -> ClientRequest {
        match message {
            ClientRequest::Read { request_id, request } if let Some(&window_bytes) = self.opening.get(&request_id) => {
                ClientRequest::OpenWatch { request_id, request, window_bytes }
            }
            message => message,
        }
    }

    pub fn poll_close(&mut self, connection_id: ConnectionId) -> Option<ClientRequest> {
        let request_id = self.unsent_closes.pop_first().filter(|_| self.connection_id == Some(connection_id))?;
        Some(ClientRequest::CloseWatch { request_id })
    }

    /// Returns whether the request has a caller.
    pub fn handle_completion(&mut self, request_id: RequestId) -> bool {
        if !self.opening.is_empty() {
            self.opening.remove(&request_id);
        }
        self.view_ids.remove(&request_id);
        self.progress_request.take_if(|id| *id == request_id).is_none()
    }

    pub fn get_deadline(&self) -> Instant {
        let interval = if self.view_ids.is_empty() { MAX_WATCH_WAIT } else { MAX_WATCH_WAIT / LEASE_RENEWAL_COUNT };
        if self.open.is_empty() || self.progress_request.is_some() {
            Instant::NEVER
        } else {
            self.progress_time + interval
        }
    }
}

impl Client {
    /// Lets a node push up to `window_bytes` as [`ClientOutput::WatchPage`]s before a read of changes completes.
    /// While a watch that `is_view` is open, the client keeps renewing [`WatchProgress::lease`].
    pub fn allow_push(&mut self, request_id: RequestId, window_bytes: u32, is_view: bool) {
        self.watches.opening.insert(request_id, window_bytes);
        self.watches.view_ids.extend(is_view.then_some(request_id));
    }

    /// The tables with acknowledged inserts that are not in the log yet, which no view has.
    pub fn list_unfolded_tables(&self) -> Vec<Name> {
        self.unfolded.list_tables()
    }

    /// Completes a read of [`Self::allow_push`] if it is open, and otherwise with its first page.
    pub fn close_watch(&mut self, request_id: RequestId) {
        self.watches.opening.remove(&request_id);
        if self.interrupt_watch(request_id) {
            self.watches.unsent_closes.insert(request_id);
        }
    }

    /// Returns the response that is left to handle.
    pub(super) fn handle_watch_response(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        response: ClientResponse,
    ) -> Option<ClientResponse> {
        self.follow_connection();
        let is_current = self.is_current(connection_id);
        match response {
            ClientResponse::WatchPage { request_id, response } => {
                if is_current
                    && self.watches.opening.contains_key(&request_id)
                    && self.pending.remove(request_id).is_some()
                {
                    if self.watches.open.is_empty() && now >= self.watches.progress_time + MAX_WATCH_WAIT {
                        (self.watches.progress_time, self.watches.report_time) = (now, now);
                    }
                    self.watches.opening.remove(&request_id);
                    self.watches.open.insert(request_id, response.position);
                    self.link.handle_served();
                }
                let Some(position) = self.watches.open.get_mut(&request_id).filter(|_| is_current) else {
                    self.watches.unsent_closes.extend(is_current.then_some(request_id));
                    return Some(ClientResponse::Read { request_id, result: Ok(response) });
                };
                *position = response.position;
                self.advance_last_position(response.position);
                self.outputs.push_back(ClientOutput::WatchPage { request_id, response });
                None
            }
            ClientResponse::WatchProgress { position, time } => {
                if is_current {
                    self.record_progress(WatchProgress { position, time, ..self.watches.progress }, false);
                }
                None
            }
            ClientResponse::Read { request_id, result }
                if is_current && self.watches.open.contains_key(&request_id) =>
            {
                if let Ok(response) = result {
                    self.watches.open.insert(request_id, response.position);
                    self.advance_last_position(response.position);
                }
                self.interrupt_watch(request_id);
                None
            }
            ClientResponse::Read { request_id, ref result } if is_current => {
                let is_periodic = self.watches.progress_request == Some(request_id);
                match *result {
                    Ok(ReadResponse {
                        position,
                        time,
                        result: QueryResult::WatchProgress { fresh_duration, overdue_time },
                    }) => {
                        let start = self.pending.get_mut(request_id).map(|request| request.start);
                        let start = if is_planted(PlantedBug::ViewLeaseStartsAtResponse) { Some(now) } else { start };
                        let lease = start.zip(fresh_duration).map(|(start, duration)| ReadLease {
                            start,
                            duration,
                            overdue_time,
                        });
                        let lease = self.watches.progress.lease.into_iter().chain(lease).max_by_key(ReadLease::get_end);
                        let is_reported = is_periodic
                            && self.watches.progress_time >= self.watches.report_time + MIN_PROGRESS_INTERVAL;
                        if is_reported {
                            self.watches.report_time = self.watches.progress_time;
                        }
                        self.record_progress(WatchProgress { position, time, lease }, is_reported);
                    }
                    Ok(_) | Err(RequestError::Refused(Refusal::Overloaded)) => {}
                    // Each watch gets the cause when it starts again.
                    Err(_) if is_periodic => self.close_open_watches(),
                    Err(_) => {}
                }
                Some(response)
            }
            response => Some(response),
        }
    }

    pub(super) fn advance_watches(&mut self, now: Instant) {
        self.follow_connection();
        let deadline = self.watches.get_deadline();
        let may_start_early = deadline != Instant::NEVER && now >= self.watches.progress_time + MIN_PROGRESS_INTERVAL;
        if now < deadline && !(may_start_early && self.is_newest_request_unsent()) {
            return;
        }
        self.watches.progress_time = now;
        let (query, consistency) = (Query::WatchProgress, Consistency::Local);
        let request = Request::Read { query, consistency, min_position: Position(0), unfolded: Some(Vec::new()) };
        if let Ok(started) = self.start_request(now, request, DEFAULT_TIMEOUT) {
            self.allow_slow_download(started.request_id);
            self.watches.progress_request = Some(started.request_id);
        }
    }

    fn is_newest_request_unsent(&mut self) -> bool {
        let newest_id = RequestId(self.next_request_id.0.wrapping_sub(1));
        self.pending.get_mut(newest_id).is_some_and(|request| !request.is_in_flight())
    }

    pub(super) fn close_open_watches(&mut self) {
        while let Some((&request_id, _)) = self.watches.open.first_key_value() {
            self.close_watch(request_id);
        }
    }

    /// Interrupts the open watches if their connection is neither the current nor the silent one.
    fn follow_connection(&mut self) {
        let connection_id = self.link.get_silent_id().or(self.link.get_connection_id());
        if std::mem::replace(&mut self.watches.connection_id, connection_id) != connection_id {
            if !is_planted(PlantedBug::WatchSurvivesConnection) {
                self.close_open_watches();
            }
            self.watches.unsent_closes.clear();
            if self.watches.progress != WatchProgress::default() {
                self.record_progress(WatchProgress::default(), false);
            }
        }
    }

    fn record_progress(&mut self, progress: WatchProgress, is_periodic: bool) {
        self.watches.progress = progress;
        self.advance_last_position(progress.position);
        self.outputs.push_back(ClientOutput::WatchProgress { progress, is_periodic });
    }

    /// Returns whether the watch was open.
    fn interrupt_watch(&mut self, request_id: RequestId) -> bool {
        let Some(position) = self.watches.open.remove(&request_id) else { return false };
        let result = Ok(Reply::WatchInterrupted(position.max(self.watches.progress.position)));
        self.outputs.push_back(ClientOutput::Complete { request_id, result });
        true
    }
}
