//! A node's access to the object `time-lags`. It sends a request only while a read as of a time waits, or while a lag
//! that the node saw as leader is not in the object.

use std::ops::RangeInclusive;
use std::time::Duration;

use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::time_lags::TimeLags;
use slotdb_format::time::{Instant, Timestamp};

use crate::node::effects::Effects;
use crate::node::operation::Operation;

/// How long a GET's result serves reads, and the shortest time between two GETs.
const REQUEST_INTERVAL: Duration = RENEWAL_INTERVAL;

#[derive(Default)]
pub(crate) struct LagRecord {
    /// Every range that this node has read or seen. GETs overlap, so the latest answer may be the oldest.
    lags: TimeLags,
    valid_until: Instant,
    /// When the latest GET that has been answered was sent. A pause can delay an answer by any time.
    sent_at: Instant,
    next_request_at: Instant,
    is_requested: bool,
    unsaved: TimeLags,
}

impl LagRecord {
    /// The lags for a read that arrived at `received_at`. `None` requests the object.
    pub fn get_lags(&mut self, now: Instant, received_at: Instant) -> Option<&TimeLags> {
        let lags = (now < self.valid_until && received_at < self.sent_at + REQUEST_INTERVAL).then_some(&self.lags);
        self.is_requested |= lags.is_none();
        lags
    }

    pub fn add_lag(&mut self, range: RangeInclusive<Timestamp>) {
        self.lags = std::mem::take(&mut self.lags).with_ranges([range.clone()]);
        self.unsaved = std::mem::take(&mut self.unsaved).with_ranges([range]);
    }

    pub fn has_unsaved_lags(&self) -> bool {
        self.unsaved != TimeLags::default()
    }

    pub fn run_due_work(&mut self, now: Instant, effects: &mut Effects) {
        let is_needed = self.is_requested || self.has_unsaved_lags();
        if is_needed && effects.poll_deadline(now, self.next_request_at) {
            self.next_request_at = now + REQUEST_INTERVAL;
            effects
                .start_store_request(Operation::ReadTimeLags { sent_at: now }, StoreRequest::Get(ObjectName::TimeLags));
        }
    }

    pub fn handle_get_response(
        &mut self,
        now: Instant,
        sent_at: Instant,
        response: StoreResponse,
        effects: &mut Effects,
    ) {
        self.is_requested = false;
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
            // The next GET shows whether the PUT has landed.
            effects.start_store_request(Operation::WriteTimeLags, request);
        }
        self.lags = std::mem::take(&mut self.lags).with_ranges(lags.into_ranges());
        (self.valid_until, self.sent_at) = (now + REQUEST_INTERVAL, self.sent_at.max(sent_at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_answer_serves_the_read_that_requested_it_and_no_later_one() {
        let (mut record, sent_at, now) = (LagRecord::default(), Instant(1_000_000), Instant(600_000_000));
        record.handle_get_response(now, sent_at, StoreResponse::NotFound, &mut Effects::default());
        assert!(record.get_lags(now, sent_at).is_some());
        assert!(record.get_lags(now, now).is_none());
    }
}
