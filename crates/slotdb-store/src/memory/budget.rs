//! Divides a node's memory. In order of priority it goes to:
//!
//! 1. what cannot yield: the state, the resident metadata, the running jobs, and whatever no part counts;
//! 2. an eighth of each cache;
//! 3. the filters that are not resident;
//! 4. half of each cache;
//! 5. further filters and further jobs;
//! 6. the rest of each cache.

/// This fraction of the limit stays free, for the growth between two updates and for the kernel's socket buffers.
const RESERVE_DIVISOR: u64 = 8;
/// What no part counts is at least this fraction of the limit: connections, queues, scanned pages and retired layers.
const UNCOUNTED_DIVISOR: u64 = 8;
/// This fraction of the limit holds resident metadata. More would not fit beside a full state.
const METADATA_DIVISOR: u64 = 16;
const MIN_CACHE_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    limit_bytes: u64,
    /// What the machine has beyond `limit_bytes`. Only resident metadata uses it.
    spare_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    pub state_bytes: u64,
    /// The resident filters and indexes.
    pub metadata_bytes: u64,
    /// Reserved by flushes and merges.
    pub job_bytes: u64,
    /// The filters that are not resident.
    pub filter_bytes: u64,
    /// Of table parts and of segments.
    pub cache_bytes: [u64; 2],
    /// The resident size of the process, or 0 if the node shares it.
    pub process_bytes: u64,
}

/// The limit of each field of [`Usage`] that has one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Division {
    pub job_bytes: u64,
    pub filter_bytes: u64,
    pub cache_bytes: [u64; 2],
    /// What is left of the limit, including its reserve.
    pub free_bytes: u64,
    /// A part of the reserve is in use.
    pub is_exceeded: bool,
}

impl Budget {
    pub fn new(node_bytes: u64, machine_bytes: u64) -> Self {
        let spare_bytes = machine_bytes.saturating_sub(node_bytes);
        Self { limit_bytes: node_bytes.min(machine_bytes), spare_bytes: spare_bytes - spare_bytes / RESERVE_DIVISOR }
    }

    pub fn get_max_metadata_bytes(&self) -> u64 {
        self.limit_bytes / METADATA_DIVISOR + self.spare_bytes
    }

    /// `max_cache_bytes` are the configured capacities of the caches.
    pub(super) fn divide_memory(&self, usage: &Usage, max_cache_bytes: [u64; 2]) -> Division {
        let limit_bytes = self.limit_bytes + usage.metadata_bytes.saturating_sub(self.limit_bytes / METADATA_DIVISOR);
        let cached_bytes: u64 = usage.cache_bytes.iter().sum();
        let elastic_bytes = usage.filter_bytes + cached_bytes;
        let counted_bytes = usage.state_bytes + usage.metadata_bytes + usage.job_bytes;
        let fixed_bytes = (counted_bytes + self.limit_bytes / UNCOUNTED_DIVISOR)
            .max(usage.process_bytes.saturating_sub(elastic_bytes));
        let available_bytes = (limit_bytes - self.limit_bytes / RESERVE_DIVISOR).saturating_sub(fixed_bytes);

        let configured_bytes: u64 = max_cache_bytes.iter().sum();
        let kept_filter_bytes =
            usage.filter_bytes.min(available_bytes.saturating_sub(configured_bytes / MIN_CACHE_DIVISOR));
        let room_bytes = available_bytes - kept_filter_bytes;
        // Past the room, each cache loses the same share. Below it, each may take all that is free until the next update.
        let get_capacity = |index: usize| {
            let (used_bytes, max_bytes) = (usage.cache_bytes[index], max_cache_bytes[index]);
            let capacity_bytes = match room_bytes.checked_sub(cached_bytes) {
                Some(free_bytes) => used_bytes + free_bytes,
                None => (u128::from(used_bytes) * u128::from(room_bytes) / u128::from(cached_bytes)) as u64,
            };
            capacity_bytes.clamp(max_bytes / MIN_CACHE_DIVISOR, max_bytes)
        };
        let protected_bytes: u64 =
            [0, 1].map(|index| usage.cache_bytes[index].min(max_cache_bytes[index] / 2)).iter().sum();
        Division {
            job_bytes: (usage.job_bytes + room_bytes).saturating_sub(protected_bytes),
            filter_bytes: kept_filter_bytes.max(available_bytes.saturating_sub(configured_bytes / 2)),
            cache_bytes: [0, 1].map(get_capacity),
            free_bytes: limit_bytes.saturating_sub(fixed_bytes + elastic_bytes),
            is_exceeded: elastic_bytes > available_bytes || available_bytes == 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All sizes are in MiB.
    const MAX_CACHE_SIZES: [u64; 2] = [896, 512];

    fn create_usage(state_bytes: u64, job_bytes: u64, filter_bytes: u64) -> Usage {
        let (metadata_bytes, cache_bytes) = (256, MAX_CACHE_SIZES);
        Usage { state_bytes, metadata_bytes, job_bytes, filter_bytes, cache_bytes, process_bytes: 0 }
    }

    fn divide_default_memory(usage: Usage) -> Division {
        Budget::new(4096, 4096).divide_memory(&usage, MAX_CACHE_SIZES)
    }

    #[test]
    fn caches_yield_to_the_state_and_to_jobs_before_filters_do() {
        let get_sizes = |state_bytes, job_bytes| {
            let division = divide_default_memory(create_usage(state_bytes, job_bytes, 600));
            (division.cache_bytes.iter().sum::<u64>(), division.filter_bytes.min(600), division.is_exceeded)
        };
        assert_eq!(get_sizes(300, 500), (1408, 600, false));
        assert_eq!(get_sizes(1012, 500), (704, 600, true));
        assert_eq!(get_sizes(2048, 500), (176, 92, true));
    }

    #[test]
    fn further_jobs_leave_half_of_each_cache() {
        let get_job_limit = |state_bytes| divide_default_memory(create_usage(state_bytes, 100, 0)).job_bytes;
        assert_eq!([300, 2048, 2304].map(get_job_limit), [1812, 64, 0]);
    }

    #[test]
    fn caches_yield_to_memory_that_no_part_counts() {
        let division = divide_default_memory(Usage { process_bytes: 3584 + 704, ..create_usage(300, 0, 0) });
        assert_eq!((division.cache_bytes, division.job_bytes, division.free_bytes), ([448, 256], 0, 0));
    }

    #[test]
    fn only_metadata_uses_a_larger_machine_and_a_smaller_one_lowers_the_limit() {
        let (large, usage) = (Budget::new(4096, 12_288), create_usage(1500, 0, 0));
        assert_eq!([large, Budget::new(4096, 4096)].map(|budget| budget.get_max_metadata_bytes()), [7424, 256]);
        let expected = divide_default_memory(usage).cache_bytes;
        for metadata_bytes in [256, 7000] {
            assert_eq!(large.divide_memory(&Usage { metadata_bytes, ..usage }, MAX_CACHE_SIZES).cache_bytes, expected);
        }
        let usage = Usage { metadata_bytes: 128, ..create_usage(704, 0, 0) };
        assert_eq!(Budget::new(4096, 2048).divide_memory(&usage, MAX_CACHE_SIZES).cache_bytes, [448, 256]);
    }
}
