//! `--mirror`: a mirror with its own nodes, its lag as a client sees it, and its promotion. It runs the operator's commands.
mod check;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use slotdb::model::MirrorStatus;
use slotdb::{Database, Position, Route, TableOptions, Timestamp};
use slotdb_emulator::{Fault, FaultKind};
use slotdb_testkit::{create_command, get_running_binary, set_credentials};

pub use self::check::PromotedState;
use crate::cluster::{
    BUCKET_PREFIX, BUCKET_URL, Cluster, ClusterOptions, MIRROR_BUCKET, Node, ProcessLinks, WITNESS_BUCKET, wait_until,
};
use crate::faults::FaultName;
use crate::history::{Clock, Schedule, UnixMicros};
use crate::report::{Distribution, Report};
use crate::worker::Target;

const NODE_COUNT: usize = 2;
/// It is no divisor of the mirror's slot interval, so the samples have every phase of it.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(37);
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long the old primary runs beside the promoted mirror without access to it.
const SEPARATION: Duration = Duration::from_secs(2);
/// A node reads the witness each second, and that request may queue behind the load.
const MAX_STOP_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MirrorMode {
    Async,
    Sync,
    /// As sync, with a witness in a third bucket. The mirror's nodes promote it.
    Automatic,
}

pub struct Mirror<'a> {
    cluster: &'a Cluster,
    mode: MirrorMode,
    pub nodes: Vec<Node>,
}

/// The output of `slotdb promote`.
#[derive(Clone, Copy, Deserialize)]
struct Fork {
    fork_position: Position,
    /// `None` if an earlier promoter has finished.
    fork_time_ms: Option<Timestamp>,
    start_position: Position,
}

pub struct Promotion {
    fork: Fork,
    /// From the fault until the command has returned, or the mirror has promoted itself.
    command_duration: Duration,
    /// From the fault until the first commit of the promoted database.
    resume_duration: Duration,
    /// The old primary may acknowledge no write that starts later.
    stopped_at: UnixMicros,
}

#[derive(Default)]
pub struct MirrorResult {
    lags: Distribution,
    /// The highest for which `wait_until_mirrored` has returned.
    confirmed_position: Position,
    pub promotion: Option<Promotion>,
    is_synchronous: bool,
}

fn get_mirror_url() -> String {
    format!("s3://{MIRROR_BUCKET}/{BUCKET_PREFIX}")
}

impl<'a> Mirror<'a> {
    pub async fn start(
        cluster: &'a Cluster,
        mode: MirrorMode,
        options: &ClusterOptions,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let (mut mirror, url) = (Self { cluster, mode, nodes: Vec::new() }, get_mirror_url());
        let addresses = cluster.get_addresses().join(",");
        let witness_url = format!("s3://{WITNESS_BUCKET}/{BUCKET_PREFIX}");
        let mut arguments = vec!["mirror", "add", &url, "--nodes", &addresses];
        if mode == MirrorMode::Automatic {
            arguments.extend(["--witness", &witness_url]);
        }
        mirror.run_command::<serde_json::Value>(BUCKET_URL, &arguments).await?;
        match mode {
            MirrorMode::Async => {}
            MirrorMode::Sync => mirror.set_mode("sync").await?,
            MirrorMode::Automatic => mirror.set_mode("automatic").await?,
        }
        let (endpoint, options) =
            (cluster.emulator.get_endpoint(), ClusterOptions { link_mbit: None, ..options.clone() });
        // The first index after the cluster's is that of the node which recovers the final state.
        for index in (cluster.nodes.len() + 1..).take(NODE_COUNT) {
            let mut node = Node::create(index, &endpoint, directory, &options, &ProcessLinks::default()).await?;
            node.set_bucket(&url);
            mirror.nodes.push(node);
        }
        try_join_all(mirror.nodes.iter().map(Node::start)).await?;
        Ok(mirror)
    }

    async fn set_mode(&self, mode: &str) -> anyhow::Result<()> {
        let arguments = ["mirror", "set", "--mode", mode, "--nodes", &self.cluster.get_addresses().join(",")];
        self.run_json_command::<serde_json::Value>(&arguments).await.map(drop)
    }

    /// Call it before the nodes are stopped. It fails if the mirror has promoted itself although no region was lost.
    pub async fn disable_failover(&self, fault: FaultName) -> anyhow::Result<()> {
        if self.mode != MirrorMode::Automatic || fault.promotes_mirror() {
            return Ok(());
        }
        self.set_mode("sync").await.context("the primary has not survived the run")
    }

    /// Returns the lines of the command's output.
    async fn run_command<T: DeserializeOwned>(&self, bucket_url: &str, arguments: &[&str]) -> anyhow::Result<Vec<T>> {
        let endpoint = self.cluster.emulator.get_endpoint();
        self.run_json_command(&[arguments, &["--bucket", bucket_url, "--endpoint", &endpoint]].concat()).await
    }

    async fn promote_mirror(&self, is_region_lost: bool) -> anyhow::Result<Fork> {
        let arguments: &[&str] = match self.mode {
            // The emulator still has the bucket of a lost region, which the command would seal.
            MirrorMode::Async if is_region_lost => &["promote", "--accept-loss", "--primary-stopped"],
            MirrorMode::Async => &["promote", "--accept-loss"],
            _ => &["promote"],
        };
        self.run_command(&get_mirror_url(), arguments).await?.pop().context("promote has no output")
    }

    async fn run_json_command<T: DeserializeOwned>(&self, arguments: &[&str]) -> anyhow::Result<Vec<T>> {
        let mut command = create_command(&get_running_binary()?);
        command.args(arguments).arg("--json");
        set_credentials(&mut command, "operator");
        let output = tokio::process::Command::from(command).kill_on_drop(true).output().await?;
        ensure!(
            output.status.success(),
            "slotdb {} has failed: {}",
            arguments[0],
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?)
    }

    async fn connect_to_mirror(&self) -> anyhow::Result<Database> {
        Target::from_addresses(self.nodes.iter().map(Node::get_address).collect())
            .open_database(Route::Log, TIMEOUT)
            .await
    }

    /// Measures the lag, and injects `fault` halfway if it promotes the mirror.
    pub async fn run_schedule(&self, schedule: Schedule, fault: FaultName) -> anyhow::Result<MirrorResult> {
        let end = if fault.promotes_mirror() { schedule.get_midpoint() } else { schedule.end };
        let promote = async {
            Clock::start().sleep_until(end).await;
            if fault.promotes_mirror() { self.lose_region(fault).await.map(Some) } else { Ok(None) }
        };
        let (result, promotion) = tokio::try_join!(self.measure_lag(schedule, end), promote)?;
        Ok(MirrorResult { promotion, is_synchronous: self.mode != MirrorMode::Async, ..result })
    }

    /// A sample is the time for which `wait_until_mirrored` waits for a node's present position. The waits go on until the
    /// end of `schedule`, but only those that end before `end` are samples.
    async fn measure_lag(&self, schedule: Schedule, end: UnixMicros) -> anyhow::Result<MirrorResult> {
        let (clock, target) = (Clock::start(), Target::from_addresses(self.cluster.get_addresses()));
        let database = &target.open_database(Route::Log, TIMEOUT).await?;
        let times =
            (0..).map(|index| schedule.measure_start + SAMPLE_INTERVAL * index).take_while(|time| *time < schedule.end);
        let waits = stream::iter(times).then(async |time| clock.sleep_until(time).await).map(async |()| {
            let position = database.get_status().await.ok()?.position;
            let started_at = clock.now();
            let is_confirmed = database.wait_until_mirrored(position).await.is_ok();
            Some((is_confirmed.then_some(position), clock.now() - started_at))
        });
        let mut waits =
            std::pin::pin!(waits.buffer_unordered(usize::MAX).take_until(clock.sleep_until(schedule.end + SEPARATION)));
        let mut result = MirrorResult::default();
        while let Some(wait) = waits.next().await {
            let Some((position, lag)) = wait else { continue };
            result.confirmed_position = result.confirmed_position.max(position.unwrap_or_default());
            if end == schedule.end || clock.now() < end {
                result.lags.add_sample(lag);
            }
        }
        Ok(result)
    }

    async fn lose_region(&self, fault: FaultName) -> anyhow::Result<Promotion> {
        let (clock, cluster, database) = (Clock::start(), self.cluster, self.connect_to_mirror().await?);
        if fault == FaultName::RegionLoss {
            cluster.kill_nodes().await?;
        }
        // A primary that reached the third bucket would stop waiting for its mirror, and prevent the promotion.
        for bucket in [WITNESS_BUCKET, MIRROR_BUCKET] {
            for node in &cluster.nodes {
                let fault = Fault::new(FaultKind::Hang).with_bucket(bucket).with_client(&node.name);
                cluster.emulator.add_fault(fault).await?;
            }
        }
        let started_at = clock.now();
        let fork = match self.mode {
            MirrorMode::Automatic => {
                let is_promoted =
                    async || Ok((database.get_mirror_status().await? == MirrorStatus::Absent).then_some(()));
                wait_until("the mirror's nodes have promoted it", is_promoted).await.map(|()| None)?
            }
            _ => Some(self.promote_mirror(fault == FaultName::RegionLoss).await?),
        };
        let command_duration = clock.now() - started_at;
        database
            .create_table("promoted", TableOptions::default())
            .await
            .context("the promoted database accepts no write")?;
        let resume_duration = clock.now() - started_at;
        // After a promotion, the command only prints the fork.
        let fork = if let Some(fork) = fork { fork } else { self.promote_mirror(false).await? };
        if fault == FaultName::RegionLoss {
            try_join_all(cluster.nodes.iter().map(Node::start)).await?;
        }
        tokio::time::sleep(SEPARATION).await;
        cluster.emulator.clear_faults().await?;
        let stopped_at = match (fault, self.mode) {
            (FaultName::RegionLoss, _) => started_at,
            (_, MirrorMode::Sync | MirrorMode::Automatic) => started_at + command_duration,
            (_, MirrorMode::Async) => clock.now() + MAX_STOP_DELAY,
        };
        Ok(Promotion { fork, command_duration, resume_duration, stopped_at })
    }

    /// Promotes the mirror if no fault has, and seals the primary.
    pub async fn read_promoted_state(
        &self,
        result: &MirrorResult,
        table_prefix: &str,
    ) -> anyhow::Result<PromotedState> {
        let fork = match &result.promotion {
            Some(promotion) => promotion.fork,
            None => self.promote_mirror(false).await?,
        };
        let lost_writes = self.run_command(BUCKET_URL, &["lost-writes"]).await?;
        PromotedState::read(&self.connect_to_mirror().await?, table_prefix, fork, lost_writes).await
    }
}

impl MirrorResult {
    pub fn add_figures(&self, report: &mut Report) {
        let lags = self.lags.summarize();
        report.add_number("mirror_lag_p50_ms", lags.p50_ms);
        report.add_number("mirror_lag_p99_ms", lags.p99_ms);
        report.add_number("mirror_lag_max_ms", lags.max_ms);
        if let Some(Promotion { command_duration, resume_duration, .. }) = &self.promotion {
            report.add_number("promotion_ms", command_duration.as_secs_f64() * 1e3);
            report.add_number("sales_resumed_ms", resume_duration.as_secs_f64() * 1e3);
        }
    }
}
