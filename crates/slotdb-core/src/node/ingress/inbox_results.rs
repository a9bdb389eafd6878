//! The two results that depend on the inbox and the abort list: the acknowledgement of a direct
//! insert, and the release of an abort. No id gets both.

use super::{InboxState, Ingress};
use crate::log::DatabaseSeal;
use crate::model::Route;
use crate::node::Output;
use crate::node::effects::Effects;
use crate::node::inbox::InboxTag;
use crate::node::replica::Replica;
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::state::LoadedRecords;
use crate::store::StoreResponse;
use crate::time::Instant;
use crate::wire::{ClientResponse, PeerMessage, Refusal};

impl Ingress {
    pub fn handle_inbox_response(&mut self, now: Instant, tag: InboxTag, response: &StoreResponse) {
        let Some((name, submissions)) = self.inbox.handle_response(now, tag, response) else { return };
        let mut is_storing = false;
        for submission in &submissions {
            if let Some(pending) = self.pending.get_mut(&submission.intent.id).filter(|pending| !pending.is_withheld) {
                if !std::mem::replace(&mut pending.is_forwarded, true) {
                    pending.flight.iter_mut().for_each(|flight| flight.started_at = now);
                }
                is_storing |= pending.inbox_state == InboxState::Storing;
            }
        }
        if is_storing {
            self.landed.push_back((self.abort_list.request_check(), submissions.clone()));
        }
        self.fold_requests.push_back(PeerMessage::Forward { submissions, inbox_name: Some(name) });
    }

    /// Acknowledges the landed inserts that no resolver can abort. The others wait for their verdict.
    pub(super) fn acknowledge_landed(&mut self, now: Instant, replica: &Replica, effects: &mut Effects) {
        let is_unchecked = is_planted(PlantedBug::AcknowledgeWithoutAbortList);
        while let Some((_, submissions)) =
            self.landed.pop_front_if(|(check, _)| self.abort_list.is_complete(*check) || is_unchecked)
        {
            let list = self.abort_list.get_list();
            for intent_id in submissions.iter().map(|submission| submission.intent.id) {
                let pending = self.pending.get_mut(&intent_id);
                let Some(pending) = pending.filter(|pending| pending.inbox_state == InboxState::Storing) else {
                    continue;
                };
                // An id that has left the list was decided, and would no longer be pending here.
                let is_safe = pending.is_checked
                    && replica.state.get_position() >= list.position
                    && !list.intent_ids.contains(&intent_id);
                pending.inbox_state = InboxState::Queued;
                if (is_safe || is_unchecked)
                    && self.direct_path.may_acknowledge(pending.route, now - pending.received_at)
                {
                    pending.inbox_state = InboxState::Stored;
                    effects.counters.direct_insert_count += 1;
                    self.direct_path.record_acknowledgement(now, intent_id);
                    pending.respond(ClientResponse::Stored { intent_id }, effects);
                }
            }
        }
    }

    /// Ends every pending submission of a sealed database. One that may be in the inbox may be applied in a
    /// restored copy, so its connections are closed instead, which leaves its outcome unknown.
    pub fn refuse_pending(&mut self, seal: &DatabaseSeal, effects: &mut Effects) {
        for (intent_id, pending) in std::mem::take(&mut self.pending) {
            if pending.inbox_state == InboxState::Unused && (pending.is_checked || !pending.is_forwarded) {
                let error = Refusal::Sealed(seal.clone()).into();
                pending.respond(ClientResponse::SubmitFailed { intent_id, error }, effects);
            } else {
                for connection_id in pending.other_connections.into_iter().chain([pending.connection_id]) {
                    effects.push(Output::DisconnectClient(connection_id));
                }
            }
        }
    }

    pub(super) fn release_aborts(&mut self, now: Instant, replica: &mut Replica, effects: &mut Effects) {
        self.resolver.retain_pending(|intent_id| self.pending.contains_key(intent_id));
        for submission in self.resolver.run_due_work(now, &mut self.abort_list, replica, effects) {
            let intent_id = submission.intent.id;
            let Some(pending) = self.pending.get_mut(&intent_id).filter(|pending| pending.is_withheld) else {
                self.forward_queue.push(submission);
                continue;
            };
            self.pending_bytes = self.pending_bytes - pending.submission.get_byte_count() + submission.get_byte_count();
            pending.submission = submission;
            (pending.route, pending.is_withheld) = (Route::Log, false);
            self.advance_pending(intent_id, &LoadedRecords::default(), replica, effects);
        }
    }
}
