//! `slotdb bench node`: `slotdb serve` with the settings and faults that only benchmarks and tests need.

use std::path::PathBuf;
use std::time::Duration;

use slotdb_node::{InjectedFaults, SegmentPolicy, start_node_with_faults};

use super::serve::{ServeArgs, run_node};
use super::tuning::{override_setting, parse_milliseconds};

#[derive(clap::Args)]
pub struct BenchNodeArgs {
    #[command(flatten)]
    serve: ServeArgs,
    /// The most slots in flight.
    #[arg(long)]
    window: Option<u32>,
    /// The most intents that may wait for a verdict on this node.
    #[arg(long)]
    max_pending_intents: Option<usize>,
    /// Age at which the layer of recent writes is sealed for a checkpoint.
    #[arg(long, value_parser = parse_milliseconds)]
    layer_age_ms: Option<Duration>,
    /// How long slots stay in the bucket after their checkpoint.
    #[arg(long, value_parser = parse_milliseconds)]
    history_retention_ms: Option<Duration>,
    /// The most store connections that are kept open for a takeover.
    #[arg(long)]
    warm_connections: Option<usize>,
    /// Which values go into segments. `auto` selects the large ones of a heavy load.
    #[arg(long, value_name = "VALUES")]
    segments: Option<SegmentValues>,
    /// The size of a flush, of a table and of the resident filters, so that little data behaves as much does.
    #[arg(long, value_parser = clap::value_parser!(u32).range(64..))]
    job_bytes: Option<u32>,
    /// Behave as on a machine with this much memory.
    #[arg(long, value_name = "MIB")]
    machine_memory_mib: Option<u32>,
    /// Add this to the wall clock.
    #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
    clock_offset_ms: i64,
    /// Keep no link to another node while this file exists.
    #[arg(long, value_name = "PATH")]
    block_peers_while_exists: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SegmentValues {
    All,
    /// As `all`, also while the PUTs of a segment fail or are overdue.
    Only,
    Auto,
    None,
}

pub fn run_bench_node(args: BenchNodeArgs) -> anyhow::Result<()> {
    let faults =
        InjectedFaults { clock_offset_ms: args.clock_offset_ms, peer_block_file: args.block_peers_while_exists };
    run_node(args.serve, async move |mut options| {
        override_setting(&mut options.tuning.slot_policy.window, args.window);
        override_setting(&mut options.tuning.max_pending_intents, args.max_pending_intents);
        override_setting(&mut options.tuning.layer_age, args.layer_age_ms);
        override_setting(&mut options.storage.history_retention, args.history_retention_ms);
        options.storage.job_bytes = args.job_bytes;
        override_setting(
            &mut options.storage.machine_memory_bytes,
            args.machine_memory_mib.map(|mib| u64::from(mib) << 20),
        );
        let segment_policy = args.segments.map(|values| match values {
            SegmentValues::All => Some(SegmentPolicy::EVERY_VALUE),
            SegmentValues::Only => Some(SegmentPolicy::WITHOUT_FALLBACK),
            SegmentValues::Auto => Some(SegmentPolicy::default()),
            SegmentValues::None => None,
        });
        override_setting(&mut options.tuning.segment_policy, segment_policy);
        override_setting(&mut options.warm_connection_count, args.warm_connections);
        start_node_with_faults(options, faults).await
    })
}
