//! Summaries of timed requests.

use serde::Serialize;
use slotdb_store::{RequestOutcome, TimedRequest};

#[derive(Clone, Copy, Serialize)]
pub struct Summary {
    pub request_count: usize,
    /// Latencies of the requests that succeeded; 0 if none did.
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub throttled_count: usize,
    pub failed_count: usize,
}

impl Summary {
    pub fn new(requests: &[TimedRequest]) -> Self {
        let select = |outcome| requests.iter().filter(move |request| request.outcome == outcome);
        let mut latencies = Vec::from_iter(select(RequestOutcome::Succeeded).map(|request| request.latency));
        latencies.sort_unstable();
        let get_percentile_ms = |percent: usize| {
            latencies.get(latencies.len() * percent / 100).map_or(0.0, |latency| latency.as_secs_f64() * 1e3)
        };
        Self {
            request_count: requests.len(),
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            throttled_count: select(RequestOutcome::Throttled).count(),
            failed_count: select(RequestOutcome::Failed).count(),
        }
    }
}

/// Spearman's coefficient of the latencies of consecutive requests. Ranks keep one slow request from deciding it.
pub fn compute_correlation(series: &[TimedRequest]) -> f64 {
    let mut order = Vec::from_iter(0..series.len());
    order.sort_unstable_by_key(|index| series[*index].latency);
    let mut centered_ranks = vec![0.0; series.len()];
    for (rank, index) in order.into_iter().enumerate() {
        centered_ranks[index] = rank as f64 - (series.len() - 1) as f64 / 2.0;
    }
    let covariance: f64 = centered_ranks.array_windows().map(|[first, second]| first * second).sum();
    covariance / centered_ranks.iter().map(|rank| rank * rank).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn create_series(get_latency_ms: impl Fn(u64) -> u64) -> Vec<TimedRequest> {
        let latencies = (0..4000).map(get_latency_ms).map(Duration::from_millis);
        latencies.map(|latency| TimedRequest { latency, outcome: RequestOutcome::Succeeded }).collect()
    }

    #[test]
    fn correlation_tells_independent_latencies_from_drifting_ones() {
        assert!(compute_correlation(&create_series(|_| rand::random_range(3000..8000))).abs() < 0.15);
        assert!(compute_correlation(&create_series(|index| 3000 + index % 500)) > 0.95);
    }
}
