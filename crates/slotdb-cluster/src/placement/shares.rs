//! How the leader divides the clients among the nodes.
//!
//! A client of the leader saves a round trip, so the leader gathers clients while no message queues at it. Otherwise
//! the load is spread, and the leader's log counts as load: a follower forwards many writes in one message, which costs
//! the leader far fewer packets and system calls than their clients do.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::time::Instant;

use super::queueing::QUEUE_THRESHOLD;
use crate::node::io::PeerLink;
use crate::wire::{LINK_TIMEOUT, LoadReport};

/// The followers' weight falls to 0 in this many rounds without a queue, and recovers in this many with one.
const DECREASE_ROUND_COUNT: f64 = 64.0;
const INCREASE_ROUND_COUNT: f64 = 8.0;
/// The leader gets more than its balanced share only up to this many clients. They all reconnect when it fails, and each
/// hundred delays the slowest write by about 6 ms.
const MAX_GATHERED_COUNT: f64 = 64.0;
/// Ordering and sending the log takes about as much CPU time and bandwidth as serving this fraction of all clients.
const LOG_LOAD_SHARE: f64 = 0.125;

/// The most clients that the leader of `follower_count` followers keeps even if none of those asks for more. Under overload
/// they stop reporting, and their clients would gather at the node that all writes wait for.
pub(super) fn get_max_leader_count(follower_count: usize) -> usize {
    if follower_count as f64 * LOG_LOAD_SHARE >= 1.0 { 4 * MAX_GATHERED_COUNT as usize } else { usize::MAX }
}

pub(super) struct Shares {
    /// The latest report of each follower, and when it arrived.
    reports: BTreeMap<PeerLink, (Instant, LoadReport)>,
    leader_client_count: usize,
    /// A follower's share, as a fraction of the leader's.
    follower_weight: f64,
}

impl Default for Shares {
    fn default() -> Self {
        Self { reports: BTreeMap::new(), leader_client_count: 0, follower_weight: 1.0 }
    }
}

impl Shares {
    pub fn record_report(&mut self, now: Instant, link: PeerLink, report: LoadReport) {
        self.reports.insert(link, (now, report));
    }

    pub fn run_round(&mut self, now: Instant, leader_client_count: usize) {
        self.reports.retain(|_, (received_at, _)| now - *received_at < LINK_TIMEOUT);
        self.leader_client_count = leader_client_count;
        let change = match self.get_queueing_delay() {
            delay if delay > QUEUE_THRESHOLD || self.reports.is_empty() => 1.0 / INCREASE_ROUND_COUNT,
            delay if delay < QUEUE_THRESHOLD / 2 => -1.0 / DECREASE_ROUND_COUNT,
            _ => 0.0,
        };
        self.follower_weight = (self.follower_weight + change).clamp(0.0, 1.0);
    }

    /// The delay that all followers' links share, and that is therefore the leader's own.
    pub fn get_queueing_delay(&self) -> Duration {
        self.reports.values().map(|(_, report)| report.queueing_delay).min().unwrap_or_default()
    }

    pub fn get_leader_target(&self) -> usize {
        self.get_leader_share().ceil() as usize
    }

    pub fn get_follower_target(&self) -> usize {
        ((self.count_clients() - self.get_leader_share()) / self.reports.len() as f64).ceil() as usize
    }

    fn get_leader_share(&self) -> f64 {
        let get_share =
            |follower_weight: f64| self.count_clients() / (1.0 + follower_weight * self.reports.len() as f64);
        let balanced_share = get_share(1.0) * (1.0 + LOG_LOAD_SHARE) - self.count_clients() * LOG_LOAD_SHARE;
        get_share(self.follower_weight).min(MAX_GATHERED_COUNT).max(balanced_share)
    }

    fn count_clients(&self) -> f64 {
        self.leader_client_count as f64
            + self.reports.values().map(|(_, report)| report.client_count as f64).sum::<f64>()
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::ConnectionId;

    use super::*;

    #[test]
    fn leader_of_a_larger_cluster_serves_fewer_of_many_clients() {
        let targets = [3, 6, 12].map(|node_count| {
            let (mut shares, client_count) = (Shares::default(), 12_000 / node_count);
            for number in 1..node_count as u64 {
                let report = LoadReport { client_count, sent_at: Instant(0), queueing_delay: Duration::ZERO };
                shares.record_report(Instant(0), PeerLink::Inbound(ConnectionId(number)), report);
            }
            shares.run_round(Instant(0), client_count);
            (shares.get_leader_target(), shares.get_follower_target())
        });
        assert_eq!(targets, [(3000, 4500), (750, 2250), (64, 1086)]);
    }
}
