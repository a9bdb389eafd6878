//! PUTs of segments, and reads of their copies in a mirror. They use the connections of large transfers, so no slot waits for one.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use slotdb_format::segment::SegmentName;
use slotdb_format::store::{PutCondition, StoreResponse};

use crate::bucket::MIN_TRANSFER_BYTES_PER_SECOND;
use crate::bucket::retry::attempt_put;
use crate::{Bucket, BucketError};

impl Bucket {
    /// One attempt, with the timeout of a log request. `None` if it fails, or if the segment does not exist.
    pub async fn get_segment_range(&self, name: SegmentName, range: Range<u64>) -> Option<Bytes> {
        let (store, path) = (self.get_object_store(), Path::from(name.to_string()));
        let timeout = self.get_segment_timeout(range.end - range.start);
        tokio::time::timeout(timeout, store.get_range(&path, range)).await.ok()?.ok()
    }

    fn get_segment_timeout(&self, byte_count: u64) -> Duration {
        self.get_request_timeout() + Duration::from_secs_f64(byte_count as f64 / MIN_TRANSFER_BYTES_PER_SECOND)
    }

    /// One attempt, with the timeout of a log request.
    pub async fn put_segment(&self, name: SegmentName, object: Bytes) -> StoreResponse {
        let (store, path) = (self.get_object_store(), Path::from(name.to_string()));
        let timeout = self.get_segment_timeout(object.len() as u64);
        let put = attempt_put(&*store, &path, object.into(), PutCondition::Overwrite);
        let result = tokio::time::timeout(timeout, put).await;
        let result = result.unwrap_or_else(|_| Err(BucketError::Timeout { path: path.clone(), timeout }));
        self.rate_limits.record_result(&result);
        if result.as_ref().is_err_and(BucketError::is_throttled) {
            self.deletion_limiter.record_refusal();
        }
        result.map_or_else(|error| self.report_failure(&error), |()| StoreResponse::Done)
    }
}
