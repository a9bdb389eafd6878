//! A node of a mirror. It reads the log from the bucket, never leads, and writes checkpoints while it holds the lease.
use slotdb_format::ids::NodeId;
use slotdb_format::log::EpochMode;
use slotdb_format::model::MirrorMode;
use slotdb_format::store::{ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::{IDLE_RENEWAL_INTERVAL, Lease, decode_holder};
use slotdb_format::time::Instant;
use slotdb_format::wire::MIRROR_SLOT_INTERVAL;

use crate::node::effects::Effects;
use crate::node::operation::{LeaseTag, Operation};
use crate::replica::Replica;
use crate::{MirrorOutput, NodeConfig, Output};

/// The slot intervals between the starts of two rounds.
const ROUND_SLOT_COUNT: u32 = 2;
/// The lease expires after this many renewal intervals.
const LEASE_INTERVAL_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct MirrorFollower {
    next_round_at: Instant,
    next_lease_read_at: Instant,
    /// The version of the lease, and when this node first read it.
    observed: Option<(ObjectVersion, Instant)>,
    /// Set if this node may write the lease that it has read.
    lease_condition: Option<PutCondition>,
    duty_until: Instant,
    pub promotion_timer: super::failover::PromotionTimer,
}

impl MirrorFollower {
    pub fn is_checkpointer(&self, now: Instant) -> bool {
        now < self.duty_until
    }

    pub fn run_due_work(&mut self, now: Instant, config: &NodeConfig, replica: &mut Replica, effects: &mut Effects) {
        if !replica.reader.is_reading()
            && !replica.reader.has_events()
            && effects.poll_deadline(now, self.next_round_at)
        {
            self.next_round_at = now + MIRROR_SLOT_INTERVAL * ROUND_SLOT_COUNT;
            replica.reader.start_round(now);
        }
        if now >= self.next_lease_read_at {
            self.next_lease_read_at = now + IDLE_RENEWAL_INTERVAL;
            effects.start_store_request(Operation::MirrorLease(LeaseTag::Read), StoreRequest::Get(ObjectName::Lease));
        }
        let setting = replica.state.get_catalog().get_mirror();
        if let Some(setting) = setting.filter(|setting| setting.is_automatic && setting.mode == MirrorMode::Sync)
            && let Some(staleness) = replica.get_staleness(now)
            && self.promotion_timer.poll_promotion(now, replica.state.get_position(), now - staleness)
        {
            effects.push(Output::Mirror(MirrorOutput::Promote(setting.clone())));
        }
        if replica.get_cursor().get_role().mode == EpochMode::Promoting {
            // The next checkpoint is the promoter's.
            self.duty_until = now;
            replica.handle_failed_load(now, effects);
        } else if let Some(condition) = self.lease_condition.take() {
            let (node_id, address) = (config.node_id, config.address.clone());
            let lease = Lease {
                node_id,
                address,
                renewed_at: now,
                ..Lease::new_without_holder(replica.get_cursor().resume_slot)
            };
            effects.start_store_request(Operation::MirrorLease(LeaseTag::Acquire), lease.to_request(condition, None));
        }
    }

    pub fn handle_lease_response(&mut self, now: Instant, node_id: NodeId, tag: LeaseTag, response: StoreResponse) {
        let lease_timeout = IDLE_RENEWAL_INTERVAL * LEASE_INTERVAL_COUNT;
        match (tag, response) {
            (LeaseTag::Acquire, StoreResponse::Done) => self.duty_until = now + lease_timeout,
            (LeaseTag::Read, StoreResponse::NotFound) => self.lease_condition = Some(PutCondition::CreateOnly),
            (LeaseTag::Read, StoreResponse::Found(object)) => {
                self.observed.take_if(|(version, _)| *version != object.version);
                let (_, changed_at) = self.observed.get_or_insert((object.version.clone(), now));
                if decode_holder(&object.bytes).is_none_or(|holder| holder == node_id)
                    || now - *changed_at >= lease_timeout
                {
                    self.lease_condition = Some(PutCondition::IfMatch(object.version));
                } else {
                    self.duty_until = now;
                }
            }
            _ => {}
        }
    }
}
