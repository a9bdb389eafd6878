//! The result of a run: one flat set of named figures, printed as a table or as JSON.

mod distribution;
mod failovers;
mod latency;
mod prices;
mod seat_writes;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::{Map, Value, json};

pub use distribution::{Distribution, Summary};
use latency::{Latencies, Series};

use crate::checker::{CheckResult, Violations};
use crate::cluster::ResourceSample;
use crate::history::{History, ReadKind, ReadResult, Write, WriteRecord, WriteResult};

const THREAD_GROUP_COUNT: usize = 12;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct ReportArgs {
    /// Print the result as one line of JSON.
    #[arg(long)]
    pub json: bool,
    /// Write latencies for each 100 ms of the run to this CSV file.
    #[arg(long, value_name = "PATH")]
    pub timeline: Option<PathBuf>,
}

pub struct Report {
    series: Vec<(&'static str, Summary)>,
    figures: Vec<(String, Value)>,
    /// Empty unless it was asked for.
    timeline: String,
    pub violations: Violations,
}

/// Of the writes of the scheduled clients.
#[derive(Clone, Copy, Default)]
struct WriteCounts {
    /// Acknowledged during the measurement.
    measured_count: u64,
    /// Of the orders among those.
    measured_order_bytes: u64,
    /// Scheduled during the measurement.
    offered_count: u64,
    /// Those of them that are not orders, and were refused or have an unknown outcome.
    failed_transaction_count: u64,
    stored_count: u64,
    refused_count: u64,
    unknown_count: u64,
    /// From the start of the load.
    first_answer: Option<Duration>,
}

impl WriteCounts {
    fn merge(self, other: Self) -> Self {
        Self {
            measured_count: self.measured_count + other.measured_count,
            measured_order_bytes: self.measured_order_bytes + other.measured_order_bytes,
            offered_count: self.offered_count + other.offered_count,
            failed_transaction_count: self.failed_transaction_count + other.failed_transaction_count,
            stored_count: self.stored_count + other.stored_count,
            refused_count: self.refused_count + other.refused_count,
            unknown_count: self.unknown_count + other.unknown_count,
            first_answer: self.first_answer.into_iter().chain(other.first_answer).min(),
        }
    }
}

impl Report {
    /// `resources` covers the measured interval, or is empty if the cluster was not started here.
    pub fn new(
        history: &History,
        check: CheckResult,
        resources: &[ResourceSample],
        args: &ReportArgs,
    ) -> anyhow::Result<Self> {
        let has_cooldown = history.get_schedule().measure_end < history.get_schedule().end;
        let mut latencies = Latencies::load(history, args.timeline.is_some() || has_cooldown)?;
        *latencies.measured.get_mut(Series::Visibility) = check.visibility_delays;
        *latencies.measured.get_mut(Series::Watch) = check.watches.delays;
        *latencies.measured.get_mut(Series::HttpWatch) = check.watches.http_delays;
        let series = Series::ALL.map(|(series, name)| (name, latencies.measured.summarize_series(series))).to_vec();
        let timeline = args
            .timeline
            .as_ref()
            .map(|_| latency::format_timeline(history, &latencies, resources))
            .unwrap_or_default();
        let mut report = Self { series, figures: Vec::new(), timeline, violations: check.violations };
        report.add_request_figures(history)?;
        report.add_read_figures(history);
        if !history.watches.is_empty() {
            report.add_figures([
                (
                    "watch_error_count",
                    json!(history.watches.iter().map(|watch| u64::from(watch.error_count)).sum::<u64>()),
                ),
                ("undelivered_watch_count", json!(check.watches.undelivered_count)),
            ]);
        }
        report.add_figures([
            ("leader_change_count", json!(check.leader_change_count)),
            ("fault_count", json!(history.faults.len())),
            ("log_entry_count", json!(check.last_position.0)),
        ]);
        if !history.faults.is_empty() {
            let usual_ms = latencies.measured.summarize_series(Series::Hold).p50_ms;
            let impacts = latencies.faults.compute_impacts(history.faults.len(), usual_ms);
            report.add_figures([
                ("fault_slowest_hold_ms", impacts.iter().map(|impact| round_number(impact.slowest_hold_ms)).collect()),
                ("fault_recovery_ms", impacts.iter().map(|impact| round_number(impact.recovery_ms)).collect()),
            ]);
        }
        if has_cooldown {
            let [hold_ms, order_ms] = latencies.find_recovery_durations(history).map(to_milliseconds);
            report.add_number("hold_recovery_ms", hold_ms);
            report.add_number("order_recovery_ms", order_ms);
        }
        if let [first, .., last] = resources {
            report.add_storage_figures(first, last);
            report.add_process_figures(resources);
        }
        Ok(report)
    }

    pub fn add_number(&mut self, name: &str, value: f64) {
        self.add_figures([(name, round_number(value))]);
    }

    pub fn add_figures(&mut self, figures: impl IntoIterator<Item = (impl Into<String>, Value)>) {
        self.figures.extend(figures.into_iter().map(|(name, value)| (name.into(), value)));
    }

    /// Panics if the report has no such number.
    pub fn get_number(&self, name: &str) -> f64 {
        self.to_json()[name].as_f64().expect("the figure is a number")
    }

    pub fn to_json(&self) -> Map<String, Value> {
        let mut object: Map<_, _> = self.figures.iter().map(|(name, value)| (name.clone(), value.clone())).collect();
        for (name, Summary { count, p50_ms, p99_ms, p999_ms, max_ms }) in &self.series {
            object.insert(format!("{name}_count"), json!(count));
            for (statistic, value) in [("p50", p50_ms), ("p99", p99_ms), ("p999", p999_ms), ("max", max_ms)] {
                object.insert(format!("{name}_{statistic}_ms"), json!(value));
            }
        }
        object.insert("violation_count".to_owned(), json!(self.violations.get_total_count()));
        object.insert("violations".to_owned(), json!(self.violations.counts));
        object
    }

    /// Prints the report and writes the timeline, then fails if there is a violation.
    pub fn write_output(&self, args: &ReportArgs) -> anyhow::Result<()> {
        if args.json {
            println!("{}", Value::Object(self.to_json()))
        } else {
            print!("{self}")
        }
        if let Some(path) = &args.timeline {
            std::fs::write(path, &self.timeline).with_context(|| format!("cannot write {}", path.display()))?;
        }
        self.ensure_no_violation()
    }

    /// Prints examples of the violations to standard error, and fails if there is one.
    pub fn ensure_no_violation(&self) -> anyhow::Result<()> {
        for (kind, description) in &self.violations.examples {
            eprintln!("{kind:?}: {description:.1500}");
        }
        let count = self.violations.get_total_count();
        ensure!(count == 0, "the checker found {count} violations: {:?}", self.violations.counts);
        Ok(())
    }

    /// Throughput counts the answers that arrived in the measured interval, so a backlog cannot inflate it.
    fn add_request_figures(&mut self, history: &History) -> anyhow::Result<()> {
        let schedule = history.get_schedule();
        let duration_s = (schedule.measure_end - schedule.measure_start).as_secs_f64();
        let count_write = |counts: &mut WriteCounts, WriteRecord { client_index, timing, write, result, .. }| {
            if history.clients[client_index].schedule.is_some() {
                let is_offered = schedule.is_measured(timing.scheduled_at);
                let is_measured = result.is_acknowledged() && schedule.is_measured(timing.completed_at);
                let order_bytes = match write {
                    Write::Order(order) | Write::Confirm { order, .. } if is_measured => order.body_bytes,
                    _ => 0,
                };
                *counts = counts.merge(WriteCounts {
                    measured_count: is_measured.into(),
                    measured_order_bytes: order_bytes.into(),
                    offered_count: is_offered.into(),
                    failed_transaction_count: (is_offered && !write.is_insert() && !result.is_acknowledged()).into(),
                    stored_count: (result == WriteResult::Stored).into(),
                    refused_count: (result == WriteResult::Refused).into(),
                    unknown_count: (result == WriteResult::Unknown).into(),
                    first_answer: result.is_acknowledged().then(|| timing.completed_at - schedule.load_start),
                });
            }
        };
        let counts = history.fold_writes(count_write, WriteCounts::merge)?;
        self.add_number("acknowledged_per_second", counts.measured_count as f64 / duration_s);
        self.add_number("offered_per_second", counts.offered_count as f64 / duration_s);
        self.add_number("order_megabytes_per_second", counts.measured_order_bytes as f64 / 1e6 / duration_s);
        self.add_figures([
            ("direct_acknowledgement_count", json!(counts.stored_count)),
            ("refused_count", json!(counts.refused_count)),
            ("unknown_count", json!(counts.unknown_count)),
            ("failed_transaction_count", json!(counts.failed_transaction_count)),
        ]);
        let verdict_times = &history.verdict_times;
        let gaps = verdict_times.windows(2).filter(|pair| pair[1] > schedule.measure_start && pair[0] < schedule.end);
        let final_gap = verdict_times.last().map(|&time| schedule.end - time);
        self.add_number("max_verdict_gap_ms", to_milliseconds(gaps.map(|pair| pair[1] - pair[0]).max().max(final_gap)));
        self.add_number("first_acknowledgement_ms", to_milliseconds(counts.first_answer));
        Ok(())
    }

    fn add_read_figures(&mut self, history: &History) {
        let schedule = history.get_schedule();
        let (mut failed_counts, mut read_count, mut page_count, mut row_count) = ([0_u64; 2], 0_u64, 0_u64, 0);
        for record in &history.reads {
            if matches!(record.result, ReadResult::Failed) {
                failed_counts[usize::from(record.kind == ReadKind::Scraper)] += 1;
            } else if record.kind.is_load() && schedule.is_measured(record.timing.completed_at) {
                read_count += 1;
                if let ReadResult::Page(page) = &record.result {
                    (page_count, row_count) = (page_count + 1, row_count + page.digest.row_count);
                }
            }
        }
        self.add_figures([
            ("failed_read_count", json!(failed_counts[0])),
            ("failed_scraper_read_count", json!(failed_counts[1])),
        ]);
        if read_count > 0 {
            self.add_number(
                "reads_per_second",
                read_count as f64 / (schedule.measure_end - schedule.measure_start).as_secs_f64(),
            );
            self.add_number("rows_per_read", row_count as f64 / page_count.max(1) as f64);
        }
    }

    fn add_storage_figures(&mut self, first: &ResourceSample, last: &ResourceSample) {
        let duration_s = (last.time - first.time).as_secs_f64();
        let put_rate = last.put_count.saturating_sub(first.put_count) as f64 / duration_s;
        let get_rate = last.get_count.saturating_sub(first.get_count) as f64 / duration_s;
        self.add_number("put_requests_per_second", put_rate);
        self.add_number("writes_per_put", self.get_number("acknowledged_per_second") / put_rate.max(f64::EPSILON));
        self.add_number("put_megabytes_per_second", (last.put_bytes - first.put_bytes) as f64 / 1e6 / duration_s);
        self.add_number("get_requests_per_second", get_rate);
        self.add_number("bucket_writes_per_second", (last.write_count - first.write_count) as f64 / duration_s);
        let get_first_count = |lag_us| first.reply_lag_counts.get(lag_us).copied().unwrap_or(0);
        let lag_counts = last.reply_lag_counts.iter().map(|(lag_us, count)| (*lag_us, count - get_first_count(lag_us)));
        let lag = Distribution::from_counts(lag_counts).summarize();
        self.add_number("emulator_lag_p50_ms", lag.p50_ms);
        self.add_number("emulator_lag_p99_ms", lag.p99_ms);
        let dollar_rate = (prices::compute_total_dollars(last) - prices::compute_total_dollars(first)) / duration_s;
        self.add_number("request_dollars_per_hour", dollar_rate * 3600.0);
        let dollars_per_million = dollar_rate * 1e6 / self.get_number("acknowledged_per_second").max(1.0);
        self.add_figures([("dollars_per_million_writes", json!((dollars_per_million * 1e3).round() / 1e3))]);
        self.add_number(
            "deleted_keys_per_second",
            (last.deleted_key_count - first.deleted_key_count) as f64 / duration_s,
        );
        self.add_figures([
            ("throttled_request_count", json!(last.throttled_count - first.throttled_count)),
            ("new_store_connection_count", json!(last.connection_count - first.connection_count)),
        ]);
        self.add_figures([("bucket_object_count", json!(last.object_count))]);
        self.add_number("bucket_megabytes", last.object_bytes as f64 / 1e6);
    }

    fn add_process_figures(&mut self, samples: &[ResourceSample]) {
        let (first, last) = (&samples[0], &samples[samples.len() - 1]);
        let duration_ms = to_milliseconds(Some(last.time - first.time));
        let get_cores =
            |index: usize| (last.processes[index].cpu_ms - first.processes[index].cpu_ms) as f64 / duration_ms;
        let get_peak_mib =
            |index: usize| samples.iter().map(|sample| sample.processes[index].resident_bytes >> 20).max();
        let node_count = first.processes.len() - 1;
        self.add_figures([("node_cpu_cores", (0..node_count).map(get_cores).map(round_number).collect())]);
        self.add_figures([("node_max_rss_mib", (0..node_count).map(get_peak_mib).collect())]);
        self.add_number("emulator_cpu_cores", get_cores(node_count));
        self.add_figures([("emulator_max_rss_mib", json!(get_peak_mib(node_count)))]);
        let worker_cores = last.worker_cpu_ms.saturating_sub(first.worker_cpu_ms) as f64 / duration_ms;
        self.add_number("worker_cpu_cores", worker_cores);
        self.add_number(
            "parent_cpu_cores",
            last.parent_cpu_ms.saturating_sub(first.parent_cpu_ms) as f64 / duration_ms,
        );
        let write_rate = self.get_number("acknowledged_per_second").max(1.0);
        self.add_number("node_cpu_us_per_write", (0..node_count).map(get_cores).sum::<f64>() * 1e6 / write_rate);
        self.add_number("worker_cpu_us_per_write", worker_cores * 1e6 / write_rate);
        self.add_figures([("busiest_threads", describe_threads(first, last, duration_ms).into())]);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<18}{:>10}{:>10}{:>10}{:>10}{:>10}",
            "latency in ms", "count", "p50", "p99", "p99.9", "max"
        )?;
        for (name, Summary { count, p50_ms, p99_ms, p999_ms, max_ms }) in
            self.series.iter().filter(|(_, summary)| summary.count > 0)
        {
            let name = name.replace('_', " ");
            writeln!(formatter, "{name:<18}{count:>10}{p50_ms:>10.2}{p99_ms:>10.2}{p999_ms:>10.2}{max_ms:>10.2}")?;
        }
        writeln!(formatter)?;
        for (name, value) in &self.figures {
            writeln!(formatter, "{:<32}{value}", name.replace('_', " "))?;
        }
        writeln!(formatter, "{:<32}{}", "violation count", self.violations.get_total_count())
    }
}

/// For each of the busiest groups of equally named threads: their count, their cores, and those of the busiest one.
fn describe_threads(first: &ResourceSample, last: &ResourceSample, duration_ms: f64) -> Vec<String> {
    let mut groups: BTreeMap<(usize, &str), Vec<f64>> = BTreeMap::new();
    for (thread_id, thread) in &last.threads {
        let cpu_ms = thread.cpu_ms.saturating_sub(first.threads.get(thread_id).map_or(0, |thread| thread.cpu_ms));
        groups.entry((thread.node_index, &thread.name)).or_default().push(cpu_ms as f64 / duration_ms);
    }
    let mut groups: Vec<_> = groups.into_iter().map(|(key, cores)| (cores.iter().sum::<f64>(), key, cores)).collect();
    groups.sort_by(|left, right| right.0.total_cmp(&left.0));
    let describe_group = |(total, (node_index, name), cores): (f64, (usize, &str), Vec<f64>)| {
        let highest = cores.iter().copied().fold(0.0, f64::max);
        format!("node{node_index} {name} x{}: {total:.2} cores, max {highest:.2}", cores.len())
    };
    groups.into_iter().take(THREAD_GROUP_COUNT).map(describe_group).collect()
}

fn to_milliseconds(duration: Option<Duration>) -> f64 {
    duration.unwrap_or_default().as_secs_f64() * 1e3
}

pub fn round_number(value: f64) -> Value {
    json!((value * 100.0).round() / 100.0)
}
