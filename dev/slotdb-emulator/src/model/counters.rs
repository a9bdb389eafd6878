//! Request and byte counters. They only increase; subtract two snapshots to measure an interval.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Operation, RequestSummary, is_zonal_bucket};

/// Directories beyond this count share the entry [`OVERFLOW_DIRECTORY`].
const MAX_DIRECTORIES: usize = 10_000;
const OVERFLOW_DIRECTORY: &str = "(other)";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationCounters {
    /// Requests received, counted on arrival.
    pub request_count: u64,
    /// Requests that ended with a status other than 2xx or with no response.
    pub error_count: u64,
    /// Bytes of request bodies.
    pub received_bytes: u64,
    /// Bytes of the bodies of successful responses.
    pub sent_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub operations: BTreeMap<Operation, OperationCounters>,
    /// Keyed by the part of the key or LIST prefix before its last `/`, without the bucket.
    pub directories: BTreeMap<String, BTreeMap<Operation, OperationCounters>>,
    /// The part of `operations` that went to buckets named `*--x-s3`.
    pub zonal_operations: BTreeMap<Operation, OperationCounters>,
    /// Keys in delete requests, counted on arrival.
    pub deleted_key_count: u64,
    /// Requests that the profile refused with 503 or 429.
    pub throttled_count: u64,
    /// Connections that have carried an S3 request.
    pub connection_count: u64,
    /// The number of replies by how many microseconds later than the profile's latency they were ready, rounded down
    /// to two digits. It leaves out the requests without a latency.
    pub reply_lag_counts: BTreeMap<u64, u64>,
    /// Objects currently stored, in all buckets.
    pub object_count: u64,
    pub object_bytes: u64,
}

impl Counters {
    pub fn get_operation(&self, operation: Operation) -> OperationCounters {
        self.operations.get(&operation).copied().unwrap_or_default()
    }

    pub fn get_directory_operation(&self, directory: &str, operation: Operation) -> OperationCounters {
        let operations = self.directories.get(directory);
        operations.and_then(|operations| operations.get(&operation)).copied().unwrap_or_default()
    }

    /// Counts what S3's limit on writes counts: each request that is not a read, and each key of a deletion.
    pub fn count_writes(&self) -> u64 {
        let is_counted = |operation: Operation| !operation.is_read() && !operation.is_delete();
        let operations = self.operations.iter().filter(|(operation, _)| is_counted(**operation));
        operations.map(|(_, counters)| counters.request_count).sum::<u64>() + self.deleted_key_count
    }

    /// Counts the requests billed at the PUT price: PUT, copy, multipart and LIST.
    pub fn count_put_class_requests(&self) -> u64 {
        self.operations
            .iter()
            .filter(|(operation, _)| operation.is_billed_as_put())
            .map(|(_, counters)| counters.request_count)
            .sum()
    }
}

#[derive(Default)]
pub struct CounterTable(Mutex<Counters>);

impl CounterTable {
    pub fn get_snapshot(&self) -> Counters {
        self.0.lock().clone()
    }

    pub fn record_connection(&self) {
        self.0.lock().connection_count += 1;
    }

    pub fn record_throttle(&self) {
        self.0.lock().throttled_count += 1;
    }

    pub fn record_reply_lag(&self, lag: Duration) {
        let lag_us = lag.as_micros() as u64;
        let resolution_us = 10_u64.pow(lag_us.max(10).ilog10() - 1);
        *self.0.lock().reply_lag_counts.entry(lag_us - lag_us % resolution_us).or_default() += 1;
    }

    pub fn record_request(&self, request: &RequestSummary) {
        if request.operation.is_delete() {
            self.0.lock().deleted_key_count += request.keys.len() as u64;
        }
        self.update_counters(request.operation, request.bucket, request.directory, |counters| {
            counters.request_count += 1;
            counters.received_bytes += request.body_bytes as u64;
        });
    }

    /// `sent_bytes` is `None` for a failed request.
    pub fn record_outcome(&self, operation: Operation, bucket: &str, directory: &str, sent_bytes: Option<u64>) {
        self.update_counters(operation, bucket, directory, |counters| match sent_bytes {
            Some(sent_bytes) => counters.sent_bytes += sent_bytes,
            None => counters.error_count += 1,
        });
    }

    fn update_counters(
        &self,
        operation: Operation,
        bucket: &str,
        directory: &str,
        update: impl Fn(&mut OperationCounters),
    ) {
        let mut table = self.0.lock();
        update(table.operations.entry(operation).or_default());
        if is_zonal_bucket(bucket) {
            update(table.zonal_operations.entry(operation).or_default());
        }
        let has_entry = table.directories.len() < MAX_DIRECTORIES || table.directories.contains_key(directory);
        let directory = if has_entry { directory } else { OVERFLOW_DIRECTORY };
        let operations = table.directories.entry(directory.to_owned()).or_default();
        update(operations.entry(operation).or_default());
    }
}
