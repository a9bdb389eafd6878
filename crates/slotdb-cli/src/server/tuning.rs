//! Flags that override a node's default tuning.

use std::time::Duration;

use slotdb_log::SlotPolicy;
use slotdb_node::NodeOptions;

const MAX_DURATION_MS: f64 = 3_600_000.0;

#[derive(clap::Args)]
pub struct SlotIntervalArgs {
    /// Shortest time between two log PUTs, which caps their cost. A longer interval adds latency at high load.
    #[arg(long, env = "SLOTDB_SLOT_INTERVAL_MS", value_parser = parse_milliseconds, value_name = "MS")]
    slot_interval_ms: Option<Duration>,
}

impl SlotIntervalArgs {
    pub fn apply_to(&self, policy: &mut SlotPolicy) {
        override_setting(&mut policy.slot_interval, self.slot_interval_ms);
    }
}

#[derive(clap::Args)]
pub struct TuningArgs {
    #[command(flatten)]
    slot_interval: SlotIntervalArgs,
    /// Memory for cached checkpoint data.
    #[arg(long, env = "SLOTDB_CACHE_MIB", value_name = "MIB")]
    cache_mib: Option<u32>,
    /// Size limit of --cache-directory.
    #[arg(long, env = "SLOTDB_DISK_CACHE_MIB", value_name = "MIB")]
    disk_cache_mib: Option<u32>,
    /// Further client connections are closed.
    #[arg(long, env = "SLOTDB_MAX_CONNECTIONS", value_name = "COUNT")]
    max_connections: Option<usize>,
    /// Has no effect; release 0.5.0 needed it to limit reads.
    #[arg(long = "rate-limits", hide = true)]
    _rate_limits: bool,
    /// Size at which the layer of recent writes in memory is sealed for a checkpoint.
    #[arg(long, value_name = "BYTES")]
    layer_bytes: Option<usize>,
}

impl TuningArgs {
    pub fn apply_to(&self, options: &mut NodeOptions) {
        let NodeOptions { tuning, storage, max_connections, .. } = options;
        self.slot_interval.apply_to(&mut tuning.slot_policy);
        override_setting(&mut tuning.layer_bytes, self.layer_bytes);
        override_setting(&mut storage.cache_bytes, self.cache_mib.map(|mib| u64::from(mib) << 20));
        override_setting(&mut storage.disk_cache_bytes, self.disk_cache_mib.map(|mib| u64::from(mib) << 20));
        override_setting(max_connections, self.max_connections);
    }
}

pub fn override_setting<T>(setting: &mut T, value: Option<T>) {
    if let Some(value) = value {
        *setting = value;
    }
}

pub fn parse_milliseconds(text: &str) -> Result<Duration, String> {
    let milliseconds = text.parse::<f64>().ok().filter(|milliseconds| (0.0..=MAX_DURATION_MS).contains(milliseconds));
    milliseconds
        .map(|milliseconds| Duration::from_secs_f64(milliseconds / 1000.0))
        .ok_or_else(|| format!("expected a number of milliseconds from 0 to {MAX_DURATION_MS}"))
}
