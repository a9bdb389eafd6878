//! Keeps the node's threads and links prompt by limiting the rates of the requests that can wait: reads and bulk writes.
//!
//! The reads of a connection are one flow, and its bulk writes another. While a queue on the path of a hold is late, every
//! flow gets the same share of CPU time, so those that use the most wait. They wait in their clients, where they cost the
//! node nothing and delay no ping. See `journal/rate-limits.md`.

mod connection;
mod control;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotdb_net::PreciseTimer;

pub use self::connection::ConnectionRates;
use self::control::{MIN_LOAD, Round, ShareControl, TARGET_DELAY};
use crate::context::Context;

/// A client hears of a change with its next response, which takes about this long.
const ROUND_DURATION: Duration = Duration::from_millis(100);
/// Without a limit, a round with twice the target delay ends after this fraction of it. Clients must hear of a sudden
/// overload before their pings time out.
const SHORT_ROUND_DIVISOR: u32 = 4;
/// Of each runtime, in a round with at least `MIN_PROBED_LOAD`. Any other round has one.
const PROBE_COUNT: u32 = 16;
const MIN_PROBED_LOAD: f64 = MIN_LOAD / 8.0;
/// A flow may always have one write unanswered, so a lower credit limit does not slow thousands of small flows.
const MIN_EFFECTIVE_CREDIT_LIMIT: u64 = 16 << 10;
const NANOSECONDS_PER_SECOND: f64 = 1e9;

#[derive(Default)]
pub struct RateControl {
    /// The bits of an `f64`, which is 0 without a limit.
    read_share: AtomicU64,
    bulk_share: AtomicU64,
    /// Of this round: the CPU time of the flows, and the sum of each part of it times the load of its flow.
    cost_ns: AtomicU64,
    weighted_cost_ns: AtomicU64,
    /// `None` on a node that limits nothing.
    round: Mutex<Option<RoundState>>,
}

struct RoundState {
    started_at: Instant,
    /// Of each probed runtime, then of the node's thread and of its link.
    samples: Vec<DelaySamples>,
    credit_limit: u64,
    read_control: ShareControl,
    bulk_control: ShareControl,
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

impl RateControl {
    /// The cores that the reads of a connection may use, and those for its bulk writes.
    pub fn get_shares(&self) -> [Option<f64>; 2] {
        [&self.read_share, &self.bulk_share]
            .map(|bits| Some(f64::from_bits(bits.load(Relaxed))).filter(|share| *share > 0.0))
    }

    fn record_cost(&self, cpu_seconds: f64, flow_load: f64) {
        self.cost_ns.fetch_add((cpu_seconds * NANOSECONDS_PER_SECOND) as u64, Relaxed);
        self.weighted_cost_ns.fetch_add((cpu_seconds * NANOSECONDS_PER_SECOND * flow_load).ceil() as u64, Relaxed);
    }

    /// `input_delay` is how long requests have waited for the node's thread.
    pub fn record_node_sample(&self, input_delay: Duration, link_delay: Duration, credit_limit: u64) {
        if let Some(round) = &mut *self.round.lock()
            && let [.., input, link] = &mut round.samples[..]
        {
            input.add_sample(input_delay);
            link.add_sample(link_delay);
            round.credit_limit = credit_limit;
        }
    }

    /// Ends the round if that is due. Returns the time until the next probe.
    fn record_probe(&self, runtime_index: usize, delay: Duration) -> Duration {
        let mut round = self.round.lock();
        let round = round.as_mut().expect("a node with probes has rounds");
        round.samples[runtime_index].add_sample(delay);
        let (duration, delay) =
            (round.started_at.elapsed(), round.samples.iter().filter_map(DelaySamples::find_late_delay).max());
        let is_sudden = delay > Some(TARGET_DELAY * 2) && self.get_shares() == [None; 2];
        if duration >= if is_sudden { ROUND_DURATION / SHORT_ROUND_DIVISOR } else { ROUND_DURATION } {
            self.end_round(round, duration, delay);
        }
        round.probe_interval
    }

    fn end_round(&self, state: &mut RoundState, duration: Duration, delay: Option<Duration>) {
        let [cost, weighted_cost] = [&self.cost_ns, &self.weighted_cost_ns].map(|sum| sum.swap(0, Relaxed) as f64);
        let round =
            Round { delay, total_load: cost / duration.as_nanos() as f64, typical_load: weighted_cost / cost.max(1.0) };
        let is_leader_late = std::mem::replace(&mut state.credit_limit, u64::MAX) < MIN_EFFECTIVE_CREDIT_LIMIT;
        let bulk_round = Round { delay: delay.max(is_leader_late.then_some(TARGET_DELAY)), ..round };
        let [read_share, bulk_share] =
            [state.read_control.compute_share(round), state.bulk_control.compute_share(bulk_round)];
        if bulk_round.delay.is_some() || read_share.or(bulk_share).is_some() {
            tracing::debug!(?round, is_leader_late, read_share, bulk_share, "a round of the rate limits has ended");
        }
        self.read_share.store(read_share.unwrap_or(0.0).to_bits(), Relaxed);
        self.bulk_share.store(bulk_share.unwrap_or(0.0).to_bits(), Relaxed);
        state.started_at += duration;
        state.samples.fill(DelaySamples::default());
        state.probe_interval = ROUND_DURATION / if round.total_load < MIN_PROBED_LOAD { 1 } else { PROBE_COUNT };
    }
}

/// An embedded node limits nothing, since its program's tasks share its threads.
pub fn start_probes(context: &Arc<Context>) {
    if context.runtimes.connections.is_empty() {
        return;
    }
    let runtimes = Vec::from_iter(context.runtimes.connections.iter().chain([&context.runtimes.client]));
    let control = &context.clients.rate_control;
    *control.round.lock() = Some(RoundState {
        started_at: Instant::now(),
        samples: vec![DelaySamples::default(); runtimes.len() + 2],
        credit_limit: u64::MAX,
        read_control: ShareControl::default(),
        bulk_control: ShareControl::default(),
        probe_interval: ROUND_DURATION,
    });
    for (index, runtime) in runtimes.into_iter().enumerate() {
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
