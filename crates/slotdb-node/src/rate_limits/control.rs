//! Derives a share, the CPU time a second that one flow may use, from the delays that a hold would meet.

use std::time::Duration;

/// A queue is late if most of its samples in a round exceed this.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(4);
/// With less load, in cores, the node's own requests are not the cause of a delay.
pub(super) const MIN_LOAD: f64 = 0.2;
/// Below this utilization, a delay is that of the machine's scheduler or hypervisor, and less load would not end it.
const SATURATED_UTILIZATION: f64 = 0.85;
/// The share does not fall while the typical flow has this multiple of it.
const MAX_LAG_FACTOR: f64 = 4.0;
/// The share falls by this much, and by as much for each doubling of the delay, to at least `MIN_DECREASE_RATIO`.
const DECREASE_STEP: f64 = 0.1;
const MIN_DECREASE_RATIO: f64 = 0.5;
/// A queue whose delay has fallen to this fraction is draining.
const DRAINING_RATIO: f64 = 0.75;
/// The share grows by this part of what the utilization lacks of saturation, since clients follow about as many rounds
/// later, and by at least `MIN_GROWTH`.
const GROWTH_DIVISOR: f64 = 3.0;
const MIN_GROWTH: f64 = 1.0 / 48.0;
/// A share of this multiple of the typical flow's load limits nothing.
const UNLIMITED_FACTOR: f64 = 16.0;

/// The measurements of one round. A load is CPU time a second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Round {
    /// The highest mean delay of a late queue.
    pub delay: Option<Duration>,
    /// The highest share of the time that a thread had work, or that the process used its cores.
    pub utilization: f64,
    pub total_load: f64,
    /// The mean load of the flows, weighted by their load.
    pub typical_load: f64,
}

#[derive(Default)]
pub(super) struct ShareControl {
    /// `None` is no limit.
    share: Option<f64>,
    previous_delay: Option<Duration>,
}

impl ShareControl {
    pub fn compute_share(&mut self, round: Round) -> Option<f64> {
        let delay = round.delay.filter(|_| round.total_load >= MIN_LOAD && round.utilization >= SATURATED_UTILIZATION);
        match (delay, std::mem::replace(&mut self.previous_delay, delay), self.share) {
            (None, _, None) => {}
            // One stall makes one round late.
            (Some(_), None, None) => {}
            (Some(delay), Some(previous), _) if delay < previous.mul_f64(DRAINING_RATIO) => {}
            // The flows have yet to hear of the last decreases, or had sent their requests before.
            (Some(_), _, Some(share)) if share * MAX_LAG_FACTOR < round.typical_load => {}
            (Some(delay), _, share) => {
                let step_count = 1.0 + delay.div_duration_f64(TARGET_DELAY).log2().max(0.0);
                let start = share.unwrap_or(f64::MAX).min(round.typical_load);
                self.share = Some(start * (1.0 - DECREASE_STEP * step_count).max(MIN_DECREASE_RATIO));
            }
            (None, _, Some(share)) => {
                let share =
                    share * (1.0 + ((SATURATED_UTILIZATION - round.utilization) / GROWTH_DIVISOR).max(MIN_GROWTH));
                // A round without requests says nothing about the flows, which may be waiting.
                let max_share = if round.total_load > 0.0 { round.typical_load * UNLIMITED_FACTOR } else { 1.0 };
                self.share = (share < max_share).then_some(share);
            }
        }
        self.share
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ROUND_SECONDS: f64 = 0.1;
    const BUYER_LOAD: f64 = 100e-6;

    /// 2,000 buyers and 1,000 scrapers share one core, and follow the share two rounds late. Returns the share, the load
    /// and the queue's delay in each round.
    fn run_rounds(scraper_loads: impl Iterator<Item = f64>) -> Vec<(Option<f64>, f64, Duration)> {
        let (mut control, mut shares, mut queue_seconds) = (ShareControl::default(), VecDeque::from([None; 2]), 0.0);
        let run_round = |scraper_load: f64| {
            let share: Option<f64> = shares.pop_front().unwrap();
            let [buyer, scraper] = [BUYER_LOAD, scraper_load].map(|load| load.min(share.unwrap_or(f64::MAX)));
            let total_load = 2000.0 * buyer + 1000.0 * scraper;
            let typical_load = (2000.0 * buyer * buyer + 1000.0 * scraper * scraper) / total_load;
            queue_seconds = f64::max(queue_seconds + (total_load - 1.0) * ROUND_SECONDS, 0.0);
            let delay = Duration::from_secs_f64(queue_seconds);
            let late_delay = (delay > TARGET_DELAY).then_some(delay);
            let utilization = if queue_seconds > 0.0 { 1.0 } else { total_load };
            shares.push_back(control.compute_share(Round { delay: late_delay, utilization, total_load, typical_load }));
            (share, total_load, delay)
        };
        scraper_loads.map(run_round).collect()
    }

    #[test]
    fn scrapers_get_the_spare_capacity_behind_a_short_queue_and_the_limit_ends_with_them() {
        let rounds = run_rounds((0..400).map(|index| if index < 300 { 4000e-6 } else { 0.0 }));
        let steady = &rounds[100..300];
        let mean_load = steady.iter().map(|(_, load, _)| load).sum::<f64>() / steady.len() as f64;
        let max_delay = steady.iter().map(|(.., delay)| *delay).max().unwrap();
        assert!(mean_load > 0.65 && max_delay.as_millis() < 50, "{mean_load} at {max_delay:?}");
        assert!(steady.iter().all(|(share, ..)| share.is_some_and(|share| share > BUYER_LOAD)));
        assert!(rounds[350..].iter().all(|(share, ..)| share.is_none()));
    }

    #[test]
    fn limit_needs_two_late_rounds_of_a_node_that_its_requests_saturate() {
        let late = Round { delay: Some(Duration::from_secs(1)), utilization: 1.0, total_load: 1.0, typical_load: 0.1 };
        let (prompt, small) = (Round { delay: None, ..late }, Round { total_load: MIN_LOAD / 2.0, ..late });
        let mut control = ShareControl::default();
        let half_idle = Round { utilization: 0.5, ..late };
        let shares =
            [late, prompt, small, small, half_idle, half_idle, late, late].map(|round| control.compute_share(round));
        assert_eq!(shares, [None, None, None, None, None, None, None, Some(0.05)]);
        let shares = [half_idle; 40].map(|round| control.compute_share(round));
        assert!(shares[7] > Some(late.typical_load) && shares[39].is_none(), "{shares:?}");
    }
}
