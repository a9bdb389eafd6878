//! Rates and means from two samples of each node. Every rate is for one second, summed over the nodes.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use serde::Serialize;
use slotdb::json::JsonKey;
use slotdb::model::Name;
use slotdb::{AccessCounts, DurationHistogram, JobStatistics, Key, NodeStatistics};

use super::sampling::StatisticsSamples;

const MAX_LISTED_KEYS: usize = 10;
const MAX_LISTED_CLIENTS: usize = 10;

#[derive(Default, Serialize)]
pub struct ActivityReport {
    /// Of the last window of each node, as are `tables`, `hot_keys` and `clients`.
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    pub client_bytes_per_second: f64,
    pub peer_bytes_per_second: f64,
    pub downloaded_bytes_per_second: f64,
    pub checkpoint_bytes: u64,
    /// `None` if no write was acknowledged.
    pub write_latency: Option<LatencyReport>,
    /// `None` unless the leader answered and has committed an entry.
    pub write_stages: Option<StageReport>,
    pub nodes: Vec<NodeActivity>,
    pub rejections_per_second: BTreeMap<String, f64>,
    pub refusals_per_second: BTreeMap<String, f64>,
    pub tables: Vec<TableReport>,
    pub hot_keys: Vec<KeyReport>,
    pub clients: Vec<ClientReport>,
    /// Open watches, by application name. The name is empty for clients that gave none.
    pub application_watch_counts: BTreeMap<String, u64>,
}

#[derive(Serialize)]
pub struct LatencyReport {
    pub count: u64,
    pub per_second: f64,
    pub mean_ms: f64,
    /// Upper bounds from a histogram. `None` is above its last bucket.
    pub p50_bound_ms: Option<f64>,
    pub p99_bound_ms: Option<f64>,
}

/// The mean time of a write in each stage.
#[derive(Serialize)]
pub struct StageReport {
    /// The rest of the mean latency: links between nodes, and queues before the sequencer.
    pub queue_ms: f64,
    pub load_ms: f64,
    pub slot_wait_ms: f64,
    pub commit_ms: f64,
}

#[derive(Default, Serialize)]
pub struct NodeActivity {
    pub address: String,
    /// Shares of the time, from 0 to 1.
    pub scheduling_delay_share: f64,
    pub node_thread_busy_share: f64,
    pub sequencer_busy_share: f64,
    pub credit_limit_bytes: u64,
    pub cache_misses_per_second: f64,
    pub cache_miss_mean_ms: f64,
    pub oldest_store_request_ms: f64,
    /// The values in the segments of all nodes that wait for a checkpoint.
    pub unflushed_bytes: u64,
    /// Except for `running_count`, totals since the node started.
    pub jobs: JobStatistics,
    pub watch_count: u64,
    /// Those that are catching up.
    pub late_watch_count: u64,
    pub watch_lag_ms: f64,
    /// The operations of which a request has ended.
    pub store: BTreeMap<String, StoreReport>,
}

#[derive(Serialize)]
pub struct StoreReport {
    #[serde(flatten)]
    pub latency: LatencyReport,
    pub failure_count: u64,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct AccessRates {
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    pub rejections_per_second: f64,
}

#[derive(Serialize)]
pub struct TableReport {
    pub table: Name,
    #[serde(flatten)]
    pub rates: AccessRates,
    /// `None` if it is not among the largest of the newest checkpoint.
    pub size_bytes: Option<u64>,
}

#[derive(Serialize)]
pub struct KeyReport {
    pub table: Name,
    pub key: JsonKey,
    #[serde(flatten)]
    pub rates: AccessRates,
}

#[derive(Default, Serialize)]
pub struct ClientReport {
    pub address: String,
    pub token_name: String,
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    /// Its bytes, a constant for each request, and what the leader has measured for its costly writes.
    pub cost_bytes_per_second: f64,
    pub cost_share: f64,
}

impl ActivityReport {
    /// `None` if no node has answered.
    pub fn new(samples: &[StatisticsSamples]) -> Option<Self> {
        let checkpoint_bytes = samples.iter().map(|sample| sample.last.sizes.total_bytes).max()?;
        let sum_rates = |get_count: fn(&NodeStatistics) -> u64| {
            samples.iter().map(|sample| sample.get_rate(get_count)).sum::<f64>()
        };
        let sum_recent_rates = |get_count: fn(&NodeStatistics) -> u64| {
            samples.iter().map(|sample| get_recent_rate(&sample.last, get_count(&sample.last))).sum::<f64>()
        };
        let write_latency = summarize_latency(samples, |statistics| Some(&statistics.write_durations));
        let mut refusals_per_second = sum_causes(samples, |statistics| &statistics.refusal_counts);
        let timeout_rate = sum_rates(|statistics| statistics.flow.expired_count);
        refusals_per_second.extend((timeout_rate > 0.0).then(|| ("timeout".to_owned(), timeout_rate)));
        let mut application_watch_counts = BTreeMap::new();
        for (name, count) in samples.iter().flat_map(|sample| &sample.last.watches.application_counts) {
            *application_watch_counts.entry(name.clone()).or_default() += count;
        }
        Some(Self {
            application_watch_counts,
            writes_per_second: sum_recent_rates(|statistics| statistics.recent.total_usage.write_count),
            reads_per_second: sum_recent_rates(|statistics| statistics.recent.total_usage.read_count),
            client_bytes_per_second: sum_recent_rates(|statistics| statistics.recent.total_usage.byte_count),
            peer_bytes_per_second: sum_rates(|statistics| statistics.peer_received_bytes),
            downloaded_bytes_per_second: sum_rates(|statistics| statistics.downloaded_bytes),
            checkpoint_bytes,
            write_stages: write_latency.as_ref().and_then(|latency| summarize_stages(samples, latency.mean_ms)),
            write_latency,
            nodes: samples.iter().map(summarize_node).collect(),
            rejections_per_second: sum_causes(samples, |statistics| &statistics.rejection_counts),
            refusals_per_second,
            tables: list_tables(samples),
            hot_keys: list_hot_keys(samples),
            clients: list_clients(samples),
        })
    }
}

impl StatisticsSamples {
    fn get_increase(&self, get_count: impl Fn(&NodeStatistics) -> u64) -> u64 {
        get_count(&self.last).saturating_sub(get_count(&self.first))
    }

    fn get_increase_ms(&self, get_duration: impl Fn(&NodeStatistics) -> Duration) -> f64 {
        get_duration(&self.last).saturating_sub(get_duration(&self.first)).as_secs_f64() * 1e3
    }

    fn get_elapsed_ms(&self) -> f64 {
        self.get_increase_ms(|statistics| statistics.uptime)
    }

    fn get_rate(&self, get_count: impl Fn(&NodeStatistics) -> u64) -> f64 {
        self.get_increase(get_count) as f64 * 1e3 / self.get_elapsed_ms()
    }
}

impl AccessRates {
    fn add_counts(&mut self, statistics: &NodeStatistics, counts: &AccessCounts) {
        self.writes_per_second += get_recent_rate(statistics, counts.write_count);
        self.reads_per_second += get_recent_rate(statistics, counts.read_count);
        self.rejections_per_second += get_recent_rate(statistics, counts.rejection_count);
    }

    fn get_total(&self) -> f64 {
        self.writes_per_second + self.reads_per_second + self.rejections_per_second
    }
}

fn get_recent_rate(statistics: &NodeStatistics, count: u64) -> f64 {
    if count == 0 { 0.0 } else { count as f64 / statistics.recent.duration.as_secs_f64() }
}

fn summarize_latency(
    samples: &[StatisticsSamples],
    find_histogram: impl Fn(&NodeStatistics) -> Option<&DurationHistogram>,
) -> Option<LatencyReport> {
    let (mut count, mut per_second, mut sum, mut buckets) = (0, 0.0, Duration::ZERO, BTreeMap::<Duration, u64>::new());
    for sample in samples {
        let (first, last) = (find_histogram(&sample.first)?, find_histogram(&sample.last)?);
        let increase = last.count.saturating_sub(first.count);
        count += increase;
        per_second += increase as f64 * 1e3 / sample.get_elapsed_ms();
        sum += last.sum.saturating_sub(first.sum);
        for ((bound, last_count), (_, first_count)) in last.cumulative_counts.iter().zip(&first.cumulative_counts) {
            *buckets.entry(*bound).or_default() += last_count.saturating_sub(*first_count);
        }
    }
    let find_bound_ms = |quantile: f64| {
        let bucket = buckets.iter().find(|(_, bucket_count)| **bucket_count as f64 >= quantile * count as f64);
        bucket.map(|(bound, _)| bound.as_micros() as f64 / 1e3)
    };
    (count > 0).then(|| LatencyReport {
        count,
        per_second,
        mean_ms: sum.as_secs_f64() * 1e3 / count as f64,
        p50_bound_ms: find_bound_ms(0.5),
        p99_bound_ms: find_bound_ms(0.99),
    })
}

fn summarize_stages(samples: &[StatisticsSamples], mean_latency_ms: f64) -> Option<StageReport> {
    let entry_count: u64 = samples.iter().map(|sample| sample.get_increase(|node| node.stages.entry_count)).sum();
    let get_mean_ms = |get_duration: fn(&NodeStatistics) -> Duration| {
        samples.iter().map(|sample| sample.get_increase_ms(get_duration)).sum::<f64>() / entry_count as f64
    };
    let load_ms = get_mean_ms(|node| node.stages.load_duration);
    let slot_wait_ms = get_mean_ms(|node| node.stages.slot_wait_duration);
    let commit_ms = get_mean_ms(|node| node.stages.commit_duration);
    let queue_ms = (mean_latency_ms - load_ms - slot_wait_ms - commit_ms).max(0.0);
    (entry_count > 0).then_some(StageReport { queue_ms, load_ms, slot_wait_ms, commit_ms })
}

pub(super) fn summarize_node(sample: &StatisticsSamples) -> NodeActivity {
    let get_share = |get_duration: fn(&NodeStatistics) -> Duration| {
        (sample.get_increase_ms(get_duration) / sample.get_elapsed_ms()).min(1.0)
    };
    let store = sample.last.store_operations.keys().filter_map(|operation| {
        let latency = summarize_latency(std::slice::from_ref(sample), |node| {
            node.store_operations.get(operation).map(|store| &store.durations)
        })?;
        let failure_count = sample.get_increase(|node| node.store_operations[operation].failure_count);
        Some((operation.clone(), StoreReport { latency, failure_count }))
    });
    let miss_count = sample.get_increase(|node| node.cache_miss_count);
    NodeActivity {
        address: sample.address.clone(),
        scheduling_delay_share: get_share(|node| node.scheduling_delay),
        node_thread_busy_share: get_share(|node| node.node_thread_busy_duration),
        sequencer_busy_share: get_share(|node| node.sequencer_busy_duration),
        credit_limit_bytes: sample.last.flow.credit_limit,
        cache_misses_per_second: sample.get_rate(|node| node.cache_miss_count),
        cache_miss_mean_ms: sample.get_increase_ms(|node| node.cache_miss_duration) / miss_count.max(1) as f64,
        watch_count: sample.last.watches.open_count,
        late_watch_count: sample.last.watches.late_count,
        watch_lag_ms: sample.last.watches.lag.as_secs_f64() * 1e3,
        oldest_store_request_ms: sample.last.oldest_store_request_age.as_secs_f64() * 1e3,
        unflushed_bytes: sample.last.segments.unflushed_bytes,
        jobs: sample.last.jobs,
        store: store.collect(),
    }
}

/// Omits the causes that did not occur.
fn sum_causes(
    samples: &[StatisticsSamples],
    get_counts: fn(&NodeStatistics) -> &BTreeMap<String, u64>,
) -> BTreeMap<String, f64> {
    let mut rates = BTreeMap::<String, f64>::new();
    for sample in samples {
        for cause in get_counts(&sample.last).keys() {
            *rates.entry(cause.clone()).or_default() +=
                sample.get_rate(|node| get_counts(node).get(cause).copied().unwrap_or(0));
        }
    }
    rates.retain(|_, rate| *rate > 0.0);
    rates
}

/// The busiest first, and then the largest.
fn list_tables(samples: &[StatisticsSamples]) -> Vec<TableReport> {
    let mut tables = BTreeMap::<&Name, (AccessRates, Option<u64>)>::new();
    for StatisticsSamples { last, .. } in samples {
        last.recent
            .tables
            .iter()
            .for_each(|(table, counts)| tables.entry(table).or_default().0.add_counts(last, counts));
        last.sizes.table_bytes.iter().for_each(|(table, size)| tables.entry(table).or_default().1 = Some(*size));
    }
    let tables = tables.into_iter();
    let mut tables: Vec<_> =
        tables.map(|(table, (rates, size_bytes))| TableReport { table: table.clone(), rates, size_bytes }).collect();
    tables.sort_by(|a, b| b.rates.get_total().total_cmp(&a.rates.get_total()).then(b.size_bytes.cmp(&a.size_bytes)));
    tables
}

fn list_hot_keys(samples: &[StatisticsSamples]) -> Vec<KeyReport> {
    let mut keys = BTreeMap::<(&Name, &Key), AccessRates>::new();
    for StatisticsSamples { last, .. } in samples {
        for (table, key, counts) in &last.recent.keys {
            keys.entry((table, key)).or_default().add_counts(last, counts);
        }
    }
    let keys = keys.into_iter();
    let mut keys: Vec<_> = keys
        .map(|((table, key), rates)| KeyReport { table: table.clone(), key: JsonKey(key.clone()), rates })
        .collect();
    keys.sort_by(|first, second| second.rates.get_total().total_cmp(&first.rates.get_total()));
    keys.truncate(MAX_LISTED_KEYS);
    keys
}

fn list_clients(samples: &[StatisticsSamples]) -> Vec<ClientReport> {
    let (mut writer_rates, mut total_rate) = (HashMap::<u64, f64>::new(), 0.0);
    for StatisticsSamples { last, .. } in samples {
        total_rate += get_recent_rate(last, last.recent.total_usage.get_cost());
        for (writer_hash, cost) in &last.recent.writer_costs {
            *writer_rates.entry(*writer_hash).or_default() += get_recent_rate(last, *cost);
        }
    }
    total_rate += writer_rates.values().sum::<f64>();
    let mut clients = BTreeMap::<(&str, &str), ClientReport>::new();
    for StatisticsSamples { last, .. } in samples {
        for client in &last.recent.clients {
            let report = clients.entry((&client.address, &client.token_name)).or_default();
            (report.address, report.token_name) = (client.address.clone(), client.token_name.clone());
            report.writes_per_second += get_recent_rate(last, client.usage.write_count);
            report.reads_per_second += get_recent_rate(last, client.usage.read_count);
            let leader_rate: f64 = client.writer_hashes.iter().filter_map(|hash| writer_rates.remove(hash)).sum();
            report.cost_bytes_per_second += get_recent_rate(last, client.usage.get_cost()) + leader_rate;
            report.cost_share = report.cost_bytes_per_second / total_rate;
        }
    }
    let mut clients: Vec<_> = clients.into_values().collect();
    clients.retain(|client| client.writes_per_second + client.reads_per_second > 0.0);
    clients.sort_by(|first, second| second.cost_share.total_cmp(&first.cost_share));
    clients.truncate(MAX_LISTED_CLIENTS);
    clients
}
