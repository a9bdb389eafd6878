//! Totals that any thread may add to.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use prometheus::Histogram;
use prometheus::core::Metric;
use slotdb_format::model::{FailureReason, Outcome};
use slotdb_format::wire::{DurationHistogram, Refusal, RequestError, WriteLimit};

const REJECTION_CAUSES: [&str; 11] = [
    "row_exists",
    "row_absent",
    "version_mismatch",
    "field_mismatch",
    "below_floor",
    "above_ceiling",
    "unique_violation",
    "range_changed",
    "pool_exhausted",
    "invalid",
    "aborted",
];
const REFUSAL_CAUSES: [&str; 11] = [
    "invalid_input",
    "overloaded",
    "unavailable",
    "permission_denied",
    "not_retained",
    "sealed",
    "pending_count",
    "pending_bytes",
    "state_memory",
    "connection_limit",
    "writer_retired",
];

/// In microseconds, since the time of a million waiting writes would overflow nanoseconds within days.
#[derive(Default)]
pub struct DurationCounter(AtomicU64);

impl DurationCounter {
    pub fn add_duration(&self, duration: Duration) {
        self.0.fetch_add(((duration.as_nanos() + 500) / 1000) as u64, Relaxed);
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

#[derive(Default)]
pub struct OutcomeCounters {
    rejection_counts: [AtomicU64; REJECTION_CAUSES.len()],
    refusal_counts: [AtomicU64; REFUSAL_CAUSES.len()],
}

impl OutcomeCounters {
    pub fn record_outcome(&self, outcome: &Outcome) {
        let cause = match outcome {
            Outcome::Committed => return,
            Outcome::Rejected(check) if check.is_exhausted() => "pool_exhausted",
            Outcome::Rejected(check) => match check.reason {
                FailureReason::RowExists => "row_exists",
                FailureReason::RowAbsent => "row_absent",
                FailureReason::VersionMismatch => "version_mismatch",
                FailureReason::FieldMismatch { .. } => "field_mismatch",
                FailureReason::BelowFloor { .. } => "below_floor",
                FailureReason::AboveCeiling { .. } => "above_ceiling",
                FailureReason::UniqueViolation { .. } => "unique_violation",
                FailureReason::RangeChanged => "range_changed",
            },
            Outcome::Invalid(_) => "invalid",
            Outcome::Aborted => "aborted",
        };
        count_cause(&REJECTION_CAUSES, &self.rejection_counts, cause);
    }

    pub fn record_error(&self, error: &RequestError) {
        let cause = match error {
            RequestError::Invalid(_) => "invalid_input",
            RequestError::Refused(refusal) => match refusal {
                Refusal::Unavailable(_) => "unavailable",
                Refusal::PermissionDenied(_) => "permission_denied",
                Refusal::NotRetained { .. } => "not_retained",
                Refusal::Sealed(_) => "sealed",
                Refusal::WriterRetired { .. } => "writer_retired",
                Refusal::LimitReached(WriteLimit::PendingCount(_)) => "pending_count",
                Refusal::LimitReached(WriteLimit::PendingBytes(_)) => "pending_bytes",
                Refusal::LimitReached(WriteLimit::StateMemory(_)) => "state_memory",
                Refusal::Overloaded | Refusal::LimitReached(_) => "overloaded",
            },
        };
        count_cause(&REFUSAL_CAUSES, &self.refusal_counts, cause);
    }

    pub fn record_refused_connection(&self) {
        count_cause(&REFUSAL_CAUSES, &self.refusal_counts, "connection_limit");
    }

    /// Rejections and refusals. Every cause is present, so that a rate sees its first increase.
    pub fn get_counts(&self) -> (BTreeMap<String, u64>, BTreeMap<String, u64>) {
        let collect_counts = |causes: &[&str], counts: &[AtomicU64]| {
            causes.iter().zip(counts).map(|(cause, count)| (cause.to_string(), count.load(Relaxed))).collect()
        };
        (
            collect_counts(&REJECTION_CAUSES, &self.rejection_counts),
            collect_counts(&REFUSAL_CAUSES, &self.refusal_counts),
        )
    }
}

fn count_cause(causes: &[&str], counts: &[AtomicU64], cause: &str) {
    counts[causes.iter().position(|listed| *listed == cause).expect("every cause is listed")].fetch_add(1, Relaxed);
}

pub fn convert_histogram(histogram: &Histogram) -> DurationHistogram {
    let metric = histogram.metric();
    let histogram = metric.get_histogram();
    let buckets = histogram.get_bucket().iter();
    DurationHistogram {
        count: histogram.get_sample_count(),
        sum: Duration::from_secs_f64(histogram.get_sample_sum()),
        cumulative_counts: buckets
            .map(|bucket| (Duration::from_secs_f64(bucket.upper_bound()), bucket.cumulative_count()))
            .collect(),
    }
}
