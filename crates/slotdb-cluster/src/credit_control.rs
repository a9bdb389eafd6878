//! The leader's credit limit: the cost that one connection may have unanswered in one flow.
//!
//! Every connection has the same limit, so under overload those that use the most wait and the others do
//! not. A flow's unanswered cost is its rate times its latency. So when the queueing delay has exceeded its target for a
//! whole PUT, the limit becomes the largest flow's cost times the ratio of the target latency to the present one.
//! Otherwise it grows, slowly at first. See `journal/credits.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::time::Instant;
use slotdb_format::wire::MAX_CREDIT_LIMIT;
use slotdb_log::MAX_LINK_DELAY;

use crate::node::io::PeerLink;
use crate::wire::{CreditUsage, MIN_CLUSTER_COST};

/// The n-th increase after a decrease is n times this fraction, up to a doubling.
const GROWTH_STEP: f64 = 1.0 / 32.0;
const MIN_DECREASE_RATIO: f64 = 0.5;

/// What the leader has measured at one time.
#[derive(Clone, Copy)]
pub(crate) struct LoadSample {
    /// How long submissions wait for the sequencer.
    pub queue_delay: Duration,
    /// How long messages queue on the way between the leader and a follower, and back.
    pub link_delay: Duration,
    pub put_latency: Duration,
    /// Checkpoints or costly submissions hold three quarters of the memory that they may, or loads all of theirs.
    pub is_memory_low: bool,
}

pub(crate) struct CreditControl {
    /// It can be far below the cost of one write.
    limit: f64,
    /// The next change waits until the previous one can show in the samples.
    next_change_at: Instant,
    /// Since when every sample has exceeded the target.
    queueing_since: Option<Instant>,
    /// Since the last decrease.
    increase_count: u32,
    /// The highest that each node has reported since the last change. `None` is this node.
    usages: BTreeMap<Option<PeerLink>, CreditUsage>,
}

impl CreditControl {
    /// `limit` is the previous leader's, so a failover neither starts slowly nor ends the control of an overload.
    pub fn new(now: Instant, limit: usize) -> Self {
        Self {
            limit: limit as f64,
            next_change_at: now,
            queueing_since: None,
            increase_count: 1,
            usages: BTreeMap::new(),
        }
    }

    pub fn get_limit(&self) -> usize {
        self.limit as usize
    }

    pub fn record_usage(&mut self, link: Option<PeerLink>, usage: CreditUsage) {
        let highest = self.usages.entry(link).or_insert(usage);
        highest.pending_cost = highest.pending_cost.max(usage.pending_cost);
        highest.largest_flow_cost = highest.largest_flow_cost.max(usage.largest_flow_cost);
    }

    pub fn record_sample(&mut self, now: Instant, sample: LoadSample) {
        let (put_latency, target_delay) = (sample.put_latency, (sample.put_latency / 2).max(MAX_LINK_DELAY));
        // Up to `MAX_LINK_DELAY`, a link carries repeats of slots, which it must lose before it loses writes.
        let delay = sample.queue_delay + sample.link_delay.saturating_sub(MAX_LINK_DELAY);
        let delay = if sample.is_memory_low { delay.max(target_delay * 2) } else { delay };
        self.queueing_since = (delay > target_delay).then(|| self.queueing_since.unwrap_or(now));
        if now < self.next_change_at || self.queueing_since.is_some_and(|since| now - since < put_latency) {
            return;
        }
        let usages = std::mem::take(&mut self.usages);
        let is_loaded = usages.values().map(|usage| usage.pending_cost).sum::<usize>() > MIN_CLUSTER_COST;
        let limit = match usages.values().map(|usage| usage.largest_flow_cost).max() {
            Some(largest_flow_cost) if delay > target_delay && is_loaded => {
                let ratio = (put_latency + target_delay).div_duration_f64(put_latency + delay);
                // The writes that are sent now show their delay only when they have committed.
                (self.increase_count, self.next_change_at) = (0, now + (put_latency + delay) * 2);
                self.limit.min(largest_flow_cost as f64) * ratio.max(MIN_DECREASE_RATIO)
            }
            _ => {
                // A link that serves its connections in turn shows a message only a small part of its queue.
                let previous_count = if sample.link_delay > MAX_LINK_DELAY { 0 } else { self.increase_count };
                (self.increase_count, self.next_change_at) =
                    (previous_count.saturating_add(1), now + put_latency + target_delay);
                self.limit * (1.0 + GROWTH_STEP * f64::from(self.increase_count)).min(2.0)
            }
        };
        let limit = limit.clamp(1.0, MAX_CREDIT_LIMIT as f64);
        if std::mem::replace(&mut self.limit, limit) != limit {
            tracing::debug!(limit, ?put_latency, ?delay, "the credit limit has changed");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PUT_LATENCY_MS: usize = 55;
    /// Of each flow, in each millisecond.
    const CAPACITY_COST: usize = 4000;

    /// 100 equal flows offer `offered_cost` in each millisecond for 20 s to a sequencer, which stops during `stall_ms`.
    /// Returns the share of the capacity that was used, the longest delay of the last 10 s, and the most that a flow
    /// has kept back.
    fn run_flows(offered_cost: usize, stall_ms: std::ops::Range<u64>) -> (f64, Duration, usize) {
        let mut control = CreditControl::new(Instant(0), MAX_CREDIT_LIMIT);
        let (mut held_cost, mut queued_cost, mut committing) = (0, 0, VecDeque::from([0; PUT_LATENCY_MS]));
        let (mut answered_cost, mut longest_delay, mut most_held_cost) = (0, Duration::ZERO, 0);
        for time_ms in 0..20_000 {
            answered_cost += committing.pop_front().unwrap();
            let unanswered_cost = queued_cost + committing.iter().sum::<usize>();
            let sent_cost = (held_cost + offered_cost).min(control.get_limit().saturating_sub(unanswered_cost));
            (held_cost, queued_cost) = (held_cost + offered_cost - sent_cost, queued_cost + sent_cost);
            most_held_cost = most_held_cost.max(held_cost);
            let sequenced_cost = if stall_ms.contains(&time_ms) { 0 } else { queued_cost.min(CAPACITY_COST) };
            queued_cost -= sequenced_cost;
            committing.push_back(sequenced_cost);
            if sequenced_cost > 0 {
                let queue_delay = Duration::from_millis((queued_cost / CAPACITY_COST) as u64);
                let put_latency = Duration::from_millis(PUT_LATENCY_MS as u64);
                let largest_flow_cost = unanswered_cost + sent_cost;
                control.record_usage(None, CreditUsage { pending_cost: largest_flow_cost * 100, largest_flow_cost });
                control.record_sample(
                    Instant(time_ms * 1000),
                    LoadSample { queue_delay, link_delay: Duration::ZERO, put_latency, is_memory_low: false },
                );
                longest_delay = if time_ms < 10_000 { Duration::ZERO } else { longest_delay.max(queue_delay) };
            }
        }
        (answered_cost as f64 / (CAPACITY_COST * 20_000) as f64, longest_delay, most_held_cost)
    }

    #[test]
    fn overload_uses_the_capacity_with_a_short_queue() {
        for factor in [2, 10] {
            let (utilization, longest_delay, _) = run_flows(CAPACITY_COST * factor, 0..0);
            assert!(utilization > 0.98 && longest_delay.as_millis() < 60, "{utilization} at {longest_delay:?}");
        }
    }

    #[test]
    fn stall_at_half_load_holds_back_less_than_the_stall_itself_did() {
        let (utilization, longest_delay, most_held_cost) = run_flows(CAPACITY_COST / 2, 5000..5200);
        assert!(utilization > 0.49 && longest_delay.is_zero(), "{utilization} at {longest_delay:?}");
        assert!(most_held_cost < CAPACITY_COST / 2 * 200, "most_held_cost is {most_held_cost}");
    }

    #[test]
    fn delay_lowers_the_limit_only_above_the_least_load() {
        let sample = LoadSample {
            queue_delay: Duration::ZERO,
            link_delay: Duration::ZERO,
            put_latency: Duration::ZERO,
            is_memory_low: true,
        };
        let mut control = CreditControl::new(Instant(0), MAX_CREDIT_LIMIT);
        control.record_usage(None, CreditUsage { pending_cost: MIN_CLUSTER_COST, largest_flow_cost: 8000 });
        control.record_sample(Instant(0), sample);
        assert_eq!(control.get_limit(), MAX_CREDIT_LIMIT);
        control.record_usage(None, CreditUsage { pending_cost: MIN_CLUSTER_COST + 1, largest_flow_cost: 8000 });
        control.record_sample(Instant(1_000_000), sample);
        assert_eq!(control.get_limit(), 4000);
    }
}
