//! A node that has reached the seal of its log. It takes no role, and refuses every read and write.

use slotdb_format::log::DatabaseSeal;
use slotdb_format::time::Now;
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal};

use super::{Input, Node, Output, ReadRetry, Role};

impl Node {
    /// Once this is set, the driver refuses new connections with it.
    pub fn get_seal(&self) -> Option<&DatabaseSeal> {
        self.replica.reader.tail.get_seal().map(|(_, seal)| seal)
    }

    pub(super) fn handle_seal(&mut self, seal: &DatabaseSeal) {
        tracing::warn!(position = self.get_log_head().position.0, "{seal}");
        self.leave_role(Role::Stopped);
        self.answer_committed();
        self.ingress.refuse_pending(seal, &mut self.effects);
        for read in self.reads.take_waiting() {
            self.refuse_read(&read, seal);
        }
    }

    pub(super) fn refuse_input(&mut self, now: Now, input: Input, seal: &DatabaseSeal) {
        match input {
            Input::Client { connection_id, request } => {
                let error = Refusal::Sealed(seal.clone()).into();
                let response = match request {
                    ClientRequest::Submit { submission, .. } => {
                        ClientResponse::SubmitFailed { intent_id: submission.intent.id, error }
                    }
                    ClientRequest::Read { request_id, .. } => ClientResponse::Read { request_id, result: Err(error) },
                    ClientRequest::Status { request_id } => {
                        ClientResponse::Status { request_id, status: Box::new(self.get_status(now)) }
                    }
                    ClientRequest::Ping => ClientResponse::Pong,
                };
                self.effects.respond(connection_id, response);
            }
            Input::Submit { connection_id, submissions } => {
                for (submission, _) in submissions {
                    let (intent_id, error) = (submission.get_id(), Refusal::Sealed(seal.clone()).into());
                    self.effects.respond(connection_id, ClientResponse::SubmitFailed { intent_id, error });
                }
            }
            Input::RetryRead(read) => self.refuse_read(&read, seal),
            Input::Shutdown => self.effects.push(Output::Stopped(Ok(()))),
            _ => {}
        }
    }

    fn refuse_read(&mut self, read: &ReadRetry, seal: &DatabaseSeal) {
        self.effects.respond(read.connection_id, read.to_response(Err(Refusal::Sealed(seal.clone()).into())));
    }
}
