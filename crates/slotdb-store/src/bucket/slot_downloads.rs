//! Keeps a hedged GET from downloading a slot again while its body is arriving.
//!
//! A reader cannot see a download's progress, so on a slow link it would multiply the bytes of every large slot.
//! A slot never changes while it exists, and a reader checks the floor after its reads, so a download that started
//! before a request answers it too.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, WeakShared};
use futures::{FutureExt, StreamExt, TryFutureExt};
use object_store::GetResult;
use parking_lot::Mutex;
use slotdb_format::ids::SlotNumber;
use slotdb_format::store::StoredObject;

use super::{BucketError, to_stored_object};

type Download = BoxFuture<'static, Result<StoredObject, Arc<BucketError>>>;

/// A download, and whether it has received bytes since the last request for its slot.
type TrackedDownload = (WeakShared<Download>, Arc<AtomicBool>);

#[derive(Default)]
pub(super) struct SlotDownloads(Mutex<HashMap<SlotNumber, TrackedDownload>>);

impl SlotDownloads {
    /// `None` if no download of the slot has made progress since the last call, so that a stalled one is hedged.
    pub fn join_download(&self, slot_number: SlotNumber) -> Option<Shared<Download>> {
        let downloads = self.0.lock();
        let (download, has_progress) = downloads.get(&slot_number)?;
        download.upgrade().filter(|download| download.peek().is_none() && has_progress.swap(false, Ordering::Relaxed))
    }

    /// Reads the body of `response`, and fails only if no byte arrives within `timeout`.
    pub fn start_download(&self, slot_number: SlotNumber, response: GetResult, timeout: Duration) -> Shared<Download> {
        let has_progress = Arc::new(AtomicBool::new(true));
        let download = read_body(response, timeout, has_progress.clone()).map_err(Arc::new).boxed().shared();
        let mut downloads = self.0.lock();
        if downloads.len() == downloads.capacity() {
            downloads.retain(|_, (download, _)| download.upgrade().is_some());
        }
        downloads.insert(slot_number, (download.downgrade().expect("it has not been polled"), has_progress));
        download
    }
}

async fn read_body(
    response: GetResult,
    timeout: Duration,
    has_progress: Arc<AtomicBool>,
) -> Result<StoredObject, BucketError> {
    let (metadata, mut body, mut chunks) = (response.meta.clone(), response.into_stream(), Vec::new());
    let create_timeout_error = |_| BucketError::Timeout { path: metadata.location.clone(), timeout };
    while let Some(chunk) = tokio::time::timeout(timeout, body.next()).await.map_err(create_timeout_error)? {
        chunks.push(chunk?);
        has_progress.store(true, Ordering::Relaxed);
    }
    Ok(to_stored_object(metadata, join_chunks(chunks)))
}

pub(crate) fn join_chunks(chunks: Vec<Bytes>) -> Bytes {
    <[Bytes; 1]>::try_from(chunks).map_or_else(|chunks| chunks.concat().into(), |[chunk]| chunk)
}
