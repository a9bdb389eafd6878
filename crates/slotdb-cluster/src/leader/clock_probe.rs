//! Reads the store's clock from a probe object while the leader cannot write or read its lease.
//!
//! Commits do not wait for the lease, so a wrong clock rate would otherwise go into the log unchecked.
//! Meanwhile the object `clock-reading` takes the lease's reading, which a restart needs to keep the corrections.

use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::{ClockReading, Lease, RENEWAL_INTERVAL};
use slotdb_format::time::{Instant, MAX_CLOCK_SAMPLE_DURATION, Timestamp};

use crate::election::probes::SLOT_PROBE_PAYLOAD;
use crate::node::effects::Effects;
use crate::node::operation::{ClockProbeTag, LeaderTag, Operation};

#[derive(Default)]
pub(super) struct ClockProbe {
    /// The latest renewal of the lease, or the sample that it had to give, has not succeeded.
    is_renewal_incomplete: bool,
    next_write_at: Instant,
}

impl ClockProbe {
    /// Returns whether the previous renewal is incomplete.
    pub fn record_renewal_start(&mut self) -> bool {
        std::mem::replace(&mut self.is_renewal_incomplete, true)
    }

    pub fn record_renewal_success(&mut self, now: Instant, sent_at: Instant) {
        self.is_renewal_incomplete &= now - sent_at > MAX_CLOCK_SAMPLE_DURATION;
    }

    pub fn write_reading(&mut self, now: Instant, lease: &Lease, reading: ClockReading, effects: &mut Effects) {
        if now >= self.next_write_at {
            self.next_write_at = now + RENEWAL_INTERVAL;
            let (name, chunks) = (ObjectName::ClockReading, vec![lease.encode(Some(reading))]);
            let request = StoreRequest::Put { name, chunks, condition: PutCondition::Overwrite };
            start_request(ClockProbeTag::WriteReading, request, effects);
        }
    }

    pub fn start_probe(now: Instant, node_id: NodeId, resume_slot: SlotNumber, effects: &mut Effects) {
        let name = ObjectName::SlotProbe(resume_slot, node_id, effects.allocate_operation_id().0);
        // The DELETE may fail or never be sent, and the collector keeps every object that is no larger than a fence.
        let chunks = vec![SLOT_PROBE_PAYLOAD[..].into()];
        let request = StoreRequest::Put { name, chunks, condition: PutCondition::CreateOnly };
        start_request(ClockProbeTag::Put { name, sent_at: now }, request, effects);
    }

    /// Returns when the probe's PUT was sent and its modification time, once that is known.
    pub fn handle_response(
        tag: ClockProbeTag,
        response: &StoreResponse,
        effects: &mut Effects,
    ) -> Option<(Instant, Timestamp)> {
        match tag {
            ClockProbeTag::Put { name, sent_at } if *response == StoreResponse::Done => {
                start_request(ClockProbeTag::Get { name, sent_at }, StoreRequest::Get(name), effects);
            }
            ClockProbeTag::Get { name, sent_at } => {
                start_request(ClockProbeTag::Delete, StoreRequest::Delete(name), effects);
                if let StoreResponse::Found(object) = response {
                    return Some((sent_at, object.modified_at));
                }
            }
            ClockProbeTag::Put { .. } | ClockProbeTag::Delete | ClockProbeTag::WriteReading => {}
        }
        None
    }
}

fn start_request(tag: ClockProbeTag, request: StoreRequest, effects: &mut Effects) {
    effects.start_store_request(Operation::Lead(LeaderTag::ProbeClock(tag)), request);
}
