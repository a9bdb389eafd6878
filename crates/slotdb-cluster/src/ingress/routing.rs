//! Starts each path that a pending submission should be on: to the leader, to the inbox, or to the resolver.

use slotdb_format::ids::IntentId;
use slotdb_format::limits::MAX_UNSETTLED_INTENTS;
use slotdb_format::log::{StoredOutcome, StoredVerdict};
use slotdb_format::model::InvalidInput;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, Refusal, RequestError, SizeClass};
use slotdb_txn::{DirectAdmission, IntentStatus, LoadRequest, LoadedRecords};

use super::Ingress;
use super::pending::{Lookup, Stage};
use crate::Output;
use crate::election::leader_view::LeaderHealth;
use crate::node::effects::Effects;
use crate::node::operation::Operation;
use crate::reads::purge_check::PurgeCheck;
use crate::replica::Replica;

impl Ingress {
    /// A failed load is tried again by the next sweep.
    pub fn handle_loaded(
        &mut self,
        now: Instant,
        intent_id: IntentId,
        loaded: Option<LoadedRecords>,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        if let Some(pending) = self.pending.get_mut(&intent_id).filter(|pending| pending.lookup == Lookup::Loading) {
            pending.lookup = Lookup::Needed;
        }
        if let Some(loaded) = loaded {
            self.advance_pending(now, intent_id, &loaded, replica, effects);
        }
    }

    pub(super) fn advance_pending(
        &mut self,
        now: Instant,
        intent_id: IntentId,
        loaded: &LoadedRecords,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        match self.route_pending(now, intent_id, loaded, replica) {
            Ok(None) => {}
            Ok(Some(Ok(verdict))) => {
                if let Some(pending) = self.remove_pending(intent_id) {
                    self.answer_with_verdict(
                        now,
                        &pending,
                        (&verdict, None),
                        || replica.state.get_snapshot(),
                        replica,
                        effects,
                    );
                }
            }
            Ok(Some(Err(error))) => self.fail_pending(intent_id, error, effects),
            Err(request) => {
                if let Some(pending) = self.pending.get_mut(&intent_id) {
                    pending.lookup = Lookup::Loading;
                    effects.start_load(Operation::LoadForIngress(intent_id), request);
                }
            }
        }
    }

    /// A client takes an error as proof that its attempt was not applied. If an entry that this node has skipped may
    /// have applied it, the connection is closed instead, which leaves the outcome unknown. An abort applies no write.
    pub(super) fn fail_pending(&mut self, intent_id: IntentId, error: RequestError, effects: &mut Effects) {
        let Some(pending) = self.remove_pending(intent_id) else { return };
        let may_be_applied = Some(pending.received_at) <= self.skipped_at && !pending.submission.is_abort();
        for connection_id in pending.iter_connections() {
            if may_be_applied && !is_planted(PlantedBug::ReportErrorAfterSkip) {
                effects.push(Output::DisconnectClient(connection_id));
                continue;
            }
            let error = match &error {
                RequestError::Refused(refusal @ Refusal::WriterRetired { .. })
                    if !self.credits.has_dated_writer(connection_id) =>
                {
                    InvalidInput(refusal.to_string()).into()
                }
                error => error.clone(),
            };
            effects.respond(connection_id, ClientResponse::SubmitFailed { intent_id, error });
        }
    }

    /// Returns the final answer, if there is one.
    fn route_pending(
        &mut self,
        now: Instant,
        intent_id: IntentId,
        loaded: &LoadedRecords,
        replica: &mut Replica,
    ) -> Result<Option<Result<StoredVerdict, RequestError>>, LoadRequest> {
        let Some(pending) = self.pending.get_mut(&intent_id) else { return Ok(None) };
        if !pending.accounted.has_credit() || pending.lookup == Lookup::Loading || pending.is_expired(now) {
            return Ok(None);
        }
        let direct_insert = pending.decode_direct_insert();
        // The leader ignores duplicates, so forwarding need not wait for the lookup.
        if matches!(pending.stage, Stage::LogOnly | Stage::Queued) {
            pending.forward_once(now, &mut self.forward_queue);
        }
        let fail = |error: InvalidInput| Ok(Some(Err(error.into())));
        if !pending.is_checked(self.state_generation) {
            match replica.state.get_intent_status(intent_id, loaded)? {
                IntentStatus::NotApplied if pending.is_withheld() && replica.state.is_writer_record_full(intent_id) => {
                    return fail(InvalidInput::new(format!(
                        "intent {intent_id} was not resolved, because its writer has over {MAX_UNSETTLED_INTENTS} \
                         unconfirmed ids; resolve only ids that an unknown outcome reported"
                    )));
                }
                IntentStatus::NotApplied => {
                    pending.lookup = Lookup::NotApplied { state_generation: self.state_generation }
                }
                // Such a node would scan the log in the bucket for the entry. A sweep answers once it has caught up.
                IntentStatus::Decided(verdict)
                    if self.health != LeaderHealth::Unreachable
                        && verdict.outcome != StoredOutcome::Committed
                        && replica.check_purge(verdict.position, now, replica.log_time) == PurgeCheck::Unknown =>
                {
                    return Ok(None);
                }
                IntentStatus::Decided(verdict) => return Ok(Some(Ok(verdict))),
                IntentStatus::Discarded => {
                    return fail(InvalidInput::new(format!(
                        "intent {intent_id} was decided, but its verdict is no longer retained; it may have committed"
                    )));
                }
                IntentStatus::Retired => {
                    let (first_day, position) =
                        (replica.state.get_catalog().get_first_writer_day(), replica.state.get_position());
                    return Ok(Some(Err(Refusal::WriterRetired { first_day, position }.into())));
                }
                IntentStatus::Settled => {
                    return fail(InvalidInput::new(format!(
                        "intent {intent_id} was already answered, and its verdict is no longer retained"
                    )));
                }
            }
        }
        if pending.is_withheld() {
            match pending.decode_retirement() {
                Some(first_day) => self.retirements.add_retirement(intent_id, first_day),
                None => self.resolver.add_id(intent_id),
            }
            return Ok(None);
        }
        if pending.uses_inbox() {
            return Ok(None);
        }
        match direct_insert.map(|insert| replica.state.admit_direct_insert(&insert, loaded)).transpose()? {
            // A successor folds reserved objects before any other write, so they hold nothing that it would pace.
            Some(DirectAdmission::Allowed(table_id))
                if self.direct_path.is_open()
                    && pending.submission.get_size_class() == SizeClass::BASE
                    && !self.abort_list.get_list().contains_id(intent_id)
                    && pending.may_fold_inline(now, &mut self.forward_queue.segments) =>
            {
                pending.set_table_id(table_id);
                pending.stage = Stage::Storing;
                self.direct_writer.queue.push(pending.submission.clone());
            }
            Some(DirectAdmission::Invalid(error)) if !pending.is_forwarded() => return fail(error),
            _ => {
                pending.require_verdict();
                pending.forward_once(now, &mut self.forward_queue);
                if self.health == LeaderHealth::Unreachable {
                    pending.stage = Stage::Queued;
                    self.inbox.queue.push(pending.submission.clone());
                }
            }
        }
        Ok(None)
    }
}
