//! Times each client write from its arrival at the node until its acknowledgement is queued.

use std::time::Instant;

use prometheus::{Histogram, HistogramOpts};
use slotdb_format::collections::HashMap;
use slotdb_format::ids::IntentId;
use slotdb_format::wire::ClientResponse;

/// Dense from 25 to 150 ms, where commits on object storage fall.
pub const LATENCY_BUCKETS_SECONDS: [f64; 15] =
    [0.001, 0.005, 0.01, 0.025, 0.04, 0.05, 0.06, 0.08, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 10.0];
/// Further concurrent writes of one connection are not timed.
const MAX_TIMED_WRITES: usize = 16_384;

pub fn create_write_histogram() -> Histogram {
    let options =
        HistogramOpts::new("slotdb_write_duration_seconds", "Time from a write's arrival until it is durable");
    Histogram::with_opts(options.buckets(LATENCY_BUCKETS_SECONDS.to_vec())).expect("the name and buckets are valid")
}

/// The unanswered writes of one connection.
pub struct WriteTimer {
    arrivals: HashMap<IntentId, Instant>,
    durations: Histogram,
}

impl WriteTimer {
    pub fn new(durations: Histogram) -> Self {
        Self { arrivals: HashMap::default(), durations }
    }

    pub fn record_arrival(&mut self, intent_id: IntentId) {
        if self.arrivals.len() < MAX_TIMED_WRITES {
            self.arrivals.entry(intent_id).or_insert_with(Instant::now);
        }
    }

    pub fn record_response(&mut self, response: &ClientResponse) {
        match response {
            ClientResponse::Stored { intent_id } | ClientResponse::Decided { intent_id, .. } => {
                if let Some(arrival) = self.arrivals.remove(intent_id) {
                    self.durations.observe(arrival.elapsed().as_secs_f64());
                }
            }
            ClientResponse::SubmitFailed { intent_id, .. } => _ = self.arrivals.remove(intent_id),
            _ => {}
        }
    }
}
