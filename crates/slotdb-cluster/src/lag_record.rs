//! A node's access to the object `time-lags`. It sends a request only while a read as of a time waits, or while a lag
//! that the node saw as leader is not in the object.

use std::ops::RangeInclusive;
use std::time::Duration;

use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::time_lags::TimeLags;
use slotdb_format::time::{Instant, Timestamp};

use crate::effects::Effects;
use crate::operation::Operation;

/// How long a GET's result serves reads, and the shortest time between two PUTs.
const REQUEST_INTERVAL: Duration = RENEWAL_INTERVAL;

#[derive(Default)]
pub(super) struct LagRecord {
    /// The result of the latest GET, which is valid until `next_request_at`.
    lags: Option<TimeLags>,
    next_request_at: Instant,
    is_in_flight: bool,
    is_requested: bool,
    unsaved: TimeLags,
}

impl LagRecord {
    /// `None` requests the object.
    pub fn get_lags(&mut self, now: Instant) -> Option<&TimeLags> {
        let lags = self.lags.as_ref().filter(|_| now < self.next_request_at);
        self.is_requested |= lags.is_none();
        lags
    }

    pub fn add_lag(&mut self, range: RangeInclusive<Timestamp>) {
        self.lags = self.lags.take().map(|lags| lags.with_ranges([range.clone()]));
        self.unsaved = std::mem::take(&mut self.unsaved).with_ranges([range]);
    }

    pub fn run_due_work(&mut self, now: Instant, effects: &mut Effects) {
        let is_needed = self.is_requested || self.unsaved != TimeLags::default();
        if is_needed && !self.is_in_flight && effects.poll_deadline(now, self.next_request_at) {
            self.start_request(Operation::ReadTimeLags, StoreRequest::Get(ObjectName::TimeLags), effects);
        }
    }

    pub fn handle_get_response(&mut self, now: Instant, response: StoreResponse, effects: &mut Effects) {
        (self.lags, self.next_request_at) = (None, now + REQUEST_INTERVAL);
        (self.is_in_flight, self.is_requested) = (false, false);
        let object = match response {
            StoreResponse::Found(object) => Some(object),
            StoreResponse::NotFound => None,
            _ => return,
        };
        let stored = TimeLags::from_object(object.as_ref());
        let lags = stored.clone().with_ranges(self.unsaved.clone().into_ranges());
        if lags == stored {
            self.unsaved = TimeLags::default();
        } else {
            let condition = object.map_or(PutCondition::CreateOnly, |object| PutCondition::IfMatch(object.version));
            let request = StoreRequest::Put { name: ObjectName::TimeLags, chunks: vec![lags.encode()], condition };
            self.start_request(Operation::WriteTimeLags, request, effects);
        }
        self.lags = Some(lags);
    }

    /// The next GET shows whether the PUT has landed.
    pub fn handle_put_response(&mut self) {
        self.is_in_flight = false;
    }

    fn start_request(&mut self, operation: Operation, request: StoreRequest, effects: &mut Effects) {
        self.is_in_flight = true;
        effects.start_store_request(operation, request);
    }
}
