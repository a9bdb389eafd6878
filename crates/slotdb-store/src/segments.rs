//! PUTs of segments. They use the connections of large transfers, so no slot waits for one.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use slotdb_format::segment::SegmentName;
use slotdb_format::store::{PutCondition, StoreResponse};

use crate::bucket::MIN_TRANSFER_BYTES_PER_SECOND;
use crate::bucket::retry::attempt_put;
use crate::{Bucket, BucketError};

impl Bucket {
    /// One attempt, with the timeout of a log request.
    pub async fn put_segment(&self, name: SegmentName, object: Bytes) -> StoreResponse {
        let (store, path) = (self.get_object_store(), Path::from(name.to_string()));
        let transfer_time = Duration::from_secs_f64(object.len() as f64 / MIN_TRANSFER_BYTES_PER_SECOND);
        let timeout = self.get_request_timeout() + transfer_time;
        let put = attempt_put(&*store, &path, object.into(), PutCondition::Overwrite);
        let result = tokio::time::timeout(timeout, put).await;
        let result = result.unwrap_or_else(|_| Err(BucketError::Timeout { path: path.clone(), timeout }));
        self.rate_limits.record_result(&result);
        result.map_or_else(|error| self.report_failure(&error), |()| StoreResponse::Done)
    }
}
