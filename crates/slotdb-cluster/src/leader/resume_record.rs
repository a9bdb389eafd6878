//! The leader's second record of how far the log reaches, beside the lease.
//!
//! Without a record, a log that has lost its last slots looks like one that ended earlier. This one is written
//! independently of the lease, so either can fail, land late or be damaged. No commit waits for it.

use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::{RENEWAL_INTERVAL, encode_lease_without_holder};
use slotdb_format::time::Instant;

use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::operation::{LeaderTag, Operation};

pub(super) struct ResumeRecord {
    stored_slot: SlotNumber,
    write_at: Instant,
}

impl ResumeRecord {
    /// The previous leader may just have written the object.
    pub fn new(now: Instant) -> Self {
        Self { stored_slot: SlotNumber(0), write_at: now + RENEWAL_INTERVAL }
    }

    pub fn run_due_work(&mut self, now: Instant, resume_slot: SlotNumber, timeouts: &Timeouts, effects: &mut Effects) {
        if resume_slot > self.stored_slot && effects.poll_deadline(now, self.write_at) {
            self.write_at = now + RENEWAL_INTERVAL + timeouts.get_store_timeout();
            let chunks = vec![encode_lease_without_holder(resume_slot, None)];
            let request =
                StoreRequest::Put { name: ObjectName::ResumeSlot, chunks, condition: PutCondition::Overwrite };
            effects.start_store_request(Operation::Lead(LeaderTag::RecordResumeSlot(resume_slot)), request);
        }
    }

    pub fn handle_response(&mut self, now: Instant, resume_slot: SlotNumber, response: &StoreResponse) {
        self.write_at = now + RENEWAL_INTERVAL;
        if *response == StoreResponse::Done {
            self.stored_slot = resume_slot;
        }
    }
}
