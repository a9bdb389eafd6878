//! One account for a node's memory. See `docs/design/memory.md`.
//!
//! `budget` divides the memory, `system` reads its size and use, and a thread here applies the result.

mod budget;
mod system;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use slotdb_checkpoint::{SegmentFetcher, StorageError};
use slotdb_lsm::table::{CacheSizes, TableCache};

pub(crate) use budget::Budget;
use budget::{Division, Usage};
pub use system::read_memory_bytes;
use system::read_resident_bytes;

/// The account is updated before allocations at this rate could reach the limit.
const MAX_GROWTH_BYTES_PER_SECOND: f64 = 8e9;
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(10);

/// Dropping it ends its thread.
pub(crate) struct MemoryAccount {
    consumers: Arc<Consumers>,
    _stop_sender: Sender<()>,
}

struct Consumers {
    budget: Budget,
    /// See [`crate::StorageConfig::release_freed_memory`].
    release_freed_memory: Option<fn()>,
    tables: Arc<TableCache>,
    /// The configured capacities of the parts of `tables`, and of `segments`.
    max_cache_bytes: [u64; 2],
    segments: Arc<SegmentFetcher>,
    state_bytes: AtomicU64,
}

impl MemoryAccount {
    /// The first division is in effect on return.
    pub fn start(
        config: &crate::StorageConfig,
        tables: Arc<TableCache>,
        segments: Arc<SegmentFetcher>,
    ) -> Result<Self, StorageError> {
        let consumers = Arc::new(Consumers {
            budget: config.get_memory_budget(),
            release_freed_memory: config.release_freed_memory,
            max_cache_bytes: [tables.get_capacities().part_bytes, config.get_segment_cache_bytes()],
            tables,
            segments,
            state_bytes: AtomicU64::new(0),
        });
        let (mut interval, (stop_sender, stop_receiver)) = (consumers.apply_division(), channel());
        let weak_consumers = Arc::downgrade(&consumers);
        // Evictions and the release of freed memory can take 100 ms, which no runtime's thread may spend.
        let run_updates = move || {
            while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)
                && let Some(consumers) = weak_consumers.upgrade()
            {
                interval = consumers.apply_division();
            }
        };
        let thread = std::thread::Builder::new().name("slotdb-memory".to_owned()).spawn(run_updates);
        thread.map_err(|error| StorageError::Engine(format!("cannot start the thread slotdb-memory: {error}")))?;
        Ok(Self { consumers, _stop_sender: stop_sender })
    }

    pub fn record_state(&self, byte_count: usize) {
        self.consumers.state_bytes.store(byte_count as u64, Relaxed);
    }
}

impl Consumers {
    fn measure_usage(&self) -> Usage {
        let CacheSizes { part_bytes, filter_bytes } = self.tables.get_used_sizes();
        Usage {
            state_bytes: self.state_bytes.load(Relaxed),
            metadata_bytes: self.tables.get_resident_metadata_bytes(),
            job_bytes: self.tables.job_memory.get_reserved_bytes(),
            filter_bytes,
            cache_bytes: [part_bytes, self.segments.get_cached_bytes()],
            process_bytes: self.release_freed_memory.and_then(|_| read_resident_bytes()).unwrap_or(0),
        }
    }

    /// Returns the time until the next update.
    fn apply_division(&self) -> Duration {
        let mut usage = self.measure_usage();
        let mut division = self.budget.divide_memory(&usage, self.max_cache_bytes);
        // Nothing is evicted or delayed for memory that only the allocator holds.
        if let Some(release_freed_memory) = self.release_freed_memory
            && (division.is_exceeded || self.tables.job_memory.has_waiters())
        {
            release_freed_memory();
            let released_from_bytes = usage.process_bytes;
            usage = self.measure_usage();
            division = self.budget.divide_memory(&usage, self.max_cache_bytes);
            tracing::debug!(released_from_bytes, ?usage, ?division, "memory is short");
        }
        let Division { job_bytes, filter_bytes, cache_bytes: [part_bytes, segment_bytes], free_bytes, .. } = division;
        self.tables.set_capacities(CacheSizes { part_bytes, filter_bytes });
        self.segments.set_capacity(segment_bytes);
        self.tables.job_memory.set_limit(job_bytes);
        Duration::from_secs_f64(free_bytes as f64 / MAX_GROWTH_BYTES_PER_SECOND).max(MIN_UPDATE_INTERVAL)
    }
}
