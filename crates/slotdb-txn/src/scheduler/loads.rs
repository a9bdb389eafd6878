//! Bounds the memory that loaded rows take until their submissions are sequenced.

use super::fair_queue::FairQueue;
use super::work::{Flow, Work};

/// What a cheap and a costly submission may load for each key, and in all.
const BYTES_PER_KEY: [usize; 2] = [32 << 10, slotdb_format::limits::MAX_VALUE_BYTES];
const MAX_REQUEST_BYTES: usize = slotdb_format::limits::MAX_EVALUATED_BYTES;
/// For all cheap and all costly submissions. The first allows 4,096 keys in flight.
const MAX_RESERVED_BYTES: [usize; 2] = [128 << 20, 256 << 20];

pub(super) struct LoadPermit {
    pool_index: usize,
    pub byte_count: usize,
}

#[derive(Default)]
struct Pool {
    reserved_bytes: usize,
    waiting: FairQueue<Flow, Box<Work>>,
}

/// Cheap and costly submissions have a pool each, so the former never wait for the latter.
#[derive(Default)]
pub(super) struct LoadPools([Pool; 2]);

impl LoadPools {
    /// Returns `work` with a permit to load `key_count` keys, or keeps it for [`Self::poll_permitted`].
    pub fn acquire_permit(&mut self, mut work: Box<Work>, key_count: usize) -> Option<Box<Work>> {
        let pool_index = usize::from(work.is_costly());
        if work.load_permit.as_ref().is_some_and(|permit| permit.pool_index == pool_index) {
            return Some(work);
        }
        self.release_permit(&mut work);
        let byte_count = (key_count.max(1) * BYTES_PER_KEY[pool_index]).min(MAX_REQUEST_BYTES);
        let pool = &mut self.0[pool_index];
        if !pool.waiting.is_empty() || pool.reserved_bytes >= MAX_RESERVED_BYTES[pool_index] {
            pool.waiting.push(work.get_flow(), work, byte_count);
            return None;
        }
        Some(self.grant_permit(work, LoadPermit { pool_index, byte_count }))
    }

    /// The next waiting work for which there is room now.
    pub fn poll_permitted(&mut self) -> Option<Box<Work>> {
        (0..self.0.len()).find_map(|pool_index| {
            let pool = &mut self.0[pool_index];
            let (work, byte_count) =
                (pool.reserved_bytes < MAX_RESERVED_BYTES[pool_index]).then(|| pool.waiting.pop())??;
            Some(self.grant_permit(work, LoadPermit { pool_index, byte_count }))
        })
    }

    pub fn release_permit(&mut self, work: &mut Work) {
        if let Some(permit) = work.load_permit.take() {
            self.0[permit.pool_index].reserved_bytes -= permit.byte_count;
        }
    }

    /// Call it when `work` has turned out to be costly.
    pub fn release_cheap_permit(&mut self, work: &mut Work) {
        if work.load_permit.as_ref().is_some_and(|permit| permit.pool_index == 0) {
            self.release_permit(work);
        }
    }

    fn grant_permit(&mut self, mut work: Box<Work>, permit: LoadPermit) -> Box<Work> {
        self.0[permit.pool_index].reserved_bytes += permit.byte_count;
        work.load_permit = Some(permit);
        work
    }
}
