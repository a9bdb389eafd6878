//! Independent sequences of faults, on processes, peer links, storage and zonal buckets, and of an operator's commands,
//! which may overlap. A fault selects the current leader in at least half of the cases, unless it selects a node that
//! runs another node's job. It ends before the next of its sequence.

use std::time::Duration;

use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use slotdb::NodeControl;
use slotdb_emulator::{Fault, FaultKind};
use slotdb_testkit::Signal;
use tokio::time::{Instant, sleep};

use super::client::Recorder;
use super::cluster::{Cluster, ZONAL_BUCKETS};
use super::jobs;
use crate::history::FaultWindow;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultClass {
    /// SIGKILL and a restart, with or without the cache directory.
    Kill,
    /// SIGKILL of every node.
    KillAll,
    /// SIGTERM and a restart.
    Terminate,
    /// SIGSTOP.
    Pause,
    /// SIGSTOP for 50 to 90 of every 100 ms, as under a CPU quota.
    Starve,
    /// A restart with a wall clock that is wrong by 2 s or by an hour.
    ClockOffset,
    /// Deletes the cache directory of a running node.
    DeleteCache,
    /// Blocks the peer links of one node.
    Partition,
    /// Refused or unanswered storage requests.
    Outage,
    /// Writes that are applied without a successful reply.
    LostReply,
    /// Writes that are applied seconds late.
    LatePut,
    /// Status 409, 500 and 503.
    ErrorStatus,
    /// Storage requests of any kind that start late.
    Delay,
    /// One zonal bucket does not answer one node, or any. Only with zonal buckets.
    ZoneOutage,
    /// SIGKILL and an outage of the first zonal bucket. The bucket returns empty.
    ZoneLoss,
    /// Drains a node, and undoes that.
    Drain,
    /// Makes a node the leader.
    TransferLeader,
    /// The store overwrites on a create. It breaks slotdb's assumption, so the check must fail.
    IgnoreCreateOnly,
}

use FaultClass::*;

const SEQUENCES: [&[FaultClass]; 5] = [
    &[Kill, Kill, KillAll, Terminate, Pause, Pause, Pause, Starve, ClockOffset, DeleteCache, ZoneLoss, ZoneLoss],
    &[Partition],
    &[Outage, LostReply, LatePut, LatePut, ErrorStatus, Delay],
    &[ZoneOutage],
    &[Drain, TransferLeader],
];

/// Long enough for garbage collection to delete the slots that a stale node is about to use.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(20);

struct Injector<'a> {
    cluster: &'a Cluster,
    recorder: &'a Recorder,
    rng: StdRng,
}

/// Returns with every fault ended and every node started. An empty `classes` selects the default.
pub async fn inject_faults(
    cluster: &Cluster,
    recorder: &Recorder,
    classes: &[FaultClass],
    duration: Duration,
    mut rng: StdRng,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + duration;
    if classes.contains(&IgnoreCreateOnly) {
        cluster.emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly).with_key_substring("/log/"))?;
    }
    let is_possible =
        |class: &FaultClass| cluster.get_zonal_options().is_some() || ![ZoneOutage, ZoneLoss].contains(class);
    anyhow::ensure!(classes.iter().all(is_possible), "zone faults need --storage-profile zonal or zonal-tail");
    let sequences = SEQUENCES.map(|sequence| {
        let selected = sequence.iter().copied().filter(|class| classes.is_empty() || classes.contains(class));
        let selected = selected.filter(is_possible);
        Injector { cluster, recorder, rng: StdRng::from_rng(&mut rng) }.run_sequence(selected.collect(), deadline)
    });
    futures::future::try_join_all(sequences).await?;
    cluster.emulator.clear_faults();
    cluster.start_missing_nodes()
}

impl Injector<'_> {
    async fn run_sequence(mut self, classes: Vec<FaultClass>, deadline: Instant) -> anyhow::Result<()> {
        let mut remaining_classes = Vec::new();
        loop {
            let max_gap_ms = if classes == [Partition] || classes == [ZoneOutage] { 9000 } else { 4000 };
            let start = Instant::now() + Duration::from_millis(self.rng.random_range(100..max_gap_ms));
            tokio::time::sleep_until(start.min(deadline)).await;
            if start >= deadline {
                return Ok(());
            }
            if remaining_classes.is_empty() {
                remaining_classes.clone_from(&classes);
                remaining_classes.shuffle(&mut self.rng);
            }
            if let Some(class) = remaining_classes.pop() {
                let fits_long_fault = start + 2 * LONG_FAULT_DURATION < deadline;
                let duration = match class {
                    Pause | LatePut | Outage if fits_long_fault && self.rng.random_bool(0.25) => LONG_FAULT_DURATION,
                    Starve => Duration::from_millis(self.choose_value(&[2500, 4000, 7000])),
                    _ => Duration::from_millis(self.choose_value(&[60, 200, 400, 1000, 2500, 4000, 7000])),
                };
                self.inject_fault(class, duration).await?;
            }
        }
    }

    async fn inject_fault(&mut self, class: FaultClass, duration: Duration) -> anyhow::Result<()> {
        let cluster = self.cluster;
        let leader = cluster.find_leader().await;
        let random_index = self.rng.random_range(0..cluster.get_node_count());
        let index = if self.rng.random_bool(0.5) { leader.unwrap_or(random_index) } else { random_index };
        let worker =
            if [Kill, Pause, Partition].contains(&class) { jobs::wait_for_worker(cluster).await } else { None };
        if worker.is_some() {
            self.recorder.increment_count(&format!("job_worker_faults_{class:?}").to_lowercase());
        }
        let index = if class == TransferLeader { random_index } else { worker.unwrap_or(index) };
        let mut description = format!("{class:?} node {index} (leader {leader:?})");
        let start_us = self.recorder.get_time_us();
        let storage_faults = self.create_storage_faults(class, index);
        match class {
            Kill | KillAll | Terminate | ClockOffset => {
                if class == ClockOffset {
                    let offset_ms = self.choose_value(&[-3_600_000, -2000, -2000, 2000, 2000, 3_600_000]);
                    cluster.set_clock_offset_ms(index, offset_ms);
                    description += &format!(" by {offset_ms} ms");
                }
                self.restart_node(class, index, duration).await?;
            }
            Pause => {
                cluster.send_signal(index, Signal::STOP);
                sleep(duration).await;
                cluster.send_signal(index, Signal::CONT);
            }
            Starve => {
                let (end, stopped_ms) = (Instant::now() + duration, self.choose_value(&[50, 80, 90]));
                description += &format!(" for {stopped_ms}% of the time");
                while Instant::now() < end {
                    cluster.send_signal(index, Signal::STOP);
                    sleep(Duration::from_millis(stopped_ms)).await;
                    cluster.send_signal(index, Signal::CONT);
                    sleep(Duration::from_millis(100 - stopped_ms)).await;
                }
            }
            DeleteCache => cluster.delete_cache(index),
            Partition => {
                cluster.set_peers_blocked(index, true)?;
                sleep(duration).await;
                cluster.set_peers_blocked(index, false)?;
            }
            Drain => {
                tokio::join!(self.control_node(index, NodeControl::Drain, duration), sleep(duration));
                self.control_node(index, NodeControl::Undrain, duration).await;
            }
            TransferLeader => self.control_node(index, NodeControl::TakeLeadership, duration).await,
            _ => {
                let mut fault_ids = Vec::new();
                for fault in &storage_faults {
                    description += &format!(", {:?} p={:?} on {:?}", fault.kind, fault.probability, fault.client);
                    description.extend(fault.bucket.iter().map(|bucket| format!(" in {bucket}")));
                    fault_ids.push(cluster.emulator.add_fault(fault.clone())?);
                }
                if class == ZoneLoss {
                    self.restart_node(Kill, index, duration).await?;
                    if cluster.get_zonal_options().is_some() {
                        cluster.emulator.empty_bucket(ZONAL_BUCKETS[0])?;
                    }
                } else {
                    sleep(duration).await;
                }
                fault_ids.into_iter().try_for_each(|id| cluster.emulator.remove_fault(id))?;
            }
        }
        let impaired_nodes = match class {
            DeleteCache | Partition | Drain | TransferLeader => Vec::new(),
            _ if class == KillAll || storage_faults.iter().any(|fault| fault.client.is_none()) => {
                (0..cluster.get_node_count()).collect()
            }
            _ => vec![index],
        };
        let (affects_storage, end_us) = (!storage_faults.is_empty(), self.recorder.get_time_us());
        let limits_cpu = class == Starve;
        self.recorder.add_fault(FaultWindow {
            description,
            affects_storage,
            limits_cpu,
            impaired_nodes,
            start_us,
            end_us,
        });
        Ok(())
    }

    /// Another fault may prevent the command, so its failure is no violation.
    async fn control_node(&self, index: usize, control: NodeControl, timeout: Duration) {
        let status = async { self.cluster.connect_node(index, timeout)?.control_node(control).await };
        if status.await.is_ok_and(|status| status.is_complete) {
            self.recorder.increment_count(&format!("completed_controls_{control:?}").to_lowercase());
        }
    }

    async fn restart_node(&mut self, class: FaultClass, index: usize, downtime: Duration) -> anyhow::Result<()> {
        match class {
            KillAll => self.cluster.kill_nodes(),
            Terminate => self.cluster.send_signal(index, Signal::TERM),
            _ => self.cluster.kill_node(index),
        }
        sleep(if class == KillAll { downtime / 10 } else { downtime / 2 }).await;
        self.cluster.stop_process(index, true);
        if self.rng.random() {
            self.cluster.delete_cache(index);
        }
        self.cluster.start_missing_nodes()
    }

    /// Empty for the classes that are not storage faults.
    fn create_storage_faults(&mut self, class: FaultClass, index: usize) -> Vec<Fault> {
        let delay_ms = self.choose_value(&[50, 400, 2000, 6000]);
        let (kinds, probability) = match class {
            Outage | ZoneOutage | ZoneLoss => (vec![self.choose_value(&[FaultKind::Refuse, FaultKind::Hang])], 1.0),
            LostReply => (vec![FaultKind::LostReply, FaultKind::ErrorAfterApply], self.choose_value(&[0.1, 0.5, 1.0])),
            LatePut => {
                let kind = self.choose_value(&[FaultKind::Hold, FaultKind::LateApply { delay_ms }]);
                (vec![kind], self.choose_value(&[0.05, 0.5, 1.0]))
            }
            ErrorStatus => (vec![FaultKind::Conflict, FaultKind::InternalError, FaultKind::SlowDown], 0.15),
            Delay => (vec![FaultKind::Delay { delay_ms }], self.choose_value(&[0.05, 0.3])),
            _ => return Vec::new(),
        };
        let client = self.rng.random_bool(0.7).then(|| Cluster::get_access_key_id(index));
        let (client, bucket) = match class {
            ZoneOutage => (client, Some(self.choose_value(&ZONAL_BUCKETS).to_owned())),
            ZoneLoss => (None, Some(ZONAL_BUCKETS[0].to_owned())),
            _ => (client, None),
        };
        let create_fault = |kind| Fault {
            client: client.clone(),
            bucket: bucket.clone(),
            ..Fault::new(kind).with_probability(probability)
        };
        kinds.into_iter().map(create_fault).collect()
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).expect("values is not empty")
    }
}
