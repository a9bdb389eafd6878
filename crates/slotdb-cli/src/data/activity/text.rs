//! The activity and the diagnosis as text.

use std::collections::BTreeMap;
use std::fmt::Write;

use indicatif::HumanBytes;
use slotdb::JobStatistics;

use super::diagnosis::Finding;
use super::report::{AccessRates, ActivityReport, LatencyReport};
use crate::data::output::{escape_controls, format_key};

/// The JSON output has all that the nodes report.
const MAX_PRINTED_TABLES: usize = 20;

/// Each section ends with an empty line, and one without rows is omitted.
pub fn format_activity(report: &ActivityReport) -> String {
    let format_percent = |share: f64| format!("{:.0}%", share * 100.0);
    let nodes = report.nodes.iter().map(|node| {
        let shares = [node.scheduling_delay_share, node.node_thread_busy_share, node.sequencer_busy_share];
        let [delay, node_busy, sequencer_busy] = shares.map(format_percent);
        [node.address.clone(), delay, node_busy, sequencer_busy, format!("{:.0}", node.cache_misses_per_second)]
    });
    let mut text = format_table(1, ["NODE", "CPU WAIT", "MAIN THREAD", "SEQUENCER", "CACHE MISSES/S"], nodes);
    let jobs = report.nodes.iter().filter(|node| node.jobs != JobStatistics::default()).map(|node| {
        let JobStatistics { running_count, flush_count, merge_count, sent_count, repeated_count } = node.jobs;
        let counts = [running_count, flush_count, merge_count, sent_count, repeated_count];
        let [running, flushes, merges, sent, repeated] = counts.map(|count| count.to_string());
        [node.address.clone(), running, flushes, merges, sent, repeated]
    });
    text += &format_table(1, ["JOBS", "RUNNING", "FLUSHES", "MERGES", "SENT", "REPEATED"], jobs);
    let store = report.nodes.iter().flat_map(|node| {
        node.store.iter().map(|(operation, store)| {
            let LatencyReport { per_second, mean_ms, p99_bound_ms, .. } = store.latency;
            let [rate, mean] = [per_second, mean_ms].map(|value| format!("{value:.1}"));
            let failures = store.failure_count.to_string();
            [operation.clone(), node.address.clone(), rate, mean, format_bound(p99_bound_ms), failures]
        })
    });
    text += &format_table(2, ["STORE", "NODE", "REQUESTS/S", "MEAN MS", "P99 MS", "FAILED"], store);
    let tables = report.tables.iter().take(MAX_PRINTED_TABLES).map(|table| {
        let [writes, reads, rejections] = format_rates(table.rates);
        let size = table.size_bytes.map_or("-".to_owned(), |size_bytes| HumanBytes(size_bytes).to_string());
        [table.table.to_string(), writes, reads, rejections, size]
    });
    text += &format_table(1, ["TABLE", "WRITES/S", "READS/S", "REJECTED/S", "SIZE"], tables);
    let keys = report.hot_keys.iter().map(|key| {
        let [writes, reads, rejections] = format_rates(key.rates);
        [format_key(&key.key), key.table.to_string(), writes, reads, rejections]
    });
    text += &format_table(2, ["HOTTEST KEY", "TABLE", "WRITES/S", "READS/S", "REJECTED/S"], keys);
    let clients = report.clients.iter().map(|client| {
        let [writes, reads] = [client.writes_per_second, client.reads_per_second].map(|rate| format!("{rate:.0}"));
        let (cost, share) = (format!("{:.2}", client.cost_bytes_per_second / 1e6), format_percent(client.cost_share));
        [client.address.clone(), client.token_name.clone(), writes, reads, cost, share]
    });
    text += &format_table(2, ["COSTLIEST CLIENT", "TOKEN", "WRITES/S", "READS/S", "COST MB/S", "SHARE"], clients);
    let watches = report.nodes.iter().filter(|node| node.watch_count > 0).map(|node| {
        let lag = format!("{:.1}", node.watch_lag_ms);
        [node.address.clone(), node.watch_count.to_string(), node.late_watch_count.to_string(), lag]
    });
    text += &format_table(1, ["NODE", "WATCHES", "CATCHING UP", "LAG MS"], watches);
    let applications = report.application_watch_counts.iter().filter(|(name, _)| !name.is_empty());
    text += &format_table(
        1,
        ["APPLICATION", "WATCHES"],
        applications.map(|(name, count)| [name.clone(), count.to_string()]),
    );
    if let Some(LatencyReport { mean_ms, p50_bound_ms, p99_bound_ms, .. }) = report.write_latency {
        let [p50, p99] = [p50_bound_ms, p99_bound_ms].map(format_bound);
        let _ = writeln!(text, "write latency: mean {mean_ms:.1} ms, p50 {p50}, p99 {p99}");
    }
    if let Some(stages) = &report.write_stages {
        let _ = writeln!(
            text,
            "of the mean: {:.1} ms in links and queues, {:.1} loading rows, {:.1} waiting for a slot, {:.1} in the store",
            stages.queue_ms, stages.load_ms, stages.slot_wait_ms, stages.commit_ms
        );
    }
    let [rejections, refusals] = [&report.rejections_per_second, &report.refusals_per_second].map(format_causes);
    format!("{text}rejections/s: {rejections}\nrefusals/s: {refusals}\n\n")
}

/// `omissions` name the nodes whose statistics are missing.
pub fn format_diagnosis(findings: &[Finding], omissions: &[String]) -> String {
    let lines = omissions.iter().chain(findings.iter().map(|finding| &finding.message));
    let lines: Vec<_> = lines.map(|line| format!("diagnosis: {}", escape_controls(line))).collect();
    if lines.is_empty() { "diagnosis: No cause of slow requests was found.".to_owned() } else { lines.join("\n") }
}

/// The first `label_count` columns are aligned left.
fn format_table<const N: usize>(
    label_count: usize,
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows = rows.map(|row| row.map(|cell| escape_controls(&cell)));
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    if rows.len() == 1 {
        return String::new();
    }
    let get_width = |index: usize| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(get_width);
    let lines = rows.iter().map(|row| {
        let cells = row.iter().zip(widths).enumerate().map(|(index, (cell, width))| match index < label_count {
            true => format!("{cell:width$}"),
            false => format!("{cell:>width$}"),
        });
        Vec::from_iter(cells).join("  ") + "\n"
    });
    lines.collect::<String>() + "\n"
}

fn format_rates(rates: AccessRates) -> [String; 3] {
    [rates.writes_per_second, rates.reads_per_second, rates.rejections_per_second].map(|rate| format!("{rate:.0}"))
}

fn format_bound(bound_ms: Option<f64>) -> String {
    bound_ms.map_or("over 10 s".to_owned(), |bound_ms| format!("<= {bound_ms}"))
}

fn format_causes(rates: &BTreeMap<String, f64>) -> String {
    let causes: Vec<_> = rates.iter().map(|(cause, rate)| format!("{rate:.0} {}", escape_controls(cause))).collect();
    if causes.is_empty() { "none".to_owned() } else { causes.join(", ") }
}
