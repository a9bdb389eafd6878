//! The task of one client connection: decoding, permissions, validation and admission.
//!
//! Whatever can be answered without state is answered here, so refusing excess load costs the
//! node's thread nothing.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{self, Poll, ready};

use slotdb_cluster::{Input, ReadJob};
use slotdb_format::ids::ConnectionId;
use slotdb_format::model::Submission;
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal, RequestError};
use slotdb_net::{Connection, FrameReader, NetError};
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::STALL_TIMEOUT;
use super::budget::{Reservation, get_metered_bytes};
use super::output::ReadAdmission;
use super::responses::SharedOutput;
use crate::Permission;
use crate::context::Context;
use crate::reactor::Event;
use crate::reads::start_inline_read;

#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("the socket failed, the client does not read its responses, or the node redirects it")]
    OutputFailed,
    #[error("a frame stayed incomplete, or the output stayed blocked, for {STALL_TIMEOUT:?}")]
    Stalled,
    #[error("the node is overloaded")]
    Overloaded,
}

pub async fn serve_client(context: &Arc<Context>, connection: Connection, permission: Permission) {
    let connection_id = context.allocate_connection_id();
    let waker = poll_fn(|task| Poll::Ready(task.waker().clone())).await;
    let mut stall_timer = tokio::time::interval_at(Instant::now() + STALL_TIMEOUT, STALL_TIMEOUT);
    stall_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut session = Session {
        context,
        connection_id,
        permission,
        reader: connection.reader,
        output: context.clients.add_client(connection_id, connection.writer, waker),
        input_reservation: Reservation::new(context.clients.buffer_budget.clone()),
        requests: Vec::new(),
        first_read_at: None,
        stall_timer,
        is_input_stalled: false,
        sent_bytes_when_blocked: None,
    };
    let Err(reason) = poll_fn(|task| session.poll_session(task)).await;
    tracing::debug!(%connection_id, %reason, "a client connection closed");
}

struct Session<'a> {
    context: &'a Arc<Context>,
    connection_id: ConnectionId,
    permission: Permission,
    reader: FrameReader,
    output: SharedOutput,
    input_reservation: Reservation,
    /// Checked requests with their frame sizes, before admission.
    requests: Vec<(Input, usize)>,
    /// When the first read of the current run of frames was started here.
    first_read_at: Option<std::time::Instant>,
    stall_timer: Interval,
    /// The last tick of `stall_timer` saw an incomplete frame, and none has completed since.
    is_input_stalled: bool,
    /// The output's progress at the last tick, if it had unsent bytes.
    sent_bytes_when_blocked: Option<u64>,
}

impl Session<'_> {
    fn poll_session(&mut self, task: &mut task::Context<'_>) -> Poll<Result<std::convert::Infallible, CloseReason>> {
        while self.stall_timer.poll_tick(task).is_ready() {
            self.check_progress()?;
        }
        loop {
            self.handle_frames()?;
            let mut output = self.output.lock();
            output.flush();
            if output.is_failed() {
                return Poll::Ready(Err(CloseReason::OutputFailed));
            }
            if output.is_backlogged() {
                return Poll::Pending;
            }
            drop(output);
            if !self.input_reservation.resize(get_metered_bytes(self.reader.get_buffered_bytes())) {
                return Poll::Ready(Err(CloseReason::Overloaded));
            }
            ready!(self.reader.poll_fill_buffer(task))?;
        }
    }

    fn check_progress(&mut self) -> Result<(), CloseReason> {
        let output = self.output.lock();
        let sent_bytes = (output.get_queued_bytes() > 0).then(|| output.get_sent_bytes());
        if self.is_input_stalled || (sent_bytes.is_some() && sent_bytes == self.sent_bytes_when_blocked) {
            return Err(CloseReason::Stalled);
        }
        self.is_input_stalled = sent_bytes.is_none() && self.reader.get_buffered_bytes() > 0;
        self.sent_bytes_when_blocked = sent_bytes;
        Ok(())
    }

    /// Handles every complete frame, then takes the input queue's lock once.
    fn handle_frames(&mut self) -> Result<(), CloseReason> {
        self.first_read_at = None;
        loop {
            let buffered_bytes = self.reader.get_buffered_bytes();
            let Some(request) = self.reader.decode_buffered()? else { break };
            self.is_input_stalled = false;
            self.handle_request(request, buffered_bytes - self.reader.get_buffered_bytes())?;
        }
        if !self.requests.is_empty() {
            self.context.inputs.admit_requests(&mut self.requests);
            for (input, _) in std::mem::take(&mut self.requests) {
                if let Input::Client { request, .. } = input {
                    self.fail_request(&request, Refusal::Overloaded.into())?;
                }
            }
        }
        Ok(())
    }

    fn handle_request(&mut self, request: ClientRequest, frame_bytes: usize) -> Result<(), CloseReason> {
        let (result, read_id) = match &request {
            ClientRequest::Ping => {
                self.output.lock().queue_response(&ClientResponse::Pong);
                return Ok(());
            }
            ClientRequest::Submit { submission, .. } => {
                self.output.lock().write_timer.record_arrival(submission.intent.id);
                (self.check_submission(submission), None)
            }
            ClientRequest::Read { request_id, request } => (request.validate().map_err(Into::into), Some(*request_id)),
            ClientRequest::Status { request_id } => (Ok(()), Some(*request_id)),
        };
        let admission = read_id.map(|request_id| self.output.lock().admit_read(request_id, frame_bytes));
        match (admission, result) {
            (Some(ReadAdmission::Duplicate), _) => Ok(()),
            (_, Err(error)) => self.fail_request(&request, error),
            (Some(ReadAdmission::Refused), _) => self.fail_request(&request, Refusal::Overloaded.into()),
            (Some(ReadAdmission::Admitted) | None, Ok(())) => {
                self.dispatch_request(request, frame_bytes);
                Ok(())
            }
        }
    }

    fn dispatch_request(&mut self, request: ClientRequest, frame_bytes: usize) {
        let connection_id = self.connection_id;
        match request {
            ClientRequest::Read { request_id, request }
                if let Some(snapshot) = self.context.reads.find_snapshot(&request) =>
            {
                let job = ReadJob::from_view(connection_id, request_id, request, snapshot);
                let first_read_at = *self.first_read_at.get_or_insert_with(std::time::Instant::now);
                start_inline_read(self.context, &self.output, job, first_read_at);
            }
            request => self.requests.push((Input::Client { connection_id, request }, frame_bytes)),
        }
    }

    fn check_submission(&self, submission: &Submission) -> Result<(), RequestError> {
        for intent in submission.unfolded.iter().chain([&submission.intent]) {
            let result = self.permission.check_operation(&intent.operation);
            result.map_err(|description| Refusal::PermissionDenied(description.to_owned()))?;
        }
        Ok(submission.validate()?)
    }

    fn fail_request(&self, request: &ClientRequest, error: RequestError) -> Result<(), CloseReason> {
        if matches!(error, RequestError::Refused(_)) {
            self.context.clients.refusal_count.fetch_add(1, Relaxed);
        }
        let response = match request {
            ClientRequest::Submit { submission, .. } => {
                ClientResponse::SubmitFailed { intent_id: submission.intent.id, error }
            }
            ClientRequest::Read { request_id, .. } => {
                ClientResponse::Read { request_id: *request_id, result: Err(error) }
            }
            // These have no error response.
            ClientRequest::Status { .. } | ClientRequest::Ping => return Err(CloseReason::Overloaded),
        };
        self.output.lock().queue_response(&response);
        Ok(())
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.context.clients.remove_client(self.connection_id);
        self.context.inputs.push_client_event(Event::Input(Input::ClientClosed(self.connection_id)));
    }
}
