//! Faults on real processes. A single fault starts halfway through the measurement, or repeats; a campaign
//! injects short ones back to back. Each fault starts from a healthy cluster and ends by healing it.

mod partial_failure;
mod replacement;
mod retries;
mod scenarios;

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, ZONAL_BUCKETS};
use crate::history::{Clock, Event, FaultRecord, Schedule, StorageCondition, create_history_file};
use crate::worker::LoadArgs;

/// A campaign starts no fault this close to the end, so that each one meets the full load.
const CAMPAIGN_END_MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultName {
    None,
    /// SIGKILL the leader; restart it after 2 s.
    KillLeader,
    /// SIGSTOP the leader for 5 s.
    PauseLeader,
    /// For 5 s the leader is stopped for 4 ms of every 8, as on a host that withholds half of its CPU time.
    ThrottleLeader,
    /// SIGTERM the leader; restart it after 2 s.
    StopLeader,
    /// Drain the leader; undo that after 2 s.
    DrainLeader,
    /// Kill the leader after a slot lands and before it can report it, then resend recent holds
    /// from another process at 10,000 per second.
    KillAfterCommit,
    /// No storage request is served for 10 s.
    StorageOutage,
    /// With 2 s of clock skew, pause the leader 5 s past its lease, then release its stale PUTs.
    ZombieLeader,
    /// As kill-after-commit, while the leader folds direct rows and cannot delete their inbox objects.
    KillAfterFold,
    /// Kill a follower just after it acknowledges direct rows that only the inbox holds.
    KillAfterDirectAck,
    /// Kill every node and wipe every disk.
    KillAll,
    /// Restart a node on a disk that is 5 s out of date.
    OldDisk,
    /// SIGKILL a follower; restart it after 2 s.
    KillFollower,
    /// SIGSTOP a follower for 5 s.
    PauseFollower,
    /// For 5 s a follower reaches the bucket and its clients, but no other node.
    IsolateFollower,
    /// For 5 s the leader reaches only the bucket.
    IsolateLeader,
    /// For 5 s the leader reaches nothing.
    CutOffLeader,
    /// For 5 s the leader can send to other nodes and to clients, but receives nothing from them.
    LeaderReceivesNothing,
    /// For 5 s the leader reaches everything but the bucket.
    LeaderLosesStorage,
    /// For 5 s storage requests fail, lose their replies or land late.
    StorageErrors,
    /// For 5 s some of one node's storage requests fail or stall. The seed draws the node and the requests.
    PartialStoreFailure,
    /// For 5 s one zonal bucket does not answer.
    ZonalBucketLoss,
    /// Kill the leader and cut off one zonal bucket. After 5 s both return, empty.
    ZoneLoss,
    /// Shut down and restart each node in turn. No request may fail.
    RollingRestart,
    /// Add twice as many nodes; 5 s later, drain and stop each of the first. The workers learn the new nodes.
    ReplaceNodes,
    /// All of the above that the storage profile and the table of orders allow except throttle-leader, partial-store-failure and replace-nodes, in random order. They are shortened, and fill the whole run. With --fault-count they are not, and those that cut the leader's links are omitted.
    Random,
    /// With --mirror: kill every node, and promote the mirror. The nodes return, for 2 s without access to the mirror.
    RegionLoss,
    /// With --mirror: no node reaches the mirror, which is promoted while they go on selling. They reach it 2 s later.
    RegionCutOff,
}

impl FaultName {
    /// Counted random faults are for a load at full size, whose connections and traffic exceed what the proxies can carry.
    pub fn needs_proxies(self, fault_count: u32) -> bool {
        matches!(self, Self::IsolateLeader | Self::CutOffLeader | Self::LeaderReceivesNothing)
            || (self == Self::Random && fault_count == 1)
    }

    /// Such a fault ends the cluster, so [`crate::mirror`] injects it.
    pub fn promotes_mirror(self) -> bool {
        matches!(self, Self::RegionLoss | Self::RegionCutOff)
    }

    /// The nodes that the fault adds to `node_count`.
    pub fn get_spare_node_count(self, node_count: usize) -> usize {
        if self == Self::ReplaceNodes { node_count * replacement::SPARE_NODE_FACTOR } else { 0 }
    }

    pub fn needs_zonal_buckets(self) -> bool {
        matches!(self, Self::ZonalBucketLoss | Self::ZoneLoss)
    }

    pub fn needs_direct_orders(self) -> bool {
        matches!(self, Self::KillAfterFold | Self::KillAfterDirectAck)
    }

    pub fn needs_idempotency_keys(self) -> bool {
        matches!(self, Self::KillAfterCommit | Self::KillAfterFold | Self::Random)
    }

    pub fn get_clock_skew_ms(self) -> i64 {
        if matches!(self, Self::ZombieLeader | Self::Random) { 2_000 } else { 0 }
    }

    pub fn get_min_node_count(self) -> usize {
        match self {
            Self::None => 0,
            Self::KillLeader | Self::PauseLeader | Self::StorageOutage | Self::KillAll | Self::StorageErrors => 1,
            Self::ZonalBucketLoss | Self::RegionLoss | Self::RegionCutOff => 1,
            _ => 2,
        }
    }

    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }

    fn get_default_duration(self) -> Duration {
        Duration::from_secs(match self {
            Self::StorageOutage => 10,
            Self::KillLeader | Self::KillFollower | Self::KillAfterCommit | Self::KillAfterFold => 2,
            Self::KillAfterDirectAck | Self::StopLeader | Self::DrainLeader => 2,
            Self::KillAll | Self::RollingRestart => 0,
            _ => 5,
        })
    }
}

pub struct FaultInjector<'a> {
    cluster: &'a Cluster,
    load: &'a LoadArgs,
    history_directory: &'a Path,
    schedule: Schedule,
    clock: Clock,
    random: SmallRng,
    undrawn_faults: Vec<FaultName>,
    recent_holds: retries::RecentHolds,
    session_count: u32,
    /// The only zonal bucket that faults hit, since a run may lose the objects of at most one.
    faulty_zonal_bucket: &'static str,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a Cluster, load: &'a LoadArgs, history_directory: &'a Path, schedule: Schedule) -> Self {
        Self {
            cluster,
            load,
            history_directory,
            schedule,
            clock: Clock::start(),
            random: SmallRng::seed_from_u64(load.workload.seed),
            undrawn_faults: Vec::new(),
            recent_holds: retries::RecentHolds::new(load),
            session_count: 0,
            faulty_zonal_bucket: ZONAL_BUCKETS[load.workload.seed as usize % ZONAL_BUCKETS.len()],
        }
    }

    /// Injects `fault` up to `fault_count` times at even intervals, calls `on_fault` as each one starts,
    /// and writes the history file of the faults.
    pub async fn run_faults(
        mut self,
        fault: FaultName,
        fault_count: u32,
        on_fault: &dyn Fn(FaultName),
    ) -> anyhow::Result<()> {
        let mut file = create_history_file(self.history_directory, "faults", self.load.create_client_info())?;
        match fault {
            FaultName::None | FaultName::RegionLoss | FaultName::RegionCutOff => {}
            FaultName::Random if fault_count == 1 => {
                self.clock.sleep_until(self.schedule.measure_start).await;
                while self.clock.now() + CAMPAIGN_END_MARGIN < self.schedule.end {
                    let fault = self.draw_fault(fault_count);
                    let duration = Duration::from_millis(self.random.random_range(100..1_200));
                    on_fault(fault);
                    file.append(&Event::Fault(self.inject_fault(fault, duration).await?))?;
                    tokio::time::sleep(Duration::from_millis(self.random.random_range(0..400))).await;
                }
            }
            _ => {
                let interval = (self.schedule.measure_end - self.schedule.measure_start) / fault_count;
                let max_duration = if fault_count > 1 { interval / 3 } else { Duration::MAX };
                for index in 0..fault_count {
                    if index > 0 && self.clock.now() + CAMPAIGN_END_MARGIN > self.schedule.end {
                        break;
                    }
                    // The offset keeps repeated faults out of phase with the nodes' timers.
                    let offset =
                        if index > 0 { interval.mul_f64(self.random.random_range(0.0..0.1)) } else { Duration::ZERO };
                    self.clock
                        .sleep_until(self.schedule.measure_start + (interval * index + interval / 2 - offset))
                        .await;
                    let fault = if fault == FaultName::Random { self.draw_fault(fault_count) } else { fault };
                    on_fault(fault);
                    let duration = fault.get_default_duration().min(max_duration);
                    file.append(&Event::Fault(self.inject_fault(fault, duration).await?))?;
                }
            }
        }
        file.append(&Event::End)?;
        file.finish()
    }

    /// Each fault of [`FaultName::Random`] is drawn once before any repeats.
    fn draw_fault(&mut self, fault_count: u32) -> FaultName {
        use FaultName::{PartialStoreFailure, Random, ReplaceNodes, ThrottleLeader};
        if self.undrawn_faults.is_empty() {
            let excluded = [FaultName::None, Random, PartialStoreFailure, ReplaceNodes, ThrottleLeader];
            self.undrawn_faults = (FaultName::value_variants().iter().copied())
                .filter(|fault| self.cluster.has_zonal_buckets || !fault.needs_zonal_buckets())
                .filter(|fault| self.load.accepts_direct_orders() || !fault.needs_direct_orders())
                .filter(|fault| Random.needs_proxies(fault_count) || !fault.needs_proxies(fault_count))
                .filter(|fault| !fault.promotes_mirror() && !excluded.contains(fault))
                .collect();
            self.undrawn_faults.shuffle(&mut self.random);
        }
        self.undrawn_faults.pop().expect("the list was just filled")
    }

    async fn inject_fault(&mut self, fault: FaultName, duration: Duration) -> anyhow::Result<FaultRecord> {
        let name = fault.get_name();
        let context = format!("fault {name} at {:.1?} failed", self.clock.now() - self.schedule.load_start);
        let leader_index = self.cluster.wait_until_healthy().await.with_context(|| context.clone())?;
        let started_at = self.clock.now();
        let storage = StorageCondition::Healthy;
        let mut record = FaultRecord { name, started_at, ended_at: started_at, node_address: None, storage };
        self.run_scenario(fault, leader_index, duration, &mut record).await.with_context(|| context.clone())?;
        self.cluster.wait_for_leader().await.context(context)?;
        record.ended_at = self.clock.now();
        Ok(record)
    }
}
