//! A follower's reads of the lease, and its attempt to win it.

use std::time::Duration;

use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::log::LogCursor;
use slotdb_format::store::{ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::{Lease, RENEWAL_INTERVAL};
use slotdb_format::time::Instant;

use crate::clock::LogClock;
use crate::election::store_silence::StoreSilence;
use crate::node::effects::Effects;
use crate::node::operation::{LeaseTag, Operation};

const POLL_INTERVAL: Duration = RENEWAL_INTERVAL.checked_div(5).expect("the divisor is not 0");

enum ObservedLease {
    Absent,
    Present { lease: Lease, version: ObjectVersion },
}

pub(super) struct LeaseWatch {
    node_id: NodeId,
    observed: Option<ObservedLease>,
    /// Of the last lease that was read. Unlike `observed`, it outlasts an attempt to win the lease.
    last_version: Option<ObjectVersion>,
    /// No earlier than the write of the observed lease.
    pub changed_at: Instant,
    /// The next lease that this node reads counts as just written, whatever its modification time is.
    pub is_change_recent: bool,
    /// When this node first read a lease of the present holder without followers, if it has had none since.
    pub followerless_since: Option<Instant>,
    /// How many different leases this node has read.
    pub version_count: u64,
    /// The latest request, and when it was sent, until it is answered.
    request: Option<(LeaseTag, Instant)>,
    silence: StoreSilence,
    next_read_at: Instant,
    pub is_won: bool,
    /// The last attempt to write the lease may have landed, although no answer has said so.
    is_acquisition_unknown: bool,
}

impl LeaseWatch {
    /// The first read is sent at `read_at`.
    pub fn new(node_id: NodeId, read_at: Instant) -> Self {
        Self {
            node_id,
            observed: None,
            last_version: None,
            changed_at: read_at,
            is_change_recent: false,
            followerless_since: None,
            version_count: 0,
            request: None,
            silence: StoreSilence::default(),
            next_read_at: read_at,
            is_won: false,
            is_acquisition_unknown: false,
        }
    }

    pub fn get_lease(&self) -> Option<&Lease> {
        match &self.observed {
            Some(ObservedLease::Present { lease, .. }) => Some(lease),
            _ => None,
        }
    }

    /// Whether the lease has changed since this node first read it.
    pub fn is_renewed(&self) -> bool {
        self.version_count > 1
    }

    /// The condition that replaces the observed lease. `None` until it has been read.
    pub fn get_condition(&self) -> Option<PutCondition> {
        Some(match self.observed.as_ref()? {
            ObservedLease::Absent => PutCondition::CreateOnly,
            ObservedLease::Present { version, .. } => PutCondition::IfMatch(version.clone()),
        })
    }

    pub fn is_acquiring(&self) -> bool {
        self.is_won || matches!(self.request, Some((LeaseTag::Acquire, _)))
    }

    /// Starts `acquisition` if there is one, and otherwise polls. An unanswered request delays either by `timeout`.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        acquisition: Option<StoreRequest>,
        timeout: Duration,
        effects: &mut Effects,
    ) {
        if self.request.is_some_and(|(_, sent_at)| !effects.poll_deadline(now, sent_at + timeout)) {
            return;
        }
        let (tag, request) = if let Some(request) = acquisition {
            (self.observed, self.is_acquisition_unknown, self.next_read_at) = (None, true, now);
            (LeaseTag::Acquire, request)
        } else if effects.poll_deadline(now, self.next_read_at) {
            self.next_read_at = now + POLL_INTERVAL;
            (LeaseTag::Read, StoreRequest::Get(ObjectName::Lease))
        } else {
            return;
        };
        self.request = Some((tag, now));
        self.silence.record_request(now);
        effects.start_store_request(Operation::Lease(tag), request);
    }

    /// Returns the time without any answer of the store that the response has ended.
    pub fn handle_response(
        &mut self,
        now: Instant,
        (tag, response): (LeaseTag, StoreResponse),
        clock: &LogClock,
        cursor: &LogCursor,
    ) -> Duration {
        self.request = None;
        let silence = self.silence.record_response(now, &response);
        match (tag, response) {
            (LeaseTag::Acquire, StoreResponse::Done) => self.is_won |= self.is_acquisition_unknown,
            (LeaseTag::Read, StoreResponse::NotFound) => self.observed = Some(ObservedLease::Absent),
            (LeaseTag::Read, StoreResponse::Found(object)) => {
                let lease = Lease::decode_for_log(&object.bytes, cursor).unwrap_or_else(|error| {
                    tracing::warn!(%error, "the lease cannot be read, so it counts as having no holder");
                    Lease::new_without_holder(SlotNumber(0))
                });
                self.record_lease(now, lease, object.version, clock.get_object_age(now, object.modified_at))
            }
            _ => {}
        }
        silence
    }

    fn record_lease(&mut self, now: Instant, lease: Lease, version: ObjectVersion, age: Duration) {
        // Otherwise a node whose replies are lost could renew the lease forever without using it.
        self.is_won |= self.is_acquisition_unknown && lease.node_id == self.node_id && !lease.has_followers;
        if self.get_lease() != Some(&lease) {
            // After a step back of the store's clock, every lease would otherwise look old.
            let is_recent = std::mem::take(&mut self.is_change_recent)
                || self.observed.is_some()
                || self.last_version.as_ref().is_some_and(|last| *last != version);
            self.changed_at = now - if is_recent { age.min(POLL_INTERVAL) } else { age };
            self.version_count += 1;
        }
        let is_same_holder = self.get_lease().is_some_and(|previous| previous.node_id == lease.node_id);
        let since = self.followerless_since.filter(|_| is_same_holder).unwrap_or(now);
        self.followerless_since = (!lease.has_followers && !lease.address.is_empty()).then_some(since);
        self.last_version = Some(version.clone());
        self.observed = Some(ObservedLease::Present { lease, version });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotdb_format::store::StoredObject;
    use slotdb_format::stored::lease::encode_lease_without_holder;
    use slotdb_format::time::{Now, StoreClockSample, Timestamp};

    #[test]
    fn undecodable_lease_has_no_holder_and_can_be_replaced() {
        let now = Now { instant: Instant(1), wall_clock: Timestamp(1) };
        let sample = StoreClockSample { sent_at: now.instant, answered_at: now.instant, store_time: now.wall_clock };
        let (mut watch, clock) = (
            LeaseWatch::new(NodeId(1), now.instant),
            LogClock::new(now, sample, Default::default(), Timestamp(0), &Default::default()),
        );
        let intact = encode_lease_without_holder(SlotNumber(7), None);
        for damaged_index in 0..intact.len() {
            let mut bytes = intact.to_vec();
            bytes[damaged_index] ^= 0x10;
            let version = ObjectVersion { etag: Some(damaged_index.to_string()), version: None };
            let object = StoredObject { bytes: bytes.into(), version: version.clone(), modified_at: Timestamp(0) };
            watch.handle_response(
                now.instant,
                (LeaseTag::Read, StoreResponse::Found(object)),
                &clock,
                &LogCursor::default(),
            );
            assert_eq!(watch.get_condition(), Some(PutCondition::IfMatch(version)));
            assert_eq!(watch.get_lease().unwrap().address, "");
        }
    }
}
