//! Lets concurrent reads of one table share a request.
//!
//! No reader owns a request: whichever reader is polled drives it, and it is cancelled with its last reader.
//! A reader that its caller has stopped polling, as a buffered stream does, therefore blocks no other.

use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use slotdb_format::collections::HashMap;

use super::store::TableError;
use crate::base::ReadPriority;

#[derive(Default)]
pub struct SharedReads {
    /// By start offset, and by priority up to `Bulk`: a request of a lower one may wait in a long queue.
    requests: Mutex<HashMap<(u64, u8), Request>>,
}

struct Request {
    end_offset: u64,
    response: WeakShared<BoxFuture<'static, Result<Bytes, TableError>>>,
}

impl SharedReads {
    /// The bytes of `range`, from a request in flight that starts with them, or else from `start_request`.
    pub async fn read_range(
        &self,
        range: Range<u64>,
        priority: ReadPriority,
        start_request: impl FnOnce() -> BoxFuture<'static, Result<Bytes, TableError>>,
    ) -> Result<Bytes, TableError> {
        let key = (range.start, priority.min(ReadPriority::Bulk) as u8);
        let response = {
            let mut requests = self.requests.lock();
            let covering = requests.get(&key).filter(|request| request.end_offset >= range.end);
            covering.and_then(|request| request.response.upgrade()).unwrap_or_else(|| {
                if requests.len() == requests.capacity() {
                    requests.retain(|_, request| request.response.upgrade().is_some());
                }
                let response = start_request().shared();
                let weak_response = response.downgrade().expect("the response has not been polled");
                requests.insert(key, Request { end_offset: range.end, response: weak_response });
                response
            })
        };
        let result = response.await;
        // An unpolled reader keeps the response alive. A later read must not get its error or its damaged bytes.
        self.requests.lock().remove(&key);
        Ok(result?.slice(..(range.end - range.start) as usize))
    }
}
