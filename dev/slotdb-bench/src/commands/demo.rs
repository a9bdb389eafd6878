//! `slotdb demo`: a short on-sale with a leader kill, sized to the machine.

use super::onsale::run_onsale;
use super::parse_onsale_args;

const FULL_WORKER_COUNT: u64 = 400;
const FULL_RATE: u64 = 15_000;
/// A machine with less than this runs a proportional share of the load.
const FULL_CORE_COUNT: u64 = 8;
const FULL_MEMORY_BYTES: u64 = 8 << 30;

/// Run a ticket on-sale on a temporary cluster, kill its leader halfway and check the result.
#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Length of the on-sale.
    #[arg(long, default_value_t = 20, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    duration: u32,
    /// Commit in three zonal buckets, and lose one of them together with the leader.
    #[arg(long)]
    zonal: bool,
}

pub async fn run_demo(args: DemoArgs) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism()?.get() as u64;
    let mut system = sysinfo::System::new()?;
    system.refresh_memory();
    let memory_bytes =
        system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory).min(system.available_memory());
    let percent = (core_count * 100 / FULL_CORE_COUNT).min(memory_bytes * 100 / FULL_MEMORY_BYTES).clamp(5, 100);
    let (worker_count, rate, duration) = (FULL_WORKER_COUNT * percent / 100, FULL_RATE * percent / 100, args.duration);
    if percent < 100 {
        let memory_gib = memory_bytes as f64 / f64::from(1 << 30);
        println!(
            "With {core_count} cores and {memory_gib:.1} GiB available, the demo runs {percent}% of the full load."
        );
    }
    println!(
        "{worker_count} worker processes send {rate} orders and seat holds per second to 3 nodes for {duration} s."
    );
    let (storage, fault_flags) = match args.zonal {
        true => (
            "with three zonal buckets whose PUTs take 5 to 10 ms. The leader and one of them are lost halfway",
            "--storage-profile zonal --fault zone-loss",
        ),
        false => ("whose PUTs take 30 to 80 ms. The leader is killed halfway", "--fault kill-leader"),
    };
    println!("Storage is a local S3 emulator {storage}.\n");
    let flags = format!("--workers {worker_count} --rate {rate} --duration {duration} {fault_flags}");
    let report = run_onsale(parse_onsale_args(&flags)?).await?;
    let get_number = |name: &str| report.get_number(name);
    println!("\n{:<16}{:>10}{:>10}{:>10}{:>10}", "", "count", "p50 ms", "p99 ms", "max ms");
    for (label, series) in [("Holds granted", "granted_hold"), ("Holds rejected", "rejected_hold"), ("Orders", "order")]
    {
        let [count, p50, p99, max] =
            ["count", "p50_ms", "p99_ms", "max_ms"].map(|name| get_number(&format!("{series}_{name}")));
        println!("{label:<16}{count:>10}{p50:>10.1}{p99:>10.1}{max:>10.1}");
    }
    let failure_count = get_number("refused_count") + get_number("unknown_count");
    println!(
        "\nThroughput      {:.0} writes per second, {failure_count} failed",
        get_number("acknowledged_per_second")
    );
    println!("Failover        {:.0} ms without a verdict", get_number("max_verdict_gap_ms"));
    println!("Writes per PUT  {:.0}", get_number("writes_per_put"));
    let prices = if args.zonal { "S3 Standard and S3 Express" } else { "S3 Standard" };
    println!("Request cost    ${:.2} per hour at {prices} prices", get_number("request_dollars_per_hour"));
    report.ensure_no_violation()?;
    let entry_count = get_number("log_entry_count");
    println!("Checker         {entry_count} log entries: no write lost or repeated, no seat sold twice");
    Ok(())
}
