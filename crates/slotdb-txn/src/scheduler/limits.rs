//! The sizes and rates that a scheduler works with. The simulation draws tiny ones, so that ordinary rows take every path.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct SchedulerLimits {
    /// Below these two sizes, handing work to another thread costs more latency than it saves.
    pub min_prepared_bytes: usize,
    pub min_compressed_bytes: usize,
    /// From this size a batch's copies lengthen their PUTs, so it is worth the slower compression.
    pub min_zstd_bytes: usize,
    /// A requested batch does not wait for the workers if they have at most this much that assumes its log time.
    pub max_unawaited_bytes: usize,
    /// The JSON of one submission that the sequencer's thread scans itself. The default takes about a millisecond
    /// if the members are short, which is the slowest case.
    pub max_inline_json_bytes: usize,
    /// The highest cost of the base class.
    pub base_class_cost: usize,
    /// What a submission of the base class reserves for each key that it loads.
    pub load_bytes_per_key: usize,
    /// The reservations of all loads. The base class alone may have 8,192 keys in flight by default.
    pub max_load_bytes: usize,
    /// The log rate that the paced classes keep however much they delay commits.
    pub min_log_bytes_per_second: usize,
    /// The nodes limit the rate of the values of at least this size that they forward inline in urgent writes, so those
    /// are not paced again. The leader sets it from its segment policy.
    pub min_admitted_value_bytes: usize,
    /// The memory of the forwarded submissions that wait.
    pub max_backlog_bytes: usize,
    /// A batch has the log time of its first entry, so a later entry's TTL is shorter by the batch's age.
    /// A batch of this age takes no further entry. The leader sets it from its slot policy.
    pub max_batch_age: Duration,
}

impl Default for SchedulerLimits {
    fn default() -> Self {
        Self {
            min_prepared_bytes: 12 << 10,
            min_compressed_bytes: 64 << 10,
            min_zstd_bytes: 8 << 10,
            max_unawaited_bytes: 64 << 10,
            max_inline_json_bytes: 64 << 10,
            base_class_cost: 4 << 10,
            load_bytes_per_key: 32 << 10,
            max_load_bytes: 256 << 20,
            min_log_bytes_per_second: 8_000_000,
            min_admitted_value_bytes: usize::MAX,
            max_backlog_bytes: 512 << 20,
            max_batch_age: Duration::MAX,
        }
    }
}
