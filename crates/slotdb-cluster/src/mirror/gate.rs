//! Delays a synchronous primary's answers until its mirror has every entry that they could reveal.
//!
//! A node applies and evaluates as it does without a mirror. Each output for a client gets the position of the node's
//! state, and leaves in order once the mirror has that position.
use std::collections::VecDeque;

use slotdb_format::ids::Position;
use slotdb_format::model::{MirrorStatus, QueryResult, ReadResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, Refusal, RequestError};

use crate::{Output, ReadView};

/// The node refuses new requests and empties both queues once their first element is overdue, which bounds them.
#[derive(Default)]
pub(crate) struct Gate {
    /// Each with the position that the mirror must have.
    outputs: VecDeque<(Position, Output)>,
    /// The same, and with the time at which that became the node's position.
    views: VecDeque<(Position, Instant, Option<ReadView>)>,
    /// The newest view that the mirror has.
    released_view: Option<ReadView>,
}

impl Gate {
    pub fn hold_output(&mut self, position: Position, output: Output) {
        self.outputs.push_back((position, output));
    }

    /// The next output that needs no position after `released_position`.
    pub fn poll_output(&mut self, released_position: Position) -> Option<Output> {
        self.outputs.pop_front_if(|(position, ..)| *position <= released_position).map(|(.., output)| output)
    }

    /// `view` is that of the node's state, which has `position`.
    pub fn hold_view(&mut self, now: Instant, position: Position, view: Option<ReadView>) {
        match self.views.back_mut().filter(|(last_position, ..)| *last_position == position) {
            Some((.., last)) => *last = view,
            None => self.views.push_back((position, now, view)),
        }
    }

    /// Adds the views that it replaces to `replaced`, since they may have the last reference to a layer.
    pub fn release_views(&mut self, released_position: Position, replaced: &mut Vec<ReadView>) {
        while let Some((.., view)) = self.views.pop_front_if(|(position, ..)| *position <= released_position) {
            replaced.extend(std::mem::replace(&mut self.released_view, view));
        }
    }

    pub fn get_released_view(&self) -> Option<&ReadView> {
        self.released_view.as_ref()
    }

    /// Since when the mirror has lacked a position of this node.
    pub fn get_waiting_time(&self) -> Option<Instant> {
        self.views.front().map(|(_, held_at, _)| *held_at)
    }

    /// Drops the views. [`Self::get_waiting_time`] stays as it is until the mirror has the first of them.
    pub fn discard_views(&mut self) {
        self.views.truncate(1);
        self.views.iter_mut().for_each(|(.., view)| *view = None);
        self.released_view = None;
    }
}

/// Whether `output` can give a client anything from the node's state.
pub(crate) fn reveals_state(output: &Output) -> bool {
    match output {
        Output::Respond { response, .. } => match response {
            ClientResponse::SubmitFailed { error: RequestError::Refused(_), .. }
            | ClientResponse::Read {
                result: Err(RequestError::Refused(_)) | Ok(ReadResponse { result: QueryResult::Mirror(_), .. }),
                ..
            } => false,
            ClientResponse::Stored { .. }
            | ClientResponse::Decided { .. }
            | ClientResponse::DecidedWithResults { .. }
            | ClientResponse::SubmitFailed { .. }
            | ClientResponse::Read { .. }
            | ClientResponse::WatchPage { .. }
            | ClientResponse::WatchProgress { .. } => true,
            ClientResponse::Status { .. }
            | ClientResponse::Pong
            | ClientResponse::ZonalStatus { .. }
            | ClientResponse::Advice(_)
            | ClientResponse::CreditLimit(_)
            | ClientResponse::CreditLimits(_)
            | ClientResponse::RateLimits(_)
            | ClientResponse::Statistics { .. }
            | ClientResponse::Nodes(_)
            | ClientResponse::Control { .. } => false,
        },
        Output::RespondCommitted { .. }
        | Output::CompleteVerdict(_)
        | Output::ExecuteRead(_)
        | Output::ReadHistory { .. }
        | Output::UpdateWatches(_) => true,
        Output::RecordWriteDurations(_)
        | Output::RecordStage(_)
        | Output::DisconnectClient(_)
        | Output::Connect { .. }
        | Output::Send { .. }
        | Output::Disconnect(_)
        | Output::Store { .. }
        | Output::Load { .. }
        | Output::StartScheduler { .. }
        | Output::Schedule(_)
        | Output::StopScheduler
        | Output::Decode(_)
        | Output::BuildSegment(_)
        | Output::WriteCheckpoint { .. }
        | Output::StopCheckpoints
        | Output::ReloadCheckpoint
        | Output::Release(_)
        | Output::Stopped(_)
        | Output::Mirror(_) => false,
    }
}

/// What leaves in place of an `output` that reveals state and cannot wait any longer. A read is refused. A write may yet
/// reach the mirror, so its connection is closed, and its client sends it again.
pub(crate) fn cancel_output(output: Output, refusal: Refusal) -> Output {
    let (connection_id, request_id) = match output {
        Output::UpdateWatches(mut update) => {
            update.reset_watches();
            return Output::UpdateWatches(update);
        }
        Output::ExecuteRead(job) => (job.read.connection_id, job.read.request_id),
        Output::ReadHistory { connection_id, request_id, .. }
        | Output::Respond { connection_id, response: ClientResponse::Read { request_id, .. } } => {
            (connection_id, request_id)
        }
        Output::Respond { connection_id, .. } | Output::RespondCommitted { connection_id, .. } => {
            return Output::DisconnectClient(connection_id);
        }
        Output::CompleteVerdict(job) => return Output::DisconnectClient(job.get_connection_id()),
        _ => unreachable!("the output reveals no state"),
    };
    Output::Respond { connection_id, response: ClientResponse::Read { request_id, result: Err(refusal.into()) } }
}

/// A page of a watch from the history may end after the position at which its [`Output::ReadHistory`] was released.
pub fn require_released(status: &MirrorStatus, response: ReadResponse) -> Result<ReadResponse, RequestError> {
    match status.is_released(response.position) {
        true => Ok(response),
        false => Err(Refusal::Unavailable("its synchronous mirror lacks the end of the page".to_owned()).into()),
    }
}
