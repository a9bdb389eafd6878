//! The two results that depend on the inbox and the abort list: the acknowledgement of a direct
//! insert, and the release of an abort. No id gets both.

use slotdb_format::log::DatabaseSeal;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, Refusal};
use slotdb_txn::LoadedRecords;

use super::Ingress;
use super::pending::{Forwarding, Pending, Stage};
use crate::Output;
use crate::inbox::resolver::create_abort;
use crate::node::effects::Effects;
use crate::node::operation::InboxTag;
use crate::replica::Replica;
use crate::wire::{PeerMessage, ReservationReply};

impl Ingress {
    pub fn handle_inbox_response(&mut self, now: Instant, tag: InboxTag, response: &StoreResponse) {
        let Some((name, submissions)) = self.inbox.handle_response(now, tag, response) else { return };
        for submission in submissions.iter() {
            if let Some(pending) = self.pending.get_mut(&submission.get_id())
                && !pending.is_withheld()
                && !pending.is_forwarded()
            {
                pending.forwarding = Forwarding::Sent { generation: self.forward_queue.generation };
            }
        }
        self.fold_requests.push_back(PeerMessage::Forward { submissions, inbox_name: Some(name) });
    }

    pub fn handle_reservation(&mut self, request_number: u64, reply: ReservationReply, effects: &mut Effects) {
        self.direct_writer.handle_reply(request_number, reply, &mut self.pending, effects);
    }

    pub fn handle_reserved_put(&mut self, request_number: u64, response: &StoreResponse) {
        let forwarding = Forwarding::Sent { generation: self.forward_queue.generation };
        let (pending, abort_list) = (&mut self.pending, &mut self.abort_list);
        self.direct_writer.handle_put_response((request_number, response), forwarding, pending, abort_list);
    }

    /// Acknowledges the confirmed inserts that no resolver can abort. The others wait for their verdict.
    pub(super) fn acknowledge_confirmed(&mut self, now: Instant, replica: &Replica, effects: &mut Effects) {
        for intent_id in self.direct_writer.take_confirmed_ids(&self.abort_list) {
            let Some(pending) = self.pending.get_mut(&intent_id).filter(|pending| pending.is_storing()) else {
                continue;
            };
            let list = self.abort_list.get_list();
            // An id that has left the list was decided, and would no longer be pending here.
            let is_safe = pending.is_checked(self.state_generation)
                && replica.state.get_position() >= list.position
                && (!list.contains_id(intent_id)
                    || is_planted(match list.intent_ids.contains(&intent_id) {
                        true => PlantedBug::AcknowledgeListedId,
                        false => PlantedBug::AcknowledgeRetiredWriter,
                    }));
            if is_safe
                && self.direct_path.is_open()
                && let Some(response) = pending.create_acknowledgement()
            {
                pending.stage = Stage::Stored;
                self.write_durations.push(now - pending.received_at);
                effects.counters.direct_insert_count += 1;
                self.direct_path.record_acknowledgement(now, intent_id);
                pending.respond(response, effects);
            } else {
                pending.require_verdict();
            }
        }
    }

    /// Sends the inserts that have left the direct path through the log.
    pub(super) fn reroute_failed_inserts(&mut self, now: Instant, replica: &mut Replica, effects: &mut Effects) {
        for intent_id in std::mem::take(&mut self.direct_writer.failed_ids) {
            if let Some(pending) = self.pending.get_mut(&intent_id).filter(|pending| pending.is_storing()) {
                pending.require_verdict();
                self.advance_pending(now, intent_id, &LoadedRecords::default(), replica, effects);
            }
        }
    }

    /// Ends every pending submission of a sealed database. One that may be in the inbox may be applied in a
    /// restored copy, so its connections are closed instead, which leaves its outcome unknown.
    pub fn refuse_pending(&mut self, seal: &DatabaseSeal, effects: &mut Effects) {
        for (_, pending) in std::mem::take(&mut self.pending).iter_from(0) {
            let intent_id = pending.submission.get_id();
            let may_be_in_inbox = pending.uses_inbox() || pending.has_direct_put;
            if !may_be_in_inbox && (pending.is_checked(self.state_generation) || !pending.is_forwarded()) {
                let error = Refusal::Sealed(seal.clone()).into();
                pending.respond(ClientResponse::SubmitFailed { intent_id, error }, effects);
            } else {
                for connection_id in pending.iter_connections() {
                    effects.push(Output::DisconnectClient(connection_id));
                }
            }
        }
    }

    pub(super) fn release_retirements(&mut self, now: Instant, replica: &mut Replica, effects: &mut Effects) {
        self.retirements.retain_pending(|intent_id| self.pending.get(intent_id).is_some_and(Pending::is_withheld));
        for (intent_id, result) in self.retirements.run_due_work(now, &mut self.abort_list, effects) {
            match (result, self.pending.get_mut(&intent_id)) {
                (Ok(()), Some(pending)) => {
                    pending.stage = Stage::LogOnly;
                    self.advance_pending(now, intent_id, &LoadedRecords::default(), replica, effects);
                }
                (Ok(()), None) => {}
                (Err(cause), _) => self.fail_pending(intent_id, Refusal::Unavailable(cause).into(), effects),
            }
        }
    }

    pub(super) fn release_aborts(&mut self, now: Instant, replica: &mut Replica, effects: &mut Effects) {
        self.resolver.retain_pending(|intent_id| self.pending.contains_key(intent_id));
        for (intent_id, result) in self.resolver.run_due_work(now, &mut self.abort_list, replica, effects) {
            let Some(pending) = self.pending.get_mut(&intent_id).filter(|pending| pending.is_withheld()) else {
                result.into_iter().for_each(|submission| self.forward_queue.submissions.push(submission));
                continue;
            };
            let submission = match result {
                Ok(submission) => submission,
                Err(_) if pending.is_never_stored => create_abort(intent_id),
                Err(error) => {
                    let error = Refusal::Unavailable(format!("it cannot search the whole inbox: {error}")).into();
                    self.fail_pending(intent_id, error, effects);
                    continue;
                }
            };
            pending.submission = submission;
            pending.stage = Stage::LogOnly;
            self.advance_pending(now, intent_id, &LoadedRecords::default(), replica, effects);
        }
    }
}
