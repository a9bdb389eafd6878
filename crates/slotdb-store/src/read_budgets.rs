//! Each priority of table read has its own budget of bytes in flight, and its own queue.

use slotdb_lsm::table::ReadPriority;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A longer read counts as bulk, whoever waits for it.
const MAX_INTERACTIVE_BYTES: u64 = 256 << 10;

#[derive(Debug)]
pub(crate) struct ReadBudgets {
    small_write: ReadBudget,
    interactive: ReadBudget,
    bulk: ReadBudget,
    warming: ReadBudget,
    background: ReadBudget,
}

#[derive(Debug)]
pub(crate) struct ReadBudget {
    bytes: Semaphore,
    /// What the shortest request is charged, which bounds the number of requests.
    min_request_bytes: u64,
}

impl Default for ReadBudgets {
    fn default() -> Self {
        Self {
            small_write: ReadBudget::new(64 << 20, 512),
            interactive: ReadBudget::new(64 << 20, 512),
            bulk: ReadBudget::new(32 << 20, 256),
            warming: ReadBudget::new(64 << 20, 64),
            background: ReadBudget::new(128 << 20, 128),
        }
    }
}

impl ReadBudgets {
    pub fn get_budget(&self, priority: ReadPriority, byte_count: u64) -> &ReadBudget {
        match priority {
            ReadPriority::SmallWrite if byte_count <= MAX_INTERACTIVE_BYTES => &self.small_write,
            ReadPriority::Interactive if byte_count <= MAX_INTERACTIVE_BYTES => &self.interactive,
            ReadPriority::SmallWrite | ReadPriority::Interactive | ReadPriority::Bulk => &self.bulk,
            ReadPriority::Warming => &self.warming,
            ReadPriority::Background => &self.background,
        }
    }
}

impl ReadBudget {
    fn new(max_bytes: u64, max_request_count: u64) -> Self {
        Self { bytes: Semaphore::new(max_bytes as usize), min_request_bytes: max_bytes / max_request_count }
    }

    /// `byte_count` is at most `MAX_REQUEST_BYTES`.
    pub async fn reserve_bytes(&self, byte_count: u64) -> SemaphorePermit<'_> {
        self.bytes.acquire_many(byte_count.max(self.min_request_bytes) as u32).await.expect("it is never closed")
    }
}
