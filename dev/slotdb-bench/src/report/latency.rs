//! Latency distributions of a history, for the whole measurement and for each 100 ms of the run.

use std::time::Duration;

use foldhash::HashMap;

use super::distribution::{Distribution, Summary};
use super::failovers::{DELAY_FACTOR, FaultLatencies};
use super::seat_writes::SeatWrites;
use crate::cluster::ResourceSample;
use crate::history::{History, ReadKind, ReadResult, Timing, UnixMicros, Write, WriteRecord, WriteResult};

const TIMELINE_INTERVAL: Duration = Duration::from_millis(100);
const TIMELINE_RESOLUTION: Duration = Duration::from_micros(100);
const WARMUP_SERIES: [(Series, Series); 2] = [(Series::Hold, Series::WarmupHold), (Series::Order, Series::WarmupOrder)];
const TIMELINE_COLUMNS: [Series; 4] = [Series::Hold, Series::Order, Series::Read, Series::FailedWrite];

/// A class of requests, or another quantity that has a distribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Series {
    Hold,
    GrantedHold,
    RejectedHold,
    FollowUp,
    Confirmation,
    Order,
    SurvivingOrder,
    Import,
    Read,
    SeatMapRead,
    FreshOrderRead,
    OldOrderRead,
    ScraperRead,
    /// A strong read of seats of which one was being written while it ran.
    ContendedRead,
    UncontendedRead,
    FailedWrite,
    Visibility,
    Watch,
    HttpWatch,
    GeneratorLag,
    /// Scheduled in the second half of the warm-up.
    WarmupHold,
    WarmupOrder,
}

impl Series {
    pub const ALL: [(Self, &str); 22] = [
        (Self::Hold, "hold"),
        (Self::GrantedHold, "granted_hold"),
        (Self::RejectedHold, "rejected_hold"),
        (Self::FollowUp, "follow_up"),
        (Self::Confirmation, "confirmation"),
        (Self::Order, "order"),
        (Self::SurvivingOrder, "surviving_order"),
        (Self::Import, "import"),
        (Self::Read, "read"),
        (Self::SeatMapRead, "seat_map_read"),
        (Self::FreshOrderRead, "fresh_order_read"),
        (Self::OldOrderRead, "old_order_read"),
        (Self::ScraperRead, "scraper_read"),
        (Self::ContendedRead, "contended_read"),
        (Self::UncontendedRead, "uncontended_read"),
        (Self::FailedWrite, "failed_write"),
        (Self::Visibility, "visibility"),
        (Self::Watch, "watch"),
        (Self::HttpWatch, "http_watch"),
        (Self::GeneratorLag, "generator_lag"),
        (Self::WarmupHold, "warmup_hold"),
        (Self::WarmupOrder, "warmup_order"),
    ];
}

/// A distribution for each series.
#[derive(Default)]
pub struct Distributions([Distribution; Series::ALL.len()]);

impl Distributions {
    pub fn get_mut(&mut self, series: Series) -> &mut Distribution {
        &mut self.0[series as usize]
    }

    pub fn summarize_series(&self, series: Series) -> Summary {
        self.0[series as usize].summarize()
    }
}

#[derive(Default)]
pub struct Latencies {
    pub measured: Distributions,
    pub faults: FaultLatencies,
    /// By the index of the interval of the scheduled start, warm-up included.
    timeline: HashMap<(usize, Series), Distribution>,
}

impl Latencies {
    pub fn load(history: &History, has_timeline: bool) -> anyhow::Result<Self> {
        let schedule = history.get_schedule();
        let late_warmup =
            schedule.load_start + (schedule.measure_start - schedule.load_start) / 2..schedule.measure_start;
        let add_sample = |latencies: &mut Self, series: Series, timing: &Timing, end: UnixMicros| {
            let duration = end - timing.scheduled_at;
            if schedule.is_measured(timing.scheduled_at) {
                latencies.measured.get_mut(series).add_sample(duration);
            } else if late_warmup.contains(&timing.scheduled_at)
                && let Some((_, warmup_series)) = WARMUP_SERIES.iter().find(|(source, _)| *source == series)
            {
                latencies.measured.get_mut(*warmup_series).add_sample(duration);
            }
            if series == Series::Hold {
                latencies.faults.add_hold(history, timing);
            }
            if has_timeline && TIMELINE_COLUMNS.contains(&series) {
                let index = (timing.scheduled_at - schedule.load_start).div_duration_f64(TIMELINE_INTERVAL) as usize;
                let rounded = TIMELINE_RESOLUTION * duration.div_duration_f64(TIMELINE_RESOLUTION).round() as u32;
                latencies.timeline.entry((index, series)).or_default().add_sample(rounded);
            }
        };
        let faulted_address = history.faults.first().and_then(|fault| fault.node_address.as_ref());
        let add_write = |latencies: &mut Self, record: WriteRecord| {
            let (client, timing) = (&history.clients[record.client_index], &record.timing);
            if client.schedule.is_some() {
                let node_addresses = client.node_address.as_ref().zip(faulted_address);
                for &series in classify_write(&record, node_addresses.is_some_and(|(own, faulted)| own != faulted)) {
                    add_sample(latencies, series, timing, timing.completed_at);
                }
                add_sample(latencies, Series::GeneratorLag, timing, timing.started_at);
            }
        };
        let mut latencies = history.fold_writes(add_write, Self::merge)?;
        let mut seat_writes = None;
        for record in history.reads.iter().filter(|record| !matches!(record.result, ReadResult::Failed)) {
            let timing = &record.timing;
            for &series in classify_read(record.kind) {
                add_sample(&mut latencies, series, timing, timing.completed_at);
            }
            if let ReadResult::Page(page) = &record.result
                && page.is_strong
                && record.kind.is_load()
            {
                let seat_writes = match &seat_writes {
                    Some(seat_writes) => seat_writes,
                    None => seat_writes.insert(SeatWrites::load(history)?),
                };
                let is_contended = seat_writes.has_concurrent_write(&page.range, timing);
                let series = if is_contended { Series::ContendedRead } else { Series::UncontendedRead };
                add_sample(&mut latencies, series, timing, timing.completed_at);
            }
        }
        Ok(latencies)
    }

    /// For holds and for orders: from the start of the cool-down to the end of its last interval in which most were
    /// delayed in comparison with the warm-up, or none was answered. `None` if it has no such interval.
    pub fn find_recovery_durations(&self, history: &History) -> [Option<Duration>; 2] {
        let schedule = history.get_schedule();
        let interval_count = (schedule.end - schedule.load_start).div_duration_f64(TIMELINE_INTERVAL) as u32;
        WARMUP_SERIES.map(|(series, warmup_series)| {
            let max_ms = self.measured.summarize_series(warmup_series).p50_ms * DELAY_FACTOR;
            let find_samples = |index: u32| self.timeline.get(&(index as usize, series));
            let is_delayed =
                |index: &u32| find_samples(*index).is_none_or(|samples| samples.summarize().p50_ms > max_ms);
            let last_index = (0..interval_count).rfind(is_delayed)?;
            (TIMELINE_INTERVAL * (last_index + 1)).checked_sub(schedule.measure_end - schedule.load_start)
        })
    }

    fn merge(mut self, other: Self) -> Self {
        self.measured.0.iter_mut().zip(other.measured.0).for_each(|(own, other)| own.merge(other));
        self.faults.merge(other.faults);
        other.timeline.into_iter().for_each(|(key, other)| self.timeline.entry(key).or_default().merge(other));
        self
    }
}

/// CSV with one row for each 100 ms of scheduled start time, warm-up included.
pub fn format_timeline(history: &History, latencies: &Latencies, resources: &[ResourceSample]) -> String {
    let schedule = history.get_schedule();
    let interval_count = (schedule.end - schedule.load_start).div_duration_f64(TIMELINE_INTERVAL).ceil() as usize;
    let mut text = "time_s".to_owned();
    for (_, name) in Series::ALL.iter().filter(|(series, _)| TIMELINE_COLUMNS.contains(series)) {
        text += &format!(",{name}_count,{name}_p50_ms,{name}_p99_ms,{name}_max_ms");
    }
    text += ",node_max_rss_mib,bucket_object_count,fault\n";
    for index in 0..interval_count {
        let offset = TIMELINE_INTERVAL * index as u32;
        let (start, end) = (schedule.load_start + offset, schedule.load_start + offset + TIMELINE_INTERVAL);
        text += &format!("{:.1}", offset.as_secs_f64());
        for series in TIMELINE_COLUMNS {
            let summary = latencies.timeline.get(&(index, series)).map(Distribution::summarize);
            let Summary { count, p50_ms, p99_ms, max_ms, .. } = summary.unwrap_or_default();
            text += &format!(",{count},{p50_ms:.1},{p99_ms:.1},{max_ms:.1}");
        }
        let usage = resources[..resources.partition_point(|sample| sample.time < end)].last().map(|sample| {
            let nodes = &sample.processes[..sample.processes.len() - 1];
            format!("{},{}", nodes.iter().map(|node| node.resident_bytes >> 20).max().unwrap_or(0), sample.object_count)
        });
        let fault = history.faults.iter().find(|fault| fault.started_at < end && start <= fault.ended_at);
        text += &format!(",{},{}\n", usage.as_deref().unwrap_or(","), fault.map_or("", |fault| &fault.name));
    }
    text
}

fn classify_read(kind: ReadKind) -> &'static [Series] {
    match kind {
        ReadKind::Probe => &[],
        ReadKind::SeatMap => &[Series::Read, Series::SeatMapRead],
        ReadKind::FreshOrder => &[Series::Read, Series::FreshOrderRead],
        ReadKind::OldOrder => &[Series::Read, Series::OldOrderRead],
        ReadKind::Scraper => &[Series::ScraperRead],
    }
}

fn classify_write(record: &WriteRecord, is_on_surviving_node: bool) -> &'static [Series] {
    match (record.write, record.result) {
        (_, WriteResult::Refused | WriteResult::Unknown) => &[Series::FailedWrite],
        (Write::Order(_), _) if is_on_surviving_node => &[Series::Order, Series::SurvivingOrder],
        (Write::Order(_), _) => &[Series::Order],
        (Write::Import(_), _) => &[Series::Import],
        (Write::Confirm { .. } | Write::Renew { ttl_ms: None, .. }, _) => &[Series::FollowUp, Series::Confirmation],
        (Write::Renew { .. } | Write::Release(_), _) => &[Series::FollowUp],
        (_, WriteResult::Rejected(_)) => &[Series::Hold, Series::RejectedHold],
        _ => &[Series::Hold, Series::GrantedHold],
    }
}
