//! Samples the CPU time and memory of the cluster's processes and the emulator's counters.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use slotdb_emulator::{Operation, OperationCounters};
use slotdb_store::Bucket;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::{Cluster, Node};
use crate::history::{Clock, UnixMicros};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// Request counts and CPU times are totals; subtract two samples to measure an interval.
#[derive(Clone, Debug, Default)]
pub struct ResourceSample {
    pub time: UnixMicros,
    /// Each node, then the emulator.
    pub processes: Vec<ProcessUsage>,
    /// Of all workers. Only in the first and the last sample, like `threads`.
    pub worker_cpu_ms: u64,
    /// Of this process, which archives the log and runs the proxies.
    pub parent_cpu_ms: u64,
    /// The nodes' threads by thread id. Empty except on Linux.
    pub threads: HashMap<u32, ThreadUsage>,
    /// Includes LIST, which has the same price.
    pub put_count: u64,
    pub put_bytes: u64,
    pub get_count: u64,
    /// What counts against the store's limit on writes.
    pub write_count: u64,
    /// See [`slotdb_emulator::Counters::reply_lag_counts`].
    pub reply_lag_counts: BTreeMap<u64, u64>,
    /// The part of all requests that went to zonal buckets.
    pub zonal_operations: BTreeMap<Operation, OperationCounters>,
    pub deleted_key_count: u64,
    pub throttled_count: u64,
    pub connection_count: u64,
    pub object_count: u64,
    pub object_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    /// Summed over restarts.
    pub cpu_ms: u64,
    pub resident_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct ThreadUsage {
    pub node_index: usize,
    /// Without a trailing number.
    pub name: String,
    pub cpu_ms: u64,
}

/// Samples from `start` to `end`, both included. The requests made through `own_bucket` are left out.
pub async fn sample_resources(
    cluster: &Cluster,
    own_bucket: &Bucket,
    worker_ids: &[u32],
    start: UnixMicros,
    end: UnixMicros,
) -> anyhow::Result<Vec<ResourceSample>> {
    let (clock, mut system) = (Clock::start(), System::new()?);
    let mut usages = vec![ProcessUsage::default(); cluster.nodes.len() + 1];
    let mut last_cpu_ms: HashMap<Pid, u64> = HashMap::new();
    let mut samples = Vec::new();
    let times = (0..).map(|index| start + SAMPLE_INTERVAL * index).take_while(|&time| time < end);
    for time in times.chain([end]) {
        clock.sleep_until(time).await;
        let emulator_id = cluster.emulator_process.borrow().as_ref().and_then(|process| process.get_id());
        let ids = cluster.nodes.iter().map(Node::get_process_id).chain([emulator_id]);
        for (usage, id) in usages.iter_mut().zip(ids) {
            usage.resident_bytes = 0;
            let Some(id) = id.map(Pid::from_u32) else { continue };
            let fields = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), true, fields);
            if let Some(process) = system.process(id) {
                let cpu_ms = process.accumulated_cpu_time();
                usage.cpu_ms += cpu_ms.saturating_sub(last_cpu_ms.insert(id, cpu_ms).unwrap_or(0));
                usage.resident_bytes = process.memory();
            }
        }
        let (counters, own) = (cluster.emulator.get_counters().await?, own_bucket.get_request_counts());
        let get_counts =
            [Operation::Get, Operation::Head].map(|operation| counters.get_operation(operation).request_count);
        let sampled_at = clock.now();
        let (worker_cpu_ms, threads) = match time == start || time == end {
            true => (measure_cpu_ms(&mut system, worker_ids), measure_threads(&cluster.nodes)),
            false => Default::default(),
        };
        samples.push(ResourceSample {
            time: sampled_at,
            worker_cpu_ms,
            parent_cpu_ms: measure_cpu_ms(&mut system, &[std::process::id()]),
            threads,
            processes: usages.clone(),
            put_count: counters.count_put_class_requests().saturating_sub(own.list_count),
            put_bytes: counters.operations.values().map(|operation| operation.received_bytes).sum(),
            get_count: get_counts.iter().sum::<u64>().saturating_sub(own.get_count),
            write_count: counters.count_writes(),
            reply_lag_counts: counters.reply_lag_counts,
            zonal_operations: counters.zonal_operations,
            deleted_key_count: counters.deleted_key_count,
            throttled_count: counters.throttled_count,
            connection_count: counters.connection_count,
            object_count: counters.object_count,
            object_bytes: counters.object_bytes,
        });
    }
    Ok(samples)
}

fn measure_cpu_ms(system: &mut System, process_ids: &[u32]) -> u64 {
    let ids: Vec<Pid> = process_ids.iter().copied().map(Pid::from_u32).collect();
    let fields = ProcessRefreshKind::nothing().without_tasks().with_cpu();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&ids), true, fields);
    ids.iter().filter_map(|&id| system.process(id)).map(|process| process.accumulated_cpu_time()).sum()
}

fn measure_threads(nodes: &[Node]) -> HashMap<u32, ThreadUsage> {
    let measure_thread = |node_index: usize, directory: std::fs::DirEntry| {
        let read_file = |name: &str| std::fs::read_to_string(directory.path().join(name)).ok();
        let cpu_ns: u64 = read_file("schedstat")?.split(' ').next()?.parse().ok()?;
        let name = read_file("comm")?.trim_end_matches(|character: char| !character.is_alphabetic()).to_owned();
        Some((
            directory.file_name().to_str()?.parse().ok()?,
            ThreadUsage { node_index, name, cpu_ms: cpu_ns / 1_000_000 },
        ))
    };
    let threads = nodes.iter().enumerate().filter_map(|(node_index, node)| {
        let directories = std::fs::read_dir(format!("/proc/{}/task", node.get_process_id()?)).ok()?;
        Some(directories.filter_map(move |directory| measure_thread(node_index, directory.ok()?)))
    });
    threads.flatten().collect()
}
