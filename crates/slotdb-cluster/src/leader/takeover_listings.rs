//! Lets writes of ordinary tables pass while a new leader has yet to search the inbox.
//!
//! Such a write cannot take an insert's key, so it must only follow the inserts that were acknowledged before it
//! arrived. A listing that starts after its arrival and has no reserved object shows that all of those are committed.
//! These listings run beside the fences. So does a read of `direct-path`, which is faster, and shows the same if the
//! predecessor has closed that record. A claim with another predecessor is void, and so are the verdicts after it.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{MAX_LISTED_INBOX_OBJECTS, ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::direct_path::DirectPathRecord;
use slotdb_format::time::{Instant, Timestamp};

use crate::node::effects::Effects;
use crate::node::operation::{FoldTag, LeaderTag, Operation};

/// This many overlap, so a write waits for a fraction of a listing longer than for its own.
const MAX_LISTINGS_IN_FLIGHT: u32 = 8;

#[derive(Default)]
pub(super) struct TakeoverListings {
    /// The arrival time of the latest write that no listing covers.
    awaited_at: Option<Instant>,
    next_listing_at: Instant,
    in_flight_count: u32,
    /// The inbox may have reserved objects, so only the search can release writes, or all of them are released.
    pub is_stopped: bool,
    /// That of the claim that was sent.
    pub predecessor_slot: Option<SlotNumber>,
    is_path_open: bool,
}

impl TakeoverListings {
    pub fn record_arrival(&mut self, now: Instant) {
        self.awaited_at = Some(now);
    }

    /// Whether `direct-path` cannot release the writes.
    pub fn is_listing_needed(&self) -> bool {
        self.is_stopped || self.is_path_open || self.predecessor_slot.is_none()
    }

    pub fn run_due_work(&mut self, now: Instant, log_time: Timestamp, effects: &mut Effects) {
        if let Some(awaited_at) = self.awaited_at
            && !self.is_stopped
            && self.in_flight_count < MAX_LISTINGS_IN_FLIGHT
            && effects.poll_deadline(now, self.next_listing_at.max(awaited_at + Duration::from_micros(1)))
        {
            self.in_flight_count += 1;
            self.next_listing_at = now + effects.store_latency.list.get_typical() / MAX_LISTINGS_IN_FLIGHT;
            effects.wake_at(self.next_listing_at);
            let operation = Operation::Lead(LeaderTag::Fold(FoldTag::List { started_at: now, log_time }));
            effects.start_store_request(operation, StoreRequest::ListInbox);
            if self.predecessor_slot.is_some() && !self.is_path_open {
                let operation = Operation::Lead(LeaderTag::Fold(FoldTag::PeekPath { started_at: now, log_time }));
                effects.start_store_request(operation, StoreRequest::Get(ObjectName::DirectPath));
            }
        }
    }

    /// As [`Self::handle_response`], for a read of `direct-path`.
    pub fn handle_path_response(&mut self, started_at: Instant, response: &StoreResponse) -> bool {
        let record = if let StoreResponse::Found(object) = response {
            DirectPathRecord::decode(&object.bytes).ok()
        } else {
            None
        };
        let is_closed = record.is_some_and(|record| record.is_closed_by(self.predecessor_slot));
        self.is_path_open |= !is_closed && *response != StoreResponse::Failed;
        self.awaited_at.take_if(|awaited_at| is_closed && *awaited_at < started_at);
        is_closed
    }

    /// Returns whether the writes that arrived before `started_at` may pass.
    pub fn handle_response(&mut self, started_at: Instant, response: &StoreResponse) -> bool {
        self.in_flight_count = self.in_flight_count.saturating_sub(1);
        let StoreResponse::Listed(names) = response else { return false };
        if names.len() >= MAX_LISTED_INBOX_OBJECTS || names.iter().any(|name| name.is_reserved()) {
            self.is_stopped = true;
            return false;
        }
        self.awaited_at.take_if(|awaited_at| *awaited_at < started_at);
        true
    }
}
