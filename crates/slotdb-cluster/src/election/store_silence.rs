//! Measures how long the store has answered none of a series of requests.

use std::time::Duration;

use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

#[derive(Default)]
pub(crate) struct StoreSilence {
    /// The start of the first request after the latest answer.
    started_at: Option<Instant>,
}

impl StoreSilence {
    pub fn record_request(&mut self, now: Instant) {
        self.started_at.get_or_insert(now);
    }

    /// Returns the silence that the response has ended. A failure is no answer.
    pub fn record_response(&mut self, now: Instant, response: &StoreResponse) -> Duration {
        now - self.started_at.take_if(|_| *response != StoreResponse::Failed).unwrap_or(now)
    }
}
