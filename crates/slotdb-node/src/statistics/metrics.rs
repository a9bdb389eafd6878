//! The statistics as Prometheus metrics. No label holds a key or an address, and each has a bounded number of values.

use std::collections::HashMap;
use std::ops::AddAssign;
use std::sync::Arc;

use prometheus::proto::MetricFamily;
use prometheus::{CounterVec, GaugeVec, HistogramVec, Opts, Registry};
use slotdb_format::wire::{AccessCounts, ClientUsage, NodeStatistics};

use super::window::Window;

const MAX_LABEL_VALUES: usize = 100;

/// The sums of all windows.
#[derive(Default)]
pub struct ActivityTotals {
    tables: LabelTotals<AccessCounts>,
    tokens: LabelTotals<ClientUsage>,
    window_count: u64,
}

impl ActivityTotals {
    pub fn add_window(&mut self, window: &Window) {
        self.window_count += 1;
        self.tables.add_values(self.window_count, window.tables.iter().map(|(table, counts)| (&**table, *counts)));
        let tokens = window.clients.iter().map(|client| (client.token_name.as_str(), client.usage));
        self.tokens.add_values(self.window_count, tokens);
    }
}

/// Each total with the number of its last window. Past `MAX_LABEL_VALUES`, the label that has been idle longest goes.
#[derive(Default)]
struct LabelTotals<T>(HashMap<Arc<str>, (T, u64)>);

impl<T: AddAssign + Default> LabelTotals<T> {
    /// If all labels are active in this window, later ones in `values` are dropped.
    fn add_values<'a>(&mut self, window_number: u64, values: impl Iterator<Item = (&'a str, T)>) {
        for (label, value) in values {
            if self.0.len() == MAX_LABEL_VALUES && !self.0.contains_key(label) {
                let idle = self.0.iter().filter(|(_, total)| total.1 < window_number).min_by_key(|(_, total)| total.1);
                let Some(idle_label) = idle.map(|(label, _)| label.clone()) else { continue };
                self.0.remove(&idle_label);
            }
            let total = self.0.entry(label.into()).or_default();
            total.0 += value;
            total.1 = window_number;
        }
    }
}

pub fn create_metrics(
    report: &NodeStatistics,
    totals: &ActivityTotals,
    histograms: [&HistogramVec; 2],
) -> prometheus::Result<Vec<MetricFamily>> {
    let metrics = MetricSet(Registry::new_custom(Some("slotdb".to_owned()), None)?);
    histograms.into_iter().try_for_each(|histogram| metrics.0.register(Box::new(histogram.clone())))?;
    let NodeStatistics { stages, recent, .. } = report;
    for (name, help, value) in [
        ("sequenced_entries_total", "Entries committed while this node led", stages.entry_count as f64),
        ("cache_misses_total", "Reads of table objects that a request waited for", report.cache_miss_count as f64),
        ("cache_miss_seconds_total", "The time of those reads", report.cache_miss_duration.as_secs_f64()),
        ("sent_jobs_total", "Flushes and merges that this node has sent to another", report.jobs.sent_count as f64),
        (
            "repeated_jobs_total",
            "Jobs that this node has repeated for a late or failed one",
            report.jobs.repeated_count as f64,
        ),
        ("store_get_bytes_total", "Bytes read from the bucket", report.downloaded_bytes as f64),
        ("peer_received_bytes_total", "Bytes received from other nodes", report.peer_received_bytes as f64),
        (
            "scheduling_delay_seconds_total",
            "Time in which a due timer did not run",
            report.scheduling_delay.as_secs_f64(),
        ),
    ] {
        metrics.add_counters(name, help, [], [([], value)])?;
    }
    let stage_durations =
        [("load", stages.load_duration), ("slot_wait", stages.slot_wait_duration), ("commit", stages.commit_duration)];
    let values = stage_durations.map(|(stage, duration)| ([stage], duration.as_secs_f64()));
    metrics.add_counters("write_stage_seconds_total", "Time of all entries in a stage", ["stage"], values)?;
    let values = [(["flush"], report.jobs.flush_count as f64), (["merge"], report.jobs.merge_count as f64)];
    metrics.add_counters("jobs_total", "Jobs that have succeeded on this node", ["kind"], values)?;
    let busy_durations = [("node", report.node_thread_busy_duration), ("sequencer", report.sequencer_busy_duration)];
    let values = busy_durations.map(|(thread, duration)| ([thread], duration.as_secs_f64()));
    metrics.add_counters("thread_busy_seconds_total", "Time in which a thread had work", ["thread"], values)?;
    let values = report.store_operations.iter().map(|(name, store)| ([name.as_str()], store.failure_count as f64));
    metrics.add_counters("store_request_failures_total", "Errors and timeouts of the store", ["operation"], values)?;
    for (name, help, counts) in [
        ("rejections_total", "Verdicts other than a commit", &report.rejection_counts),
        ("request_errors_total", "Refused or invalid requests", &report.refusal_counts),
    ] {
        let values = counts.iter().map(|(cause, count)| ([cause.as_str()], *count as f64));
        metrics.add_counters(name, help, ["cause"], values)?;
    }

    let values = totals.tables.0.iter().flat_map(|(table, (counts, _))| {
        [("write", counts.write_count), ("read", counts.read_count), ("rejection", counts.rejection_count)]
            .map(|(kind, count)| ([&**table, kind], count as f64))
    });
    metrics.add_counters("table_requests_total", "Estimated requests for a table", ["table", "kind"], values)?;
    let values = totals.tokens.0.iter().map(|(token, (usage, _))| ([&**token], usage.get_cost() as f64));
    metrics.add_counters("client_cost_bytes_total", "Bytes, plus 256 for each request", ["token"], values)?;

    let values = report.sizes.table_bytes.iter().map(|(table, byte_count)| ([&**table], *byte_count as f64));
    metrics.add_gauges("table_size_bytes", "Estimated size in the newest checkpoint", ["table"], values)?;
    let values = report.watches.application_counts.iter().map(|(name, count)| ([name.as_str()], *count as f64));
    metrics.add_gauges("application_watches", "Open watches of an application", ["application"], values)?;
    let get_share = |part: Option<u64>, total: u64| (part.unwrap_or(0) as f64 / total.max(1) as f64).min(1.0);
    let key_share =
        get_share(recent.keys.iter().map(|key| key.2.rejection_count).max(), recent.total_usage.write_count);
    let client_cost = recent.clients.first().map(|client| client.usage.get_cost());
    let client_share = get_share(client_cost, recent.total_usage.get_cost());
    let oldest_age = report.oldest_store_request_age.as_secs_f64();
    for (name, help, value) in [
        ("checkpoint_size_bytes", "The table objects of the newest checkpoint", report.sizes.total_bytes as f64),
        (
            "segment_unflushed_bytes",
            "Values in segments that wait for a checkpoint",
            report.segments.unflushed_bytes as f64,
        ),
        ("segment_cache_bytes", "Segments in this node's memory", report.segments.cached_bytes as f64),
        ("running_jobs", "Flushes and merges that run on this node", report.jobs.running_count as f64),
        ("hottest_key_rejection_ratio", "The share of recent writes that one key rejected", key_share),
        ("costliest_client_ratio", "The share of the recent cost that one connection had", client_share),
        ("watches", "Open watches", report.watches.open_count as f64),
        ("late_watches", "Watches that are catching up", report.watches.late_count as f64),
        ("watch_lag_seconds", "How far the latest watch is behind this node", report.watches.lag.as_secs_f64()),
        ("store_oldest_request_seconds", "The age of the oldest request in flight", oldest_age),
    ] {
        metrics.add_gauges(name, help, [], [([], value)])?;
    }
    Ok(metrics.0.gather())
}

struct MetricSet(Registry);

impl MetricSet {
    fn add_counters<'a, const N: usize>(
        &self,
        name: &str,
        help: &str,
        label_names: [&str; N],
        values: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) -> prometheus::Result<()> {
        let counters = CounterVec::new(Opts::new(name, help), &label_names)?;
        values.into_iter().for_each(|(labels, value)| counters.with_label_values(&labels).inc_by(value));
        self.0.register(Box::new(counters))
    }

    fn add_gauges<'a, const N: usize>(
        &self,
        name: &str,
        help: &str,
        label_names: [&str; N],
        values: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) -> prometheus::Result<()> {
        let gauges = GaugeVec::new(Opts::new(name, help), &label_names)?;
        values.into_iter().for_each(|(labels, value)| gauges.with_label_values(&labels).set(value));
        self.0.register(Box::new(gauges))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_bounded_and_an_active_one_keeps_its_total() {
        let mut totals = LabelTotals::<u64>::default();
        for window_number in 1..=5 {
            let labels: Vec<_> = (0..150).map(|index| format!("{window_number}-{index}")).collect();
            totals
                .add_values(window_number, [("seats", 1)].into_iter().chain(labels.iter().map(|label| (&**label, 1))));
            assert_eq!((totals.0.len(), totals.0["seats"].0), (MAX_LABEL_VALUES, window_number));
            assert!(totals.0.contains_key(&*labels[0]));
        }
    }
}
