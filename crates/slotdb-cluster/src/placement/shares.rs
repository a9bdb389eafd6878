//! How the leader divides the clients among the nodes.
//!
//! The followers get equal shares. So does the leader, unless it is saturated: a follower forwards many writes in one
//! message, which costs the leader far fewer packets and system calls than their clients do.

use std::collections::BTreeMap;

use slotdb_format::time::Instant;

use crate::io::PeerLink;
use crate::wire::{LINK_TIMEOUT, LoadReport};

/// The leader's weight falls to 0 in this many saturated rounds, and recovers in this many others.
const DECREASE_ROUND_COUNT: f64 = 32.0;
const INCREASE_ROUND_COUNT: f64 = 1024.0;

pub(super) struct Shares {
    /// The latest report of each follower, and when it arrived.
    reports: BTreeMap<PeerLink, (Instant, LoadReport)>,
    leader_client_count: usize,
    /// The leader's share, as a multiple of a follower's.
    leader_weight: f64,
}

impl Default for Shares {
    fn default() -> Self {
        Self { reports: BTreeMap::new(), leader_client_count: 0, leader_weight: 1.0 }
    }
}

impl Shares {
    pub fn record_report(&mut self, now: Instant, link: PeerLink, report: LoadReport) {
        self.reports.insert(link, (now, report));
    }

    pub fn run_round(&mut self, now: Instant, leader_client_count: usize, is_saturated: bool) {
        self.reports.retain(|_, (received_at, _)| now - *received_at < LINK_TIMEOUT);
        self.leader_client_count = leader_client_count;
        let change = if is_saturated { -1.0 / DECREASE_ROUND_COUNT } else { 1.0 / INCREASE_ROUND_COUNT };
        self.leader_weight = (self.leader_weight + change).clamp(0.0, 1.0);
    }

    pub fn get_leader_target(&self) -> usize {
        if self.reports.is_empty() { self.leader_client_count } else { self.get_target(self.leader_weight) }
    }

    pub fn get_follower_target(&self) -> usize {
        self.get_target(1.0)
    }

    fn get_target(&self, weight: f64) -> usize {
        let follower_client_count: usize = self.reports.values().map(|(_, report)| report.client_count).sum();
        let total_weight = self.leader_weight + self.reports.len() as f64;
        ((self.leader_client_count + follower_client_count) as f64 * weight / total_weight).ceil() as usize
    }
}
