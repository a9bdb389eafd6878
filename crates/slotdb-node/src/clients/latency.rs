//! The histogram of the time from a write's arrival at the node until its acknowledgement.

use prometheus::{Histogram, HistogramOpts};

/// Dense from 25 to 150 ms, where commits on object storage fall.
pub const LATENCY_BUCKETS_SECONDS: [f64; 15] =
    [0.001, 0.005, 0.01, 0.025, 0.04, 0.05, 0.06, 0.08, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 10.0];

pub fn create_write_histogram() -> Histogram {
    let options =
        HistogramOpts::new("slotdb_write_duration_seconds", "Time from a write's arrival until it is durable");
    Histogram::with_opts(options.buckets(LATENCY_BUCKETS_SECONDS.to_vec())).expect("the name and buckets are valid")
}
