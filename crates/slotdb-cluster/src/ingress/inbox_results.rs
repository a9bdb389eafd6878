//! The two results that depend on the inbox and the abort list: the acknowledgement of a direct
//! insert, and the release of an abort. No id gets both.

use slotdb_format::ids::Position;
use slotdb_format::log::DatabaseSeal;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, Refusal};
use slotdb_log::ReaderTag;
use slotdb_txn::LoadedRecords;

use super::Ingress;
use super::pending::{Forwarding, Pending, Stage};
use crate::Output;
use crate::effects::Effects;
use crate::operation::InboxTag;
use crate::replica::Replica;
use crate::wire::{Barrier, PeerMessage};

impl Ingress {
    pub fn handle_inbox_response(&mut self, now: Instant, tag: InboxTag, response: &StoreResponse) {
        let Some((name, submissions)) = self.inbox.handle_response(now, tag, response) else { return };
        let (mut is_storing, mut unchecked_ids) = (false, Vec::new());
        for submission in submissions.iter() {
            if let Some(pending) = self.pending.get_mut(&submission.get_id()).filter(|pending| !pending.is_withheld()) {
                if !pending.is_forwarded() {
                    pending.forwarding = Forwarding::Sent { generation: self.forward_queue.generation };
                }
                is_storing |= pending.is_storing();
                unchecked_ids.extend(pending.lacks_barrier().then(|| submission.get_id()));
            }
        }
        if is_storing {
            self.landed.push_back((self.abort_list.request_check(), submissions.clone()));
        }
        self.key_checks.add_fold_request(unchecked_ids, PeerMessage::Forward { submissions, inbox_name: Some(name) });
    }

    pub fn handle_barrier(&mut self, barrier: &Barrier) {
        self.key_checks.handle_barrier(barrier, &mut self.pending);
    }

    /// The state holds everything that was committed at `current_at`, and is at `position`.
    pub fn handle_current(&mut self, current_at: Instant, position: Position) {
        self.handle_barrier(&Barrier { requested_at: current_at, committed_position: position, uncommitted: None });
    }

    pub fn handle_probe_response(&mut self, now: Instant, tag: ReaderTag, response: StoreResponse) {
        self.key_checks.handle_probe_response(now, tag, response, &mut self.pending);
    }

    /// Acknowledges the landed inserts that no resolver can abort and whose keys are unused. The others wait
    /// for their verdict.
    pub(super) fn acknowledge_landed(&mut self, now: Instant, replica: &Replica, effects: &mut Effects) {
        self.fold_requests.extend(std::iter::from_fn(|| self.key_checks.poll_fold_request(&self.pending)));
        let is_unchecked = is_planted(PlantedBug::AcknowledgeWithoutAbortList);
        while let Some((_, submissions)) = self.landed.pop_front_if(|(check, submissions)| {
            let mut pending = submissions.iter().filter_map(|submission| self.pending.get(&submission.get_id()));
            (self.abort_list.is_complete(*check) || is_unchecked)
                && !pending.any(|pending| is_waiting_for_barrier(pending, replica.state.get_position()))
        }) {
            let list = self.abort_list.get_list();
            for intent_id in submissions.iter().map(|submission| submission.get_id()) {
                let pending = self.pending.get_mut(&intent_id);
                let Some(pending) = pending.filter(|pending| pending.is_storing()) else {
                    continue;
                };
                // An id that has left the list was decided, and would no longer be pending here.
                let is_safe = pending.is_checked(self.state_generation)
                    && replica.state.get_position() >= list.position
                    && !list.contains_id(intent_id);
                if (is_safe || is_unchecked)
                    && (self.key_checks.is_key_unused(pending, &replica.state)
                        || is_planted(PlantedBug::AcknowledgeWithoutKeyCheck))
                    && self.direct_path.is_open()
                    && let Some(response) = pending.create_acknowledgement()
                {
                    pending.stage = Stage::Stored;
                    self.write_durations.push(now - pending.received_at);
                    effects.counters.direct_insert_count += 1;
                    self.direct_path.record_acknowledgement(now, intent_id);
                    self.key_checks.record_acknowledgement(&pending.submission);
                    pending.respond(response, effects);
                } else {
                    pending.require_verdict();
                }
            }
        }
    }

    /// Ends every pending submission of a sealed database. One that may be in the inbox may be applied in a
    /// restored copy, so its connections are closed instead, which leaves its outcome unknown.
    pub fn refuse_pending(&mut self, seal: &DatabaseSeal, effects: &mut Effects) {
        for (_, pending) in std::mem::take(&mut self.pending).iter_from(0) {
            let intent_id = pending.submission.get_id();
            if !pending.uses_inbox() && (pending.is_checked(self.state_generation) || !pending.is_forwarded()) {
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

/// `position` is that of the node's state.
fn is_waiting_for_barrier(pending: &Pending, position: Position) -> bool {
    matches!(&pending.stage, Stage::Storing { barrier, .. }
        if barrier.as_ref().is_none_or(|barrier| position < barrier.committed_position))
}
