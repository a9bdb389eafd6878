//! Keeps the node's threads prompt by limiting the rates of the requests that can wait: reads and bulk writes.
//!
//! The reads of a connection are one flow, and its bulk writes another. While the node is saturated and late, every
//! flow gets the same share of CPU time, so those that use the most wait. They wait in their clients, where they cost the
//! node nothing and delay no ping. See `journal/rate-limits.md`.

mod connection;
mod control;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use slotdb_net::PreciseTimer;
use tokio::runtime::Handle;

pub use self::connection::ConnectionRates;
use self::control::{MIN_LOAD, Round, ShareControl, TARGET_DELAY};
use crate::context::Context;
use crate::statistics::Statistics;

/// A client hears of a change with its next response, which takes about this long.
const ROUND_DURATION: Duration = Duration::from_millis(100);
/// Without a limit, a round with twice the target delay ends after this fraction of it. Clients must hear of a sudden
/// overload before their pings time out.
const SHORT_ROUND_DIVISOR: u32 = 2;
/// Of each runtime, in a round with at least `MIN_PROBED_LOAD`. Any other round has one.
const PROBE_COUNT: u32 = 16;
const MIN_PROBED_LOAD: f64 = MIN_LOAD / 8.0;
const NANOSECONDS_PER_SECOND: f64 = 1e9;

#[derive(Default)]
pub struct RateControl {
    /// The bits of an `f64`, which is 0 without a limit.
    share: AtomicU64,
    /// Of this round: the CPU time of the flows, and the sum of each part of it times the load of its flow.
    cost_ns: AtomicU64,
    weighted_cost_ns: AtomicU64,
    /// `None` on a node that limits nothing.
    round: Mutex<Option<RoundState>>,
}

struct Threads {
    runtimes: Vec<Handle>,
    statistics: Arc<Statistics>,
    core_count: u32,
}

struct RoundState {
    started_at: Instant,
    threads: Threads,
    /// The result of [`Threads::list_busy_durations`] at `started_at`.
    busy_durations: Vec<Duration>,
    /// Of each runtime, and then of the node's thread.
    samples: Vec<DelaySamples>,
    control: ShareControl,
    probe_interval: Duration,
}

#[derive(Clone, Copy, Default)]
struct DelaySamples {
    count: u32,
    late_count: u32,
    sum: Duration,
}

impl DelaySamples {
    fn add_sample(&mut self, delay: Duration) {
        self.count += 1;
        self.late_count += u32::from(delay > TARGET_DELAY);
        self.sum += delay;
    }

    /// The mean, if most samples were late.
    fn find_late_delay(&self) -> Option<Duration> {
        (self.late_count * 2 > self.count).then(|| self.sum / self.count)
    }
}

impl Threads {
    /// The totals for a mean thread of each runtime, for the node's thread, and for a mean core. That of a thread includes
    /// the time for which it was preempted, but not its wake-ups.
    fn list_busy_durations(&self) -> Vec<Duration> {
        let get_mean_duration = |runtime: &Handle| {
            let (metrics, thread_count) = (runtime.metrics(), runtime.metrics().num_workers());
            (0..thread_count).map(|index| metrics.worker_total_busy_duration(index)).sum::<Duration>()
                / thread_count as u32
        };
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("CPU time is not negative");
        let node_duration = self.statistics.node_thread_busy.get_total();
        self.runtimes.iter().map(get_mean_duration).chain([node_duration, cpu_time / self.core_count]).collect()
    }
}

impl RateControl {
    /// The cores that one flow may use.
    pub fn get_share(&self) -> Option<f64> {
        Some(f64::from_bits(self.share.load(Relaxed))).filter(|share| *share > 0.0)
    }

    fn record_cost(&self, cpu_seconds: f64, flow_load: f64) {
        self.cost_ns.fetch_add((cpu_seconds * NANOSECONDS_PER_SECOND) as u64, Relaxed);
        self.weighted_cost_ns.fetch_add((cpu_seconds * NANOSECONDS_PER_SECOND * flow_load).ceil() as u64, Relaxed);
    }

    /// `delay` is how long requests have waited for the node's thread.
    pub fn record_input_delay(&self, delay: Duration) {
        if let Some(samples) = self.round.lock().as_mut().and_then(|round| round.samples.last_mut()) {
            samples.add_sample(delay);
        }
    }

    /// Ends the round if that is due. Returns the time until the next probe.
    fn record_probe(&self, runtime_index: usize, delay: Duration) -> Duration {
        let mut round = self.round.lock();
        let round = round.as_mut().expect("a node with probes has rounds");
        round.samples[runtime_index].add_sample(delay);
        let (duration, delay) =
            (round.started_at.elapsed(), round.samples.iter().filter_map(DelaySamples::find_late_delay).max());
        let is_sudden = delay > Some(TARGET_DELAY * 2) && self.get_share().is_none();
        if duration >= if is_sudden { ROUND_DURATION / SHORT_ROUND_DIVISOR } else { ROUND_DURATION } {
            self.end_round(round, duration, delay);
        }
        round.probe_interval
    }

    fn end_round(&self, state: &mut RoundState, duration: Duration, delay: Option<Duration>) {
        let [cost, weighted_cost] = [&self.cost_ns, &self.weighted_cost_ns].map(|sum| sum.swap(0, Relaxed) as f64);
        let busy_durations = state.threads.list_busy_durations();
        let increases =
            busy_durations.iter().zip(&state.busy_durations).map(|(total, previous)| total.saturating_sub(*previous));
        let round = Round {
            delay,
            utilization: increases.max().unwrap_or_default().div_duration_f64(duration),
            total_load: cost / duration.as_nanos() as f64,
            typical_load: weighted_cost / cost.max(1.0),
        };
        let share = state.control.compute_share(round);
        if delay.is_some() || share.is_some() {
            tracing::debug!(?round, share, "a round of the rate limits has ended");
        }
        self.share.store(share.unwrap_or(0.0).to_bits(), Relaxed);
        (state.started_at, state.busy_durations) = (state.started_at + duration, busy_durations);
        state.samples.fill(DelaySamples::default());
        state.probe_interval = ROUND_DURATION / if round.total_load < MIN_PROBED_LOAD { 1 } else { PROBE_COUNT };
    }
}

/// An embedded node limits nothing, since its program's tasks share its threads.
pub fn start_probes(context: &Arc<Context>) {
    if context.runtimes.connections.is_empty() {
        return;
    }
    let runtimes = Vec::from_iter(context.runtimes.connections.iter().chain([&context.runtimes.client]).cloned());
    let (control, core_count) =
        (&context.clients.rate_control, std::thread::available_parallelism().map_or(1, usize::from) as u32);
    let threads = Threads { runtimes: runtimes.clone(), statistics: context.statistics.clone(), core_count };
    *control.round.lock() = Some(RoundState {
        started_at: Instant::now(),
        busy_durations: threads.list_busy_durations(),
        samples: vec![DelaySamples::default(); runtimes.len() + 1],
        threads,
        control: ShareControl::default(),
        probe_interval: ROUND_DURATION,
    });
    for (index, runtime) in runtimes.iter().enumerate() {
        context.spawn_task(runtime, probe_runtime(control.clone(), index));
    }
}

/// The expiry of a timer waits for the core and for other tasks as a request on a socket does.
async fn probe_runtime(control: Arc<RateControl>, runtime_index: usize) {
    let (mut timer, mut interval) = (PreciseTimer::create(), ROUND_DURATION);
    loop {
        let due_at = Instant::now() + interval;
        timer.sleep(interval).await;
        interval = control.record_probe(runtime_index, due_at.elapsed());
    }
}
