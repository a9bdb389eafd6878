//! Counts of HTTP attempts by billing class, taken below retries and paging.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::BucketError;
use super::request_kind::RequestKind;

const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Totals since the bucket was opened. They stay 0 for a store without HTTP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestCounts {
    pub put_count: u64,
    pub put_bytes: u64,
    /// Includes HEAD.
    pub get_count: u64,
    pub list_count: u64,
    pub delete_count: u64,
    /// Log, inbox and lease requests that ended in an error or a timeout.
    pub error_count: u64,
    pub downloaded_bytes: u64,
    /// Reads of table objects that a client's request waited for, and their time.
    pub cache_miss_count: u64,
    pub cache_miss_duration: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct RequestCounters {
    put_count: AtomicU64,
    put_bytes: AtomicU64,
    get_count: AtomicU64,
    list_count: AtomicU64,
    delete_count: AtomicU64,
    error_count: AtomicU64,
    downloaded_bytes: AtomicU64,
    cache_miss_count: AtomicU64,
    cache_miss_us: AtomicU64,
    failure_logged_at: Mutex<Option<Instant>>,
}

impl RequestCounters {
    pub fn get_counts(&self) -> RequestCounts {
        RequestCounts {
            put_count: self.put_count.load(Relaxed),
            put_bytes: self.put_bytes.load(Relaxed),
            get_count: self.get_count.load(Relaxed),
            list_count: self.list_count.load(Relaxed),
            delete_count: self.delete_count.load(Relaxed),
            error_count: self.error_count.load(Relaxed),
            downloaded_bytes: self.downloaded_bytes.load(Relaxed),
            cache_miss_count: self.cache_miss_count.load(Relaxed),
            cache_miss_duration: Duration::from_micros(self.cache_miss_us.load(Relaxed)),
        }
    }

    pub fn count_download(&self, byte_count: usize) {
        self.downloaded_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    pub fn count_cache_miss(&self, duration: Duration) {
        self.cache_miss_count.fetch_add(1, Relaxed);
        self.cache_miss_us.fetch_add(duration.as_micros() as u64, Relaxed);
    }

    /// Logs at most one warning in each `FAILURE_LOG_INTERVAL`.
    pub fn report_failure(&self, bucket_url: &str, error: &BucketError) {
        self.error_count.fetch_add(1, Relaxed);
        let mut logged_at = self.failure_logged_at.lock();
        if logged_at.is_none_or(|instant| instant.elapsed() >= FAILURE_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!(bucket = bucket_url, %error, "a store request failed");
        }
    }

    pub(super) fn count_request(&self, kind: RequestKind, byte_count: usize) {
        use RequestKind as Kind;
        let counter = match kind {
            Kind::List | Kind::ListAfter | Kind::ListNextPage => &self.list_count,
            Kind::Get | Kind::GetRange | Kind::Head | Kind::CreateSession => &self.get_count,
            Kind::Delete | Kind::BulkDelete => &self.delete_count,
            Kind::Create | Kind::Replace | Kind::Overwrite => {
                self.put_bytes.fetch_add(byte_count as u64, Relaxed);
                &self.put_count
            }
        };
        counter.fetch_add(1, Relaxed);
    }
}
