//! Measures where a node's time goes, for `slotdb status` and the metrics. See `journal/monitoring.md`.
//!
//! The node's thread and the sequencer do no work for each write. Memory is bounded by the number of connections, and a
//! sampled key is dropped within two windows, so none outlives a purge by more than that.

mod clients;
mod connection;
mod counters;
mod metrics;
mod sampling;
mod stages;
mod store_requests;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::proto::MetricFamily;
use slotdb_format::ids::Position;
use slotdb_format::wire::{NodeStatistics, StoredSizes, WatchStatistics};
use slotdb_store::{CheckpointService, RequestCounts};
use slotdb_txn::Catalog;

pub use self::clients::ClientLabel;
use self::clients::ClientMeters;
pub use self::connection::{RequestMeter, ResponseMeter};
pub use self::counters::convert_histogram;
use self::counters::{DurationCounter, OutcomeCounters};
use self::metrics::{ActivityTotals, create_metrics};
pub use self::sampling::Sample;
use self::sampling::{AccessSamples, Sampler};
use self::stages::StageCounters;
pub use self::stages::StageMeter;
use self::store_requests::StoreRequests;
use self::window::{MAX_REPORTED_TABLES, Window};
use crate::security::Access;

const WINDOW_DURATION: Duration = Duration::from_secs(2);
/// Shorter than the 100 ms period in which Linux enforces a container's CPU limit.
const PROBE_INTERVAL: Duration = Duration::from_millis(25);

pub struct Statistics {
    clients: ClientMeters,
    samples: Arc<AccessSamples>,
    pub outcomes: Arc<OutcomeCounters>,
    pub stages: StageCounters,
    pub store_requests: StoreRequests,
    pub peer_received_bytes: AtomicU64,
    pub node_thread_busy: DurationCounter,
    /// The `late_count` and the `lag` of [`WatchStatistics`].
    pub watch_lag: Mutex<(usize, Duration)>,
    scheduling_delay: DurationCounter,
    started_at: Instant,
    window: Mutex<Arc<Window>>,
    totals: Mutex<ActivityTotals>,
    sizes: Mutex<StoredSizes>,
}

impl Default for Statistics {
    fn default() -> Self {
        Self {
            clients: ClientMeters::default(),
            samples: Arc::default(),
            outcomes: Arc::default(),
            stages: StageCounters::default(),
            store_requests: StoreRequests::default(),
            peer_received_bytes: AtomicU64::new(0),
            node_thread_busy: DurationCounter::default(),
            watch_lag: Mutex::default(),
            scheduling_delay: DurationCounter::default(),
            started_at: Instant::now(),
            window: Mutex::default(),
            totals: Mutex::default(),
            sizes: Mutex::default(),
        }
    }
}

impl Statistics {
    pub fn create_meters(&self, label: Arc<ClientLabel>) -> (RequestMeter, ResponseMeter) {
        let (client, create_sampler) = (self.clients.create_meter(label), || Sampler::new(self.samples.clone()));
        let requests = RequestMeter::new(client.clone(), create_sampler());
        (requests, ResponseMeter { client, sampler: create_sampler(), outcomes: self.outcomes.clone() })
    }

    /// Leaves `flow` and `write_durations` for the caller to fill in.
    pub fn create_report(
        &self,
        counts: RequestCounts,
        access: &Access,
        catalog: Option<&Catalog>,
        writer_hashes: &[u64],
    ) -> NodeStatistics {
        let window = self.window.lock().clone();
        let (rejection_counts, refusal_counts) = self.outcomes.get_counts();
        let (late_count, lag) = *self.watch_lag.lock();
        NodeStatistics {
            watches: WatchStatistics { late_count: late_count as u64, lag, ..window.describe_watches(access) },
            uptime: self.started_at.elapsed(),
            stages: self.stages.get_stages(),
            store_operations: self.store_requests.get_operations(),
            oldest_store_request_age: self.store_requests.get_oldest_age(),
            cache_miss_count: counts.cache_miss_count,
            cache_miss_duration: counts.cache_miss_duration,
            downloaded_bytes: counts.downloaded_bytes,
            peer_received_bytes: self.peer_received_bytes.load(Relaxed),
            scheduling_delay: self.scheduling_delay.get_total(),
            node_thread_busy_duration: self.node_thread_busy.get_total(),
            sequencer_busy_duration: self.stages.sequencer_busy.get_total(),
            rejection_counts,
            refusal_counts,
            sizes: self.sizes.lock().clone(),
            recent: window.describe_activity(access, catalog, writer_hashes),
            ..NodeStatistics::default()
        }
    }

    /// `report` is that for a caller that may read every table.
    pub fn create_metrics(&self, report: &NodeStatistics) -> prometheus::Result<Vec<MetricFamily>> {
        create_metrics(report, &self.totals.lock(), [&self.store_requests.durations, &self.stages.histograms.0])
    }

    /// Closes one window after another, and measures the tables of each new checkpoint.
    pub async fn collect_windows(self: Arc<Self>, checkpoints: CheckpointService, get_position: impl Fn() -> Position) {
        let mut start_position = Position(0);
        let (mut started_at, mut measured_number) = (self.started_at, None);
        loop {
            let record = checkpoints.get_newest_record();
            if measured_number.replace(record.number) != Some(record.number) {
                match slotdb_store::estimate_sizes(&record, MAX_REPORTED_TABLES) {
                    Ok(sizes) => *self.sizes.lock() = sizes,
                    Err(error) => tracing::warn!(%error, "cannot measure the tables of a checkpoint"),
                }
            }
            drop(record);
            tokio::time::sleep_until((started_at + WINDOW_DURATION).into()).await;
            let duration = started_at.elapsed();
            started_at += duration;
            let (clients, writer_costs) = (self.clients.take_activity(), self.stages.take_writer_costs());
            let end_position = get_position();
            let mut window = Window::new(duration, self.samples.take_counts(), clients, writer_costs);
            window.start_position = std::mem::replace(&mut start_position, end_position);
            window.watch_counts = self.clients.count_watches();
            self.totals.lock().add_window(&window);
            *self.window.lock() = Arc::new(window);
        }
    }

    /// Run it on the threads that serve clients. They are late if the process gets no core, or if they are saturated.
    pub async fn probe_scheduling_delay(self: Arc<Self>) {
        loop {
            let deadline = Instant::now() + PROBE_INTERVAL;
            tokio::time::sleep_until(deadline.into()).await;
            self.scheduling_delay.add_duration(deadline.elapsed());
        }
    }
}
