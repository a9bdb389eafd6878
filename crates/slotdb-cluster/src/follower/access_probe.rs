//! Before a node replaces a leader that still renews its lease, it sends the reads that it would need as the leader.
//! A follower may never have sent them, so the absence of failures shows nothing.

use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::direct_path::DirectPathRecord;
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::time::Instant;

use super::lease_watch::LeaseWatch;
use crate::node::effects::Effects;
use crate::node::operation::{Operation, ProbeReason, ProbeStep};
use crate::replica::Replica;

#[derive(Default)]
pub(super) struct AccessProbe {
    passed_for: Option<ProbeReason>,
    next_attempt_at: Instant,
}

fn find_reason(watch: &LeaseWatch) -> Option<ProbeReason> {
    Some(ProbeReason { followerless_since: watch.followerless_since?, is_blocked: watch.get_lease()?.is_blocked })
}

impl AccessProbe {
    /// Whether an attempt that was started for the present state of the lease has succeeded.
    pub fn has_passed(&self, watch: &LeaseWatch) -> bool {
        self.passed_for.is_some() && self.passed_for == find_reason(watch)
    }

    /// From `due_at` on, starts an attempt in each `RENEWAL_INTERVAL` until one succeeds.
    pub fn run_due_work(&mut self, now: Instant, due_at: Instant, watch: &LeaseWatch, effects: &mut Effects) {
        if let Some(reason) = find_reason(watch).filter(|_| !self.has_passed(watch))
            && effects.poll_deadline(now, due_at.max(self.next_attempt_at))
        {
            self.next_attempt_at = now + RENEWAL_INTERVAL;
            let operation = Operation::ProbeAccess(reason, ProbeStep::ReadPath);
            effects.start_store_request(operation, StoreRequest::Get(ObjectName::DirectPath));
        }
    }

    pub fn handle_response(
        &mut self,
        (reason, step, response): (ProbeReason, ProbeStep, StoreResponse),
        replica: &Replica,
        effects: &mut Effects,
    ) {
        let claim_slot = replica.get_cursor().epoch.map(|epoch| epoch.id.claim_slot);
        let is_path_closed = matches!(&response, StoreResponse::Found(object) if step == ProbeStep::ReadPath
            && DirectPathRecord::decode(&object.bytes).is_ok_and(|record| record.is_closed_by(claim_slot)));
        let (next_step, request) = match step {
            // The writes of a successor would wait for a listing.
            ProbeStep::ReadPath if !is_path_closed => (ProbeStep::ListInbox, StoreRequest::ListInbox),
            _ if response == StoreResponse::Failed => return,
            // The lease does not say which reads block its holder.
            ProbeStep::ReadPath | ProbeStep::ListInbox if reason.is_blocked => {
                // Without a stored table, the answer is `NotFound`.
                let name = replica.state.get_checkpoint().reader.find_table_object();
                let name = name.unwrap_or(ObjectName::Table { generation: Default::default(), id: 0 });
                (ProbeStep::ReadTable, StoreRequest::GetPrefix { name, byte_count: 1 })
            }
            _ => return self.passed_for = Some(reason),
        };
        effects.start_store_request(Operation::ProbeAccess(reason, next_step), request);
    }
}
