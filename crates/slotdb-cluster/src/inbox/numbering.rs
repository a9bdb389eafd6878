//! The numbers in inbox names are a logical clock, by which the leader orders the objects that it finds.
//!
//! A submission is written only after a listing that started less than [`MAX_SEARCH_AGE`] before it arrived, and
//! under a number above every listed one. So it follows each insert that a node of an earlier release had
//! acknowledged before that. Reserved objects are folded first, whatever their numbers.
//! See `journal/direct-insert-races.md`.

use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_log::Backoff;

use super::MAX_SEARCH_AGE;
use crate::node::effects::Effects;
use crate::node::operation::{InboxTag, Operation};

/// No node counts this far. Ignoring higher numbers keeps a stray object from causing an overflow.
const MAX_LISTED_NUMBER: u64 = u64::MAX / 2;

#[derive(Default)]
pub(super) struct Numbering {
    last_number: u64,
    /// Submissions that arrived before this time may be written.
    covered_until: Instant,
    /// The listing in progress.
    listing: Option<Backoff>,
}

impl Numbering {
    pub fn is_covered(&self, arrived_at: Instant) -> bool {
        arrived_at < self.covered_until
    }

    pub fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// `latest_arrival` is that of the newest unwritten submission. A listing is renewed at half of its maximum
    /// age, so that a stream of submissions never waits for one.
    pub fn run_due_work(&mut self, now: Instant, latest_arrival: Option<Instant>, effects: &mut Effects) {
        if latest_arrival.is_some_and(|arrived_at| !self.is_covered(arrived_at + MAX_SEARCH_AGE / 2)) {
            self.listing.get_or_insert_default();
        }
        if let Some(retry) = &mut self.listing
            && effects.poll_deadline(now, retry.due_at)
        {
            retry.start_hedged_attempt(now, effects.store_latency.list.get_hedge_delay());
            effects.wake_at(retry.due_at);
            effects.start_store_request(
                Operation::WriteInbox(InboxTag::List { started_at: now }),
                StoreRequest::ListInbox,
            );
        }
    }

    pub fn handle_response(&mut self, now: Instant, started_at: Instant, response: &StoreResponse) {
        let StoreResponse::Listed(names) = response else {
            return self.listing.iter_mut().for_each(|retry| retry.record_failure(now));
        };
        let numbers = names.iter().map(|name| name.number).filter(|number| *number <= MAX_LISTED_NUMBER);
        self.last_number = numbers.fold(self.last_number, u64::max);
        self.covered_until = self.covered_until.max(started_at + MAX_SEARCH_AGE);
        self.listing = None;
    }
}
