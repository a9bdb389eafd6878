//! What each fault does. A scenario fails if it cannot reach the state that it is meant to test.

use std::time::Duration;

use anyhow::ensure;
use futures::future::{join_all, try_join_all};
use rand::RngExt;
use slotdb_emulator::{Fault, FaultId, FaultKind, Operation};
use slotdb_format::model::Route;
use slotdb_format::store::{LOG_DIRECTORY, ZONAL_DIRECTORY};
use slotdb_format::wire::{NodeControl, NodeRole};
use tokio::time::sleep;

use super::partial_failure::{choose_partial_failure, describe_faults};
use super::retries::send_retries;
use super::{FaultInjector, FaultName};
use crate::cluster::{BUCKET_PREFIX, Blocking, Node, wait_until};
use crate::history::{FaultRecord, StorageCondition, Write};
use crate::worker::{Session, Target};
use crate::workload::Order;

const DIRECT_ORDER_COUNT: usize = 20;
/// Long enough for the fold of a few inbox objects to reach their deletion.
const FOLD_INTERVAL: Duration = Duration::from_millis(200);
const THROTTLE_PHASE: Duration = Duration::from_millis(4);

impl FaultInjector<'_> {
    pub(super) async fn run_scenario(
        &mut self,
        fault: FaultName,
        leader_index: usize,
        duration: Duration,
        record: &mut FaultRecord,
    ) -> anyhow::Result<()> {
        use FaultName::{IsolateFollower, KillAfterDirectAck, KillFollower, OldDisk, PauseFollower};
        let nodes = &self.cluster.nodes;
        let node = match fault {
            KillFollower | PauseFollower | IsolateFollower | KillAfterDirectAck => {
                &nodes[(leader_index + self.random.random_range(1..nodes.len())) % nodes.len()]
            }
            OldDisk | FaultName::PartialStoreFailure => &nodes[self.random.random_range(0..nodes.len())],
            _ => &nodes[leader_index],
        };
        record.node_address = Some(node.get_address());
        match fault {
            FaultName::KillLeader | KillFollower => {
                node.kill().await?;
                sleep(duration).await;
                node.start().await?;
            }
            FaultName::StopLeader => {
                node.terminate().await?;
                sleep(duration).await;
                node.start().await?;
            }
            FaultName::DrainLeader => {
                node.run_control(NodeControl::Drain).await?;
                sleep(duration).await;
                node.run_control(NodeControl::Undrain).await?;
            }
            FaultName::LeaderReceivesNothing => {
                node.set_proxy_blocking(Blocking::Inbound)?;
                sleep(duration).await;
                node.set_proxy_blocking(Blocking::None)?;
            }
            FaultName::ZonalBucketLoss => {
                record.node_address = None;
                self.cut_off_zonal_bucket().await?;
                sleep(duration).await;
            }
            FaultName::ZoneLoss => {
                tokio::try_join!(self.cut_off_zonal_bucket(), node.kill())?;
                node.wipe_disk()?;
                sleep(duration).await;
                self.cluster.emulator.empty_bucket(self.faulty_zonal_bucket).await?;
                self.cluster.emulator.clear_faults().await?;
                node.start().await?;
            }
            FaultName::PauseLeader | PauseFollower => {
                node.set_paused(true)?;
                sleep(duration).await;
                node.set_paused(false)?;
            }
            FaultName::ThrottleLeader => {
                let (end, mut phases) = (self.clock.now() + duration, tokio::time::interval(THROTTLE_PHASE));
                while self.clock.now() < end {
                    for is_paused in [true, false] {
                        phases.tick().await;
                        node.set_paused(is_paused)?;
                    }
                }
            }
            FaultName::ZombieLeader => self.run_zombie_leader(node, duration).await?,
            FaultName::KillAfterCommit => self.kill_after_commit(node, duration).await?,
            FaultName::KillAfterFold => self.kill_after_fold(node, duration).await?,
            KillAfterDirectAck => self.kill_after_direct_acknowledgement(node, duration).await?,
            FaultName::StorageOutage => {
                record.node_address = None;
                let kind = if self.random.random() { FaultKind::Hang } else { FaultKind::Refuse };
                self.add_faults(nodes, &[Fault::new(kind)]).await?;
                let start = self.clock.now();
                sleep(duration).await;
                record.storage = StorageCondition::Unreachable(start, self.clock.now());
            }
            FaultName::StorageErrors => {
                (record.node_address, record.storage) = (None, StorageCondition::Degraded);
                self.add_faults(nodes, &create_storage_errors()).await?;
                sleep(duration).await;
            }
            FaultName::PartialStoreFailure => {
                record.storage = StorageCondition::Degraded;
                let faults = choose_partial_failure(&self.cluster.emulator.get_counters().await?, &mut self.random);
                let role = if node.name == nodes[leader_index].name { "leader" } else { "follower" };
                eprintln!("{} ({role}) gets {}", node.name, describe_faults(&faults));
                self.add_faults([node], &faults).await?;
                sleep(duration).await;
            }
            FaultName::LeaderLosesStorage => {
                record.storage = StorageCondition::Degraded;
                self.add_faults([node], &[Fault::new(FaultKind::Hang)]).await?;
                sleep(duration).await;
            }
            IsolateFollower => {
                node.set_peers_blocked(true)?;
                sleep(duration).await;
                node.set_peers_blocked(false)?;
            }
            FaultName::IsolateLeader | FaultName::CutOffLeader => {
                if fault == FaultName::CutOffLeader {
                    self.add_faults([node], &[Fault::new(FaultKind::Hang)]).await?;
                }
                node.set_network_blocked(true)?;
                sleep(duration).await;
                node.set_network_blocked(false)?;
            }
            FaultName::KillAll => {
                record.node_address = None;
                self.cluster.kill_nodes().await?;
                nodes.iter().try_for_each(Node::wipe_disk)?;
                sleep(duration).await;
                try_join_all(nodes.iter().map(Node::start)).await?;
            }
            OldDisk => {
                node.kill().await?;
                node.disk_number.set(1);
                node.start().await?;
                sleep(duration).await;
                node.kill().await?;
                node.wipe_disk()?;
                node.disk_number.set(0);
                node.start().await?;
            }
            FaultName::RollingRestart => {
                record.node_address = None;
                for node in nodes.iter().cycle().skip(leader_index).take(nodes.len()) {
                    node.terminate().await?;
                    node.start().await?;
                    self.cluster.wait_for_leader().await?;
                }
            }
            FaultName::ReplaceNodes => {
                record.node_address = None;
                super::replacement::replace_nodes(self.cluster, leader_index, duration).await?;
            }
            FaultName::None | FaultName::Random | FaultName::RegionLoss | FaultName::RegionCutOff => {
                unreachable!("{fault:?} is not one scenario")
            }
        }
        Ok(self.cluster.emulator.clear_faults().await?)
    }

    async fn cut_off_zonal_bucket(&self) -> anyhow::Result<()> {
        self.cluster.emulator.add_fault(Fault::new(FaultKind::Hang).with_bucket(self.faulty_zonal_bucket)).await?;
        Ok(())
    }

    /// The held PUTs land, or try to, while the successor is writing its own slots.
    async fn run_zombie_leader(&mut self, leader: &Node, duration: Duration) -> anyhow::Result<()> {
        let emulator = &self.cluster.emulator;
        let hold = self.add_faults([leader], &[self.select_slot_writes(FaultKind::Hold)]).await?[0];
        wait_until("the leader has a PUT in flight", async || {
            Ok((emulator.get_fault_status(hold).await?.blocked_count > 0).then_some(()))
        })
        .await?;
        leader.set_paused(true)?;
        wait_until("another node leads", async || {
            let others = self.cluster.nodes.iter().filter(|node| node.name != leader.name);
            let statuses = join_all(others.map(Node::get_status)).await;
            Ok(statuses.into_iter().flatten().any(|status| status.role == NodeRole::Leader).then_some(()))
        })
        .await?;
        sleep(duration).await;
        emulator.remove_fault(hold).await?;
        leader.set_paused(false)
    }

    async fn kill_after_fold(&mut self, leader: &Node, duration: Duration) -> anyhow::Result<()> {
        let deletions = [Operation::Delete, Operation::BulkDelete];
        self.add_faults([leader], &deletions.map(|operation| Fault::new(FaultKind::Hang).with_operation(operation)))
            .await?;
        // These rows make sure that a fold is in progress whatever the workers' route is.
        let session = self.open_session(self.cluster.get_addresses(), Route::Direct).await?;
        self.write_orders(&session).await?;
        sleep(FOLD_INTERVAL).await;
        self.write_orders(&session).await?;
        self.kill_after_commit(leader, duration).await?;
        session.finish()
    }

    /// The leader's slots land but their replies are lost, and it cannot read them back.
    async fn kill_after_commit(&mut self, leader: &Node, duration: Duration) -> anyhow::Result<()> {
        let survivors = self.cluster.nodes.iter().filter(|node| node.name != leader.name).map(Node::get_client_address);
        let session = self.open_session(survivors.collect(), Route::Log).await?;
        let holds = self.recent_holds.collect_holds(self.clock.now() - self.schedule.load_start);
        let emulator = &self.cluster.emulator;
        let block_reads = Fault::new(FaultKind::Hang).with_operation(Operation::Get);
        // The leader would otherwise read them through a follower.
        self.add_faults(&self.cluster.nodes, &[self.select_slot_writes(FaultKind::LostReply), block_reads]).await?;
        // The emulator counts a lost reply as an error once it has applied the PUT.
        let count_lost_replies = async || {
            let (counters, directory) = (emulator.get_counters().await?, format!("{BUCKET_PREFIX}/{LOG_DIRECTORY}"));
            let zonal_count = counters.zonal_operations.get(&Operation::Put).map_or(0, |puts| puts.error_count);
            anyhow::Ok(counters.get_directory_operation(&directory, Operation::Put).error_count + zonal_count)
        };
        let initial_count = count_lost_replies().await?;
        wait_until("a slot of the leader lands", async || {
            Ok((count_lost_replies().await? > initial_count).then_some(()))
        })
        .await?;
        leader.kill().await?;
        self.cluster.emulator.clear_faults().await?;
        send_retries(&session, self.load, &holds, duration).await?;
        session.finish()?;
        leader.start().await
    }

    /// The writer knows no other node, so nobody sends the rows again.
    async fn kill_after_direct_acknowledgement(&mut self, node: &Node, duration: Duration) -> anyhow::Result<()> {
        let session = self.open_session(vec![node.get_client_address()], Route::Direct).await?;
        self.write_orders(&session).await?;
        node.kill().await?;
        session.finish()?;
        drop(session);
        sleep(duration).await;
        node.start().await
    }

    async fn write_orders(&mut self, session: &Session) -> anyhow::Result<()> {
        let orders = [(); DIRECT_ORDER_COUNT].map(|()| Order::new(self.random.random(), 256));
        let results =
            try_join_all(orders.map(|order| session.execute_write(Write::Order(order), self.clock.now()))).await?;
        ensure!(results.iter().any(|result| result.is_acknowledged()), "no direct order was acknowledged: {results:?}");
        Ok(())
    }

    async fn open_session(&mut self, addresses: Vec<String>, route: Route) -> anyhow::Result<Session> {
        self.session_count += 1;
        let database = Target::from_addresses(addresses).open_database(route, self.load.get_timeout()).await?;
        let name = format!("fault-client-{}", self.session_count);
        Session::create(database, self.history_directory, &name, self.load.create_client_info())
    }

    /// Aims each of `faults` at each of `nodes`. The benchmark's own reads of the bucket are unaffected.
    async fn add_faults(
        &self,
        nodes: impl IntoIterator<Item = &Node>,
        faults: &[Fault],
    ) -> anyhow::Result<Vec<FaultId>> {
        let mut ids = Vec::new();
        for node in nodes {
            for fault in faults {
                ids.push(self.cluster.emulator.add_fault(fault.clone().with_client(&node.name)).await?);
            }
        }
        Ok(ids)
    }

    /// The writes that commit.
    fn select_slot_writes(&self, kind: FaultKind) -> Fault {
        let directory = if self.cluster.has_zonal_buckets { ZONAL_DIRECTORY } else { LOG_DIRECTORY };
        Fault::new(kind).with_key_substring(format!("/{directory}/"))
    }
}

fn create_storage_errors() -> [Fault; 7] {
    let kinds = [
        FaultKind::InternalError,
        FaultKind::SlowDown,
        FaultKind::Conflict,
        FaultKind::LostReply,
        FaultKind::ErrorAfterApply,
        FaultKind::LateApply { delay_ms: 100 },
        FaultKind::Delay { delay_ms: 400 },
    ];
    kinds.map(|kind| Fault::new(kind).with_probability(0.04))
}
