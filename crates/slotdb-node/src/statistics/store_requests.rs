//! The latency and the failures of the store requests that the state machine makes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{HistogramOpts, HistogramVec};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::wire::StoreOperationStatistics;
use slotdb_store::ZonalBuckets;

use super::counters::convert_histogram;

const OPERATIONS: [&str; 7] = ["put", "get", "list", "delete", "zonal_put", "zonal_get", "segment_put"];
const BUCKETS_SECONDS: [f64; 15] =
    [0.005, 0.01, 0.015, 0.025, 0.04, 0.06, 0.08, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

pub struct StoreRequests {
    pub durations: HistogramVec,
    failure_counts: [AtomicU64; OPERATIONS.len()],
    /// The start of each request in flight, by a number that ascends.
    started_at: Mutex<BTreeMap<u64, Instant>>,
    request_count: AtomicU64,
}

impl Default for StoreRequests {
    fn default() -> Self {
        let options =
            HistogramOpts::new("store_request_duration_seconds", "Requests of the log, inbox, lease and segments");
        let durations = HistogramVec::new(options.buckets(BUCKETS_SECONDS.to_vec()), &["operation"]);
        let (failure_counts, started_at, request_count) = Default::default();
        Self {
            durations: durations.expect("the name and buckets are valid"),
            failure_counts,
            started_at,
            request_count,
        }
    }
}

impl StoreRequests {
    /// The future must run to its end while the node runs.
    pub async fn execute_request(&self, buckets: &ZonalBuckets, request: StoreRequest) -> StoreResponse {
        let operation = match (&request, request.get_zonal_bucket_id()) {
            (StoreRequest::Put { .. }, None) => "put",
            (StoreRequest::Put { .. }, Some(_)) => "zonal_put",
            (StoreRequest::Get(_) | StoreRequest::GetPrefix { .. }, None) => "get",
            (StoreRequest::Get(_) | StoreRequest::GetPrefix { .. }, Some(_)) => "zonal_get",
            (StoreRequest::ListInbox, _) => "list",
            (StoreRequest::Delete(_), _) => "delete",
        };
        self.measure_request(operation, buckets.execute(request)).await
    }

    /// As [`Self::execute_request`], for one of `OPERATIONS`.
    pub async fn measure_request(
        &self,
        operation: &str,
        request: impl Future<Output = StoreResponse>,
    ) -> StoreResponse {
        let (number, started_at) = (self.request_count.fetch_add(1, Relaxed), Instant::now());
        self.started_at.lock().insert(number, started_at);
        let response = request.await;
        self.started_at.lock().remove(&number);
        self.durations.with_label_values(&[operation]).observe(started_at.elapsed().as_secs_f64());
        if response == StoreResponse::Failed {
            let index = OPERATIONS.iter().position(|listed| *listed == operation).expect("every operation is listed");
            self.failure_counts[index].fetch_add(1, Relaxed);
        }
        response
    }

    pub fn get_operations(&self) -> BTreeMap<String, StoreOperationStatistics> {
        let operations = OPERATIONS.iter().zip(&self.failure_counts).map(|(operation, failure_count)| {
            let durations = convert_histogram(&self.durations.with_label_values(&[operation]));
            (operation.to_string(), StoreOperationStatistics { durations, failure_count: failure_count.load(Relaxed) })
        });
        operations.collect()
    }

    pub fn get_oldest_age(&self) -> Duration {
        self.started_at.lock().values().next().map_or(Duration::ZERO, Instant::elapsed)
    }
}
