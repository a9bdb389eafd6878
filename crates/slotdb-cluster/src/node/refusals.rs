//! A node that refuses every read and write: for good at the seal of its log, where it also gives up its role, and for
//! as long as the leader may be of an unsupported release.

use slotdb_format::log::DatabaseSeal;
use slotdb_format::time::Now;
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal};

use super::Role;
use crate::ingress::write_runs::ReceivedSubmission;
use crate::wire::LINK_TIMEOUT;
use crate::{Input, Node, OlderFormat};

impl Node {
    /// Once this is set, the driver refuses new connections with it.
    pub fn get_seal(&self) -> Option<&DatabaseSeal> {
        self.replica.reader.tail.get_seal().map(|(_, seal)| seal).or(self.mirroring.seal.as_ref())
    }

    /// While this is set, the node is not ready.
    pub fn get_older_format(&self) -> Option<OlderFormat> {
        self.older_format.filter(|_| self.get_seal().is_none())
    }

    pub(crate) fn handle_seal(&mut self, seal: &DatabaseSeal) {
        tracing::warn!(position = self.get_log_head().position.0, "{seal}");
        self.leave_role(Role::Stopped, false);
        self.answer_committed();
        self.ingress.refuse_pending(seal, &mut self.effects);
        self.refuse_mirror_waiters(seal);
        self.refuse_waiting_reads();
    }

    pub(crate) fn update_older_format(&mut self) {
        // In a rolling upgrade, the first heartbeat follows the start at once, and requests wait for it.
        let is_starting = self.ran_at - self.started_at < LINK_TIMEOUT;
        let older_format =
            self.replica.find_older_format().filter(|format| !(is_starting && format.may_be_supported()));
        match (std::mem::replace(&mut self.older_format, older_format), older_format) {
            (None, Some(older_format)) => {
                tracing::warn!("not ready: {older_format}");
                self.refuse_waiting_reads();
            }
            (Some(_), None) => tracing::info!("ready: the leader has a supported release"),
            _ => {}
        }
    }

    /// Answers `input` and returns `true` if it is a read or a write that the node must refuse now.
    pub(crate) fn refuse_input(&mut self, input: &Input) -> bool {
        let refusal = self.get_refusal().filter(|_| !self.is_exempt_from_witness(input));
        refusal.is_some_and(|refusal| self.send_refusal(input, refusal))
    }

    /// Answers `input` with `refusal` and returns `true` if it is a read or a write.
    pub(super) fn send_refusal(&mut self, input: &Input, refusal: Refusal) -> bool {
        let refuse_submission = |intent_id| ClientResponse::SubmitFailed { intent_id, error: refusal.clone().into() };
        match input {
            Input::Client {
                connection_id,
                request:
                    ClientRequest::Submit { submission, .. }
                    | ClientRequest::SubmitWithTimeout { submission, .. }
                    | ClientRequest::AbortUnstored { submission, .. },
            } => {
                self.effects.respond(*connection_id, refuse_submission(submission.intent.id));
            }
            Input::Submit { connection_id, submissions, .. } => {
                for ReceivedSubmission { submission, .. } in submissions {
                    self.effects.respond(*connection_id, refuse_submission(submission.get_id()));
                }
            }
            &Input::Client {
                connection_id,
                request: ClientRequest::Read { request_id, .. } | ClientRequest::OpenWatch { request_id, .. },
            } => {
                self.effects.respond(connection_id, ClientResponse::Read { request_id, result: Err(refusal.into()) });
            }
            Input::RetryRead(read) => self.effects.respond(read.connection_id, read.to_response(Err(refusal.into()))),
            _ => return false,
        }
        true
    }

    /// A sealed node still reports its status, answers pings and shuts down.
    pub(crate) fn handle_input_after_seal(&mut self, now: Now, input: Input) {
        match input {
            Input::Client { connection_id, request } => self.handle_client_request(now, connection_id, request),
            Input::Shutdown => self.stop(Ok(())),
            _ => {}
        }
    }

    pub(super) fn refuse_waiting_reads(&mut self) {
        self.reads.reset_watches((self.ran_at, &self.clock), &self.replica, &mut self.effects);
        for read in self.reads.take_waiting() {
            self.refuse_input(&Input::RetryRead(Box::new(read)));
        }
    }

    fn get_refusal(&self) -> Option<Refusal> {
        let seal = self.get_seal().cloned().map(Refusal::Sealed);
        seal.or_else(|| Some(Refusal::Unavailable(self.older_format?.to_string())))
            .or_else(|| self.mirroring.get_refusal())
    }
}
