//! A mirror with its own nodes, readers and faults. An asynchronous one is promoted after the loss of the primary's nodes.
//! A synchronous one is promoted under load and the clients follow it, so every other promise must hold across both logs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use slotdb::model::MirrorStatus;
use slotdb::{ConnectOptions, Consistency, Database, KeyRange, Position};
use slotdb_emulator::{Fault, FaultId, FaultKind};
use slotdb_testkit::{ServerProcess, Signal, create_command, create_node_command};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::client::{Client, Recorder, ScanOptions};
use super::cluster::{Cluster, LIVE_PREFIX, format_bucket_url, get_host};
use super::{HEALTHY_TIMEOUT, RecordOptions, TASKS_PER_CLIENT, workload};
use crate::history::{FaultWindow, Filter, Promotion, Read};
use crate::schema::{RECEIPTS, TABLES};

const MIRROR_PREFIX: &str = "mirror";
const WITNESS_PREFIX: &str = "third";
const NODE_COUNT: usize = 2;
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Enough for a promotion, or for a return to the synchronous mode.
const FAILOVER_DURATION: Duration = Duration::from_secs(9);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MirrorMode {
    Async,
    Sync,
    Automatic,
}

pub struct Mirror {
    cluster: Arc<Cluster>,
    recorder: Arc<Recorder>,
    options: RecordOptions,
    directory: PathBuf,
    /// Each with its address.
    nodes: Mutex<Vec<(String, ServerProcess)>>,
    /// The highest position for which `wait_until_mirrored` has returned.
    confirmed_position: Mutex<Position>,
}

/// The output of `slotdb promote`.
#[derive(Deserialize)]
struct Fork {
    fork_position: Position,
    start_position: Position,
}

/// A line of `slotdb lost-writes`. A stored insert has no position.
#[derive(Deserialize)]
struct LostWrite {
    position: Option<Position>,
}

impl Mirror {
    /// Adds the mirror to the database of `cluster`, with a witness in a third prefix, and starts its nodes.
    pub async fn start(
        options: &RecordOptions,
        cluster: &Arc<Cluster>,
        recorder: &Arc<Recorder>,
        directory: &Path,
    ) -> anyhow::Result<Arc<Self>> {
        let (url, witness_url) = (format_bucket_url(MIRROR_PREFIX), format_bucket_url(WITNESS_PREFIX));
        let arguments = [&url, "--witness", &witness_url, "--nodes", &cluster.get_addresses().join(",")];
        cluster.run_subcommand("mirror add", LIVE_PREFIX, &arguments).await?;
        if options.mirror != Some(MirrorMode::Async) {
            let mode = if options.mirror == Some(MirrorMode::Sync) { "sync" } else { "automatic" };
            let has_other_readers = options.purge || options.backups > 0 || options.retains_whole_history();
            anyhow::ensure!(!has_other_readers, "--mirror {mode} excludes --purge, --backups and a long retention");
            let client = Client::connect(recorder, cluster.get_addresses(), HEALTHY_TIMEOUT)?;
            *recorder.pinned_id.lock() = Some(client.database.get_status().await?.database_id.parse()?);
            let mut command = tokio::process::Command::from(create_command(&options.binary));
            let output = command
                .args(["mirror", "set", "--mode", mode, "--nodes", &cluster.get_addresses().join(",")])
                .output()
                .await?;
            anyhow::ensure!(output.status.success(), "mirror set failed: {}", String::from_utf8_lossy(&output.stderr));
        }
        let mirror = Self {
            cluster: cluster.clone(),
            recorder: recorder.clone(),
            options: options.clone(),
            directory: directory.to_owned(),
            nodes: Mutex::default(),
            confirmed_position: Mutex::default(),
        };
        for index in 0..NODE_COUNT {
            let node = mirror.start_node(index, &format!("{}:0", get_host())).await?;
            mirror.nodes.lock().push(node);
        }
        Ok(Arc::new(mirror))
    }

    async fn start_node(&self, index: usize, address: &str) -> anyhow::Result<(String, ServerProcess)> {
        let (name, options) = (format!("mirror-node-{index}"), &self.options);
        let mut command = create_node_command(&options.binary)?;
        self.cluster.select_bucket(&mut command, &name, MIRROR_PREFIX);
        command.args(["--listen", address, "--no-http", "--threads", "2"]);
        command.args(["--history-retention-ms", &options.history_retention_ms.to_string()]);
        command.args(["--layer-age-ms", &options.layer_age_ms.to_string()]);
        let deadline = Instant::now() + HEALTHY_TIMEOUT;
        loop {
            let log_path = self.directory.join(format!("{name}-{:09}us.log", self.recorder.get_time_us()));
            let mut process = ServerProcess::spawn(&mut command, &log_path)?;
            // A node may refuse to start during a storage fault.
            while let Ok(addresses) = process.poll_addresses() {
                if let Some(ready) = addresses {
                    return Ok((ready.addresses, process));
                }
                anyhow::ensure!(Instant::now() < deadline, "{name} did not start: {}", process.read_log());
                sleep(POLL_INTERVAL).await;
            }
            anyhow::ensure!(Instant::now() < deadline, "{name} did not start: {}", process.read_log());
        }
    }

    fn is_synchronous(&self) -> bool {
        self.options.mirror != Some(MirrorMode::Async)
    }

    /// Returns the start of the promotion.
    async fn run_promote(&self) -> anyhow::Result<u64> {
        let (start_us, deadline) = (self.recorder.get_time_us(), Instant::now() + HEALTHY_TIMEOUT);
        // An attempt may fail during a storage fault.
        while let Err(error) = self.cluster.run_subcommand("promote", MIRROR_PREFIX, &[]).await {
            if Instant::now() >= deadline {
                return Err(error);
            }
        }
        Ok(start_us)
    }

    /// Waits for a promotion by the mirror's nodes, which any long fault can cause. The primary first loses the mirror,
    /// and after `delay` its own bucket, again and again. Returns the last time at which the mirror was not silent.
    async fn wait_for_promotion(&self, delay: Duration) -> anyhow::Result<u64> {
        let client = self.connect_to_mirror(self.get_addresses())?;
        let (mut fault_ids, mut last_change) = (self.add_faults(create_outage(FaultKind::Refuse))?, (Position(0), 0));
        let (mut next_step_at, deadline) = (Instant::now() + delay / 2, Instant::now() + delay + HEALTHY_TIMEOUT * 2);
        let mut start_us = self.recorder.get_time_us();
        loop {
            match client.database.get_mirror_status().await {
                Ok(MirrorStatus::Absent) => break,
                Ok(MirrorStatus::Mirror { position, .. }) if position > last_change.0 => {
                    last_change = (position, self.recorder.get_time_us())
                }
                _ => anyhow::ensure!(Instant::now() < deadline, "the mirror's nodes do not promote it"),
            }
            if Instant::now() >= next_step_at {
                next_step_at += FAILOVER_DURATION;
                match std::mem::take(&mut fault_ids) {
                    ids if ids.is_empty() => {
                        start_us = self.recorder.get_time_us();
                        fault_ids = self
                            .add_faults(Fault::new(FaultKind::Refuse).with_key_substring(format!("{LIVE_PREFIX}/")))?
                    }
                    ids => self.end_outage("loss of a region", ids, start_us),
                }
            }
            sleep(POLL_INTERVAL).await;
        }
        self.remove_faults(fault_ids);
        Ok(start_us.min(last_change.1))
    }

    /// Removes the faults of an outage of all the primary's nodes, and records that.
    fn end_outage(&self, description: &str, fault_ids: Vec<FaultId>, start_us: u64) {
        self.remove_faults(fault_ids);
        self.recorder.add_fault(FaultWindow {
            description: description.to_owned(),
            affects_storage: true,
            limits_cpu: false,
            impaired_nodes: (0..self.cluster.get_node_count()).collect(),
            start_us,
            end_us: self.recorder.get_time_us(),
        });
    }

    /// Has a synchronous mirror promoted after about `delay`. With `slotdb promote`, the old primary reaches no witness
    /// meanwhile, so only the mirror's log stops it. Its nodes then restart on the mirror, at their addresses.
    pub async fn switch_over(&self, delay: Duration) -> anyhow::Result<()> {
        let (fault_ids, start_us) = match self.options.mirror {
            Some(MirrorMode::Sync) => {
                sleep(delay).await;
                (
                    self.add_faults(Fault::new(FaultKind::Refuse).with_key_substring("/witness"))?,
                    self.run_promote().await?,
                )
            }
            Some(MirrorMode::Automatic) => (Vec::new(), self.wait_for_promotion(delay).await?),
            _ => return Ok(()),
        };
        let cluster = &self.cluster;
        sleep(SHORT_TIMEOUT).await;
        self.remove_faults(fault_ids);
        *cluster.live_prefix.lock() = MIRROR_PREFIX;
        for index in 0..cluster.get_node_count() {
            // Another fault may have terminated it.
            cluster.stop_process(index, true);
        }
        cluster.start_missing_nodes()?;
        self.recorder.increment_count("switch_overs");
        self.end_outage("switch-over", Vec::new(), start_us);
        Ok(())
    }

    /// A client that names no database, and so is served before the promotion.
    fn connect_to_mirror(&self, addresses: Vec<String>) -> slotdb::Result<Client> {
        let options = ConnectOptions { timeout: SHORT_TIMEOUT, ..self.recorder.connect_options.clone() };
        Ok(Client::new(&self.recorder, Database::connect_lazily(addresses, options)?))
    }

    fn get_addresses(&self) -> Vec<String> {
        self.nodes.lock().iter().map(|(address, _)| address.clone()).collect()
    }

    /// Adds the mirror's clients, which end at `stop`, and its faults, which end after `duration`.
    pub fn start_tasks(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        duration: Duration,
        stop: &CancellationToken,
    ) -> anyhow::Result<Vec<Client>> {
        let (mut seeds, mut clients) = (StdRng::seed_from_u64(self.options.seed.rotate_left(7)), Vec::new());
        for (address, table) in self.get_addresses().into_iter().zip(TABLES) {
            let client = self.connect_to_mirror(vec![address])?;
            let rng = StdRng::from_rng(&mut seeds);
            tasks.spawn(workload::run_reader(client.clone(), Consistency::Stale, rng, stop.clone()));
            tasks.spawn(client.clone().run_watch(table, stop.clone()));
            clients.push(client);
        }
        if self.is_synchronous() {
            // They write from the promotion on, while the old primary still has its clients.
            let client = Client::connect(&self.recorder, self.get_addresses(), SHORT_TIMEOUT)?;
            for _ in 0..TASKS_PER_CLIENT {
                tasks.spawn(workload::run_writer(client.clone(), StdRng::from_rng(&mut seeds), stop.clone()));
            }
            clients.push(client);
            return Ok(clients);
        }
        for address in self.cluster.get_addresses() {
            let client = Client::connect(&self.recorder, vec![address], SHORT_TIMEOUT)?;
            tasks.spawn(self.clone().confirm_positions(client.clone(), stop.clone()));
            clients.push(client);
        }
        let (mirror, deadline) = (self.clone(), Instant::now() + duration);
        tasks.spawn(async move {
            if let Err(error) = mirror.inject_faults(seeds, deadline).await {
                mirror.recorder.add_failure(format!("{error:#}"));
            }
        });
        Ok(clients)
    }

    async fn confirm_positions(self: Arc<Self>, client: Client, stop: CancellationToken) {
        while stop.run_until_cancelled(sleep(POLL_INTERVAL)).await.is_some() {
            if let Ok(status) = client.database.get_status().await
                && client.database.wait_until_mirrored(status.position).await.is_ok()
            {
                let mut confirmed_position = self.confirmed_position.lock();
                *confirmed_position = status.position.max(*confirmed_position);
                self.recorder.increment_count("mirrored_positions");
            }
        }
    }

    /// The primary has no fault window for these, so it must serve through all of them.
    async fn inject_faults(&self, mut rng: StdRng, deadline: Instant) -> anyhow::Result<()> {
        loop {
            let (gap, duration) = [(); 2].map(|()| Duration::from_millis(rng.random_range(100..4000))).into();
            if Instant::now() + gap + duration >= deadline {
                return Ok(());
            }
            sleep(gap).await;
            let index = rng.random_range(0..NODE_COUNT);
            match rng.random_range(0..4) {
                0 => {
                    self.nodes.lock()[index].1.send_signal(Signal::STOP)?;
                    sleep(duration).await;
                    self.nodes.lock()[index].1.send_signal(Signal::CONT)?;
                }
                1 => {
                    let address = self.stop_node(index);
                    sleep(duration / 2).await;
                    let node = self.start_node(index, &address).await?;
                    self.nodes.lock().insert(index, node);
                }
                kind => {
                    let fault_ids =
                        self.add_faults(create_outage(if kind == 2 { FaultKind::Refuse } else { FaultKind::Hang }))?;
                    sleep(duration).await;
                    self.remove_faults(fault_ids);
                }
            }
            self.recorder.increment_count("mirror_faults");
        }
    }

    /// Returns its address.
    fn stop_node(&self, index: usize) -> String {
        let (address, mut process) = self.nodes.lock().remove(index);
        let log = process.read_log();
        if log.contains("panicked at") || !matches!(process.get_exit_status(), Ok(None)) {
            self.recorder
                .add_failure(format!("a node of the mirror crashed, see {}", process.get_log_path().display()));
        }
        address
    }

    /// Adds `fault` for each node of the primary.
    fn add_faults(&self, fault: Fault) -> anyhow::Result<Vec<FaultId>> {
        let faults = (0..self.cluster.get_node_count())
            .map(|index| fault.clone().with_client(Cluster::get_access_key_id(index)));
        Ok(faults.map(|fault| self.cluster.emulator.add_fault(fault)).collect::<Result<_, _>>()?)
    }

    /// The end of the primary's faults may have removed them.
    fn remove_faults(&self, fault_ids: Vec<FaultId>) {
        fault_ids.into_iter().for_each(|id| _ = self.cluster.emulator.remove_fault(id));
    }

    /// Call it once the faults have ended. The later checks know only the cluster's own nodes.
    pub fn stop_promoted_nodes(&self) {
        if self.is_synchronous() {
            (0..NODE_COUNT).for_each(|_| _ = self.stop_node(0));
        }
    }

    /// Call it once the primary's nodes are killed. An asynchronous mirror then stays as it is while they decide the
    /// unknown outcomes.
    pub fn end_load(&self) -> anyhow::Result<()> {
        if self.is_synchronous() {
            return Ok(());
        }
        self.add_faults(create_outage(FaultKind::Refuse)).map(drop)
    }

    /// Promotes the mirror, reads its tables, and restarts the old primary. Expects that no node of that runs.
    pub async fn record_promotion(&self) -> anyhow::Result<()> {
        let (cluster, recorder) = (&self.cluster, &self.recorder);
        if self.is_synchronous() {
            return Ok(());
        }
        // A seal would hide whether the witness stops the old primary.
        let output = cluster.run_subcommand("promote", MIRROR_PREFIX, &["--accept-loss", "--primary-stopped"]).await?;
        let Fork { fork_position, start_position } = serde_json::from_slice(&output)?;
        let client = Client::connect(recorder, self.get_addresses(), HEALTHY_TIMEOUT)?;
        for table in TABLES.into_iter().chain([RECEIPTS]) {
            let (filter, consistency) = (Filter::Range(KeyRange::all()), Consistency::AtPosition(start_position));
            let read = client.scan_rows(table, filter, consistency, ScanOptions::default()).await;
            let read = read.with_context(|| format!("the scan of {table} in the promoted mirror failed"))?;
            recorder.add_read(Read {
                position: fork_position,
                consistency: Consistency::AtPosition(fork_position),
                ..read
            });
        }
        super::decide_probe(&client, "probe-promoted").await.context("the promoted mirror decides no write")?;

        // Only the witness of the third prefix can stop it.
        let old_primary = Client::connect(recorder, vec![cluster.start_empty_node(LIVE_PREFIX).await?], SHORT_TIMEOUT)?;
        let has_old_primary_answered = old_primary.database.resolve_key("probe-old-primary").await.is_ok();
        cluster.kill_nodes();
        let output = cluster.run_subcommand("lost-writes", LIVE_PREFIX, &[]).await?;
        let lost_writes: Vec<LostWrite> =
            serde_json::Deserializer::from_slice(&output).into_iter().collect::<Result<_, _>>()?;
        let promotion = Promotion {
            fork_position,
            confirmed_position: *self.confirmed_position.lock(),
            lost_positions: lost_writes.into_iter().filter_map(|write| write.position).collect(),
            has_old_primary_answered,
        };
        recorder.update_history(|history| history.promotion = Some(promotion));
        (0..NODE_COUNT).for_each(|_| _ = self.stop_node(0));
        Ok(())
    }
}

fn create_outage(kind: FaultKind) -> Fault {
    Fault::new(kind).with_key_substring(format!("{MIRROR_PREFIX}/"))
}
