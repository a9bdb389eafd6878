//! Admits the checked reads of one connection, and starts each on the published view or passes it to the node's thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use slotdb_cluster::{Input, ReadJob};
use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::model::ReadRequest;
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal, RequestError};

use super::named_filter::NamedFilter;
use crate::clients::{ReadAdmission, ReadKind, SharedOutput};
use crate::context::Context;
use crate::inputs::{Event, InputQuota, SizedEvent};
use crate::reads::{FirstPoll, start_view_read};

/// A read of [`ReadKind::Other`].
pub(super) struct ReceivedRead {
    pub request_id: RequestId,
    pub request: ReadRequest,
    pub frame_bytes: usize,
    /// When its run of frames was read from the socket.
    pub received_at: Instant,
    /// Until the node has a later proof, the read is not answered from its view.
    pub pause_suspected_at: Option<slotdb_format::time::Instant>,
}

pub(super) struct ReadDispatcher {
    pub context: Arc<Context>,
    pub connection_id: ConnectionId,
    pub output: SharedOutput,
    pub filter: Option<Arc<NamedFilter>>,
    pub quota: Arc<InputQuota>,
}

impl ReadDispatcher {
    /// The caller flushes the output afterwards, and passes `events` to the node's thread.
    pub fn start_read(
        &self,
        read: ReceivedRead,
        first_poll: FirstPoll,
        is_frequent: bool,
        events: &mut Vec<SizedEvent>,
    ) {
        let ReceivedRead { request_id, mut request, frame_bytes, received_at, pause_suspected_at } = read;
        let Self { context, connection_id, .. } = self;
        let deadline = received_at.checked_add(request.timeouts.total);
        // The rest of the node's budget is for the other connections.
        let has_room = !is_frequent || !context.clients.read_budget.is_nearly_full();
        let admission = self.output.lock().admit_read(request_id, ReadKind::Other, frame_bytes, has_room, deadline);
        if first_poll == FirstPoll::InTurn {
            request.timeouts.total = request.timeouts.total.saturating_sub(received_at.elapsed());
            request.timeouts.catch_up = request.timeouts.catch_up.min(request.timeouts.total);
        }
        match admission {
            ReadAdmission::Duplicate => return,
            ReadAdmission::Admitted if first_poll != FirstPoll::InTurn || !request.timeouts.total.is_zero() => {}
            _ => return self.refuse_read(request_id, Refusal::Overloaded.into()),
        }
        self.filter.iter().for_each(|filter| filter.record_read(request_id, &request));
        if pause_suspected_at.is_none_or(|suspected_at| context.reads.is_proved_after(suspected_at))
            && let Some(snapshot) = context.reads.find_snapshot(&request)
        {
            let job = ReadJob::from_view(*connection_id, request_id, request, snapshot);
            return start_view_read(context, &self.output, job, first_poll);
        }
        let input =
            Input::Client { connection_id: *connection_id, request: ClientRequest::Read { request_id, request } };
        match self.quota.take_share(frame_bytes) {
            Some(quota) => events.push((Event::ClientInput { input, quota }, frame_bytes)),
            None => self.output.lock().mark_failed(),
        }
    }

    pub fn refuse_read(&self, request_id: RequestId, error: RequestError) {
        self.count_refusal(&error);
        self.output.lock().queue_response(&ClientResponse::Read { request_id, result: Err(error) });
    }

    pub fn count_refusal(&self, error: &RequestError) {
        if matches!(error, RequestError::Refused(_)) {
            self.context.clients.refusal_count.fetch_add(1, Relaxed);
        }
    }
}
